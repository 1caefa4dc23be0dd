//! Reads the results beside a file. They never decide that a row is paid, but they can stop a run.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use jiff::Zoned;
use wulan_types::{Date, Digest};

use super::OutputPaths;
use super::results::{DATE_COLUMN, INPUT_COLUMN, LIST_COLUMN, format_input_cell};
use crate::csv_input::sheet::{Sheet, SheetRow, find_columns};
use crate::csv_input::{DATE_NAME, REFERENCE_COLUMN, UNPAID_TITLE, parse_date};
use crate::list::{CsvIdentity, normalize_text};
use crate::spreadsheet::encode_text_cell;

/// Only the results of releases before 0.5.0 have it. They are state, which stays at its path.
const OLD_STATE_COLUMN: &str = "wulan_request_id";

/// Returns the letters and digits of `text`, which survive retyping and the escapes of a cell.
pub(crate) fn fold_text(text: &str) -> String {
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

    /// The results do not show which of them their run has ignored.
    pub fn find_input_columns(&self, name: &str) -> Vec<usize> {
        find_columns(&self.sheet.header, name)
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

/// Splits the name `STEM.KIND.csv` or `STEM.KIND.NUMBER.csv` into the stem and the number.
fn split_output_name<'a>(name: &'a str, kind: &str) -> Option<(&'a str, Option<u32>)> {
    let name = name.strip_suffix(".csv")?;
    let (stem, end) = name.rsplit_once('.')?;
    let number = end.parse().ok();
    let name = if number.is_some() { stem } else { name };
    Some((name.strip_suffix(kind)?.strip_suffix('.')?, number))
}

/// Returns the name of the input whose run offered the file `name`, or else `name`.
fn get_original_name(name: &str) -> &str {
    let parts = ["added", "unpaid"].into_iter().find_map(|kind| split_output_name(name, kind));
    parts.map_or(name, |(stem, _)| get_original_name(stem))
}

/// Like [`get_original_name`], for a path whose name may not be UTF-8.
pub(super) fn get_original_path(input: &Path) -> PathBuf {
    let name = input.file_name().unwrap_or_default().to_string_lossy();
    let extensions = name[get_original_name(&name).len()..].matches('.');
    extensions.fold(input.to_owned(), |path, _| path.with_extension(""))
}

/// Lists the outputs of `kind` that belong to `input`, its original or the files that they offered.
/// Those of `input` come last, and those of one file oldest first.
fn list_output_paths(input: &Path, kind: &str) -> Result<Vec<PathBuf>> {
    let input_name = input.file_name().unwrap_or_default().to_string_lossy();
    let mut paths = Vec::new();
    for entry in input.parent().unwrap_or(input).read_dir()? {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
        if let Some((stem, number)) = split_output_name(&name, kind)
            && get_original_name(stem) == get_original_name(&input_name)
        {
            paths.push(((stem == input_name, stem.to_owned(), number.unwrap_or(u32::MAX)), path));
        }
    }
    paths.sort_unstable();
    Ok(paths.into_iter().map(|(_, path)| path).collect())
}

/// Finds the latest file of unpaid rows of the list with the id and date of `identity`.
pub(super) fn find_unpaid_file(paths: &OutputPaths, identity: &CsvIdentity) -> Option<PathBuf> {
    let (date, id) = (identity.declaration.date, encode_text_cell(&identity.id.0));
    let titles = format!("{DATE_NAME}{date}{UNPAID_TITLE}{id}");
    let has_titles = |path: &PathBuf| {
        File::open(path).is_ok_and(|file| {
            let lines = BufReader::new(file).lines().map_while(Result::ok).skip(1).take(2);
            fold_text(&String::from_iter(lines)) == fold_text(&titles)
        })
    };
    list_output_paths(&paths.input, "unpaid").ok()?.into_iter().rfind(has_titles)
}

/// Calls `visit_file` for each results file beside the input, in the order of [`list_output_paths`].
pub(super) fn visit_results(
    paths: &OutputPaths,
    mut visit_file: impl FnMut(&Path, EarlierResults) -> Result<()>,
) -> Result<()> {
    let result_paths = list_output_paths(&paths.input, "results");
    for path in result_paths.context("cannot list the results beside it")? {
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
