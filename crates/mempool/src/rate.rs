//! Rate limiting, rate measurement and back-off.

use wulan_types::{MILLISECOND, Micros, SECOND};

/// A duration in nanoseconds. One request costs too little to count in microseconds.
pub type Nanos = u64;

pub const NANOS_PER_MICRO: Nanos = 1_000;
pub const NANOS_PER_SECOND: Nanos = SECOND * NANOS_PER_MICRO;

/// Returns the time that `amount` takes at `amount_per_s`.
pub fn compute_cost(amount: usize, amount_per_s: u64) -> Nanos {
    (amount as u64).saturating_mul(NANOS_PER_SECOND) / amount_per_s.max(1)
}

/// A token bucket in its virtual scheduling form: it admits one second of cost each second.
#[derive(Clone)]
pub struct Throttle {
    burst: Micros,
    busy_until: Nanos,
}

impl Throttle {
    /// Traffic that is charged without having been admitted blocks the throttle at most this long.
    const MAX_DEBT: Micros = SECOND;

    pub fn new(burst: Micros) -> Self {
        Self { burst, busy_until: 0 }
    }

    pub fn get_ready_at(&self) -> Micros {
        (self.busy_until / NANOS_PER_MICRO).saturating_sub(self.burst)
    }

    pub fn is_ready(&self, now: Micros) -> bool {
        self.get_ready_at() <= now
    }

    /// Returns whether earlier charges have not drained yet.
    pub fn is_busy(&self, now: Micros) -> bool {
        self.busy_until / NANOS_PER_MICRO > now
    }

    pub fn charge_cost(&mut self, now: Micros, cost: Nanos) {
        let start = self.busy_until.max(now.saturating_mul(NANOS_PER_MICRO));
        let limit = (now + self.burst + Self::MAX_DEBT).saturating_mul(NANOS_PER_MICRO);
        self.busy_until = start.saturating_add(cost).min(limit);
    }

    /// Charges `cost` and returns true if the throttle is ready.
    pub fn admit_cost(&mut self, now: Micros, cost: Nanos) -> bool {
        let is_ready = self.is_ready(now);
        if is_ready {
            self.charge_cost(now, cost);
        }
        is_ready
    }
}

/// An exponentially weighted rate.
#[derive(Clone, Default)]
pub struct RateMeter<const TIME_CONSTANT: Micros = { 250 * MILLISECOND }> {
    total: u64,
    updated_at: Micros,
}

impl<const TIME_CONSTANT: Micros> RateMeter<TIME_CONSTANT> {
    pub fn add_amount(&mut self, now: Micros, amount: u64) {
        self.total = self.get_total(now).saturating_add(amount);
        self.updated_at = now;
    }

    /// Returns the amount for each second.
    pub fn get_rate(&self, now: Micros) -> u64 {
        self.get_total(now).saturating_mul(SECOND / TIME_CONSTANT)
    }

    fn get_total(&self, now: Micros) -> u64 {
        let elapsed = now.saturating_sub(self.updated_at);
        self.total.saturating_mul(TIME_CONSTANT) / (TIME_CONSTANT + elapsed)
    }
}

/// A clock that runs only while blocks execute. A stall says nothing about capacity, so the
/// delay that detects overload is measured in this *progress time*.
#[derive(Default)]
pub struct ProgressClock {
    time: Micros,
    progressed_at: Micros,
}

impl ProgressClock {
    /// What exceeds this between two blocks is a stall.
    const MAX_BLOCK_GAP: Micros = 200 * MILLISECOND;

    pub fn get_time(&self) -> Micros {
        self.time
    }

    pub fn record_progress(&mut self, now: Micros) {
        self.time +=
            (now - std::mem::replace(&mut self.progressed_at, now)).min(Self::MAX_BLOCK_GAP);
    }
}

/// A penalty period that grows with each repeated failure.
#[derive(Clone, Default)]
pub struct Penalty {
    duration: Micros,
    ends_at: Micros,
}

impl Penalty {
    const MIN_DURATION: Micros = SECOND;
    const MAX_DURATION: Micros = 64 * SECOND;

    pub fn is_active(&self, now: Micros) -> bool {
        now < self.ends_at
    }

    /// Starts a period, unless one is running. It is four times as long as the previous one, unless
    /// that ended at least twice its duration ago.
    pub fn record_failure(&mut self, now: Micros) {
        if self.is_active(now) {
            return;
        }
        let is_repeated = now < self.ends_at + 2 * self.duration;
        self.duration = if is_repeated {
            (4 * self.duration).min(Self::MAX_DURATION)
        } else {
            Self::MIN_DURATION
        };
        self.ends_at = now + self.duration;
    }
}

/// Moves `average` an eighth of the way to `sample`.
pub fn update_average(average: &mut Micros, sample: Micros) {
    *average = (7 * *average + sample) / 8;
}

/// Returns the upper median of `values`, or the default if there are none.
pub fn compute_median<T: Copy + Default + Ord>(values: impl Iterator<Item = T>) -> T {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or_default()
}
