//! Finds the last slot that a replica voted for under an earlier release.

use borsh::BorshDeserialize;
use wulan_types::{BlockHeader, Epoch, Record, Slot, Vote};

#[derive(Clone, Copy, Default)]
pub(crate) struct LoggedVotes {
    last_slot: (Epoch, Slot),
    /// A replica that has rejoined has lost votes. They precede the epoch of its next one.
    has_lost_votes: bool,
    /// The log repeats this state in each segment and checkpoint, which is no further rejoin.
    has_rejoined: bool,
}

/// Both releases logged each proposal that they voted for, which begins with the leader's [`Vote`].
/// HotStuff-2 logged nothing else. The other protocols put the tag 0 before it. The record does not
/// name its protocol, so both readings count: a wrong one can only raise the result.
fn find_voted_slot(epoch: Epoch, payload: &[u8]) -> Option<Slot> {
    let readings = [Some(payload), payload.strip_prefix(&[0])].into_iter().flatten();
    let votes = readings.filter_map(|mut bytes| Vote::deserialize(&mut bytes).ok());
    votes.filter(|vote| vote.epoch == epoch).map(|vote| vote.slot).max()
}

impl LoggedVotes {
    pub fn track_record(&mut self, record: &Record) {
        match record {
            Record::Consensus { epoch, payload } => {
                if let Some(slot) = find_voted_slot(*epoch, payload) {
                    self.last_slot = self.last_slot.max((*epoch, slot));
                    self.has_lost_votes = false;
                }
            }
            Record::RejoinState { is_rejoining } => {
                self.has_lost_votes |= *is_rejoining || !self.has_rejoined;
                self.has_rejoined = !is_rejoining;
            }
            _ => {}
        }
    }

    /// Returns whether the replica cannot have voted for a successor of the block with `header`.
    pub fn excludes_successor(&self, header: &BlockHeader) -> bool {
        let last_slot = if header.ends_epoch { Slot::MAX } else { header.slot };
        !self.has_lost_votes && self.last_slot <= (header.epoch, last_slot)
    }
}
