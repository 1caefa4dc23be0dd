//! Runs the archive calls of jobs on threads of their own, because a call to a hung volume, such as
//! a hard NFS mount, never returns.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::archive_directory::ArchiveDirectory;

const THREAD_COUNT: usize = 4;
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// An update reads and writes a whole bucket.
pub(crate) const UPDATE_TIMEOUT: Duration = Duration::from_secs(60);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct State {
    /// The deadline and the number of each unfinished call.
    deadlines: BTreeSet<(Instant, u64)>,
    call_count: u64,
    is_probing: bool,
    probed_at: Option<Instant>,
    has_probe_failed: bool,
    is_hung: bool,
}

/// Marks a call as unfinished until it is dropped.
pub(crate) struct CallGuard {
    state: Arc<Mutex<State>>,
    key: (Instant, u64),
}

impl Drop for CallGuard {
    fn drop(&mut self) {
        self.state.lock().deadlines.remove(&self.key);
    }
}

pub(crate) struct ArchiveAccess {
    directory: Arc<ArchiveDirectory>,
    threads: rayon::ThreadPool,
    state: Arc<Mutex<State>>,
}

impl ArchiveAccess {
    pub fn new(directory: Arc<ArchiveDirectory>) -> io::Result<Self> {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(THREAD_COUNT);
        let threads = builder.thread_name(|_| "wulan-archive-io".into()).build();
        Ok(Self { directory, threads: threads.map_err(io::Error::other)?, state: Arc::default() })
    }

    fn create_guard(&self, state: &mut State, timeout: Duration) -> CallGuard {
        let key = (Instant::now() + timeout, state.call_count);
        state.call_count += 1;
        state.deadlines.insert(key);
        CallGuard { state: self.state.clone(), key }
    }

    /// For a background thread, which calls the volume itself. One file can hang while the probe passes.
    pub fn watch_call(&self, timeout: Duration) -> CallGuard {
        self.create_guard(&mut self.state.lock(), timeout)
    }

    fn start_call(&self, state: &mut State, call: impl FnOnce() + Send + 'static) {
        let guard = self.create_guard(state, CALL_TIMEOUT);
        self.threads.spawn_fifo(move || {
            call();
            drop(guard);
        });
    }

    /// Returns `None` after a timeout, and at once while an earlier call has exceeded it.
    pub fn run_call<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        if self.is_hung() {
            return None;
        }
        let (sender, receiver) = mpsc::channel();
        self.start_call(&mut self.state.lock(), move || drop(sender.send(call())));
        receiver.recv_timeout(CALL_TIMEOUT).ok()
    }

    /// Does not block. It starts a probe, so that an idle replica notices a failure too.
    pub fn is_hung(&self) -> bool {
        let state = &mut *self.state.lock();
        if !state.is_probing && state.probed_at.is_none_or(|time| time.elapsed() >= PROBE_INTERVAL)
        {
            (state.is_probing, state.probed_at) = (true, Some(Instant::now()));
            let (directory, shared_state) = (self.directory.clone(), self.state.clone());
            self.start_call(state, move || {
                let has_failed = directory.check_volume().is_err();
                let state = &mut *shared_state.lock();
                (state.is_probing, state.has_probe_failed) = (false, has_failed);
            });
        }
        let is_hung =
            state.deadlines.first().is_some_and(|&(deadline, _)| deadline <= Instant::now());
        if !std::mem::replace(&mut state.is_hung, is_hung) && is_hung {
            let directory = self.directory.path.display();
            tracing::error!(%directory, "the archive has not answered for at least {CALL_TIMEOUT:?}");
        }
        is_hung
    }

    /// Returns whether the volume is mounted and answers, without blocking.
    pub fn is_available(&self) -> bool {
        !self.is_hung() && !self.state.lock().has_probe_failed
    }
}
