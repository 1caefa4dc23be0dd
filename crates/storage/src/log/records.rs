//! The payloads of the frames that hold log records.

use std::io;

use bytes::Bytes;
use wulan_types::{Record, encode, encode_into};

use crate::frame::{FrameKind, decode_batch};
use crate::history::{PackedEntries, split_packed_block};

/// A record, whose entries are still packed if it is a block from a `PackedBlock` frame.
pub(super) struct DecodedRecord {
    pub record: Record,
    pub packed_entries: Option<PackedEntries>,
}

/// A block yields a `Block` frame.
pub(super) fn encode_record(record: &Record) -> (FrameKind, Bytes) {
    match record {
        Record::Batch(batch) => (FrameKind::Batch, batch.get_bytes().clone()),
        Record::Block(block) => {
            let mut bytes = Vec::with_capacity(8192 + 192 * block.entries.len());
            encode_into(&mut bytes, block);
            (FrameKind::Block, bytes.into())
        }
        Record::Certificate(certificate) => (FrameKind::Certificate, encode(certificate).into()),
        Record::Consensus { epoch, payload } => {
            (FrameKind::Consensus, encode(&(epoch, payload)).into())
        }
        Record::RejoinState { is_rejoining } => {
            (FrameKind::RejoinState, encode(is_rejoining).into())
        }
    }
}

/// Returns the record in a frame, if frames of `kind` hold one.
pub(super) fn decode_record(kind: FrameKind, payload: &[u8]) -> io::Result<Option<DecodedRecord>> {
    let mut packed_entries = None;
    let record = match kind {
        FrameKind::Batch => Record::Batch(decode_batch(Bytes::copy_from_slice(payload))?),
        FrameKind::Block => Record::Block(borsh::from_slice(payload)?),
        FrameKind::PackedBlock => {
            let (block, entries) = split_packed_block(Bytes::copy_from_slice(payload))?;
            packed_entries = Some(entries);
            Record::Block(block.into())
        }
        FrameKind::Certificate => Record::Certificate(borsh::from_slice(payload)?),
        FrameKind::Consensus => {
            let (epoch, payload) = borsh::from_slice(payload)?;
            Record::Consensus { epoch, payload }
        }
        FrameKind::RejoinState => Record::RejoinState { is_rejoining: borsh::from_slice(payload)? },
        FrameKind::SyncPoint | FrameKind::Seal | FrameKind::Chunk | FrameKind::ChunkPrefix => {
            return Ok(None);
        }
    };
    Ok(Some(DecodedRecord { record, packed_entries }))
}
