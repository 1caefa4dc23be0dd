//! The one file that says where everything else starts.
//!
//! It holds two equal copies of `"WULANLOG" | version: u32 | Manifest | crc: u32`, each padded to
//! whole pages, so that one bad sector does not lose the directory.

use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Digest, Height, SnapshotCertificate, encode};

use crate::StorageError;
use crate::error::PathContext;
use crate::files::{allow_missing, replace_file};
use crate::layout::{BucketId, SegmentId};

/// The version of the disk format that this program writes. It also reads the earlier ones.
pub const FORMAT_VERSION: u32 = 2;

const MAGIC: [u8; 8] = *b"WULANLOG";
const PAGE_BYTES: usize = 4096;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredSnapshot {
    pub certificate: SnapshotCertificate,
    /// No earlier segment holds a record that recovery from this snapshot needs.
    pub replay_segment: SegmentId,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    pub cluster_id: Digest,
    pub secret: Digest,
    /// The previous and the current snapshot.
    pub snapshots: Vec<StoredSnapshot>,
    /// Earlier segments are pruned.
    pub first_segment: SegmentId,
    /// Lower heights are pruned.
    pub oldest_height: Height,
    /// Each height up to this one is pruned, is in `missing_heights`, or has a durable slot.
    pub durable_height: Height,
    pub missing_heights: Vec<RangeInclusive<Height>>,
    /// Earlier buckets are archived, or were pruned without an archive.
    pub first_unarchived_bucket: BucketId,
    /// The size of the history files and of the segments before the replay segment.
    pub settled_bytes: u64,
}

fn get_manifest_path(root: &Path) -> PathBuf {
    root.join("manifest")
}

fn parse_copy(copy: &[u8]) -> Option<(u32, &[u8])> {
    let (checked, crc) = copy.split_last_chunk()?;
    let (version, body) = checked.strip_prefix(&MAGIC)?.split_first_chunk()?;
    (crc32fast::hash(checked).to_le_bytes() == *crc).then_some((u32::from_le_bytes(*version), body))
}

impl Manifest {
    /// Reads the manifest of `root`, or creates one if `root` holds no log.
    pub fn load_or_create(root: &Path, cluster_id: Digest) -> Result<Self, StorageError> {
        let path = get_manifest_path(root);
        if !path.try_exists().with_path(&path)? && !root.join("log").exists() {
            let secret = Digest(rand::random());
            let manifest = Self { cluster_id, secret, oldest_height: 1, ..Self::default() };
            manifest.save_file(root)?;
            return Ok(manifest);
        }
        let (manifest, version) = Self::load_with_version(root)?;
        if manifest.cluster_id != cluster_id {
            let found = manifest.cluster_id;
            return Err(StorageError::WrongCluster { path, found, expected: cluster_id });
        }
        // From here on an older program refuses the directory, whose log it would misread.
        if version < FORMAT_VERSION {
            manifest.save_file(root)?;
        }
        Ok(manifest)
    }

    pub fn load_file(root: &Path) -> Result<Self, StorageError> {
        Self::load_with_version(root).map(|(manifest, _)| manifest)
    }

    fn load_with_version(root: &Path) -> Result<(Self, u32), StorageError> {
        let path = get_manifest_path(root);
        let bytes = allow_missing(std::fs::read(&path)).with_path(&path)?.unwrap_or_default();
        let (first, second) = bytes.split_at(bytes.len() / 2);
        match parse_copy(first).or_else(|| parse_copy(second)) {
            Some((version @ 1..=FORMAT_VERSION, mut body)) => {
                Ok((Self::deserialize(&mut body).with_path(&path)?, version))
            }
            Some((found, _)) => Err(StorageError::UnsupportedVersion { path, found }),
            None => Err(StorageError::InvalidManifest(path)),
        }
    }

    pub fn save_file(&self, root: &Path) -> io::Result<()> {
        let mut copy = encode(&(MAGIC, FORMAT_VERSION, self));
        copy.resize((copy.len() + 4).next_multiple_of(PAGE_BYTES) - 4, 0);
        copy.extend(crc32fast::hash(&copy).to_le_bytes());
        replace_file(&get_manifest_path(root), &copy.repeat(2))
    }

    /// Returns the first segment that recovery needs. Pruning stops before it.
    pub fn get_replay_segment(&self) -> SegmentId {
        self.snapshots.last().map_or(self.first_segment, |snapshot| snapshot.replay_segment)
    }
}
