//! The members' keys and addresses. A rejected operation changes nothing.

use std::collections::BTreeSet;

use wulan_types::{
    Addresses, BankId, BankRecord, Identity, KeyReplacement, KeyRole, Micros, NewKey, NodeId,
    PublicKey, Rejection, parse_address,
};

use crate::limits::{increment_count, require_condition};
use crate::state::{Authority, Role, State, Undo};

/// The most address changes of one admin key. Every client keeps all of them.
pub const MAX_ADDRESS_CHANGES: u32 = 32;

impl State {
    pub fn set_addresses(&mut self, bank: BankId, addresses: &Addresses) -> Result<(), Rejection> {
        let Addresses { peer_address, client_address } = addresses;
        (parse_address(peer_address).and(parse_address(client_address)))
            .ok_or(Rejection::InvalidArgument)?;
        let node = self.find_member_node(bank).ok_or(Rejection::InvalidArgument)?;
        if self.get_node_mut(node)?.addresses != *addresses {
            increment_count(
                &mut self.get_bank_mut(bank)?.address_change_count,
                MAX_ADDRESS_CHANGES,
            )?;
            self.get_node_mut(node)?.addresses = addresses.clone();
        }
        Ok(())
    }

    /// Returns the node of `bank` in the committee.
    fn find_member_node(&self, bank: BankId) -> Option<NodeId> {
        self.committee.find_replica(bank).map(|member| self.committee.get_node(member))
    }

    /// Returns the latest keys and addresses of that node.
    pub fn find_member_identity(&self, bank: BankId) -> Option<Identity> {
        self.totals.participants.find_identity(self.find_member_node(bank)?)
    }

    /// Returns the current admin key of `bank`, and its rights.
    pub fn get_admin(&self, bank: BankId) -> (PublicKey, Authority) {
        let key = self.totals.participants.banks[usize::from(bank)].admin_key;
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
        let admin_key = self.get_bank_mut(bank)?.admin_key;
        let identity = self.find_member_identity(bank);
        replacement.list_keys().next().ok_or(Rejection::InvalidArgument)?;
        let mut new_keys = BTreeSet::new();
        for (role, NewKey { old_key, key, .. }) in replacement.list_keys() {
            let current_key = match role {
                KeyRole::Admin => Some(admin_key),
                role => identity.as_ref().map(|identity| identity.get_key(role)),
            };
            let is_valid = current_key == Some(old_key) && !key.is_weak();
            require_condition(is_valid, Rejection::InvalidArgument)?;
            let is_unused = !self.is_known_key(&key) && new_keys.insert(key);
            require_condition(is_unused, Rejection::AlreadyExists)?;
        }
        if let Some((keys, node)) = replacement.replica.zip(self.find_member_node(bank)) {
            let fault_bound = self.committee.get_fault_bound();
            let keeps_quorum = self.count_inactive_replicas(bank) < fault_bound;
            require_condition(keeps_quorum, Rejection::TooManyKeyChanges)?;
            let record = self.get_node_mut(node)?;
            (record.signing_key, record.transport_key) =
                (keys.signing_key.key, keys.transport_key.key);
        }
        let (_, admin_authority) = self.get_admin(bank);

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
            let record = self.get_bank_mut(bank)?;
            record.admin_key = admin.admin_key.key;
            // The old key may have used up these limits.
            record.address_change_count = 0;
            let totals = &mut self.totals.banks[usize::from(bank)];
            (totals.enrolled_key_count, totals.opened_account_count) = (0, 0);
        }
        Ok(())
    }

    /// Counts the members besides `bank` whose replicas have yet to start with their new keys.
    /// A quorum excludes one that never starts by suspending it.
    fn count_inactive_replicas(&self, bank: BankId) -> usize {
        let others = BankId::enumerate_rows(&self.totals.participants.banks)
            .filter(|&(other, _)| other != bank);
        let is_inactive = |(other, record): &(BankId, &BankRecord)| {
            self.find_member_identity(*other).is_some_and(|Identity { signing_key, .. }| {
                // A block that retires more than f keys at once may never be certified.
                let is_adopted = self.committee.keys.contains(&signing_key);
                !(record.is_suspended && is_adopted || self.active_keys.contains(&signing_key))
            })
        };
        others.filter(is_inactive).count()
    }

    /// Returns whether `key` is or was any member's or terminal's.
    pub fn is_known_key(&self, key: &PublicKey) -> bool {
        self.find_authority(key).is_some() || self.totals.participants.has_key(key)
    }

    pub fn set_authority(&mut self, key: PublicKey, authority: Authority) {
        self.undo_log.push(Undo::Key(self.keys.set_value(key, authority)));
    }

    pub fn record_enrolment_time(&mut self, terminal: PublicKey) {
        let change = self.enrolment_times.set_value(terminal, self.totals.ledger_time.max(1));
        self.undo_log.push(Undo::EnrolmentTime(change));
    }

    fn revoke_terminals(&mut self, bank: BankId, enrolled_from: Micros) {
        for row in 0..self.keys.get_row_count() {
            let (key, authority) = self.keys.get_row(row);
            if (authority.bank, authority.role) == (bank, Role::Terminal) {
                // The terminals of the genesis have no record.
                let (_, enrolled_at) = self.enrolment_times.find_row(&key).unwrap_or_default();
                if enrolled_at >= enrolled_from {
                    self.set_authority(key, Authority { role: Role::Revoked, ..authority });
                }
            }
        }
    }
}
