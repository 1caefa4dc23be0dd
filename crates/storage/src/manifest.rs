//! The one file that says where everything else starts.
//!
//! It holds two equal copies of `"WULANLOG" | version: u32 | Manifest | crc: u32`, each padded to
//! whole pages, so that one bad sector does not lose the directory. The padding is zeros, so a field
//! that is added at the end reads as 0, `None` or empty from an older file.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use wulan_types::{Digest, Height, ReplicaId, SnapshotCertificate, encode};

use crate::error::PathContext;
use crate::files::{
    allow_missing, get_file_length, is_space_error, open_for_writing, read_intact_sectors,
    replace_file,
};
use crate::layout::{BucketId, SegmentId};
use crate::{FORMAT_VERSION, StorageConfig, StorageError};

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
    pub complete_heights: wulan_types::CompleteHeights,
    /// The path of the archive that was used last. From then on, an empty directory is a mount point.
    pub archive_path: Vec<u8>,
    /// The offset in the current snapshot's `replay_segment` before which recovery needs no record.
    pub replay_offset: u64,
    pub log_damage: crate::log_damage::LogDamage,
    /// The most segments by which a batch has preceded its block, above `unmeasured_height`.
    pub max_batch_distance: u64,
    /// The `durable_height` of disk format 3 or earlier, which did not measure that distance.
    pub unmeasured_height: Height,
    /// Not used any more. It keeps the offsets of the later fields.
    pub _emergency_pruning_limit: Height,
    /// The archive has had at least this many writes of payloads.
    pub archive_write_count: u64,
    /// See [`wulan_types::Store::update_held_heights`].
    pub held_heights: BTreeMap<ReplicaId, Height>,
    /// Where the copies of `complete_heights` begin.
    pub first_copied_height: Height,
    /// For partial and for coded batches, the highest copy that could never be made, and the highest
    /// complete height. The copies between them were stored once, so an audit expects them.
    pub lost_copy_heights: [Height; 2],
    pub max_copied_heights: [Height; 2],
    /// Lower heights were pruned regardless of `pruning_limit`, for example into an archive.
    pub unannounced_height: Height,
    /// Spans the heights that may have lost payloads, until custody has checked them. The own acks
    /// may still cover them.
    pub unchecked_heights: Option<RangeInclusive<Height>>,
    /// The snapshot from which an empty directory began, until the payloads up to it are complete.
    /// It is [`PENDING_SNAPSHOT`] before that snapshot.
    pub restored_height: Height,
    /// The highest block up to that snapshot with a request of the own bank that no peer had.
    pub pruned_request_height: Height,
    /// See [`wulan_types::Store::set_pending_copies`]. A due height is 0 once its copies are made.
    pub queued_copy_heights: [Height; 2],
    pub due_copy_heights: [Height; 2],
    /// Whether an earlier data directory has written to the archive.
    pub has_inherited_archive: bool,
    /// See [`wulan_types::Store::raise_decodable_height`].
    pub decodable_height: Height,
}

/// A directory that this process has created may execute blocks before its first snapshot.
pub(crate) const PENDING_SNAPSHOT: Height = Height::MAX;

fn get_manifest_path(root: &Path) -> PathBuf {
    root.join("manifest")
}

fn parse_copy(copy: &[u8]) -> Option<(u32, &[u8])> {
    let (checked, crc) = copy.split_last_chunk()?;
    let (version, body) = checked.strip_prefix(&MAGIC)?.split_first_chunk()?;
    (crc32fast::hash(checked).to_le_bytes() == *crc).then_some((u32::from_le_bytes(*version), body))
}

impl Manifest {
    pub fn load_file(root: &Path) -> Result<Self, StorageError> {
        Self::load_with_version(root).map(|(manifest, _)| manifest)
    }

    fn load_with_version(root: &Path) -> Result<(Self, u32), StorageError> {
        let path = get_manifest_path(root);
        let mut bytes = Vec::new();
        let result = allow_missing(
            File::open(&path).and_then(|file| read_intact_sectors(&file, &mut bytes)),
        );
        let has_unreadable_sector = result.with_path(&path)?.flatten().is_some();
        let (first, second) = bytes.split_at(bytes.len() / 2);
        // The length of a truncated file does not tell where its first copy ends.
        let prefixes = (1..=bytes.len() / PAGE_BYTES).map(|count| &bytes[..count * PAGE_BYTES]);
        match [first, second].into_iter().chain(prefixes).find_map(parse_copy) {
            Some((version @ 1..=FORMAT_VERSION, body)) => {
                let manifest = Self::deserialize_reader(&mut body.chain(io::repeat(0)));
                Ok((manifest.with_path(&path)?, version))
            }
            Some((found, _)) => Err(StorageError::UnsupportedVersion { path, found }),
            None if has_unreadable_sector => Ok(Err(rustix::io::Errno::IO).with_path(&path)?),
            None => Err(StorageError::InvalidManifest(path)),
        }
    }

    /// Fills in what disk formats 1 to 3 did not record.
    fn migrate_to_version_4(&mut self, config: &StorageConfig) {
        self.unmeasured_height = self.durable_height;
        self.unannounced_height = self.oldest_height;
        // Their limit ignored the copies that peers have yet to make.
        self.pruning_limit = Some(0);
        // They wrote to an archive only under a retention.
        let may_have_archived = self.oldest_height > 1 || config.retention_bytes.is_some();
        if let Some(path) = config.archive_directory.as_ref().filter(|_| may_have_archived) {
            self.archive_path = path.as_os_str().as_encoded_bytes().into();
        }
    }

    /// Returns one copy, padded to at least `min_length`.
    fn encode_copy(&self, min_length: usize) -> Vec<u8> {
        let mut copy = encode(&(MAGIC, FORMAT_VERSION, self));
        copy.resize((copy.len() + 4).next_multiple_of(PAGE_BYTES).max(min_length) - 4, 0);
        copy.extend(crc32fast::hash(&copy).to_le_bytes());
        copy
    }

    fn save_file(&self, root: &Path) -> io::Result<()> {
        let path = get_manifest_path(root);
        let Err(error) = replace_file(&path, &self.encode_copy(0).repeat(2)) else { return Ok(()) };
        // Pruning must save the manifest before it frees anything, so a full disk has the copies
        // overwritten, one at a time. The first is read first, so it changes last.
        let copy_length = get_file_length(&path)? / 2;
        let mut copy = self.encode_copy(copy_length as usize);
        if copy.len() as u64 > copy_length {
            // The previous snapshot is only a fallback. The next save with space lists it again.
            let snapshots = Vec::from_iter(self.snapshots.last().cloned());
            copy = Self { snapshots, ..self.clone() }.encode_copy(copy_length as usize);
        }
        if !is_space_error(&error) || copy.len() as u64 != copy_length {
            return Err(error);
        }
        let file = open_for_writing(&path)?;
        [copy_length, 0].into_iter().try_for_each(|offset| {
            file.write_all_at(&copy, offset).and_then(|()| file.sync_data()).with_path(&path)
        })
    }

    /// Returns the lowest height at which an audit expects the copies of `mode`.
    pub fn get_first_expected_copy(&self, mode: usize) -> Height {
        self.first_copied_height.max(self.lost_copy_heights[mode] + 1)
    }

    /// Returns the first segment that recovery needs. Pruning stops before it.
    pub fn get_replay_segment(&self) -> SegmentId {
        self.snapshots.last().map_or(self.first_segment, |snapshot| snapshot.replay_segment)
    }
}

/// The manifest of a locked data directory.
pub(crate) struct ManifestFile {
    root: PathBuf,
    /// Held while the file is replaced.
    manifest: Mutex<Manifest>,
}

impl ManifestFile {
    /// Reads the manifest of `root`, or creates one if `root` holds no log.
    pub fn open(
        root: &Path,
        cluster_id: Digest,
        owner: ReplicaId,
        config: &StorageConfig,
    ) -> Result<Self, StorageError> {
        let path = get_manifest_path(root);
        let is_new = !path.try_exists().with_path(&path)? && !root.join("log").exists();
        let (mut manifest, version) = if is_new {
            let secret = Digest(rand::random());
            (Manifest { cluster_id, secret, oldest_height: 1, ..Manifest::default() }, 0)
        } else {
            Manifest::load_with_version(root)?
        };
        if manifest.cluster_id != cluster_id {
            let found = manifest.cluster_id;
            return Err(StorageError::WrongCluster { path, found, expected: cluster_id });
        }
        if let Some(found) = manifest.owner.replace(owner).filter(|&found| found != owner) {
            return Err(StorageError::WrongMember { path, found, expected: owner });
        }
        if is_new {
            manifest.restored_height = PENDING_SNAPSHOT;
        } else if manifest.restored_height == PENDING_SNAPSHOT {
            // What it lacks from now on may be lost by an outage, where a feed must stop.
            manifest.restored_height = 0;
        }
        if (1..4).contains(&version) {
            manifest.migrate_to_version_4(config);
        }
        // An earlier release must refuse a log that it would misread.
        if version < FORMAT_VERSION {
            manifest.save_file(root)?;
        }
        Ok(Self { root: root.into(), manifest: Mutex::new(manifest) })
    }

    pub fn get_manifest(&self) -> Manifest {
        self.manifest.lock().clone()
    }

    /// Writes the file again if it has no valid copy. An idle replica would not save it otherwise.
    pub fn repair_file(&self) -> io::Result<()> {
        if let Err(StorageError::InvalidManifest(path)) = Manifest::load_file(&self.root) {
            tracing::error!(path = %path.display(), "the manifest is lost, and is written again");
            self.manifest.lock().save_file(&self.root)?;
        }
        Ok(())
    }

    /// Calls `read`, unless the manifest is being replaced.
    pub fn try_read<T>(&self, read: impl FnOnce(&Manifest) -> T) -> Option<T> {
        self.manifest.try_lock().map(|manifest| read(&manifest))
    }

    /// Makes a change that may be lost. The next [`Self::save_change`] stores it.
    pub fn stage_change(&self, change: impl FnOnce(&mut Manifest)) {
        change(&mut self.manifest.lock());
    }

    /// Sets a field for which a lower `height` is the safer one, so only a decrease is saved at once.
    pub fn set_height(
        &self,
        height: Height,
        get_field: impl Fn(&mut Manifest) -> &mut Height,
    ) -> io::Result<()> {
        let mut manifest = self.manifest.lock();
        let previous_height = std::mem::replace(get_field(&mut manifest), height);
        if height < previous_height { manifest.save_file(&self.root) } else { Ok(()) }
    }

    /// Makes custody check the payloads at `heights` after each start, until they are complete again.
    pub fn record_payload_loss(&self, heights: RangeInclusive<Height>) -> io::Result<()> {
        let (mut manifest, (first, last)) = (self.manifest.lock(), heights.into_inner());
        manifest.complete_heights = manifest.complete_heights.map(|height| height.min(first - 1));
        let known = manifest.unchecked_heights.take().unwrap_or(first..=last);
        manifest.unchecked_heights = Some(first.min(*known.start())..=last.max(*known.end()));
        manifest.save_file(&self.root)
    }

    /// Saves a change of the due copies at once, since an idle replica takes no snapshot.
    pub fn set_pending_copies(
        &self,
        queued_heights: [Height; 2],
        due_bounds: [RangeInclusive<Height>; 2],
    ) -> io::Result<()> {
        let mut manifest = self.manifest.lock();
        let due_heights = [0, 1].map(|mode| {
            let first_pending =
                manifest.get_first_expected_copy(mode).max(manifest.max_copied_heights[mode] + 1);
            let bounds = &due_bounds[mode];
            let height = manifest.due_copy_heights[mode].min(*bounds.end()).max(*bounds.start());
            if height >= first_pending { height } else { 0 }
        });
        manifest.queued_copy_heights = queued_heights;
        let previous_heights = std::mem::replace(&mut manifest.due_copy_heights, due_heights);
        if previous_heights == due_heights { Ok(()) } else { manifest.save_file(&self.root) }
    }

    /// Like [`Self::set_height`] for each of `heights`, with at most one write.
    pub fn update_held_heights(
        &self,
        heights: &[(ReplicaId, Option<Height>)],
    ) -> io::Result<Vec<(ReplicaId, Height)>> {
        let (mut manifest, mut has_decreased) = (self.manifest.lock(), false);
        for &(member, height) in heights {
            let previous_height = manifest.held_heights.get(&member).copied();
            let height = height.or(previous_height).unwrap_or(1);
            has_decreased |= previous_height.is_none_or(|previous| height < previous);
            manifest.held_heights.insert(member, height);
        }
        if has_decreased {
            manifest.save_file(&self.root)?;
        }
        Ok(manifest.held_heights.clone().into_iter().collect())
    }

    /// Durably makes a change, or none if it fails. No other change runs until `on_saved` returns.
    pub fn save_change(
        &self,
        change: impl FnOnce(&mut Manifest) -> io::Result<()>,
        on_saved: impl FnOnce(&Manifest) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut manifest = self.manifest.lock();
        let mut updated = manifest.clone();
        change(&mut updated)?;
        updated.save_file(&self.root)?;
        *manifest = updated;
        on_saved(&manifest)
    }
}
