//! The members' keys, addresses and suspensions, independently of the product's ledger.

use std::collections::HashSet;

use wulan_types::{
    Addresses, BankId, Genesis, Identity, KeyReplacement, PublicKey, Rejection, parse_address,
};

const MAX_ADDRESS_CHANGES: u32 = 32;

pub(super) struct MemberModel {
    /// Each member, with the address changes of its admin key.
    members: Vec<(Identity, u32)>,
    pub suspended_banks: HashSet<BankId>,
    /// The banks that have ever replaced their replica keys.
    replaced_replicas: HashSet<BankId>,
}

impl MemberModel {
    pub fn new(genesis: &Genesis) -> Self {
        let members = genesis.list_identities().into_iter().map(|identity| (identity, 0));
        Self {
            members: members.collect(),
            suspended_banks: HashSet::new(),
            replaced_replicas: HashSet::new(),
        }
    }

    /// A bank without a replica has only an admin key.
    pub fn add_bank(&mut self, admin_key: PublicKey) {
        let addresses = Addresses { peer_address: String::new(), client_address: String::new() };
        let identity =
            Identity { signing_key: admin_key, transport_key: admin_key, admin_key, addresses };
        self.members.push((identity, 0));
    }

    pub fn admit_node(&mut self, bank: BankId, identity: &Identity) {
        self.members[usize::from(bank)].0 = identity.clone();
    }

    /// Returns the reasons to reject `bank` as the number of a new bank.
    pub fn list_number_defects(&self, bank: BankId) -> [(bool, Rejection); 2] {
        let is_too_high = usize::from(bank) > self.members.len();
        [(self.has_bank(bank), Rejection::AlreadyExists), (is_too_high, Rejection::InvalidArgument)]
    }

    pub fn has_bank(&self, bank: BankId) -> bool {
        usize::from(bank) < self.members.len()
    }

    pub fn has_addresses(&self, bank: BankId, addresses: &Addresses) -> bool {
        self.members[usize::from(bank)].0.addresses == *addresses
    }

    pub fn list_address_defects(&self, bank: BankId, new: &Addresses) -> Vec<(bool, Rejection)> {
        let (identity, change_count) = &self.members[usize::from(bank)];
        let texts = [&new.peer_address, &new.client_address];
        vec![
            (texts.iter().any(|text| parse_address(text).is_none()), Rejection::InvalidArgument),
            (
                identity.addresses != *new && *change_count == MAX_ADDRESS_CHANGES,
                Rejection::LimitReached,
            ),
        ]
    }

    pub fn set_addresses(&mut self, bank: BankId, new: &Addresses) {
        let (identity, change_count) = &mut self.members[usize::from(bank)];
        *change_count += u32::from(std::mem::replace(&mut identity.addresses, new.clone()) != *new);
    }

    /// `is_registered` tells whether a key is a terminal's or is retired.
    pub fn list_replacement_defects(
        &self,
        replacement: &KeyReplacement,
        is_registered: impl Fn(&PublicKey) -> bool,
    ) -> Vec<(bool, Rejection)> {
        let member = self.members.get(usize::from(replacement.bank));
        let mut defects = vec![(replacement.list_keys().count() == 0, Rejection::InvalidArgument)];
        let mut new_keys = HashSet::new();
        for (role, new) in replacement.list_keys() {
            let is_stale = member.is_none_or(|(identity, _)| identity.get_key(role) != new.old_key);
            let is_used = is_registered(&new.key)
                || self.members.iter().any(|(identity, _)| identity.has_key(&new.key))
                || !new_keys.insert(new.key);
            defects.push((is_stale || new.key.is_weak(), Rejection::InvalidArgument));
            defects.push((is_used, Rejection::AlreadyExists));
        }
        defects
    }

    /// Entries do not show when a replica starts with its new keys, so any of them may be inactive.
    /// The simulator sees the batches, and checks this outcome exactly.
    pub fn may_lose_quorum(&self, replacement: &KeyReplacement, member_count: usize) -> bool {
        let others = self.replaced_replicas.iter().filter(|&&bank| bank != replacement.bank);
        replacement.replica.is_some() && others.count() >= (member_count - 1) / 3
    }

    pub fn replace_keys(&mut self, replacement: &KeyReplacement) {
        self.replaced_replicas.extend(replacement.replica.map(|_| replacement.bank));
        let (identity, change_count) = &mut self.members[usize::from(replacement.bank)];
        replacement.list_keys().for_each(|(role, new)| identity.set_key(role, new.key));
        if replacement.admin.is_some() {
            *change_count = 0;
        }
    }
}
