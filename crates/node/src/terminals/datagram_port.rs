//! The UDP socket of the client port. A request and its receipt need no TCP acks there.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use wulan_network::client_datagram::{
    DatagramReceiver, SessionId, SessionSecret, TerminalDatagram, bind_socket, parse_session_id,
};
use wulan_types::{ClientMessage, Micros, RateLimiter, SECOND, compute_cost};

use super::datagram_path::{DatagramPath, DatagramReply, QueuedReply};
use super::session::Session;
use crate::clock::Clock;

/// The kernel grants at most `net.core.rmem_max` and `net.core.wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 16 * 1024 * 1024;
/// An element has under 256 bytes. Further replies use their streams.
const REPLY_QUEUE_LENGTH: usize = 16_384;
/// The receipts of a large block would otherwise overflow the interface's queue, which is usually
/// 1,000 packets long and also carries the links.
const MAX_BURST_COUNT: u64 = 512;
const MIN_REPLIES_PER_S: u64 = 10_000;

type SessionMap = RwLock<HashMap<SessionId, Arc<Session>>>;

pub(super) struct DatagramPort {
    socket: Arc<UdpSocket>,
    sessions: Arc<SessionMap>,
    replies: mpsc::Sender<QueuedReply>,
}

/// Removes its session from the port when dropped.
pub(super) struct PathRegistration<'a>(&'a DatagramPort, SessionId);

impl Drop for PathRegistration<'_> {
    fn drop(&mut self) {
        self.0.sessions.write().remove(&self.1);
    }
}

impl DatagramPort {
    pub fn bind_address(address: SocketAddr, max_packets_per_s: u32) -> io::Result<Self> {
        let socket = Arc::new(bind_socket(address, SOCKET_BUFFER_BYTES)?);
        let (replies, receiver) = mpsc::channel(REPLY_QUEUE_LENGTH);
        let sessions = Arc::<SessionMap>::default();
        tokio::spawn(send_replies(socket.clone(), sessions.clone(), receiver, max_packets_per_s));
        Ok(Self { socket, sessions, replies })
    }

    /// Accepts the datagrams of `session`, whose TCP connection comes from `address`.
    pub fn register_session(
        &self,
        session: &Arc<Session>,
        secret: &SessionSecret,
        address: SocketAddr,
    ) -> PathRegistration<'_> {
        let session_id = secret.get_session_id();
        session
            .datagram_path
            .get_or_init(|| DatagramPath::new(secret, address, self.replies.clone()));
        self.sessions.write().insert(session_id, session.clone());
        PathRegistration(self, session_id)
    }

    pub fn create_receiver(&self) -> DatagramReceiver {
        DatagramReceiver::new(self.socket.clone())
    }

    /// Returns the request of `datagram`, unless it is dropped. Answers a handshake or a poll.
    pub fn open_request(
        &self,
        datagram: &[u8],
        source: SocketAddr,
    ) -> Option<(Arc<Session>, ClientMessage, Option<Micros>)> {
        let session = self.sessions.read().get(parse_session_id(datagram)?)?.clone();
        let path = session.datagram_path.get()?;
        match path.open_datagram(datagram, source)? {
            TerminalDatagram::Handshake(response) => {
                drop(self.socket.try_send_to(&response, source))
            }
            TerminalDatagram::Poll(poll) => path.queue_poll_answer(poll),
            TerminalDatagram::Request(request, hedge_age) => {
                if session.can_read() && !session.has_exceeded_invalid_signatures() {
                    return Some((session, ClientMessage::Request(request), hedge_age));
                }
                path.remove_request(&request.digest);
            }
        }
        None
    }
}

/// Sends `replies` in order. One that fits no datagram moves to its stream.
async fn send_replies(
    socket: Arc<UdpSocket>,
    sessions: Arc<SessionMap>,
    mut replies: mpsc::Receiver<QueuedReply>,
    max_packets_per_s: u32,
) {
    // Half of the port's packets are replies, so this is 1.5 times their highest mean rate.
    let rate = (u64::from(max_packets_per_s) * 3 / 4).max(MIN_REPLIES_PER_S);
    let (clock, mut limiter) = (Clock::new(), RateLimiter::new(MAX_BURST_COUNT * SECOND / rate));
    while let Some((session_id, reply)) = replies.recv().await {
        let now = clock.get_time();
        limiter.charge_cost(now, compute_cost(1, rate));
        if !limiter.is_ready(now) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let Some(session) = sessions.read().get(&session_id).cloned() else { continue };
        let fallback = match &reply {
            DatagramReply::Delivery(delivery) => Some(delivery.clone()),
            DatagramReply::PollAnswer(_) => None,
        };
        match (session.datagram_path.get().and_then(|path| path.seal_reply(reply)), fallback) {
            (Some((datagram, address)), _) => drop(socket.send_to(&datagram, address).await),
            (None, Some(delivery)) => session.push_stream_delivery(delivery),
            (None, None) => {}
        }
    }
}
