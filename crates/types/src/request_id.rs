//! The id of a request, and its binary, text and JSON forms.

use std::fmt;
use std::io;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize};

use crate::{DecodeError, Micros, PublicKey};

/// The bytes that a nonce adds to an id.
pub const NONCE_BYTES: usize = 8;

/// The lower half of a nonce that once asked for a final rejection. A referenced request with it is
/// refused, because its terminal would misread the result.
pub const RETIRED_NONCE_TAG: u32 = u32::from_le_bytes(*b"last");

/// The top byte of the encoded `created_at` if a nonce follows it.
const NONCE_FLAG: u64 = 0x80 << 56;
/// Exceeds every time whose top byte is free for the flag.
const TIME_LIMIT: Micros = 1 << 56;

/// Identifies a request for duplicate detection. Its text form is `KEY:CREATED_AT:NONCE`, or
/// `KEY:CREATED_AT` without a nonce.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    pub terminal: PublicKey,
    /// Microseconds since the Unix epoch. With a nonce, it is below 2^56.
    #[serde(deserialize_with = "deserialize_creation_time")]
    pub created_at: Micros,
    /// Separates the ids of processes that share `terminal`. Zero stands for none.
    #[serde(default, skip_serializing_if = "is_zero", with = "crate::decimal")]
    pub nonce: u64,
}

fn has_nonce_flag(time: u64) -> bool {
    (NONCE_FLAG..NONCE_FLAG + TIME_LIMIT).contains(&time)
}

fn is_zero(nonce: &u64) -> bool {
    *nonce == 0
}

/// A time with the flag would give a forged entry the encoding of a real one.
fn deserialize_creation_time<'de, D: Deserializer<'de>>(input: D) -> Result<Micros, D::Error> {
    let created_at = <Micros as Deserialize>::deserialize(input)?;
    if created_at >= TIME_LIMIT {
        let message = format!("created_at is {created_at}, expected less than 2^56");
        return Err(serde::de::Error::custom(message));
    }
    Ok(created_at)
}

impl RequestId {
    /// Creates an id without a nonce, which is unique only if one process holds `terminal`.
    pub fn new(terminal: PublicKey, created_at: Micros) -> Self {
        Self { terminal, created_at, nonce: 0 }
    }

    /// Returns whether this is the id of a referenced `operation` with [`RETIRED_NONCE_TAG`].
    pub fn has_retired_tag(&self, operation: &crate::Operation) -> bool {
        self.nonce as u32 == RETIRED_NONCE_TAG && operation.get_referenced_transfer().is_some()
    }

    /// Returns whether its binary form decodes to this id. It does not for a version 1 request whose
    /// `created_at` starts with the nonce flag.
    pub(crate) fn has_unambiguous_encoding(&self) -> bool {
        match self.nonce {
            0 => !has_nonce_flag(self.created_at),
            _ => self.created_at < TIME_LIMIT,
        }
    }
}

impl BorshSerialize for RequestId {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { terminal, created_at, nonce } = self;
        match nonce {
            0 => BorshSerialize::serialize(&(terminal, created_at), writer),
            _ => BorshSerialize::serialize(&(terminal, created_at | NONCE_FLAG, nonce), writer),
        }
    }
}

impl BorshDeserialize for RequestId {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (terminal, time) = <(PublicKey, u64)>::deserialize_reader(reader)?;
        if !has_nonce_flag(time) {
            return Ok(Self::new(terminal, time));
        }
        match u64::deserialize_reader(reader)? {
            0 => Err(io::Error::other("the nonce of a request id is 0, expected at least 1")),
            nonce => Ok(Self { terminal, created_at: time - NONCE_FLAG, nonce }),
        }
    }
}

impl fmt::Display for RequestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { terminal, created_at, nonce } = self;
        match nonce {
            0 => write!(formatter, "{terminal}:{created_at}"),
            _ => write!(formatter, "{terminal}:{created_at}:{nonce}"),
        }
    }
}

impl FromStr for RequestId {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let parse_fields = || {
            let (terminal, rest) = text.split_once(':')?;
            let (time, nonce) = rest.split_once(':').unwrap_or((rest, "0"));
            let created_at = time.parse().ok().filter(|&time| time < TIME_LIMIT)?;
            Some(Self { terminal: terminal.parse().ok()?, created_at, nonce: nonce.parse().ok()? })
        };
        parse_fields().ok_or_else(|| {
            DecodeError(format!("request id {text:?} is not of the form KEY:CREATED_AT[:NONCE]"))
        })
    }
}
