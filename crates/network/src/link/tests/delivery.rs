//! Delays under loss and changing round trips, in virtual time.

use proptest::collection::vec;
use proptest::prelude::*;

use super::simulation::{CONFIG, Simulation};
use crate::link::LinkConfig;
use crate::link::reassembly::Reassembler;
use crate::link::wire::{Fragment, split_packet};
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

proptest! {
    #[test]
    fn overlapping_fragments_in_any_order_deliver_a_message_once(
        message in vec(any::<u8>(), 1..600),
        spans in vec((0..600_usize, 0..300_usize), 0..40),
    ) {
        let message_bytes = message.len();
        let (mut reassembler, mut is_received) = (Reassembler::default(), vec![false; message_bytes]);
        for (offset, length) in spans.into_iter().chain([(0, 300), (300, 300), (0, 600)]) {
            let range = offset.min(message_bytes)..(offset + length).min(message_bytes);
            let was_complete = !is_received.contains(&false);
            is_received[range.clone()].fill(true);
            let fragment = Fragment { id: 0, message_bytes, offset: range.start, bytes: &message[range] };
            let expected = (!was_complete && !is_received.contains(&false)).then_some(&message[..]);
            prop_assert!(reassembler.insert_fragment(fragment)?.as_deref() == expected);
        }
    }

    #[test]
    fn a_truncated_packet_number_is_restored(
        number in prop_oneof![0..1_u64 << 26, 0..1_u64 << 60],
        distance in -8_000_000..8_000_000_i64,
    ) {
        let packet = [&number.to_le_bytes()[..3], b"frames"].concat();
        let expected_number = number.saturating_add_signed(distance);
        prop_assert_eq!(split_packet(&packet, expected_number), Some((number, &b"frames"[..])));
    }
}

#[test]
fn preventive_parity_covers_the_first_round_trip_of_loss() {
    let measure_delay = |preventive_redundancy| {
        let mut simulation =
            Simulation::new(8, 10_000, LinkConfig { preventive_redundancy, ..CONFIG });
        simulation.set_conditions(200, 0, None);
        simulation.run_traffic(SECOND);
        simulation.set_conditions(200, 2, None);
        let period = simulation.run_traffic(SECOND / 2);
        simulation.run_traffic(SECOND);
        simulation.get_delay_quantile(Priority::Batch, &period, 0.99)
    };
    assert!(measure_delay(true) < 125 * MILLISECOND);
    assert!((300 * MILLISECOND..400 * MILLISECOND).contains(&measure_delay(false)));
}
