//! The UDP socket that all connections of one runtime share.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::task::AbortHandle;
use wulan_network::client_datagram::{DatagramReceiver, SessionId, bind_socket, parse_session_id};

/// Holds the receipts of one block for a few thousand terminals.
const RECEIVE_BUFFER_BYTES: usize = 4 * 1024 * 1024;

pub(super) trait DatagramHandler: Send + Sync {
    fn handle_datagram(self: Arc<Self>, datagram: &[u8]);
}

type HandlerTable = Mutex<HashMap<SessionId, Weak<dyn DatagramHandler>>>;

pub(super) struct DatagramSocket {
    socket: Arc<UdpSocket>,
    handlers: Arc<HandlerTable>,
    receiver: AbortHandle,
}

impl DatagramSocket {
    pub fn bind_any_port(is_ipv4: bool) -> io::Result<Self> {
        let host: IpAddr =
            if is_ipv4 { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = Arc::new(bind_socket((host, 0).into(), RECEIVE_BUFFER_BYTES)?);
        let handlers = Arc::<HandlerTable>::default();
        let receiver =
            tokio::spawn(receive_datagrams(socket.clone(), handlers.clone())).abort_handle();
        Ok(Self { socket, handlers, receiver })
    }

    pub fn add_handler(&self, session_id: SessionId, handler: Weak<dyn DatagramHandler>) {
        self.handlers.lock().insert(session_id, handler);
    }

    pub fn remove_handler(&self, session_id: &SessionId) {
        self.handlers.lock().remove(session_id);
    }

    /// Returns once [`Self::send_datagram`] can succeed on a new socket.
    pub async fn wait_until_writable(&self) -> io::Result<()> {
        self.socket.writable().await
    }

    /// A datagram that the socket does not accept is lost like any other.
    pub fn send_datagram(&self, datagram: &[u8], address: SocketAddr) {
        self.socket.try_send_to(datagram, address).ok();
    }
}

impl Drop for DatagramSocket {
    fn drop(&mut self) {
        self.receiver.abort();
    }
}

async fn receive_datagrams(socket: Arc<UdpSocket>, handlers: Arc<HandlerTable>) {
    let mut receiver = DatagramReceiver::new(socket);
    loop {
        let (datagram, _) = receiver.receive_datagram().await;
        let handler = parse_session_id(datagram).and_then(|id| handlers.lock().get(id)?.upgrade());
        if let Some(handler) = handler {
            handler.handle_datagram(datagram);
        }
    }
}
