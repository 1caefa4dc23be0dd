//! The execution of every operation that reads or writes a record.
//!
//! An answer may need an extent that is not loaded. It is then added to `missing_reads`, the request
//! gets a provisional rejection, and `Ledger::execute_block` undoes the whole block. So one attempt
//! finds the reads of all requests, and no outcome depends on what is loaded.

use std::sync::Arc;

use wulan_types::{
    Access, CompactRequest, EntryPosition, Lifetime, Micros, Operation, Outcome, PaymentDate,
    PaymentStatus, RENEWALS_PER_LIFETIME, ReferenceLimits, ReferencedTransfer, Rejection,
};

use super::claim::{Claim, ClaimDigests};
use super::record::{DetailedRecord, RecordDetails, ReferenceKey, ReferenceRecord, Verdict};
use super::retention::MAX_INSTANT_COPIES;
use super::table::{ReferenceReads, TableId};
use crate::append::push_with_prefetch;
use crate::limits::{compute_share, require_condition};
use crate::state::{State, Undo};

/// Returns the outcome of a request whose key has a record with `status`.
fn convert_status(claim: &Claim, status: PaymentStatus) -> Result<Outcome, Rejection> {
    match (claim, status) {
        (Claim::Import(_), _) | (Claim::List(_) | Claim::Recall(..), PaymentStatus::Settled(_)) => {
            Ok(Outcome::AlreadyApplied)
        }
        (_, PaymentStatus::Settled(EntryPosition { height, index })) => {
            Ok(Outcome::AlreadySettled { height, index })
        }
        (_, PaymentStatus::Reserved(EntryPosition { height, index })) => {
            Ok(Outcome::AlreadyReserved { height, index })
        }
        (_, PaymentStatus::Rejected { reason, .. }) => Err(reason),
        (_, PaymentStatus::Conflict { .. }) => Err(Rejection::ReferenceConflict),
        _ => Err(Rejection::ContentNotComparable),
    }
}

impl State {
    /// Executes a referenced transfer, a return, a recall, a list declaration or an import.
    pub fn apply_recorded_operation(
        &mut self,
        key_row: u32,
        access: Access,
        request @ CompactRequest { operation, .. }: &CompactRequest,
        prefetched: Option<ClaimDigests>,
        position: EntryPosition,
    ) -> Result<Outcome, Rejection> {
        let claim = Claim::from_operation(operation).ok_or(Rejection::InvalidArgument)?;
        let account = claim.get_account();
        let can_read = account.is_none_or(|account| access.can_read_account(account));
        let can_pay = can_read && access.permissions.max_amount > 0;
        let permission = (self.require_active_bank(access.bank))
            .and(require_condition(can_pay, Rejection::NotAuthorized));
        // Another bank's key must not learn what this bank has paid.
        if account.is_some_and(|account| account.bank != access.bank) {
            permission?;
        }
        let id = TableId { bank: access.bank, lifetime: claim.get_lifetime() };
        let (policy, ledger_time) = (&self.totals.reference_policy, self.totals.ledger_time);
        let last_time = match (claim.get_date(), operation.get_return()) {
            (Some(date), _) => policy.check_date(id, date, ledger_time)?,
            // An undated return has the time of its credit, which is not verified yet.
            (None, Some(own)) => own.header.ledger_time.min(ledger_time),
            // An undated transfer ends with its request, so any held record of its lifetime outlives it.
            (None, None) => 0,
        };
        let mut digests = prefetched.unwrap_or_else(|| claim.compute_digests(id.bank));
        let mut held = (self.look_up_claim(&claim, &digests).find_records(&self.loaded_extents))
            .map_err(|reads| self.defer_block(reads))?;
        let mut status =
            held.as_ref().map(|held| claim.compare_record(&digests, &held.record, access));
        if held.is_none()
            && let Some(second) = self.look_up_second_key(&claim, id.bank)
        {
            held = second
                .find_records(&self.loaded_extents)
                .map_err(|reads| self.defer_block(reads))?;
            if held.is_some() || second.takes_new_record() {
                digests = second.digests;
            }
            status = (held.as_ref())
                .map(|held| second.get_claim().compare_record(&digests, &held.record, access));
        }
        // The first record of this return may have expired, so any other rejection could be wrong.
        if !matches!(status, Some(PaymentStatus::Settled(_)))
            && self.is_late_undated_return(&claim)
            && operation.get_return().is_some_and(|own| own.verify_original(&self.committee))
        {
            return Err(Rejection::ReturnWindowEnded);
        }
        if let Some((held, status)) = held.zip(status) {
            // A payment that has or may have settled is never rejected, whatever the key may do now.
            match status {
                PaymentStatus::Settled(_)
                | PaymentStatus::Reserved(_)
                | PaymentStatus::NotComparable => {}
                PaymentStatus::Rejected { .. } if can_read => {}
                _ => permission?,
            }
            if held.last_times[id.lifetime as usize] < Some(last_time) {
                let is_reserved = held.record.verdict == Verdict::Reserved;
                require_condition(
                    !is_reserved || self.rules.renews_reservations,
                    Rejection::RecordNotRenewed,
                )?;
                (permission.and_then(|()| self.require_capacity(id, key_row)))
                    .and_then(|()| self.require_free_copy(id, digests.key))
                    .or(Err(Rejection::RecordNotRenewed))?;
                let last_time = self.compute_renewed_time(id, claim.get_date(), last_time);
                let record = ReferenceRecord { key: digests.key, last_time, ..*held.record };
                let record =
                    self.insert_record(id, key_row, DetailedRecord { record, ..held.record });
                if is_reserved {
                    self.renew_reservation(id, record);
                }
            }
            return convert_status(&claim, status);
        }
        permission?;
        self.require_capacity(id, key_row)?;
        let (verdict, result) = match claim {
            Claim::Payment(payment) | Claim::Recall(_, payment) => {
                match self.apply_payment(key_row, access, operation, payment.transfer) {
                    Ok(outcome @ Outcome::Reserved { .. }) => (Verdict::Reserved, Ok(outcome)),
                    Ok(outcome) => (Verdict::Settled, Ok(outcome)),
                    Err(reason)
                        if payment.transfer.terms.is_rejection_final && reason.is_recordable() =>
                    {
                        (Verdict::Rejected(reason), Err(reason))
                    }
                    Err(reason) => return Err(reason),
                }
            }
            Claim::Import(import) => {
                let is_valid = import.rejection.is_none_or(Rejection::is_recordable);
                require_condition(is_valid, Rejection::InvalidArgument)?;
                (
                    import.rejection.map_or(Verdict::UnverifiedSettlement, Verdict::Rejected),
                    Ok(Outcome::Applied),
                )
            }
            Claim::List(_) | Claim::Reference(_) => (Verdict::Settled, Ok(Outcome::Applied)),
        };
        let ClaimDigests { key, rule, content, .. } = digests;
        let record = ReferenceRecord { key, rule, content, verdict, position, last_time };
        let details = match claim {
            Claim::Payment(payment) => self.describe_transfer(payment.transfer),
            _ => RecordDetails::default(),
        };
        let record = self.insert_record(id, key_row, DetailedRecord { record, details });
        if let Ok(Outcome::Reserved { deadline }) = result {
            self.open_reservation(request, key_row, record, deadline);
        }
        result
    }

    /// Executes a referenced transfer, a return or a recall whose reference has no record.
    fn apply_payment(
        &mut self,
        key_row: u32,
        access: Access,
        operation: &Operation,
        transfer @ &ReferencedTransfer { from, to, amount, .. }: &ReferencedTransfer,
    ) -> Result<Outcome, Rejection> {
        let is_timely =
            transfer.terms.deadline.is_none_or(|deadline| self.totals.ledger_time <= deadline);
        require_condition(is_timely, Rejection::DeadlinePassed)?;
        let max_amount = access.permissions.max_amount;
        match operation {
            Operation::Return(own) => self.apply_return(key_row, own, max_amount)?,
            Operation::Recall(_) => {
                return self.get_account(from).and(self.get_account(to)).and(Ok(Outcome::Applied));
            }
            _ => {
                let [debited, credited] =
                    self.check_transfer(from, to, amount, max_amount, false)?;
                if let Some(timeout_us) = self.find_acceptance_timeout(from, to) {
                    return self.plan_reservation(transfer, timeout_us);
                }
                self.move_funds((from.bank, debited), (to.bank, credited), amount);
            }
        }
        Ok(Outcome::Settled)
    }

    /// An undated return has the date of its credit. The claim's bank exists.
    pub(super) fn is_late_undated_return(&self, claim: &Claim) -> bool {
        let Claim::Payment(payment) = claim else { return false };
        payment.credit.is_some_and(|credit| {
            claim.get_date().is_none()
                && !self.is_returnable(payment.transfer.from.bank, credit.ledger_time)
        })
    }

    /// See [`RENEWALS_PER_LIFETIME`]. Days need no margin, as each renews a record at most once.
    fn compute_renewed_time(
        &self,
        id: TableId,
        date: Option<PaymentDate>,
        last_time: Micros,
    ) -> Micros {
        if last_time == 0 || matches!(date, Some(PaymentDate::Day(_))) {
            return last_time;
        }
        let window_us = self.totals.reference_policy.get_table(id).limits.window_us;
        last_time.max(self.totals.ledger_time).saturating_add(window_us / RENEWALS_PER_LIFETIME)
    }

    fn defer_block(&mut self, reads: ReferenceReads) -> Rejection {
        self.missing_reads.add_reads(reads);
        Rejection::ReferenceTableFull
    }

    /// Returns the most records that a key may hold, if it has `key_count` of the table's `held_count`.
    pub(super) fn compute_key_limit(&self, id: TableId, key_count: u64, held_count: usize) -> u64 {
        let policy = &self.totals.reference_policy;
        let free_count = policy.get_capacity(id).saturating_sub(held_count as u64);
        compute_share(key_count, free_count, policy.get_bank(id.bank).share_percent)
    }

    fn require_capacity(&mut self, id: TableId, key_row: u32) -> Result<(), Rejection> {
        let (policy, ledger_time) = (&self.totals.reference_policy, self.totals.ledger_time);
        let horizon = policy.get_capacity_horizon(id, ledger_time);
        let usage = self.key_usages[id.lifetime as usize].get_element(key_row as usize);
        let key_count = usage.count_records(policy.get_share_horizon(id, ledger_time));
        let is_below_limit =
            |held_count| key_count < self.compute_key_limit(id, key_count, held_count);
        let has_capacity = self.references[id]
            .test_held_count(horizon, &self.loaded_extents, is_below_limit)
            .map_err(|reads| self.defer_block(reads))?;
        require_condition(has_capacity, Rejection::ReferenceTableFull)
    }

    /// Without retention, [`RENEWALS_PER_LIFETIME`] alone bounds the copies of a record.
    fn require_free_copy(&mut self, id: TableId, key: ReferenceKey) -> Result<(), Rejection> {
        if !self.rules.retains_instant_records || id.lifetime != Lifetime::Instant {
            return Ok(());
        }
        let copy_count = self.references[id]
            .count_copies(key, self.get_retention_horizon(id), &self.loaded_extents)
            .map_err(|reads| self.defer_block(reads))?;
        require_condition(copy_count < MAX_INSTANT_COPIES, Rejection::RecordNotRenewed)
    }

    pub(crate) fn describe_transfer(&self, transfer: &ReferencedTransfer) -> RecordDetails {
        let policy = &self.totals.reference_policy;
        let create_details = || {
            let stated_time = transfer.terms.date.map(|date| policy.get_first_time(date));
            RecordDetails::new(transfer.to, stated_time)
        };
        self.has_page_store().then(create_details).unwrap_or_default()
    }

    /// Appends `record`, for at least one lifetime from now. Returns it with that time.
    pub(crate) fn insert_record(
        &mut self,
        id: TableId,
        key_row: u32,
        DetailedRecord { mut record, details }: DetailedRecord,
    ) -> ReferenceRecord {
        let policy = &self.totals.reference_policy;
        let horizon = policy.get_share_horizon(id, self.totals.ledger_time);
        let window_us = policy.get_occupancy(id).window_us;
        let is_listed = self.has_page_store();
        let (table, usages) =
            (&mut self.references[id], &mut self.key_usages[id.lifetime as usize]);
        record.last_time = record.last_time.max(self.totals.ledger_time).max(table.get_last_time());
        table.push_record(DetailedRecord { record, details }, is_listed);
        let mut usage = usages.get_element(key_row as usize);
        push_with_prefetch(&mut self.undo_log, Undo::Record { id, key_row, usage });
        usage.add_records(1, record.last_time, horizon, window_us);
        table.record_key_usage(usage, horizon);
        usages.set_element(key_row as usize, usage);
        record
    }

    pub fn set_reference_limits(
        &mut self,
        id: TableId,
        limits: ReferenceLimits,
    ) -> Result<(), Rejection> {
        require_condition(limits.validate_ranges(self.rules).is_ok(), Rejection::InvalidArgument)?;
        let bank = Arc::make_mut(&mut self.totals.reference_policy).find_bank_mut(id.bank)?;
        let last_time = self.references[id].get_last_time();
        bank.lifetimes[id.lifetime as usize].replace_limits(
            limits,
            last_time,
            self.totals.ledger_time,
        );
        Ok(())
    }
}
