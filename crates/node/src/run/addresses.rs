//! Warns of a listener that the member's advertised address does not reach.

use std::io;
use std::net::{Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};

use crate::home::Home;
use crate::process::spawn_thread;

/// Checks on its own thread, since the resolver may block.
pub(super) fn start_address_check(home: &Home) -> io::Result<()> {
    let is_member = home.key_history.get_committee().find_node(home.node_id).is_some();
    let Some(identity) =
        home.bank.filter(|_| is_member).and_then(|bank| home.key_history.find_identity(bank))
    else {
        return Ok(());
    };
    let addresses = identity.addresses.clone();
    let listeners = [
        ("peer_listen_address", home.config.peer_listen_address, addresses.peer_address),
        ("client_listen_address", home.config.client_listen_address, addresses.client_address),
    ];
    let check_listeners = move || {
        for (setting, listener, advertised) in listeners {
            let resolved = advertised.to_socket_addrs().map(Vec::from_iter);
            let is_local = |address: SocketAddr| UdpSocket::bind((address.ip(), 0)).is_ok();
            match resolved {
                Ok(targets)
                    if targets
                        .iter()
                        .any(|&target| can_reach(target, is_local(target), listener)) => {}
                Ok(targets) => tracing::warn!(
                    "{setting} is {listener}, but this member advertises {advertised}, which is \
                    {targets:?}; unless a proxy connects them, change {setting}, where [::] accepts IPv4 and IPv6"
                ),
                Err(error) => {
                    tracing::warn!(%error, "cannot resolve {advertised} to compare it with {setting}")
                }
            }
        }
    };
    spawn_thread("addresses", check_listeners).map(drop)
}

/// A `target` that is not local may belong to a router that forwards it to any port.
fn can_reach(target: SocketAddr, is_local: bool, listener: SocketAddr) -> bool {
    let (target_ip, listener_ip) = (target.ip().to_canonical(), listener.ip().to_canonical());
    let has_family =
        listener_ip == Ipv6Addr::UNSPECIFIED || listener_ip.is_ipv4() == target_ip.is_ipv4();
    let is_direct = listener.port() == target.port()
        && (listener_ip.is_unspecified() || listener_ip == target_ip);
    has_family && if is_local { is_direct } else { !listener_ip.is_loopback() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listener_must_match_the_family_and_a_local_address() {
        for (target, is_local, listener, expected) in [
            ("[::1]:7401", true, "0.0.0.0:7401", false),
            ("[::1]:7401", true, "[::]:7401", true),
            ("192.0.2.1:7401", true, "[::]:7401", true),
            ("192.0.2.1:7401", true, "0.0.0.0:7501", false),
            ("192.0.2.1:7401", true, "192.0.2.2:7401", false),
            ("192.0.2.1:7401", false, "10.0.0.1:7501", true),
            ("192.0.2.1:7401", false, "127.0.0.1:7401", false),
            ("[2001:db8::1]:7401", false, "0.0.0.0:7401", false),
        ] {
            let actual = can_reach(target.parse().unwrap(), is_local, listener.parse().unwrap());
            assert_eq!(actual, expected, "{target} to {listener}");
        }
    }
}
