//! Outages and shallow buffers, which both lose packets in runs. Frames leave every 10 ms.

use super::simulation::{CONFIG, Simulation};
use crate::link::LinkConfig;
use crate::{MILLISECOND, Micros, Priority, SECOND};

fn create_simulation(link_count: u64, batch_bytes: usize, config: LinkConfig) -> Simulation {
    let mut simulation = Simulation::new(link_count, batch_bytes, config);
    simulation.set_tick_interval(10 * MILLISECOND);
    simulation
}

/// Returns the p99 delay of the batches of the next 3 s, and the bytes sent for each of theirs.
fn measure_batches(simulation: &mut Simulation) -> (Micros, f64) {
    let initial_bytes = simulation.sum_statistic(|link| link.sent_bytes);
    let period = simulation.run_traffic(3 * SECOND);
    let sent_bytes = simulation.sum_statistic(|link| link.sent_bytes) - initial_bytes;
    let batch_bytes = simulation.sum_statistic(|_| 300) * simulation.batch_bytes as u64;
    simulation.run_traffic(SECOND);
    let delay = simulation.get_delay_quantile(Priority::Batch, &period, 0.99);
    (delay, sent_bytes as f64 / batch_bytes as f64)
}

#[test]
fn outages_limit_no_rate() {
    for (link_count, round_trip_ms, loss_percent, burst_ms) in
        [(30, 200, 5, 50), (6, 200, 10, 50), (6, 200, 5, 200), (30, 50, 5, 5), (6, 5, 5, 20)]
    {
        let mut simulation = create_simulation(link_count, 2_000, CONFIG);
        simulation.loss_burst_us = burst_ms * MILLISECOND;
        simulation.set_conditions(round_trip_ms, loss_percent, None);
        for _ in 0..25 {
            simulation.run_traffic(SECOND / 5);
            let limited_count =
                simulation.sum_statistic(|link| (link.rate_limit < 50_000_000).into());
            let rate_limit = simulation.get_egress_statistics().rate_limit;
            assert!(
                limited_count == 0 && rate_limit > 50_000_000,
                "{limited_count} links are limited, and the egress to {rate_limit} B/s, with bursts of {burst_ms} ms"
            );
        }
    }
}

#[test]
fn repetitions_repair_outages_sooner_than_retransmissions() {
    for (redundancy, expected_ms) in [(true, 100..190), (false, 300..500)] {
        let mut simulation = create_simulation(12, 8_000, LinkConfig { redundancy, ..CONFIG });
        simulation.loss_burst_us = 50 * MILLISECOND;
        simulation.set_conditions(200, 5, None);
        simulation.run_traffic(2 * SECOND);
        let (delay, _) = measure_batches(&mut simulation);
        assert!(expected_ms.contains(&(delay / MILLISECOND)), "p99 is {delay} us");
    }
}

#[test]
fn nothing_is_repeated_on_a_short_path_or_without_spare_capacity() {
    for (round_trip_ms, mbit) in [(20, None), (200, Some(150))] {
        let mut simulation = create_simulation(12, 8_000, CONFIG);
        simulation.loss_burst_us = 50 * MILLISECOND;
        simulation.set_conditions(round_trip_ms, 5, mbit);
        simulation.run_traffic(2 * SECOND);
        let (delay, ratio) = measure_batches(&mut simulation);
        assert!(
            ratio < 1.4 && delay < 600 * MILLISECOND,
            "{ratio} times the bytes, p99 {delay} us"
        );
    }
}

#[test]
fn bursts_shrink_to_a_buffer_of_one_millisecond() {
    for (link_count, batch_bytes, round_trip_ms, mbit) in
        [(3, 16_000, 40, 200), (30, 4_000, 200, 600), (30, 10_000, 40, 500)]
    {
        let mut simulation = create_simulation(link_count, batch_bytes, CONFIG);
        simulation.queue_bytes = Some(u64::from(mbit) * 125);
        simulation.set_conditions(round_trip_ms, 0, Some(mbit));
        simulation.run_traffic(4 * SECOND);
        let (delay, ratio) = measure_batches(&mut simulation);
        let max_delay = round_trip_ms * 525 + 12 * MILLISECOND;
        assert!(ratio < 1.5 && delay < max_delay, "{ratio} times the bytes, p99 {delay} us");
    }
}

#[test]
fn overload_keeps_its_goodput_behind_any_buffer() {
    // The deep buffer is full before the first delay is measured, so its queue never shows.
    for (queue_ms, max_vote_delay) in [(1, 35 * MILLISECOND), (50, 65 * MILLISECOND)] {
        let mut simulation = create_simulation(30, 20_000, CONFIG);
        simulation.set_tick_interval(20 * MILLISECOND);
        simulation.batch_interval = 20 * MILLISECOND;
        simulation.queue_bytes = Some(queue_ms * 25_000);
        simulation.set_conditions(40, 0, Some(200));
        simulation.run_traffic(3 * SECOND);
        let period = simulation.run_traffic(2 * SECOND);
        simulation.run_traffic(SECOND / 2);
        let goodput_mbit = simulation.get_goodput_mbit(&period);
        let vote_delay = simulation.get_delay_quantile(Priority::Control, &period, 0.5);
        assert!(
            goodput_mbit > 160.0 && vote_delay < max_vote_delay,
            "{goodput_mbit} Mbit/s and votes after {vote_delay} us behind {queue_ms} ms"
        );
    }
}
