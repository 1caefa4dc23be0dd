//! The rate controller behind the emulated bottleneck. Six links offer 100 Mbit/s.

use super::simulation::{CONFIG, Simulation};
use crate::{MILLISECOND, Priority, SECOND};

fn create_simulation() -> Simulation {
    Simulation::new(6, 20_000, CONFIG)
}

#[test]
fn yields_to_a_bottleneck_and_recovers() {
    let mut simulation = create_simulation();
    simulation.set_conditions(50, 0, Some(50));
    simulation.run_traffic(3 * SECOND);
    let sent_before = simulation.sum_statistic(|link| link.sent_bytes);
    let period = simulation.run_traffic(4 * SECOND);
    let sent_mbit = (simulation.sum_statistic(|link| link.sent_bytes) - sent_before) / 500_000;
    let goodput_mbit = simulation.get_goodput_mbit(&period);
    assert!(sent_mbit <= 55 && goodput_mbit > 40.0, "sent {sent_mbit}, goodput {goodput_mbit}");

    simulation.set_conditions(50, 0, None);
    simulation.run_traffic(3 * SECOND);
    assert!(simulation.get_delay_quantile(Priority::Control, &period, 0.9) < 80 * MILLISECOND);
    assert!(simulation.get_delay_quantile(Priority::Batch, &period, 1.0) < 10 * SECOND);
    assert!(simulation.sum_statistic(|link| link.queued_bytes) < 10_000);
}

#[test]
fn short_stalls_do_not_cut_the_rate() {
    let mut simulation = create_simulation();
    for _ in 0..3 {
        simulation.set_conditions(200, 2, Some(220));
        simulation.run_traffic(1_600 * MILLISECOND);
        simulation.set_conditions(200, 2, Some(60));
        simulation.run_traffic(400 * MILLISECOND);
    }
    simulation.set_conditions(200, 2, None);
    simulation.run_traffic(SECOND);
    assert!(simulation.get_delay_quantile(Priority::Batch, &(0..6 * SECOND), 0.5) < 120_000);
    assert!(simulation.sum_statistic(|link| link.rate_limit) >= 6 * 16_000_000);
}

#[test]
fn gives_up_redundancy_when_only_the_data_fits() {
    let mut simulation = create_simulation();
    simulation.set_conditions(50, 5, Some(125));
    simulation.run_traffic(2 * SECOND);
    let period = simulation.run_traffic(6 * SECOND);
    assert!(simulation.get_goodput_mbit(&period) > 95.0);
}

#[test]
fn heavy_random_loss_does_not_starve_the_link() {
    let mut simulation = create_simulation();
    simulation.set_conditions(50, 25, None);
    simulation.run_traffic(5 * SECOND);
    let period = simulation.run_traffic(2 * SECOND);
    assert!(simulation.get_goodput_mbit(&period) > 95.0);
}

#[test]
fn uses_nearly_all_of_a_bottleneck_and_keeps_votes_fast() {
    for round_trip_ms in [5, 50, 200] {
        let mut simulation = Simulation::new(30, 5_000, CONFIG);
        simulation.set_conditions(round_trip_ms, 0, Some(125));
        simulation.run_traffic(2 * SECOND);
        let period = simulation.run_traffic(4 * SECOND);
        simulation.run_traffic(SECOND);
        // Headers take 9% of the capacity.
        let goodput_mbit = simulation.get_goodput_mbit(&period);
        assert!(goodput_mbit > 0.86 * 125.0, "{goodput_mbit} Mbit/s at {round_trip_ms} ms");
        let vote_delay = simulation.get_delay_quantile(Priority::Control, &period, 0.5);
        assert!(vote_delay < round_trip_ms * 500 + 25 * MILLISECOND, "votes take {vote_delay} us");
    }
}

#[test]
fn a_step_of_the_load_and_the_round_trip_meets_no_limit() {
    for has_earlier_load in [false, true] {
        let mut simulation = Simulation::new(30, 20_000, CONFIG);
        simulation.set_conditions(5, 0, None);
        simulation.run_without_traffic(SECOND);
        simulation.run_traffic(u64::from(has_earlier_load) * SECOND / 2);
        simulation.set_conditions(200, 0, None);
        simulation.batch_bytes = 50_000;
        let period = simulation.run_traffic(SECOND);
        simulation.run_without_traffic(SECOND);
        let max_delay = simulation.get_delay_quantile(Priority::Batch, &period, 1.0);
        assert!(max_delay < 113 * MILLISECOND, "a batch took {max_delay} us");
    }
}

#[test]
fn slow_peers_limit_only_their_own_links() {
    let mut simulation = Simulation::new(30, 10_000, CONFIG);
    simulation.set_conditions(50, 0, None);
    simulation.set_slow_peers(15, 2);
    let period = simulation.run_traffic(3 * SECOND);
    assert_eq!(simulation.sum_statistic(|link| (link.rate_limit < 1_000_000).into()), 15);
    simulation.run_without_traffic(SECOND);
    let fast_deliveries = simulation.deliveries.iter().filter(|delivery| {
        delivery.link_index >= 15 && delivery.delivered_at < delivery.sent_at + 32 * MILLISECOND
    });
    assert_eq!(fast_deliveries.count() as u64, 15 * 500 * period.end / SECOND);
}

#[test]
fn link_keeps_its_rate_through_a_dip_and_yields_to_a_lasting_bottleneck() {
    let mut simulation = create_simulation();
    simulation.set_conditions(50, 0, None);
    simulation.run_traffic(2 * SECOND);
    simulation.set_slow_peers(1, 2);
    simulation.run_traffic(500 * MILLISECOND);
    simulation.set_slow_peers(1, 1_000);
    let period = simulation.run_traffic(2 * SECOND);
    simulation.run_traffic(2 * SECOND);
    let max_delay = simulation.get_delay_quantile(Priority::Batch, &period, 1.0);
    assert!(max_delay < 600 * MILLISECOND, "a batch took {max_delay} us");

    simulation.set_slow_peers(1, 2);
    simulation.run_traffic(3 * SECOND);
    assert_eq!(simulation.sum_statistic(|link| (link.rate_limit < 500_000).into()), 1);
}

#[test]
fn measures_the_utilization_before_a_queue_stands() {
    for (capacity_mbit, expected_percent) in
        [(None, 0..10), (Some(560), 42..58), (Some(350), 70..90)]
    {
        let mut simulation = Simulation::new(30, 10_000, CONFIG);
        simulation.set_conditions(50, 0, capacity_mbit);
        simulation.run_traffic(SECOND);
        let egress = simulation.get_egress_statistics();
        assert!(expected_percent.contains(&egress.utilization_percent), "{egress:?}");
        assert!(egress.queue_delay_us < 2 * MILLISECOND, "{egress:?}");
    }
}

#[test]
fn bulk_data_takes_only_the_spare_capacity() {
    let mut simulation = Simulation::new(30, 5_000, CONFIG);
    simulation.set_conditions(50, 0, Some(300));
    simulation.run_traffic(SECOND);
    simulation.broadcast_message(Priority::Bulk, 1 << 20);
    let period = simulation.run_traffic(3 * SECOND);
    simulation.run_traffic(100 * MILLISECOND);
    assert!(simulation.get_delay_quantile(Priority::Batch, &period, 1.0) < 45 * MILLISECOND);
    assert_eq!(simulation.deliveries.iter().filter(|d| d.bytes == 1 << 20).count(), 30);
}

/// Returns the bytes of batches on link 1, and of bulk data on link 0, that a full uplink delivers.
fn measure_overload_bytes(link_count: u64, mbit: u32, declining_count: usize) -> [usize; 2] {
    const BULK_BYTES: usize = 10_001;
    let mut simulation = Simulation::new(link_count, 20_000, CONFIG);
    simulation.declining_count = declining_count;
    simulation.set_conditions(10, 0, Some(mbit));
    simulation.run_traffic(2 * SECOND);
    (0..3_000).for_each(|_| simulation.send_message(0..1, Priority::Bulk, BULK_BYTES));
    simulation.deliveries.clear();
    let period = simulation.run_traffic(3 * SECOND);
    // The overload alone causes up to 47 ms.
    assert!(simulation.get_delay_quantile(Priority::Control, &period, 0.9) < 60 * MILLISECOND);
    [(1, simulation.batch_bytes), (0, BULK_BYTES)].map(|key @ (_, bytes)| {
        bytes * simulation.deliveries.iter().filter(|d| (d.link_index, d.bytes) == key).count()
    })
}

#[test]
fn download_of_a_peer_that_declines_batches_outruns_a_backlog_of_batches() {
    for (link_count, mbit) in [(3, 10), (30, 100)] {
        let [batch_bytes, bulk_bytes] = measure_overload_bytes(link_count, mbit, 1);
        assert!(bulk_bytes > batch_bytes * 5 / 4, "{bulk_bytes} and {batch_bytes} bytes");
    }
}

#[test]
fn endless_download_takes_only_its_weight_from_the_other_links() {
    for (link_count, mbit, declining_count) in [(3, 10, 0), (3, 10, 1), (30, 100, 0), (30, 100, 1)]
    {
        let [batch_bytes, bulk_bytes] = measure_overload_bytes(link_count, mbit, declining_count);
        assert!(bulk_bytes < batch_bytes * 3 / 2, "{bulk_bytes} and {batch_bytes} bytes");
    }
}

/// A replica takes batches again before it has caught up.
#[test]
fn download_of_a_peer_that_takes_batches_outruns_a_backlog_of_batches() {
    let [batch_bytes, bulk_bytes] = measure_overload_bytes(3, 10, 0);
    assert!(bulk_bytes > batch_bytes, "the download is slower than the lane");
}

#[test]
fn repeated_overflows_limit_the_rate_before_a_bottleneck_is_confirmed() {
    let mut simulation = create_simulation();
    simulation.set_conditions(200, 0, None);
    simulation.run_traffic(SECOND);
    simulation.set_conditions(200, 0, Some(30));
    simulation.run_traffic(600 * MILLISECOND);
    let rate_limit_mbit = simulation.get_egress_statistics().rate_limit / 125_000;
    assert!((60..120).contains(&rate_limit_mbit), "the limit is {rate_limit_mbit} Mbit/s");
}
