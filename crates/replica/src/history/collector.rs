//! The executor's part of the history: the work for each payment of a block with coded batches.

use std::sync::Arc;

use wulan_types::{Batch, Block, Micros, ReplicaId, Request};

use super::fetch_allowances::FetchAllowances;
use super::party_requests::PartyRequests;
use super::recent::{RecentBlock, RecentBlocks};
use crate::executor::Context;

/// What [`super::History`] keeps of such a block.
pub(crate) struct BlockPayloads {
    pub(super) recent_block: Arc<RecentBlock>,
    pub(super) allowances: FetchAllowances,
}

#[derive(Default)]
pub(crate) struct PayloadCollector {
    party_requests: PartyRequests,
    /// Shares its blocks with the orderer's.
    recent_blocks: RecentBlocks,
}

impl PayloadCollector {
    pub fn get_recent_blocks(&self) -> &RecentBlocks {
        &self.recent_blocks
    }

    /// Keeps a terminal's request until it executes.
    pub fn add_submitted_request(&mut self, request: &Request) {
        self.party_requests.add_submitted_request(request.clone());
    }

    /// Does the same for the requests that `owner` has sent beside its batch at `position`.
    pub fn add_party_copies(
        &mut self,
        context: &Context,
        owner: ReplicaId,
        position: u64,
        requests: Vec<Request>,
    ) {
        // A lane's window holds the whole requests of its pending batches.
        let max_bytes =
            context.config.mempool.cluster_window_bytes / context.get_committee().get_size();
        self.party_requests.add_copies(owner, position, requests, max_bytes);
    }

    /// Returns `None` if none of the executed `batches` is coded.
    pub fn add_block(
        &mut self,
        context: &Context,
        block: &Arc<Block>,
        batches: &[Arc<Batch>],
    ) -> Option<BlockPayloads> {
        batches.iter().find(|batch| batch.is_coded())?;
        let requests =
            context.own_bank.map(|bank| self.party_requests.take_requests(batches, bank));
        let recent_block = self.recent_blocks.add_block(
            context.now,
            block.clone(),
            batches.to_vec(),
            requests.unwrap_or_default(),
        );
        let mut allowances = FetchAllowances::default();
        allowances.add_batches(batches);
        Some(BlockPayloads { recent_block, allowances })
    }

    pub fn expire_payloads(&mut self, now: Micros) {
        self.party_requests.expire_requests(now);
        self.recent_blocks.expire_blocks(now);
    }
}
