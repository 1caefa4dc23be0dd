//! A table's latest records, in immutable pages that snapshots share.

use std::collections::VecDeque;
use std::sync::Arc;

use super::page::{Page, REFERENCE_PAGE_LENGTH, TableId};
use crate::append::PREFETCH_DISTANCE;
use crate::paged_array::PagedArray;
use crate::references::record::{ReferenceKey, ReferenceRecord};

/// Like `slice::partition_point`, for the indexes below `length`. A result of 0 takes one probe.
pub(super) fn find_partition_point(length: usize, predicate: impl Fn(usize) -> bool) -> usize {
    let (mut start, mut end, mut probe) = (0, length, 0);
    while start < end {
        (start, end) = if predicate(probe) { (probe + 1, end) } else { (start, probe) };
        probe = start.midpoint(end);
    }
    start
}

/// The records that are in memory. Some may have expired.
#[derive(Clone)]
pub(super) struct RecordLog {
    pub id: TableId,
    pub full_pages: VecDeque<Arc<Page>>,
    /// Copy-on-write, so that a snapshot copies no record on the core thread.
    open_page: PagedArray<ReferenceRecord>,
    open_length: usize,
}

impl RecordLog {
    pub fn new(id: TableId) -> Self {
        Self { id, full_pages: VecDeque::new(), open_page: PagedArray::default(), open_length: 0 }
    }

    pub fn count_records(&self) -> usize {
        self.full_pages.len() * REFERENCE_PAGE_LENGTH + self.open_length
    }

    /// `index` is less than [`Self::count_records`].
    pub fn get_record(&self, index: usize) -> ReferenceRecord {
        let index_in_page = index % REFERENCE_PAGE_LENGTH;
        match self.full_pages.get(index / REFERENCE_PAGE_LENGTH) {
            Some(page) => page.get_record(index_in_page),
            None => self.open_page.get_element(index_in_page),
        }
    }

    pub fn count_expired_records(&self, horizon: wulan_types::Micros) -> usize {
        find_partition_point(self.count_records(), |index| {
            self.get_record(index).last_time < horizon
        })
    }

    pub fn iterate_keys(&self) -> impl Iterator<Item = ReferenceKey> {
        (self.full_pages.iter().flat_map(|page| page.iterate_keys()))
            .chain(self.iterate_open_records().map(|record| record.key))
    }

    fn iterate_open_records(&self) -> impl ExactSizeIterator<Item = ReferenceRecord> {
        (0..self.open_length).map(|index| self.open_page.get_element(index))
    }

    pub fn push_record(&mut self, record: ReferenceRecord) {
        self.open_page.set_element(self.open_length, record);
        self.open_length += 1;
        self.open_page.prefetch_element(self.open_length + PREFETCH_DISTANCE);
        if self.open_length == REFERENCE_PAGE_LENGTH {
            self.full_pages.push_back(self.encode_open_page().into());
            self.open_length = 0;
        }
    }

    pub fn pop_record(&mut self) -> Option<ReferenceRecord> {
        if self.open_length == 0 {
            for (index, record) in self.full_pages.pop_back()?.iterate_records().enumerate() {
                self.open_page.set_element(index, record);
            }
            self.open_length = REFERENCE_PAGE_LENGTH;
        }
        self.open_length -= 1;
        Some(self.open_page.get_element(self.open_length))
    }

    pub fn encode_open_page(&self) -> Page {
        Page::encode_records(self.id, self.iterate_open_records())
    }
}
