//! Process-wide setup: logging, limits, signals, threads and fatal errors.

use std::fmt::Display;
use std::io::{self, IsTerminal};
use std::thread::JoinHandle;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tracing_subscriber::EnvFilter;

use crate::LogFormat;

/// Raises the soft limit on open files to the hard limit, and returns the limit in force.
pub fn raise_file_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Logs to standard error at the level of `WULAN_LOG`, unless the caller has set a subscriber.
pub(crate) fn start_logging(format: LogFormat) {
    let filter = EnvFilter::try_from_env("WULAN_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal());
    let _ = match format {
        LogFormat::Text => builder.try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
}

/// Makes a panic on any thread end the process. A replica that has lost a thread would otherwise
/// keep answering health checks while it does no work.
pub(crate) fn install_panic_hook() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        stop_process("a thread panicked", information);
    }));
}

/// Ends the process with exit code 1, without releasing anything that waits for a sync.
pub(crate) fn stop_process(reason: &str, error: impl Display) -> ! {
    tracing::error!(%error, "stopping: {reason}");
    std::process::exit(1)
}

pub(crate) fn spawn_thread<T: Send + 'static>(
    name: &str,
    body: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    std::thread::Builder::new().name(name.into()).spawn(body)
}

/// Handlers for SIGTERM and SIGINT.
pub struct TerminationSignals([Signal; 2]);

impl TerminationSignals {
    /// Installs the handlers. It must be called inside a tokio runtime.
    pub fn install_handlers() -> io::Result<Self> {
        Ok(Self([signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?]))
    }

    /// Returns once either signal has arrived.
    pub async fn wait_for_signal(&mut self) {
        let [terminate, interrupt] = &mut self.0;
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    }
}
