//! Messages between a terminal and a replica. On TLS, a little-endian `u32` length precedes each.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    DecodeError, Digest, EntryProof, Height, MAX_REQUEST_BYTES, QueryAnswer, Receipt, Refusal,
    Request, SignedQuery, decode,
};

/// The largest message from a terminal.
pub const MAX_CLIENT_MESSAGE_BYTES: usize = MAX_REQUEST_BYTES + 5;
/// The largest message from a replica.
pub const MAX_SERVER_MESSAGE_BYTES: usize = 4 * 1024 * 1024;

/// A message from a terminal.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ClientMessage {
    Request(Request),
    Query(SignedQuery),
}

impl ClientMessage {
    /// Decodes a message without copying its request.
    pub fn decode(frame: Bytes) -> Result<Self, DecodeError> {
        match get_leading_variant(&frame) {
            Some(request) => Request::decode(request).map(Self::Request),
            None => decode(&frame),
        }
    }
}

/// Returns the payload of `frame` if it encodes an enum's first variant that holds one byte string.
pub fn get_leading_variant(frame: &Bytes) -> Option<Bytes> {
    let (&[0, ref length @ ..], payload) = frame.split_first_chunk::<5>()? else { return None };
    (u32::from_le_bytes(*length) as usize == payload.len()).then(|| frame.slice_ref(payload))
}

/// A message from a replica. Answers come in any order.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ServerMessage {
    Receipt(Box<Receipt>),
    /// A receipt whose certificate is that of the previous `Receipt` message on this connection.
    ShortReceipt {
        height: Height,
        proof: EntryProof,
    },
    /// `digest` is the request's or the query's, or zero if the message was malformed.
    Refusal {
        digest: Digest,
        reason: Refusal,
    },
    Answer {
        digest: Digest,
        answer: QueryAnswer,
    },
}
