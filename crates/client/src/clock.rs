//! Converts between the system clock and microseconds.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;
use wulan_types::Micros;

/// A Unix time, and the monotonic time at which it was current.
#[derive(Clone, Copy)]
pub(crate) struct ClockReading(Micros, Instant);

impl ClockReading {
    pub(crate) fn new(unix_time: Micros) -> Self {
        Self(unix_time, Instant::now())
    }

    pub(crate) fn read_clock() -> Self {
        Self::new(get_unix_time())
    }

    pub(crate) fn get_age(self) -> Duration {
        self.1.elapsed()
    }

    /// Returns what the clock would show now if it had not been set since.
    pub(crate) fn extrapolate_time(self) -> Micros {
        self.0.saturating_add(convert_duration(self.get_age()))
    }
}

pub(crate) fn get_unix_time() -> Micros {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, convert_duration)
}

pub(crate) fn convert_duration(duration: Duration) -> Micros {
    duration.as_micros().try_into().unwrap_or(Micros::MAX)
}
