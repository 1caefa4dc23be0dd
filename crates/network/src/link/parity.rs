//! Decides how much parity a link sends, and when.
//!
//! Parity packets are interleaved with the packets that they protect, and a few trail the last.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::erasure::{self, SourceMask, WINDOW_LENGTH};
use crate::{MILLISECOND, Micros};

/// The least interval of trailing parity, for which a source may wait for its first parity.
const TRAILING_INTERVAL: Micros = 5 * MILLISECOND;
const MAX_TRAILING_COUNT: usize = 3;
/// About this many sources depend on trailing parity alone.
const TAIL_LENGTH: usize = 4;
/// Parity that is sent this long after a packet is not expected to restore it.
pub const MAX_RESTORATION_DELAY: Micros = (MAX_TRAILING_COUNT as Micros + 1) * TRAILING_INTERVAL;
/// Parity grows until the expected wait for retransmissions is below this. That is one failure
/// in 12,000 at a round trip of 200 ms, and one in 2,000 at 5 ms.
const EXPECTED_WAIT_US: f64 = 20.0;
/// The sliding window fails about as often as a block code with this many sources.
const EQUIVALENT_BLOCK_LENGTH: usize = 48;
/// A parity symbol is as long as the longest source, so it is wasted on the short ones between.
/// Sources exceed `MIN_SYMBOL_BYTES` only as far as this many a second are full.
const FULL_SYMBOLS_PER_S: f64 = 800.0;
const MIN_SYMBOL_BYTES: usize = 1_472;
/// A long link may send this much parity before it has seen any loss. It repairs about 2%.
const PREVENTIVE_RATIO: f64 = 0.125;
const MIN_PREVENTIVE_ROUND_TRIP: Micros = 120 * MILLISECOND;

#[derive(Default)]
pub struct ParityEncoder {
    /// Parity packets for each source packet. Zero turns protection off.
    ratio: f64,
    is_preventive: bool,
    trailing_count: usize,
    tick_interval: Micros,
    max_symbol_bytes: usize,
    /// Each with its packet number, and `parity_count` when it was sent.
    sources: VecDeque<(u64, Bytes, usize)>,
    parity_count: usize,
    /// Parity packets that the sources so far call for.
    owed_count: f64,
    remaining_trailing_count: usize,
    /// The time and the packet number at which the next parity is due at the latest.
    deadline: Option<(Micros, u64)>,
}

impl ParityEncoder {
    pub fn is_preventive(&self) -> bool {
        self.is_preventive
    }

    /// Adapts to a path with random `loss` that carries `bytes_per_s`.
    pub fn set_path(
        &mut self,
        loss: f64,
        round_trip: Micros,
        bytes_per_s: f64,
        allows_prevention: bool,
    ) {
        let (target, length) = (
            EXPECTED_WAIT_US / (round_trip + 2 * MAX_RESTORATION_DELAY) as f64,
            EQUIVALENT_BLOCK_LENGTH,
        );
        self.ratio = count_extra_packets(length, loss, target, length / 2) as f64 / length as f64;
        self.trailing_count = count_extra_packets(TAIL_LENGTH, loss, target, MAX_TRAILING_COUNT);
        let is_long = allows_prevention && round_trip >= MIN_PREVENTIVE_ROUND_TRIP;
        self.is_preventive = is_long && self.trailing_count == 0;
        if is_long {
            self.ratio = self.ratio.max(PREVENTIVE_RATIO);
            self.trailing_count = MAX_TRAILING_COUNT;
        }
        self.max_symbol_bytes = MIN_SYMBOL_BYTES.max((bytes_per_s / FULL_SYMBOLS_PER_S) as usize);
    }

    pub fn set_tick_interval(&mut self, interval: Micros) {
        self.tick_interval = interval;
    }

    /// Returns the length of a full source in `space` bytes, or `None` without protection.
    pub fn get_symbol_bytes(&self, space: usize) -> Option<usize> {
        (self.ratio > 0.0).then_some(space.min(self.max_symbol_bytes))
    }

    pub fn insert_source(&mut self, now: Micros, number: u64, symbol: Bytes) {
        self.sources.push_back((number, symbol, self.parity_count));
        self.owed_count += self.ratio;
        self.remaining_trailing_count = self.trailing_count;
        self.deadline = self.deadline.or(Some(self.compute_deadline(now, number)));
    }

    pub fn get_deadline(&self) -> Micros {
        self.deadline.map_or(Micros::MAX, |(time, _)| time)
    }

    /// Returns the parity to send as packet `number`, if any is due. At the end of a burst it is
    /// sent a little early, so that the burst's last sources need not wait for it.
    pub fn take_parity(
        &mut self,
        now: Micros,
        number: u64,
        is_end_of_burst: bool,
    ) -> Option<(SourceMask, Vec<u8>)> {
        let (due_at, due_number) = self.deadline?;
        // Parity that is due before the next frame joins this one.
        let is_nearly_due = self.owed_count >= 0.5 || now + self.tick_interval >= due_at;
        let is_due = self.owed_count >= 1.0 || number >= due_number || now >= due_at;
        if !(is_due || is_end_of_burst && is_nearly_due) {
            return None;
        }
        // A long source that has had its share of parity must not lengthen that of short ones.
        let max_count = self.trailing_count.max((self.ratio * WINDOW_LENGTH as f64) as usize);
        self.sources.retain(|(source_number, _, parity_count)| {
            source_number + WINDOW_LENGTH >= number
                && self.parity_count - parity_count < max_count.max(1)
        });
        self.parity_count += 1;
        let sources = self.sources.iter().map(|(number, symbol, _)| (*number, &symbol[..]));
        let parity = erasure::encode_parity(number, sources);
        self.owed_count = (self.owed_count - 1.0).max(-0.5);
        self.remaining_trailing_count = self.remaining_trailing_count.saturating_sub(1);
        self.deadline =
            (self.remaining_trailing_count > 0).then(|| self.compute_deadline(now, number));
        if self.deadline.is_none() {
            self.sources.clear();
        }
        Some(parity)
    }

    /// A source's `trailing_count` parity packets are spread over the window. Under a tick,
    /// they are also spread over all the time that a restoration may take.
    fn compute_deadline(&self, now: Micros, number: u64) -> (Micros, u64) {
        let count = self.trailing_count.max(1) as u64;
        let span = MAX_TRAILING_COUNT as u64 * self.tick_interval.min(TRAILING_INTERVAL);
        let interval = match self.is_preventive {
            true => MAX_RESTORATION_DELAY,
            false => TRAILING_INTERVAL.max(span / count),
        };
        // The margin is for packets that hold only an ack.
        (now + interval, number + (WINDOW_LENGTH - 2) / count)
    }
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
