//! Sends the requests of one connection as datagrams, while the replica's datagrams arrive.
//!
//! A gap in the replica's numbers repeats the pending requests on the stream. Any other loss makes
//! a late request, which the terminal hedges.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use wulan_network::client_datagram::{DatagramCipher, PATH_PROBE};
use wulan_types::{
    ClientMessage, Digest, Micros, Request, SECOND, ServerMessage, decode, encode_client_message,
};

use super::datagram_socket::{DatagramHandler, DatagramSocket};

/// The congestion window. Further requests use the stream, and so does a path with heavy loss.
const MAX_UNANSWERED_COUNT: u32 = 8;
/// The window regains one lost request in each interval.
const LOSS_INTERVAL: Micros = 4 * SECOND;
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
    unanswered_count: u32,
    next_loss_at: Micros,
    /// The last requests without a reply, with their ages as hedges.
    pending: VecDeque<(Request, Option<Micros>)>,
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
            unanswered_count: 0,
            next_loss_at: 0,
            pending: VecDeque::new(),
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
    pub fn try_send_message(
        &mut self,
        now: Micros,
        message: &ClientMessage,
        hedge_age: Option<Micros>,
    ) -> bool {
        if self.unanswered_count > 0 && now >= self.next_loss_at {
            self.unanswered_count -= 1;
            self.next_loss_at = now + LOSS_INTERVAL;
        }
        let ClientMessage::Request(request) = message else { return false };
        if self.unanswered_count == MAX_UNANSWERED_COUNT {
            return false;
        }
        if now >= self.usable_until {
            self.probe_path(now);
            return false;
        }
        let is_sent =
            self.send_datagram(|buffer| encode_client_message(buffer, message, hedge_age));
        if is_sent {
            self.unanswered_count += 1;
            if self.pending.len() == MAX_UNANSWERED_COUNT as usize {
                self.pending.pop_front();
            }
            self.pending.push_back((request.clone(), hedge_age));
            self.usable_until = self.usable_until.min(now + REPLY_TIMEOUT);
        }
        is_sent
    }

    /// Records a final reply, from a datagram or the stream.
    pub fn record_reply(&mut self, digest: Digest) {
        self.pending.retain(|(request, _)| request.digest != digest);
    }

    /// Returns the requests whose replies may have been lost since the last call.
    pub fn take_retransmissions(&mut self) -> VecDeque<(Request, Option<Micros>)> {
        let lost_count = self.cipher.take_skipped_count();
        if lost_count == 0 { VecDeque::new() } else { std::mem::take(&mut self.pending) }
    }

    fn send_datagram(&mut self, append_message: impl FnOnce(&mut Vec<u8>)) -> bool {
        let datagram = self.cipher.seal_message(append_message);
        datagram.is_some_and(|datagram| self.socket.try_send_datagram(&datagram, self.address))
    }

    /// Returns the message of `datagram`, unless it is the echo of a probe or invalid.
    pub fn open_datagram(&mut self, datagram: &mut [u8]) -> Option<ServerMessage> {
        let message = self.cipher.open_datagram(datagram)?;
        self.usable_until = Micros::MAX;
        let message: ServerMessage = decode(message).ok()?;
        // An echo does not reset the back-off, or a stalled replica would get a probe every second.
        self.probe_interval = 0;
        if message.is_final_reply() {
            self.record_reply(message.get_digest());
        }
        self.unanswered_count =
            self.unanswered_count.saturating_sub(message.is_final_reply().into());
        Some(message)
    }
}

impl Drop for DatagramPath {
    fn drop(&mut self) {
        self.socket.remove_handler(&self.cipher.get_session_id());
    }
}
