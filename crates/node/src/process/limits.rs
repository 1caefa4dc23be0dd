//! The limit on open files, and its division among the ports.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use wulan_network::Transport;

use crate::home::NodeConfig;

/// File descriptors kept for storage, UDP sockets and the operator port.
const RESERVED_FILE_COUNT: usize = 512;
const MAX_API_CONNECTIONS: usize = 2_048;
/// Under `tcp`: half for handshakes, and half for the links, which take 6 for each peer.
const MAX_PEER_CONNECTIONS: usize = 2_048;
const MAX_OPERATOR_CONNECTIONS: usize = 64;

/// Raises the soft limit on open files to the hard limit, and returns the limit in force.
pub fn raise_file_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// The most connections of each port. The remaining descriptors are for storage, so that
/// no client can make a write to the log fail.
#[derive(Clone, Copy)]
pub(crate) struct ConnectionLimits {
    pub client: usize,
    pub api: usize,
    pub operator: usize,
    /// Of the peer port.
    pub handshakes: usize,
}

impl ConnectionLimits {
    pub fn new(file_limit: u64, config: &NodeConfig) -> Self {
        let file_limit = usize::try_from(file_limit).unwrap_or(usize::MAX);
        let api = MAX_API_CONNECTIONS.min(file_limit / 8);
        let peer = match config.network.transport {
            Transport::Quic => 0,
            Transport::Tcp => MAX_PEER_CONNECTIONS.min(file_limit / 4),
        };
        let spare_count = (file_limit.saturating_sub(RESERVED_FILE_COUNT + api + peer))
            .max(file_limit / 4 - peer / 2);
        Self {
            client: config.client_port.max_connections.min(spare_count),
            handshakes: peer / 2,
            api,
            operator: MAX_OPERATOR_CONNECTIONS.min(file_limit / 16),
        }
    }
}

#[test]
fn ports_and_tcp_links_leave_the_reserved_descriptors() {
    let mut config = NodeConfig::default();
    config.network.transport = Transport::Tcp;
    for file_limit in [1_024, 4_096, 16_384, 65_536] {
        let limits = ConnectionLimits::new(file_limit as u64, &config);
        let used_count = limits.client + limits.api + 2 * limits.handshakes;
        assert!(used_count + RESERVED_FILE_COUNT <= file_limit, "file_limit: {file_limit}");
        assert!(limits.handshakes >= 3 * 30, "file_limit: {file_limit}");
    }
}
