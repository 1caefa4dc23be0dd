//! Agrees on the late lanes that one round's cut omits.
//!
//! Each member takes one position: it names the lanes that are late, or it votes and so names none.
//! A lane is omitted if a quorum names it, and kept if so many do not that no quorum can. Both cannot
//! hold, so the votes of correct members do not split, wherever each one's timer has expired.

use std::collections::BTreeMap;

use wulan_types::{ReplicaId, ReplicaSet, get_quorum};

#[derive(Default)]
pub struct OmissionTally {
    /// The members that have taken a position.
    members: ReplicaSet,
    /// How many of them have named each lane.
    name_counts: BTreeMap<ReplicaId, usize>,
}

impl OmissionTally {
    /// Records the first position of `member`.
    pub fn add_position(&mut self, member: ReplicaId, late_lanes: ReplicaSet) {
        if self.members.insert(member) {
            late_lanes
                .list_members()
                .for_each(|lane| *self.name_counts.entry(lane).or_default() += 1);
        }
    }

    pub fn get_omitted_lanes(&self, replica_count: usize) -> ReplicaSet {
        let counts = self.name_counts.iter();
        counts
            .filter(|(_, count)| **count >= get_quorum(replica_count))
            .map(|(&lane, _)| lane)
            .collect()
    }

    /// Returns whether no further position can change the omitted lanes.
    pub fn is_final(&self, replica_count: usize) -> bool {
        let missing_count = replica_count.saturating_sub(self.members.get_count());
        let quorum = get_quorum(replica_count);
        self.name_counts.values().all(|&count| count >= quorum || count + missing_count < quorum)
    }
}
