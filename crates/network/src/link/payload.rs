//! An outgoing message, cut into shards once for all its recipients.

use std::sync::OnceLock;

use bytes::Bytes;

use super::wire::{Frame, MESSAGE_HEADER_BYTES, SHARD_HEADER_BYTES, Shard};
use crate::Priority;
use crate::erasure::{self, MAX_PARITY_SHARDS, SHARD_ALIGNMENT};

pub struct Payload {
    bytes: Bytes,
    /// The length of the message itself if it fits in one packet.
    shard_bytes: usize,
    data_shard_count: usize,
    /// Each parity shard is computed by the first link that needs it.
    parity: OnceLock<Box<[OnceLock<Vec<u8>>]>>,
}

impl Payload {
    /// Chooses equal shards for packets that hold `packet_capacity` bytes of frames.
    pub fn new(bytes: Bytes, packet_capacity: usize) -> Self {
        let (shard_bytes, data_shard_count) =
            if bytes.len() + MESSAGE_HEADER_BYTES <= packet_capacity {
                (bytes.len(), 1)
            } else {
                let max_blocks = (packet_capacity - SHARD_HEADER_BYTES) / SHARD_ALIGNMENT;
                let count = bytes.len().div_ceil(max_blocks * SHARD_ALIGNMENT);
                (bytes.len().div_ceil(count).next_multiple_of(SHARD_ALIGNMENT), count)
            };
        Self { bytes, shard_bytes, data_shard_count, parity: OnceLock::new() }
    }

    /// Returns the length including the last shard's padding.
    pub fn get_padded_length(&self) -> usize {
        self.shard_bytes * self.data_shard_count
    }

    pub fn get_data_shard_count(&self) -> usize {
        self.data_shard_count
    }

    /// Returns the frame of shard `index`. Parity shards follow the data shards.
    pub fn get_frame(&self, priority: Priority, id: u32, index: usize) -> Frame<'_> {
        if self.data_shard_count == 1 {
            return Frame::Message { priority, id, bytes: &self.bytes };
        }
        let (message_bytes, shard_bytes) = (self.bytes.len(), self.shard_bytes);
        let bytes = match index.checked_sub(self.data_shard_count) {
            None => &self.bytes[index * shard_bytes..message_bytes.min((index + 1) * shard_bytes)],
            Some(parity_index) => self.get_parity_shard(parity_index),
        };
        Frame::Shard { priority, id, shard: Shard { message_bytes, index, shard_bytes, bytes } }
    }

    fn get_parity_shard(&self, index: usize) -> &[u8] {
        let shards = self.parity.get_or_init(|| vec![OnceLock::new(); MAX_PARITY_SHARDS].into());
        shards[index].get_or_init(|| erasure::encode_parity(&self.bytes, self.shard_bytes, index))
    }
}
