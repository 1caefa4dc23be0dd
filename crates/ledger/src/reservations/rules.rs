//! How a reservation begins and ends.

use std::sync::Arc;

use wulan_types::{
    AcceptanceRule, Access, AccountId, BankId, CompactRequest, DecodeError, Entry, EntryPosition,
    Height, Lifetime, MAX_ANSWERS, Micros, Operation, Outcome, PaymentView, ReferencedTransfer,
    Rejection, ReservationAnswer, ResolvedReservation, ReturnReason,
};

use super::Reservation;
use crate::Ledger;
use crate::limits::require_condition;
use crate::references::{DetailedRecord, ReferenceRecord, TableId, Verdict};
use crate::state::{State, Undo};

/// The most open reservations of one bank's debits. It bounds every member's memory.
pub const MAX_OPEN_RESERVATIONS: u32 = 1_000_000;
/// Bounds the size of the first block after a stall. Later blocks take the rest, and until then
/// an answer can only time those out.
pub const MAX_TIMEOUTS_PER_BLOCK: usize = 8_192;

fn get_table_id(transfer: &ReferencedTransfer) -> TableId {
    let lifetime = PaymentView { transfer, credit: None }.get_lifetime();
    TableId { bank: transfer.from.bank, lifetime }
}

impl State {
    pub fn set_acceptance_rule(
        &mut self,
        bank: BankId,
        rule: Option<AcceptanceRule>,
    ) -> Result<(), Rejection> {
        let is_valid = rule.is_none_or(|rule| rule.validate_ranges().is_ok());
        require_condition(is_valid, Rejection::InvalidArgument)?;
        let rules = Arc::make_mut(&mut self.totals.acceptance_rules);
        rules.resize(rules.len().max(usize::from(bank) + 1), None);
        rules[usize::from(bank)] = rule;
        Ok(())
    }

    pub fn get_acceptance_rule(&self, bank: BankId) -> Option<AcceptanceRule> {
        *self.totals.acceptance_rules.get(usize::from(bank))?
    }

    /// Returns the payee's time to answer, if a transfer between these accounts needs its acceptance.
    #[inline]
    pub fn find_acceptance_timeout(&self, from: AccountId, to: AccountId) -> Option<Micros> {
        let rule = self.get_acceptance_rule(to.bank)?;
        (from.bank != to.bank && (rule.first_account..=rule.last_account).contains(&to.number))
            .then_some(rule.timeout_us)
    }

    /// Returns the outcome of a valid `transfer` that the payee must accept within `timeout_us`.
    /// [`Self::open_reservation`] follows once it has its record.
    pub fn plan_reservation(
        &self,
        transfer: &ReferencedTransfer,
        timeout_us: Micros,
    ) -> Result<Outcome, Rejection> {
        let open_count = self.reservations.get_bank_hold(transfer.from.bank).count;
        require_condition(open_count < MAX_OPEN_RESERVATIONS, Rejection::LimitReached)?;
        let (policy, now) = (&self.totals.reference_policy, self.totals.ledger_time);
        let last_time = transfer.terms.date.map_or(now, |date| *policy.convert_date(date).end());
        let lifetime_us = policy.get_table(get_table_id(transfer)).limits.window_us;
        let deadline = (now.saturating_add(timeout_us))
            .min(last_time.saturating_add(lifetime_us))
            .min(transfer.terms.deadline.unwrap_or(Micros::MAX));
        Ok(Outcome::Reserved { deadline })
    }

    pub fn open_reservation(
        &mut self,
        request: &CompactRequest,
        key_row: u32,
        record: ReferenceRecord,
        deadline: Micros,
    ) {
        let request = request.clone();
        let reservation = Reservation { request, key_row, record, deadline, other_record: None };
        self.reservations.insert_reservation(reservation.into());
        self.undo_log.push(Undo::Reserved(record.position));
    }

    /// Has the resolution replace `record`, which is a later copy of an open reservation's in table `id`.
    pub fn renew_reservation(&mut self, id: TableId, record: ReferenceRecord) {
        if let Some(first) = self.reservations.remove_reservation(record.position) {
            let mut renewed = Reservation::clone(&first);
            match id.lifetime == get_table_id(first.get_transfer()).lifetime {
                true => renewed.record = record,
                false => renewed.other_record = Some(record),
            }
            self.reservations.insert_reservation(renewed.into());
            self.undo_log.extend([Undo::Resolved(first), Undo::Reserved(record.position)]);
        }
    }

    /// Skips the answers that name no open reservation of a credit to the key's bank.
    pub fn apply_answers(
        &mut self,
        access: Access,
        answers: &[ReservationAnswer],
        position: EntryPosition,
    ) -> Result<Outcome, Rejection> {
        require_condition(access.permissions.max_amount > 0, Rejection::NotAuthorized)?;
        require_condition((1..=MAX_ANSWERS).contains(&answers.len()), Rejection::InvalidArgument)?;
        let find_payee = |state: &Self, answer: &ReservationAnswer| {
            let payee = state.reservations.find_reservation(answer.reservation)?.get_transfer().to;
            (payee.bank == access.bank).then_some(payee)
        };
        let is_permitted = access.permissions.has_all_accounts()
            || (answers.iter().filter_map(|answer| find_payee(self, answer)))
                .all(|payee| access.can_debit_account(payee));
        require_condition(is_permitted, Rejection::NotAuthorized)?;
        for answer in answers {
            if find_payee(self, answer).is_some() {
                let index = position.index + 1 + self.generated_entries.len() as u32;
                let position = EntryPosition { index, ..position };
                let entry = self.resolve_reservation(*answer, position);
                self.generated_entries.extend(entry);
            }
        }
        require_condition(!self.generated_entries.is_empty(), Rejection::AlreadyResolved)?;
        Ok(Outcome::Applied)
    }

    /// Ends the overdue reservations, as the first entries of block `height`.
    pub fn time_out_reservations(&mut self, height: Height, entries: &mut Vec<Entry>) {
        while entries.len() < MAX_TIMEOUTS_PER_BLOCK
            && let Some((deadline, reservation)) = self.reservations.get_first_deadline()
            && deadline < self.totals.ledger_time
        {
            let position = EntryPosition { height, index: entries.len() as u32 };
            // No answer changes the result of an overdue reservation.
            entries
                .extend(self.resolve_reservation(ReservationAnswer::accept(reservation), position));
        }
    }

    fn decide_reservation(
        &mut self,
        reservation: &Reservation,
        decline_reason: Option<ReturnReason>,
        height: Height,
    ) -> Result<(), Rejection> {
        let (transfer, now) = (reservation.get_transfer(), self.totals.ledger_time);
        let (ReferencedTransfer { from, to, amount, terms, .. }, id) =
            (&**transfer, get_table_id(transfer));
        // A quorum may have shortened the lifetime since the deadline was set.
        let policy = &self.totals.reference_policy;
        let has_expired = terms
            .date
            .is_some_and(|date| policy.check_date(id, date, now) == Err(Rejection::PaymentExpired));
        require_condition(now <= reservation.deadline && !has_expired, Rejection::TimedOut)?;
        require_condition(decline_reason.is_none(), Rejection::Declined)?;
        let is_blocked = [from, to].into_iter().any(|&account| {
            self.accounts.is_frozen(account) || self.require_active_bank(account.bank).is_err()
        });
        let is_closed = self.require_open_bank(to.bank).is_err();
        require_condition(!is_blocked && !is_closed, Rejection::Cancelled)?;
        // The credits that covered the reservation belong to a closed day.
        if self.rules.checks_cap_after_close
            && self.find_previous_close(height) >= Some(reservation.record.position.height)
        {
            let payer = &self.totals.banks[usize::from(from.bank)];
            let net_debit = i128::from(*amount) - payer.net_position;
            // Within a day, a lower cap does not affect what is held already.
            let opening_cap = self.totals.opening_caps.get(usize::from(from.bank));
            let mut caps = opening_cap.into_iter().chain([&payer.debit_cap]);
            let is_within_cap = caps.any(|cap| cap.is_none_or(|cap| net_debit <= cap.into()));
            require_condition(is_within_cap, Rejection::Cancelled)?;
        }
        let (debited, credited) = (self.get_account(*from)?, self.get_account(*to)?);
        self.move_funds((from.bank, debited), (to.bank, credited), *amount);
        Ok(())
    }

    /// Returns the entry at `position` that ends the reservation of `answer`, if that is open.
    fn resolve_reservation(
        &mut self,
        answer: ReservationAnswer,
        position: EntryPosition,
    ) -> Option<Entry> {
        let reservation = self.reservations.remove_reservation(answer.reservation)?;
        let result = self.decide_reservation(&reservation, answer.decline_reason, position.height);
        let (verdict, outcome) = match result {
            Ok(()) => (Verdict::Settled, Outcome::Settled),
            Err(reason) => (Verdict::Rejected(reason), Outcome::Rejected(reason)),
        };
        let transfer = reservation.get_transfer().clone();
        let own_id = get_table_id(&transfer);
        for id in Lifetime::ALL.map(|lifetime| TableId { lifetime, ..own_id }) {
            let record = if id.lifetime == own_id.lifetime {
                Some(reservation.record)
            } else {
                reservation.other_record
            };
            // Once a record is dropped, another payment may have taken the reference.
            if let Some(record) =
                record.filter(|own| own.last_time >= self.get_retention_horizon(id))
            {
                let record = ReferenceRecord { verdict, position, ..record };
                let details = self.describe_transfer(&transfer);
                self.insert_record(id, reservation.key_row, DetailedRecord { record, details });
            }
        }
        let reason =
            answer.decline_reason.filter(|_| verdict == Verdict::Rejected(Rejection::Declined));
        let resolution = ResolvedReservation { reservation: answer.reservation, reason, transfer };
        let CompactRequest { id, digest: request_digest, .. } = reservation.request;
        self.undo_log.push(Undo::Resolved(reservation));
        Some(Entry {
            id,
            request_digest,
            operation: Operation::Resolution(resolution.into()),
            outcome,
        })
    }

    pub fn restore_reservation(
        &mut self,
        reservation: Arc<Reservation>,
    ) -> Result<(), DecodeError> {
        let position = reservation.record.position;
        if !matches!(reservation.request.operation, Operation::ReferencedTransfer(_)) {
            return Err(DecodeError(format!("the reservation at {position} has no transfer")));
        }
        self.reservations.insert_reservation(reservation);
        Ok(())
    }
}

impl Ledger {
    /// Returns the transfer of the reservation at `position`, while that is open.
    pub fn find_reserved_transfer(&self, position: EntryPosition) -> Option<&ReferencedTransfer> {
        Some(self.state.reservations.find_reservation(position)?.get_transfer())
    }
}
