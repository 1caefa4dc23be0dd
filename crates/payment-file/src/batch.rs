//! The references and the content of rows that have a batch id instead of a reference.
//!
//! Changing the derivation of a reference makes every rerun of an earlier batch pay again.

use std::borrow::Cow;
use std::collections::HashMap;
use std::str::FromStr;

use anyhow::{Error, Result, anyhow, ensure};
use csv::StringRecord;
use unicode_normalization::UnicodeNormalization;
use wulan_types::{check_unambiguous_text, hash_value};

use crate::list::{Payment, truncate_digest};
use crate::spreadsheet::escape_cell;

/// The payer's name for a list of payments.
#[derive(Debug, Clone)]
pub struct BatchId {
    text: String,
    /// The start of every reference of this batch.
    prefix: String,
}

impl FromStr for BatchId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let text = text.trim();
        ensure!(!text.is_empty(), "expected a unique name, such as wages-2027-01");
        check_unambiguous_text("batch id", text).map_err(|error| {
            anyhow!("{}; if rows were paid under it, remove them before you use another", error.0)
        })?;
        let prefix = format!("B{:.5}", hash_value("batch-id", text).to_string());
        Ok(Self { text: text.into(), prefix })
    }
}

pub fn normalize_text(text: &str) -> Cow<'_, str> {
    if text.is_ascii() { text.into() } else { text.nfkc().collect::<String>().into() }
}

/// Returns the part of a derived reference that equal payments share.
pub fn strip_occurrence(reference: &str) -> &str {
    reference.split_once('-').map_or(reference, |(start, _)| start)
}

pub fn parse_occurrence(reference: &str) -> Option<u32> {
    reference.split_once('-')?.1.parse().ok()
}

impl BatchId {
    /// Derives the reference of `payment`, which `occurrence_counts` numbers among the equal ones.
    /// It does not depend on the line, so sorting, inserting or deleting other rows keeps it.
    pub(crate) fn derive_reference(
        &self,
        payment: &Payment,
        occurrence_counts: &mut HashMap<u64, u32>,
    ) -> String {
        let (from, to, amount, remittance) = payment.get_identity();
        let remittance = normalize_text(remittance);
        let digest = hash_value("batch-row", &(&self.text, from, to, amount, &*remittance));
        let count = occurrence_counts.entry(truncate_digest(digest)).or_default();
        *count += 1;
        format!("{}{}-{count}", self.prefix, hex::encode(&digest.0[..10]))
    }
}

/// Returns the form of a column's name that content hashes cover. Results store those hashes, so
/// it must not change.
pub fn create_column_key(name: &str) -> String {
    let name = name.trim().to_lowercase();
    let short_name = name.replace(|symbol: char| !symbol.is_alphanumeric(), "");
    Some(short_name.replace("account", "")).filter(|name| !name.is_empty()).unwrap_or(name)
}

/// The indexes and keys of the columns that are not sent. Without references, only
/// they distinguish two rows with the same payment, by an invoice number for example.
pub struct UnsentColumns(Vec<(usize, String)>);

impl UnsentColumns {
    pub fn new<'a>(columns: impl Iterator<Item = (usize, &'a str)>, sent_names: &[String]) -> Self {
        let columns = columns.map(|(index, name)| (index, create_column_key(name)));
        Self(columns.filter(|(_, name)| !sent_names.contains(name)).collect())
    }

    /// Hashes the content of the row with the derived `reference`. The escaped cells of a results
    /// file give the same hash as the input's.
    pub fn hash_content(&self, reference: &str, cells: &StringRecord) -> u64 {
        let mut values: Vec<_> = (self.0.iter())
            .map(|(index, name)| (name, normalize_text(cells[*index].trim())))
            .filter(|(_, value)| !value.is_empty())
            .map(|(name, value)| (name, escape_cell(&value).into_owned()))
            .collect();
        values.sort_unstable();
        truncate_digest(hash_value("batch-content", &(strip_occurrence(reference), values)))
    }
}
