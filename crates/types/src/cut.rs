//! Cuts, which the protocols order, and the votes on them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Digest, Epoch, ReplicaId, Signable, Slot, View, hash_value};

/// The end of a lane's chain. The default value is the empty lane.
#[derive(
    Default,
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Tip {
    pub position: u64,
    pub digest: Digest,
}

/// The bits of a lane position that count batches. The bits above count incarnations.
pub const SEQUENCE_BITS: u32 = 40;

/// Returns how often the lane had restarted, after a rejoin or a closure, when it had `position`.
pub fn get_incarnation(position: u64) -> u64 {
    position >> SEQUENCE_BITS
}

/// Stands for the leader of a view without one, and for the proposer of a cut derived in it.
pub const NO_LEADER: ReplicaId = ReplicaId::MAX;

/// One tip for each lane. The default value, without tips, fills a slot that a view change emptied.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Cut {
    /// The leader that first proposed this cut, or [`NO_LEADER`]. Meaningless without tips.
    pub proposer: ReplicaId,
    pub tips: Vec<Tip>,
    /// Ends the epoch if it is ordered after the decision block.
    pub closes_epoch: bool,
}

impl Cut {
    /// Returns the member that proposed this cut, if one did.
    pub fn get_proposer(&self) -> Option<ReplicaId> {
        (!self.tips.is_empty() && self.proposer != NO_LEADER).then_some(self.proposer)
    }

    /// Returns the digest that votes name. It does not depend on the view.
    pub fn compute_digest(&self) -> Digest {
        hash_value("cut", self)
    }
}

/// What a replica knows of the batches that a cut advances, from least to most.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Availability {
    Unknown,
    /// A correct replica has found them valid, so they are at most one fetch away.
    WeaklyCertified,
    /// They are valid and synced here, so the replica may vote.
    Stored,
}

/// The step of a protocol that a vote belongs to.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum VoteKind {
    Proposal,
    Prepare,
    Commit,
}

/// A statement of which a correct replica signs one for each epoch, kind, view and slot.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Vote {
    pub epoch: Epoch,
    pub configuration_digest: Digest,
    pub kind: VoteKind,
    pub view: View,
    pub slot: Slot,
    pub digest: Digest,
}

impl Signable for Vote {
    const DOMAIN: &'static str = "vote";
}
