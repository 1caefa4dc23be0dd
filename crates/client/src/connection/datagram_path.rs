//! Connects the datagram session of one connection to its socket and its timer.

use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_rustls::client::TlsStream;
use wulan_network::client_datagram::{
    MIN_REPLY_TIMEOUT, SessionId, SessionSecret, TerminalEndpoint, Transmission, is_reset,
};
use wulan_types::{ClientMessage, DATAGRAM_CLIENT_PROTOCOL, Micros, RESOLUTION_CLIENT_PROTOCOL};

use super::datagram_socket::{DatagramHandler, DatagramSocket};
use super::{Command, Task};

pub(super) struct DatagramPath {
    socket: Arc<DatagramSocket>,
    address: SocketAddr,
    session_id: SessionId,
    endpoint: TerminalEndpoint,
    task: Weak<Task>,
    /// The deadline of the latest timer.
    timer_deadline: Option<Instant>,
}

impl Drop for DatagramPath {
    fn drop(&mut self) {
        self.socket.remove_handler(&self.session_id);
    }
}

impl Task {
    /// Returns `None` if the connection has only its stream.
    pub(super) async fn open_datagram_path(
        self: &Arc<Self>,
        stream: &TlsStream<TcpStream>,
    ) -> Option<()> {
        let (socket, session) = stream.get_ref();
        session.alpn_protocol().filter(|&name| {
            matches!(name, RESOLUTION_CLIENT_PROTOCOL | DATAGRAM_CLIENT_PROTOCOL)
        })?;
        let address = socket.peer_addr().ok()?;
        let socket = self.cluster.connection_pool.get_datagram_socket(address.is_ipv4())?;
        socket.wait_until_writable().await.ok()?;
        let secret = SessionSecret::export_secret(session)?;
        let endpoint = TerminalEndpoint::new(self.cluster.get_time(), &secret)?;
        let session_id = secret.get_session_id();
        let task = Arc::downgrade(self);
        socket.add_handler(session_id, task.clone(), self.link.clone());
        *self.datagram_path.lock() = Some(DatagramPath {
            socket,
            address,
            session_id,
            endpoint,
            task,
            timer_deadline: None,
        });
        // Sends the handshake.
        self.update_endpoint(|_, _| ())
    }

    /// Moves the pending requests to the next stream, which gets a new session.
    pub(super) fn close_datagram_path(&self) {
        if let Some(mut path) = self.datagram_path.lock().take() {
            path.endpoint.close_window();
            self.send_transmissions(&mut path);
        }
    }

    /// Calls `update` with the endpoint and the time, and sends the resulting transmissions.
    pub(super) fn update_endpoint<T>(
        &self,
        update: impl FnOnce(&mut TerminalEndpoint, Micros) -> T,
    ) -> Option<T> {
        let mut path = self.datagram_path.lock();
        let path = path.as_mut()?;
        let now = self.cluster.get_time();
        let result = update(&mut path.endpoint, now);
        self.send_transmissions(path);
        if path.timer_deadline.is_none()
            && let Some(time) = path.endpoint.get_deadline()
        {
            // With this limit, no later call sets an earlier deadline.
            let delay = time.saturating_sub(now).min(MIN_REPLY_TIMEOUT);
            let deadline =
                path.timer_deadline.insert(Instant::now() + Duration::from_micros(delay));
            path.socket.start_timer(*deadline, path.task.clone());
        }
        Some(result)
    }

    fn send_transmissions(&self, path: &mut DatagramPath) {
        for transmission in path.endpoint.drain_transmissions() {
            match transmission {
                Transmission::Datagram(bytes) => {
                    path.socket.send_datagram(bytes, path.address, &self.link)
                }
                Transmission::Stream(request, hedge_age) => {
                    // The route of the first transmission still exists.
                    let (message, sender) = (ClientMessage::Request(request), Weak::new());
                    let command = Command::Send { message, hedge_age, sender };
                    self.commands
                        .upgrade()
                        .map(|commands| commands.send((command, None).into()).is_ok());
                }
            }
        }
    }

    /// Returns false if `message` must use the stream.
    pub(super) fn try_send_datagram(
        &self,
        message: &ClientMessage,
        hedge_age: Option<Micros>,
    ) -> bool {
        // A session tracks one reply for each datagram.
        if matches!(message, ClientMessage::Request(request) if request.is_bundle()) {
            return false;
        }
        self.update_endpoint(|endpoint, now| endpoint.try_send_message(now, message, hedge_age))
            .unwrap_or(false)
    }
}

impl DatagramHandler for Task {
    fn handle_datagram(&self, datagram: &[u8]) {
        // Only a detached session waits for this. Any other learns of a restart from its stream.
        if is_reset(datagram) {
            return self.reset.notify_waiters();
        }
        let messages = self.update_endpoint(|endpoint, now| {
            let first = endpoint.handle_datagram(now, datagram);
            first
                .into_iter()
                .chain(Vec::from_iter(std::iter::from_fn(|| endpoint.take_early_receipt(now))))
        });
        messages.into_iter().flatten().for_each(|message| self.deliver_message(message));
    }

    fn handle_timer(&self) {
        if let Some(path) = &mut *self.datagram_path.lock() {
            // The timer may be that of the previous session.
            path.timer_deadline.take_if(|deadline| *deadline <= Instant::now());
        }
        self.update_endpoint(|endpoint, now| endpoint.handle_timeout(now));
    }
}
