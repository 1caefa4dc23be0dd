//! The one kind of record: a verdict on the content that has taken a key.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    ContentFingerprint, ContentRule, EntryPosition, Micros, RecordedContent, Rejection, decode,
    hash_value,
};

use crate::duplicates::Fingerprint;

pub(super) const RECORD_BYTES: usize = 55;
/// Any lower verdict byte is the number of a rejection.
const SETTLED_BYTE: u8 = u8::MAX;
const UNVERIFIED_BYTE: u8 = u8::MAX - 1;
const RESERVED_BYTE: u8 = u8::MAX - 2;

/// The first 96 bits of a digest. A collision never pays twice; it only blocks a payment.
pub(super) type ReferenceKey = [u8; 12];

pub(super) fn compute_key(domain: &str, value: &impl BorshSerialize) -> ReferenceKey {
    truncate_key(&hash_value(domain, value))
}

pub(super) fn truncate_key(digest: &wulan_types::Digest) -> ReferenceKey {
    std::array::from_fn(|index| digest.0[index])
}

/// What became of the payment of a record.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Verdict {
    /// Or the list was declared, or the recall delivered.
    Settled,
    Rejected(Rejection),
    /// The resolution appends a record with the final verdict.
    Reserved,
    /// The bank states that a payment has settled. No receipt may confirm that.
    #[default]
    UnverifiedSettlement,
}

impl BorshSerialize for Verdict {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Settled => SETTLED_BYTE.serialize(writer),
            Self::Rejected(reason) => reason.serialize(writer),
            Self::Reserved => RESERVED_BYTE.serialize(writer),
            Self::UnverifiedSettlement => UNVERIFIED_BYTE.serialize(writer),
        }
    }
}

impl BorshDeserialize for Verdict {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match u8::deserialize_reader(reader)? {
            SETTLED_BYTE => Self::Settled,
            RESERVED_BYTE => Self::Reserved,
            byte => decode(&[byte]).map_or(Self::UnverifiedSettlement, Self::Rejected),
        })
    }
}

/// A settlement, a final rejection or a list declaration. A renewal is a copy with a later `last_time`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReferenceRecord {
    pub key: ReferenceKey,
    pub rule: ContentRule,
    /// Long enough that a payer cannot find two payments that pass for one. Under
    /// [`ContentRule::REFERENCE_ONLY`] it is [`Self::encode_account_number`].
    pub content: Fingerprint,
    pub verdict: Verdict,
    /// That of the entry with the verdict.
    pub position: EntryPosition,
    /// The latest payment time that the record covers. It never decreases along a table.
    pub last_time: Micros,
}

impl ReferenceRecord {
    /// Returns the content of a record that names only the debited account, which decides who may read it.
    pub fn encode_account_number(number: u32) -> Fingerprint {
        let mut content = Fingerprint::default();
        content[..size_of::<u32>()].copy_from_slice(&number.to_le_bytes());
        content
    }

    /// Returns what a terminal needs to compare a payment with the record, unless that is an import.
    pub(super) fn describe_content(&self) -> Option<RecordedContent> {
        let Self { rule, content, position, .. } = *self;
        let rejection = match self.verdict {
            Verdict::Settled => None,
            Verdict::Rejected(reason) if rule != ContentRule::REFERENCE_ONLY => Some(reason),
            _ => return None,
        };
        Some(RecordedContent {
            rule,
            content: ContentFingerprint(content),
            rejection,
            position,
            is_expired: false,
        })
    }

    pub(super) fn decode_account_number(&self) -> u32 {
        u32::from_le_bytes(std::array::from_fn(|index| self.content[index]))
    }

    pub(super) fn decode_bytes(encoding: &[u8; RECORD_BYTES]) -> Self {
        decode(encoding).expect("any RECORD_BYTES bytes encode a record")
    }
}
