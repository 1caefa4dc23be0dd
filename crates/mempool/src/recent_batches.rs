//! A first-in, first-out cache of batches with a memory limit.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use wulan_types::{Batch, BatchId, Digest, Micros};

use crate::config::compute_batch_weight;

pub struct RecentBatches {
    batches: BTreeMap<BatchId, Arc<Batch>>,
    insertions: VecDeque<(Micros, BatchId)>,
    weight: usize,
    max_weight: usize,
}

impl RecentBatches {
    pub fn new(max_weight: usize) -> Self {
        Self { batches: BTreeMap::new(), insertions: VecDeque::new(), weight: 0, max_weight }
    }

    pub fn get_weight(&self) -> usize {
        self.weight
    }

    pub fn get_batch(&self, id: &BatchId) -> Option<&Arc<Batch>> {
        self.batches.get(id)
    }

    /// Returns any batch at the lane and position of `id`.
    pub fn find_at_position(&self, id: &BatchId) -> Option<&Arc<Batch>> {
        let first = BatchId { digest: Digest::default(), ..*id };
        let (found, batch) = self.batches.range(first..).next()?;
        (found.lane == id.lane && found.position == id.position).then_some(batch)
    }

    pub fn insert_batch(&mut self, now: Micros, batch: Arc<Batch>) {
        let (id, weight) = (batch.id, compute_batch_weight(&batch));
        if self.batches.insert(id, batch).is_none() {
            self.insertions.push_back((now, id));
            self.weight += weight;
        }
        while self.weight > self.max_weight {
            self.evict_oldest();
        }
    }

    /// Evicts the batches that were inserted more than `max_age` ago.
    pub fn evict_expired(&mut self, now: Micros, max_age: Micros) {
        while self.insertions.front().is_some_and(|&(time, _)| now.saturating_sub(time) > max_age) {
            self.evict_oldest();
        }
    }

    fn evict_oldest(&mut self) {
        if let Some(batch) =
            self.insertions.pop_front().and_then(|(_, id)| self.batches.remove(&id))
        {
            self.weight -= compute_batch_weight(&batch);
        }
    }
}
