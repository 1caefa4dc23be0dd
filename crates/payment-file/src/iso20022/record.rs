//! One header or transaction of a message.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use wulan_types::Currency;

use super::MAX_ID_CHARACTERS;
use super::fault::{Fault, INVALID_AMOUNT, MISSING_ELEMENT, WRONG_CURRENCY, WithCode};
use super::xml_writer::append_escaped;
use crate::amount::parse_decimal;

/// Limits a tag, a text and a record.
pub const MAX_ELEMENT_BYTES: usize = 1024 * 1024;

/// A leaf element, or the `Ccy` attribute that precedes one.
pub struct Field<'a> {
    /// Relative to the record.
    pub path: &'a str,
    pub text: &'a str,
    /// How many elements of `path` also contain the previous field.
    pub shared_depth: usize,
}

impl Field<'_> {
    pub fn get_top_name(&self) -> &str {
        self.path.split_once('/').map_or(self.path, |(name, _)| name)
    }
}

/// A child of the message's element, with the texts of its leaf elements by relative path.
#[derive(Clone, Default)]
pub struct Record {
    pub name: String,
    pub line: u64,
    pub(super) arena: String,
    /// The ranges of each path and its text in `arena`, and its [`Field::shared_depth`].
    pub(super) fields: Vec<(Range<usize>, Range<usize>, usize)>,
    /// The lowest depth since the last field.
    pub(super) shared_depth: usize,
    /// The element on one line, without prefixes, comments or indentation.
    pub(super) xml: String,
    /// Where each child starts in `xml`.
    pub(super) child_offsets: Vec<usize>,
}

impl Record {
    /// Has the capacity for a usual transaction.
    pub(super) fn new() -> Self {
        let (arena, xml) = (String::with_capacity(2048), String::with_capacity(2048));
        Self {
            arena,
            xml,
            fields: Vec::with_capacity(48),
            child_offsets: Vec::with_capacity(16),
            ..Self::default()
        }
    }

    pub fn get_xml(&self) -> &str {
        &self.xml
    }

    /// Lists the name and the XML of each child.
    pub fn list_children(&self) -> impl Iterator<Item = (&str, &str)> {
        let content_end = self.xml.len() - self.name.len() - "</>".len();
        let ends = self.child_offsets.iter().copied().skip(1).chain([content_end]);
        self.child_offsets.iter().zip(ends).map(|(&start, end)| {
            let xml = &self.xml[start..end];
            (xml[1..].split([' ', '>']).next().unwrap_or_default(), xml)
        })
    }

    pub(super) fn append_attribute(&mut self, name: &str, value: &str) -> Result<()> {
        self.xml.extend([" ", name, "=\""]);
        append_escaped(&mut self.xml, value);
        self.xml.push('"');
        // Each element may repeat a long namespace.
        ensure!(
            self.xml.len() <= 2 * MAX_ELEMENT_BYTES,
            "{} exceeds {MAX_ELEMENT_BYTES} bytes",
            self.name
        );
        Ok(())
    }

    pub(super) fn add_field(&mut self, path: &str, path_suffix: &str, text: &str) -> Result<()> {
        let start = self.arena.len();
        self.arena.extend([path, path_suffix, text]);
        let end = self.arena.len();
        ensure!(end <= MAX_ELEMENT_BYTES, "{} exceeds {MAX_ELEMENT_BYTES} bytes", self.name);
        let shared_depth = std::mem::replace(&mut self.shared_depth, usize::MAX);
        self.fields.push((start..end - text.len(), end - text.len()..end, shared_depth));
        Ok(())
    }

    pub fn list_all_fields(&self) -> impl Iterator<Item = Field<'_>> {
        self.fields.iter().cloned().map(|(path, text, shared_depth)| Field {
            path: &self.arena[path],
            text: &self.arena[text],
            shared_depth,
        })
    }

    pub fn list_texts(&self, path: &str) -> impl Iterator<Item = &str> {
        (self.fields.iter())
            .filter(move |(range, ..)| {
                range.len() == path.len() && self.arena[range.clone()] == *path
            })
            .map(|(_, range, _)| &self.arena[range.clone()])
    }

    /// Lists the rest of each path that starts with `prefix`, with its trimmed text.
    pub fn list_fields(&self, prefix: &str) -> Vec<(String, String)> {
        let fields = self.fields.iter().filter_map(|(path, text, _)| {
            let path = self.arena[path.clone()].strip_prefix(prefix)?;
            Some((path.into(), self.arena[text.clone()].trim_ascii().into()))
        });
        fields.collect()
    }

    pub fn has_path_prefix(&self, prefix: &str) -> bool {
        self.fields.iter().any(|(range, ..)| self.arena[range.clone()].starts_with(prefix))
    }

    /// Returns the trimmed text of an element that may occur once.
    pub fn find_text(&self, path: &str) -> Result<Option<&str>> {
        let mut texts = self.list_texts(path);
        let text = texts.next();
        ensure!(texts.next().is_none(), "{path} occurs more than once");
        Ok(text.map(str::trim_ascii))
    }

    pub fn require_text(&self, path: &str) -> Result<&str> {
        let text = self.find_text(path)?.filter(|text| !text.is_empty());
        text.with_context(|| format!("{path} is missing")).with_code(MISSING_ELEMENT)
    }

    /// Returns an id that the status report can repeat, or an empty text.
    pub fn get_id(&self, path: &str) -> Result<&str> {
        let id = self.find_text(path)?.unwrap_or_default();
        ensure!(
            id.chars().count() <= MAX_ID_CHARACTERS && !id.contains(char::is_control),
            "{path} is {id:?}, expected at most {MAX_ID_CHARACTERS} printable characters"
        );
        Ok(id)
    }

    /// Returns the minor units of an amount, whose `Ccy` must be `currency`.
    pub fn find_amount(&self, path: &str, currency: Currency) -> Result<Option<u64>> {
        let Some(text) = self.find_text(path)? else { return Ok(None) };
        let code = self.require_text(&[path, "/@Ccy"].concat())?;
        if code != currency.get_code() {
            let message = format!("{path} is in {code:?}, but the ledger's currency is {currency}");
            bail!(Fault::new(WRONG_CURRENCY, message));
        }
        parse_decimal(text, currency)
            .map(Some)
            .with_context(|| path.to_owned())
            .with_code(INVALID_AMOUNT)
    }
}
