//! Reads an archive of an earlier release, which has no index.

use std::sync::Arc;

use parking_lot::Mutex;
use wulan_storage::history::{
    BlockMatches, HistoryReader, IndexKey, LegacyHistory, ReadError, StoredBlock,
};
use wulan_types::{
    Batch, BatchId, Block, BlockCertificate, Digest, Height, Micros, Request, Signable,
};

use crate::{HeightSet, Heights};

/// The most heights that one search returns. Any block may match.
const MAX_CANDIDATE_COUNT: u64 = 256;

pub struct LegacyArchiveReader {
    files: Box<dyn LegacyHistory>,
    cluster_id: Digest,
    pub heights: HeightSet,
    /// The files yield only whole blocks, and callers read one batch after another.
    last_block: Mutex<Option<Arc<StoredBlock>>>,
}

impl LegacyArchiveReader {
    pub fn new(files: impl LegacyHistory + 'static, cluster_id: Digest) -> Self {
        let heights = files.list_heights();
        Self { files: Box::new(files), cluster_id, heights, last_block: Mutex::default() }
    }

    fn find_run(&self, height: Height) -> Result<&Heights, ReadError> {
        self.heights.get(&height).ok_or(ReadError::Pruned { watermark: height.saturating_add(1) })
    }

    fn load_block(&self, height: Height) -> Result<Arc<StoredBlock>, ReadError> {
        if let Some(stored) =
            self.last_block.lock().clone().filter(|own| own.get_height() == height)
        {
            return Ok(stored);
        }
        let stored = Arc::new(self.read_stored_block(height)?);
        Ok(self.last_block.lock().insert(stored).clone())
    }
}

impl HistoryReader for LegacyArchiveReader {
    fn get_heights(&self) -> Heights {
        1..=self.heights.last().map_or(0, |run| *run.end())
    }

    fn read_stored_block(&self, height: Height) -> Result<StoredBlock, ReadError> {
        self.find_run(height).and_then(|_| self.files.read_stored_block(height))
    }

    fn read_block(&self, height: Height) -> Result<(Arc<Block>, BlockCertificate), ReadError> {
        self.find_run(height).and_then(|_| self.files.read_block(height))
    }

    fn read_batch(&self, height: Height, id: &BatchId) -> Result<Arc<Batch>, ReadError> {
        let stored = self.load_block(height)?;
        let batch = stored.batches.iter().find(|batch| batch.id == *id);
        batch.cloned().ok_or(ReadError::Missing { height })
    }

    fn read_single_requests(&self, height: Height) -> Result<Vec<Request>, ReadError> {
        Ok(self.load_block(height)?.requests.clone())
    }

    fn read_header_digests(&self, heights: Heights) -> Result<Vec<Digest>, ReadError> {
        (heights
            .map(|height| Ok(self.read_block(height)?.0.header.compute_digest(&self.cluster_id))))
        .collect()
    }

    fn find_next_block(&self, height: Height) -> Result<Option<(Height, Micros)>, ReadError> {
        let runs = self.heights.overlapping(height..=Height::MAX);
        for height in runs.flat_map(|run| height.max(*run.start())..=*run.end()) {
            match self.read_block(height) {
                Ok((block, _)) => return Ok(Some((height, block.header.ledger_time))),
                Err(error @ ReadError::Unavailable { .. }) => return Err(error),
                Err(_) => {}
            }
        }
        Ok(None)
    }

    fn find_blocks(&self, _: &IndexKey, heights: Heights) -> Result<BlockMatches, ReadError> {
        let (height, last_height) = heights.into_inner();
        let last_height = last_height.min(*self.find_run(height)?.end());
        let next_height = (last_height + 1).min(height + MAX_CANDIDATE_COUNT);
        Ok(BlockMatches { heights: (height..next_height).collect(), next_height })
    }
}
