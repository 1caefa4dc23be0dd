//! Counts the references that one key holds, in constant space.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::Micros;

/// Buckets start more than a third of the window apart, so at most four have not expired.
const BUCKET_COUNT: usize = 4;

/// A sliding-window counter. It counts a reference for up to a third of the window too long.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyUsage {
    /// The last ledger time at which each bucket counts, latest first.
    pub(super) expiries: [Micros; BUCKET_COUNT],
    pub(super) counts: [u32; BUCKET_COUNT],
}

impl KeyUsage {
    pub fn count_references(&self, ledger_time: Micros) -> u32 {
        let buckets = self.expiries.iter().zip(self.counts);
        buckets
            .filter_map(|(&expiry, count)| (expiry >= ledger_time).then_some(count))
            .fold(0, u32::saturating_add)
    }

    pub fn add_reference(&mut self, ledger_time: Micros, expires_at: Micros, window_us: Micros) {
        // Snapshots omit an expired counter, so it must leave no trace.
        if self.expiries[0] < ledger_time {
            *self = Self::default();
        }
        if self.expiries[0] < expires_at {
            // After a change of the window no bucket may be free. The latest is then extended.
            if self.expiries[BUCKET_COUNT - 1] < ledger_time {
                self.expiries.rotate_right(1);
                self.counts.rotate_right(1);
                self.counts[0] = 0;
            }
            self.expiries[0] = expires_at.saturating_add(window_us / (BUCKET_COUNT as u64 - 1));
        }
        self.counts[0] = self.counts[0].saturating_add(1);
    }
}
