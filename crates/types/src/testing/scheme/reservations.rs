//! The model of two-phase payments.

use super::{ModelHost, SchemeModel, find_rejection};
use crate::Rejection::{
    AlreadyResolved, Cancelled, Declined, InvalidArgument, NotAuthorized, TimedOut,
};
use crate::testing::{ModelRequest, ReferenceModel};
use crate::{
    Access, AccountId, BankId, CompactRequest, Entry, EntryPosition, Height, Micros, Operation,
    Outcome, Permissions, Rejection, ReservationAnswer, ResolvedReservation, ReturnReason,
};

const MAX_TIMEOUTS_PER_BLOCK: usize = 8_192;
const MAX_OPEN_COUNT: u32 = 1_000_000;

impl SchemeModel {
    pub fn get_account_hold(&self, account: AccountId) -> u64 {
        self.account_holds.get(&account).copied().unwrap_or(0)
    }

    /// Returns the amount and the count of the open reservations of the bank's debits.
    pub fn get_bank_hold(&self, bank: BankId) -> (u64, u32) {
        self.bank_holds.get(&bank).copied().unwrap_or_default()
    }

    /// Returns the outcome of a payable `operation`, unless it settles at once.
    pub fn plan_reservation(
        &self,
        references: &ReferenceModel,
        operation: &Operation,
    ) -> Option<Outcome> {
        let (from, to, _) = operation.get_transfer()?;
        let rule = self.acceptance_rules.get(&to.bank).filter(|rule| {
            from.bank != to.bank
                && rule.first_account <= to.number
                && to.number <= rule.last_account
        })?;
        Some(match operation {
            Operation::Return(_) => return None,
            Operation::Transfer { .. } => Outcome::Rejected(Rejection::AcceptanceRequired),
            _ if self.get_bank_hold(from.bank).1 == MAX_OPEN_COUNT => {
                Outcome::Rejected(Rejection::LimitReached)
            }
            _ => {
                let expires_at = references.find_expiry(from.bank, operation).0;
                let limits = [self.time + rule.timeout_us, expires_at].into_iter();
                Outcome::Reserved { deadline: limits.chain(operation.get_terms().deadline).min()? }
            }
        })
    }

    /// Holds the amount of `entry`, if that is a reservation.
    pub fn record_entry(&mut self, position: EntryPosition, entry: &Entry) {
        let (Outcome::Reserved { deadline }, Some((from, _, amount))) =
            (entry.outcome, entry.operation.get_transfer())
        else {
            return;
        };
        *self.account_holds.entry(from).or_default() += amount;
        let (held_amount, count) = self.get_bank_hold(from.bank);
        self.bank_holds.insert(from.bank, (held_amount + amount, count + 1));
        let request = CompactRequest {
            id: entry.id,
            digest: entry.request_digest,
            operation: entry.operation.clone(),
        };
        self.reservations.insert(position, (request, deadline));
        self.deadlines.insert((deadline, position));
    }

    /// Returns the first entries of block `height`. The host's references have started the block.
    pub fn start_block(
        &mut self,
        host: &mut impl ModelHost,
        height: Height,
        time: Micros,
    ) -> Vec<Entry> {
        self.time = time;
        if self.day_start.0 != host.get_day() {
            self.day_start = (host.get_day(), height);
            let bank_count =
                if self.records_caps { host.get_references().count_banks() } else { 0 };
            self.opening_caps =
                BankId::list_first(bank_count).map(|bank| host.get_position(bank).1).collect();
        }
        self.records_caps = host.get_references().rules.checks_cap_after_close;
        let overdue = self.deadlines.iter().take_while(|(deadline, _)| *deadline < time);
        let overdue = Vec::from_iter(overdue.take(MAX_TIMEOUTS_PER_BLOCK).map(|own| own.1));
        let resolve = |(index, reservation)| {
            self.resolve_reservation(host, reservation, None, EntryPosition { height, index })
        };
        (0..).zip(overdue).filter_map(resolve).collect()
    }

    pub(super) fn apply_answers(
        &mut self,
        host: &mut impl ModelHost,
        access: Access,
        answers: &[ReservationAnswer],
        mut position: EntryPosition,
    ) -> Result<Vec<Entry>, Rejection> {
        let own_answers = Vec::from_iter(answers.iter().filter_map(|answer| {
            let (_, to, _) =
                self.reservations.get(&answer.reservation)?.0.operation.get_transfer()?;
            (to.bank == access.bank).then_some((answer, to.number))
        }));
        let Permissions { first_account, last_account, max_amount } = access.permissions;
        let defect = find_rejection([
            (max_amount == 0, NotAuthorized),
            (answers.is_empty() || answers.len() > 100, InvalidArgument),
            (
                own_answers
                    .iter()
                    .any(|&(_, number)| number < first_account || number > last_account),
                NotAuthorized,
            ),
            (own_answers.is_empty(), AlreadyResolved),
        ]);
        defect.map_or(Ok(()), Err)?;
        let (mut entries, first_index) = (Vec::new(), position.index + 1);
        for (answer, _) in own_answers {
            position.index = first_index + entries.len() as u32;
            entries.extend(self.resolve_reservation(
                host,
                answer.reservation,
                answer.decline_reason,
                position,
            ));
        }
        Ok(entries)
    }

    fn resolve_reservation(
        &mut self,
        host: &mut impl ModelHost,
        reservation: EntryPosition,
        reason: Option<ReturnReason>,
        position: EntryPosition,
    ) -> Option<Entry> {
        let (request, deadline) = self.reservations.remove(&reservation)?;
        self.deadlines.remove(&(deadline, reservation));
        let Operation::ReferencedTransfer(transfer) = request.operation.clone() else {
            return None;
        };
        let (from, to, amount) = (transfer.from, transfer.to, transfer.amount);
        *self.account_holds.get_mut(&from)? -= amount;
        let (held_amount, count) = self.get_bank_hold(from.bank);
        self.bank_holds.insert(from.bank, (held_amount - amount, count - 1));
        let (_, has_expired) = host.get_references().find_expiry(from.bank, &request.operation);
        let (net_position, cap) = host.get_position(from.bank);
        let caps = [cap, self.opening_caps.get(usize::from(from.bank)).copied().unwrap_or(cap)];
        let exceeds_cap = |cap: u64| net_position + i128::from(cap) < amount.into();
        let exceeds_new_cap = self.records_caps
            && reservation.height < self.day_start.1
            && caps.into_iter().all(|cap| cap.is_some_and(exceeds_cap));
        let rejection = find_rejection([
            (self.time > deadline || has_expired, TimedOut),
            (reason.is_some(), Declined),
            (host.is_frozen(from) || host.is_frozen(to), Cancelled),
            (host.is_suspended(from.bank) || host.is_suspended(to.bank), Cancelled),
            (exceeds_new_cap, Cancelled),
        ]);
        for (account, sign) in [(from, -1), (to, 1)].into_iter().filter(|_| rejection.is_none()) {
            host.change_balance(account, sign * i128::from(amount));
            host.change_position(account.bank, sign * i128::from(amount));
        }
        let outcome = rejection.map_or(Outcome::Settled, Outcome::Rejected);
        let payment = ModelRequest {
            signer: request.id.terminal,
            access: Access {
                bank: from.bank,
                is_admin: false,
                permissions: Permissions::UNRESTRICTED,
            },
            is_bank_suspended: false,
            operation: &request.operation,
            position,
        };
        host.get_references().record_resolution(&payment, reservation, outcome);
        let reason = reason.filter(|_| rejection == Some(Declined));
        let operation =
            Operation::Resolution(ResolvedReservation { reservation, reason, transfer }.into());
        Some(Entry { operation, ..Entry::new(&request, outcome) })
    }
}
