//! Measures how long the own log has recently held back an own batch.

use wulan_types::{MILLISECOND, Micros, SECOND};

use crate::context::Context;
use crate::lane::Lane;

/// Stalls tend to recur, so each counts for this long.
const STALL_LIFETIME: Micros = 3 * SECOND;
/// A request that enters elsewhere takes a round trip and about this much longer.
const DETOUR_MARGIN: Micros = 30 * MILLISECOND;
/// A stall is compared with the links' mean delays, but holds only a part of the batches.
const STALL_DIVISOR: u64 = 4;

#[derive(Default)]
pub struct LogStalls {
    delay: Micros,
    expires_at: Micros,
}

impl LogStalls {
    pub fn sample_lane(&mut self, context: &Context, own_lane: &Lane) {
        let unsynced = own_lane.batches.values().find(|pending| !pending.durability.is_synced());
        let wait = unsynced.map_or(0, |pending| context.now.saturating_sub(pending.stored_at));
        let delay = wait.saturating_sub(context.timing.base_round_trip + DETOUR_MARGIN);
        if context.now >= self.expires_at {
            self.delay = 0;
        }
        if 2 * delay > self.delay {
            (self.delay, self.expires_at) = (self.delay.max(delay), context.now + STALL_LIFETIME);
        }
    }

    /// Returns what the stalls add to [`crate::LaneStatus::egress_delay_ms`].
    pub fn get_delay_ms(&self) -> u8 {
        u8::try_from(self.delay / STALL_DIVISOR / MILLISECOND).unwrap_or(u8::MAX)
    }
}
