//! The latest blocks with coded batches. Nearly every payload is asked for within a second, and
//! the log bypasses the page cache.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::HashMap;
use wulan_types::{
    BankId, Batch, BatchId, Block, Digest, Height, IntervalLimit, Micros, RemittanceSearch,
    Request, SECOND,
};

const RETENTION: Micros = 3 * SECOND;
/// The batches are shared with the mempool, which retains them as long.
const MAX_BLOCK_BYTES: usize = 256 << 20;
/// A generation of submitted requests ends after this time or at this size.
const GENERATION_DURATION: Micros = 2 * SECOND;
const MAX_GENERATION_BYTES: usize = 64 << 20;

pub(crate) struct RecentBlock {
    pub block: Arc<Block>,
    batches: Vec<Arc<Batch>>,
    /// The block's requests that the own bank submitted here.
    pub submitted_requests: Vec<Request>,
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
        submitted_requests: Vec<Request>,
    ) {
        let encodings = batches.iter().map(|batch| batch.get_bytes());
        let encodings = encodings.chain(submitted_requests.iter().map(Request::get_bytes));
        let byte_count = encodings.map(|bytes| bytes.len()).sum();
        self.byte_count += byte_count;
        let block =
            RecentBlock { block, batches, submitted_requests, executed_at: now, byte_count };
        self.blocks.push_back(Arc::new(block));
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
        recent.submitted_requests.iter().for_each(|request| search.add_request(request));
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

/// Requests that arrived from terminals and have not executed. Keeping them spares the payer's
/// replica a fetch of those that it forwards to other lanes.
#[derive(Default)]
pub(crate) struct SubmittedRequests {
    current: HashMap<Digest, Request>,
    previous: HashMap<Digest, Request>,
    current_bytes: usize,
    generation_limit: IntervalLimit,
}

impl SubmittedRequests {
    pub fn add_request(&mut self, request: &Request) {
        self.current_bytes += request.get_bytes().len();
        self.current.insert(request.digest, request.clone());
    }

    pub fn expire_requests(&mut self, now: Micros) {
        if self.current_bytes > MAX_GENERATION_BYTES
            || self.generation_limit.try_pass(now, GENERATION_DURATION)
        {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
            self.current_bytes = 0;
        }
    }

    /// Removes and returns the transfers from `bank` that `block` executed.
    pub fn take_requests(&mut self, block: &Block, bank: BankId) -> Vec<Request> {
        let entries = block.entries.iter();
        let debits = entries.filter(|entry| {
            entry.operation.get_transfer().is_some_and(|(from, ..)| from.bank == bank)
        });
        let mut take_request =
            |digest| self.current.remove(digest).or_else(|| self.previous.remove(digest));
        debits.filter_map(|entry| take_request(&entry.request_digest)).collect()
    }
}
