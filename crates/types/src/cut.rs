//! Cuts, which the protocols order, and the votes on them.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Digest, Epoch, Micros, ReplicaId, Signable, Slot, View, hash_value};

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
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The leader that first proposed this cut, or [`NO_LEADER`]. Meaningless without tips.
    pub proposer: ReplicaId,
    pub tips: Vec<Tip>,
    /// Ends the epoch if it is ordered after the decision block.
    pub closes_epoch: bool,
    /// The members' median clock at the proposal, which the voters check. Zero without tips, and
    /// before rules version 5.
    #[serde(default)]
    pub timestamp: Micros,
}

/// The bits of the byte after the tips. A cut without a timestamp keeps the encoding, and so the
/// digest, that it had in earlier releases.
const CLOSES_EPOCH_FLAG: u8 = 1;
const TIMESTAMP_FLAG: u8 = 2;

impl BorshSerialize for Cut {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.proposer, &self.tips, self.get_flags()), writer)?;
        if self.timestamp > 0 { BorshSerialize::serialize(&self.timestamp, writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for Cut {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (proposer, tips, flags): (_, _, u8) = BorshDeserialize::deserialize_reader(reader)?;
        let timestamp =
            if flags & TIMESTAMP_FLAG > 0 { u64::deserialize_reader(reader)? } else { 0 };
        let cut = Self { proposer, tips, closes_epoch: flags & CLOSES_EPOCH_FLAG > 0, timestamp };
        if cut.get_flags() != flags {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "invalid flags of a cut"));
        }
        Ok(cut)
    }
}

impl Cut {
    fn get_flags(&self) -> u8 {
        u8::from(self.closes_epoch) * CLOSES_EPOCH_FLAG
            + u8::from(self.timestamp > 0) * TIMESTAMP_FLAG
    }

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
    /// Each is valid, and synced here or at f + 1 correct replicas, so the replica may vote.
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn cut_has_one_encoding_and_keeps_the_released_one_without_a_timestamp() {
        let tips = vec![Tip::default(); 4];
        let old_cut = Cut { proposer: 2, tips: tips.clone(), closes_epoch: true, timestamp: 0 };
        assert_eq!(encode(&old_cut), encode(&(2_u16, &tips, true)));
        for cut in [Cut { timestamp: 7, ..old_cut.clone() }, old_cut] {
            assert_eq!(decode::<Cut>(&encode(&cut)).unwrap(), cut);
        }
        assert!(decode::<Cut>(&encode(&(2_u16, &tips, TIMESTAMP_FLAG, 0_u64))).is_err());
        assert!(decode::<Cut>(&encode(&(2_u16, &tips, 4_u8))).is_err());
    }
}
