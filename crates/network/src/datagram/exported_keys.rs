//! The `udp` transport's encryption, with keys exported from the TLS session (RFC 8446, 7.5).
//!
//! A packet is a zero byte, the sender's index (u16), the packet number (u64), then the frames
//! under AES-128-GCM and the tag. The header is the associated data and the number is the nonce.
//! QUIC packets never begin with a zero byte, so both share a socket.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::{Buf, BufMut};

const MARKER: u8 = 0;
const HEADER_BYTES: usize = 11;
const TAG_BYTES: usize = 16;
pub const OVERHEAD_BYTES: usize = HEADER_BYTES + TAG_BYTES;
/// Each key protects 2^20 packets, which is within RFC 9001's limit for packets of any size.
const KEY_GENERATION_SHIFT: u32 = 20;
const EXPORTER_LABEL: &[u8] = b"EXPERIMENTAL wulan link packet key";

/// Returns the unauthenticated sender of a link packet, or `None` for any other packet.
pub fn parse_sender(packet: &[u8]) -> Option<u16> {
    packet.strip_prefix(&[MARKER])?.try_get_u16_le().ok()
}

/// A source of secret keys that only the two ends of a connection share.
pub trait KeyExporter {
    fn export_key(&self, context: &[u8]) -> Option<[u8; 16]>;
}

impl KeyExporter for quinn_proto::Connection {
    fn export_key(&self, context: &[u8]) -> Option<[u8; 16]> {
        let mut key = [0; 16];
        self.crypto_session().export_keying_material(&mut key, EXPORTER_LABEL, context).ok()?;
        Some(key)
    }
}

/// The keys of one direction of one connection.
///
/// As in RFC 9001, 6.3, only the current generation and its neighbours are accepted, and each key
/// is derived once. So a forged or replayed packet costs at most one decryption.
pub struct PacketKeys {
    sender: u16,
    /// The generation of the highest packet number that was sealed or opened.
    generation: u64,
    /// The keys of the previous, the current and the next generation, derived on first use.
    keys: [Option<LessSafeKey>; 3],
}

impl PacketKeys {
    pub fn new(sender: u16) -> Self {
        Self { sender, generation: 0, keys: [None, None, None] }
    }

    /// Records that the authentic packet `number` travelled in a QUIC datagram. Such packets may
    /// span any number of generations.
    pub fn skip_to_packet(&mut self, number: u64) {
        let generation = number >> KEY_GENERATION_SHIFT;
        if generation > self.generation {
            *self = Self { generation, ..Self::new(self.sender) };
        }
    }

    /// Appends the protected packet to `output`, or nothing if `session` exports no key.
    pub fn seal_packet(
        &mut self,
        session: &impl KeyExporter,
        number: u64,
        frames: &[u8],
        output: &mut Vec<u8>,
    ) {
        let start = output.len();
        output.put_u8(MARKER);
        output.put_u16_le(self.sender);
        output.put_u64_le(number);
        output.extend_from_slice(frames);
        let (header, body) = output[start..].split_at_mut(HEADER_BYTES);
        let tag = self.apply_key(session, number, |key, nonce| {
            key.seal_in_place_separate_tag(nonce, Aad::from(header), body).ok()
        });
        match tag {
            Some(tag) => output.extend_from_slice(tag.as_ref()),
            None => output.truncate(start),
        }
    }

    /// Decrypts `packet` in place, and returns its number and frames if it is authentic.
    pub fn open_packet<'a>(
        &mut self,
        session: &impl KeyExporter,
        packet: &'a mut [u8],
    ) -> Option<(u64, &'a [u8])> {
        let (header, body) = packet.split_at_mut_checked(HEADER_BYTES)?;
        let number = u64::from_le_bytes(*header.last_chunk()?);
        let frames = self.apply_key(session, number, |key, nonce| {
            key.open_in_place(nonce, Aad::from(header), body).ok()
        })?;
        Some((number, frames))
    }

    /// Runs `operation` with the key and nonce of packet `number`. Only its success advances the
    /// generation. A link stalls long before it has lost a whole generation of packets.
    fn apply_key<T>(
        &mut self,
        session: &impl KeyExporter,
        number: u64,
        operation: impl FnOnce(&LessSafeKey, Nonce) -> Option<T>,
    ) -> Option<T> {
        let mut nonce = [0; NONCE_LEN];
        nonce[..size_of::<u64>()].copy_from_slice(&number.to_le_bytes());
        let nonce = Nonce::assume_unique_for_key(nonce);
        let generation = number >> KEY_GENERATION_SHIFT;
        let slot = self.keys.get_mut((generation + 1).checked_sub(self.generation)? as usize)?;
        if slot.is_none() {
            *slot = derive_key(session, self.sender, generation);
        }
        let result = operation(slot.as_ref()?, nonce)?;
        if generation > self.generation {
            self.generation = generation;
            self.keys.rotate_left(1);
            self.keys[2] = None;
        }
        Some(result)
    }
}

fn derive_key(session: &impl KeyExporter, sender: u16, generation: u64) -> Option<LessSafeKey> {
    let context = [sender.to_le_bytes().as_slice(), &generation.to_le_bytes()].concat();
    UnboundKey::new(&AES_128_GCM, &session.export_key(&context)?).ok().map(LessSafeKey::new)
}
