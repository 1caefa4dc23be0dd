//! A table's pages in the page store, and the reads of their records.

use std::fmt;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use wulan_types::{Micros, PageId, RecordFile, RecordStore, TableNumber};

use super::page_list::PageList;
use crate::references::index::{IndexBudget, IndexQuery, TableIndex};
use crate::references::record::{DetailedRecord, ReferenceKey};
use crate::references::record_page::{
    REFERENCE_PAGE_LENGTH, create_error, get_extent_range, reread_range, verify_extent,
};

#[derive(Clone, Default)]
pub(crate) struct ListedPages {
    pub(super) list: PageList,
    /// Present if `list` has a page.
    pub(super) index: Option<Arc<TableIndex>>,
}

impl ListedPages {
    pub fn get_numbers(&self) -> Range<u64> {
        self.list.get_numbers()
    }

    pub fn count_records(&self) -> usize {
        self.get_numbers().count() * REFERENCE_PAGE_LENGTH
    }

    pub(super) fn get_last_time(&self) -> Option<Micros> {
        self.get_numbers().next_back().map(|number| self.list.get_entry(number).last_time)
    }

    pub fn get_index(&self) -> Option<&Arc<TableIndex>> {
        self.index.as_ref().filter(|_| !self.get_numbers().is_empty())
    }

    /// Due after `list` has changed. An index cannot skip pages, so a gap needs a new one.
    pub(super) fn select_index(&mut self, table: TableNumber) {
        let numbers = self.get_numbers();
        self.index.take_if(|index| !index.can_continue_at(numbers.start));
        if !numbers.is_empty() {
            self.index.get_or_insert_with(|| TableIndex::new(table, numbers.start).into());
        }
    }

    /// Adds the pages, which are stored, to the index. The ledger has `total_count` such records.
    pub(super) fn index_pages(
        &self,
        store: &dyn RecordStore,
        total_count: usize,
    ) -> io::Result<()> {
        let (settings, count) = (store.get_index_settings(), self.count_records());
        let budget = IndexBudget::new(settings, count as u64, total_count as u64);
        self.get_index()
            .map_or(Ok(()), |index| index.add_pages(store, self.get_numbers().end, budget))
    }

    /// Returns `None` if the index shows that there is no record of `key` from `horizon` on.
    pub fn plan_read(&self, key: ReferenceKey, horizon: Micros) -> Option<KeyRead> {
        let (index, pages) = (self.get_index()?, self.list.find_held_pages(horizon));
        let may_contain = index.get_view().may_contain(&key, &pages);
        may_contain.then(|| KeyRead { index: index.clone(), key, pages })
    }
}

/// Asks for all records of `key` in `pages`.
#[derive(Clone)]
pub(crate) struct KeyRead {
    index: Arc<TableIndex>,
    key: ReferenceKey,
    pages: Range<u64>,
}

/// The result of a [`KeyRead`]. Pages never change, so it is never stale.
pub(crate) struct KeyRecords {
    pages: Range<u64>,
    pub records: Vec<DetailedRecord>,
}

impl KeyRead {
    pub fn get_name(&self) -> (TableNumber, ReferenceKey) {
        (self.index.table, self.key)
    }

    /// Returns whether `result` has all that this read would find. The pages that were stored since
    /// then have their entries in memory, so an eviction rarely repeats a read.
    pub fn is_answered_by(&self, result: &KeyRecords) -> bool {
        result.pages.start <= self.pages.start
            && result.pages.end <= self.pages.end
            && !self.index.get_view().may_contain(&self.key, &(result.pages.end..self.pages.end))
    }

    /// Returns a result for each of `reads`.
    pub fn read_records(store: &dyn RecordStore, reads: &[Self]) -> io::Result<Vec<KeyRecords>> {
        let queries = Vec::from_iter(reads.iter().map(|Self { index, key, pages }| IndexQuery {
            index,
            key: *key,
            pages: pages.clone(),
        }));
        let extents = IndexQuery::find_extents(store, &queries)?;
        let ranges = Vec::from_iter(
            extents.iter().map(|&(_, id, extent)| (RecordFile::Page(id), get_extent_range(extent))),
        );
        let create_result =
            |read: &Self| KeyRecords { pages: read.pages.clone(), records: Vec::new() };
        let mut results = Vec::from_iter(reads.iter().map(create_result));
        let mut contents = store.read_ranges(&ranges).into_iter();
        for (index, id, extent) in extents {
            let key = &reads[index].key;
            let records = match contents
                .next()
                .flatten()
                .and_then(|own| select_records(id, extent, &own, key))
            {
                Some(records) => records,
                None => select_records(
                    id,
                    extent,
                    &reread_range(store, id, get_extent_range(extent))?,
                    key,
                )
                .ok_or_else(|| create_error(id))?,
            };
            results[index].records.extend(records);
        }
        Ok(results)
    }
}

/// Returns `None` if the `bytes` of `extent` are damaged.
fn select_records(
    id: PageId,
    extent: usize,
    bytes: &[u8],
    key: &ReferenceKey,
) -> Option<Vec<DetailedRecord>> {
    let matches = verify_extent(id, extent, bytes)?.iter().filter(|own| own.starts_with(key));
    Some(matches.map(DetailedRecord::decode_bytes).collect())
}

impl PartialEq for KeyRead {
    fn eq(&self, other: &Self) -> bool {
        (self.get_name(), &self.pages) == (other.get_name(), &other.pages)
    }
}

impl Eq for KeyRead {}

impl fmt::Debug for KeyRead {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("KeyRead").field(&self.get_name()).field(&self.pages).finish()
    }
}
