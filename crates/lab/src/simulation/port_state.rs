//! The settings, counters and connections of the simulated client ports.

use serde::{Deserialize, Serialize};
use wulan_node::ClientPortConfig;
use wulan_types::Micros;

/// The client ports of a plan.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PortSettings {
    pub max_packets_per_s: u32,
    /// Whether Byzantine replicas send arbitrary notices.
    pub has_false_notices: bool,
}

impl Default for PortSettings {
    fn default() -> Self {
        let max_packets_per_s = ClientPortConfig::default().max_packets_per_s;
        Self { max_packets_per_s, has_false_notices: false }
    }
}

impl PortSettings {
    /// Three seeds in seven have a rate that the sampled loads exceed.
    pub(super) fn from_seed(seed: u64) -> Self {
        let low_rate = [0, 4, 20].get((seed % 7) as usize).copied();
        let max_packets_per_s = low_rate.unwrap_or(Self::default().max_packets_per_s);
        Self { max_packets_per_s, has_false_notices: seed.is_multiple_of(2) }
    }
}

#[derive(Default)]
pub(crate) struct PortCounts {
    pub message_count: usize,
    /// The messages to another replica than the terminal's home replica.
    pub foreign_count: usize,
    pub connection_count: usize,
    pub redirect_count: usize,
    pub decline_count: usize,
}

pub(crate) struct Connection {
    /// The end of its handshake.
    pub(crate) ready_at: Micros,
    pub(crate) next_notice_at: Micros,
}
