//! Canonical encoding.

use borsh::{BorshDeserialize, BorshSerialize};

/// Bytes that are not a valid encoding.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid encoding: {0}")]
pub struct DecodeError(pub String);

impl From<std::io::Error> for DecodeError {
    fn from(error: std::io::Error) -> Self {
        Self(error.to_string())
    }
}

/// Writes the canonical encoding of `value` to an in-memory `writer`.
#[inline]
pub fn encode_into<T: BorshSerialize + ?Sized>(writer: &mut impl std::io::Write, value: &T) {
    value.serialize(writer).expect("an in-memory writer accepts every value");
}

/// Returns the canonical encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    encode_into(&mut bytes, value);
    bytes
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    Ok(borsh::from_slice(bytes)?)
}

/// Like `hex::serialize`, with vector instructions. Digits are most of a feed's JSON.
pub(crate) fn serialize_hex<S: serde::Serializer>(
    bytes: &[u8],
    output: S,
) -> Result<S::Ok, S::Error> {
    output.serialize_str(&const_hex::encode(bytes))
}

/// Defines a fixed-length byte string that is hexadecimal in text.
macro_rules! define_byte_string {
    ($(#[$attribute:meta])* $name:ident, $length:expr) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize, serde::Serialize, serde::Deserialize)]
        pub struct $name(
            #[serde(serialize_with = "crate::encoding::serialize_hex")]
            #[serde(deserialize_with = "hex::deserialize")]
            pub [u8; $length],
        );

        impl Default for $name {
            fn default() -> Self {
                Self([0; $length])
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(&const_hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(&hex::encode(&self.0[..6]))
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::DecodeError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self).map_err(|error| {
                    $crate::DecodeError(format!("expected {} hexadecimal digits: {error}", 2 * $length))
                })
            }
        }
    };
}
pub(crate) use define_byte_string;

/// Implements Borsh as a length-prefixed byte string for a type that keeps its own encoding.
macro_rules! implement_borsh_as_bytes {
    ($name:ident) => {
        impl borsh::BorshSerialize for $name {
            fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
                borsh::BorshSerialize::serialize(&self.get_bytes()[..], writer)
            }
        }

        impl borsh::BorshDeserialize for $name {
            fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
                let bytes = Vec::<u8>::deserialize_reader(reader)?;
                Self::decode(bytes.into()).map_err(|error| std::io::Error::other(error.0))
            }
        }
    };
}
pub(crate) use implement_borsh_as_bytes;
