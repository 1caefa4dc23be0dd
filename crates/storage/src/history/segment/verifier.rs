//! The one definition of an intact segment, for the scrub, the archive and the audit.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use rangemap::RangeInclusiveSet;
use wulan_types::{Block, Digest, Height, ReplicaId, Request, Signable};

use super::format::{BlockRemittances, Extent, SegmentDescription};
use super::index::{IndexBuilder, list_key_hashes};
use super::linked_ranges::LinkedRanges;
use super::name::{Segment, SegmentFile};
use super::reader::SegmentReader;
use super::source::SegmentSource;
use crate::error::create_data_error;
use crate::file_system::allow_missing;
use crate::history::error::{ReadError, is_transient_error};
use crate::history::reader::HistoryReader;
use crate::history::stored_block::{
    BatchLabel, StoredBlock, VerificationDepth, has_legacy_absence, has_requests,
};

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct SegmentReport {
    /// `None` if no file has a valid footer.
    pub description: Option<SegmentDescription>,
    /// The member of the `.share` file.
    pub member: Option<ReplicaId>,
    /// The first cause for each file that is damaged, or required and absent.
    pub damaged_files: BTreeMap<SegmentFile, String>,
    /// The heights whose block, certificate or stored form of a batch is lost.
    pub damaged: RangeInclusiveSet<Height>,
    /// The heights that were sealed without the assigned form of a batch.
    pub missing_shares: RangeInclusiveSet<Height>,
}

impl SegmentReport {
    pub fn is_complete(&self) -> bool {
        self.damaged_files.is_empty() && self.missing_shares.is_empty()
    }

    /// Returns the value of `result`, or records that `file` is damaged at `heights`.
    fn check_result<T>(
        &mut self,
        file: SegmentFile,
        heights: Option<RangeInclusive<Height>>,
        result: io::Result<T>,
    ) -> Result<Option<T>, ReadError> {
        let error = match result {
            Ok(value) => return Ok(Some(value)),
            Err(error) => error,
        };
        if is_transient_error(&error) {
            return Err(ReadError::Unavailable { cause: error.to_string() });
        }
        self.damaged_files.entry(file).or_insert_with(|| error.to_string());
        self.damaged.extend(heights.filter(|_| file != SegmentFile::Remittances));
        Ok(None)
    }
}

/// Reads all files of `segment`. It fails only with [`ReadError::Unavailable`].
pub fn verify_segment(
    source: Arc<dyn SegmentSource>,
    cluster_id: Digest,
    segment: Segment,
    depth: VerificationDepth,
) -> Result<SegmentReport, ReadError> {
    verify_segment_with(source, cluster_id, segment, depth, &mut |_| {})
}

/// Like [`verify_segment`]. Beyond [`VerificationDepth::Checksums`], it visits the valid blocks in
/// order, with the requests of the `.remittances` file.
pub fn verify_segment_with(
    source: Arc<dyn SegmentSource>,
    cluster_id: Digest,
    segment: Segment,
    depth: VerificationDepth,
    visit: &mut dyn FnMut(&StoredBlock),
) -> Result<SegmentReport, ReadError> {
    let mut verifier = SegmentVerifier::check_footers(source, cluster_id, segment)?;
    while verifier.verify_next_height(depth, visit)?.is_some() {}
    verifier.finish_report(depth)
}

fn require_match(is_equal: bool, subject: &str, height: Height) -> io::Result<()> {
    let create_error =
        || create_data_error(format!("{subject} does not match the block at height {height}"));
    is_equal.then_some(()).ok_or_else(create_error)
}

/// A verification in steps of one height.
pub struct SegmentVerifier {
    reader: SegmentReader,
    pub report: SegmentReport,
    /// The files with a valid footer.
    files: Vec<SegmentFile>,
    remaining_heights: RangeInclusive<Height>,
    index: IndexBuilder,
}

impl SegmentVerifier {
    /// Reads only the ends of the files, which finds those that are absent, truncated or foreign.
    pub fn check_footers(
        source: Arc<dyn SegmentSource>,
        cluster_id: Digest,
        segment: Segment,
    ) -> Result<Self, ReadError> {
        let reader = SegmentReader::new(source, cluster_id, segment).with_read_ahead();
        let (mut report, mut files) = (SegmentReport::default(), Vec::new());
        for file in SegmentFile::ALL {
            let result = reader.open_table(file).and_then(|table| {
                let description = table.footer.description;
                let is_equal = *report.description.get_or_insert(description) == description;
                require_match(is_equal, "the footer", segment.last_height).map(|()| file)
            });
            let is_optional = file == SegmentFile::Remittances;
            let result = if is_optional { allow_missing(result) } else { result.map(Some) };
            files.extend(report.check_result(file, Some(segment.get_heights()), result)?.flatten());
        }
        if files.contains(&SegmentFile::Share) {
            (report.member, report.missing_shares) =
                reader.load_share_details().unwrap_or_default();
        }
        let (remaining_heights, index) = (segment.get_heights(), IndexBuilder::default());
        Ok(Self { reader, report, files, remaining_heights, index })
    }

    /// Returns what the valid footers say of the links.
    pub(crate) fn get_linked_ranges(&self) -> LinkedRanges {
        let tables = self.files.iter().flat_map(|&file| self.reader.open_table(file));
        LinkedRanges::merge_ranges(tables.map(|table| &table.items.linked_ranges))
    }

    /// Divides the heights among up to `count` verifiers, by the size of their blocks, for the caller's
    /// threads. Once they are done, [`Self::append_part`] must take them in their order.
    pub fn split_heights(&mut self, count: u64) -> Vec<Self> {
        let first_height = *self.reader.get_heights().start();
        let table = self.reader.open_table(SegmentFile::Blocks);
        let mut total_bytes = 0;
        let offsets = Vec::from_iter(self.remaining_heights.by_ref().map(|height| {
            let row = table.as_ref().ok().and_then(|table| table.read_row(height).ok());
            let end = total_bytes + row.map_or(0, |row| u64::from(row.extent.length));
            (height, std::mem::replace(&mut total_bytes, end))
        }));
        let part_bytes = offsets.last().map_or(0, |last| last.1) / count + 1;
        let create_part = |run: &[(Height, u64)]| Self {
            reader: self.reader.reopen_files().with_read_ahead(),
            report: self.report.clone(),
            files: self.files.clone(),
            remaining_heights: run[0].0..=run[run.len() - 1].0,
            index: IndexBuilder::with_offset((run[0].0 - first_height) as u32),
        };
        offsets
            .chunk_by(|left, right| left.1 / part_bytes == right.1 / part_bytes)
            .map(create_part)
            .collect()
    }

    pub fn append_part(&mut self, Self { report, index, .. }: Self) {
        self.index.append_builder(index);
        self.report.damaged.extend(report.damaged);
        for (file, cause) in report.damaged_files {
            self.report.damaged_files.entry(file).or_insert(cause);
        }
    }

    /// Returns the count of bytes whose checksums it verified, or `None` after the last height.
    pub fn verify_next_height(
        &mut self,
        depth: VerificationDepth,
        visit: &mut dyn FnMut(&StoredBlock),
    ) -> Result<Option<u64>, ReadError> {
        let Some(height) = self.remaining_heights.next().filter(|_| !self.files.is_empty()) else {
            return Ok(None);
        };
        let (mut byte_count, mut block, mut stored) = (0, None, None);
        for &file in &self.files {
            let result = self.verify_checksums(file, height).and_then(|length| {
                byte_count += length;
                match (file, &block, &mut stored) {
                    _ if matches!(depth, VerificationDepth::Checksums) => {}
                    (SegmentFile::Blocks, ..) => block = Some(self.verify_block(height)?),
                    (SegmentFile::Share, Some(block), _) => {
                        stored = Some(self.verify_share(block, depth)?)
                    }
                    (SegmentFile::Remittances, Some(block), stored) => {
                        let requests = self.verify_remittances(block)?;
                        if let Some(stored) = stored {
                            stored.requests.extend(requests);
                        }
                    }
                    (_, None, _) => {}
                }
                Ok(())
            });
            self.report.check_result(file, Some(height..=height), result)?;
        }
        block.iter().for_each(|block| self.index.add_block(&list_key_hashes(block)));
        stored.iter().for_each(visit);
        Ok(Some(byte_count))
    }

    /// Verifies the index, whose loss costs no height.
    pub fn finish_report(mut self, depth: VerificationDepth) -> Result<SegmentReport, ReadError> {
        if !self.report.damaged_files.contains_key(&SegmentFile::Blocks) {
            let result = self.verify_index(depth);
            self.report.check_result(SegmentFile::Blocks, None, result)?;
        }
        Ok(self.report)
    }

    fn verify_checksums(&self, file: SegmentFile, height: Height) -> io::Result<u64> {
        let table = self.reader.open_table(file)?;
        let mut items = vec![table.items.read_bytes(table.read_row(height)?.extent)?];
        if file == SegmentFile::Share {
            let record = self.reader.load_record(height)?;
            let extents = record.batches.iter().map(|&(_, extent)| extent).chain(record.requests);
            items.extend(table.items.read_extents(&Vec::from_iter(extents))?);
        }
        Ok(items.iter().map(|bytes| bytes.len() as u64).sum())
    }

    /// Each header must match its row and the previous row's digest, and the last one the id.
    fn verify_block(&self, height: Height) -> io::Result<Arc<Block>> {
        let block = self.reader.load_block(height)?;
        let description = self.reader.open_table(SegmentFile::Blocks)?.footer.description;
        let (header, time) = (&block.header, block.header.ledger_time);
        let summary = (time, header.compute_digest(&self.reader.cluster_id));
        let is_in_table =
            header.height == height && self.reader.load_header_summary(height)? == summary;
        require_match(is_in_table, "the table", height)?;
        let has_parent = if height == description.first_height {
            (description.parent, description.first_time) == (header.parent, time)
        } else {
            self.reader.load_header_summary(height - 1)?.1 == header.parent
        };
        require_match(has_parent, "the parent", height)?;
        let has_id =
            height < description.last_height || summary == (description.last_time, description.id);
        require_match(has_id, "the segment id", height)?;
        require_match(!has_legacy_absence(&block), "the kind of the absent decision", height)?;
        require_match(block.verify_contents(), "a digest in the header", height).map(|()| block)
    }

    fn verify_share(
        &self,
        block: &Arc<Block>,
        depth: VerificationDepth,
    ) -> io::Result<StoredBlock> {
        let height = block.header.height;
        let record = self.reader.load_record(height)?;
        let mut batches = Vec::new();
        for (label, _) in &record.batches {
            let encoded = self.reader.load_batch(height, &label.id)?;
            let batch = encoded.ok_or(io::ErrorKind::NotFound)?.decode_bytes()?;
            let expected_label = self.report.member.map(|member| BatchLabel::new(&batch, member));
            let is_declared = label.has_share() || self.report.missing_shares.contains(&height);
            require_match(expected_label == Some(*label) && is_declared, "a batch's form", height)?;
            batches.push(batch);
        }
        let stored = StoredBlock {
            block: block.clone(),
            certificate: record.certificate.clone(),
            batches,
            requests: self.reader.load_requests(height)?,
        };
        // `verify_block` has hashed the entries.
        stored.verify_contents(VerificationDepth::Checksums)?;
        if let VerificationDepth::Signatures(committee) = depth {
            require_match(stored.certificate.verify_signatures(committee), "a signature", height)?;
        }
        Ok(stored)
    }

    fn verify_remittances(&self, block: &Block) -> io::Result<Vec<Request>> {
        let height = block.header.height;
        let BlockRemittances { requests, proofs } =
            self.reader.load_value(SegmentFile::Remittances, height)?;
        let digests = requests.iter().map(|request| &request.digest);
        // The other payments of a bundle may have executed in other blocks.
        let has_entry = |proof: &wulan_types::InconsistencyProof| {
            let digests = foldhash::HashSet::from_iter(proof.get_request_digests());
            block.entries.iter().any(|entry| digests.contains(&entry.request_digest))
        };
        let is_match = has_requests(block, digests) && proofs.iter().all(has_entry);
        require_match(is_match, "a remittance", height).map(|()| requests)
    }

    fn verify_index(&mut self, depth: VerificationDepth) -> io::Result<()> {
        let table = self.reader.open_table(SegmentFile::Blocks)?;
        let read_page = |&(hash, extent): &(_, Extent)| Ok((hash, table.items.read_bytes(extent)?));
        let pages = table.footer.details.index_pages.iter().map(read_page);
        let pages = pages.collect::<io::Result<Vec<_>>>()?;
        let expected_pages = std::mem::take(&mut self.index).encode_pages().into_iter();
        let is_equal = matches!(depth, VerificationDepth::Checksums)
            || expected_pages.map(|(hash, bytes)| (hash, bytes::Bytes::from(bytes))).eq(pages);
        is_equal
            .then_some(())
            .ok_or_else(|| create_data_error("the index does not match the blocks"))
    }
}
