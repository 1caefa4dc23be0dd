//! Turns the rows of a CSV into a list of payments. Every row is checked before any is paid.

mod date;
mod padded_quotes;
mod properties;
pub mod sheet;

use std::collections::BTreeSet;
use std::io::{Read, Seek, SeekFrom};

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use wulan_types::{AccountId, Reference};

pub(crate) use self::date::parse_date;
use self::padded_quotes::{check_padded_cells, check_padded_header};
pub(crate) use self::properties::{DATE_NAME, LIST_NAME, UNPAID_TITLE};
use self::properties::{ListProperties, list_title_values};
use self::sheet::{Sheet, SheetRow, count_accounts, find_columns, is_payment_row, normalize_name};
use crate::amount::{AmountFormat, DeclaredCurrency};
use crate::iso20022::hash_input;
use crate::list::{IdentityBuilder, ListBuilder, ListOptions, Payment, PaymentList, Row, Source};
use crate::spreadsheet::decode_text_cell;

/// The column of a results file with each row's reference.
pub(crate) const REFERENCE_COLUMN: &str = "wulan_reference";
/// Only results have a column whose name starts with this.
const RESULT_COLUMN_PREFIX: &str = "wulan_";
const MAX_FILE_BYTES: u64 = 512 * 1024 * 1024;
const REQUIRED_COLUMNS: [&str; 3] = ["from", "to", "amount"];
const CURRENCY_TITLES: [&str; 3] = ["currency", "currency code", "ccy"];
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
    /// Those of the list id and the date.
    properties: [Option<usize>; 2],
    ignored: Vec<usize>,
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
    fn new(header: &StringRecord, ignored_names: &[String]) -> Result<Self> {
        if let Some(name) = header.iter().find(|name| name.starts_with(RESULT_COLUMN_PREFIX)) {
            bail!(
                "it has the column {name}, so it holds the results of payments; to continue those, pass the original file"
            );
        }
        let ignored: BTreeSet<_> =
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
        let properties = [find_column(LIST_NAME)?, find_column(DATE_NAME)?];
        let is_unknown = |index: &usize| !sent.contains(index) && !ignored.contains(index);
        let unknown = (0..header.len()).filter(is_unknown).collect();
        let ignored = Vec::from_iter(ignored);
        Ok(Self { from, to, amount, remittance, reference, currency, properties, ignored, unknown })
    }

    fn parse_row(
        &self,
        &SheetRow { line, ref cells, .. }: &SheetRow,
        amount_format: AmountFormat,
        identity: &mut IdentityBuilder,
    ) -> Result<Row> {
        let payment = Payment {
            from: parse_account("from", cells[self.from].trim())?,
            to: parse_account("to", cells[self.to].trim())?,
            amount: amount_format.parse_amount(cells[self.amount].trim())?,
            // Saving a file again may add or remove the quotes that keep white space.
            remittance: self.remittance.map_or("", |index| cells[index].trim()).into(),
        };
        match self.reference {
            Some(index) => {
                Ok(identity.create_row(line, payment, parse_reference(cells[index].trim())?))
            }
            None => {
                identity.derive_row(line, payment, self.ignored.iter().map(|&index| &cells[index]))
            }
        }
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

/// Reads the next filled row. In a file that `is_encoded`, a corrected cell may be plain text.
fn read_row(
    sheet: &mut Sheet<impl Read + Seek>,
    row: &mut SheetRow,
    is_encoded: bool,
) -> Result<bool> {
    let has_row = sheet.read_filled_row(row)?;
    if is_encoded {
        let decode_cell = |cell| decode_text_cell(cell).unwrap_or_else(|| cell.into());
        row.cells = row.cells.iter().map(decode_cell).collect();
    }
    Ok(has_row)
}

/// Reads a CSV with a list id, a date, the columns `from`, `to` and `amount`, and optionally
/// `reference`, `remittance` and `currency`. [`crate::Plan`] compares the currency with the ledger's.
pub fn read_csv(
    mut input: impl Read + Seek,
    options: &CsvOptions,
    list_options: &ListOptions,
) -> Result<PaymentList> {
    let byte_count = input.seek(SeekFrom::End(0))?;
    ensure!(byte_count <= MAX_FILE_BYTES, "it exceeds {MAX_FILE_BYTES} bytes; split it");
    input.rewind()?;
    let input_digest = hash_input(&mut input)?;
    let mut sheet = Sheet::read_header(input, &REQUIRED_COLUMNS, is_payment_row)?;
    let is_encoded = list_title_values(&sheet.titles, UNPAID_TITLE).next().is_some();
    let mut ignored_names = options.ignored_columns.clone();
    // A file of unpaid rows takes the options of its original, but has replaced that column.
    ignored_names.retain(|name| !is_encoded || normalize_name(name) != "reference");
    let mut columns = Columns::new(&sheet.header, &ignored_names)?;
    let text_columns = [columns.reference, columns.remittance];
    check_padded_header(&sheet, text_columns)?;
    let mut properties = ListProperties::new(&sheet.titles, columns.properties)?;
    let mut row = SheetRow::default();
    ensure!(read_row(&mut sheet, &mut row, is_encoded)?, "no payment follows the header");
    (sheet.check_cell_count(&row).and_then(|()| properties.add_row(&row)))
        .with_context(|| format!("line {}", row.line))?;
    let (id, date) = properties.get_values()?;
    let mut identity = IdentityBuilder::new(id, date);
    let mut builder = ListBuilder::new(*list_options, sheet.header.clone(), sheet.delimiter);
    let (mut errors, mut invalid_row_count, mut has_row) = (Vec::new(), 0, true);
    let mut currency = DeclaredCurrency::new(options.amount_format);
    let is_ignored = |name: &str| ignored_names.iter().any(|own| normalize_name(own) == name);
    for name in CURRENCY_TITLES.into_iter().filter(|_| !is_ignored("currency")) {
        // A further cell may be a note.
        for (line, values) in list_title_values(&sheet.titles, name) {
            currency.add_code(values[0], line).with_context(|| format!("line {line}"))?;
        }
    }
    while has_row {
        let SheetRow { line, ref cells, .. } = row;
        let result = sheet.check_cell_count(&row).and_then(|()| {
            check_merged_rows(cells, sheet.delimiter.into())?;
            check_padded_cells(&row, text_columns, sheet.delimiter.into())?;
            // A cut between two quotation marks looks like a closed cell, and a total must detect every cut.
            let is_confirmed = match list_options.expected_total {
                Some(_) => columns.amount == cells.len() - 1,
                None => row.is_last_cell_quoted,
            };
            sheet.check_terminator(&row, is_confirmed)?;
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
            properties.add_row(&row)?;
            builder.add_row(columns.parse_row(&row, options.amount_format, &mut identity)?, cells)
        });
        if let Err(error) = result {
            invalid_row_count += 1;
            if invalid_row_count <= MAX_REPORTED_ERRORS {
                errors.push(format!("line {line}: {error:#}"));
            }
        }
        has_row = read_row(&mut sheet, &mut row, is_encoded)?;
    }
    let error_count = errors.len() + invalid_row_count.saturating_sub(MAX_REPORTED_ERRORS);
    ensure!(errors.is_empty(), "errors: {error_count}\n  {}", errors.join("\n  "));
    let identity = identity.build_identity(input_digest, options.amount_format, is_encoded);
    let mut list = builder.build_list(Source::Csv(identity))?;
    list.currency = currency;
    Ok(list)
}
