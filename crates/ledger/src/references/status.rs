//! Reads of the records for queries and for the replica's status.

use std::ops::{Range, RangeInclusive};

use wulan_types::{
    Access, BankId, Lifetime, Micros, PaymentDate, PaymentStatus, ReferenceRules, ReferenceUsage,
    Rejection, StatusSubject,
};

use super::claim::{Claim, ClaimDigests, ClaimLookup};
use super::policy::is_postdated;
use super::second_key::SecondLookup;
use super::table::{ReferenceExtents, ReferenceReads, TableId};
use crate::Ledger;

/// What the records say of a subject.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RecordStatus {
    Known(PaymentStatus),
    /// Only the history can show the result. The range is from the payment's date to its expiry.
    Expired(RangeInclusive<Micros>),
    /// The record of an undated payment has expired only by the replica's clock. The next block will
    /// probably drop it, but no clock proves that.
    Undecided,
}

/// One subject as of one ledger state. It completes without the ledger.
pub struct StatusLookup {
    pub subject: StatusSubject,
    /// If the subject is unused, an instant payment's verdict of these times may still bind it.
    pub dropped_times: Option<Range<Micros>>,
    access: Access,
    digests: ClaimDigests,
    lookup: ClaimLookup,
    second: Option<Box<SecondLookup>>,
    /// That of a dated subject.
    last_time: Option<Micros>,
    /// By lifetime, those at the replica's clock for an undated payment.
    clock_horizons: Option<[Micros; 2]>,
    status_without_record: RecordStatus,
}

impl StatusLookup {
    /// Returns the status, or the reads that it needs.
    pub fn find_status(&self, extents: &ReferenceExtents) -> Result<RecordStatus, ReferenceReads> {
        let claim = Claim::from_subject(&self.subject);
        let is_accepted = self.status_without_record == RecordStatus::Known(PaymentStatus::Unused);
        // A record of equal content may be that of a later payment.
        if !is_accepted && claim.get_date().is_some() {
            return Ok(self.status_without_record.clone());
        }
        let second = self.second.as_ref().map(|own| (own, own.find_records(extents)));
        let (held, claim, digests) = match (self.lookup.find_records(extents), second) {
            (Ok(Some(held)), _) => (held, claim, &self.digests),
            (Ok(None), Some((second, Ok(Some(held))))) => {
                (held, second.get_claim(), &second.digests)
            }
            (Ok(None), None | Some((_, Ok(None)))) => {
                return Ok(self.status_without_record.clone());
            }
            // A query has one round of reads.
            (first, second) => {
                let mut reads = first.err().unwrap_or_default();
                reads.add_reads(second.and_then(|own| own.1.err()).unwrap_or_default());
                return Err(reads);
            }
        };
        let has_expired = |horizons: [Micros; 2]| {
            held.last_times != [None; 2]
                && held
                    .last_times
                    .into_iter()
                    .zip(horizons)
                    .all(|(time, horizon)| time < Some(horizon))
        };
        Ok(match claim.compare_record(digests, &held.record, self.access) {
            status @ PaymentStatus::Settled(_) if !is_accepted => RecordStatus::Known(status),
            _ if !is_accepted => self.status_without_record.clone(),
            _ if self.clock_horizons.is_some_and(has_expired) => RecordStatus::Undecided,
            _ if held.last_times[claim.get_lifetime() as usize] < self.last_time => {
                RecordStatus::Known(PaymentStatus::NeedsRenewal)
            }
            status @ PaymentStatus::NotComparable if self.digests.rule.is_keyed() => {
                RecordStatus::Known(
                    held.record.describe_content().map_or(status, PaymentStatus::OtherRule),
                )
            }
            status => RecordStatus::Known(status),
        })
    }
}

impl Ledger {
    /// Starts a lookup in the bank of `access`. Returns `None` if the key may not read the debited
    /// account. A date is postdated only if it is also after `unix_time`, since ledger time can lag.
    pub fn look_up_status(
        &self,
        access: Access,
        subject: StatusSubject,
        unix_time: Micros,
    ) -> Option<StatusLookup> {
        let (state, claim) = (&self.state, Claim::from_subject(&subject));
        if claim.get_account().is_some_and(|account| !access.can_read_account(account)) {
            return None;
        }
        let (policy, ledger_time) = (&state.totals.reference_policy, state.totals.ledger_time);
        let id = TableId { bank: access.bank, lifetime: claim.get_lifetime() };
        let create_expired = |date| {
            let (first_time, last_time) = policy.convert_date(date).into_inner();
            RecordStatus::Expired(
                first_time..=last_time.saturating_add(policy.get_table(id).limits.window_us),
            )
        };
        let status_without_record = match (claim.get_date(), &subject) {
            (Some(date), _) => match policy.check_date(id, date, ledger_time) {
                Err(Rejection::PaymentExpired) => create_expired(date),
                Err(_) if is_postdated(*policy.convert_date(date).start(), unix_time) => {
                    RecordStatus::Known(PaymentStatus::Postdated)
                }
                _ => RecordStatus::Known(PaymentStatus::Unused),
            },
            (None, StatusSubject::Payment { credit: Some(credit), .. })
                if state.is_late_undated_return(&claim) =>
            {
                create_expired(PaymentDate::AcceptedAt(credit.ledger_time))
            }
            (None, _) => RecordStatus::Known(PaymentStatus::Unused),
        };
        let digests = claim.compute_digests(access.bank);
        let lookup = state.look_up_claim(&claim, &digests);
        let last_time = claim.get_date().map(|date| *policy.convert_date(date).end());
        let clock_horizons =
            (last_time.is_none() && matches!(claim, Claim::Payment(_))).then(|| {
                Lifetime::ALL.map(|lifetime| {
                    policy.get_table(TableId { lifetime, ..id }).get_horizon(unix_time)
                })
            });
        Some(StatusLookup {
            dropped_times: state.find_dropped_times(access.bank, &claim),
            second: state.look_up_second_key(&claim, access.bank),
            subject,
            access,
            digests,
            lookup,
            last_time,
            clock_horizons,
            status_without_record,
        })
    }

    /// Returns the time zone and the lifetimes of the existing `bank`.
    pub fn get_reference_rules(&self, bank: BankId) -> ReferenceRules {
        let totals = self.view_committed().totals;
        totals.reference_policy.get_rules(bank, totals.ledger_time)
    }

    /// Returns whether execution alone decides every payment of the existing `bank`: the rules keep all
    /// records, and none that earlier rules have dropped could still bind one.
    pub fn has_all_records(&self, bank: BankId) -> bool {
        self.state.has_all_records(bank)
    }

    /// Returns whether execution finds every ISO 20022 transaction of the existing `bank` under any white
    /// space in its id. It never turns false again.
    pub fn has_unspaced_records(&self, bank: BankId) -> bool {
        self.state.has_second_keys(bank)
    }

    /// Returns the limits and the occupancy of a table of the existing `bank`.
    pub fn get_reference_usage(&self, bank: BankId, lifetime: Lifetime) -> ReferenceUsage {
        let (state, id) = (&self.state, TableId { bank, lifetime });
        let (policy, table) = (&state.totals.reference_policy, &state.references[id]);
        let (ledger_time, capacity) = (state.totals.ledger_time, policy.get_capacity(id));
        let held_count = table.estimate_held_count(policy.get_capacity_horizon(id, ledger_time));
        let key_count =
            table.highest_key_usage.count_records(policy.get_share_horizon(id, ledger_time));
        ReferenceUsage {
            window_us: policy.get_table(id).limits.window_us,
            capacity,
            held_count: held_count as u64,
            key_count,
            key_limit: state.compute_key_limit(id, key_count, held_count),
            sustainable_rate: (policy.get_occupancy(id))
                .compute_sustainable_rate(capacity, policy.get_bank(bank).share_percent),
            retention_us: ledger_time.saturating_sub(state.get_retention_horizon(id)),
        }
    }
}
