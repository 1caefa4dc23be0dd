//! Carries a request and its reply as one UDP datagram each, in a Noise session beside the TLS
//! connection. `docs/wire-format.md` has the format.

mod cipher;
mod noise;
mod payload;
mod replica_endpoint;
mod terminal_endpoint;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{SocketAddr, UdpSocket};

pub use self::noise::SessionSecret;
pub use self::replica_endpoint::{Poll, ReplicaEndpoint, TerminalDatagram};
pub use self::terminal_endpoint::{MIN_REPLY_TIMEOUT, TerminalEndpoint, Transmission};

/// The UDP payload of a 1,450-byte IPv4 packet. With IPv6, it fits an Ethernet frame.
pub const MAX_DATAGRAM_BYTES: usize = 1_422;

/// Names a TLS session in its datagrams.
pub type SessionId = [u8; 8];

/// Binds a non-blocking socket with buffers of up to `buffer_bytes`, as far as the kernel grants them.
pub fn bind_socket(address: SocketAddr, buffer_bytes: usize) -> io::Result<UdpSocket> {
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
    Ok(socket.into())
}

/// Returns the reset that answers a transport message of an unknown session. It is only the session's
/// id, which is shorter than any message, so a reset never causes another.
pub fn create_reset(datagram: &[u8]) -> Option<&SessionId> {
    parse_session_id(datagram).filter(|_| noise::is_transport_message(datagram))
}

pub fn is_reset(datagram: &[u8]) -> bool {
    datagram.len() == size_of::<SessionId>()
}

/// Returns the unauthenticated session id of `datagram`.
pub fn parse_session_id(datagram: &[u8]) -> Option<&SessionId> {
    datagram.first_chunk()
}
