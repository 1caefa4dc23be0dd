//! History files of earlier disk formats, which the sealer converts.

use std::io;
use std::sync::Arc;

use rangemap::RangeInclusiveSet;
use wulan_types::{Block, BlockCertificate, Height};

use super::error::ReadError;
use super::stored_block::StoredBlock;

pub trait LegacyHistory: Send + Sync {
    /// Returns the heights that the files should hold. It is called once.
    fn list_heights(&self) -> RangeInclusiveSet<Height>;

    fn read_stored_block(&self, height: Height) -> Result<StoredBlock, ReadError>;

    fn read_block(&self, height: Height) -> Result<(Arc<Block>, BlockCertificate), ReadError> {
        self.read_stored_block(height).map(|stored| (stored.block, stored.certificate))
    }

    /// Deletes the files that hold only `converted` heights: all listed ones that are durable in
    /// the current format, or pruned.
    fn release_heights(&self, converted: &RangeInclusiveSet<Height>) -> io::Result<()>;
}
