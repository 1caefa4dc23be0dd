//! The driver's clocks.

use std::time::{Duration, Instant, SystemTime};

use rustix::time::{ClockId, clock_gettime};

use wulan_types::{MILLISECOND, Micros};

const MAX_OFFSET_ERROR: Micros = MILLISECOND;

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

    /// Returns Unix time minus the time of this clock.
    pub fn measure_unix_offset(&self) -> i64 {
        measure_offset(get_unix_time, || self.get_time())
    }

    /// Returns the instant of `deadline`, or the present one if it has passed.
    pub fn convert_deadline(&self, deadline: Micros) -> Instant {
        let remaining = Duration::from_micros(deadline.saturating_sub(self.get_time()));
        Instant::now() + remaining
    }
}

/// Reads again if the thread was paused between the two clocks, which would count as an offset.
fn measure_offset(read_unix_time: impl Fn() -> Micros, read_time: impl Fn() -> Micros) -> i64 {
    loop {
        let (start_time, unix_time, end_time) = (read_time(), read_unix_time(), read_time());
        if end_time.saturating_sub(start_time) <= MAX_OFFSET_ERROR {
            return unix_time as i64 - end_time as i64;
        }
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use wulan_types::SECOND;

    use super::*;

    #[test]
    fn pause_between_two_reads_does_not_shift_the_offset() {
        for pause_index in 1..4 {
            let read_count = Cell::new(0);
            let read_time = || {
                let read_index = read_count.replace(read_count.get() + 1);
                if read_index < pause_index { 0 } else { 22 * SECOND }
            };
            assert_eq!(measure_offset(|| 1_000 + read_time(), read_time), 1_000, "{pause_index}");
        }
    }
}
