//! Opening a data directory: choosing the snapshot, replaying the log after it, closing its tail.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use wulan_types::{Digest, Record, ReplicaId, SnapshotCertificate};

use super::allocator::MIN_FILE_BYTES;
use super::file_chain::LogFileChain;
use super::file_writer::LogFileWriter;
use super::marker::{LogProgress, MarkerFile};
use super::reader::{LogItem, read_log};
use super::records::DecodedRecord;
use super::tracker::Tracker;
use super::writer::{LogOpener, LogWriter};
use super::{Log, SteppedLog};
use crate::error::PathContext;
use crate::file_system::{
    FileSystem, OpenMode, OsFileSystem, RetryingFileSystem, restrict_permissions,
};
use crate::frame::{FrameGroup, FrameKind};
use crate::history::is_transient_error;
use crate::layout::{Layout, Location, LogFileId};
use crate::log_damage::LogDamage;
use crate::manifest::ManifestFile;
use crate::{Storage, StorageConfig, StorageError};

/// What replay found.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ReplaySummary {
    /// Whether synced records were lost that neither the snapshot nor a logged rejoin covers, or the
    /// log is behind its marker. The valid records after a loss are still replayed.
    pub is_damaged: bool,
    pub record_count: u64,
}

/// An open data directory whose log does not run yet.
pub struct Recovery {
    storage: Arc<Storage>,
    retrying_file_system: Arc<RetryingFileSystem>,
    snapshot: Option<SnapshotCertificate>,
    replay_file: LogFileId,
    is_snapshot_lost: bool,
    marker: Option<MarkerFile>,
    replay: Option<Replay>,
}

/// The state at the end of the replayed files.
#[derive(Default)]
struct Replay {
    tracker: Tracker,
    summary: ReplaySummary,
    chain: LogFileChain,
    /// The file, the end offset and the bytes of the last group, whose sync may have failed.
    last_group: Option<(LogFileId, u64, Vec<u8>)>,
    next_file: LogFileId,
    /// Where the records begin that recovery needs.
    start: Location,
    damage: LogDamage,
    /// The latest file in which a rejoin was under way.
    rejoin_file: Option<LogFileId>,
    /// Whether the marker is the only evidence of lost records.
    is_only_behind_marker: bool,
}

impl Recovery {
    /// Locks and opens `data_directory`, which exists and may be empty, for the member `owner`.
    pub fn open_directory(
        data_directory: &Path,
        cluster_id: Digest,
        owner: ReplicaId,
        config: StorageConfig,
    ) -> Result<Self, StorageError> {
        let root = data_directory.canonicalize().with_path(data_directory)?;
        let (file_system, new_secret) = (Arc::new(OsFileSystem), Digest(rand::random()));
        Self::open_on_file_system(file_system, new_secret, &root, cluster_id, owner, config)
            .inspect(|_| restrict_permissions(&root))
    }

    /// Like [`Self::open_directory`], for an absolute path. An empty directory gets `new_secret`,
    /// which must be unpredictable.
    pub fn open_on_file_system(
        file_system: Arc<dyn FileSystem>,
        new_secret: Digest,
        data_directory: &Path,
        cluster_id: Digest,
        owner: ReplicaId,
        config: StorageConfig,
    ) -> Result<Self, StorageError> {
        config.validate_values()?;
        let root = data_directory.to_path_buf();
        let retrying_file_system = RetryingFileSystem::new(file_system);
        let file_system: Arc<dyn FileSystem> = retrying_file_system.clone();
        let lock_file = file_system.open_file(&root.join("lock"), OpenMode::Create)?;
        lock_file.acquire_lock().map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => StorageError::Locked(root.clone()),
            _ => error.into(),
        })?;
        let open_marker =
            |path| MarkerFile::open(file_system.clone(), path, &root, cluster_id, owner);
        let marker = config.marker_file.clone().map(open_marker).transpose()?;
        let manifest_file =
            ManifestFile::open(file_system.clone(), &root, cluster_id, owner, new_secret)?;
        let manifest = manifest_file.get_manifest();
        // A process crash may have come between the manifest's rename and its sync.
        file_system.sync_directory(&root)?;
        let layout = Layout { file_system, root, secret: manifest.secret };
        let storage = Arc::new(Storage::new(layout, config, manifest_file, lock_file)?);
        storage.allocator.recycle_files(manifest.first_log_file)?;
        let snapshot = storage.snapshots.select_snapshot()?;
        Ok(Self {
            replay_file: (snapshot.as_ref())
                .map_or(manifest.get_replay_file(), |(stored, _)| stored.replay_file),
            is_snapshot_lost: snapshot.is_none() && !manifest.snapshots.is_empty(),
            snapshot: snapshot.map(|(_, certificate)| certificate),
            storage,
            retrying_file_system,
            marker,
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
        Ok(self.replay.insert(self.replay_files(visit)?).summary)
    }

    /// Starts the log in a new file. `on_synced` receives the count of durable records appended
    /// since this call, or the error that stopped the log. While [`Storage::awaits_space`], the
    /// records wait in memory.
    pub fn start_log(
        self,
        on_synced: Box<dyn Fn(Result<u64, StorageError>) + Send>,
    ) -> Result<Log, StorageError> {
        let (storage, (opener, marker)) = (self.get_store(), self.finish_replay()?);
        Ok(Log::start_threads(storage, opener, marker, on_synced)?)
    }

    /// Like [`Self::start_log`], for a caller that runs each step of the work itself.
    pub fn open_log(self) -> Result<SteppedLog, StorageError> {
        let (storage, (opener, marker)) = (self.get_store(), self.finish_replay()?);
        Ok(SteppedLog::new(storage, opener, marker)?)
    }

    /// Makes the replayed records durable, which needs no free space.
    fn finish_replay(mut self) -> io::Result<(LogOpener, Option<MarkerFile>)> {
        let mut replay = self.replay.take().map_or_else(|| self.replay_files(&mut drop), Ok)?;
        // A failed sync leaves its pages cached and clean, so no later sync would write them.
        if let Some((file_id, end_offset, bytes)) = &replay.last_group {
            let path = self.storage.layout.get_log_file_path(*file_id);
            let file = self.storage.layout.file_system.open_file(&path, OpenMode::Write)?;
            file.write_all_at(bytes, end_offset - bytes.len() as u64)?;
            file.sync_data()?;
        }
        self.retrying_file_system.enable_retries();
        let (tracker, marker) = (std::mem::take(&mut replay.tracker), self.marker.take());
        let defers_rejoin = replay.is_only_behind_marker;
        let open_writer = move || {
            LogWriter::new(self.get_store(), tracker, self.open_next_file(replay)?, defers_rejoin)
        };
        Ok((Box::new(open_writer), marker))
    }

    /// Ends the replayed files, and creates their successor.
    fn open_next_file(&self, replay: Replay) -> io::Result<LogFileWriter> {
        if replay.summary.is_damaged {
            let mut damage = replay.damage;
            damage.next_file = replay.next_file;
            damage.limit_size();
            self.storage.manifest.stage_change(|manifest| manifest.log_damage = damage);
            if let Err(error) = self.storage.manifest.save_change(|_| {}) {
                tracing::warn!(%error, "cannot record the damage; the next start may rejoin again");
            }
        }
        // The successor comes first, so that a seal always proves its existence.
        let active = self.storage.allocator.create_file(replay.next_file, 0)?;
        for (file_id, length) in replay.chain.open_files {
            self.seal_file(file_id, length)?;
        }
        Ok(active)
    }

    fn replay_files(&self, visit: &mut dyn FnMut(Record)) -> io::Result<Replay> {
        let layout = &self.storage.layout;
        let manifest = self.storage.manifest.get_manifest();
        let mut replay = Replay { tracker: Tracker::new(manifest.owner), ..Replay::default() };
        let snapshot_height = self.snapshot.as_ref().map_or(0, |own| own.manifest.height);
        let is_latest = manifest.get_snapshot_height() == snapshot_height;
        let offset = if is_latest { manifest.replay_offset } else { 0 };
        replay.start = Location { file: self.replay_file, offset };
        let last_file = layout.find_last_log_file(self.replay_file)?;
        replay.next_file = last_file.map_or(self.replay_file, |file_id| file_id + 1);
        let file_ids = self.replay_file..replay.next_file;
        let snapshot = self.snapshot.as_ref().map(|snapshot| &snapshot.manifest);
        read_log(layout, file_ids, snapshot, |file_id, item| match item {
            LogItem::Damage(offsets, cause) => {
                self.storage.history.report_log_damage(file_id);
                replay.report_damage(file_id, offsets, &cause);
                Ok(())
            }
            LogItem::End { offset, is_sealed, unsynced_bytes } => {
                if offset > 0 {
                    replay.last_group = Some((file_id, offset, unsynced_bytes));
                }
                replay.end_file(file_id, offset, is_sealed);
                Ok(())
            }
            LogItem::Record { offset, header, decoded } => {
                let DecodedRecord { mut record, packed_entries } = *decoded;
                let location = Location { file: file_id, offset };
                let mut result = Ok(());
                if let (Record::Block(block), Some(packed)) = (&mut record, packed_entries) {
                    result = (packed
                        .unpack_entries(|| replay.tracker.load_operations(block, layout)))
                    .map(|entries| Arc::make_mut(block).entries = entries);
                }
                let certified = replay.tracker.track_record(&record, location, &header);
                self.storage.history.publish_heights(certified);
                if matches!(record, Record::RejoinState { is_rejoining: true }) {
                    replay.rejoin_file = Some(file_id);
                }
                match result {
                    Ok(()) => {
                        replay.summary.record_count += 1;
                        visit(record);
                    }
                    Err(error) if is_transient_error(&error) => return Err(error),
                    Err(error) => {
                        let offsets = offset..offset + header.get_frame_length() as u64;
                        replay.report_damage(file_id, offsets, &error.to_string());
                    }
                }
                Ok(())
            }
        })?;
        if replay.chain.lacks_last_file() && (last_file.is_some() || self.snapshot.is_some()) {
            replay.report_damage(replay.next_file, 0..u64::MAX, "the last log file is missing");
            // The gap keeps the evidence, in case of a crash before the replica has acted on it.
            replay.next_file += 1;
        }
        let latest_height = manifest.snapshots.last().map(|own| own.height);
        replay.damage.lost_snapshot_height = latest_height.filter(|_| self.is_snapshot_lost);
        let is_known = replay.rejoin_file >= Some(manifest.log_damage.next_file)
            && manifest.log_damage.covers_damage(&replay.damage);
        let progress = &mut replay.tracker.progress;
        progress.merge_progress(snapshot.map(LogProgress::from).unwrap_or_default());
        let is_old_copy =
            self.marker.as_ref().is_some_and(|marker| marker.detect_rollback(*progress));
        replay.is_only_behind_marker = is_old_copy && replay.damage.is_empty();
        replay.summary.is_damaged = is_old_copy || !(replay.damage.is_empty() || is_known);
        Ok(replay)
    }

    /// Drops the torn tail of `file_id` and ends it.
    fn seal_file(&self, file_id: LogFileId, length: u64) -> io::Result<()> {
        let layout = &self.storage.layout;
        let path = layout.get_log_file_path(file_id);
        let file = layout.file_system.open_file(&path, OpenMode::Write)?;
        file.set_length(length.max(MIN_FILE_BYTES)).and_then(|()| file.sync_data())?;
        let mut group = FrameGroup::new(layout.get_marker(file_id), length);
        group.synced_offset = length;
        group.push_frame(FrameKind::Seal, Bytes::new())?;
        group.write_frames(&*file).and_then(|()| file.sync_data())?;
        layout.file_system.sync_parent(&path)
    }
}

impl Replay {
    fn end_file(&mut self, file_id: LogFileId, end_offset: u64, is_sealed: bool) {
        for (truncated, length) in self.chain.add_file(file_id, end_offset, is_sealed) {
            self.report_damage(truncated, length..u64::MAX, "the end of the log file is invalid");
        }
    }

    fn report_damage(&mut self, file_id: LogFileId, offsets: Range<u64>, cause: &str) {
        // Nothing needs the records that the snapshot covers.
        if (Location { file: file_id, offset: offsets.end }) <= self.start {
            return;
        }
        tracing::error!(file_id, "the log has lost synced records: {cause}");
        self.damage.add_range(file_id, offsets);
    }
}
