//! Delays under loss and changing round trips, in virtual time.

use bytes::Bytes;
use proptest::prelude::*;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::simulation::{CONFIG, Simulation};
use crate::erasure::MAX_PARITY_SHARDS;
use crate::link::reassembly::Reassembler;
use crate::link::wire::Frame;
use crate::link::{Link, LinkConfig, Payload};
use crate::{MILLISECOND, Priority, SECOND};

/// Returns the p99.9 delays of votes and batches at a round trip of 200 ms with 5% loss.
fn measure_lossy_delays(redundancy: bool) -> [u64; 2] {
    let mut simulation = Simulation::new(8, 20_000, LinkConfig { redundancy, ..CONFIG });
    simulation.set_conditions(200, 5, None);
    simulation.run_traffic(SECOND);
    let period = simulation.run_traffic(4 * SECOND);
    simulation.run_traffic(2 * SECOND);
    [Priority::Control, Priority::Batch].map(|priority| {
        assert!(simulation.get_delay_quantile(priority, &period, 1.0) < 2 * SECOND);
        simulation.get_delay_quantile(priority, &period, 0.999)
    })
}

#[test]
fn redundancy_avoids_waiting_for_retransmissions() {
    assert!(measure_lossy_delays(true).iter().all(|delay| *delay < 115 * MILLISECOND));
    assert!(measure_lossy_delays(false).iter().all(|delay| *delay > 300 * MILLISECOND));
}

#[test]
fn a_link_without_loss_sends_no_redundancy() {
    let mut simulation = Simulation::new(1, 20_000, CONFIG);
    simulation.set_conditions(200, 0, None);
    simulation.run_traffic(SECOND);
    let message_bytes = 100 * 20_000 + 400 * 200;
    assert!(simulation.sum_statistic(|link| link.sent_bytes) < message_bytes * 110 / 100);
}

#[test]
fn a_jump_of_the_round_trip_is_measured_and_delays_nothing() {
    let mut simulation = Simulation::new(1, 50_000, CONFIG);
    simulation.set_conditions(5, 0, None);
    simulation.run_traffic(SECOND);
    simulation.set_conditions(200, 0, None);
    let start = simulation.run_traffic(250 * MILLISECOND).start;
    let round_trip = simulation.sum_statistic(|link| link.round_trip_us);
    assert!((200_000..215_000).contains(&round_trip), "round trip is {round_trip}");
    let period = start..simulation.run_traffic(2 * SECOND).end;
    simulation.set_conditions(5, 0, None);
    simulation.run_traffic(150 * MILLISECOND);
    assert!(simulation.sum_statistic(|link| link.round_trip_us) < 7_000);
    assert!(simulation.get_delay_quantile(Priority::Batch, &period, 1.0) < 110 * MILLISECOND);
    assert_eq!(simulation.sum_statistic(|link| link.retransmission_count), 0);
}

#[test]
fn an_outage_loses_no_message_and_leaves_no_loss_estimate() {
    let mut simulation = Simulation::new(1, 20_000, CONFIG);
    for (loss_percent, duration) in [(0, SECOND), (100, 2 * SECOND), (0, SECOND)] {
        simulation.set_conditions(20, loss_percent, None);
        simulation.run_traffic(duration);
    }
    for priority in [Priority::Control, Priority::Batch] {
        assert!(simulation.get_delay_quantile(priority, &(0..3 * SECOND), 1.0) < 3 * SECOND);
    }
    assert!(simulation.sum_statistic(|link| link.loss_ppm.into()) < 2_000);
}

#[test]
fn bulk_data_does_not_delay_votes_or_batches() {
    let mut simulation = Simulation::new(1, 20_000, CONFIG);
    simulation.set_conditions(50, 0, None);
    (0..2).for_each(|_| simulation.broadcast_message(Priority::Bulk, 16 << 20));
    let period = simulation.run_traffic(SECOND);
    simulation.run_traffic(100 * MILLISECOND);
    for priority in [Priority::Control, Priority::Batch] {
        assert!(simulation.get_delay_quantile(priority, &period, 1.0) < 28 * MILLISECOND);
    }
    assert_eq!(simulation.deliveries.iter().filter(|d| d.bytes == 16 << 20).count(), 2);
}

#[test]
fn messages_in_flight_survive_every_change_of_the_packet_size() {
    for batch_bytes in [1_300, 20_000, 100_000] {
        let mut simulation = Simulation::new(2, batch_bytes, CONFIG);
        simulation.set_conditions(50, 10, None);
        for packet_capacity in [32_000, 8_854, 1_154, 16_000, 1_423, 1_154].repeat(3) {
            simulation.set_packet_capacity(packet_capacity);
            simulation.broadcast_message(Priority::Bulk, 400_000);
            simulation.run_traffic(40 * MILLISECOND);
        }
        let period = 0..18 * 40 * MILLISECOND;
        simulation.run_traffic(3 * SECOND);
        assert!(simulation.get_delay_quantile(Priority::Batch, &period, 1.0) < 2 * SECOND);
        assert_eq!(simulation.deliveries.iter().filter(|d| d.bytes == 400_000).count(), 2 * 18);
    }
}

#[test]
fn late_frames_of_a_replaced_encoding_deliver_a_message_once() {
    let message = Bytes::from_iter((0..6_000).map(|index| (index % 251) as u8));
    let payload = Payload::new(message.clone());
    let [whole, long, short] = [9_000, 3_100, 2_100].map(|bytes| payload.get_encoding(bytes));
    // Each order completes the message with its last frame. Index 3 of `short` is parity.
    for frames in [
        vec![(&long, 0), (&short, 2), (&long, 1), (&short, 0), (&short, 3)],
        vec![(&long, 0), (&short, 1), (&whole, 0)],
    ] {
        let mut link = Link::new(0, CONFIG, 1_000);
        let mut deliveries = Vec::new();
        for (number, (encoding, index)) in (0..).zip(frames.iter().chain(&frames)) {
            let mut packet = Vec::new();
            encoding.get_frame(Priority::Batch, 0, *index).encode(&mut packet);
            let deliver = |bytes| deliveries.push((number + 1, bytes));
            link.handle_packet(0, number, &packet, deliver).unwrap();
        }
        assert_eq!(deliveries, [(frames.len() as u64, message.clone())]);
    }
}

proptest! {
    #[test]
    fn any_sufficient_set_of_shards_restores_the_message_once(
        length in 1_500..120_000_usize,
        packet_capacity in 1_154..1_500_usize,
        parity_count in 0..=MAX_PARITY_SHARDS,
        seed: u64,
    ) {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut message = vec![0; length];
        random.fill_bytes(&mut message);
        let payload = Payload::new(message.clone().into());
        let encoding = payload.get_encoding(packet_capacity);
        let data_count = encoding.get_data_shard_count();
        let padded_length = data_count * usize::from(encoding.get_shard_bytes());
        prop_assert!(padded_length <= payload.get_max_padded_length());
        let mut indexes: Vec<_> = (0..data_count + parity_count).collect();
        indexes.shuffle(&mut random);
        let mut reassembler = Reassembler::default();
        for (position, index) in indexes.into_iter().enumerate() {
            let mut packet = Vec::new();
            encoding.get_frame(Priority::Batch, 0, index).encode(&mut packet);
            prop_assert!(packet.len() <= packet_capacity);
            let Ok(Frame::Shard { shard, .. }) = Frame::decode(&mut packet.as_slice()) else {
                panic!("shard {index} does not decode");
            };
            let delivered = reassembler.insert_shard(0, shard)?;
            let expected = (position + 1 == data_count).then_some(message.as_slice());
            prop_assert!(delivered.as_deref() == expected);
            prop_assert_eq!(reassembler.insert_shard(0, shard)?, None);
        }
    }
}
