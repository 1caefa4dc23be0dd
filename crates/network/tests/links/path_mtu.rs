//! Paths that drop large packets without notice.

use wulan_network::{LinkConditions, NetworkOptions, PeerConditions, Priority};

use crate::cluster::*;

/// The UDP payload of a 1,280-byte IPv6 packet.
const SMALLEST_PAYLOAD_BYTES: u16 = 1_232;

fn limit_paths(replicas: &[Replica], max_packet_bytes: u16) {
    let path = PeerConditions {
        delay_us: 1_000,
        max_packet_bytes: Some(max_packet_bytes),
        ..Default::default()
    };
    let conditions = LinkConditions { peers: vec![path; replicas.len()], ..Default::default() };
    replicas.iter().for_each(|replica| replica.network.set_link_conditions(conditions.clone()));
}

#[track_caller]
fn wait_for_packet_size(replica: &Replica, peer: u16, expected: u16) {
    wait_until(|| replica.get_link(peer).packet_bytes == expected);
}

fn check_fall(packet_bytes: u16, lengths: &[usize]) {
    let configs = create_configs(2, &NetworkOptions { packet_bytes, ..Default::default() });
    let (replicas, messages) = (start_cluster(&configs), create_messages(lengths.to_vec()));
    wait_for_packet_size(&replicas[0], 1, packet_bytes);
    wait_for_packet_size(&replicas[1], 0, packet_bytes);
    limit_paths(&replicas, SMALLEST_PAYLOAD_BYTES);
    for (from, to) in [(0, 1), (1, 0)] {
        let sender = &replicas[usize::from(from)];
        Priority::ALL.iter().for_each(|priority| sender.send(&[to], *priority, &messages));
        let expected = (0..3).flat_map(|_| label_messages(from, &messages));
        replicas[usize::from(to)].expect_messages(expected);
        wait_until(|| sender.get_link(to).packet_bytes <= SMALLEST_PAYLOAD_BYTES);
    }
}

#[test]
fn the_first_probe_has_the_configured_size() {
    for packet_bytes in [1_472, 8_900, 32_000] {
        let options = NetworkOptions { packet_bytes, ..Default::default() };
        let configs = create_configs(2, &options);
        let sender = Replica::start(&configs[0]);
        sender.set_conditions(20_000, 0);
        let _receiver = Replica::start(&configs[1]);
        wait_until(|| sender.get_link(1).packet_bytes > 1_200);
        assert_eq!(sender.get_link(1).packet_bytes, packet_bytes);
    }
}

#[test]
fn messages_survive_a_fall_of_the_mtu() {
    check_fall(1_472, &[1_300]);
    check_fall(32_000, &[10, 1_300, 20_000, 50_000, 1_000_000]);
}

#[test]
fn each_link_of_a_broadcast_uses_the_mtu_of_its_path() {
    let options = NetworkOptions { packet_bytes: 8_900, ..Default::default() };
    let configs = create_configs(4, &options);
    let limits = [1_392, 4_000, 8_900];
    let create_path = |limit| PeerConditions {
        max_packet_bytes: Some(limit),
        loss_ppm: 20_000,
        ..Default::default()
    };
    let peers = limits.map(create_path).into();
    let sender = Replica::start(&configs[3]);
    sender.network.set_link_conditions(LinkConditions { peers, ..Default::default() });
    let receivers: Vec<_> = configs[..3].iter().map(Replica::start).collect();
    for (peer, limit) in (0..).zip(limits) {
        wait_until(|| (limit - 100..=limit).contains(&sender.get_link(peer).packet_bytes));
    }
    let messages = create_messages((0..100).map(|index| index * 397));
    sender.send(&[0, 1, 2], Priority::Batch, &messages);
    receivers.iter().for_each(|replica| replica.expect_messages(label_messages(3, &messages)));
}

#[test]
fn packets_grow_again_when_the_mtu_rises() {
    let options = NetworkOptions { packet_bytes: 8_900, ..Default::default() };
    let replicas = start_cluster(&create_configs(2, &options));
    wait_for_packet_size(&replicas[0], 1, 8_900);
    limit_paths(&replicas, SMALLEST_PAYLOAD_BYTES);
    replicas[0].send(&[1], Priority::Batch, &create_messages([100_000]));
    wait_until(|| replicas[0].get_link(1).packet_bytes <= SMALLEST_PAYLOAD_BYTES);
    limit_paths(&replicas, 8_900);
    wait_for_packet_size(&replicas[0], 1, 8_900);
}
