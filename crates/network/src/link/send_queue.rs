//! The messages of one priority that one link has yet to deliver.

use std::collections::VecDeque;

use bytes::Bytes;

use super::limits::{WINDOW_BYTES, WINDOW_MESSAGES};
use super::reassembly::get_reassembly_bytes;
use super::wire::{FRAGMENT_HEADER_BYTES, Fragment, MESSAGE_HEADER_BYTES};
use crate::{MESSAGE_OVERHEAD_BYTES, Micros};

/// A part of an open message. Each byte is in one span, which is either pending or in flight.
#[derive(Clone, Copy, Debug)]
pub struct Span {
    id: u32,
    offset: u32,
    length: u32,
}

/// A message that has an id and is not yet known to be delivered.
struct OpenMessage {
    bytes: Bytes,
    unacknowledged_bytes: u32,
}

#[derive(Default)]
pub struct SendQueue {
    /// Messages without an id, and when they were queued.
    waiting: VecDeque<(Micros, Bytes)>,
    /// The size of `waiting` and `pending`.
    unsent_bytes: usize,
    /// Indexed by message id minus `first_open_id`. `None` is a delivered message.
    open: VecDeque<Option<OpenMessage>>,
    first_open_id: u32,
    open_bytes: usize,
    lost: VecDeque<Span>,
    /// The rest of the last open message.
    pending: Option<Span>,
}

impl SendQueue {
    pub fn push_message(&mut self, now: Micros, message: Bytes) {
        self.unsent_bytes += message.len() + MESSAGE_OVERHEAD_BYTES;
        self.waiting.push_back((now, message));
    }

    /// Returns the bytes that wait for their first transmission.
    pub fn get_unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    /// Returns how long the next message to be opened has waited.
    pub fn get_queue_delay(&self, now: Micros) -> Micros {
        self.waiting.front().map_or(0, |(queued_at, _)| now - queued_at)
    }

    /// Returns whether [`Self::pop_fragment`] has a result, given enough space.
    pub fn has_sendable_fragment(&self) -> bool {
        self.has_unfinished_message() || self.can_open_message()
    }

    /// Returns whether a part of an open message is lost or not yet sent.
    fn has_unfinished_message(&self) -> bool {
        !self.lost.is_empty() || self.pending.is_some()
    }

    pub fn has_open_message(&self) -> bool {
        !self.open.is_empty()
    }

    /// Returns the next fragment to send, whose frame takes at most `space` bytes.
    pub fn pop_fragment(&mut self, space: usize) -> Option<(Span, Fragment<'_>)> {
        if space <= FRAGMENT_HEADER_BYTES {
            return None;
        }
        let is_lost = !self.lost.is_empty();
        let span = self.lost.pop_front().or_else(|| self.pending.take());
        let mut span = span.or_else(|| self.open_message())?;
        let message = &self.open[self.get_index(span)].as_ref()?.bytes;
        let max_length = if span.length as usize == message.len()
            && message.len() + MESSAGE_HEADER_BYTES <= space
        {
            span.length
        } else {
            (space - FRAGMENT_HEADER_BYTES) as u32
        };
        if let length @ 1.. = span.length.saturating_sub(max_length) {
            span.length = max_length;
            let rest = Span { offset: span.offset + max_length, length, ..span };
            if is_lost { self.lost.push_front(rest) } else { self.pending = Some(rest) }
        }
        let (offset, length) = (span.offset as usize, span.length as usize);
        if !is_lost {
            self.unsent_bytes -= length;
        }
        let bytes = &message[offset..][..length];
        Some((span, Fragment { id: span.id, message_bytes: message.len(), offset, bytes }))
    }

    pub fn handle_acknowledged(&mut self, span: Span) {
        let index = self.get_index(span);
        let delivered = self.open[index].take_if(|message| {
            message.unacknowledged_bytes -= span.length;
            message.unacknowledged_bytes == 0
        });
        let Some(message) = delivered else { return };
        self.open_bytes -= get_reassembly_bytes(message.bytes.len());
        while self.open.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first_open_id = self.first_open_id.wrapping_add(1);
        }
    }

    pub fn handle_lost(&mut self, span: Span) {
        self.lost.push_back(span);
    }

    fn get_index(&self, span: Span) -> usize {
        span.id.wrapping_sub(self.first_open_id) as usize
    }

    fn can_open_message(&self) -> bool {
        self.waiting.front().is_some_and(|(_, message)| {
            self.open.len() < WINDOW_MESSAGES
                && self.open_bytes + get_reassembly_bytes(message.len()) <= WINDOW_BYTES
        })
    }

    fn open_message(&mut self) -> Option<Span> {
        let (_, bytes) = self.can_open_message().then(|| self.waiting.pop_front())??;
        let (id, length) = (self.first_open_id.wrapping_add(self.open.len() as u32), bytes.len());
        self.unsent_bytes -= MESSAGE_OVERHEAD_BYTES;
        self.open_bytes += get_reassembly_bytes(length);
        self.open.push_back(Some(OpenMessage { bytes, unacknowledged_bytes: length as u32 }));
        Some(Span { id, offset: 0, length: length as u32 })
    }
}
