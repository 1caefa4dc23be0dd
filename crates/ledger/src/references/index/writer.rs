//! Opens, extends, rewrites and repairs a table's index.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use wulan_types::{PageId, RecordStore, TableNumber};

use super::bloom::BloomFilter;
use super::budget::IndexBudget;
use super::file::IndexFile;
use super::hash::{HASH_COUNT, IndexEntry, hash_key};
use super::partition::{Partition, compute_line_count};
use super::view::IndexView;
use crate::references::record_page::{EXTENT_LENGTH, PAGE_EXTENTS, read_summary};

/// The pages whose entries are sorted together.
const PAGE_GROUP_LENGTH: u64 = 64;

/// Changes its own copy of the index, which is complete after every step.
pub(super) struct IndexWriter<'a> {
    pub store: &'a dyn RecordStore,
    pub table: TableNumber,
    pub budget: IndexBudget,
    pub view: IndexView,
}

impl IndexWriter<'_> {
    /// Loads the files that are intact and have all they should from the first page on, and deletes the others.
    fn open_files(&mut self, end_page: u64) {
        let (first_page, mut partitions) = (self.view.pages.start, Vec::<Partition>::new());
        let mut next_hash = 0;
        for name in self.store.list_index_files(self.table) {
            // A crash during a split leaves new files beside the one that has their hashes.
            let file = IndexFile::open_file(self.store, self.table, name)
                .filter(|file| name >= next_hash && file.header.pages.contains(&first_page))
                // Nothing shows yet that later pages are of this history.
                .filter(|file| file.header.pages.end <= end_page);
            let Some(file) = file.map(Arc::new) else {
                self.store.remove_index_file(self.table, name);
                continue;
            };
            partitions.extend((next_hash < name).then(|| Partition::create_empty(next_hash..name)));
            next_hash = file.header.hashes.end;
            let mut partition =
                Partition { file: Some(file.clone()), ..Partition::create_empty(name..next_hash) };
            let max_line_count = 2 * partition.get_valid_line_counts(&self.budget).end;
            partition.filter =
                file.read_filter(self.store, max_line_count).unwrap_or_default().into();
            partitions.push(partition);
        }
        partitions.extend(
            (next_hash < HASH_COUNT).then(|| Partition::create_empty(next_hash..HASH_COUNT)),
        );
        let file_end = partitions.iter().map(Partition::get_file_end).min().unwrap_or(0);
        self.view.pages.end = file_end.max(first_page);
        self.view.salt = self.store.get_index_settings().salt;
        self.view.replace_partitions(0..0, partitions);
    }

    /// Returns the sorted entries of `pages` that have one of `hashes`.
    fn read_entries(
        &mut self,
        pages: Range<u64>,
        hashes: &Range<u64>,
    ) -> io::Result<Vec<IndexEntry>> {
        let mut entries = Vec::new();
        for number in pages {
            let prefixes = match read_summary(self.store, PageId { table: self.table, number }) {
                // A commit has deleted the page meanwhile.
                Err(_) if number < self.store.get_first_page(self.table) => {
                    self.view.pages.start = self.view.pages.start.max(number + 1);
                    continue;
                }
                result => result?,
            };
            let page_entries = prefixes.iter().enumerate().map(|(index, prefix)| IndexEntry {
                hash: hash_key(self.view.salt, prefix),
                extent: number * PAGE_EXTENTS as u64 + (index / EXTENT_LENGTH) as u64,
            });
            entries.extend(page_entries.filter(|entry| hashes.contains(&entry.hash)));
        }
        entries.sort_unstable();
        Ok(entries)
    }

    /// Adds the pages below `end_page` that the index lacks.
    pub fn add_pages(&mut self, end_page: u64) -> io::Result<()> {
        if self.view.partitions.is_empty() {
            self.open_files(end_page);
        }
        while self.view.pages.end < end_page {
            let pages = self.view.pages.end..end_page.min(self.view.pages.end + PAGE_GROUP_LENGTH);
            let entries = self.read_entries(pages.clone(), &(0..HASH_COUNT))?;
            let mut rest = &entries[..];
            while let Some(first) = rest.first() {
                let index = self.view.find_partition_index(first.hash);
                let partition = Arc::make_mut(&mut self.view.partitions[index]);
                let own_entries;
                (own_entries, rest) =
                    rest.split_at(rest.partition_point(|entry| entry.hash < partition.hashes.end));
                partition.add_entries(own_entries);
            }
            self.view.pages.end = pages.end;
            while self.flush_buffer(self.budget.bulk_buffer_length)? {}
        }
        Ok(())
    }

    /// Rewrites the partition that has waited longest, if more than `max_length` entries are only in
    /// memory. In a steady state its buffer is twice the average. Returns whether it did.
    pub fn flush_buffer(&mut self, max_length: u64) -> io::Result<bool> {
        let partitions = &self.view.partitions;
        let length: u64 = partitions.iter().map(|own| own.count_buffered_entries()).sum();
        let due = (partitions.iter().max_by_key(|own| own.extrapolate_buffer_length()))
            .filter(|own| length > max_length || own.extrapolate_buffer_length() > 3 * max_length);
        due.cloned().map_or(Ok(false), |partition| self.rewrite_partition(&partition, false))
    }

    /// Rewrites a partition whose filter does not have the budget's size. Returns whether it did.
    pub fn resize_filter(&mut self) -> io::Result<bool> {
        let due = (self.view.partitions.iter()).find(|own| {
            !own.get_valid_line_counts(&self.budget).contains(&own.filter.count_lines())
        });
        due.cloned().map_or(Ok(false), |partition| self.rewrite_partition(&partition, false))
    }

    /// Merges the buffer into the file, drops the deleted pages, and splits a long file. A damaged one is
    /// rebuilt from the pages. Returns false if a write has failed, so that the entries stay in memory.
    pub fn rewrite_partition(
        &mut self,
        partition: &Partition,
        is_damaged: bool,
    ) -> io::Result<bool> {
        let hashes = &partition.hashes;
        let first_page = self.view.pages.start.max(self.store.get_first_page(self.table));
        self.view.pages = first_page..self.view.pages.end.max(first_page);
        let stored_entries = match &partition.file {
            _ if is_damaged => None,
            Some(file) => file.read_entries(self.store),
            None => Some(Vec::new()),
        };
        let (mut end_page, mut fallback) = (self.view.pages.end, partition.clone());
        let entries = match stored_entries {
            Some(stored_entries) => {
                end_page = end_page.max(partition.get_file_end());
                let buffered = partition.runs.iter().map(|run| run.iter().copied()).kmerge();
                let entries = itertools::merge(stored_entries, buffered);
                entries.filter(|entry| entry.get_page() >= first_page).collect()
            }
            None => {
                let mut entries = self.read_entries(first_page..end_page, hashes)?;
                entries.retain(|entry| entry.get_page() >= self.view.pages.start);
                fallback = Partition::create_empty(hashes.clone());
                fallback.add_entries(&entries);
                entries
            }
        };
        let written = self.write_files(hashes, self.view.pages.start..end_page, &entries);
        let (is_written, index) = (written.is_ok(), self.view.find_partition_index(hashes.start));
        self.view.replace_partitions(index..index + 1, written.unwrap_or_else(|_| vec![fallback]));
        Ok(is_written)
    }

    fn write_files(
        &self,
        hashes: &Range<u64>,
        pages: Range<u64>,
        entries: &[IndexEntry],
    ) -> io::Result<Vec<Partition>> {
        let file_count = entries.len().div_ceil(self.budget.max_partition_length).max(1);
        let step = (hashes.end - hashes.start).div_ceil(file_count as u64);
        let mut partitions = Vec::new();
        // The first file replaces the old one, so it is written last.
        for start in hashes.clone().step_by(step as usize).collect_vec().into_iter().rev() {
            let hashes = start..hashes.end.min(start + step);
            let [start, end] = [hashes.start, hashes.end]
                .map(|hash| entries.partition_point(|entry| entry.hash < hash));
            let line_count = compute_line_count(&self.budget, &hashes, end - start);
            let probe_count = BloomFilter::choose_probe_count(self.budget.filter_size);
            let filter = BloomFilter::new(&hashes, line_count, probe_count);
            entries[start..end].iter().for_each(|entry| filter.add_hash(entry.hash));
            let coverage = (hashes.clone(), pages.clone());
            let file = IndexFile::write_file(
                self.store,
                self.table,
                coverage,
                &entries[start..end],
                &filter,
            )?;
            let (file, filter) = (Some(file.into()), filter.into());
            partitions.push(Partition { hashes, file, filter, runs: Vec::new() });
        }
        partitions.reverse();
        Ok(partitions)
    }
}
