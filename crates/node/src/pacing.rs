//! The replica's tick, as the threads beside the core see it. They wake a few times in each.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const PAUSES_PER_TICK: u32 = 8;

pub(crate) struct Pacing {
    /// The interval, and the earliest start of the next tick.
    tick: Mutex<(Duration, Instant)>,
}

impl Default for Pacing {
    fn default() -> Self {
        Self { tick: Mutex::new((Duration::ZERO, Instant::now())) }
    }
}

impl Pacing {
    pub fn set_tick(&self, interval: Duration, next_at: Instant) {
        *self.tick.lock() = (interval, next_at);
    }

    /// Returns zero while nothing should wait.
    pub fn get_interval(&self) -> Duration {
        self.tick.lock().0
    }

    /// Returns when terminals' messages must be verified to be in time for the next tick.
    pub fn get_verification_time(&self) -> Instant {
        let (interval, next_at) = *self.tick.lock();
        next_at - interval / PAUSES_PER_TICK
    }

    /// Returns how long a thread may let its work queue.
    pub fn get_pause(&self) -> Duration {
        self.get_interval() / PAUSES_PER_TICK
    }

    /// Sleeps, so that the next wake-up serves all that has become ready meanwhile.
    pub fn pause_thread(&self) {
        std::thread::sleep(self.get_pause());
    }
}
