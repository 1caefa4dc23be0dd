//! The results of a run, and its unpaid rows, as CSV.

use std::borrow::Cow;
use std::io::Write;

use anyhow::Result;
use wulan_types::{Digest, Reference, hash_value};

use crate::csv_input::sheet::find_columns;
use crate::csv_input::{DATE_NAME, LIST_NAME, REFERENCE_COLUMN, UNPAID_TITLE};
use crate::list::{CsvIdentity, PaymentList, Source};
use crate::spreadsheet::{BYTE_ORDER_MARK, encode_text_cell, escape_cell};
use crate::{OfferedRow, RowResult};

const RESULT_COLUMNS: [&str; 6] = ["line", "status", "code", "height", "index", REFERENCE_COLUMN];
pub const LIST_COLUMN: &str = "wulan_list";
pub const DATE_COLUMN: &str = "wulan_date";
pub const INPUT_COLUMN: &str = "wulan_input";
/// In minor units. The input's cell cannot be read without the format of its run.
pub const AMOUNT_COLUMN: &str = "wulan_amount";
const POSSIBLE_REFERENCES_COLUMN: &str = "wulan_possible_references";
const OUTPUT_BUFFER_BYTES: usize = 256 * 1024;
const UNPAID_HASH_LENGTH: usize = 6;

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

/// Names the bytes that results belong to. The letter keeps a spreadsheet from reading a number.
pub fn format_input_cell(digest: Digest) -> String {
    format!("x{:.16}", digest.to_string())
}

/// Writes the input's cells, then each row's result, and then what names the input.
pub fn write_results(
    output: impl Write,
    list: &PaymentList,
    results: impl Iterator<Item = RowResult>,
) -> Result<()> {
    let mut writer = create_writer(output, list)?;
    let mut properties = match &list.source {
        Source::Csv(CsvIdentity { id, declaration, .. }) => {
            vec![
                (LIST_COLUMN, escape_cell(&id.0).into()),
                (DATE_COLUMN, declaration.date.to_string()),
            ]
        }
        Source::Message(_) => Vec::new(),
    };
    properties.push((INPUT_COLUMN, format_input_cell(list.get_input_digest())));
    list.get_header().iter().try_for_each(|name| writer.write_field(&*escape_cell(name)))?;
    let names = RESULT_COLUMNS.into_iter().chain(properties.iter().map(|&(name, _)| name));
    let last_name = list.get_possible_references(0).and(Some(POSSIBLE_REFERENCES_COLUMN));
    writer.write_record(names.chain([AMOUNT_COLUMN]).chain(last_name))?;
    for (index, (row, result)) in list.rows.iter().zip(results).enumerate() {
        list.list_cells(index).try_for_each(|cell| writer.write_field(&*escape_cell(cell)))?;
        let reference = list.get_certain_reference(index).map_or("", Reference::as_str);
        let cells = [
            &row.line.to_string(),
            &result.status.to_string(),
            &format_optional(result.code),
            &format_optional(result.position.map(|position| position.height)),
            &format_optional(result.position.map(|position| position.index)),
            &*escape_cell(reference),
        ];
        let amount = row.payment.amount.to_string();
        let values = properties.iter().map(|(_, value)| value.as_str()).chain([&*amount]);
        writer.write_record(
            cells.into_iter().chain(values).chain(list.get_possible_references(index)),
        )?;
    }
    Ok(writer.flush()?)
}

/// Names the file of unpaid `rows`. When more rows are rejected, the next file is another list.
pub fn format_unpaid_id(identity: &CsvIdentity, rows: &[OfferedRow]) -> String {
    let mut sorted_references = Vec::from_iter(rows.iter().map(|row| &row.reference));
    sorted_references.sort_unstable();
    let suffix = hash_value("unpaid-list", &sorted_references).to_string();
    format!("{}-unpaid-{suffix:.UNPAID_HASH_LENGTH$}", identity.id.0)
}

/// Names every file of added rows, so that only one of two versions of an added row is paid.
pub fn format_added_id(identity: &CsvIdentity) -> String {
    format!("{}-added", identity.id.0)
}

/// The inverse of [`format_unpaid_id`].
pub fn strip_unpaid_suffix(id: &str) -> Option<&str> {
    let (stem, suffix) = id.rsplit_once("-unpaid-")?;
    let is_hash = suffix.bytes().all(|byte| byte.is_ascii_hexdigit());
    (is_hash && suffix.len() == UNPAID_HASH_LENGTH).then_some(stem)
}

/// The inverse of [`format_added_id`].
pub fn strip_added_suffix(id: &str) -> Option<&str> {
    id.strip_suffix("-added")
}

/// Writes a payment file of `rows` with the list id `id`. Each row has a reference that every copy and
/// correction shares, and the cells are encoded so that a spreadsheet changes none.
pub fn write_offered_rows(
    output: impl Write,
    list: &PaymentList,
    identity: &CsvIdentity,
    id: String,
    rows: &[OfferedRow],
) -> Result<()> {
    let date = identity.declaration.date;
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
    for &OfferedRow { index, ref reference } in rows {
        let encode_cell = |cell: &str| {
            if cell.is_empty() { Cow::from("") } else { encode_text_cell(cell).into() }
        };
        write_row(&mut list.list_cells(index).map(encode_cell), &encode_text_cell(reference))?;
    }
    Ok(writer.flush()?)
}
