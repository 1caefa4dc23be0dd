//! The banks and the nodes that the ledger knows.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Addresses, BankId, Genesis, Identity, PublicKey};

/// The number of a member's or an observer's process and disk. It is never reused. Those of the
/// genesis have their banks' numbers.
pub type NodeId = u16;

/// Bounds every [`NodeId`].
pub const MAX_NODE_COUNT: usize = 1_024;
/// Bounds every [`BankId`].
pub const MAX_BANK_COUNT: usize = 128;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BankRecord {
    pub name: String,
    pub admin_key: PublicKey,
    /// The node that is to be the bank's member of the committee.
    pub member_node: Option<NodeId>,
    pub is_suspended: bool,
    /// Whether other banks can only return its payments.
    pub is_closed: bool,
    /// Under the current `admin_key`.
    pub address_change_count: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct NodeRecord {
    /// The bank that runs it. A regulator's has none.
    pub bank: Option<BankId>,
    pub signing_key: PublicKey,
    pub transport_key: PublicKey,
    pub addresses: Addresses,
    /// A removed node has no links. Its record keeps its number and its keys from being reused.
    pub is_removed: bool,
}

#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Participants {
    /// By [`BankId`].
    pub banks: Vec<BankRecord>,
    pub nodes: BTreeMap<NodeId, NodeRecord>,
}

impl BankRecord {
    /// Creates the record of a bank without a replica.
    pub fn new(name: String, admin_key: PublicKey) -> Self {
        Self {
            name,
            admin_key,
            member_node: None,
            is_suspended: false,
            is_closed: false,
            address_change_count: 0,
        }
    }
}

impl NodeRecord {
    /// Creates the record of the member of `bank` that has `identity`.
    pub fn from_identity(bank: BankId, identity: Identity) -> Self {
        let Identity { signing_key, transport_key, addresses, .. } = identity;
        Self { bank: Some(bank), signing_key, transport_key, addresses, is_removed: false }
    }

    pub fn has_key(&self, key: &PublicKey) -> bool {
        [self.signing_key, self.transport_key].contains(key)
    }
}

impl Participants {
    /// Returns whether `replacement` concerns only an admin key, and its bank has the new one.
    pub fn has_replacement(&self, replacement: &crate::KeyReplacement) -> bool {
        let record = self.banks.get(usize::from(replacement.bank));
        replacement.replica.is_none()
            && (record.zip(replacement.admin))
                .is_some_and(|(record, admin)| record.admin_key == admin.admin_key.key)
    }

    pub fn from_genesis(genesis: &Genesis) -> Self {
        let members = BankId::enumerate_rows(&genesis.members);
        let banks = members.map(|(bank, member)| BankRecord {
            member_node: Some(bank.0),
            ..BankRecord::new(member.name.clone(), member.admin_key)
        });
        let nodes = BankId::enumerate_rows(genesis.list_identities())
            .map(|(bank, identity)| (bank.0, NodeRecord::from_identity(bank, identity)));
        Self { banks: banks.collect(), nodes: nodes.collect() }
    }

    pub fn find_bank(&self, bank: BankId) -> Option<&BankRecord> {
        self.banks.get(usize::from(bank))
    }

    /// Returns the bank whose current admin key is `key`.
    pub fn find_admin(&self, key: &PublicKey) -> Option<BankId> {
        let mut banks = BankId::enumerate_rows(&self.banks);
        banks.find_map(|(bank, record)| (record.admin_key == *key).then_some(bank))
    }

    /// Lists the nodes that are not removed.
    pub fn list_nodes(&self) -> impl Iterator<Item = (NodeId, &NodeRecord)> {
        self.nodes.iter().filter(|(_, record)| !record.is_removed).map(|(&id, record)| (id, record))
    }

    /// Returns the keys and addresses of `node`, with the admin key of its bank.
    pub fn find_identity(&self, node: NodeId) -> Option<Identity> {
        let NodeRecord { bank, signing_key, transport_key, addresses, .. } =
            self.nodes.get(&node)?.clone();
        let admin_key = self.find_bank(bank?)?.admin_key;
        Some(Identity { signing_key, transport_key, admin_key, addresses })
    }

    /// Returns whether `key` is a current key of a bank's admin or of a node.
    pub fn has_key(&self, key: &PublicKey) -> bool {
        self.find_admin(key).is_some() || self.nodes.values().any(|node| node.has_key(key))
    }
}
