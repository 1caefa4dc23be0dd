//! The values that a replica passes to its disk.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, BankId, Batch, Block, BlockCertificate, Digest, Epoch, SnapshotManifest};

/// An entry of the write-ahead log. Records become durable in order, and may repeat.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// A batch may be logged in several forms, in any order. The one with the most data counts.
    Batch(Arc<Batch>),
    /// Follows the records of its batches.
    Block(Arc<Block>),
    /// Follows the record of its block. Certificates are written in order of height.
    Certificate(BlockCertificate),
    /// Durable state of one epoch's protocol instance.
    Consensus { epoch: Epoch, payload: Vec<u8> },
    /// Whether this disk is known to lack statements that the replica has signed.
    RejoinState { is_rejoining: bool },
}

impl SnapshotManifest {
    /// Returns whether the batch `id` is executed or void in this snapshot.
    pub fn covers_batch(&self, id: &crate::BatchId) -> bool {
        // A lane that it lacks is of another committee. All of a later one's positions are higher.
        let positions = &self.lane_positions;
        let executed = positions.get(usize::from(id.lane)).or(positions.iter().max());
        executed.is_none_or(|&executed| id.position <= executed)
    }
}

impl Record {
    /// Returns whether recovery from `snapshot` needs this record. Of the `RejoinState` records it
    /// needs only the latest.
    pub fn is_needed_after(&self, snapshot: &SnapshotManifest) -> bool {
        match self {
            Self::Batch(batch) => !snapshot.covers_batch(&batch.id),
            Self::Block(block) => block.header.height > snapshot.height,
            Self::Certificate(certificate) => certificate.header.height > snapshot.height,
            Self::Consensus { epoch, .. } => *epoch >= snapshot.next_epoch,
            Self::RejoinState { .. } => true,
        }
    }
}

/// Whose debits and credits a page lists.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum PageScope {
    Account(AccountId),
    Bank(BankId),
}

/// The values in one page of a balance checkpoint.
pub const CHECKPOINT_PAGE_LENGTH: usize = 128;
/// The index of a page's first value, and its values. Values outside any page are zero.
pub type CheckpointPage = (u64, [u64; CHECKPOINT_PAGE_LENGTH]);

/// The digest of a snapshot chunk, and offsets in its bytes.
pub type ChunkRange = (Digest, Range<usize>);
