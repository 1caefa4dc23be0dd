//! Joins two histories.

use std::ops::RangeInclusive;
use std::sync::Arc;

use wulan_storage::history::{BlockMatches, HistoryReader, IndexKey, ReadError};
use wulan_types::{Batch, BatchId, Block, BlockCertificate, Digest, Height, Micros, Request};

/// Reads from `fallback` what `primary` cannot supply.
pub fn join_readers(
    primary: Arc<dyn HistoryReader>,
    fallback: Arc<dyn HistoryReader>,
) -> Arc<dyn HistoryReader> {
    Arc::new(FallbackReader { primary, fallback })
}

struct FallbackReader {
    primary: Arc<dyn HistoryReader>,
    fallback: Arc<dyn HistoryReader>,
}

impl FallbackReader {
    fn read_value<T>(
        &self,
        read: impl Fn(&dyn HistoryReader) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        read(&*self.primary).or_else(|error| match read(&*self.fallback) {
            Err(ReadError::Pruned { .. }) => Err(error),
            result => result,
        })
    }
}

impl HistoryReader for FallbackReader {
    fn get_heights(&self) -> RangeInclusive<Height> {
        self.primary.get_heights()
    }

    fn read_block(&self, height: Height) -> Result<(Arc<Block>, BlockCertificate), ReadError> {
        self.read_value(|reader| reader.read_block(height))
    }

    fn read_batch(&self, height: Height, id: &BatchId) -> Result<Arc<Batch>, ReadError> {
        self.read_value(|reader| reader.read_batch(height, id))
    }

    fn read_single_requests(&self, height: Height) -> Result<Vec<Request>, ReadError> {
        self.read_value(|reader| reader.read_single_requests(height))
    }

    fn read_header_digests(
        &self,
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<Digest>, ReadError> {
        self.read_value(|reader| reader.read_header_digests(heights.clone()))
    }

    fn find_next_block(&self, height: Height) -> Result<Option<(Height, Micros)>, ReadError> {
        match self.primary.find_next_block(height)? {
            Some(found) if found.0 == height => Ok(Some(found)),
            found => match self.fallback.find_next_block(height) {
                // The archive may be uploading a segment that is newer than `primary`.
                Err(ReadError::Damaged { .. } | ReadError::Missing { .. })
                    if height > *self.get_heights().end() =>
                {
                    Ok(found)
                }
                result => Ok(found.into_iter().chain(result?).min()),
            },
        }
    }

    fn find_blocks(
        &self,
        key: &IndexKey,
        heights: RangeInclusive<Height>,
    ) -> Result<BlockMatches, ReadError> {
        self.read_value(|reader| reader.find_blocks(key, heights.clone()))
    }
}
