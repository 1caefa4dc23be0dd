//! The rules of each operation. A rejected operation changes nothing.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use wulan_types::{
    AccountId, BankAction, BankId, CompactRequest, ConsortiumAction, ConsortiumRequest, Enrolment,
    EntryPosition, Leadership, Micros, Operation, Outcome, Permissions, ProtocolRules, PublicKey,
    ReferencedTransfer, Rejection, SECOND, Setting, Signable, Threshold, hash_value,
};

use crate::rules::ledger::accounts::{Account, pack_account};
use crate::rules::ledger::references::{PaymentDigests, ReferenceStatus};
use crate::rules::ledger::settings::WriteTime;
use crate::rules::ledger::state::{Authority, BankTotals, Role, State, Undo};

/// The most accounts that one admin key opens. It bounds every member's memory.
pub const MAX_OPENED_ACCOUNTS: u32 = 20_000_000;
/// The most keys that one admin key enrols, revoked ones included.
pub const MAX_ENROLLED_KEYS: u32 = 1_000_000;
const MAX_REFERENCE_CAPACITY: u32 = 250_000_000;
const REFERENCE_WINDOWS: RangeInclusive<Micros> = SECOND..=400 * 86_400 * SECOND;
/// The version that introduced `ActivateRules`.
const MIN_PROPOSED_RULES_VERSION: wulan_types::RulesVersion = 2;

pub(crate) fn require_condition(condition: bool, rejection: Rejection) -> Result<(), Rejection> {
    if condition { Ok(()) } else { Err(rejection) }
}

pub(crate) fn increment_count(count: &mut u32, limit: u32) -> Result<(), Rejection> {
    require_condition(*count < limit, Rejection::LimitReached)?;
    *count += 1;
    Ok(())
}

/// Returns the most rows that a key may hold in a table of its bank: `percent` of those that the
/// other keys leave.
pub(crate) fn compute_share(key_count: u32, free_count: u32, percent: u8) -> u32 {
    (u64::from(key_count.saturating_add(free_count)) * u64::from(percent)).div_ceil(100) as u32
}

/// A suspended bank can read, and can restrict its own terminals and accounts before it returns.
/// It can submit proposals, or a suspension of all banks would never end.
fn is_allowed_while_suspended(operation: &Operation) -> bool {
    match operation {
        Operation::Bank(action) => matches!(
            **action,
            BankAction::RevokeTerminal { .. } | BankAction::SetFrozen { is_frozen: true, .. }
        ),
        operation => matches!(operation, Operation::Balance { .. } | Operation::Consortium(_)),
    }
}

impl State {
    pub fn apply_operation(
        &mut self,
        key_row: u32,
        authority: Authority,
        CompactRequest { id, operation, .. }: &CompactRequest,

        position: EntryPosition,
    ) -> Result<Outcome, Rejection> {
        if !is_allowed_while_suspended(operation) {
            self.require_active_bank(authority.bank)?;
        }
        let access = authority.get_access();
        let max_amount = access.permissions.max_amount;
        match operation {
            &Operation::Transfer { from, to, amount } => {
                require_condition(access.can_debit_account(from), Rejection::NotAuthorized)?;
                self.apply_transfer(from, to, amount, max_amount).map(|()| Outcome::Settled)
            }
            Operation::ReferencedTransfer(transfer) => {
                require_condition(
                    access.can_debit_account(transfer.from),
                    Rejection::NotAuthorized,
                )?;
                self.apply_referenced_transfer(key_row, transfer, max_amount, position)
            }
            Operation::Return(credit_return) => {
                let is_authorized = access.can_debit_account(credit_return.transfer.from);
                require_condition(is_authorized, Rejection::NotAuthorized)?;
                self.apply_return(key_row, credit_return, max_amount, position)
            }
            &Operation::Balance { account } => {
                require_condition(access.can_read_account(account), Rejection::NotAuthorized)?;
                Ok(Outcome::Balance(self.get_account(account)?.balance))
            }
            _ if authority.role != Role::Admin => Err(Rejection::NotAuthorized),
            Operation::Bank(action) => {
                let apply = |state: &mut Self| state.apply_bank_action(authority.bank, action);
                self.write_setting(self.find_setting_write(id, operation), apply)
                    .map(|()| Outcome::Applied)
            }
            Operation::Consortium(request) => self
                .apply_consortium_request(request, self.find_setting_write(id, operation), position)
                .map(|()| Outcome::Applied),
            // No earlier release could decode a later operation.
            _ => Err(Rejection::InvalidArgument),
        }
    }

    /// Runs `apply`, unless its `write` is older than the setting's latest one.
    pub fn write_setting(
        &mut self,
        write: Option<(Setting, WriteTime)>,
        apply: impl FnOnce(&mut Self) -> Result<(), Rejection>,
    ) -> Result<(), Rejection> {
        let Some((setting, time)) = write.filter(|_| self.rules_version >= 3) else {
            return apply(self);
        };
        let digest = hash_value("setting", &setting);
        let (_, latest_time) = self.setting_times.find_row(&digest).unwrap_or_default();
        require_condition(!time.is_superseded_by(latest_time), Rejection::Superseded)?;
        let may_be_superseded = self.may_have_unrecorded_writes && !time.is_exact;
        require_condition(self.rules_version < 4 || !may_be_superseded, Rejection::Superseded)?;
        apply(self)?;
        self.undo_log.push(Undo::SettingTime(self.setting_times.set_value(digest, time)));
        Ok(())
    }

    #[inline(always)]
    fn get_account(&self, account: AccountId) -> Result<Account, Rejection> {
        self.accounts.find_account(account).ok_or(Rejection::UnknownAccount)
    }

    fn get_bank_totals(&mut self, bank: BankId) -> Result<&mut BankTotals, Rejection> {
        self.totals.banks.get_mut(usize::from(bank)).ok_or(Rejection::InvalidArgument)
    }

    fn apply_transfer(
        &mut self,
        from: AccountId,
        to: AccountId,
        amount: u64,
        max_amount: u64,
    ) -> Result<(), Rejection> {
        require_condition(amount > 0, Rejection::InvalidAmount)?;
        require_condition(amount <= max_amount, Rejection::AmountLimitExceeded)?;
        require_condition(from != to, Rejection::SameAccount)?;
        let debited = self.get_account(from)?;
        if self.rules_version == 1 {
            self.get_account(to)?;
            require_condition(!self.accounts.is_frozen(to), Rejection::AccountFrozen)?;
        }
        require_condition(!self.accounts.is_frozen(from), Rejection::AccountFrozen)?;
        let debited_balance =
            debited.balance.checked_sub(amount).ok_or(Rejection::InsufficientFunds)?;
        // An i128 holds the sum of 2^63 maximal transfers.
        let interbank_amount = if from.bank == to.bank { 0 } else { i128::from(amount) };
        let payer = self.get_bank_totals(from.bank)?;
        let is_within_cap = interbank_amount == 0
            || (payer.debit_cap)
                .is_none_or(|cap| payer.net_position - interbank_amount >= -i128::from(cap));
        require_condition(is_within_cap, Rejection::DebitCapExceeded)?;
        // The payee is checked last, so that a transfer that cannot pay discloses nothing about it.
        self.require_active_bank(to.bank)?;
        let credited = self.get_account(to)?;
        require_condition(!self.accounts.is_frozen(to), Rejection::AccountFrozen)?;
        let credited_balance =
            credited.balance.checked_add(amount).ok_or(Rejection::InvalidAmount)?;
        self.get_bank_totals(to.bank)?.net_position += interbank_amount;
        self.get_bank_totals(from.bank)?.net_position -= interbank_amount;
        self.set_balance(debited, debited_balance);
        self.set_balance(credited, credited_balance);
        Ok(())
    }

    /// Only a settlement takes the reference, so a rejected payment can be corrected and repeated.
    pub fn apply_referenced_transfer(
        &mut self,
        key_row: u32,
        transfer: &ReferencedTransfer,

        max_amount: u64,
        position: EntryPosition,
    ) -> Result<Outcome, Rejection> {
        let payment = PaymentDigests::new(transfer);
        match self.get_reference_status(payment)? {
            ReferenceStatus::Settled(EntryPosition { height, index }) => {
                Ok(Outcome::AlreadySettled { height, index })
            }
            ReferenceStatus::Conflict => Err(Rejection::ReferenceConflict),
            ReferenceStatus::Unused => {
                self.require_reference_capacity(payment.bank, key_row)?;
                self.apply_transfer(transfer.from, transfer.to, transfer.amount, max_amount)?;
                self.insert_reference(key_row, payment, position);
                Ok(Outcome::Settled)
            }
        }
    }

    fn apply_bank_action(&mut self, bank: BankId, action: &BankAction) -> Result<(), Rejection> {
        let undo = match *action {
            BankAction::OpenAccount { account } => {
                require_condition(account.bank == bank, Rejection::NotAuthorized)?;
                require_condition(self.get_account(account).is_err(), Rejection::AlreadyExists)?;
                let totals = self.get_bank_totals(bank)?;
                increment_count(&mut totals.opened_account_count, MAX_OPENED_ACCOUNTS)?;
                Undo::Opened(self.accounts.opened.set_value(pack_account(account), ()))
            }
            BankAction::SetFrozen { account, is_frozen } => {
                require_condition(account.bank == bank, Rejection::NotAuthorized)?;
                self.get_account(account)?;
                Undo::Frozen(self.accounts.frozen.set_value(pack_account(account), is_frozen))
            }
            BankAction::SetAddresses(ref addresses) => return self.set_addresses(bank, addresses),
            BankAction::EnrolTerminal { terminal } if self.rules_version == 1 => {
                self.admit_terminal(bank, terminal, false)?;
                Undo::Key(self.keys.set_value(terminal, Authority::new(bank, Role::Terminal)))
            }
            BankAction::BarAdminPayments => self.bar_admin_payments(bank),
            BankAction::EnrolTerminal { .. } => return Err(Rejection::ProofRequired),
            BankAction::Enrol(enrolment) => self.enrol_terminal(bank, enrolment, None)?,
            BankAction::EnrolRestricted { enrolment, permissions } => {
                self.enrol_terminal(bank, enrolment, Some(permissions))?
            }
            BankAction::EnrolPartial { enrolment, update } => {
                let current = self.find_authority(&enrolment.terminal).unwrap_or_default();
                self.enrol_terminal(bank, enrolment, Some(update.apply_to(current.permissions)))?
            }
            BankAction::RevokeTerminal { terminal } => {
                let authority = self.find_authority(&terminal).ok_or(Rejection::InvalidArgument)?;
                let is_own_terminal = authority.bank == bank && authority.role != Role::Admin;
                require_condition(is_own_terminal, Rejection::NotAuthorized)?;
                Undo::Key(
                    self.keys.set_value(terminal, Authority { role: Role::Revoked, ..authority }),
                )
            }
            // No old block has an action of a later version.
            _ => return Err(Rejection::InvalidArgument),
        };
        self.undo_log.push(undo);
        Ok(())
    }

    /// The proof was verified with the request's signature. Only explicit `permissions` replace
    /// those of an enrolled key, so that a repeated `Enrol` cannot lift a restriction.
    fn enrol_terminal(
        &mut self,
        bank: BankId,
        Enrolment { bank: named_bank, terminal, .. }: Enrolment,
        permissions: Option<Permissions>,
    ) -> Result<Undo, Rejection> {
        let (is_explicit, permissions) = (permissions.is_some(), permissions.unwrap_or_default());
        require_condition(named_bank == bank, Rejection::NotAuthorized)?;
        let is_valid = permissions.first_account <= permissions.last_account;
        require_condition(is_valid, Rejection::InvalidArgument)?;
        // A repeat must not move the enrolment time, by which a key replacement revokes terminals.
        let is_unchanged = self.rules_version >= 4
            && self.find_authority(&terminal).is_some_and(|old| old.permissions == permissions);
        self.admit_terminal(bank, terminal, is_explicit && !is_unchanged)?;
        self.record_enrolment_time(terminal);
        let authority = Authority { permissions, ..Authority::new(bank, Role::Terminal) };
        Ok(Undo::Key(self.keys.set_value(terminal, authority)))
    }

    /// Checks that `bank` may take the key, and counts it if it is new.
    fn admit_terminal(
        &mut self,
        bank: BankId,
        terminal: PublicKey,
        is_explicit: bool,
    ) -> Result<(), Rejection> {
        require_condition(!terminal.is_weak(), Rejection::InvalidArgument)?;
        match self.find_authority(&terminal) {
            Some(Authority { bank: owner, role, .. }) => require_condition(
                owner == bank && (role == Role::Revoked || (role == Role::Terminal && is_explicit)),
                Rejection::AlreadyExists,
            )?,
            None => {
                let totals = self.get_bank_totals(bank)?;
                increment_count(&mut totals.enrolled_key_count, MAX_ENROLLED_KEYS)?;
            }
        }
        Ok(())
    }

    pub fn find_authority(&self, key: &PublicKey) -> Option<Authority> {
        self.keys.find_row(key).map(|(_, authority)| authority)
    }

    /// The approvals' signatures were verified with the request's.
    fn apply_consortium_request(
        &mut self,
        request: &ConsortiumRequest,
        write: Option<(Setting, WriteTime)>,
        position: EntryPosition,
    ) -> Result<(), Rejection> {
        let approving_banks: BTreeSet<_> = (request.approvals.iter())
            .filter_map(|approval| self.find_authority(&approval.key))
            .filter(|authority| authority.role == Role::Admin)
            .map(|authority| authority.bank)
            .collect();
        let has_quorum =
            approving_banks.len() >= Threshold::Consent.get_size(self.totals.banks.len());
        require_condition(has_quorum, Rejection::InsufficientApprovals)?;
        let digest = request.proposal.compute_digest(&self.cluster_id);
        let is_new = self.applied_proposals.find_row(&digest).is_none();
        require_condition(is_new, Rejection::AlreadyExists)?;
        let is_current = self.totals.ledger_time <= request.proposal.expires_at;
        require_condition(is_current, Rejection::ProposalExpired)?;
        // A future creation time would override every decision that is made before it.
        let max_created_at =
            self.totals.ledger_time.saturating_add(self.committee.validity_before_us);
        let is_postdated =
            self.rules_version >= 4 && request.proposal.created_at > Some(max_created_at);
        require_condition(!is_postdated, Rejection::InvalidArgument)?;
        self.write_setting(write, |state| {
            state.apply_consortium_action(&request.proposal.action, position)
        })?;
        self.undo_log.push(Undo::Proposal(self.applied_proposals.set_value(digest, ())));
        Ok(())
    }

    /// A freeze does not apply here, so that one bank cannot veto the consortium.
    fn apply_consortium_action(
        &mut self,
        action: &ConsortiumAction,
        position: EntryPosition,
    ) -> Result<(), Rejection> {
        match *action {
            ConsortiumAction::Issue { account, amount } => {
                require_condition(amount > 0, Rejection::InvalidAmount)?;
                let (bank, account) = (account.bank, self.get_account(account)?);
                self.totals.supply =
                    self.totals.supply.checked_add(amount).ok_or(Rejection::InvalidAmount)?;
                self.get_bank_totals(bank)?.base_balance += i128::from(amount);
                self.set_balance(account, account.balance + amount);
            }
            ConsortiumAction::Withdraw { account, amount } => {
                require_condition(amount > 0, Rejection::InvalidAmount)?;
                let (bank, account) = (account.bank, self.get_account(account)?);
                require_condition(account.balance >= amount, Rejection::InsufficientFunds)?;
                self.totals.supply -= amount;
                self.get_bank_totals(bank)?.base_balance -= i128::from(amount);
                self.set_balance(account, account.balance - amount);
            }
            ConsortiumAction::CloseDay { day, not_before } => {
                let is_open = day == self.closed_days.get_row_count() + 1
                    && !self.is_day_end(position.height);
                require_condition(is_open, Rejection::WrongDay)?;
                require_condition(self.totals.ledger_time >= not_before, Rejection::CloseTooEarly)?;
                self.undo_log
                    .push(Undo::ClosedDay(self.closed_days.set_value(day, position.height)));
            }
            ConsortiumAction::SetDebitCap { bank, cap } => {
                self.get_bank_totals(bank)?.debit_cap = cap;
            }
            ConsortiumAction::SetProtocolRules(ref rules) => {
                self.totals.protocol_rules = normalize_rules(rules)?;
            }
            ConsortiumAction::ReplaceKeys(ref replacement) => self.replace_keys(replacement)?,
            ConsortiumAction::SetSuspended { bank, is_suspended } => {
                self.get_member_mut(bank)?.is_suspended = is_suspended;
            }
            ConsortiumAction::SetCurrency(currency) => {
                require_condition(self.totals.currency.is_none(), Rejection::AlreadyExists)?;
                self.totals.currency = Some(currency);
            }
            ConsortiumAction::PinReplication(mode) => self.totals.pinned_replication = mode,
            ConsortiumAction::ActivateRules { version } => {
                require_condition(
                    version >= MIN_PROPOSED_RULES_VERSION,
                    Rejection::InvalidArgument,
                )?;
                self.totals.approved_rules_version = version;
            }
            ConsortiumAction::SetReferenceShare { bank, percent } => {
                require_condition((1..=100).contains(&percent), Rejection::InvalidArgument)?;
                let table =
                    self.references.get_mut(usize::from(bank)).ok_or(Rejection::InvalidArgument)?;
                let previous_percent = std::mem::replace(&mut table.share_percent, percent);
                self.undo_log.push(Undo::ReferenceShare(bank, previous_percent));
            }
            ConsortiumAction::SetReferenceLimits { bank, limits } => {
                let is_valid = REFERENCE_WINDOWS.contains(&limits.window_us)
                    && limits.capacity <= MAX_REFERENCE_CAPACITY;
                require_condition(is_valid, Rejection::InvalidArgument)?;
                let table =
                    self.references.get_mut(usize::from(bank)).ok_or(Rejection::InvalidArgument)?;
                let previous_limits = std::mem::replace(&mut table.limits, limits);
                self.undo_log.push(Undo::ReferenceLimits(bank, previous_limits));
                self.record_replaced_window(bank, previous_limits.window_us, position);
            }
            // No earlier release could decode a later action.
            _ => return Err(Rejection::InvalidArgument),
        }
        Ok(())
    }
}

pub(crate) fn normalize_rules(rules: &ProtocolRules) -> Result<ProtocolRules, Rejection> {
    let barred: Vec<_> = crate::rules::PROTOCOLS
        .into_iter()
        .filter(|protocol| rules.barred.contains(protocol))
        .collect();
    // The learner must be able to leave a protocol that one member can slow down.
    let has_protocol = (crate::rules::PROTOCOLS.iter()).any(|protocol| {
        protocol.get_leadership() != Leadership::Fallback && !barred.contains(protocol)
    }) && rules.pinned.is_none_or(|protocol| !barred.contains(&protocol));
    require_condition(has_protocol, Rejection::InvalidArgument)?;
    Ok(ProtocolRules { pinned: rules.pinned, barred })
}
