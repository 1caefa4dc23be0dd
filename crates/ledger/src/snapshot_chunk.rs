//! The unit in which a snapshot is written.

use bytes::Bytes;
use wulan_types::{Chunk, Digest};

/// One peer supplies a whole chunk, so the longest one decides when a transfer ends.
pub(crate) const MAX_ENCODED_CHUNK_BYTES: usize = 1024 * 1024;

/// One chunk of a snapshot that is being written.
pub struct SnapshotChunk<'a> {
    pub digest: Digest,
    encode: Box<dyn FnOnce() -> Option<Bytes> + 'a>,
}

impl<'a> SnapshotChunk<'a> {
    pub(crate) fn new(digest: Digest, encode: impl FnOnce() -> Option<Bytes> + 'a) -> Self {
        Self { digest, encode: Box::new(encode) }
    }

    /// Returns `None` for a full reference page that only an earlier snapshot holds.
    pub fn encode_bytes(self) -> Option<Bytes> {
        (self.encode)()
    }
}

impl From<Chunk> for SnapshotChunk<'_> {
    fn from(Chunk { bytes, digest }: Chunk) -> Self {
        Self::new(digest, || Some(bytes))
    }
}
