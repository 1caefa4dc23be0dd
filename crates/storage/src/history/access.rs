//! Lets the types that wrap a [`History`] share one implementation of [`HistoryReader`].

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use wulan_types::{Batch, BatchId, Block, BlockCertificate, Digest, Height, Micros, Request};

use super::error::ReadError;
use super::local::History;
use super::reader::{BlockMatches, HistoryReader};
use super::segment::IndexKey;

pub(crate) trait HistoryAccess: Send + Sync {
    /// Calls `read`, which needs no block above `last_height`.
    fn access_history<T>(
        &self,
        last_height: Height,
        read: impl Fn(&History) -> Result<T, ReadError>,
    ) -> Result<T, ReadError>;
}

impl<A: HistoryAccess> HistoryReader for A {
    fn get_heights(&self) -> RangeInclusive<Height> {
        self.access_history(Height::MAX, |history| Ok(history.get_heights()))
            .expect("only the read can fail")
    }

    fn read_block(&self, height: Height) -> Result<(Arc<Block>, BlockCertificate), ReadError> {
        self.access_history(height, |history| history.read_block(height))
    }

    fn read_block_only(&self, height: Height) -> Result<Arc<Block>, ReadError> {
        self.access_history(height, |history| history.read_block_only(height))
    }

    fn read_batch(&self, height: Height, id: &BatchId) -> Result<Arc<Batch>, ReadError> {
        self.access_history(height, |history| history.read_batch(height, id))
    }

    fn read_single_requests(&self, height: Height) -> Result<Vec<Request>, ReadError> {
        self.access_history(height, |history| history.read_single_requests(height))
    }

    fn read_encoded_batch(&self, height: Height, id: &BatchId) -> Result<Bytes, ReadError> {
        self.access_history(height, |history| history.read_encoded_batch(height, id))
    }

    fn read_encoded_requests(&self, height: Height) -> Result<Vec<Bytes>, ReadError> {
        self.access_history(height, |history| history.read_encoded_requests(height))
    }

    fn read_header_digests(
        &self,
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<Digest>, ReadError> {
        self.access_history(*heights.end(), |history| history.read_header_digests(heights.clone()))
    }

    fn find_next_block(&self, height: Height) -> Result<Option<(Height, Micros)>, ReadError> {
        self.access_history(height, |history| history.find_next_block(height))
    }

    fn find_blocks(
        &self,
        key: &IndexKey,
        heights: RangeInclusive<Height>,
    ) -> Result<BlockMatches, ReadError> {
        self.access_history(*heights.start(), |history| history.find_blocks(key, heights.clone()))
    }
}
