//! Agrees on the late lanes that one round's cut omits.
//!
//! Each member takes one position: it names the lanes that are late, or it votes and so names none.
//! A lane is omitted if a quorum names it, and kept if so many do not that no quorum can. Both cannot
//! hold, so the votes of correct members do not split, wherever each one's timer has expired.

use wulan_types::{ReplicaId, ReplicaSet, Tally, Threshold};

use crate::context::Context;

#[derive(Default)]
pub struct OmissionTally {
    /// The lanes that each member has named.
    positions: Tally<ReplicaSet>,
    /// Their union.
    named_lanes: ReplicaSet,
}

impl OmissionTally {
    /// Records the first position of `member`.
    pub fn add_position(&mut self, context: &Context, member: ReplicaId, late_lanes: ReplicaSet) {
        if self.positions.get_statement(&context.generations, member).is_none() {
            context.set_statement(&mut self.positions, member, late_lanes);
            self.named_lanes = self.named_lanes.unite(late_lanes);
        }
    }

    /// Returns how many more members must name `lane` for its omission.
    fn count_missing(&self, context: &Context, lane: ReplicaId) -> usize {
        (self.positions.select_members(&context.generations, |lanes| lanes.contains(lane)))
            .count_missing(&context.generations, Threshold::LaneOmission)
    }

    pub fn get_omitted_lanes(&self, context: &Context) -> ReplicaSet {
        self.named_lanes
            .list_members()
            .filter(|&lane| self.count_missing(context, lane) == 0)
            .collect()
    }

    /// Returns whether no further position can change the omitted lanes.
    pub fn is_final(&self, context: &Context) -> bool {
        let position_count = self.positions.get_members(&context.generations).get_count();
        let remaining_count = context.get_committee().get_size() - position_count;
        (self.named_lanes.list_members())
            .all(|lane| !(1..=remaining_count).contains(&self.count_missing(context, lane)))
    }
}
