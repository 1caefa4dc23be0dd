//! Streams the JSON form of [`wulan_types::Statement`].

use std::collections::BTreeSet;
use std::fmt;
use std::io::{BufReader, Read, Seek, Write};

use anyhow::Result;
use serde::de::{DeserializeSeed, Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use wulan_client::ProofPart;
use wulan_types::{CertifiedCurrency, Genesis, Posting, StatementCertificate};

use super::check::StatementCheck;

pub(super) const CLOSING: &[u8] = b"]}\n";

pub(super) fn encode_opening(
    certificate: &StatementCertificate,
    currency: Option<&CertifiedCurrency>,
) -> Result<Vec<u8>> {
    let mut output = Vec::new();
    write!(output, r#"{{"certificate":{},"#, serde_json::to_string(certificate)?)?;
    if let Some(currency) = currency {
        write!(output, r#""currency":{},"#, serde_json::to_string(currency)?)?;
    }
    output.extend(br#""rows":["#);
    Ok(output)
}

/// `first_index` is the number of earlier rows.
pub(super) fn encode_rows(first_index: u64, postings: &[Posting]) -> Result<Vec<u8>> {
    let mut output = Vec::new();
    for (index, posting) in (first_index..).zip(postings) {
        output.extend((index > 0).then_some(b','));
        serde_json::to_writer(&mut output, posting)?;
    }
    Ok(output)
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
