//! The latest blocks with coded batches. Nearly every payload is asked for within a second, and
//! the log bypasses the page cache.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use wulan_types::{Batch, BatchId, Block, Height, Micros, RemittanceSearch, SECOND};

use super::party_requests::PartyRequest;

const RETENTION: Micros = 3 * SECOND;
/// The batches are shared with the mempool, which retains them as long.
const MAX_BLOCK_BYTES: usize = 256 << 20;

pub(crate) struct RecentBlock {
    pub block: Arc<Block>,
    batches: Vec<Arc<Batch>>,
    /// The own bank's debits and credits in shard forms, as far as they are here.
    pub party_requests: Vec<PartyRequest>,
    executed_at: Micros,
    byte_count: usize,
}

impl RecentBlock {
    pub fn list_shard_forms(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.batches.iter().filter(|batch| !batch.is_compact() && !batch.is_full())
    }
}

/// Jobs get a clone.
#[derive(Clone, Default)]
pub(crate) struct RecentBlocks {
    blocks: VecDeque<Arc<RecentBlock>>,
    byte_count: usize,
}

impl RecentBlocks {
    pub fn add_block(
        &mut self,
        now: Micros,
        block: Arc<Block>,
        batches: Vec<Arc<Batch>>,
        party_requests: Vec<PartyRequest>,
    ) -> Arc<RecentBlock> {
        let encodings = batches.iter().map(|batch| batch.get_bytes());
        let encodings = encodings.chain(party_requests.iter().map(|own| own.request.get_bytes()));
        let byte_count = encodings.map(|bytes| bytes.len()).sum();
        let block =
            Arc::new(RecentBlock { block, batches, party_requests, executed_at: now, byte_count });
        self.add_shared_block(now, block.clone());
        block
    }

    pub fn add_shared_block(&mut self, now: Micros, block: Arc<RecentBlock>) {
        self.byte_count += block.byte_count;
        self.blocks.push_back(block);
        self.expire_blocks(now);
    }

    pub fn expire_blocks(&mut self, now: Micros) {
        while let Some(oldest) = self.blocks.pop_front_if(|oldest| {
            self.byte_count > MAX_BLOCK_BYTES || now >= oldest.executed_at + RETENTION
        }) {
            self.byte_count -= oldest.byte_count;
        }
    }

    pub fn list_blocks(&self, heights: RangeInclusive<Height>) -> Vec<Arc<RecentBlock>> {
        let blocks =
            self.blocks.iter().filter(|recent| heights.contains(&recent.block.header.height));
        blocks.cloned().collect()
    }

    /// Returns a view of `heights` for a job.
    pub fn select_heights(&self, heights: RangeInclusive<Height>) -> Self {
        Self { blocks: self.list_blocks(heights).into(), ..Self::default() }
    }

    /// Passes the requests of block `height` to `search`. Returns false if the block is not here.
    pub fn find_remittances(&self, height: Height, search: &mut RemittanceSearch) -> bool {
        let Some(recent) = self.find_block(height) else { return false };
        recent.party_requests.iter().for_each(|own| search.add_request(&own.request));
        let mut batches = Vec::from_iter(&recent.batches);
        batches.sort_by_key(|batch| batch.is_full());
        while let Some(batch) = batches.pop().filter(|_| !search.is_complete()) {
            search.add_batch(batch);
        }
        true
    }

    fn find_block(&self, height: Height) -> Option<&RecentBlock> {
        let index = self.blocks.binary_search_by_key(&height, |recent| recent.block.header.height);
        Some(&self.blocks[index.ok()?])
    }

    /// Finds a full or shard form.
    pub fn find_share(&self, height: Height, id: &BatchId) -> Option<Arc<Batch>> {
        let batches = &self.find_block(height)?.batches;
        batches.iter().find(|batch| batch.id == *id && !batch.is_compact()).cloned()
    }
}
