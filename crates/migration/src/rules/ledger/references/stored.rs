//! What memory keeps of one bank's pages that are only on disk, as chunks of a snapshot.

use std::collections::VecDeque;
use std::sync::Arc;

use wulan_types::{Digest, Micros};

use super::filter::{ExtentNumber, Filter};
use super::log::{
    Page, REFERENCE_PAGE_LENGTH, ReferenceKey, decode_key, decode_record, find_partition_point,
};
use super::reads::{EXTENT_LENGTH, ExtentAddress};

const PAGE_EXTENTS: usize = REFERENCE_PAGE_LENGTH / EXTENT_LENGTH;

struct PageSummary {
    digest: Digest,
    checksums: [u32; PAGE_EXTENTS],
    /// The expiry of each extent's last record.
    expiries: [Micros; PAGE_EXTENTS],
}

/// Consecutive full pages. A clone shares their summaries and the filter.
#[derive(Clone, Default)]
pub(crate) struct StoredPages {
    first_extent: ExtentNumber,
    pages: VecDeque<Arc<PageSummary>>,
    pub(super) filter: Filter,
}

impl StoredPages {
    pub(super) fn count_extents(&self) -> usize {
        self.pages.len() * PAGE_EXTENTS
    }

    fn get_expiry(&self, index: usize) -> Micros {
        self.pages[index / PAGE_EXTENTS].expiries[index % PAGE_EXTENTS]
    }

    fn get_address(&self, index: usize) -> ExtentAddress {
        let (page, index) = (&self.pages[index / PAGE_EXTENTS], index % PAGE_EXTENTS);
        ExtentAddress { page: page.digest, index, checksum: page.checksums[index] }
    }

    fn count_expired_extents(&self, ledger_time: Micros) -> usize {
        find_partition_point(self.count_extents(), |index| self.get_expiry(index) < ledger_time)
    }

    pub(super) fn count_expired_pages(&self, ledger_time: Micros) -> usize {
        self.count_expired_extents(ledger_time) / PAGE_EXTENTS
    }

    pub(super) fn get_last_expiry(&self) -> Option<Micros> {
        self.count_extents().checked_sub(1).map(|index| self.get_expiry(index))
    }

    /// Returns the first extent whose last record is held, and the record count from its start on.
    pub(super) fn find_first_held_extent(
        &self,
        ledger_time: Micros,
    ) -> Option<(ExtentAddress, usize)> {
        let index = self.count_expired_extents(ledger_time);
        let record_count = (self.count_extents() - index) * EXTENT_LENGTH;
        (record_count > 0).then(|| (self.get_address(index), record_count))
    }

    /// Omits the expired extents, which the latest snapshot may lack.
    pub(super) fn list_candidates(
        &self,
        key: &ReferenceKey,
        ledger_time: Micros,
    ) -> Vec<ExtentAddress> {
        (self.filter.find_extents(key))
            .filter_map(|extent| Some(extent.checked_sub(self.first_extent)? as usize))
            .filter(|&index| self.get_expiry(index) >= ledger_time)
            .map(|index| self.get_address(index))
            .collect()
    }

    pub fn iterate_digests(&self) -> impl Iterator<Item = Digest> {
        self.pages.iter().map(|page| page.digest)
    }

    /// Appends a full page. Lookups find it after [`Self::flush_pages`].
    pub fn add_page(&mut self, page: &Page) {
        let extents = page.get_encodings().as_chunks::<EXTENT_LENGTH>().0;
        extents.iter().for_each(|extent| self.filter.add_extent(extent.iter().map(decode_key)));
        self.pages.push_back(Arc::new(PageSummary {
            digest: page.create_chunk().digest,
            checksums: std::array::from_fn(|index| crc32fast::hash(extents[index].as_flattened())),
            expiries: std::array::from_fn(|index| {
                decode_record(&extents[index][EXTENT_LENGTH - 1]).expires_at
            }),
        }));
    }

    pub fn flush_pages(&mut self) {
        self.filter.flush_extents();
    }
}
