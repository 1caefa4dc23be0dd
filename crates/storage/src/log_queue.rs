//! The way to the log thread, and what it reports of its work.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use parking_lot::Mutex;
use wulan_types::{Batch, Micros, Record, SnapshotManifest};

use crate::tracker::Checkpoint;

pub(crate) enum Command {
    Append(Vec<Record>),
    /// Writes a stale batch again, unless it has been executed meanwhile.
    Relocate(Arc<Batch>),
    /// Syncs all earlier records, then replies.
    Checkpoint(SnapshotManifest, Sender<Checkpoint>),
    Fail(io::Error),
    Stop,
}

#[derive(Default)]
pub(crate) struct LogQueue {
    /// `None` until the log starts.
    sender: Mutex<Option<Sender<Command>>>,
    queued_bytes: AtomicU64,
    sync_us: AtomicU64,
}

impl LogQueue {
    pub fn open_channel(&self) -> Receiver<Command> {
        let (sender, receiver) = mpsc::channel();
        *self.sender.lock() = Some(sender);
        receiver
    }

    pub fn send_command(&self, command: Command) -> io::Result<()> {
        if let Command::Append(records) = &command {
            self.queued_bytes.fetch_add(estimate_bytes(records), Relaxed);
        }
        let sent = self.sender.lock().as_ref().and_then(|sender| sender.send(command).ok());
        sent.ok_or_else(|| io::Error::other("the log is not running"))
    }

    /// Notes that the log thread has taken the records of an [`Command::Append`].
    pub fn release_records(&self, records: &[Record]) {
        self.queued_bytes.fetch_sub(estimate_bytes(records), Relaxed);
    }

    pub fn get_queued_bytes(&self) -> u64 {
        self.queued_bytes.load(Relaxed)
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
        Record::Certificate(_)
        | Record::RejoinState { .. }
        | Record::Version1Tip(_)
        | Record::Upgrade(..) => 0,
    };
    records.iter().map(|record| (size_of::<Record>() + estimate_record(record)) as u64).sum()
}
