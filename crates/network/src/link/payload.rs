//! An outgoing message, cut into shards once for all recipients whose packets have the same size.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::wire::{Frame, MESSAGE_HEADER_BYTES, SHARD_HEADER_BYTES, Shard};
use crate::Priority;
use crate::erasure::{self, MAX_PARITY_SHARDS, SHARD_ALIGNMENT};

pub struct Payload {
    bytes: Bytes,
    encodings: Mutex<SmallVec<[Arc<Encoding>; 2]>>,
}

impl Payload {
    pub fn new(bytes: Bytes) -> Self {
        Self { bytes, encodings: Mutex::default() }
    }

    pub fn get_length(&self) -> usize {
        self.bytes.len()
    }

    /// Returns a bound on the padded length of every encoding. A shard adds less than
    /// `SHARD_ALIGNMENT` bytes of padding, and the smallest packet holds over 16 times as many.
    pub(super) fn get_max_padded_length(&self) -> usize {
        self.bytes.len() + self.bytes.len() / 16 + SHARD_ALIGNMENT
    }

    /// Returns equal shards for packets that hold `packet_capacity` bytes of frames.
    pub(super) fn get_encoding(&self, packet_capacity: usize) -> Arc<Encoding> {
        let length = self.bytes.len();
        let (shard_bytes, data_shard_count) = if length + MESSAGE_HEADER_BYTES <= packet_capacity {
            (length, 1)
        } else {
            let max_blocks = (packet_capacity - SHARD_HEADER_BYTES) / SHARD_ALIGNMENT;
            let count = length.div_ceil(max_blocks * SHARD_ALIGNMENT);
            (length.div_ceil(count).next_multiple_of(SHARD_ALIGNMENT), count)
        };
        let mut encodings = self.encodings.lock();
        if let Some(encoding) = encodings.iter().find(|other| other.shard_bytes == shard_bytes) {
            return Arc::clone(encoding);
        }
        let (bytes, parity) = (self.bytes.clone(), OnceLock::new());
        let encoding = Arc::new(Encoding { bytes, shard_bytes, data_shard_count, parity });
        encodings.push(Arc::clone(&encoding));
        encoding
    }
}

/// The shards of a message at one shard length.
pub struct Encoding {
    bytes: Bytes,
    /// The length of the message itself if it fits in one packet.
    shard_bytes: usize,
    data_shard_count: usize,
    /// Each parity shard is computed by the first link that needs it.
    parity: OnceLock<Box<[OnceLock<Vec<u8>>]>>,
}

impl Encoding {
    pub fn get_shard_bytes(&self) -> u16 {
        self.shard_bytes as u16
    }

    pub fn get_data_shard_count(&self) -> usize {
        self.data_shard_count
    }

    /// Returns the encoded length of each frame.
    pub fn get_frame_length(&self) -> usize {
        let is_whole = self.data_shard_count == 1;
        self.shard_bytes + if is_whole { MESSAGE_HEADER_BYTES } else { SHARD_HEADER_BYTES }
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
