//! Telling random loss from the bursts of a full buffer.

use super::simulation::{CONFIG, Simulation};
use crate::link::loss::LossEstimator;
use crate::{Priority, SECOND};

/// Sends 3,000 packets in one second, and loses the first `run_length` of every `period`.
fn estimate_loss(run_length: u64, period: u64) -> LossEstimator {
    let mut estimator = LossEstimator::default();
    for number in 0..3_000 {
        estimator.record_packet(number * 333, number % period < run_length);
    }
    estimator
}

#[test]
fn isolated_losses_call_for_redundancy() {
    let estimator = estimate_loss(1, 20);
    assert!((0.04..0.06).contains(&estimator.get_loss()));
    assert!(!estimator.is_bursty());
}

#[test]
fn the_same_loss_in_bursts_is_congestion() {
    let estimator = estimate_loss(10, 200);
    assert_eq!(estimator.get_loss(), 0.0);
    assert!(estimator.is_bursty());
}

#[test]
fn reordering_counts_as_no_loss() {
    for (reordering_percent, loss_percent, expected_ppm) in
        [(2, 0, 0..1_000), (25, 0, 0..1_000), (25, 2, 10_000..30_000)]
    {
        let mut simulation = Simulation::new(1, 30_000, CONFIG);
        simulation.reordering_percent = reordering_percent;
        simulation.set_conditions(50, loss_percent, None);
        let period = simulation.run_traffic(25 * SECOND);
        let loss_ppm = simulation.sum_statistic(|link| link.loss_ppm.into());
        assert!(
            expected_ppm.contains(&loss_ppm),
            "{reordering_percent}% reordered: {loss_ppm} ppm"
        );
        simulation.run_without_traffic(SECOND);
        assert!(simulation.get_delay_quantile(Priority::Batch, &period, 1.0) < SECOND);
    }
}
