//! Rebuilds the messages of one priority from shards, and delivers each at most once.

use std::collections::VecDeque;

use bytes::Bytes;

use super::wire::Shard;
use super::{LinkError, WINDOW_BYTES, WINDOW_MESSAGES};
use crate::MAX_MESSAGE_BYTES;
use crate::erasure::{self, MAX_DATA_SHARDS, MAX_PARITY_SHARDS, ParityShard, SHARD_ALIGNMENT};

/// Bounds the bookkeeping for each byte. Real shards fill about half a packet or more.
const MIN_SHARD_BYTES: usize = 512;

#[derive(Default)]
enum Slot {
    #[default]
    Missing,
    Partial(Box<PartialMessage>),
    Delivered,
}

#[derive(Default)]
pub struct Reassembler {
    /// Indexed by message id minus `first_id`. All earlier messages are delivered.
    slots: VecDeque<Slot>,
    first_id: u32,
    /// Padded length of all partial messages. Parity shards at most double it.
    partial_bytes: usize,
    /// Bytes multiplied by the decoder, or discarded, since [`Self::take_decoding_work`].
    decoding_work: usize,
}

impl Reassembler {
    /// Returns the message unless it was delivered before.
    pub fn insert_message(&mut self, id: u32, bytes: &[u8]) -> Result<Option<Bytes>, LinkError> {
        let Some(offset) = self.reserve_slot(id)? else { return Ok(None) };
        match &self.slots[offset] {
            Slot::Delivered => return Ok(None),
            Slot::Partial(message) if message.message_bytes != bytes.len() => {
                return Err(LinkError::InvalidShard { id });
            }
            // The whole message was overtaken by its shards for a smaller MTU.
            Slot::Partial(message) => self.partial_bytes -= message.data.len(),
            Slot::Missing => {}
        }
        self.mark_delivered(offset);
        Ok(Some(Bytes::copy_from_slice(bytes)))
    }

    /// Returns the message if `shard` completes it. Only the shortest shards of a message count,
    /// because its sender starts again with shorter ones when the path MTU falls.
    pub fn insert_shard(&mut self, id: u32, shard: Shard<'_>) -> Result<Option<Bytes>, LinkError> {
        let Some(offset) = self.reserve_slot(id)? else { return Ok(None) };
        if let Slot::Partial(message) = &self.slots[offset] {
            if shard.message_bytes != message.message_bytes {
                return Err(LinkError::InvalidShard { id });
            } else if shard.shard_bytes > message.shard_bytes {
                return Ok(None);
            } else if shard.shard_bytes < message.shard_bytes {
                self.partial_bytes -= message.data.len();
                self.decoding_work += message.data.len();
                self.slots[offset] = Slot::Missing;
            }
        }
        if matches!(self.slots[offset], Slot::Missing) {
            self.slots[offset] = Slot::Partial(Box::new(self.allocate_message(id, &shard)?));
        }
        let Slot::Partial(message) = &mut self.slots[offset] else { return Ok(None) };
        message.insert_shard(shard).ok_or(LinkError::InvalidShard { id })?;
        if message.needed_count > 0 {
            return Ok(None);
        }
        self.partial_bytes -= message.data.len();
        self.decoding_work += message.parity.len() * message.data.len();
        let bytes = message.take_bytes();
        self.mark_delivered(offset);
        Ok(Some(bytes))
    }

    pub fn take_decoding_work(&mut self) -> usize {
        std::mem::take(&mut self.decoding_work)
    }

    /// Returns the offset of the slot of `id`, or `None` if `id` precedes the window.
    fn reserve_slot(&mut self, id: u32) -> Result<Option<usize>, LinkError> {
        let Ok(offset) = usize::try_from(id.wrapping_sub(self.first_id).cast_signed()) else {
            return Ok(None);
        };
        if offset >= WINDOW_MESSAGES {
            return Err(LinkError::WindowExceeded { id });
        }
        if offset >= self.slots.len() {
            self.slots.resize_with(offset + 1, Slot::default);
        }
        Ok(Some(offset))
    }

    fn allocate_message(&mut self, id: u32, shard: &Shard) -> Result<PartialMessage, LinkError> {
        let Shard { message_bytes, shard_bytes, .. } = *shard;
        if !(MIN_SHARD_BYTES..message_bytes).contains(&shard_bytes)
            || !shard_bytes.is_multiple_of(SHARD_ALIGNMENT)
            || message_bytes > MAX_MESSAGE_BYTES
        {
            return Err(LinkError::InvalidShard { id });
        }
        let count = message_bytes.div_ceil(shard_bytes);
        if self.partial_bytes + count * shard_bytes > WINDOW_BYTES {
            return Err(LinkError::WindowExceeded { id });
        }
        self.partial_bytes += count * shard_bytes;
        let parity_count = if count <= MAX_DATA_SHARDS { MAX_PARITY_SHARDS } else { 0 };
        Ok(PartialMessage {
            message_bytes,
            shard_bytes,
            data_shard_count: count,
            needed_count: count,
            is_received: vec![false; count + parity_count],
            data: vec![0; count * shard_bytes],
            parity: Vec::new(),
        })
    }

    fn mark_delivered(&mut self, offset: usize) {
        self.slots[offset] = Slot::Delivered;
        while self.slots.pop_front_if(|slot| matches!(slot, Slot::Delivered)).is_some() {
            self.first_id = self.first_id.wrapping_add(1);
        }
    }
}

struct PartialMessage {
    message_bytes: usize,
    shard_bytes: usize,
    data_shard_count: usize,
    needed_count: usize,
    is_received: Vec<bool>,
    data: Vec<u8>,
    parity: Vec<ParityShard>,
}

impl PartialMessage {
    /// Returns `None` if the index of `shard` is out of range.
    fn insert_shard(&mut self, shard: Shard<'_>) -> Option<()> {
        if std::mem::replace(self.is_received.get_mut(shard.index)?, true) {
            return Some(());
        }
        self.needed_count -= 1;
        match shard.index.checked_sub(self.data_shard_count) {
            Some(index) => self.parity.push(ParityShard { index, bytes: shard.bytes.to_vec() }),
            None => self.data[shard.index * self.shard_bytes..][..self.shard_bytes]
                .copy_from_slice(shard.bytes),
        }
        Some(())
    }

    fn take_bytes(&mut self) -> Bytes {
        let mut data = std::mem::take(&mut self.data);
        if !self.parity.is_empty() {
            let missing: Vec<_> =
                (0..self.data_shard_count).filter(|index| !self.is_received[*index]).collect();
            let parity = std::mem::take(&mut self.parity);
            erasure::restore_shards(&mut data, self.shard_bytes, &missing, parity);
        }
        data.truncate(self.message_bytes);
        data.into()
    }
}
