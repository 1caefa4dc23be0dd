//! One session's state for datagrams.

use std::net::{IpAddr, SocketAddr};

use parking_lot::Mutex;
use tokio::sync::mpsc;
use wulan_network::client_datagram::{
    Poll, ReplicaEndpoint, SessionId, SessionSecret, TerminalDatagram,
};
use wulan_types::{Digest, Refusal, ServerMessage};

use super::delivery::Delivery;

pub(super) type QueuedReply = (SessionId, DatagramReply);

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
    session_id: SessionId,
    replies: mpsc::Sender<QueuedReply>,
}

impl DatagramPath {
    pub fn new(
        secret: &SessionSecret,
        address: SocketAddr,
        replies: mpsc::Sender<QueuedReply>,
    ) -> Self {
        Self {
            state: PathState { endpoint: ReplicaEndpoint::new(secret), address }.into(),
            terminal_ip: address.ip(),
            session_id: secret.get_session_id(),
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
        self.replies.try_send((self.session_id, DatagramReply::PollAnswer(poll))).ok();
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
        permit.send((self.session_id, DatagramReply::Delivery(delivery)));
        None
    }

    /// Returns the datagram of `reply` and its destination, or `None` if it fits no datagram.
    pub fn seal_reply(&self, reply: DatagramReply) -> Option<(Vec<u8>, SocketAddr)> {
        let mut state = self.state.lock();
        let datagram = match reply {
            DatagramReply::PollAnswer(poll) => state.endpoint.seal_poll_answer(poll),
            DatagramReply::Delivery(delivery) => {
                state.endpoint.seal_message(delivery.create_message(&mut None)?)
            }
        };
        Some((datagram?, state.address))
    }
}
