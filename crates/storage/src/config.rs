//! The operator's settings.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::StorageError;

const MEBIBYTE: u64 = 1024 * 1024;
const DAY_S: u64 = 86_400;

/// Settings of one replica's storage. They may change between starts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// The time in which the scrub reads all stored history. Its rate follows from the history's size.
    pub scrub_period_s: u64,
    /// The size at which the log starts a new file, 4 KiB to 1 GiB.
    pub log_file_bytes: u64,
    /// The most syncs of the log at once, 1 to 16. They overlap only if one takes over 2 ms, and then add
    /// up to 500 syncs a second. Use 1 on a volume that is limited to under 2,000 IOPS.
    pub max_concurrent_syncs: u64,
    /// A segment links its log files, with the votes in them, if that takes at most this much more space
    /// than a copy of its payloads. A higher value saves writes under a low load.
    pub max_link_overhead_percent: u64,
    /// The disk counts as full below this much free space. The default is 4 GiB, or a tenth of the
    /// disk if that is less.
    pub reserve_bytes: Option<u64>,
    /// Writes the log with `O_DIRECT` on Linux, except on tmpfs.
    pub direct_io: bool,
    /// The absolute path of a file that records the log's progress, so that a replica on an old copy of its
    /// data directory rejoins before it signs (`journal/bugs/k5-old-disk-votes.md`). It is off because it
    /// needs a second volume. Set it wherever the data directory can be restored from a snapshot or backup.
    pub marker_file: Option<PathBuf>,
    /// The most memory for the filters and buffers of the index of references, at least 16 MiB. They need
    /// up to 400 MB, and 1.2 bytes for each record. With less, more payments cost a read.
    pub reference_index_bytes: u64,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            scrub_period_s: 7 * DAY_S,
            log_file_bytes: 64 * MEBIBYTE,
            max_concurrent_syncs: 4,
            max_link_overhead_percent: 5,
            reserve_bytes: None,
            direct_io: true,
            marker_file: None,
            reference_index_bytes: 16 * 1024 * MEBIBYTE,
        }
    }
}

impl StorageConfig {
    pub(crate) fn validate_values(&self) -> Result<(), StorageError> {
        let limits = [
            // Recovery reads a whole log file into memory.
            ("log_file_bytes", self.log_file_bytes, 4096..=1024 * MEBIBYTE),
            ("max_concurrent_syncs", self.max_concurrent_syncs, 1..=16),
            ("max_link_overhead_percent", self.max_link_overhead_percent, 0..=100_000),
            ("scrub_period_s", self.scrub_period_s, 1..=366 * DAY_S),
            ("reference_index_bytes", self.reference_index_bytes, 16 * MEBIBYTE..=1 << 50),
        ];
        match limits.into_iter().find(|(_, value, valid_range)| !valid_range.contains(value)) {
            Some((name, value, valid_range)) => Err(StorageError::InvalidConfig(format!(
                "{name} is {value}, expected a value in {valid_range:?}"
            ))),
            None => Ok(()),
        }
    }

    /// Returns the free space below which only the log, the snapshots and the sealing may write.
    pub fn get_growth_limit_bytes(&self, disk_bytes: u64) -> u64 {
        self.get_reserve_bytes(disk_bytes).saturating_mul(2)
    }

    pub(crate) fn get_reserve_bytes(&self, disk_bytes: u64) -> u64 {
        self.reserve_bytes.unwrap_or((disk_bytes / 10).min(4096 * MEBIBYTE))
    }
}
