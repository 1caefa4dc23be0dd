//! Statement files of any size. One is published only after all of its rows are verified.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use tempfile::NamedTempFile;
use wulan_payment_file::spreadsheet::BYTE_ORDER_MARK;
use wulan_types::{
    CertifiedCurrency, Currency, Genesis, Posting, StatementCertificate, StatementSummary,
};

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
    is_json: bool,
    printer: Printer,
}

enum Encoder {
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
    pub fn new(path: Option<&Path>, printer: Printer) -> Result<Self> {
        let Some(path) = path else {
            let file = NamedTempFile::new()?;
            return Ok(Self { file, path: None, is_json: printer.is_json, printer });
        };
        ensure!(!path.exists(), "--output {} exists, and is never overwritten", path.display());
        let is_json = match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
            Some("json") => true,
            Some("csv") => false,
            _ => bail!("--output is {}, expected the extension .csv or .json", path.display()),
        };
        let file = NamedTempFile::new_in(path.parent().unwrap_or(path))
            .with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { file, path: Some(path.into()), is_json, printer })
    }

    pub fn write_opening(
        self,
        certificate: &StatementCertificate,
        currency: Option<&CertifiedCurrency>,
    ) -> Result<RowWriter> {
        let output = BufWriter::with_capacity(BUFFER_BYTES, self.file.reopen()?);
        let encoder = match self.is_json {
            true => Encoder::Json(JsonWriter::new(output, certificate, currency)?),
            false => Encoder::Csv(CsvWriter::new(output, certificate, currency)?.into()),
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
            Encoder::Csv(writer) => writer.write_posting(posting),
            Encoder::Json(writer) => writer.write_posting(posting),
        }
    }

    /// `proof` says what the statement was verified against.
    pub fn finish_statement(self, proof: &str) -> Result<Exit> {
        match self.encoder {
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
    match input.fill_buf()?.trim_ascii_start().starts_with(b"{") {
        true => read_json(input, genesis),
        false => read_csv(input, genesis),
    }
}
