//! The threads that keep indexing, allocation, archiving, pruning and the scrub off the log thread.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle, Thread};
use std::time::{Duration, Instant};

use wulan_types::Store;

use crate::Storage;
use crate::archive::Archive;
use crate::file_check::GroupCursor;
use crate::log_queue::Command;
use crate::manifest::Manifest;
use crate::retries::Retries;

const STEP_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A thread that repeats a step until it is dropped.
pub(crate) struct Worker {
    is_stopping: Arc<AtomicBool>,
    thread: Thread,
    handle: Option<JoinHandle<()>>,
    /// The archive whose volume can block the thread for good.
    archive: Option<Arc<Archive>>,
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
        Ok(Self {
            is_stopping,
            thread: handle.thread().clone(),
            handle: Some(handle),
            archive: None,
        })
    }

    pub fn get_thread(&self) -> Thread {
        self.thread.clone()
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.is_stopping.store(true, Relaxed);
        self.thread.unpark();
        let is_hung = || self.archive.as_ref().is_some_and(|archive| archive.access.is_hung());
        if let Some(Err(_)) = self.handle.take().and_then(|handle| join_thread(handle, is_hung)) {
            tracing::error!(name = self.thread.name(), "a storage thread panicked");
        }
    }
}

/// Detaches the thread and returns `None` once `is_hung`. The exit then interrupts it, as a crash would.
pub(crate) fn join_thread<T>(
    handle: JoinHandle<T>,
    is_hung: impl Fn() -> bool,
) -> Option<thread::Result<T>> {
    while !handle.is_finished() {
        if is_hung() {
            return None;
        }
        thread::sleep(Duration::from_millis(1));
    }
    Some(handle.join())
}

pub(crate) struct Workers {
    pub allocator: Worker,
    _others: Vec<Worker>,
}

impl Workers {
    pub fn start_threads(storage: &Arc<Storage>) -> io::Result<Self> {
        // Each step returns whether more work waits.
        let start_worker = |name, failure_message, run_step: fn(&Storage) -> io::Result<bool>| {
            let storage = storage.clone();
            Worker::start_thread(name, failure_message, move || {
                Ok(if run_step(&storage)? { Duration::ZERO } else { STEP_INTERVAL })
            })
        };
        let allocator =
            start_worker("wulan-allocate", "cannot prepare the next segment", run_allocator_step)?;
        let mut others =
            vec![start_worker("wulan-index", "cannot write an index", run_indexer_step)?];
        let (checked_storage, mut retries) = (storage.clone(), Retries::default());
        others.push(Worker::start_thread("wulan-check", "cannot check the history", move || {
            if let Err(error) = run_check_step(&checked_storage, &mut retries) {
                checked_storage.log_queue.send_command(Command::Fail(error)).ok();
            }
            Ok(STEP_INTERVAL)
        })?);
        // Without a retention it only measures the history.
        others.push(start_worker(
            "wulan-prune",
            "cannot prune; the history is kept",
            Storage::run_pruner_step,
        )?);
        if storage.archive.is_some() {
            others.push(start_worker(
                "wulan-archive",
                "cannot update the archive",
                run_archiver_step,
            )?);
        }
        others.push(start_live_file_check(storage.clone())?);
        if let Some(archive) = &storage.archive {
            others.push(start_archive_file_check(storage.clone(), archive.clone())?);
        }
        if storage.config.scrub_bytes_per_s > 0 {
            let mut scrubber = storage.create_scrubber();
            others.push(Worker::start_thread("wulan-scrub", "cannot scrub", move || {
                scrubber.run_step()
            })?);
        }
        others.iter_mut().for_each(|worker| worker.archive.clone_from(&storage.archive));
        Ok(Self { allocator, _others: others })
    }
}

fn start_live_file_check(storage: Arc<Storage>) -> io::Result<Worker> {
    let mut cursor = GroupCursor::default();
    Worker::start_thread("wulan-files", "cannot check the files of the history", move || {
        let coverage = storage.catalog.get_coverage();
        let heights = coverage.oldest_height..=coverage.latest_height;
        let delay = cursor.run_step(heights, |group| storage.check_live_files(group));
        // A deleted or replaced directory stops the replica, and must not receive the manifest.
        if storage.check_directory().is_ok() {
            storage.manifest.repair_file()?;
        }
        delay
    })
}

/// Has its own thread, so that a hung archive does not stop the check of the data directory.
fn start_archive_file_check(storage: Arc<Storage>, archive: Arc<Archive>) -> io::Result<Worker> {
    let mut cursor = GroupCursor::default();
    Worker::start_thread("wulan-archive-files", "cannot check the archive's files", move || {
        // The archiver reports a failed volume.
        if !archive.is_available() || !archive.is_listed() {
            return Ok(STEP_INTERVAL);
        }
        let heights = storage.get_oldest_height()..=storage.catalog.get_coverage().latest_height;
        cursor.run_step(heights, |group| archive.check_files(group))
    })
}

fn run_allocator_step(storage: &Storage) -> io::Result<bool> {
    storage.usage.measure_free_space()?;
    if storage.usage.is_disk_full() {
        storage.allocator.delete_recycled_segments()?;
    }
    // The log thread retries a spare that it cannot do without, and reports that failure.
    storage.allocator.prepare_spare()?;
    storage.reserve_start_space().map(|()| false)
}

fn run_indexer_step(storage: &Storage) -> io::Result<bool> {
    if let Err(error) = storage.key_index.index_new_blocks() {
        storage.log_queue.send_command(Command::Fail(error)).ok();
        return Ok(false);
    }
    let measure_segments =
        |manifest: &Manifest| storage.usage.measure_live_bytes(manifest.get_replay_segment());
    storage.manifest.try_read(measure_segments).transpose()?;
    storage.key_index.build_next_key_file()
}

/// Checks that the directory is in place, and reads damaged blocks again.
fn run_check_step(storage: &Storage, retries: &mut Retries) -> io::Result<()> {
    storage.check_directory()?;
    let (damaged, started_at) = (storage.catalog.get_coverage().damaged, Instant::now());
    retries.retain_keys(|height| damaged.contains(&height));
    for height in damaged.into_iter().flatten() {
        if retries.is_due(height) {
            if !storage.history.adopt_block(height) {
                retries.record_failure(height);
            }
            if started_at.elapsed() >= STEP_INTERVAL {
                break;
            }
        }
    }
    // Exhausted descriptors must not stop the replica.
    if File::open(&storage.layout.root).is_err() {
        return Ok(());
    }
    storage.snapshots.sync_history()
}

fn run_archiver_step(storage: &Storage) -> io::Result<bool> {
    // Without a retention nothing is pruned, so nothing needs a second copy.
    let is_copying = storage.config.retention_bytes.is_some();
    let Some(archive) = &storage.archive else { return Ok(false) };
    let has_updated = archive.run_step(is_copying);
    // Repair must not use up the reserve.
    let can_restore = archive.access.is_available() && !storage.usage.is_disk_full();
    let has_restored = can_restore
        && archive.restore_block().unwrap_or_else(|error| {
            // A later sync would succeed without the pages of a failed one.
            storage.log_queue.send_command(Command::Fail(error)).ok();
            false
        });
    Ok(has_updated? || has_restored)
}
