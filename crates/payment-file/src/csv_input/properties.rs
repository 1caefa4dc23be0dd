//! The list id and the date of a CSV. Each is a line above the header, or a column of equal cells.

use anyhow::{Context, Result, bail, ensure};
use wulan_types::Date;

use super::date::parse_date;
use super::sheet::{SheetRow, normalize_name};
use crate::list::ListId;
use crate::spreadsheet::DELIMITERS;

pub const LIST_NAME: &str = "list";
pub const DATE_NAME: &str = "date";
/// The title of a file of unpaid rows, whose cells are encoded with `encode_text_cell`.
pub const UNPAID_TITLE: &str = "wulan_unpaid_rows_of";

/// Lists the line and the filled value cells of each title such as `NAME,VALUE` or `Name: VALUE`.
pub fn list_title_values<'a>(
    titles: &'a [SheetRow],
    name: &str,
) -> impl Iterator<Item = (u64, Vec<&'a str>)> {
    let (name, delimiters) = (normalize_name(name), DELIMITERS.map(char::from));
    let is_separator = move |symbol| symbol == ':' || delimiters.contains(&symbol);
    let is_padding = move |symbol: char| is_separator(symbol) || symbol.is_whitespace();
    titles.iter().filter_map(move |title| {
        let mut cells = title.cells.iter().skip_while(|cell| cell.is_empty());
        let first = cells.next()?;
        let (key, rest) = first.split_once(is_separator).unwrap_or((first, ""));
        let values = [rest].into_iter().chain(cells).map(|cell| cell.trim_matches(is_padding));
        let values = Vec::from_iter(values.filter(|value| !value.is_empty()));
        (normalize_name(key) == name && !values.is_empty()).then_some((title.line, values))
    })
}

/// A value that all its occurrences must agree on.
struct Property<T> {
    name: &'static str,
    column: Option<usize>,
    parse_text: fn(&str) -> Result<T>,
    /// The first occurrence's line, text and value.
    first: Option<(u64, String, T)>,
}

impl<T: PartialEq> Property<T> {
    fn new(
        name: &'static str,
        titles: &[SheetRow],
        column: Option<usize>,
        parse_text: fn(&str) -> Result<T>,
    ) -> Result<Self> {
        let mut property = Self { name, column, parse_text, first: None };
        for (line, values) in list_title_values(titles, name) {
            property.add_text(line, &values.join(",")).with_context(|| format!("line {line}"))?;
        }
        Ok(property)
    }

    fn add_text(&mut self, line: u64, text: &str) -> Result<()> {
        match &self.first {
            None => self.first = Some((line, text.into(), (self.parse_text)(text)?)),
            Some((first_line, first_text, value)) => ensure!(
                text == first_text || (self.parse_text)(text)? == *value,
                "{0} is {text:?}, but {first_text:?} on line {first_line}; split the file, or if the column means something else, pass --ignore-column {0}",
                self.name
            ),
        }
        Ok(())
    }

    fn add_row(&mut self, row: &SheetRow) -> Result<()> {
        let cell = self.column.and_then(|index| row.cells.get(index));
        cell.map_or(Ok(()), |cell| self.add_text(row.line, cell.trim()))
    }
}

pub struct ListProperties {
    id: Property<ListId>,
    date: Property<Date>,
}

impl ListProperties {
    pub fn new(titles: &[SheetRow], [id_column, date_column]: [Option<usize>; 2]) -> Result<Self> {
        // A note that became part of the id would make the file a new list.
        for (line, values) in list_title_values(titles, LIST_NAME) {
            if let [_, note, ..] = values[..] {
                bail!(
                    "line {line}: the line of the list id also has {note:?}; move a note to its own line, or quote the whole id"
                );
            }
        }
        Ok(Self {
            id: Property::new(LIST_NAME, titles, id_column, str::parse)?,
            date: Property::new(DATE_NAME, titles, date_column, parse_date)?,
        })
    }

    pub fn add_row(&mut self, row: &SheetRow) -> Result<()> {
        self.id.add_row(row).and_then(|()| self.date.add_row(row))
    }

    /// Fails with the lines to add if the titles and the rows so far lack a value.
    pub fn get_values(&self) -> Result<(ListId, Date)> {
        let id_line = format!("\n{LIST_NAME},YOUR-UNIQUE-NAME");
        let date_line = format!("\n{DATE_NAME},{}", jiff::Zoned::now().date());
        let (subject, lines) = match (&self.id.first, &self.date.first) {
            (Some((.., id)), Some((.., date))) => return Ok((id.clone(), *date)),
            (None, Some(_)) => ("list id", id_line),
            (Some(_), None) => ("date", date_line),
            (None, None) => ("list id and date", id_line + &date_line),
        };
        bail!(
            "it lacks its {subject}, which the ledger needs to pay it only once. The date is the day of the list's first run. Add this above the header:{lines}"
        )
    }
}
