//! Carries a request and its reply as one UDP datagram each, in a Noise session beside the TLS
//! connection. `docs/wire-format.md` has the format.

mod noise;
mod payload;
mod replica_endpoint;
mod terminal_endpoint;
#[cfg(test)]
mod tests;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use tokio::task::coop::unconstrained;

pub use self::noise::SessionSecret;
pub use self::replica_endpoint::{Poll, ReplicaEndpoint, TerminalDatagram};
pub use self::terminal_endpoint::{MIN_REPLY_TIMEOUT, TerminalEndpoint, Transmission};

/// The UDP payload of a 1,450-byte IPv4 packet. With IPv6, it fits an Ethernet frame.
pub const MAX_DATAGRAM_BYTES: usize = 1_422;

/// With tokio's own limit of 128, a busy runtime lets the socket's buffer overflow.
const DATAGRAMS_PER_YIELD: usize = 4_096;

/// Names a TLS session in its datagrams.
pub type SessionId = [u8; 8];

/// Binds a socket with buffers of up to `buffer_bytes`, as far as the kernel grants them.
pub fn bind_socket(address: SocketAddr, buffer_bytes: usize) -> io::Result<tokio::net::UdpSocket> {
    let socket =
        socket2::Socket::new(socket2::Domain::for_address(address), socket2::Type::DGRAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.bind(&address.into())?;
    socket.set_nonblocking(true)?;
    // Some systems reject a size above their limit instead of lowering it.
    socket.set_recv_buffer_size(buffer_bytes).ok();
    socket.set_send_buffer_size(buffer_bytes).ok();
    tokio::net::UdpSocket::from_std(socket.into())
}

/// Reads a socket that serves many sessions.
pub struct DatagramReceiver {
    socket: Arc<tokio::net::UdpSocket>,
    buffer: [u8; MAX_DATAGRAM_BYTES],
    received_count: usize,
}

impl DatagramReceiver {
    pub fn new(socket: Arc<tokio::net::UdpSocket>) -> Self {
        Self { socket, buffer: [0; MAX_DATAGRAM_BYTES], received_count: 0 }
    }

    /// Returns the next datagram and its source.
    pub async fn receive_datagram(&mut self) -> (&[u8], SocketAddr) {
        loop {
            self.received_count = (self.received_count + 1) % DATAGRAMS_PER_YIELD;
            if self.received_count == 0 {
                tokio::task::yield_now().await;
            }
            // An error reports an earlier datagram as undeliverable.
            if let Ok((length, source)) =
                unconstrained(self.socket.recv_from(&mut self.buffer)).await
            {
                return (&self.buffer[..length], source);
            }
        }
    }
}

/// Returns the unauthenticated session id of `datagram`.
pub fn parse_session_id(datagram: &[u8]) -> Option<&SessionId> {
    datagram.first_chunk()
}
