//! The threads that keep allocation, sealing, pruning and the scrub off the log thread.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread::{self, JoinHandle, Thread};
use std::time::{Duration, UNIX_EPOCH};

use crate::Storage;
use crate::log::Command;
use crate::maintenance::MaintenanceTask;

const STEP_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A thread that repeats a step until it is dropped.
pub(crate) struct Worker {
    is_stopping: Arc<AtomicBool>,
    thread: Thread,
    handle: Option<JoinHandle<()>>,
}

impl Worker {
    /// `run_step` returns the time until its next call. A failure is logged as `failure_message`.
    fn start_thread(
        name: &str,
        failure_message: &'static str,
        mut run_step: impl FnMut() -> io::Result<Duration> + Send + 'static,
    ) -> io::Result<Self> {
        let is_stopping = Arc::new(AtomicBool::new(false));
        let stop_flag = is_stopping.clone();
        let handle = thread::Builder::new().name(name.into()).spawn(move || {
            while !stop_flag.load(Relaxed) {
                thread::park_timeout(run_step().unwrap_or_else(|error| {
                    tracing::error!(%error, "{failure_message}");
                    RETRY_INTERVAL
                }));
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
        if let Some(Err(_)) = self.handle.take().map(JoinHandle::join) {
            tracing::error!(name = self.thread.name(), "a storage thread panicked");
        }
    }
}

/// Waits until the log has space. Returns `false` if `stop_signal` is closed first.
pub(crate) fn wait_for_space(storage: &Storage, stop_signal: &Receiver<()>) -> bool {
    while storage.awaits_space() {
        if stop_signal.recv_timeout(STEP_INTERVAL) != Err(RecvTimeoutError::Timeout) {
            return false;
        }
    }
    true
}

pub(crate) struct Workers {
    pub allocator: Worker,
    _others: Vec<Worker>,
}

impl Workers {
    pub fn start_threads(storage: &Arc<Storage>) -> io::Result<Self> {
        // Each step returns whether more work waits.
        let start_worker = |name, failure_message, run_step: Step| {
            let storage = storage.clone();
            Worker::start_thread(name, failure_message, move || {
                Ok(if run_step(&storage)? { Duration::ZERO } else { STEP_INTERVAL })
            })
        };
        let allocator = start_worker(
            "wulan-allocate",
            "cannot prepare the next log file",
            Box::new(run_allocator_step),
        )?;
        let others = MaintenanceTask::ALL.map(|task| {
            let (name, failure_message) = match task {
                MaintenanceTask::Space => ("wulan-space", "cannot measure or free disk space"),
                MaintenanceTask::Seal => ("wulan-seal", "cannot seal or prune a segment"),
                MaintenanceTask::Check => ("wulan-check", "cannot check the files of the history"),
                MaintenanceTask::Scrub => ("wulan-scrub", "cannot scrub"),
                MaintenanceTask::Refill => ("wulan-refill", "cannot copy blocks from the archive"),
            };
            let get_time = || UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64);
            start_worker(
                name,
                failure_message,
                Box::new(move |storage| storage.run_maintenance_task(task, get_time())),
            )
        });
        Ok(Self { allocator, _others: others.into_iter().collect::<io::Result<_>>()? })
    }
}

type Step = Box<dyn Fn(&Storage) -> io::Result<bool> + Send>;

fn run_allocator_step(storage: &Storage) -> io::Result<bool> {
    if let Err(error) = storage.check_directory() {
        storage.log_queue.send_command(Command::Fail(error)).ok();
        return Ok(false);
    }
    // The log thread retries a spare that it cannot do without, and reports that failure.
    storage.allocator.prepare_spare().map(|()| false)
}
