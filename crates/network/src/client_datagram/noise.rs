//! A Noise session over datagrams, with explicit nonces (section 11.4 of the specification).

use rustls::ConnectionCommon;
use snow::{Builder, HandshakeState, StatelessTransportState};

use super::cipher::{KEY_BYTES, Resolver, TAG_BYTES};
use super::{MAX_DATAGRAM_BYTES, SessionId};

/// The largest payload of a transport message.
pub(super) const MAX_PAYLOAD_BYTES: usize = MAX_DATAGRAM_BYTES - HEADER_BYTES - TAG_BYTES;

const NOISE_PROTOCOL: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
const EXPORTER_LABEL: &[u8] = b"EXPERIMENTAL wulan client noise";
const HEADER_BYTES: usize = size_of::<SessionId>() + size_of::<u32>();
/// Stands for the nonce in the header of a handshake message.
const HANDSHAKE_MARKER: u32 = u32::MAX;
/// Both handshake messages are of full size, so that they prove the path's MTU.
const HANDSHAKE_PADDING: [u8; MAX_PAYLOAD_BYTES - KEY_BYTES] = [0; _];
/// The confidentiality limit of RFC 9001, 6.6. Later messages use the stream.
const MAX_DATAGRAM_COUNT: u32 = 1 << 23;

/// Binds a Noise session to a TLS session, whose server authentication and post-quantum key
/// exchange it inherits through the pre-shared key.
#[derive(Clone)]
pub struct SessionSecret {
    pub(super) session_id: SessionId,
    pub(super) pre_shared_key: [u8; KEY_BYTES],
}

impl SessionSecret {
    /// Exports the secret of a TLS session whose handshake is complete (RFC 8446, 7.5).
    pub fn export_secret<Data>(session: &ConnectionCommon<Data>) -> Option<Self> {
        let bytes = [0; size_of::<SessionId>() + KEY_BYTES];
        let bytes = session.export_keying_material(bytes, EXPORTER_LABEL, None).ok()?;
        Some(Self { session_id: *bytes.first_chunk()?, pre_shared_key: *bytes.last_chunk()? })
    }

    pub fn get_session_id(&self) -> SessionId {
        self.session_id
    }

    fn create_builder(&self) -> Option<Builder<'_>> {
        Builder::with_resolver(NOISE_PROTOCOL.parse().ok()?, Box::new(Resolver))
            .psk(0, &self.pre_shared_key)
            .ok()
    }
}

enum State {
    Initiating(Option<Box<HandshakeState>>),
    Listening(SessionSecret),
    Established(StatelessTransportState),
}

/// An authentic datagram.
pub(super) enum NoiseMessage {
    Handshake,
    Transport { nonce: u32, payload: Vec<u8>, follows_gap: bool },
}

pub(super) struct NoiseSession {
    session_id: SessionId,
    state: State,
    /// This end's handshake datagram, until the other end is known to have it.
    pub handshake_datagram: Option<Vec<u8>>,
    pub next_nonce: u32,
    replay_window: ReplayWindow,
}

impl NoiseSession {
    pub fn create_initiator(secret: &SessionSecret) -> Option<Self> {
        let mut handshake = secret.create_builder()?.build_initiator().ok()?;
        Some(Self {
            handshake_datagram: Some(write_handshake(secret.session_id, &mut handshake)?),
            state: State::Initiating(Some(handshake.into())),
            ..Self::create_responder(secret)
        })
    }

    pub fn create_responder(secret: &SessionSecret) -> Self {
        Self {
            session_id: secret.session_id,
            state: State::Listening(secret.clone()),
            handshake_datagram: None,
            next_nonce: 0,
            replay_window: ReplayWindow::default(),
        }
    }

    pub fn is_established(&self) -> bool {
        matches!(self.state, State::Established(_))
    }

    /// Returns `None` before the handshake, after the last nonce, and if `payload` is too large.
    pub fn seal_payload(&mut self, payload: &[u8]) -> Option<Vec<u8>> {
        let State::Established(transport) = &self.state else { return None };
        let nonce = Some(self.next_nonce).filter(|&nonce| nonce < MAX_DATAGRAM_COUNT)?;
        let datagram = create_datagram(self.session_id, nonce, |body| {
            transport.write_message(nonce.into(), payload, body)
        })?;
        self.next_nonce += 1;
        Some(datagram)
    }

    /// Returns `None` for a forged datagram and for a replayed transport message.
    pub fn open_datagram(&mut self, datagram: &[u8]) -> Option<NoiseMessage> {
        let (&nonce, body) = datagram.strip_prefix(&self.session_id)?.split_first_chunk()?;
        let (nonce, mut payload) = (u32::from_le_bytes(nonce), vec![0; body.len()]);
        if nonce == HANDSHAKE_MARKER && datagram.len() == MAX_DATAGRAM_BYTES {
            return self.read_handshake(body, &mut payload).map(|()| NoiseMessage::Handshake);
        }
        let State::Established(transport) = &self.state else { return None };
        let length = transport.read_message(nonce.into(), body, &mut payload).ok()?;
        payload.truncate(length);
        self.handshake_datagram = None;
        let follows_gap = nonce > self.replay_window.next_nonce;
        let is_new = self.replay_window.insert_nonce(nonce)?;
        is_new.then_some(NoiseMessage::Transport { nonce, payload, follows_gap })
    }

    fn read_handshake(&mut self, body: &[u8], payload: &mut [u8]) -> Option<()> {
        let handshake = match &mut self.state {
            // The responder's datagram may have been lost, and is sent again.
            State::Established(_) => return self.handshake_datagram.as_ref().map(drop),
            State::Listening(secret) => {
                let mut handshake = secret.create_builder()?.build_responder().ok()?;
                // This checks the pre-shared key before any Diffie-Hellman operation.
                handshake.read_message(body, payload).ok()?;
                self.handshake_datagram = write_handshake(self.session_id, &mut handshake);
                handshake
            }
            State::Initiating(handshake) => {
                *handshake.take_if(|handshake| handshake.read_message(body, payload).is_ok())?
            }
        };
        self.handshake_datagram.take_if(|_| handshake.is_initiator());
        self.state = State::Established(handshake.into_stateless_transport_mode().ok()?);
        Some(())
    }
}

pub(super) fn is_transport_message(datagram: &[u8]) -> bool {
    datagram.len() > HEADER_BYTES + TAG_BYTES
        && datagram[size_of::<SessionId>()..HEADER_BYTES] != HANDSHAKE_MARKER.to_le_bytes()
}

fn write_handshake(session_id: SessionId, handshake: &mut HandshakeState) -> Option<Vec<u8>> {
    create_datagram(session_id, HANDSHAKE_MARKER, |body| {
        handshake.write_message(&HANDSHAKE_PADDING, body)
    })
}

fn create_datagram(
    session_id: SessionId,
    nonce: u32,
    write_body: impl FnOnce(&mut [u8]) -> Result<usize, snow::Error>,
) -> Option<Vec<u8>> {
    let mut body = [0; MAX_DATAGRAM_BYTES - HEADER_BYTES];
    let length = write_body(&mut body).ok()?;
    Some([&session_id, &nonce.to_le_bytes()[..], &body[..length]].concat())
}

/// The sliding window of RFC 9147, 4.5.1. Noise leaves it to the application.
#[derive(Default)]
struct ReplayWindow {
    next_nonce: u32,
    /// Bit `i` is set if `next_nonce - 1 - i` has arrived.
    received_bits: u64,
}

impl ReplayWindow {
    /// Returns whether `nonce` is new, or `None` if it is outside the window's range.
    fn insert_nonce(&mut self, nonce: u32) -> Option<bool> {
        let advance = nonce.checked_add(1)?.saturating_sub(self.next_nonce);
        self.received_bits = self.received_bits.unbounded_shl(advance);
        self.next_nonce += advance;
        let bit = 1u64.checked_shl(self.next_nonce - 1 - nonce)?;
        let is_new = bit & self.received_bits == 0;
        self.received_bits |= bit;
        Some(is_new)
    }
}
