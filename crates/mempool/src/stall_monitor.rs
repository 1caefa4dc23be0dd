//! Bounds the time for which uncertified tips hold up the cuts.
//!
//! A lane's penalty follows its stall, so faulty lanes can take turns. Once stalls would decide the 99th
//! percentile, waiting for certification in all lanes costs less, and leaves them nothing to withhold.

use wulan_types::{MILLISECOND, Micros, NANOS_PER_MICRO, RateLimiter, SECOND};

use crate::rate::Penalty;

/// Stalls may take the time divided by this.
const STALL_DIVISOR: u64 = 200;
const STALL_BURST: Micros = 500 * MILLISECOND;
/// A longer stall counts as this, so that no two crashes use up the burst.
const MAX_STALL_DURATION: Micros = 200 * MILLISECOND;

pub struct StallMonitor {
    budget: RateLimiter,
    stalled_at: Option<Micros>,
    penalty: Penalty<{ 120 * SECOND }, { 1_920 * SECOND }>,
}

impl StallMonitor {
    pub fn new() -> Self {
        let budget = RateLimiter::new(STALL_BURST * STALL_DIVISOR);
        Self { budget, stalled_at: None, penalty: Penalty::default() }
    }

    /// `is_stalled` means that an uncommitted proposal has a tip for which its lane was penalised.
    pub fn update_stall(&mut self, now: Micros, is_stalled: bool) {
        if is_stalled {
            self.stalled_at.get_or_insert(now);
        } else if let Some(stalled_at) = self.stalled_at.take()
            && !self.requires_certification(now)
        {
            let duration = (now - stalled_at).min(MAX_STALL_DURATION);
            self.budget.charge_full_cost(now, duration * STALL_DIVISOR * NANOS_PER_MICRO);
            if !self.budget.is_ready(now) {
                wulan_types::mark_coverage("stalls_require_certification_in_all_lanes", true);
                self.penalty.record_failure(now);
            }
        }
    }

    /// Returns whether a correct leader proposes only certified tips.
    pub fn requires_certification(&self, now: Micros) -> bool {
        self.penalty.is_active(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns after how many of 100 stalls certification is required.
    fn count_stalls(duration: Micros, interval: Micros) -> Option<u64> {
        let mut monitor = StallMonitor::new();
        (1..=100).find(|index| {
            monitor.update_stall(index * interval, true);
            monitor.update_stall(index * interval + duration, false);
            monitor.requires_certification(index * interval + duration)
        })
    }

    #[test]
    fn only_frequent_stalls_require_certification() {
        assert_eq!(count_stalls(2 * SECOND, 4 * SECOND), Some(3));
        assert_eq!(count_stalls(2 * SECOND, 45 * SECOND), None);
        assert_eq!(count_stalls(15 * MILLISECOND, 4 * SECOND), None);
    }
}
