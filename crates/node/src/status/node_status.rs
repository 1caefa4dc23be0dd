//! The body of `GET /status`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wulan_archive::ArchiveStatus;
use wulan_network::{EgressStatistics, LinkStatistics};
use wulan_replica::ReplicaStatus;
use wulan_storage::HistoryHealth;
use wulan_types::{Digest, Micros, Policy};

use super::warnings::Warning;

/// The replica's own status, and what the node adds to it.
#[derive(Clone, Serialize, Deserialize)]
pub struct NodeStatus {
    #[serde(flatten)]
    pub replica: ReplicaStatus,
    pub version: String,
    pub cluster_name: String,
    pub cluster_id: Digest,
    pub policy: Policy,
    pub member_names: Vec<String>,
    /// Whether requests settle, and if not why, and which members are not healthy, as a sentence.
    pub summary: String,
    pub warnings: BTreeMap<Warning, String>,
    pub member_notes: Vec<MemberNotes>,
    /// Whether the members that it does not hear form a quorum, which may be settling without it.
    pub is_isolated: bool,
    /// The Unix time by this replica's clock.
    pub time: Micros,
    /// One for each member.
    pub links: Vec<LinkStatistics>,
    pub egress: EgressStatistics,
    /// The size that the kernel granted to the UDP buffers, if the transport has any.
    pub socket_buffer_bytes: Option<usize>,
    pub requested_socket_buffer_bytes: usize,
    pub uptime_us: Micros,
    /// The time since the certified height last rose, or the replica was last idle.
    pub stall_us: Micros,
    /// For how long the core thread did not run, during such a pause and just after it.
    #[serde(skip)]
    pub(crate) pause_us: Option<Micros>,
    /// Whether `stall_us` starts only with this process, which does not know the cluster's last block.
    pub is_stall_start_unknown: bool,
    /// `None` if the member has never run an archive.
    pub archive: Option<ArchiveStatus>,
    pub connection_count: usize,
    pub cpu_permille: u16,
    pub sync_us: Micros,
    pub stored_bytes: u64,
    pub is_disk_full: bool,
    pub is_space_low: bool,
    pub free_bytes: u64,
    /// At the recent net growth, if there is any.
    pub seconds_until_full: Option<u64>,
    #[serde(flatten)]
    pub history: HistoryHealth,
}

/// What the node adds to the replica's view of one member.
#[derive(Clone, Serialize, Deserialize)]
pub struct MemberNotes {
    /// Its health, or a more specific cause: `invalid_signature`, `late`, or `unreachable` and
    /// `congested` if this replica's own links can explain it.
    pub label: String,
    /// How far it trails the latest height that this replica has heard of, if that is known.
    pub lag_blocks: Option<u64>,
    pub link_fault: Option<LinkFault>,
    pub is_late: bool,
    pub mark: Option<Mark>,
}

/// Why a link is or was closed.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkFault {
    InvalidSignature,
    UnresolvedName,
    RejectedHandshake,
}

/// The latest row of the timeline that a member has caused.
#[derive(Clone, Serialize, Deserialize)]
pub struct Mark {
    pub time: Micros,
    pub text: String,
}
