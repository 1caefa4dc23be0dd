//! The messages of one priority that one link has yet to deliver.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use super::payload::{Encoding, Payload};
use super::{WINDOW_BYTES, WINDOW_MESSAGES};
use crate::MESSAGE_OVERHEAD_BYTES;

/// Names one shard of an open message. A small message is its own shard 0.
#[derive(Clone, Copy, Debug, Default)]
pub struct ShardId {
    pub message_id: u32,
    /// Identifies the encoding. The shards of a replaced one no longer count.
    shard_bytes: u16,
    pub index: u16,
}

/// A message that has an id and is not yet known to be delivered.
struct OpenMessage {
    payload: Arc<Payload>,
    encoding: Arc<Encoding>,
    /// How many more acknowledged shards prove delivery. No shard of a coded message is in two
    /// tracked packets at once, so the acknowledged shards are distinct.
    needed_count: usize,
    /// Shards that are in flight or scheduled.
    outstanding_count: usize,
    lost_indexes: Vec<u16>,
}

impl OpenMessage {
    fn new(
        payload: Arc<Payload>,
        packet_capacity: usize,
        get_parity_count: impl Fn(usize) -> usize,
    ) -> Self {
        let encoding = payload.get_encoding(packet_capacity);
        let needed_count = encoding.get_data_shard_count();
        let outstanding_count = needed_count + get_parity_count(needed_count);
        Self { payload, encoding, needed_count, outstanding_count, lost_indexes: Vec::new() }
    }

    /// Returns the first shard and the indexes of all, before any has been sent.
    fn list_shards(&self, message_id: u32) -> (ShardId, Range<u16>) {
        let shard = ShardId { message_id, shard_bytes: self.encoding.get_shard_bytes(), index: 0 };
        (shard, 0..self.outstanding_count as u16)
    }
}

#[derive(Default)]
pub struct SendQueue {
    waiting: VecDeque<Arc<Payload>>,
    waiting_bytes: usize,
    /// Indexed by message id minus `first_open_id`. `None` is a delivered message.
    open: VecDeque<Option<OpenMessage>>,
    first_open_id: u32,
    open_bytes: usize,
    /// Shards of the newest open message that await their first transmission.
    unsent_indexes: Range<u16>,
    newest_shard: ShardId,
    retransmissions: VecDeque<ShardId>,
}

impl SendQueue {
    pub fn push_message(&mut self, payload: Arc<Payload>) {
        self.waiting_bytes += payload.get_length() + MESSAGE_OVERHEAD_BYTES;
        self.waiting.push_back(payload);
    }

    pub fn get_waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    /// Returns whether [`Self::pop_shard`] may have a result.
    pub fn has_sendable_shard(&self) -> bool {
        !self.retransmissions.is_empty() || !self.unsent_indexes.is_empty() || self.can_open()
    }

    /// Returns the next shard to send, which fits in `packet_capacity`. `get_parity_count` is
    /// called with the number of data shards of each new encoding.
    pub fn pop_shard(
        &mut self,
        packet_capacity: usize,
        get_parity_count: impl Fn(usize) -> usize,
    ) -> Option<(ShardId, Arc<Encoding>)> {
        loop {
            let shard = if let Some(shard) = self.retransmissions.pop_front() {
                shard
            } else if let Some(index) = self.unsent_indexes.next() {
                ShardId { index, ..self.newest_shard }
            } else if self.can_open() {
                let payload = self.waiting.pop_front()?;
                self.open_message(OpenMessage::new(payload, packet_capacity, &get_parity_count));
                continue;
            } else {
                return None;
            };
            let Some(Some(message)) = self.get_slot(shard) else { continue };
            if message.encoding.get_frame_length() <= packet_capacity {
                return Some((shard, Arc::clone(&message.encoding)));
            }
            // The path MTU has fallen. The message starts again under its id with shorter shards,
            // at the first of which the receiver discards the longer ones.
            *message =
                OpenMessage::new(message.payload.clone(), packet_capacity, &get_parity_count);
            let (shard, indexes) = message.list_shards(shard.message_id);
            self.retransmissions.extend(indexes.map(|index| ShardId { index, ..shard }));
        }
    }

    /// Records that a small message was sent in one more packet.
    pub fn record_copy(&mut self, shard: ShardId) {
        if let Some(Some(message)) = self.get_slot(shard) {
            message.outstanding_count += 1;
        }
    }

    pub fn handle_acknowledged(&mut self, shard: ShardId) {
        let Some(slot) = self.get_slot(shard) else { return };
        let delivered = slot.take_if(|message| {
            message.outstanding_count -= 1;
            message.needed_count -= 1;
            message.needed_count == 0
        });
        let Some(message) = delivered else { return };
        self.open_bytes -= message.payload.get_max_padded_length();
        while self.open.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first_open_id = self.first_open_id.wrapping_add(1);
        }
    }

    /// Schedules retransmissions if the remaining shards cannot complete the message, and returns
    /// their number.
    pub fn handle_lost(&mut self, shard: ShardId) -> usize {
        let Some(Some(message)) = self.get_slot(shard) else { return 0 };
        message.outstanding_count -= 1;
        let is_small = message.encoding.get_data_shard_count() == 1;
        if is_small {
            // Its copies all have index 0, and would otherwise accumulate.
            message.lost_indexes.clear();
        }
        message.lost_indexes.push(shard.index);
        if message.outstanding_count >= message.needed_count {
            return 0;
        }
        // A coded message has a spare lost shard, which covers the loss of the retransmission.
        let kept_count = message.lost_indexes.len().saturating_sub(2);
        let indexes = message.lost_indexes.split_off(kept_count);
        message.outstanding_count += indexes.len();
        self.retransmissions.extend(indexes.iter().map(|&index| ShardId { index, ..shard }));
        indexes.len()
    }

    /// Returns the slot of the message of `shard`, if it is still open with that encoding.
    fn get_slot(&mut self, shard: ShardId) -> Option<&mut Option<OpenMessage>> {
        let slot = self.open.get_mut(shard.message_id.wrapping_sub(self.first_open_id) as usize)?;
        (slot.as_ref()?.encoding.get_shard_bytes() == shard.shard_bytes).then_some(slot)
    }

    fn can_open(&self) -> bool {
        self.waiting.front().is_some_and(|payload| {
            self.open.len() < WINDOW_MESSAGES
                && self.open_bytes + payload.get_max_padded_length() <= WINDOW_BYTES
        })
    }

    fn open_message(&mut self, message: OpenMessage) {
        self.waiting_bytes -= message.payload.get_length() + MESSAGE_OVERHEAD_BYTES;
        self.open_bytes += message.payload.get_max_padded_length();
        let message_id = self.first_open_id.wrapping_add(self.open.len() as u32);
        (self.newest_shard, self.unsent_indexes) = message.list_shards(message_id);
        self.open.push_back(Some(message));
    }
}
