//! Converts between the system clock and microseconds.

use std::time::{Duration, SystemTime};

use wulan_types::Micros;

pub(crate) fn get_unix_time() -> Micros {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, convert_duration)
}

pub(crate) fn convert_duration(duration: Duration) -> Micros {
    duration.as_micros().try_into().unwrap_or(Micros::MAX)
}
