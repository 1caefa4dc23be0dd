//! Reads a segment with few requests: one for a file's footer, one for a page of its table or
//! index, and one for the item. Footers and table pages are cached.

use std::io;
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;
use wulan_types::{
    Batch, BatchId, Block, BlockCertificate, Digest, Height, Micros, ReplicaId, Request,
};

use super::format::{BlockRemittances, SegmentDescription, ShareRecord, split_requests};
use super::index::{IndexKey, KeyHash, search_page};
use super::name::{Segment, SegmentFile};
use super::source::SegmentSource;
use super::table::{TableReader, load_once};
use crate::error::create_data_error;
use crate::file_system::allow_missing;
use crate::history::error::{HeightContext, ReadError};
use crate::history::packed_block::unpack_block;
use crate::history::reader::{BlockMatches, HistoryReader};
use crate::history::stored_block::EncodedBatch;

/// Verifies the checksum of all that it reads. Only the verifier detects a forged file.
pub struct SegmentReader {
    source: Arc<dyn SegmentSource>,
    pub(super) cluster_id: Digest,
    segment: Segment,
    reads_ahead: bool,
    tables: [OnceLock<TableReader>; SegmentFile::ALL.len()],
    last_record: Mutex<Option<(Height, Arc<ShareRecord>)>>,
}

impl SegmentReader {
    /// Reads nothing yet.
    pub fn new(source: Arc<dyn SegmentSource>, cluster_id: Digest, segment: Segment) -> Self {
        let (tables, last_record) = Default::default();
        Self { source, cluster_id, segment, reads_ahead: false, tables, last_record }
    }

    /// Makes few large reads, for a scan in ascending order.
    pub fn with_read_ahead(self) -> Self {
        Self { reads_ahead: true, tables: Default::default(), ..self }
    }

    /// Returns a reader that shares no cache with this one.
    pub(super) fn reopen_files(&self) -> Self {
        Self::new(self.source.clone(), self.cluster_id, self.segment)
    }

    pub fn read_description(&self, file: SegmentFile) -> Result<SegmentDescription, ReadError> {
        Ok(self.open_table(file).with_height(self.segment.first_height)?.footer.description)
    }

    /// Needs only the `.remittances` file.
    pub fn read_remittances(&self, height: Height) -> Result<BlockRemittances, ReadError> {
        self.load_value(SegmentFile::Remittances, height).with_height(height)
    }

    pub(super) fn open_table(&self, file: SegmentFile) -> io::Result<&TableReader> {
        load_once(&self.tables[file as usize], || {
            let source = self.source.clone();
            TableReader::open_file(source, self.cluster_id, self.segment, file, self.reads_ahead)
        })
    }

    pub(super) fn load_value<T: borsh::BorshDeserialize>(
        &self,
        file: SegmentFile,
        height: Height,
    ) -> io::Result<T> {
        let table = self.open_table(file)?;
        table.items.read_value(table.read_row(height)?.extent)
    }

    pub(crate) fn load_block(&self, height: Height) -> io::Result<Arc<Block>> {
        let table = self.open_table(SegmentFile::Blocks)?;
        let extent = table.read_row(height)?.extent;
        if extent.get_frame().is_none() {
            return table.items.read_value(extent).map(Arc::new);
        }
        let read_batches = || {
            let extents = Vec::from_iter(self.load_record(height)?.batches.iter().map(|own| own.1));
            self.open_table(SegmentFile::Share)?.items.read_extents(&extents)
        };
        unpack_block(table.items.read_bytes(extent)?, read_batches).map(Arc::new)
    }

    /// Returns the ledger time and the digest of the header at `height`.
    pub(crate) fn load_header_summary(&self, height: Height) -> io::Result<(Micros, Digest)> {
        let row = self.open_table(SegmentFile::Blocks)?.read_row(height)?;
        Ok((row.ledger_time, row.header_digest))
    }

    /// Returns the member of the `.share` file, and the heights at which it lacks an assigned form.
    pub(crate) fn load_share_details(
        &self,
    ) -> io::Result<(Option<ReplicaId>, RangeInclusiveSet<Height>)> {
        let details = &self.open_table(SegmentFile::Share)?.footer.details;
        let heights = self.segment.get_heights();
        let is_valid = |run: &&RangeInclusive<Height>| {
            !run.is_empty() && heights.contains(run.start()) && heights.contains(run.end())
        };
        Ok((details.member, details.missing_shares.iter().filter(is_valid).cloned().collect()))
    }

    /// Another member's shards add no redundancy, so they must not pass for those of `member`.
    pub(crate) fn verify_member(&self, member: ReplicaId) -> io::Result<()> {
        let found = self.open_table(SegmentFile::Share)?.footer.details.member;
        let create_error =
            || create_data_error(format!("the share is of member {found:?}, expected {member}"));
        (found == Some(member)).then_some(()).ok_or_else(create_error)
    }

    /// Returns the record with absolute offsets.
    pub(super) fn load_record(&self, height: Height) -> io::Result<Arc<ShareRecord>> {
        if let Some((_, record)) = self.last_record.lock().as_ref().filter(|last| last.0 == height)
        {
            return Ok(record.clone());
        }
        let table = self.open_table(SegmentFile::Share)?;
        let record_extent = table.read_row(height)?.extent;
        let mut record: ShareRecord = table.items.read_value(record_extent)?;
        let batch_extents = record.batches.iter_mut().map(|(_, extent)| extent);
        for extent in
            batch_extents.chain(&mut record.requests).filter(|own| own.get_frame().is_none())
        {
            extent.offset = extent.offset.saturating_add(record_extent.get_end());
        }
        Ok(self.last_record.lock().insert((height, Arc::new(record))).1.clone())
    }

    pub(crate) fn load_certificate(&self, height: Height) -> io::Result<BlockCertificate> {
        Ok(self.load_record(height)?.certificate.clone())
    }

    /// Returns `None` if block `height` has no batch with `id`.
    pub(crate) fn load_batch(
        &self,
        height: Height,
        id: &BatchId,
    ) -> io::Result<Option<EncodedBatch>> {
        let record = self.load_record(height)?;
        let Some(&(label, extent)) = record.batches.iter().find(|(label, _)| label.id == *id)
        else {
            return Ok(None);
        };
        let bytes = self.open_table(SegmentFile::Share)?.items.read_bytes(extent)?;
        Ok(Some(EncodedBatch { label, bytes }))
    }

    /// Reads the single requests in the `.share` file.
    pub(crate) fn load_requests(&self, height: Height) -> io::Result<Vec<Request>> {
        let Some(extent) = self.load_record(height)?.requests else { return Ok(Vec::new()) };
        self.open_table(SegmentFile::Share)?.items.read_value(extent)
    }

    /// Returns those of `heights` that the index lists for `hash`.
    pub(crate) fn search_index(
        &self,
        hash: KeyHash,
        heights: &RangeInclusive<Height>,
    ) -> io::Result<Vec<Height>> {
        let table = self.open_table(SegmentFile::Blocks)?;
        let pages = &table.footer.details.index_pages;
        let Some(&(_, extent)) = pages.get(pages.partition_point(|&(last, _)| last < hash)) else {
            return Ok(Vec::new());
        };
        let offsets =
            search_page(&table.items.clone_without_read_ahead().read_bytes(extent)?, hash)?;
        if !offsets.is_sorted_by(|left, right| left < right) {
            return Err(create_data_error(format!("the postings of hash {hash} do not ascend")));
        }
        let found = offsets.iter().map(|offset| offset.saturating_add(self.segment.first_height));
        Ok(found.filter(|height| heights.contains(height)).collect())
    }
}

impl HistoryReader for SegmentReader {
    fn get_heights(&self) -> RangeInclusive<Height> {
        self.segment.get_heights()
    }

    fn read_block(&self, height: Height) -> Result<(Arc<Block>, BlockCertificate), ReadError> {
        Ok((self.read_block_only(height)?, self.load_certificate(height).with_height(height)?))
    }

    fn read_block_only(&self, height: Height) -> Result<Arc<Block>, ReadError> {
        self.load_block(height).with_height(height)
    }

    fn read_batch(&self, height: Height, id: &BatchId) -> Result<Arc<Batch>, ReadError> {
        let batch = self.load_batch(height, id).with_height(height)?;
        batch.ok_or(ReadError::Missing { height })?.decode_bytes().with_height(height)
    }

    fn read_single_requests(&self, height: Height) -> Result<Vec<Request>, ReadError> {
        let mut requests = self.load_requests(height).with_height(height)?;
        match self.read_remittances(height) {
            Err(ReadError::Missing { .. }) => {}
            remittances => requests.extend(remittances?.requests),
        }
        Ok(requests)
    }

    fn read_encoded_batch(&self, height: Height, id: &BatchId) -> Result<Bytes, ReadError> {
        let batch = self.load_batch(height, id).with_height(height)?;
        Ok(batch.ok_or(ReadError::Missing { height })?.bytes)
    }

    fn read_encoded_requests(&self, height: Height) -> Result<Vec<Bytes>, ReadError> {
        let remittances = self.open_table(SegmentFile::Remittances).and_then(|table| {
            split_requests(table.items.read_bytes(table.read_row(height)?.extent)?)
        });
        let mut requests = allow_missing(remittances).with_height(height)?.unwrap_or_default();
        let others = self.load_requests(height).with_height(height)?;
        requests.extend(others.iter().map(|request| request.get_bytes().clone()));
        Ok(requests)
    }

    fn read_header_digests(
        &self,
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<Digest>, ReadError> {
        heights.map(|height| Ok(self.load_header_summary(height).with_height(height)?.1)).collect()
    }

    fn find_next_block(&self, height: Height) -> Result<Option<(Height, Micros)>, ReadError> {
        let height = height.max(self.segment.first_height);
        let read_time = || Ok((height, self.load_header_summary(height).with_height(height)?.0));
        (height <= self.segment.last_height).then(read_time).transpose()
    }

    fn find_blocks(
        &self,
        key: &IndexKey,
        heights: RangeInclusive<Height>,
    ) -> Result<BlockMatches, ReadError> {
        let height = *heights.start();
        if !self.segment.get_heights().contains(&height) {
            return Err(ReadError::Missing { height });
        }
        Ok(BlockMatches {
            heights: self.search_index(key.compute_hash(), &heights).with_height(height)?,
            next_height: self.segment.last_height.min(*heights.end()) + 1,
        })
    }
}
