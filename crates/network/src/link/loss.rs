//! Estimates a link's random loss, which parity can repair.

use crate::{MILLISECOND, Micros, SECOND};

/// Longer runs of lost packets come from outages or full buffers, where parity does not help.
const MAX_RANDOM_RUN: u32 = 3;
/// A run is long if random loss would cause it with less than this probability.
const LONG_RUN_PROBABILITY: f64 = 1e-5;
/// Bounds how long one outage suspends redundancy.
const MAX_COUNTED_BURST: u32 = 16;
/// Keeps one loss on an idle link from being read as a high rate.
const MIN_SAMPLE_COUNT: f64 = 100.0;

/// A loss rate with exponential forgetting.
#[derive(Default)]
struct DecayingRate {
    packet_count: f64,
    lost_count: f64,
}

impl DecayingRate {
    fn decay_counts(&mut self, elapsed: Micros, time_constant: Micros) {
        let factor = (-(elapsed as f64) / time_constant as f64).exp();
        self.packet_count *= factor;
        self.lost_count *= factor;
    }

    /// Counts `lost_count` lost packets and the delivered one that followed them.
    fn add_run(&mut self, lost_count: u32) {
        self.packet_count += f64::from(lost_count + 1);
        self.lost_count += f64::from(lost_count);
    }

    fn get_rate(&self) -> f64 {
        self.lost_count / self.packet_count.max(MIN_SAMPLE_COUNT)
    }
}

#[derive(Default)]
pub struct LossEstimator {
    fast: DecayingRate,
    slow: DecayingRate,
    bursts: DecayingRate,
    decayed_at: Micros,
    run_length: u32,
}

impl LossEstimator {
    /// Records the outcome of the next packet in the order of sending. Returns whether it ends a run
    /// of losses that is too long to be random.
    pub fn record_packet(&mut self, now: Micros, is_lost: bool) -> bool {
        let elapsed = now - self.decayed_at;
        if elapsed >= 10 * MILLISECOND {
            self.fast.decay_counts(elapsed, 150 * MILLISECOND);
            self.slow.decay_counts(elapsed, SECOND);
            self.bursts.decay_counts(elapsed, SECOND);
            self.decayed_at = now;
        }
        if is_lost {
            self.run_length = self.run_length.saturating_add(1);
            return false;
        }
        let run_length = std::mem::take(&mut self.run_length);
        let (random_count, burst_count) =
            if run_length <= MAX_RANDOM_RUN { (run_length, 0) } else { (0, run_length) };
        let is_long =
            burst_count > 0 && self.get_loss().powf(burst_count.into()) < LONG_RUN_PROBABILITY;
        self.fast.add_run(random_count);
        self.slow.add_run(random_count);
        self.bursts.add_run(burst_count.min(MAX_COUNTED_BURST));
        is_long
    }

    /// Records that `count` of the delivered packets were lost and restored from parity.
    pub fn record_restorations(&mut self, count: u32) {
        for rate in [&mut self.fast, &mut self.slow] {
            rate.lost_count = (rate.lost_count + f64::from(count)).min(rate.packet_count);
        }
    }

    /// Returns the probability of random loss. The fast average is discounted for its noise, so
    /// it prevails only when loss has just risen.
    pub fn get_loss(&self) -> f64 {
        self.slow.get_rate().max(0.7 * self.fast.get_rate())
    }

    /// Returns whether packets are lost in bursts, as behind a full buffer. Its short runs of
    /// losses are then not random either.
    pub fn is_bursty(&self) -> bool {
        self.bursts.get_rate() > self.slow.get_rate() / 3.0
    }
}
