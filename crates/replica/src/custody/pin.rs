//! Finds the blocks for which the consortium had pinned full replication. A faulty owner can ignore
//! the pin, so every member then fetches the requests that it has not received whole.

use std::collections::BTreeMap;

use wulan_types::{BlockHeader, Epoch, Height, Replication, Store};

use super::jobs::estimate_read_bytes;

/// Caches whether each epoch's decision has the pin.
#[derive(Default)]
pub(super) struct PinnedEpochs(BTreeMap<Epoch, Result<bool, Height>>);

impl PinnedEpochs {
    /// Returns whether the epoch of `header` was decided under the pin, or the height of the absent
    /// block that ended the search. Adds to `read_bytes`.
    pub fn contains_block(
        &mut self,
        store: &dyn Store,
        header: &BlockHeader,
        read_bytes: &mut usize,
    ) -> Result<bool, Height> {
        *self.0.entry(header.epoch).or_insert_with(|| {
            for height in (1..header.height).rev() {
                let (block, _) = store.read_block(height).ok_or(height)?;
                *read_bytes += estimate_read_bytes(&block);
                if block.header.epoch < header.epoch && block.header.decision_digest.is_some() {
                    let mode =
                        block.decision.get_record().map(|record| record.input.pinned_replication);
                    return Ok(mode == Some(Some(Replication::Full)));
                }
            }
            Ok(false)
        })
    }
}
