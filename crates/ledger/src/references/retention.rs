//! Keeps expired instant records, so that a payment that returns with a later date, or as a standard
//! one, still finds its verdict. Such a *retained* record counts towards no capacity.

use std::ops::Range;
use std::sync::Arc;

use wulan_types::{BankId, ContentRule, DAY, Lifetime, Micros, PaymentDate, SECOND};

use super::claim::Claim;
use super::record::{ReferenceRecord, Verdict};
use super::{ReferencePolicy, TableId};
use crate::state::State;

/// The standard lifetime counts from the end of a payment's day, which a clock change can extend.
const MAX_DAY_LENGTH: Micros = DAY + 2 * 3_600 * SECOND;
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
}

impl State {
    pub(crate) fn get_retention_horizon(&self, id: TableId) -> Micros {
        self.totals.reference_policy.get_retention_horizon(id, self.totals.ledger_time)
    }

    /// Drops the retained records that have outlived the standard lifetime, and the oldest beyond the
    /// standard capacity. Retention starts with the records that were held at `parent_time`, because
    /// the presence of earlier ones depends on local history.
    pub fn advance_retention_horizons(&mut self, parent_time: Micros) {
        if !self.rules.retains_instant_records {
            return;
        }
        let policy = &self.totals.reference_policy;
        let compute_horizon = |bank| {
            let [standard, instant] = Lifetime::ALL.map(|lifetime| TableId { bank, lifetime });
            let (capacity, expiry_horizon) =
                (policy.get_table(standard).limits.capacity, self.get_horizon(instant));
            (self.get_horizon(standard).saturating_sub(MAX_DAY_LENGTH))
                .max(self.references[instant].find_capacity_horizon(expiry_horizon, capacity))
                .min(expiry_horizon)
                .max(policy.get_retention_horizon(instant, parent_time))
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
        let [standard, instant] = Lifetime::ALL.map(|lifetime| TableId { bank, lifetime });
        let (binding_time, end) =
            (self.compute_binding_time(claim), self.get_retention_horizon(instant));
        let full_horizon = self.get_horizon(standard).saturating_sub(MAX_DAY_LENGTH);
        (binding_time.max(full_horizon) < end)
            .then(|| binding_time.max(full_horizon - full_horizon % DAY)..end)
    }
}

/// An open reservation binds every payment, so that its resolution replaces no other payment's record.
pub(super) fn is_binding(record: &ReferenceRecord, binding_time: Micros) -> bool {
    record.last_time >= binding_time || record.verdict == Verdict::Reserved
}
