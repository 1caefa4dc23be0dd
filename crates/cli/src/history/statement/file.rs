//! Statement files of any size. One is published only after all of its rows are verified.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek, Write};

use anyhow::{Result, bail, ensure};
use jiff::civil::Date;
use rayon::prelude::*;
use wulan_payment_file::iso20022::{AccountMap, CamtWriter};
use wulan_payment_file::spreadsheet::BYTE_ORDER_MARK;
use wulan_types::{
    CertifiedCurrency, Currency, Genesis, Posting, StatementCertificate, StatementSummary,
};

use super::ExportArguments;
use super::check::{StatementCheck, Turnover};
use super::csv_format::{RowFormatter, read_csv};
use super::json_format::{self, read_json};
use super::partial_file::PartialFile;
use crate::output::{Exit, Printer};

const BUFFER_BYTES: usize = 256 * 1024;
/// The rows that one thread encodes at a time.
const CHUNK_ROWS: usize = 256;

pub(super) enum Output {
    File(PartialFile),
    /// A temporary file that is copied to standard output.
    Standard(File),
}

impl Output {
    fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        match self {
            Self::File(file) => file.append_bytes(bytes),
            Self::Standard(file) => Ok(file.write_all(bytes)?),
        }
    }
}

pub(super) struct StatementWriter {
    pub output: Output,
    format: Format,
    printer: Printer,
}

enum Format {
    Csv,
    Json,
    Camt(AccountMap, Option<Date>),
}

enum Encoder {
    Camt(Box<CamtWriter<Vec<u8>>>),
    Csv(Box<RowFormatter>),
    Json,
}

/// A [`StatementWriter`] that has written the opening.
pub(super) struct RowWriter {
    pub destination: StatementWriter,
    encoder: Encoder,
    summary: StatementSummary,
    currency: Option<Currency>,
    pub turnover: Turnover,
}

impl StatementWriter {
    pub fn new(arguments: &ExportArguments, printer: Printer) -> Result<Self> {
        let ExportArguments { output, date, account_map, .. } = arguments;
        let Some(path) = output else {
            let format = if printer.is_json { Format::Json } else { Format::Csv };
            return Ok(Self { output: Output::Standard(tempfile::tempfile()?), format, printer });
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
        Ok(Self { output: Output::File(PartialFile::open(path)?), format, printer })
    }

    /// Returns the date of a camt.053, if --date has not set it.
    pub fn find_missing_date(&mut self) -> Option<&mut Option<Date>> {
        match &mut self.format {
            Format::Camt(_, date @ None) => Some(date),
            _ => None,
        }
    }

    pub fn needs_currency(&self) -> bool {
        matches!(self.format, Format::Camt(..))
    }

    pub fn write_opening(
        mut self,
        certificate: &StatementCertificate,
        currency: Option<&CertifiedCurrency>,
    ) -> Result<RowWriter> {
        if let Output::File(file) = &mut self.output {
            file.resume_writing(|()| false)?;
        }
        let (mut writer, opening) = self.create_row_writer(certificate, currency)?;
        writer.destination.output.append_bytes(&opening).map(|()| writer)
    }

    /// Continues an output that has the opening and the rows of `turnover`.
    pub fn continue_rows(
        self,
        certificate: &StatementCertificate,
        currency: Option<&CertifiedCurrency>,
        turnover: Turnover,
    ) -> Result<RowWriter> {
        Ok(RowWriter { turnover, ..self.create_row_writer(certificate, currency)?.0 })
    }

    /// Also returns the opening.
    fn create_row_writer(
        self,
        certificate: &StatementCertificate,
        currency: Option<&CertifiedCurrency>,
    ) -> Result<(RowWriter, Vec<u8>)> {
        let (summary, value) = (certificate.summary.clone(), currency.map(|own| own.value));
        let (opening, encoder) = match &self.format {
            Format::Camt(account_map, date) => {
                let mut writer =
                    CamtWriter::new(Vec::new(), &summary, value, account_map.clone(), *date)?;
                (std::mem::take(writer.get_output_mut()), Encoder::Camt(writer.into()))
            }
            Format::Json => (json_format::encode_opening(certificate, currency)?, Encoder::Json),
            Format::Csv => {
                let formatter = RowFormatter::new(&summary, currency.cloned());
                (formatter.encode_opening(certificate)?, Encoder::Csv(formatter.into()))
            }
        };
        let turnover = Turnover::default();
        Ok((RowWriter { destination: self, encoder, summary, currency: value, turnover }, opening))
    }
}

impl RowWriter {
    pub fn write_postings(&mut self, postings: &[Posting]) -> Result<()> {
        let chunks = Vec::from_iter(postings.chunks(CHUNK_ROWS).map(|chunk| {
            let earlier = self.turnover;
            chunk.iter().for_each(|posting| self.turnover.add_posting(self.summary.scope, posting));
            (earlier, chunk)
        }));
        let encodings: Result<Vec<_>> = match &mut self.encoder {
            Encoder::Camt(writer) => {
                postings.iter().try_for_each(|posting| writer.write_posting(posting))?;
                Ok(vec![std::mem::take(writer.get_output_mut())])
            }
            Encoder::Csv(formatter) => (chunks.par_iter())
                .map(|(earlier, chunk)| {
                    formatter.encode_rows(earlier.credits - earlier.debits, chunk)
                })
                .collect(),
            Encoder::Json => (chunks.par_iter())
                .map(|(earlier, chunk)| json_format::encode_rows(earlier.row_count, chunk))
                .collect(),
        };
        encodings?.iter().try_for_each(|bytes| self.destination.output.append_bytes(bytes))
    }

    /// `proof` says what the statement was verified against.
    pub fn finish_statement(self, proof: &str) -> Result<Exit> {
        let StatementWriter { mut output, printer, .. } = self.destination;
        output.append_bytes(&match self.encoder {
            Encoder::Camt(mut writer) => {
                writer.write_closing().map(|()| std::mem::take(writer.get_output_mut()))?
            }
            Encoder::Csv(formatter) => formatter.encode_closing()?,
            Encoder::Json => json_format::CLOSING.into(),
        })?;
        match output {
            Output::Standard(mut file) => {
                file.rewind()?;
                let mut output = io::stdout().lock();
                printer.check_write(io::copy(&mut file, &mut output).and_then(|_| output.flush()));
                Ok(Exit::Success)
            }
            Output::File(file) => {
                file.publish_file()?;
                Ok(self.turnover.print_report(&self.summary, self.currency, proof, printer))
            }
        }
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
