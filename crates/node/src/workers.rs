//! Threads that take slow work from the core: jobs, large messages, and the record of blocks.

use std::fs::File;
use std::io::{self, Write};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, bounded, unbounded};
use wulan_replica::{ARCHIVE_READ_THREADS, DISK_READ_THREADS, Event, Job, PeerMessage, Roster};
use wulan_storage::Storage;
use wulan_types::{Block, Micros, Recipients, encode_into};

use crate::activity::Activity;
use crate::history::HistoryWriter;
use crate::inbox::Inbox;
use crate::peers::Peers;
use crate::process::{lower_thread_priority, spawn_thread, stop_after_failed_write, stop_process};

const SHORT_JOB_THREADS: usize = 3;
/// For peers' reads of pruned blocks, which must not delay the jobs that execution waits for.
const PRUNED_JOB_THREADS: usize = 2;
const CODING_JOB_THREADS: usize = 2;
/// On a busy machine, snapshots and reads then get a third of the core thread's share.
const BACKGROUND_NICENESS: i32 = 5;
/// A bulk message has a few megabytes at most.
const ENCODER_QUEUE_LENGTH: usize = 64;
const RECORDER_QUEUE_LENGTH: usize = 1_024;
/// A block takes one more slot of that queue for each multiple of this size.
const RECORDER_SLOT_BYTES: usize = 256 << 10;
const RECLAIM_INTERVAL: Duration = Duration::from_millis(100);

/// Runs the jobs of the orderer and of the executor. Each bounds how many it has outstanding.
#[derive(Clone)]
pub(crate) struct JobQueues {
    short_jobs: Sender<Job>,
    long_jobs: Sender<Job>,
    read_jobs: Sender<Job>,
    archive_jobs: Sender<Job>,
    pruned_jobs: Sender<Job>,
    coding_jobs: Sender<Job>,
}

impl JobQueues {
    pub fn start_threads(storage: &Arc<Storage>, inbox: &Arc<Inbox>) -> io::Result<Self> {
        let start_queue = |name, thread_count, niceness| {
            let (sender, receiver) = unbounded();
            for _ in 0..thread_count {
                let (receiver, storage, inbox) = (receiver.clone(), storage.clone(), inbox.clone());
                spawn_thread(name, move || {
                    lower_thread_priority(niceness);
                    run_jobs(&receiver, &storage, &inbox)
                })?;
            }
            io::Result::Ok(sender)
        };
        Ok(Self {
            short_jobs: start_queue("job", SHORT_JOB_THREADS, 0)?,
            long_jobs: start_queue("job-long", 1, BACKGROUND_NICENESS)?,
            read_jobs: start_queue("job-read", DISK_READ_THREADS, BACKGROUND_NICENESS)?,
            archive_jobs: start_queue("job-archive", ARCHIVE_READ_THREADS, BACKGROUND_NICENESS)?,
            pruned_jobs: start_queue("job-pruned", PRUNED_JOB_THREADS, BACKGROUND_NICENESS)?,
            coding_jobs: start_queue("job-coding", CODING_JOB_THREADS, 0)?,
        })
    }

    pub fn submit_job(&self, job: Job) {
        let queue = if job.is_long() {
            &self.long_jobs
        } else if job.uses_archive() {
            &self.archive_jobs
        } else if job.serves_pruned_blocks() {
            &self.pruned_jobs
        } else if job.is_for_terminal() {
            &self.read_jobs
        } else if job.get_coded_request_count().is_some() {
            &self.coding_jobs
        } else {
            &self.short_jobs
        };
        queue.send(job).expect("job threads outlive their queue");
    }
}

fn run_jobs(jobs: &Receiver<Job>, storage: &Storage, inbox: &Inbox) {
    for job in jobs {
        let (is_long, started_at) = (job.is_long(), Instant::now());
        let result = job.run_with_clock(storage, &|| started_at.elapsed().as_micros() as Micros);
        if is_long {
            tracing::debug!(duration_ms = started_at.elapsed().as_millis(), "ran a snapshot job");
        }
        match result.map(Event::JobFinished) {
            Ok(event) if event.is_for_executor() => inbox.executor.push_completion(event),
            Ok(event) => inbox.push_completions([event]),
            // The log may already be shut down, and the next start repeats the job.
            Err(_) if inbox.is_closed() => return,
            Err(error) => stop_after_failed_write("a write to the store failed", error),
        }
    }
}

/// Starts the thread that encodes and sends bulk messages.
pub(crate) fn start_encoder(
    peers: Peers,
) -> io::Result<Sender<(Arc<Roster>, Recipients, PeerMessage)>> {
    let (sender, receiver) = bounded::<(Arc<Roster>, _, _)>(ENCODER_QUEUE_LENGTH);
    spawn_thread("encode", move || {
        for (roster, recipients, message) in receiver {
            peers.network.send(vec![peers.encode_message(&roster, &recipients, &message)]);
        }
    })?;
    Ok(sender)
}

pub(crate) type SharedValue = Arc<dyn Send + Sync>;

/// Starts the thread that becomes the last owner of the values that it receives. Blocks and batches
/// expire seconds after their last use, so freeing one costs cache misses for each referenced transfer.
pub(crate) fn start_reclaimer() -> io::Result<Sender<SharedValue>> {
    let (sender, receiver) = unbounded::<SharedValue>();
    spawn_thread("reclaim", move || {
        let mut values = Vec::new();
        loop {
            match receiver.try_recv() {
                Ok(value) => values.push(value),
                Err(error) if error.is_disconnected() => return,
                // Polling spares the core thread a wake-up for each value.
                Err(_) => {
                    // A value that arrives twice would otherwise never have one owner.
                    values.sort_by_key(|value| Arc::as_ptr(value).addr());
                    values.dedup_by(|left, right| Arc::ptr_eq(left, right));
                    values.retain(|value| Arc::strong_count(value) > 1);
                    std::thread::sleep(RECLAIM_INTERVAL);
                }
            }
        }
    })?;
    Ok(sender)
}

/// Feeds certified blocks and finished traces to the metrics and their files.
pub(crate) struct Recorder {
    blocks: Sender<Option<(Arc<Block>, Micros)>>,
    thread: JoinHandle<()>,
}

impl Recorder {
    pub fn start_thread(
        activity: Arc<Activity>,
        mut history: Option<HistoryWriter>,
        mut trace_file: Option<File>,
    ) -> io::Result<Self> {
        let (blocks, receiver) = bounded::<Option<(Arc<Block>, Micros)>>(RECORDER_QUEUE_LENGTH);
        let thread = spawn_thread("recorder", move || {
            for (block, certified_at) in receiver.into_iter().flatten() {
                activity.record_block(&block, certified_at);
                if let Some(history) = &mut history
                    && let Err(error) = history.append_block(&block, certified_at)
                {
                    stop_process("a write to history_file failed", error);
                }
                let traces = activity.collect_traces();
                if let Some(file) = &mut trace_file {
                    let mut bytes = Vec::new();
                    traces.iter().for_each(|trace| encode_into(&mut bytes, trace));
                    if let Err(error) = file.write_all(&bytes) {
                        stop_process("a write to trace_file failed", error);
                    }
                }
            }
        })?;
        Ok(Self { blocks, thread })
    }

    /// Blocks while the queue is full, because a gap would invalidate the history file.
    pub fn record_block(&self, block: Arc<Block>, certified_at: Micros) {
        let padding = std::iter::repeat_n(None, block.estimate_entry_bytes() / RECORDER_SLOT_BYTES);
        for slot in [Some((block, certified_at))].into_iter().chain(padding) {
            self.blocks.send(slot).expect("the recorder outlives its queue");
        }
    }

    /// Returns once every queued block is written.
    pub fn shut_down(self) {
        drop(self.blocks);
        self.thread.join().expect("a panic ends the process");
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::create_header;
    use wulan_types::{Addresses, BankAction, Entry, Operation, Outcome, PublicKey, RequestId};

    use super::*;

    #[test]
    fn large_block_takes_several_slots_of_the_recorders_queue() {
        let addresses = Addresses { peer_address: "a".repeat(128_000), client_address: "".into() };
        let entry = Entry {
            id: RequestId::new(PublicKey::default(), 1),
            request_digest: Default::default(),
            operation: Operation::Bank(BankAction::SetAddresses(addresses).into()),
            outcome: Outcome::Settled,
        };
        let (cut, batches, decision, net_positions) = Default::default();
        let (header, entries) = (create_header(1, &[]), vec![entry; 32]);
        let block =
            Block { header, cut, batches, entries, decision, net_positions, commitments: None };
        let (blocks, receiver) = bounded(RECORDER_QUEUE_LENGTH);
        Recorder { blocks, thread: std::thread::spawn(|| {}) }.record_block(block.into(), 0);
        assert!(receiver.len() * RECORDER_SLOT_BYTES >= 32 * 128_000);
        assert_eq!(receiver.try_iter().flatten().count(), 1);
    }
}
