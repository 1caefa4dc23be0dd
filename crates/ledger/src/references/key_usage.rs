//! Counts the records that one key holds in one table, in constant space.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{KEY_BUCKETS_PER_LIFETIME, Micros};

/// Besides those of one lifetime, one bucket is expiring and one is ahead of ledger time.
const BUCKET_COUNT: usize = KEY_BUCKETS_PER_LIFETIME as usize + 2;

/// A sliding-window counter. It counts a record for up to one bucket too long.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct KeyUsage {
    /// The latest `last_time` that each bucket takes, latest first.
    last_times: [Micros; BUCKET_COUNT],
    counts: [u32; BUCKET_COUNT],
}

impl KeyUsage {
    pub(crate) fn count_records(&self, horizon: Micros) -> u64 {
        (self.last_times.iter().zip(self.counts))
            .filter_map(|(&last_time, count)| (last_time >= horizon).then_some(u64::from(count)))
            .sum()
    }

    /// Counts `count` records whose `last_time` is not below that of any earlier one.
    pub fn add_records(
        &mut self,
        count: u32,
        last_time: Micros,
        horizon: Micros,
        window_us: Micros,
    ) {
        // Snapshots omit an expired counter, so it must leave no trace.
        if self.last_times[0] < horizon {
            *self = Self::default();
        }
        if self.last_times[0] < last_time {
            // After a change of the lifetime no bucket may be free. The latest is then extended.
            if self.counts[BUCKET_COUNT - 1] == 0 || self.last_times[BUCKET_COUNT - 1] < horizon {
                self.last_times.rotate_right(1);
                self.counts.rotate_right(1);
                self.counts[0] = 0;
            }
            self.last_times[0] = last_time.saturating_add(window_us / KEY_BUCKETS_PER_LIFETIME);
        }
        self.counts[0] = self.counts[0].saturating_add(count);
    }
}
