//! The second key of a reference with white space, which is that of the text without it.
//!
//! A system that relays an ISO 20022 message can add, lose or move a space in an id. So such a transaction
//! is recorded under the second key, which all its spellings share. A record under the exact text comes first.

use wulan_types::{BankId, Lifetime, MAX_DATE_LEAD, MAX_DAY_LENGTH, PaymentView, StatusSubject};

use super::claim::{Claim, ClaimDigests, ClaimLookup, HeldRecords};
use super::table::{ReferenceExtents, ReferenceReads, TableId};
use crate::state::State;

impl Claim<'_> {
    /// Returns this claim without the white space in its reference, if it has any.
    #[inline]
    pub(super) fn remove_spaces(&self) -> Option<StatusSubject> {
        match *self {
            Self::Payment(PaymentView { transfer, credit }) => {
                Some(StatusSubject::Payment { transfer: transfer.remove_spaces()?, credit })
            }
            Self::Import(_) | Self::Reference(_) => {
                self.get_reference()?.remove_spaces().map(StatusSubject::Reference)
            }
            Self::Recall(..) | Self::List(_) => None,
        }
    }
}

/// A claim under its second key. It completes without the ledger.
pub(super) struct SecondLookup {
    subject: StatusSubject,
    pub digests: ClaimDigests,
    lookup: ClaimLookup,
}

impl SecondLookup {
    pub fn get_claim(&self) -> Claim<'_> {
        Claim::from_subject(&self.subject)
    }

    /// Returns whether a new record of the claim gets this key.
    pub fn takes_new_record(&self) -> bool {
        self.digests.rule.ignores_spaces()
    }

    /// Spaces count between two payments of which neither is an ISO 20022 transaction.
    pub fn find_records(
        &self,
        extents: &ReferenceExtents,
    ) -> Result<Option<HeldRecords>, ReferenceReads> {
        let held = self.lookup.find_records(extents)?;
        Ok(held.filter(|held| self.takes_new_record() || held.record.rule.ignores_spaces()))
    }
}

impl State {
    /// `bank` exists.
    #[inline]
    pub(super) fn look_up_second_key(
        &self,
        claim: &Claim,
        bank: BankId,
    ) -> Option<Box<SecondLookup>> {
        self.totals.reference_policy.ignores_spaces_since?;
        let subject = claim.remove_spaces()?;
        let digests = Claim::from_subject(&subject).compute_digests(bank);
        Some(SecondLookup { lookup: self.look_up_claim(claim, &digests), subject, digests }.into())
    }

    /// Returns whether no record from before the second key can bind a payment of `bank`, unless a
    /// repeat with its exact spelling has renewed it.
    pub(crate) fn has_second_keys(&self, bank: BankId) -> bool {
        let horizons =
            Lifetime::ALL.map(|lifetime| self.get_retention_horizon(TableId { bank, lifetime }));
        // A record's last time is the end of its payment's day, which may be about to begin.
        let has_expired =
            |time| horizons.iter().all(|&horizon| horizon > time + MAX_DAY_LENGTH + MAX_DATE_LEAD);
        (self.totals.reference_policy.ignores_spaces_since)
            .is_some_and(|time| time == 0 || has_expired(time))
    }
}
