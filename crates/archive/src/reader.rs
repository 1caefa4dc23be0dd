//! Reads an archive's segments as one history.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use wulan_storage::history::{
    BlockMatches, HistoryReader, IndexKey, ReadError, Segment, SegmentReader, SegmentSource,
};
use wulan_types::{
    Batch, BatchId, Block, BlockCertificate, Digest, Height, Micros, ReplicaId, Request,
};

use crate::Heights;
use crate::read_ahead::ReadAheadCache;

const MAX_OPEN_SEGMENTS: usize = 64;
/// A repair may add remittances to a segment, which its cached footers would hide.
const MAX_OPEN_TIME: Duration = Duration::from_secs(5);

/// Returns `None` for absent or damaged data. A transient failure implies nothing about the data:
/// after one, a repair's new files could lack what the old ones hold.
pub(crate) fn allow_loss<T>(result: Result<T, ReadError>) -> Result<Option<T>, ReadError> {
    match result {
        Err(error @ ReadError::Unavailable { .. }) => Err(error),
        result => Ok(result.ok()),
    }
}

/// The segments of one archive. They may overlap. Calls block.
pub trait SegmentCatalog: Send + Sync {
    /// Returns a segment with `height`, or else the first one above it.
    fn find_segment(&self, height: Height) -> io::Result<Option<Segment>>;

    fn open_source(&self, segment: Segment) -> Arc<dyn SegmentSource>;
}

/// Another member's archive, and the member whose key authenticates it.
pub type PeerCatalog = (ReplicaId, Arc<dyn SegmentCatalog>);

/// A height that no segment has is [`ReadError::Pruned`].
pub struct ArchiveReader {
    catalog: Arc<dyn SegmentCatalog>,
    cluster_id: Digest,
    read_ahead: Arc<ReadAheadCache>,
    /// With the times of their opening, oldest first.
    open_segments: Mutex<VecDeque<(Instant, Arc<SegmentReader>)>>,
}

impl ArchiveReader {
    pub fn new(catalog: Arc<dyn SegmentCatalog>, cluster_id: Digest) -> Self {
        Self { catalog, cluster_id, read_ahead: Arc::default(), open_segments: Mutex::default() }
    }

    fn find_open_segment(&self, height: Height) -> Option<Arc<SegmentReader>> {
        let mut open_segments = self.open_segments.lock();
        open_segments.retain(|(opened_at, _)| opened_at.elapsed() < MAX_OPEN_TIME);
        let mut readers = open_segments.iter().map(|(_, reader)| reader);
        readers.rfind(|reader| reader.get_heights().contains(&height)).cloned()
    }

    /// Applies `read` to the first segment that ends at or above `height`.
    fn read_next_segment<T>(
        &self,
        height: Height,
        read: impl Fn(&SegmentReader) -> Result<T, ReadError>,
    ) -> Result<Option<T>, ReadError> {
        match self.find_open_segment(height).map(|reader| read(&reader)) {
            // A repair may have replaced the file since its footer was read.
            None | Some(Err(ReadError::Damaged { .. } | ReadError::Missing { .. })) => {}
            Some(result) => return result.map(Some),
        }
        let segment = (self.catalog.find_segment(height))
            .map_err(|error| ReadError::Unavailable { cause: error.to_string() })?;
        let Some(segment) = segment else { return Ok(None) };
        let source = self.read_ahead.wrap_source(self.catalog.open_source(segment));
        let reader = Arc::new(SegmentReader::new(source, self.cluster_id, segment));
        let value = read(&reader)?;
        let mut open_segments = self.open_segments.lock();
        open_segments.push_back((Instant::now(), reader));
        if open_segments.len() > MAX_OPEN_SEGMENTS {
            open_segments.pop_front();
        }
        Ok(Some(value))
    }

    fn read_segment<T>(
        &self,
        height: Height,
        read: impl Fn(&SegmentReader) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        let value =
            self.read_next_segment(height, |reader| match *reader.get_heights().start() {
                watermark if watermark > height => Err(ReadError::Pruned { watermark }),
                _ => read(reader),
            })?;
        value.ok_or(ReadError::Pruned { watermark: height.saturating_add(1) })
    }
}

impl HistoryReader for ArchiveReader {
    /// The archive grows, so any height may be in it.
    fn get_heights(&self) -> Heights {
        1..=Height::MAX - 1
    }

    fn read_block(&self, height: Height) -> Result<(Arc<Block>, BlockCertificate), ReadError> {
        self.read_segment(height, |reader| reader.read_block(height))
    }

    fn read_block_only(&self, height: Height) -> Result<Arc<Block>, ReadError> {
        self.read_segment(height, |reader| reader.read_block_only(height))
    }

    fn read_batch(&self, height: Height, id: &BatchId) -> Result<Arc<Batch>, ReadError> {
        self.read_segment(height, |reader| reader.read_batch(height, id))
    }

    fn read_single_requests(&self, height: Height) -> Result<Vec<Request>, ReadError> {
        self.read_segment(height, |reader| reader.read_single_requests(height))
    }

    fn read_encoded_batch(&self, height: Height, id: &BatchId) -> Result<Bytes, ReadError> {
        self.read_segment(height, |reader| reader.read_encoded_batch(height, id))
    }

    fn read_encoded_requests(&self, height: Height) -> Result<Vec<Bytes>, ReadError> {
        self.read_segment(height, |reader| reader.read_encoded_requests(height))
    }

    fn read_header_digests(&self, heights: Heights) -> Result<Vec<Digest>, ReadError> {
        let ((mut height, last_height), mut digests) = (heights.into_inner(), Vec::new());
        while height <= last_height {
            let part = self.read_segment(height, |reader| {
                reader.read_header_digests(height..=last_height.min(*reader.get_heights().end()))
            })?;
            height += part.len() as Height;
            digests.extend(part);
        }
        Ok(digests)
    }

    /// Skips unreadable segments, unless no readable one follows: `None` would deny their blocks.
    fn find_next_block(&self, mut height: Height) -> Result<Option<(Height, Micros)>, ReadError> {
        let mut result = Ok(None);
        loop {
            let last_height = Cell::new(height);
            let find_block = |reader: &SegmentReader| {
                last_height.set(*reader.get_heights().end());
                reader.find_next_block(height)
            };
            match self.read_next_segment(height, find_block) {
                Err(error @ (ReadError::Damaged { .. } | ReadError::Missing { .. })) => {
                    (height, result) = (last_height.get() + 1, Err(error))
                }
                Ok(None) => return result,
                found => return found.map(Option::flatten),
            }
        }
    }

    fn find_blocks(&self, key: &IndexKey, heights: Heights) -> Result<BlockMatches, ReadError> {
        self.read_segment(*heights.start(), |reader| reader.find_blocks(key, heights.clone()))
    }
}
