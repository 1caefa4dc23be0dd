//! The circuit breaker that decides whether one replica is avoided.

use wulan_types::{Micros, SECOND};

/// An avoidance that nothing renews ends after this time.
const AVOIDANCE_DURATION: Micros = 30 * SECOND;
/// How long no receipt ends the avoidance of a replica that sent an invalid answer.
const QUARANTINE_DURATION: Micros = 10 * SECOND;
/// The same for a replica that fails again soon after its recovery. It doubles each time.
const BACKOFF_RANGE: (Micros, Micros) = (2 * SECOND, 60 * SECOND);
const PROBATION_DURATION: Micros = 10 * SECOND;
/// One late request outweighs this many timely ones.
const LATE_PENALTY: u32 = 4;
const MAX_PENALTY: u32 = 2 * LATE_PENALTY;

#[derive(Clone, Default)]
pub(crate) struct CircuitBreaker {
    penalty: u32,
    avoided_until: Micros,
    /// Only the receipt of a request that was sent from this time on ends the avoidance.
    recoverable_from: Micros,
    backoff: Micros,
    /// A failure before this time doubles `backoff`.
    probation_until: Micros,
}

impl CircuitBreaker {
    pub fn is_open(&self, now: Micros) -> bool {
        now < self.avoided_until
    }

    pub fn is_half_open(&self, now: Micros) -> bool {
        (self.recoverable_from..self.avoided_until).contains(&now)
    }

    /// Starts or renews the avoidance.
    pub fn record_failure(&mut self, now: Micros) {
        if !self.is_open(now) {
            let doubled = (2 * self.backoff).clamp(BACKOFF_RANGE.0, BACKOFF_RANGE.1);
            self.backoff = if now < self.probation_until { doubled } else { 0 };
            self.recoverable_from = now + self.backoff;
        }
        self.avoided_until = now.max(self.recoverable_from) + AVOIDANCE_DURATION;
    }

    pub fn record_invalid_answer(&mut self, now: Micros) {
        self.record_failure(now);
        self.recoverable_from = self.recoverable_from.max(now + QUARANTINE_DURATION);
    }

    /// Records a request that needed another replica. The third in a row is a failure.
    pub fn record_late_request(&mut self, now: Micros) {
        if self.penalty + LATE_PENALTY > MAX_PENALTY {
            self.record_failure(now);
        }
        self.penalty = MAX_PENALTY.min(self.penalty + LATE_PENALTY);
    }

    /// Records that the replica was the first to answer a request that it got at `sent_at`.
    pub fn record_success(&mut self, now: Micros, sent_at: Micros) {
        self.penalty = self.penalty.saturating_sub(1);
        if self.is_open(now) && sent_at >= self.recoverable_from {
            (self.avoided_until, self.probation_until) = (now, now + PROBATION_DURATION);
        }
    }
}
