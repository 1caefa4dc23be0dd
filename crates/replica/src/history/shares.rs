//! Rebuilds the member's assigned form of each batch in the blocks that it stores, latest first.

use std::io;

use rangemap::RangeInclusiveSet;
use wulan_storage::history::HistoryStore;
use wulan_types::{Height, Micros, ReplicaId, SECOND};

use crate::context::Context;
use crate::transfer::{FetchedPayload, MissingPayload};

/// The pause before the heights that no peer could supply are tried again.
const PASS_INTERVAL: Micros = SECOND;
const MAX_ROUND_BLOCKS: usize = 512;
const MAX_ROUND_BYTES: usize = 64 << 20;
const MIN_ROUND_BYTES: usize = 1 << 20;

/// A *round* reads some blocks, fetches what they lack, and stores them again. A *pass* gives
/// every incomplete block one round.
#[derive(Default)]
pub(super) struct ShareRepair {
    /// What this pass has tried.
    tried_heights: RangeInclusiveSet<Height>,
    is_round_running: bool,
    pass_at: Micros,
}

impl ShareRepair {
    pub fn start_round(
        &mut self,
        context: &Context,
        gaps: &RangeInclusiveSet<Height>,
    ) -> Option<ShareScan> {
        if self.is_round_running {
            return None;
        }
        // New gaps appear only at the top, and must not keep a pass from ending.
        let is_pass_complete =
            gaps.first().is_none_or(|gap| self.tried_heights.contains(gap.start()));
        if !is_pass_complete {
            self.pass_at = context.now + PASS_INTERVAL;
        } else if context.now >= self.pass_at {
            self.tried_heights.clear();
            self.pass_at = context.now + PASS_INTERVAL;
        }
        let runs = gaps
            .iter()
            .rev()
            .flat_map(|gap| Vec::from_iter(self.tried_heights.gaps(gap)).into_iter().rev());
        let heights: Vec<_> = runs.flat_map(Iterator::rev).take(MAX_ROUND_BLOCKS).collect();
        self.is_round_running = !heights.is_empty();
        let max_bytes =
            (context.get_background_rate() as usize).clamp(MIN_ROUND_BYTES, MAX_ROUND_BYTES);
        self.is_round_running.then_some(ShareScan { heights, max_bytes })
    }

    pub fn add_tried_heights(&mut self, heights: &[Height]) {
        self.tried_heights.extend(heights.iter().map(|&height| height..=height));
    }

    pub fn finish_round(&mut self) {
        self.is_round_running = false;
    }
}

pub(crate) struct ShareScan {
    heights: Vec<Height>,
    /// The scan ends after the block at which the full forms reach this size.
    max_bytes: usize,
}

impl ShareScan {
    /// Returns the heights that it has read, and the forms of `own_id` that they lack.
    pub(super) fn scan_blocks(
        mut self,
        store: &dyn HistoryStore,
        own_id: ReplicaId,
    ) -> (Vec<Height>, Vec<MissingPayload>) {
        let (mut missing, mut byte_count) = (Vec::new(), 0);
        self.heights.retain(|&height| {
            if byte_count >= self.max_bytes {
                return false;
            }
            // The store adds a block that it cannot read to its gaps.
            for batch in store.read_stored_block(height).iter().flat_map(|stored| &stored.batches) {
                byte_count += batch.get_full_length();
                if !batch.contains_share(own_id) {
                    missing.push(MissingPayload::for_batch(height, batch));
                }
            }
            true
        });
        (self.heights, missing)
    }
}

/// Adds the forms that `fetched` yields to their stored blocks.
pub(super) fn store_shares(
    store: &dyn HistoryStore,
    own_id: ReplicaId,
    mut fetched: Vec<FetchedPayload>,
) -> io::Result<()> {
    fetched.sort_by_key(|payload| payload.height);
    let complete_block = |payloads: &[FetchedPayload]| {
        let mut stored = store.read_stored_block(payloads[0].height).ok()?;
        for share in payloads.iter().filter_map(|payload| payload.decode_share(own_id)) {
            let index = stored.batches.iter().position(|batch| batch.id == share.id)?;
            stored.batches[index] = share;
        }
        Some(stored)
    };
    let blocks: Vec<_> = fetched
        .chunk_by(|left, right| left.height == right.height)
        .filter_map(complete_block)
        .collect();
    if !blocks.is_empty() {
        store.store_blocks(blocks)?;
    }
    Ok(())
}
