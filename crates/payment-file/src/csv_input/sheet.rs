//! Streams the cells of a CSV as spreadsheets save it.
//!
//! The `csv` crate does not split the cells, because it accepts any quoting: it reads `"12"00` as
//! 1200, and an unclosed quotation mark merges two rows.

use std::io::{Read, Seek};

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use encoding_rs::{Decoder, DecoderResult, UTF_8};
use wulan_types::AccountId;

use crate::spreadsheet::DELIMITERS;

/// The header is among this many first rows.
const MAX_TITLE_ROWS: usize = 100;
const MAX_ROW_BYTES: usize = 1024 * 1024;
const CHUNK_BYTES: u64 = 64 * 1024;

/// Returns a column's name without case, spacing and punctuation. Symbols stay, because they may
/// state a currency or a unit.
pub(crate) fn normalize_name(name: &str) -> String {
    let name = name.trim().to_lowercase();
    let is_padding = |symbol: char| {
        symbol.is_whitespace() || "_-–.,:;/*#?!'\"()[]<>{}\u{200b}\u{feff}".contains(symbol)
    };
    match name.replace(is_padding, "").as_str() {
        "" => name,
        "fromaccount" | "accountfrom" => "from".into(),
        "toaccount" | "accountto" => "to".into(),
        "listid" => "list".into(),
        "accountidentifier" => "identifier".into(),
        short_name => short_name.into(),
    }
}

/// Returns the indexes of the columns called `name`.
pub fn find_columns(header: &StringRecord, name: &str) -> Vec<usize> {
    let name = normalize_name(name);
    (0..header.len()).filter(|&index| normalize_name(&header[index]) == name).collect()
}

pub fn count_accounts<'a>(cells: impl Iterator<Item = &'a str>) -> usize {
    cells.filter(|cell| cell.trim().parse::<AccountId>().is_ok()).count()
}

/// A spreadsheet may have turned one of a payment's accounts into a date.
pub fn is_payment_row(cells: &[&str]) -> bool {
    let is_number = |cell: &&str| {
        cell.trim().chars().all(|symbol| symbol.is_ascii_digit() || ".' ".contains(symbol))
    };
    match count_accounts(cells.iter().copied()) {
        0 => false,
        1 => cells.len() >= 3 && cells.iter().any(is_number),
        _ => true,
    }
}

/// Decodes UTF-8, or UTF-16 with a byte order mark, and splits it at LF, CRLF or CR.
struct LineReader<R> {
    input: R,
    decoder: Decoder,
    text: String,
    /// The start of the next line in `text`.
    offset: usize,
    is_at_end: bool,
    /// Whether undecodable bytes follow `text`.
    is_malformed: bool,
    line_count: u64,
    max_row_bytes: usize,
    /// The character that ended the last line.
    terminator: Option<u8>,
}

impl<R: Read> LineReader<R> {
    fn decode_chunk(&mut self) -> Result<()> {
        self.text.drain(..std::mem::take(&mut self.offset));
        let mut bytes = Vec::with_capacity(CHUNK_BYTES as usize);
        let is_last = (&mut self.input).take(CHUNK_BYTES).read_to_end(&mut bytes)? == 0;
        let capacity = self.decoder.max_utf8_buffer_length_without_replacement(bytes.len());
        self.text.reserve(capacity.context("the decoded length overflows")?);
        let (result, _) =
            self.decoder.decode_to_string_without_replacement(&bytes, &mut self.text, is_last);
        self.is_malformed = result != DecoderResult::InputEmpty;
        self.is_at_end = is_last && !self.is_malformed;
        Ok(())
    }

    /// Returns the next line's number, and its text without the terminator.
    fn read_line(&mut self) -> Result<Option<(u64, &str)>> {
        let line = self.line_count + 1;
        loop {
            let rest = &self.text.as_bytes()[self.offset..];
            if self.terminator == Some(b'\r') && rest.first() == Some(&b'\n') {
                (self.offset, self.terminator) = (self.offset + 1, Some(b'\n'));
                continue;
            }
            let end = rest.iter().position(|byte| matches!(byte, b'\n' | b'\r'));
            if end.is_some() || (self.is_at_end && !rest.is_empty()) {
                let (start, length) = (self.offset, end.unwrap_or(rest.len()));
                (self.line_count, self.terminator) = (line, rest.get(length).copied());
                self.offset += length + usize::from(end.is_some());
                return Ok(Some((line, &self.text[start..start + length])));
            }
            if self.is_at_end {
                return Ok(None);
            }
            ensure!(
                !self.is_malformed,
                "line {line} is not {} text; save the file as \"CSV UTF-8\"",
                self.decoder.encoding().name()
            );
            ensure!(
                rest.len() <= self.max_row_bytes,
                "line {line} exceeds {} bytes",
                self.max_row_bytes
            );
            self.decode_chunk()?;
        }
    }
}

/// One row of cells. Only unquoted cells are trimmed.
#[derive(Debug, Clone, Default)]
pub struct SheetRow {
    pub line: u64,
    pub cells: StringRecord,
    /// The indexes of the cells whose opening quotation mark follows white space.
    pub padded_quote_indexes: Vec<usize>,
    pub is_last_cell_quoted: bool,
}

/// A CSV that has been read up to its header.
pub struct Sheet<R> {
    pub delimiter: u8,
    pub header: StringRecord,
    /// The [`SheetRow::padded_quote_indexes`] of the header.
    pub padded_header_indexes: Vec<usize>,
    /// The filled rows above the header.
    pub titles: Vec<SheetRow>,
    lines: LineReader<R>,
    quoted_cell: String,
}

impl<R: Read + Seek> Sheet<R> {
    fn new(mut input: R, delimiter: u8) -> Result<Self> {
        input.rewind()?;
        let lines = LineReader {
            input,
            decoder: UTF_8.new_decoder(),
            text: String::new(),
            offset: 0,
            is_at_end: false,
            is_malformed: false,
            line_count: 0,
            max_row_bytes: MAX_ROW_BYTES,
            terminator: None,
        };
        let (header, padded_header_indexes, titles, quoted_cell) = Default::default();
        Ok(Self { delimiter, header, padded_header_indexes, titles, lines, quoted_cell })
    }

    /// Reads `input` from its start to the first row that has the columns `required_names`.
    /// `is_data_row` gets the filled cells of each earlier row, which must be a title.
    pub fn read_header(
        mut input: R,
        required_names: &[&str],
        is_data_row: fn(&[&str]) -> bool,
    ) -> Result<Self> {
        let (delimiter, header_line) = find_header(&mut input, required_names)?;
        let (mut sheet, mut row) = (Self::new(input, delimiter)?, SheetRow::default());
        while sheet.read_filled_row(&mut row)? && row.line < header_line {
            let cells = row.cells.iter().flat_map(|cell| cell.split(DELIMITERS.map(char::from)));
            ensure!(
                !is_data_row(&Vec::from_iter(cells.filter(|cell| !cell.trim().is_empty()))),
                "line {}: a row of data precedes the header",
                row.line
            );
            sheet.titles.push(row.clone());
        }
        (sheet.header, sheet.padded_header_indexes) = (row.cells, row.padded_quote_indexes);
        Ok(sheet)
    }

    /// Reads the next row that is not empty into `row`. Returns false at the end of the file.
    pub fn read_filled_row(&mut self, row: &mut SheetRow) -> Result<bool> {
        while self.read_row(row)? {
            if !row.cells.as_slice().trim().is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Follows RFC 4180, but allows white space around a cell.
    fn read_row(&mut self, row: &mut SheetRow) -> Result<bool> {
        let (delimiter, cell) = (char::from(self.delimiter), &mut self.quoted_cell);
        let is_padding = |symbol: char| symbol.is_whitespace() && symbol != delimiter;
        let max_row_bytes = self.lines.max_row_bytes;
        let Some((line, mut rest)) = self.lines.read_line()? else { return Ok(false) };
        row.line = line;
        row.cells.clear();
        row.padded_quote_indexes.clear();
        loop {
            let number = row.cells.len() + 1;
            if let Some(quoted) = rest.trim_start_matches(is_padding).strip_prefix('"') {
                if !rest.starts_with('"') {
                    row.padded_quote_indexes.push(row.cells.len());
                }
                rest = quoted;
                cell.clear();
                loop {
                    let Some((text, after)) = rest.split_once('"') else {
                        cell.extend([rest, "\n"]);
                        let next = self.lines.read_line()?.filter(|_| cell.len() <= max_row_bytes);
                        (_, rest) = next.with_context(|| {
                            format!(
                                "line {line}: the quotation mark of cell {number} is not closed"
                            )
                        })?;
                        continue;
                    };
                    cell.push_str(text);
                    rest = after;
                    let Some(after) = after.strip_prefix('"') else { break };
                    cell.push('"');
                    rest = after;
                }
                rest = rest.trim_start_matches(is_padding);
                ensure!(
                    rest.is_empty() || rest.starts_with(delimiter),
                    "line {line}: {:?} follows the closing quotation mark of cell {number}; close each quoted cell, and double the quotation marks inside it",
                    rest.split(delimiter).next().unwrap_or_default()
                );
                row.cells.push_field(cell);
                row.is_last_cell_quoted = true;
            } else {
                let text;
                (text, rest) = rest.split_at(rest.find(delimiter).unwrap_or(rest.len()));
                ensure!(
                    !text.contains('"'),
                    "line {line}: the unquoted cell {text:?} contains a quotation mark; quote the whole cell, and double the quotation marks inside it"
                );
                row.cells.push_field(text.trim());
                row.is_last_cell_quoted = false;
            }
            match rest.strip_prefix(delimiter) {
                Some(after) => rest = after,
                None => return Ok(true),
            }
        }
    }

    /// Accepts the rows that quoting and escaping make of the longest input rows.
    pub fn allow_escaped_rows(&mut self) {
        self.lines.max_row_bytes = 4 * MAX_ROW_BYTES;
    }

    pub fn check_cell_count(&self, row: &SheetRow) -> Result<()> {
        let (cell_count, column_count) = (row.cells.len(), self.header.len());
        ensure!(
            cell_count == column_count,
            "it has {cell_count} cells, the header has {column_count}; quote a value that contains {:?}, keep empty cells, and remove rows of totals or notes",
            char::from(self.delimiter)
        );
        Ok(())
    }

    /// Fails if `row`, which was read last, ends the file without a line terminator. A file that was cut
    /// inside its last cell looks the same, unless that cell `is_confirmed`.
    pub fn check_terminator(&self, row: &SheetRow, is_confirmed: bool) -> Result<()> {
        ensure!(
            self.lines.terminator.is_some() || is_confirmed,
            "it has no line terminator, so the file may be truncated inside its last cell {:?}; check that cell, then end the line",
            row.cells.iter().next_back().unwrap_or_default()
        );
        Ok(())
    }
}

/// Returns the delimiter and the line of the first row that has all of `names`.
fn find_header(mut input: impl Read + Seek, names: &[&str]) -> Result<(u8, u64)> {
    let (mut fewest_missing, mut closest_row) = (names.to_vec(), None);
    let mut first_error = None;
    for delimiter in DELIMITERS {
        let (mut sheet, mut row) = (Sheet::new(&mut input, delimiter)?, SheetRow::default());
        for _ in 0..MAX_TITLE_ROWS {
            match sheet.read_filled_row(&mut row) {
                Ok(true) => {}
                Ok(false) => break,
                Err(error) if error.is::<std::io::Error>() => return Err(error),
                // Another delimiter may make the row well-formed.
                Err(error) => {
                    first_error.get_or_insert(error);
                    continue;
                }
            }
            let is_missing = |name: &&str| find_columns(&row.cells, name).is_empty();
            let missing: Vec<_> = names.iter().copied().filter(is_missing).collect();
            if missing.is_empty() {
                return Ok((delimiter, row.line));
            }
            if missing.len() < fewest_missing.len() {
                (fewest_missing, closest_row) = (missing, Some(row.clone()));
            }
        }
    }
    match closest_row {
        Some(row) => bail!(
            "line {}: the header lacks the column {}; it has {:?}",
            row.line,
            fewest_missing.join(" and the column "),
            row.cells.iter().collect::<Vec<_>>()
        ),
        None => bail!(
            "no row names the columns {}, separated by commas, semicolons, tabs or bars{}",
            names.join(", "),
            first_error.map(|error| format!("; {error}")).unwrap_or_default()
        ),
    }
}
