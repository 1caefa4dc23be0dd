//! The specification of rules versions 3 and 4 in plain maps. It never forgets an id, and a rollback replaces it with a clone.

use std::collections::{BTreeMap, BTreeSet};

use wulan_types::Rejection::*;
use wulan_types::*;

use crate::rules::ledger::{BlockExecution, MemberRecord};

#[derive(Clone, Default)]
pub struct Model {
    parameters: Parameters,
    rules_version: RulesVersion,
    pub balances: BTreeMap<AccountId, u64>,
    pub frozen: BTreeSet<AccountId>,
    opened: BTreeSet<AccountId>,
    latest_freezes: BTreeMap<AccountId, bool>,
    pub admins: BTreeMap<PublicKey, ReplicaId>,
    pub owners: BTreeMap<PublicKey, ReplicaId>,
    pub revoked: BTreeSet<PublicKey>,
    pub permissions: BTreeMap<PublicKey, Permissions>,
    pub day_ends: Vec<Height>,
    pub net_positions: Vec<i128>,
    pub caps: BTreeMap<ReplicaId, Option<u64>>,
    proposals: Vec<ConsortiumProposal>,
    members: std::sync::Arc<[MemberRecord]>,
    rules: ProtocolRules,
    approved_rules_version: RulesVersion,
    pinned_replication: Option<Replication>,
    pub executions: BTreeMap<RequestId, (Digest, Height)>,
    time: Micros,
    reference_limits: Vec<ReferenceLimits>,
    share_percents: Vec<u8>,
    /// For each settlement, its key and the last time at which it counts towards the key's share.
    key_expiries: Vec<(PublicKey, Micros)>,
    /// Each settled transfer with its position and its expiry.
    payments: Vec<(ReferencedTransfer, EntryPosition, Micros)>,
    next_position: EntryPosition,
    currency: Option<Currency>,
    /// Every settled transfer by position: its entry, the end of its return window, and the amount not yet returned.
    credits: BTreeMap<EntryPosition, (Entry, Micros, u64)>,
    block_times: BTreeMap<Height, Micros>,
    /// By bank, of the reference windows that have applied at the current ledger time.
    shortest_windows: Vec<Micros>,
    setting_writes: Vec<(Setting, Micros, bool)>,
    /// Of the request that is executing.
    max_amount: u64,
    is_superseded: bool,
}

#[derive(PartialEq)]
enum ReferenceStatus {
    Unused,
    Settled(EntryPosition),
    Conflict,
}

fn create_payment(own: &CreditReturn) -> ReferencedTransfer {
    let content = (own.get_original_position(), own.reason, own.transfer.remittance_digest);
    ReferencedTransfer { remittance_digest: hash_value("return", &content), ..own.transfer.clone() }
}

fn get_payment(operation: &Operation) -> Option<ReferencedTransfer> {
    match operation {
        Operation::ReferencedTransfer(transfer) => Some(ReferencedTransfer::clone(transfer)),
        _ => operation.get_return().map(create_payment),
    }
}

fn find_rejection(checks: &[(bool, Rejection)]) -> Result<(), Rejection> {
    checks.iter().find(|(is_violated, _)| *is_violated).map_or(Ok(()), |check| Err(check.1))
}

impl Model {
    pub fn new(genesis: &Genesis) -> Self {
        let mut model = Self { parameters: genesis.parameters.clone(), ..Self::default() };
        model.rules_version = genesis.parameters.rules_version.unwrap();
        model.currency = genesis.parameters.currency;
        model.members = MemberRecord::list_initial(genesis);
        for (bank, member) in (0..).zip(&genesis.members) {
            model.net_positions.push(0);
            model
                .reference_limits
                .push(genesis.get_reference_limits(BankId(bank), Lifetime::Standard));
            model.share_percents.push(50);
            model.admins.insert(member.admin_key, bank);
            model
                .owners
                .extend(member.terminals.iter().chain([&member.admin_key]).map(|key| (*key, bank)));
            for range in &member.accounts {
                let accounts = (0..range.count).map(|offset| AccountId {
                    bank: BankId(bank),
                    number: range.first_number + offset,
                });
                model.balances.extend(accounts.map(|account| (account, range.balance)));
            }
        }
        model
    }

    pub fn is_covered(&self, id: &RequestId) -> bool {
        id.created_at + self.parameters.validity_after_us + self.parameters.duplicate_grace_us
            >= self.time
    }

    pub fn execute_block(
        &mut self,
        height: Height,
        time: Micros,
        requests: &[Request],
    ) -> BlockExecution {
        if time > self.time {
            self.shortest_windows = self.reference_limits.iter().map(|own| own.window_us).collect();
        }
        self.time = time;
        self.block_times.insert(height, time);
        let (mut entries, mut refusals) = (Vec::new(), Vec::new());
        for request in requests {
            self.next_position = EntryPosition { height, index: entries.len() as u32 };
            match self.execute_request(height, request) {
                Ok(outcome) => entries.extend(outcome.map(|outcome| Entry {
                    id: request.id,
                    request_digest: request.digest,
                    operation: request.operation.clone(),
                    outcome,
                })),
                Err(refusal) => refusals.push((request.digest, refusal)),
            }
        }
        let (net_positions, protocol_rules) = (self.net_positions.clone(), self.rules.clone());
        if self.day_ends.contains(&height) {
            self.net_positions.fill(0);
        }
        let approved_rules_version = self.approved_rules_version;
        BlockExecution {
            entries,
            refusals,
            net_positions,
            protocol_rules,
            approved_rules_version,
            pinned_replication: self.pinned_replication,
            members: self.members.clone(),
            closed_day_count: self.day_ends.len() as Day,
        }
    }

    fn execute_request(
        &mut self,
        height: Height,
        request: &Request,
    ) -> Result<Option<Outcome>, Refusal> {
        let id = request.id;
        let bank = *self.owners.get(&id.terminal).ok_or(Refusal::UnknownTerminal)?;
        let executed_digest = self.executions.get(&id).map(|execution| execution.0);
        if !self.is_covered(&id) {
            Err(Refusal::TooOld)
        } else if executed_digest == Some(request.digest) {
            Ok(None)
        } else if self.revoked.contains(&id.terminal) {
            Err(Refusal::UnknownTerminal)
        } else if executed_digest.is_some() {
            Ok(Some(Outcome::Rejected(Conflict)))
        } else if self.time + self.parameters.validity_before_us < id.created_at {
            Err(Refusal::TooEarly)
        } else if self.rules_version >= 4 && self.time + 2 * SECOND < id.created_at {
            Err(Refusal::Busy)
        } else if self.time > id.created_at + self.parameters.validity_after_us {
            Ok(Some(Outcome::Rejected(Expired)))
        } else {
            self.executions.insert(id, (request.digest, height));
            let is_bank_action = matches!(request.operation, Operation::Bank(_));
            let repeat_outcome = (self.find_repeat_outcome(bank, &request.operation))
                .filter(|_| !is_bank_action || self.admins.contains_key(&id.terminal));
            let write = self.get_setting_write(request);
            self.is_superseded = write.is_some_and(|(setting, time, is_exact)| {
                self.setting_writes
                    .iter()
                    .any(|other| other.0 == setting && (time < other.1 || (other.2 && !is_exact)))
            });
            let outcome = self
                .apply_request(bank, request)
                .unwrap_or_else(|reason| repeat_outcome.unwrap_or(Outcome::Rejected(reason)));
            if let (Outcome::Settled, Some((_, to, amount))) =
                (outcome, request.operation.get_transfer())
            {
                let deadline = self.time
                    + match self.rules_version {
                        4.. => self.reference_limits[usize::from(to.bank)].window_us,
                        _ => self.shortest_windows[usize::from(to.bank)],
                    };
                self.credits
                    .insert(self.next_position, (Entry::new(request, outcome), deadline, amount));
            }
            let is_written = outcome == Outcome::Applied
                || (is_bank_action && outcome == Outcome::AlreadyApplied);
            self.setting_writes.extend(write.filter(|_| is_written));
            Ok(Some(outcome))
        }
    }

    /// Returns the setting, the time of the write, and whether that is exact. No proposal has a date.
    fn get_setting_write(&self, request: &Request) -> Option<(Setting, Micros, bool)> {
        let (setting, _) = request.operation.get_setting_write(&request.id)?;
        Some((setting, request.id.created_at, matches!(request.operation, Operation::Bank(_))))
    }

    fn get_permissions(&self, key: &PublicKey) -> Permissions {
        self.permissions.get(key).copied().unwrap_or_default()
    }

    fn find_repeat_outcome(&self, bank: ReplicaId, operation: &Operation) -> Option<Outcome> {
        let current = (operation.get_enrolment())
            .filter(|enrolment| enrolment.bank.0 == bank)
            .map(|enrolment| &enrolment.terminal)
            .filter(|key| self.owners.get(key) == Some(&bank))
            .filter(|key| !self.revoked.contains(key) && !self.admins.contains_key(key))
            .map(|key| self.get_permissions(key));
        let is_applied = match operation {
            Operation::ReferencedTransfer(_) | Operation::Return(_) => {
                match self.get_reference_status(&get_payment(operation)?) {
                    ReferenceStatus::Settled(EntryPosition { height, index })
                        if operation.get_transfer()?.0.bank.0 == bank =>
                    {
                        return Some(Outcome::AlreadySettled { height, index });
                    }
                    _ if self.rules_version >= 4
                        && operation.get_transfer()?.0.bank.0 == bank
                        && self.check_credit(operation.get_return()?) == Err(ReturnWindowEnded) =>
                    {
                        return Some(Outcome::Rejected(ReturnWindowEnded));
                    }
                    _ => false,
                }
            }
            Operation::Bank(action) => match **action {
                BankAction::OpenAccount { account } => {
                    account.bank.0 == bank && self.opened.contains(&account)
                }
                BankAction::SetFrozen { account, is_frozen } => {
                    account.bank.0 == bank && self.latest_freezes.get(&account) == Some(&is_frozen)
                }
                BankAction::EnrolRestricted { permissions, .. } => current == Some(permissions),
                BankAction::EnrolPartial { update, .. } => {
                    current.is_some_and(|current| update.apply_to(current) == current)
                }
                BankAction::RevokeTerminal { terminal } => {
                    self.owners.get(&terminal) == Some(&bank) && self.revoked.contains(&terminal)
                }
                BankAction::BarAdminPayments => {
                    self.get_permissions(&self.members[usize::from(bank)].identity.admin_key)
                        .max_amount
                        == 0
                }
                _ => current == Some(Permissions::UNRESTRICTED),
            },
            Operation::Consortium(request) => match request.proposal.action {
                ConsortiumAction::CloseDay { day, .. } => {
                    (1..=self.day_ends.len() as Day).contains(&day)
                }
                ConsortiumAction::SetCurrency(currency) => self.currency == Some(currency),
                _ => self.proposals.contains(&request.proposal),
            },
            _ => false,
        };
        is_applied.then_some(Outcome::AlreadyApplied)
    }

    fn apply_request(&mut self, bank: ReplicaId, request: &Request) -> Result<Outcome, Rejection> {
        let permissions = self.get_permissions(&request.id.terminal);
        let numbers = permissions.first_account..=permissions.last_account;
        self.max_amount = permissions.max_amount;
        if let Some((from, ..)) = request.operation.get_transfer() {
            find_rejection(&[(
                !numbers.contains(&from.number) || self.max_amount == 0,
                NotAuthorized,
            )])?;
        }
        match &request.operation {
            &Operation::Transfer { from, to, amount } => {
                self.apply_transfer(bank, from, to, amount)
            }
            Operation::ReferencedTransfer(transfer) if transfer.from.bank.0 == bank => {
                self.apply_referenced_transfer(bank, request.id.terminal, transfer)
            }
            Operation::Return(credit_return) if credit_return.transfer.from.bank.0 == bank => {
                self.apply_return(request.id.terminal, credit_return)
            }
            Operation::Balance { account }
                if account.bank.0 == bank && numbers.contains(&account.number) =>
            {
                Ok(Outcome::Balance(*self.balances.get(account).ok_or(UnknownAccount)?))
            }
            Operation::Bank(action) if self.admins.contains_key(&request.id.terminal) => {
                self.apply_bank_action(bank, action).map(|()| Outcome::Applied)
            }
            Operation::Consortium(action) if self.admins.contains_key(&request.id.terminal) => {
                self.apply_consortium_request(action).map(|()| Outcome::Applied)
            }
            _ => Err(NotAuthorized),
        }
    }

    fn apply_transfer(
        &mut self,
        bank: ReplicaId,
        from: AccountId,
        to: AccountId,
        amount: u64,
    ) -> Result<Outcome, Rejection> {
        let cap = self.caps.get(&bank).copied().flatten().filter(|_| from.bank != to.bank);
        let debit = i128::from(amount) - self.net_positions[usize::from(bank)];
        find_rejection(&[
            (from.bank.0 != bank, NotAuthorized),
            (amount == 0, InvalidAmount),
            (amount > self.max_amount, AmountLimitExceeded),
            (from == to, SameAccount),
            (!self.balances.contains_key(&from), UnknownAccount),
            (self.frozen.contains(&from), AccountFrozen),
            (self.balances.get(&from) < Some(&amount), InsufficientFunds),
            (cap.is_some_and(|cap| debit > cap.into()), DebitCapExceeded),
            (!self.balances.contains_key(&to), UnknownAccount),
            (self.frozen.contains(&to), AccountFrozen),
        ])?;
        self.balances.insert(from, self.balances[&from] - amount);
        self.balances.insert(to, self.balances[&to] + amount);
        self.net_positions[usize::from(from.bank)] -= i128::from(amount);
        self.net_positions[usize::from(to.bank)] += i128::from(amount);
        Ok(Outcome::Settled)
    }

    fn list_retained_payments(
        &self,
        bank: ReplicaId,
    ) -> Vec<&(ReferencedTransfer, EntryPosition, Micros)> {
        self.payments.iter().filter(|row| row.0.from.bank.0 == bank && row.2 >= self.time).collect()
    }

    fn get_reference_status(&self, transfer: &ReferencedTransfer) -> ReferenceStatus {
        let payments = self.list_retained_payments(transfer.from.bank.0);
        match payments.iter().find(|row| row.0.reference == transfer.reference) {
            Some(row) if row.0 == *transfer => ReferenceStatus::Settled(row.1),
            Some(_) => ReferenceStatus::Conflict,
            None => ReferenceStatus::Unused,
        }
    }

    fn apply_referenced_transfer(
        &mut self,
        bank: ReplicaId,
        key: PublicKey,
        transfer: &ReferencedTransfer,
    ) -> Result<Outcome, Rejection> {
        let status = self.get_reference_status(transfer);
        if let ReferenceStatus::Settled(EntryPosition { height, index }) = status {
            return Ok(Outcome::AlreadySettled { height, index });
        }
        let (limits, payments) =
            (self.reference_limits[usize::from(bank)], self.list_retained_payments(bank));
        let key_rows = self.key_expiries.iter().filter(|row| row.0 == key && row.1 >= self.time);
        let key_count = key_rows.clone().count();
        let bucket_ends: BTreeSet<_> = key_rows.map(|row| row.1).collect();
        let available_count = key_count + (limits.capacity as usize).saturating_sub(payments.len());
        let share_percent = usize::from(self.share_percents[usize::from(bank)]);
        find_rejection(&[
            (status != ReferenceStatus::Unused, ReferenceConflict),
            (payments.len() >= limits.capacity as usize, ReferenceTableFull),
            (100 * key_count >= share_percent * available_count, ReferenceTableFull),
        ])?;
        let expires_at =
            payments.iter().map(|row| row.2).fold(self.time + limits.window_us, Micros::max);
        self.apply_transfer(bank, transfer.from, transfer.to, transfer.amount)?;
        let last_end = bucket_ends.last().copied().unwrap_or(0);
        let end = if last_end >= expires_at { last_end } else { expires_at + limits.window_us / 3 };
        if bucket_ends.len() == 4 {
            let last_rows = self.key_expiries.iter_mut().filter(|row| **row == (key, last_end));
            last_rows.for_each(|row| row.1 = end);
        }
        self.key_expiries.push((key, end));
        self.payments.push((transfer.clone(), self.next_position, expires_at));
        Ok(Outcome::Settled)
    }

    /// It compares the original with its own history, and reads no proof.
    fn check_credit(&self, credit_return: &CreditReturn) -> Result<(), Rejection> {
        let (position, payment) = (credit_return.get_original_position(), &credit_return.transfer);
        let (entry, deadline, remaining_amount) =
            self.credits.get(&position).ok_or(InvalidOriginal)?;
        let (payer, payee, _) = entry.operation.get_transfer().unwrap();
        find_rejection(&[
            (*entry != credit_return.original.entry, InvalidOriginal),
            ((payee, payer) != (payment.from, payment.to), InvalidOriginal),
            (self.time > *deadline, ReturnWindowEnded),
            (payment.amount > *remaining_amount, ReturnExceedsOriginal),
        ])
    }

    fn apply_return(
        &mut self,
        key: PublicKey,
        credit_return: &CreditReturn,
    ) -> Result<Outcome, Rejection> {
        self.check_credit(credit_return)?;
        let (position, payment) =
            (credit_return.get_original_position(), create_payment(credit_return));
        let outcome = self.apply_referenced_transfer(payment.from.bank.0, key, &payment)?;
        if outcome == Outcome::Settled {
            self.credits.get_mut(&position).unwrap().2 -= payment.amount;
        }
        Ok(outcome)
    }

    fn apply_bank_action(&mut self, bank: ReplicaId, action: &BankAction) -> Result<(), Rejection> {
        find_rejection(&[(self.is_superseded, Superseded)])?;
        match *action {
            BankAction::OpenAccount { account } => {
                let exists = self.balances.contains_key(&account);
                find_rejection(&[
                    (account.bank.0 != bank, NotAuthorized),
                    (exists, AlreadyExists),
                ])?;
                self.balances.insert(account, 0);
                self.opened.insert(account);
            }
            BankAction::SetFrozen { account, is_frozen } => {
                let exists = self.balances.contains_key(&account);
                find_rejection(&[
                    (account.bank.0 != bank, NotAuthorized),
                    (!exists, UnknownAccount),
                ])?;
                self.latest_freezes.insert(account, is_frozen);
                self.frozen.remove(&account);
                self.frozen.extend(is_frozen.then_some(account));
            }
            BankAction::BarAdminPayments => {
                let key = self.members[usize::from(bank)].identity.admin_key;
                self.permissions
                    .insert(key, Permissions { max_amount: 0, ..Permissions::UNRESTRICTED });
            }
            BankAction::EnrolTerminal { .. } => return Err(ProofRequired),
            BankAction::Enrol(Enrolment { bank: named_bank, terminal, .. }) => {
                let is_taken = (self.owners.get(&terminal))
                    .is_some_and(|&owner| owner != bank || !self.revoked.contains(&terminal));
                find_rejection(&[
                    (named_bank.0 != bank, NotAuthorized),
                    (is_taken, AlreadyExists),
                ])?;
                self.owners.insert(terminal, bank);
                self.revoked.remove(&terminal);
                self.permissions.remove(&terminal);
            }
            BankAction::EnrolRestricted { enrolment, permissions } => {
                let terminal = enrolment.terminal;
                let is_repeat = self.rules_version >= 4
                    && self.owners.contains_key(&terminal)
                    && !self.revoked.contains(&terminal)
                    && self.get_permissions(&terminal) == permissions;
                find_rejection(&[
                    (enrolment.bank.0 != bank, NotAuthorized),
                    (permissions.first_account > permissions.last_account, InvalidArgument),
                    (self.owners.get(&terminal).is_some_and(|&owner| owner != bank), AlreadyExists),
                    (self.admins.contains_key(&terminal) || is_repeat, AlreadyExists),
                ])?;
                self.owners.insert(terminal, bank);
                self.revoked.remove(&terminal);
                self.permissions.insert(terminal, permissions);
            }
            BankAction::EnrolPartial { enrolment, update } => {
                let permissions = update.apply_to(self.get_permissions(&enrolment.terminal));
                self.apply_bank_action(
                    bank,
                    &BankAction::EnrolRestricted { enrolment, permissions },
                )?;
            }
            BankAction::RevokeTerminal { terminal } => {
                let owner = *self.owners.get(&terminal).ok_or(InvalidArgument)?;
                find_rejection(&[(
                    owner != bank || self.admins.contains_key(&terminal),
                    NotAuthorized,
                )])?;
                self.revoked.insert(terminal);
            }
            _ => unreachable!("no history has {action:?}"),
        }
        Ok(())
    }

    fn apply_consortium_request(&mut self, request: &ConsortiumRequest) -> Result<(), Rejection> {
        let has_approved =
            |key: &&PublicKey| request.approvals.iter().any(|approval| approval.key == **key);
        find_rejection(&[
            (
                self.admins.keys().filter(has_approved).count() < get_quorum(self.admins.len()),
                InsufficientApprovals,
            ),
            (self.proposals.contains(&request.proposal), AlreadyExists),
            (self.time > request.proposal.expires_at, ProposalExpired),
            (self.is_superseded, Superseded),
        ])?;
        match request.proposal.action.clone() {
            ConsortiumAction::Issue { account, amount } => {
                let supply = self.balances.values().sum::<u64>();
                find_rejection(&[(amount == 0, InvalidAmount)])?;
                let balance = self.balances.get_mut(&account).ok_or(UnknownAccount)?;
                supply.checked_add(amount).ok_or(InvalidAmount)?;
                *balance += amount;
            }
            ConsortiumAction::Withdraw { account, amount } => {
                find_rejection(&[(amount == 0, InvalidAmount)])?;
                let balance = self.balances.get_mut(&account).ok_or(UnknownAccount)?;
                *balance = balance.checked_sub(amount).ok_or(InsufficientFunds)?;
            }
            ConsortiumAction::CloseDay { day, not_before } => {
                let height = self.next_position.height;
                find_rejection(&[
                    (day as usize != self.day_ends.len() + 1, WrongDay),
                    (self.day_ends.contains(&height), WrongDay),
                    (self.time < not_before, CloseTooEarly),
                ])?;
                self.day_ends.push(height);
            }
            ConsortiumAction::SetDebitCap { bank, cap } => {
                find_rejection(&[(usize::from(bank) >= self.admins.len(), InvalidArgument)])?;
                self.caps.insert(bank.0, cap);
            }
            ConsortiumAction::SetReferenceLimits { bank, limits } => {
                find_rejection(&[(limits.window_us < SECOND, InvalidArgument)])?;
                *self.reference_limits.get_mut(usize::from(bank)).ok_or(InvalidArgument)? = limits;
                let window_us = &mut self.shortest_windows[usize::from(bank)];
                *window_us = limits.window_us.min(*window_us);
                for (position, (entry, deadline, _)) in &mut self.credits {
                    if entry.operation.get_transfer().unwrap().1.bank == bank {
                        *deadline =
                            (self.block_times[&position.height] + limits.window_us).min(*deadline);
                    }
                }
            }
            ConsortiumAction::SetReferenceShare { bank, percent } => {
                find_rejection(&[(percent == 0 || percent > 100, InvalidArgument)])?;
                *self.share_percents.get_mut(usize::from(bank)).ok_or(InvalidArgument)? = percent;
            }
            ConsortiumAction::SetCurrency(currency) => {
                find_rejection(&[(self.currency.is_some(), AlreadyExists)])?;
                self.currency = Some(currency);
            }
            ConsortiumAction::PinReplication(mode) => self.pinned_replication = mode,
            ConsortiumAction::ActivateRules { version } => {
                find_rejection(&[(version < 2, InvalidArgument)])?;
                self.approved_rules_version = version;
            }
            ConsortiumAction::SetProtocolRules(rules) => {
                let is_barred = rules.pinned.is_some_and(|pinned| rules.barred.contains(&pinned));
                find_rejection(&[(is_barred, InvalidArgument)])?;
                self.rules = rules;
            }
            action => unreachable!("no history has {action:?}"),
        }
        self.proposals.push(request.proposal.clone());
        Ok(())
    }
}
