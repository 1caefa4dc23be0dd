//! Splits a byte stream into messages, each preceded by a little-endian `u32` length.

use bytes::Bytes;
use wulan_types::{MAX_CLIENT_MESSAGE_BYTES, Refusal, encode_into};

use crate::budget::Reservation;

/// Every connection may buffer this much. More is charged to a shared budget as it arrives.
pub(super) const UNBUDGETED_FRAME_BYTES: usize = 4 * 1024;

/// Holds no buffer between messages, so an idle connection costs almost nothing.
#[derive(Default)]
pub(super) struct FrameReader {
    prefix: [u8; 4],
    prefix_length: usize,
    body: Vec<u8>,
    reservation: Option<Reservation>,
}

impl FrameReader {
    pub fn has_partial_frame(&self) -> bool {
        self.prefix_length > 0
    }

    /// Consumes `input` up to the end of one frame, and returns the frame if it is complete.
    pub fn read_frame(
        &mut self,
        input: &mut &[u8],
        create_reservation: impl FnOnce() -> Reservation,
    ) -> Result<Option<Bytes>, Refusal> {
        while self.prefix_length < self.prefix.len() {
            let Some(&byte) = input.split_off_first() else { return Ok(None) };
            self.prefix[self.prefix_length] = byte;
            self.prefix_length += 1;
        }
        let length = u32::from_le_bytes(self.prefix) as usize;
        if length > MAX_CLIENT_MESSAGE_BYTES {
            return Err(Refusal::Malformed);
        }
        let (available, rest) = input.split_at((length - self.body.len()).min(input.len()));
        let received_length = self.body.len() + available.len();
        if received_length > self.body.capacity() {
            let capacity = (2 * received_length).min(length);
            if capacity > UNBUDGETED_FRAME_BYTES && received_length < length {
                self.reservation
                    .get_or_insert_with(create_reservation)
                    .resize_with_evictions(capacity);
            }
            self.body.reserve_exact(capacity - self.body.len());
        }
        self.body.extend_from_slice(available);
        *input = rest;
        Ok((received_length == length).then(|| std::mem::take(self).body.into()))
    }
}

/// Appends the length and the encoding of `message` to `buffer`.
pub(crate) fn append_frame(buffer: &mut Vec<u8>, message: &impl borsh::BorshSerialize) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; 4]);
    encode_into(buffer, message);
    let length = (buffer.len() - start - 4) as u32;
    buffer[start..start + 4].copy_from_slice(&length.to_le_bytes());
}
