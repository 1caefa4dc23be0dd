//! The simulator's driver: the caller runs each step, and nothing waits for a thread or a clock.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use wulan_types::{Height, Micros, Record, SnapshotCertificate};

use super::marker::MarkerFile;
use super::queue::{Command, create_stopped_error};
use super::workers::{run_allocator_step, run_marker_step};
use super::writer::{LogObserver, LogOpener, LogWriter};
use crate::Storage;
use crate::snapshots::ChunkStore;

#[derive(Default)]
struct SyncedCount(u64);

impl LogObserver for SyncedCount {
    fn on_synced(&mut self, record_count: u64) {
        self.0 = record_count;
    }
}

enum State {
    /// With the records that were appended meanwhile.
    AwaitingSpace(LogOpener, Vec<Record>),
    Running(Box<LogWriter>, SyncedCount),
    /// With the cause.
    Stopped(String),
}

impl State {
    /// Returns the count of durable records.
    fn run_writer(
        &mut self,
        step: impl FnOnce(&mut LogWriter, &mut SyncedCount) -> io::Result<()>,
    ) -> io::Result<u64> {
        let result = match self {
            Self::AwaitingSpace(..) => return Err(create_stopped_error()),
            Self::Running(writer, count) => step(writer, count).map(|()| count.0),
            Self::Stopped(cause) => Err(io::Error::other(cause.clone())),
        };
        result.inspect_err(|error| *self = Self::Stopped(error.to_string()))
    }

    fn handle_command(&mut self, command: Command) -> io::Result<()> {
        match (self, command) {
            (Self::AwaitingSpace(_, queued), Command::Append(records)) => queued.extend(records),
            (state, command) => {
                _ = state.run_writer(|own, count| own.handle_command(command, count))?
            }
        }
        Ok(())
    }

    fn open_writer(&mut self) -> io::Result<()> {
        match std::mem::replace(self, Self::Stopped(String::new())) {
            Self::AwaitingSpace(open_writer, queued) => {
                let writer =
                    open_writer().inspect_err(|error| *self = Self::Stopped(error.to_string()))?;
                *self = Self::Running(writer.into(), SyncedCount::default());
                self.handle_command(Command::Append(queued))?;
            }
            state => *self = state,
        }
        Ok(())
    }
}

/// The write-ahead log and the background work of a [`Storage`]. Dropping it is a crash.
pub struct SteppedLog {
    storage: Arc<Storage>,
    state: Arc<Mutex<State>>,
    marker: Option<MarkerFile>,
}

impl SteppedLog {
    pub(super) fn new(
        storage: Arc<Storage>,
        opener: LogOpener,
        marker: Option<MarkerFile>,
    ) -> io::Result<Self> {
        let state = Arc::new(Mutex::new(State::AwaitingSpace(opener, Vec::new())));
        let weak_state = Arc::downgrade(&state);
        storage.log_queue.set_sink(move |command| {
            weak_state.upgrade().ok_or_else(create_stopped_error)?.lock().handle_command(command)
        });
        if !storage.awaits_space() {
            state.lock().open_writer()?;
        }
        Ok(Self { storage, state, marker })
    }

    /// Returns whether records can be written. Until then they wait in memory.
    pub fn is_running(&self) -> bool {
        matches!(*self.state.lock(), State::Running(..))
    }

    /// Returns the error that has stopped the log. The replica must then stop too.
    pub fn check_failure(&self) -> io::Result<()> {
        match &*self.state.lock() {
            State::Stopped(cause) => Err(io::Error::other(cause.clone())),
            _ => Ok(()),
        }
    }

    /// Adds `records` to the unwritten group.
    pub fn append(&self, records: Vec<Record>) -> io::Result<()> {
        self.storage.log_queue.send_command(Command::Append(records))
    }

    /// Writes the appended records. Reads see a certified block only after this or a sync.
    pub fn write_records(&self) -> io::Result<()> {
        self.state.lock().run_writer(LogWriter::write_group).map(drop)
    }

    /// Makes all appended records durable, and returns their count.
    pub fn sync_records(&self) -> io::Result<u64> {
        self.state.lock().run_writer(LogWriter::sync_group)
    }

    /// Reads the certificate of the current snapshot, if that is above `height`.
    pub fn read_snapshot_above(&self, height: Height) -> Option<SnapshotCertificate> {
        let current = self.storage.manifest.get_manifest().snapshots.pop()?;
        let read_certificate =
            || ChunkStore::new(self.storage.layout.clone()).read_certificate(&current);
        (current.height > height).then(read_certificate)?.ok()
    }

    /// Does what the node's timers and worker threads do once. `now` and the result are those of
    /// [`Storage::run_background_step`]; [`Self::check_failure`] tells whether an error is fatal.
    pub fn run_background_step(&mut self, now: Micros) -> io::Result<bool> {
        let results = [
            run_allocator_step(&self.storage),
            self.storage.run_background_step(now),
            self.marker.as_mut().map_or(Ok(false), |marker| run_marker_step(&self.storage, marker)),
        ];
        if !self.storage.awaits_space() {
            let mut state = self.state.lock();
            state.open_writer()?;
            state.run_writer(|writer, count| {
                let is_idle = writer.needs_sync_point && writer.sync_urgency.is_none();
                if is_idle { writer.write_sync_point(count) } else { Ok(()) }
            })?;
        }
        results.into_iter().try_fold(false, |has_work, result| Ok(has_work | result?))
    }
}
