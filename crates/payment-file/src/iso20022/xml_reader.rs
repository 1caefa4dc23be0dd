//! Streams a message as records: its group header, and then each transaction.

use std::io::{BufRead, BufReader, Read, Seek, Take};
use std::ops::Range;

use anyhow::{Context, Result, anyhow, bail, ensure};
use quick_xml::escape::{resolve_xml_entity, unescape};
use quick_xml::events::{BytesStart, Event};
use quick_xml::name::ResolveResult;
use quick_xml::{NsReader, XmlVersion};
use wulan_types::{Currency, Digest, hash_bytes, hash_value};

use super::xml_writer::is_forbidden;
use super::{MAX_ID_CHARACTERS, NAMESPACE_PREFIX};
use crate::amount::parse_decimal;

/// The schemas nest about 12 levels.
const MAX_DEPTH: usize = 32;
/// Limits a tag, a text and a record.
const MAX_ELEMENT_BYTES: usize = 1024 * 1024;
const HASH_CHUNK_BYTES: u64 = 256 * 1024;
const BUFFER_BYTES: usize = 16 * 1024;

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
    arena: String,
    /// The ranges of each path and its text in `arena`, and its [`Field::shared_depth`].
    fields: Vec<(Range<usize>, Range<usize>, usize)>,
    /// The lowest depth since the last field.
    shared_depth: usize,
}

impl Record {
    fn add_field(&mut self, path: &str, path_suffix: &str, text: &str) -> Result<()> {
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
        text.with_context(|| format!("{path} is missing"))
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
        ensure!(
            code == currency.get_code(),
            "{path} is in {code:?}, but the ledger's currency is {currency}"
        );
        parse_decimal(text, currency).map(Some).with_context(|| path.to_owned())
    }
}

enum Token {
    Start,
    End,
    EndOfFile,
}

pub struct MessageReader<R> {
    /// The end of the namespace of `Document`, such as `pacs.008.001.08`.
    pub definition: String,
    /// The [`hash_input`] of the message.
    pub digest: Digest,
    /// The number of open elements at the start of that `Document`'s content, while it is open.
    document_depth: Option<usize>,
    /// Whether a `Document` in any namespace has ended.
    has_closed_document: bool,
    reader: NsReader<Take<BufReader<R>>>,
    buffer: Vec<u8>,
    line: u64,
    /// `/NAME` for each open element.
    path: String,
    /// The length of `path` before each open element.
    path_lengths: Vec<usize>,
    /// The start of relative paths in `path`, while a record is open.
    field_offset: Option<usize>,
    /// The offsets in the file at which the last event and the last record start.
    event_offset: u64,
    record_offset: u64,
    record_depth: usize,
    record: Record,
    /// The text since the last tag.
    text: String,
    is_leaf: bool,
}

/// Hashes the bytes of `input`, and rewinds it.
pub fn hash_input(input: &mut (impl Read + Seek)) -> Result<Digest> {
    let (mut digest, mut chunk) = (Digest::default(), Vec::new());
    while input.by_ref().take(HASH_CHUNK_BYTES).read_to_end(&mut chunk)? > 0 {
        digest = hash_value("message", &(digest, hash_bytes("message-chunk", &chunk)));
        chunk.clear();
    }
    input.rewind()?;
    Ok(digest)
}

impl<R: Read + Seek> MessageReader<R> {
    /// Reads up to `Document`, which may be inside an envelope.
    pub fn new(mut input: R) -> Result<Self> {
        let digest = hash_input(&mut input)?;
        let mut input = BufReader::with_capacity(BUFFER_BYTES, input);
        if let Some((encoding, _)) = encoding_rs::Encoding::for_bom(input.fill_buf()?) {
            check_encoding(encoding.name())?;
        }
        let mut reader = NsReader::from_reader(input.take(0));
        reader.config_mut().expand_empty_elements = true;
        let mut message = Self {
            definition: String::new(),
            digest,
            document_depth: None,
            has_closed_document: false,
            reader,
            buffer: Vec::new(),
            line: 1,
            path: String::new(),
            path_lengths: Vec::new(),
            field_offset: None,
            event_offset: 0,
            record_offset: 0,
            record_depth: 0,
            record: Record::default(),
            text: String::new(),
            is_leaf: false,
        };
        while message.definition.is_empty() {
            if let Token::EndOfFile = message.read_token()? {
                bail!(
                    "it has no element Document with a namespace that starts with {NAMESPACE_PREFIX}"
                );
            }
        }
        message.record_depth = message.path_lengths.len() + 2;
        Ok(message)
    }

    /// Returns `None` once the rest of the file is known to be well-formed.
    pub fn read_record(&mut self) -> Result<Option<&Record>> {
        while self.path_lengths.len() + 2 >= self.record_depth {
            match (self.read_token()?, self.path_lengths.len()) {
                (Token::Start, depth) if depth == self.record_depth => {
                    self.path[self.path_lengths[depth - 1] + 1..].clone_into(&mut self.record.name);
                    self.record.line = self.line;
                    self.record_offset = self.event_offset;
                    self.record.arena.clear();
                    self.record.fields.clear();
                    self.field_offset = Some(self.path.len() + 1);
                }
                (Token::End, depth) if depth + 1 == self.record_depth => {
                    self.field_offset = None;
                    return Ok(Some(&self.record));
                }
                _ => {}
            }
        }
        while !matches!(self.read_token()?, Token::EndOfFile) {}
        Ok(None)
    }

    fn read_token(&mut self) -> Result<Token> {
        let mut buffer = std::mem::take(&mut self.buffer);
        let token = self.parse_events(&mut buffer);
        self.buffer = buffer;
        token.with_context(|| format!("line {}", self.line))
    }

    fn parse_events(&mut self, buffer: &mut Vec<u8>) -> Result<Token> {
        self.text.clear();
        self.reader.get_mut().set_limit(MAX_ELEMENT_BYTES as u64);
        loop {
            buffer.clear();
            self.event_offset = self.reader.buffer_position();
            let event = self.reader.read_event_into(buffer);
            ensure!(
                self.reader.get_mut().limit() > 0,
                "a tag or a text exceeds {MAX_ELEMENT_BYTES} bytes"
            );
            let record_bytes = self.reader.buffer_position() - self.record_offset;
            ensure!(
                self.field_offset.is_none() || record_bytes <= MAX_ELEMENT_BYTES as u64,
                "{} exceeds {MAX_ELEMENT_BYTES} bytes",
                self.record.name
            );
            let event = event.map_err(|error| match error {
                quick_xml::Error::Encoding(_) => anyhow!("the text is not valid UTF-8"),
                error => anyhow::Error::new(error).context("invalid XML"),
            })?;
            self.line += count_line_ends(event.as_bytes());
            match event {
                Event::Start(tag) => return self.open_element(&tag).map(|()| Token::Start),
                Event::End(_) => return self.close_element().map(|()| Token::End),
                Event::Text(text) => self.text.push_str(&text.xml10_content()),
                Event::CData(text) => self.text.push_str(&text.xml10_content()),
                Event::GeneralRef(name) => match name.resolve_char_ref()? {
                    Some(character) => self.text.push(character),
                    None => self.text.push_str(resolve_xml_entity(&name).with_context(|| {
                        format!(
                            "the entity {:?} is not one of the five that XML predefines",
                            &*name
                        )
                    })?),
                },
                Event::DocType(_) => {
                    bail!("a DOCTYPE is not allowed, because it can declare entities")
                }
                Event::Decl(declaration) => {
                    if let Some(encoding) = declaration.encoding() {
                        check_encoding(&encoding?)?;
                    }
                }
                Event::Eof => {
                    ensure!(self.path.is_empty(), "the file is truncated inside {:?}", self.path);
                    return self.check_no_text().map(|()| Token::EndOfFile);
                }
                Event::Comment(_) | Event::PI(_) | Event::Empty(_) => {}
            }
        }
    }

    fn check_no_text(&self) -> Result<()> {
        ensure!(
            self.text.trim_ascii().is_empty(),
            "expected an XML element, found the text {:?}",
            self.text.trim_ascii().chars().take(40).collect::<String>()
        );
        Ok(())
    }

    fn open_element(&mut self, tag: &BytesStart) -> Result<()> {
        self.check_no_text()?;
        ensure!(
            self.path_lengths.len() < MAX_DEPTH,
            "elements nest deeper than {MAX_DEPTH} levels"
        );
        let name = tag.local_name().into_inner();
        self.path_lengths.push(self.path.len());
        self.path.push('/');
        self.path.push_str(name);
        self.is_leaf = true;
        let namespace = match self.reader.resolver().resolve_element(tag.name()) {
            (ResolveResult::Bound(namespace), _) => unescape(namespace.into_inner())?,
            _ => "".into(),
        };
        let definition = namespace.strip_prefix(NAMESPACE_PREFIX).unwrap_or_default();
        // The schemas allow any content in supplementary data.
        let is_supplementary = || self.path.contains("/SplmtryData/");
        ensure!(
            self.document_depth.is_none() || definition == self.definition || is_supplementary(),
            "{name} has the namespace {namespace:?}, expected that of Document"
        );
        if let Some(path) = self.field_offset.and_then(|offset| self.path.get(offset..)) {
            for attribute in tag.attributes() {
                let attribute = attribute?;
                if attribute.key.into_inner() == "Ccy" {
                    let code = attribute.normalized_value(XmlVersion::Implicit1_0)?;
                    self.record.add_field(path, "/@Ccy", &code)?;
                }
            }
        } else if name == "Document" {
            ensure!(
                self.definition.is_empty() && !self.has_closed_document,
                "a second Document starts; put each message into its own file"
            );
            self.document_depth = (!definition.is_empty()).then_some(self.path_lengths.len());
            self.definition = definition.into();
        }
        Ok(())
    }

    fn close_element(&mut self) -> Result<()> {
        if let Some(character) = self.text.chars().find(|&character| is_forbidden(character)) {
            bail!("XML does not allow the character {character:?}");
        }
        self.document_depth.take_if(|depth| *depth == self.path_lengths.len());
        self.has_closed_document |= self.path.ends_with("/Document");
        if !std::mem::take(&mut self.is_leaf) {
            self.check_no_text()?;
        } else if let Some(path) = self.field_offset.and_then(|offset| self.path.get(offset..)) {
            self.record.add_field(path, "", &self.text)?;
        }
        self.path.truncate(self.path_lengths.pop().context("an end tag has no start tag")?);
        let depth = self.path_lengths.len().saturating_sub(self.record_depth);
        self.record.shared_depth = self.record.shared_depth.min(depth);
        Ok(())
    }
}

fn count_line_ends(bytes: &[u8]) -> u64 {
    let is_line_end = |&index: &usize| {
        bytes[index] == b'\n' || (bytes[index] == b'\r' && bytes.get(index + 1) != Some(&b'\n'))
    };
    (0..bytes.len()).filter(is_line_end).count() as u64
}

fn check_encoding(name: &str) -> Result<()> {
    ensure!(
        name.eq_ignore_ascii_case("UTF-8"),
        "the encoding is {name:?}, but ISO 20022 requires UTF-8"
    );
    Ok(())
}

#[test]
fn the_limit_of_a_record_counts_its_markup() {
    let read_record = |byte_count: usize| {
        let elements = "<A>x</A>".repeat(130_000);
        let padding = " ".repeat(byte_count - elements.len() - "<Tx></Tx>".len());
        let message = format!(
            "<Document xmlns='{NAMESPACE_PREFIX}pacs.008.001.08'><M> <Tx>{elements}{padding}</Tx> </M></Document>"
        );
        MessageReader::new(std::io::Cursor::new(message))?
            .read_record()
            .map(|record| record.is_some())
    };
    assert!(read_record(MAX_ELEMENT_BYTES).unwrap());
    let error = read_record(MAX_ELEMENT_BYTES + 1).unwrap_err();
    assert_eq!(format!("{error:#}"), "line 1: Tx exceeds 1048576 bytes");
}
