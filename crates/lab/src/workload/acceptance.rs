//! The payees' side of the workload's two-phase payments.

use wulan_types::{
    AcceptanceRule, DEFAULT_ACCEPTANCE_TIMEOUT, Entry, EntryPosition, Micros, ReservationAnswer,
    SECOND,
};

use crate::records::get_digest_prefix;
use crate::scenario::WorkloadMix;

impl WorkloadMix {
    pub fn has_two_phase_payments(&self) -> bool {
        self.two_phase_fraction > 0.0
    }

    /// Returns the rule of a bank whose other payments use its first `account_count` accounts.
    pub(crate) fn create_acceptance_rule(&self, account_count: u32) -> AcceptanceRule {
        let timeout_us = self.acceptance_timeout_s.map(|own| (own * SECOND as f64) as Micros);
        AcceptanceRule {
            first_account: account_count,
            last_account: u32::MAX,
            timeout_us: timeout_us.unwrap_or(DEFAULT_ACCEPTANCE_TIMEOUT),
        }
    }

    /// Returns the payee's answer to the reservation `entry`, unless it gives none. The request's
    /// digest decides, so a repeat gets the same.
    pub(crate) fn select_answer(
        &self,
        position: EntryPosition,
        entry: &Entry,
    ) -> Option<ReservationAnswer> {
        let selector = get_digest_prefix(&entry.request_digest) as f64 / u64::MAX as f64;
        if selector < self.two_phase_decline_fraction {
            return Some(ReservationAnswer::decline(position, "AC04".parse().ok()?));
        }
        (selector >= self.two_phase_decline_fraction + self.two_phase_timeout_fraction)
            .then(|| ReservationAnswer::accept(position))
    }
}
