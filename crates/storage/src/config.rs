//! The operator's settings.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use wulan_types::Height;

use crate::StorageError;

const MEBIBYTE: u64 = 1024 * 1024;

/// Settings of one replica's storage. They may change between starts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageConfig {
    /// Prunes the oldest history beyond this size, but never what follows the latest snapshot.
    /// What peers still need is kept beyond it. The log reuses pruned segments, which makes syncs faster
    /// (`journal/storage-write-path.md`). It is off because deleting history is the operator's choice.
    /// Set it if the disk cannot hold the whole history.
    pub retention_bytes: Option<u64>,
    /// An existing directory that receives each block before it is pruned (`journal/archive-and-scrub.md`).
    /// It is off because it needs a volume of its own. Set it if audits must reach past the retention.
    pub archive_directory: Option<PathBuf>,
    /// Lower heights are not expected in the archive, so they are neither reported nor fetched.
    pub archive_start_height: Height,
    /// The rate at which the stored history is read back to find damage. 0 turns the scrub off.
    pub scrub_bytes_per_s: u64,
    /// The least time between the starts of two passes of the scrub.
    pub scrub_interval_s: u64,
    /// The size at which the log starts a new segment, 4 KiB to 1 GiB. It is reduced to an eighth
    /// of `retention_bytes`, but not below 1 MiB.
    pub segment_bytes: u64,
    /// The disk counts as full below this much free space. The default is 4 GiB, or a tenth of the
    /// disk if that is less.
    pub reserve_bytes: Option<u64>,
    /// Writes the log with `O_DIRECT` on Linux, except on tmpfs.
    pub direct_io: bool,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            retention_bytes: None,
            archive_directory: None,
            archive_start_height: 1,
            scrub_bytes_per_s: 10_000_000,
            scrub_interval_s: 3_600,
            segment_bytes: 64 * MEBIBYTE,
            reserve_bytes: None,
            direct_io: true,
        }
    }
}

impl StorageConfig {
    pub(crate) fn validate_values(&self) -> Result<(), StorageError> {
        // Recovery reads a whole segment into memory.
        let valid_range = 4096..=1024 * MEBIBYTE;
        if !valid_range.contains(&self.segment_bytes) {
            return Err(StorageError::InvalidConfig(format!(
                "segment_bytes is {}, expected a value in {valid_range:?}",
                self.segment_bytes
            )));
        }
        if let Some(path) = self.archive_directory.as_ref().filter(|path| !path.is_dir()) {
            return Err(StorageError::InvalidConfig(format!(
                "archive_directory {} is not an existing directory; mount its volume or create it",
                path.display()
            )));
        }
        Ok(())
    }

    pub(crate) fn get_reserve_bytes(&self, disk_bytes: u64) -> u64 {
        self.reserve_bytes.unwrap_or((disk_bytes / 10).min(4096 * MEBIBYTE))
    }

    /// Returns a segment size that lets pruning stay within about an eighth of the retention.
    pub(crate) fn get_segment_bytes(&self) -> u64 {
        let limit = self.retention_bytes.map_or(u64::MAX, |bytes| (bytes / 8).max(MEBIBYTE));
        self.segment_bytes.min(limit)
    }
}
