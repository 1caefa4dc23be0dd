//! Tells a batch that is still on its way from one that its owner has withheld.
//!
//! Acks overtake batches on a congested path. Fetching then adds a second copy to the same
//! congestion, and the replica never recovers. See `journal/congestion-collapse.md`.

use wulan_types::{MILLISECOND, Micros, SECOND, Tip};

/// A stream is flowing if its owner has delivered a batch within this time.
const FLOW_TIMEOUT: Micros = 500 * MILLISECOND;
/// A gap this far below a stream's newest batch is no longer being retransmitted.
const MAX_REORDERED_COUNT: u64 = 100;
/// What each needless fetch adds to the lane's fetch delay. The limit bounds what a lying owner gains.
const EXTRA_DELAY_STEP: Micros = 10 * MILLISECOND;
const MAX_EXTRA_DELAY: Micros = 80 * MILLISECOND;
/// The time in which the largest extra delay decays to zero.
const DECAY_DURATION: Micros = 4 * SECOND;

/// The batches that one lane's owner has sent directly.
#[derive(Default)]
pub struct DirectStream {
    newest_position: u64,
    received_at: Option<Micros>,
    pub newest_fetched_position: u64,
    /// When the extra delay reaches zero.
    decays_at: Micros,
}

impl DirectStream {
    /// Notes a batch from the owner. `is_duplicate` means that it was here already.
    pub fn record_batch(&mut self, now: Micros, position: u64, is_duplicate: bool) {
        self.newest_position = self.newest_position.max(position);
        self.received_at = Some(now);
        if is_duplicate && position <= self.newest_fetched_position {
            let step = DECAY_DURATION * EXTRA_DELAY_STEP / MAX_EXTRA_DELAY;
            self.decays_at = (self.decays_at.max(now) + step).min(now + DECAY_DURATION);
        }
    }

    /// Returns how much longer a fetch waits because earlier ones were needless.
    pub fn get_extra_delay(&self, now: Micros) -> Micros {
        self.decays_at.saturating_sub(now) * MAX_EXTRA_DELAY / DECAY_DURATION
    }

    fn is_flowing(&self, now: Micros) -> bool {
        self.received_at.is_some_and(|received_at| now < received_at + FLOW_TIMEOUT)
    }

    /// Returns whether the stream flows but is well short of `tip`. One batch may just be lost.
    pub fn is_behind(&self, now: Micros, tip: Tip) -> bool {
        self.is_flowing(now) && tip.position > self.newest_position.saturating_add(1)
    }

    /// Returns whether the stream can still be expected to deliver `tip`.
    pub fn may_deliver(&self, now: Micros, tip: Tip) -> bool {
        self.is_flowing(now)
            && tip.position.saturating_add(MAX_REORDERED_COUNT) > self.newest_position
    }
}
