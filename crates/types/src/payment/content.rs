//! When two requests carry the same payment.

use std::io;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Lifetime, PaymentDate};
use crate::{
    Digest, EntryPosition, Micros, ReferencedTransfer, ReturnReason, hash_remittance, hash_value,
};

/// The number of tag keys that the rules of one bank distinguish.
pub const TAG_GENERATION_COUNT: u16 = KEYED_FLAG >> BASE_RULE_BITS;

const KEYED_FLAG: u16 = 0x8000;
const BASE_RULE_BITS: u32 = 2;

static EMPTY_REMITTANCE_DIGEST: LazyLock<Digest> = LazyLock::new(|| hash_remittance(&[]));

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
    /// What a record stores instead of `REMITTANCE` if the remittance is empty. No tag has this rule.
    pub const NO_REMITTANCE: Self = Self(KEYED_FLAG | 1);

    /// Returns the rule of this one's digests after encryption with a bank's tag key of `generation`.
    pub fn add_generation(self, generation: u16) -> Option<Self> {
        let has_keyed_form = self.0 >> BASE_RULE_BITS == 0 && self != Self::REFERENCE_ONLY;
        has_keyed_form.then_some(Self(KEYED_FLAG | generation << BASE_RULE_BITS | self.0))
    }

    /// Reverses [`Self::add_generation`].
    pub fn get_base_rule(self) -> Self {
        if self.0 < KEYED_FLAG { self } else { Self(self.0 % (1 << BASE_RULE_BITS)) }
    }

    /// Returns whether a payment under this rule is recorded under its reference without white space.
    /// See [`crate::Rules::ignores_spaces_in_ids`].
    pub fn ignores_spaces(self) -> bool {
        self.get_base_rule() == Self::ISO_TRANSACTION
    }

    pub fn is_keyed(self) -> bool {
        self.0 >= KEYED_FLAG && self.get_base_rule() != Self::REFERENCE_ONLY
    }

    pub fn get_generation(self) -> Option<u16> {
        self.is_keyed().then_some((self.0 & !KEYED_FLAG) >> BASE_RULE_BITS)
    }

    /// Returns whether a payment under this rule has an encrypted remittance, and so not an empty one.
    fn implies_remittance(self) -> bool {
        self.is_keyed() && self.get_base_rule() == Self::REMITTANCE
    }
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
        rule if rule.get_base_rule() == ContentRule::REFERENCE_ONLY => {
            Err(io::Error::other(format!("a content tag's rule is {}, which is reserved", rule.0)))
        }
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

    /// Returns whether the payment has a remittance or a content tag.
    pub fn has_details(&self) -> bool {
        self.transfer.terms.content_tag.is_some()
            || self.transfer.remittance_digest != *EMPTY_REMITTANCE_DIGEST
    }

    /// Like [`Self::get_content_rule`], but distinguishes [`ContentRule::NO_REMITTANCE`].
    pub fn get_record_rule(&self) -> ContentRule {
        if self.has_details() { self.get_content_rule() } else { ContentRule::NO_REMITTANCE }
    }

    /// Returns whether a record's `rule` alone shows that it is of another payment: one of the two has
    /// an encrypted remittance, and the other none.
    pub fn is_excluded_by(&self, rule: ContentRule) -> bool {
        let rules = [rule, self.get_record_rule()];
        rules.contains(&ContentRule::NO_REMITTANCE)
            && rules.into_iter().any(ContentRule::implies_remittance)
    }

    /// Returns the digest of the payment under `rule`, or `None` if it lacks a tag of that rule.
    pub fn compute_content(&self, rule: ContentRule) -> Option<Digest> {
        Some(hash_value(Self::CONTENT_DOMAIN, &self.view_content(rule)?))
    }

    pub const CONTENT_DOMAIN: &'static str = "payment";

    /// Returns what [`Self::compute_content`] hashes.
    pub fn view_content(&self, rule: ContentRule) -> Option<impl BorshSerialize> {
        let ReferencedTransfer { from, to, amount, reference, remittance_digest, terms } =
            self.transfer;
        let details = match rule {
            ContentRule::REMITTANCE | ContentRule::NO_REMITTANCE => {
                (!terms.has_keyed_tag()).then_some(*remittance_digest)?
            }
            _ => terms.content_tag.filter(|tag| tag.rule == rule)?.digest,
        };
        let details = (self.credit).map_or(details, |credit| {
            hash_value("return", &(credit.position, credit.reason, details))
        });
        Some((from, to, amount, reference, details))
    }

    /// Returns whether this is the same payment as `first`, under the content rule of `first`. White
    /// space in the id of an ISO 20022 transaction does not count.
    pub fn is_repeat_of(&self, first: &PaymentView) -> bool {
        let rule = first.get_content_rule();
        let compute_content = |payment: &PaymentView| {
            let unspaced = payment.transfer.remove_spaces().filter(|_| rule.ignores_spaces());
            let transfer = unspaced.as_ref().unwrap_or(payment.transfer);
            PaymentView { transfer, credit: payment.credit }.compute_content(rule)
        };
        compute_content(self) == compute_content(first)
    }
}
