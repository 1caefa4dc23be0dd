//! A token bucket that may go into debt, so that a cost need not be known in advance.

use crate::{Micros, SECOND};

pub struct TokenBucket {
    tokens: f64,
    updated_at: Micros,
}

impl TokenBucket {
    /// Creates a bucket that the first [`Self::refill_tokens`] fills to its capacity.
    #[allow(clippy::new_without_default)]
    pub fn new() -> Self {
        Self { tokens: f64::INFINITY, updated_at: 0 }
    }

    /// Adds `rate` tokens for each second since the last call, up to `capacity`.
    pub fn refill_tokens(&mut self, now: Micros, rate: f64, capacity: f64) {
        let elapsed_seconds = now.saturating_sub(self.updated_at) as f64 / SECOND as f64;
        self.tokens = (self.tokens + rate * elapsed_seconds).min(capacity);
        self.updated_at = self.updated_at.max(now);
    }

    pub fn spend_tokens(&mut self, cost: usize) {
        self.tokens -= cost as f64;
    }

    /// Returns the balance, which is negative during debt.
    pub fn get_tokens(&self) -> f64 {
        self.tokens
    }

    /// Returns the time at which the balance reaches `tokens` when refilled at `rate`.
    pub fn get_refill_time(&self, tokens: f64, rate: f64) -> Micros {
        let wait = (tokens - self.tokens).max(0.0) / rate * SECOND as f64;
        self.updated_at + wait.ceil() as Micros
    }
}

/// A token bucket in one timestamp. Given an event at `now` and the time `allowed_at` from which
/// it was allowed, returns that time for the next. An early event leaves no debt.
pub fn advance_schedule(allowed_at: Micros, now: Micros, interval: Micros, burst: u64) -> Micros {
    allowed_at.clamp(now.saturating_sub((burst - 1) * interval), now) + interval
}
