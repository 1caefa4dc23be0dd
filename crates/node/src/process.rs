//! Process-wide setup: limits, signals, threads and fatal errors.

use std::backtrace::Backtrace;
use std::fmt::Display;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use wulan_storage::StorageError;
use wulan_storage::file_system::is_space_error;

use crate::logging::flush_log;

/// File descriptors kept for storage, links and the operator port.
const RESERVED_FILE_COUNT: usize = 512;
const MAX_API_CONNECTIONS: usize = 2_048;
const MAX_OPERATOR_CONNECTIONS: usize = 64;
/// Set in a process that has restarted itself.
const RESTART_VARIABLE: &str = "WULAN_RESTARTED";
const RESTART_DELAY: Duration = Duration::from_secs(1);

/// Raises the soft limit on open files to the hard limit, and returns the limit in force.
pub fn raise_file_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// The most connections of each port. The remaining descriptors are for storage and links, so that
/// no client can make a write to the log fail.
#[derive(Clone, Copy)]
pub(crate) struct ConnectionLimits {
    pub client: usize,
    pub api: usize,
    pub operator: usize,
}

impl ConnectionLimits {
    pub fn new(file_limit: u64, max_client_connections: usize) -> Self {
        let file_limit = usize::try_from(file_limit).unwrap_or(usize::MAX);
        let api = MAX_API_CONNECTIONS.min(file_limit / 8);
        let spare_count = file_limit.saturating_sub(RESERVED_FILE_COUNT + api).max(file_limit / 4);
        Self {
            client: max_client_connections.min(spare_count),
            api,
            operator: MAX_OPERATOR_CONNECTIONS.min(file_limit / 16),
        }
    }
}

/// Makes a panic on any thread end the process. A replica that has lost a thread would otherwise
/// keep answering health checks while it does no work.
pub(crate) fn install_panic_hook() {
    // The default hook writes to standard error directly, where it could block.
    std::panic::set_hook(Box::new(|information| {
        stop_process("a thread panicked", format!("{information}\n{}", Backtrace::capture()));
    }));
}

/// Ends the process with exit code 1, without releasing anything that waits for a sync.
pub(crate) fn stop_process(reason: &str, error: impl Display) -> ! {
    tracing::error!(%error, "stopping: {reason}");
    flush_log();
    std::process::exit(1)
}

/// Stops after a failed write. If only space was lacking, the program starts again in this process:
/// a start needs no space, and prunes until the log can run.
pub(crate) fn stop_after_failed_write(reason: &str, error: impl Into<anyhow::Error>) -> ! {
    let error = error.into();
    let lacks_space = error.chain().any(|cause| match cause.downcast_ref() {
        Some(StorageError::Io(cause)) => is_space_error(cause),
        _ => cause.downcast_ref().is_some_and(is_space_error),
    });
    let error = format!("{error:#}");
    if lacks_space && let Ok(program) = std::env::current_exe() {
        tracing::error!(%error, "restarting to wait for disk space: {reason}");
        flush_log();
        let arguments = std::env::args_os().skip(1);
        let error = Command::new(program).args(arguments).env(RESTART_VARIABLE, "1").exec();
        tracing::error!(%error, "cannot restart");
    }
    stop_process(reason, error)
}

/// Limits the rate of restarts under a quota, which the free space of the volume does not show.
pub(crate) fn delay_restart() {
    if std::env::var_os(RESTART_VARIABLE).is_some() {
        std::thread::sleep(RESTART_DELAY);
    }
}

pub(crate) fn spawn_thread<T: Send + 'static>(
    name: &str,
    body: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    std::thread::Builder::new().name(name.into()).spawn(body)
}

/// Adds `niceness` to that of the calling thread. Only Linux has one for each thread.
pub(crate) fn lower_thread_priority(niceness: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(niceness)
    {
        tracing::debug!(%error, "cannot lower the priority of a thread");
    }
}

/// Keeps the process running after SIGHUP, which a closed terminal or a log rotation sends.
pub(crate) fn ignore_hangups() -> io::Result<()> {
    // The node's runtime exists only once the data directory is open, which can take seconds.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let mut hangups = runtime.block_on(async { signal(SignalKind::hangup()) })?;
    spawn_thread("hangups", move || {
        while runtime.block_on(hangups.recv()).is_some() {
            tracing::info!("received SIGHUP; a changed config.toml needs a restart");
        }
    })?;
    Ok(())
}

pub(crate) fn report_readiness() {
    if let Err(error) = sd_notify::notify(false, &[sd_notify::NotifyState::Ready]) {
        tracing::warn!(%error, "cannot report the start to the service manager");
    }
}
