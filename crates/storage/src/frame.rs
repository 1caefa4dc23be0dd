//! The checksummed unit of log files and snapshot chunks.
//!
//! ```text
//! marker: [u8; 8] | kind: u8 | payload_length: u32 | synced_offset: u64 | payload_crc: u32 | header_crc: u32 | payload
//! ```
//!
//! Integers are little-endian. `header_crc` also covers the frame's offset in its file.

use std::io::{self, IoSlice};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use wulan_types::{Batch, encode_into};

use crate::error::create_data_error;
use crate::file_system::File;

pub(crate) const HEADER_BYTES: usize = 29;
const CHECKED_HEADER_BYTES: usize = HEADER_BYTES - 4;

/// Starts every frame of one file.
pub(crate) type Marker = [u8; 8];

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum FrameKind {
    Batch,
    Block,
    Certificate,
    Consensus,
    RejoinState,
    /// Empty. Only reports a `synced_offset` when no record does.
    SyncPoint,
    /// Empty. Ends a log file whose successor already exists.
    Seal,
    Chunk,
    /// Follows a `Chunk`, and verifies its first bytes alone.
    ChunkPrefix,
    /// Replaces `Block` from disk format 7 on.
    PackedBlock,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct FrameHeader {
    marker: Marker,
    pub kind: FrameKind,
    pub payload_length: u32,
    /// The bytes of the file that were durable before this frame was written.
    pub synced_offset: u64,
    pub payload_crc: u32,
}

fn compute_header_crc(bytes: &[u8], offset: u64) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&offset.to_le_bytes());
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

impl FrameHeader {
    /// Parses the header at the start of `bytes`, which were read at `offset`.
    pub fn parse_bytes(bytes: &[u8], marker: Marker, offset: u64) -> Option<Self> {
        let (checked, crc) = bytes.get(..HEADER_BYTES)?.split_at(CHECKED_HEADER_BYTES);
        let is_valid = checked.starts_with(&marker) && crc == compute_header_crc(checked, offset);
        is_valid.then(|| borsh::from_slice(checked).ok())?
    }

    pub fn get_frame_length(&self) -> usize {
        HEADER_BYTES + self.payload_length as usize
    }

    pub fn verify_payload(&self, payload: &[u8]) -> bool {
        crc32fast::hash(payload) == self.payload_crc
    }
}

/// Reads and verifies the payload of the frame at `offset`, which must be of `kind`.
pub(crate) fn read_frame(
    file: &dyn File,
    marker: Marker,
    offset: u64,
    kind: FrameKind,
) -> io::Result<Bytes> {
    let create_error = || create_data_error(format!("invalid {kind:?} frame at offset {offset}"));
    let mut bytes = [0; HEADER_BYTES];
    file.read_exact_at(&mut bytes, offset)?;
    let header = FrameHeader::parse_bytes(&bytes, marker, offset).filter(|own| own.kind == kind);
    let header = header.ok_or_else(create_error)?;
    let mut payload = vec![0; header.payload_length as usize];
    file.read_exact_at(&mut payload, offset + HEADER_BYTES as u64)?;
    header.verify_payload(&payload).then(|| payload.into()).ok_or_else(create_error)
}

/// Consecutive frames that are not written yet. Payloads are shared, not copied.
pub(crate) struct FrameGroup {
    marker: Marker,
    frames: Vec<([u8; HEADER_BYTES], Bytes)>,
    pub start_offset: u64,
    pub end_offset: u64,
    pub synced_offset: u64,
}

impl FrameGroup {
    pub fn new(marker: Marker, offset: u64) -> Self {
        Self {
            marker,
            frames: Vec::new(),
            start_offset: offset,
            end_offset: offset,
            synced_offset: 0,
        }
    }

    /// Appends a frame at `end_offset`.
    pub fn push_frame(
        &mut self,
        kind: FrameKind,
        payload: impl Into<Bytes>,
    ) -> io::Result<FrameHeader> {
        let (offset, payload) = (self.end_offset, payload.into());
        let header = FrameHeader {
            marker: self.marker,
            kind,
            payload_length: payload.len().try_into().map_err(io::Error::other)?,
            synced_offset: self.synced_offset,
            payload_crc: crc32fast::hash(&payload),
        };
        let mut bytes = [0; HEADER_BYTES];
        let (checked, crc) = bytes.split_at_mut(CHECKED_HEADER_BYTES);
        encode_into(&mut &mut *checked, &header);
        crc.copy_from_slice(&compute_header_crc(checked, offset));
        self.end_offset += header.get_frame_length() as u64;
        self.frames.push((bytes, payload));
        Ok(header)
    }

    pub fn iterate_slices(&self) -> impl Iterator<Item = &[u8]> {
        self.frames.iter().flat_map(|(header, payload)| [&header[..], &payload[..]])
    }

    /// Discards the frames, once they are written.
    pub fn clear_frames(&mut self) {
        self.frames.clear();
        self.start_offset = self.end_offset;
    }

    /// Writes the frames at their offsets and discards them.
    pub fn write_frames(&mut self, file: &dyn File) -> io::Result<()> {
        let mut slices: Vec<_> =
            self.iterate_slices().filter(|slice| !slice.is_empty()).map(IoSlice::new).collect();
        file.write_slices_at(&mut slices, self.start_offset)?;
        self.clear_frames();
        Ok(())
    }
}

pub(crate) fn decode_batch(payload: Bytes) -> io::Result<Arc<Batch>> {
    Batch::decode(payload).map(Arc::new).map_err(|error| create_data_error(error.0))
}
