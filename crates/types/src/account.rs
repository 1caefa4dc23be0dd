//! Account identifiers.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BankId, DecodeError};

/// An account. Its text form is `BANK-NUMBER`, such as `7-1042`.
#[derive(
    Debug,
    Clone,
    Copy,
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
#[serde(try_from = "String", into = "String")]
pub struct AccountId {
    pub bank: BankId,
    pub number: u32,
}

impl fmt::Display for AccountId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.bank, self.number)
    }
}

impl FromStr for AccountId {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        text.split_once('-')
            .and_then(|(bank, number)| {
                Some(Self { bank: bank.parse().ok()?, number: number.parse().ok()? })
            })
            .ok_or_else(|| {
                DecodeError(format!(
                    "account {text:?} is not of the form BANK-NUMBER, such as 7-1042"
                ))
            })
    }
}

impl TryFrom<String> for AccountId {
    type Error = DecodeError;

    fn try_from(text: String) -> Result<Self, DecodeError> {
        text.parse()
    }
}

impl From<AccountId> for String {
    fn from(account: AccountId) -> Self {
        account.to_string()
    }
}
