//! The records of the write-ahead log.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use wulan_types::{Batch, BatchId, Block, BlockCertificate, Epoch, Tip};

use super::frame::{FrameKind, decode_batch};
use super::layout::Location;

pub(crate) enum Record {
    Batch(Arc<Batch>),
    Block(Arc<Block>),
    Certificate(BlockCertificate),
    Consensus {
        epoch: Epoch,
        payload: Vec<u8>,
    },
    /// Whether the disk is known to lack statements that the replica has signed.
    RejoinState {
        is_rejoining: bool,
    },
    /// The last block of rules version 1, which release 0.2.0 has accepted. Higher ones are void.
    Version1Tip(Tip),
    /// A step of release 0.3.0 or 0.4.0 in the agreement on the last block of versions 1 and 2.
    Upgrade(UpgradeStep, Tip),
}

#[derive(Clone, Copy, PartialEq, Eq, BorshDeserialize)]
pub(crate) enum UpgradeStep {
    /// The blocks that follow come from peers, and may never have been committed.
    Copy,
    Vote(u32),
    /// All blocks but the candidate and its ancestors are void.
    Accept,
    VoteAsFinal,
}

/// Where the frames of one block are.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockLocations {
    pub block: Location,
    pub batches: Vec<(BatchId, Location)>,
}

/// The payload of a certificate frame. It has no locations if the log lacks part of the block.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredCertificate {
    pub certificate: BlockCertificate,
    pub locations: Option<BlockLocations>,
}

/// Returns the record in a frame, if frames of `kind` hold a whole one.
pub(crate) fn decode_record(kind: FrameKind, payload: &[u8]) -> io::Result<Option<Record>> {
    Ok(Some(match kind {
        FrameKind::Batch => Record::Batch(decode_batch(Bytes::copy_from_slice(payload))?),
        FrameKind::Block => Record::Block(borsh::from_slice(payload)?),
        FrameKind::Certificate => {
            Record::Certificate(borsh::from_slice::<StoredCertificate>(payload)?.certificate)
        }
        FrameKind::Consensus => {
            let (epoch, payload) = borsh::from_slice(payload)?;
            Record::Consensus { epoch, payload }
        }
        FrameKind::RejoinState => Record::RejoinState { is_rejoining: borsh::from_slice(payload)? },
        FrameKind::Version1Tip => Record::Version1Tip(borsh::from_slice(payload)?),
        FrameKind::Upgrade => {
            let (step, tip) = borsh::from_slice(payload)?;
            Record::Upgrade(step, tip)
        }
        FrameKind::SyncPoint
        | FrameKind::Seal
        | FrameKind::Chunk
        | FrameKind::PackedBlock
        | FrameKind::Payload => return Ok(None),
    }))
}
