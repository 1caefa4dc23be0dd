//! Statement files of any size. One is published only after all of its rows are verified.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use jiff::civil::Date;
use tempfile::NamedTempFile;
use wulan_payment_file::iso20022::{AccountMap, CamtWriter};
use wulan_payment_file::spreadsheet::BYTE_ORDER_MARK;
use wulan_types::{
    CertifiedCurrency, Currency, Genesis, Posting, StatementCertificate, StatementSummary,
};

use super::ExportArguments;
use super::check::{StatementCheck, Turnover};
use super::csv_format::{CsvWriter, read_csv};
use super::json_format::{JsonWriter, read_json};
use crate::output::{Exit, Printer};

const BUFFER_BYTES: usize = 256 * 1024;

/// A temporary file with its destination.
pub(super) struct StatementWriter {
    file: NamedTempFile,
    /// `None` stands for standard output.
    path: Option<PathBuf>,
    format: Format,
    printer: Printer,
}

enum Format {
    Csv,
    Json,
    Camt(AccountMap, Option<Date>),
}

enum Encoder {
    Camt(Box<CamtWriter<BufWriter<File>>>),
    Csv(Box<CsvWriter<BufWriter<File>>>),
    Json(JsonWriter<BufWriter<File>>),
}

/// A [`StatementWriter`] that has written the opening.
pub(super) struct RowWriter {
    destination: StatementWriter,
    encoder: Encoder,
    summary: StatementSummary,
    currency: Option<Currency>,
    turnover: Turnover,
}

impl StatementWriter {
    pub fn new(arguments: &ExportArguments, printer: Printer) -> Result<Self> {
        let ExportArguments { output, date, account_map, .. } = arguments;
        let Some(path) = output else {
            let format = if printer.is_json { Format::Json } else { Format::Csv };
            let file = NamedTempFile::new()?;
            return Ok(Self { file, path: None, format, printer });
        };
        ensure!(!path.exists(), "--output {} exists, and is never overwritten", path.display());
        let format = match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
            Some("json") => Format::Json,
            Some("csv") => Format::Csv,
            Some("xml") => {
                let account_map = account_map.as_deref().map(AccountMap::read_file).transpose()?;
                Format::Camt(account_map.unwrap_or_default(), *date)
            }
            _ => {
                bail!("--output is {}, expected the extension .csv, .json or .xml", path.display())
            }
        };
        ensure!(
            matches!(format, Format::Camt(..)) || (date.is_none() && account_map.is_none()),
            "--date and --account-map need an --output with the extension .xml"
        );
        let file = NamedTempFile::new_in(path.parent().unwrap_or(path))
            .with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { file, path: Some(path.into()), format, printer })
    }

    pub fn needs_currency(&self) -> bool {
        matches!(self.format, Format::Camt(..))
    }

    pub fn write_opening(
        self,
        certificate: &StatementCertificate,
        currency: Option<&CertifiedCurrency>,
    ) -> Result<RowWriter> {
        let output = BufWriter::with_capacity(BUFFER_BYTES, self.file.reopen()?);
        let encoder = match &self.format {
            Format::Camt(account_map, date) => {
                let (summary, currency) = (&certificate.summary, currency.map(|own| own.value));
                Encoder::Camt(
                    CamtWriter::new(output, summary, currency, account_map.clone(), *date)?.into(),
                )
            }
            Format::Json => Encoder::Json(JsonWriter::new(output, certificate, currency)?),
            Format::Csv => Encoder::Csv(CsvWriter::new(output, certificate, currency)?.into()),
        };
        let summary = certificate.summary.clone();
        let currency = currency.map(|currency| currency.value);
        Ok(RowWriter {
            destination: self,
            encoder,
            summary,
            currency,
            turnover: Turnover::default(),
        })
    }
}

impl RowWriter {
    pub fn write_posting(&mut self, posting: &Posting) -> Result<()> {
        self.turnover.add_posting(self.summary.scope, posting);
        match &mut self.encoder {
            Encoder::Camt(writer) => writer.write_posting(posting),
            Encoder::Csv(writer) => writer.write_posting(posting),
            Encoder::Json(writer) => writer.write_posting(posting),
        }
    }

    /// `proof` says what the statement was verified against.
    pub fn finish_statement(self, proof: &str) -> Result<Exit> {
        match self.encoder {
            Encoder::Camt(writer) => writer.write_closing()?,
            Encoder::Csv(writer) => writer.write_closing()?,
            Encoder::Json(writer) => writer.write_closing()?,
        }
        let StatementWriter { mut file, path, printer, .. } = self.destination;
        let Some(path) = path else {
            let mut output = io::stdout().lock();
            printer.check_write(io::copy(&mut file, &mut output).and_then(|_| output.flush()));
            return Ok(Exit::Success);
        };
        file.as_file().sync_data()?;
        file.persist_noclobber(&path)
            .with_context(|| format!("cannot create {}", path.display()))?;
        Ok(self.turnover.print_report(&self.summary, self.currency, proof, printer))
    }
}

/// Adds every row of `file` to the check of its own summary.
pub(super) fn read_statement_file(file: File, genesis: &Genesis) -> Result<StatementCheck> {
    let mut input = BufReader::with_capacity(BUFFER_BYTES, file);
    if input.fill_buf()?.starts_with(BYTE_ORDER_MARK.as_bytes()) {
        input.consume(BYTE_ORDER_MARK.len());
    }
    match input.fill_buf()?.trim_ascii_start().first() {
        Some(b'{') => read_json(input, genesis),
        Some(b'<') => bail!("a camt.053 has no proof; export the statement as .csv or .json"),
        _ => read_csv(input, genesis),
    }
}
