//! Opening a data directory: choosing the snapshot, replaying the log after it, closing its tail.

use std::fs::TryLockError;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::{io, thread};

use bytes::Bytes;
use rangemap::RangeInclusiveSet;
use wulan_types::{Digest, Record, ReplicaId, SnapshotCertificate};

use crate::error::PathContext;
use crate::files::{
    evict_file_pages, is_space_error, open_for_writing, restrict_permissions, sync_parent,
    sync_path,
};
use crate::frame::{FrameGroup, FrameKind};
use crate::layout::{FileId, Location, SegmentId, get_bucket, get_bucket_heights};
use crate::log_damage::LogDamage;
use crate::log_reader::{LogItem, read_log};
use crate::manifest::ManifestFile;
use crate::segment_chain::SegmentChain;
use crate::segment_writer::SegmentWriter;
use crate::start_space::log_pruning_error;
use crate::tracker::{LogPosition, Tracker};
use crate::{Log, Storage, StorageConfig, StorageError};

/// Bound the memory of the blocks that wait for the key index. A block takes one token of the
/// indexer's queue, and another for each `TOKEN_BYTES` of its entries.
const INDEX_TOKEN_COUNT: usize = 64;
const TOKEN_BYTES: usize = 512 << 10;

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
    replay_segment: SegmentId,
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
    last_group: Option<(SegmentId, u64, Vec<u8>)>,
    next_segment: SegmentId,
    /// Where the records begin that recovery needs.
    start: LogPosition,
    damage: LogDamage,
    /// The latest segment in which a rejoin was under way.
    rejoin_segment: Option<SegmentId>,
}

impl Recovery {
    /// Locks and opens `data_directory`, which exists and may be empty, for the member `owner`.
    pub fn open_directory(
        data_directory: &Path,
        cluster_id: Digest,
        owner: ReplicaId,
        mut config: StorageConfig,
    ) -> Result<Self, StorageError> {
        config.validate_values()?;
        config.archive_directory = config.archive_directory.map(std::path::absolute).transpose()?;
        let root = data_directory.canonicalize().with_path(data_directory)?;
        let lock_file = open_for_writing(&root.join("lock"))?;
        lock_file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StorageError::Locked(root.clone()),
            TryLockError::Error(error) => error.into(),
        })?;
        let manifest_file = ManifestFile::open(&root, cluster_id, owner, &config)?;
        let manifest = manifest_file.get_manifest();
        // A process crash may have come between the manifest's rename and its sync.
        sync_path(&root)?;
        config.archive_directory.iter().chain([&root]).for_each(|path| restrict_permissions(path));
        let storage = Arc::new(Storage::new(root, config, manifest_file, lock_file)?);
        storage.pruner.delete_pruned_segments(manifest.first_segment)?;
        let snapshot = storage.snapshots.select_snapshot()?;
        let replay_segment = manifest.get_replay_segment();
        let last_segment = storage.layout.find_last_segment(replay_segment)?;
        storage.usage.set_active_segment(last_segment.unwrap_or(replay_segment));
        storage.usage.measure_live_bytes(replay_segment)?;
        storage.free_start_space().unwrap_or_else(log_pruning_error);
        Ok(Self {
            replay_segment: snapshot
                .as_ref()
                .map_or(replay_segment, |snapshot| snapshot.replay_segment),
            is_snapshot_lost: snapshot.is_none() && !manifest.snapshots.is_empty(),
            snapshot: snapshot.map(|snapshot| snapshot.certificate),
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
    /// since this call, or the error that stopped the log. While [`Storage::awaits_pruning`], the
    /// records wait in memory.
    pub fn start_log(
        mut self,
        on_synced: Box<dyn Fn(Result<u64, StorageError>) + Send>,
    ) -> Result<Log, StorageError> {
        let mut replay = self.replay.take().map_or_else(|| self.replay_segments(&mut drop), Ok)?;
        // A failed sync leaves its pages cached and clean, so no later sync would write them.
        if let Some((segment, end_offset, bytes)) = &replay.last_group {
            let path = self.storage.layout.get_segment_path(*segment);
            let (file, offset) = (open_for_writing(&path)?, end_offset - bytes.len() as u64);
            file.write_all_at(bytes, offset).and_then(|()| file.sync_data()).with_path(&path)?;
        }
        let (storage, tracker) = (self.storage.clone(), std::mem::take(&mut replay.tracker));
        Ok(Log::start_threads(storage, tracker, move || self.open_next_segment(replay), on_synced)?)
    }

    /// Ends the replayed segments, and creates their successor.
    fn open_next_segment(&self, replay: Replay) -> io::Result<SegmentWriter> {
        self.adopt_missing_blocks()?;
        if replay.summary.is_damaged {
            let mut damage = replay.damage;
            damage.next_segment = replay.next_segment;
            self.storage.manifest.stage_change(|manifest| manifest.log_damage = damage);
            if let Err(error) = self.storage.manifest.save_change(|_| Ok(()), |_| Ok(())) {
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
        let mut replay = Replay::default();
        let manifest = self.storage.manifest.get_manifest();
        let is_latest =
            manifest.snapshots.last().map(|own| &own.certificate) == self.snapshot.as_ref();
        replay.start = (self.replay_segment, if is_latest { manifest.replay_offset } else { 0 });
        let last_segment = layout.find_last_segment(self.replay_segment)?;
        replay.next_segment = last_segment.map_or(self.replay_segment, |segment| segment + 1);
        let segments = self.replay_segment..replay.next_segment;
        let snapshot = self.snapshot.as_ref().map(|snapshot| &snapshot.manifest);
        thread::scope(|scope| {
            let (index_sender, index_receiver) = sync_channel(INDEX_TOKEN_COUNT);
            let indexer =
                scope.spawn(move || index_receiver.iter().try_for_each(|()| self.index_blocks()));
            read_log(layout, segments, snapshot, |segment, item| match item {
                LogItem::Damage(offsets, cause) => replay.report_damage(segment, offsets, &cause),
                LogItem::End { offset, is_sealed, unsynced_bytes } => {
                    if offset > 0 {
                        replay.last_group = Some((segment, offset, unsynced_bytes));
                    }
                    replay.end_segment(segment, offset, is_sealed)
                }
                LogItem::Record { offset, record } => {
                    let location = Location { file: FileId::Segment(segment), offset };
                    if let Some(height) = replay.tracker.track_record(&record, segment, location) {
                        let entry_bytes = height
                            .stored
                            .as_ref()
                            .map_or(0, |(_, block)| block.estimate_entry_bytes());
                        self.storage.catalog.publish_heights([height]);
                        // If the indexer has stopped, its join returns the error.
                        _ = (0..=entry_bytes / TOKEN_BYTES).try_for_each(|_| index_sender.send(()));
                    }
                    if matches!(*record, Record::RejoinState { is_rejoining: true }) {
                        replay.rejoin_segment = Some(segment);
                    }
                    replay.summary.record_count += 1;
                    visit(*record);
                }
            })?;
            drop(index_sender);
            indexer.join().expect("the indexer panicked")
        })?;
        if replay.chain.lacks_last_segment() && (last_segment.is_some() || self.snapshot.is_some())
        {
            replay.report_damage(replay.next_segment, 0..u64::MAX, "the last segment is missing");
            // The gap keeps the evidence, in case of a crash before the replica has acted on it.
            replay.next_segment += 1;
        }
        let latest_height = manifest.snapshots.last().map(|own| own.certificate.manifest.height);
        replay.damage.lost_snapshot_height = latest_height.filter(|_| self.is_snapshot_lost);
        let is_known = replay.rejoin_segment >= Some(manifest.log_damage.next_segment)
            && manifest.log_damage.covers_damage(&replay.damage);
        replay.summary.is_damaged = !(replay.damage.is_empty() || is_known);
        Ok(replay)
    }

    /// Finds the blocks that were filled after the manifest was saved, or that a read error hid.
    fn adopt_missing_blocks(&self) -> io::Result<()> {
        let Storage { layout, history, snapshots, .. } = &*self.storage;
        let gaps = history.get_coverage().missing.into_iter();
        let buckets = gaps.map(|gap| get_bucket(*gap.start())..=get_bucket(*gap.end()));
        for run in RangeInclusiveSet::from_iter(buckets) {
            for bucket in layout.list_bucket_files(run, "heights")? {
                // The cached pages may be those of a failed sync.
                evict_file_pages(&layout.get_file_path(FileId::Fill(bucket)));
                get_bucket_heights(bucket).for_each(|height| _ = history.adopt_block(height));
                self.index_blocks()?;
            }
        }
        snapshots.sync_history()
    }

    fn index_blocks(&self) -> io::Result<()> {
        let result = self.storage.key_index.index_new_blocks();
        // What has no space stays in memory, and the index thread writes it after the pruning.
        if self.storage.awaits_pruning() {
            return result
                .or_else(|error| if is_space_error(&error) { Ok(()) } else { Err(error) });
        }
        result?;
        while self.storage.key_index.build_next_key_file()? {}
        Ok(())
    }

    /// Drops the torn tail of `segment` and ends it.
    fn seal_segment(&self, segment: SegmentId, length: u64) -> io::Result<()> {
        let layout = &self.storage.layout;
        let path = layout.get_segment_path(segment);
        let file = open_for_writing(&path)?;
        file.set_len(length).and_then(|()| file.sync_all()).with_path(&path)?;
        let mut group = FrameGroup::new(layout.get_marker(FileId::Segment(segment)), length);
        group.synced_offset = length;
        group.push_frame(FrameKind::Seal, Bytes::new())?;
        group.write_frames(&file).and_then(|()| file.sync_all()).with_path(&path)?;
        sync_parent(&path)
    }
}

impl Replay {
    fn end_segment(&mut self, segment: SegmentId, end_offset: u64, is_sealed: bool) {
        for (truncated, length) in self.chain.add_segment(segment, end_offset, is_sealed) {
            self.report_damage(truncated, length..u64::MAX, "the end of the segment is invalid");
        }
    }

    fn report_damage(&mut self, segment: SegmentId, offsets: Range<u64>, cause: &str) {
        // The scrub repairs the history before the snapshot.
        if (segment, offsets.end) <= self.start {
            return;
        }
        tracing::error!(segment, "the log has lost synced records: {cause}");
        self.damage.add_range(segment, offsets);
    }
}
