//! Rate measurement and back-off.

use wulan_types::{MILLISECOND, Micros, SECOND};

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

    /// Returns the amount of about the latest time constant.
    pub fn get_total(&self, now: Micros) -> u64 {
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
    /// The progress time at the end of the latest long stall.
    resumed_time: Micros,
}

impl ProgressClock {
    /// What exceeds this between two blocks is a stall.
    const MAX_BLOCK_GAP: Micros = 200 * MILLISECOND;

    pub fn get_time(&self) -> Micros {
        self.time
    }

    /// Returns the progress time since the latest stall of over a second, which empties rate meters.
    pub fn get_time_since_stall(&self) -> Micros {
        self.time - self.resumed_time
    }

    pub fn record_progress(&mut self, now: Micros) {
        let gap = now - std::mem::replace(&mut self.progressed_at, now);
        self.time += gap.min(Self::MAX_BLOCK_GAP);
        if gap > SECOND {
            self.resumed_time = self.time;
        }
    }
}

/// A penalty period that grows with each repeated failure.
#[derive(Clone, Default)]
pub struct Penalty<
    const MIN_DURATION: Micros = SECOND,
    const MAX_DURATION: Micros = { 64 * SECOND },
> {
    duration: Micros,
    ends_at: Micros,
}

impl<const MIN_DURATION: Micros, const MAX_DURATION: Micros> Penalty<MIN_DURATION, MAX_DURATION> {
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
        self.duration =
            if is_repeated { (4 * self.duration).min(MAX_DURATION) } else { MIN_DURATION };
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
