//! A first-in, first-out cache of batches with a memory limit.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use wulan_types::{Batch, BatchId, Digest, Micros};

use crate::config::compute_form_memory;

pub struct RecentBatches {
    /// Each batch with the time and the generation of its insertion.
    batches: BTreeMap<BatchId, (Arc<Batch>, Micros, u64)>,
    insertions: VecDeque<(Micros, u64, BatchId)>,
    /// Each insertion belongs to a generation. No limit evicts from the latest `pinned_count` ones.
    generation: u64,
    pinned_count: u64,
    memory_bytes: usize,
    max_memory: usize,
}

impl RecentBatches {
    pub fn new(max_memory: usize) -> Self {
        Self {
            batches: BTreeMap::new(),
            insertions: VecDeque::new(),
            generation: 0,
            pinned_count: 0,
            memory_bytes: 0,
            max_memory,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn get_batch(&self, id: &BatchId) -> Option<&Arc<Batch>> {
        self.batches.get(id).map(|(batch, ..)| batch)
    }

    pub fn get_insertion_time(&self, id: &BatchId) -> Option<Micros> {
        self.batches.get(id).map(|&(_, inserted_at, _)| inserted_at)
    }

    /// Returns any batch at the lane and position of `id`.
    pub fn find_at_position(&self, id: &BatchId) -> Option<&Arc<Batch>> {
        let first = BatchId { digest: Digest::default(), ..*id };
        let (found, (batch, ..)) = self.batches.range(first..).next()?;
        (found.lane == id.lane && found.position == id.position).then_some(batch)
    }

    pub fn start_generation(&mut self) {
        self.generation += 1;
    }

    pub fn set_pinned_count(&mut self, generation_count: u64) {
        self.pinned_count = generation_count;
    }

    pub fn is_pinned(&self, id: &BatchId) -> bool {
        (self.batches.get(id))
            .is_some_and(|(.., generation)| self.generation - generation < self.pinned_count)
    }

    pub fn insert_batch(&mut self, now: Micros, batch: Arc<Batch>) {
        let (id, memory_bytes) = (batch.id, compute_form_memory(&batch));
        if let Entry::Vacant(entry) = self.batches.entry(id) {
            entry.insert((batch, now, self.generation));
            self.insertions.push_back((now, self.generation, id));
            self.memory_bytes += memory_bytes;
        }
        while self.memory_bytes > self.max_memory && self.evict_oldest() {}
    }

    /// Evicts the batches that were inserted more than `max_age` ago.
    pub fn evict_expired(&mut self, now: Micros, max_age: Micros) {
        while self.insertions.front().is_some_and(|&(time, ..)| now.saturating_sub(time) > max_age)
            && self.evict_oldest()
        {}
    }

    /// Returns false if the oldest batch is pinned.
    fn evict_oldest(&mut self) -> bool {
        let oldest = self
            .insertions
            .pop_front_if(|(_, generation, _)| self.generation - *generation >= self.pinned_count);
        wulan_types::mark_coverage("uncertified_block_pins_batch", oldest.is_none());
        let evicted = oldest.and_then(|(.., id)| self.batches.remove(&id));
        evicted.map(|(batch, ..)| self.memory_bytes -= compute_form_memory(&batch)).is_some()
    }
}
