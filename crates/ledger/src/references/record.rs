//! The one kind of record: a verdict on the content that has taken a key.

use std::io;
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    AccountId, ContentFingerprint, ContentRule, EntryPosition, Micros, RecordedContent, Rejection,
    SECOND, decode, hash_value,
};

use crate::duplicates::Fingerprint;

pub(super) const RECORD_BYTES: usize = 55;
pub(super) const DETAILED_RECORD_BYTES: usize = RECORD_BYTES + 8;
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

/// What a record of a payment adds from rules version 7 on. The default stands for nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordDetails {
    /// The index plus one.
    payee_bank: u8,
    payee_number: u32,
    /// The start of the stated date, in [`Self::TIME_UNIT`].
    stated_time: [u8; 3],
}

const _: () = assert!(wulan_types::MAX_BANK_COUNT < u8::MAX as usize);

impl RecordDetails {
    /// Every day of a real time zone starts at a multiple of it. 24 bits last for 478 years.
    const TIME_UNIT: Micros = 900 * SECOND;

    pub fn new(payee: AccountId, stated_time: Option<Micros>) -> Self {
        let units = stated_time.map_or(0, |time| (time / Self::TIME_UNIT + 1).min((1 << 24) - 1));
        Self {
            payee_bank: payee.bank.0.saturating_add(1).try_into().unwrap_or(0),
            payee_number: payee.number,
            stated_time: std::array::from_fn(|index| units.to_le_bytes()[index]),
        }
    }

    /// Returns whether the payment has a date that starts at `time` or later.
    pub fn is_dated_from(&self, time: Micros) -> bool {
        let [low, middle, high] = self.stated_time;
        u64::from(u32::from_le_bytes([low, middle, high, 0])) > time / Self::TIME_UNIT
    }
}

/// A record as its table holds it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DetailedRecord {
    pub record: ReferenceRecord,
    pub details: RecordDetails,
}

impl DetailedRecord {
    pub(super) fn decode_bytes(encoding: &[u8; DETAILED_RECORD_BYTES]) -> Self {
        decode(encoding).expect("any DETAILED_RECORD_BYTES bytes encode a record")
    }
}

impl From<ReferenceRecord> for DetailedRecord {
    fn from(record: ReferenceRecord) -> Self {
        Self { record, details: RecordDetails::default() }
    }
}

impl Deref for DetailedRecord {
    type Target = ReferenceRecord;

    fn deref(&self) -> &ReferenceRecord {
        &self.record
    }
}
