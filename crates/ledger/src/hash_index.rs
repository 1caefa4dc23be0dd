//! A hash index whose lookups and insertions touch one cache line, which callers can prefetch.
//!
//! `hashbrown` touches two, and exposes the address of neither. See `journal/execution-cost.md`.

use prefetch_index::prefetch_index;

const MIN_SLOT_COUNT: usize = 8;

/// With the hash's bits, growth does not read the rows.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Slot {
    /// Zero in an empty slot.
    bits: u32,
    row: u32,
}

/// A table with linear probing, at most three quarters full.
#[derive(Default)]
struct Shard {
    slots: Box<[Slot]>,
    row_count: usize,
}

impl Shard {
    /// Ascends with `bits`, so growth writes sequentially.
    fn get_first_index(&self, bits: u32) -> usize {
        ((u64::from(bits) * self.slots.len() as u64) >> u32::BITS) as usize
    }

    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.slots.len() { 0 } else { index + 1 }
    }

    /// Iterates over the occupied slots from the first index of `bits` to the next empty one.
    #[inline]
    fn probe_slots(&self, bits: u32) -> impl Iterator<Item = (usize, Slot)> {
        let mut index = self.get_first_index(bits);
        std::iter::from_fn(move || {
            let found = (index, *self.slots.get(index).filter(|slot| slot.bits != 0)?);
            index = self.get_next_index(index);
            Some(found)
        })
    }

    fn store_slot(&mut self, slot: Slot) {
        let mut index = self.get_first_index(slot.bits);
        while self.slots[index].bits != 0 {
            index = self.get_next_index(index);
        }
        self.slots[index] = slot;
    }

    #[cold]
    fn resize_slots(&mut self, slot_count: usize) {
        let slots = std::mem::replace(&mut self.slots, vec![Slot::default(); slot_count].into());
        slots.iter().filter(|slot| slot.bits != 0).for_each(|&slot| self.store_slot(slot));
    }

    /// Moves later slots back, so that no tombstone remains.
    fn remove_slot(&mut self, mut index: usize) {
        self.slots[index] = Slot::default();
        self.row_count -= 1;
        loop {
            index = self.get_next_index(index);
            match std::mem::take(&mut self.slots[index]) {
                Slot { bits: 0, .. } => return,
                slot => self.store_slot(slot),
            }
        }
    }
}

/// Maps keyed hashes to row numbers. The caller holds the rows and compares the keys.
/// A shard grows by itself, so one insertion rehashes only that fraction of the index.
pub(crate) struct HashIndex<const SHARD_COUNT: usize = 16> {
    shards: Box<[Shard; SHARD_COUNT]>,
}

impl<const SHARD_COUNT: usize> Default for HashIndex<SHARD_COUNT> {
    fn default() -> Self {
        Self { shards: Box::new(std::array::from_fn(|_| Shard::default())) }
    }
}

impl<const SHARD_COUNT: usize> HashIndex<SHARD_COUNT> {
    fn split_hash(hash: u64) -> (usize, u32) {
        (hash as usize % SHARD_COUNT, ((hash >> u32::BITS) as u32).max(1))
    }

    /// Creates an index that `row_count` rows fill by half.
    pub fn with_capacity(row_count: usize) -> Self {
        let mut index = Self::default();
        index.shards.iter_mut().for_each(|shard| shard.resize_slots(2 * row_count / SHARD_COUNT));
        index
    }

    /// Returns the first result of `match_row` for a row with this hash.
    #[inline]
    pub fn find_row<T>(&self, hash: u64, match_row: impl Fn(u32) -> Option<T>) -> Option<T> {
        self.iterate_rows(hash).find_map(match_row)
    }

    /// Iterates over the rows that may have `hash`, in an order that differs between replicas.
    #[inline]
    pub fn iterate_rows(&self, hash: u64) -> impl Iterator<Item = u32> {
        let (shard, bits) = Self::split_hash(hash);
        let slots = self.shards[shard].probe_slots(bits);
        slots.filter_map(move |(_, slot)| (slot.bits == bits).then_some(slot.row))
    }

    #[inline]
    pub fn prefetch_hash(&self, hash: u64) {
        let (shard, bits) = Self::split_hash(hash);
        let shard = &self.shards[shard];
        // Most probes end within four slots.
        for offset in [0, 3] {
            prefetch_index(&shard.slots, shard.get_first_index(bits) + offset);
        }
    }

    pub fn insert_row(&mut self, hash: u64, row: u32) {
        let (shard, bits) = Self::split_hash(hash);
        // Shards fill equally fast. With unequal sizes, they grow at different times.
        let min_slot_count =
            MIN_SLOT_COUNT.max(SHARD_COUNT / 2) * (SHARD_COUNT + shard) / SHARD_COUNT;
        let shard = &mut self.shards[shard];
        shard.row_count += 1;
        if 4 * shard.row_count > 3 * shard.slots.len() {
            shard.resize_slots(min_slot_count.max(2 * shard.slots.len()));
        }
        shard.store_slot(Slot { bits, row });
    }

    pub fn remove_row(&mut self, hash: u64, row: u32) {
        let (shard, bits) = Self::split_hash(hash);
        let shard = &mut self.shards[shard];
        let found = shard.probe_slots(bits).find(|&(_, slot)| slot == Slot { bits, row });
        if let Some((index, _)) = found {
            shard.remove_slot(index);
        }
    }

    pub fn count_rows(&self) -> usize {
        self.shards.iter().map(|shard| shard.row_count).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use itertools::Itertools;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// The hashes share a shard, and their probes collide and wrap around its end.
        #[test]
        fn index_equals_a_set(
            capacity in 0..100usize,
            pairs in prop::collection::vec((0..8u64, 0..6u32), 0..150),
        ) {
            let (mut index, mut expected) = (<HashIndex>::with_capacity(capacity), BTreeSet::new());
            for (key, row) in pairs {
                if expected.remove(&(key, row)) {
                    index.remove_row(key << 61, row);
                } else {
                    expected.insert((key, row));
                    index.insert_row(key << 61, row);
                }
                let list_pairs = |key| index.iterate_rows(key << 61).map(move |row| (key, row));
                prop_assert!((0..8).flat_map(list_pairs).sorted().eq(expected.iter().copied()));
                prop_assert_eq!(index.count_rows(), expected.len());
            }
        }
    }
}
