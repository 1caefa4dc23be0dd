//! Delivery, limits and the emulator.

use std::sync::Arc;
use std::time::{Duration, Instant};

use wulan_network::{
    LinkConditions, MAX_MESSAGE_BYTES, Network, NetworkOptions, PeerConditions, Priority, Transport,
};

use crate::cluster::*;

pub fn check_all_to_all(options: NetworkOptions, loss_ppm: u32) {
    let replicas = start_cluster(&create_configs(4, &options));
    let messages = create_messages(
        (0..40).map(|index| index * index * 150).chain(1_140..1_160).chain(1_400..1_430),
    );
    for replica in &replicas {
        replica.set_conditions(2_000, loss_ppm);
        // The own index and the unknown index 9 are ignored.
        for priority in Priority::ALL {
            replica.send(&[0, 1, 2, 3, 9], priority, &messages);
        }
    }
    for (index, replica) in (0..).zip(&replicas) {
        let senders = (0..4).filter(|sender| *sender != index).flat_map(|sender| [sender; 3]);
        replica.expect_messages(senders.flat_map(|sender| label_messages(sender, &messages)));
    }
}

#[test]
fn delivers_every_message_once_under_loss() {
    check_all_to_all(NetworkOptions::default(), 50_000);
}

#[test]
fn delivers_reordered_packets() {
    let replicas = start_cluster(&create_configs(2, &NetworkOptions::default()));
    let path = PeerConditions {
        reordering_ppm: 500_000,
        reordering_delay_us: 10_000,
        ..Default::default()
    };
    replicas[0]
        .network
        .set_link_conditions(LinkConditions { peers: vec![path; 2], ..Default::default() });
    let messages = create_messages(1_000..1_200);
    replicas[0].send(&[1], Priority::Batch, &messages);
    let received = &replicas[1].recorder.messages;
    wait_until(|| received.lock().len() == messages.len());
    assert!(!received.lock().is_sorted_by_key(|(_, message)| message.len()));
    replicas[1].expect_messages(label_messages(0, &messages));
}

#[test]
fn delivers_with_several_threads() {
    check_all_to_all(NetworkOptions { thread_count: Some(3), ..Default::default() }, 0);
}

#[test]
fn delivers_with_large_packets() {
    check_all_to_all(NetworkOptions { packet_bytes: 60_000, ..Default::default() }, 50_000);
}

#[test]
fn delivers_with_every_packet_size_and_thread_count() {
    for (packet_bytes, thread_count) in [(1_200, Some(2)), (1_472, Some(3)), (65_000, Some(1))] {
        let options = NetworkOptions { packet_bytes, thread_count, ..Default::default() };
        check_all_to_all(options, 50_000);
    }
}

#[test]
fn delivers_the_largest_message_and_drops_a_larger_one() {
    let replicas = start_cluster(&create_configs(2, &NetworkOptions::default()));
    let messages = create_messages([MAX_MESSAGE_BYTES + 1, MAX_MESSAGE_BYTES]);
    replicas[0].send(&[1], Priority::Bulk, &messages);
    replicas[1].expect_messages(label_messages(0, &messages[1..]));
}

#[test]
fn reports_an_overflow_after_the_queue_drains() {
    let options = NetworkOptions { queue_bytes: 100_000, ..Default::default() };
    let replicas = start_cluster(&create_configs(2, &options));
    let connection_count = replicas[0].count_connections();
    let messages = create_messages([30_000; 10]);
    replicas[0].send(&[1], Priority::Batch, &messages);
    wait_until(|| replicas[0].count_connections() > connection_count);
    replicas[1].expect_messages(label_messages(0, &messages[..4]));
}

#[test]
fn emulates_delay_and_measures_it() {
    let replicas = start_cluster(&create_configs(2, &NetworkOptions::default()));
    let messages = create_messages([100]);
    replicas[0].set_conditions(120_000, 0);
    let started_at = Instant::now();
    replicas[0].send(&[1], Priority::Control, &messages);
    replicas[1].expect_messages(label_messages(0, &messages));
    assert!(started_at.elapsed() >= Duration::from_millis(120));
    wait_until(|| replicas.iter().zip([1, 0]).all(|(r, i)| r.get_link(i).round_trip_us >= 120_000));
    replicas[0].set_conditions(0, 0);
    wait_until(|| replicas[0].get_link(1).round_trip_us < 60_000);
}

#[test]
fn emulates_loss_in_one_direction_and_measures_it() {
    let replicas = start_cluster(&create_configs(2, &NetworkOptions::default()));
    replicas[0].set_conditions(0, 50_000);
    let messages = create_messages([50_000; 100]);
    replicas[0].send(&[1], Priority::Batch, &messages);
    replicas[1].expect_messages(label_messages(0, &messages));
    wait_until(|| (30_000..80_000).contains(&replicas[0].get_link(1).loss_ppm));
    assert_eq!(replicas[1].get_link(0).loss_ppm, 0);
}

#[test]
fn emulates_bandwidth_shared_by_all_peers() {
    let options = NetworkOptions { thread_count: Some(2), ..Default::default() };
    let replicas = start_cluster(&create_configs(3, &options));
    let conditions = LinkConditions { bandwidth_mbit: Some(16), ..Default::default() };
    replicas[0].network.set_link_conditions(conditions);
    let messages = create_messages([50_000; 10]);
    let started_at = Instant::now();
    replicas[0].send(&[1, 2], Priority::Batch, &messages);
    replicas[1..].iter().for_each(|replica| replica.expect_messages(label_messages(0, &messages)));
    assert!(started_at.elapsed() >= Duration::from_millis(500));
}

#[test]
fn refuses_invalid_configurations() {
    let valid = create_configs(2, &NetworkOptions::default()).remove(0);
    let get_error = |change: fn(&mut wulan_network::NetworkConfig)| {
        let mut config = valid.clone();
        change(&mut config);
        Network::start(config, Arc::new(Recorder::default())).err().unwrap().to_string()
    };
    assert!(get_error(|c| c.options.packet_bytes = 500).contains("packet_bytes is 500"));

    assert!(get_error(|c| c.transport_secret = [0; 32]).contains("does not match"));
    assert!(get_error(|c| c.peers[1] = c.peers[0].clone()).contains("key of another peer"));
    let mut running = valid.clone();
    running.options.thread_count = Some(2);
    let _replica = Replica::start(&running);
    assert!(get_error(|c| c.options.thread_count = Some(2)).contains("cannot listen"));
}

#[test]
fn small_socket_buffers_are_reported_and_lose_no_message() {
    let options = NetworkOptions { socket_buffer_bytes: 1 << 16, ..Default::default() };
    let replica = Replica::start(&create_configs(2, &options)[0]);
    assert_eq!(replica.network.get_socket_buffer_bytes(), Some(1 << 16));
    check_all_to_all(options, 0);
}

#[test]
fn documented_transport_names_are_accepted() {
    for (name, expected) in [("quic", Transport::Quic), ("tcp", Transport::Tcp)] {
        let options: NetworkOptions = toml::from_str(&format!("transport = '{name}'")).unwrap();
        assert_eq!(options.transport, expected);
    }
}

#[test]
fn removed_transport_names_are_refused_with_the_valid_ones() {
    for name in ["quic_and_tcp", "mixed", "udp"] {
        let error = toml::from_str::<NetworkOptions>(&format!("transport = '{name}'")).unwrap_err();
        let expected = format!("`{name}`, expected `quic` or `tcp`");
        assert!(error.to_string().contains(&expected), "{error}");
    }
}
