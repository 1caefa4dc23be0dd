//! Finds a request in the lanes' pending batches. The index is built only when a retry asks.

use std::sync::Arc;

use foldhash::HashMap;
use wulan_mempool::compute_fingerprint;
use wulan_types::{Batch, ReplicaId, Request, Tip};

/// Stale entries are removed once they may outnumber the others by this much.
const STALE_ENTRY_SLACK: usize = 4096;

#[derive(Default)]
pub(crate) struct RequestIndex {
    unindexed_batches: Vec<Arc<Batch>>,
    /// The lane and the position of each request, by its fingerprint.
    locations: HashMap<u64, (ReplicaId, u64)>,
    /// The size of `locations` after the latest removal of stale entries.
    retained_count: usize,
    executed_tips: Vec<Tip>,
}

fn is_pending(executed_tips: &[Tip], (lane, position): (ReplicaId, u64)) -> bool {
    executed_tips.get(usize::from(lane)).is_none_or(|tip| position > tip.position)
}

impl RequestIndex {
    pub fn add_batch(&mut self, batch: Arc<Batch>) {
        self.unindexed_batches.push(batch);
    }

    pub fn set_executed_tips(&mut self, tips: Vec<Tip>) {
        self.unindexed_batches
            .retain(|batch| is_pending(&tips, (batch.id.lane, batch.id.position)));
        self.executed_tips = tips;
    }

    /// Returns whether a pending batch holds `request`. A false result is no proof of absence.
    pub fn contains_request(&mut self, request: &Request) -> bool {
        let tips = &self.executed_tips;
        if self.locations.len() > 2 * self.retained_count + STALE_ENTRY_SLACK {
            self.locations.retain(|_, location| is_pending(tips, *location));
            self.retained_count = self.locations.len();
        }
        for batch in self.unindexed_batches.drain(..) {
            let fingerprints = batch.requests.iter().map(compute_fingerprint);
            self.locations
                .extend(fingerprints.map(|key| (key, (batch.id.lane, batch.id.position))));
        }
        let location = self.locations.get(&compute_fingerprint(request));
        location.is_some_and(|&location| is_pending(tips, location))
    }
}
