//! Exit codes, and results as text or JSON.

use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result};
use comfy_table::{Table, presets};
use serde::Serialize;
use wulan_types::Micros;

pub const EXIT_CODE_HELP: &str = "\
Exit codes:
  0  success; the request settled
  1  error; no request was sent
  2  invalid arguments
  3  rejected: final, the operation has had no effect, and this request never will
  4  refused: not final; repeat the command, or `wulan lookup` a transfer without a reference
  5  unknown: not final, like 4
  6  a receipt, a statement, an approval or the history failed verification
  7  the command took effect, like 0, but its output or a file could not be written
  8  the receipt is valid, but it is that of a repeat, which moved nothing";

const OUTPUT_BUFFER_BYTES: usize = 64 * 1024;

static HAS_OUTPUT_FAILED: AtomicBool = AtomicBool::new(false);

/// See [`EXIT_CODE_HELP`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Exit {
    Success = 0,
    Error = 1,
    Rejected = 3,
    Refused = 4,
    Unknown = 5,
    Invalid = 6,
    OutputFailed = 7,
    Repeat = 8,
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> Self {
        // The other codes tell what became of a payment, so a failed write must not replace them.
        let is_output_lost = exit == Exit::Success && HAS_OUTPUT_FAILED.load(Relaxed);
        Self::from(if is_output_lost { Exit::OutputFailed } else { exit } as u8)
    }
}

/// Writes results to standard output and everything else to standard error.
#[derive(Debug, Clone, Copy)]
pub struct Printer {
    pub is_json: bool,
}

impl Printer {
    /// Prints `value` as one line of JSON, or else `text`. Returns false if the write failed.
    pub fn print_result(self, value: &impl Serialize, text: &str) -> bool {
        // Standard output alone would write a long line 1 KiB at a time.
        let mut output = io::BufWriter::with_capacity(OUTPUT_BUFFER_BYTES, io::stdout().lock());
        let result = if self.is_json {
            serde_json::to_writer(&mut output, value)
                .map_err(io::Error::from)
                .and_then(|()| writeln!(output))
        } else {
            writeln!(output, "{}", text.trim_end())
        };
        self.check_write(result.and_then(|()| output.flush()))
    }

    /// Prints a formatted result. Returns false if the write failed.
    pub fn print_bytes(self, bytes: &[u8]) -> bool {
        let mut output = io::stdout().lock();
        self.check_write(output.write_all(bytes).and_then(|()| output.flush()))
    }

    /// Returns whether a write to standard output succeeded. A failure rules out exit code 0.
    pub fn check_write(self, result: io::Result<()>) -> bool {
        let Err(error) = result else { return true };
        // A reader such as `head` closes its pipe on purpose, and expects no message.
        if !HAS_OUTPUT_FAILED.swap(true, Relaxed) && error.kind() != io::ErrorKind::BrokenPipe {
            self.print_note(&format!("error: cannot write to standard output: {error}"));
        }
        false
    }

    /// Reports a file that could not be written after the command took effect. It rules out exit code 0.
    pub fn report_write_failure(self, error: &anyhow::Error) {
        HAS_OUTPUT_FAILED.store(true, Relaxed);
        self.print_note(&format!("error: {error:#}"));
    }

    pub fn has_output_failed(self) -> bool {
        HAS_OUTPUT_FAILED.load(Relaxed)
    }

    pub fn print_note(self, text: &str) {
        let _ = writeln!(io::stderr(), "{text}");
    }

    pub fn print_error(self, error: &anyhow::Error) {
        let message = format!("{error:#}");
        if !wulan_node::log_exit_as_json(&message) {
            self.print_note(&format!("error: {message}"));
        }
        if self.is_json {
            self.print_result(&serde_json::json!({"status": "error", "error": message}), "");
        }
    }
}

/// Formats aligned columns without borders.
pub fn format_table<const WIDTH: usize>(
    headings: [&str; WIDTH],
    rows: impl IntoIterator<Item = [String; WIDTH]>,
) -> String {
    Table::new().load_preset(presets::NOTHING).set_header(headings).add_rows(rows).trim_fmt()
}

/// Formats microseconds since the Unix epoch as RFC 3339.
pub fn format_time(time: Micros) -> String {
    let timestamp = i64::try_from(time).ok().map(jiff::Timestamp::from_microsecond);
    match timestamp {
        Some(Ok(timestamp)) => format!("{timestamp:.3}"),
        _ => format!("{time} µs after the Unix epoch"),
    }
}

/// Parses a time with its UTC offset, or a date, which stands for its start in UTC.
pub fn parse_time(text: &str) -> Result<Micros> {
    let timestamp = text.parse().or_else(|_| format!("{text}T00:00Z").parse()).ok();
    timestamp.and_then(|time: jiff::Timestamp| time.as_microsecond().try_into().ok()).context(
        "expected a date such as 2027-01-08, or a time with its offset such as 2027-01-08T09:00+01:00 or 2027-01-08T08:00Z, from 1970 on",
    )
}

pub fn format_milliseconds(duration: Micros) -> String {
    format!("{:.1} ms", duration as f64 / 1e3)
}
