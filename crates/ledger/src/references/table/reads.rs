//! The reads that a lookup needs. The ledger only names them, and a job performs them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use wulan_types::{ChunkRange, Digest, Micros};

use super::page::{EXTENT_BYTES, INDEX_BYTES};
use crate::references::record::{ReferenceKey, ReferenceRecord};

/// The extents in one generation of the cache, which take 14 MB.
const GENERATION_EXTENTS: usize = 4_096;

/// Names an extent by its content, so that a loaded one is never stale.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ExtentAddress {
    pub page: Digest,
    pub index: usize,
    pub checksum: u32,
}

/// Extents without which an outcome is unknown.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ReferenceReads(pub(crate) BTreeSet<ExtentAddress>);

impl ReferenceReads {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_reads(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Returns `None` if `read_ranges` fails for any extent, or its checksum differs.
    pub fn load_extents(
        self,
        read_ranges: impl FnOnce(&[ChunkRange]) -> Vec<Option<Bytes>>,
    ) -> Option<ReferenceExtents> {
        let create_range = |address: &ExtentAddress| {
            let start = INDEX_BYTES + address.index * EXTENT_BYTES;
            (address.page, start..start + EXTENT_BYTES)
        };
        let ranges: Vec<_> = self.0.iter().map(create_range).collect();
        let mut results = read_ranges(&ranges).into_iter();
        let extents = self.0.into_iter().map(|address| {
            let bytes = results.next()??;
            (crc32fast::hash(&bytes) == address.checksum).then_some((address, bytes))
        });
        Some(ReferenceExtents {
            current: extents.collect::<Option<_>>()?,
            previous: BTreeMap::new(),
        })
    }
}

/// Extents that are loaded and verified.
#[derive(Default)]
pub struct ReferenceExtents {
    current: BTreeMap<ExtentAddress, Bytes>,
    previous: BTreeMap<ExtentAddress, Bytes>,
}

impl ReferenceExtents {
    pub(crate) fn is_full(&self) -> bool {
        self.current.len() >= GENERATION_EXTENTS
    }

    /// Due only after a block has executed, so that a waiting block loses no extent.
    pub(crate) fn evict_extents(&mut self) {
        if self.is_full() {
            self.previous = std::mem::take(&mut self.current);
        }
    }

    pub(crate) fn add_extents(&mut self, other: Self) {
        self.current.extend(other.current);
    }

    fn find_extent(&self, address: &ExtentAddress) -> Option<&Bytes> {
        self.current.get(address).or_else(|| self.previous.get(address))
    }

    /// Fails with all of `addresses` if any is not loaded.
    pub(crate) fn require_extents<'a>(
        &self,
        addresses: impl Iterator<Item = &'a ExtentAddress> + Clone,
    ) -> Result<(), ReferenceReads> {
        if addresses.clone().all(|address| self.find_extent(address).is_some()) {
            return Ok(());
        }
        Err(ReferenceReads(addresses.copied().collect()))
    }

    /// `addresses` have passed [`Self::require_extents`].
    pub(super) fn iterate_records(
        &self,
        addresses: &[ExtentAddress],
    ) -> impl Iterator<Item = ReferenceRecord> {
        (addresses.iter().filter_map(|address| self.find_extent(address)))
            .flat_map(|bytes| bytes.as_chunks().0)
            .map(ReferenceRecord::decode_bytes)
    }
}

/// One key in one table as of one ledger state. It completes without the ledger.
pub(crate) struct TableLookup {
    pub key: ReferenceKey,
    pub horizon: Micros,
    /// The latest record, if it is in memory.
    pub record: Option<ReferenceRecord>,
    pub candidates: Vec<ExtentAddress>,
}

impl TableLookup {
    pub fn is_empty(&self) -> bool {
        self.record.is_none() && self.candidates.is_empty()
    }

    /// Only the latest record counts, so that replicas agree whichever of them are on disk.
    #[inline]
    pub(super) fn select_latest(
        &self,
        records: impl Iterator<Item = ReferenceRecord>,
    ) -> Option<ReferenceRecord> {
        records
            .filter(|record| record.key == self.key && record.last_time >= self.horizon)
            .max_by_key(|record| (record.last_time, record.position))
    }

    /// `candidates` have passed [`ReferenceExtents::require_extents`].
    pub fn find_latest_record(&self, extents: &ReferenceExtents) -> Option<ReferenceRecord> {
        self.record.or_else(|| self.select_latest(extents.iterate_records(&self.candidates)))
    }
}
