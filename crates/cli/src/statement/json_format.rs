//! Streams the JSON form of [`wulan_types::Statement`].

use std::fmt;
use std::io::{Read, Write};

use anyhow::Result;
use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use wulan_types::{Genesis, Posting, StatementCertificate};

use super::StatementCheck;

pub(super) struct JsonWriter<W> {
    output: W,
    separator: &'static [u8],
}

impl<W: Write> JsonWriter<W> {
    pub fn new(mut output: W, certificate: &StatementCertificate) -> Result<Self> {
        write!(output, r#"{{"certificate":{},"rows":["#, serde_json::to_string(certificate)?)?;
        Ok(Self { output, separator: b"" })
    }

    pub fn write_posting(&mut self, posting: &Posting) -> Result<()> {
        self.output.write_all(std::mem::replace(&mut self.separator, b","))?;
        Ok(serde_json::to_writer(&mut self.output, posting)?)
    }

    pub fn write_closing(mut self) -> Result<()> {
        self.output.write_all(b"]}\n")?;
        Ok(self.output.flush()?)
    }
}

struct StatementVisitor<'a>(&'a Genesis);

fn expect_field<'de, A: MapAccess<'de>>(fields: &mut A, name: &str) -> Result<(), A::Error> {
    match fields.next_key::<String>()? {
        Some(actual) if actual == name => Ok(()),
        _ => Err(Error::custom(format!("expected the field {name:?} of a statement"))),
    }
}

impl<'de> Visitor<'de> for StatementVisitor<'_> {
    type Value = StatementCheck;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a statement")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<StatementCheck, A::Error> {
        expect_field(&mut fields, "certificate")?;
        let mut check = StatementCheck::new(self.0, fields.next_value()?);
        expect_field(&mut fields, "rows")?;
        fields.next_value_seed(&mut check)?;
        match fields.next_key::<String>()? {
            Some(name) => Err(Error::custom(format!("unexpected field {name:?} after the rows"))),
            None => Ok(check),
        }
    }
}

impl<'de> DeserializeSeed<'de> for &mut StatementCheck {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for &mut StatementCheck {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("the rows of a statement")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut rows: A) -> Result<(), A::Error> {
        while let Some(posting) = rows.next_element()? {
            self.add_posting(&posting).map_err(Error::custom)?;
        }
        Ok(())
    }
}

pub(super) fn read_json(input: impl Read, genesis: &Genesis) -> Result<StatementCheck> {
    let mut deserializer = serde_json::Deserializer::from_reader(input);
    let check = deserializer.deserialize_map(StatementVisitor(genesis))?;
    deserializer.end()?;
    Ok(check)
}
