//! Exit codes, and results as text or JSON.

use std::io::Write;
use std::process::ExitCode;

use comfy_table::{Table, presets};
use serde::Serialize;
use wulan_types::Micros;

pub const EXIT_CODE_HELP: &str = "\
Exit codes:
  0  success; the request settled
  1  error; no request was sent
  2  invalid arguments
  3  rejected: final, the request had no effect and never will
  4  refused: not final, the request may execute until it expires
  5  unknown: not final, use `wulan lookup`
  6  a receipt, an approval or the history failed verification";

/// See [`EXIT_CODE_HELP`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Exit {
    Success = 0,
    Error = 1,
    Rejected = 3,
    Refused = 4,
    Unknown = 5,
    Invalid = 6,
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> Self {
        Self::from(exit as u8)
    }
}

/// Writes results to standard output and everything else to standard error.
#[derive(Debug, Clone, Copy)]
pub struct Printer {
    pub is_json: bool,
}

impl Printer {
    /// Prints `value` as one line of JSON, or else `text`. Returns false if the output is closed,
    /// which must not change the exit code of a payment.
    pub fn print_result(self, value: &impl Serialize, text: &str) -> bool {
        let mut output = std::io::stdout().lock();
        if self.is_json {
            serde_json::to_writer(&mut output, value).is_ok() && writeln!(output).is_ok()
        } else {
            writeln!(output, "{}", text.trim_end()).is_ok()
        }
    }

    pub fn print_note(self, text: &str) {
        let _ = writeln!(std::io::stderr(), "{text}");
    }

    pub fn print_error(self, error: &anyhow::Error) {
        let message = format!("{error:#}");
        self.print_note(&format!("error: {message}"));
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

pub fn format_milliseconds(duration: Micros) -> String {
    format!("{:.1} ms", duration as f64 / 1e3)
}
