//! Lets threads wait for larger groups of work once the cluster's CPU is saturated.
//!
//! Otherwise they wait for nothing. The waits are shares of the epoch's batch interval, which
//! follows the median member, so one slow machine lengthens none. See `journal/waits.md`.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use wulan_types::{MILLISECOND, Micros};

/// Long round trips alone raise the batch interval up to this.
const UNSATURATED_INTERVAL: Micros = 20 * MILLISECOND;

#[derive(Default)]
pub(crate) struct Pacing {
    excess_us: AtomicU64,
}

impl Pacing {
    pub fn set_batch_interval(&self, interval: Micros) {
        self.excess_us.store(interval.saturating_sub(UNSATURATED_INTERVAL), Ordering::Relaxed);
    }

    /// Returns how long signatures may wait for a full group.
    pub fn get_group_delay(&self) -> Duration {
        Duration::from_micros(self.excess_us.load(Ordering::Relaxed))
    }

    /// Sleeps, so that the next wake-up serves all that has become ready meanwhile.
    pub fn pause_thread(&self) {
        let pause = self.get_group_delay() / 14;
        if !pause.is_zero() {
            std::thread::sleep(pause);
        }
    }
}
