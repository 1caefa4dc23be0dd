//! One session's state for datagrams.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use parking_lot::Mutex;
use wulan_network::client_datagram::{
    Poll, ReplicaEndpoint, SessionId, SessionSecret, TerminalDatagram,
};
use wulan_types::{Digest, Refusal, ServerMessage};

use super::delivery::Delivery;
use super::reply_queue::ReplyQueue;

struct PathState {
    endpoint: ReplicaEndpoint,
    /// The source of the terminal's last transport message.
    address: SocketAddr,
}

enum DatagramReply {
    Delivery(Delivery),
    PollAnswer(Poll),
}

/// It is sent even if its session ends meanwhile.
pub(super) struct QueuedDatagram {
    pub session_id: SessionId,
    state: Arc<Mutex<PathState>>,
    reply: DatagramReply,
}

pub(super) struct DatagramPath {
    state: Arc<Mutex<PathState>>,
    /// That of the TCP connection, so a forged source address cannot direct replies elsewhere.
    terminal_ip: IpAddr,
    pub session_id: SessionId,
    replies: Arc<ReplyQueue<QueuedDatagram>>,
}

impl DatagramPath {
    pub fn new(
        secret: &SessionSecret,
        address: SocketAddr,
        replies: Arc<ReplyQueue<QueuedDatagram>>,
    ) -> Self {
        let endpoint = ReplicaEndpoint::new(secret);
        Self {
            state: Arc::new(PathState { endpoint, address }.into()),
            terminal_ip: address.ip(),
            session_id: secret.get_session_id(),
            replies,
        }
    }

    pub fn can_detach(&self) -> bool {
        self.state.lock().endpoint.is_established()
    }

    pub fn discard_handshake(&self) {
        self.state.lock().endpoint.discard_handshake();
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
        self.queue_reply(DatagramReply::PollAnswer(poll));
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
        if !is_eligible {
            return Some(delivery);
        }
        match self.queue_reply(DatagramReply::Delivery(delivery))? {
            DatagramReply::Delivery(delivery) => Some(delivery),
            DatagramReply::PollAnswer(_) => None,
        }
    }

    /// Returns `reply` if the queue is full.
    fn queue_reply(&self, reply: DatagramReply) -> Option<DatagramReply> {
        let datagram =
            QueuedDatagram { session_id: self.session_id, state: self.state.clone(), reply };
        Some(self.replies.push_datagram(datagram)?.reply)
    }
}

type SealedReply = (Vec<Vec<u8>>, SocketAddr);

impl QueuedDatagram {
    /// Returns the datagrams and their destination, or else what the stream must carry.
    pub fn seal_reply(self) -> Result<SealedReply, Option<Box<Delivery>>> {
        let PathState { endpoint, address } = &mut *self.state.lock();
        let datagrams = match self.reply {
            DatagramReply::PollAnswer(poll) => {
                endpoint.seal_poll_answer(poll).map(|own| vec![own]).ok_or(None)
            }
            DatagramReply::Delivery(delivery) => match &delivery {
                Delivery::Message(message) => {
                    endpoint.seal_message(message.clone()).map(|own| vec![own])
                }
                Delivery::Receipt { block, index } => endpoint.seal_receipt(block, *index),
            }
            .ok_or_else(|| Some(delivery.into())),
        };
        Ok((datagrams?, *address))
    }
}
