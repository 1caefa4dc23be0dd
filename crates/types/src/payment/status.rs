//! What a terminal can ask about references without ordering a request.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{ContentRule, ListDeclaration, ReturnedCredit, TimeZone};
use crate::encoding::define_byte_string;
use crate::{Digest, EntryPosition, Micros, Operation, Reference, ReferencedTransfer, Rejection};

define_byte_string!(
    /// What a record stores of a content digest.
    ContentFingerprint,
    20
);

impl From<Digest> for ContentFingerprint {
    fn from(digest: Digest) -> Self {
        Self(std::array::from_fn(|index| digest.0[index]))
    }
}

/// A verdict under another rule than the subject's keyed one. Only the bank's tag keys can compare them.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct RecordedContent {
    pub rule: ContentRule,
    pub content: ContentFingerprint,
    /// `None` for a settlement or a declared list.
    pub rejection: Option<Rejection>,
    pub position: EntryPosition,
    /// Whether the subject has expired, so that the verdict comes from the history.
    pub is_expired: bool,
}

impl RecordedContent {
    /// Returns the subject's status. Without a match it stays open, since a tag key may be missing.
    pub fn resolve_status(self, is_match: bool) -> PaymentStatus {
        match (is_match, self.rejection) {
            (true, None) => PaymentStatus::Settled(self.position),
            (true, Some(reason)) => {
                PaymentStatus::Rejected { reason, position: Some(self.position) }
            }
            (false, _) if self.is_expired => PaymentStatus::Expired,
            (false, _) => PaymentStatus::NotComparable,
        }
    }
}

/// What a [`PaymentStatus`] describes, in the bank of the query's key.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StatusSubject {
    /// The latest payment under the reference, whatever its content.
    Reference(Reference),
    Payment {
        #[borsh(serialize_with = "serialize_transfer", deserialize_with = "deserialize_transfer")]
        transfer: ReferencedTransfer,
        /// Present for a return.
        credit: Option<ReturnedCredit>,
    },
    List(ListDeclaration),
}

fn serialize_transfer<W: io::Write>(
    transfer: &ReferencedTransfer,
    writer: &mut W,
) -> io::Result<()> {
    BorshSerialize::serialize(&(transfer, transfer.terms), writer)
}

fn deserialize_transfer<R: io::Read>(reader: &mut R) -> io::Result<ReferencedTransfer> {
    let (transfer, terms) = BorshDeserialize::deserialize_reader(reader)?;
    Ok(ReferencedTransfer { terms, ..transfer })
}

impl StatusSubject {
    /// Returns `None` for an operation that writes no record.
    pub fn from_operation(operation: &Operation) -> Option<Self> {
        match operation {
            Operation::DeclareList(list) => Some(Self::List((**list).clone())),
            Operation::ImportVerdict(import) => Some(Self::Reference(import.reference.clone())),
            _ => operation.view_payment().map(|payment| Self::Payment {
                transfer: payment.transfer.clone(),
                credit: payment.credit,
            }),
        }
    }
}

/// What the ledger's records, or else the retained history, show of a [`StatusSubject`].
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    /// Nothing is recorded, so a payment may still settle.
    Unused,
    /// The payment settled, or the list was declared, at this position.
    Settled(EntryPosition),
    /// The payment never settles. A late return that the history does not show has no `position`.
    Rejected { reason: Rejection, position: Option<EntryPosition> },
    /// The entry at `position` has taken the reference for other content.
    Conflict { is_settled: bool, position: EntryPosition },
    /// See [`Rejection::ContentNotComparable`].
    NotComparable,
    /// See [`Rejection::PaymentPostdated`].
    Postdated,
    /// The payment can no longer settle, and the retained history does not show whether it did.
    Expired,
    /// The reference has a record that expires before this payment. Only submitting the payment renews
    /// the record, and so makes its result final.
    NeedsRenewal,
    /// The SDKs compare the contents, and return another status instead.
    OtherRule(RecordedContent),
    /// The payment has an open reservation at this position.
    Reserved(EntryPosition),
}

impl PaymentStatus {
    /// Returns the position of the entry that decided the status.
    pub fn get_position(self) -> Option<EntryPosition> {
        match self {
            Self::Settled(position)
            | Self::Reserved(position)
            | Self::Conflict { position, .. } => Some(position),
            Self::Rejected { position, .. } => position,
            Self::OtherRule(recorded) => Some(recorded.position),
            Self::Unused
            | Self::NotComparable
            | Self::Postdated
            | Self::Expired
            | Self::NeedsRenewal => None,
        }
    }
}

/// How the ledger reads the dates of one bank's payments.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ReferenceRules {
    pub time_zone: TimeZone,
    pub standard_lifetime_us: Micros,
    pub instant_lifetime_us: Micros,
    /// Up to this ledger time, an earlier release may have reported verdicts that have no record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unrecorded_until: Option<Micros>,
}
