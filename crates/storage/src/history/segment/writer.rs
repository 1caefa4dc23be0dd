//! Writes the files of a segment in one pass.

use std::io::{self, Write};

use rangemap::RangeInclusiveSet;
use wulan_types::{BlockCertificate, BlockHeader, Digest, Height, ReplicaId, Signable, encode};

use super::format::{BlockRemittances, Extent, FileDetails, Row, SegmentDescription, ShareRecord};
use super::index::{IndexBuilder, KeyHash, list_key_hashes};
use super::linked_ranges::LinkedRanges;
use super::name::SegmentFile;
use super::reader::SegmentReader;
use super::table::TableWriter;
use crate::error::create_data_error;
use crate::history::logged_block::LoggedBlock;
use crate::history::stored_block::{EncodedBlock, StoredBlock, VerificationDepth};

/// Keeps only the table and the index in memory.
pub struct SegmentWriter<W> {
    cluster_id: Digest,
    member: ReplicaId,
    blocks: TableWriter<W>,
    share: TableWriter<W>,
    index: IndexBuilder,
    description: Option<SegmentDescription>,
    pub(crate) missing_shares: RangeInclusiveSet<Height>,
}

impl<W: Write> SegmentWriter<W> {
    pub fn new(cluster_id: Digest, member: ReplicaId, blocks: W, share: W) -> Self {
        Self {
            cluster_id,
            member,
            blocks: TableWriter::new(SegmentFile::Blocks, blocks),
            share: TableWriter::new(SegmentFile::Share, share),
            index: IndexBuilder::default(),
            description: None,
            missing_shares: RangeInclusiveSet::new(),
        }
    }

    /// Appends the child of the previous block.
    pub fn append_block(&mut self, stored: &StoredBlock) -> io::Result<()> {
        stored.verify_contents(VerificationDepth::Checksums)?;
        self.append_encoded_block(EncodedBlock::new(stored.clone(), self.member))
    }

    pub(crate) fn append_encoded_block(&mut self, encoded: EncodedBlock) -> io::Result<()> {
        let extent = self.blocks.items.append_value(&*encoded.block)?;
        let id =
            self.append_row(&encoded.block.header, extent, &list_key_hashes(&encoded.block))?;
        self.append_share(encoded, id)
    }

    /// Refers to the frames of a packed block that has all its shares.
    pub(crate) fn append_logged_block(
        &mut self,
        logged: &LoggedBlock,
        key_hashes: &[KeyHash],
    ) -> io::Result<()> {
        let LoggedBlock { header, signatures, .. } = logged;
        let extent = self.blocks.items.link_frame(logged.block)?;
        let id = self.append_row(header, extent, key_hashes)?;
        let batches = (logged.batches.iter())
            .map(|batch| Ok((batch.label, self.share.items.link_frame(batch.frame)?)));
        let record = ShareRecord {
            certificate: BlockCertificate {
                header: header.clone(),
                signatures: signatures.clone(),
            },
            batches: batches.collect::<io::Result<_>>()?,
            requests: None,
        };
        self.share.append_row(header.ledger_time, id, &record)
    }

    pub(crate) fn get_linked_ranges(&self) -> LinkedRanges {
        LinkedRanges::merge_ranges([&self.blocks, &self.share].map(|own| &own.items.linked_ranges))
    }

    /// Adds the block at `extent` to the table and the index. Returns the digest of its header.
    fn append_row(
        &mut self,
        header: &BlockHeader,
        extent: Extent,
        key_hashes: &[KeyHash],
    ) -> io::Result<Digest> {
        let (height, time) = (header.height, header.ledger_time);
        if let Some(SegmentDescription { last_height, id, .. }) = self.description
            && (last_height + 1, id) != (height, header.parent)
        {
            return Err(create_data_error(format!(
                "the block at height {height} is not the child of the one at height {last_height}"
            )));
        }
        let id = header.compute_digest(&self.cluster_id);
        let description = self.description.get_or_insert(SegmentDescription {
            cluster_id: self.cluster_id,
            first_height: height,
            last_height: height,
            id,
            parent: header.parent,
            first_time: time,
            last_time: time,
        });
        (description.last_height, description.id, description.last_time) = (height, id, time);
        self.index.add_block(key_hashes);
        self.blocks.rows.push(Row { ledger_time: time, header_digest: id, extent });
        Ok(id)
    }

    fn append_share(&mut self, encoded: EncodedBlock, header_digest: Digest) -> io::Result<()> {
        let EncodedBlock { block, certificate, batches, requests } = encoded;
        if !batches.iter().all(|batch| batch.label.has_share()) {
            self.missing_shares.insert(block.header.height..=block.header.height);
        }
        let request_bytes = (!requests.is_empty()).then(|| encode(&requests));
        let mut offset = 0;
        let mut allocate_extent =
            |bytes: &[u8]| Extent::new(offset, bytes).inspect(|extent| offset = extent.get_end());
        let extents = batches.iter().map(|batch| Ok((batch.label, allocate_extent(&batch.bytes)?)));
        let record = ShareRecord {
            certificate,
            batches: extents.collect::<io::Result<_>>()?,
            requests: request_bytes.as_deref().map(allocate_extent).transpose()?,
        };
        self.share.append_row(block.header.ledger_time, header_digest, &record)?;
        let mut items = batches.iter().map(|batch| &*batch.bytes).chain(request_bytes.as_deref());
        items.try_for_each(|bytes| self.share.items.append_unhashed_bytes(bytes))
    }

    /// Returns the description, and the outputs for the blocks and for the share.
    pub fn finish(mut self) -> io::Result<(SegmentDescription, W, W)> {
        let description =
            self.description.ok_or_else(|| create_data_error("the segment has no block"))?;
        let mut index_pages = Vec::new();
        for (last_hash, bytes) in self.index.encode_pages() {
            index_pages.push((last_hash, self.blocks.items.append_bytes(&bytes)?));
        }
        let block_details = FileDetails { index_pages, ..FileDetails::default() };
        let share_details = FileDetails {
            member: Some(self.member),
            missing_shares: self.missing_shares.into_iter().collect(),
            ..FileDetails::default()
        };
        let blocks = self.blocks.finish_file(description, block_details)?;
        Ok((description, blocks, self.share.finish_file(description, share_details)?))
    }
}

/// Writes the `.remittances` file of the segment of `reader`.
pub fn write_remittances<W: Write>(
    reader: &SegmentReader,
    output: W,
    mut get_remittances: impl FnMut(Height) -> io::Result<BlockRemittances>,
) -> io::Result<W> {
    let blocks = reader.open_table(SegmentFile::Blocks)?;
    let description = blocks.footer.description;
    let mut table = TableWriter::new(SegmentFile::Remittances, output);
    for height in description.first_height..=description.last_height {
        let row = blocks.read_row(height)?;
        table.append_row(row.ledger_time, row.header_digest, &get_remittances(height)?)?;
    }
    table.finish_file(description, FileDetails::default())
}
