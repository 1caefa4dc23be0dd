//! Protects single messages between a terminal and a replica, with keys exported from their TLS
//! session (RFC 8446, 7.5). `docs/wire-format.md` has the format.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::{ConnectionCommon, Side};
use tokio::task::coop::unconstrained;

/// The UDP payload that an Ethernet frame carries over IPv6.
pub const MAX_DATAGRAM_BYTES: usize = 1_452;
/// The largest message in a datagram.
pub const MAX_MESSAGE_BYTES: usize = MAX_DATAGRAM_BYTES - HEADER_BYTES - TAG_BYTES;
/// A replica echoes this message. It is of full size, so the echo also proves the path's MTU.
pub const PATH_PROBE: [u8; MAX_MESSAGE_BYTES] = [0xff; MAX_MESSAGE_BYTES];

const HEADER_BYTES: usize = NONCE_LEN;
const TAG_BYTES: usize = 16;
const KEY_BYTES: usize = 16;
/// The confidentiality limit of RFC 9001, 6.6. Later messages use the stream.
const MAX_DATAGRAM_COUNT: u32 = 1 << 23;
/// With tokio's own limit of 128, a busy runtime lets the socket's buffer overflow.
const DATAGRAMS_PER_YIELD: usize = 4_096;
const EXPORTER_LABEL: &[u8] = b"EXPERIMENTAL wulan client datagram";

/// Names a TLS session in its datagrams.
pub type SessionId = [u8; 8];

/// Binds a socket with buffers of up to `buffer_bytes`, as far as the kernel grants them.
pub fn bind_socket(address: SocketAddr, buffer_bytes: usize) -> io::Result<tokio::net::UdpSocket> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    // Some systems reject a size above their limit instead of lowering it.
    socket2::SockRef::from(&socket).set_recv_buffer_size(buffer_bytes).ok();
    socket2::SockRef::from(&socket).set_send_buffer_size(buffer_bytes).ok();
    tokio::net::UdpSocket::from_std(socket)
}

/// Reads a socket that serves many sessions.
pub struct DatagramReceiver {
    socket: Arc<tokio::net::UdpSocket>,
    buffer: [u8; MAX_DATAGRAM_BYTES],
    received_count: usize,
}

impl DatagramReceiver {
    pub fn new(socket: Arc<tokio::net::UdpSocket>) -> Self {
        Self { socket, buffer: [0; MAX_DATAGRAM_BYTES], received_count: 0 }
    }

    /// Returns the next datagram and its source.
    pub async fn receive_datagram(&mut self) -> (&mut [u8], SocketAddr) {
        loop {
            self.received_count = (self.received_count + 1) % DATAGRAMS_PER_YIELD;
            if self.received_count == 0 {
                tokio::task::yield_now().await;
            }
            // An error reports an earlier datagram as undeliverable.
            if let Ok((length, source)) =
                unconstrained(self.socket.recv_from(&mut self.buffer)).await
            {
                return (&mut self.buffer[..length], source);
            }
        }
    }
}

/// Returns the unauthenticated session id of `datagram`.
pub fn parse_session_id(datagram: &[u8]) -> Option<&SessionId> {
    datagram.first_chunk()
}

/// The keys and sequence numbers of one end of a session.
pub struct DatagramCipher {
    session_id: SessionId,
    send_key: LessSafeKey,
    receive_key: LessSafeKey,
    sent_count: u32,
    replay_window: ReplayWindow,
}

impl DatagramCipher {
    /// Derives the cipher of `side` from a session whose handshake is complete.
    pub fn from_session<Data>(session: &ConnectionCommon<Data>, side: Side) -> Option<Self> {
        let secret = [0; size_of::<SessionId>() + 2 * KEY_BYTES];
        Self::from_secret(&session.export_keying_material(secret, EXPORTER_LABEL, None).ok()?, side)
    }

    fn from_secret(secret: &[u8], side: Side) -> Option<Self> {
        let (&session_id, keys) = secret.split_first_chunk()?;
        let (client_key, server_key) = keys.split_at_checked(KEY_BYTES)?;
        let keys =
            if side == Side::Client { [client_key, server_key] } else { [server_key, client_key] };
        let [send_key, receive_key] =
            keys.map(|key| UnboundKey::new(&AES_128_GCM, key).ok().map(LessSafeKey::new));
        Some(Self {
            session_id,
            send_key: send_key?,
            receive_key: receive_key?,
            sent_count: 0,
            replay_window: ReplayWindow::default(),
        })
    }

    pub fn get_session_id(&self) -> SessionId {
        self.session_id
    }

    /// Returns the datagram of the message that `append_message` appends, or `None` if the message
    /// is too large or the key is used up.
    pub fn seal_message(&mut self, append_message: impl FnOnce(&mut Vec<u8>)) -> Option<Vec<u8>> {
        let mut datagram = Vec::with_capacity(MAX_DATAGRAM_BYTES);
        datagram.extend(self.session_id);
        datagram.extend(self.sent_count.to_le_bytes());
        append_message(&mut datagram);
        let (header, message) = datagram.split_first_chunk_mut::<HEADER_BYTES>()?;
        if message.len() > MAX_MESSAGE_BYTES || self.sent_count == MAX_DATAGRAM_COUNT {
            return None;
        }
        self.sent_count += 1;
        let nonce = Nonce::assume_unique_for_key(*header);
        let tag = self.send_key.seal_in_place_separate_tag(nonce, Aad::empty(), message).ok()?;
        datagram.extend_from_slice(tag.as_ref());
        Some(datagram)
    }

    /// Returns how many numbers the received datagrams have skipped since the last call.
    pub fn take_skipped_count(&mut self) -> u32 {
        std::mem::take(&mut self.replay_window.skipped_count)
    }

    /// Decrypts `datagram` in place. Returns its message if it is authentic and no replay.
    pub fn open_datagram<'a>(&mut self, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        let (header, body) = datagram.split_first_chunk_mut::<HEADER_BYTES>()?;
        let nonce = Nonce::assume_unique_for_key(*header);
        let message = self.receive_key.open_in_place(nonce, Aad::empty(), body).ok()?;
        self.replay_window
            .insert_number(u32::from_le_bytes(*header.last_chunk()?))
            .then_some(message)
    }
}

/// The sliding window of RFC 9147, 4.5.1.
#[derive(Default)]
struct ReplayWindow {
    highest_number: u32,
    /// Bit `i` is set if `highest_number - i` has arrived.
    received_bits: u64,
    skipped_count: u32,
}

impl ReplayWindow {
    /// Returns false if `number` has arrived before, or is below the window.
    fn insert_number(&mut self, number: u32) -> bool {
        let advance = number.saturating_sub(self.highest_number);
        self.received_bits = self.received_bits.unbounded_shl(advance);
        self.highest_number += advance;
        self.skipped_count = self.skipped_count.saturating_add(advance.saturating_sub(1));
        let bit = 1u64.unbounded_shl(self.highest_number - number);
        let is_new = bit & !self.received_bits != 0;
        self.received_bits |= bit;
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_ciphers() -> [DatagramCipher; 2] {
        let secret: Vec<u8> = (0..40).collect();
        [Side::Client, Side::Server].map(|side| DatagramCipher::from_secret(&secret, side).unwrap())
    }

    #[test]
    fn changed_truncated_or_reflected_datagram_is_rejected() {
        let [mut client, mut server] = create_ciphers();
        let datagram = client.seal_message(|buffer| buffer.extend(b"message")).unwrap();
        for index in 0..datagram.len() {
            let mut changed = datagram.clone();
            changed[index] ^= 1;
            assert_eq!(server.open_datagram(&mut changed), None);
            assert_eq!(server.open_datagram(&mut datagram.clone()[..index]), None);
        }
        assert_eq!(client.open_datagram(&mut datagram.clone()), None);
        assert_eq!(server.open_datagram(&mut datagram.clone()), Some(&b"message"[..]));
    }

    #[test]
    fn reordered_datagram_is_accepted_once_within_the_window() {
        let [mut client, mut server] = create_ciphers();
        let datagrams: Vec<_> = (0..200).map(|_| client.seal_message(|_| {}).unwrap()).collect();
        let results = [0, 0, 100, 37, 37, 36, 199, 100, 198]
            .map(|index| server.open_datagram(&mut datagrams[index].clone()).is_some());
        assert_eq!(results, [true, false, true, true, false, false, true, false, true]);
    }

    #[test]
    fn oversized_message_and_used_up_key_yield_no_datagram() {
        let [mut client, _] = create_ciphers();
        let probe = client.seal_message(|buffer| buffer.extend(PATH_PROBE));
        assert_eq!(probe.map(|datagram| datagram.len()), Some(MAX_DATAGRAM_BYTES));
        assert_eq!(client.seal_message(|buffer| buffer.extend([0; MAX_MESSAGE_BYTES + 1])), None);
        client.sent_count = MAX_DATAGRAM_COUNT;
        assert_eq!(client.seal_message(|_| {}), None);
    }
}
