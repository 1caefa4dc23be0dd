//! The rate limiter of all crates.

use crate::{Micros, SECOND};

/// A duration in nanoseconds. One request or byte costs too little to count in microseconds.
pub type Nanos = u64;

pub const NANOS_PER_MICRO: Nanos = 1_000;
pub const NANOS_PER_SECOND: Nanos = SECOND * NANOS_PER_MICRO;

/// Returns the time that `amount` takes at `amount_per_s`.
pub fn compute_cost(amount: usize, amount_per_s: u64) -> Nanos {
    (amount as u64).saturating_mul(NANOS_PER_SECOND) / amount_per_s.max(1)
}

/// A token bucket in its virtual scheduling form: it admits one second of cost each second. It may
/// go into debt, so a cost need not be known in advance, and each charge may use another rate.
#[derive(Debug, Clone)]
pub struct RateLimiter {
    burst: Micros,
    busy_until: Nanos,
}

impl Default for RateLimiter {
    fn default() -> Self {
        Self::new(SECOND)
    }
}

impl RateLimiter {
    const MAX_DEBT: Micros = SECOND;

    /// Creates a full bucket that holds the cost `burst`.
    pub fn new(burst: Micros) -> Self {
        Self { burst, busy_until: 0 }
    }

    /// Returns the first time at which the bucket is not empty.
    pub fn get_ready_at(&self) -> Micros {
        (self.busy_until / NANOS_PER_MICRO + 1).saturating_sub(self.burst)
    }

    pub fn is_ready(&self, now: Micros) -> bool {
        self.get_ready_at() <= now
    }

    /// Returns when all charges so far have drained.
    pub fn get_drained_at(&self) -> Micros {
        self.busy_until / NANOS_PER_MICRO
    }

    /// Returns whether earlier charges have not drained yet.
    pub fn is_busy(&self, now: Micros) -> bool {
        self.get_drained_at() > now
    }

    /// Charges all of `cost`.
    pub fn charge_full_cost(&mut self, now: Micros, cost: Nanos) {
        let start = self.busy_until.max(now.saturating_mul(NANOS_PER_MICRO));
        self.busy_until = start.saturating_add(cost);
    }

    /// Charges `cost`, up to a debt of one second. Traffic that arrives without having been
    /// admitted can therefore not block the limiter for long.
    pub fn charge_cost(&mut self, now: Micros, cost: Nanos) {
        self.charge_full_cost(now, cost);
        let limit = (now + self.burst + Self::MAX_DEBT).saturating_mul(NANOS_PER_MICRO);
        self.busy_until = self.busy_until.min(limit);
    }

    /// Charges `cost` and returns true if the limiter is ready.
    pub fn admit_cost(&mut self, now: Micros, cost: Nanos) -> bool {
        let is_ready = self.is_ready(now);
        if is_ready {
            self.charge_cost(now, cost);
        }
        is_ready
    }
}

/// Allows one event in each interval.
#[derive(Debug, Clone, Copy, Default)]
pub struct IntervalLimit(Micros);

impl IntervalLimit {
    pub fn try_pass(&mut self, now: Micros, interval: Micros) -> bool {
        let is_due = now >= self.0;
        if is_due {
            self.0 = now + interval;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_the_burst_and_then_the_rate() {
        let (mut limiter, cost) = (RateLimiter::default(), compute_cost(1, 100));
        let mut count_admitted = |now| (0..1_000).filter(|_| limiter.admit_cost(now, cost)).count();
        assert_eq!(count_admitted(0), 100);
        assert_eq!(count_admitted(SECOND / 2), 50);
        assert_eq!(count_admitted(60 * SECOND), 100);
    }

    #[test]
    fn only_a_full_charge_leaves_more_than_one_second_of_debt() {
        let (mut capped, mut full) = (RateLimiter::default(), RateLimiter::default());
        capped.charge_cost(0, 10 * NANOS_PER_SECOND);
        full.charge_full_cost(0, 10 * NANOS_PER_SECOND);
        assert_eq!((capped.get_ready_at(), full.get_ready_at()), (SECOND + 1, 9 * SECOND + 1));
    }
}
