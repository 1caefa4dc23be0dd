//! Turns the rows of a CSV into payments with references. Every row is checked before any is paid.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use wulan_types::{
    AccountId, Digest, MAX_REMITTANCE_BYTES, Reference, ReferencedTransfer, ReplicaId, Request,
};

use super::amount::AmountFormat;
use super::batch::{BatchId, CellChecksum};
use super::sheet::{Sheet, SheetRow, find_columns, normalize_name};

const MAX_REPORTED_ERRORS: usize = 10;
/// Only a results file has this column.
pub const REQUEST_ID_COLUMN: &str = "wulan_request_id";
/// A column whose normalized name contains one of these may say that a row is not to be paid now,
/// or not in the ledger's currency.
const CONDITION_NAMES: [&str; 9] = [
    "currency",
    "ccy",
    "status",
    "valuedate",
    "executiondate",
    "paymentdate",
    "paydate",
    "settlementdate",
    "duedate",
];

/// What a row pays.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Payment {
    pub from: AccountId,
    pub to: AccountId,
    pub amount: u64,
    pub remittance: String,
}

impl Payment {
    pub fn from_request(request: &Request) -> Option<Self> {
        let (from, to, amount) = request.operation.get_transfer()?;
        let remittance = str::from_utf8(request.get_remittance()).ok()?.into();
        Some(Self { from, to, amount, remittance })
    }

    /// Returns what identifies a row that has no reference. Saving a file again may add or remove
    /// the quotes that keep white space, so the remittance is trimmed.
    pub fn get_identity(&self) -> (AccountId, AccountId, u64, &str) {
        (self.from, self.to, self.amount, self.remittance.trim())
    }
}

#[derive(Debug)]
pub struct Row {
    pub source: SheetRow,
    pub payment: Payment,
    pub reference: Reference,
    /// Present if the reference comes from a batch id.
    pub checksum: Option<CellChecksum>,
}

impl Row {
    pub fn create_transfer(&self) -> ReferencedTransfer {
        let Payment { from, to, amount, ref remittance } = self.payment;
        ReferencedTransfer::new(from, to, amount, self.reference.clone(), remittance.as_bytes())
    }
}

/// A file whose rows are all valid, have distinct references, and debit one bank.
#[derive(Debug)]
pub struct Table {
    pub delimiter: u8,
    pub header: StringRecord,
    /// The named columns that are not part of a payment.
    pub unsent_columns: Vec<String>,
    pub rows: Vec<Row>,
}

impl Table {
    pub fn get_bank(&self) -> ReplicaId {
        self.rows[0].payment.from.bank
    }
}

enum ReferenceSource<'a> {
    Column(usize),
    Batch(&'a BatchId),
}

struct Columns<'a> {
    from: usize,
    to: usize,
    amount: usize,
    remittance: Option<usize>,
    reference: ReferenceSource<'a>,
    /// The named columns that are neither sent nor in `--ignore-column`, with normalized names.
    others: Vec<(usize, String)>,
}

/// Returns whether two of `cells` are accounts.
fn is_payment_like<'a>(cells: impl Iterator<Item = &'a str>) -> bool {
    let is_account = |cell: &&str| cell.trim_matches([' ', '"']).parse::<AccountId>().is_ok();
    cells.filter(is_account).count() >= 2
}

fn parse_reference(text: &str) -> Result<Reference> {
    ensure!(!text.is_empty(), "reference is empty");
    ensure!(
        !(text.to_uppercase().contains("E+") && text.replace(',', ".").parse::<f64>().is_ok()),
        "reference {text:?} is a number that a spreadsheet has rounded; format the column as text"
    );
    Ok(text.parse()?)
}

/// The rules that a row must meet.
#[derive(Default)]
pub struct RowParser {
    pub amount_format: AmountFormat,
    pub bank_count: usize,
    pub batch_id: Option<BatchId>,
    pub ignored_columns: Vec<String>,
}

impl RowParser {
    pub fn parse_table(&self, bytes: &[u8]) -> Result<Table> {
        let sheet = Sheet::parse_bytes(bytes, &["from", "to", "amount"])?;
        if let Some(row) = sheet.titles.iter().find(|row| is_payment_like(row.cells.iter())) {
            bail!("line {}: a payment precedes the header", row.line);
        }
        let columns = self.find_columns(&sheet.header)?;
        check_conditions(&sheet, &columns)?;
        let Sheet { delimiter, header, rows: sources, .. } = sheet;
        let (mut rows, mut errors) = (Vec::<Row>::new(), Vec::new());
        let (mut occurrence_counts, mut reference_lines) = (HashMap::new(), HashMap::new());
        for source in sources {
            let line = source.line;
            let result = check_layout(&source, header.len(), delimiter.into())
                .and_then(|()| self.parse_row(source, &columns, &mut occurrence_counts))
                .and_then(|row| check_uniqueness(row, rows.first(), &mut reference_lines));
            match result {
                Ok(row) => rows.push(row),
                Err(error) => errors.push(format!("line {line}: {error:#}")),
            }
        }
        if !errors.is_empty() {
            let error_count = errors.len();
            errors.truncate(MAX_REPORTED_ERRORS);
            bail!("invalid rows: {error_count}\n  {}", errors.join("\n  "));
        }
        ensure!(!rows.is_empty(), "no payment follows the header");
        let unsent_columns = columns.others.iter().map(|&(index, _)| header[index].into());
        Ok(Table { delimiter, unsent_columns: unsent_columns.collect(), header, rows })
    }

    fn find_columns(&self, header: &StringRecord) -> Result<Columns<'_>> {
        ensure!(
            find_columns(header, REQUEST_ID_COLUMN).is_empty(),
            "it has the column {REQUEST_ID_COLUMN}, so it holds the results of payments; to continue those, pass the original file"
        );
        let ignored: Vec<_> =
            self.ignored_columns.iter().flat_map(|name| find_columns(header, name)).collect();
        let mut used = Vec::new();
        let mut find_column = |name| {
            let mut indexes = find_columns(header, name);
            indexes.retain(|index| !ignored.contains(index));
            ensure!(indexes.len() <= 1, "the header has {} columns named {name}", indexes.len());
            used.extend(&indexes);
            Ok(indexes.pop())
        };
        let mut require_column = |name| {
            find_column(name)?.with_context(|| format!("--ignore-column must not name {name}"))
        };
        let (from, to) = (require_column("from")?, require_column("to")?);
        let amount = require_column("amount")?;
        let remittance = find_column("remittance")?;
        let reference = match (find_column("reference")?, &self.batch_id) {
            (Some(index), None) => ReferenceSource::Column(index),
            (None, Some(batch_id)) => ReferenceSource::Batch(batch_id),
            (Some(_), Some(_)) => bail!(
                "it has a reference column, which names each payment; remove --batch-id, or pass --ignore-column reference"
            ),
            (None, None) => bail!(
                "it needs a reference column with a unique name for each payment, or --batch-id with a unique name for the whole list, such as wages-2027-01; the ledger uses either to pay each row once"
            ),
        };
        let others = (header.iter().map(normalize_name).enumerate())
            .filter(|(index, _)| !header[*index].is_empty())
            .filter(|(index, _)| !used.contains(index) && !ignored.contains(index))
            .collect();
        Ok(Columns { from, to, amount, remittance, reference, others })
    }

    fn parse_row(
        &self,
        source: SheetRow,
        columns: &Columns,
        occurrence_counts: &mut HashMap<Digest, u32>,
    ) -> Result<Row> {
        let get_value = |index| source.get_cell(index).trim();
        let payment = Payment {
            from: self.parse_account("from", get_value(columns.from))?,
            to: self.parse_account("to", get_value(columns.to))?,
            amount: self.amount_format.parse_amount(get_value(columns.amount))?,
            remittance: columns.remittance.map_or("", |index| source.get_cell(index)).into(),
        };
        ensure!(payment.amount > 0, "amount is zero");
        ensure!(payment.from != payment.to, "from and to are both {}", payment.to);
        let byte_count = payment.remittance.len();
        ensure!(
            byte_count <= MAX_REMITTANCE_BYTES,
            "remittance has {byte_count} bytes, the limit is {MAX_REMITTANCE_BYTES}"
        );
        let (reference, checksum) = match columns.reference {
            ReferenceSource::Column(index) => (parse_reference(get_value(index))?, None),
            ReferenceSource::Batch(batch_id) => {
                let reference = batch_id.derive_reference(&payment, occurrence_counts)?;
                let cells = columns.others.iter().map(|(index, name)| (&**name, get_value(*index)));
                (reference, Some(batch_id.compute_checksum(cells)))
            }
        };
        Ok(Row { source, payment, reference, checksum })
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

/// Fails if a row states a condition that paying it would ignore.
fn check_conditions(sheet: &Sheet, columns: &Columns) -> Result<()> {
    for (index, name) in &columns.others {
        if CONDITION_NAMES.iter().any(|condition| name.contains(condition))
            && let Some(row) = sheet.rows.iter().find(|row| !row.get_cell(*index).trim().is_empty())
        {
            bail!(
                "line {}: column {1:?} is {2:?}, but every row would be paid now and in the ledger's currency, whatever it says; remove the rows that are not to be paid so, then pass --ignore-column {1:?}",
                row.line,
                &sheet.header[*index],
                row.get_cell(*index)
            );
        }
    }
    Ok(())
}

fn check_layout(row: &SheetRow, column_count: usize, delimiter: char) -> Result<()> {
    if let Some(cell) = row.cells.iter().skip(column_count).find(|cell| !cell.trim().is_empty()) {
        bail!("cell {cell:?} has no column; quote a value that contains {delimiter:?}");
    }
    let mut inner_lines = row.cells.iter().flat_map(|cell| cell.lines().skip(1));
    ensure!(
        !inner_lines.any(|line| is_payment_like(line.split(delimiter))),
        "a quotation mark is not closed, so a cell contains the following rows"
    );
    Ok(())
}

fn check_uniqueness(
    row: Row,
    first_row: Option<&Row>,
    reference_lines: &mut HashMap<Reference, u64>,
) -> Result<Row> {
    let first_row = first_row.unwrap_or(&row);
    ensure!(
        row.payment.from.bank == first_row.payment.from.bank,
        "from is {}, but line {} debits bank {}, and a key pays for one bank only",
        row.payment.from,
        first_row.source.line,
        first_row.payment.from.bank
    );
    if let Some(line) = reference_lines.insert(row.reference.clone(), row.source.line) {
        bail!("reference {:?} is also on line {line}", row.reference.as_str());
    }
    Ok(row)
}
