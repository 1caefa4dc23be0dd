//! The threads that keep allocation, sealing, pruning and the scrub off the log thread.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle, Thread};
use std::time::{Duration, UNIX_EPOCH};

use super::marker::MarkerFile;
use super::queue::Command;
use crate::Storage;
use crate::maintenance::MaintenanceTask;

pub(super) const STEP_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A thread that repeats a step until it is dropped.
pub(super) struct Worker {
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

pub(super) struct Workers {
    pub allocator: Worker,
    _others: Vec<Worker>,
}

impl Workers {
    pub fn start_threads(storage: &Arc<Storage>, marker: Option<MarkerFile>) -> io::Result<Self> {
        // Each step returns whether more work waits.
        let start_worker = |name, failure_message, mut run_step: Step| {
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
        // Its own thread keeps a slow second volume from delaying anything else.
        let marker_worker = marker.map(|mut marker| {
            let run_step = Box::new(move |storage: &Storage| run_marker_step(storage, &mut marker));
            start_worker("wulan-marker", "cannot write marker_file", run_step)
        });
        Ok(Self {
            allocator,
            _others: others.into_iter().chain(marker_worker).collect::<io::Result<_>>()?,
        })
    }
}

type Step = Box<dyn FnMut(&Storage) -> io::Result<bool> + Send>;

pub(super) fn run_marker_step(storage: &Storage, marker: &mut MarkerFile) -> io::Result<bool> {
    let synced_progress = *storage.log_queue.synced_progress.lock();
    marker.store_progress(synced_progress).map(|()| false)
}

pub(super) fn run_allocator_step(storage: &Storage) -> io::Result<bool> {
    if let Err(error) = storage.check_directory() {
        storage.log_queue.send_command(Command::Fail(error)).ok();
        return Ok(false);
    }
    // The log thread retries a spare that it cannot do without, and reports that failure.
    storage.allocator.prepare_spare().map(|()| false)
}
