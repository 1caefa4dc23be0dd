//! Rejects a comparison of runs that differ in more than their policy.

use anyhow::{Result, ensure};

use crate::report::describe_setup;
use crate::summary::Summary;

/// Poisson counts with the same mean differ by less than this many standard deviations.
const MAX_DEVIATION_COUNT: f64 = 6.0;

pub(super) fn check_equal_setups(summaries: &[Summary]) -> Result<()> {
    let describe_run = |summary: &Summary| {
        let phases =
            summary.phases.iter().map(|phase| format!("{} until {} s", phase.name, phase.end_s));
        format!("{}; phases {}", describe_setup(summary), phases.collect::<Vec<_>>().join(", "))
    };
    for [left, right] in summaries.array_windows() {
        let (left_setup, right_setup) = (describe_run(left), describe_run(right));
        ensure!(
            left_setup == right_setup,
            "{} ran with {left_setup}, but {} with {right_setup}",
            left.policy,
            right.policy
        );
        // A failed run may have ended early.
        let phases = left
            .phases
            .iter()
            .zip(&right.phases)
            .filter(|_| left.check.passed && right.check.passed);
        for (left_phase, right_phase) in phases {
            let (left_count, right_count) = (left_phase.offered, right_phase.offered);
            let tolerance = MAX_DEVIATION_COUNT * ((left_count + right_count) as f64).sqrt();
            ensure!(
                left_count.abs_diff(right_count) as f64 <= tolerance,
                "phase {} offered {left_count} requests under {}, but {right_count} under {}",
                left_phase.name,
                left.policy,
                right.policy
            );
        }
    }
    Ok(())
}
