//! The reads that a lookup needs. The ledger only names them, and a job performs them.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use wulan_types::{ChunkRange, Digest, Micros};

use super::ReferenceStatus;
use super::log::{HEADER_BYTES, RECORD_BYTES, Record, ReferenceKey, decode_record};
use crate::rules::ledger::duplicates::Fingerprint;

/// The records of one extent, which is the unit of a read and is shorter than 4 KiB.
pub(super) const EXTENT_LENGTH: usize = 64;
const EXTENT_BYTES: usize = EXTENT_LENGTH * RECORD_BYTES;
/// The extents in one generation of the cache, which take 14 MB.
const GENERATION_EXTENTS: usize = 4_096;

/// Names an extent by its content, so that a loaded one is never stale.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ExtentAddress {
    pub page: Digest,
    pub index: usize,
    pub checksum: u32,
}

/// Extents without which an outcome is unknown.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ReferenceReads(pub(super) BTreeSet<ExtentAddress>);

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
            let start = HEADER_BYTES + address.index * EXTENT_BYTES;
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
    pub(super) fn is_full(&self) -> bool {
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

    pub(super) fn iterate_records(
        &self,
        addresses: &[ExtentAddress],
    ) -> Result<impl Iterator<Item = Record>, ReferenceReads> {
        if !addresses.iter().all(|address| self.find_extent(address).is_some()) {
            return Err(ReferenceReads(addresses.iter().copied().collect()));
        }
        Ok(addresses
            .iter()
            .filter_map(|address| self.find_extent(address))
            .flat_map(|bytes| bytes.as_chunks().0)
            .map(decode_record))
    }
}

/// One reference as of one ledger state. It completes without the ledger.
pub struct ReferenceLookup {
    pub(super) key: ReferenceKey,
    pub(super) ledger_time: Micros,
    /// The record, if it is in memory.
    pub(super) record: Option<Record>,
    pub(super) candidates: Vec<ExtentAddress>,
}

impl ReferenceLookup {
    pub(super) fn find_record(
        &self,
        extents: &ReferenceExtents,
    ) -> Result<Option<Record>, ReferenceReads> {
        if self.record.is_some() {
            return Ok(self.record);
        }
        let mut records = extents.iterate_records(&self.candidates)?;
        Ok(records.find(|record| record.holds_key(self.key, self.ledger_time)))
    }

    pub(super) fn compare_content(
        &self,
        content: Fingerprint,
        extents: &ReferenceExtents,
    ) -> Result<ReferenceStatus, ReferenceReads> {
        Ok(match self.find_record(extents)? {
            None => ReferenceStatus::Unused,
            Some(first) if first.content == content => ReferenceStatus::Settled(first.position),
            Some(_first) => ReferenceStatus::Conflict,
        })
    }
}
