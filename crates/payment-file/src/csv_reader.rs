//! Turns the rows of a CSV into a list of payments. Every row is checked before any is paid.

use std::io::{Read, Seek, SeekFrom};

use anyhow::{Context, Result, ensure};
use csv::StringRecord;
use wulan_types::{AccountId, Reference};

use crate::amount::{AmountFormat, DeclaredCurrency};
use crate::list::{ListBuilder, ListOptions, Payment, PaymentList};
use crate::results::REQUEST_ID_COLUMN;
use crate::sheet::{Sheet, SheetRow, count_accounts, find_columns, is_payment_row};

const MAX_FILE_BYTES: u64 = 512 * 1024 * 1024;
const REQUIRED_COLUMNS: [&str; 3] = ["from", "to", "amount"];
const MAX_REPORTED_ERRORS: usize = 10;

/// How to read a CSV.
#[derive(Debug, Clone, Default)]
pub struct CsvOptions {
    pub amount_format: AmountFormat,
    /// The columns that may be filled although they are not sent.
    pub ignored_columns: Vec<String>,
}

struct Columns {
    from: usize,
    to: usize,
    amount: usize,
    remittance: Option<usize>,
    reference: Option<usize>,
    currency: Option<usize>,
    sent: Vec<usize>,
    /// The columns that are not sent, checked or ignored, and so must be empty.
    unknown: Vec<usize>,
}

/// If a column is spelt as `name`, those that are spelt otherwise are not meant.
fn find_ignored_columns(header: &StringRecord, name: &str) -> Vec<usize> {
    let is_exact = |&index: &usize| header[index].trim().eq_ignore_ascii_case(name.trim());
    let (exact, similar): (Vec<_>, _) = find_columns(header, name).into_iter().partition(is_exact);
    if exact.is_empty() { similar } else { exact }
}

impl Columns {
    fn new(header: &StringRecord, ignored_names: &[String], has_batch_id: bool) -> Result<Self> {
        ensure!(
            find_columns(header, REQUEST_ID_COLUMN).is_empty(),
            "it has the column {REQUEST_ID_COLUMN}, so it holds the results of payments; to continue those, pass the original file"
        );
        let ignored: Vec<_> =
            ignored_names.iter().flat_map(|name| find_ignored_columns(header, name)).collect();
        let mut sent = Vec::new();
        let mut find_column = |name| {
            let mut indexes = find_columns(header, name);
            indexes.retain(|index| !ignored.contains(index));
            ensure!(indexes.len() <= 1, "the header has {} columns named {name}", indexes.len());
            sent.extend(&indexes);
            Ok(indexes.pop())
        };
        let mut require_column = |name| {
            find_column(name)?.with_context(|| format!("--ignore-column must not name {name}"))
        };
        let (from, to) = (require_column("from")?, require_column("to")?);
        let amount = require_column("amount")?;
        let (remittance, reference) = (find_column("remittance")?, find_column("reference")?);
        let currency = find_column("currency")?;
        ensure!(
            reference.is_none() || !has_batch_id,
            "it has a reference column, which names each payment; remove --batch-id, or pass --ignore-column reference"
        );
        ensure!(
            reference.is_some() || has_batch_id,
            "it needs a reference column with a unique name for each payment, or --batch-id with a unique name for the whole list, such as wages-2027-01; the ledger uses either to pay each row once"
        );
        let is_unknown = |index: &usize| !sent.contains(index) && !ignored.contains(index);
        let unknown = (0..header.len()).filter(is_unknown).collect();
        sent.retain(|&index| Some(index) != currency);
        Ok(Self { from, to, amount, remittance, reference, currency, sent, unknown })
    }

    fn parse_row(
        &self,
        cells: &StringRecord,
        amount_format: AmountFormat,
    ) -> Result<(Payment, Option<Reference>)> {
        let payment = Payment {
            from: parse_account("from", cells[self.from].trim())?,
            to: parse_account("to", cells[self.to].trim())?,
            amount: amount_format.parse_amount(cells[self.amount].trim())?,
            remittance: self.remittance.map_or("", |index| &cells[index]).into(),
        };
        let reference = self.reference.map(|index| parse_reference(cells[index].trim()));
        Ok((payment, reference.transpose()?))
    }
}

pub(crate) fn parse_account(column: &str, text: &str) -> Result<AccountId> {
    ensure!(!text.is_empty(), "{column} is empty; remove rows of totals or notes");
    text.parse().ok().with_context(|| {
        format!(
            "{column} is {text:?}, expected BANK-NUMBER, such as 7-1042; if a spreadsheet made it a date, format the column as text"
        )
    })
}

fn parse_reference(text: &str) -> Result<Reference> {
    ensure!(!text.is_empty(), "reference is empty");
    let has_exponent = text.contains("E+") || text.contains("e+");
    ensure!(
        !(has_exponent && text.replace(',', ".").parse::<f64>().is_ok()),
        "reference {text:?} is a number that a spreadsheet has rounded; format the column as text"
    );
    Ok(text.parse()?)
}

/// Two stray quotation marks in one column are well-formed, and merge the rows between them.
fn check_merged_rows(cells: &StringRecord, delimiter: char) -> Result<()> {
    let contains_row = |cell: &str| {
        cell.contains('\n')
            && cell.split(delimiter).count() >= cells.len()
            && count_accounts(cell.split([delimiter, '\n'])) >= 2
    };
    ensure!(
        !cells.iter().any(contains_row),
        "a quotation mark is not closed, so a cell contains the following rows"
    );
    Ok(())
}

/// Reads a CSV with the columns `from`, `to`, `amount`, and optionally `reference`, `remittance` and
/// `currency`. [`crate::Plan`] compares the currency with the ledger's.
pub fn read_csv(
    mut input: impl Read + Seek,
    options: &CsvOptions,
    list_options: &ListOptions,
) -> Result<PaymentList> {
    let byte_count = input.seek(SeekFrom::End(0))?;
    ensure!(byte_count <= MAX_FILE_BYTES, "it exceeds {MAX_FILE_BYTES} bytes; split it");
    let mut sheet = Sheet::read_header(&mut input, &REQUIRED_COLUMNS, is_payment_row)?;
    let mut list = read_rows(&mut sheet, options, list_options)?;
    if sheet.has_padded_quotes {
        list.version_2_list = read_version_2_rows(input, options, list_options)?.map(Box::new);
    }
    Ok(list)
}

/// Returns the rows that release 0.2.0 may have paid, so it applies none of the later checks. That
/// release also split a cell at a delimiter between its padded quotation marks.
fn read_version_2_rows(
    input: impl Read + Seek,
    options: &CsvOptions,
    list_options: &ListOptions,
) -> Result<Option<PaymentList>> {
    let mut sheet = Sheet::read_header(input, &REQUIRED_COLUMNS, is_payment_row)?;
    sheet.keeps_padded_quotes = true;
    let list_options =
        ListOptions { expected_count: None, expected_total: None, ..list_options.clone() };
    let has_batch_id = list_options.batch_id.is_some();
    let columns = Columns::new(&sheet.header, &options.ignored_columns, has_batch_id)?;
    let mut builder =
        ListBuilder::new(&list_options, &sheet.header, &columns.sent, sheet.delimiter);
    let (mut row, column_count) = (SheetRow::default(), sheet.header.len());
    while sheet.read_filled_row(&mut row).unwrap_or(false) {
        if row.cells.iter().skip(column_count).all(|cell| cell.trim().is_empty()) {
            let cells = row.cells.iter().chain(std::iter::repeat("")).take(column_count).collect();
            // A run does not continue a list that lacks a row.
            _ = (columns.parse_row(&cells, options.amount_format)).and_then(
                |(payment, reference)| builder.add_row(row.line, payment, reference, &cells),
            );
        }
    }
    Ok(builder.build_list().ok())
}

fn read_rows(
    sheet: &mut Sheet<impl Read + Seek>,
    options: &CsvOptions,
    list_options: &ListOptions,
) -> Result<PaymentList> {
    let has_batch_id = list_options.batch_id.is_some();
    let mut columns = Columns::new(&sheet.header, &options.ignored_columns, has_batch_id)?;
    let mut builder = ListBuilder::new(list_options, &sheet.header, &columns.sent, sheet.delimiter);
    let (mut row, mut errors) = (SheetRow::default(), Vec::new());
    let mut invalid_row_count = 0;
    let mut currency = DeclaredCurrency::new(options.amount_format);
    while sheet.read_filled_row(&mut row)? {
        let SheetRow { line, ref cells } = row;
        let result = sheet.check_cell_count(&row).and_then(|()| {
            check_merged_rows(cells, sheet.delimiter.into())?;
            ensure!(
                sheet.is_line_terminated()
                    || list_options.expected_total.is_none()
                    || columns.amount == cells.len() - 1,
                "it has no line terminator, and --expected-total cannot detect a truncated last cell; check {:?}, then end the line",
                &cells[cells.len() - 1]
            );
            // Each column is reported once, so that one run names all of them.
            for index in columns.unknown.extract_if(.., |index| !cells[*index].trim().is_empty()) {
                errors.push(format!(
                    "line {line}: column {0:?} is {1:?}, but it is not sent, and the row would be paid whatever it says; check the column, then pass --ignore-column {0:?}",
                    &sheet.header[index], &cells[index]
                ));
            }
            let code = columns.currency.map_or("", |index| cells[index].trim());
            if !code.is_empty() {
                currency.add_code(code, line)?;
            }
            let (payment, reference) = columns.parse_row(cells, options.amount_format)?;
            builder.add_row(line, payment, reference, cells)
        });
        if let Err(error) = result {
            invalid_row_count += 1;
            if invalid_row_count <= MAX_REPORTED_ERRORS {
                errors.push(format!("line {line}: {error:#}"));
            }
        }
    }
    let error_count = errors.len() + invalid_row_count.saturating_sub(MAX_REPORTED_ERRORS);
    ensure!(errors.is_empty(), "errors: {error_count}\n  {}", errors.join("\n  "));
    let mut list = builder.build_list()?;
    list.currency = currency;
    Ok(list)
}
