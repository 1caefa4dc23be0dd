//! Finds the batches whose assigned form is missing, and stores rebuilt ones.

use std::io;

use wulan_storage::history::{HistoryStore, StoredBlock};
use wulan_types::{Height, ReplicaId};

use crate::transfer::{FetchedPayload, MissingPayload};

/// Copying this much takes less time than the syncs of another fragment.
const MAX_GAP_BYTES: usize = 1 << 20;
/// The most that one round copies in all.
const MAX_COPIED_BYTES: usize = 32 << 20;
/// A block's header, cut and certificate.
const BLOCK_OVERHEAD_BYTES: usize = 2_048;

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
        store.store_blocks(join_runs(blocks, |height| store.read_stored_block(height).ok()))?;
    }
    Ok(())
}

/// Adds the blocks of each short gap among the ascending `blocks`. The store writes and syncs a
/// fragment for each run, and under a light load most blocks lack no share.
fn join_runs(
    mut blocks: Vec<StoredBlock>,
    read_block: impl Fn(Height) -> Option<StoredBlock>,
) -> Vec<StoredBlock> {
    let heights = Vec::from_iter(blocks.iter().map(StoredBlock::get_height));
    let mut copied_bytes = 0;
    for gap in heights.windows(2).map(|pair| pair[0] + 1..pair[1]) {
        let max_bytes = MAX_GAP_BYTES.min(MAX_COPIED_BYTES - copied_bytes);
        if gap.end - gap.start > (max_bytes / BLOCK_OVERHEAD_BYTES) as Height {
            continue;
        }
        let mut byte_count = 0;
        let read_within_limit = |height| {
            let stored = read_block(height)?;
            let batch_bytes = stored.batches.iter().map(|batch| batch.get_bytes().len());
            byte_count += BLOCK_OVERHEAD_BYTES
                + stored.block.estimate_entry_bytes()
                + batch_bytes.sum::<usize>();
            (byte_count <= max_bytes).then_some(stored)
        };
        if let Some(gap_blocks) = gap.map(read_within_limit).collect::<Option<Vec<_>>>() {
            blocks.extend(gap_blocks);
            copied_bytes += byte_count;
        }
    }
    blocks
}

#[cfg(test)]
mod tests {
    use rangemap::RangeInclusiveSet;
    use wulan_types::BlockCertificate;
    use wulan_types::testing::create_bare_block;

    use super::*;

    fn create_stored_block(height: Height) -> StoredBlock {
        let block = create_bare_block(height, Vec::new());
        let certificate = BlockCertificate { header: block.header.clone(), signatures: Vec::new() };
        StoredBlock { block: block.into(), certificate, batches: Vec::new(), requests: Vec::new() }
    }

    #[test]
    fn repaired_blocks_share_a_fragment_unless_their_gap_is_long_or_unreadable() {
        let blocks = [10, 11, 30, 50, 70, 1_000, 1_002].map(create_stored_block);
        let read_block = |height| (height != 40).then(|| create_stored_block(height));
        let heights = Vec::from_iter(
            join_runs(blocks.into(), read_block).iter().map(StoredBlock::get_height),
        );
        let runs = RangeInclusiveSet::from_iter(heights.iter().map(|&height| height..=height));
        assert_eq!(Vec::from_iter(runs), [10..=30, 50..=70, 1_000..=1_002]);
        assert_eq!(heights.len(), 45);
    }
}
