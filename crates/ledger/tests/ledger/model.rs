//! The specification in plain maps. It never forgets an id, and a rollback replaces it with a clone.

use std::collections::{BTreeMap, BTreeSet};
use wulan_types::Participants;

use wulan_ledger::BlockExecution;
use wulan_types::Rejection::*;
use wulan_types::testing::{EncryptionModel, ModelHost, ModelRequest, ReferenceModel, SchemeModel};
use wulan_types::*;

#[derive(Clone, Default)]
pub struct Model {
    parameters: Parameters,
    pub balances: BTreeMap<AccountId, u64>,
    pub frozen: BTreeSet<AccountId>,
    opened: BTreeSet<AccountId>,
    latest_freezes: BTreeMap<AccountId, bool>,
    pub admins: BTreeMap<PublicKey, BankId>,
    pub owners: BTreeMap<PublicKey, BankId>,
    pub revoked: BTreeSet<PublicKey>,
    pub permissions: BTreeMap<PublicKey, Permissions>,
    pub day_ends: Vec<Height>,
    pub net_positions: Vec<i128>,
    pub caps: BTreeMap<BankId, Option<u64>>,
    proposals: Vec<ConsortiumProposal>,
    participants: std::sync::Arc<Participants>,
    approvers: std::collections::BTreeMap<BankId, PublicKey>,
    used_approvals: Vec<(Enrolment, Permissions, Micros)>,
    /// The first ones, which were used under rules that keep them after their expiry.
    permanent_approval_count: usize,
    rules: ProtocolRules,
    approved_rules_version: RulesVersion,
    pinned_replication: Option<Replication>,
    pub executions: BTreeMap<RequestId, (Digest, Height)>,
    time: Micros,
    pub references: ReferenceModel,
    encryption: EncryptionModel,
    pub scheme: SchemeModel,
    /// The entries that follow that of the executing request.
    generated: Vec<Entry>,
    next_position: EntryPosition,
    currency: Option<Currency>,
    /// Every settled transfer by position: its entry, its ledger time, and the amount not yet returned.
    credits: BTreeMap<EntryPosition, (Entry, Micros, u64)>,
    setting_writes: Vec<(Setting, WriteTime)>,
    /// Of the request that is executing.
    max_amount: u64,
    is_superseded: bool,
}

fn find_rejection(checks: &[(bool, Rejection)]) -> Result<(), Rejection> {
    checks.iter().find(|(is_violated, _)| *is_violated).map_or(Ok(()), |check| Err(check.1))
}

impl ModelHost for Model {
    fn get_balance(&self, account: AccountId) -> Option<u64> {
        self.balances.get(&account).copied()
    }

    fn sum_balances(&self, bank: Option<BankId>) -> u64 {
        self.balances
            .iter()
            .filter(|own| bank.is_none_or(|bank| own.0.bank == bank))
            .map(|own| own.1)
            .sum()
    }

    fn change_balance(&mut self, account: AccountId, change: i128) {
        self.balances
            .insert(account, (i128::from(self.balances[&account]) + change).try_into().unwrap());
    }

    fn get_position(&self, bank: BankId) -> (i128, Option<u64>) {
        (self.net_positions[usize::from(bank)], self.caps.get(&bank).copied().flatten())
    }

    fn change_position(&mut self, bank: BankId, change: i128) {
        self.net_positions[usize::from(bank)] += change;
    }

    fn is_frozen(&self, account: AccountId) -> bool {
        self.frozen.contains(&account)
    }

    fn is_suspended(&self, _: BankId) -> bool {
        false
    }

    fn can_be_agent(&self, key: &PublicKey) -> bool {
        self.owners.contains_key(key)
            && !self.revoked.contains(key)
            && !(self.references.rules.requires_revocable_agent && self.admins.contains_key(key))
    }

    fn get_day(&self) -> Day {
        self.day_ends.iter().filter(|&&height| height < self.next_position.height).count() as Day
            + 1
    }

    fn get_references(&mut self) -> &mut ReferenceModel {
        &mut self.references
    }
}

impl Model {
    pub fn new(genesis: &Genesis) -> Self {
        let mut model = Self { parameters: genesis.parameters.clone(), ..Self::default() };
        model.currency = genesis.parameters.currency;
        model.references = ReferenceModel::new(genesis);
        model.encryption = EncryptionModel::new(genesis);
        model.participants = Participants::from_genesis(genesis).into();
        model.scheme = SchemeModel::new(genesis);
        for (bank, member) in (0..).zip(&genesis.members) {
            model.net_positions.push(0);
            model.admins.insert(member.admin_key, BankId(bank));
            model.owners.extend(
                member.terminals.iter().chain([&member.admin_key]).map(|key| (*key, BankId(bank))),
            );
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

    fn update_scheme<T>(&mut self, update: impl FnOnce(&mut SchemeModel, &mut Self) -> T) -> T {
        let mut scheme = std::mem::take(&mut self.scheme);
        let result = update(&mut scheme, self);
        self.scheme = scheme;
        result
    }

    /// Appends `entry` at `next_position`.
    fn append_entry(&mut self, entries: &mut Vec<Entry>, entry: Entry) {
        if let (Outcome::Settled, Some((.., amount))) =
            (entry.outcome, entry.operation.get_transfer())
        {
            self.credits.insert(self.next_position, (entry.clone(), self.time, amount));
        }
        self.scheme.record_entry(self.next_position, &entry);
        self.next_position.index += 1;
        entries.push(entry);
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
        self.time = time;
        self.references.start_block(time);
        if !self.references.rules.expires_used_approvals {
            self.permanent_approval_count = usize::MAX;
        } else {
            self.permanent_approval_count =
                self.permanent_approval_count.min(self.used_approvals.len());
            self.used_approvals
                .extract_if(self.permanent_approval_count.., |own| own.2 < time)
                .count();
        }
        let (mut entries, mut refusals) = (Vec::new(), Vec::new());
        self.next_position = EntryPosition { height, index: 0 };
        for timeout in self.update_scheme(|scheme, host| scheme.start_block(host, height, time)) {
            self.append_entry(&mut entries, timeout);
        }
        for request in requests {
            match self.execute_request(height, request) {
                Ok(outcome) => {
                    let own_entry = outcome.map(|outcome| Entry::new(request, outcome));
                    for entry in own_entry.into_iter().chain(std::mem::take(&mut self.generated)) {
                        self.append_entry(&mut entries, entry);
                    }
                }
                Err(refusal) => refusals.push((request.digest, refusal)),
            }
        }
        let day = self.get_day();
        if let Some(close) = self.scheme.close_due_day(&self.references, day) {
            entries.push(close);
            self.day_ends.push(height);
        }
        let (net_positions, protocol_rules) = (self.net_positions.clone(), self.rules.clone());
        if self.day_ends.contains(&height) {
            self.net_positions.fill(0);
        }
        entries.extend(self.update_scheme(|scheme, host| scheme.list_alerts(host)));
        let approved_rules_version = self.approved_rules_version;
        BlockExecution {
            entries,
            refusals,
            net_positions,
            protocol_rules,
            approved_rules_version,
            pinned_replication: self.pinned_replication,
            participants: self.participants.clone(),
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
        } else if matches!(request.operation, Operation::Resolution(_) | Operation::Event(_)) {
            Err(Refusal::Malformed)
        } else if executed_digest.is_some() {
            Ok(Some(Outcome::Rejected(Conflict)))
        } else if self.time + self.parameters.validity_before_us < id.created_at {
            Err(Refusal::TooEarly)
        } else if self.time + 2 * SECOND < id.created_at {
            Err(Refusal::Busy)
        } else if self.time > id.created_at + self.parameters.validity_after_us {
            Ok(Some(Outcome::Rejected(Expired)))
        } else {
            self.executions.insert(id, (request.digest, height));
            let is_bank_action = request.operation.get_bank_action().is_some();
            let repeat_outcome = (self.find_repeat_outcome(bank, &request.operation))
                .filter(|_| !is_bank_action || self.admins.contains_key(&id.terminal));
            let write = request.operation.get_setting_write(&id);
            self.is_superseded = write.is_some_and(|(setting, time)| {
                self.setting_writes
                    .iter()
                    .any(|other| other.0 == setting && time.is_superseded_by(other.1))
            });
            let outcome = self
                .apply_request(bank, request)
                .unwrap_or_else(|reason| repeat_outcome.unwrap_or(Outcome::Rejected(reason)));
            let is_written = outcome == Outcome::Applied
                || (is_bank_action && outcome == Outcome::AlreadyApplied);
            self.setting_writes.extend(write.filter(|_| is_written));
            if let Some(BankAction::EnrolApproved(own)) = request.operation.get_bank_action()
                && outcome == Outcome::AlreadyApplied
                && self.references.rules.consumes_repeated_approvals
                && self.approvers.get(&bank) == Some(&own.approval.key)
                && self.time <= own.expires_at
            {
                self.used_approvals.push((own.enrolment, own.permissions, own.expires_at));
            }
            Ok(Some(outcome))
        }
    }

    fn get_permissions(&self, key: &PublicKey) -> Permissions {
        self.permissions.get(key).copied().unwrap_or_default()
    }

    fn find_repeat_outcome(&self, bank: BankId, operation: &Operation) -> Option<Outcome> {
        let current = (operation.get_enrolment())
            .filter(|enrolment| enrolment.bank == bank)
            .map(|enrolment| &enrolment.terminal)
            .filter(|key| self.owners.get(key) == Some(&bank))
            .filter(|key| !self.revoked.contains(key) && !self.admins.contains_key(key))
            .map(|key| self.get_permissions(key));
        let is_applied = match operation {
            Operation::Bank(action) | Operation::RenewedBank(action, _) => match **action {
                BankAction::OpenAccount { account } => {
                    account.bank == bank && self.opened.contains(&account)
                }
                BankAction::SetFrozen { account, is_frozen } => {
                    account.bank == bank && self.latest_freezes.get(&account) == Some(&is_frozen)
                }
                BankAction::EnrolRestricted { permissions, .. } => current == Some(permissions),
                BankAction::EnrolPartial { update, .. } => {
                    current.is_some_and(|current| update.apply_to(current) == current)
                }
                BankAction::RevokeTerminal { terminal } => {
                    self.owners.get(&terminal) == Some(&bank) && self.revoked.contains(&terminal)
                }
                BankAction::SetAcceptance(_) | BankAction::SetAlertRules(_) => {
                    self.scheme.is_in_effect(bank, action)
                }
                BankAction::BarAdminPayments => self.is_barred(bank),
                BankAction::PublishKeys { .. } => self.encryption.is_in_effect(bank, action),
                BankAction::BarWithApprover { approver } => {
                    self.is_barred(bank) && self.approvers.get(&bank) == Some(&approver)
                }
                BankAction::EnrolApproved(approved) => current == Some(approved.permissions),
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

    fn apply_request(&mut self, bank: BankId, request: &Request) -> Result<Outcome, Rejection> {
        let permissions = self.get_permissions(&request.id.terminal);
        let numbers = permissions.first_account..=permissions.last_account;
        self.max_amount = permissions.max_amount;
        let access = Access { bank, is_admin: false, permissions };
        if StatusSubject::from_operation(&request.operation).is_some()
            || request.operation.get_recall().is_some()
        {
            return Ok(self.apply_recorded_operation(access, request));
        }
        if let Some((from, ..)) = request.operation.get_transfer() {
            find_rejection(&[(
                !numbers.contains(&from.number) || self.max_amount == 0,
                NotAuthorized,
            )])?;
        }
        match &request.operation {
            Operation::Transfer { .. } => self.apply_transfer(bank, &request.operation),
            Operation::AnswerReservations(_)
            | Operation::Funding(_)
            | Operation::ReadLiquidity { .. } => {
                let position = self.next_position;
                let outcome;
                (outcome, self.generated) = self.update_scheme(|scheme, host| {
                    scheme.execute_request(host, access, request, position)
                });
                Ok(outcome)
            }
            Operation::Balance { account }
                if account.bank == bank && numbers.contains(&account.number) =>
            {
                Ok(Outcome::Balance(*self.balances.get(account).ok_or(UnknownAccount)?))
            }
            Operation::Bank(action) | Operation::RenewedBank(action, _)
                if self.admins.contains_key(&request.id.terminal) =>
            {
                find_rejection(&[
                    (self.is_superseded, Superseded),
                    (self.needs_approval(bank, action), InsufficientApprovals),
                ])?;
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
        bank: BankId,
        operation: &Operation,
    ) -> Result<Outcome, Rejection> {
        let (from, to, amount) = operation.get_endpoints().unwrap();
        if operation.get_recall().is_some() {
            let exists = self.balances.contains_key(&from) && self.balances.contains_key(&to);
            return exists.then_some(Outcome::Applied).ok_or(UnknownAccount);
        }
        let available =
            self.balances.get(&from).map(|own| own - self.scheme.get_account_hold(from));
        let cap = self.caps.get(&bank).copied().flatten().filter(|_| from.bank != to.bank);
        let debit = i128::from(amount) + i128::from(self.scheme.get_bank_hold(bank).0)
            - self.net_positions[usize::from(bank)];
        find_rejection(&[
            (from.bank != bank, NotAuthorized),
            (amount == 0, InvalidAmount),
            (amount > self.max_amount, AmountLimitExceeded),
            (from == to, SameAccount),
            (!self.balances.contains_key(&from), UnknownAccount),
            (self.frozen.contains(&from), AccountFrozen),
            (available < Some(amount), InsufficientFunds),
            (cap.is_some_and(|cap| debit > cap.into()), DebitCapExceeded),
            (!self.balances.contains_key(&to), UnknownAccount),
            (self.frozen.contains(&to), AccountFrozen),
        ])?;
        if let Some(outcome) = self.scheme.plan_reservation(&self.references, operation) {
            return Ok(outcome);
        }
        self.balances.insert(from, self.balances[&from] - amount);
        self.balances.insert(to, self.balances[&to] + amount);
        self.net_positions[usize::from(from.bank)] -= i128::from(amount);
        self.net_positions[usize::from(to.bank)] += i128::from(amount);
        Ok(Outcome::Settled)
    }

    fn apply_recorded_operation(&mut self, access: Access, request: &Request) -> Outcome {
        let (signer, operation, position) =
            (request.id.terminal, &request.operation, self.next_position);
        let request =
            ModelRequest { signer, access, is_bank_suspended: false, operation, position };
        let credit_check = operation.get_return().map_or(Ok(()), |own| self.check_credit(own));
        if let Some(outcome) =
            self.references.execute_request(&request, credit_check == Err(ReturnWindowEnded))
        {
            return outcome;
        }
        let outcome = credit_check
            .and_then(|()| self.apply_transfer(access.bank, operation))
            .unwrap_or_else(Outcome::Rejected);
        self.references.record_outcome(&request, outcome);
        if let (Outcome::Settled, Some(own)) = (outcome, operation.get_return()) {
            self.credits.get_mut(&own.get_original_position()).unwrap().2 -= own.transfer.amount;
        }
        outcome
    }

    /// It compares the original with its own history, and reads no proof.
    fn check_credit(&self, credit_return: &CreditReturn) -> Result<(), Rejection> {
        let (position, payment) = (credit_return.get_original_position(), &credit_return.transfer);
        let (entry, credited_at, remaining_amount) =
            self.credits.get(&position).ok_or(InvalidOriginal)?;
        let (payer, payee, _) = entry.operation.get_transfer().unwrap();
        find_rejection(&[
            (*entry != credit_return.original.entry, InvalidOriginal),
            ((payee, payer) != (payment.from, payment.to), InvalidOriginal),
            (self.references.has_return_window_ended(payee.bank, *credited_at), ReturnWindowEnded),
            (payment.amount > *remaining_amount, ReturnExceedsOriginal),
        ])
    }

    fn is_barred(&self, bank: BankId) -> bool {
        self.get_permissions(&self.participants.banks[usize::from(bank)].admin_key).max_amount == 0
    }

    fn needs_approval(&self, bank: BankId, action: &BankAction) -> bool {
        let (terminal, new) = match *action {
            BankAction::Enrol(enrolment) => (enrolment.terminal, Permissions::UNRESTRICTED),
            BankAction::EnrolRestricted { enrolment, permissions } => {
                (enrolment.terminal, permissions)
            }
            BankAction::EnrolPartial { enrolment, update } => {
                (enrolment.terminal, update.apply_to(self.get_permissions(&enrolment.terminal)))
            }
            _ => return false,
        };
        let old = self.get_permissions(&terminal);
        let is_within_old = self.owners.get(&terminal) == Some(&bank)
            && !self.revoked.contains(&terminal)
            && new.max_amount <= old.max_amount
            && new.first_account >= old.first_account
            && new.last_account <= old.last_account;
        let revives_agent = self.references.rules.enforces_second_key
            && self.scheme.get_agent_key() == Some(terminal)
            && (self.owners.get(&terminal) != Some(&bank)
                || self.revoked.contains(&terminal)
                || self.admins.contains_key(&terminal));
        self.is_barred(bank) && (revives_agent || (new.max_amount > 0 && !is_within_old))
    }

    fn set_approver(&mut self, bank: BankId, approver: PublicKey) -> Result<(), Rejection> {
        let identity = self.participants.find_identity(bank.0).ok_or(InvalidArgument)?;
        find_rejection(&[(identity.has_key(&approver), InvalidArgument)])?;
        self.approvers.insert(bank, approver);
        Ok(())
    }

    fn apply_bank_action(&mut self, bank: BankId, action: &BankAction) -> Result<(), Rejection> {
        find_rejection(&[(self.is_superseded, Superseded)])?;
        match *action {
            BankAction::SetAddresses(_) => unreachable!("only members.rs creates {action:?}"),
            BankAction::SetAcceptance(_) | BankAction::SetAlertRules(_) => {
                self.scheme.find_bank_defect(self, bank, action).map_or(Ok(()), Err)?;
                self.scheme.apply_bank_action(bank, action);
            }
            BankAction::OpenAccount { account } => {
                let exists = self.balances.contains_key(&account);
                find_rejection(&[(account.bank != bank, NotAuthorized), (exists, AlreadyExists)])?;
                self.balances.insert(account, 0);
                self.opened.insert(account);
            }
            BankAction::SetFrozen { account, is_frozen } => {
                let exists = self.balances.contains_key(&account);
                find_rejection(&[
                    (account.bank != bank, NotAuthorized),
                    (!exists, UnknownAccount),
                ])?;
                self.latest_freezes.insert(account, is_frozen);
                self.frozen.remove(&account);
                self.frozen.extend(is_frozen.then_some(account));
            }
            BankAction::BarAdminPayments => {
                let key = self.participants.banks[usize::from(bank)].admin_key;
                self.permissions
                    .insert(key, Permissions { max_amount: 0, ..Permissions::UNRESTRICTED });
            }
            BankAction::BarWithApprover { approver } => {
                find_rejection(&[(self.is_barred(bank), AlreadyExists)])?;
                self.set_approver(bank, approver)?;
                self.apply_bank_action(bank, &BankAction::BarAdminPayments)?;
            }
            BankAction::PublishKeys { keys, revokes_previous } => {
                find_rejection(&[(keys.reading_key.is_weak(), InvalidArgument)])?;
                self.encryption.publish_keys(bank, keys, revokes_previous);
            }
            BankAction::EnrolApproved(ApprovedEnrolment {
                enrolment,
                permissions,
                expires_at,
                approval,
            }) => {
                find_rejection(&[
                    (self.approvers.get(&bank) != Some(&approval.key), InsufficientApprovals),
                    (
                        self.used_approvals.contains(&(enrolment, permissions, expires_at)),
                        InsufficientApprovals,
                    ),
                    (self.time > expires_at, ProposalExpired),
                ])?;
                self.apply_bank_action(
                    bank,
                    &BankAction::EnrolRestricted { enrolment, permissions },
                )?;
                self.used_approvals.push((enrolment, permissions, expires_at));
            }
            BankAction::EnrolTerminal { .. } => return Err(ProofRequired),
            BankAction::Enrol(Enrolment { bank: named_bank, terminal, .. }) => {
                let is_taken = (self.owners.get(&terminal))
                    .is_some_and(|&owner| owner != bank || !self.revoked.contains(&terminal));
                find_rejection(&[(named_bank != bank, NotAuthorized), (is_taken, AlreadyExists)])?;
                self.owners.insert(terminal, bank);
                self.revoked.remove(&terminal);
                self.permissions.remove(&terminal);
            }
            BankAction::EnrolRestricted { enrolment, permissions } => {
                let terminal = enrolment.terminal;
                let is_repeat = self.owners.contains_key(&terminal)
                    && !self.revoked.contains(&terminal)
                    && self.get_permissions(&terminal) == permissions;
                find_rejection(&[
                    (enrolment.bank != bank, NotAuthorized),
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
        let scheme_defect = self.scheme.find_consortium_defect(self, &request.proposal.action);
        match request.proposal.action.clone() {
            ConsortiumAction::UpdateAgents(_)
            | ConsortiumAction::SetSettlementAgent(_)
            | ConsortiumAction::SetCalendar(_) => scheme_defect.map_or(Ok(()), Err)?,
            action @ (ConsortiumAction::ReplaceKeys(_)
            | ConsortiumAction::SetSuspended { .. }
            | ConsortiumAction::AddBank { .. }
            | ConsortiumAction::CloseBank { .. }
            | ConsortiumAction::AddNode(_)
            | ConsortiumAction::RemoveNode { .. }) => {
                unreachable!("only members.rs and participants.rs create {action:?}")
            }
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
                find_rejection(&[(
                    *balance - self.scheme.get_account_hold(account) < amount,
                    InsufficientFunds,
                )])?;
                *balance -= amount;
            }
            ConsortiumAction::CloseDay { day, not_before } => {
                let height = self.next_position.height;
                find_rejection(&[
                    (day as usize != self.day_ends.len() + 1, WrongDay),
                    (self.day_ends.contains(&height), WrongDay),
                    (scheme_defect.is_some(), DayHasCalendar),
                    (self.time < not_before, CloseTooEarly),
                ])?;
                self.day_ends.push(height);
            }
            ConsortiumAction::SetDebitCap { bank, cap } => {
                find_rejection(&[(usize::from(bank) >= self.admins.len(), InvalidArgument)])?;
                self.caps.insert(bank, cap);
            }
            ConsortiumAction::SetReferenceLimits { bank, limits }
            | ConsortiumAction::SetInstantReferenceLimits { bank, limits } => {
                find_rejection(&[(
                    limits.window_us < SECOND || usize::from(bank) >= self.admins.len(),
                    InvalidArgument,
                )])?;
            }
            ConsortiumAction::SetReferenceShare { bank, percent } => {
                find_rejection(&[(
                    percent == 0 || percent > 100 || usize::from(bank) >= self.admins.len(),
                    InvalidArgument,
                )])?;
            }
            ConsortiumAction::SetApprover { bank, approver } => {
                self.set_approver(bank, approver)?
            }
            ConsortiumAction::SetTimeZone(_) => {}
            action @ (ConsortiumAction::RequireEncryption
            | ConsortiumAction::SetRegulator { .. }) => {
                find_rejection(&self.encryption.list_defects(&action, |_| false))?
            }
            ConsortiumAction::SetCurrency(currency) => {
                find_rejection(&[(self.currency.is_some(), AlreadyExists)])?;
                self.currency = Some(currency);
            }
            ConsortiumAction::SetRetention(policy) => {
                find_rejection(&[(policy.duration_s == Some(0), InvalidArgument)])?
            }
            ConsortiumAction::ExcludeHistory(ranges) => find_rejection(&[(
                ranges.iter().any(|range| range.last_height >= self.next_position.height),
                InvalidArgument,
            )])?,
            ConsortiumAction::PinReplication(mode) => self.pinned_replication = mode,
            ConsortiumAction::ActivateRules { version } if version > LATEST_RULES_VERSION => {
                return Err(RulesUnsupported);
            }
            ConsortiumAction::ActivateRules { version }
            | ConsortiumAction::ForceRules { version } => {
                find_rejection(&[(version < BASE_RULES_VERSION, InvalidArgument)])?;
                self.approved_rules_version = version;
            }
            ConsortiumAction::SetProtocolRules(rules) => {
                let is_barred = rules.pinned.is_some_and(|pinned| rules.barred.contains(&pinned));
                find_rejection(&[(is_barred, InvalidArgument)])?;
                self.rules = rules;
            }
        }
        self.references.apply_action(&request.proposal.action);
        self.scheme.apply_consortium_action(&self.references, &request.proposal.action);
        self.proposals.push(request.proposal.clone());
        Ok(())
    }
}
