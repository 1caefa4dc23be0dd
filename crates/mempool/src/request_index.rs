//! Finds a request in the pending batches. The index is built only when a retry asks.

use foldhash::HashMap;
use wulan_types::{CompactRequest, ReplicaId, Request};

use crate::lane::{Lane, get_tip_range};

/// Stale entries are removed once they outnumber the pending requests by this much.
const STALE_ENTRY_SLACK: usize = 4096;

/// Returns 64 bits of the digest. A false match costs one retry, so that is enough.
pub fn compute_fingerprint(request: &CompactRequest) -> u64 {
    request.digest.0.first_chunk().copied().map_or(0, u64::from_le_bytes)
}

pub struct RequestIndex {
    locations: HashMap<u64, (ReplicaId, u64)>,
    indexed_positions: Vec<u64>,
}

impl RequestIndex {
    pub fn new(lane_count: usize) -> Self {
        Self { locations: HashMap::default(), indexed_positions: vec![0; lane_count] }
    }

    /// Returns whether an acked pending batch that is sure to spread holds `request`.
    pub fn contains_request(
        &mut self,
        lanes: &[Lane],
        own_id: ReplicaId,
        request: &Request,
    ) -> bool {
        let is_pending = |&(lane, position): &(ReplicaId, u64)| {
            position > lanes[usize::from(lane)].executed.position
        };
        let pending_count: usize = lanes.iter().map(|lane| lane.pending_request_count).sum();
        if self.locations.len() > 2 * pending_count + STALE_ENTRY_SLACK {
            self.locations.retain(|_, location| is_pending(location));
        }
        for (lane, indexed_position) in lanes.iter().zip(&mut self.indexed_positions) {
            let new_batches =
                lane.batches.range(get_tip_range(indexed_position.saturating_add(1), u64::MAX));
            // A lying owner could show a batch to this replica alone, to make it swallow retries.
            let spreading = new_batches.take_while(|(_, pending)| {
                pending.is_acked && (pending.is_retrievable() || lane.owner == own_id)
            });
            for (tip, pending) in spreading {
                let fingerprints = pending.batch.requests.iter().map(compute_fingerprint);
                self.locations.extend(fingerprints.map(|key| (key, (lane.owner, tip.position))));
                *indexed_position = tip.position;
            }
        }
        self.locations.get(&compute_fingerprint(request)).is_some_and(is_pending)
    }
}
