//! A map in insertion order whose rows snapshots can share.

use std::hash::Hash;

use crate::hash_index::HashIndex;
use crate::paged_array::PagedArray;

/// The replicated part of a [`Registry`].
#[derive(Clone, Default)]
pub(crate) struct Rows<K, V> {
    array: PagedArray<(K, V)>,
    row_count: u32,
}

impl<K: Copy + Default, V: Copy + Default> Rows<K, V> {
    pub fn get_key(&self, row: u32) -> K {
        self.array.get_element(row as usize).0
    }

    pub fn iterate_rows(&self) -> impl Iterator<Item = (K, V)> {
        self.iterate_rows_from(0)
    }

    pub fn iterate_rows_from(&self, first_row: u32) -> impl Iterator<Item = (K, V)> {
        (first_row..self.row_count).map(|row| self.array.get_element(row as usize))
    }

    pub fn get_row_count(&self) -> u32 {
        self.row_count
    }
}

/// What reverts one [`Registry::set_value`].
pub(crate) struct Change<V> {
    pub row: u32,
    /// `None` if the change added the row.
    pub previous_value: Option<V>,
}

/// A key keeps its row number for good. Only a rollback removes keys.
#[derive(Default)]
pub(crate) struct Registry<K, V, const SHARD_COUNT: usize = 16> {
    rows: Rows<K, V>,
    index: HashIndex<SHARD_COUNT>,
    hasher: ahash::RandomState,
}

impl<K: Copy + Default + Eq + Hash, V: Copy + Default, const SHARD_COUNT: usize>
    Registry<K, V, SHARD_COUNT>
{
    /// Returns the row number and the value of `key`.
    #[inline]
    pub fn find_row(&self, key: &K) -> Option<(u32, V)> {
        if self.rows.row_count == 0 {
            return None;
        }
        self.index.find_row(self.hasher.hash_one(key), |row| {
            let (row_key, value) = self.rows.array.get_element(row as usize);
            (row_key == *key).then_some((row, value))
        })
    }

    /// Loads the rows of `keys` into the cache, and returns their probable row numbers.
    pub fn prefetch_rows<'a>(&self, keys: impl Iterator<Item = &'a K>) -> Vec<Option<u32>>
    where
        K: 'a,
    {
        let hashes = keys.map(|key| self.hasher.hash_one(key));
        let hashes = Vec::from_iter(hashes.inspect(|&hash| self.index.prefetch_hash(hash)));
        let rows: Vec<_> = hashes.iter().map(|&hash| self.index.find_row(hash, Some)).collect();
        rows.iter().flatten().for_each(|&row| self.rows.array.prefetch_element(row as usize));
        rows
    }

    pub fn set_value(&mut self, key: K, value: V) -> Change<V> {
        let change = match self.find_row(&key) {
            Some((row, previous_value)) => Change { row, previous_value: Some(previous_value) },
            None => {
                let row = self.rows.row_count;
                self.rows.row_count += 1;
                self.index.insert_row(self.hasher.hash_one(key), row);
                Change { row, previous_value: None }
            }
        };
        self.rows.array.set_element(change.row as usize, (key, value));
        change
    }

    /// Adds the new `keys` with the default value. Their cache misses overlap.
    pub fn append_rows(&mut self, keys: &[K]) {
        for group in keys.chunks(32) {
            group.iter().for_each(|key| self.index.prefetch_hash(self.hasher.hash_one(key)));
            for &key in group {
                self.index.insert_row(self.hasher.hash_one(key), self.rows.row_count);
                self.rows.array.set_element(self.rows.row_count as usize, (key, V::default()));
                self.rows.row_count += 1;
            }
        }
    }

    /// Reverts the latest change that is not yet reverted.
    pub fn revert_change(&mut self, change: Change<V>) {
        let (key, _) = self.rows.array.get_element(change.row as usize);
        match change.previous_value {
            Some(value) => self.rows.array.set_element(change.row as usize, (key, value)),
            None => {
                self.index.remove_row(self.hasher.hash_one(key), change.row);
                self.rows.row_count -= 1;
            }
        }
    }

    pub fn get_row(&self, row: u32) -> (K, V) {
        self.rows.array.get_element(row as usize)
    }

    pub fn get_row_count(&self) -> u32 {
        self.rows.row_count
    }

    pub fn share_rows(&self) -> Rows<K, V> {
        self.rows.clone()
    }
}
