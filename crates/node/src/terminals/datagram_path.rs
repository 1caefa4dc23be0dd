//! One session's state for datagrams, and the task that sends the replies of all sessions.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use wulan_network::client_datagram::{DatagramCipher, PATH_PROBE};
use wulan_types::{RateLimiter, Refusal, SECOND, ServerMessage, compute_cost, encode_into};

use super::Session;
use super::session::Delivery;
use crate::clock::Clock;

/// Limits the burst of replies to one terminal, which no congestion control paces.
const MAX_CREDIT_COUNT: u32 = 32;

/// The receipts of a large block would otherwise overflow the interface's queue, which is usually
/// 1,000 packets long and also carries the links.
const MAX_BURST_COUNT: u64 = 512;
const MIN_REPLIES_PER_S: u64 = 10_000;

pub(super) type QueuedReply = (Weak<Session>, Delivery);

struct PathState {
    cipher: DatagramCipher,
    /// The source of the terminal's last datagram.
    address: SocketAddr,
    /// Each request in a datagram allows one reply in a datagram.
    credit_count: u32,
}

pub(super) struct DatagramPath {
    state: Mutex<PathState>,
    /// That of the TCP connection, so a forged source address cannot direct replies elsewhere.
    terminal_ip: IpAddr,
    session: Weak<Session>,
    replies: mpsc::Sender<QueuedReply>,
}

impl DatagramPath {
    pub fn new(
        cipher: DatagramCipher,
        address: SocketAddr,
        session: &Arc<Session>,
        replies: mpsc::Sender<QueuedReply>,
    ) -> Self {
        Self {
            state: PathState { cipher, address, credit_count: 0 }.into(),
            terminal_ip: address.ip(),
            session: Arc::downgrade(session),
            replies,
        }
    }

    /// Returns the message of `datagram` if the session's terminal sent it.
    pub fn open_datagram<'a>(
        &self,
        datagram: &'a mut [u8],
        source: SocketAddr,
    ) -> Option<&'a [u8]> {
        if source.ip() != self.terminal_ip {
            return None;
        }
        let mut state = self.state.lock();
        let message = state.cipher.open_datagram(datagram)?;
        state.address = source;
        state.credit_count =
            MAX_CREDIT_COUNT.min(state.credit_count + u32::from(message != PATH_PROBE));
        Some(message)
    }

    /// Returns the datagram of a message and its destination.
    pub fn seal_message(
        &self,
        append_message: impl FnOnce(&mut Vec<u8>),
    ) -> Option<(Vec<u8>, SocketAddr)> {
        let mut state = self.state.lock();
        Some((state.cipher.seal_message(append_message)?, state.address))
    }

    /// Queues `delivery` as a datagram, or returns it for the stream.
    pub fn queue_delivery(&self, delivery: Delivery) -> Option<Delivery> {
        let mut state = self.state.lock();
        if state.credit_count == 0 {
            return Some(delivery);
        }
        let (cost, is_eligible) = match &delivery {
            Delivery::Message(notice @ ServerMessage::Notice { .. }) => {
                (notice.is_final_reply().into(), true)
            }
            Delivery::Message(ServerMessage::Refusal { reason, .. }) => {
                (1, *reason == Refusal::Busy)
            }
            Delivery::Message(ServerMessage::Answer { .. }) => (0, false),
            Delivery::Message(_) | Delivery::Receipt { .. } => (1, true),
        };
        state.credit_count -= cost;
        let permit = is_eligible.then(|| self.replies.try_reserve().ok());
        let Some(permit) = permit.flatten() else { return Some(delivery) };
        permit.send((self.session.clone(), delivery));
        None
    }
}

/// Sends `replies`, and returns those that fit no datagram to their streams.
pub(super) async fn send_replies(
    socket: Arc<UdpSocket>,
    mut replies: mpsc::Receiver<QueuedReply>,
    max_packets_per_s: u32,
) {
    // Half of the port's packets are replies, so this is 1.5 times their highest mean rate.
    let rate = (u64::from(max_packets_per_s) * 3 / 4).max(MIN_REPLIES_PER_S);
    let (clock, mut limiter) = (Clock::new(), RateLimiter::new(MAX_BURST_COUNT * SECOND / rate));
    while let Some((session, delivery)) = replies.recv().await {
        let now = clock.get_time();
        limiter.charge_cost(now, compute_cost(1, rate));
        if !limiter.is_ready(now) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let Some((session, message)) = session.upgrade().zip(delivery.create_message(&mut None))
        else {
            continue;
        };
        let path = session.datagram_path.get();
        match path.and_then(|path| path.seal_message(|buffer| encode_into(buffer, &message))) {
            Some((datagram, address)) if socket.send_to(&datagram, address).await.is_ok() => {}
            _ => session.push_stream_delivery(Delivery::Message(message)),
        }
    }
}
