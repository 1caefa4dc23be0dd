//! The references of a file that has `--batch-id` instead of a reference column.
//!
//! Changing a derivation here makes every rerun of an earlier batch pay again.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::str::FromStr;

use anyhow::{Error, Result, bail, ensure};
use unicode_normalization::UnicodeNormalization;
use wulan_types::{Digest, Reference, RequestId, hash_value};

use super::results::PreviousResults;
use super::table::{Payment, Row};

/// The payer's name for a list of payments.
#[derive(Debug, Clone)]
pub struct BatchId(String);

impl FromStr for BatchId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        ensure!(!text.trim().is_empty(), "expected a unique name, such as wages-2027-01");
        Ok(Self(text.trim().into()))
    }
}

fn strip_occurrence(reference: &str) -> &str {
    reference.split_once('-').map_or(reference, |(start, _)| start)
}

impl BatchId {
    /// Returns the start of every reference of this batch.
    fn derive_prefix(&self) -> String {
        format!("B{:.5}", hash_value("batch-id", &self.0).to_string())
    }

    /// Derives the reference of `payment`, which `occurrence_counts` numbers among the equal ones.
    /// It does not depend on the line, so sorting, inserting or deleting other rows keeps it.
    pub fn derive_reference(
        &self,
        payment: &Payment,
        occurrence_counts: &mut HashMap<Digest, u32>,
    ) -> Result<Reference> {
        let (from, to, amount, remittance) = payment.get_identity();
        let remittance: String =
            if remittance.is_ascii() { remittance.into() } else { remittance.nfkc().collect() };
        let digest = hash_value("batch-row", &(&self.0, from, to, amount, remittance));
        let count = occurrence_counts.entry(digest).or_default();
        *count += 1;
        Ok(format!("{}{}-{count}", self.derive_prefix(), hex::encode(&digest.0[..10]))
            .try_into()?)
    }

    /// Fails if a row that is about to be paid may be a paid row that has changed its reference:
    /// a paid row has left the file, and the unpaid row is either new or equal to it.
    pub fn check_edits<'a>(
        &self,
        rows: &[Row],
        mut unpaid_rows: impl Iterator<Item = &'a Row>,
        previous: &PreviousResults,
    ) -> Result<()> {
        let prefix = self.derive_prefix();
        let references: HashSet<_> = rows.iter().map(|row| row.reference.as_str()).collect();
        let removed: BTreeMap<_, _> = (previous.list_settled_references())
            .filter(|reference| reference.starts_with(&prefix) && !references.contains(reference))
            .map(|reference| (strip_occurrence(reference), reference))
            .collect();
        let suspect = unpaid_rows.find_map(|row| {
            let any_removed = removed.values().next().filter(|_| !previous.has_row(&row.reference));
            Some((row, removed.get(strip_occurrence(row.reference.as_str())).or(any_removed)?))
        });
        let Some((row, reference)) = suspect else { return Ok(()) };
        bail!(
            "the paid row with reference {reference} in the results is no longer in the file, so line {} may be an edit of it; restore that row, or pay only the unpaid rows under a new --batch-id",
            row.source.line
        )
    }

    /// Computes the checksum of a row's unsent `cells`, each with its column's name.
    pub fn compute_checksum<'a>(
        &self,
        cells: impl Iterator<Item = (&'a str, &'a str)>,
    ) -> CellChecksum {
        let mut cells: Vec<_> = cells.filter(|(_, value)| !value.is_empty()).collect();
        cells.sort_unstable();
        let digest = hash_value("batch-cells", &(&self.0, cells));
        CellChecksum(u32::from_le_bytes(std::array::from_fn(|index| digest.0[index])))
    }
}

/// A checksum of the cells that a row does not send. It is the upper half of the request's nonce,
/// so a receipt shows whether it paid this row or one that differs in, say, an invoice number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct CellChecksum(u32);

impl CellChecksum {
    pub fn from_id(id: &RequestId) -> Option<Self> {
        (id.nonce != 0).then_some(Self((id.nonce >> u32::BITS) as u32))
    }

    pub fn create_nonce(self) -> u64 {
        u64::from(self.0) << u32::BITS | u64::from(rand::random_range(1..=u32::MAX))
    }
}
