//! The references of a file that has `--batch-id` instead of a reference column.
//!
//! Changing a derivation here makes every rerun of an earlier batch pay again.

use std::str::FromStr;

use anyhow::{Error, Result, ensure};
use wulan_types::{Reference, RequestId, hash_value};

use super::table::Payment;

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

impl BatchId {
    /// Derives the reference of the row that `occurrence` equal rows precede. It does not depend on
    /// the line, so sorting, inserting or deleting other rows keeps it.
    pub fn derive_reference(&self, payment: &Payment, occurrence: u64) -> Result<Reference> {
        let digest = hash_value("batch-row", &(&self.0, payment.get_identity(), occurrence));
        Ok(format!("B-{}", hex::encode(&digest.0[..16])).try_into()?)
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
