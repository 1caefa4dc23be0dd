//! Telling random loss from the bursts of a full buffer.

use crate::link::loss::LossEstimator;

/// Sends 3,000 packets in one second, and loses the first `run_length` of every `period`.
fn estimate_loss(run_length: u64, period: u64) -> LossEstimator {
    let mut estimator = LossEstimator::default();
    (0..3_000)
        .for_each(|number| estimator.record_packet(number * 333, number % period < run_length));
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
