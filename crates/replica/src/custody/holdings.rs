//! What each member claims to store, to retain and to need. Claims are not replicated state.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Height, ReplicaSet};

use crate::context::Context;

/// Further gaps count as stored.
pub(crate) const MAX_CLAIMED_GAPS: usize = 64;

/// The sender's history. It is sent about once a second.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    /// It has pruned the blocks below this height.
    pub oldest_height: Height,
    /// Below this height it has done so without waiting for the other members.
    pub unannounced_height: Height,
    /// Its retention would prune the blocks below this height.
    pub released_height: Height,
    /// The lowest retained height of which it still fetches the block or a payload.
    pub needed_height: Height,
    /// The lowest retained height that it may yet fetch, or that its archive lacks.
    pub held_height: Height,
    /// Below this height it needs no share to copy the requests of absent banks.
    pub held_copy_height: Height,
    /// Up to these heights it needs no other member's share of the partial batches that it retains,
    /// and of the coded ones.
    pub copied_heights: [Height; 2],
    /// The blocks from `oldest_height` on that it lacks.
    pub gaps: Vec<RangeInclusive<Height>>,
    /// The peers from which it could receive no batch, since their probes are lost.
    pub unprobed_peers: ReplicaSet,
}

impl Holdings {
    /// Returns the height below which the sender needs no other member's share.
    pub(super) fn get_independent_height(&self, mode: usize) -> Height {
        self.released_height.max(self.copied_heights[mode].saturating_add(1))
    }

    /// Returns the lowest height of which the sender stores the block.
    pub(super) fn find_first_stored_height(&self) -> Height {
        let gap = self.gaps.first().filter(|gap| gap.contains(&self.oldest_height));
        gap.map_or(self.oldest_height, |gap| gap.end().saturating_add(1))
    }

    /// Returns whether block `height` is stored, and the lowest height down to which that is the same.
    pub(crate) fn find_run(&self, height: Height) -> (bool, Height) {
        if height < self.oldest_height {
            return (false, 0);
        }
        if let Some(gap) = self.gaps.iter().find(|gap| gap.contains(&height)) {
            return (false, *gap.start());
        }
        let lower_ends = self.gaps.iter().map(|gap| *gap.end()).filter(|&end| end < height);
        (true, lower_ends.fold(self.oldest_height, |first, end| first.max(end + 1)))
    }
}

/// Returns those of `peers` that may store block `height`, and the lowest height down to which the
/// same ones may. A peer that has not been heard may store any block.
pub(crate) fn find_sources(
    context: &Context,
    peers: ReplicaSet,
    height: Height,
) -> (ReplicaSet, Height) {
    let (mut sources, mut first_height) = (ReplicaSet::default(), 1);
    for id in peers.list_members() {
        let holdings = context.peers.get_peer(id).holdings.as_ref();
        let (is_stored, first) = holdings.map_or((true, 0), |holdings| holdings.find_run(height));
        if is_stored {
            sources.insert(id);
        }
        first_height = first_height.max(first);
    }
    (sources, first_height)
}
