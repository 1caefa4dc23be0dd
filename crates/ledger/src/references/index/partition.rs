//! The entries of one range of hashes: a sorted file, the later ones in memory, and a filter of both.

use std::ops::Range;
use std::sync::Arc;

use super::bloom::{BloomFilter, LINE_BYTES};
use super::budget::IndexBudget;
use super::file::IndexFile;
use super::hash::{HASH_BITS, IndexEntry};

/// A run is merged with its successor unless it is more than this many times as long.
const MERGE_RATIO: usize = 4;

#[derive(Clone)]
pub(super) struct Partition {
    pub hashes: Range<u64>,
    pub file: Option<Arc<IndexFile>>,
    /// Later versions of the partition add to it, which only causes false positives here.
    pub filter: Arc<BloomFilter>,
    /// Each is sorted. They have the pages after those of `file`.
    pub runs: Vec<Arc<[IndexEntry]>>,
}

/// Returns the lines of a filter for `entry_count` entries, and for those that follow until its next rewrite.
pub(super) fn compute_line_count(
    budget: &IndexBudget,
    hashes: &Range<u64>,
    entry_count: usize,
) -> usize {
    let width = u128::from(hashes.end - hashes.start);
    let later_count = ((u128::from(2 * budget.buffer_length) * width) >> HASH_BITS) as usize;
    (entry_count + later_count) * budget.filter_size as usize / (16 * 8 * LINE_BYTES)
}

impl Partition {
    pub fn create_empty(hashes: Range<u64>) -> Self {
        Self { hashes, file: None, filter: Arc::default(), runs: Vec::new() }
    }

    /// Returns the first page after those of the file.
    pub fn get_file_end(&self) -> u64 {
        self.file.as_ref().map_or(0, |file| file.header.pages.end)
    }

    pub fn count_buffered_entries(&self) -> u64 {
        self.runs.iter().map(|run| run.len() as u64).sum()
    }

    /// Returns how many entries the table would buffer if all partitions were like this one.
    pub fn extrapolate_buffer_length(&self) -> u64 {
        let width = u128::from(self.hashes.end - self.hashes.start);
        ((u128::from(self.count_buffered_entries()) << HASH_BITS) / width) as u64
    }

    /// Returns the filter sizes that need no rewrite.
    pub fn get_valid_line_counts(&self, budget: &IndexBudget) -> Range<usize> {
        let entry_count = self.file.as_ref().map_or(0, |file| file.header.entry_count);
        let line_count = compute_line_count(budget, &self.hashes, entry_count);
        line_count * 3 / 4..line_count * 9 / 8 + 1
    }

    /// `entries` are sorted. Those that the file has are skipped.
    pub fn add_entries(&mut self, entries: &[IndexEntry]) {
        let file_end = self.get_file_end();
        let mut run: Arc<[_]> =
            entries.iter().filter(|entry| entry.get_page() >= file_end).copied().collect();
        if run.is_empty() {
            return;
        }
        run.iter().for_each(|entry| self.filter.add_hash(entry.hash));
        while let Some(previous) = self.runs.pop_if(|own| own.len() <= MERGE_RATIO * run.len()) {
            run = itertools::merge(previous.iter(), run.iter()).copied().collect();
        }
        self.runs.push(run);
    }

    pub fn find_buffered_entries(&self, hash: u64) -> impl Iterator<Item = IndexEntry> {
        self.runs.iter().flat_map(move |run| {
            let start = run.partition_point(|entry| entry.hash < hash);
            run[start..].iter().copied().take_while(move |entry| entry.hash == hash)
        })
    }

    /// Returns the file, if it may have an entry of `pages`.
    pub fn select_file(&self, pages: &Range<u64>) -> Option<&Arc<IndexFile>> {
        self.file.as_ref().filter(|file| file.header.pages.end > pages.start)
    }

    /// Returns false only if no key in `pages` has `hash`.
    pub fn may_contain(&self, hash: u64, pages: &Range<u64>) -> bool {
        self.filter.may_contain(hash)
            && (self.select_file(pages).is_some()
                || self.find_buffered_entries(hash).any(|entry| pages.contains(&entry.get_page())))
    }
}
