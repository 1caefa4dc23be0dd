//! The ledger's currency, and the proof of one that the genesis does not name.

use std::fmt;
use std::io;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Committee, DecodeError, Period, Signable, SignatureSet, Threshold};

/// The most fraction digits of an amount in ISO 20022.
const MAX_EXPONENT: u8 = 5;

/// An ISO 4217 code, and the decimal places that a minor unit stands for. Its text form is `EUR:2`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "CurrencyJson", into = "CurrencyJson")]
pub struct Currency {
    code: [u8; 3],
    exponent: u8,
}

impl Currency {
    /// Checks only the form of `code`, because replicas must not depend on an edition of ISO 4217.
    pub fn new(code: &str, exponent: u8) -> Result<Self, DecodeError> {
        let letters = <[u8; 3]>::try_from(code.as_bytes()).ok();
        match letters.filter(|letters| letters.iter().all(u8::is_ascii_uppercase)) {
            Some(code) if exponent <= MAX_EXPONENT => Ok(Self { code, exponent }),
            _ => Err(DecodeError(format!(
                "the currency has code {code:?} and exponent {exponent}, expected three capital letters and 0 to {MAX_EXPONENT}"
            ))),
        }
    }

    pub fn get_code(&self) -> &str {
        str::from_utf8(&self.code).expect("the code is ASCII")
    }

    pub fn get_exponent(self) -> u8 {
        self.exponent
    }

    /// Formats minor units as a decimal number without the code, such as `12.50` for 1250.
    pub fn format_amount(self, minor_units: impl Into<i128>) -> String {
        let (minor_units, places): (i128, usize) = (minor_units.into(), self.exponent.into());
        let width = places + 1 + usize::from(minor_units < 0);
        let mut text = format!("{minor_units:0width$}");
        if places > 0 {
            text.insert(text.len() - places, '.');
        }
        text
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.get_code(), self.exponent)
    }
}

impl FromStr for Currency {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let Some((code, Ok(exponent))) =
            text.split_once(':').map(|(code, exponent)| (code, exponent.parse()))
        else {
            return Err(DecodeError(format!(
                "currency {text:?} is not of the form CODE:EXPONENT, such as EUR:2 or JPY:0"
            )));
        };
        Self::new(&code.to_ascii_uppercase(), exponent)
    }
}

impl BorshDeserialize for Currency {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (code, exponent) = <([u8; 3], u8)>::deserialize_reader(reader)?;
        Self::new(&String::from_utf8_lossy(&code), exponent)
            .map_err(|error| io::Error::other(error.0))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct CurrencyJson {
    code: String,
    exponent: u8,
}

impl TryFrom<CurrencyJson> for Currency {
    type Error = DecodeError;

    fn try_from(json: CurrencyJson) -> Result<Self, DecodeError> {
        Self::new(&json.code, json.exponent)
    }
}

impl From<Currency> for CurrencyJson {
    fn from(currency: Currency) -> Self {
        Self { code: currency.get_code().into(), exponent: currency.exponent }
    }
}

impl Signable for Currency {
    const DOMAIN: &'static str = "currency";
}

/// A currency with f + 1 signatures, or with none if the genesis names it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertifiedCurrency {
    pub value: Currency,
    pub signatures: SignatureSet,
}

impl CertifiedCurrency {
    /// Returns whether a holder of retired keys could have made this valid proof up.
    pub fn has_retired_signers(&self, committee: &Committee) -> bool {
        committee.genesis_currency.is_none()
            && !committee.has_current_signatures(&self.value, &self.signatures)
    }

    /// Returns whether `value` is the ledger's currency. It never changes, so retired keys count.
    pub fn verify_proof(&self, committee: &Committee) -> bool {
        if let Some(expected) = committee.genesis_currency {
            return self.value == expected;
        }
        let digest = self.value.compute_digest(&committee.cluster_id);
        let threshold = committee.get_threshold(Threshold::ExecutionResult);
        (committee.list_since(0, Period::Day(0)))
            .any(|signers| signers.verify_set_strictly(digest, &self.signatures, threshold))
    }
}
