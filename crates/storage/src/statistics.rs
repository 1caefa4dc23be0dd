//! Gauges for metrics and flow control.

use serde::{Deserialize, Serialize};
use wulan_types::{Height, Micros};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageStatistics {
    /// The moving average of the time to write and sync a group.
    pub sync_us: Micros,
    /// The size of the records that the log has not taken yet. A stopped log has none.
    pub queued_bytes: u64,
    /// Whether free space is below the reserve. The replica must then refuse new work.
    pub is_disk_full: bool,
    /// Whether less than a tenth of the disk is free beyond the reserve, or lasts under three days.
    pub is_space_low: bool,
    pub free_bytes: u64,
    /// The time until the reserve is reached, at the net growth of up to six hours.
    pub seconds_until_full: Option<u64>,
    /// The size of the segments, the fragments and the log.
    pub stored_bytes: u64,
    /// The watermark: the lowest height that is not pruned.
    pub oldest_height: Height,
    /// The highest height that queries see.
    pub indexed_height: Height,
    pub history: HistoryHealth,
}

/// What the history above the watermark lacks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryHealth {
    /// The count of blocks that cannot be read.
    pub missing_height_count: u64,
    /// The part of `missing_height_count` that was stored and is damaged.
    pub damaged_height_count: u64,
    /// The count of readable blocks that lack the assigned form of a batch.
    pub missing_share_count: u64,
    /// The count of blocks that are still in the files of an earlier release.
    pub unconverted_block_count: u64,
    /// The count of passes that the scrub has finished since the start.
    pub scrub_pass_count: u64,
    /// Every stored block was written or verified within this time.
    #[serde(rename = "own_scrub_age_s")]
    pub scrub_age_s: u64,
    /// The count of background steps that have failed since the start.
    pub failed_step_count: u64,
}
