//! A statement as one table: an opening row that holds the proof, the postings, and a closing row.
//!
//! The reader formats each parsed row again and compares the cells, so no cell is unverified.

use std::io::BufRead;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use borsh::BorshDeserialize;
use csv::StringRecord;
use wulan_payment_file::spreadsheet::{
    BYTE_ORDER_MARK, DELIMITERS, decode_text_cell, encode_text_cell,
};
use wulan_types::{
    AccountId, CertifiedCurrency, Disclosure, EntryPosition, Genesis, PaymentTerms, Posting,
    Reference, Remittance, ReturnLink, StatementCertificate, StatementSummary, decode, encode,
};

use super::check::{StatementCheck, describe_subject};
use crate::output::parse_time;

const HEADER: [&str; 22] = [
    "type",
    "height",
    "index",
    "ledger_time",
    "from_bank",
    "from_account",
    "to_bank",
    "to_account",
    "debit",
    "credit",
    "balance",
    "reference",
    "remittance",
    "request_id",
    "request_digest",
    "proof",
    "currency",
    "exponent",
    "return_reason",
    "original_height",
    "original_index",
    "original_reference",
];
/// Statements of version 2 lack the later columns.
const REQUIRED_COLUMN_COUNT: usize = 16;
/// Marks a remittance that is not UTF-8.
const HEX_PREFIX: &str = "hex:";
const TERMS_PREFIX: &str = "terms:";
const DISCLOSURE_PREFIX: &str = "key:";
/// Precedes the bytes of a remittance that the export could not decrypt.
const UNREADABLE_PREFIX: &str = "unreadable:";

type Cells<T> = [T; HEADER.len()];

/// Formats the rows of one statement, in order.
#[derive(Clone)]
pub(super) struct RowFormatter {
    summary: StatementSummary,
    currency: Option<CertifiedCurrency>,
    balance: i128,
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

fn format_hex(bytes: &[u8]) -> String {
    format!("{HEX_PREFIX}{}", const_hex::encode(bytes))
}

fn parse_hex(cell: &str) -> Option<Vec<u8>> {
    hex::decode(cell.strip_prefix(HEX_PREFIX)?).ok()
}

fn parse_opening_proof(cell: &str) -> Option<(StatementCertificate, Option<CertifiedCurrency>)> {
    let mut rest = &parse_hex(cell)?[..];
    let certificate = StatementCertificate::deserialize(&mut rest).ok()?;
    Some((certificate, (!rest.is_empty()).then(|| decode(rest)).transpose().ok()?))
}

/// Formats the row's return link, terms and disclosure, each if it has one.
fn format_posting_proof(Posting { return_link, terms, disclosure, .. }: &Posting) -> String {
    let terms = (!terms.is_default())
        .then(|| format!("{TERMS_PREFIX}{}", const_hex::encode(encode(terms))));
    let disclosure = disclosure
        .as_ref()
        .map(|own| format!("{DISCLOSURE_PREFIX}{}", const_hex::encode(encode(own))));
    return_link
        .iter()
        .map(|link| format_hex(&encode(link)))
        .chain(terms)
        .chain(disclosure)
        .collect()
}

/// Returns the rest of the cell, and its disclosure.
fn split_disclosure(cell: &str) -> Option<(&str, Option<Box<Disclosure>>)> {
    let Some((rest, digits)) = cell.split_once(DISCLOSURE_PREFIX) else {
        return Some((cell, None));
    };
    Some((rest, Some(decode(&hex::decode(digits).ok()?).ok()?)))
}

fn format_remittance(remittance: &Remittance) -> String {
    match remittance.get_text() {
        Some(text) => encode_text_cell(text),
        None if remittance.is_encrypted() => {
            format!("{UNREADABLE_PREFIX}{}", const_hex::encode(&remittance.0))
        }
        None => format_hex(&remittance.0),
    }
}

fn parse_posting_proof(cell: &str) -> Option<(Option<Box<ReturnLink>>, PaymentTerms)> {
    let (link, terms) = match cell.split_once(TERMS_PREFIX) {
        Some((link, terms)) => (link, decode(&hex::decode(terms).ok()?).ok()?),
        None => (cell, PaymentTerms::default()),
    };
    Some((if link.is_empty() { None } else { Some(decode(&parse_hex(link)?).ok()?) }, terms))
}

impl RowFormatter {
    pub fn new(summary: &StatementSummary, currency: Option<CertifiedCurrency>) -> Self {
        Self { summary: summary.clone(), currency, balance: summary.opening_balance.into() }
    }

    fn format_currency_code(&self) -> String {
        format_optional(self.currency.as_ref().map(|currency| currency.value.get_code()))
    }

    fn format_exponent(&self) -> String {
        format_optional(self.currency.as_ref().map(|currency| currency.value.get_exponent()))
    }

    fn format_boundary(&self, kind: &str, height: u64, balance: u64, proof: &str) -> Cells<String> {
        HEADER.map(|column| match column {
            "type" => kind.into(),
            "height" => height.to_string(),
            "balance" => balance.to_string(),
            "remittance" => describe_subject(&self.summary),
            "proof" => proof.into(),
            "currency" => self.format_currency_code(),
            "exponent" => self.format_exponent(),
            _ => String::new(),
        })
    }

    fn format_opening(&self, certificate: &StatementCertificate) -> Cells<String> {
        let proof = [encode(certificate), self.currency.as_ref().map(encode).unwrap_or_default()];
        let (summary, proof) = (&self.summary, format_hex(&proof.concat()));
        self.format_boundary("opening", summary.opening_height, summary.opening_balance, &proof)
    }

    fn format_closing(&self) -> Cells<String> {
        let summary = &self.summary;
        self.format_boundary("closing", summary.closing_height, summary.closing_balance, "")
    }

    fn format_posting(&mut self, posting: &Posting) -> Result<Cells<String>> {
        let (debit, credit) = posting.get_debit_and_credit(self.summary.scope);
        self.balance += posting.get_change(self.summary.scope);
        let kind = match (debit, credit) {
            (0, _) => "credit",
            (_, 0) => "debit",
            _ => "internal",
        };
        let remittance = posting.remittance.as_ref().map(format_remittance);
        let link = posting.return_link.as_deref();
        let format_reference = |reference: Option<&Reference>| {
            format_optional(reference.map(|text| encode_text_cell(text.as_str())))
        };
        Ok([
            kind.into(),
            posting.position.height.to_string(),
            posting.position.index.to_string(),
            format!("{:.6}", jiff::Timestamp::from_microsecond(posting.ledger_time.try_into()?)?),
            format_optional(posting.from.map(|account| account.bank)),
            format_optional(posting.from.map(|account| account.number)),
            format_optional(posting.to.map(|account| account.bank)),
            format_optional(posting.to.map(|account| account.number)),
            debit.to_string(),
            credit.to_string(),
            self.balance.to_string(),
            format_reference(posting.reference.as_ref()),
            remittance.unwrap_or_default(),
            posting.request_id.to_string(),
            posting.request_digest.to_string(),
            format_posting_proof(posting),
            self.format_currency_code(),
            self.format_exponent(),
            format_optional(link.map(|link| encode_text_cell(link.reason.as_str()))),
            format_optional(link.map(|link| link.original_position.height)),
            format_optional(link.map(|link| link.original_position.index)),
            format_reference(link.and_then(|link| link.original_reference.as_ref())),
        ])
    }

    pub fn encode_opening(&self, certificate: &StatementCertificate) -> Result<Vec<u8>> {
        let mut writer = csv::Writer::from_writer(Vec::from(BYTE_ORDER_MARK));
        writer.write_record(HEADER)?;
        writer.write_record(self.format_opening(certificate))?;
        Ok(writer.into_inner()?)
    }

    /// `change` is the sum of the changes of all earlier rows.
    pub fn encode_rows(&self, change: i128, postings: &[Posting]) -> Result<Vec<u8>> {
        let mut formatter = Self { balance: self.balance + change, ..self.clone() };
        let mut writer = csv::Writer::from_writer(Vec::new());
        for posting in postings {
            writer.write_record(formatter.format_posting(posting)?)?;
        }
        Ok(writer.into_inner()?)
    }

    pub fn encode_closing(&self) -> Result<Vec<u8>> {
        let mut writer = csv::Writer::from_writer(Vec::new());
        writer.write_record(self.format_closing())?;
        Ok(writer.into_inner()?)
    }
}

/// A row with one cell for each column.
#[derive(Default)]
struct Row {
    cells: StringRecord,
    /// Where the file has each column of [`HEADER`].
    column_indexes: Cells<usize>,
}

impl Row {
    /// Only the payer's text may end with white space.
    fn get_cell_at(&self, column_index: usize) -> &str {
        let cell =
            self.cells.get(self.column_indexes[column_index]).unwrap_or_default().trim_start();
        if cell.starts_with('\'') { cell } else { cell.trim_end() }
    }

    fn get_cell(&self, column: &str) -> &str {
        HEADER.iter().position(|&name| name == column).map_or("", |index| self.get_cell_at(index))
    }

    /// Takes this row as the header.
    fn locate_columns(&mut self) -> Result<()> {
        for (index, name) in self.column_indexes.iter_mut().zip(HEADER) {
            let position =
                self.cells.iter().position(|cell| cell.trim().eq_ignore_ascii_case(name));
            let is_optional = HEADER[REQUIRED_COLUMN_COUNT..].contains(&name);
            *index = position.or(is_optional.then_some(usize::MAX)).with_context(|| {
                format!("the first row lacks the column {name:?}; expected JSON or CSV in UTF-8, with nothing above the header")
            })?;
        }
        self.check_extra_cells()
    }

    fn check_extra_cells(&self) -> Result<()> {
        let is_extra = |(index, cell): &(usize, &str)| {
            !self.column_indexes.contains(index) && !cell.trim().is_empty()
        };
        match self.cells.iter().enumerate().find(is_extra) {
            Some((index, cell)) => {
                bail!("cell {} is {cell:?}, but no proof covers an added column", index + 1)
            }
            None => Ok(()),
        }
    }

    fn decode_cell<T>(&self, column: &str, decode: impl FnOnce(&str) -> Option<T>) -> Result<T> {
        let cell = self.get_cell(column);
        decode(cell).with_context(|| format!("{column} is {cell:?}, which no export contains"))
    }

    fn parse_cell<T: FromStr>(&self, column: &str) -> Result<T> {
        self.decode_cell(column, |cell| cell.parse().ok())
    }

    fn decode_optional<T>(
        &self,
        column: &str,
        decode: impl FnOnce(&str) -> Option<T>,
    ) -> Result<Option<T>> {
        self.decode_cell(
            column,
            |cell| if cell.is_empty() { Some(None) } else { decode(cell).map(Some) },
        )
    }

    fn parse_account(&self, bank_column: &str, number_column: &str) -> Result<Option<AccountId>> {
        let bank = self.decode_optional(bank_column, |cell| cell.parse().ok())?;
        bank.map(|bank| Ok(AccountId { bank, number: self.parse_cell(number_column)? })).transpose()
    }

    fn parse_posting(&self) -> Result<Posting> {
        let (height, index) = (self.parse_cell("height")?, self.parse_cell("index")?);
        let ((return_link, terms), disclosure) = self.decode_cell("proof", |cell| {
            let (rest, disclosure) = split_disclosure(cell)?;
            Some((parse_posting_proof(rest)?, disclosure))
        })?;
        Ok(Posting {
            position: EntryPosition { height, index },
            ledger_time: self.decode_cell("ledger_time", |cell| parse_time(cell).ok())?,
            request_id: self.parse_cell("request_id")?,
            request_digest: self.parse_cell("request_digest")?,
            from: self.parse_account("from_bank", "from_account")?,
            to: self.parse_account("to_bank", "to_account")?,
            amount: u64::max(self.parse_cell("debit")?, self.parse_cell("credit")?),
            reference: self
                .decode_optional("reference", |cell| decode_text_cell(cell)?.try_into().ok())?,
            return_link,
            terms,
            disclosure,
            remittance: self.decode_optional("remittance", |cell| {
                decode_text_cell(cell)
                    .map(String::into_bytes)
                    .or_else(|| parse_hex(cell))
                    .or_else(|| hex::decode(cell.strip_prefix(UNREADABLE_PREFIX)?).ok())
                    .map(Remittance)
            })?,
        })
    }

    fn compare_cells(&self, expected_cells: Cells<String>) -> Result<()> {
        for (index, (column, expected)) in HEADER.into_iter().zip(expected_cells).enumerate() {
            let actual = self.get_cell_at(index);
            let is_equal = actual == expected
                || (column == "ledger_time"
                    && parse_time(actual)
                        .is_ok_and(|time| parse_time(&expected).ok() == Some(time)));
            ensure!(is_equal, "{column} is {actual:?}, expected {expected:?}");
        }
        self.check_extra_cells()
    }
}

struct CsvReader<R> {
    reader: csv::Reader<R>,
    row: Row,
}

impl<R: BufRead> CsvReader<R> {
    /// Reads the next row that is not empty. Returns false at the end of the file.
    fn advance_row(&mut self) -> Result<bool> {
        while self.reader.read_record(&mut self.row.cells)? {
            if self.row.cells.iter().any(|cell| !cell.trim().is_empty()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn read_rows(&mut self, genesis: &Genesis) -> Result<StatementCheck> {
        self.advance_row()?;
        self.row.locate_columns()?;
        let is_opening = self.advance_row()? && self.row.get_cell("type") == "opening";
        ensure!(is_opening, "expected the row of type \"opening\"");
        let (certificate, currency) = self.row.decode_cell("proof", parse_opening_proof)?;
        let mut formatter = RowFormatter::new(&certificate.summary, currency.clone());
        self.row.compare_cells(formatter.format_opening(&certificate))?;
        let mut check = StatementCheck { currency, ..StatementCheck::new(genesis, certificate) };
        while self.advance_row()? {
            if self.row.get_cell("type") == "closing" {
                self.row.compare_cells(formatter.format_closing())?;
                ensure!(!self.advance_row()?, "expected no row after the closing row");
                return Ok(check);
            }
            let posting = self.row.parse_posting()?;
            self.row.compare_cells(formatter.format_posting(&posting)?)?;
            check.add_posting(&posting)?;
        }
        bail!("the file ends without the row of type \"closing\"")
    }
}

pub(super) fn read_csv(mut input: impl BufRead, genesis: &Genesis) -> Result<StatementCheck> {
    let delimiter = input.fill_buf()?.iter().copied().find(|byte| DELIMITERS.contains(byte));
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter.unwrap_or(b',')).has_headers(false).flexible(true);
    let mut reader = CsvReader { reader: builder.from_reader(input), row: Row::default() };
    let result = reader.read_rows(genesis);
    result.with_context(|| {
        format!("line {}", reader.row.cells.position().map_or(1, csv::Position::line))
    })
}
