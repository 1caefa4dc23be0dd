//! The identifier of a bank.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The owner of accounts, terminals and references. A number is never reused.
///
/// It is no index into a committee: [`crate::Committee::find_replica`] returns that.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
pub struct BankId(pub u16);

impl BankId {
    /// Lists the first `bank_count` banks.
    pub fn list_first(bank_count: usize) -> impl DoubleEndedIterator<Item = Self> + Clone {
        (0..bank_count as u16).map(Self)
    }

    /// Pairs the rows of a table that has one for each bank with their banks.
    pub fn enumerate_rows<T>(rows: impl IntoIterator<Item = T>) -> impl Iterator<Item = (Self, T)> {
        (0..=u16::MAX).map(Self).zip(rows)
    }
}

/// The index into a table that has a row for each bank.
impl From<BankId> for usize {
    #[inline]
    fn from(bank: BankId) -> Self {
        bank.0.into()
    }
}

impl fmt::Display for BankId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for BankId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        text.parse().map(Self)
    }
}
