//! Messages between a terminal and a replica. On TLS, a little-endian `u32` length precedes each.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{
    BlockCertificate, DecodeError, Digest, EntryProof, Height, MAX_REQUEST_BYTES, Micros,
    QueryAnswer, Receipt, Refusal, Request, Signable, SignedQuery, decode, encode_into,
};

/// The largest message from a terminal: a hedge's tag and age, and a request with its tag and length.
pub const MAX_CLIENT_MESSAGE_BYTES: usize = 9 + 5 + MAX_REQUEST_BYTES;
/// The largest message from a replica.
pub const MAX_SERVER_MESSAGE_BYTES: usize = 4 * 1024 * 1024;

/// The ALPN identifier of a terminal that understands [`Notice`].
pub const CLIENT_PROTOCOL: &[u8] = b"wulan-client/2";
/// The same for a terminal that also sends datagrams, and understands [`Notice::Detached`].
pub const DATAGRAM_CLIENT_PROTOCOL: &[u8] = b"wulan-client/3+noise";
/// The same for a terminal that wants, after the receipt of a reservation, that of its resolution.
pub const RESOLUTION_CLIENT_PROTOCOL: &[u8] = b"wulan-client/4+noise";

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

    /// Lists the digests by which final replies name this message: a bundle gets one for each payment.
    pub fn list_reply_digests(
        &self,
        cluster_id: &Digest,
    ) -> impl Iterator<Item = Digest> + use<'_> {
        let (payments, query_digest) = match self {
            Self::Request(request) => (request.list_payments(), None),
            Self::Query(_) => (&[][..], Some(self.compute_digest(cluster_id))),
        };
        payments.iter().map(|payment| payment.digest).chain(query_digest)
    }

    /// Returns the digest by which replies name this message, or the first payment of a bundle.
    pub fn compute_digest(&self, cluster_id: &Digest) -> Digest {
        match self {
            Self::Request(request) => request.digest,
            Self::Query(signed) => signed.query.compute_digest(cluster_id),
        }
    }
}

/// Precedes a copy of a late request, with the request's age. It needs [`CLIENT_PROTOCOL`].
const HEDGE_TAG: u8 = 2;

/// Appends the encoding of `message`, as a hedge if `hedge_age` is given.
pub fn encode_client_message(
    buffer: &mut Vec<u8>,
    message: &ClientMessage,
    hedge_age: Option<Micros>,
) {
    if let Some(age) = hedge_age {
        encode_into(buffer, &(HEDGE_TAG, age));
    }
    encode_into(buffer, message);
}

/// Reverses [`encode_client_message`].
pub fn decode_client_message(frame: Bytes) -> Result<(ClientMessage, Option<Micros>), DecodeError> {
    match frame.split_first_chunk::<9>() {
        Some((&[HEDGE_TAG, age @ ..], message)) => {
            Ok((ClientMessage::decode(frame.slice_ref(message))?, Some(Micros::from_le_bytes(age))))
        }
        _ => Ok((ClientMessage::decode(frame)?, None)),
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
    /// Concerns the request `digest`, and needs [`CLIENT_PROTOCOL`].
    Notice {
        digest: Digest,
        notice: Notice,
    },
}

/// A replica's unverified hint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Notice {
    /// The client port is above its rate: use another replica for a few seconds.
    Redirect,
    /// The replica's requests wait long, so it has no use for copies.
    Delayed,
    /// The replica has dropped a hedge, because its own requests of that age are waiting too.
    HedgeDeclined,
    /// The replica closes the connection, and keeps its datagram session. The digest is zero.
    Detached,
    /// These peers are nearer to the replica than the others, so they make better standbys. It needs
    /// [`DATAGRAM_CLIENT_PROTOCOL`].
    NearPeers(crate::ReplicaSet),
    /// The replica has dropped the bundle of this payment, and will judge the payment alone.
    BundleDeclined,
}

impl ServerMessage {
    /// The last message on a connection that exceeds a limit of the client port.
    pub const PORT_FULL: Self = Self::Refusal { digest: Digest([0; 32]), reason: Refusal::Busy };
    /// The last message on a connection whose datagram session continues.
    pub const DETACHED: Self = Self::Notice { digest: Digest([0; 32]), notice: Notice::Detached };

    /// Returns whether the replica sends nothing more about this copy of the request or query.
    pub fn is_final_reply(&self) -> bool {
        !matches!(
            self,
            Self::Notice { notice: Notice::Redirect | Notice::Delayed | Notice::NearPeers(_), .. }
        )
    }

    /// Returns the digest of the request or query that this message answers.
    pub fn get_digest(&self) -> Digest {
        match self {
            Self::Receipt(receipt) => receipt.proof.entry.request_digest,
            Self::ShortReceipt { proof, .. } => proof.entry.request_digest,
            Self::Refusal { digest, .. }
            | Self::Answer { digest, .. }
            | Self::Notice { digest, .. } => *digest,
        }
    }

    /// Turns a `ShortReceipt` into a `Receipt` if `last_certificate`, which is that of the
    /// connection's previous `Receipt`, has its height. A `Receipt` replaces `last_certificate`.
    pub fn expand_receipt(self, last_certificate: &mut Option<BlockCertificate>) -> Self {
        match (self, &*last_certificate) {
            (Self::Receipt(receipt), _) => {
                *last_certificate = Some(receipt.certificate.clone());
                Self::Receipt(receipt)
            }
            (Self::ShortReceipt { height, proof }, Some(certificate))
                if certificate.header.height == height =>
            {
                Self::Receipt(Box::new(Receipt::new(proof, certificate.clone())))
            }
            (message, _) => message,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestCluster;
    use crate::{AccountId, Operation};

    #[test]
    fn hedge_of_the_largest_request_is_the_largest_message() {
        let signer = TestCluster::new(4).create_signer("terminal", 0, 0);
        let sign_request = |remittance_bytes| {
            let read =
                Operation::Balance { account: AccountId { bank: crate::BankId(0), number: 0 } };
            Request::sign(&*signer, &Digest::default(), 1, read, &vec![0; remittance_bytes])
                .unwrap()
        };
        let request = sign_request(MAX_REQUEST_BYTES - sign_request(0).get_bytes().len());
        let mut frame = Vec::new();
        encode_client_message(&mut frame, &ClientMessage::Request(request), Some(1));
        assert_eq!(frame.len(), MAX_CLIENT_MESSAGE_BYTES);
    }
}
