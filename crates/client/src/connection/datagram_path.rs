//! Connects the datagram session of one connection to its socket and its timer.

use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::{sleep, sleep_until};
use tokio_rustls::client::TlsStream;
use wulan_network::client_datagram::{
    MIN_REPLY_TIMEOUT, SessionId, SessionSecret, TerminalEndpoint, Transmission,
};
use wulan_types::{ClientMessage, DATAGRAM_CLIENT_PROTOCOL, Micros};

use super::datagram_socket::{DatagramHandler, DatagramSocket};
use super::{Command, Task};

pub(super) struct DatagramPath {
    socket: Arc<DatagramSocket>,
    address: SocketAddr,
    session_id: SessionId,
    endpoint: TerminalEndpoint,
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
        session.alpn_protocol().filter(|&name| name == DATAGRAM_CLIENT_PROTOCOL)?;
        let address = socket.peer_addr().ok()?;
        let socket = self.cluster.connection_pool.get_datagram_socket(address.is_ipv4())?;
        socket.wait_until_writable().await.ok()?;
        let secret = SessionSecret::export_secret(session)?;
        let endpoint = TerminalEndpoint::new(self.cluster.get_time(), &secret)?;
        let session_id = secret.get_session_id();
        socket.add_handler(session_id, Arc::<Self>::downgrade(self));
        *self.datagram_path.lock() = Some(DatagramPath { socket, address, session_id, endpoint });
        // Sends the handshake.
        self.update_endpoint(|_, _| ())
    }

    /// Calls `update` with the endpoint and the time, and sends the resulting transmissions.
    pub(super) fn update_endpoint<T>(
        &self,
        update: impl FnOnce(&mut TerminalEndpoint, Micros) -> T,
    ) -> Option<T> {
        let mut path = self.datagram_path.lock();
        let path = path.as_mut()?;
        let result = update(&mut path.endpoint, self.cluster.get_time());
        for transmission in path.endpoint.drain_transmissions() {
            match transmission {
                Transmission::Datagram(bytes) => path.socket.send_datagram(&bytes, path.address),
                Transmission::Stream(request, hedge_age) => {
                    // The route of the first transmission still exists.
                    let (message, sender) = (ClientMessage::Request(request), Weak::new());
                    let command = Command::Send { message, hedge_age, sender };
                    self.commands.upgrade().map(|commands| commands.send((command, None)).is_ok());
                }
            }
        }
        Some(result)
    }

    /// Returns false if `message` must use the stream.
    pub(super) fn try_send_datagram(
        &self,
        message: &ClientMessage,
        hedge_age: Option<Micros>,
    ) -> bool {
        let is_sent = self
            .update_endpoint(|endpoint, now| endpoint.try_send_message(now, message, hedge_age))
            .unwrap_or(false);
        if is_sent {
            self.datagram_sent.notify_one();
        }
        is_sent
    }

    /// Runs the endpoint's timer, and never returns.
    pub(super) async fn run_datagram_timer<T>(&self) -> T {
        loop {
            let delay = self.update_endpoint(|endpoint, now| {
                endpoint.handle_timeout(now);
                Some(endpoint.get_deadline()?.saturating_sub(now))
            });
            match delay.flatten() {
                // With this limit, no new deadline needs to interrupt the sleep.
                Some(delay) => sleep(Duration::from_micros(delay.min(MIN_REPLY_TIMEOUT))).await,
                None => self.datagram_sent.notified().await,
            }
        }
    }
}

impl DatagramHandler for Task {
    fn handle_datagram(self: Arc<Self>, datagram: &[u8]) {
        let message = self.update_endpoint(|endpoint, now| endpoint.handle_datagram(now, datagram));
        let Some(message) = message.flatten() else { return };
        let Some(release_at) = self.link.get_release_time() else {
            return self.deliver_message(message);
        };
        tokio::spawn(async move {
            sleep_until(release_at).await;
            self.deliver_message(message);
        });
    }
}
