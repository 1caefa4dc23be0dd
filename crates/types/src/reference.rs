//! Payment references, which make a transfer idempotent across requests and keys.

use std::cmp::Ordering;
use std::fmt;
use std::io;
use std::str::FromStr;

use arrayvec::ArrayString;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::{AccountId, DecodeError, Digest, PaymentTerms, hash_bytes};

pub(crate) const REMITTANCE_DOMAIN: &str = "remittance";

/// The most Unicode scalar values in a reference, which is the length of a UETR.
pub const MAX_REFERENCE_CHARACTERS: usize = 36;
/// The most UTF-8 bytes in a reference. Any `Max35Text` of ISO 20022 fits.
pub const MAX_REFERENCE_BYTES: usize = 140;

/// The payer's name for a payment. References are compared byte for byte, so the text has no
/// control character and no white space at either end, which a reader would not see.
#[derive(Clone, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct Reference(Text);

/// Every replica decodes each payment, so a usual reference needs no allocation.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Text {
    Inline(ArrayString<MAX_REFERENCE_CHARACTERS>),
    /// Only for a text that does not fit.
    Boxed(Box<str>),
}

impl Reference {
    /// Returns the text.
    #[inline]
    pub fn as_str(&self) -> &str {
        match &self.0 {
            Text::Inline(text) => text,
            Text::Boxed(text) => text,
        }
    }

    /// Returns whether it has the form of a UUID, as a UETR does. Execution depends on the result.
    pub fn is_uuid(&self) -> bool {
        let bytes = self.as_str().as_bytes();
        bytes.len() == 36
            && bytes.iter().enumerate().all(|(index, byte)| match index {
                8 | 13 | 18 | 23 => *byte == b'-',
                _ => byte.is_ascii_hexdigit(),
            })
    }

    /// Returns the text without white space, if it has any. Execution depends on the result.
    #[inline]
    pub fn remove_spaces(&self) -> Option<Self> {
        let text = self.as_str();
        // Unlike the general check, this loop is vectorized.
        let is_graphic = text.bytes().fold(true, |all, byte| all & byte.is_ascii_graphic());
        if is_graphic || !text.contains(char::is_whitespace) {
            return None;
        }
        String::from_iter(text.split_whitespace()).try_into().ok()
    }

    /// Parses the text of a lookup. Unlike [`FromStr`], it accepts all that the ledger accepts.
    pub fn parse_for_lookup(text: &str) -> Result<Self, DecodeError> {
        // Decomposed text may exceed the length limit that its composed form meets.
        Self::try_from(text.to_owned()).or_else(|_| text.nfc().collect::<String>().try_into())
    }

    /// Lists this reference, and then its Unicode forms NFC and NFD where they differ from it.
    pub fn list_unicode_forms(&self) -> Vec<Self> {
        let forms: [String; 2] = [self.as_str().nfc().collect(), self.as_str().nfd().collect()];
        let others =
            forms.into_iter().filter(|form| form != self.as_str()).flat_map(Self::try_from);
        std::iter::once(self.clone()).chain(others).collect()
    }
}

fn create_length_error(byte_count: usize) -> DecodeError {
    DecodeError(format!("the reference has {byte_count} bytes, the limit is {MAX_REFERENCE_BYTES}"))
}

impl TryFrom<String> for Reference {
    type Error = DecodeError;

    fn try_from(text: String) -> Result<Self, DecodeError> {
        text.as_str().try_into()
    }
}

impl TryFrom<&str> for Reference {
    type Error = DecodeError;

    fn try_from(text: &str) -> Result<Self, DecodeError> {
        // Unlike the general checks, this loop is vectorized.
        let is_printable_ascii =
            text.bytes().fold(true, |all, byte| all & (b' '..=b'~').contains(&byte));
        let character_count = if is_printable_ascii { text.len() } else { text.chars().count() };
        if !(1..=MAX_REFERENCE_CHARACTERS).contains(&character_count) {
            return Err(DecodeError(format!(
                "the reference has {character_count} characters, expected 1 to {MAX_REFERENCE_CHARACTERS}"
            )));
        }
        if text.len() > MAX_REFERENCE_BYTES {
            return Err(create_length_error(text.len()));
        }
        if !is_printable_ascii && text.contains(char::is_control) {
            return Err(DecodeError(format!("reference {text:?} contains a control character")));
        }
        if text.trim() != text {
            return Err(DecodeError(format!("reference {text:?} starts or ends with white space")));
        }
        Ok(Self(ArrayString::from(text).map_or_else(|_| Text::Boxed(text.into()), Text::Inline)))
    }
}

/// Unicode's Default_Ignorable_Code_Point.
fn is_invisible(character: char) -> bool {
    let code = u32::from(character);
    matches!(code, 0xad | 0x34f | 0x61c | 0x115f | 0x1160 | 0x17b4 | 0x17b5 | 0x180b..=0x180f)
        || matches!(code, 0x200b..=0x200f | 0x202a..=0x202e | 0x2060..=0x206f | 0x3164)
        || matches!(code, 0xfe00..=0xfe0f | 0xfeff | 0xffa0 | 0xfff0..=0xfff8)
        || matches!(code, 0x1bca0..=0x1bca3 | 0x1d173..=0x1d17a | 0xe0000..=0xe0fff)
}

/// Refuses a `text` that renders like another. `name` starts the error's message.
pub fn check_unambiguous_text(name: &str, text: &str) -> Result<(), DecodeError> {
    let cause = if !unicode_normalization::is_nfc(text) {
        "is not in Unicode form NFC"
    } else if text.contains(|character: char| character.is_whitespace() && character != ' ') {
        "has white space other than plain spaces"
    } else if text.contains(is_invisible) {
        "has an invisible character"
    } else {
        return Ok(());
    };
    Err(DecodeError(format!(
        "{name} {text:?} {cause}, so it differs from text that looks the same"
    )))
}

/// Parses a user's input. It also refuses text that renders like another reference, which would pay
/// again. Decoding does not, because replicas must not depend on a version of Unicode.
impl FromStr for Reference {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        let reference = text.to_owned().try_into()?;
        check_unambiguous_text("reference", text).map(|()| reference)
    }
}

impl BorshDeserialize for Reference {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (length, mut buffer) = (u32::deserialize_reader(reader)?, [0; MAX_REFERENCE_BYTES]);
        let bytes = buffer
            .get_mut(..length as usize)
            .ok_or_else(|| io::Error::other(create_length_error(length as usize).0))?;
        // Like Borsh's own types, it reports a truncated input as invalid data.
        reader.read_exact(bytes).map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => {
                io::Error::new(io::ErrorKind::InvalidData, "the reference is truncated")
            }
            _ => error,
        })?;
        Self::try_from(str::from_utf8(bytes).map_err(io::Error::other)?)
            .map_err(|error| io::Error::other(error.0))
    }
}

impl BorshSerialize for Reference {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(self.as_str(), writer)
    }
}

impl Serialize for Reference {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

impl Ord for Reference {
    fn cmp(&self, other: &Self) -> Ordering {
        self.as_str().cmp(other.as_str())
    }
}

impl PartialOrd for Reference {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Reference").field(&self.as_str()).finish()
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// A transfer that settles at most once for its reference and the bank of `from`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ReferencedTransfer {
    pub from: AccountId,
    pub to: AccountId,
    #[serde(with = "crate::decimal")]
    pub amount: u64,
    pub reference: Reference,
    /// [`hash_remittance`] of the request's remittance. A request with another value is malformed.
    /// It is zero in a transfer with a keyed tag, whose encoding omits it.
    pub remittance_digest: Digest,
    /// The operation's encoding has them, unless they are the default.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "PaymentTerms::is_default")]
    pub terms: PaymentTerms,
}

impl ReferencedTransfer {
    /// Creates the transfer of a request that carries `remittance`.
    pub fn new(
        from: AccountId,
        to: AccountId,
        amount: u64,
        reference: Reference,
        remittance: &[u8],
    ) -> Self {
        let remittance_digest = hash_remittance(remittance);
        Self { from, to, amount, reference, remittance_digest, terms: PaymentTerms::default() }
    }

    /// Returns this transfer without the white space in its reference, if that has any.
    pub fn remove_spaces(&self) -> Option<Self> {
        Some(Self { reference: self.reference.remove_spaces()?, ..*self })
    }
}

/// Returns the value of [`ReferencedTransfer::remittance_digest`].
pub fn hash_remittance(remittance: &[u8]) -> Digest {
    hash_bytes(REMITTANCE_DOMAIN, remittance)
}
