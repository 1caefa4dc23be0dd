//! Emulates a slow or stalling disk, for tests.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use wulan_types::{Micros, SECOND};

const STALL_PERIOD: Micros = 2 * SECOND;

static DELAY_US: AtomicU64 = AtomicU64::new(0);
static STALL_US: AtomicU64 = AtomicU64::new(0);

/// The default changes nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DiskConditions {
    /// Each sync and each read takes this much longer, as if no page were cached.
    pub delay_us: Micros,
    /// Syncs block for this long in every 2 s.
    pub stall_us: Micros,
}

impl DiskConditions {
    /// Returns the extra time of a sync that starts at `time`.
    pub fn compute_sync_delay(self, time: Micros) -> Micros {
        self.delay_us.saturating_add(self.stall_us.saturating_sub(time % STALL_PERIOD))
    }

    /// Makes these the conditions of all files of [`super::OsFileSystem`] in this process.
    pub fn apply_to_process(self) {
        DELAY_US.store(self.delay_us, Relaxed);
        STALL_US.store(self.stall_us, Relaxed);
    }
}

pub(super) fn delay_read() {
    sleep_for(DELAY_US.load(Relaxed));
}

pub(super) fn delay_sync() {
    let conditions =
        DiskConditions { delay_us: DELAY_US.load(Relaxed), stall_us: STALL_US.load(Relaxed) };
    if conditions != DiskConditions::default() {
        let unix_time = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as Micros;
        sleep_for(conditions.compute_sync_delay(unix_time));
    }
}

fn sleep_for(duration: Micros) {
    if duration > 0 {
        std::thread::sleep(Duration::from_micros(duration));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sync_waits_for_the_end_of_a_stall_and_then_for_its_delay() {
        let conditions = DiskConditions { delay_us: 5, stall_us: 400 };
        let delays =
            [0, 399, 400, STALL_PERIOD + 100].map(|time| conditions.compute_sync_delay(time));
        assert_eq!(delays, [405, 6, 5, 305]);
    }
}
