//! An administrative action that has taken effect is never rejected, whatever has changed since.

use wulan_types::{
    ApprovedEnrolment, BankAction, BankId, CompactRequest, ConsortiumAction, ConsortiumProposal,
    Enrolment, Operation, Outcome, Permissions, Rejection, Signable,
};

use crate::accounts::pack_account;
use crate::state::{Authority, Role, State};

impl State {
    /// Returns the outcome that replaces the rejection of `operation`, if that is or may be in effect.
    pub fn apply_repeat(
        &mut self,
        Authority { bank, role, .. }: Authority,
        CompactRequest { id, operation, .. }: &CompactRequest,
    ) -> Option<Outcome> {
        let is_applied = match operation {
            // A terminal must not learn the state of accounts that it may not read.
            Operation::Bank(action) | Operation::RenewedBank(action, _)
                if role == Role::Admin && self.is_bank_action_in_effect(bank, action) =>
            {
                if let BankAction::EnrolApproved(approved) = &**action
                    && self.rules.consumes_repeated_approvals
                {
                    match self.check_approval(bank, approved) {
                        Ok(digest) => self.consume_approval(approved, digest),
                        Err(Rejection::LimitReached) => return None,
                        Err(_) => {}
                    }
                }
                // The admin gets a confirmation, which no older request may undo.
                _ = self.write_setting(operation.get_setting_write(id), |_| Ok(()));
                true
            }
            Operation::Consortium(request) => self.is_proposal_applied(&request.proposal),
            _ => false,
        };
        is_applied.then_some(Outcome::AlreadyApplied)
    }

    fn is_bank_action_in_effect(&self, bank: BankId, action: &BankAction) -> bool {
        let find_permissions = |enrolment: Enrolment| {
            let authority = self.find_authority(&enrolment.terminal)?;
            ((enrolment.bank, authority.bank, authority.role) == (bank, bank, Role::Terminal))
                .then_some(authority.permissions)
        };
        match *action {
            BankAction::OpenAccount { account } => {
                account.bank == bank
                    && self.accounts.opened.find_row(&pack_account(account)).is_some()
            }
            BankAction::SetFrozen { account, is_frozen } => {
                let row = self.accounts.frozen.find_row(&pack_account(account));
                account.bank == bank && row.is_some_and(|(_, current)| current == is_frozen)
            }
            BankAction::SetAddresses(ref addresses) => self
                .find_member_identity(bank)
                .is_some_and(|identity| identity.addresses == *addresses),
            BankAction::PublishKeys { keys, revokes_previous } => {
                self.has_published_keys(bank, keys, revokes_previous)
            }
            BankAction::SetAcceptance(rule) => self.get_acceptance_rule(bank) == rule,
            BankAction::SetAlertRules(ref rules) => {
                self.get_watched_rules(bank).iter().map(|own| &own.rule).eq(rules)
            }
            BankAction::BarAdminPayments => self.is_admin_barred(bank),
            BankAction::BarWithApprover { approver } => {
                self.is_admin_barred(bank) && self.find_approver(bank) == Some(approver)
            }
            BankAction::Enrol(enrolment) => {
                find_permissions(enrolment) == Some(Permissions::UNRESTRICTED)
            }
            BankAction::EnrolRestricted { enrolment, permissions }
            | BankAction::EnrolApproved(ApprovedEnrolment { enrolment, permissions, .. }) => {
                find_permissions(enrolment) == Some(permissions)
            }
            BankAction::EnrolPartial { enrolment, update } => find_permissions(enrolment)
                .is_some_and(|current| update.apply_to(current) == current),
            BankAction::RevokeTerminal { terminal } => (self.find_authority(&terminal))
                .is_some_and(|authority| (authority.bank, authority.role) == (bank, Role::Revoked)),
            BankAction::EnrolTerminal { .. } => false,
        }
    }

    /// The number of a day identifies its close, as a reference does a payment.
    fn is_proposal_applied(&self, proposal: &ConsortiumProposal) -> bool {
        match proposal.action {
            ConsortiumAction::CloseDay { day, .. } => self.closed_days.find_row(&day).is_some(),
            ConsortiumAction::SetCurrency(currency) => self.totals.currency == Some(currency),
            _ => self
                .applied_proposals
                .find_row(&proposal.compute_digest(&self.cluster_id))
                .is_some(),
        }
    }
}
