//! The latency that a request should have, which no single replica can inflate.

use wulan_types::{MILLISECOND, Micros, SECOND};

const MIN_THRESHOLD: Micros = 100 * MILLISECOND;
/// Applies before the first receipt, and limits what that receipt can establish.
const INITIAL_BASELINE: Micros = 700 * MILLISECOND;
/// The time constant of the mean. One sample has at most a quarter of the weight.
const AVERAGING_DURATION: Micros = 2 * SECOND;

/// Returns the latency above which a request is late, if requests usually take `baseline`.
pub(crate) fn compute_late_threshold(baseline: Micros) -> Micros {
    (baseline * 7 / 5 + 20 * MILLISECOND).max(MIN_THRESHOLD)
}

/// Ordering takes at least two round trips, so the one to another bank's replica adds at most half.
pub(crate) fn compute_remote_threshold(home_threshold: Micros) -> Micros {
    home_threshold * 3 / 2
}

/// The baseline follows the mean latency downwards. It rises only by a request that several
/// replicas held, since the slower one cannot delay that.
#[derive(Default)]
pub(crate) struct LatencyEstimate {
    baseline: Option<Micros>,
    mean: Micros,
    sampled_at: Micros,
}

impl LatencyEstimate {
    /// Returns the latency above which a request at the home replica is late.
    pub fn get_threshold(&self) -> Micros {
        compute_late_threshold(self.baseline.unwrap_or(INITIAL_BASELINE))
    }

    /// Records the latency of a request that one replica held.
    pub fn record_single_sample(&mut self, now: Micros, latency: Micros) {
        let Some(baseline) = self.baseline.filter(|&baseline| baseline / 8 <= latency) else {
            // A far lower sample restarts the estimate.
            // The first sample may lie below the mean, and later ones only lower the baseline.
            return self.reset_baseline(now, (latency + latency / 4).min(INITIAL_BASELINE));
        };
        let weight = now.saturating_sub(self.sampled_at).min(AVERAGING_DURATION / 4);
        self.mean =
            (self.mean * (AVERAGING_DURATION - weight) + latency * weight) / AVERAGING_DURATION;
        (self.baseline, self.sampled_at) = (Some(baseline.min(self.mean)), now);
    }

    /// Records how long several replicas held a request before the first receipt.
    pub fn record_shared_sample(&mut self, now: Micros, latency: Micros) {
        if self.baseline.is_none_or(|baseline| latency > baseline) {
            self.reset_baseline(now, latency);
        }
    }

    fn reset_baseline(&mut self, now: Micros, latency: Micros) {
        *self = Self { baseline: Some(latency), mean: latency, sampled_at: now };
    }
}
