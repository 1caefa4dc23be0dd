//! The replica's end of one datagram session, without I/O.

use borsh::BorshSerialize;
use bytes::Bytes;
use wulan_types::{
    CertifiedBlock, ClientMessage, Digest, Height, Micros, Request, ServerMessage,
    decode_client_message, encode_into,
};

use super::SessionSecret;
use super::noise::{MAX_PAYLOAD_BYTES, NoiseMessage, NoiseSession};
use super::payload::{
    CompactProof, DigestPrefix, POLL_TAG, RECEIPT_TAG, ReplicaPayload, get_prefix,
};

/// Limits the burst of replies to one terminal. Replies to older requests use the stream.
const MAX_PENDING_COUNT: usize = 32;

/// The content of a terminal's datagram.
pub enum TerminalDatagram {
    /// Holds the response, which is no larger than the received datagram.
    Handshake(Vec<u8>),
    /// Its answer must not overtake queued replies, or the terminal takes those for lost.
    Poll(Poll),
    /// A request, and its age if it is a hedge.
    Request(Request, Option<Micros>),
}

/// The pending requests at the arrival of a poll.
pub struct Poll {
    nonce: u32,
    pending: Vec<DigestPrefix>,
    payload_length: usize,
}

pub struct ReplicaEndpoint {
    session: NoiseSession,
    /// The requests whose replies use datagrams, oldest first.
    pending: Vec<DigestPrefix>,
    last_poll_nonce: u32,
    /// That of the latest certificate in a datagram.
    certified_height: Option<Height>,
}

impl ReplicaEndpoint {
    pub fn new(secret: &SessionSecret) -> Self {
        let session = NoiseSession::create_responder(secret);
        Self { session, pending: Vec::new(), last_poll_nonce: 0, certified_height: None }
    }

    /// Returns `None` if `datagram` is forged, replayed or malformed.
    pub fn open_datagram(&mut self, datagram: &[u8]) -> Option<TerminalDatagram> {
        let NoiseMessage::Transport { nonce, payload, .. } =
            self.session.open_datagram(datagram)?
        else {
            return self.session.handshake_datagram.clone().map(TerminalDatagram::Handshake);
        };
        // A poll has overtaken this datagram, and its answer has reported it as lost.
        if nonce < self.last_poll_nonce {
            return None;
        }
        // A terminal without pending requests discards its certificate.
        self.certified_height = None;
        if payload.first() == Some(&POLL_TAG) {
            self.last_poll_nonce = nonce;
            let poll = Poll { nonce, pending: self.pending.clone(), payload_length: payload.len() };
            return Some(TerminalDatagram::Poll(poll));
        }
        let (ClientMessage::Request(request), hedge_age) =
            decode_client_message(Bytes::from(payload)).ok()?
        else {
            return None;
        };
        if self.pending.len() == MAX_PENDING_COUNT {
            self.pending.remove(0);
        }
        self.pending.push(get_prefix(&request.digest));
        Some(TerminalDatagram::Request(request, hedge_age))
    }

    /// Returns whether replies to the request `digest` use datagrams.
    pub fn is_pending(&self, digest: &Digest) -> bool {
        self.pending.contains(&get_prefix(digest))
    }

    /// Forgets a request that was answered, dropped, or repeated on the stream.
    pub fn remove_request(&mut self, digest: &Digest) {
        self.pending.retain(|prefix| *prefix != get_prefix(digest));
    }

    /// Returns `None` if `message` must use the stream.
    pub fn seal_message(&mut self, message: ServerMessage) -> Option<Vec<u8>> {
        self.seal_payload(&ReplicaPayload::Message(message), 0)
    }

    /// Returns the one or two datagrams of the receipt of entry `index`, or `None` if it must use the stream.
    pub fn seal_receipt(&mut self, block: &CertifiedBlock, index: u32) -> Option<Vec<Vec<u8>>> {
        let (proof, certificate) = (CompactProof::new(block, index)?, &block.certificate);
        let (height, mut datagrams) = (certificate.header.height, Vec::new());
        if self.certified_height != Some(height) {
            if let Some(datagram) = self.seal_payload(&(RECEIPT_TAG, &proof, certificate), 0) {
                self.certified_height = Some(height);
                return Some(vec![datagram]);
            }
            let payload = ReplicaPayload::Certificate(certificate.clone().into());
            datagrams.push(self.seal_payload(&payload, 0)?);
            self.certified_height = Some(height);
        }
        datagrams.push(self.seal_payload(&ReplicaPayload::ShortReceipt(proof, height), 0)?);
        Some(datagrams)
    }

    pub fn is_established(&self) -> bool {
        self.session.is_established()
    }

    /// Frees the response to the handshake, which is most of an unused session's memory.
    pub fn discard_handshake(&mut self) {
        self.session.handshake_datagram = None;
    }

    /// The answer is padded to the length of `poll`, so that a padded poll tests both directions.
    pub fn seal_poll_answer(&mut self, poll: Poll) -> Option<Vec<u8>> {
        let answer = ReplicaPayload::PollAnswer { poll_nonce: poll.nonce, pending: poll.pending };
        self.seal_payload(&answer, poll.payload_length)
    }

    fn seal_payload(
        &mut self,
        payload: &impl BorshSerialize,
        min_length: usize,
    ) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(MAX_PAYLOAD_BYTES);
        encode_into(&mut bytes, payload);
        bytes.resize(bytes.len().max(min_length), 0);
        self.session.seal_payload(&bytes)
    }
}
