//! The threads that keep indexing, allocation and pruning off the log thread.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle, Thread};
use std::time::Duration;

use crate::Storage;
use crate::log::Command;

const STEP_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A thread that repeats a step until it is dropped.
pub(crate) struct Worker {
    is_stopping: Arc<AtomicBool>,
    thread: Thread,
    handle: Option<JoinHandle<()>>,
}

impl Worker {
    /// `run_step` returns the time until its next call.
    fn start_thread(
        name: &str,
        storage: &Arc<Storage>,
        run_step: fn(&Storage) -> Duration,
    ) -> io::Result<Self> {
        let is_stopping = Arc::new(AtomicBool::new(false));
        let (storage, stop_flag) = (storage.clone(), is_stopping.clone());
        let handle = thread::Builder::new().name(name.into()).spawn(move || {
            while !stop_flag.load(Relaxed) {
                thread::park_timeout(run_step(&storage));
            }
        })?;
        Ok(Self { is_stopping, thread: handle.thread().clone(), handle: Some(handle) })
    }

    pub fn get_thread(&self) -> Thread {
        self.thread.clone()
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.is_stopping.store(true, Relaxed);
        self.thread.unpark();
        if self.handle.take().is_some_and(|handle| handle.join().is_err()) {
            tracing::error!(name = self.thread.name(), "a storage thread panicked");
        }
    }
}

pub(crate) struct Workers {
    pub allocator: Worker,
    _indexer: Worker,
    _pruner: Option<Worker>,
}

impl Workers {
    pub fn start_threads(storage: &Arc<Storage>) -> io::Result<Self> {
        let start_pruner = |_| Worker::start_thread("wulan-prune", storage, run_pruner_step);
        Ok(Self {
            allocator: Worker::start_thread("wulan-allocate", storage, run_allocator_step)?,
            _indexer: Worker::start_thread("wulan-index", storage, run_indexer_step)?,
            _pruner: storage.config.retention_bytes.map(start_pruner).transpose()?,
        })
    }
}

fn run_allocator_step(storage: &Storage) -> Duration {
    // The log thread retries a spare that it cannot do without, and reports that failure.
    let result = storage.check_free_space().and_then(|()| storage.allocator.prepare_spare());
    get_interval(result.map(|()| false), "cannot prepare the next segment")
}

fn run_indexer_step(storage: &Storage) -> Duration {
    if let Err(error) = storage.index_new_blocks() {
        storage.send_command(Command::Fail(error)).ok();
        return RETRY_INTERVAL;
    }
    get_interval(
        storage.refresh_live_bytes().and_then(|()| storage.build_next_key_file()),
        "cannot write a key file",
    )
}

fn run_pruner_step(storage: &Storage) -> Duration {
    get_interval(storage.prune_oldest(), "cannot archive or prune; the history is kept")
}

fn get_interval(has_more_work: io::Result<bool>, failure_message: &str) -> Duration {
    match has_more_work {
        Ok(true) => Duration::ZERO,
        Ok(false) => STEP_INTERVAL,
        Err(error) => {
            tracing::error!(%error, "{failure_message}");
            RETRY_INTERVAL
        }
    }
}
