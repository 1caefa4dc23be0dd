//! The one file that says where everything else starts.
//!
//! It holds two equal copies of `"WULANLOG" | version: u32 | Manifest | crc: u32`, each padded to
//! whole pages, so that one bad sector does not lose the directory. The padding is zeros, so a field
//! that is added at the end reads as 0, `None` or empty from an older file. The fields after `log_damage`
//! concern only custody and pruning, and are not read.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Digest, Height, ReplicaId, SnapshotCertificate};

use super::files::{PathContext, create_data_error, read_intact_sectors};
use super::layout::{BucketId, SegmentId};

/// The disk format of release 0.4.0.
const LAST_FORMAT_VERSION: u32 = 4;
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
    /// Not used any more. It keeps the offsets of the later fields.
    pub _first_unarchived_bucket: BucketId,
    /// The size of the history files and of the segments before the replay segment.
    pub settled_bytes: u64,
    /// The member whose votes the log holds. Release 0.1.0 did not record it.
    pub owner: Option<ReplicaId>,
    /// The part of `missing_heights` that was stored once.
    pub damaged_heights: Vec<RangeInclusive<Height>>,
    /// Heights that their bucket's archive file is known to lack.
    pub archive_gaps: Vec<RangeInclusive<Height>>,
    /// Where the scrub continues.
    pub scrub_height: Height,
    /// Peers may still need this replica's payloads above this height.
    pub pruning_limit: Option<Height>,
    pub complete_heights: [Height; 3],
    /// The path of the archive that was used last. From then on, an empty directory is a mount point.
    pub archive_path: Vec<u8>,
    /// The offset in the current snapshot's `replay_segment` before which recovery needs no record.
    pub replay_offset: u64,
    pub log_damage: LogDamage,
}

/// The damage for which a start has already rejoined.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogDamage {
    pub lost_byte_counts: BTreeMap<SegmentId, u128>,
    pub lost_snapshot_height: Option<Height>,
    /// The first segment after that start.
    pub next_segment: SegmentId,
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
    /// Returns `None` if the file has a later disk format.
    pub fn load_file(root: &Path) -> io::Result<Option<Self>> {
        Ok(Self::load_with_version(root)?.map(|(manifest, _)| manifest))
    }

    pub fn load_with_version(root: &Path) -> io::Result<Option<(Self, u32)>> {
        let (path, mut bytes) = (get_manifest_path(root), Vec::new());
        File::open(&path)
            .and_then(|file| read_intact_sectors(&file, &mut bytes))
            .with_path(&path)?;
        let (first, second) = bytes.split_at(bytes.len() / 2);
        // The length of a truncated file does not tell where its first copy ends.
        let prefixes = (1..=bytes.len() / PAGE_BYTES).map(|count| &bytes[..count * PAGE_BYTES]);
        match [first, second].into_iter().chain(prefixes).find_map(parse_copy) {
            Some((version @ 1..=LAST_FORMAT_VERSION, body)) => {
                let manifest = Self::deserialize_reader(&mut body.chain(io::repeat(0)));
                Ok(Some((manifest.with_path(&path)?, version)))
            }
            Some(_) => Ok(None),
            None => Err(create_data_error("the manifest is damaged")).with_path(&path),
        }
    }

    /// Returns the first segment that recovery needs.
    pub fn get_replay_segment(&self) -> SegmentId {
        self.snapshots.last().map_or(self.first_segment, |snapshot| snapshot.replay_segment)
    }
}
