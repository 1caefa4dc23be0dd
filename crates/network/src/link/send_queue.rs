//! The messages of one priority that one link has yet to deliver.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use super::payload::Payload;
use super::{WINDOW_BYTES, WINDOW_MESSAGES};
use crate::MESSAGE_OVERHEAD_BYTES;

/// Names one shard of an open message. A small message is its own shard 0.
#[derive(Clone, Copy, Debug)]
pub struct ShardId {
    pub message_id: u32,
    pub index: u16,
}

/// A message that has an id and is not yet known to be delivered.
struct OpenMessage {
    payload: Arc<Payload>,
    /// How many more acknowledged shards prove delivery. No shard of a coded message is in two
    /// tracked packets at once, so the acknowledged shards are distinct.
    needed_count: usize,
    /// Shards that are in flight or scheduled.
    outstanding_count: usize,
    lost_indexes: Vec<u16>,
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
    newest_id: u32,
    retransmissions: VecDeque<ShardId>,
}

impl SendQueue {
    pub fn push_message(&mut self, payload: Arc<Payload>) {
        self.waiting_bytes += payload.get_padded_length() + MESSAGE_OVERHEAD_BYTES;
        self.waiting.push_back(payload);
    }

    pub fn get_waiting_bytes(&self) -> usize {
        self.waiting_bytes
    }

    /// Returns whether [`Self::pop_shard`] may have a result.
    pub fn has_sendable_shard(&self) -> bool {
        !self.retransmissions.is_empty() || !self.unsent_indexes.is_empty() || self.can_open()
    }

    /// Returns the next shard to send. `get_parity_count` is called for each message opened.
    pub fn pop_shard(
        &mut self,
        mut get_parity_count: impl FnMut(&Payload) -> usize,
    ) -> Option<ShardId> {
        loop {
            let shard = if let Some(shard) = self.retransmissions.pop_front() {
                shard
            } else if let Some(index) = self.unsent_indexes.next() {
                ShardId { message_id: self.newest_id, index }
            } else if self.can_open() {
                let payload = self.waiting.pop_front()?;
                let parity_count = get_parity_count(&payload);
                self.open_message(payload, parity_count);
                continue;
            } else {
                return None;
            };
            if self.get_payload(shard.message_id).is_some() {
                return Some(shard);
            }
        }
    }

    /// Returns the payload of an open message.
    pub fn get_payload(&self, message_id: u32) -> Option<&Arc<Payload>> {
        let offset = message_id.wrapping_sub(self.first_open_id) as usize;
        Some(&self.open.get(offset)?.as_ref()?.payload)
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
        self.open_bytes -= message.payload.get_padded_length();
        while self.open.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first_open_id = self.first_open_id.wrapping_add(1);
        }
    }

    /// Schedules retransmissions if the remaining shards cannot complete the message, and returns
    /// their number.
    pub fn handle_lost(&mut self, shard: ShardId) -> usize {
        let Some(Some(message)) = self.get_slot(shard) else { return 0 };
        message.outstanding_count -= 1;
        let is_small = message.payload.get_data_shard_count() == 1;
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

    fn get_slot(&mut self, shard: ShardId) -> Option<&mut Option<OpenMessage>> {
        self.open.get_mut(shard.message_id.wrapping_sub(self.first_open_id) as usize)
    }

    fn can_open(&self) -> bool {
        self.waiting.front().is_some_and(|payload| {
            self.open.len() < WINDOW_MESSAGES
                && self.open_bytes + payload.get_padded_length() <= WINDOW_BYTES
        })
    }

    fn open_message(&mut self, payload: Arc<Payload>, parity_count: usize) {
        let needed_count = payload.get_data_shard_count();
        let outstanding_count = needed_count + parity_count;
        self.waiting_bytes -= payload.get_padded_length() + MESSAGE_OVERHEAD_BYTES;
        self.open_bytes += payload.get_padded_length();
        self.newest_id = self.first_open_id.wrapping_add(self.open.len() as u32);
        self.unsent_indexes = 0..outstanding_count as u16;
        let lost_indexes = Vec::new();
        let message = OpenMessage { payload, needed_count, outstanding_count, lost_indexes };
        self.open.push_back(Some(message));
    }
}
