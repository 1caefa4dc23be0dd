//! Limits on how often something happens.

use wulan_types::{Micros, SECOND};

/// Allows one event in each interval.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct IntervalLimit(Micros);

impl IntervalLimit {
    pub fn try_pass(&mut self, now: Micros, interval: Micros) -> bool {
        let is_due = now >= self.0;
        if is_due {
            self.0 = now + interval;
        }
        is_due
    }
}

/// A token bucket that holds one second of its rate. It stores the time, in nanoseconds, at which
/// it is full again.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct RateLimit(u64);

impl RateLimit {
    pub fn has_capacity(&self, now: Micros) -> bool {
        self.0 / 1_000 < now + SECOND
    }

    /// Returns whether the bucket has not refilled yet.
    pub fn is_busy(&self, now: Micros) -> bool {
        self.0 / 1_000 > now
    }

    /// Takes `amount` from the bucket, which may go into debt.
    pub fn charge_amount(&mut self, now: Micros, amount: u64, rate_per_s: u64) {
        let cost_ns = amount.saturating_mul(1_000 * SECOND) / rate_per_s.max(1);
        self.0 = self.0.max(now.saturating_mul(1_000)).saturating_add(cost_ns);
    }

    /// Takes one unit if the bucket has any.
    pub fn try_acquire(&mut self, now: Micros, rate_per_s: u64) -> bool {
        let has_capacity = self.has_capacity(now);
        if has_capacity {
            self.charge_amount(now, 1, rate_per_s);
        }
        has_capacity
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_one_second_of_burst_and_then_the_rate() {
        let mut limit = RateLimit::default();
        let mut count_admitted = |now| (0..1_000).filter(|_| limit.try_acquire(now, 100)).count();
        assert_eq!(count_admitted(5 * SECOND), 100);
        assert_eq!(count_admitted(5 * SECOND + SECOND / 2), 50);
        assert_eq!(count_admitted(60 * SECOND), 100);
    }
}
