//! Streams the JSON form of [`wulan_types::Statement`].

use std::collections::BTreeSet;
use std::fmt;
use std::io::{BufReader, Read, Seek, Write};

use anyhow::Result;
use serde::de::{DeserializeSeed, Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use wulan_client::ProofPart;
use wulan_types::{CertifiedCurrency, Genesis, Posting, StatementCertificate};

use super::check::StatementCheck;

pub(super) struct JsonWriter<W> {
    output: W,
    separator: &'static [u8],
}

impl<W: Write> JsonWriter<W> {
    pub fn new(
        mut output: W,
        certificate: &StatementCertificate,
        currency: Option<&CertifiedCurrency>,
    ) -> Result<Self> {
        write!(output, r#"{{"certificate":{},"#, serde_json::to_string(certificate)?)?;
        if let Some(currency) = currency {
            write!(output, r#""currency":{},"#, serde_json::to_string(currency)?)?;
        }
        output.write_all(br#""rows":["#)?;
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

/// Yields whether it has checked the rows. It skips rows that precede the certificate.
struct StatementVisitor<'a> {
    genesis: &'a Genesis,
    check: &'a mut Option<StatementCheck>,
}

impl<'de> Visitor<'de> for StatementVisitor<'_> {
    type Value = bool;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a statement")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<bool, A::Error> {
        let (mut missing_names, mut is_checked) = (BTreeSet::from(["certificate", "rows"]), false);
        let mut currency = None;
        while let Some(name) = fields.next_key::<String>()? {
            if name == "currency" && currency.is_none() {
                currency = Some(fields.next_value::<ProofPart<_>>()?.0);
            } else if !missing_names.remove(name.as_str()) {
                return Err(Error::custom(format!("unexpected field {name:?} in a statement")));
            } else if name == "certificate" {
                let ProofPart(certificate) = fields.next_value()?;
                self.check.get_or_insert(StatementCheck::new(self.genesis, certificate));
            } else if let Some(check) = self.check {
                fields.next_value_seed(check)?;
                is_checked = true;
            } else {
                fields.next_value::<IgnoredAny>()?;
            }
        }
        if let Some(check) = self.check {
            check.currency = currency;
        }
        missing_names.first().map_or(Ok(is_checked), |name| Err(Error::missing_field(name)))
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
        while let Some(ProofPart(posting)) = rows.next_element()? {
            self.add_posting(&posting).map_err(Error::custom)?;
        }
        Ok(())
    }
}

pub(super) fn read_json(mut input: impl Read + Seek, genesis: &Genesis) -> Result<StatementCheck> {
    let mut check = None;
    loop {
        let mut deserializer = serde_json::Deserializer::from_reader(BufReader::new(&mut input));
        let is_checked =
            deserializer.deserialize_map(StatementVisitor { genesis, check: &mut check })?;
        deserializer.end()?;
        if let Some(check) = check.take_if(|_| is_checked) {
            return Ok(check);
        }
        input.rewind()?;
    }
}
