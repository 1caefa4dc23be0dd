//! Only the pinned keys of the same cluster are accepted.

use std::net::UdpSocket;
use std::sync::Arc;

use rustls::{ClientConnection, Connection, ServerConnection};
use wulan_network::{NetworkConfig, NetworkOptions, Priority, Transport, tls};

use crate::cluster::*;

/// Checks that replica 2 rejects replica `invalid_index`, altered by `change`, whichever of them
/// dials, and that it then connects to the unaltered replica.
pub fn check_refusal(
    options: &NetworkOptions,
    invalid_index: u16,
    change: impl Fn(&mut NetworkConfig, &[NetworkConfig]),
) {
    let index = usize::from(invalid_index);
    for is_invalid_dialer in [true, false] {
        let mut configs = create_configs(4, options);
        let mut invalid_config = configs[index].clone();
        change(&mut invalid_config, &configs);
        let undialed_peer = if is_invalid_dialer {
            &mut configs[2].peers[index]
        } else {
            &mut invalid_config.peers[2]
        };
        undialed_peer.address = UNRESOLVED_ADDRESS.into();
        let (replica, invalid) = (Replica::start(&configs[2]), Replica::start(&invalid_config));
        wait_until(|| {
            invalid.send(&[2], Priority::Control, &create_messages([10]));
            let links = [replica.get_link(invalid_index), invalid.get_link(2)];
            links.iter().any(|link| link.rejected_handshake_count >= 3)
        });
        assert_eq!(replica.count_connections(), 0);
        assert!(replica.recorder.messages.lock().is_empty());
        drop(invalid);
        let valid = Replica::start(&configs[index]);
        wait_until(|| valid.get_link(2).connected);
        valid.send(&[2], Priority::Control, &create_messages([10]));
        replica.expect_messages(label_messages(invalid_index, &create_messages([10])));
    }
}

pub fn use_unknown_key(config: &mut NetworkConfig, _: &[NetworkConfig]) {
    config.transport_secret = [9; 32];
    let key = tls::derive_transport_key(&config.transport_secret).unwrap();
    config.peers[usize::from(config.own_index)].transport_key = key;
}

#[test]
fn refuses_an_unknown_key_from_either_side() {
    check_refusal(&NetworkOptions::default(), 0, use_unknown_key);
    check_refusal(&NetworkOptions::default(), 3, use_unknown_key);
}

#[test]
fn links_follow_a_new_key_and_address_on_every_transport() {
    for transport in [Transport::Quic, Transport::Tcp] {
        let configs = create_configs(2, &NetworkOptions { transport, ..Default::default() });
        let mut replicas = start_cluster(&configs);
        let mut successor =
            NetworkConfig { listen_address: allocate_address(), ..configs[1].clone() };
        use_unknown_key(&mut successor, &configs);
        successor.peers[1].address = successor.listen_address.to_string();
        successor.peers[1].key_generation = 5;
        replicas[0].network.set_peers(&successor.peers);

        let attacker = replicas.pop().unwrap();
        wait_until(|| !attacker.get_link(0).connected && !replicas[0].get_link(1).connected);
        attacker.send(&[0], Priority::Control, &create_messages([7]));
        // Only TCP needs a dialer at each end.
        if transport != Transport::Tcp {
            successor.peers[0].address = UNRESOLVED_ADDRESS.into();
        }
        replicas.push(Replica::start(&successor));
        wait_for_links(&replicas);
        check_exchange(&replicas);
        for (replica, expected_generation) in replicas.iter().zip([5, 0]) {
            let mut key_generations = replica.recorder.key_generations.lock();
            key_generations.dedup();
            assert_eq!(*key_generations, [expected_generation]);
        }
    }
}

#[test]
fn refuses_a_member_that_claims_another_index() {
    check_refusal(&NetworkOptions::default(), 0, |config, configs| {
        config.transport_secret = configs[1].transport_secret;
        config.peers[0].transport_key = configs[0].peers[1].transport_key;
        config.peers[1].transport_key = configs[0].peers[0].transport_key;
    });
}

#[test]
fn refuses_another_cluster() {
    check_refusal(&NetworkOptions::default(), 0, |config, _| config.cluster_id = [8; 32]);
}

#[test]
fn ignores_unauthenticated_packets() {
    let configs = create_configs(2, &NetworkOptions::default());
    let replicas = start_cluster(&configs);
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    // No prefix, zeros, a QUIC Initial and a short header.
    for prefix in [&b""[..], b"\0\0\0", b"\xc0\0\0\0\x01\x10\0\0", b"\x40\0"] {
        for body in create_messages((0..40).chain([1_300; 10])) {
            socket.send_to(&[prefix, &body].concat(), configs[1].listen_address).unwrap();
        }
    }
    let messages = create_messages([10, 10_000]);
    replicas[0].send(&[1], Priority::Control, &messages);
    replicas[1].expect_messages(label_messages(0, &messages));
    socket.set_nonblocking(true).unwrap();
    let mut first_byte = [0];
    while socket.recv(&mut first_byte).is_ok() {
        assert!(first_byte[0] & 0x80 != 0, "a stray packet caused a stateless reset");
    }
}

fn run_terminal_handshake(secret: &[u8; 32], pinned_key: &[u8; 32]) -> Result<(), rustls::Error> {
    let client_config = Arc::new(tls::create_client_config(pinned_key).unwrap());
    let server_config = Arc::new(tls::create_server_config(secret).unwrap());
    let mut sides = [
        Connection::from(ClientConnection::new(client_config, "any.name".try_into().unwrap())?),
        Connection::from(ServerConnection::new(server_config)?),
    ];
    while sides.iter().any(|side| side.is_handshaking()) {
        let mut bytes = Vec::new();
        sides[0].write_tls(&mut bytes).unwrap();
        sides[1].read_tls(&mut bytes.as_slice()).unwrap();
        sides[1].process_new_packets()?;
        sides.reverse();
    }
    let group = sides[0].negotiated_key_exchange_group().map(|group| group.name());
    assert_eq!(group, Some(rustls::NamedGroup::X25519MLKEM768));
    Ok(())
}

#[test]
fn a_terminal_accepts_only_the_pinned_key() {
    // The first test vector of RFC 8032.
    let decode_key = |text| <[u8; 32] as hex::FromHex>::from_hex(text).unwrap();
    let secret = decode_key("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60");
    let key = decode_key("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
    assert_eq!(tls::derive_transport_key(&secret).unwrap(), key);
    assert_eq!(run_terminal_handshake(&secret, &key), Ok(()));
    let result = run_terminal_handshake(&[1; 32], &key);
    assert!(matches!(result, Err(rustls::Error::InvalidCertificate(_))), "{result:?}");
}
