//! Estimates a link's loss, and derives how much redundancy its messages need.

use crate::erasure::{MAX_DATA_SHARDS, MAX_PARITY_SHARDS};
use crate::{MILLISECOND, Micros, SECOND};

/// Redundancy grows until a coded message's expected wait for retransmissions is below this.
/// That is one message in 10,000 at a round trip of 200 ms, and one in 250 at 5 ms.
const CODED_EXPECTED_WAIT_US: f64 = 20.0;
/// The same for small messages. It is higher because quorums hide a late vote.
const SMALL_EXPECTED_WAIT_US: f64 = 100.0;
const MAX_COPY_COUNT: usize = 3;
/// Longer runs of lost packets come from outages or full buffers, where parity does not help.
const MAX_RANDOM_RUN: u32 = 3;
/// Bounds how long one outage suspends redundancy.
const MAX_COUNTED_BURST: u32 = 16;
const OVERFLOW_LOSS: f64 = 0.02;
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
    recent_bursts: DecayingRate,
    decayed_at: Micros,
    run_length: u32,
}

impl LossEstimator {
    /// Records the outcome of the next packet in the order of sending.
    pub fn record_packet(&mut self, now: Micros, is_lost: bool) {
        let elapsed = now - self.decayed_at;
        if elapsed >= 10 * MILLISECOND {
            self.fast.decay_counts(elapsed, 150 * MILLISECOND);
            self.slow.decay_counts(elapsed, SECOND);
            self.bursts.decay_counts(elapsed, SECOND);
            self.recent_bursts.decay_counts(elapsed, 150 * MILLISECOND);
            self.decayed_at = now;
        }
        if is_lost {
            self.run_length = self.run_length.saturating_add(1);
            return;
        }
        let run_length = std::mem::take(&mut self.run_length);
        let (random_count, burst_count) =
            if run_length <= MAX_RANDOM_RUN { (run_length, 0) } else { (0, run_length) };
        self.fast.add_run(random_count);
        self.slow.add_run(random_count);
        self.bursts.add_run(burst_count.min(MAX_COUNTED_BURST));
        self.recent_bursts.add_run(burst_count.min(MAX_COUNTED_BURST));
    }

    /// Returns the probability of random loss. The fast average is discounted for its noise, so
    /// it prevails only when loss has just risen.
    pub fn get_loss(&self) -> f64 {
        self.slow.get_rate().max(0.7 * self.fast.get_rate())
    }

    /// Returns whether a buffer on the path is overflowing now.
    pub fn is_overflowing(&self) -> bool {
        self.recent_bursts.get_rate() > OVERFLOW_LOSS
    }

    /// Returns whether packets are lost in bursts, as behind a full buffer. Its short runs of
    /// losses are then not random either.
    pub fn is_bursty(&self) -> bool {
        self.bursts.get_rate() > self.slow.get_rate() / 3.0
    }
}

/// Returns how many parity shards a message of `data_count` shards needs.
pub fn choose_parity_count(data_count: usize, loss: f64, round_trip: Micros) -> usize {
    if !(2..=MAX_DATA_SHARDS).contains(&data_count) {
        return 0;
    }
    let target = CODED_EXPECTED_WAIT_US / round_trip as f64;
    count_extra_packets(data_count, loss, target, (data_count / 2 + 1).min(MAX_PARITY_SHARDS))
}

/// Returns in how many packets a small message is sent.
pub fn choose_copy_count(loss: f64, round_trip: Micros) -> usize {
    let target = SMALL_EXPECTED_WAIT_US / round_trip as f64;
    1 + count_extra_packets(1, loss, target, MAX_COPY_COUNT - 1)
}

/// Returns the fewest extra packets, up to `limit`, with which fewer than `needed_count` arrive
/// with probability at most `target`. Losses before the last needed arrival follow a negative
/// binomial distribution.
fn count_extra_packets(needed_count: usize, loss: f64, target: f64, limit: usize) -> usize {
    let mut term = (1.0 - loss).powi(needed_count as i32);
    let mut failure = 1.0 - term;
    let mut extra_count = 0;
    while failure > target && extra_count < limit {
        term *= loss * (needed_count + extra_count) as f64 / (extra_count + 1) as f64;
        failure -= term;
        extra_count += 1;
    }
    extra_count
}
