//! Caches the coded requests that debit or credit the own bank, so that its reads stay local.
//!
//! A query decodes what the cache lacks. So the cache skips the blocks that leave memory before
//! their turn, and affects neither health nor pruning.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;
use wulan_storage::history::HistoryStore;
use wulan_types::{BankId, Height, IntervalLimit, MILLISECOND, Micros};

use super::recent::{RecentBlock, RecentBlocks};
use crate::context::Context;
use crate::transfer::{FetchedPayload, MissingPayload};

/// Collects the requests of several blocks in one message to each owner.
const ROUND_INTERVAL: Micros = 200 * MILLISECOND;
const MAX_ROUND_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(super) struct RemittanceCache {
    scanned_height: Height,
    is_round_running: bool,
    round_limit: IntervalLimit,
}

impl RemittanceCache {
    /// Returns the scan of the new certified blocks, if one is due.
    pub fn start_round(
        &mut self,
        context: &Context,
        recent_blocks: &RecentBlocks,
        certified_height: Height,
    ) -> Option<RemittanceScan> {
        if self.is_round_running || context.environment.is_disk_full {
            return None;
        }
        let blocks = recent_blocks.list_blocks(self.scanned_height + 1..=certified_height);
        if blocks.is_empty() || !self.round_limit.try_pass(context.now, ROUND_INTERVAL) {
            return None;
        }
        (self.scanned_height, self.is_round_running) = (certified_height, true);
        // The round must end while the owners still have the batches in memory.
        let max_bytes = MAX_ROUND_BYTES.min(context.get_background_rate() as usize);
        Some(RemittanceScan { blocks, max_bytes })
    }

    pub fn finish_round(&mut self) {
        self.is_round_running = false;
    }
}

pub(crate) struct RemittanceScan {
    blocks: Vec<Arc<RecentBlock>>,
    max_bytes: usize,
}

impl RemittanceScan {
    /// Caches the requests that were submitted here, and returns the other ones of `bank`.
    pub(super) fn scan_blocks(self, store: &dyn HistoryStore, bank: BankId) -> Vec<MissingPayload> {
        let (mut missing, mut missing_bytes) = (Vec::new(), 0);
        for recent in &self.blocks {
            let height = recent.block.header.height;
            let entries = recent.block.entries.iter().filter(|entry| entry.has_party(bank));
            let own_digests: HashSet<_> = entries.map(|entry| entry.request_digest).collect();
            let mut digests: HashSet<_> = (recent.list_shard_forms())
                .flat_map(|batch| batch.requests.iter().map(|request| request.digest))
                .filter(|digest| own_digests.contains(digest))
                .collect();
            let submitted = recent.submitted_requests.iter();
            let requests: Vec<_> =
                submitted.filter(|request| digests.remove(&request.digest)).cloned().collect();
            store.cache_requests(height, &requests);
            for batch in recent.list_shard_forms() {
                if missing_bytes < self.max_bytes
                    && let Some(payload) =
                        MissingPayload::for_requests(height, batch, |digest| digests.remove(digest))
                {
                    missing_bytes += payload.estimate_bytes();
                    missing.push(payload);
                }
            }
        }
        missing
    }
}

/// Decodes and caches `fetched`, whose signatures equal those of the own shard forms.
pub(super) fn cache_payloads(store: &dyn HistoryStore, fetched: &[FetchedPayload]) {
    let mut blocks = BTreeMap::<_, Vec<_>>::new();
    for payload in fetched {
        blocks
            .entry(payload.height)
            .or_default()
            .extend(payload.decode_requests().into_iter().flatten());
    }
    blocks.into_iter().for_each(|(height, requests)| store.cache_requests(height, &requests));
}
