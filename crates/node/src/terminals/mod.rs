//! The terminals' side of a replica: connections, their limits, and the delivery of replies.

mod connection;
mod datagram_path;
mod datagram_port;
mod framing;
mod gateway;
mod monitor;
mod session;

use serde::{Deserialize, Serialize};

pub(crate) use self::connection::{bind_listener, create_acceptor, serve_client_port};
pub(crate) use self::framing::append_frame;
pub use self::gateway::Gateway;
pub(crate) use self::gateway::Reply;
pub(crate) use self::session::Session;

/// The limits of the client port.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientPortConfig {
    /// At this limit, a new connection evicts the oldest one that has shown no enrolled key, or
    /// else the one that has been idle for longest. The limit on open files lowers it.
    pub max_connections: usize,
    /// The time allowed for a TLS handshake, for the rest of a started message, and for a write.
    pub io_timeout_ms: u64,
    /// Above this rate, in both directions together, the replica redirects terminals to other
    /// replicas. It still serves every request.
    pub max_packets_per_s: u32,
    /// Also listens for UDP on the client port, which halves the packets of a request. It is off
    /// because those datagrams use this project's own record layer. Turn it on where the host's
    /// packet rate limits a large bank. See `journal/client-datagrams.md`.
    pub accepts_datagrams: bool,
}

impl Default for ClientPortConfig {
    fn default() -> Self {
        Self {
            max_connections: 18_000,
            io_timeout_ms: 10_000,
            max_packets_per_s: 64_000,
            accepts_datagrams: false,
        }
    }
}
