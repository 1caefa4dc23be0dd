//! Opening a data directory: choosing the snapshot, replaying the log after it, closing its tail.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use wulan_types::{Digest, Record, ReplicaId, SnapshotCertificate};

use super::file_chain::SegmentChain;
use super::file_writer::LogFileWriter;
use super::reader::{LogItem, read_log};
use super::tracker::Tracker;
use crate::error::PathContext;
use crate::file_system::{FileSystem, OpenMode, OsFileSystem};
use crate::files::{open_for_writing, restrict_permissions, sync_parent};
use crate::frame::{FrameGroup, FrameKind};
use crate::layout::{Layout, Location, LogFileId};
use crate::log_damage::LogDamage;
use crate::manifest::ManifestFile;
use crate::{Log, Storage, StorageConfig, StorageError};

/// What replay found.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ReplaySummary {
    /// Whether synced records were lost that neither the snapshot nor a logged rejoin covers. The
    /// valid records after the loss are still replayed.
    pub is_damaged: bool,
    pub record_count: u64,
}

/// An open data directory whose log does not run yet.
pub struct Recovery {
    storage: Arc<Storage>,
    snapshot: Option<SnapshotCertificate>,
    replay_segment: LogFileId,
    is_snapshot_lost: bool,
    replay: Option<Replay>,
}

/// The state at the end of the replayed segments.
#[derive(Default)]
struct Replay {
    tracker: Tracker,
    summary: ReplaySummary,
    chain: SegmentChain,
    /// The segment, the end offset and the bytes of the last group, whose sync may have failed.
    last_group: Option<(LogFileId, u64, Vec<u8>)>,
    next_segment: LogFileId,
    /// Where the records begin that recovery needs.
    start: Location,
    damage: LogDamage,
    /// The latest segment in which a rejoin was under way.
    rejoin_segment: Option<LogFileId>,
}

impl Recovery {
    /// Locks and opens `data_directory`, which exists and may be empty, for the member `owner`.
    pub fn open_directory(
        data_directory: &Path,
        cluster_id: Digest,
        owner: ReplicaId,
        config: StorageConfig,
    ) -> Result<Self, StorageError> {
        config.validate_values()?;
        let root = data_directory.canonicalize().with_path(data_directory)?;
        let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem);
        let lock_file = file_system.open_file(&root.join("lock"), OpenMode::Create)?;
        lock_file.acquire_lock().map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => StorageError::Locked(root.clone()),
            _ => error.into(),
        })?;
        let new_secret = Digest(rand::random());
        let manifest_file =
            ManifestFile::open(file_system.clone(), &root, cluster_id, owner, new_secret)?;
        let manifest = manifest_file.get_manifest();
        // A process crash may have come between the manifest's rename and its sync.
        file_system.sync_directory(&root)?;
        restrict_permissions(&root);
        let layout = Layout { file_system, root, secret: manifest.secret };
        let storage = Arc::new(Storage::new(layout, config, manifest_file, lock_file)?);
        storage.allocator.recycle_files(manifest.first_log_file)?;
        let snapshot = storage.snapshots.select_snapshot()?;
        Ok(Self {
            replay_segment: (snapshot.as_ref())
                .map_or(manifest.get_replay_file(), |(stored, _)| stored.replay_file),
            is_snapshot_lost: snapshot.is_none() && !manifest.snapshots.is_empty(),
            snapshot: snapshot.map(|(_, certificate)| certificate),
            storage,
            replay: None,
        })
    }

    /// Returns the store. Before the replay it serves only the snapshot and older history.
    pub fn get_store(&self) -> Arc<Storage> {
        self.storage.clone()
    }

    /// Returns the latest snapshot whose chunks are intact.
    pub fn get_snapshot(&self) -> Option<SnapshotCertificate> {
        self.snapshot.clone()
    }

    /// Visits the records that the snapshot does not cover, in log order.
    pub fn replay_records(
        &mut self,
        visit: &mut dyn FnMut(Record),
    ) -> Result<ReplaySummary, StorageError> {
        Ok(self.replay.insert(self.replay_segments(visit)?).summary)
    }

    /// Starts the log in a new segment. `on_synced` receives the count of durable records appended
    /// since this call, or the error that stopped the log. While [`Storage::awaits_space`], the
    /// records wait in memory.
    pub fn start_log(
        mut self,
        on_synced: Box<dyn Fn(Result<u64, StorageError>) + Send>,
    ) -> Result<Log, StorageError> {
        let mut replay = self.replay.take().map_or_else(|| self.replay_segments(&mut drop), Ok)?;
        // A failed sync leaves its pages cached and clean, so no later sync would write them.
        if let Some((segment, end_offset, bytes)) = &replay.last_group {
            let path = self.storage.layout.get_log_file_path(*segment);
            let (file, offset) = (open_for_writing(&path)?, end_offset - bytes.len() as u64);
            file.write_all_at(bytes, offset).and_then(|()| file.sync_data()).with_path(&path)?;
        }
        let (storage, tracker) = (self.storage.clone(), std::mem::take(&mut replay.tracker));
        Ok(Log::start_threads(storage, tracker, move || self.open_next_segment(replay), on_synced)?)
    }

    /// Ends the replayed segments, and creates their successor.
    fn open_next_segment(&self, replay: Replay) -> io::Result<LogFileWriter> {
        if replay.summary.is_damaged {
            let mut damage = replay.damage;
            damage.next_segment = replay.next_segment;
            damage.limit_size();
            self.storage.manifest.stage_change(|manifest| manifest.log_damage = damage);
            if let Err(error) = self.storage.manifest.save_change(|_| {}) {
                tracing::warn!(%error, "cannot record the damage; the next start may rejoin again");
            }
        }
        // The successor comes first, so that a seal always proves its existence.
        let active = self.storage.allocator.create_segment(replay.next_segment, 0)?;
        for (segment, length) in replay.chain.open_segments {
            self.seal_segment(segment, length)?;
        }
        Ok(active)
    }

    fn replay_segments(&self, visit: &mut dyn FnMut(Record)) -> io::Result<Replay> {
        let layout = &self.storage.layout;
        let manifest = self.storage.manifest.get_manifest();
        let mut replay = Replay { tracker: Tracker::new(manifest.owner), ..Replay::default() };
        let snapshot_height = self.snapshot.as_ref().map_or(0, |own| own.manifest.height);
        let is_latest = manifest.get_snapshot_height() == snapshot_height;
        let offset = if is_latest { manifest.replay_offset } else { 0 };
        replay.start = Location { file: self.replay_segment, offset };
        let last_segment = layout.find_last_log_file(self.replay_segment)?;
        replay.next_segment = last_segment.map_or(self.replay_segment, |segment| segment + 1);
        let segments = self.replay_segment..replay.next_segment;
        let snapshot = self.snapshot.as_ref().map(|snapshot| &snapshot.manifest);
        read_log(layout, segments, snapshot, |segment, item| match item {
            LogItem::Damage(offsets, cause) => replay.report_damage(segment, offsets, &cause),
            LogItem::End { offset, is_sealed, unsynced_bytes } => {
                if offset > 0 {
                    replay.last_group = Some((segment, offset, unsynced_bytes));
                }
                replay.end_segment(segment, offset, is_sealed)
            }
            LogItem::Record { offset, record } => {
                let location = Location { file: segment, offset };
                self.storage
                    .history
                    .publish_heights(replay.tracker.track_record(&record, location));
                if matches!(*record, Record::RejoinState { is_rejoining: true }) {
                    replay.rejoin_segment = Some(segment);
                }
                replay.summary.record_count += 1;
                visit(*record);
            }
        })?;
        if replay.chain.lacks_last_segment() && (last_segment.is_some() || self.snapshot.is_some())
        {
            replay.report_damage(replay.next_segment, 0..u64::MAX, "the last segment is missing");
            // The gap keeps the evidence, in case of a crash before the replica has acted on it.
            replay.next_segment += 1;
        }
        let latest_height = manifest.snapshots.last().map(|own| own.height);
        replay.damage.lost_snapshot_height = latest_height.filter(|_| self.is_snapshot_lost);
        let is_known = replay.rejoin_segment >= Some(manifest.log_damage.next_segment)
            && manifest.log_damage.covers_damage(&replay.damage);
        replay.summary.is_damaged = !(replay.damage.is_empty() || is_known);
        Ok(replay)
    }

    /// Drops the torn tail of `segment` and ends it.
    fn seal_segment(&self, segment: LogFileId, length: u64) -> io::Result<()> {
        let layout = &self.storage.layout;
        let path = layout.get_log_file_path(segment);
        let file = open_for_writing(&path)?;
        file.set_len(length).and_then(|()| file.sync_all()).with_path(&path)?;
        let mut group = FrameGroup::new(layout.get_marker(segment), length);
        group.synced_offset = length;
        group.push_frame(FrameKind::Seal, Bytes::new())?;
        group.write_frames(&file).and_then(|()| file.sync_all()).with_path(&path)?;
        sync_parent(&path)
    }
}

impl Replay {
    fn end_segment(&mut self, segment: LogFileId, end_offset: u64, is_sealed: bool) {
        for (truncated, length) in self.chain.add_segment(segment, end_offset, is_sealed) {
            self.report_damage(truncated, length..u64::MAX, "the end of the segment is invalid");
        }
    }

    fn report_damage(&mut self, segment: LogFileId, offsets: Range<u64>, cause: &str) {
        // Nothing needs the records that the snapshot covers.
        if (Location { file: segment, offset: offsets.end }) <= self.start {
            return;
        }
        tracing::error!(segment, "the log has lost synced records: {cause}");
        self.damage.add_range(segment, offsets);
    }
}
