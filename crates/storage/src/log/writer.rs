//! The log thread: group commit and rollover. It does no other disk work.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bytes::Bytes;
use wulan_types::{Batch, Record, SnapshotManifest};

use super::file_writer::LogFileWriter;
use super::queue::Command;
use super::records::encode_record;
use super::tracker::{Checkpoint, Tracker};
use crate::background::{Workers, wait_for_space};
use crate::frame::FrameKind;
use crate::history::CertifiedHeight;
use crate::layout::Location;
use crate::{Storage, StorageError};

/// Bounds the time for which a backlog delays the first acknowledgement.
const MAX_GROUP_BYTES: u64 = 8 * 1024 * 1024;
/// How long a certificate waits for another record's sync.
const LAZY_SYNC_DELAY: Duration = Duration::from_millis(5);
/// How long a sync waits for another record to report it, before a `SyncPoint` frame does.
const SYNC_POINT_DELAY: Duration = Duration::from_millis(50);

pub(crate) type SyncCallback = Box<dyn Fn(Result<u64, StorageError>) + Send>;

/// The running write-ahead log. Dropping it is the same as [`Log::shut_down`].
pub struct Log {
    storage: Arc<Storage>,
    /// It returns the workers, which outlast a failure of the log.
    thread: Option<JoinHandle<Workers>>,
    /// Dropping it ends the wait of a start without space.
    stop_sender: Option<Sender<()>>,
}

impl Log {
    /// If the start awaits space, the log thread waits for it before it calls `open_segment`.
    pub(crate) fn start_threads(
        storage: Arc<Storage>,
        tracker: Tracker,
        open_segment: impl FnOnce() -> io::Result<LogFileWriter> + Send + 'static,
        on_synced: SyncCallback,
    ) -> io::Result<Self> {
        let (receiver, (stop_sender, stop_signal)) = (storage.log_queue.open_channel(), channel());
        let workers = Workers::start_threads(&storage)?;
        let get_active: Box<dyn FnOnce(&Storage) -> _ + Send> = if storage.awaits_space() {
            Box::new(move |storage| wait_for_space(storage, &stop_signal).then(open_segment))
        } else {
            let active = open_segment()?;
            storage.log_queue.set_running(true);
            Box::new(|_| Some(Ok(active)))
        };
        let shared_storage = storage.clone();
        let run_thread = move || {
            let report_error = |error: io::Error| {
                storage.log_queue.set_running(false);
                on_synced(Err(error.into()))
            };
            let Some(Ok(active)) = get_active(&storage).map(|own| own.map_err(report_error)) else {
                return workers;
            };
            storage.allocator.set_active_file(active.segment);
            storage.log_queue.set_running(true);
            let writer = LogWriter {
                storage,
                allocator_thread: workers.allocator.get_thread(),
                tracker,
                active,
                on_synced,
                certified_heights: Vec::new(),
                written_count: 0,
                synced_count: 0,
                sync_deadline: None,
                needs_sync_point: false,
                is_spare_requested: false,
            };
            writer.run_thread(receiver);
            workers
        };
        let thread = thread::Builder::new().name("wulan-log".into()).spawn(run_thread)?;
        Ok(Self { storage: shared_storage, thread: Some(thread), stop_sender: Some(stop_sender) })
    }

    /// Queues `records` without blocking. After a failure, which `on_synced` has reported, it drops them.
    pub fn append(&self, records: Vec<Record>) {
        for record in &records {
            if let Record::Certificate(certificate) = record {
                self.storage.log_queue.record_appended(certificate.header.height);
            }
        }
        self.storage.log_queue.send_command(Command::Append(records)).ok();
    }

    /// Syncs all appended records and stops the threads.
    pub fn shut_down(self) {}
}

impl Drop for Log {
    fn drop(&mut self) {
        self.stop_sender = None;
        self.storage.log_queue.send_command(Command::Stop).ok();
        if let Some(Err(_)) = self.thread.take().map(JoinHandle::join) {
            tracing::error!("the log thread panicked");
        }
    }
}

struct LogWriter {
    storage: Arc<Storage>,
    allocator_thread: thread::Thread,
    tracker: Tracker,
    active: LogFileWriter,
    on_synced: SyncCallback,
    /// Certificates in the unwritten group.
    certified_heights: Vec<CertifiedHeight>,
    written_count: u64,
    synced_count: u64,
    sync_deadline: Option<Instant>,
    needs_sync_point: bool,
    is_spare_requested: bool,
}

impl LogWriter {
    fn run_thread(mut self, commands: Receiver<Command>) {
        let result = self.process_commands(&commands);
        // Dropping the receiver releases the callers that wait for a reply.
        drop(commands);
        self.storage.log_queue.set_running(false);
        if let Err(error) = result {
            (self.on_synced)(Err(error.into()));
        }
    }

    fn process_commands(&mut self, commands: &Receiver<Command>) -> io::Result<()> {
        self.repeat_rejoin_state()?;
        loop {
            let sync_point_deadline =
                self.needs_sync_point.then(|| Instant::now() + SYNC_POINT_DELAY);
            let mut next_command = match self.sync_deadline.or(sync_point_deadline) {
                Some(deadline) => {
                    commands.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok()
                }
                None => commands.recv().ok(),
            };
            if next_command.is_none() && self.sync_deadline.is_none() {
                self.push_sync_point()?;
            }
            while let Some(command) = next_command {
                match command {
                    Command::Append(records) => self.append_records(records)?,
                    Command::Relocate(batch) => self.relocate_batch(batch)?,
                    Command::Checkpoint(snapshot, reply) => {
                        drop(reply.send(self.create_checkpoint(&snapshot)?))
                    }
                    Command::Fail(error) => return Err(error),
                    Command::Stop => return self.finish_log(),
                }
                next_command = commands.try_recv().ok();
            }
            self.commit_group()?;
        }
    }

    fn append_records(&mut self, records: Vec<Record>) -> io::Result<()> {
        for record in &records {
            let is_lazy = matches!(record, Record::Certificate(_));
            self.push_record(record)?;
            self.written_count += 1;
            self.schedule_sync(if is_lazy { LAZY_SYNC_DELAY } else { Duration::ZERO });
            let group = &self.active.group;
            let limit = MAX_GROUP_BYTES.min(self.storage.config.log_file_bytes);
            if group.end_offset - group.start_offset >= limit {
                self.sync_group()?;
            }
        }
        self.storage.log_queue.release_records(&records);
        Ok(())
    }

    fn relocate_batch(&mut self, batch: Arc<Batch>) -> io::Result<()> {
        if self.tracker.holds_batch(&batch.id) {
            self.push_record(&Record::Batch(batch))?;
        }
        Ok(())
    }

    /// Every segment starts with the latest `RejoinState`, so that none has to be kept for it.
    fn repeat_rejoin_state(&mut self) -> io::Result<()> {
        let is_rejoining = self.tracker.is_rejoining;
        is_rejoining
            .map_or(Ok(()), |is_rejoining| self.push_record(&Record::RejoinState { is_rejoining }))
    }

    fn push_record(&mut self, record: &Record) -> io::Result<()> {
        let (kind, payload) = encode_record(record);
        let segment = self.active.segment;
        let offset = self.active.group.push_frame(kind, payload)?;
        let location = Location { file: segment, offset };
        self.certified_heights.extend(self.tracker.track_record(record, location));
        Ok(())
    }

    fn push_sync_point(&mut self) -> io::Result<()> {
        self.needs_sync_point = false;
        self.active.group.push_frame(FrameKind::SyncPoint, Bytes::new()).map(drop)
    }

    fn schedule_sync(&mut self, delay: Duration) {
        let deadline = Instant::now() + delay;
        self.sync_deadline =
            Some(self.sync_deadline.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    /// Writes the group unless its sync can wait, and syncs it if a record or a seal needs that.
    fn commit_group(&mut self) -> io::Result<()> {
        let successor = self.take_successor()?;
        if successor.is_some() {
            self.active.group.push_frame(FrameKind::Seal, Bytes::new())?;
            self.schedule_sync(Duration::ZERO);
        }
        let started_at = Instant::now();
        if self.sync_deadline.is_some_and(|deadline| deadline > started_at) {
            return Ok(());
        }
        self.active.write_group()?;
        if let Some(height) = self.certified_heights.iter().map(|own| own.height).max() {
            self.storage.history.publish_heights(self.certified_heights.drain(..));
            self.storage.log_queue.record_published(height);
        }
        if self.sync_deadline.take().is_some() {
            self.active.sync_data()?;
            self.needs_sync_point = true;
            self.storage.log_queue.record_sync_duration(started_at.elapsed());
            if self.synced_count < self.written_count {
                self.synced_count = self.written_count;
                (self.on_synced)(Ok(self.synced_count));
            }
        }
        if let Some(successor) = successor {
            self.storage.allocator.set_active_file(successor.segment);
            (self.active, self.is_spare_requested) = (successor, false);
            self.repeat_rejoin_state()?;
        }
        Ok(())
    }

    /// Returns the next segment if the active one is full. A late spare only lets it grow.
    fn take_successor(&mut self) -> io::Result<Option<LogFileWriter>> {
        let (length, limit) = (self.active.group.end_offset, self.storage.config.log_file_bytes);
        let allocator = &self.storage.allocator;
        if length >= limit / 2 && !self.is_spare_requested {
            self.is_spare_requested = true;
            allocator.request_spare(self.active.segment + 1);
            self.allocator_thread.unpark();
        }
        if length >= 2 * limit {
            allocator.prepare_spare()?;
        }
        Ok((length >= limit).then(|| allocator.take_spare()).flatten())
    }

    fn sync_group(&mut self) -> io::Result<()> {
        self.schedule_sync(Duration::ZERO);
        self.commit_group()
    }

    fn create_checkpoint(&mut self, snapshot: &SnapshotManifest) -> io::Result<Checkpoint> {
        // Damage before the replay position is ignored, so a durable `RejoinState` must follow it.
        let end_position =
            Location { file: self.active.segment, offset: self.active.group.end_offset };
        self.repeat_rejoin_state()?;
        self.sync_group()?;
        Ok(self.tracker.apply_snapshot(snapshot, end_position))
    }

    fn finish_log(&mut self) -> io::Result<()> {
        self.sync_group()?;
        self.push_sync_point()?;
        self.sync_group()
    }
}
