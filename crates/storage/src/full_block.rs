//! A block with everything that the history stores for it.

use std::io;
use std::sync::Arc;

use wulan_types::{Batch, BatchId, Block, BlockCertificate, Height};

use crate::error::create_data_error;
use crate::layout::{Layout, Location};
use crate::packed_block::read_block;
use crate::records::read_certificate;

/// A block, its certificate and its batches, which are known to belong together. Signatures and the
/// header's digests are not verified.
#[derive(Clone)]
pub(crate) struct FullBlock {
    pub block: Arc<Block>,
    pub certificate: BlockCertificate,
    pub batches: Vec<Arc<Batch>>,
}

impl FullBlock {
    /// A batch's id is computed from its bytes, so equal ids prove each byte of `batches`.
    pub fn new(
        block: Arc<Block>,
        certificate: BlockCertificate,
        batches: Vec<Arc<Batch>>,
    ) -> io::Result<Self> {
        if block.header != certificate.header
            || !batches.iter().map(|batch| &batch.id).eq(&block.batches)
        {
            let height = block.header.height;
            return Err(create_data_error(format!(
                "the certificate or the batches do not match the block at height {height}"
            )));
        }
        Ok(Self { block, certificate, batches })
    }

    /// Reads the block at `height` from the log or a fill file, starting at its certificate's frame.
    pub fn read_frames(layout: &Layout, certificate: Location, height: Height) -> io::Result<Self> {
        let mut stored = read_certificate(layout, certificate)?;
        let locations = stored.take_locations()?;
        let batches = locations.batches.iter().map(|&(id, location)| {
            let batch = layout.read_batch(location)?;
            let create_error = || create_data_error(format!("{location:?} does not hold {id:?}"));
            (batch.id == id).then_some(batch).ok_or_else(create_error)
        });
        let batches = batches.collect::<io::Result<_>>()?;
        Self::new(read_block(layout, locations.block, height)?.block, stored.certificate, batches)
    }

    pub fn estimate_bytes(&self) -> u64 {
        let batch_bytes: usize = self.batches.iter().map(|batch| batch.get_bytes().len()).sum();
        (batch_bytes + self.block.estimate_entry_bytes()) as u64
    }

    pub fn find_batch(&self, id: &BatchId) -> Option<Arc<Batch>> {
        self.batches.iter().find(|batch| batch.id == *id).cloned()
    }

    pub fn get_height(&self) -> Height {
        self.block.header.height
    }
}
