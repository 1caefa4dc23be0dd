//! Keeps expired instant records, so that a payment that returns with a later date, or as a standard
//! one, still finds its verdict. Such a *retained* record counts towards its table's capacity. Under rules
//! version 6 it does not, and is dropped early instead.

use std::ops::Range;
use std::sync::Arc;

use wulan_types::{
    BankId, ContentRule, DAY, Lifetime, MAX_DAY_LENGTH, Micros, Occupancy, PaymentDate,
    ReferenceLimits,
};

use super::claim::Claim;
use super::record::{ReferenceRecord, Verdict};
use super::{ReferencePolicy, TableId};
use crate::state::State;

/// The most records of one key in an instant table. A lookup reads them all, and each later
/// acceptance time can add one.
pub(super) const MAX_INSTANT_COPIES: usize = 128;

impl ReferencePolicy {
    /// Returns the earliest last time of a record that is held or retained.
    pub fn get_retention_horizon(&self, id: TableId, ledger_time: Micros) -> Micros {
        (self.retention_horizons.get(usize::from(id.bank)).copied())
            .filter(|_| id.lifetime == Lifetime::Instant)
            .unwrap_or_else(|| self.get_table(id).get_horizon(ledger_time))
    }

    /// Returns the earliest last time of a record that counts towards the capacity.
    pub fn get_capacity_horizon(&self, id: TableId, ledger_time: Micros) -> Micros {
        match self.keeps_records_since {
            Some(_) => self.get_retention_horizon(id, ledger_time),
            None => self.get_table(id).get_horizon(ledger_time),
        }
    }

    /// The same for a key's share. Snapshots have omitted the counters that expired before the activation.
    pub fn get_share_horizon(&self, id: TableId, ledger_time: Micros) -> Micros {
        let activated_at = self.keeps_records_since.filter(|_| id.lifetime == Lifetime::Instant);
        self.get_capacity_horizon(id, ledger_time).max(activated_at.unwrap_or(0))
    }

    pub fn get_capacity(&self, id: TableId) -> u64 {
        let limits = self.get_table(id).limits;
        self.keeps_records_since.map_or(limits.capacity.into(), |_| limits.get_capacity())
    }

    pub fn get_occupancy(&self, id: TableId) -> Occupancy {
        let windows_us = self.get_bank(id.bank).lifetimes.map(|policy| policy.limits.window_us);
        id.lifetime.compute_occupancy(windows_us, self.keeps_records_since.is_some())
    }

    /// Each instant table of a running ledger gets the room that its retained records had.
    fn start_keeping_records(&mut self, ledger_time: Micros) {
        self.keeps_records_since = Some(ledger_time);
        for bank in self.banks.iter_mut().filter(|_| ledger_time > 0) {
            let [standard, instant] = bank.lifetimes.each_mut().map(|policy| &mut policy.limits);
            let capacity = u64::from(standard.capacity) + u64::from(instant.capacity);
            *instant = ReferenceLimits::new(instant.window_us, capacity);
        }
    }
}

impl State {
    pub(crate) fn get_retention_horizon(&self, id: TableId) -> Micros {
        self.totals.reference_policy.get_retention_horizon(id, self.totals.ledger_time)
    }

    /// Returns the earliest last time of an instant record that must still bind its reference.
    fn get_full_retention_horizon(&self, bank: BankId) -> Micros {
        self.get_horizon(TableId { bank, lifetime: Lifetime::Standard })
            .saturating_sub(MAX_DAY_LENGTH)
    }

    /// Returns whether new records have details, and their full pages go to the page store.
    pub(crate) fn has_page_store(&self) -> bool {
        self.totals.reference_policy.keeps_records_since.is_some()
    }

    pub(crate) fn has_all_records(&self, bank: BankId) -> bool {
        let instant = TableId { bank, lifetime: Lifetime::Instant };
        self.totals.reference_policy.keeps_records_since.is_some()
            && self.get_retention_horizon(instant) <= self.get_full_retention_horizon(bank)
    }

    /// Drops the retained records that have outlived the standard lifetime, and under rules version 6
    /// the oldest beyond the standard capacity. Retention starts with the records that were held at `parent_time`, because
    /// the presence of earlier ones depends on local history.
    pub fn advance_retention_horizons(&mut self, parent_time: Micros) {
        if !self.rules.retains_instant_records {
            return;
        }
        let policy = &mut self.totals.reference_policy;
        if self.rules.keeps_all_records && policy.keeps_records_since.is_none() {
            Arc::make_mut(policy).start_keeping_records(parent_time);
        }
        if self.rules.ignores_spaces_in_ids && policy.ignores_spaces_since.is_none() {
            Arc::make_mut(policy).ignores_spaces_since = Some(parent_time);
        }
        let policy = &self.totals.reference_policy;
        let compute_horizon = |bank| {
            let [standard, instant] = Lifetime::ALL.map(|lifetime| TableId { bank, lifetime });
            let (capacity, expiry_horizon) =
                (policy.get_table(standard).limits.capacity, self.get_horizon(instant));
            let capacity_horizon = match policy.keeps_records_since {
                Some(_) => 0,
                None => self.references[instant].find_capacity_horizon(expiry_horizon, capacity),
            };
            // A bank that has just been added has had no record yet.
            let is_new = policy.keeps_records_since.is_some()
                && !policy.retention_horizons.is_empty()
                && usize::from(bank) >= policy.retention_horizons.len();
            let previous_horizon =
                if is_new { 0 } else { policy.get_retention_horizon(instant, parent_time) };
            (self.get_full_retention_horizon(bank).max(capacity_horizon))
                .min(expiry_horizon)
                .max(previous_horizon)
        };
        let horizons = Vec::from_iter(BankId::list_first(policy.banks.len()).map(compute_horizon));
        if horizons != policy.retention_horizons {
            Arc::make_mut(&mut self.totals.reference_policy).retention_horizons = horizons;
        }
    }

    /// Returns the earliest last time of a retained record that binds `claim`. Only a UUID is unique
    /// beyond its day: a bank may number its transactions anew every morning.
    pub(super) fn compute_binding_time(&self, claim: &Claim) -> Micros {
        if claim.get_reference().is_some_and(|reference| reference.is_uuid()) {
            return 0;
        }
        let policy = &self.totals.reference_policy;
        let day = match claim.get_date() {
            Some(PaymentDate::Day(day)) => day,
            Some(PaymentDate::AcceptedAt(time)) => policy.find_day(time),
            None => policy.find_day(self.totals.ledger_time),
        };
        policy.get_time_zone(day).get_day_start(day)
    }

    /// Returns the end of the day that `claim` states, if a payment of a later day may have reused its reference.
    pub(super) fn find_day_end(&self, claim: &Claim) -> Option<Micros> {
        let date @ PaymentDate::Day(_) = claim.get_date()? else { return None };
        (self.has_page_store() && !claim.get_reference()?.is_uuid())
            .then(|| self.totals.reference_policy.convert_date(date).end().saturating_add(1))
    }

    /// Returns the times of the instant records that would bind the standard ISO 20022 transaction of
    /// `claim`, but were dropped early. Their start changes once a day, so that a search can be resumed.
    pub(super) fn find_dropped_times(&self, bank: BankId, claim: &Claim) -> Option<Range<Micros>> {
        let (Claim::Payment(payment), Some(PaymentDate::Day(_))) = (claim, claim.get_date()) else {
            return None;
        };
        if !self.rules.retains_instant_records
            || payment.credit.is_some()
            || payment.get_content_rule().get_base_rule() != ContentRule::ISO_TRANSACTION
        {
            return None;
        }
        let instant = TableId { bank, lifetime: Lifetime::Instant };
        let (binding_time, end) =
            (self.compute_binding_time(claim), self.get_retention_horizon(instant));
        let full_horizon = self.get_full_retention_horizon(bank);
        (binding_time.max(full_horizon) < end)
            .then(|| binding_time.max(full_horizon - full_horizon % DAY)..end)
    }
}

/// An open reservation binds every payment, so that its resolution replaces no other payment's record.
pub(super) fn is_binding(record: &ReferenceRecord, binding_time: Micros) -> bool {
    record.last_time >= binding_time || record.verdict == Verdict::Reserved
}
