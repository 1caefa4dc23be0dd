//! Local settings. Nothing here affects agreement; `deploy/config.toml` explains each key.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use wulan_network::NetworkOptions;
use wulan_replica::ReplicaConfig;
use wulan_storage::StorageConfig;
use wulan_types::Digest;

use crate::{ApiConfig, ClientPortConfig};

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

/// The contents of `config.toml`. Relative paths start at the home directory.
#[derive(Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    /// If set, the replica refuses to start with a genesis that has another digest.
    pub cluster_id: Option<Digest>,
    pub peer_listen_address: SocketAddr,
    pub client_listen_address: SocketAddr,
    /// Metrics, health checks and the dashboard. It has no authentication.
    pub operator_listen_address: SocketAddr,
    /// Defaults to `data`.
    pub data_directory: Option<PathBuf>,
    /// The cores to size thread pools for. Defaults to all cores of the machine.
    pub thread_count: Option<usize>,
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
            log_format: LogFormat::default(),
            link_conditions_file: None,
            history_file: None,
            export_entries: false,
            trace_file: None,
            client_port: ClientPortConfig::default(),
            api: ApiConfig::default(),
            network: NetworkOptions::default(),
            storage: StorageConfig::default(),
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
}
