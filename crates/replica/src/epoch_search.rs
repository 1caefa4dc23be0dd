//! Finds how far the peers that this process has never heard had come, for the fault margin.

use wulan_storage::history::HistoryReader;
use wulan_types::{Epoch, Height, IntervalLimit, Micros, ReplicaId, SECOND};

use crate::chain::ChainState;
use crate::context::Context;

const SEARCH_INTERVAL: Micros = 5 * SECOND;

pub(crate) struct EpochSearch {
    certified_height: Height,
    /// Each with the time of its last batch.
    unheard_peers: Vec<(ReplicaId, Micros)>,
}

impl EpochSearch {
    /// Returns a search if `limit` allows it, and an unheard peer may have missed a member's repair.
    pub fn create_if_due(
        context: &Context,
        state: &ChainState,
        certified_height: Height,
        limit: &mut IntervalLimit,
    ) -> Option<Self> {
        limit.try_pass(context.now, SEARCH_INTERVAL).then_some(())?;
        let repair_epoch = state.members.iter().map(|member| member.first_voting_epoch).max();
        let peers = context.keyring.get_peers().filter(|&id| {
            let peer = context.peers.get_peer(id);
            peer.highest_epoch.is_none() && Some(peer.last_batch_epoch) < repair_epoch
        });
        let unheard_peers: Vec<_> = peers.map(|id| (id, state.clocks.get_timestamp(id))).collect();
        (!unheard_peers.is_empty()).then_some(Self { certified_height, unheard_peers })
    }

    /// Returns an epoch that each peer had reached by its last batch.
    pub fn find_epochs(&self, store: &dyn HistoryReader) -> Vec<(ReplicaId, Epoch)> {
        self.unheard_peers.iter().map(|&(id, time)| (id, self.find_epoch(store, time))).collect()
    }

    /// Returns the epoch of the last block up to ledger `time`, or an earlier one if blocks are absent.
    fn find_epoch(&self, store: &dyn HistoryReader, time: Micros) -> Epoch {
        let (mut heights, mut epoch) = (1..self.certified_height + 1, 0);
        while !heights.is_empty() {
            let middle = heights.start.midpoint(heights.end);
            match store.read_block(middle).ok().map(|(_, certificate)| certificate.header) {
                Some(header) if header.ledger_time > time => heights.end = middle,
                header => {
                    (heights.start, epoch) =
                        (middle + 1, header.map_or(epoch, |header| header.epoch))
                }
            }
        }
        epoch
    }
}
