//! The results file and the summary of a run.

use std::borrow::Cow;
use std::io::Write;
use std::path::Path;

use anyhow::Result;
use serde::Serialize;
use wulan_types::{EntryPosition, RequestId};

use super::journal::FinalResult;
use super::matching::Matching;
use super::payer::Payer;
use super::table::{REQUEST_ID_COLUMN, Table};
use crate::output::Exit;

/// Makes spreadsheets read the file as UTF-8.
const BYTE_ORDER_MARK: &str = "\u{feff}";

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum RowStatus {
    Settled,
    Rejected,
    Refused,
    Unknown,
    NotSent,
}

pub struct RowResult {
    status: RowStatus,
    code: String,
    request_id: Option<RequestId>,
    position: Option<EntryPosition>,
    is_from_earlier_run: bool,
}

/// Returns the stable name of a unit variant.
fn format_code(variant: impl Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().into()
}

/// Returns the result of each row. The first `earlier_count` attempts are from earlier runs.
pub fn collect_results(payer: &Payer, matching: &Matching, earlier_count: usize) -> Vec<RowResult> {
    let create_result = |&index: &Option<usize>| {
        let attempt = index.map(|index| &payer.attempts[index]);
        let refusal = index.and_then(|index| payer.refusals.get(&index));
        let (status, code, position) = match (attempt.map(|attempt| attempt.result), refusal) {
            (Some(Some(FinalResult::Settled(position))), _) => {
                (RowStatus::Settled, String::new(), Some(position))
            }
            (Some(Some(FinalResult::Rejected(reason, position))), _) => {
                (RowStatus::Rejected, format_code(reason), Some(position))
            }
            (Some(None), Some(reason)) => (RowStatus::Refused, format_code(reason), None),
            (Some(None), None) => (RowStatus::Unknown, String::new(), None),
            (Some(Some(FinalResult::NeverExecuted)) | None, _) => {
                (RowStatus::NotSent, String::new(), None)
            }
        };
        RowResult {
            status,
            code,
            request_id: attempt.map(|attempt| attempt.request.id),
            position,
            is_from_earlier_run: index.is_some_and(|index| index < earlier_count),
        }
    };
    matching.row_attempts.iter().map(create_result).collect()
}

/// Prefixes an apostrophe to text that a spreadsheet would evaluate as a formula.
fn escape_cell(text: &str) -> Cow<'_, str> {
    if text.starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠']) {
        return format!("'{text}").into();
    }
    text.into()
}

/// Atomically replaces `path` with the table's cells, followed by each row's result.
pub fn write_results(path: &Path, table: &Table, results: &[RowResult]) -> Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
    file.write_all(BYTE_ORDER_MARK.as_bytes())?;
    // Quotes keep a cell whole in a spreadsheet that splits at another delimiter too.
    let mut writer = csv::WriterBuilder::new()
        .delimiter(table.delimiter)
        .quote_style(csv::QuoteStyle::Always)
        .from_writer(file);
    let mut write_row = |cells: &csv::StringRecord, result: [&str; 6]| {
        for index in 0..table.header.len() {
            writer.write_field(&*escape_cell(cells.get(index).unwrap_or_default()))?;
        }
        writer.write_record(result)
    };
    write_row(&table.header, ["line", "status", "code", "height", "index", REQUEST_ID_COLUMN])?;
    for (row, result) in table.rows.iter().zip(results) {
        let position = result.position;
        let cells = [
            row.line.to_string(),
            format_code(result.status),
            result.code.clone(),
            position.map(|position| position.height.to_string()).unwrap_or_default(),
            position.map(|position| position.index.to_string()).unwrap_or_default(),
            result.request_id.map(|id| id.to_string()).unwrap_or_default(),
        ];
        write_row(&row.cells, cells.each_ref().map(String::as_str))?;
    }
    writer.into_inner()?.persist(path)?;
    Ok(())
}

/// The number of rows with each status.
#[derive(Serialize)]
pub struct RowCounts {
    pub settled: usize,
    /// The part of `settled` whose requests an earlier run signed.
    pub settled_earlier: usize,
    pub rejected: usize,
    pub refused: usize,
    pub unknown: usize,
    pub not_sent: usize,
}

impl RowCounts {
    pub fn from_results(results: &[RowResult]) -> Self {
        let list_rows = |status| results.iter().filter(move |result| result.status == status);
        Self {
            settled: list_rows(RowStatus::Settled).count(),
            settled_earlier: list_rows(RowStatus::Settled)
                .filter(|result| result.is_from_earlier_run)
                .count(),
            rejected: list_rows(RowStatus::Rejected).count(),
            refused: list_rows(RowStatus::Refused).count(),
            unknown: list_rows(RowStatus::Unknown).count(),
            not_sent: list_rows(RowStatus::NotSent).count(),
        }
    }

    /// Returns the status and the exit code of the least certain row.
    pub fn get_status(&self) -> (&'static str, Exit) {
        if self.refused > 0 && self.unknown == 0 {
            ("refused", Exit::Refused)
        } else if self.unknown + self.not_sent > 0 {
            ("unknown", Exit::Unknown)
        } else if self.rejected > 0 {
            ("rejected", Exit::Rejected)
        } else {
            ("settled", Exit::Success)
        }
    }
}
