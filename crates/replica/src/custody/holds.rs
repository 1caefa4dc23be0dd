//! Copies an absent bank's requests into the blocks that spare disk space keeps for it. Peers with
//! less space prune their shares, and the remaining ones would not yield its remittances. A bank
//! counts as absent while its replica is down, has a full disk or lacks history.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;
use wulan_types::{Height, ReplicaId};

#[derive(Default)]
struct Hold {
    first_height: Height,
    /// The heights at which the copies of the peer's requests are queued or stored.
    queued_heights: RangeInclusiveSet<Height>,
}

/// The stored hold of each peer.
#[derive(Default)]
pub(super) struct Holds(BTreeMap<ReplicaId, Hold>);

impl Holds {
    pub fn set_heights(&mut self, held_heights: Vec<(ReplicaId, Height)>, oldest_height: Height) {
        for (id, height) in held_heights {
            self.0.entry(id).or_default().first_height = height.max(oldest_height);
        }
    }

    pub fn list_heights(&self) -> Vec<(ReplicaId, Height)> {
        self.0.iter().map(|(&id, hold)| (id, hold.first_height)).collect()
    }

    /// Returns the held heights of absent peers below `end_height`, once for each peer.
    pub fn take_unqueued_heights(
        &mut self,
        end_height: Height,
        is_absent: impl Fn(ReplicaId) -> bool,
    ) -> Vec<RangeInclusive<Height>> {
        let mut runs = Vec::new();
        for (&id, hold) in &mut self.0 {
            let first = hold.first_height;
            if first < end_height && is_absent(id) {
                runs.extend(hold.queued_heights.gaps(&(first..=end_height - 1)));
                hold.queued_heights.insert(first..=end_height - 1);
            }
        }
        runs
    }

    /// Makes `heights` due again, because a scan has skipped them while their blocks were absent.
    pub fn reset_heights(&mut self, heights: &RangeInclusive<Height>) {
        self.0.values_mut().for_each(|hold| hold.queued_heights.remove(heights.clone()));
    }

    /// Includes live peers, since others may notice an outage before this replica's next claim.
    pub fn find_first_unqueued_height(&self) -> Option<Height> {
        let find_height = |hold: &Hold| {
            let run = hold.queued_heights.get(&hold.first_height);
            run.map_or(hold.first_height, |run| run.end() + 1)
        };
        self.0.values().map(find_height).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heights_of_an_absent_peer_are_queued_once_and_again_after_a_fill() {
        let mut holds = Holds::default();
        holds.set_heights(vec![(1, 0), (2, 80)], 10);
        assert_eq!(holds.take_unqueued_heights(50, |_| false), []);
        assert_eq!(holds.find_first_unqueued_height(), Some(10));
        assert_eq!(holds.take_unqueued_heights(50, |_| true), [10..=49]);
        assert_eq!(holds.find_first_unqueued_height(), Some(50));
        holds.reset_heights(&(20..=29));
        assert_eq!(holds.take_unqueued_heights(90, |id| id == 1), [20..=29, 50..=89]);
        assert_eq!(holds.find_first_unqueued_height(), Some(80));
    }
}
