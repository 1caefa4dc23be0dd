//! Streams a message. A path such as `Acct/Id/IBAN` stands for nested elements.

use std::io::Write;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use quick_xml::Writer;
use quick_xml::events::{BytesDecl, BytesEnd, BytesStart, BytesText, Event};
use wulan_types::{Currency, Digest, hash_value};

use super::NAMESPACE_PREFIX;

/// The schemas allow 18 digits.
const AMOUNT_LIMIT: u64 = 10u64.pow(18);

/// Shortens `digest` to fit an id of 35 characters.
pub fn format_id(digest: Digest) -> String {
    hex::encode(&digest.0[..16])
}

/// Returns the start of the id of every message about `subject`.
pub fn format_id_prefix(subject: Digest) -> String {
    hex::encode(&subject.0[..8])
}

/// XML 1.0 cannot represent these, even as character references.
pub fn is_forbidden(character: char) -> bool {
    matches!(character, '\0'..='\x08' | '\x0b' | '\x0c' | '\x0e'..='\x1f' | '\u{fffe}' | '\u{ffff}')
}

/// Appends `text` as the content of an element or an attribute. The result has no line end of any kind.
pub fn append_escaped(output: &mut String, text: &str) {
    if text.bytes().all(|byte| matches!(byte, b' '..=b'~') && !b"<>&\"".contains(&byte)) {
        return output.push_str(text);
    }
    for character in text.chars() {
        match character {
            '<' => output.push_str("&lt;"),
            '>' => output.push_str("&gt;"),
            '&' => output.push_str("&amp;"),
            '"' => output.push_str("&quot;"),
            '\t' | '\n' | '\r' | '\u{85}' | '\u{2028}' | '\u{2029}' => {
                output.extend(["&#", &u32::from(character).to_string(), ";"])
            }
            _ if is_forbidden(character) => output.push('\u{fffd}'),
            _ => output.push(character),
        }
    }
}

pub struct MessageWriter<W> {
    writer: Writer<W>,
    open_paths: Vec<&'static str>,
}

impl<W: Write> MessageWriter<W> {
    /// Writes up to the end of the group header. The message id is [`format_id_prefix`], and then
    /// a hash of the time.
    pub fn new(
        output: W,
        definition: &str,
        root_name: &'static str,
        subject: Digest,
    ) -> Result<Self> {
        let mut writer = Writer::new(output);
        writer.write_event(Event::Decl(BytesDecl::new("1.0", Some("UTF-8"), None)))?;
        let namespace = format!("{NAMESPACE_PREFIX}{definition}");
        let tag = BytesStart::new("Document").with_attributes([("xmlns", namespace.as_str())]);
        writer.write_event(Event::Start(tag))?;
        let mut message = Self { writer, open_paths: vec!["Document"] };
        let now = Timestamp::now();
        message.open_path(root_name)?;
        message.open_path("GrpHdr")?;
        let suffix = format_id_prefix(hash_value("message-id", &now.as_nanosecond()));
        message.write_text("MsgId", &(format_id_prefix(subject) + &suffix))?;
        message.write_text("CreDtTm", &format!("{now:.3}"))?;
        message.close_line()?;
        Ok(message)
    }

    pub fn open_path(&mut self, path: &'static str) -> Result<()> {
        self.open_paths.push(path);
        Ok(path
            .split('/')
            .try_for_each(|name| self.writer.write_event(Event::Start(BytesStart::new(name))))?)
    }

    /// Closes the path that was opened last.
    pub fn close_path(&mut self) -> Result<()> {
        let mut names = self.open_paths.pop().expect("a path is open").rsplit('/');
        Ok(names.try_for_each(|name| self.writer.write_event(Event::End(BytesEnd::new(name))))?)
    }

    /// Like [`Self::close_path`], and ends the line.
    pub fn close_line(&mut self) -> Result<()> {
        self.close_path()?;
        Ok(self.writer.get_mut().write_all(b"\n")?)
    }

    /// Omits the elements if `text` is empty, which no schema allows.
    pub fn write_text(&mut self, path: &'static str, text: &str) -> Result<()> {
        if text.is_empty() {
            return Ok(());
        }
        if text.contains(is_forbidden) {
            return self.write_text(path, &text.replace(is_forbidden, "\u{fffd}"));
        }
        self.open_path(path)?;
        self.writer.write_event(Event::Text(BytesText::new(text)))?;
        self.close_path()
    }

    pub fn write_amount(&mut self, amount: u64, currency: Currency) -> Result<()> {
        let text = currency.format_amount(amount);
        ensure!(amount < AMOUNT_LIMIT, "the amount {text} exceeds the 18 digits of ISO 20022");
        let element =
            self.writer.create_element("Amt").with_attribute(("Ccy", currency.get_code()));
        element.write_text_content(BytesText::new(&text))?;
        Ok(())
    }

    pub fn get_output_mut(&mut self) -> &mut W {
        self.writer.get_mut()
    }

    pub fn finish_message(&mut self) -> Result<()> {
        while !self.open_paths.is_empty() {
            self.close_line()?;
        }
        Ok(self.writer.get_mut().flush()?)
    }
}
