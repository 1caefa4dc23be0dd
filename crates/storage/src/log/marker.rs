//! A record of the log's progress on a second volume.
//!
//! An old copy of a data directory looks like an intact one, and peers cannot always prove what it
//! has signed since. Only a counter outside the directory tells the two apart.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Digest, Epoch, Height, Record, ReplicaId, SnapshotManifest, encode};

use crate::StorageError;
use crate::file_system::{FileSystem, OpenMode, allow_missing};

const MAGIC: [u8; 8] = *b"WULANMRK";

/// How far a log reaches. Unlike a file offset, it compares across data directories.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogProgress {
    /// The highest epoch, and the count of its consensus records.
    votes: (Epoch, u64),
    height: Height,
}

impl From<&SnapshotManifest> for LogProgress {
    fn from(snapshot: &SnapshotManifest) -> Self {
        Self { votes: (snapshot.next_epoch, 0), height: snapshot.height }
    }
}

impl LogProgress {
    pub fn merge_progress(&mut self, other: Self) {
        *self = Self { votes: self.votes.max(other.votes), height: self.height.max(other.height) };
    }

    pub fn add_record(&mut self, record: &Record) {
        self.merge_progress(match record {
            Record::Block(block) => {
                Self { votes: (block.header.epoch, 0), height: block.header.height }
            }
            &Record::Consensus { epoch, .. } => {
                let earlier_count = if epoch == self.votes.0 { self.votes.1 } else { 0 };
                Self { votes: (epoch, earlier_count + 1), height: 0 }
            }
            _ => return,
        })
    }

    fn is_behind(&self, other: &Self) -> bool {
        self.votes < other.votes || self.height < other.height
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Marker {
    cluster_id: Digest,
    owner: ReplicaId,
    progress: LogProgress,
}

impl Marker {
    fn encode_bytes(&self) -> Vec<u8> {
        encode(&(MAGIC, self, crc32fast::hash(&encode(self))))
    }

    fn decode_bytes(bytes: &[u8]) -> Option<Self> {
        let marker = Self::deserialize(&mut bytes.strip_prefix(&MAGIC)?).ok()?;
        (marker.encode_bytes() == bytes).then_some(marker)
    }
}

/// Its progress never decreases, and never precedes the sync of the log.
pub(super) struct MarkerFile {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    stored: Marker,
}

impl MarkerFile {
    /// Reads the marker of `data_directory`, and writes nothing.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        path: PathBuf,
        data_directory: &Path,
        cluster_id: Digest,
        owner: ReplicaId,
    ) -> Result<Self, StorageError> {
        check_location(&*file_system, &path, data_directory)?;
        let empty = Marker { cluster_id, owner, progress: LogProgress::default() };
        let stored = match allow_missing(file_system.get_metadata(&path))? {
            None => {
                tracing::warn!(path = %path.display(), "marker_file is new, so this start cannot detect an old copy");
                Some(empty)
            }
            Some(metadata) if metadata.length != empty.encode_bytes().len() as u64 => None,
            Some(_) => Marker::decode_bytes(&file_system.read_file(&path)?),
        };
        match stored {
            None => Err(StorageError::InvalidMarker(path)),
            Some(Marker { cluster_id: found, .. }) if found != cluster_id => {
                Err(StorageError::WrongCluster { path, found, expected: cluster_id })
            }
            Some(Marker { owner: found, .. }) if found != owner => {
                Err(StorageError::WrongMember { path, found, expected: owner })
            }
            Some(stored) => Ok(Self { file_system, path, stored }),
        }
    }

    /// Returns whether the log that has reached `replayed` lacks records that were once synced.
    pub fn detect_rollback(&self, replayed: LogProgress) -> bool {
        let expected = self.stored.progress;
        if replayed.is_behind(&expected) {
            tracing::error!(?replayed, ?expected, "the data directory is older than marker_file");
        }
        replayed.is_behind(&expected)
    }

    pub fn store_progress(&mut self, synced: LogProgress) -> io::Result<()> {
        let mut marker = self.stored;
        if !marker.progress.is_behind(&synced) {
            return Ok(());
        }
        marker.progress.merge_progress(synced);
        let bytes = marker.encode_bytes();
        if self.file_system.get_file_length(&self.path)? == bytes.len() as u64 {
            // It fits in one sector, so this write is atomic, and needs no sync of metadata.
            let file = self.file_system.open_file(&self.path, OpenMode::Write)?;
            file.write_all_at(&bytes, 0).and_then(|()| file.sync_data())?;
        } else {
            self.file_system.replace_file(&self.path, &bytes)?;
        }
        self.stored = marker;
        Ok(())
    }
}

fn check_location(
    file_system: &dyn FileSystem,
    path: &Path,
    data_directory: &Path,
) -> Result<(), StorageError> {
    let create_error =
        |problem| StorageError::InvalidConfig(format!("marker_file {} {problem}", path.display()));
    let directory =
        (path.parent().filter(|_| path.is_absolute() && !path.starts_with(data_directory)))
            .ok_or_else(|| create_error("must be an absolute path outside the data directory"))?;
    let metadata = allow_missing(file_system.get_metadata(directory))?
        .ok_or_else(|| create_error("is in a missing directory; mount its volume or create it"))?;
    if metadata.identity.0 == file_system.get_metadata(data_directory)?.identity.0 {
        tracing::warn!(
            "marker_file is on the volume of the data directory, so a restore of that volume is not detected"
        );
    }
    Ok(())
}
