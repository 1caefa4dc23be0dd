//! The frames of a link packet. Integers are little-endian.
//!
//! | First byte | Frame | Fields |
//! |---|---|---|
//! | 0 | ping | |
//! | 1 | ack | delay u32, end u64, range count u8, then gap u16 and length u16 of each range |
//! | 4 + priority | message | id u32, length u16, bytes |
//! | 8 + priority | shard | id u32, message length u32, shard index u16, shard length u16, bytes |

use std::ops::Range;

use bytes::{Buf, BufMut, TryGetError};
use smallvec::SmallVec;

use super::LinkError;
use crate::{Micros, Priority};

pub const MESSAGE_HEADER_BYTES: usize = 7;
pub const SHARD_HEADER_BYTES: usize = 13;
pub const MAX_ACK_RANGES: usize = 128;

const PING: u8 = 0;
const ACK: u8 = 1;
const MESSAGE: u8 = 4;
const SHARD: u8 = 8;
const PRIORITY_MASK: u8 = 3;

/// Acknowledges packets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ack {
    /// Time between receiving the newest packet and sending this frame.
    pub delay: Micros,
    /// Disjoint ranges of packet numbers, newest first. Gaps and lengths fit in 16 bits.
    pub ranges: SmallVec<[Range<u64>; 8]>,
}

/// One data or parity shard of a message that needs several packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shard<'a> {
    pub message_bytes: usize,
    pub index: usize,
    /// The common length of the message's shards. Shorter `bytes` are written with zero padding.
    pub shard_bytes: usize,
    pub bytes: &'a [u8],
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    Ping,
    Ack(Ack),
    Message { priority: Priority, id: u32, bytes: &'a [u8] },
    Shard { priority: Priority, id: u32, shard: Shard<'a> },
}

impl<'a> Frame<'a> {
    pub fn get_encoded_length(&self) -> usize {
        match self {
            Frame::Ping => 1,
            Frame::Ack(ack) => 14 + 4 * ack.ranges.len(),
            Frame::Message { bytes, .. } => MESSAGE_HEADER_BYTES + bytes.len(),
            Frame::Shard { shard, .. } => SHARD_HEADER_BYTES + shard.shard_bytes,
        }
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Frame::Ping => output.push(PING),
            Frame::Ack(ack) => encode_ack(ack, output),
            Frame::Message { priority, id, bytes } => {
                output.push(MESSAGE | *priority as u8);
                output.put_u32_le(*id);
                output.put_u16_le(bytes.len() as u16);
                output.extend_from_slice(bytes);
            }
            Frame::Shard { priority, id, shard } => {
                output.push(SHARD | *priority as u8);
                output.put_u32_le(*id);
                output.put_u32_le(shard.message_bytes as u32);
                output.put_u16_le(shard.index as u16);
                output.put_u16_le(shard.shard_bytes as u16);
                output.extend_from_slice(shard.bytes);
                output.put_bytes(0, shard.shard_bytes - shard.bytes.len());
            }
        }
    }

    /// Decodes the frame at the start of `input` and advances past it.
    pub fn decode(input: &mut &'a [u8]) -> Result<Self, LinkError> {
        let frame_type = input.try_get_u8()?;
        let priority = Priority::ALL.get(usize::from(frame_type & PRIORITY_MASK));
        match (frame_type, frame_type & !PRIORITY_MASK, priority) {
            (PING, ..) => Ok(Frame::Ping),
            (ACK, ..) => decode_ack(input).map(Frame::Ack),
            (_, MESSAGE, Some(&priority)) => {
                let id = input.try_get_u32_le()?;
                Ok(Frame::Message { priority, id, bytes: decode_bytes(input)? })
            }
            (_, SHARD, Some(&priority)) => {
                let id = input.try_get_u32_le()?;
                let message_bytes = input.try_get_u32_le()? as usize;
                let index = input.try_get_u16_le()?.into();
                let bytes = decode_bytes(input)?;
                let shard = Shard { message_bytes, index, shard_bytes: bytes.len(), bytes };
                Ok(Frame::Shard { priority, id, shard })
            }
            _ => Err(LinkError::UnknownFrameType(frame_type)),
        }
    }
}

impl From<TryGetError> for LinkError {
    fn from(_: TryGetError) -> Self {
        LinkError::TruncatedFrame
    }
}

fn encode_ack(ack: &Ack, output: &mut Vec<u8>) {
    let mut position = ack.ranges.first().map_or(0, |range| range.end);
    output.push(ACK);
    output.put_u32_le(u32::try_from(ack.delay).unwrap_or(u32::MAX));
    output.put_u64_le(position);
    output.push(ack.ranges.len() as u8);
    for range in &ack.ranges {
        output.put_u16_le((position - range.end) as u16);
        output.put_u16_le((range.end - range.start) as u16);
        position = range.start;
    }
}

fn decode_ack(input: &mut &[u8]) -> Result<Ack, LinkError> {
    let delay = input.try_get_u32_le()?.into();
    let mut position = input.try_get_u64_le()?;
    let mut ranges = SmallVec::new();
    for _ in 0..input.try_get_u8()? {
        let (gap, length) = (input.try_get_u16_le()?, input.try_get_u16_le()?);
        let end = position.checked_sub(gap.into()).ok_or(LinkError::InvalidAck)?;
        position = end.checked_sub(length.into()).ok_or(LinkError::InvalidAck)?;
        ranges.push(position..end);
    }
    Ok(Ack { delay, ranges })
}

fn decode_bytes<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], LinkError> {
    let length = usize::from(input.try_get_u16_le()?);
    input.split_off(..length).ok_or(LinkError::TruncatedFrame)
}
