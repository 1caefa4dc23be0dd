//! The outcomes of the operations on encryption keys, for the ledger's property test and the lab's
//! checker. It shares no code with the ledger.

use std::collections::BTreeMap;

use crate::{BankAction, BankId, ConsortiumAction, EncryptionKeys, Genesis, Rejection};

#[derive(Clone, Default)]
pub struct EncryptionModel {
    bank_count: u16,
    pub is_required: bool,
    /// Each bank's keys, and whether no earlier ones are left to revoke.
    keys: BTreeMap<BankId, (EncryptionKeys, bool)>,
}

impl EncryptionModel {
    pub fn new(genesis: &Genesis) -> Self {
        let keys = BankId::enumerate_rows(&genesis.members)
            .filter_map(|(bank, member)| Some((bank, (member.encryption_keys?, true))));
        let is_required = genesis.members.iter().all(|member| member.encryption_keys.is_some());
        Self { bank_count: genesis.members.len() as u16, is_required, keys: keys.collect() }
    }

    pub fn is_in_effect(&self, bank: BankId, action: &BankAction) -> bool {
        matches!((action, self.keys.get(&bank)),
            (BankAction::PublishKeys { keys, revokes_previous }, Some((current, has_revoked)))
                if keys == current && (*has_revoked || !revokes_previous))
    }

    pub fn publish_keys(&mut self, bank: BankId, keys: EncryptionKeys, revokes_previous: bool) {
        let has_revoked = self.keys.get(&bank).is_none_or(|&own| own == (keys, true));
        self.keys.insert(bank, (keys, has_revoked || revokes_previous));
    }

    /// Returns each reason to reject `action`, and whether it applies.
    pub fn list_defects(
        &self,
        action: &ConsortiumAction,
        is_suspended: impl Fn(BankId) -> bool,
    ) -> Vec<(bool, Rejection)> {
        match action {
            ConsortiumAction::RequireEncryption => {
                let lacks_keys = |bank| !self.keys.contains_key(&bank) && !is_suspended(bank);
                vec![(
                    (0..self.bank_count).map(BankId).any(lacks_keys),
                    Rejection::MissingEncryptionKeys,
                )]
            }
            ConsortiumAction::SetSuspended { bank, is_suspended: false } => {
                let lacks_keys = bank.0 < self.bank_count && !self.keys.contains_key(bank);
                vec![(self.is_required && lacks_keys, Rejection::MissingEncryptionKeys)]
            }
            ConsortiumAction::SetRegulator { key: Some(key), .. } => {
                vec![(key.is_weak(), Rejection::InvalidArgument)]
            }
            _ => Vec::new(),
        }
    }
}
