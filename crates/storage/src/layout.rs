//! Names of the files in a data directory.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::BorshSerialize;
use bytes::Bytes;
use wulan_types::{Digest, hash_value};

use crate::error::{PathContext, create_data_error};
use crate::file_system::{FileSystem, OpenMode, allow_missing};
use crate::frame::{FrameKind, Marker, read_frame};

/// The number of a log file. Numbers increase and are never reused.
pub(crate) type LogFileId = u64;

/// Consecutive log files in one directory.
const LOG_DIRECTORY_SIZE: u64 = 1024;

/// The address of a frame in the log.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location {
    pub file: LogFileId,
    pub offset: u64,
}

#[derive(Clone)]
pub(crate) struct Layout {
    pub file_system: Arc<dyn FileSystem>,
    pub root: PathBuf,
    /// Random and private to this directory, so that no payload can imitate a frame.
    pub secret: Digest,
}

pub(crate) fn get_abandonment_path(root: &Path) -> PathBuf {
    root.join("abandoned")
}

impl Layout {
    pub fn get_log_directory(&self) -> PathBuf {
        self.root.join("log")
    }

    pub fn get_recycled_directory(&self) -> PathBuf {
        self.root.join("recycled")
    }

    pub fn get_segments_directory(&self) -> PathBuf {
        self.root.join("segments")
    }

    pub fn get_fragments_directory(&self) -> PathBuf {
        self.root.join("fragments")
    }

    pub fn get_skipped_directory(&self) -> PathBuf {
        self.root.join("skipped")
    }

    pub fn get_remittances_directory(&self) -> PathBuf {
        self.root.join("remittances")
    }

    pub fn get_snapshots_directory(&self) -> PathBuf {
        self.root.join("snapshots")
    }

    pub fn get_states_directory(&self) -> PathBuf {
        self.root.join("states")
    }

    pub fn get_checkpoints_directory(&self) -> PathBuf {
        self.root.join("checkpoints")
    }

    pub fn get_votes_path(&self) -> PathBuf {
        self.root.join("votes")
    }

    pub fn get_restorations_path(&self) -> PathBuf {
        self.root.join("restorations")
    }

    pub fn get_log_subdirectory(&self, file: LogFileId) -> PathBuf {
        self.get_log_directory().join(format!("{:08}", file / LOG_DIRECTORY_SIZE))
    }

    pub fn get_log_file_path(&self, file: LogFileId) -> PathBuf {
        self.get_log_subdirectory(file).join(format!("{file:012}.log"))
    }

    /// Derives 64 secret bits for `purpose`.
    pub fn derive_seed(&self, purpose: impl BorshSerialize) -> u64 {
        let digest = hash_value("storage-seed", &(self.secret, purpose));
        digest.0[..8].iter().fold(0, |seed, &byte| seed << 8 | u64::from(byte))
    }

    /// Differs for each log file, which invalidates the old frames of a recycled one.
    pub fn get_marker(&self, file: LogFileId) -> Marker {
        self.derive_seed(("log", file)).to_le_bytes()
    }

    /// Reads and verifies the frame at `location`, which must be of `kind`.
    pub fn read_payload(&self, location: Location, kind: FrameKind) -> io::Result<Bytes> {
        let path = self.get_log_file_path(location.file);
        let file = self.file_system.open_file(&path, OpenMode::Read)?;
        // An unreadable sector is damage too.
        read_frame(&*file, self.get_marker(location.file), location.offset, kind)
            .map_err(|error| create_data_error(error.to_string()))
            .with_path(&path)
    }

    pub fn read_range(&self, path: &Path, range: Range<u64>) -> io::Result<Bytes> {
        self.file_system.open_file(path, OpenMode::Read)?.read_range(range)
    }

    /// Returns the highest existing log file that is at least `first_file`.
    pub fn find_last_log_file(&self, first_file: LogFileId) -> io::Result<Option<LogFileId>> {
        let directories = self.file_system.list_numbered_entries(&self.get_log_directory())?;
        for (_, directory) in directories.into_iter().rev() {
            if let Some((file, _)) = self.file_system.list_numbered_entries(&directory)?.pop() {
                return Ok((file >= first_file).then_some(file));
            }
        }
        Ok(None)
    }

    /// Durably creates the ancestors of `path`, but never a data directory that was deleted.
    pub fn create_parents(&self, path: &Path) -> io::Result<()> {
        self.file_system.get_metadata(&self.root)?;
        self.file_system.create_parents(path)
    }

    /// Deletes the files of `directory` whose number is below `first_kept_number`.
    pub fn delete_numbered_files(
        &self,
        directory: &Path,
        first_kept_number: u64,
    ) -> io::Result<()> {
        let files = self.file_system.list_numbered_entries(directory)?.into_iter();
        (files.take_while(|&(number, _)| number < first_kept_number))
            .try_for_each(|(_, path)| allow_missing(self.file_system.remove_file(&path)).map(drop))
    }
}
