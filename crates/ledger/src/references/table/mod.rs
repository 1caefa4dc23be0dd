//! The records of one bank and lifetime: a log in order of expiry, in pages. The full pages that a
//! snapshot has written are only on disk, behind an index. The rest has a hash index in memory.

mod filter;
mod listed;
mod log;
mod page;
mod page_list;
mod reads;
mod snapshot;
mod stored;
mod synthetic;

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use itertools::Itertools;
use wulan_types::{BankId, Lifetime, Micros, PageId};

use self::log::{RecordLog, find_partition_point};
pub(crate) use self::page::TableId;
pub use self::page::{REFERENCE_PAGE_BYTES, encode_reference_pages, find_index_length};
pub(super) use self::reads::TableLookup;
pub use self::reads::{ReferenceExtents, ReferenceReads};
pub(crate) use self::snapshot::REFERENCE_CHUNK_TAGS;
pub(super) use self::snapshot::TableSnapshot;
pub use self::snapshot::{MissingPage, ReferenceEviction, list_stored_pages};
pub(super) use self::stored::StoredPages;
pub use self::stored::StoredReferences;
use self::synthetic::SyntheticPages;
use super::key_usage::KeyUsage;
use super::record::{DetailedRecord, ReferenceKey};
use super::record_page::{EXTENT_LENGTH, REFERENCE_PAGE_LENGTH};
use crate::hash_index::HashIndex;

/// The tables of all banks, by [`TableId::get_index`].
pub(crate) struct ReferenceTables(Vec<ReferenceTable>);

impl ReferenceTables {
    pub fn new(bank_count: usize) -> Self {
        let mut tables = Self(Vec::new());
        tables.extend_tables(bank_count);
        tables
    }

    /// Adds the missing tables of the first `bank_count` banks.
    pub fn extend_tables(&mut self, bank_count: usize) {
        let ids =
            BankId::list_first(bank_count).cartesian_product(Lifetime::ALL).skip(self.0.len());
        self.0.extend(ids.map(|(bank, lifetime)| ReferenceTable::new(TableId { bank, lifetime })));
    }

    pub fn truncate_tables(&mut self, bank_count: usize) {
        self.0.truncate(bank_count * Lifetime::ALL.len());
    }

    pub fn count_banks(&self) -> usize {
        self.0.len() / Lifetime::ALL.len()
    }

    pub fn iterate_tables(&self) -> impl Iterator<Item = &ReferenceTable> {
        self.0.iter()
    }
}

impl Index<TableId> for ReferenceTables {
    type Output = ReferenceTable;

    fn index(&self, id: TableId) -> &ReferenceTable {
        &self.0[id.get_index()]
    }
}

impl IndexMut<TableId> for ReferenceTables {
    fn index_mut(&mut self, id: TableId) -> &mut ReferenceTable {
        &mut self.0[id.get_index()]
    }
}

pub(crate) struct ReferenceTable {
    /// The highest counter of one key. It is local, and only reported: no rollback reverts it.
    pub highest_key_usage: KeyUsage,
    synthetic_pages: SyntheticPages,
    pub stored: Arc<StoredPages>,
    /// The records after `stored`.
    log: RecordLog,
    /// Of `log`. Each eviction rebuilds it.
    index: HashIndex,
    hasher: ahash::RandomState,
}

impl ReferenceTable {
    fn new(id: TableId) -> Self {
        Self {
            highest_key_usage: KeyUsage::default(),
            synthetic_pages: SyntheticPages::default(),
            stored: Arc::default(),
            log: RecordLog::new(id),
            index: HashIndex::default(),
            hasher: ahash::RandomState::new(),
        }
    }

    pub fn get_id(&self) -> TableId {
        self.log.id
    }

    /// Adds `count` records to an empty table. `is_listed` tells whether its pages go to the page store.
    pub fn add_synthetic_records(&mut self, count: u32, is_listed: bool) {
        let page_count = count as usize / REFERENCE_PAGE_LENGTH;
        self.synthetic_pages = SyntheticPages { count: page_count, is_listed };
        for number in page_count * REFERENCE_PAGE_LENGTH..count as usize {
            self.push_record(synthetic::create_record(self.log.id, number).into(), is_listed);
        }
    }

    /// Returns the index in memory with the hash of `key`, unless it is empty.
    fn hash_key(&self, key: ReferenceKey) -> Option<(&HashIndex, u64)> {
        (self.log.count_records() > 0).then(|| (&self.index, self.hasher.hash_one(key)))
    }

    pub(super) fn prefetch_key(&self, key: ReferenceKey) {
        self.hash_key(key).inspect(|(index, hash)| index.prefetch_hash(*hash));
    }

    /// Finds the records in memory. [`StoredPages::extend_lookup`] adds the others.
    #[inline]
    pub(super) fn look_up_key(&self, key: ReferenceKey, horizon: Micros) -> TableLookup {
        let mut lookup = TableLookup::new(key, horizon);
        if let Some((index, hash)) = self.hash_key(key) {
            for record in index.iterate_rows(hash).map(|row| self.log.get_record(row as usize)) {
                if record.key == key && record.last_time >= horizon {
                    lookup.records.push(record);
                }
            }
        }
        lookup
    }

    /// The held records are the latest, as they expire in order. The count includes the expired
    /// records of the first held extent or stored page.
    pub(super) fn estimate_held_count(&self, horizon: Micros) -> usize {
        let first_extent = self.stored.find_first_held_extent(horizon);
        let listed_count = self.stored.listed.list.find_held_pages(horizon).count();
        (self.synthetic_pages.count + listed_count) * REFERENCE_PAGE_LENGTH
            + first_extent.map_or(0, |(_, record_count)| record_count)
            + (self.log.count_records() - self.log.count_expired_records(horizon))
    }

    /// Applies the monotonic `is_below_limit` to the exact count. It needs a read only near the limit.
    pub(super) fn test_held_count(
        &self,
        horizon: Micros,
        extents: &ReferenceExtents,
        is_below_limit: impl Fn(usize) -> bool,
    ) -> Result<bool, ReferenceReads> {
        let total_count = self.synthetic_pages.count * REFERENCE_PAGE_LENGTH
            + self.stored.count_extents() * EXTENT_LENGTH
            + self.stored.listed.count_records()
            + self.log.count_records();
        if is_below_limit(total_count) {
            return Ok(true);
        }
        let mut held_count = self.estimate_held_count(horizon);
        let is_near_limit =
            |margin| !is_below_limit(held_count) && is_below_limit(held_count - margin);
        if let Some((address, _)) = self.stored.find_first_held_extent(horizon) {
            if is_near_limit(EXTENT_LENGTH) {
                held_count -= extents.count_expired_in_extent(address, horizon)?;
            }
        } else if let Some(number) = self.stored.listed.list.find_held_pages(horizon).next()
            && is_near_limit(REFERENCE_PAGE_LENGTH)
        {
            let id = PageId { table: self.log.id.get_number(), number };
            held_count -= extents.count_expired_in_page(id, horizon)?;
        }
        Ok(is_below_limit(held_count))
    }

    /// Returns the lowest horizon that leaves `capacity` records before `expiry_horizon`, or zero if
    /// there are no more. It counts whole extents, whose times need no read.
    pub(super) fn find_capacity_horizon(&self, expiry_horizon: Micros, capacity: u32) -> Micros {
        let stored_count = self.stored.count_extents();
        let get_extent_time = |index: usize| match index.checked_sub(stored_count) {
            None => self.stored.get_extent_time(index),
            Some(index) => self.log.get_record((index + 1) * EXTENT_LENGTH - 1).last_time,
        };
        let extent_count = stored_count + self.log.count_records() / EXTENT_LENGTH;
        let expired_count =
            find_partition_point(extent_count, |index| get_extent_time(index) < expiry_horizon);
        (expired_count.checked_sub((capacity as usize).div_ceil(EXTENT_LENGTH) + 1))
            .map_or(0, |index| get_extent_time(index) + 1)
    }

    /// Counts the records of `key` from `horizon` on.
    pub(super) fn count_copies(
        &self,
        key: ReferenceKey,
        horizon: Micros,
        extents: &ReferenceExtents,
    ) -> Result<usize, ReferenceReads> {
        let mut lookup = self.look_up_key(key, horizon);
        self.stored.extend_lookup(&mut lookup);
        extents.require_lookups([&lookup].into_iter())?;
        Ok(lookup.iterate_records(extents).count())
    }

    pub(super) fn record_key_usage(&mut self, usage: KeyUsage, horizon: Micros) {
        if usage.count_records(horizon) >= self.highest_key_usage.count_records(horizon) {
            self.highest_key_usage = usage;
        }
    }

    pub(super) fn get_last_time(&self) -> Micros {
        match self.log.count_records() {
            0 if self.synthetic_pages.count > 0 => Micros::MAX,
            0 => self.stored.listed.get_last_time().or(self.stored.get_last_time()).unwrap_or(0),
            record_count => self.log.get_record(record_count - 1).last_time,
        }
    }

    /// `record.last_time` is at least [`Self::get_last_time`]. `is_listed` tells whether full pages go to the page store.
    pub(super) fn push_record(&mut self, record: DetailedRecord, is_listed: bool) {
        self.index.insert_row(self.hasher.hash_one(record.key), self.log.count_records() as u32);
        self.log.push_record(record, is_listed);
    }

    /// Reverts the latest insertion that is not yet reverted.
    pub fn revert_insertion(&mut self) {
        if let Some(record) = self.log.pop_record() {
            self.index
                .remove_row(self.hasher.hash_one(record.key), self.log.count_records() as u32);
        }
    }

    fn rebuild_index(&mut self) {
        // About as many records will follow as were evicted, so the index need not grow again.
        self.index = HashIndex::with_capacity(self.index.count_rows() * 3 / 4);
        for (row, key) in (0..).zip(self.log.iterate_keys()) {
            self.index.insert_row(self.hasher.hash_one(key), row);
        }
    }
}
