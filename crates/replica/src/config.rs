//! Local settings. None affects agreement.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wulan_mempool::MempoolConfig;
use wulan_types::{LATEST_RULES_VERSION, Micros, ReplicaId, RulesVersion, SECOND};

/// Admission, catch-up and upgrades.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReplicaConfig {
    /// Requests and queries a second from one terminal. A burst may last one second.
    pub terminal_requests_per_s: u64,
    /// Requests a second from all terminals of one other bank, which come here only on failover.
    pub foreign_bank_requests_per_s: u64,
    /// The most requests that wait for a receipt.
    pub max_pending_requests: usize,
    /// The most bytes a second of history and snapshots served to all peers together.
    pub served_bytes_per_s: u64,
    /// The part of that which is served even when payments saturate this replica.
    pub min_served_bytes_per_s: u64,
    /// The most bytes a second at which history and payloads are fetched in the background.
    pub history_fill_bytes_per_s: u64,
    /// The part of that which is fetched even when payments saturate the cluster.
    pub min_history_fill_bytes_per_s: u64,
    /// How long after the last load or change of membership heartbeats and epochs nearly stop.
    /// It exceeds the snapshot interval, so that a restart has little to replay.
    pub idle_timeout_us: Micros,
    /// Fixes the interval of the tick, up to 100,000. It is unset because the interval then follows
    /// the load of the cores and the uplink. Set it to compare intervals. See `journal/tick.md`.
    pub tick_us: Option<Micros>,
    /// Members whose logs the upgrade from an earlier release does not wait for. It is empty because
    /// each one counts as a fault. Set it when the upgrade asks for it. See `journal/upgrade-boundary.md`.
    pub upgrade_absent_members: BTreeSet<ReplicaId>,
    /// The latest rules version that the replica executes. It is no setting. The simulator raises
    /// it to model a later release.
    #[serde(skip)]
    pub supported_rules_version: RulesVersion,
    pub mempool: MempoolConfig,
}

impl Default for ReplicaConfig {
    fn default() -> Self {
        Self {
            terminal_requests_per_s: 50_000,
            foreign_bank_requests_per_s: 20_000,
            max_pending_requests: 400_000,
            served_bytes_per_s: 400_000_000,
            min_served_bytes_per_s: 12_000_000,
            history_fill_bytes_per_s: 200_000_000,
            min_history_fill_bytes_per_s: 4_000_000,
            idle_timeout_us: 20 * SECOND,
            tick_us: None,
            upgrade_absent_members: BTreeSet::new(),
            supported_rules_version: LATEST_RULES_VERSION,
            mempool: MempoolConfig::default(),
        }
    }
}
