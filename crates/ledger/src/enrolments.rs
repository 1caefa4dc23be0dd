//! The enrolment of terminals, and the approver that a barred admin key needs for it.

use wulan_types::{
    ApprovedEnrolment, BankId, Digest, Enrolment, Permissions, PublicKey, Rejection,
};

use crate::limits::{increment_count, require_condition};
use crate::operations::MAX_ENROLLED_KEYS;
use crate::state::{Authority, Role, State, Undo};
use crate::used_approvals::MAX_USED_APPROVALS;

impl State {
    pub fn is_admin_barred(&self, bank: BankId) -> bool {
        self.get_admin(bank).1.permissions.max_amount == 0
    }

    pub fn find_approver(&self, bank: BankId) -> Option<PublicKey> {
        self.approvers.find_row(&bank).map(|(_, key)| key)
    }

    pub fn set_approver(&mut self, bank: BankId, approver: PublicKey) -> Result<(), Rejection> {
        let record = self.totals.participants.find_bank(bank);
        let is_second_key = record.is_some_and(|record| record.admin_key != approver)
            && self.find_member_identity(bank).is_none_or(|identity| !identity.has_key(&approver));
        require_condition(is_second_key && !approver.is_weak(), Rejection::InvalidArgument)?;
        self.undo_log.push(Undo::Approver(self.approvers.set_value(bank, approver).into()));
        Ok(())
    }

    /// Enrols a terminal on the admin key's authority alone.
    pub fn apply_enrolment(
        &mut self,
        bank: BankId,
        enrolment: Enrolment,
        permissions: Option<Permissions>,
    ) -> Result<Undo, Rejection> {
        let current = self
            .find_authority(&enrolment.terminal)
            .filter(|old| (old.bank, old.role) == (bank, Role::Terminal));
        // The agent moves money whatever its permissions are.
        let is_agent =
            self.totals.settlement_agent.agent.map(|own| own.key) == Some(enrolment.terminal);
        let revives_agent = self.rules.enforces_second_key && is_agent && current.is_none();
        let current = current
            .map_or(Permissions { max_amount: 0, ..Permissions::UNRESTRICTED }, |old| {
                old.permissions
            });
        let needs_approval = self.is_admin_barred(bank)
            && (revives_agent || permissions.unwrap_or_default().permits_more_payments(current));
        require_condition(!needs_approval, Rejection::InsufficientApprovals)?;
        self.enrol_terminal(bank, enrolment, permissions)
    }

    /// The approval's signature was verified with the request's. It is used up, so that it cannot undo
    /// a later revocation.
    pub fn apply_approved_enrolment(
        &mut self,
        bank: BankId,
        approved: &ApprovedEnrolment,
    ) -> Result<Undo, Rejection> {
        let digest = self.check_approval(bank, approved)?;
        let undo = self.enrol_terminal(bank, approved.enrolment, Some(approved.permissions))?;
        self.consume_approval(approved, digest);
        Ok(undo)
    }

    /// Returns the digest of `approved`, if it can be used for `bank`.
    pub fn check_approval(
        &self,
        bank: BankId,
        approved: &ApprovedEnrolment,
    ) -> Result<Digest, Rejection> {
        let (check, used) = (approved.create_check(&self.cluster_id), &self.totals.used_approvals);
        let is_unused = self.applied_proposals.find_row(&check.digest).is_none()
            && used.approvers.get(&(approved.expires_at, check.digest)).is_none();
        // A replacement may have made the approver's key the admin key.
        let is_second_key = !self.rules.enforces_second_key || self.get_admin(bank).0 != check.key;
        require_condition(
            self.find_approver(bank) == Some(check.key) && is_second_key && is_unused,
            Rejection::InsufficientApprovals,
        )?;
        require_condition(
            self.totals.ledger_time <= approved.expires_at,
            Rejection::ProposalExpired,
        )?;
        let has_capacity = used.count_approvals(&check.key) < MAX_USED_APPROVALS;
        require_condition(has_capacity, Rejection::LimitReached).map(|()| check.digest)
    }

    /// `digest` is the result of [`Self::check_approval`].
    pub fn consume_approval(&mut self, approved: &ApprovedEnrolment, digest: Digest) {
        if self.rules.expires_used_approvals {
            let key = (approved.expires_at, digest);
            self.totals.used_approvals.insert_approval(key, approved.approval.key);
        } else {
            self.record_applied_digest(digest);
        }
    }

    /// Uses up a proposal or an approval for ever.
    pub fn record_applied_digest(&mut self, digest: Digest) {
        self.undo_log.push(Undo::Proposal(self.applied_proposals.set_value(digest, ())));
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
        let is_unchanged =
            self.find_authority(&terminal).is_some_and(|old| old.permissions == permissions);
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
}
