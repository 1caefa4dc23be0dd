use aws_lc_rs::hmac;

use super::coalescing::CoalescingPolicy;
use super::packet_protection::{KeyExporter, PacketKeys, parse_sender};
use crate::NetworkOptions;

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
    PacketKeys::new(sender).seal_packet(&Secret(1), number, FRAMES, &mut packet);
    packet
}

#[test]
fn packets_open_across_key_changes_in_any_order() {
    let mut keys = PacketKeys::new(300);
    for number in [0, 1 << 20, (1 << 20) - 1, 2 << 20, 5, u64::MAX] {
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
    let mut policy = CoalescingPolicy::new(&options);
    for (lateness, expected) in [(80, (0, 250)), (2_000, (8_000, 2_000)), (80, (0, 250))] {
        (0..2_000).for_each(|_| policy.record_lateness(lateness));
        assert_eq!((policy.get_send_interval(), policy.get_poll_interval()), expected);
    }
}
