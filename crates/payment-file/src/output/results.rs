//! The results of a run, and its unpaid rows, as CSV. No run reads the results.

use std::borrow::Cow;
use std::io::Write;

use anyhow::Result;
use wulan_types::hash_value;

use crate::csv_input::sheet::find_columns;
use crate::csv_input::{DATE_NAME, LIST_NAME, REFERENCE_COLUMN, UNPAID_TITLE};
use crate::list::{CsvIdentity, PaymentList};
use crate::spreadsheet::{BYTE_ORDER_MARK, encode_text_cell, escape_cell};
use crate::{Report, RowResult, RowStatus};

const RESULT_COLUMNS: [&str; 6] = ["line", "status", "code", "height", "index", REFERENCE_COLUMN];
const OUTPUT_BUFFER_BYTES: usize = 256 * 1024;

fn create_writer<W: Write>(mut output: W, list: &PaymentList) -> Result<csv::Writer<W>> {
    output.write_all(BYTE_ORDER_MARK.as_bytes())?;
    // Quotes keep a cell whole in a spreadsheet that splits at another delimiter too.
    Ok(csv::WriterBuilder::new()
        .delimiter(list.cells.delimiter)
        .quote_style(csv::QuoteStyle::Always)
        .flexible(true)
        .buffer_capacity(OUTPUT_BUFFER_BYTES)
        .from_writer(output))
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

/// Writes the input's cells, then each row's result.
pub fn write_results(output: impl Write, Report { list, results, .. }: &Report) -> Result<()> {
    let mut writer = create_writer(output, list)?;
    list.get_header().iter().try_for_each(|name| writer.write_field(&*escape_cell(name)))?;
    writer.write_record(RESULT_COLUMNS)?;
    for (index, (row, result)) in list.rows.iter().zip(results).enumerate() {
        list.list_cells(index).try_for_each(|cell| writer.write_field(&*escape_cell(cell)))?;
        writer.write_record([
            &row.line.to_string(),
            &result.status.to_string(),
            &format_optional(result.code),
            &format_optional(result.position.map(|position| position.height)),
            &format_optional(result.position.map(|position| position.index)),
            &*escape_cell(row.reference.as_str()),
        ])?;
    }
    Ok(writer.flush()?)
}

/// A conflict is excluded, because the payment that holds its reference may be an edit of it.
pub fn is_unpaid(result: &RowResult) -> bool {
    result.status == RowStatus::Rejected && !result.is_conflict()
}

/// Writes a payment file of the unpaid rows. Each has a reference that every copy and correction
/// shares, and the cells are encoded so that a spreadsheet changes none.
pub fn write_unpaid_rows(
    output: impl Write,
    report: &Report,
    identity: &CsvIdentity,
) -> Result<()> {
    let Report { list, results, .. } = report;
    let indexes = Vec::from_iter((0..results.len()).filter(|&index| is_unpaid(&results[index])));
    let create_reference = |&index: &usize| {
        identity.create_retry_reference(&list.rows[index].reference, results[index].is_released())
    };
    let references = Vec::from_iter(indexes.iter().map(create_reference));
    let mut sorted_references = Vec::from_iter(&references);
    sorted_references.sort_unstable();
    let suffix = hash_value("unpaid-list", &sorted_references).to_string();
    let (id, date) = (format!("{}-unpaid-{suffix:.6}", identity.id.0), identity.declaration.date);
    let mut writer = create_writer(output, list)?;
    for (name, value) in
        [(LIST_NAME, &id), (DATE_NAME, &date.to_string()), (UNPAID_TITLE, &identity.id.0)]
    {
        writer.write_record([name, &encode_text_cell(value)])?;
    }
    let header = list.get_header();
    let replaced_columns = ["reference", LIST_NAME].map(|name| find_columns(header, name)).concat();
    let mut write_row = |cells: &mut dyn Iterator<Item = Cow<str>>, reference: &str| {
        for (_, cell) in cells.enumerate().filter(|(column, _)| !replaced_columns.contains(column))
        {
            writer.write_field(&*cell)?;
        }
        writer.write_record([reference])
    };
    write_row(&mut header.iter().map(escape_cell), "reference")?;
    for (&index, reference) in indexes.iter().zip(&references) {
        let encode_cell = |cell: &str| {
            if cell.is_empty() { Cow::from("") } else { encode_text_cell(cell).into() }
        };
        write_row(&mut list.list_cells(index).map(encode_cell), &encode_text_cell(reference))?;
    }
    Ok(writer.flush()?)
}
