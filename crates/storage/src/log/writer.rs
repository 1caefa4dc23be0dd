//! Group commit and rollover. Its driver decides when a group is written and synced.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use wulan_types::{Record, SnapshotManifest};

use super::file_writer::LogFileWriter;
use super::marker::LogProgress;
use super::queue::Command;
use super::records::encode_record;
use super::tracker::{Checkpoint, Tracker};
use crate::Storage;
use crate::file_system::File;
use crate::frame::FrameKind;
use crate::history::CertifiedHeight;
use crate::layout::Location;

/// Bounds the time for which a backlog delays the first acknowledgement.
const MAX_GROUP_BYTES: u64 = 8 * 1024 * 1024;

/// Creates the next log file. A driver calls it once the start no longer awaits space.
pub(super) type LogOpener = Box<dyn FnOnce() -> io::Result<LogWriter> + Send>;

/// What the writer tells its driver. A command may cause a write and a sync too.
pub(super) trait LogObserver {
    fn on_write_started(&mut self) {}
    fn on_sync_started(&mut self) {}
    /// Follows the writer's own sync, which covers the concurrent ones. It must wait for them, and fail if one has.
    fn on_sync_ended(&mut self) -> io::Result<()> {
        Ok(())
    }
    /// `record_count` records of this process are durable.
    fn on_synced(&mut self, record_count: u64);
    fn on_spare_requested(&mut self) {}
}

/// How soon the records since the last sync must be durable.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SyncUrgency {
    /// They are certificates, which may wait for another record's sync.
    Lazy,
    Immediate,
}

/// What a sync that starts now makes durable.
pub(super) struct SyncTarget {
    record_count: u64,
    end_location: Location,
    progress: LogProgress,
}

pub(super) struct LogWriter {
    storage: Arc<Storage>,
    tracker: Tracker,
    active: LogFileWriter,
    /// Certificates in the unwritten group.
    certified_heights: Vec<CertifiedHeight>,
    appended_count: u64,
    pub sync_urgency: Option<SyncUrgency>,
    /// Whether no frame reports the last sync yet.
    pub needs_sync_point: bool,
    is_spare_requested: bool,
    /// Whether only the marker has shown that the log is old, and the log has not advanced since.
    /// Until then the marker alone keeps the replica rejoining, so that its deletion ends that.
    defers_rejoin: bool,
    has_deferred_rejoin: bool,
}

impl LogWriter {
    pub fn new(
        storage: Arc<Storage>,
        tracker: Tracker,
        active: LogFileWriter,
        defers_rejoin: bool,
    ) -> io::Result<Self> {
        storage.allocator.set_active_file(active.file_id);
        storage.log_queue.set_running(true);
        let mut writer = Self {
            storage,
            tracker,
            active,
            certified_heights: Vec::new(),
            appended_count: 0,
            sync_urgency: None,
            needs_sync_point: false,
            is_spare_requested: false,
            defers_rejoin,
            has_deferred_rejoin: false,
        };
        writer.storage.history.set_synced_location(writer.get_end_location());
        writer.repeat_rejoin_state().map(|()| writer)
    }

    /// After an error of this or any other method, the writer must be dropped.
    pub fn handle_command(
        &mut self,
        command: Command,
        observer: &mut impl LogObserver,
    ) -> io::Result<()> {
        match command {
            Command::Append(records) => self.append_records(&records, observer),
            Command::Relocate(batch) if self.tracker.holds_batch(&batch.id) => {
                self.push_record(&Record::Batch(batch))
            }
            Command::Relocate(_) => Ok(()),
            Command::Checkpoint(snapshot, reply) => {
                self.create_checkpoint(&snapshot, observer).map(|own| drop(reply.send(own)))
            }
            Command::Publish if self.certified_heights.is_empty() => Ok(()),
            Command::Publish => self.write_group(observer),
            Command::Wake => Ok(()),
            Command::Fail(error) => Err(error),
            Command::Stop => {
                self.sync_group(observer)?;
                self.active.group.push_frame(FrameKind::SyncPoint, Bytes::new())?;
                self.sync_group(observer)
            }
        }
    }

    fn append_records(
        &mut self,
        records: &[Record],
        observer: &mut impl LogObserver,
    ) -> io::Result<()> {
        for record in records {
            match record {
                Record::RejoinState { is_rejoining: true } if self.defers_rejoin => {
                    self.has_deferred_rejoin = true;
                }
                Record::RejoinState { .. } => {
                    (self.defers_rejoin, self.has_deferred_rejoin) = (false, false);
                    self.push_record(record)?;
                }
                _ => {
                    self.write_deferred_rejoin(|progress| progress.add_record(record))?;
                    self.push_record(record)?;
                }
            }
            self.appended_count += 1;
            let is_lazy = matches!(record, Record::Certificate(_));
            let urgency = if is_lazy { SyncUrgency::Lazy } else { SyncUrgency::Immediate };
            self.sync_urgency = self.sync_urgency.max(Some(urgency));
            let group = &self.active.group;
            let limit = MAX_GROUP_BYTES.min(self.storage.config.log_file_bytes);
            if group.end_offset - group.start_offset >= limit {
                self.sync_group(observer)?;
            }
        }
        self.storage.log_queue.release_records(records);
        Ok(())
    }

    /// The record must precede all that makes the log look newer, as `advance_progress` may.
    fn write_deferred_rejoin(
        &mut self,
        advance_progress: impl FnOnce(&mut LogProgress),
    ) -> io::Result<()> {
        if !self.defers_rejoin {
            return Ok(());
        }
        let mut progress = self.tracker.progress;
        advance_progress(&mut progress);
        self.defers_rejoin = progress == self.tracker.progress;
        if !self.defers_rejoin && std::mem::take(&mut self.has_deferred_rejoin) {
            self.push_record(&Record::RejoinState { is_rejoining: true })?;
        }
        Ok(())
    }

    /// Every file starts with the latest `RejoinState`, so that none has to be kept for it.
    fn repeat_rejoin_state(&mut self) -> io::Result<()> {
        let is_rejoining = self.tracker.is_rejoining;
        is_rejoining
            .map_or(Ok(()), |is_rejoining| self.push_record(&Record::RejoinState { is_rejoining }))
    }

    fn push_record(&mut self, record: &Record) -> io::Result<()> {
        if let Record::Block(block) = record
            && let Some(record) = block.decision.get_record()
        {
            let version = record.decision.configuration.rules_version;
            self.storage.require_rules_version(version)?;
        }
        if matches!(record, Record::RejoinState { is_rejoining: true }) {
            self.storage.has_logged_rejoin.store(true, Relaxed);
        }
        let (kind, payload) = match record {
            Record::Block(block) if self.storage.manifest.permits_packed_blocks() => {
                (FrameKind::PackedBlock, self.tracker.pack_block(block).into())
            }
            _ => encode_record(record),
        };
        let location = self.get_end_location();
        let header = self.active.group.push_frame(kind, payload)?;
        self.certified_heights.extend(self.tracker.track_record(record, location, &header));
        Ok(())
    }

    fn get_end_location(&self) -> Location {
        Location { file: self.active.file_id, offset: self.active.group.end_offset }
    }

    /// Reports the last sync, so that recovery can tell damage to that group from a torn write.
    pub fn write_sync_point(&mut self, observer: &mut impl LogObserver) -> io::Result<()> {
        self.needs_sync_point = false;
        self.active.group.push_frame(FrameKind::SyncPoint, Bytes::new())?;
        self.write_group(observer)
    }

    /// Writes the appended records, and makes their certified blocks readable.
    pub fn write_group(&mut self, observer: &mut impl LogObserver) -> io::Result<()> {
        observer.on_write_started();
        self.active.write_group()?;
        if let Some(height) = self.certified_heights.iter().map(|own| own.height).max() {
            self.storage.history.publish_heights(self.certified_heights.drain(..));
            self.storage.log_queue.record_published(height);
        }
        Ok(())
    }

    /// Makes the appended records durable, and continues in the next file if this one is full.
    pub fn sync_group(&mut self, observer: &mut impl LogObserver) -> io::Result<()> {
        let successor = self.take_successor(observer)?;
        if successor.is_some() {
            self.active.group.push_frame(FrameKind::Seal, Bytes::new())?;
        }
        let target = self.write_for_sync(observer)?;
        observer.on_sync_started();
        self.active.sync_data()?;
        observer.on_sync_ended()?;
        self.report_sync(target, observer);
        if let Some(successor) = successor {
            self.storage.allocator.set_active_file(successor.file_id);
            (self.active, self.is_spare_requested) = (successor, false);
            self.repeat_rejoin_state()?;
        }
        Ok(())
    }

    fn write_for_sync(&mut self, observer: &mut impl LogObserver) -> io::Result<SyncTarget> {
        self.write_group(observer)?;
        self.sync_urgency = None;
        Ok(SyncTarget {
            record_count: self.appended_count,
            end_location: self.get_end_location(),
            progress: self.tracker.progress,
        })
    }

    fn report_sync(&mut self, target: SyncTarget, observer: &mut impl LogObserver) {
        self.needs_sync_point = true;
        observer.on_synced(target.record_count);
        self.storage.history.set_synced_location(target.end_location);
        *self.storage.log_queue.synced_progress.lock() = target.progress;
    }

    /// Only [`Self::sync_group`] continues in the next file.
    pub fn is_file_full(&self) -> bool {
        self.active.group.end_offset >= self.storage.config.log_file_bytes
    }

    /// Writes the appended records, and returns the file that the caller must sync.
    pub fn start_sync(
        &mut self,
        observer: &mut impl LogObserver,
    ) -> io::Result<(SyncTarget, Box<dyn File>)> {
        self.request_spare(observer);
        let file = self.active.open_for_sync()?;
        Ok((self.write_for_sync(observer)?, file))
    }

    /// Reports the success of a sync from [`Self::start_sync`], after that of all earlier ones.
    pub fn finish_sync(
        &mut self,
        target: SyncTarget,
        observer: &mut impl LogObserver,
    ) -> io::Result<()> {
        self.active.record_sync(target.end_location.offset)?;
        self.report_sync(target, observer);
        Ok(())
    }

    fn request_spare(&mut self, observer: &mut impl LogObserver) {
        let is_half_full = self.active.group.end_offset >= self.storage.config.log_file_bytes / 2;
        if is_half_full && !std::mem::replace(&mut self.is_spare_requested, true) {
            self.storage.allocator.request_spare(self.active.file_id + 1);
            observer.on_spare_requested();
        }
    }

    /// Returns the next file if the active one is full. A late spare only lets it grow.
    fn take_successor(
        &mut self,
        observer: &mut impl LogObserver,
    ) -> io::Result<Option<LogFileWriter>> {
        self.request_spare(observer);
        let allocator = &self.storage.allocator;
        if self.active.group.end_offset >= 2 * self.storage.config.log_file_bytes {
            allocator.prepare_spare()?;
        }
        Ok(self.is_file_full().then(|| allocator.take_spare()).flatten())
    }

    fn create_checkpoint(
        &mut self,
        snapshot: &SnapshotManifest,
        observer: &mut impl LogObserver,
    ) -> io::Result<Checkpoint> {
        self.write_deferred_rejoin(|progress| progress.merge_progress(snapshot.into()))?;
        // Damage before the replay position is ignored, so a durable `RejoinState` must follow it.
        let end_position = self.get_end_location();
        self.repeat_rejoin_state()?;
        self.sync_group(observer)?;
        Ok(self.tracker.apply_snapshot(snapshot, end_position))
    }
}
