//! The frames of a certified block in the log.

use std::io;
use std::sync::{Arc, OnceLock, Weak};

use wulan_types::{BatchId, Block, BlockCertificate, BlockHeader, Height, SignatureSet};

use super::packed_block::unpack_block;
use super::segment::{KeyHash, list_key_hashes};
use super::stored_block::{BatchLabel, EncodedBatch};
use crate::frame::FrameKind;
use crate::layout::{Layout, Location};
use crate::logged_frame::{LoggedFrame, read_payloads};

/// A height that is known to be certified.
pub(crate) struct CertifiedHeight {
    pub height: Height,
    /// `None` if the log lacks a part of the block.
    pub logged: Option<LoggedBlock>,
}

#[derive(Clone, Copy)]
pub(crate) struct LoggedBatch {
    pub label: BatchLabel,
    pub frame: LoggedFrame,
}

impl LoggedBatch {
    pub(crate) fn read_frame(&self, layout: &Layout) -> io::Result<EncodedBatch> {
        let bytes = layout.read_payload(self.frame.location, FrameKind::Batch)?;
        Ok(EncodedBatch { label: self.label, bytes })
    }
}

pub(crate) struct LoggedBlock {
    pub header: BlockHeader,
    pub signatures: SignatureSet,
    pub block: LoggedFrame,
    /// `Block` before disk format 7, and then `PackedBlock`.
    pub block_kind: FrameKind,
    pub certificate: Location,
    pub batches: Vec<LoggedBatch>,
    /// Saves the index a read, while the replica has the block in memory.
    pub recent_block: Weak<Block>,
    pub key_hashes: OnceLock<Box<[KeyHash]>>,
}

impl LoggedBlock {
    /// Lists the frames of the batches and of the block.
    pub(super) fn list_frames(&self) -> impl Iterator<Item = LoggedFrame> {
        self.batches.iter().map(|batch| batch.frame).chain([self.block])
    }

    pub(super) fn list_locations(&self) -> impl Iterator<Item = Location> {
        self.list_frames().map(|frame| frame.location).chain([self.certificate])
    }

    pub(super) fn has_shares(&self) -> bool {
        self.batches.iter().all(|batch| batch.label.has_share())
    }

    pub(super) fn read_block(&self, layout: &Layout) -> io::Result<Arc<Block>> {
        let bytes = layout.read_payload(self.block.location, self.block_kind)?;
        if self.block_kind == FrameKind::Block {
            return borsh::from_slice(&bytes);
        }
        let frames = Vec::from_iter(self.batches.iter().map(|batch| batch.frame));
        let read_range = |file, range| layout.read_range(&layout.get_log_file_path(file), range);
        unpack_block(bytes, || read_payloads(&frames, read_range)).map(Arc::new)
    }

    pub(super) fn read_certificate(&self, layout: &Layout) -> io::Result<BlockCertificate> {
        borsh::from_slice(&layout.read_payload(self.certificate, FrameKind::Certificate)?)
    }

    pub(super) fn read_batch(
        &self,
        layout: &Layout,
        id: &BatchId,
    ) -> io::Result<Option<EncodedBatch>> {
        let batch = self.batches.iter().find(|batch| batch.label.id == *id);
        batch.map(|batch| batch.read_frame(layout)).transpose()
    }

    /// Verifies the checksums of all frames, and returns the size of the batches.
    pub(super) fn verify_frames(&self, layout: &Layout) -> io::Result<u64> {
        layout.read_payload(self.block.location, self.block_kind)?;
        layout.read_payload(self.certificate, FrameKind::Certificate)?;
        self.batches.iter().map(|batch| Ok(batch.read_frame(layout)?.bytes.len() as u64)).sum()
    }

    pub(super) fn load_key_hashes(&self, layout: &Layout) -> io::Result<&[KeyHash]> {
        if let Some(hashes) = self.key_hashes.get() {
            return Ok(hashes);
        }
        let block = self.recent_block.upgrade().map_or_else(|| self.read_block(layout), Ok)?;
        Ok(self.key_hashes.get_or_init(|| list_key_hashes(&block).into()))
    }
}
