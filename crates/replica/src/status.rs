//! What a replica tells its operator.

use serde::{Deserialize, Serialize};
use wulan_types::{Epoch, Height, LinkMeasurement, Micros, ProtocolKind, ReplicaId, TipMode, View};

/// How far a replica takes part.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It waits for its peers' answers to the start-up handshake.
    Starting,
    /// Its disk is intact, and it fetches the blocks that it missed.
    CatchingUp,
    /// Its disk is old, empty or damaged, so it may not vote yet.
    Rejoining,
    Voting,
}

/// A replica's view of one member.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    /// The member's own claim.
    pub certified_height: Height,
    /// Time since its last message.
    pub silence_us: Micros,
    pub link: LinkMeasurement,
    pub lane_position: u64,
    pub is_lane_closed: bool,
    /// Ordered proofs that it signed conflicting statements.
    pub offence_count: u32,
}

/// A replica's state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub replica_id: ReplicaId,
    pub standing: Standing,
    /// Whether it votes, is up to date, and has certified a block in the last few seconds.
    pub is_ready: bool,
    /// The newest decided epoch. The next four fields describe it.
    pub epoch: Epoch,
    pub protocol: ProtocolKind,
    pub view: View,
    pub leader: ReplicaId,
    pub tip_mode: TipMode,
    pub executed_height: Height,
    pub certified_height: Height,
    pub snapshot_height: Height,
    pub ledger_time: Micros,
    /// Views entered since this start.
    pub view_change_count: u64,
    /// Speculative blocks undone since this start.
    pub rollback_count: u64,
    pub pending_request_count: usize,
    pub members: Vec<MemberStatus>,
}
