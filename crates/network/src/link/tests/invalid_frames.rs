//! What a link does with the frames of an authenticated peer that breaks the protocol.

use proptest::collection::vec;
use proptest::prelude::*;

use super::simulation::{CONFIG, PACKET_CAPACITY, write_packets};
use crate::egress::Egress;
use crate::erasure::Decoder;
use crate::link::limits::{LinkError, WINDOW_BYTES, WINDOW_MESSAGES};
use crate::link::wire::{Ack, Fragment, Frame, encode_symbol_header};
use crate::link::{Link, LinkConfig};
use crate::{MAX_MESSAGE_BYTES, Priority, SECOND};

const FRAGMENT_BYTES: [u8; 1_024] = [7; 1_024];

fn create_fragment(id: u32, message_bytes: usize, offset: usize, length: usize) -> Frame<'static> {
    let bytes = &FRAGMENT_BYTES[..length];
    Frame::Fragment(Priority::Batch, Fragment { id, message_bytes, offset, bytes })
}

fn create_message(id: u32) -> Frame<'static> {
    create_fragment(id, 7, 0, 7)
}

fn create_ack(start: u64, end: u64) -> Ack {
    Ack { ranges: std::iter::once(start..end).collect(), ..Ack::default() }
}

fn encode_frames(frames: &[Frame]) -> Vec<u8> {
    let mut packet = Vec::new();
    frames.iter().for_each(|frame| frame.encode(&mut packet));
    packet
}

fn encode_symbol(mask: u32, symbol: &[u8]) -> Vec<u8> {
    let mut header = Vec::new();
    encode_symbol_header(mask, &mut header);
    [&header, symbol].concat()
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
    let ack = encode_frames(&[Frame::Ack(create_ack(0, 1))]);
    assert_eq!(count_deliveries(&ack), Err(LinkError::InvalidAck));
    let nested_symbol = encode_symbol(0, &encode_symbol(0, &packet));
    assert_eq!(count_deliveries(&nested_symbol), Err(LinkError::UnknownFrameType(3)));
}

#[test]
fn refuses_invalid_fragments() {
    let valid = create_fragment(0, 3_000, 0, 1_024);
    assert_eq!(count_deliveries(&encode_frames(std::slice::from_ref(&valid))), Ok(0));
    for frames in [
        vec![create_fragment(0, 1_000, 0, 1_024)],
        vec![create_fragment(0, 3_000, 2_000, 1_024)],
        vec![create_fragment(0, 3_000, u32::MAX as usize, 1_024)],
        vec![create_fragment(0, MAX_MESSAGE_BYTES + 1, 0, 1_024)],
        vec![valid.clone(), create_fragment(0, 3_001, 1_024, 1_024)],
        vec![valid, create_message(0)],
    ] {
        let result = count_deliveries(&encode_frames(&frames));
        assert_eq!(result, Err(LinkError::InvalidFragment { id: 0 }));
    }
}

#[test]
fn bounds_the_memory_of_undelivered_messages() {
    let frames = [0, 1].map(|id| create_fragment(id, MAX_MESSAGE_BYTES, 0, 1_024));
    assert_eq!(count_deliveries(&encode_frames(&frames)), Err(LinkError::WindowExceeded { id: 1 }));
    let id = WINDOW_MESSAGES as u32;
    let result = count_deliveries(&encode_frames(&[create_message(id - 1), create_message(id)]));
    assert_eq!(result, Err(LinkError::WindowExceeded { id }));
}

#[test]
fn charges_decoding_to_the_rate_limit() {
    let packet = encode_frames(&[create_message(0)]);
    // The same bytes pass as sources, and exhaust the limit as parity for missing packets.
    for (mask, expected_count) in [(0, 1), (u32::MAX, 0)] {
        let mut link = Link::new(0, LinkConfig { max_rate: 1e6, ..CONFIG }, 1_000);
        let mut count = 0;
        for number in 32..132 {
            link.handle_packet(0, number, &encode_symbol(mask, &[0; 8_000]), |_| {}).unwrap();
        }
        link.handle_packet(0, 200, &packet, |_| count += 1).unwrap();
        assert_eq!(count, expected_count);
        link.handle_packet(SECOND, 201, &packet, |_| count += 1).unwrap();
        assert_eq!(count, 1);
    }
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
    assert_eq!(write_packets(&mut link, SECOND).len(), 1);
    link.handle_packet(4 * SECOND, 0, &encode_frames(&[Frame::Ping]), |_| {}).unwrap();
    assert_eq!(link.check_timeout(4 * SECOND), Ok(()));
    assert_eq!(link.check_timeout(4 * SECOND + 1), Err(LinkError::Timeout));
}

fn generate_packet() -> impl Strategy<Value = Vec<u8>> {
    let length = prop_oneof![Just(512_usize), Just(1_024), 0..1_024_usize];
    let frame = prop_oneof![
        (0..4_u32, 2..5_usize, 0..10_usize, length).prop_map(|(id, count, index, length)| {
            create_fragment(id, count * 1_024, index * 512, length)
        }),
        any::<u32>().prop_map(create_message),
        (0..60_u64, 0..20_u64, any::<(u32, u32, u16)>()).prop_map(|(start, length, fields)| {
            let (received_at, delay, restored_count) = (fields.0, fields.1.into(), fields.2);
            Frame::Ack(Ack {
                received_at,
                delay,
                restored_count,
                ..create_ack(start, start + length)
            })
        }),
    ];
    let frames = prop_oneof![
        4 => vec(frame, 1..4).prop_map(|frames| encode_frames(&frames)),
        1 => vec(prop_oneof![0..12_u8, any::<u8>()], 0..40),
    ];
    let mask = proptest::option::of(prop_oneof![0..4_u32, any::<u32>()]);
    (mask, frames).prop_map(|(mask, frames)| match mask {
        Some(mask) => encode_symbol(mask, &frames),
        None => frames,
    })
}

proptest! {
    /// Each fragment announces a large message, and so reserves its whole buffer.
    #[test]
    fn announced_messages_allocate_no_more_than_the_window(
        fragments in vec((0..64_u32, 2_048..=MAX_MESSAGE_BYTES, 0..70_usize), 1..40),
    ) {
        let allocations = allocation_counter::measure(|| {
            let mut link = Link::new(0, CONFIG, 1_000);
            for (number, (id, message_bytes, index)) in (0..).zip(fragments) {
                let packet = encode_frames(&[create_fragment(id, message_bytes, index * 512, 512)]);
                let _ = link.handle_packet(0, number, &packet, |_| {});
            }
        });
        prop_assert!(allocations.bytes_max < WINDOW_BYTES as u64 + 200_000, "{allocations:?}");
    }

    #[test]
    fn no_packet_causes_a_panic(
        packets in vec(
            (prop_oneof![4 => 0..300_u64, 1 => any::<u64>(), 1 => u64::MAX - 40..], generate_packet()),
            1..200,
        ),
    ) {
        let (mut link, mut egress) = (Link::new(0, CONFIG, 1_000), Egress::new(&Default::default(), Default::default()));
        for (now, (number, packet)) in (0..).step_by(7_000).zip(packets) {
            link.push_message(now, Priority::Batch, &vec![0; packet.len() * 3].into());
            link.set_packet_capacity(packet.len().min(PACKET_CAPACITY));
            for packet in write_packets(&mut link, now) {
                prop_assert!(packet.bytes.len() <= PACKET_CAPACITY);
            }
            // The link must stay usable after an error too, until its owner closes it.
            let _ = link.handle_packet(now, number, &packet, |_| {});
            link.split_packet(&packet);
            egress.update_rates(now, std::iter::once(&mut link));
            link.get_deadline(now, &egress);
        }
    }
}

/// Each equation shares one source with the previous one, and so inherits all its unknowns.
#[test]
fn parity_in_descending_order_allocates_a_bounded_amount() {
    let allocations = allocation_counter::measure(|| {
        let mut decoder = Decoder::default();
        (2..1_000).rev().for_each(|index| decoder.insert_parity(31 * index, u32::MAX, &[1; 64]));
    });
    assert!(allocations.bytes_max < 100_000, "{allocations:?}");
}
