//! Local settings. `docs/configuration.md` and `deploy/config.toml` are generated from their doc comments.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use wulan_archive::ArchiveConfig;
use wulan_network::NetworkOptions;
use wulan_replica::ReplicaConfig;
use wulan_storage::StorageConfig;
use wulan_types::Digest;

/// The format of the log lines on standard error.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    /// A message followed by `key=value` fields.
    #[default]
    Text,
    /// One JSON object for each line.
    Json,
}

/// Relative paths start at the home directory.
#[derive(Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    /// The digest of `genesis.json`. If it is set, the replica refuses to start with another
    /// genesis.
    pub cluster_id: Option<Digest>,
    /// Other replicas connect here, with mutual TLS.
    pub peer_listen_address: SocketAddr,
    /// Terminals connect here, with TLS.
    pub client_listen_address: SocketAddr,
    /// Metrics, health checks and the dashboard. They have no authentication, so keep this on
    /// loopback or on a management network.
    pub operator_listen_address: SocketAddr,
    /// Defaults to `data`. It must exist, so that a replica never starts on a volume that failed to
    /// mount.
    pub data_directory: Option<PathBuf>,
    /// The cores to size thread pools for. Defaults to all cores of the machine.
    pub thread_count: Option<usize>,
    /// Under load the process grows ahead of need, up to this size, so that a burst causes no page
    /// faults. Defaults to 256 MiB for each of `thread_count`, and at most 1.5 GiB. It never
    /// exceeds a quarter of the machine's or the control group's memory.
    pub max_reserved_memory_bytes: Option<u64>,
    /// `"text"` or `"json"`. The variable `WULAN_LOG` sets the level, such as `WULAN_LOG=debug`.
    pub log_format: LogFormat,
    /// Turns on link emulation, for tests of a slow or lossy network. It is off because it delays
    /// and drops real packets. See `journal/driver.md`.
    pub link_conditions_file: Option<PathBuf>,
    /// Exports every certified header for an external checker. It is off because the file is
    /// never pruned. See `journal/driver.md`.
    pub history_file: Option<PathBuf>,
    /// Adds each block's entries to `history_file`, so that a checker can replay them. It is off
    /// because it writes about 95 bytes for each request. See `journal/driver.md`.
    pub export_entries: bool,
    /// Exports the milestones of one request in 16, which the lab joins across replicas. It is off
    /// because the file is never pruned. See `journal/stage-trace.md`.
    pub trace_file: Option<PathBuf>,
    pub client_port: ClientPortConfig,
    pub api: ApiConfig,
    pub network: NetworkOptions,
    pub storage: StorageConfig,
    pub archive: ArchiveConfig,
    pub replica: ReplicaConfig,
}

impl Default for NodeConfig {
    fn default() -> Self {
        Self {
            cluster_id: None,
            peer_listen_address: (Ipv4Addr::LOCALHOST, 7400).into(),
            client_listen_address: (Ipv4Addr::LOCALHOST, 7401).into(),
            operator_listen_address: (Ipv4Addr::LOCALHOST, 7402).into(),
            data_directory: None,
            thread_count: None,
            max_reserved_memory_bytes: None,
            log_format: LogFormat::default(),
            link_conditions_file: None,
            history_file: None,
            export_entries: false,
            trace_file: None,
            client_port: ClientPortConfig::default(),
            api: ApiConfig::default(),
            network: NetworkOptions::default(),
            storage: StorageConfig::default(),
            archive: ArchiveConfig::default(),
            replica: ReplicaConfig::default(),
        }
    }
}

impl NodeConfig {
    /// Returns `thread_count`, or the number of cores that the process may use.
    pub fn get_thread_count(&self) -> usize {
        let count_cores = || std::thread::available_parallelism().map_or(1, usize::from);
        self.thread_count.unwrap_or_else(count_cores).max(1)
    }

    pub(crate) fn get_max_reserved_memory_bytes(&self) -> u64 {
        let default_bytes = self.get_thread_count().min(6) as u64 * (256 << 20);
        self.max_reserved_memory_bytes.unwrap_or(default_bytes)
    }
}

/// The limits of the client port.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientPortConfig {
    /// The most TLS connections. The limit on open files lowers it. An eighth is reserved for
    /// connections that have yet to show an enrolled key.
    pub max_connections: usize,
    /// Beyond `max_connections`, this many terminals continue with datagrams alone, and connect again
    /// when they need to. Further terminals replace those that are idle for 10 s, or are refused.
    pub max_detached_sessions: usize,
    /// The time allowed for a TLS handshake, for the rest of a started message, and for a write.
    pub io_timeout_ms: u64,
    /// Above this rate, in both directions together, the replica redirects terminals to other
    /// replicas. It still serves every request. A quarter applies while the cluster carries over a
    /// sixth of its rate limits, and less for up to 8 s after the replica has lagged.
    pub max_packets_per_s: u32,
    /// Also listens for UDP on the client port, where a request costs two packets instead of four.
    /// The datagrams use the Noise protocol. Terminals use TCP where UDP is blocked.
    pub accepts_datagrams: bool,
}

impl Default for ClientPortConfig {
    fn default() -> Self {
        Self {
            max_connections: 18_000,
            max_detached_sessions: 400_000,
            io_timeout_ms: 10_000,
            max_packets_per_s: 64_000,
            accepts_datagrams: true,
        }
    }
}

/// The HTTP and JSON API for terminals.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// Serves terminals that have an HTTP library but no SDK. It is off so that a replica opens no
    /// port that its bank does not use. See `journal/http-api.md`.
    pub listen_address: Option<SocketAddr>,
    /// A PEM certificate chain. Any address but loopback requires it.
    pub tls_certificate_file: Option<PathBuf>,
    /// The PEM key of the certificate.
    pub tls_key_file: Option<PathBuf>,
}
