//! Reads a CSV of payments. Every row is checked before any is paid.

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use serde::Serialize;
use wulan_types::{AccountId, MAX_REQUEST_BYTES, Operation, Request, TRANSFER_OVERHEAD_BYTES};

use super::amount::AmountFormat;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header is among this many first rows.
const MAX_TITLE_ROWS: usize = 100;
const MAX_REPORTED_ERRORS: usize = 10;
const MAX_REMITTANCE_BYTES: usize = MAX_REQUEST_BYTES - TRANSFER_OVERHEAD_BYTES;
/// Only a results file has this column.
pub const REQUEST_ID_COLUMN: &str = "wulan_request_id";

/// What a row pays. Equal payments are interchangeable.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize)]
pub struct Payment {
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u64,
    pub remittance: String,
}

impl Payment {
    pub fn from_request(request: &Request) -> Option<Self> {
        let Operation::Transfer { from, to, amount } = request.operation else { return None };
        let remittance = str::from_utf8(request.get_remittance()).ok()?.into();
        Some(Self { from, to, amount, remittance })
    }

    pub fn create_operation(&self) -> Operation {
        Operation::Transfer { from: self.from, to: self.to, amount: self.amount }
    }
}

#[derive(Debug)]
pub struct Row {
    pub line: u64,
    pub payment: Payment,
    pub cells: StringRecord,
}

/// A file whose rows are all valid.
#[derive(Debug)]
pub struct Table {
    pub delimiter: u8,
    /// Without trailing empty cells.
    pub header: StringRecord,
    /// The named columns that are not part of a payment.
    pub ignored_columns: Vec<String>,
    pub rows: Vec<Row>,
}

struct Columns {
    from: usize,
    to: usize,
    amount: usize,
    remittance: Option<usize>,
    count: usize,
}

/// Returns the indexes of the cells that equal `name` but for case, spacing and punctuation.
fn find_columns(header: &StringRecord, name: &str) -> Vec<usize> {
    let normalize_name = |text: &str| {
        text.to_lowercase()
            .replace(|symbol: char| !symbol.is_alphanumeric(), "")
            .replace("account", "")
    };
    let name = normalize_name(name);
    (0..header.len()).filter(|&index| normalize_name(&header[index]) == name).collect()
}

fn is_header(record: &StringRecord) -> bool {
    ["from", "to", "amount"].iter().all(|name| !find_columns(record, name).is_empty())
}

/// Returns whether two of `cells` are accounts.
fn is_payment_like<'a>(cells: impl Iterator<Item = &'a str>) -> bool {
    let is_account = |cell: &&str| cell.trim_matches([' ', '"']).parse::<AccountId>().is_ok();
    cells.filter(is_account).count() >= 2
}

fn read_records(text: &str, delimiter: u8) -> impl Iterator<Item = csv::Result<StringRecord>> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(Trim::All);
    builder.from_reader(text.as_bytes()).into_records()
}

/// The reader reports the end of the previous record, which precedes any blank lines.
fn get_line(text: &str, record: &StringRecord) -> u64 {
    record.position().map_or(0, |position| {
        let rest = text.bytes().skip(position.byte() as usize);
        position.line() + rest.take_while(|&byte| byte == b'\n').count() as u64
    })
}

impl Columns {
    fn from_header(header: &StringRecord) -> Result<Self> {
        ensure!(
            find_columns(header, REQUEST_ID_COLUMN).is_empty(),
            "it has the column {REQUEST_ID_COLUMN}, so it holds the results of payments; to continue those, pass the original file"
        );
        let find_column = |name| {
            let indexes = find_columns(header, name);
            ensure!(indexes.len() <= 1, "the header has {} columns named {name}", indexes.len());
            Ok(indexes.first().copied())
        };
        let require_column = |name| find_column(name)?.context("a column is missing");
        Ok(Self {
            from: require_column("from")?,
            to: require_column("to")?,
            amount: require_column("amount")?,
            remittance: find_column("remittance")?,
            count: (0..header.len()).rfind(|&index| !header[index].is_empty()).unwrap_or(0) + 1,
        })
    }
}

/// The rules that a row must meet.
pub struct RowParser {
    pub amount_format: AmountFormat,
    pub bank_count: usize,
}

impl RowParser {
    /// Parses UTF-8, or UTF-16 with a byte order mark.
    pub fn parse_table(&self, bytes: &[u8]) -> Result<Table> {
        let (text, _, has_errors) = encoding_rs::UTF_8.decode(bytes);
        ensure!(!has_errors, "it is not UTF-8 text; save it as \"CSV UTF-8\"");
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        let has_header = |&delimiter: &u8| {
            read_records(&text, delimiter).take(MAX_TITLE_ROWS).flatten().any(|row| is_header(&row))
        };
        let delimiter = DELIMITERS.into_iter().find(has_header).context(
            "no row names the columns from, to and amount, separated by commas, semicolons, tabs or bars",
        )?;
        let mut records = read_records(&text, delimiter);
        let mut header = loop {
            let record = records.next().context("the header is missing")??;
            if is_header(&record) {
                break record;
            }
            let line = get_line(&text, &record);
            ensure!(!is_payment_like(record.iter()), "line {line}: a payment precedes the header");
        };
        let columns = Columns::from_header(&header)?;
        header.truncate(columns.count);
        let (mut rows, mut errors) = (Vec::new(), Vec::new());
        for cells in records {
            let cells = cells?;
            if cells.iter().all(str::is_empty) {
                continue;
            }
            let line = get_line(&text, &cells);
            match self.parse_payment(&cells, &columns, delimiter) {
                Ok(payment) => rows.push(Row { line, payment, cells }),
                Err(error) => errors.push(format!("line {line}: {error:#}")),
            }
        }
        if !errors.is_empty() {
            let error_count = errors.len();
            errors.truncate(MAX_REPORTED_ERRORS);
            bail!("invalid rows: {error_count}\n  {}", errors.join("\n  "));
        }
        ensure!(!rows.is_empty(), "no payment follows the header");
        let used = [Some(columns.from), Some(columns.to), Some(columns.amount), columns.remittance];
        let ignored_columns = (header.iter().enumerate())
            .filter(|(index, name)| !name.is_empty() && !used.contains(&Some(*index)))
            .map(|(_, name)| name.into())
            .collect();
        Ok(Table { delimiter, header, ignored_columns, rows })
    }

    fn parse_payment(
        &self,
        cells: &StringRecord,
        columns: &Columns,
        delimiter: u8,
    ) -> Result<Payment> {
        let delimiter = char::from(delimiter);
        if let Some(cell) = cells.iter().skip(columns.count).find(|cell| !cell.is_empty()) {
            bail!("cell {cell:?} has no column; quote a value that contains {delimiter:?}");
        }
        let mut inner_lines = cells.iter().flat_map(|cell| cell.lines().skip(1));
        ensure!(
            !inner_lines.any(|line| is_payment_like(line.split(delimiter))),
            "a quotation mark is not closed, so a cell contains the following rows"
        );
        let get_cell = |index| cells.get(index).unwrap_or_default();
        let payment = Payment {
            from: self.parse_account("from", get_cell(columns.from))?,
            to: self.parse_account("to", get_cell(columns.to))?,
            amount: self.amount_format.parse_amount(get_cell(columns.amount))?,
            remittance: columns.remittance.map(get_cell).unwrap_or_default().into(),
        };
        ensure!(payment.amount > 0, "amount is zero");
        ensure!(payment.from != payment.to, "from and to are both {}", payment.to);
        let byte_count = payment.remittance.len();
        ensure!(
            byte_count <= MAX_REMITTANCE_BYTES,
            "remittance has {byte_count} bytes, the limit is {MAX_REMITTANCE_BYTES}"
        );
        Ok(payment)
    }

    fn parse_account(&self, column: &str, text: &str) -> Result<AccountId> {
        ensure!(!text.is_empty(), "{column} is empty; remove rows of totals or notes");
        let account: AccountId = text.parse().ok().with_context(|| {
            format!(
                "{column} is {text:?}, expected BANK-NUMBER, such as 7-1042; if a spreadsheet made it a date, format the column as text"
            )
        })?;
        ensure!(
            usize::from(account.bank) < self.bank_count,
            "{column} is {account}, expected a bank below {}",
            self.bank_count
        );
        Ok(account)
    }
}
