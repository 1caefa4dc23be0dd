//! The limits that both ends of a link know, and the errors that close it.

use crate::{MAX_MESSAGE_BYTES, MILLISECOND, Micros, SECOND};

/// Limit on the reassembly memory for the messages of each priority that a sender has begun.
pub(super) const WINDOW_BYTES: usize = MAX_MESSAGE_BYTES + (4 << 20);
/// Limit on the span of the ids of those messages.
pub(super) const WINDOW_MESSAGES: usize = 1 << 14;
pub(super) const KEEPALIVE_INTERVAL: Micros = 100 * MILLISECOND;
/// The link has failed when a packet is neither acknowledged nor overtaken for this long.
pub(super) const FAILURE_TIMEOUT: Micros = 3 * SECOND;

/// Why a link must be closed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("a frame is truncated")]
    TruncatedFrame,
    #[error("frame type {0} is unknown")]
    UnknownFrameType(u8),
    #[error("an ack covers packets that were not sent")]
    InvalidAck,
    #[error("a fragment of message {id} has an invalid length or offset")]
    InvalidFragment { id: u32 },
    #[error("message {id} exceeds the receive window")]
    WindowExceeded { id: u32 },
    #[error("no packet was acknowledged for {FAILURE_TIMEOUT} microseconds")]
    Timeout,
}
