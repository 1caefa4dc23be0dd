//! Tells a link's distance from its queue.

use wulan_types::{MILLISECOND, Micros};

/// The driver samples every 50 ms.
const HISTORY_LENGTH: usize = 12;
/// A longer route shows as this many samples that differ by little. A queue keeps changing.
const STEP_SAMPLE_COUNT: usize = 4;
const MAX_STEP_SPREAD: Micros = 15 * MILLISECOND;
/// The rise for each other sample, so that a step on a noisy link is accepted eventually.
const DRIFT: Micros = 250;

#[derive(Clone, Default)]
pub struct PropagationEstimate {
    /// Latest first.
    samples: [Micros; HISTORY_LENGTH],
    round_trip: Micros,
}

impl PropagationEstimate {
    /// Returns the round trip without queueing, or zero before the first measurement.
    pub fn get_round_trip(&self) -> Micros {
        self.round_trip
    }

    /// Returns the round trip that was measured about half a second ago.
    pub fn get_oldest_sample(&self) -> Micros {
        self.samples[HISTORY_LENGTH - 1]
    }

    /// `is_saturated` means that the link has a standing queue, which can be as constant as a route.
    pub fn add_sample(&mut self, sample: Micros, is_saturated: bool) {
        self.samples.rotate_right(1);
        self.samples[0] = sample;
        let latest = &self.samples[..STEP_SAMPLE_COUNT];
        let low = latest.iter().fold(sample, |low, &other| low.min(other));
        let max_spread = (low.saturating_sub(self.round_trip) / 4).min(MAX_STEP_SPREAD);
        let is_step = !is_saturated && latest.iter().all(|&other| other <= low + max_spread);
        self.round_trip = match self.round_trip {
            0 => sample,
            _ if is_step => low,
            previous => sample.min(previous + DRIFT),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_follows_a_new_route_and_not_a_queue() {
        for (samples_ms, is_saturated, expected_ms) in [
            ([5, 90, 204, 200, 208, 203], false, 200),
            ([200, 200, 200, 200, 200, 5], false, 5),
            ([50, 70, 90, 110, 130, 150], false, 51),
            ([50, 140, 170, 120, 160, 130], false, 51),
            ([50, 200, 200, 200, 200, 200], true, 51),
        ] {
            let mut estimate = PropagationEstimate::default();
            for sample_ms in samples_ms {
                estimate.add_sample(sample_ms * MILLISECOND, is_saturated);
            }
            assert_eq!(estimate.get_round_trip() / MILLISECOND, expected_ms, "{samples_ms:?}");
        }
    }
}
