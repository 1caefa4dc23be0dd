//! Reads the cells of a CSV as spreadsheets save it.

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use encoding_rs::{DecoderResult, UTF_8};

use crate::spreadsheet::DELIMITERS;

/// The header is among this many first rows.
const MAX_TITLE_ROWS: usize = 100;

/// One row of cells. Only unquoted cells are trimmed.
#[derive(Debug)]
pub struct SheetRow {
    pub line: u64,
    pub cells: StringRecord,
}

impl SheetRow {
    pub fn get_cell(&self, index: usize) -> &str {
        self.cells.get(index).unwrap_or_default()
    }
}

/// A CSV without its empty rows.
pub struct Sheet {
    pub delimiter: u8,
    /// The rows above the header.
    pub titles: Vec<SheetRow>,
    /// Without trailing empty cells.
    pub header: StringRecord,
    pub rows: Vec<SheetRow>,
}

/// Returns a column's name without case, spacing, punctuation and the word "account".
pub fn normalize_name(name: &str) -> String {
    name.to_lowercase().replace(|symbol: char| !symbol.is_alphanumeric(), "").replace("account", "")
}

/// Returns the indexes of the columns called `name`.
pub fn find_columns(header: &StringRecord, name: &str) -> Vec<usize> {
    let name = normalize_name(name);
    (0..header.len()).filter(|&index| normalize_name(&header[index]) == name).collect()
}

/// Decodes UTF-8, or UTF-16 with a byte order mark, and makes every line end with `\n`.
fn decode_text(bytes: &[u8]) -> Result<String> {
    let mut decoder = UTF_8.new_decoder();
    let capacity = decoder.max_utf8_buffer_length_without_replacement(bytes.len());
    let mut text = String::with_capacity(capacity.context("it is too large")?);
    let (result, _) = decoder.decode_to_string_without_replacement(bytes, &mut text, true);
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    ensure!(
        result == DecoderResult::InputEmpty,
        "line {} is not {} text; save the file as \"CSV UTF-8\"",
        text.matches('\n').count() + 1,
        decoder.encoding().name()
    );
    Ok(text)
}

/// The reader does not tell which cells were quoted, so this follows them through their `source`.
fn trim_unquoted_cells(cells: StringRecord, source: &[u8]) -> StringRecord {
    if cells.iter().all(|cell| cell.trim() == cell) {
        return cells;
    }
    let (mut trimmed, mut offset) = (StringRecord::new(), 0);
    for cell in &cells {
        let is_quoted = source.get(offset) == Some(&b'"');
        offset += cell.len() + 1 + if is_quoted { 2 + cell.matches('"').count() } else { 0 };
        trimmed.push_field(if is_quoted { cell } else { cell.trim() });
    }
    trimmed
}

fn read_rows(text: &str, delimiter: u8) -> impl Iterator<Item = csv::Result<SheetRow>> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    builder.from_reader(text.as_bytes()).into_records().map(|cells| {
        let cells = cells?;
        // The reader reports the end of the previous record, which precedes any blank lines.
        let (line, offset) = cells.position().map_or((0, 0), |start| (start.line(), start.byte()));
        let source = &text.as_bytes()[offset as usize..];
        let blank_count = source.iter().take_while(|&&byte| byte == b'\n').count();
        let cells = trim_unquoted_cells(cells, &source[blank_count..]);
        Ok(SheetRow { line: line + blank_count as u64, cells })
    })
}

/// Returns the delimiter and the line of the first row that has all of `names`.
fn find_header(text: &str, names: &[&str]) -> Result<(u8, u64)> {
    let candidates = DELIMITERS.into_iter().flat_map(|delimiter| {
        read_rows(text, delimiter).take(MAX_TITLE_ROWS).flatten().map(move |row| {
            let is_missing = |name: &&str| find_columns(&row.cells, name).is_empty();
            (names.iter().copied().filter(is_missing).collect::<Vec<_>>(), delimiter, row)
        })
    });
    match candidates.min_by_key(|(missing, ..)| missing.len()) {
        Some((missing, delimiter, row)) if missing.is_empty() => Ok((delimiter, row.line)),
        Some((missing, _, row)) if missing.len() < names.len() => bail!(
            "line {}: the header lacks the column {}; it has {:?}",
            row.line,
            missing.join(" and the column "),
            row.cells.iter().collect::<Vec<_>>()
        ),
        _ => bail!(
            "no row names the columns {}, separated by commas, semicolons, tabs or bars",
            names.join(", ")
        ),
    }
}

impl Sheet {
    /// Parses a file whose header has the columns `required_names`.
    pub fn parse_bytes(bytes: &[u8], required_names: &[&str]) -> Result<Self> {
        let text = decode_text(bytes)?;
        let (delimiter, header_line) = find_header(&text, required_names)?;
        let mut sheet =
            Self { delimiter, titles: Vec::new(), header: StringRecord::new(), rows: Vec::new() };
        for row in read_rows(&text, delimiter) {
            let row = row?;
            let Some(last_index) =
                (0..row.cells.len()).rfind(|&index| !row.cells[index].trim().is_empty())
            else {
                continue;
            };
            match row.line.cmp(&header_line) {
                std::cmp::Ordering::Less => sheet.titles.push(row),
                std::cmp::Ordering::Equal => {
                    sheet.header = row.cells.iter().take(last_index + 1).collect();
                }
                std::cmp::Ordering::Greater => sheet.rows.push(row),
            }
        }
        Ok(sheet)
    }
}
