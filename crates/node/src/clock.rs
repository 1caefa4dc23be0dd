//! The driver's clocks.

use std::time::{Duration, Instant, SystemTime};

use wulan_types::Micros;

/// Monotonic time since the start of the node.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Clock(Instant);

impl Clock {
    pub fn new() -> Self {
        Self(Instant::now())
    }

    pub fn get_time(&self) -> Micros {
        self.0.elapsed().as_micros() as Micros
    }

    /// Returns the duration until `deadline`, or zero if it has passed.
    pub fn get_remaining(&self, deadline: Micros) -> Duration {
        Duration::from_micros(deadline.saturating_sub(self.get_time()))
    }
}

/// Returns the microseconds since the Unix epoch.
pub fn get_unix_time() -> Micros {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_micros() as Micros)
}
