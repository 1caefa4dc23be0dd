//! What a replica needs to store its state.

use std::io;
use std::ops::RangeInclusive;

use bytes::Bytes;
use wulan_types::{
    CheckpointPage, Chunk, Digest, Height, RecordStore, ReplicaId, SnapshotCertificate,
};

use crate::history::ReadError;

pub trait SnapshotStore: RecordStore {
    /// Stores one chunk of the snapshot at `height`. It writes no bytes if [`Self::link_chunk`] succeeds.
    fn write_chunk(&self, height: Height, index: u32, chunk: &Chunk) -> io::Result<()> {
        self.write_chunk_with_prefix(height, index, chunk, None)
    }

    /// Like [`Self::write_chunk`]. With a `prefix_length`, a start reads and verifies only that much.
    fn write_chunk_with_prefix(
        &self,
        height: Height,
        index: u32,
        chunk: &Chunk,
        prefix_length: Option<usize>,
    ) -> io::Result<()>;

    /// Adds the chunk with `digest` to the snapshot at `height`, if any stored snapshot, committed
    /// or not, has it. Returns whether it did.
    fn link_chunk(&self, height: Height, index: u32, digest: &Digest) -> bool;

    fn read_chunk(&self, height: Height, index: u32) -> Result<Bytes, ReadError>;

    /// Reads several chunks of the snapshot at `height`, possibly in parallel. Of one that was
    /// written with a prefix, it returns only that, with the digest of the whole.
    fn read_chunk_prefixes(&self, height: Height, indexes: &[u32])
    -> Vec<Result<Chunk, ReadError>>;

    /// Makes the next start verify every byte of its snapshot.
    fn report_chunk_damage(&self);

    /// Keeps the snapshot at `height` for `peer` during the next two commits. Returns whether it is stored.
    fn lease_snapshot(&self, peer: ReplicaId, height: Height) -> bool;

    /// Durably makes the snapshot, whose chunks are all written, the starting point of recovery.
    /// The previous snapshot stays readable; older ones are deleted unless leased. An older
    /// snapshot than the current one is ignored.
    fn commit_snapshot(&self, certificate: &SnapshotCertificate) -> io::Result<()>;
}

/// The balances at the close of each business day. A lost checkpoint only slows statements.
pub trait CheckpointStore: Send + Sync {
    /// Stores the balances after the committed block `height`.
    fn write_checkpoint(
        &self,
        height: Height,
        pages: &mut dyn ExactSizeIterator<Item = CheckpointPage>,
    );

    /// Returns the lowest of `heights` that has a readable checkpoint, and its value at `index`.
    fn read_checkpoint(&self, heights: RangeInclusive<Height>, index: u64)
    -> Option<(Height, u64)>;
}
