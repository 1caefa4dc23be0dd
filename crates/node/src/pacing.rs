//! Trades a little latency for fewer wakeups and larger signature groups as the CPU fills up.

use std::sync::atomic::{AtomicU64, Ordering};

use wulan_types::Micros;

/// The utilisation, in permille, over which the settings move from their idle to their busy values.
const PRESSURE_RANGE: (u64, u64) = (500, 900);
const TURN_INTERVAL_RANGE: (Micros, Micros) = (250, 2_000);
const GROUP_SIZE_RANGE: (u64, u64) = (256, 1_024);
/// The utilisation over which the delays below grow from zero. There, queueing for the CPU would
/// add more latency than they do. See `journal/single-machine.md`.
const SATURATION_RANGE: (u64, u64) = (750, 950);
const MAX_GROUP_DELAY: Micros = 40_000;
const MAX_WAKEUP_DELAY: Micros = 3_000;

/// The machine's CPU utilisation, and the settings that follow from it.
#[derive(Default)]
pub struct CpuPressure {
    cpu_permille: AtomicU64,
}

impl CpuPressure {
    pub fn set_utilisation(&self, cpu_permille: u16) {
        self.cpu_permille.store(cpu_permille.into(), Ordering::Relaxed);
    }

    /// Returns the least time between the starts of two turns of a thread that is woken often.
    pub fn get_turn_interval(&self) -> Micros {
        self.interpolate_range(PRESSURE_RANGE, TURN_INTERVAL_RANGE) + self.get_wakeup_delay()
    }

    /// Returns how long a thread without work sleeps before it looks for more.
    pub fn get_wakeup_delay(&self) -> Micros {
        self.interpolate_range(SATURATION_RANGE, (0, MAX_WAKEUP_DELAY))
    }

    /// Returns how long signatures may wait for a full group.
    pub fn get_group_delay(&self) -> Micros {
        self.interpolate_range(SATURATION_RANGE, (0, MAX_GROUP_DELAY))
    }

    /// Returns the most signatures that one worker verifies together.
    pub fn get_group_size(&self) -> usize {
        self.interpolate_range(PRESSURE_RANGE, GROUP_SIZE_RANGE) as usize
    }

    fn interpolate_range(
        &self,
        (low, high): (u64, u64),
        (idle_value, busy_value): (u64, u64),
    ) -> u64 {
        let pressure = self.cpu_permille.load(Ordering::Relaxed).clamp(low, high) - low;
        idle_value + (busy_value - idle_value) * pressure / (high - low)
    }
}

/// Spaces the turns of one thread. Sparse work is never delayed.
#[derive(Default)]
pub(crate) struct Pacer {
    previous_start: Micros,
}

impl Pacer {
    /// Records a turn that starts at `now`, and returns the earliest start of the next one.
    pub fn start_turn(&mut self, now: Micros, interval: Micros) -> Micros {
        // After an isolated turn, a pause would only add a wakeup that finds no work.
        let is_dense = now - self.previous_start < 2 * interval;
        self.previous_start = now;
        if is_dense { now + interval } else { now }
    }
}
