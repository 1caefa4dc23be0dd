//! When to read again what failed to read. An error may be transient, but each attempt on a bad
//! sector can occupy the disk for seconds.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const MIN_DELAY: Duration = Duration::from_secs(1);
const MAX_DELAY: Duration = Duration::from_secs(600);

/// The times of the first failure and of the next attempt, by height or by bucket.
#[derive(Default)]
pub(crate) struct Retries(BTreeMap<u64, (Instant, Instant)>);

impl Retries {
    /// The delay is a quarter of the time for which `key` has failed.
    pub fn record_failure(&mut self, key: u64) {
        let now = Instant::now();
        let (failed_at, due_at) = self.0.entry(key).or_insert((now, now));
        *due_at = now + ((now - *failed_at) / 4).clamp(MIN_DELAY, MAX_DELAY);
    }

    /// A key without a failure is due.
    pub fn is_due(&self, key: u64) -> bool {
        self.0.get(&key).is_none_or(|&(_, due_at)| due_at <= Instant::now())
    }

    pub fn retain_keys(&mut self, is_kept: impl Fn(u64) -> bool) {
        self.0.retain(|&key, _| is_kept(key));
    }
}
