//! SIGTERM and SIGINT. They end the process at once, unless a [`TerminationSignals`] awaits them.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag::{register_conditional_default, register_conditional_shutdown};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Shells report the end by a signal as this plus its number.
const SIGNAL_EXIT_CODE_BASE: i32 = 128;

static EXITS_AT_ONCE: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

/// Makes both signals end the process. The default action is not enough: Linux does not apply it to
/// process 1 of a container, and tokio never restores it.
pub fn exit_on_signals() -> io::Result<()> {
    for number in [SIGTERM, SIGINT] {
        let condition = EXITS_AT_ONCE.clone();
        match std::process::id() {
            1 => register_conditional_shutdown(number, SIGNAL_EXIT_CODE_BASE + number, condition)?,
            _ => register_conditional_default(number, condition)?,
        };
    }
    Ok(())
}

/// Takes both signals for an orderly stop, until it is dropped. Only one may exist at a time.
pub struct TerminationSignals([Signal; 2]);

impl TerminationSignals {
    /// Installs the handlers. It must be called inside a tokio runtime.
    pub fn install_handlers() -> io::Result<Self> {
        let signals = Self([signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?]);
        EXITS_AT_ONCE.store(false, Ordering::SeqCst);
        Ok(signals)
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

impl Drop for TerminationSignals {
    fn drop(&mut self) {
        EXITS_AT_ONCE.store(true, Ordering::SeqCst);
    }
}
