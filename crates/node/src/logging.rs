//! Log lines go to standard error through a bounded queue, so that a reader that has exited or
//! stopped reading costs log lines and nothing else.

use std::io::{self, IsTerminal, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, bounded};
use tracing_subscriber::EnvFilter;

use crate::LogFormat;
use crate::process::spawn_thread;

const QUEUE_LENGTH: usize = 16_384;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static QUEUE: OnceLock<Sender<Command>> = OnceLock::new();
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

/// Logs at the level of `WULAN_LOG`, unless the caller has set a subscriber.
pub(crate) fn start_logging(format: LogFormat) -> io::Result<()> {
    let (sender, receiver) = bounded(QUEUE_LENGTH);
    spawn_thread("log", move || write_lines(receiver))?;
    let queue = QUEUE.get_or_init(|| sender);
    let filter = EnvFilter::try_from_env("WULAN_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(move || QueueWriter(queue))
        .log_internal_errors(false)
        .with_ansi(io::stderr().is_terminal());
    let _ = match format {
        LogFormat::Text => builder.try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
    Ok(())
}

/// Waits a bounded time for the queued lines to be written.
pub(crate) fn flush_log() {
    let (completion, receiver) = bounded(0);
    let send_flush =
        |queue: &Sender<Command>| queue.send_timeout(Command::Flush(completion), FLUSH_TIMEOUT);
    if QUEUE.get().map(send_flush).is_some_and(|result| result.is_ok()) {
        let _ = receiver.recv_timeout(FLUSH_TIMEOUT);
    }
}
