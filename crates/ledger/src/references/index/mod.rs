//! The local index of a table's pages, which maps a key to the extents that may hold it.
//!
//! It is derived from the pages, and no digest covers it. Each range of salted hashes is a partition with
//! one sorted file, so a lookup reads at most one block, and a Bloom filter spares most lookups that.
//! New entries wait in memory, and the partitions are rewritten in turn.
//!
//! Invariant: a key is reported as absent only from pages that the index covers, and by data that has
//! passed its checksum. What is missing or damaged is rebuilt from the pages' summaries.

mod bloom;
mod budget;
mod file;
mod hash;
mod partition;
#[cfg(test)]
mod tests;
mod view;
mod writer;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use wulan_types::{PageId, RecordStore, TableNumber};

pub(crate) use self::budget::IndexBudget;
use self::file::IndexFile;
use self::view::IndexView;
use self::writer::IndexWriter;
use super::record::ReferenceKey;
use super::record_page::{PAGE_EXTENTS, REFERENCE_PAGE_LENGTH, create_error};

/// A read fails once if its file was replaced meanwhile, and once more if the new one is damaged.
const MAX_READ_ATTEMPTS: usize = 4;
/// Spreads the rewrites after a change of the filters' size over many snapshots.
const MAX_RESIZE_COUNT: usize = 4;

/// All versions of a ledger share it. A lookup in memory never waits for a write.
pub(crate) struct TableIndex {
    pub table: TableNumber,
    view: Mutex<Arc<IndexView>>,
    /// Held during each change. It has the latest budget.
    writer_lock: Mutex<Option<IndexBudget>>,
}

/// Asks for the extents of `pages` that may hold `key`.
pub(crate) struct IndexQuery<'a> {
    pub index: &'a TableIndex,
    pub key: ReferenceKey,
    pub pages: Range<u64>,
}

impl TableIndex {
    /// It covers nothing yet, and opens its files on first use.
    pub fn new(table: TableNumber, first_page: u64) -> Self {
        let view = IndexView { pages: first_page..first_page, ..IndexView::default() };
        Self { table, view: Mutex::new(view.into()), writer_lock: Mutex::default() }
    }

    pub fn get_view(&self) -> Arc<IndexView> {
        self.view.lock().clone()
    }

    /// Returns whether it can cover the pages from `first_page` on, without any earlier one.
    pub fn can_continue_at(&self, first_page: u64) -> bool {
        let pages = &self.get_view().pages;
        (pages.start..=pages.end).contains(&first_page)
    }

    fn change_view<T>(
        &self,
        store: &dyn RecordStore,
        budget: IndexBudget,
        change: impl FnOnce(&mut IndexWriter) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut latest_budget = self.writer_lock.lock();
        *latest_budget = Some(budget);
        let view = IndexView::clone(&self.get_view());
        let mut writer = IndexWriter { store, table: self.table, budget, view };
        let result = change(&mut writer);
        // The previous version is freed outside the lock.
        let _previous = std::mem::replace(&mut *self.view.lock(), writer.view.into());
        // The readers of a replaced file wait for this lock.
        MutexGuard::unlock_fair(latest_budget);
        result
    }

    /// Adds the stored pages below `end_page`. Then it brings the buffers and the filters within
    /// `budget`. It fails only if a page is unreadable.
    pub fn add_pages(
        &self,
        store: &dyn RecordStore,
        end_page: u64,
        budget: IndexBudget,
    ) -> io::Result<()> {
        self.change_view(store, budget, |writer| writer.add_pages(end_page))?;
        while self.change_view(store, budget, |writer| writer.flush_buffer(budget.buffer_length))? {
        }
        for _ in 0..MAX_RESIZE_COUNT {
            if !self.change_view(store, budget, |writer| writer.resize_filter())? {
                break;
            }
        }
        Ok(())
    }

    fn get_budget(&self, store: &dyn RecordStore, pages: &Range<u64>) -> IndexBudget {
        let count = (pages.end - pages.start) * REFERENCE_PAGE_LENGTH as u64;
        let budget = *self.writer_lock.lock();
        budget.unwrap_or_else(|| IndexBudget::new(store.get_index_settings(), count, count))
    }

    /// Rebuilds the partition of `file`, unless a rewrite has replaced that.
    fn repair_file(
        &self,
        store: &dyn RecordStore,
        file: &Arc<IndexFile>,
        pages: &Range<u64>,
    ) -> io::Result<()> {
        self.change_view(store, self.get_budget(store, pages), |writer| {
            let index = writer.view.find_partition_index(file.header.hashes.start);
            let partition = writer.view.partitions[index].clone();
            if partition.file.as_ref().is_some_and(|own| Arc::ptr_eq(own, file)) {
                writer.rewrite_partition(&partition, true)?;
            }
            Ok(())
        })
    }
}

impl IndexQuery<'_> {
    fn get_complete_view(&self, store: &dyn RecordStore) -> io::Result<Arc<IndexView>> {
        let Self { index, pages, .. } = self;
        if !index.get_view().covers_pages(pages) {
            index.add_pages(store, pages.end, index.get_budget(store, pages))?;
        }
        Some(index.get_view())
            .filter(|view| view.covers_pages(pages))
            .ok_or_else(|| self.create_error())
    }

    fn create_error(&self) -> io::Error {
        create_error(PageId { table: self.index.table, number: self.pages.start })
    }

    /// Returns the index of a query with each page and extent that may hold its key.
    pub fn find_extents(
        store: &dyn RecordStore,
        queries: &[Self],
    ) -> io::Result<Vec<(usize, PageId, usize)>> {
        let (mut entries, mut open_queries) = (Vec::new(), Vec::from_iter(0..queries.len()));
        for _ in 0..MAX_READ_ATTEMPTS {
            let (mut reads, mut ranges) = (Vec::new(), Vec::new());
            for index in open_queries.drain(..) {
                let view = queries[index].get_complete_view(store)?;
                let (hash, partition) = view.find_partition(&queries[index].key);
                entries.extend(partition.find_buffered_entries(hash).map(|entry| (index, entry)));
                if let Some(file) = partition.select_file(&queries[index].pages) {
                    let blocks = file.find_blocks(hash);
                    ranges.push((file.id, file.get_byte_range(&blocks)));
                    reads.push((index, hash, file.clone(), blocks));
                }
            }
            let mut results = store.read_ranges(&ranges).into_iter();
            for (index, hash, file, blocks) in reads {
                let add_entry = |entry: hash::IndexEntry| {
                    entries.extend((entry.hash == hash).then_some((index, entry)));
                };
                let bytes = results.next().flatten();
                if bytes.and_then(|bytes| file.decode_blocks(blocks, &bytes, add_entry)).is_none() {
                    queries[index].index.repair_file(store, &file, &queries[index].pages)?;
                    open_queries.push(index);
                }
            }
            if open_queries.is_empty() {
                break;
            }
        }
        if let Some(&index) = open_queries.first() {
            return Err(queries[index].create_error());
        }
        entries.retain(|(index, entry)| queries[*index].pages.contains(&entry.get_page()));
        entries.sort_unstable();
        entries.dedup();
        let locate_entry = |(index, entry): (usize, hash::IndexEntry)| {
            let id = PageId { table: queries[index].index.table, number: entry.get_page() };
            (index, id, entry.extent as usize % PAGE_EXTENTS)
        };
        Ok(entries.into_iter().map(locate_entry).collect())
    }
}
