//! The damage that a start has found in the log. The files keep it until a snapshot passes them,
//! but only the first start must rejoin for it.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::Height;

use crate::layout::LogFileId;

/// Keeps the manifest within its page. Damage in more files makes each start rejoin.
const MAX_RECORDED_FILES: usize = 128;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogDamage {
    lost_byte_counts: BTreeMap<LogFileId, u128>,
    /// The latest snapshot, if neither it nor its predecessor is usable.
    pub lost_snapshot_height: Option<Height>,
    /// The first file after that start. A rejoin that is logged from there on voids the lost records.
    pub next_file: LogFileId,
}

impl LogDamage {
    pub fn add_range(&mut self, file_id: LogFileId, offsets: Range<u64>) {
        *self.lost_byte_counts.entry(file_id).or_default() +=
            u128::from(offsets.end - offsets.start);
    }

    pub fn limit_size(&mut self) {
        while self.lost_byte_counts.len() > MAX_RECORDED_FILES {
            self.lost_byte_counts.pop_first();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.lost_byte_counts.is_empty() && self.lost_snapshot_height.is_none()
    }

    /// Returns whether `other` has lost nothing more.
    pub fn covers_damage(&self, other: &Self) -> bool {
        (other.lost_byte_counts.iter())
            .all(|(file_id, count)| self.lost_byte_counts.get(file_id) >= Some(count))
            && other.lost_snapshot_height <= self.lost_snapshot_height
    }
}
