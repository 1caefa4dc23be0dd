//! One session's state for datagrams, and the task that sends the replies of all sessions.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use wulan_network::client_datagram::{Poll, ReplicaEndpoint, SessionSecret, TerminalDatagram};
use wulan_types::{Digest, RateLimiter, Refusal, SECOND, ServerMessage, compute_cost};

use super::Session;
use super::session::Delivery;
use crate::clock::Clock;

/// The receipts of a large block would otherwise overflow the interface's queue, which is usually
/// 1,000 packets long and also carries the links.
const MAX_BURST_COUNT: u64 = 512;
const MIN_REPLIES_PER_S: u64 = 10_000;

pub(super) type QueuedReply = (Weak<Session>, DatagramReply);

pub(super) enum DatagramReply {
    Delivery(Delivery),
    PollAnswer(Poll),
}

struct PathState {
    endpoint: ReplicaEndpoint,
    /// The source of the terminal's last transport message.
    address: SocketAddr,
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
        secret: &SessionSecret,
        address: SocketAddr,
        session: &Arc<Session>,
        replies: mpsc::Sender<QueuedReply>,
    ) -> Self {
        Self {
            state: PathState { endpoint: ReplicaEndpoint::new(secret), address }.into(),
            terminal_ip: address.ip(),
            session: Arc::downgrade(session),
            replies,
        }
    }

    /// Returns the content of `datagram` if the session's terminal sent it.
    pub fn open_datagram(&self, datagram: &[u8], source: SocketAddr) -> Option<TerminalDatagram> {
        if source.ip() != self.terminal_ip {
            return None;
        }
        let mut state = self.state.lock();
        let content = state.endpoint.open_datagram(datagram)?;
        // A handshake can be replayed.
        if !matches!(content, TerminalDatagram::Handshake(_)) {
            state.address = source;
        }
        Some(content)
    }

    /// Makes the replies to the request `digest` use the stream.
    pub fn remove_request(&self, digest: &Digest) {
        self.state.lock().endpoint.remove_request(digest);
    }

    pub fn queue_poll_answer(&self, poll: Poll) {
        self.replies.try_send((self.session.clone(), DatagramReply::PollAnswer(poll))).ok();
    }

    /// Queues `delivery` as a datagram if its request came in one, or returns it for the stream.
    pub fn queue_delivery(&self, delivery: Delivery) -> Option<Delivery> {
        let mut state = self.state.lock();
        let digest = delivery.get_digest()?;
        // The connection's task must see an invalid signature, to close the connection.
        let is_eligible = state.endpoint.is_pending(&digest)
            && !matches!(
                delivery,
                Delivery::Message(ServerMessage::Refusal { reason: Refusal::InvalidSignature, .. })
            );
        if delivery.is_final_reply() {
            state.endpoint.remove_request(&digest);
        }
        let permit = is_eligible.then(|| self.replies.try_reserve().ok());
        let Some(permit) = permit.flatten() else { return Some(delivery) };
        permit.send((self.session.clone(), DatagramReply::Delivery(delivery)));
        None
    }
}

/// Returns the datagram of `reply` and its destination. A reply that fits none moves to the stream.
fn seal_reply(session: &Session, reply: DatagramReply) -> Option<(Vec<u8>, SocketAddr)> {
    let mut state = session.datagram_path.get()?.state.lock();
    let datagram = match reply {
        DatagramReply::PollAnswer(poll) => state.endpoint.seal_poll_answer(poll),
        DatagramReply::Delivery(delivery) => {
            let datagram = state.endpoint.seal_message(delivery.clone().create_message(&mut None)?);
            if datagram.is_none() {
                session.push_stream_delivery(delivery);
            }
            datagram
        }
    };
    Some((datagram?, state.address))
}

/// Sends `replies` in order.
pub(super) async fn send_replies(
    socket: Arc<UdpSocket>,
    mut replies: mpsc::Receiver<QueuedReply>,
    max_packets_per_s: u32,
) {
    // Half of the port's packets are replies, so this is 1.5 times their highest mean rate.
    let rate = (u64::from(max_packets_per_s) * 3 / 4).max(MIN_REPLIES_PER_S);
    let (clock, mut limiter) = (Clock::new(), RateLimiter::new(MAX_BURST_COUNT * SECOND / rate));
    while let Some((session, reply)) = replies.recv().await {
        let now = clock.get_time();
        limiter.charge_cost(now, compute_cost(1, rate));
        if !limiter.is_ready(now) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        if let Some((datagram, address)) =
            session.upgrade().and_then(|session| seal_reply(&session, reply))
        {
            socket.send_to(&datagram, address).await.ok();
        }
    }
}
