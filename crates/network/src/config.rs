//! Configuration and start-up errors.

use std::collections::HashSet;
use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::Resolver;

/// The smallest UDP payload that QUIC allows.
pub(crate) const MIN_PACKET_BYTES: u16 = 1_200;
pub(crate) const MAX_PACKET_BYTES: u16 = 65_000;

/// A node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub index: u16,
    /// An observer's link has no influence on the rate of the others.
    pub is_observer: bool,
    /// `HOST:PORT`, where the host is a name or an IP address.
    pub address: String,
    /// The pinned Ed25519 public key.
    pub transport_key: [u8; 32],
    /// Accompanies each message that `transport_key` authenticates.
    pub key_generation: wulan_types::KeyGeneration,
}

/// Everything that [`Network::start`](crate::Network::start) needs.
#[derive(Clone)]
pub struct NetworkConfig {
    pub own_index: u16,
    pub cluster_id: [u8; 32],
    /// A link uses the highest of these that its peer supports too.
    pub link_versions: RangeInclusive<wulan_types::LinkVersion>,
    /// The Ed25519 seed of the own transport key.
    pub transport_secret: [u8; 32],
    pub listen_address: SocketAddr,
    /// Those of the start. This node may be among them.
    pub peers: Vec<Peer>,
    pub resolver: Resolver,
    /// Limit on the unfinished incoming handshakes of `tcp`, each of which holds a file descriptor.
    pub max_handshake_count: usize,
    pub options: NetworkOptions,
}

/// How messages travel. `journal/transport.md` compares the choices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Transport {
    /// The link protocol in QUIC datagrams, with QUIC's packet protection and MTU discovery.
    #[default]
    Quic,
    /// TLS over TCP, one connection for each priority. It is off because one lost packet delays
    /// all later messages by a round trip, and because the emulator cannot drop its packets.
    /// Use it where UDP is blocked, or on a network without loss.
    Tcp,
}

/// The links between replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkOptions {
    /// Upper bound of the UDP payload, 1,200 to 65,000. Each link discovers how much of it its path
    /// carries. Use 8900 if some paths have jumbo frames.
    pub packet_bytes: u16,
    /// Threads that share the peers and one port. The default is 2 with at least 6 cores and 16
    /// members, and otherwise 1. More than one needs Linux.
    pub thread_count: Option<usize>,
    /// `"quic"` or `"tcp"`, alike on all replicas; `docs/links.md` compares them.
    pub transport: Transport,
    /// Whether lossy links add parity packets.
    pub redundancy: bool,
    /// Whether links of over 120 ms add parity before they have seen loss, while capacity is spare.
    /// It costs 15% more bytes, and spares the first round trip of loss a retransmission.
    pub preventive_redundancy: bool,
    /// Limit on the unsent bytes of each peer and priority.
    pub queue_bytes: usize,
    /// Limit on the rate of each UDP link, enforced by both ends. Set it alike on all replicas.
    pub max_link_mbit: u32,
    /// Requested size of each kernel socket buffer. The kernel may grant less.
    pub socket_buffer_bytes: usize,
}

impl Default for NetworkOptions {
    fn default() -> Self {
        Self {
            // An Ethernet frame over IPv4.
            packet_bytes: 1_472,
            thread_count: None,
            transport: Transport::default(),
            redundancy: true,
            preventive_redundancy: true,
            queue_bytes: 32 << 20,
            max_link_mbit: 1_000,
            socket_buffer_bytes: 32 << 20,
        }
    }
}

impl NetworkOptions {
    /// Checks that every option is within its range.
    pub fn validate(&self) -> Result<(), NetworkError> {
        let max_thread_count = if cfg!(target_os = "linux") { 64 } else { 1 };
        check_range("packet_bytes", self.packet_bytes, MIN_PACKET_BYTES..=MAX_PACKET_BYTES)?;
        check_range("thread_count", self.get_thread_count(), 1..=max_thread_count)?;
        check_range("queue_bytes", self.queue_bytes, 1 << 16..=1 << 30)?;
        check_range("max_link_mbit", self.max_link_mbit, 10..=100_000)?;
        check_range("socket_buffer_bytes", self.socket_buffer_bytes, 1 << 16..=1 << 29)
    }

    /// Sets an unset `thread_count`. A second thread costs about 0.2 cores, and shortens the tail
    /// where one would be over 70% busy (`journal/link-packets.md`).
    pub fn select_thread_count(&mut self, core_count: usize, replica_count: usize) {
        let is_large = cfg!(target_os = "linux") && core_count >= 6 && replica_count >= 16;
        self.thread_count.get_or_insert(if is_large { 2 } else { 1 });
    }

    pub(crate) fn get_thread_count(&self) -> usize {
        self.thread_count.unwrap_or(1)
    }

    /// Returns `max_link_mbit` in bytes per second.
    pub(crate) fn get_max_link_rate(&self) -> f64 {
        f64::from(self.max_link_mbit) * 125_000.0
    }
}

impl NetworkConfig {
    pub(crate) fn validate(&self) -> Result<(), NetworkError> {
        self.options.validate()?;

        let mut keys = HashSet::new();
        match self.peers.iter().find(|peer| !keys.insert(peer.transport_key)) {
            Some(Peer { index, .. }) => Err(NetworkError::InvalidConfig(format!(
                "the transport_key of peer {index} is also the key of another peer"
            ))),
            None => Ok(()),
        }
    }
}

fn check_range<T: PartialOrd + Display>(
    name: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), NetworkError> {
    if range.contains(&value) {
        return Ok(());
    }
    let (start, end) = range.into_inner();
    Err(NetworkError::InvalidConfig(format!("{name} is {value}, expected {start} to {end}")))
}

/// Why the network or a TLS configuration could not be created.
#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    #[error("invalid network configuration: {0}")]
    InvalidConfig(String),
    #[error("cannot listen on {address}: {source}")]
    Listen { address: SocketAddr, source: io::Error },
    #[error("cannot start a network thread: {0}")]
    Thread(io::Error),
    #[error("cannot configure TLS: {0}")]
    Tls(#[from] rustls::Error),
    #[error("cannot create the TLS certificate: {0}")]
    Certificate(#[from] rcgen::Error),
}
