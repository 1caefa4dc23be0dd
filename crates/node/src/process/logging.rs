//! Log lines go to standard error through a bounded queue, so that a reader that has exited or
//! stopped reading costs log lines and nothing else.

use std::io::{self, IsTerminal, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, bounded};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

use super::threads::spawn_thread;
use crate::home::LogFormat;

/// Errors with this target are logged whatever `WULAN_LOG` is.
pub(super) const UNFILTERED_TARGET: &str = "wulan::exit";
const QUEUE_LENGTH: usize = 16_384;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static QUEUE: OnceLock<Sender<Command>> = OnceLock::new();
static IS_JSON: AtomicBool = AtomicBool::new(false);
static DROPPED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

enum Command {
    Write(Vec<u8>),
    /// Its sender is dropped once all earlier lines are written.
    Flush(Sender<()>),
}

/// The subscriber passes each line to one call of `write`.
struct QueueWriter(&'static Sender<Command>);

impl Write for QueueWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        count_dropped_line(self.0.try_send(Command::Write(line.into())).is_err());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn count_dropped_line(is_dropped: bool) {
    DROPPED_LINE_COUNT.fetch_add(is_dropped.into(), Ordering::Relaxed);
}

/// Returns how many lines found the queue full or could not be written.
pub(crate) fn get_dropped_line_count() -> u64 {
    DROPPED_LINE_COUNT.load(Ordering::Relaxed)
}

fn write_lines(commands: Receiver<Command>) {
    for command in commands {
        match command {
            Command::Write(line) => count_dropped_line(io::stderr().write_all(&line).is_err()),
            Command::Flush(completion) => drop(completion),
        }
    }
}

/// `EnvFilter` alone takes any unknown word for a target, and disables the targets that it does not list.
fn parse_filter(value: &str) -> anyhow::Result<EnvFilter> {
    let mut filter = EnvFilter::new("info");
    for directive in value.split(',').map(str::trim).filter(|directive| !directive.is_empty()) {
        anyhow::ensure!(
            directive.contains('=')
                || directive.starts_with("wulan")
                || directive.parse::<LevelFilter>().is_ok(),
            "{directive:?} is not off, error, warn, info, debug, trace or TARGET=LEVEL"
        );
        filter = filter.add_directive(directive.parse()?);
    }
    Ok(filter.add_directive(format!("{UNFILTERED_TARGET}=error").parse()?))
}

/// Logs at the level of `WULAN_LOG`, unless the caller has set a subscriber.
pub fn start_logging(format: LogFormat) -> io::Result<()> {
    let (sender, receiver) = bounded(QUEUE_LENGTH);
    spawn_thread("log", move || write_lines(receiver))?;
    let queue = QUEUE.get_or_init(|| sender);
    let value = std::env::var_os("WULAN_LOG").unwrap_or_default();
    let (filter, error) = match parse_filter(&value.to_string_lossy()) {
        Ok(filter) => (filter, None),
        Err(error) => (EnvFilter::new("info"), Some(error)),
    };
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(move || QueueWriter(queue))
        .log_internal_errors(false)
        .with_ansi(io::stderr().is_terminal());
    let result = match format {
        LogFormat::Text => builder.try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
    IS_JSON.store(result.is_ok() && matches!(format, LogFormat::Json), Ordering::Relaxed);
    if let Some(error) = error {
        tracing::warn!("ignoring WULAN_LOG={value:?}, and logging at the level info: {error}");
    }
    Ok(())
}

/// Logs the `reason` for an exit if standard error holds a log in JSON, and returns whether it does.
pub fn log_exit_as_json(reason: &str) -> bool {
    let is_json = IS_JSON.load(Ordering::Relaxed);
    if is_json {
        tracing::error!(target: UNFILTERED_TARGET, error = reason, "stopping");
        flush_log();
    }
    is_json
}

/// Waits a bounded time for the queued lines to be written.
pub fn flush_log() {
    let (completion, receiver) = bounded(0);
    let send_flush =
        |queue: &Sender<Command>| queue.send_timeout(Command::Flush(completion), FLUSH_TIMEOUT);
    if QUEUE.get().map(send_flush).is_some_and(|result| result.is_ok()) {
        let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_keeps_the_default_level_and_the_reason_for_an_exit() {
        for (value, expected) in [
            ("", "wulan::exit=error,info"),
            ("off", "wulan::exit=error,off"),
            (" WARN ", "wulan::exit=error,warn"),
            ("wulan_network=debug", "wulan_network=debug,wulan::exit=error,info"),
        ] {
            assert_eq!(parse_filter(value).unwrap().to_string(), expected);
        }
        for value in ["warning", "info,verbose", "wulan_node=warning", "\"debug\""] {
            assert!(parse_filter(value).is_err(), "{value}");
        }
    }
}
