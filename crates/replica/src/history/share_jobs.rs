//! Finds the batches whose assigned form is missing, and stores rebuilt ones.

use std::io;

use wulan_storage::history::HistoryStore;
use wulan_types::{Height, ReplicaId};

use crate::transfer::{FetchedPayload, MissingPayload};

pub(crate) struct ShareScan {
    pub(crate) heights: Vec<Height>,
    /// The scan ends after the block at which the full forms reach this size.
    pub(crate) max_bytes: usize,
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
