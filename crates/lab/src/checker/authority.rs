//! Who may perform an administrative operation, independently of the product's ledger.

use std::collections::HashSet;

use foldhash::{HashMap, HashMapExt};
use wulan_types::testing::EncryptionModel;
use wulan_types::{
    AccountId, ApprovedEnrolment, BankAction, BankId, ConsortiumAction, ConsortiumProposal,
    ConsortiumRequest, Day, Genesis, KeyReplacement, Micros, Operation, PermissionUpdate,
    Permissions, PublicKey, Rejection, Setting, WriteTime, get_quorum,
};

use super::members::MemberModel;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Admin,
    Terminal,
    Revoked,
}

pub(super) struct AuthorityModel {
    keys: HashMap<PublicKey, (BankId, Role)>,
    restrictions: HashMap<PublicKey, Permissions>,
    /// The banks whose admin keys may not pay.
    barred_banks: HashSet<BankId>,
    approvers: HashMap<BankId, PublicKey>,
    used_approvals: Vec<ApprovedEnrolment>,
    enrolment_times: HashMap<PublicKey, Micros>,
    pub setting_times: HashMap<Setting, WriteTime>,
    /// Whether the genesis is so old that an undated proposal may precede a write without a time.
    requires_exact_times: bool,
    pub members: MemberModel,
    encryption: EncryptionModel,
    currency: Option<wulan_types::Currency>,
    pub open_day: Day,
    /// Whether the current block has closed `open_day`.
    is_day_ending: bool,
    quorum: usize,
    validity_before_us: Micros,
    applied_proposals: Vec<ConsortiumProposal>,
}

impl AuthorityModel {
    pub fn new(genesis: &Genesis) -> Self {
        let keys = BankId::enumerate_rows(&genesis.members).flat_map(|(bank, member)| {
            let terminals = member.terminals.iter().map(move |&key| (key, (bank, Role::Terminal)));
            terminals.chain([(member.admin_key, (bank, Role::Admin))])
        });
        let quorum = get_quorum(genesis.members.len());
        Self {
            keys: keys.collect(),
            restrictions: HashMap::new(),
            setting_times: HashMap::new(),
            requires_exact_times: genesis.parameters.rules_version.is_none(),
            barred_banks: HashSet::new(),
            approvers: HashMap::new(),
            used_approvals: Vec::new(),
            enrolment_times: HashMap::new(),
            members: MemberModel::new(genesis),
            encryption: EncryptionModel::new(genesis),
            currency: genesis.parameters.currency,
            open_day: 1,
            is_day_ending: false,
            quorum,
            validity_before_us: genesis.parameters.validity_before_us,
            applied_proposals: Vec::new(),
        }
    }

    /// Returns the bank of `key`, unless the key is unknown or revoked.
    pub fn get_bank(&self, key: &PublicKey) -> Option<BankId> {
        self.keys.get(key).filter(|(_, role)| *role != Role::Revoked).map(|&(bank, _)| bank)
    }

    pub fn is_admin(&self, key: &PublicKey) -> bool {
        matches!(self.keys.get(key), Some((_, Role::Admin)))
    }

    pub fn is_superseded(&self, (setting, time): &(Setting, WriteTime)) -> bool {
        self.setting_times.get(setting).is_some_and(|&latest| time.is_superseded_by(latest))
            || (self.requires_exact_times && !time.is_exact())
    }

    pub fn is_suspended(&self, bank: BankId) -> bool {
        self.members.suspended_banks.contains(&bank)
    }

    /// Returns whether the suspension of `bank` forbids its `operation`.
    pub fn is_forbidden(&self, bank: BankId, operation: &Operation) -> bool {
        use BankAction::{PublishKeys, RevokeTerminal, SetFrozen};
        self.is_suspended(bank)
            && match operation {
                Operation::Balance { .. } | Operation::Consortium(_) => false,
                Operation::Bank(action) | Operation::RenewedBank(action, _) => !matches!(
                    **action,
                    RevokeTerminal { .. } | SetFrozen { is_frozen: true, .. } | PublishKeys { .. }
                ),
                _ => true,
            }
    }

    pub fn get_permissions(&self, key: &PublicKey) -> Permissions {
        if !self.barred_banks.is_empty()
            && matches!(self.keys.get(key), Some((bank, Role::Admin)) if self.barred_banks.contains(bank))
        {
            return Permissions { max_amount: 0, ..Permissions::UNRESTRICTED };
        }
        self.restrictions.get(key).copied().unwrap_or(Permissions::UNRESTRICTED)
    }

    fn merge_update(&self, key: &PublicKey, update: PermissionUpdate) -> Permissions {
        update.apply_to(self.get_permissions(key))
    }

    /// Returns whether the keys and addresses of `bank` are already as `action` asks.
    pub fn is_in_effect(&self, bank: BankId, action: &BankAction) -> bool {
        let (enrolment, permissions) = match *action {
            BankAction::Enrol(enrolment) => (enrolment, Permissions::UNRESTRICTED),
            BankAction::EnrolRestricted { enrolment, permissions }
            | BankAction::EnrolApproved(ApprovedEnrolment { enrolment, permissions, .. }) => {
                (enrolment, permissions)
            }
            BankAction::EnrolPartial { enrolment, update } => {
                (enrolment, self.merge_update(&enrolment.terminal, update))
            }
            BankAction::SetAddresses(ref new) => return self.members.has_addresses(bank, new),
            BankAction::RevokeTerminal { terminal } => {
                return self.keys.get(&terminal) == Some(&(bank, Role::Revoked));
            }
            BankAction::PublishKeys { .. } => return self.encryption.is_in_effect(bank, action),
            BankAction::BarAdminPayments => return self.barred_banks.contains(&bank),
            BankAction::BarWithApprover { approver } => {
                return self.barred_banks.contains(&bank)
                    && self.approvers.get(&bank) == Some(&approver);
            }
            _ => return false,
        };
        enrolment.bank == bank
            && self.keys.get(&enrolment.terminal) == Some(&(bank, Role::Terminal))
            && self.get_permissions(&enrolment.terminal) == permissions
    }

    pub fn is_applied(&self, proposal: &ConsortiumProposal) -> bool {
        let closed_days = 1..self.open_day + Day::from(self.is_day_ending);
        self.applied_proposals.contains(proposal)
            || self.currency.map(ConsortiumAction::SetCurrency).as_ref() == Some(&proposal.action)
            || matches!(proposal.action, ConsortiumAction::CloseDay { day, .. } if closed_days.contains(&day))
    }

    /// Returns whether a business day ends with the current block.
    pub fn finish_block(&mut self, has_calendar_close: bool) -> bool {
        self.is_day_ending |= has_calendar_close;
        self.open_day += Day::from(self.is_day_ending);
        std::mem::take(&mut self.is_day_ending)
    }

    /// Returns every reason to reject the administrative `operation`.
    pub fn list_rejections(
        &self,
        ledger_time: Micros,
        signer: &PublicKey,
        operation: &Operation,
        get_balance: impl Fn(AccountId) -> Option<u64>,
    ) -> Vec<Rejection> {
        let Some(&(bank, Role::Admin)) = self.keys.get(signer) else {
            return vec![Rejection::NotAuthorized];
        };
        let defects = match operation {
            Operation::Bank(action) | Operation::RenewedBank(action, _) => [
                self.list_bank_defects(bank, action, get_balance),
                self.list_approval_defects(ledger_time, bank, action),
            ]
            .concat(),
            Operation::Consortium(request) => {
                self.list_proposal_defects(ledger_time, request, get_balance)
            }
            _ => Vec::new(),
        };
        defects
            .into_iter()
            .filter_map(|(applies, rejection)| applies.then_some(rejection))
            .collect()
    }

    /// Uses up the approval in `operation`, if it has one by the approver of `bank`.
    pub fn consume_approval(&mut self, bank: BankId, operation: &Operation) {
        if let Some(BankAction::EnrolApproved(approved)) = operation.get_bank_action()
            && self.approvers.get(&bank) == Some(&approved.approval.key)
        {
            self.used_approvals.push(*approved);
        }
    }

    /// Returns the reason to reject `operation` of `bank` that applies only if a second key is enforced.
    pub fn find_second_key_defect(
        &self,
        bank: BankId,
        operation: &Operation,
        agent_key: Option<PublicKey>,
    ) -> Option<Rejection> {
        if let Some(BankAction::EnrolApproved(approved)) = operation.get_bank_action() {
            let is_admin = self.keys.get(&approved.approval.key) == Some(&(bank, Role::Admin));
            return is_admin.then_some(Rejection::InsufficientApprovals);
        }
        let key = operation.get_enrolment()?.terminal;
        let is_revival =
            agent_key == Some(key) && self.keys.get(&key) != Some(&(bank, Role::Terminal));
        (is_revival && self.barred_banks.contains(&bank))
            .then_some(Rejection::InsufficientApprovals)
    }

    /// Records the effect of a valid `operation` on keys and proposals.
    pub fn apply_operation(
        &mut self,
        ledger_time: Micros,
        signer: &PublicKey,
        operation: &Operation,
    ) {
        let Some(bank) = self.get_bank(signer) else { return };
        let enrolled_key = operation.get_enrolment().map(|enrolment| enrolment.terminal);
        self.consume_approval(bank, operation);
        self.enrolment_times.extend(enrolled_key.zip(Some(ledger_time)));
        match operation {
            Operation::Bank(action) | Operation::RenewedBank(action, _) => match **action {
                BankAction::PublishKeys { keys, revokes_previous } => {
                    self.encryption.publish_keys(bank, keys, revokes_previous)
                }
                BankAction::BarAdminPayments => _ = self.barred_banks.insert(bank),
                BankAction::BarWithApprover { approver } => {
                    self.barred_banks.insert(bank);
                    self.approvers.insert(bank, approver);
                }
                BankAction::SetAddresses(ref new) => self.members.set_addresses(bank, new),
                BankAction::EnrolRestricted { enrolment, permissions }
                | BankAction::EnrolApproved(ApprovedEnrolment { enrolment, permissions, .. }) => {
                    self.keys.insert(enrolment.terminal, (bank, Role::Terminal));
                    self.restrictions.insert(enrolment.terminal, permissions);
                }
                BankAction::EnrolPartial { enrolment, update } => {
                    let permissions = self.merge_update(&enrolment.terminal, update);
                    self.keys.insert(enrolment.terminal, (bank, Role::Terminal));
                    self.restrictions.insert(enrolment.terminal, permissions);
                }
                BankAction::Enrol(enrolment) => {
                    self.restrictions.remove(&enrolment.terminal);
                    _ = self.keys.insert(enrolment.terminal, (bank, Role::Terminal))
                }
                BankAction::RevokeTerminal { terminal } => {
                    _ = self.keys.insert(terminal, (bank, Role::Revoked))
                }
                _ => {}
            },
            Operation::Consortium(request) => {
                self.is_day_ending |=
                    matches!(request.proposal.action, ConsortiumAction::CloseDay { .. });
                self.applied_proposals.push(request.proposal.clone());
                match request.proposal.action {
                    ConsortiumAction::SetCurrency(currency) => self.currency = Some(currency),
                    ConsortiumAction::SetApprover { bank, approver } => {
                        _ = self.approvers.insert(bank, approver)
                    }
                    ConsortiumAction::ReplaceKeys(ref replacement) => {
                        self.replace_keys(replacement)
                    }
                    ConsortiumAction::RequireEncryption => self.encryption.is_required = true,
                    ConsortiumAction::SetSuspended { bank, is_suspended } => {
                        let banks = &mut self.members.suspended_banks;
                        _ = if is_suspended { banks.insert(bank) } else { banks.remove(&bank) };
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }

    fn replace_keys(&mut self, replacement: &KeyReplacement) {
        self.members.replace_keys(replacement);
        for (_, new) in replacement.list_keys() {
            self.keys.entry(new.old_key).or_insert((replacement.bank, Role::Revoked)).1 =
                Role::Revoked;
        }
        let Some(admin) = replacement.admin else { return };
        for (key, (bank, role)) in &mut self.keys {
            let enrolled_at = self.enrolment_times.get(key).copied().unwrap_or(0);
            if *bank == replacement.bank && enrolled_at >= admin.revoke_terminals_from {
                *role = Role::Revoked;
            }
        }
        self.keys.insert(admin.admin_key.key, (replacement.bank, Role::Admin));
    }

    fn list_approval_defects(
        &self,
        ledger_time: Micros,
        bank: BankId,
        action: &BankAction,
    ) -> Vec<(bool, Rejection)> {
        let (terminal, permissions) = match *action {
            BankAction::Enrol(enrolment) => (enrolment.terminal, Permissions::UNRESTRICTED),
            BankAction::EnrolRestricted { enrolment, permissions } => {
                (enrolment.terminal, permissions)
            }
            BankAction::EnrolPartial { enrolment, update } => {
                (enrolment.terminal, self.merge_update(&enrolment.terminal, update))
            }
            BankAction::EnrolApproved(approved) => {
                let is_valid = self.approvers.get(&bank) == Some(&approved.approval.key)
                    && !self.used_approvals.contains(&approved);
                return vec![
                    (!is_valid, Rejection::InsufficientApprovals),
                    (ledger_time > approved.expires_at, Rejection::ProposalExpired),
                ];
            }
            _ => return Vec::new(),
        };
        let permits_more = match self.keys.get(&terminal) == Some(&(bank, Role::Terminal)) {
            true => permissions.permits_more_payments(self.get_permissions(&terminal)),
            false => permissions.max_amount > 0,
        };
        vec![(permits_more && self.barred_banks.contains(&bank), Rejection::InsufficientApprovals)]
    }

    fn list_bank_defects(
        &self,
        bank: BankId,
        action: &BankAction,
        get_balance: impl Fn(AccountId) -> Option<u64>,
    ) -> Vec<(bool, Rejection)> {
        match *action {
            BankAction::OpenAccount { account } => vec![
                (account.bank != bank, Rejection::NotAuthorized),
                (get_balance(account).is_some(), Rejection::AlreadyExists),
            ],
            BankAction::SetFrozen { account, .. } => vec![
                (account.bank != bank, Rejection::NotAuthorized),
                (get_balance(account).is_none(), Rejection::UnknownAccount),
            ],
            BankAction::SetAddresses(ref new) => self.members.list_address_defects(bank, new),
            BankAction::BarAdminPayments
            | BankAction::SetAcceptance(_)
            | BankAction::SetAlertRules(_) => Vec::new(),
            BankAction::PublishKeys { keys, .. } => {
                vec![(keys.reading_key.is_weak(), Rejection::InvalidArgument)]
            }
            BankAction::BarWithApprover { approver } => vec![
                (self.barred_banks.contains(&bank), Rejection::AlreadyExists),
                (
                    self.keys.get(&approver) == Some(&(bank, Role::Admin)),
                    Rejection::InvalidArgument,
                ),
            ],
            BankAction::EnrolTerminal { .. } => vec![(true, Rejection::ProofRequired)],
            BankAction::Enrol(enrolment) => {
                let known = self.keys.get(&enrolment.terminal);
                vec![
                    (enrolment.bank != bank, Rejection::NotAuthorized),
                    (
                        known.is_some_and(|&known| known != (bank, Role::Revoked)),
                        Rejection::AlreadyExists,
                    ),
                ]
            }
            BankAction::EnrolRestricted { enrolment, permissions }
            | BankAction::EnrolApproved(ApprovedEnrolment { enrolment, permissions, .. }) => {
                let known = self.keys.get(&enrolment.terminal);
                vec![
                    (enrolment.bank != bank, Rejection::NotAuthorized),
                    (
                        permissions.first_account > permissions.last_account,
                        Rejection::InvalidArgument,
                    ),
                    (
                        known.is_some_and(|&(owner, role)| owner != bank || role == Role::Admin),
                        Rejection::AlreadyExists,
                    ),
                    (self.is_in_effect(bank, action), Rejection::AlreadyExists),
                ]
            }
            BankAction::EnrolPartial { enrolment, update } => {
                let permissions = self.merge_update(&enrolment.terminal, update);
                self.list_bank_defects(
                    bank,
                    &BankAction::EnrolRestricted { enrolment, permissions },
                    get_balance,
                )
            }
            BankAction::RevokeTerminal { terminal } => match self.keys.get(&terminal) {
                Some(&(owner, role)) => {
                    vec![(owner != bank || role == Role::Admin, Rejection::NotAuthorized)]
                }
                None => vec![(true, Rejection::InvalidArgument)],
            },
        }
    }

    fn list_proposal_defects(
        &self,
        ledger_time: Micros,
        request: &ConsortiumRequest,
        get_balance: impl Fn(AccountId) -> Option<u64>,
    ) -> Vec<(bool, Rejection)> {
        let ConsortiumRequest { proposal, approvals } = request;
        let approvers = approvals.iter().filter_map(|approval| self.keys.get(&approval.key));
        let banks: HashSet<_> =
            approvers.filter(|(_, role)| *role == Role::Admin).map(|(bank, _)| bank).collect();
        let mut defects = vec![
            (banks.len() < self.quorum, Rejection::InsufficientApprovals),
            (self.applied_proposals.contains(proposal), Rejection::AlreadyExists),
            (ledger_time > proposal.expires_at, Rejection::ProposalExpired),
            (
                proposal.created_at > Some(ledger_time + self.validity_before_us),
                Rejection::InvalidArgument,
            ),
        ];
        if let Some(replacement) = request.get_key_replacement() {
            let is_registered = |key: &PublicKey| self.keys.contains_key(key);
            defects.extend(self.members.list_replacement_defects(replacement, is_registered));
        }
        defects
            .extend(self.encryption.list_defects(&proposal.action, |bank| self.is_suspended(bank)));
        if let ConsortiumAction::SetCurrency(_) = proposal.action {
            defects.push((self.currency.is_some(), Rejection::AlreadyExists));
        }
        if let ConsortiumAction::SetSuspended { bank, .. }
        | ConsortiumAction::SetApprover { bank, .. } = proposal.action
        {
            defects.push((!self.members.has_bank(bank), Rejection::InvalidArgument));
        }
        if let ConsortiumAction::CloseDay { day, not_before } = proposal.action {
            defects.extend([
                (day != self.open_day || self.is_day_ending, Rejection::WrongDay),
                (ledger_time < not_before, Rejection::CloseTooEarly),
            ]);
        }
        if let ConsortiumAction::Issue { account, amount }
        | ConsortiumAction::Withdraw { account, amount } = proposal.action
        {
            let is_withdrawal = matches!(proposal.action, ConsortiumAction::Withdraw { .. });
            let balance = get_balance(account);
            defects.extend([
                (amount == 0, Rejection::InvalidAmount),
                (balance.is_none(), Rejection::UnknownAccount),
                (
                    is_withdrawal && balance.is_some_and(|balance| balance < amount),
                    Rejection::InsufficientFunds,
                ),
            ]);
        }
        defects
    }
}
