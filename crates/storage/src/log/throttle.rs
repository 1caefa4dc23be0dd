//! Slows the log to the rate at which its blocks reach the segments.
//!
//! A snapshot releases the log only once its blocks are in other files, so a lasting deficit of those
//! writes would fill any disk. A slow log instead makes the replica lag, and its lane refuse requests.

use std::time::{Duration, Instant};

const WARNING_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct Throttle {
    limit_bytes: u64,
    /// It falls to `limit_bytes` as the backlog of an earlier process shrinks.
    allowed_bytes: u64,
    warned_at: Option<Instant>,
}

impl Throttle {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, allowed_bytes: u64::MAX, warned_at: None }
    }

    /// `is_shrinking` tells whether the sealer can reduce the backlog without further records.
    pub fn must_wait(&mut self, backlog_bytes: u64, is_shrinking: bool) -> bool {
        self.allowed_bytes = self.allowed_bytes.min(backlog_bytes.saturating_add(self.limit_bytes));
        let must_wait = is_shrinking && backlog_bytes > self.allowed_bytes;
        if must_wait && self.warned_at.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            self.warned_at = Some(Instant::now());
            tracing::warn!(
                backlog_bytes,
                "segments are written slower than the load, so the log waits"
            );
        }
        must_wait
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inherited_backlog_does_not_stop_the_log_and_cannot_grow_back() {
        let mut throttle = Throttle::new(10);
        let waits = [100, 110, 111, 50, 61, 0, 10, 11].map(|bytes| throttle.must_wait(bytes, true));
        assert_eq!(waits, [false, false, true, false, true, false, false, true]);
        assert!(!throttle.must_wait(11, false));
    }
}
