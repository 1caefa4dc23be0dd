//! One version of a table's index.

use std::ops::Range;
use std::sync::Arc;

use super::hash::hash_key;
use super::partition::Partition;
use crate::references::record::ReferenceKey;

#[derive(Clone, Default)]
pub(crate) struct IndexView {
    pub(super) salt: u64,
    /// It has every key of these pages.
    pub(super) pages: Range<u64>,
    /// They cover all hashes, in order. There is none until the index is opened.
    pub(super) partitions: Vec<Arc<Partition>>,
    /// The first hash of each partition.
    pub(super) first_hashes: Vec<u64>,
}

impl IndexView {
    pub(super) fn find_partition_index(&self, hash: u64) -> usize {
        self.first_hashes.partition_point(|&first_hash| first_hash <= hash) - 1
    }

    pub(super) fn find_partition(&self, key: &ReferenceKey) -> (u64, &Partition) {
        let hash = hash_key(self.salt, key);
        (hash, &self.partitions[self.find_partition_index(hash)])
    }

    pub(super) fn covers_pages(&self, pages: &Range<u64>) -> bool {
        !self.partitions.is_empty()
            && self.pages.start <= pages.start
            && pages.end <= self.pages.end
    }

    /// Returns false only if `pages` have no record of `key`.
    pub fn may_contain(&self, key: &ReferenceKey, pages: &Range<u64>) -> bool {
        !pages.is_empty()
            && (!self.covers_pages(pages) || {
                let (hash, partition) = self.find_partition(key);
                partition.may_contain(hash, pages)
            })
    }

    /// Starts to load the filter's part for `key` into the CPU's cache.
    pub fn prefetch_key(&self, key: &ReferenceKey) {
        if !self.partitions.is_empty() {
            let (hash, partition) = self.find_partition(key);
            partition.filter.prefetch_hash(hash);
        }
    }

    pub(super) fn replace_partitions(&mut self, indexes: Range<usize>, partitions: Vec<Partition>) {
        self.first_hashes.splice(indexes.clone(), partitions.iter().map(|own| own.hashes.start));
        self.partitions.splice(indexes, partitions.into_iter().map(Arc::new));
    }
}
