//! Maps a key to the extents from before rules version 7 that may hold it, in at most 5.5 bytes for each key.
//!
//! The filter is a list of immutable sorted runs, each for consecutive extents. An element of a run
//! is a key's prefix followed by its extent's index in the run. The low 40 bits are stored, and the
//! others select a bucket. So a run of any size keeps the whole prefix, and a merge reads no disk.

use std::ops::Range;
use std::sync::Arc;

use prefetch_index::prefetch_index;

use crate::references::record::ReferenceKey;
use crate::references::record_page::{EXTENT_LENGTH, KeyPrefix};

/// An unused key matches one of n keys with a probability of n / 2^42.
const PREFIX_BITS: u32 = 42;
const ENTRY_BYTES: usize = 5;
const ENTRY_BITS: u32 = 8 * ENTRY_BYTES as u32;
/// Bounds the memory that one merge or sort needs.
const MAX_INDEX_BITS: u32 = 18;
const MAX_RUN_EXTENTS: u64 = 1 << MAX_INDEX_BITS;
/// A run is merged with its successor unless it is more than this many times as long.
const MERGE_RATIO: u64 = 4;

/// The position of an extent among all that its table has stored. It is local.
pub(super) type ExtentNumber = u64;

/// The key is a digest. A payer who searches for equal prefixes causes only a read, as with a repeat.
fn get_prefix(key: &[u8]) -> u64 {
    let mut bytes = [0; 8];
    bytes[..size_of::<KeyPrefix>()].copy_from_slice(&key[..size_of::<KeyPrefix>()]);
    u64::from_be_bytes(bytes) >> (u64::BITS - PREFIX_BITS)
}

fn split_bits(value: u64, low_bit_count: u32) -> (u64, u64) {
    (value >> low_bit_count, value & ((1 << low_bit_count) - 1))
}

fn decode_entry(entry: &[u8; ENTRY_BYTES]) -> u64 {
    let mut bytes = [0; 8];
    bytes[..ENTRY_BYTES].copy_from_slice(entry);
    u64::from_le_bytes(bytes)
}

struct Run {
    extents: Range<ExtentNumber>,
    index_bits: u32,
    /// Bucket `i` is `entries[offsets[i]..offsets[i + 1]]`, which has 8 to 16 on average.
    offsets: Vec<u32>,
    entries: Vec<[u8; ENTRY_BYTES]>,
}

impl Run {
    /// `elements` are sorted. Those outside `extents` are dropped.
    fn new(
        extents: Range<ExtentNumber>,
        elements: impl Iterator<Item = (u64, ExtentNumber)>,
    ) -> Self {
        let extent_count = extents.end - extents.start;
        let index_bits = extent_count.next_power_of_two().ilog2();
        let mut offsets = vec![0; (1 << (PREFIX_BITS + index_bits - ENTRY_BITS)) + 1];
        let mut entries = Vec::with_capacity(extent_count as usize * EXTENT_LENGTH);
        elements.filter(|(_, extent)| extents.contains(extent)).for_each(|(prefix, extent)| {
            let element = prefix << index_bits | (extent - extents.start);
            offsets[(element >> ENTRY_BITS) as usize + 1] += 1;
            entries.push(std::array::from_fn(|index| element.to_le_bytes()[index]));
        });
        for bucket in 1..offsets.len() {
            offsets[bucket] += offsets[bucket - 1];
        }
        Self { extents, index_bits, offsets, entries }
    }

    fn count_extents(&self) -> u64 {
        self.extents.end - self.extents.start
    }

    fn get_bucket(&self, bucket: u64) -> &[[u8; ENTRY_BYTES]] {
        let bucket = bucket as usize;
        &self.entries[self.offsets[bucket] as usize..self.offsets[bucket + 1] as usize]
    }

    fn decode_element(&self, bucket: u64, entry: &[u8; ENTRY_BYTES]) -> (u64, ExtentNumber) {
        let (prefix, index) =
            split_bits(bucket << ENTRY_BITS | decode_entry(entry), self.index_bits);
        (prefix, self.extents.start + index)
    }

    fn iterate_elements(&self) -> impl Iterator<Item = (u64, ExtentNumber)> {
        (0..self.offsets.len() as u64 - 1).flat_map(move |bucket| {
            self.get_bucket(bucket).iter().map(move |entry| self.decode_element(bucket, entry))
        })
    }

    fn find_extents(&self, prefix: u64) -> impl Iterator<Item = ExtentNumber> {
        let (bucket, first_entry) = split_bits(prefix << self.index_bits, ENTRY_BITS);
        let entries = self.get_bucket(bucket);
        (entries[entries.partition_point(|entry| decode_entry(entry) < first_entry)..].iter())
            .map(move |entry| self.decode_element(bucket, entry))
            .map_while(move |element| (element.0 == prefix).then_some(element.1))
    }
}

/// A clone shares the runs.
#[derive(Clone, Default)]
pub(super) struct Filter {
    runs: Vec<Arc<Run>>,
    /// The extents that are added but not flushed, and their elements.
    pending_extents: Range<ExtentNumber>,
    pending_elements: Vec<u64>,
}

impl Filter {
    /// Returns every flushed extent that holds `key`, and rarely another or a removed one.
    pub fn find_extents(&self, key: &ReferenceKey) -> impl Iterator<Item = ExtentNumber> {
        let prefix = get_prefix(key);
        self.runs.iter().flat_map(move |run| run.find_extents(prefix))
    }

    /// Starts to load the buckets of `keys` into the CPU's cache.
    pub fn prefetch_buckets(&self, keys: &[ReferenceKey]) {
        let buckets = self.runs.iter().flat_map(|run| {
            keys.iter()
                .map(move |key| (run, (get_prefix(key) << run.index_bits >> ENTRY_BITS) as usize))
        });
        buckets.clone().for_each(|(run, bucket)| prefetch_index(&run.offsets, bucket));
        for (run, bucket) in buckets {
            for &offset in &run.offsets[bucket..=bucket + 1] {
                prefetch_index(&run.entries, offset as usize);
            }
        }
    }

    /// Adds the keys, or their prefixes, of the next extent.
    pub fn add_extent(&mut self, keys: impl Iterator<Item = impl AsRef<[u8]>>) {
        let index = self.pending_extents.end - self.pending_extents.start;
        self.pending_elements
            .extend(keys.map(|key| get_prefix(key.as_ref()) << MAX_INDEX_BITS | index));
        self.pending_extents.end += 1;
        if index + 1 == MAX_RUN_EXTENTS {
            self.flush_extents();
        }
    }

    pub fn flush_extents(&mut self) {
        let Range { start, end } = self.pending_extents;
        if start == end {
            return;
        }
        self.pending_extents.start = end;
        let mut elements = std::mem::take(&mut self.pending_elements);
        elements.sort_unstable();
        let elements = elements.into_iter().map(|element| split_bits(element, MAX_INDEX_BITS));
        let mut run = Run::new(start..end, elements.map(|(prefix, index)| (prefix, start + index)));
        while let Some(previous) = self.runs.pop_if(|previous| {
            previous.count_extents() <= MERGE_RATIO * run.count_extents()
                && end - previous.extents.start <= MAX_RUN_EXTENTS
        }) {
            let elements = itertools::merge(previous.iterate_elements(), run.iterate_elements());
            run = Run::new(previous.extents.start..end, elements);
        }
        self.runs.push(run.into());
    }

    /// Frees the extents below `first_extent`, except up to a quarter of one run.
    pub fn remove_extents_below(&mut self, first_extent: ExtentNumber) {
        self.runs.retain(|run| run.extents.end > first_extent);
        if let Some(run) = self.runs.first_mut()
            && first_extent > run.extents.start + run.count_extents() / 4
        {
            *run = Run::new(first_extent..run.extents.end, run.iterate_elements()).into();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_keys(extent: ExtentNumber) -> impl Iterator<Item = ReferenceKey> {
        (0..EXTENT_LENGTH).map(move |index| {
            let digest = wulan_types::hash_value("test", &(extent, index));
            std::array::from_fn(|index| digest.0[index])
        })
    }

    #[test]
    fn merges_and_removals_lose_no_key_and_bound_the_memory() {
        const HELD_COUNT: u64 = 500;
        let (mut filter, mut end) = (Filter::default(), 0);
        for added_count in [1, 1, 600, 3, 50, 7, 60, 1, 20, 64, 33, 900, 2] {
            (end..end + added_count).for_each(|extent| filter.add_extent(list_keys(extent)));
            filter.flush_extents();
            end += added_count;
            let start = end.saturating_sub(HELD_COUNT);
            filter.remove_extents_below(start);
            for extent in start..end + 10 {
                let expected = (extent < end).then_some(extent);
                assert!(list_keys(extent).all(|key| filter.find_extents(&key).eq(expected)));
            }
            let byte_count: usize = (filter.runs.iter())
                .map(|run| ENTRY_BYTES * run.entries.capacity() + 4 * run.offsets.capacity())
                .sum();
            let key_count = (end - start) as f64 * EXTENT_LENGTH as f64;
            assert!(byte_count as f64 <= key_count * 5.5 * 4.0 / 3.0, "{byte_count} at {end}");
            assert!(filter.runs.len() <= 4);
        }
    }
}
