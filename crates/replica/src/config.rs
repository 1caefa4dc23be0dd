//! Local settings. None of them affects agreement.

use serde::{Deserialize, Serialize};
use wulan_mempool::MempoolConfig;

/// The `[replica]` table of a replica's configuration.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReplicaConfig {
    /// Requests and queries a second from one terminal. A burst may last one second.
    pub terminal_requests_per_s: u64,
    /// Requests a second from all terminals of one other bank, which come here only on failover.
    pub foreign_bank_requests_per_s: u64,
    /// The most requests that wait for a receipt.
    pub max_pending_requests: usize,
    /// Bytes a second of history and snapshots served to all peers together.
    pub served_bytes_per_s: u64,
    /// Bytes a second at which missed history is fetched in the background.
    pub history_fill_bytes_per_s: u64,
    pub mempool: MempoolConfig,
}

impl Default for ReplicaConfig {
    fn default() -> Self {
        Self {
            terminal_requests_per_s: 50_000,
            foreign_bank_requests_per_s: 20_000,
            max_pending_requests: 400_000,
            served_bytes_per_s: 50_000_000,
            history_fill_bytes_per_s: 20_000_000,
            mempool: MempoolConfig::default(),
        }
    }
}
