//! The results file and the summary of a run.

use std::collections::HashMap;
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use wulan_types::{EntryPosition, Outcome, Receipt, Reference, RequestId};

use super::sheet::{Sheet, SheetRow, find_columns};
use super::table::{REQUEST_ID_COLUMN, Table};
use crate::output::Exit;
use crate::spreadsheet::{BYTE_ORDER_MARK, escape_cell};

const REFERENCE_COLUMN: &str = "wulan_reference";
const RESULT_COLUMNS: [&str; 7] =
    ["line", "status", "code", "height", "index", REQUEST_ID_COLUMN, REFERENCE_COLUMN];
/// The code of a row whose payment settled under the same batch id, but with other unsent cells.
pub const BATCH_CONFLICT: &str = "batch_conflict";

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RowStatus {
    Settled,
    Rejected,
    Refused,
    Unknown,
    #[default]
    NotSent,
}

#[derive(Debug, Clone, Default)]
pub struct RowResult {
    pub status: RowStatus,
    pub code: String,
    pub request_id: Option<RequestId>,
    pub position: Option<EntryPosition>,
    pub is_from_earlier_run: bool,
}

impl RowResult {
    pub fn from_earlier_settlement(id: RequestId, position: EntryPosition) -> Self {
        Self {
            status: RowStatus::Settled,
            code: String::new(),
            request_id: Some(id),
            position: Some(position),
            is_from_earlier_run: true,
        }
    }

    /// `receipt` is that of a request of this run.
    pub fn from_receipt(receipt: &Receipt) -> Self {
        let entry = &receipt.proof.entry;
        let (status, code) = match entry.outcome {
            Outcome::AlreadySettled { height, index } => {
                // The id of the first settlement is not known yet.
                let result =
                    Self::from_earlier_settlement(entry.id, EntryPosition { height, index });
                return Self { request_id: None, ..result };
            }
            Outcome::Rejected(reason) => (RowStatus::Rejected, format_code(reason)),
            _ => (RowStatus::Settled, String::new()),
        };
        let (request_id, position) = (Some(entry.id), Some(receipt.get_position()));
        Self { status, code, request_id, position, is_from_earlier_run: false }
    }

    pub fn is_unsent(&self) -> bool {
        self.status == RowStatus::NotSent
    }
}

/// Returns the stable name of a unit variant.
pub fn format_code(variant: impl Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().into()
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
    let mut write_row = |cells: &csv::StringRecord, result: [&str; 7]| {
        for index in 0..table.header.len() {
            writer.write_field(&*escape_cell(cells.get(index).unwrap_or_default()))?;
        }
        writer.write_record(result)
    };
    write_row(&table.header, RESULT_COLUMNS)?;
    for (row, result) in table.rows.iter().zip(results) {
        let position = result.position;
        let cells = [
            row.source.line.to_string(),
            format_code(result.status),
            result.code.clone(),
            position.map(|position| position.height.to_string()).unwrap_or_default(),
            position.map(|position| position.index.to_string()).unwrap_or_default(),
            result.request_id.map(|id| id.to_string()).unwrap_or_default(),
            escape_cell(row.reference.as_str()).into(),
        ];
        write_row(&row.source.cells, cells.each_ref().map(String::as_str))?;
    }
    let file = writer.into_inner()?;
    file.as_file().sync_data()?;
    file.persist(path)?;
    Ok(())
}

/// Where the previous results say that each reference settled. They outlast the reference window.
#[derive(Default)]
pub struct PreviousResults {
    /// By escaped reference. A row that has not settled has no position.
    positions: HashMap<String, Option<EntryPosition>>,
    /// Whether release 0.1.0 wrote them.
    pub lacks_references: bool,
}

impl PreviousResults {
    /// The results are empty if `path` does not exist.
    pub fn read_file(path: &Path) -> Result<Self> {
        let bytes = match std::fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Self::default()),
            result => result?,
        };
        let sheet = Sheet::parse_bytes(&bytes, &RESULT_COLUMNS[..6])?;
        // The input's columns come first, and may have the same names.
        let columns = RESULT_COLUMNS.map(|name| find_columns(&sheet.header, name).pop());
        let [_, Some(status), Some(code), Some(height), Some(index), _, Some(reference)] = columns
        else {
            return Ok(Self { lacks_references: true, ..Self::default() });
        };
        let parse_row = |row: &SheetRow| {
            let reference = row.get_cell(reference).into();
            if row.get_cell(status) != "settled" && row.get_cell(code) != BATCH_CONFLICT {
                return Ok((reference, None));
            }
            let (height, index) = (row.get_cell(height).parse().ok())
                .zip(row.get_cell(index).parse().ok())
                .with_context(|| format!("line {}: height or index is not a number", row.line))?;
            Ok((reference, Some(EntryPosition { height, index })))
        };
        let positions = sheet.rows.iter().map(parse_row).collect::<Result<_>>()?;
        Ok(Self { positions, lacks_references: false })
    }

    pub fn find_position(&self, reference: &Reference) -> Option<EntryPosition> {
        self.positions.get(&*escape_cell(reference.as_str())).copied().flatten()
    }

    pub fn has_row(&self, reference: &Reference) -> bool {
        self.positions.contains_key(&*escape_cell(reference.as_str()))
    }

    /// Lists them as the file writes them.
    pub fn list_settled_references(&self) -> impl Iterator<Item = &str> {
        self.positions.iter().filter(|(_, position)| position.is_some()).map(|(text, _)| &**text)
    }
}

/// The number of rows with each status.
#[derive(Serialize)]
pub struct RowCounts {
    pub settled: usize,
    /// The part of `settled` that another run paid.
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
