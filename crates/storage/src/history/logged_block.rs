//! The frames of a certified block in the log.

use std::io;
use std::sync::{Arc, OnceLock};

use wulan_types::{BatchId, Block, BlockCertificate, BlockHeader, Height};

use super::frame_cache::FrameCache;
use super::segment::{KeyHash, list_key_hashes};
use super::stored_block::{BatchLabel, EncodedBatch, EncodedBlock};
use crate::frame::FrameKind;
use crate::layout::{Layout, Location};

/// A height that is known to be certified.
pub(crate) struct CertifiedHeight {
    pub height: Height,
    /// `None` if the log lacks a part of the block.
    pub logged: Option<LoggedBlock>,
}

#[derive(Clone, Copy)]
pub(crate) struct LoggedBatch {
    pub label: BatchLabel,
    pub location: Location,
}

impl LoggedBatch {
    pub(super) fn read_frame(&self, layout: &Layout) -> io::Result<EncodedBatch> {
        let bytes = layout.read_payload(self.location, FrameKind::Batch)?;
        Ok(EncodedBatch { label: self.label, bytes })
    }
}

pub(crate) struct LoggedBlock {
    pub header: BlockHeader,
    pub block: Location,
    pub certificate: Location,
    pub batches: Vec<LoggedBatch>,
    /// Filled when the block is added to the open segment's index, or else by the first search.
    pub key_hashes: OnceLock<Box<[KeyHash]>>,
}

impl LoggedBlock {
    pub(super) fn list_locations(&self) -> impl Iterator<Item = Location> {
        self.batches.iter().map(|batch| batch.location).chain([self.block, self.certificate])
    }

    pub(super) fn read_block(&self, layout: &Layout) -> io::Result<Arc<Block>> {
        borsh::from_slice(&layout.read_payload(self.block, FrameKind::Block)?)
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

    /// Reads from the log only the frames that `frames` lacks.
    pub(super) fn read_encoded_block(
        &self,
        layout: &Layout,
        frames: &mut FrameCache,
    ) -> io::Result<EncodedBlock> {
        let cached =
            frames.take_frame(self.block).and_then(|frame| Some((frame.block?, frame.payload)));
        let (block, block_bytes) = cached.unzip();
        let mut read_payload = |location, kind| match frames.take_frame(location) {
            Some(frame) => Ok(frame.payload),
            None => layout.read_payload(location, kind),
        };
        let certificate =
            borsh::from_slice(&read_payload(self.certificate, FrameKind::Certificate)?)?;
        let batches = self.batches.iter().map(|&LoggedBatch { label, location }| {
            read_payload(location, FrameKind::Batch).map(|bytes| EncodedBatch { label, bytes })
        });
        Ok(EncodedBlock {
            block: block.map_or_else(|| self.read_block(layout), Ok)?,
            block_bytes,
            certificate,
            batches: batches.collect::<io::Result<_>>()?,
            requests: Vec::new(),
        })
    }

    /// Verifies the checksums of all frames, and returns the size of the batches.
    pub(super) fn verify_frames(&self, layout: &Layout) -> io::Result<u64> {
        layout.read_payload(self.block, FrameKind::Block)?;
        layout.read_payload(self.certificate, FrameKind::Certificate)?;
        self.batches.iter().map(|batch| Ok(batch.read_frame(layout)?.bytes.len() as u64)).sum()
    }

    pub(super) fn has_key(&self, layout: &Layout, hash: KeyHash) -> io::Result<bool> {
        if self.key_hashes.get().is_none() {
            _ = self.key_hashes.set(list_key_hashes(&*self.read_block(layout)?).into());
        }
        Ok(self.key_hashes.get().is_some_and(|hashes| hashes.contains(&hash)))
    }
}
