//! Finds the blocks for which the consortium had pinned full replication. A faulty owner can ignore
//! the pin, so every member then fetches the requests that it has not received whole.

use std::collections::BTreeMap;

use rangemap::RangeInclusiveSet;
use wulan_types::{BlockHeader, Epoch, Height, Replication, Store};

use super::jobs::estimate_read_bytes;

/// Beyond this count, the results that no height waits for are dropped.
const MAX_CACHED_EPOCHS: usize = 256;

/// Whether an epoch was decided under the pin, or the absent block that ended the search.
type SearchResult = Result<bool, Height>;

/// The searches for the epochs' decisions. One can exceed a scan's read limit, so each scan continues
/// those of the earlier scans on a clone.
#[derive(Clone, Default)]
pub(crate) struct PinnedEpochs {
    results: BTreeMap<Epoch, SearchResult>,
    /// The scanned heights of each epoch whose result was an absent block.
    undecided_heights: BTreeMap<Epoch, RangeInclusiveSet<Height>>,
}

impl PinnedEpochs {
    /// Returns whether the epoch of `header` was decided under the pin, or `None` if an absent block
    /// hides that. Adds to `read_bytes`.
    pub(super) fn contains_block(
        &mut self,
        store: &dyn Store,
        header: &BlockHeader,
        read_bytes: &mut usize,
    ) -> Option<bool> {
        let &BlockHeader { epoch, height, .. } = header;
        let result = self.results.entry(epoch).or_insert(Err(height));
        *result = result.or_else(|absent_height| {
            search_decision(store, epoch, absent_height.min(height - 1), read_bytes)
        });
        if result.is_err() {
            self.undecided_heights.entry(epoch).or_default().insert(height..=height);
        }
        result.ok()
    }

    /// Continues the searches that heights wait for. Adds to `read_bytes`.
    pub(super) fn resume_searches(&mut self, store: &dyn Store, read_bytes: &mut usize) {
        for &epoch in self.undecided_heights.keys() {
            self.results.entry(epoch).and_modify(|result| {
                *result = result.or_else(|height| search_decision(store, epoch, height, read_bytes))
            });
        }
    }

    /// Merges a scan's clone. Returns the heights that were scanned before their pin was found.
    pub(super) fn merge_searches(&mut self, scanned: Self) -> RangeInclusiveSet<Height> {
        for (epoch, result) in scanned.results {
            // Scans run concurrently. `Ok` sorts first, and then the search that went furthest.
            let known_result = self.results.entry(epoch).or_insert(result);
            *known_result = result.min(*known_result);
        }
        for (epoch, heights) in scanned.undecided_heights {
            self.undecided_heights.entry(epoch).or_default().extend(heights);
        }
        let pinned_heights = (self.undecided_heights)
            .extract_if(.., |epoch, _| self.results[epoch].is_ok())
            .filter(|(epoch, _)| self.results[epoch] == Ok(true))
            .flat_map(|(_, heights)| heights)
            .collect();
        if self.results.len() > MAX_CACHED_EPOCHS + self.undecided_heights.len() {
            self.results.retain(|epoch, _| self.undecided_heights.contains_key(epoch));
        }
        pinned_heights
    }

    /// Returns a height to scan if a search can resume, and ends those whose decision is pruned.
    pub(super) fn find_resuming_height(
        &mut self,
        absent_heights: &RangeInclusiveSet<Height>,
        oldest_height: Height,
    ) -> Option<Height> {
        let get_absent_height = |epoch: &Epoch| self.results[epoch].err();
        self.undecided_heights.retain(|epoch, _| get_absent_height(epoch) >= Some(oldest_height));
        let (_, heights) = self.undecided_heights.iter().find(|(epoch, _)| {
            get_absent_height(epoch).is_some_and(|height| !absent_heights.contains(&height))
        })?;
        heights.first().map(|run| *run.start())
    }
}

/// Reads the blocks from `last_height` down to the one that decided `epoch`.
fn search_decision(
    store: &dyn Store,
    epoch: Epoch,
    last_height: Height,
    read_bytes: &mut usize,
) -> SearchResult {
    for height in (1..=last_height).rev() {
        let (block, _) = store.read_block(height).ok_or(height)?;
        *read_bytes += estimate_read_bytes(&block);
        if block.header.epoch < epoch && block.header.decision_digest.is_some() {
            let mode = block.decision.get_record().map(|record| record.input.pinned_replication);
            return Ok(mode == Some(Some(Replication::Full)));
        }
    }
    Ok(false)
}
