//! History files of earlier disk formats, which the sealer converts.

use std::io;
use std::sync::Arc;

use rangemap::RangeInclusiveSet;
use wulan_types::{Batch, BatchId, Block, BlockCertificate, Height};

use super::error::ReadError;
use super::stored_block::StoredBlock;

pub trait LegacyHistory: Send + Sync {
    /// Returns the heights that the files should hold. It is called once.
    fn list_heights(&self) -> RangeInclusiveSet<Height>;

    /// Returns the first height of the oldest segment that the earlier release had not pruned whole.
    fn get_watermark(&self) -> Height {
        1
    }

    fn read_stored_block(&self, height: Height) -> Result<StoredBlock, ReadError>;

    fn read_block(&self, height: Height) -> Result<(Arc<Block>, BlockCertificate), ReadError> {
        self.read_stored_block(height).map(|stored| (stored.block, stored.certificate))
    }

    /// Reads a batch whose block the files lack. Its share may be one that peers cannot rebuild.
    fn read_unlisted_batch(&self, _id: &BatchId) -> io::Result<Option<Arc<Batch>>> {
        Ok(None)
    }

    /// Deletes the files that hold only `converted` heights: all listed ones that are durable in
    /// the current format, or pruned.
    fn release_heights(&self, _converted: &RangeInclusiveSet<Height>) -> io::Result<()> {
        Ok(())
    }

    /// Deletes the remaining files, once no earlier block or share is missing.
    fn delete_files(&self) -> io::Result<()> {
        Ok(())
    }
}

pub(super) struct AttachedLegacyHistory {
    pub files: Arc<dyn LegacyHistory>,
    pub listed_heights: RangeInclusiveSet<Height>,
    /// No later block can list a batch of the files.
    pub max_height: Height,
}
