//! The active lanes that this replica leaves out of its cuts, because they were late.

use wulan_types::{ReplicaSet, Slot};

/// An omission lasts to the end of a group of this many rounds. All replicas then wait for the lane
/// again in the same round, whenever each has seen it recover, so a recovery splits no votes.
const GROUP_ROUND_COUNT: Slot = 16;

/// Returns the last round of the group that contains `round`.
pub fn get_group_end(round: Slot) -> Slot {
    round.next_multiple_of(GROUP_ROUND_COUNT)
}

#[derive(Clone, Copy)]
struct Omission {
    /// The lane's first omitted round in this epoch.
    first_round: Slot,
    last_round: Slot,
}

pub struct Omissions {
    lanes: Vec<Option<Omission>>,
}

impl Omissions {
    pub fn new(replica_count: usize) -> Self {
        Self { lanes: vec![None; replica_count] }
    }

    /// Omits `lanes` from `round` on. Returns those that have been late for a whole group, which a
    /// single pause of a host does not explain.
    pub fn omit_lanes(&mut self, round: Slot, lanes: ReplicaSet) -> ReplicaSet {
        let mut failed_lanes = ReplicaSet::default();
        for (lane, omission) in (0..).zip(&mut self.lanes).filter(|&(lane, _)| lanes.contains(lane))
        {
            let first_round = omission.map_or(round, |omission| omission.first_round);
            *omission = Some(Omission { first_round, last_round: get_group_end(round) });
            if round >= first_round + GROUP_ROUND_COUNT {
                failed_lanes.insert(lane);
            }
        }
        failed_lanes
    }

    pub fn get_omitted_lanes(&self, round: Slot) -> ReplicaSet {
        let is_omitted = |omission: &Option<Omission>| {
            omission.is_some_and(|omission| round <= omission.last_round)
        };
        (0..)
            .zip(&self.lanes)
            .filter(|(_, omission)| is_omitted(omission))
            .map(|(lane, _)| lane)
            .collect()
    }

    /// Returns the lanes that have been omitted in this epoch, and so may be again.
    pub fn get_unreliable_lanes(&self) -> ReplicaSet {
        self.get_omitted_lanes(0)
    }
}
