//! The terminal's end of one datagram session, without I/O.
//!
//! A reply is the only ack. After a gap in the replica's nonces, or when a reply is overdue, a poll
//! asks which requests are pending. The others are repeated on the stream, so a slow cluster causes
//! no retransmission.

use borsh::BorshDeserialize;
use wulan_types::{
    BlockCertificate, ClientMessage, Digest, Height, Micros, Request, SECOND, ServerMessage,
    encode_client_message,
};

use super::SessionSecret;
use super::noise::{MAX_PAYLOAD_BYTES, NoiseMessage, NoiseSession};
use super::payload::{CompactProof, POLL_TAG, ReplicaPayload, get_prefix};

const INITIAL_WINDOW: usize = 8;
const MAX_WINDOW: usize = 24;
/// No deadline is set earlier than this after the call that sets it.
pub const MIN_REPLY_TIMEOUT: Micros = SECOND;
/// An older request moves to the stream at the next poll, although the replica reports it as pending.
const MAX_REPLY_TIMEOUT: Micros = 8 * SECOND;
const PROBE_INTERVAL_RANGE: (Micros, Micros) = (SECOND, 600 * SECOND);

struct PendingRequest {
    request: Request,
    hedge_age: Option<Micros>,
    nonce: u32,
    sent_at: Micros,
    /// `None` once it is repeated on the stream. It is kept to expand a reordered receipt.
    poll_at: Option<Micros>,
    /// A short receipt that has overtaken its certificate.
    early_receipt: Option<Box<(CompactProof, Height)>>,
}

/// What the caller must send.
pub enum Transmission {
    Datagram(Vec<u8>),
    /// A request to repeat on the stream, and its age if it is a hedge.
    Stream(Request, Option<Micros>),
}

pub struct TerminalEndpoint {
    session: NoiseSession,
    pending: Vec<PendingRequest>,
    certificate: Option<Box<BlockCertificate>>,
    /// The congestion window, in requests. At zero, only an answered probe opens it.
    window: usize,
    reply_timeout: Micros,
    /// Set while a poll is unanswered.
    poll_deadline: Option<Micros>,
    next_probe_at: Micros,
    probe_interval: Micros,
    transmissions: Vec<Transmission>,
}

impl TerminalEndpoint {
    /// Starts the handshake.
    pub fn new(now: Micros, secret: &SessionSecret) -> Option<Self> {
        let mut endpoint = Self {
            session: NoiseSession::create_initiator(secret)?,
            pending: Vec::new(),
            certificate: None,
            window: 0,
            reply_timeout: MIN_REPLY_TIMEOUT,
            poll_deadline: None,
            next_probe_at: 0,
            probe_interval: 0,
            transmissions: Vec::new(),
        };
        endpoint.probe_path(now);
        Some(endpoint)
    }

    pub fn drain_transmissions(&mut self) -> impl Iterator<Item = Transmission> {
        self.transmissions.drain(..)
    }

    /// Returns false if the caller must send `message` on the stream.
    pub fn try_send_message(
        &mut self,
        now: Micros,
        message: &ClientMessage,
        hedge_age: Option<Micros>,
    ) -> bool {
        let ClientMessage::Request(request) = message else { return false };
        if self.window == 0 {
            self.probe_path(now);
            return false;
        }
        if let Some(copy) = self.pending.iter_mut().find(|own| own.request.digest == request.digest)
        {
            copy.poll_at = None;
            return false;
        }
        if self.pending.len() >= self.window {
            self.pending.retain(|pending| pending.poll_at.is_some());
        }
        if self.pending.len() >= self.window {
            return false;
        }
        let (nonce, mut payload) = (self.session.next_nonce, Vec::with_capacity(MAX_PAYLOAD_BYTES));
        encode_client_message(&mut payload, message, hedge_age);
        let is_sent = self.send_payload(&payload);
        self.pending.extend(is_sent.then(|| PendingRequest {
            request: request.clone(),
            hedge_age,
            nonce,
            sent_at: now,
            early_receipt: None,
            poll_at: Some(now + self.reply_timeout),
        }));
        is_sent
    }

    /// Returns the message of `datagram`, if it is authentic and has one.
    pub fn handle_datagram(&mut self, now: Micros, datagram: &[u8]) -> Option<ServerMessage> {
        let message = self.session.open_datagram(datagram)?;
        if self.window == 0 && datagram.len() == super::MAX_DATAGRAM_BYTES {
            self.window = INITIAL_WINDOW;
        }
        let NoiseMessage::Transport { payload, follows_gap, .. } = message else { return None };
        let message = match ReplicaPayload::deserialize(&mut &payload[..]).ok()? {
            ReplicaPayload::Message(message) => Some(message),
            ReplicaPayload::Receipt(proof, certificate) => {
                let height = self.certificate.insert(certificate).header.height;
                self.expand_receipt(now, proof, height)
            }
            ReplicaPayload::ShortReceipt(proof, height) => self.expand_receipt(now, proof, height),
            ReplicaPayload::Certificate(certificate) => {
                self.certificate = Some(certificate);
                None
            }
            ReplicaPayload::PollAnswer { poll_nonce, pending } => {
                self.poll_deadline = None;
                let lost_count = self.repeat_requests(|own| {
                    own.nonce < poll_nonce && !pending.contains(&get_prefix(&own.request.digest))
                });
                self.window = self.window.unbounded_shr(lost_count);
                self.repeat_requests(|own| now >= own.sent_at + MAX_REPLY_TIMEOUT);
                for own in self.pending.iter_mut().filter(|own| own.nonce < poll_nonce) {
                    own.poll_at = own.poll_at.map(|time| time.max(now + 2 * MIN_REPLY_TIMEOUT));
                }
                return None;
            }
        };
        if let Some(message) = message.as_ref().filter(|message| message.is_final_reply()) {
            self.remove_request(&message.get_digest());
        }
        if follows_gap && self.poll_deadline.is_none() && self.get_deadline().is_some() {
            self.send_poll(now);
        }
        message
    }

    /// Returns a further receipt that the certificate of the last datagram completes.
    pub fn take_early_receipt(&mut self, now: Micros) -> Option<ServerMessage> {
        let height = self.certificate.as_ref()?.header.height;
        let mut requests = self.pending.iter_mut();
        let receipt =
            requests.find_map(|own| own.early_receipt.take_if(|early| early.1 == height))?;
        let message = self.expand_receipt(now, receipt.0, height)?;
        self.remove_request(&message.get_digest());
        Some(message)
    }

    /// Without the certificate of `height`, the request stays pending until a poll reports it as lost.
    fn expand_receipt(
        &mut self,
        now: Micros,
        proof: CompactProof,
        height: Height,
    ) -> Option<ServerMessage> {
        let own =
            self.pending.iter_mut().find(|own| get_prefix(&own.request.digest) == proof.prefix)?;
        let Some(certificate) =
            self.certificate.as_deref().filter(|own| own.header.height == height)
        else {
            own.early_receipt = Some((proof, height).into());
            return None;
        };
        let latency = now.saturating_sub(own.sent_at);
        self.reply_timeout = (2 * latency).clamp(MIN_REPLY_TIMEOUT, MAX_REPLY_TIMEOUT);
        self.window = MAX_WINDOW.min(self.window + 1);
        self.probe_interval = 0;
        Some(proof.expand_receipt(&own.request, certificate.clone()))
    }

    /// Forgets a request that has had its final reply.
    pub fn remove_request(&mut self, digest: &Digest) {
        self.pending.retain(|pending| pending.request.digest != *digest);
        // The replica sends it again after any new request.
        self.certificate.take_if(|_| self.pending.is_empty());
    }

    /// Returns when [`Self::handle_timeout`] is due.
    pub fn get_deadline(&self) -> Option<Micros> {
        if self.session.handshake_datagram.is_some() {
            // The first handshake datagram may overtake the end of the TLS handshake.
            return (self.probe_interval == PROBE_INTERVAL_RANGE.0).then_some(self.next_probe_at);
        }
        self.poll_deadline.or_else(|| self.pending.iter().filter_map(|own| own.poll_at).min())
    }

    pub fn handle_timeout(&mut self, now: Micros) {
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        if self.session.handshake_datagram.is_some() {
            self.probe_path(now);
        } else if self.poll_deadline.take().is_some() {
            self.close_window();
        } else {
            self.send_poll(now);
        }
    }

    /// Moves all pending and later requests to the stream.
    pub fn close_window(&mut self) {
        self.window = 0;
        self.repeat_requests(|_| true);
    }

    /// Moves the selected requests to the stream, and returns their number.
    fn repeat_requests(&mut self, is_selected: impl Fn(&PendingRequest) -> bool) -> u32 {
        let mut request_count = 0;
        for own in &mut self.pending {
            if is_selected(own) && own.poll_at.take().is_some() {
                self.transmissions.push(Transmission::Stream(own.request.clone(), own.hedge_age));
                request_count += 1;
            }
        }
        request_count
    }

    fn send_poll(&mut self, now: Micros) {
        self.poll_deadline = Some(now + MIN_REPLY_TIMEOUT);
        self.send_payload(&[POLL_TAG]);
    }

    /// Sends a datagram of full size, if one is due: the handshake, or a padded poll.
    fn probe_path(&mut self, now: Micros) {
        if now < self.next_probe_at {
            return;
        }
        self.probe_interval =
            (2 * self.probe_interval).clamp(PROBE_INTERVAL_RANGE.0, PROBE_INTERVAL_RANGE.1);
        self.next_probe_at = now + self.probe_interval;
        if !self.send_payload(&[POLL_TAG; MAX_PAYLOAD_BYTES]) {
            let handshake = self.session.handshake_datagram.clone();
            self.transmissions.extend(handshake.map(Transmission::Datagram));
        }
    }

    fn send_payload(&mut self, payload: &[u8]) -> bool {
        let Some(datagram) = self.session.seal_payload(payload) else { return false };
        self.transmissions.push(Transmission::Datagram(datagram));
        true
    }
}
