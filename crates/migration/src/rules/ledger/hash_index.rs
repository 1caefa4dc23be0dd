//! A hash index that grows in small steps.

use hashbrown::HashTable;

/// A shard grows by itself, so one insertion rehashes at most this fraction of the index.
const SHARD_COUNT: usize = 64;

/// Maps keyed hashes to row numbers. The caller holds the rows and compares the keys.
pub(crate) struct HashIndex {
    /// Pairs of hash bits and row number. With the bits, growth does not read the rows.
    shards: Box<[HashTable<(u32, u32)>; SHARD_COUNT]>,
}

impl Default for HashIndex {
    fn default() -> Self {
        Self { shards: Box::new([const { HashTable::new() }; SHARD_COUNT]) }
    }
}

fn split_hash(hash: u64) -> (usize, u32) {
    ((hash >> 32) as usize % SHARD_COUNT, hash as u32)
}

/// `HashTable` uses both the highest and the lowest bits.
fn widen_hash(bits: u32) -> u64 {
    u64::from(bits) << 32 | u64::from(bits)
}

fn insert_entry(shard: &mut HashTable<(u32, u32)>, entry: (u32, u32)) {
    shard.insert_unique(widen_hash(entry.0), entry, |entry| widen_hash(entry.0));
}

impl HashIndex {
    /// Indexes rows `0..row_count`. It fills one shard at a time, which stays in the cache.
    pub fn from_hashes(row_count: usize, hashes: impl Iterator<Item = u64>) -> Self {
        let capacity = row_count / SHARD_COUNT * 9 / 8;
        let mut shard_entries = [(); SHARD_COUNT].map(|()| Vec::with_capacity(capacity));
        hashes.enumerate().for_each(|(row, hash)| {
            let (shard, bits) = split_hash(hash);
            shard_entries[shard].push((bits, row as u32));
        });
        let shards = shard_entries.map(|entries| {
            let mut shard = HashTable::with_capacity(entries.len());
            entries.into_iter().for_each(|entry| insert_entry(&mut shard, entry));
            shard
        });
        Self { shards: Box::new(shards) }
    }

    /// Returns the first result of `match_row` for a row with this hash.
    #[inline]
    pub fn find_row<T>(&self, hash: u64, match_row: impl Fn(u32) -> Option<T>) -> Option<T> {
        self.iterate_rows(hash).find_map(match_row)
    }

    /// Iterates over the rows that may have `hash`, in an order that differs between replicas.
    #[inline]
    pub fn iterate_rows(&self, hash: u64) -> impl Iterator<Item = u32> {
        let (shard, bits) = split_hash(hash);
        self.shards[shard]
            .iter_hash(widen_hash(bits))
            .filter(move |entry| entry.0 == bits)
            .map(|entry| entry.1)
    }

    pub fn insert_row(&mut self, hash: u64, row: u32) {
        let (shard, bits) = split_hash(hash);
        insert_entry(&mut self.shards[shard], (bits, row));
    }

    pub fn remove_row(&mut self, hash: u64, row: u32) {
        let (shard, bits) = split_hash(hash);
        let entry = self.shards[shard].find_entry(widen_hash(bits), |entry| *entry == (bits, row));
        if let Ok(entry) = entry {
            entry.remove();
        }
    }

    pub fn count_rows(&self) -> usize {
        self.shards.iter().map(HashTable::len).sum()
    }
}
