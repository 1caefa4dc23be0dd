//! Finds the cuts that the stable-leader protocols have chosen, whether or not any replica knows.
//!
//! A cut is chosen once the votes of the correct replicas, with any that the faulty ones could add,
//! would commit it. This exposes an unsafe view change without a schedule in which somebody commits.

use std::collections::BTreeMap;

use wulan_types::{
    BlockHeader, Digest, Epoch, ProtocolKind, ReplicaId, Slot, View, Vote, VoteKind, get_quorum,
};

use super::invariants::require;
use super::world::Verdict;

#[derive(Default)]
struct SlotVotes {
    /// One bit for each voter, by view, whether the vote is a commit vote, and digest.
    voters: BTreeMap<(View, bool, Digest), u128>,
    choice: Option<Digest>,
}

#[derive(Default)]
pub(super) struct Choices {
    /// One bit for each replica that has lied or lost its disk.
    faulty_replicas: u128,
    slots: BTreeMap<(Epoch, Slot), SlotVotes>,
}

impl Choices {
    pub fn mark_faulty(&mut self, replica: ReplicaId) {
        self.faulty_replicas |= 1 << replica;
    }

    /// Counts a vote that a correct replica has sent.
    pub fn add_vote(
        &mut self,
        signer: ReplicaId,
        vote: &Vote,
        protocol: ProtocolKind,
        replica_count: usize,
    ) -> Verdict {
        let is_commit = vote.kind == VoteKind::Commit;
        let threshold = match protocol {
            ProtocolKind::HotStuff2 => return Ok(()),
            _ if is_commit => get_quorum(replica_count),
            ProtocolKind::Zyzzyva | ProtocolKind::Sbft => replica_count,
            _ => return Ok(()),
        };
        let slot = self.slots.entry((vote.epoch, vote.slot)).or_default();
        let voters = slot.voters.entry((vote.view, is_commit, vote.digest)).or_default();
        *voters |= 1 << signer;
        if (*voters | self.faulty_replicas).count_ones() as usize >= threshold {
            let choice = *slot.choice.get_or_insert(vote.digest);
            require!(
                choice == vote.digest,
                "completed a choice with {vote:?}, but {choice:?} was chosen"
            );
        }
        Ok(())
    }

    /// Checks that the first execution of a slot has the chosen cut.
    pub fn check_header(&mut self, header: &BlockHeader) -> Verdict {
        while self.slots.first_key_value().is_some_and(|(key, _)| key.0 + 2 < header.epoch) {
            self.slots.pop_first();
        }
        if header.protocol != ProtocolKind::HotStuff2 {
            // A replica counts its own vote before it sends it, so it may execute ahead of the choice.
            let slot = self.slots.entry((header.epoch, header.slot)).or_default();
            let choice = *slot.choice.get_or_insert(header.cut_digest);
            require!(choice == header.cut_digest, "executed {header:?}, but {choice:?} was chosen");
        }
        Ok(())
    }
}
