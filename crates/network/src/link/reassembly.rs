//! Rebuilds the messages of one priority from fragments, and delivers each at most once.

use std::collections::VecDeque;

use bytes::Bytes;
use fixedbitset::FixedBitSet;

use super::limits::{LinkError, WINDOW_BYTES, WINDOW_MESSAGES};
use super::wire::Fragment;
use crate::MAX_MESSAGE_BYTES;

/// Returns the memory of a partial message: its bytes, and a bit for each.
pub fn get_reassembly_bytes(message_bytes: usize) -> usize {
    message_bytes + message_bytes / 8
}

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
    /// Memory of all partial messages.
    partial_bytes: usize,
}

impl Reassembler {
    /// Returns the message if `fragment` completes it.
    pub fn insert_fragment(&mut self, fragment: Fragment) -> Result<Option<Bytes>, LinkError> {
        let Fragment { id, message_bytes, offset, bytes } = fragment;
        if message_bytes > MAX_MESSAGE_BYTES || offset.saturating_add(bytes.len()) > message_bytes {
            return Err(LinkError::InvalidFragment { id });
        }
        let Some(index) = self.reserve_slot(id)? else { return Ok(None) };
        let slot = &mut self.slots[index];
        if matches!(slot, Slot::Missing) && !fragment.is_whole() {
            if self.partial_bytes + get_reassembly_bytes(message_bytes) > WINDOW_BYTES {
                return Err(LinkError::WindowExceeded { id });
            }
            self.partial_bytes += get_reassembly_bytes(message_bytes);
            *slot = Slot::Partial(Box::new(PartialMessage::new(message_bytes)));
        }
        let message = match slot {
            Slot::Delivered => return Ok(None),
            Slot::Missing => Bytes::copy_from_slice(bytes),
            Slot::Partial(partial) if partial.message_bytes != message_bytes => {
                return Err(LinkError::InvalidFragment { id });
            }
            Slot::Partial(partial) => {
                let Some(message) = partial.insert_bytes(offset, bytes) else { return Ok(None) };
                self.partial_bytes -= get_reassembly_bytes(message_bytes);
                message
            }
        };
        *slot = Slot::Delivered;
        while self.slots.pop_front_if(|slot| matches!(slot, Slot::Delivered)).is_some() {
            self.first_id = self.first_id.wrapping_add(1);
        }
        Ok(Some(message))
    }

    /// Returns the index of the slot of `id`, or `None` if `id` precedes the window.
    fn reserve_slot(&mut self, id: u32) -> Result<Option<usize>, LinkError> {
        let Ok(index) = usize::try_from(id.wrapping_sub(self.first_id).cast_signed()) else {
            return Ok(None);
        };
        if index >= WINDOW_MESSAGES {
            return Err(LinkError::WindowExceeded { id });
        }
        if index >= self.slots.len() {
            self.slots.resize_with(index + 1, Slot::default);
        }
        Ok(Some(index))
    }
}

struct PartialMessage {
    message_bytes: usize,
    /// Reaches to the highest byte received.
    data: Vec<u8>,
    /// The missing bytes of `data`. A retransmission may be split anew, so fragments can overlap.
    gaps: FixedBitSet,
    gap_bytes: usize,
}

impl PartialMessage {
    fn new(message_bytes: usize) -> Self {
        let data = Vec::with_capacity(message_bytes);
        Self { message_bytes, data, gaps: FixedBitSet::new(), gap_bytes: 0 }
    }

    /// Returns the message if it is now complete.
    fn insert_bytes(&mut self, offset: usize, bytes: &[u8]) -> Option<Bytes> {
        if offset > self.data.len() {
            self.gaps.grow(self.message_bytes);
            self.gaps.insert_range(self.data.len()..offset);
            self.gap_bytes += offset - self.data.len();
            self.data.resize(offset, 0);
        }
        let (overlap, extension) = bytes.split_at(bytes.len().min(self.data.len() - offset));
        if self.gap_bytes > 0 {
            let range = offset..offset + overlap.len();
            self.gap_bytes -= self.gaps.count_ones(range.clone());
            self.gaps.remove_range(range.clone());
            self.data[range].copy_from_slice(overlap);
        }
        self.data.extend_from_slice(extension);
        let is_complete = self.gap_bytes == 0 && self.data.len() == self.message_bytes;
        is_complete.then(|| std::mem::take(&mut self.data).into())
    }
}
