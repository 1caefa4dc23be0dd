//! A table's latest records, in immutable pages that snapshots share.

use std::collections::VecDeque;
use std::sync::Arc;

use super::page::{Page, TableId};
use crate::append::PREFETCH_DISTANCE;
use crate::paged_array::PagedArray;
use crate::references::record::{DetailedRecord, ReferenceKey};
use crate::references::record_page::REFERENCE_PAGE_LENGTH;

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
    /// The full pages from before rules version 7.
    pub chunk_pages: VecDeque<Arc<Page>>,
    /// The later ones, for the page store.
    pub full_pages: VecDeque<Arc<[DetailedRecord]>>,
    /// Copy-on-write, so that a snapshot copies no record on the core thread.
    open_page: PagedArray<DetailedRecord>,
    open_length: usize,
}

impl RecordLog {
    pub fn new(id: TableId) -> Self {
        let (chunk_pages, full_pages, open_page) = Default::default();
        Self { id, chunk_pages, full_pages, open_page, open_length: 0 }
    }

    pub fn count_records(&self) -> usize {
        (self.chunk_pages.len() + self.full_pages.len()) * REFERENCE_PAGE_LENGTH + self.open_length
    }

    /// `index` is less than [`Self::count_records`].
    pub fn get_record(&self, index: usize) -> DetailedRecord {
        let (page, index) = (index / REFERENCE_PAGE_LENGTH, index % REFERENCE_PAGE_LENGTH);
        match page.checked_sub(self.chunk_pages.len()).map(|page| self.full_pages.get(page)) {
            None => self.chunk_pages[page].get_record(index).into(),
            Some(Some(records)) => records[index],
            Some(None) => self.open_page.get_element(index),
        }
    }

    pub fn count_expired_records(&self, horizon: wulan_types::Micros) -> usize {
        find_partition_point(self.count_records(), |index| {
            self.get_record(index).last_time < horizon
        })
    }

    pub fn iterate_keys(&self) -> impl Iterator<Item = ReferenceKey> {
        (self.chunk_pages.iter().flat_map(|page| page.iterate_keys()))
            .chain(self.full_pages.iter().flat_map(|page| page.iter().map(|record| record.key)))
            .chain(self.iterate_open_records().map(|record| record.key))
    }

    pub fn iterate_open_records(&self) -> impl ExactSizeIterator<Item = DetailedRecord> {
        (0..self.open_length).map(|index| self.open_page.get_element(index))
    }

    /// `is_listed` tells where the page belongs if `record` fills it.
    pub fn push_record(&mut self, record: DetailedRecord, is_listed: bool) {
        self.open_page.set_element(self.open_length, record);
        self.open_length += 1;
        self.open_page.prefetch_element(self.open_length + PREFETCH_DISTANCE);
        if self.open_length == REFERENCE_PAGE_LENGTH {
            match is_listed {
                true => self.full_pages.push_back(self.iterate_open_records().collect()),
                false => self.chunk_pages.push_back(self.encode_open_page().into()),
            }
            self.open_length = 0;
        }
    }

    pub fn pop_record(&mut self) -> Option<DetailedRecord> {
        if self.open_length == 0 {
            let start = self.count_records().checked_sub(REFERENCE_PAGE_LENGTH)?;
            for index in 0..REFERENCE_PAGE_LENGTH {
                self.open_page.set_element(index, self.get_record(start + index));
            }
            if self.full_pages.pop_back().is_none() {
                self.chunk_pages.pop_back();
            }
            self.open_length = REFERENCE_PAGE_LENGTH;
        }
        self.open_length -= 1;
        Some(self.open_page.get_element(self.open_length))
    }

    /// In the format before rules version 7.
    pub fn encode_open_page(&self) -> Page {
        Page::encode_records(self.id, self.iterate_open_records().map(|own| own.record))
    }
}
