use std::cell::Cell;
use std::net::{Ipv4Addr, UdpSocket};
use std::time::Instant;

use aws_lc_rs::hmac;
use quinn_proto::congestion::Controller;

use super::admission::{HandshakeLimiter, Origin};
use super::burst::{Burst, BurstQueue, Route};
use super::coalescing::CoalescingPolicy;
use super::endpoint::{MAX_UNACKNOWLEDGED_PACKETS, PacketWindow};
use super::exported_keys::{KeyExporter, PacketKeys, parse_sender};
use super::socket::Sockets;
use crate::{NetworkOptions, SECOND};

/// Stands for a TLS session with this secret.
struct Secret(u8);

impl KeyExporter for Secret {
    fn export_key(&self, context: &[u8]) -> Option<[u8; 16]> {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &[self.0]), context);
        tag.as_ref().first_chunk().copied()
    }
}

const FRAMES: &[u8] = b"the frames of a packet";

fn seal_packet(sender: u16, number: u64) -> Vec<u8> {
    let mut packet = Vec::new();
    let mut keys = PacketKeys::new(sender);
    for generation in 0..number >> 20 {
        keys.seal_packet(&Secret(1), generation << 20, FRAMES, &mut Vec::new());
    }
    keys.seal_packet(&Secret(1), number, FRAMES, &mut packet);
    packet
}

#[test]
fn packets_open_across_key_changes_in_any_order() {
    let mut keys = PacketKeys::new(300);
    for number in [0, 1 << 20, (1 << 20) - 1, 2 << 20, (1 << 20) + 5, 3 << 20] {
        let mut packet = seal_packet(300, number);
        assert_eq!(parse_sender(&packet), Some(300));
        assert!(!packet.windows(FRAMES.len()).any(|window| window == FRAMES));
        assert_eq!(keys.open_packet(&Secret(1), &mut packet), Some((number, FRAMES)));
    }
}

#[test]
fn altered_reflected_and_foreign_packets_do_not_open() {
    let packet = seal_packet(3, 9);
    let mut keys = PacketKeys::new(3);
    for index in 0..packet.len() {
        let mut altered = packet.clone();
        altered[index] ^= 1;
        assert_eq!(keys.open_packet(&Secret(1), &mut altered), None);
        assert_eq!(keys.open_packet(&Secret(1), &mut packet[..index].to_vec()), None);
    }
    assert_eq!(PacketKeys::new(4).open_packet(&Secret(1), &mut packet.clone()), None);
    assert_eq!(PacketKeys::new(3).open_packet(&Secret(2), &mut packet.clone()), None);
    assert!(keys.open_packet(&Secret(1), &mut packet.clone()).is_some());
}

#[test]
fn coalescing_follows_scheduling_delay() {
    let options = NetworkOptions::default();
    let mut policy = CoalescingPolicy::new(&options, 4 << 20);
    for (lag, expected) in [(80, (0, 100)), (2_000, (8_000, 2_000)), (80, (0, 100))] {
        (0..2_000).for_each(|_| policy.record_wake_up(0, Some(lag)));
        assert_eq!((policy.get_send_interval(), policy.get_poll_interval()), expected);
    }
}

/// Counts the derivations of keys.
struct CountingExporter(Cell<usize>);

impl KeyExporter for CountingExporter {
    fn export_key(&self, context: &[u8]) -> Option<[u8; 16]> {
        self.0.update(|count| count + 1);
        Secret(1).export_key(context)
    }
}

#[test]
fn forged_and_replayed_packets_cause_no_repeated_key_derivation() {
    let (mut keys, exporter) = (PacketKeys::new(3), CountingExporter(Cell::new(0)));
    for generation in 0..=2 {
        assert!(keys.open_packet(&exporter, &mut seal_packet(3, generation << 20)).is_some());
    }
    for generation in (0..100).chain([3, u64::MAX >> 20]) {
        let mut forged = seal_packet(3, 1);
        forged[3..11].copy_from_slice(&(generation << 20).to_le_bytes());
        assert_eq!(keys.open_packet(&exporter, &mut forged), None);
    }
    assert_eq!(keys.open_packet(&exporter, &mut seal_packet(3, 0)), None);
    assert!(keys.open_packet(&exporter, &mut seal_packet(3, (1 << 20) + 1)).is_some());
    assert_eq!(exporter.0.get(), 4);
}

#[test]
fn handshake_flood_is_limited_and_spares_other_peers() {
    let mut limiter = HandshakeLimiter::default();
    let mut count_admitted =
        |now, origin| (0..10_000).filter(|_| limiter.admit_handshake(now, origin)).count();
    assert_eq!(count_admitted(0, Origin::Unvalidated), 128);
    assert_eq!(count_admitted(0, Origin::Foreign), 0);
    assert_eq!(count_admitted(0, Origin::Peer(1)), 16);
    assert_eq!(count_admitted(0, Origin::Peer(2)), 16);
    assert_eq!(count_admitted(SECOND, Origin::Foreign), 50);
    assert_eq!(count_admitted(SECOND, Origin::Peer(1)), 10);
}

#[test]
fn quic_window_closes_without_acknowledgements() {
    let (mut window, now) = (PacketWindow::default(), Instant::now());
    window.on_sent(now, 1_200, MAX_UNACKNOWLEDGED_PACKETS - 1);
    assert!(window.window() > u32::MAX.into());
    window.on_sent(now, 1_200, MAX_UNACKNOWLEDGED_PACKETS);
    assert_eq!(window.window(), 1);
    window.on_end_acks(now, 0, false, Some(1));
    assert!(window.window() > u32::MAX.into());
}

#[cfg(target_os = "linux")]
#[test]
fn packets_leave_from_the_source_of_their_route() {
    let receiver = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    receiver.set_read_timeout(Some(std::time::Duration::from_secs(30))).unwrap();
    let sockets =
        Sockets::bind_listeners((Ipv4Addr::LOCALHOST, 0).into(), &NetworkOptions::default());
    let source = Ipv4Addr::new(127, 0, 0, 2);
    let route = Route { destination: receiver.local_addr().unwrap(), source: Some(source.into()) };
    sockets.unwrap()[0].send_burst(Burst { route, packets: FRAMES, segment_bytes: FRAMES.len() });
    assert_eq!(receiver.recv_from(&mut [0; 64]).unwrap().1.ip(), source);
}

#[test]
fn only_a_busy_thread_waits_for_the_poll_interval() {
    let mut policy = CoalescingPolicy::new(&NetworkOptions::default(), 4 << 20);
    for (wake_up_count, expected_wait) in [(30, 0), (100, 100)] {
        (0..wake_up_count).for_each(|_| policy.record_wake_up(SECOND, None));
        assert_eq!(policy.get_earliest_wake_up().saturating_sub(SECOND), expected_wait);
    }
}

#[test]
fn keys_follow_packets_that_travelled_in_quic_datagrams() {
    let (mut sending, mut receiving, number) = (PacketKeys::new(3), PacketKeys::new(3), 5 << 20);
    let mut packet = Vec::new();
    sending.skip_to_packet(number);
    sending.seal_packet(&Secret(1), number + 1, FRAMES, &mut packet);
    assert_eq!(receiving.open_packet(&Secret(1), &mut packet.clone()), None);
    receiving.skip_to_packet(number);
    assert_eq!(receiving.open_packet(&Secret(1), &mut packet), Some((number + 1, FRAMES)));
}

#[test]
fn a_small_receive_buffer_is_polled_before_it_fills() {
    let mut policy = CoalescingPolicy::new(&NetworkOptions::default(), 212_992);
    (0..2_000).for_each(|_| policy.record_wake_up(0, Some(2_000)));
    assert_eq!(policy.get_poll_interval(), 212);
}

#[test]
fn bursts_wait_in_order_for_a_full_send_buffer_up_to_the_limit() {
    let route = Route { destination: (Ipv4Addr::LOCALHOST, 1).into(), source: None };
    let (free_count, mut sent) = (Cell::new(1), Vec::new());
    let mut send_burst = |burst: Burst| {
        let has_space = free_count.get() > 0;
        if has_space {
            free_count.update(|count| count - 1);
            sent.push(burst.packets[0]);
        }
        has_space
    };
    let mut queue = BurstQueue::new(300);
    for (id, freed_count) in [(0, 0), (1, 0), (2, 1), (3, 0), (4, 0)] {
        free_count.update(|count| count + freed_count);
        let burst = Burst { route, packets: &[id; 100], segment_bytes: 100 };
        queue.submit_burst(0, 0, burst, &mut send_burst);
    }
    queue.release_bursts(0, &mut send_burst);
    assert_eq!(queue.get_deadline(), 0);
    free_count.set(9);
    queue.release_bursts(0, &mut send_burst);
    assert_eq!((sent, queue.get_deadline()), (vec![0, 1, 2, 3], u64::MAX));
}
