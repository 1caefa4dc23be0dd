//! The driver's clocks.

use std::time::{Duration, Instant, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use wulan_replica::Event;
use wulan_types::{Environment, MILLISECOND, Micros};

const MAX_OFFSET_ERROR: Micros = MILLISECOND;
/// A larger step of the wall clock is reported without waiting for the next sample.
const MAX_UNREPORTED_STEP_US: i64 = 100_000;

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

/// Reports a step of the wall clock before the next answer to a terminal. It is the only sign that
/// the machine was frozen, and the terminals' queued messages can overtake the sampler.
#[derive(Default)]
pub(crate) struct ClockStepDetector {
    /// The latest one that the core has handled.
    environment: Option<Environment>,
}

impl ClockStepDetector {
    /// Returns the event that must precede `event` if the offset of Unix time has risen.
    pub fn check_event(
        &mut self,
        event: &Event,
        measure_offset: impl FnOnce() -> i64,
    ) -> Option<Event> {
        match event {
            Event::Environment(environment) => self.environment = Some(environment.clone()),
            Event::Query { .. } | Event::Request { .. } => {
                let (environment, offset_us) = (self.environment.as_mut()?, measure_offset());
                if offset_us - environment.clock_offset_us > MAX_UNREPORTED_STEP_US {
                    environment.clock_offset_us = offset_us;
                    return Some(Event::Environment(environment.clone()));
                }
            }
            _ => {}
        }
        None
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

    use wulan_types::testing::TestCluster;
    use wulan_types::{Query, QueryKind, SECOND};

    use super::*;

    #[test]
    fn step_of_the_wall_clock_precedes_the_first_query_after_it() {
        let terminal = TestCluster::new(4).create_signer("terminal", 0, 0).get_public_key();
        let kind = QueryKind::Feed {
            bank: wulan_types::BankId(0),
            start: Default::default(),
            row_limit: 1,
        };
        let query = Query { terminal, created_at: 0, kind };
        let query = Event::Query { connection: 0, digest: Default::default(), query };
        let mut detector = ClockStepDetector::default();
        // A sample from before the freeze can arrive after the step was reported.
        for _ in 0..2 {
            assert!(
                detector.check_event(&Event::Environment(Environment::default()), || 0).is_none()
            );
            for (offset_us, expected) in
                [(500, None), (8_000_000, Some(8_000_000)), (8_000_000, None)]
            {
                let reported_us = match detector.check_event(&query, || offset_us) {
                    Some(Event::Environment(environment)) => Some(environment.clock_offset_us),
                    _ => None,
                };
                assert_eq!(reported_us, expected);
            }
        }
    }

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
