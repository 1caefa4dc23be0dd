//! The payloads of the frames that hold log records.

use std::io::{self};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use wulan_types::{BatchId, BlockCertificate, Record, encode};

use crate::error::create_data_error;
use crate::frame::{FrameKind, decode_batch};
use crate::layout::{Layout, Location};
use crate::packed_block::{PartialFrame, encode_block};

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

impl StoredCertificate {
    pub fn take_locations(&mut self) -> io::Result<BlockLocations> {
        self.locations.take().ok_or_else(|| create_data_error("the certificate has no locations"))
    }
}

/// Returns the frame of `record`. `locations` belong to a certificate's block, and
/// `partial_frames` to a block.
pub(crate) fn encode_record(
    record: &Record,
    locations: Option<&BlockLocations>,
    partial_frames: &[PartialFrame],
) -> (FrameKind, Bytes) {
    match record {
        Record::Batch(batch) => (FrameKind::Batch, batch.get_bytes().clone()),
        Record::Block(block) => encode_block(block, partial_frames),
        Record::Certificate(certificate) => {
            (FrameKind::Certificate, encode(&(certificate, locations)).into())
        }
        Record::Consensus { epoch, payload } => {
            (FrameKind::Consensus, encode(&(epoch, payload)).into())
        }
        Record::RejoinState { is_rejoining } => {
            (FrameKind::RejoinState, encode(is_rejoining).into())
        }
        Record::Version1Tip(tip) => (FrameKind::Version1Tip, encode(tip).into()),
        Record::Upgrade(step, tip) => (FrameKind::Upgrade, encode(&(step, tip)).into()),
    }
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

pub(crate) fn read_certificate(
    layout: &Layout,
    location: Location,
) -> io::Result<StoredCertificate> {
    borsh::from_slice(&layout.read_payload(location, FrameKind::Certificate)?)
}
