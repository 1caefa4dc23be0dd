//! The checksummed unit of segments, fill files, archive files and snapshot chunks.
//!
//! ```text
//! marker: [u8; 8] | kind: u8 | payload_length: u32 | synced_offset: u64 | payload_crc: u32 | header_crc: u32 | payload
//! ```
//!
//! Integers are little-endian. `header_crc` also covers the frame's offset in its file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use wulan_types::Batch;

use super::files::create_data_error;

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
    /// Empty. Ends a segment whose successor already exists.
    Seal,
    Chunk,
    Version1Tip,
    PackedBlock,
    Payload,
    Upgrade,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct FrameHeader {
    marker: Marker,
    pub kind: FrameKind,
    payload_length: u32,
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

pub(crate) fn read_header(file: &File, marker: Marker, offset: u64) -> io::Result<FrameHeader> {
    let mut bytes = [0; HEADER_BYTES];
    file.read_exact_at(&mut bytes, offset)?;
    FrameHeader::parse_bytes(&bytes, marker, offset)
        .ok_or_else(|| create_data_error(format!("invalid frame header at offset {offset}")))
}

/// Reads and verifies the frame at `offset`.
pub(crate) fn read_any_frame(
    file: &File,
    marker: Marker,
    offset: u64,
) -> io::Result<(FrameKind, Bytes)> {
    let header = read_header(file, marker, offset)?;
    let mut payload = vec![0; header.payload_length as usize];
    file.read_exact_at(&mut payload, offset + HEADER_BYTES as u64)?;
    if !header.verify_payload(&payload) {
        return Err(create_data_error(format!(
            "invalid {:?} frame at offset {offset}",
            header.kind
        )));
    }
    Ok((header.kind, payload.into()))
}

/// Reads and verifies the payload of the frame at `offset`, which must be of `kind`.
pub(crate) fn read_frame(
    file: &File,
    marker: Marker,
    offset: u64,
    kind: FrameKind,
) -> io::Result<Bytes> {
    match read_any_frame(file, marker, offset)? {
        (found, payload) if found == kind => Ok(payload),
        (found, _) => Err(create_data_error(format!(
            "the frame at offset {offset} has kind {found:?}, expected {kind:?}"
        ))),
    }
}

pub(crate) fn decode_batch(payload: Bytes) -> io::Result<Arc<Batch>> {
    Batch::decode(payload).map(Arc::new).map_err(|error| create_data_error(error.0))
}
