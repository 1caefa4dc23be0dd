//! The nodes that a replica has links to, and how its members' indexes map to them.

use std::collections::BTreeMap;

use wulan_types::{
    KeyGeneration, KeyHistory, NodeId, Participants, PublicKey, Recipients, ReplicaId,
};

/// The number of changes before a committee, truncated. The driver sends it with every message.
pub type CommitteeTag = u16;

/// How to reach and to authenticate one node.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RosterEntry {
    pub bank: Option<wulan_types::BankId>,
    pub transport_key: PublicKey,
    pub key_generation: KeyGeneration,
    pub peer_address: String,
}

/// Links are between nodes, whereas protocols name the members of one committee by index.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Roster {
    pub own_node: NodeId,
    pub committee_tag: CommitteeTag,
    /// By [`ReplicaId`].
    pub member_nodes: Vec<NodeId>,
    pub entries: BTreeMap<NodeId, RosterEntry>,
}

impl Roster {
    /// Lists the members of `history`, and the other nodes of `participants`.
    pub fn new(
        own_node: NodeId,
        history: &KeyHistory,
        participants: Option<&Participants>,
    ) -> Self {
        let committee = history.get_committee();
        let observers = participants.into_iter().flat_map(Participants::list_nodes);
        let observers = observers.map(|(node, record)| {
            let peer_address = record.addresses.peer_address.clone();
            (
                node,
                RosterEntry {
                    bank: record.bank,
                    transport_key: record.transport_key,
                    key_generation: committee.get_node_generation(node),
                    peer_address,
                },
            )
        });
        let members = committee.get_ids().zip(history.list_identities()).map(|(id, identity)| {
            let entry = RosterEntry {
                bank: Some(committee.get_bank(id)),
                transport_key: identity.transport_key,
                key_generation: committee.get_key_generation(id),
                peer_address: identity.addresses.peer_address.clone(),
            };
            (committee.get_node(id), entry)
        });
        Self {
            own_node,
            committee_tag: history.get_change_count() as CommitteeTag,
            member_nodes: committee.get_ids().map(|id| committee.get_node(id)).collect(),
            entries: observers.chain(members).collect(),
        }
    }

    pub fn find_member(&self, node: NodeId) -> Option<ReplicaId> {
        self.member_nodes.iter().position(|&member| member == node).map(|index| index as ReplicaId)
    }

    /// Returns the number of the bank of `node`, which selects its shards.
    pub fn get_shard_holder(&self, node: NodeId) -> u16 {
        self.entries
            .get(&node)
            .and_then(|entry| entry.bank)
            .map_or(wulan_types::NO_REPLICA, |bank| bank.0)
    }

    /// Lists the other nodes outside the committee.
    pub fn list_observers(&self) -> impl Iterator<Item = NodeId> {
        let nodes = self.entries.keys().copied();
        nodes.filter(|&node| node != self.own_node && self.find_member(node).is_none())
    }

    /// Lists the nodes that a message to `recipients` goes to.
    pub fn list_nodes(&self, recipients: &Recipients) -> Vec<NodeId> {
        let find_node = |&id: &ReplicaId| self.member_nodes.get(usize::from(id)).copied();
        let mut nodes = match recipients {
            Recipients::AllPeers => self.member_nodes.clone(),
            Recipients::One(id) => Vec::from_iter(find_node(id)),
            Recipients::Many(ids) => ids.iter().filter_map(find_node).collect(),
            Recipients::Nodes(nodes) => nodes.clone(),
        };
        nodes.retain(|&node| node != self.own_node);
        nodes
    }
}
