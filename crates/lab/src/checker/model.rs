//! A simple ledger that shares no code with the product's. It judges every operation.

use std::collections::VecDeque;

use foldhash::{HashMap, HashMapExt};
use rayon::prelude::*;
use wulan_types::testing::{ModelHost, ModelRequest, ReferenceModel, SchemeModel};
use wulan_types::{
    Access, AccountId, BankAction, BankId, BlockHeader, CompactRequest, ConsortiumAction, Day,
    DecisionRecord, Entry, EntryPosition, Epoch, Genesis, Height, Micros, Operation, Outcome,
    Permissions, PublicKey, Rejection, RequestId, Rules, SECOND,
};

use super::authority::AuthorityModel;
use super::returns::ReturnModel;
use super::{ViolationKind, Violations};

/// The most outcomes that can be right for one request.
const OUTCOME_COUNT: usize = 9;
/// How long before its creation a request may execute, from rules version 4 on.
const MAX_BACKDATING: Micros = 2 * SECOND;

pub(super) struct LedgerModel<'a> {
    genesis: &'a Genesis,
    authority: AuthorityModel,
    /// The creation times of the executed requests, by key and nonce.
    executions: HashMap<(PublicKey, u64), Vec<Micros>>,
    /// By bank and account number.
    balances: Vec<Vec<Option<u64>>>,
    opened_balances: HashMap<AccountId, u64>,
    /// The latest `is_frozen` of each account that has had one.
    latest_freezes: HashMap<AccountId, bool>,
    net_positions: Vec<i128>,
    debit_caps: Vec<Option<u64>>,
    references: ReferenceModel,
    /// The next epoch and its rules, once they are decided.
    decided_rules: Option<(Epoch, Rules)>,
    returns: ReturnModel,
    scheme: SchemeModel,
    /// The entries that execution must generate next.
    generated: VecDeque<Entry>,
    /// Conflicts and expiries, each with whether its id must have executed.
    claims: Vec<(RequestId, bool)>,
}

fn is_permitted(
    (bank, permissions): (BankId, Permissions),
    account: AccountId,
    is_debit: bool,
) -> bool {
    account.bank == bank
        && (permissions.first_account..=permissions.last_account).contains(&account.number)
        && !(is_debit && permissions.max_amount == 0)
}

impl<'a> LedgerModel<'a> {
    pub fn new(genesis: &'a Genesis) -> Self {
        let mut balances = Vec::new();
        for member in &genesis.members {
            let mut accounts = Vec::new();
            for range in &member.accounts {
                let start = range.first_number as usize;
                let end = start + range.count as usize;
                accounts.resize(accounts.len().max(end), None);
                accounts[start..end].fill(Some(range.balance));
            }
            balances.push(accounts);
        }
        let net_positions = vec![0; balances.len()];
        Self {
            genesis,
            authority: AuthorityModel::new(genesis),
            executions: HashMap::new(),
            balances,
            opened_balances: HashMap::new(),
            latest_freezes: HashMap::new(),
            net_positions,
            debit_caps: vec![None; genesis.members.len()],
            references: ReferenceModel::new(genesis),
            decided_rules: None,
            returns: ReturnModel::default(),
            scheme: SchemeModel::new(genesis),
            generated: VecDeque::new(),
            claims: Vec::new(),
        }
    }

    fn update_scheme<T>(&mut self, update: impl FnOnce(&mut SchemeModel, &mut Self) -> T) -> T {
        let mut scheme = std::mem::take(&mut self.scheme);
        let result = update(&mut scheme, self);
        self.scheme = scheme;
        result
    }

    pub fn start_block(&mut self, header: &BlockHeader, decision: Option<&DecisionRecord>) {
        let BlockHeader { height, epoch, ledger_time, .. } = *header;
        if let Some((_, rules)) = self.decided_rules.take_if(|decided| decided.0 <= epoch) {
            self.references.rules = rules;
        }
        if let Some(next) = decision.map(|record| &record.decision.configuration) {
            self.decided_rules = Some((next.epoch, Rules::from_version(next.rules_version)));
        }
        self.references.start_block(ledger_time);
        self.returns.remove_ended_credits(&self.references);
        self.generated =
            self.update_scheme(|scheme, host| scheme.start_block(host, height, ledger_time)).into();
    }

    /// Executes `entry`, and compares the outcomes.
    pub fn replay_entry(
        &mut self,
        ledger_time: Micros,
        position: EntryPosition,
        entry: &Entry,
    ) -> Result<(), String> {
        if entry.is_generated() || !self.generated.is_empty() {
            let expected = self.generated.pop_front();
            return (expected.as_ref() == Some(entry))
                .then_some(())
                .ok_or_else(|| format!("execution must generate {expected:?} there"));
        }
        let window = self.genesis.parameters.get_validity_window(entry.id.created_at);
        let bank =
            self.authority.get_bank(&entry.id.terminal).ok_or("its key is unknown or revoked")?;
        match entry.outcome {
            Outcome::Rejected(Rejection::Conflict) => self.claims.push((entry.id, true)),
            Outcome::Rejected(Rejection::Expired) if ledger_time > *window.end() => {
                self.claims.push((entry.id, false));
            }
            outcome => {
                let RequestId { terminal, created_at, nonce } = entry.id;
                self.executions.entry((terminal, nonce)).or_default().push(created_at);
                let signer = (bank, self.authority.get_permissions(&terminal));
                let mut expected_outcomes = match &entry.operation {
                    Operation::ReferencedTransfer(_)
                    | Operation::Return(_)
                    | Operation::DeclareList(_)
                    | Operation::Recall(_)
                    | Operation::ImportVerdict(_) => {
                        self.execute_recorded_operation(signer, position, entry)
                    }
                    Operation::AnswerReservations(_)
                    | Operation::Funding(_)
                    | Operation::ReadLiquidity { .. } => {
                        let access = Access { bank, is_admin: false, permissions: signer.1 };
                        let request = CompactRequest {
                            id: entry.id,
                            digest: entry.request_digest,
                            operation: entry.operation.clone(),
                        };
                        let (outcome, generated) = self.update_scheme(|scheme, host| {
                            scheme.execute_request(host, access, &request, position)
                        });
                        self.generated = generated.into();
                        [Some(outcome); OUTCOME_COUNT]
                    }
                    operation if self.authority.is_forbidden(bank, operation) => {
                        [Some(Outcome::Rejected(Rejection::BankSuspended)); OUTCOME_COUNT]
                    }
                    Operation::Bank(_) | Operation::RenewedBank(..) | Operation::Consortium(_) => {
                        self.execute_administration(ledger_time, entry)
                    }
                    operation => self.execute_operation(signer, operation),
                };
                let is_rejected = |outcome: &Outcome| matches!(outcome, Outcome::Rejected(_));
                if expected_outcomes.iter().flatten().any(is_rejected)
                    && let Some(repeat) = self.find_repeat_outcome(terminal, bank, &entry.operation)
                {
                    expected_outcomes = [Some(repeat); OUTCOME_COUNT];
                    if entry.operation.get_bank_action().is_some() {
                        let write = (entry.operation.get_setting_write(&entry.id))
                            .filter(|write| !self.authority.is_superseded(write));
                        self.authority.setting_times.extend(write);
                    }
                    if self.references.rules.consumes_repeated_approvals {
                        self.authority.consume_approval(bank, &entry.operation);
                    }
                }
                if created_at.saturating_sub(ledger_time) > MAX_BACKDATING {
                    return Err(format!(
                        "it executed at {ledger_time}, but was created at {created_at}"
                    ));
                }
                if !window.contains(&ledger_time) {
                    return Err(format!("it executed at {ledger_time}, outside {window:?}"));
                }
                if !expected_outcomes.contains(&Some(outcome)) {
                    let expected = expected_outcomes.into_iter().flatten().next();
                    return Err(format!("its outcome is {outcome:?}, expected {expected:?}"));
                }
                self.scheme.record_entry(position, entry);
            }
        }
        Ok(())
    }

    /// Returns the outcome that must replace a rejection, if `operation` has taken effect before.
    fn find_repeat_outcome(
        &self,
        key: PublicKey,
        bank: BankId,
        operation: &Operation,
    ) -> Option<Outcome> {
        let is_applied = match operation {
            Operation::Bank(_) | Operation::RenewedBank(..) if !self.authority.is_admin(&key) => {
                false
            }
            Operation::Bank(action) | Operation::RenewedBank(action, _) => match **action {
                BankAction::OpenAccount { account } => {
                    account.bank == bank && self.opened_balances.contains_key(&account)
                }
                BankAction::SetFrozen { account, is_frozen } => {
                    account.bank == bank && self.latest_freezes.get(&account) == Some(&is_frozen)
                }
                _ => {
                    self.authority.is_in_effect(bank, action)
                        || self.scheme.is_in_effect(bank, action)
                }
            },
            Operation::Consortium(request) => self.authority.is_applied(&request.proposal),
            _ => false,
        };
        is_applied.then_some(Outcome::AlreadyApplied)
    }

    fn find_available_balance(&self, account: AccountId) -> Option<u64> {
        Some(self.get_balance(account)? - self.scheme.get_account_hold(account))
    }

    /// Returns every outcome of an administrative operation that is right, and applies a valid one.
    fn execute_administration(
        &mut self,
        ledger_time: Micros,
        entry: &Entry,
    ) -> [Option<Outcome>; OUTCOME_COUNT] {
        let (signer, operation) = (&entry.id.terminal, &entry.operation);
        let mut rejections =
            self.authority.list_rejections(ledger_time, signer, operation, |account| {
                self.find_available_balance(account)
            });
        let bank_action = self.authority.get_bank(signer).zip(operation.get_bank_action());
        rejections.extend(match operation {
            Operation::Consortium(request) => {
                self.scheme.find_consortium_defect(self, &request.proposal.action)
            }
            _ => bank_action
                .and_then(|(bank, action)| self.scheme.find_bank_defect(self, bank, action)),
        });
        let bank =
            self.authority.get_bank(signer).filter(|_| self.references.rules.enforces_second_key);
        rejections.extend(bank.and_then(|bank| {
            self.authority.find_second_key_defect(bank, operation, self.scheme.get_agent_key())
        }));
        let write = operation.get_setting_write(&entry.id);
        if write.is_some_and(|write| self.authority.is_superseded(&write)) {
            rejections.push(Rejection::Superseded);
        }
        if entry.outcome == Outcome::Rejected(Rejection::TooManyKeyChanges)
            && let Operation::Consortium(request) = operation
            && let Some(replacement) = request.get_key_replacement()
            && self.authority.members.may_lose_quorum(replacement)
        {
            rejections.push(Rejection::TooManyKeyChanges);
        }
        // Entries do not show which versions the members have advertised.
        if entry.outcome == Outcome::Rejected(Rejection::RulesUnsupported)
            && let Operation::Consortium(request) = operation
            && matches!(request.proposal.action, ConsortiumAction::ActivateRules { .. })
        {
            rejections.push(Rejection::RulesUnsupported);
        }
        if rejections.is_empty() {
            self.authority.setting_times.extend(write);
            self.authority.apply_operation(ledger_time, signer, operation);
            bank_action.inspect(|&(bank, action)| self.scheme.apply_bank_action(bank, action));
            return [self.apply_administration(operation); OUTCOME_COUNT];
        }
        std::array::from_fn(|index| rejections.get(index).copied().map(Outcome::Rejected))
    }

    /// Applies a valid operation to the accounts. `None` if the model lacks its rule.
    fn apply_administration(&mut self, operation: &Operation) -> Option<Outcome> {
        match operation {
            Operation::Bank(action) | Operation::RenewedBank(action, _) => match **action {
                BankAction::OpenAccount { account } => {
                    self.opened_balances.insert(account, 0);
                }
                BankAction::SetFrozen { account, is_frozen } => {
                    self.latest_freezes.insert(account, is_frozen);
                }
                BankAction::EnrolTerminal { .. }
                | BankAction::Enrol(_)
                | BankAction::EnrolRestricted { .. }
                | BankAction::EnrolPartial { .. }
                | BankAction::SetAddresses(_)
                | BankAction::BarAdminPayments
                | BankAction::BarWithApprover { .. }
                | BankAction::EnrolApproved(_)
                | BankAction::PublishKeys { .. }
                | BankAction::SetAcceptance(_)
                | BankAction::SetAlertRules(_)
                | BankAction::RevokeTerminal { .. } => {}
            },
            Operation::Consortium(request) => match request.proposal.action {
                ConsortiumAction::Issue { account, amount } => {
                    self.change_balance(account, i128::from(amount))
                }
                ConsortiumAction::Withdraw { account, amount } => {
                    self.change_balance(account, -i128::from(amount))
                }
                ConsortiumAction::SetReferenceLimits { .. }
                | ConsortiumAction::SetInstantReferenceLimits { .. }
                | ConsortiumAction::SetReferenceShare { .. }
                | ConsortiumAction::SetTimeZone(_)
                | ConsortiumAction::UpdateAgents(_)
                | ConsortiumAction::SetSettlementAgent(_)
                | ConsortiumAction::SetCalendar(_) => {
                    self.references.apply_action(&request.proposal.action);
                    self.scheme.apply_consortium_action(&self.references, &request.proposal.action)
                }
                ConsortiumAction::SetApprover { .. }
                | ConsortiumAction::RequireEncryption
                | ConsortiumAction::SetRegulator { .. } => {}
                ConsortiumAction::SetDebitCap { bank, cap } => {
                    *self.debit_caps.get_mut(usize::from(bank))? = cap;
                }
                ConsortiumAction::SetProtocolRules(_)
                | ConsortiumAction::CloseDay { .. }
                | ConsortiumAction::SetCurrency(_)
                | ConsortiumAction::PinReplication(_)
                | ConsortiumAction::SetRetention(_)
                | ConsortiumAction::ExcludeHistory(_)
                | ConsortiumAction::ReplaceKeys(_)
                | ConsortiumAction::SetSuspended { .. }
                | ConsortiumAction::AddBank { .. }
                | ConsortiumAction::CloseBank { .. }
                | ConsortiumAction::AddNode(_)
                | ConsortiumAction::RemoveNode { .. }
                | ConsortiumAction::ForceRules { .. }
                | ConsortiumAction::ActivateRules { .. } => {}
            },
            _ => return None,
        }
        Some(Outcome::Applied)
    }

    /// Applies the rules of references and returns around [`Self::execute_operation`].
    fn execute_recorded_operation(
        &mut self,
        signer @ (bank, permissions): (BankId, Permissions),
        position: EntryPosition,
        entry: &Entry,
    ) -> [Option<Outcome>; OUTCOME_COUNT] {
        let (key, operation) = (entry.id.terminal, &entry.operation);
        let request = ModelRequest {
            signer: key,
            access: Access { bank, is_admin: false, permissions },
            is_bank_suspended: self.authority.is_suspended(bank),
            operation,
            position,
        };
        let return_rejection = operation
            .get_return()
            .and_then(|own| self.returns.find_rejection(key, &self.references, own));
        let is_late_return = return_rejection == Some(Rejection::ReturnWindowEnded);
        if let Some(outcome) = self.references.execute_request(&request, is_late_return) {
            return [Some(outcome); OUTCOME_COUNT];
        }
        let outcomes = match return_rejection {
            Some(reason) => [Some(Outcome::Rejected(reason)); OUTCOME_COUNT],
            None => self.execute_operation(signer, operation),
        };
        if outcomes.contains(&Some(entry.outcome)) {
            self.references.record_outcome(&request, entry.outcome);
        }
        if let (Some(Outcome::Settled), Some(credit_return)) = (outcomes[0], operation.get_return())
        {
            self.returns.add_settlement(key, credit_return);
        }
        outcomes
    }

    /// Returns every outcome that is right: a request with several defects may be rejected for any.
    fn execute_operation(
        &mut self,
        signer @ (bank, permissions): (BankId, Permissions),
        operation: &Operation,
    ) -> [Option<Outcome>; OUTCOME_COUNT] {
        let (from, transfer) = match *operation {
            Operation::Transfer { from, to, amount } => (from, Some((to, amount))),
            Operation::ReferencedTransfer(ref transfer) => {
                (transfer.from, Some((transfer.to, transfer.amount)))
            }
            Operation::Return(ref own) => {
                (own.transfer.from, Some((own.transfer.to, own.transfer.amount)))
            }
            Operation::Balance { account } => (account, None),
            Operation::Recall(ref own) => {
                let exists = self
                    .get_balance(own.details.from)
                    .and(self.get_balance(own.details.to))
                    .is_some();
                let outcome = if exists {
                    Outcome::Applied
                } else {
                    Outcome::Rejected(Rejection::UnknownAccount)
                };
                return [Some(outcome); OUTCOME_COUNT];
            }
            _ => return [None; OUTCOME_COUNT],
        };
        let balance = self.get_balance(from);
        let (to, amount) = transfer.unzip();
        let has_unknown_payee = to.is_some_and(|to| self.get_balance(to).is_none());
        let is_frozen = to.is_some_and(|to| {
            [from, to].iter().any(|account| self.latest_freezes.get(account) == Some(&true))
        });
        let cap = self.debit_caps[usize::from(bank)];
        let exceeds_cap = cap.zip(transfer).is_some_and(|(cap, (to, amount))| {
            to.bank != bank
                && i128::from(amount) + i128::from(self.scheme.get_bank_hold(bank).0)
                    - self.net_positions[usize::from(bank)]
                    > cap.into()
        });
        let mut outcomes = [
            (!is_permitted(signer, from, to.is_some()), Rejection::NotAuthorized),
            (amount > Some(permissions.max_amount), Rejection::AmountLimitExceeded),
            (exceeds_cap, Rejection::DebitCapExceeded),
            (balance.is_none() || has_unknown_payee, Rejection::UnknownAccount),
            (to == Some(from), Rejection::SameAccount),
            (amount == Some(0), Rejection::InvalidAmount),
            (to.is_some_and(|to| self.authority.is_suspended(to.bank)), Rejection::BankSuspended),
            (is_frozen, Rejection::AccountFrozen),
            (
                balance.is_some() && amount > self.find_available_balance(from),
                Rejection::InsufficientFunds,
            ),
        ]
        .map(|(applies, rejection)| applies.then_some(Outcome::Rejected(rejection)));
        if outcomes == [None; OUTCOME_COUNT] {
            outcomes[0] = balance.map(Outcome::Balance);
            if let Some(outcome) = self.scheme.plan_reservation(&self.references, operation) {
                outcomes[0] = Some(outcome);
            } else if let Some((to, amount)) = transfer {
                self.change_balance(from, -i128::from(amount));
                self.change_balance(to, i128::from(amount));
                self.net_positions[usize::from(from.bank)] -= i128::from(amount);
                self.net_positions[usize::from(to.bank)] += i128::from(amount);
                outcomes[0] = Some(Outcome::Settled);
            }
        }
        outcomes
    }

    /// Compares a replica's net positions with the model's, whose sum is zero by construction.
    pub fn check_net_positions(
        &self,
        height: Height,
        actual: &[i128],
        violations: &mut Violations,
    ) {
        if actual != self.net_positions {
            violations.add_violation(ViolationKind::MoneyNotConserved, || {
                let expected = &self.net_positions;
                format!("block {height} has net positions {actual:?}, expected {expected:?}")
            });
        }
    }

    /// Compares the `closing_entries` of the block, which are its calendar's close and its alerts.
    pub fn finish_block(&mut self, closing_entries: &[Entry]) -> Result<(), String> {
        let day = self.get_day();
        let close = self.scheme.close_due_day(&self.references, day);
        if self.authority.finish_block(close.is_some()) {
            self.net_positions.fill(0);
        }
        let alerts = self.update_scheme(|scheme, host| scheme.list_alerts(host));
        let expected = Vec::from_iter(self.generated.drain(..).chain(close).chain(alerts));
        (expected == closing_entries)
            .then_some(())
            .ok_or_else(|| format!("ends with {closing_entries:?}, expected {expected:?}"))
    }

    /// Checks that no id executed twice, and that conflicts and expiries were true.
    pub fn check_executions(&mut self, violations: &mut Violations) {
        let mut duplicates: Vec<_> = self
            .executions
            .par_iter_mut()
            .flat_map_iter(|(&(terminal, nonce), times)| {
                times.sort_unstable();
                let repeats = times.windows(2).filter(|pair| pair[0] == pair[1]);
                repeats.map(move |pair| RequestId { terminal, created_at: pair[0], nonce })
            })
            .collect();
        duplicates.sort_unstable();
        for id in duplicates {
            violations.add_violation(ViolationKind::DoubleExecution, || {
                format!("request {id} executed more than once")
            });
        }
        for &(id, must_have_executed) in &self.claims {
            let executions =
                self.executions.get(&(id.terminal, id.nonce)).map_or(&[][..], Vec::as_slice);
            if executions.binary_search(&id.created_at).is_ok() != must_have_executed {
                violations.add_violation(
                    ViolationKind::WrongOutcome,
                    || match must_have_executed {
                        true => format!("request {id} is a conflict, but its id never executed"),
                        false => format!("request {id} both expired and executed"),
                    },
                );
            }
        }
    }
}

impl ModelHost for LedgerModel<'_> {
    fn get_balance(&self, account: AccountId) -> Option<u64> {
        let genesis_balance =
            self.balances.get(usize::from(account.bank))?.get(account.number as usize);
        genesis_balance.copied().flatten().or_else(|| self.opened_balances.get(&account).copied())
    }

    fn change_balance(&mut self, account: AccountId, change: i128) {
        let genesis_balance =
            self.balances[usize::from(account.bank)].get_mut(account.number as usize);
        let balance = genesis_balance
            .and_then(Option::as_mut)
            .or_else(|| self.opened_balances.get_mut(&account));
        if let Some(balance) = balance {
            *balance = (i128::from(*balance) + change) as u64;
        }
    }

    fn sum_balances(&self, bank: Option<BankId>) -> u64 {
        let is_selected = |own: BankId| bank.is_none_or(|bank| bank == own);
        let initial = BankId::enumerate_rows(&self.balances).filter(|own| is_selected(own.0));
        let opened = self.opened_balances.iter().filter(|own| is_selected(own.0.bank));
        initial.flat_map(|own| own.1.iter().flatten()).chain(opened.map(|own| own.1)).sum()
    }

    fn get_position(&self, bank: BankId) -> (i128, Option<u64>) {
        (self.net_positions[usize::from(bank)], self.debit_caps[usize::from(bank)])
    }

    fn change_position(&mut self, bank: BankId, change: i128) {
        self.net_positions[usize::from(bank)] += change;
    }

    fn is_frozen(&self, account: AccountId) -> bool {
        self.latest_freezes.get(&account) == Some(&true)
    }

    fn is_suspended(&self, bank: BankId) -> bool {
        self.authority.is_suspended(bank)
    }

    fn can_be_agent(&self, key: &PublicKey) -> bool {
        self.authority.get_bank(key).is_some()
            && !(self.references.rules.requires_revocable_agent && self.authority.is_admin(key))
    }

    fn get_day(&self) -> Day {
        self.authority.open_day
    }

    fn get_references(&mut self) -> &mut ReferenceModel {
        &mut self.references
    }
}
