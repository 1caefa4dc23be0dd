//! Caches the coded requests that debit or credit the own bank, so that its reads stay local.
//!
//! A query decodes what the cache lacks. So the cache skips the blocks that leave memory before
//! their turn, and affects neither health nor pruning.

use wulan_types::{Height, IntervalLimit, MILLISECOND, Micros};

use super::recent::RecentBlocks;
use super::remittance_jobs::RemittanceScan;
use crate::context::Context;
use crate::transfer::MissingPayload;

/// Collects the requests of several blocks in one message to each owner.
const ROUND_INTERVAL: Micros = 200 * MILLISECOND;
const MAX_ROUND_BYTES: usize = 64 << 20;

#[derive(Default)]
pub(super) struct RemittanceCache {
    scanned_height: Height,
    is_scan_running: bool,
    /// Of the requests that are being fetched.
    fetched_bytes: usize,
    round_limit: IntervalLimit,
}

impl RemittanceCache {
    /// Returns the scan of the new certified blocks, if one is due. It waits for no fetch, because
    /// the requests that are here would leave memory meanwhile.
    pub fn start_round(
        &mut self,
        context: &Context,
        recent_blocks: &RecentBlocks,
        certified_height: Height,
        may_fetch: bool,
    ) -> Option<RemittanceScan> {
        if self.is_scan_running || context.environment.is_disk_full {
            return None;
        }
        let blocks = recent_blocks.list_blocks(self.scanned_height + 1..=certified_height);
        if blocks.is_empty() || !self.round_limit.try_pass(context.now, ROUND_INTERVAL) {
            return None;
        }
        (self.scanned_height, self.is_scan_running) = (certified_height, true);
        // A fetch must end while the owners still have the batches in memory.
        let max_bytes = MAX_ROUND_BYTES.min(context.get_background_rate() as usize);
        let max_bytes = if may_fetch { max_bytes.saturating_sub(self.fetched_bytes) } else { 0 };
        Some(RemittanceScan { blocks, max_bytes })
    }

    /// Returns the bytes of `missing`, which count as being fetched until [`Self::finish_fetch`].
    pub fn finish_scan(&mut self, missing: &[MissingPayload]) -> usize {
        let byte_count = missing.iter().map(MissingPayload::estimate_bytes).sum();
        self.is_scan_running = false;
        self.fetched_bytes += byte_count;
        byte_count
    }

    pub fn finish_fetch(&mut self, byte_count: usize) {
        self.fetched_bytes -= byte_count;
    }
}
