//! A rate limit that control messages may overdraw.
//!
//! Batches leave in bursts of a few milliseconds, also while the limit binds. That saves system
//! calls, and the dispersion of each burst measures the capacity.

use crate::{Micros, Priority, SECOND};

/// A burst is this many seconds at the rate, within the following bounds.
const BURST_SECONDS: f64 = 0.008;
const MIN_BURST_BYTES: f64 = 16_384.0;
/// It also bounds how long the thread sends before it receives again.
const MAX_BURST_BYTES: f64 = 524_288.0;
/// Control messages may overdraw the bucket by this much, so they do not wait for batches.
const CONTROL_DEBT_BYTES: f64 = 160_000.0;
/// In front of a shallow buffer, a burst is this many seconds at the rate, and the debt half of that.
const SHORT_BURST_SECONDS: f64 = 0.000_5;
const MIN_SHORT_BURST_BYTES: f64 = 1_500.0;
/// An empty bucket admits other messages again at this share of a burst.
const RESUME_SHARE: f64 = 0.7;

pub struct Pacer {
    /// In bytes, so that a change of `rate` keeps the balance. It is negative during debt.
    tokens: f64,
    refilled_at: Micros,
    /// Bytes per second.
    rate: f64,
    is_exhausted: bool,
    pub has_short_bursts: bool,
}

impl Pacer {
    pub fn new(rate: f64) -> Self {
        Self {
            tokens: f64::INFINITY,
            refilled_at: 0,
            rate,
            is_exhausted: false,
            has_short_bursts: false,
        }
    }

    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    pub fn set_rate(&mut self, now: Micros, rate: f64) {
        self.refill_tokens(now);
        self.rate = rate;
    }

    pub fn get_burst_bytes(&self) -> f64 {
        match self.has_short_bursts {
            true => (self.rate * SHORT_BURST_SECONDS).max(MIN_SHORT_BURST_BYTES),
            false => (self.rate * BURST_SECONDS).clamp(MIN_BURST_BYTES, MAX_BURST_BYTES),
        }
    }

    fn get_max_debt(&self) -> f64 {
        if self.has_short_bursts { self.get_burst_bytes() / 2.0 } else { CONTROL_DEBT_BYTES }
    }

    pub fn refill_tokens(&mut self, now: Micros) {
        let elapsed_seconds = now.saturating_sub(self.refilled_at) as f64 / SECOND as f64;
        self.tokens = (self.tokens + self.rate * elapsed_seconds).min(self.get_burst_bytes());
        self.refilled_at = self.refilled_at.max(now);
        self.is_exhausted &= self.tokens < RESUME_SHARE * self.get_burst_bytes();
    }

    pub fn spend_tokens(&mut self, bytes: usize) {
        self.tokens -= bytes as f64;
        self.is_exhausted |= self.tokens <= 0.0;
    }

    pub fn admits_packet(&self, priority: Priority) -> bool {
        match priority {
            Priority::Control => self.tokens > -self.get_max_debt(),
            Priority::Batch | Priority::Bulk => !self.is_exhausted,
        }
    }

    /// Returns when a burst of `priority` should start.
    pub fn get_send_time(&self, priority: Priority) -> Micros {
        let tokens = match priority {
            _ if !self.is_exhausted => return 0,
            Priority::Control => -self.get_max_debt() / 2.0,
            Priority::Batch | Priority::Bulk => RESUME_SHARE * self.get_burst_bytes(),
        };
        let wait = (tokens - self.tokens).max(0.0) / self.rate * SECOND as f64;
        self.refilled_at + wait.ceil() as Micros
    }
}

/// Paces events. Given an event at `now` and the time `allowed_at` from which
/// it was allowed, returns that time for the next. An early event leaves no debt.
pub fn advance_schedule(allowed_at: Micros, now: Micros, interval: Micros, burst: u64) -> Micros {
    allowed_at.clamp(now.saturating_sub((burst - 1) * interval), now) + interval
}
