//! Lets threads wait for larger groups of work while CPU time is scarce.
//!
//! Otherwise they wait for nothing. The waits are shares of the batch interval, which follows the
//! median member, so one slow machine lengthens none. See `journal/waits.md`.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use wulan_types::{MILLISECOND, Micros};

/// The group delay is a growing share of the batch interval, and all of it from this interval on.
const FULL_DELAY_INTERVAL: Micros = 120 * MILLISECOND;
const PAUSES_PER_INTERVAL: u64 = 20;

#[derive(Default)]
pub(crate) struct Pacing {
    interval_us: AtomicU64,
}

impl Pacing {
    /// See [`wulan_replica::Action::SetPacing`].
    pub fn set_interval(&self, interval: Micros) {
        self.interval_us.store(interval.min(FULL_DELAY_INTERVAL), Ordering::Relaxed);
    }

    /// Returns how long signatures may wait for a full group.
    pub fn get_group_delay(&self) -> Duration {
        Duration::from_micros(self.interval_us.load(Ordering::Relaxed).pow(2) / FULL_DELAY_INTERVAL)
    }

    /// Sleeps, so that the next wake-up serves all that has become ready meanwhile.
    pub fn pause_thread(&self) {
        let pause_us = self.interval_us.load(Ordering::Relaxed) / PAUSES_PER_INTERVAL;
        std::thread::sleep(Duration::from_micros(pause_us));
    }
}
