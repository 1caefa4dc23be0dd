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

/// The ancestors of a checked element that the schemas let repeat.
const REPEATABLE_NAMES: [&str; 1] = ["RtrRsnInf"];

/// For each element inside supplementary data, its sorted attributes but `Ccy`. No field has them.
pub type Attributes = Vec<Vec<String>>;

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
        split_top_name(self.path).0
    }
}

/// Returns the first name of `path`, and the rest. `str::split` is tuned for longer texts.
pub(super) fn split_top_name(path: &str) -> (&str, &str) {
    let index = path.bytes().position(|byte| byte == b'/');
    index.map_or((path, ""), |index| (&path[..index], &path[index + 1..]))
}

/// Counts the leading names that two paths share.
fn count_common_names(left: &str, right: &str) -> usize {
    let [left, right] = [left, right].map(|path| path.bytes().chain([b'/']));
    left.zip(right).take_while(|(own, other)| own == other).filter(|(own, _)| *own == b'/').count()
}

/// A child of the message's element, with the texts of its leaf elements by relative path.
#[derive(Clone, Default)]
pub struct Record {
    pub name: String,
    pub line: u64,
    /// Counts the message's [`super::kind::Layout::container`] elements that have started.
    pub(super) container_count: usize,
    pub(super) arena: String,
    /// The ranges of each path and its text in `arena`, and its [`Field::shared_depth`].
    pub(super) fields: Vec<(Range<usize>, Range<usize>, usize)>,
    /// The lowest depth since the last field.
    pub(super) shared_depth: usize,
    /// The element on one line, without prefixes, comments or indentation.
    pub(super) xml: String,
    /// Where each child starts in `xml`.
    pub(super) child_offsets: Vec<usize>,
    pub(super) attributes: Attributes,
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

    /// Returns `None` unless an element has one.
    pub(super) fn find_attributes(&self) -> Option<Box<Attributes>> {
        self.attributes.iter().any(|own| !own.is_empty()).then(|| self.attributes.clone().into())
    }

    pub fn get_xml(&self) -> &str {
        &self.xml
    }

    /// Appends children that the other bank receives, but that no field, and so no content tag, has.
    pub(super) fn append_unhashed_xml(&mut self, children: &str) {
        self.xml.insert_str(self.xml.len() - self.name.len() - "</>".len(), children);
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
        self.arena.push_str(path);
        self.arena.push_str(path_suffix);
        self.arena.push_str(text);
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
        self.fields.iter().any(|(range, ..)| self.has_prefix(range, prefix))
    }

    /// Most paths differ in their first byte, which needs no call of `memcmp`.
    fn has_prefix(&self, path: &Range<usize>, prefix: &str) -> bool {
        let path = &self.arena.as_bytes()[path.clone()];
        prefix.bytes().next().is_none_or(|first| path.first() == Some(&first))
            && path.starts_with(prefix.as_bytes())
    }

    /// Lists the path of each element, in the order of the start tags.
    pub(super) fn list_element_paths(&self) -> impl Iterator<Item = &str> {
        let mut open_depth = 0;
        self.list_all_fields().flat_map(move |field| {
            let path = field.path.strip_suffix("/@Ccy").unwrap_or(field.path);
            let ends = path.match_indices('/').map(|(index, _)| index).chain([path.len()]);
            let shared_depth = field.shared_depth.min(open_depth);
            open_depth = ends.clone().count();
            ends.skip(shared_depth).map(move |end| &path[..end])
        })
    }

    /// Returns the trimmed text of an element that may occur once. It fails if another XML reader
    /// could find other text: in a child of the element, or in a second one of its ancestors.
    pub fn find_text(&self, path: &str) -> Result<Option<&str>> {
        let top_name = split_top_name(path).0;
        let (mut text, mut found_depth) = (None, 0);
        for (range, text_range, shared_depth) in &self.fields {
            if !self.has_prefix(range, top_name) {
                continue;
            }
            let own_path = &self.arena[range.clone()];
            let depth = count_common_names(path, own_path);
            if *shared_depth < depth.min(found_depth)
                && let Some(name) = path.split('/').nth(*shared_depth)
                && !REPEATABLE_NAMES.contains(&name)
            {
                let names = Vec::from_iter(path.split('/').take(shared_depth + 1));
                bail!(Fault::from_ambiguity(format_args!(
                    "{} occurs more than once",
                    names.join("/")
                )));
            }
            found_depth = found_depth.max(depth);
            match own_path.strip_prefix(path) {
                Some("") => {
                    let own_text = self.arena[text_range.clone()].trim_ascii();
                    ensure!(
                        text.replace(own_text).is_none(),
                        Fault::from_ambiguity(format_args!("{path} occurs more than once"))
                    );
                }
                Some(rest) if rest.starts_with('/') && rest != "/@Ccy" => {
                    let message =
                        format!("{path} has the child {}, expected only text", &rest[1..]);
                    bail!(Fault::from_ambiguity(message))
                }
                _ => {}
            }
        }
        Ok(text)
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
