//! The process and its surroundings: limits, threads, logs, signals and the service manager.

mod fatal;
mod limits;
mod logging;
mod notification;
mod service;
mod signals;
mod threads;

pub(crate) use self::fatal::{
    delay_restart, install_panic_hook, stop_after_failed_write, stop_process,
};
pub(crate) use self::limits::ConnectionLimits;
pub use self::limits::raise_file_limit;
pub(crate) use self::logging::get_dropped_line_count;
pub use self::logging::{flush_log, log_exit_as_json, start_logging};
pub(crate) use self::notification::report_readiness;
pub(crate) use self::service::ServiceSignals;
pub use self::signals::{TerminationSignals, exit_on_signals};
pub(crate) use self::threads::{lower_thread_priority, spawn_thread};
