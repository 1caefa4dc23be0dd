//! The commands for the log's writer, and what it reports of its work.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::Sender;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use wulan_types::{Batch, Height, Micros, Record, SnapshotManifest};

use super::marker::LogProgress;
use super::tracker::Checkpoint;

pub(crate) enum Command {
    Append(Vec<Record>),
    /// Writes a stale batch again, unless it has been executed meanwhile.
    Relocate(Arc<Batch>),
    /// Syncs all earlier records, then replies.
    Checkpoint(SnapshotManifest, Sender<Checkpoint>),
    /// Writes the certificates that wait for a sync, since a reader needs their blocks.
    Publish,
    /// Wakes the log thread, since a concurrent sync has ended.
    Wake,
    Fail(io::Error),
    /// Syncs all earlier records, and is the last command.
    Stop,
}

type CommandSink = Box<dyn Fn(Command) -> io::Result<()> + Send + Sync>;

pub(super) fn create_stopped_error() -> io::Error {
    io::Error::other("the log is not running")
}

/// The heights of the highest certificates.
#[derive(Default)]
struct Progress {
    appended_height: Height,
    published_height: Height,
    is_running: bool,
    is_stopped: bool,
}

#[derive(Default)]
pub(crate) struct LogQueue {
    progress: Mutex<Progress>,
    progress_changed: Condvar,
    /// The driver sets it when the log starts.
    sink: OnceLock<CommandSink>,
    pub(super) synced_progress: Mutex<LogProgress>,
    queued_bytes: AtomicU64,
    sync_us: AtomicU64,
}

impl LogQueue {
    pub fn set_sink(&self, sink: impl Fn(Command) -> io::Result<()> + Send + Sync + 'static) {
        self.sink.get_or_init(|| Box::new(sink));
    }

    pub fn send_command(&self, command: Command) -> io::Result<()> {
        if let Command::Append(records) = &command {
            self.queued_bytes.fetch_add(estimate_bytes(records), Relaxed);
        }
        self.sink.get().ok_or_else(create_stopped_error)?(command)
    }

    /// Notes that the writer has taken the records of an [`Command::Append`].
    pub fn release_records(&self, records: &[Record]) {
        self.queued_bytes.fetch_sub(estimate_bytes(records), Relaxed);
    }

    pub fn get_queued_bytes(&self) -> u64 {
        if self.progress.lock().is_stopped { 0 } else { self.queued_bytes.load(Relaxed) }
    }

    pub fn record_appended(&self, height: Height) {
        let mut progress = self.progress.lock();
        progress.appended_height = progress.appended_height.max(height);
    }

    pub fn record_published(&self, height: Height) {
        let mut progress = self.progress.lock();
        progress.published_height = progress.published_height.max(height);
        self.progress_changed.notify_all();
    }

    pub fn set_running(&self, is_running: bool) {
        let mut progress = self.progress.lock();
        (progress.is_running, progress.is_stopped) = (is_running, !is_running);
        self.progress_changed.notify_all();
    }

    /// Waits until a running log has published the certificates up to `height` that are queued now.
    pub fn wait_for_height(&self, height: Height) {
        let mut progress = self.progress.lock();
        let height = height.min(progress.appended_height);
        if progress.published_height < height && progress.is_running {
            self.send_command(Command::Publish).ok();
        }
        self.progress_changed
            .wait_while(&mut progress, |own| own.published_height < height && own.is_running);
    }

    pub fn record_sync_duration(&self, duration: Duration) {
        let (sample, average) = (duration.as_micros() as u64, self.get_sync_us());
        self.sync_us.store(if average == 0 { sample } else { (7 * average + sample) / 8 }, Relaxed);
    }

    pub fn get_sync_us(&self) -> Micros {
        self.sync_us.load(Relaxed)
    }
}

fn estimate_bytes(records: &[Record]) -> u64 {
    let estimate_record = |record: &Record| match record {
        Record::Batch(batch) => batch.get_bytes().len(),
        Record::Block(block) => block.estimate_entry_bytes(),
        Record::Consensus { payload, .. } => payload.len(),
        Record::Certificate(_) | Record::RejoinState { .. } => 0,
    };
    records.iter().map(|record| (size_of::<Record>() + estimate_record(record)) as u64).sum()
}
