//! Ends or restarts the process after a panic or a failed write.

use std::backtrace::Backtrace;
use std::fmt::Display;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

use wulan_storage::StorageError;
use wulan_storage::file_system::is_space_error;

use super::logging::{UNFILTERED_TARGET, flush_log};
use super::service::is_stopping;

/// Set in a process that has restarted itself.
const RESTART_VARIABLE: &str = "WULAN_RESTARTED";
const RESTART_DELAY: Duration = Duration::from_secs(1);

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
    // A full queue would drop the reason.
    flush_log();
    tracing::error!(target: UNFILTERED_TARGET, %error, "stopping: {reason}");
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
    if lacks_space
        && !is_stopping()
        && let Ok(program) = std::env::current_exe()
    {
        tracing::error!(target: UNFILTERED_TARGET, %error, "restarting to wait for disk space: {reason}");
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
