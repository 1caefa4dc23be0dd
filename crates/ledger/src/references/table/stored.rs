//! What memory keeps of one table's pages that are only on disk. Those from before rules version 7
//! are chunks of a snapshot, and precede those in the page store.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use wulan_types::{Digest, Micros};

use super::filter::{ExtentNumber, Filter};
use super::listed::ListedPages;
use super::log::find_partition_point;
use super::page::PageIndex;
use super::reads::{ExtentAddress, TableLookup};
use crate::references::record::ReferenceKey;
use crate::references::record_page::{EXTENT_LENGTH, PAGE_EXTENTS};

struct PageSummary {
    digest: Digest,
    checksums: [u32; PAGE_EXTENTS],
    /// The `last_time` of each extent's last record.
    last_times: [Micros; PAGE_EXTENTS],
}

/// Consecutive full pages. A clone shares their summaries and the filter. The methods concern the chunks.
#[derive(Clone, Default)]
pub(crate) struct StoredPages {
    first_extent: ExtentNumber,
    pages: VecDeque<Arc<PageSummary>>,
    filter: Filter,
    pub listed: ListedPages,
}

impl StoredPages {
    /// Also concerns the page store.
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty() && self.listed.get_index().is_none()
    }

    pub fn count_extents(&self) -> usize {
        self.pages.len() * PAGE_EXTENTS
    }

    pub(super) fn get_extent_time(&self, index: usize) -> Micros {
        self.pages[index / PAGE_EXTENTS].last_times[index % PAGE_EXTENTS]
    }

    fn get_address(&self, index: usize) -> ExtentAddress {
        let (page, index) = (&self.pages[index / PAGE_EXTENTS], index % PAGE_EXTENTS);
        ExtentAddress { page: page.digest, index, checksum: page.checksums[index] }
    }

    fn count_expired_extents(&self, horizon: Micros) -> usize {
        find_partition_point(self.count_extents(), |index| self.get_extent_time(index) < horizon)
    }

    pub(super) fn count_expired_pages(&self, horizon: Micros) -> usize {
        self.count_expired_extents(horizon) / PAGE_EXTENTS
    }

    pub(super) fn get_last_time(&self) -> Option<Micros> {
        self.count_extents().checked_sub(1).map(|index| self.get_extent_time(index))
    }

    /// Returns the first extent whose last record is held, and the record count from its start on.
    pub(super) fn find_first_held_extent(&self, horizon: Micros) -> Option<(ExtentAddress, usize)> {
        let index = self.count_expired_extents(horizon);
        let record_count = (self.count_extents() - index) * EXTENT_LENGTH;
        (record_count > 0).then(|| (self.get_address(index), record_count))
    }

    /// Omits the expired extents, which the latest snapshot may lack.
    fn list_candidates(&self, key: &ReferenceKey, horizon: Micros) -> Vec<ExtentAddress> {
        (self.filter.find_extents(key))
            .filter_map(|extent| Some(extent.checked_sub(self.first_extent)? as usize))
            .filter(|&index| self.get_extent_time(index) >= horizon)
            .map(|index| self.get_address(index))
            .collect()
    }

    /// Adds the reads that `lookup` needs, also in the page store.
    pub fn extend_lookup(&self, lookup: &mut TableLookup) {
        lookup.candidates = self.list_candidates(&lookup.key, lookup.horizon);
        // The filter names an extent once for each matching record.
        lookup.candidates.sort_unstable();
        lookup.candidates.dedup();
        lookup.key_read = self.listed.plan_read(lookup.key, lookup.horizon);
    }

    /// Returns for each of `keys` whether any page may have it, also an expired one or one in the page store.
    pub fn test_keys(&self, keys: &[ReferenceKey]) -> Vec<bool> {
        let view = self.listed.get_index().map(|index| index.get_view());
        let numbers = self.listed.get_numbers();
        self.filter.prefetch_buckets(keys);
        view.iter().for_each(|view| keys.iter().for_each(|key| view.prefetch_key(key)));
        let may_contain = |key| {
            view.as_ref().is_some_and(|view| view.may_contain(key, &numbers))
                || !self.list_candidates(key, 0).is_empty()
        };
        keys.iter().map(may_contain).collect()
    }

    pub fn iterate_digests(&self) -> impl Iterator<Item = Digest> {
        self.pages.iter().map(|page| page.digest)
    }

    /// Appends a full page. Lookups find it after [`Self::flush_pages`].
    pub(super) fn add_page(&mut self, page: &PageIndex) {
        let (mut checksums, mut last_times) = ([0; PAGE_EXTENTS], [0; PAGE_EXTENTS]);
        for (index, extent) in page.iterate_summaries().enumerate() {
            (checksums[index], last_times[index]) = (extent.checksum, extent.last_time);
            self.filter.add_extent(extent.prefixes.iter());
        }
        self.pages.push_back(Arc::new(PageSummary { digest: page.digest, checksums, last_times }));
    }

    pub fn flush_pages(&mut self) {
        self.filter.flush_extents();
    }

    pub(super) fn remove_first_pages(&mut self, page_count: usize) {
        self.pages.drain(..page_count);
        self.first_extent += (page_count * PAGE_EXTENTS) as ExtentNumber;
        self.filter.remove_extents_below(self.first_extent);
    }
}

/// The stored pages of each table. A later snapshot has most of them, and need not read them again.
#[derive(Clone, Default)]
pub struct StoredReferences(pub(crate) Vec<Arc<StoredPages>>);

impl StoredReferences {
    /// Keeps the pages that a later snapshot with `chunk_digests` has, and returns their digests.
    pub fn retain_pages(&mut self, chunk_digests: &[Digest]) -> BTreeSet<Digest> {
        let digests: BTreeSet<_> = chunk_digests.iter().collect();
        for stored in &mut self.0 {
            let last_absent = stored.pages.iter().rposition(|page| !digests.contains(&page.digest));
            let stored = Arc::make_mut(stored);
            stored.remove_first_pages(last_absent.map_or(0, |index| index + 1));
            // The snapshot has its own list, and may continue the index.
            stored.listed.list = Default::default();
        }
        self.0.iter().flat_map(|stored| stored.iterate_digests()).collect()
    }
}
