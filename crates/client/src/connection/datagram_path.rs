//! Sends the requests of one connection as datagrams, while the replica's datagrams arrive.
//!
//! Nothing is retransmitted: a lost datagram makes a late request, which the terminal hedges.

use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use wulan_network::client_datagram::{DatagramCipher, PATH_PROBE};
use wulan_types::{ClientMessage, Micros, SECOND, ServerMessage, decode, encode_into};

use super::datagram_socket::{DatagramHandler, DatagramSocket};

/// Datagrams have no congestion control, so a faster sender uses the stream. Its messages share
/// packets and acks there.
const MAX_MESSAGES_PER_SECOND: u32 = 32;
/// A path that owes a reply for this long is unusable until a probe returns.
const REPLY_TIMEOUT: Micros = SECOND;
const PROBE_INTERVAL_RANGE: (Micros, Micros) = (SECOND, 600 * SECOND);

pub(super) struct DatagramPath {
    socket: Arc<DatagramSocket>,
    address: SocketAddr,
    cipher: DatagramCipher,
    /// The deadline of the first transmission since the replica's last datagram.
    usable_until: Micros,
    next_probe_at: Micros,
    probe_interval: Micros,
    /// When the rate limit allows a full burst again.
    rate_full_at: Micros,
}

impl DatagramPath {
    /// Creates a path that is unusable until its first probe returns.
    pub fn new(
        socket: Arc<DatagramSocket>,
        address: SocketAddr,
        cipher: DatagramCipher,
        handler: Weak<dyn DatagramHandler>,
    ) -> Self {
        socket.add_handler(cipher.get_session_id(), handler);
        Self {
            socket,
            address,
            cipher,
            usable_until: 0,
            next_probe_at: 0,
            probe_interval: 0,
            rate_full_at: 0,
        }
    }

    /// Sends a probe if one is due.
    pub fn probe_path(&mut self, now: Micros) {
        if now >= self.next_probe_at {
            self.probe_interval =
                (2 * self.probe_interval).clamp(PROBE_INTERVAL_RANGE.0, PROBE_INTERVAL_RANGE.1);
            self.next_probe_at = now + self.probe_interval;
            self.send_datagram(|buffer| buffer.extend(PATH_PROBE));
        }
    }

    /// Returns false if `message` must use the stream.
    pub fn try_send_message(&mut self, now: Micros, message: &ClientMessage) -> bool {
        // Messages on the stream count too, so a fast sender stays there.
        let cost = SECOND / u64::from(MAX_MESSAGES_PER_SECOND);
        self.rate_full_at = self.rate_full_at.clamp(now, now + 2 * SECOND) + cost;
        if self.rate_full_at > now + SECOND || !matches!(message, ClientMessage::Request(_)) {
            return false;
        }
        if now >= self.usable_until {
            self.probe_path(now);
            return false;
        }
        let is_sent = self.send_datagram(|buffer| encode_into(buffer, message));
        if is_sent {
            self.usable_until = self.usable_until.min(now + REPLY_TIMEOUT);
        }
        is_sent
    }

    fn send_datagram(&mut self, append_message: impl FnOnce(&mut Vec<u8>)) -> bool {
        let datagram = self.cipher.seal_message(append_message);
        datagram.is_some_and(|datagram| self.socket.try_send_datagram(&datagram, self.address))
    }

    /// Returns the message of `datagram`, unless it is the echo of a probe or invalid.
    pub fn open_datagram(&mut self, datagram: &mut [u8]) -> Option<ServerMessage> {
        let message = self.cipher.open_datagram(datagram)?;
        (self.usable_until, self.probe_interval) = (Micros::MAX, 0);
        decode(message).ok()
    }
}

impl Drop for DatagramPath {
    fn drop(&mut self) {
        self.socket.remove_handler(&self.cipher.get_session_id());
    }
}
