//! The reads that a lookup needs. The ledger only names them, and a job performs them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use wulan_types::{Digest, Micros, PageId, RecordFile, RecordStore, TableNumber};

use super::listed::{KeyRead, KeyRecords};
use super::page::{EXTENT_BYTES, INDEX_BYTES};
use crate::references::record::{DetailedRecord, ReferenceKey, ReferenceRecord};
use crate::references::record_page::{REFERENCE_PAGE_LENGTH, read_last_times};

/// The size of one generation of the cache.
const GENERATION_BYTES: usize = 14 << 20;
/// The size of a key's entry in it, if that has one record.
const KEY_ENTRY_BYTES: usize = 256;

/// Names an extent of a snapshot's chunk by its content, so that a loaded one is never stale.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ExtentAddress {
    pub page: Digest,
    pub index: usize,
    pub checksum: u32,
}

/// The stored records without which an outcome is unknown.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ReferenceReads {
    extents: BTreeSet<ExtentAddress>,
    keys: BTreeMap<(TableNumber, ReferenceKey), KeyRead>,
    /// The pages whose expired records are counted.
    pages: BTreeSet<PageId>,
}

impl ReferenceReads {
    pub fn is_empty(&self) -> bool {
        self.extents.is_empty() && self.keys.is_empty() && self.pages.is_empty()
    }

    pub fn add_reads(&mut self, other: Self) {
        self.extents.extend(other.extents);
        self.keys.extend(other.keys);
        self.pages.extend(other.pages);
    }

    /// Adds all that `lookup` needs.
    pub(crate) fn add_lookup(&mut self, lookup: &TableLookup) {
        self.extents.extend(&lookup.candidates);
        self.keys.extend(lookup.key_read.iter().map(|read| (read.get_name(), read.clone())));
    }

    fn read_extents(&self, store: &dyn RecordStore) -> Option<BTreeMap<ExtentAddress, Bytes>> {
        let create_range = |address: &ExtentAddress| {
            let start = INDEX_BYTES + address.index * EXTENT_BYTES;
            (RecordFile::Chunk(address.page), start..start + EXTENT_BYTES)
        };
        let ranges = Vec::from_iter(self.extents.iter().map(create_range));
        let mut results = store.read_ranges(&ranges).into_iter();
        let extents = self.extents.iter().map(|&address| {
            let bytes = results.next()??;
            (crc32fast::hash(&bytes) == address.checksum).then_some((address, bytes))
        });
        extents.collect()
    }

    /// Returns `None` if a page is missing or damaged.
    pub fn load_extents(self, store: &dyn RecordStore) -> Option<ReferenceExtents> {
        let extents = self.read_extents(store)?;
        let (names, reads): (Vec<_>, Vec<_>) = self.keys.into_iter().unzip();
        let keys = names.into_iter().zip(KeyRead::read_records(store, &reads).ok()?).collect();
        let last_times =
            self.pages.into_iter().map(|id| Some((id, read_last_times(store, id).ok()?)));
        let current = Generation { extents, keys, last_times: last_times.collect::<Option<_>>()? };
        Some(ReferenceExtents { current, previous: Generation::default() })
    }
}

#[derive(Default)]
struct Generation {
    extents: BTreeMap<ExtentAddress, Bytes>,
    keys: BTreeMap<(TableNumber, ReferenceKey), KeyRecords>,
    last_times: BTreeMap<PageId, Vec<Micros>>,
}

/// The verified results of reads.
#[derive(Default)]
pub struct ReferenceExtents {
    current: Generation,
    previous: Generation,
}

impl ReferenceExtents {
    pub(crate) fn is_full(&self) -> bool {
        let Generation { extents, keys, last_times } = &self.current;
        extents.len() * EXTENT_BYTES
            + keys.len() * KEY_ENTRY_BYTES
            + last_times.len() * REFERENCE_PAGE_LENGTH * size_of::<Micros>()
            >= GENERATION_BYTES
    }

    /// Due only after a block has executed, so that a waiting block loses no result.
    pub(crate) fn evict_extents(&mut self) {
        if self.is_full() {
            self.previous = std::mem::take(&mut self.current);
        }
    }

    pub(crate) fn add_extents(&mut self, Self { current: other, .. }: Self) {
        self.current.extents.extend(other.extents);
        self.current.keys.extend(other.keys);
        self.current.last_times.extend(other.last_times);
    }

    fn find_result<'a, T>(&'a self, find: impl Fn(&'a Generation) -> Option<T>) -> Option<T> {
        find(&self.current).or_else(|| find(&self.previous))
    }

    /// Returns the records of `address`, if it is loaded.
    fn find_extent(&self, address: &ExtentAddress) -> Option<impl Iterator<Item = DetailedRecord>> {
        let bytes = self.find_result(|own| own.extents.get(address))?;
        Some(bytes.as_chunks().0.iter().map(|own| ReferenceRecord::decode_bytes(own).into()))
    }

    fn find_key(&self, read: &KeyRead) -> Option<&KeyRecords> {
        self.find_result(|own| {
            own.keys.get(&read.get_name()).filter(|own| read.is_answered_by(own))
        })
    }

    pub(super) fn count_expired_in_extent(
        &self,
        address: ExtentAddress,
        horizon: Micros,
    ) -> Result<usize, ReferenceReads> {
        let records = (self.find_extent(&address))
            .ok_or_else(|| ReferenceReads { extents: [address].into(), ..Default::default() })?;
        Ok(records.take_while(|record| record.last_time < horizon).count())
    }

    pub(super) fn count_expired_in_page(
        &self,
        id: PageId,
        horizon: Micros,
    ) -> Result<usize, ReferenceReads> {
        let last_times = (self.find_result(|own| own.last_times.get(&id)))
            .ok_or_else(|| ReferenceReads { pages: [id].into(), ..Default::default() })?;
        Ok(last_times.partition_point(|&time| time < horizon))
    }

    /// Fails with the reads of all `lookups` if any of them is missing.
    pub(crate) fn require_lookups<'a>(
        &self,
        lookups: impl Iterator<Item = &'a TableLookup> + Clone,
    ) -> Result<(), ReferenceReads> {
        let is_loaded = |lookup: &TableLookup| {
            lookup.candidates.iter().all(|address| self.find_extent(address).is_some())
                && lookup.key_read.as_ref().is_none_or(|read| self.find_key(read).is_some())
        };
        if lookups.clone().all(is_loaded) {
            return Ok(());
        }
        let mut reads = ReferenceReads::default();
        lookups.for_each(|lookup| reads.add_lookup(lookup));
        Err(reads)
    }
}

/// One key in one table as of one ledger state. It completes without the ledger.
pub(crate) struct TableLookup {
    pub key: ReferenceKey,
    pub horizon: Micros,
    /// Those in memory.
    pub records: Vec<DetailedRecord>,
    pub candidates: Vec<ExtentAddress>,
    pub key_read: Option<KeyRead>,
}

impl TableLookup {
    pub fn new(key: ReferenceKey, horizon: Micros) -> Self {
        Self { key, horizon, records: Vec::new(), candidates: Vec::new(), key_read: None }
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && !self.needs_reads()
    }

    pub fn needs_reads(&self) -> bool {
        !self.candidates.is_empty() || self.key_read.is_some()
    }

    /// Returns the key's records from the horizon on, in no order. It has passed
    /// [`ReferenceExtents::require_lookups`].
    pub fn iterate_records<'a>(
        &'a self,
        extents: &'a ReferenceExtents,
    ) -> impl Iterator<Item = DetailedRecord> {
        let listed = self.key_read.iter().filter_map(|read| extents.find_key(read));
        (self.candidates.iter().filter_map(|address| extents.find_extent(address)).flatten())
            .chain(listed.flat_map(|result| &result.records).chain(&self.records).copied())
            .filter(|record| record.key == self.key && record.last_time >= self.horizon)
    }

    /// Only the latest record counts, so that replicas agree whichever of them are on disk.
    pub fn find_latest_record(&self, extents: &ReferenceExtents) -> Option<DetailedRecord> {
        self.iterate_records(extents).max_by_key(|record| (record.last_time, record.position))
    }
}
