//! The members' keys, addresses and suspensions. A rejected operation changes nothing.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    Addresses, BankId, Genesis, Identity, KeyReplacement, KeyRole, Micros, NewKey, PublicKey,
    Rejection, get_fault_bound, parse_address,
};

use crate::rules::ledger::operations::{increment_count, require_condition};
use crate::rules::ledger::state::{Authority, Role, State, Undo};

/// The most address changes of one admin key. Every client keeps all of them.
pub const MAX_ADDRESS_CHANGES: u32 = 32;

/// What the ledger holds of one member.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MemberRecord {
    pub identity: Identity,
    pub is_suspended: bool,
    address_change_count: u32,
}

impl MemberRecord {
    /// Lists the members before block 1.
    pub fn list_initial(genesis: &Genesis) -> Arc<[Self]> {
        let create_record =
            |identity| Self { identity, is_suspended: false, address_change_count: 0 };
        genesis.list_identities().into_iter().map(create_record).collect()
    }
}

impl State {
    pub fn get_member_mut(&mut self, bank: BankId) -> Result<&mut MemberRecord, Rejection> {
        let members = Arc::make_mut(&mut self.totals.members);
        members.get_mut(usize::from(bank)).ok_or(Rejection::InvalidArgument)
    }

    #[inline]
    pub fn require_active_bank(&self, bank: BankId) -> Result<(), Rejection> {
        let member = self.totals.members.get(usize::from(bank));
        require_condition(
            member.is_none_or(|member| !member.is_suspended),
            Rejection::BankSuspended,
        )
    }

    pub fn set_addresses(&mut self, bank: BankId, addresses: &Addresses) -> Result<(), Rejection> {
        let Addresses { peer_address, client_address } = addresses;
        (parse_address(peer_address).and(parse_address(client_address)))
            .ok_or(Rejection::InvalidArgument)?;
        let member = self.get_member_mut(bank)?;
        if member.identity.addresses != *addresses {
            increment_count(&mut member.address_change_count, MAX_ADDRESS_CHANGES)?;
            member.identity.addresses = addresses.clone();
        }
        Ok(())
    }

    /// Returns the current admin key of `bank`, and its rights.
    pub fn get_admin(&self, bank: BankId) -> (PublicKey, Authority) {
        let key = self.totals.members[usize::from(bank)].identity.admin_key;
        (key, self.find_authority(&key).unwrap_or_default())
    }

    pub fn bar_admin_payments(&mut self, bank: BankId) -> Undo {
        let (key, mut authority) = self.get_admin(bank);
        authority.permissions.max_amount = 0;
        Undo::Key(self.keys.set_value(key, authority))
    }

    /// The proofs of possession were verified with the request's signature.
    pub fn replace_keys(&mut self, replacement: &KeyReplacement) -> Result<(), Rejection> {
        let bank = replacement.bank;
        let mut identity = self.get_member_mut(bank)?.identity.clone();
        replacement.list_keys().next().ok_or(Rejection::InvalidArgument)?;
        for (role, NewKey { old_key, key, .. }) in replacement.list_keys() {
            let is_valid = identity.get_key(role) == old_key && !key.is_weak();
            require_condition(is_valid, Rejection::InvalidArgument)?;
            let is_unused = !self.is_known_key(&key) && !identity.has_key(&key);
            require_condition(is_unused, Rejection::AlreadyExists)?;
            identity.set_key(role, key);
        }
        if self.rules_version >= 3 && replacement.replica.is_some() {
            let fault_bound = get_fault_bound(self.totals.members.len());
            let keeps_quorum = self.count_inactive_replicas(bank) < fault_bound;
            require_condition(keeps_quorum, Rejection::TooManyKeyChanges)?;
        }
        let (_, admin_authority) = self.get_admin(bank);
        self.get_member_mut(bank)?.identity = identity;
        for (role, NewKey { old_key, key, .. }) in replacement.list_keys() {
            // A thief may have enrolled a replica's key as a terminal of any bank.
            let owner = self.find_authority(&old_key).map_or(bank, |authority| authority.bank);
            self.set_authority(old_key, Authority::new(owner, Role::Revoked));
            if role == KeyRole::Admin {
                self.set_authority(key, admin_authority);
            }
        }
        if let Some(admin) = replacement.admin {
            self.revoke_terminals(bank, admin.revoke_terminals_from);
            // The old key may have used up these limits.
            self.get_member_mut(bank)?.address_change_count = 0;
            let totals = &mut self.totals.banks[usize::from(bank)];
            (totals.enrolled_key_count, totals.opened_account_count) = (0, 0);
        }
        Ok(())
    }

    /// Counts the members besides `bank` whose replicas have yet to start with their new keys.
    /// From rules version 4 on, a quorum excludes one that never starts by suspending it.
    fn count_inactive_replicas(&self, bank: BankId) -> usize {
        let others = (0..).zip(self.totals.members.iter()).filter(|&(id, _)| bank != BankId(id));
        others
            .filter(|(_, member)| {
                // A block that retires more than f keys at once may never be certified.
                let is_adopted = self.committee.keys.contains(&member.identity.signing_key);
                !(self.rules_version >= 4 && member.is_suspended && is_adopted)
            })
            .filter(|(_, member)| !self.active_keys.contains(&member.identity.signing_key))
            .count()
    }

    /// Returns whether `key` is or was any member's or terminal's.
    fn is_known_key(&self, key: &PublicKey) -> bool {
        self.find_authority(key).is_some()
            || self.totals.members.iter().any(|member| member.identity.has_key(key))
    }

    fn set_authority(&mut self, key: PublicKey, authority: Authority) {
        self.undo_log.push(Undo::Key(self.keys.set_value(key, authority)));
    }

    pub fn record_enrolment_time(&mut self, terminal: PublicKey) {
        let change = self.enrolment_times.set_value(terminal, self.totals.ledger_time.max(1));
        self.undo_log.push(Undo::EnrolmentTime(change));
    }

    fn revoke_terminals(&mut self, bank: BankId, enrolled_from: Micros) {
        // Rules version 1 recorded no time, so any of its enrolments may follow a theft.
        let unrecorded_time = if self.rules_version >= 3 { Micros::MAX - 1 } else { 1 };
        for row in 0..self.keys.get_row_count() {
            let (key, authority) = self.keys.get_row(row);
            if (authority.bank, authority.role) == (bank, Role::Terminal) {
                let recorded_time = self.enrolment_times.find_row(&key).map(|(_, time)| time);
                let default_time = if row < self.genesis_key_count { 0 } else { unrecorded_time };
                if recorded_time.unwrap_or(default_time) >= enrolled_from {
                    self.set_authority(key, Authority { role: Role::Revoked, ..authority });
                }
            }
        }
    }
}
