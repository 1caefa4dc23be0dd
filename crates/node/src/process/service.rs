//! The signals of a replica or an archive, in every phase of its life.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use super::logging::flush_log;
use super::notification::{get_watchdog_interval, report_reload, send_notification};
use super::signals::TerminationSignals;
use super::threads::spawn_thread;

static IS_STOPPING: AtomicBool = AtomicBool::new(false);

pub(super) fn is_stopping() -> bool {
    IS_STOPPING.load(Ordering::SeqCst)
}

/// SIGHUP, which a closed terminal or a log rotation sends, never ends the process. SIGTERM and
/// SIGINT end it at once with exit code 0, which recovery tolerates, until someone subscribes to them.
pub(crate) struct ServiceSignals(watch::Sender<u32>);

impl ServiceSignals {
    pub fn install_handlers() -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let (mut hangups, mut terminations) = runtime.block_on(async {
            io::Result::Ok((signal(SignalKind::hangup())?, TerminationSignals::install_handlers()?))
        })?;
        let signal_count = watch::Sender::new(0);
        let signals = Self(signal_count.clone());
        let handle_signals = async move {
            loop {
                tokio::select! {
                    _ = hangups.recv() => {
                        tracing::info!("received SIGHUP; a changed config.toml needs a restart");
                        report_reload();
                    }
                    () = terminations.wait_for_signal() => handle_termination(&signal_count),
                }
            }
        };
        spawn_thread("signals", move || runtime.block_on(handle_signals))?;
        if let Some(interval) = get_watchdog_interval() {
            spawn_thread("watchdog", move || {
                loop {
                    std::thread::sleep(interval);
                    send_notification("WATCHDOG=1\n");
                }
            })?;
        }
        Ok(signals)
    }

    /// Returns the number of termination signals. The caller must stop the process once it is above 0.
    pub fn subscribe_to_terminations(&self) -> watch::Receiver<u32> {
        self.0.subscribe()
    }
}

fn handle_termination(signal_count: &watch::Sender<u32>) {
    IS_STOPPING.store(true, Ordering::SeqCst);
    send_notification("STOPPING=1\n");
    if signal_count.receiver_count() == 0 {
        tracing::info!("stopped before the start had ended");
        flush_log();
        std::process::exit(0);
    }
    signal_count.send_modify(|count| *count += 1);
}
