//! What a plan says about the disks.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use wulan_storage::StorageConfig;
use wulan_storage::file_system::Damage;
use wulan_types::Micros;

pub(super) const DATA_DIRECTORY: &str = "/data";
pub(super) const MARKER_FILE: &str = "/second-volume/marker";

/// The storage settings of all members.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageSettings {
    pub log_file_bytes: u64,
    pub max_link_overhead_percent: u64,
    pub reserve_bytes: u64,
    pub scrub_period_s: u64,
    pub direct_io: bool,
    /// Whether each member has a `marker_file`, which outlasts a wipe or a rollback of its disk.
    pub has_markers: bool,
    /// Whether a rollback restores a copy of the files, which the next start detects, and not of the volume.
    pub restores_file_copies: bool,
    pub has_archives: bool,
    /// Whether an archive is lost with its member's data directory.
    pub archives_share_disks: bool,
    /// The time in which an archive restores one segment from the others.
    pub archive_restore_us: Micros,
    /// Whether Byzantine members attest to archives of all blocks.
    pub has_false_attestations: bool,
    /// Lets a run end although a member lacks history, for a script that withholds it for good.
    pub permits_gaps: bool,
}

impl Default for StorageSettings {
    fn default() -> Self {
        Self {
            log_file_bytes: 1 << 20,
            max_link_overhead_percent: StorageConfig::default().max_link_overhead_percent,
            reserve_bytes: 1 << 32,
            scrub_period_s: StorageConfig::default().scrub_period_s,
            direct_io: false,
            has_markers: false,
            restores_file_copies: false,
            has_archives: false,
            archives_share_disks: false,
            archive_restore_us: 100_000,
            has_false_attestations: false,
            permits_gaps: false,
        }
    }
}

impl StorageSettings {
    pub(super) fn create_config(&self) -> StorageConfig {
        StorageConfig {
            reference_index_bytes: 16 << 20,
            log_file_bytes: self.log_file_bytes,
            max_link_overhead_percent: self.max_link_overhead_percent,
            reserve_bytes: Some(self.reserve_bytes),
            scrub_period_s: self.scrub_period_s,
            direct_io: self.direct_io,
            marker_file: self.has_markers.then(|| MARKER_FILE.into()),
            ..StorageConfig::default()
        }
    }
}

/// A part of the data directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum FileClass {
    #[strum(serialize = "")]
    Any,
    Log,
    Segments,
    Fragments,
    Snapshots,
    Manifest,
    Pages,
    Index,
}

impl FileClass {
    pub(super) fn get_path(self) -> PathBuf {
        Path::new(DATA_DIRECTORY).join(<&str>::from(self))
    }
}

/// What goes wrong with one member's disk or archive. A process that stops for it is restarted.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum StorageFault {
    /// Crashes the replica inside an operation, after `change_count` more changes of `files`.
    Crash {
        files: FileClass,
        change_count: usize,
    },
    /// The next sync of one of `files` fails, and its data stays in the cache only.
    FailedSync {
        files: FileClass,
    },
    /// The disk has only `free_bytes` left, plus what the replica frees.
    LimitedSpace {
        free_bytes: u64,
    },
    /// This fraction of the opens fails for lack of descriptors.
    OpenErrors {
        fraction: f64,
    },
    ArchiveOutage,
    /// This fraction of the reads fails, which the replica cannot tell from damage. This fault and
    /// the following ones count among the f faults.
    ReadErrors {
        fraction: f64,
    },
    /// Damages up to `file_count` random ones of `files`, while the replica runs.
    Damage {
        files: FileClass,
        damage: Damage,
        file_count: usize,
    },
    /// Destroys sectors of the log until its recovery would notice.
    LostRecords,
}
