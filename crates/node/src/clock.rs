//! The driver's clocks.

use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use wulan_types::Micros;

/// Monotonic time since the start of the node. Unlike `Instant`, it counts a suspension of the host,
/// during which the replica's state becomes stale.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Clock(Micros);

impl Clock {
    pub fn new() -> Self {
        Self(get_boot_time())
    }

    pub fn get_time(&self) -> Micros {
        get_boot_time().saturating_sub(self.0)
    }

    /// Returns the duration until `deadline`, or zero if it has passed.
    pub fn get_remaining(&self, deadline: Micros) -> Duration {
        Duration::from_micros(deadline.saturating_sub(self.get_time()))
    }
}

fn get_boot_time() -> Micros {
    Duration::try_from(clock_gettime(ClockId::Boottime))
        .map_or(0, |time| time.as_micros() as Micros)
}

/// Returns the microseconds since the Unix epoch.
pub fn get_unix_time() -> Micros {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as Micros)
}
