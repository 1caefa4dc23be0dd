//! The results file: the input's cells, then each row's result. It is also the record of what is or
//! may be paid, so the column `wulan_state` holds all that a rerun needs, in a form that a
//! spreadsheet leaves unchanged.

use std::fmt::{self, Write as _};
use std::fs::File;
use std::io::Write;

use anyhow::{Context, Result, bail, ensure};
use wulan_types::{EntryPosition, Micros};

use crate::batch::{UnsentColumns, parse_occurrence};
use crate::list::{PaymentList, hash_reference};
use crate::row_result::{Code, PendingRequests, RowResult, UNKNOWN_TAG, UNKNOWN_TIME};
use crate::sheet::{Sheet, SheetRow, find_columns, is_payment_row};
use crate::spreadsheet::{BYTE_ORDER_MARK, escape_cell};

/// Only a results file has this column.
pub const REQUEST_ID_COLUMN: &str = "wulan_request_id";
/// Format version 1 has the first six, and version 2 the first seven.
const RESULT_COLUMNS: [&str; 8] = [
    "line",
    "status",
    "code",
    "height",
    "index",
    REQUEST_ID_COLUMN,
    "wulan_reference",
    "wulan_state",
];
/// Stands for the content of a row that an earlier format version did not record.
pub const UNKNOWN_CONTENT: u64 = 0;
const OUTPUT_BUFFER_BYTES: usize = 256 * 1024;

/// One row of a results file.
#[derive(Debug, Clone, Copy)]
pub struct Record {
    pub reference_hash: u64,
    pub content_hash: u64,
    /// The number at the end of a derived reference.
    pub occurrence: Option<u32>,
    pub result: RowResult,
    /// A final rejection, or a payment that `--new-list` has declared distinct from the later rows.
    /// It stops no run, and applies again if its row returns.
    pub is_retained: bool,
}

/// Covers the cells from `status` to `wulan_request_id`, and the fields of `wulan_state`.
fn compute_checksum(cells: [&str; 5], fields: &str) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for text in cells.into_iter().chain([fields]) {
        hasher.update(text.as_bytes());
        hasher.update(b",");
    }
    hasher.finalize()
}

/// Returns the fields of a `wulan_state` cell whose checksum matches `cells`. The last is 1 for a
/// retained record, and otherwise absent.
fn parse_state(state: &str, cells: [&str; 5]) -> Option<[u64; 7]> {
    let (fields, checksum) = state.rsplit_once('_')?;
    let mut texts = fields.strip_prefix("v3_")?.split('_').chain(["0"]);
    let mut values = [0; 7];
    for value in &mut values {
        *value = u64::from_str_radix(texts.next()?, 16).ok()?;
    }
    (u32::from_str_radix(checksum, 16) == Ok(compute_checksum(cells, fields))).then_some(values)
}

/// Streams the records of a results file of any format version.
pub struct ResultsReader<'a> {
    /// The row of the last record.
    pub row: SheetRow,
    pub unsent_columns: UnsentColumns,
    sheet: Sheet<&'a File>,
    columns: [Option<usize>; 8],
    list: &'a PaymentList,
    record_count: u64,
    expected_count: Option<u64>,
}

impl<'a> ResultsReader<'a> {
    pub fn new(file: &'a File, list: &'a PaymentList) -> Result<Self> {
        let mut sheet = Sheet::read_header(file, &RESULT_COLUMNS[..6], is_payment_row)?;
        sheet.allow_escaped_rows();
        // The input's columns come first, and may have the same names.
        let columns = RESULT_COLUMNS.map(|name| find_columns(&sheet.header, name).pop());
        let input_columns =
            sheet.header.iter().enumerate().filter(|(index, _)| !columns.contains(&Some(*index)));
        Ok(Self {
            row: SheetRow::default(),
            unsent_columns: UnsentColumns::new(input_columns, &list.sent_names),
            sheet,
            columns,
            list,
            record_count: 0,
            expected_count: None,
        })
    }

    /// Returns whether release 0.1.0 wrote the file. Its records have no references.
    pub fn is_version_1(&self) -> bool {
        matches!(self.columns, [.., None, None])
    }

    /// Returns whether the file has the column `wulan_state`, which release 0.3.0 added.
    pub fn has_state(&self) -> bool {
        matches!(self.columns, [.., Some(_)])
    }

    /// Returns the index of the input's column `name`.
    pub fn find_input_column(&self, name: &str) -> Option<usize> {
        let mut indexes = find_columns(&self.sheet.header, name).into_iter();
        indexes.find(|&index| !self.columns.contains(&Some(index)))
    }

    fn get_result_cells(&self) -> [&str; 8] {
        self.columns.map(|index| index.map_or("", |index| self.row.cells[index].trim()))
    }

    /// Returns the next record. The result of an unpaid row that may be tried again is the default.
    pub fn read_record(&mut self) -> Result<Option<Record>> {
        if !self.sheet.read_filled_row(&mut self.row)? {
            let record_count = self.record_count;
            ensure!(record_count > 0, "no row follows the header");
            let expected = self.expected_count.unwrap_or(record_count);
            ensure!(record_count == expected, "it has {record_count} rows, expected {expected}");
            return Ok(None);
        }
        let (record, expected_count) =
            self.parse_record().with_context(|| format!("line {}", self.row.line))?;
        self.record_count += 1;
        self.expected_count = self.expected_count.max(expected_count);
        Ok(Some(record))
    }

    /// Also returns the number of rows with which the file was written, if it states that.
    fn parse_record(&self) -> Result<(Record, Option<u64>)> {
        self.sheet.check_cell_count(&self.row)?;
        let [_, status, code, height, index, id, reference, state] = self.get_result_cells();
        let has_state = self.has_state();
        let [reference_hash, content_hash, tag, first_created_at, last_created_at, row_count, flag] =
            if has_state {
                parse_state(state, [status, code, height, index, id])
                    .context("the result does not match the checksum in wulan_state")?
            } else {
                let content_hash = match self.list.batch_id {
                    Some(_) => self.unsent_columns.hash_content(reference, &self.row.cells),
                    None => UNKNOWN_CONTENT,
                };
                [
                    hash_reference(reference),
                    content_hash,
                    UNKNOWN_TAG.into(),
                    UNKNOWN_TIME,
                    Micros::MAX,
                    0,
                    0,
                ]
            };
        let pending = PendingRequests { tag: tag.try_into()?, first_created_at, last_created_at };
        let position = (height.parse().ok().zip(index.parse().ok()))
            .map(|(height, index)| EntryPosition { height, index });
        let parse_settlement = || -> Result<_> {
            let position = position
                .with_context(|| format!("height {height:?} or index {index:?} is not a number"))?;
            Ok(RowResult::from_earlier_settlement(None, position, None))
        };
        let request_id = (!id.is_empty()).then(|| id.parse()).transpose()?;
        let is_final = flag != 0
            || (self.list.message.is_some()
                && RowResult { request_id, ..RowResult::default() }.has_idempotent_request());
        let mut result = match status {
            "settled" => parse_settlement()?,
            "rejected" if code == Code::BatchConflict.to_string() && !height.is_empty() => {
                let mut result = parse_settlement()?;
                result.set_batch_conflict();
                result
            }
            "rejected" => match serde_json::from_value(code.into()) {
                Ok(reason) if is_final || self.list.is_final_rejection(reason) => {
                    let covered_message_time = first_created_at;
                    RowResult {
                        position,
                        covered_message_time,
                        record_expires_at: last_created_at,
                        ..RowResult::from_rejection(reason)
                    }
                }
                _ => RowResult::default(),
            },
            // Version 2 wrote `not_sent` even if an earlier run had sent the row.
            "not_sent" if has_state => RowResult::default(),
            "unknown" | "refused" | "not_sent" => {
                RowResult { position, ..RowResult::from_pending(Some(pending)) }
            }
            _ => bail!("status {status:?} is not the status of a row"),
        };
        result.request_id = request_id;
        let occurrence = parse_occurrence(reference).filter(|_| {
            self.list.batch_id.is_some() && hash_reference(reference) == reference_hash
        });
        let is_retained = flag != 0 || result.is_ledger_rejection();
        Ok((
            Record { reference_hash, content_hash, occurrence, result, is_retained },
            has_state.then_some(row_count),
        ))
    }

    /// Describes the last record by its cells.
    pub fn describe_record(&self) -> String {
        let [from, to, amount] = ["from", "to", "amount"]
            .map(|name| self.find_input_column(name).map_or("", |index| &self.row.cells[index]))
            .map(str::escape_debug);
        let [_, status, .., reference, _] = self.get_result_cells();
        format!(
            "line {} of the results ({status}: {amount} from {from} to {to}, reference {reference:?})",
            self.row.line
        )
    }
}

pub struct ResultsWriter<'a, W: Write> {
    writer: csv::Writer<W>,
    list: &'a PaymentList,
    row_count: usize,
    /// Buffers for the cells of [`RESULT_COLUMNS`].
    cells: [String; 8],
}

fn write_optional(cell: &mut String, value: Option<impl fmt::Display>) -> fmt::Result {
    value.map_or(Ok(()), |value| write!(cell, "{value}"))
}

impl<'a, W: Write> ResultsWriter<'a, W> {
    /// Writes the header of a file that will have `row_count` rows.
    pub fn new(mut output: W, list: &'a PaymentList, row_count: usize) -> Result<Self> {
        output.write_all(BYTE_ORDER_MARK.as_bytes())?;
        // Quotes keep a cell whole in a spreadsheet that splits at another delimiter too.
        let mut writer = csv::WriterBuilder::new()
            .delimiter(list.delimiter)
            .quote_style(csv::QuoteStyle::Always)
            .buffer_capacity(OUTPUT_BUFFER_BYTES)
            .from_writer(output);
        list.header.iter().try_for_each(|name| writer.write_field(&*escape_cell(name)))?;
        writer.write_record(RESULT_COLUMNS)?;
        Ok(Self { writer, list, row_count, cells: Default::default() })
    }

    pub fn write_row(&mut self, row_index: usize, result: RowResult) -> Result<()> {
        let row = &self.list.rows[row_index];
        let (reference, content_hash) = (row.reference.as_str(), row.content_hash);
        let record = Record {
            reference_hash: hash_reference(reference),
            content_hash,
            occurrence: None,
            result,
            is_retained: matches!(result.code, Some(Code::Rejection(reason))
                if self.list.is_final_rejection(reason)),
        };
        self.write_record(self.list.list_cells(row_index), Some(row.line), reference, record)
    }

    /// Copies the records on the sorted `lines` of earlier results. Their `line` becomes empty.
    /// With `is_new_list`, all become retained.
    pub fn copy_records(
        &mut self,
        mut reader: ResultsReader,
        lines: &[u64],
        is_new_list: bool,
    ) -> Result<()> {
        let columns: Vec<_> =
            self.list.header.iter().map(|name| reader.find_input_column(name)).collect();
        while let Some(mut record) = reader.read_record()? {
            record.is_retained |= is_new_list;
            if lines.binary_search(&reader.row.line).is_ok() {
                let get_cell = |index: usize| &reader.row.cells[index];
                let cells = columns.iter().map(|index| index.map_or("", get_cell));
                let [.., reference, _] = reader.get_result_cells();
                self.write_record(cells, None, reference, record)?;
            }
        }
        Ok(())
    }

    fn write_record<'b>(
        &mut self,
        mut input_cells: impl Iterator<Item = &'b str>,
        input_line: Option<u64>,
        reference_text: &str,
        Record { reference_hash, content_hash, result, is_retained, .. }: Record,
    ) -> Result<()> {
        input_cells.try_for_each(|cell| self.writer.write_field(&*escape_cell(cell)))?;
        self.cells.iter_mut().for_each(String::clear);
        let [line, status, code, height, index, id, reference, state] = &mut self.cells;
        write_optional(line, input_line)?;
        write!(status, "{}", result.status)?;
        write_optional(code, result.code)?;
        write_optional(height, result.position.map(|position| position.height))?;
        write_optional(index, result.position.map(|position| position.index))?;
        write_optional(id, result.request_id)?;
        reference.push_str(&escape_cell(reference_text));
        let PendingRequests { tag, first_created_at, last_created_at } =
            result.pending.unwrap_or(PendingRequests {
                first_created_at: result.covered_message_time,
                last_created_at: result.record_expires_at,
                ..PendingRequests::default()
            });
        write!(
            state,
            "v3_{reference_hash:x}_{content_hash:x}_{tag:x}_{first_created_at:x}_{last_created_at:x}_{:x}",
            self.row_count
        )?;
        state.push_str(if is_retained { "_1" } else { "" });
        let checksum = compute_checksum([status, code, height, index, id], state);
        write!(state, "_{checksum:08x}")?;
        Ok(self.writer.write_record(&self.cells)?)
    }

    pub fn flush_output(mut self) -> Result<()> {
        Ok(self.writer.flush()?)
    }
}
