//! What a link does with the frames of an authenticated peer that breaks the protocol.

use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;

use super::simulation::{CONFIG, PACKET_CAPACITY};
use crate::link::wire::{Ack, Frame, Shard};
use crate::link::{Link, LinkConfig, LinkError, Payload, WINDOW_BYTES, WINDOW_MESSAGES};
use crate::{MAX_MESSAGE_BYTES, Priority, SECOND};

const SHARD_BYTES: [u8; 1_024] = [7; 1_024];

fn create_shard(id: u32, message_bytes: usize, index: usize, length: usize) -> Frame<'static> {
    let shard = Shard { message_bytes, index, shard_bytes: length, bytes: &SHARD_BYTES[..length] };
    Frame::Shard { priority: Priority::Batch, id, shard }
}

fn create_message(id: u32) -> Frame<'static> {
    Frame::Message { priority: Priority::Batch, id, bytes: b"message" }
}

fn create_ack(start: u64, end: u64) -> Frame<'static> {
    Frame::Ack(Ack { delay: 0, ranges: std::iter::once(start..end).collect() })
}

fn encode_frames(frames: &[Frame]) -> Vec<u8> {
    let mut packet = Vec::new();
    frames.iter().for_each(|frame| frame.encode(&mut packet));
    assert_eq!(packet.len(), frames.iter().map(Frame::get_encoded_length).sum());
    packet
}

/// Returns the number of messages that a new link delivers from `packet`.
fn count_deliveries(packet: &[u8]) -> Result<usize, LinkError> {
    let mut count = 0;
    Link::new(0, CONFIG, 1_000).handle_packet(0, 0, packet, |_| count += 1).map(|()| count)
}

#[test]
fn refuses_malformed_frames() {
    assert_eq!(count_deliveries(&[7]), Err(LinkError::UnknownFrameType(7)));
    let packet = encode_frames(&[create_message(0)]);
    assert_eq!(count_deliveries(&packet), Ok(1));
    for length in 1..packet.len() {
        assert_eq!(count_deliveries(&packet[..length]), Err(LinkError::TruncatedFrame));
    }
    assert_eq!(count_deliveries(&encode_frames(&[create_ack(0, 1)])), Err(LinkError::InvalidAck));
}

#[test]
fn refuses_invalid_shards() {
    let valid = create_shard(0, 3_000, 0, 1_024);
    assert_eq!(count_deliveries(&encode_frames(std::slice::from_ref(&valid))), Ok(0));
    for frames in [
        vec![create_shard(0, 3_000, 0, 0)],
        vec![create_shard(0, 3_000, 0, 1_000)],
        vec![create_shard(0, 1_024, 0, 1_024)],
        vec![create_shard(0, 3_000, 67, 1_024)],
        vec![create_shard(0, MAX_MESSAGE_BYTES + 1, 0, 1_024)],
        vec![create_shard(0, 1 << 20, 1_024, 1_024)],
        vec![valid.clone(), create_shard(0, 3_001, 1, 1_024)],
        vec![valid.clone(), create_shard(0, 3_000, 1, 448)],
        vec![valid, create_message(0)],
    ] {
        let result = count_deliveries(&encode_frames(&frames));
        assert_eq!(result, Err(LinkError::InvalidShard { id: 0 }));
    }
}

#[test]
fn bounds_the_memory_of_undelivered_messages() {
    let frames = [0, 1].map(|id| create_shard(id, MAX_MESSAGE_BYTES, 0, 1_024));
    assert_eq!(count_deliveries(&encode_frames(&frames)), Err(LinkError::WindowExceeded { id: 1 }));
    let id = WINDOW_MESSAGES as u32;
    let result = count_deliveries(&encode_frames(&[create_message(id - 1), create_message(id)]));
    assert_eq!(result, Err(LinkError::WindowExceeded { id }));
}

#[test]
fn charges_discarded_shards_to_the_rate_limit() {
    let mut link = Link::new(0, LinkConfig { max_rate: 10e6, ..CONFIG }, 1_000);
    let mut frames: Vec<_> =
        [1_024, 960, 896].map(|length| create_shard(0, MAX_MESSAGE_BYTES, 0, length)).into();
    frames.push(create_message(1));
    let mut count = 0;
    for (number, frame) in (0..).zip(frames) {
        link.handle_packet(0, number, &encode_frames(&[frame]), |_| count += 1).unwrap();
    }
    assert_eq!(count, 0);
    link.handle_packet(SECOND, 3, &encode_frames(&[create_message(1)]), |_| count += 1).unwrap();
    assert_eq!(count, 1);
}

#[test]
fn delivers_a_repeated_message_once() {
    let frames = [2, 2, 0, 0, 1, 2, 1].map(create_message);
    assert_eq!(count_deliveries(&encode_frames(&frames)), Ok(3));
}

#[test]
fn limits_the_rate_of_tiny_messages() {
    let mut link = Link::new(0, CONFIG, 1_000);
    let mut count = 0;
    for id in 0..200_000 {
        let packet = encode_frames(&[create_message(id)]);
        link.handle_packet(0, id.into(), &packet, |_| count += 1).unwrap();
    }
    assert!((16_384..=16_385).contains(&count), "delivered {count} messages");
}

#[test]
fn fails_if_the_peer_sends_but_never_acknowledges() {
    let mut link = Link::new(0, CONFIG, 1_000);
    link.write_packets(0, &mut Vec::new(), |_| {});
    link.handle_packet(3 * SECOND, 0, &encode_frames(&[Frame::Ping]), |_| {}).unwrap();
    assert_eq!(link.check_timeout(3 * SECOND), Ok(()));
    assert_eq!(link.check_timeout(3 * SECOND + 1), Err(LinkError::Timeout));
}

fn generate_packet() -> impl Strategy<Value = Vec<u8>> {
    let length = prop_oneof![Just(512_usize), Just(1_024), 0..1_024_usize];
    let frame = prop_oneof![
        (0..4_u32, 2..5_usize, 0..70_usize, length)
            .prop_map(|(id, count, index, length)| create_shard(id, count * 1_024, index, length)),
        any::<u32>().prop_map(create_message),
        (0..60_u64, 0..20_u64).prop_map(|(start, length)| create_ack(start, start + length)),
    ];
    prop_oneof![
        4 => vec(frame, 1..4).prop_map(|frames| encode_frames(&frames)),
        1 => vec(prop_oneof![0..12_u8, any::<u8>()], 0..40),
    ]
}

proptest! {
    /// Each shard announces a large message, and so reserves its whole buffer.
    #[test]
    fn announced_messages_allocate_no_more_than_the_window(
        shards in vec((0..64_u32, 2_048..=MAX_MESSAGE_BYTES, 0..70_usize), 1..40),
    ) {
        let allocations = allocation_counter::measure(|| {
            let mut link = Link::new(0, CONFIG, 1_000);
            for (number, (id, message_bytes, index)) in (0..).zip(shards) {
                let packet = encode_frames(&[create_shard(id, message_bytes, index, 512)]);
                let _ = link.handle_packet(0, number, &packet, |_| {});
            }
        });
        prop_assert!(allocations.bytes_max < WINDOW_BYTES as u64 + 200_000, "{allocations:?}");
    }

    #[test]
    fn no_packet_causes_a_panic(
        packets in vec((prop_oneof![0..300_u64, any::<u64>(), Just(u64::MAX)], generate_packet()), 1..200),
    ) {
        let mut link = Link::new(0, CONFIG, 1_000);
        for (now, (number, packet)) in (0..).step_by(7_000).zip(packets) {
            let message = vec![0; packet.len() * 3].into();
            link.push_message(Priority::Batch, &Arc::new(Payload::new(message)));
            link.set_packet_capacity(packet.len().min(PACKET_CAPACITY));
            link.write_packets(now, &mut Vec::new(), |packet| {
                assert!(packet.frames.len() <= PACKET_CAPACITY);
            });
            // The link must stay usable after an error too, until its owner closes it.
            let _ = link.handle_packet(now, number, &packet, |_| {});
        }
    }
}
