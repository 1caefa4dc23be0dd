//! An operation that has taken effect is never rejected, whatever has changed since.

use wulan_types::{
    BankAction, BankId, CompactRequest, ConsortiumAction, ConsortiumProposal, Enrolment,
    EntryPosition, Operation, Outcome, Permissions, Rejection, Signable,
};

use crate::rules::ledger::accounts::pack_account;
use crate::rules::ledger::references::{PaymentDigests, ReferenceStatus};
use crate::rules::ledger::state::{Authority, Role, State};

impl State {
    /// Returns the outcome that replaces the rejection of `operation`, if that is or may be in effect.
    pub fn apply_repeat(
        &mut self,
        Authority { bank, role, .. }: Authority,
        CompactRequest { id, operation, .. }: &CompactRequest,
    ) -> Option<Outcome> {
        if self.rules_version < 3 {
            return None;
        }
        let is_applied = match operation {
            // Another bank's key must not learn what this bank has paid.
            Operation::ReferencedTransfer(_) | Operation::Return(_) => {
                let transfer = &(operation.get_return().map(super::returns::create_payment))
                    .or_else(|| operation.get_referenced_transfer().cloned())
                    .filter(|payment| payment.from.bank == bank)?;
                let payment = PaymentDigests::new(transfer);
                let status = self.get_reference_status(payment).ok()?;
                let ReferenceStatus::Settled(EntryPosition { height, index }) = status else {
                    // Any other rejection would be final, but the first return may have settled.
                    let is_late = self.rules_version >= 4
                        && operation.get_return().is_some_and(|own| self.is_late_return(bank, own));
                    return is_late.then_some(Outcome::Rejected(Rejection::ReturnWindowEnded));
                };
                return Some(Outcome::AlreadySettled { height, index });
            }
            // A terminal must not learn the state of accounts that it may not read.
            Operation::Bank(action)
                if role == Role::Admin && self.is_bank_action_in_effect(bank, action) =>
            {
                // The admin gets a confirmation, which no older request may undo.
                _ = self.write_setting(self.find_setting_write(id, operation), |_| Ok(()));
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
            BankAction::SetAddresses(ref addresses) => {
                self.totals.members[usize::from(bank)].identity.addresses == *addresses
            }
            BankAction::BarAdminPayments => self.get_admin(bank).1.permissions.max_amount == 0,
            BankAction::Enrol(enrolment) => {
                find_permissions(enrolment) == Some(Permissions::UNRESTRICTED)
            }
            BankAction::EnrolRestricted { enrolment, permissions } => {
                find_permissions(enrolment) == Some(permissions)
            }
            BankAction::EnrolPartial { enrolment, update } => find_permissions(enrolment)
                .is_some_and(|current| update.apply_to(current) == current),
            BankAction::RevokeTerminal { terminal } => (self.find_authority(&terminal))
                .is_some_and(|authority| (authority.bank, authority.role) == (bank, Role::Revoked)),
            _ => false,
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
