//! Estimates a link's round trip from samples that a pause of either end may have inflated.

use crate::{MILLISECOND, Micros};

const SAMPLE_COUNT: usize = 3;
/// Longer samples that overlap in time count as one.
const LONG_SAMPLE: Micros = 500 * MILLISECOND;
/// The minimum is that of the current period of this length and the previous one.
const MINIMUM_PERIOD: Micros = 250 * MILLISECOND;

pub struct RoundTripEstimator {
    /// The latest comes first.
    samples: [Micros; SAMPLE_COUNT],
    long_sample_at: Micros,
    /// The latest comes first.
    minima: [Micros; 2],
    period_ends_at: Micros,
}

impl RoundTripEstimator {
    pub fn new(round_trip: Micros) -> Self {
        Self {
            samples: [round_trip; SAMPLE_COUNT],
            long_sample_at: 0,
            minima: [round_trip; 2],
            period_ends_at: 0,
        }
    }

    /// All answers that waited out one pause arrive together, and would otherwise set the median.
    pub fn add_sample(&mut self, now: Micros, sample: Micros) {
        if sample > LONG_SAMPLE {
            if now.saturating_sub(sample) < self.long_sample_at {
                return;
            }
            self.long_sample_at = now;
        }
        self.samples.rotate_right(1);
        self.samples[0] = sample;
        if now >= self.period_ends_at {
            (self.minima, self.period_ends_at) = ([sample, self.minima[0]], now + MINIMUM_PERIOD);
        }
        self.minima[0] = self.minima[0].min(sample);
    }

    /// Returns the least recent sample, which excludes passing queues.
    pub fn get_minimum(&self) -> Micros {
        self.minima[0].min(self.minima[1])
    }

    pub fn get_latest_sample(&self) -> Micros {
        self.samples[0]
    }

    pub fn get_median(&self) -> Micros {
        let mut sorted = self.samples;
        sorted.sort_unstable();
        sorted[SAMPLE_COUNT / 2]
    }
}
