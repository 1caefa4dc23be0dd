//! When two requests carry the same payment.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Lifetime, PaymentDate};
use crate::{Digest, EntryPosition, Micros, ReferencedTransfer, ReturnReason, hash_value};

/// Names what a content digest covers. Each record stores its rule, and digests of different rules
/// are never compared.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct ContentRule(pub u16);

impl ContentRule {
    /// The remittance's bytes. A payment without a tag has this rule.
    pub const REMITTANCE: Self = Self(0);
    /// Nothing: the record of an imported verdict answers every payment with its reference.
    pub const REFERENCE_ONLY: Self = Self(1);
    /// A whole ISO 20022 transaction.
    pub const ISO_TRANSACTION: Self = Self(2);
    /// The rows of a payment list.
    pub const LIST_ROWS: Self = Self(3);
}

/// The payer's digest of a payment's details. It is compared instead of the remittance, whose bytes may
/// then differ between retries. The ledger does not interpret it.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ContentTag {
    #[borsh(deserialize_with = "deserialize_tag_rule")]
    pub rule: ContentRule,
    pub digest: Digest,
}

fn deserialize_tag_rule<R: io::Read>(reader: &mut R) -> io::Result<ContentRule> {
    match ContentRule::deserialize_reader(reader)? {
        rule @ (ContentRule::REMITTANCE | ContentRule::REFERENCE_ONLY) => Err(io::Error::other(
            format!("a content tag's rule is {}, expected at least 2", rule.0),
        )),
        rule => Ok(rule),
    }
}

/// What a return says about its credit, without the proof.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ReturnedCredit {
    pub position: EntryPosition,
    pub ledger_time: Micros,
    pub reason: ReturnReason,
}

/// A referenced transfer or a return.
#[derive(Debug, Clone, Copy)]
pub struct PaymentView<'a> {
    pub transfer: &'a ReferencedTransfer,
    /// Present for a return.
    pub credit: Option<ReturnedCredit>,
}

impl PaymentView<'_> {
    /// A return has the standard lifetime, because its record must outlast the return window.
    pub fn get_lifetime(&self) -> Lifetime {
        match (self.transfer.terms.date, self.credit) {
            (Some(PaymentDate::AcceptedAt(_)), None) => Lifetime::Instant,
            _ => Lifetime::Standard,
        }
    }

    /// Returns the rule under which this payment is recorded.
    pub fn get_content_rule(&self) -> ContentRule {
        self.transfer.terms.content_tag.map_or(ContentRule::REMITTANCE, |tag| tag.rule)
    }

    /// Returns the digest of the payment under `rule`, or `None` if it lacks a tag of that rule.
    pub fn compute_content(&self, rule: ContentRule) -> Option<Digest> {
        let ReferencedTransfer { from, to, amount, reference, remittance_digest, terms } =
            self.transfer;
        let details = match rule {
            ContentRule::REMITTANCE => *remittance_digest,
            _ => terms.content_tag.filter(|tag| tag.rule == rule)?.digest,
        };
        let details = (self.credit).map_or(details, |credit| {
            hash_value("return", &(credit.position, credit.reason, details))
        });
        Some(hash_value("payment", &(from, to, amount, reference, details)))
    }

    /// Returns whether this is the same payment as `first`, under the content rule of `first`.
    pub fn is_repeat_of(&self, first: &PaymentView) -> bool {
        let rule = first.get_content_rule();
        self.compute_content(rule) == first.compute_content(rule)
    }
}
