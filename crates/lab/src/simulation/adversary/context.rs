//! What the parts of the adversary read and output.

use rand_chacha::ChaCha8Rng;
use wulan_replica::PeerMessage;
use wulan_types::testing::TestCluster;
use wulan_types::{Micros, ReplicaId, Request};

use crate::simulation::choices::ReplicaSet;
use crate::simulation::invariants::Invariants;

/// A message that the adversary has created.
pub(in crate::simulation) struct Injection {
    pub from: ReplicaId,
    /// `None` for all peers.
    pub to: Option<ReplicaId>,
    pub message: PeerMessage,
    pub delay: Micros,
}

/// What the adversary knows at one time, and what it outputs. Members have the indexes of `keys`.
pub(in crate::simulation) struct Context<'a> {
    pub now: Micros,
    pub keys: &'a TestCluster,
    /// The chain and the epochs' configurations.
    pub invariants: &'a Invariants,
    pub rng: &'a mut ChaCha8Rng,
    pub controlled: ReplicaSet,
    pub injections: Vec<Injection>,
    /// Requests, each with the replica that receives it.
    pub submissions: Vec<(ReplicaId, Request)>,
    pub proposal_count: usize,
}

impl Context<'_> {
    pub fn controls_member(&self, member: ReplicaId) -> bool {
        self.controlled >> member & 1 == 1
    }

    pub fn list_controlled(&self) -> Vec<ReplicaId> {
        self.keys.committee.get_ids().filter(|&member| self.controls_member(member)).collect()
    }

    pub fn list_controlled_banks(&self) -> Vec<ReplicaId> {
        self.list_controlled().into_iter().map(|id| self.keys.committee.get_bank(id).0).collect()
    }

    pub fn broadcast_message(&mut self, from: ReplicaId, message: PeerMessage, delay: Micros) {
        self.injections.push(Injection { from, to: None, message, delay });
    }
}
