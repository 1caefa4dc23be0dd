//! Requests and responses. A little-endian `u32` length precedes the Borsh encoding of each.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_storage::history::SegmentFile;
use wulan_types::{Height, ReplicaId};

use crate::{ArchiveStatus, CheckDepth, Heights};

/// The most bytes that one request reads.
pub(crate) const MAX_READ_BYTES: u64 = 4 << 20;
/// The bytes of a range bypass this buffer, which saves a copy of them.
const BUFFER_BYTES: usize = 4 << 10;
pub(super) const MAX_REQUEST_BYTES: u64 = 256;
pub(super) const MAX_RESPONSE_BYTES: u64 = 2 * MAX_READ_BYTES;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(super) enum Request {
    /// The first segment that ends at or above this height.
    FindSegment(Height),
    ReadSuffix {
        heights: Heights,
        file: SegmentFile,
        max_length: u64,
    },
    ReadRange {
        heights: Heights,
        file: SegmentFile,
        range: Range<u64>,
    },
    GetStatus = 4,
    StartCheck(CheckDepth),
    /// Limits the connection to the reads above, at this member's share of `served_bytes_per_s`.
    RestrictToMember(ReplicaId),
    HasCodedBatches,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Response {
    Segment(Option<Heights>),
    Suffix { file_length: u64, bytes: Vec<u8> },
    Range(Vec<u8>),
    Failure(FailureKind, String),
    Status(Box<ArchiveStatus>),
    CheckNumber(u64),
    Restricted,
    HasCodedBatches(bool),
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum FailureKind {
    Absent,
    Damaged,
    Unavailable,
}

impl From<io::ErrorKind> for FailureKind {
    fn from(kind: io::ErrorKind) -> Self {
        match kind {
            io::ErrorKind::NotFound => Self::Absent,
            io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidData => Self::Damaged,
            _ => Self::Unavailable,
        }
    }
}

impl From<FailureKind> for io::ErrorKind {
    fn from(kind: FailureKind) -> Self {
        match kind {
            FailureKind::Absent => Self::NotFound,
            FailureKind::Damaged => Self::InvalidData,
            FailureKind::Unavailable => Self::Other,
        }
    }
}

pub(super) fn write_message(
    stream: &mut (impl Write + ?Sized),
    message: &impl BorshSerialize,
) -> io::Result<()> {
    let mut writer = BufWriter::with_capacity(BUFFER_BYTES, stream);
    (borsh::object_length(message)? as u32, message).serialize(&mut writer)?;
    writer.flush()
}

pub(super) fn read_message<T: BorshDeserialize>(
    mut stream: &mut (impl Read + ?Sized),
    max_length: u64,
) -> io::Result<T> {
    let length = u32::deserialize_reader(&mut stream)?;
    if u64::from(length) > max_length {
        let message = format!("a message has {length} bytes, the limit is {max_length}");
        return Err(io::Error::other(message));
    }
    borsh::from_reader(&mut BufReader::with_capacity(BUFFER_BYTES, stream.take(length.into())))
}
