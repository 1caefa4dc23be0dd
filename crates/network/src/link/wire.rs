//! A link packet is the low 24 bits of its number, then frames. Integers are little-endian.
//!
//! | First byte | Frame | Fields |
//! |---|---|---|
//! | 0 | padding | the rest of the packet |
//! | 1 | ack | sample distance u8, its receive time u32, delay u32, restored count u16, end u64, range count u8, then gap u16 and length u16 of each range |
//! | 2 | ping | |
//! | 3 | symbol, only as the first frame | source mask u32, then the rest of the packet: frames if the mask is 0, and otherwise parity |
//! | 4 + priority | whole message | id u32, length u16, bytes |
//! | 8 + priority | fragment | id u32, message length u32, offset u32, length u16, bytes |

use std::ops::Range;

use bytes::{Buf, BufMut, TryGetError};
use smallvec::SmallVec;

use super::limits::LinkError;
use crate::erasure::SourceMask;
use crate::{Micros, Priority};

pub const NUMBER_BYTES: usize = 3;
pub const SYMBOL_HEADER_BYTES: usize = 5;
pub const MESSAGE_HEADER_BYTES: usize = 7;
pub const FRAGMENT_HEADER_BYTES: usize = 15;
/// Packets with this many bytes of frames are mostly part of a broadcast.
pub const LARGE_PACKET_BYTES: usize = 1_000;
pub const MAX_ACK_RANGES: usize = 128;

pub const PADDING: u8 = 0;
const ACK: u8 = 1;
const PING: u8 = 2;
const SYMBOL: u8 = 3;
const MESSAGE: u8 = 4;
const FRAGMENT: u8 = 8;
const PRIORITY_MASK: u8 = 3;

/// Acknowledges packets that were received or restored from parity.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ack {
    /// How many numbers below the highest the sampled packet is. It is a large one if possible.
    pub sample_distance: u8,
    /// When the sampled packet arrived, on the receiver's clock, in wrapping microseconds.
    pub received_at: u32,
    /// Time between the arrival of the highest packet and this frame.
    pub delay: Micros,
    /// Wrapping count of the packets that were lost and restored.
    pub restored_count: u16,
    /// Disjoint ranges of packet numbers, highest first. Gaps and lengths fit in 16 bits.
    pub ranges: SmallVec<[Range<u64>; 8]>,
}

/// A message, or the part of it that begins at `offset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment<'a> {
    pub id: u32,
    pub message_bytes: usize,
    pub offset: usize,
    pub bytes: &'a [u8],
}

impl Fragment<'_> {
    pub fn is_whole(&self) -> bool {
        self.offset == 0 && self.bytes.len() == self.message_bytes
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    Ping,
    Ack(Ack),
    Fragment(Priority, Fragment<'a>),
}

impl<'a> Frame<'a> {
    pub fn encode(&self, output: &mut impl BufMut) {
        match self {
            Frame::Ping => output.put_u8(PING),
            Frame::Ack(ack) => encode_ack(ack, output),
            Frame::Fragment(priority, fragment) => {
                let frame_type = if fragment.is_whole() { MESSAGE } else { FRAGMENT };
                output.put_u8(frame_type | *priority as u8);
                output.put_u32_le(fragment.id);
                if frame_type == FRAGMENT {
                    output.put_u32_le(fragment.message_bytes as u32);
                    output.put_u32_le(fragment.offset as u32);
                }
                output.put_u16_le(fragment.bytes.len() as u16);
                output.put_slice(fragment.bytes);
            }
        }
    }

    /// Decodes the frame at the start of `input` and advances past it.
    pub fn decode(input: &mut &'a [u8]) -> Result<Self, LinkError> {
        let first_byte = input.try_get_u8()?;
        let priority = Priority::ALL.get(usize::from(first_byte & PRIORITY_MASK));
        match (first_byte, first_byte & !PRIORITY_MASK, priority) {
            (PING, ..) => Ok(Frame::Ping),
            (ACK, ..) => decode_ack(input).map(Frame::Ack),
            (_, MESSAGE, Some(&priority)) => {
                let (id, bytes) = (input.try_get_u32_le()?, decode_bytes(input)?);
                let message_bytes = bytes.len();
                Ok(Frame::Fragment(priority, Fragment { id, message_bytes, offset: 0, bytes }))
            }
            (_, FRAGMENT, Some(&priority)) => {
                let id = input.try_get_u32_le()?;
                let message_bytes = input.try_get_u32_le()? as usize;
                let (offset, bytes) = (input.try_get_u32_le()? as usize, decode_bytes(input)?);
                Ok(Frame::Fragment(priority, Fragment { id, message_bytes, offset, bytes }))
            }
            _ => Err(LinkError::UnknownFrameType(first_byte)),
        }
    }
}

impl From<TryGetError> for LinkError {
    fn from(_: TryGetError) -> Self {
        LinkError::TruncatedFrame
    }
}

/// Splits `packet` into its frames and the number nearest to `expected_number` with its low bits.
pub fn split_packet(mut packet: &[u8], expected_number: u64) -> Option<(u64, &[u8])> {
    const MODULUS: u64 = 1 << (8 * NUMBER_BYTES);
    let low_bits = packet.try_get_uint_le(NUMBER_BYTES).ok()?;
    let lowest = expected_number.saturating_sub(MODULUS / 2);
    Some((lowest.checked_add(low_bits.wrapping_sub(lowest) % MODULUS)?, packet))
}

/// Returns the mask and the bytes of `frames` if they are a symbol.
pub fn parse_symbol(frames: &[u8]) -> Option<(SourceMask, &[u8])> {
    let (mask, bytes) = frames.strip_prefix(&[SYMBOL])?.split_first_chunk()?;
    Some((SourceMask::from_le_bytes(*mask), bytes))
}

pub fn encode_symbol_header(mask: SourceMask, output: &mut impl BufMut) {
    output.put_u8(SYMBOL);
    output.put_u32_le(mask);
}

fn encode_ack(ack: &Ack, output: &mut impl BufMut) {
    let mut position = ack.ranges.first().map_or(0, |range| range.end);
    output.put_u8(ACK);
    output.put_u8(ack.sample_distance);
    output.put_u32_le(ack.received_at);
    output.put_u32_le(u32::try_from(ack.delay).unwrap_or(u32::MAX));
    output.put_u16_le(ack.restored_count);
    output.put_u64_le(position);
    output.put_u8(ack.ranges.len() as u8);
    for range in &ack.ranges {
        output.put_u16_le((position - range.end) as u16);
        output.put_u16_le((range.end - range.start) as u16);
        position = range.start;
    }
}

fn decode_ack(input: &mut &[u8]) -> Result<Ack, LinkError> {
    let sample_distance = input.try_get_u8()?;
    let received_at = input.try_get_u32_le()?;
    let delay = input.try_get_u32_le()?.into();
    let restored_count = input.try_get_u16_le()?;
    let mut position = input.try_get_u64_le()?;
    let mut ranges = SmallVec::new();
    for _ in 0..input.try_get_u8()? {
        let (gap, length) = (input.try_get_u16_le()?, input.try_get_u16_le()?);
        let end = position.checked_sub(gap.into()).ok_or(LinkError::InvalidAck)?;
        position = end.checked_sub(length.into()).ok_or(LinkError::InvalidAck)?;
        ranges.push(position..end);
    }
    Ok(Ack { sample_distance, received_at, delay, restored_count, ranges })
}

fn decode_bytes<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], LinkError> {
    let length = usize::from(input.try_get_u16_le()?);
    input.split_off(..length).ok_or(LinkError::TruncatedFrame)
}
