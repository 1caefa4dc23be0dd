//! Splits a byte stream into messages, each preceded by a little-endian `u32` length.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use wulan_types::{MAX_CLIENT_MESSAGE_BYTES, Refusal, encode_into};

/// Every connection may buffer this much. A larger message is charged to a shared budget.
const UNBUDGETED_FRAME_BYTES: usize = 4 * 1024;

/// Holds no buffer between messages, so an idle connection costs almost nothing.
#[derive(Default)]
pub(super) struct FrameReader {
    prefix: [u8; 4],
    prefix_length: usize,
    body: Vec<u8>,
    permit: Option<OwnedSemaphorePermit>,
}

impl FrameReader {
    pub fn has_partial_frame(&self) -> bool {
        self.prefix_length > 0
    }

    /// Consumes `input` up to the end of one frame, and returns the frame if it is complete.
    pub fn read_frame(
        &mut self,
        input: &mut &[u8],
        byte_budget: &Arc<Semaphore>,
    ) -> Result<Option<Bytes>, Refusal> {
        while self.prefix_length < self.prefix.len() {
            let Some(&byte) = input.split_off_first() else { return Ok(None) };
            self.prefix[self.prefix_length] = byte;
            self.prefix_length += 1;
            if self.prefix_length == self.prefix.len() {
                self.allocate_body(byte_budget)?;
            }
        }
        let missing_count = u32::from_le_bytes(self.prefix) as usize - self.body.len();
        let (available, rest) = input.split_at(missing_count.min(input.len()));
        self.body.extend_from_slice(available);
        *input = rest;
        Ok((available.len() == missing_count).then(|| std::mem::take(self).body.into()))
    }

    fn allocate_body(&mut self, byte_budget: &Arc<Semaphore>) -> Result<(), Refusal> {
        let length = u32::from_le_bytes(self.prefix);
        if length as usize > MAX_CLIENT_MESSAGE_BYTES {
            return Err(Refusal::Malformed);
        }
        if length as usize > UNBUDGETED_FRAME_BYTES {
            let permit = byte_budget.clone().try_acquire_many_owned(length);
            self.permit = Some(permit.map_err(|_| Refusal::Busy)?);
        }
        self.body = Vec::with_capacity(length as usize);
        Ok(())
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
