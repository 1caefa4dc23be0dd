//! Runs the archive calls of jobs on threads of their own, because a call to a hung volume, such as
//! a hard NFS mount, never returns.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::archive_directory::ArchiveDirectory;

const THREAD_COUNT: usize = 4;
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct State {
    /// When each unfinished call started, in order.
    start_times: BTreeMap<u64, Instant>,
    call_count: u64,
    is_probing: bool,
    probed_at: Option<Instant>,
    has_probe_failed: bool,
    is_hung: bool,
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

    fn start_call(&self, state: &mut State, call: impl FnOnce() + Send + 'static) {
        let (shared_state, id) = (self.state.clone(), state.call_count);
        state.call_count += 1;
        state.start_times.insert(id, Instant::now());
        self.threads.spawn_fifo(move || {
            call();
            shared_state.lock().start_times.remove(&id);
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
        let oldest_start = state.start_times.values().next();
        let is_hung = oldest_start.is_some_and(|time| time.elapsed() >= CALL_TIMEOUT);
        if !std::mem::replace(&mut state.is_hung, is_hung) && is_hung {
            let directory = self.directory.path.display();
            tracing::error!(%directory, "the archive has not answered for {CALL_TIMEOUT:?}");
        }
        is_hung
    }

    /// Returns whether the volume is mounted and answers, without blocking.
    pub fn is_available(&self) -> bool {
        !self.is_hung() && !self.state.lock().has_probe_failed
    }
}
