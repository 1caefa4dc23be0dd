//! Finds the pending batches that are sure to spread, so that a retry of their requests only has to wait.

use std::sync::Arc;

use wulan_types::{Batch, CompactRequest, ReplicaId};

use crate::lane::{Lane, get_tip_range};

/// Returns 64 bits of the digest. A false match costs one retry, so that is enough.
pub fn compute_fingerprint(request: &CompactRequest) -> u64 {
    request.digest.0.first_chunk().copied().map_or(0, u64::from_le_bytes)
}

/// The highest position of each lane that was listed.
pub struct SpreadingCursor(Vec<u64>);

impl SpreadingCursor {
    pub fn new(lane_count: usize) -> Self {
        Self(vec![0; lane_count])
    }

    /// Returns those with requests that no earlier call has returned.
    pub fn take_batches(&mut self, lanes: &[Lane], own_id: ReplicaId) -> Vec<Arc<Batch>> {
        let mut batches = Vec::new();
        for (lane, listed_position) in lanes.iter().zip(&mut self.0) {
            let new_batches =
                lane.batches.range(get_tip_range(listed_position.saturating_add(1), u64::MAX));
            // A lying owner could show a batch to this replica alone, to make it swallow retries.
            let spreading = new_batches.take_while(|(_, pending)| {
                pending.is_acked && (pending.is_retrievable() || lane.owner == own_id)
            });
            for (tip, pending) in spreading {
                batches.extend((!pending.batch.requests.is_empty()).then(|| pending.batch.clone()));
                *listed_position = tip.position;
            }
        }
        batches
    }
}
