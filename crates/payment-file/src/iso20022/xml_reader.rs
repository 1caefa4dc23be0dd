//! Streams a message as records: its group header, and then each transaction.

use std::collections::HashSet;
use std::io::{BufRead, BufReader, Read, Seek, Take};

use anyhow::{Context, Result, anyhow, bail, ensure};
use quick_xml::escape::{resolve_xml_entity, unescape};
use quick_xml::events::{BytesStart, Event};
use quick_xml::name::ResolveResult;
use quick_xml::{NsReader, XmlVersion};
use wulan_types::{Digest, hash_bytes, hash_value};

use super::NAMESPACE_PREFIX;
use super::kind::MessageKind;
use super::portable::{MAX_ATTRIBUTE_COUNT, check_name, check_namespace};
use super::record::{MAX_ELEMENT_BYTES, Record};
use super::xml_writer::{append_escaped, is_forbidden};
use crate::list::normalize_text;

/// The schemas nest about 12 levels.
const MAX_DEPTH: usize = 32;
/// Each serializer writes its own hints in it.
const SCHEMA_INSTANCE_NAMESPACE: &str = "http://www.w3.org/2001/XMLSchema-instance";
const HASH_CHUNK_BYTES: u64 = 256 * 1024;
/// A message of one transaction fits. Each message allocates one.
const BUFFER_BYTES: usize = 4 * 1024;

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
    /// By depth, whether the open element has the namespace of `Document`, and that as its default.
    inherits_definition: [bool; MAX_DEPTH + 1],
    /// The depth of the outermost open `SplmtryData` of a record.
    supplement_depth: Option<usize>,
    /// The start of relative paths in `path`, while a record is open.
    field_offset: Option<usize>,
    /// The offsets in the file at which the last event and the last record start.
    event_offset: u64,
    record_offset: u64,
    record_depth: usize,
    /// The name of the element whose children are records too, and whether one is open.
    container: Option<(&'static str, bool)>,
    record: Record,
    /// The text since the last tag.
    text: String,
    is_leaf: bool,
}

/// Hashes the bytes of `input`, and rewinds it.
pub fn hash_input(input: &mut (impl Read + Seek)) -> Result<Digest> {
    let (mut digest, mut chunk) = (Digest::default(), Vec::with_capacity(4096));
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
            buffer: Vec::with_capacity(256),
            line: 1,
            path: String::with_capacity(256),
            path_lengths: Vec::with_capacity(MAX_DEPTH),
            inherits_definition: [false; MAX_DEPTH + 1],
            supplement_depth: None,
            field_offset: None,
            event_offset: 0,
            record_offset: 0,
            record_depth: 0,
            container: None,
            record: Record::new(),
            text: String::with_capacity(256),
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
        let kind = MessageKind::from_definition(&message.definition);
        message.container =
            kind.and_then(|kind| kind.get_layout().container).map(|name| (name, false));
        Ok(message)
    }

    pub fn get_kind(&self) -> Result<MessageKind> {
        MessageKind::from_definition(&self.definition).with_context(|| {
            format!(
                "it is a {:?}, expected pacs.008.001.08 or later, pacs.009.001.08 or later, pacs.004, pacs.028, pacs.002, camt.056 or camt.029",
                self.definition
            )
        })
    }

    /// Reads the first record.
    pub fn read_header(&mut self) -> Result<Record> {
        let name = self.get_kind()?.get_layout().header;
        let record = self.read_record()?.filter(|record| record.name == name);
        record.cloned().with_context(|| format!("the message does not start with {name}"))
    }

    /// Returns `None` once the rest of the file is known to be well-formed.
    pub fn read_record(&mut self) -> Result<Option<&Record>> {
        while self.path_lengths.len() + 2 >= self.record_depth {
            match (self.read_token()?, self.path_lengths.len()) {
                (Token::Start, depth) if depth == self.record_depth => {
                    self.path[self.path_lengths[depth - 1] + 1..].clone_into(&mut self.record.name);
                    if let Some((_, is_open @ false)) =
                        self.container.as_mut().filter(|own| own.0 == self.record.name)
                    {
                        (*is_open, self.record_depth) = (true, depth + 1);
                        self.record.container_count += 1;
                        continue;
                    }
                    self.record.line = self.line;
                    self.record_offset = self.event_offset;
                    self.record.arena.clear();
                    self.record.fields.clear();
                    self.record.attributes.clear();
                    self.field_offset = Some(self.path.len() + 1);
                }
                (Token::End, depth) if depth + 1 == self.record_depth => {
                    self.field_offset = None;
                    return Ok(Some(&self.record));
                }
                (Token::End, depth) => {
                    if let Some((_, is_open @ true)) =
                        self.container.as_mut().filter(|_| depth + 2 == self.record_depth)
                    {
                        (*is_open, self.record_depth) = (false, depth + 1);
                    }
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
        let depth = self.path_lengths.len();
        // The schemas allow any content in supplementary data.
        let is_supplementary = self.field_offset.is_some() && self.supplement_depth.is_some();
        if self.document_depth.is_some() && depth >= self.record_depth && name == "SplmtryData" {
            self.supplement_depth.get_or_insert(depth);
        }
        // Most tags are only a name, which needs no resolution.
        let is_plain = name.len() == tag.len() && self.inherits_definition[depth - 1];
        if is_plain && self.field_offset.is_some() && !is_supplementary {
            self.inherits_definition[depth] = true;
            let Record { xml, child_offsets, .. } = &mut self.record;
            child_offsets.extend((depth == self.record_depth + 1).then_some(xml.len()));
            xml.push('<');
            xml.push_str(check_name(name)?);
            xml.push('>');
            return Ok(());
        }
        let namespace = match self.reader.resolver().resolve_element(tag.name()) {
            (ResolveResult::Bound(namespace), _) => unescape(namespace.into_inner())?,
            _ => "".into(),
        };
        let definition = namespace.strip_prefix(NAMESPACE_PREFIX).unwrap_or_default();
        ensure!(
            self.document_depth.is_none() || definition == self.definition || is_supplementary,
            "{name} has the namespace {namespace:?}, expected that of Document"
        );
        self.inherits_definition[depth] = self.document_depth.is_some()
            && definition == self.definition
            && tag.name().prefix().is_none();
        if self.field_offset.is_some() {
            let namespace = is_supplementary.then(|| namespace.into_owned());
            self.record
                .child_offsets
                .extend((depth == self.record_depth + 1).then_some(self.record.xml.len()));
            self.append_start_tag(tag, namespace)?;
        } else if depth == self.record_depth && name != "Document" {
            self.record.child_offsets.clear();
            self.record.xml.clear();
            self.record.xml.extend(["<", name, ">"]);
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

    /// Only supplementary data has a `namespace`, and other attributes than `Ccy`.
    fn append_start_tag(&mut self, tag: &BytesStart, namespace: Option<String>) -> Result<()> {
        let (record, mut names, mut values) = (&mut self.record, HashSet::new(), Vec::new());
        record.xml.extend(["<", check_name(tag.local_name().into_inner())?]);
        namespace.iter().try_for_each(|namespace| {
            record.append_attribute("xmlns", check_namespace(namespace)?)
        })?;
        for (count, attribute) in tag.attributes().enumerate() {
            ensure!(
                count < MAX_ATTRIBUTE_COUNT,
                "an element has more than {MAX_ATTRIBUTE_COUNT} attributes"
            );
            let attribute = attribute?;
            let (key, value) =
                (attribute.key, attribute.normalized_value(XmlVersion::Implicit1_0)?);
            if key.into_inner() == "Ccy" {
                record.add_field(&self.path[self.field_offset.unwrap_or(0)..], "/@Ccy", &value)?;
                record.append_attribute("Ccy", &value)?;
            } else if namespace.is_some() && key.as_namespace_binding().is_none() {
                let (namespace, name) = self.reader.resolver().resolve_attribute(key);
                let name = check_name(name.into_inner())?;
                let uri =
                    if let ResolveResult::Bound(own) = namespace { own.into_inner() } else { "" };
                if uri != SCHEMA_INSTANCE_NAMESPACE {
                    values.push(
                        [uri, name, &normalize_text(&value).split_whitespace().collect::<String>()]
                            .join(" "),
                    );
                }
                let prefix = match namespace {
                    ResolveResult::Unbound => String::new(),
                    _ if key.into_inner() == "xml:lang" => "xml:".into(),
                    ResolveResult::Bound(namespace)
                        if !namespace.into_inner().is_empty()
                            && names.insert((unescape(namespace.into_inner())?, name)) =>
                    {
                        let prefix = format!("a{}", names.len());
                        record.append_attribute(
                            &format!("xmlns:{prefix}"),
                            check_namespace(&unescape(namespace.into_inner())?)?,
                        )?;
                        prefix + ":"
                    }
                    _ => bail!(
                        "the attribute {:?} is repeated, or its prefix is undeclared",
                        key.into_inner()
                    ),
                };
                record.append_attribute(&(prefix + name), &value)?;
            }
        }
        record.xml.push('>');
        values.sort_unstable();
        record.attributes.extend(namespace.map(|_| values));
        Ok(())
    }

    fn close_element(&mut self) -> Result<()> {
        if let Some(character) = self.text.chars().find(|&character| is_forbidden(character)) {
            bail!("XML does not allow the character {character:?}");
        }
        self.document_depth.take_if(|depth| *depth == self.path_lengths.len());
        self.supplement_depth.take_if(|depth| *depth == self.path_lengths.len());
        self.has_closed_document |= self.path.ends_with("/Document");
        if !std::mem::take(&mut self.is_leaf) {
            self.check_no_text()?;
        } else if let Some(path) = self.field_offset.and_then(|offset| self.path.get(offset..)) {
            self.record.add_field(path, "", &self.text)?;
            append_escaped(&mut self.record.xml, &self.text);
        }
        let parent_length = self.path_lengths.pop().context("an end tag has no start tag")?;
        if self.field_offset.is_some() {
            // The path has the slash.
            self.record.xml.push('<');
            self.record.xml.push_str(&self.path[parent_length..]);
            self.record.xml.push('>');
        }
        self.path.truncate(parent_length);
        let depth = self.path_lengths.len().saturating_sub(self.record_depth);
        self.record.shared_depth = self.record.shared_depth.min(depth);
        Ok(())
    }
}

fn count_line_ends(bytes: &[u8]) -> u64 {
    if bytes.iter().all(|&byte| byte > b'\r') {
        return 0;
    }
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

#[test]
fn a_plain_tag_has_the_default_namespace_of_its_parent() {
    let read_xml = |content: &str| {
        let namespace = format!("{NAMESPACE_PREFIX}pacs.008.001.08");
        let message = format!(
            "<Document xmlns='{namespace}' xmlns:p='{namespace}'><M><Tx>{content}</Tx></M></Document>"
        );
        let mut reader = MessageReader::new(std::io::Cursor::new(message))?;
        anyhow::Ok(reader.read_record()?.context("no record")?.get_xml().replace(&namespace, "own"))
    };
    assert_eq!(read_xml("<p:A><B>x</B></p:A>").unwrap(), "<Tx><A><B>x</B></A></Tx>");
    for content in ["<A/><p:A xmlns='urn:x'><B/></p:A>", "<SplmtryData/><A xmlns=''/>"] {
        assert!(format!("{:#}", read_xml(content).unwrap_err()).contains("namespace"), "{content}");
    }
    assert_eq!(
        read_xml("<SplmtryData><A/><B xmlns='urn:x'><C/></B></SplmtryData><D/>").unwrap(),
        r#"<Tx><SplmtryData><A xmlns="own"></A><B xmlns="urn:x"><C xmlns="urn:x"></C></B></SplmtryData><D></D></Tx>"#
    );
}
