//! Reads the results beside a file. They never decide that a row is paid, but they can stop a run.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use jiff::Zoned;
use wulan_types::{Date, Digest};

use super::OutputPaths;
use super::results::{DATE_COLUMN, INPUT_COLUMN, LIST_COLUMN, format_input_cell};
use crate::csv_input::sheet::{Sheet, SheetRow, find_columns};
use crate::csv_input::{REFERENCE_COLUMN, parse_date};
use crate::list::{CsvIdentity, normalize_text};

/// Only the results of releases before 0.5.0 have it. They are state, which stays at its path.
const OLD_STATE_COLUMN: &str = "wulan_request_id";

/// Returns the letters and digits of `text`, which survive retyping and the escapes of a cell.
pub(super) fn fold_text(text: &str) -> String {
    normalize_text(text).to_lowercase().replace(|symbol: char| !symbol.is_alphanumeric(), "")
}

/// Keeps only a failure to read. Other errors mean that the text is not well-formed.
fn ignore_syntax_error<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is::<io::Error>() => Err(error),
        result => Ok(result.ok()),
    }
}

/// A results file, positioned at one row.
pub(super) struct EarlierResults {
    sheet: Sheet<File>,
    row: SheetRow,
    /// Empty for a message, and in the results of release 0.5.0.
    pub list_id: String,
    /// Without a recorded one, the day on which the file was written.
    pub date: Date,
}

impl EarlierResults {
    /// Returns `None` if `path` is missing, or has no results of release 0.5.0 or later.
    pub fn open_file(path: &Path) -> Result<Option<Self>> {
        let file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let modified_date = Zoned::try_from(file.metadata()?.modified()?)?.date().try_into()?;
        let sheet = ignore_syntax_error(Sheet::read_header(file, &[REFERENCE_COLUMN], |_| false))?;
        let is_current = |own: &Sheet<_>| find_columns(&own.header, OLD_STATE_COLUMN).is_empty();
        let Some(mut sheet) = sheet.filter(is_current) else { return Ok(None) };
        sheet.allow_escaped_rows();
        let (row, list_id) = Default::default();
        let mut results = Self { sheet, row, list_id, date: modified_date };
        // Without a readable row, the results name no input and no list.
        ignore_syntax_error(results.read_next_row())?;
        results.list_id = results.get_cell(results.find_result_column(LIST_COLUMN)).into();
        let date = parse_date(results.get_cell(results.find_result_column(DATE_COLUMN)));
        results.date = date.unwrap_or(modified_date);
        Ok(Some(results))
    }

    pub fn read_next_row(&mut self) -> Result<bool> {
        self.sheet.read_filled_row(&mut self.row)
    }

    pub fn find_input_column(&self, name: &str) -> Option<usize> {
        find_columns(&self.sheet.header, name).first().copied()
    }

    /// The input's columns come first, and may have the same names.
    pub fn find_result_column(&self, name: &str) -> Option<usize> {
        find_columns(&self.sheet.header, name).pop()
    }

    pub fn get_cell(&self, column: Option<usize>) -> &str {
        column.and_then(|index| self.row.cells.get(index)).unwrap_or_default()
    }

    pub fn has_id_of(&self, identity: &CsvIdentity) -> bool {
        !self.list_id.is_empty() && fold_text(&self.list_id) == fold_text(&identity.id.0)
    }

    pub fn is_of_input(&self, digest: Digest) -> bool {
        self.get_cell(self.find_result_column(INPUT_COLUMN)) == format_input_cell(digest)
    }
}

/// Lists the paths of the numbered results and then of the current ones, oldest first.
fn list_result_paths(OutputPaths { input, results, .. }: &OutputPaths) -> Result<Vec<PathBuf>> {
    let mut numbered_paths = Vec::new();
    for entry in input.parent().unwrap_or(input).read_dir()? {
        let (path, name) = entry.map(|entry| (entry.path(), PathBuf::from(entry.file_name())))?;
        let number = name.file_stem().and_then(|stem| Path::new(stem).extension()?.to_str());
        let number = number.and_then(|text| text.parse::<u32>().ok());
        if number.is_some_and(|number| results.with_extension(format!("{number}.csv")) == path) {
            numbered_paths.push((number, path));
        }
    }
    numbered_paths.sort_unstable();
    Ok(numbered_paths.into_iter().map(|(_, path)| path).chain([results.clone()]).collect())
}

/// Calls `visit_file` for each results file beside the input, oldest first.
pub(super) fn visit_results(
    paths: &OutputPaths,
    mut visit_file: impl FnMut(&Path, EarlierResults) -> Result<()>,
) -> Result<()> {
    for path in list_result_paths(paths).context("cannot list the results beside it")? {
        (EarlierResults::open_file(&path))
            .and_then(|results| results.map_or(Ok(()), |results| visit_file(&path, results)))
            .with_context(|| format!("cannot check the earlier results {}", path.display()))?;
    }
    Ok(())
}

/// Returns the `wulan_reference` cells of the results of the list with the id and date of `identity`.
pub(super) fn read_reported_references(
    paths: &OutputPaths,
    identity: &CsvIdentity,
) -> Result<HashSet<String>> {
    let mut references = HashSet::new();
    visit_results(paths, |_, mut results| {
        let column = results.find_result_column(REFERENCE_COLUMN);
        let mut has_row = results.has_id_of(identity) && results.date == identity.declaration.date;
        while has_row {
            references.insert(results.get_cell(column).into());
            has_row = results.read_next_row()?;
        }
        Ok(())
    })?;
    Ok(references)
}
