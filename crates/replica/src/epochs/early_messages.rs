//! Buffers consensus messages for epochs that have not started here.

use std::collections::{BTreeMap, VecDeque};

use wulan_consensus::Message;
use wulan_types::{Author, Epoch, Generations, Micros, ReplicaId};

/// A replica that is further behind downloads those epochs' blocks instead.
const MAX_EPOCH_DISTANCE: Epoch = 4;
/// The bytes kept for one sender. Its oldest messages go first.
const MAX_SENDER_BYTES: usize = 2 * 1024 * 1024;
/// What a buffered message costs besides its encoding.
const MESSAGE_OVERHEAD_BYTES: usize = 1_024;

pub(crate) struct ReceivedMessage {
    pub author: Author,
    pub epoch: Epoch,
    pub message: Message,
    pub received_at: Micros,
}

#[derive(Default)]
struct SenderQueue {
    /// Each with its size.
    messages: VecDeque<(ReceivedMessage, usize)>,
    byte_count: usize,
}

#[derive(Default)]
pub(crate) struct EarlyMessages {
    queues: BTreeMap<ReplicaId, SenderQueue>,
}

impl EarlyMessages {
    /// Stores `received` if it is for `latest_epoch` or one of the next few.
    pub fn add_message(&mut self, latest_epoch: Epoch, received: ReceivedMessage) {
        if !(latest_epoch..=latest_epoch + MAX_EPOCH_DISTANCE).contains(&received.epoch) {
            return;
        }
        let queue = self.queues.entry(received.author.member).or_default();
        let byte_count =
            borsh::object_length(&received.message).unwrap_or(0) + MESSAGE_OVERHEAD_BYTES;
        queue.messages.push_back((received, byte_count));
        queue.byte_count += byte_count;
        while queue.byte_count > MAX_SENDER_BYTES
            && let Some((_, byte_count)) = queue.messages.pop_front()
        {
            queue.byte_count -= byte_count;
        }
    }

    /// Removes all messages, and returns those whose author is still current.
    pub fn take_messages(&mut self, generations: &Generations) -> Vec<ReceivedMessage> {
        (std::mem::take(&mut self.queues).into_values())
            .flat_map(|queue| queue.messages)
            .map(|(received, _)| received)
            .filter(|received| generations.is_current(received.author))
            .collect()
    }
}
