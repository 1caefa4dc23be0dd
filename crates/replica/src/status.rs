//! What a replica tells its operator.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use wulan_types::{
    BankId, Epoch, Height, HeightRange, LinkMeasurement, Micros, NodeId, ProtocolKind,
    ReferenceUsage, ReplicaId, RetentionPolicy, RulesVersion, TipMode, View,
};

use crate::PendingJump;

/// How far a replica takes part.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaState {
    /// It waits for its peers' answers to the start-up handshake.
    #[default]
    Starting,
    /// Its disk is intact, and it fetches the blocks that it missed.
    CatchingUp,
    /// Its disk is old, empty or damaged, so it may not vote yet.
    Rejoining,
    Voting,
    /// It follows the ledger without a lane or a vote.
    Observing,
}

/// A replica's view of one member.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub bank: BankId,
    pub name: String,
    pub node_id: NodeId,
    /// The member's own claim.
    pub certified_height: Height,
    /// Time since its last message.
    pub silence_us: Micros,
    /// Its clock minus the median of all clocks. It is unknown while the member is unresponsive.
    pub clock_offset_us: Option<i64>,
    pub link: LinkMeasurement,
    /// The height up to which it has attested to its archive.
    pub archived_height: Height,
    pub lane_position: u64,
    pub is_lane_closed: bool,
    pub is_suspended: bool,
    /// Ordered proofs that it signed conflicting statements.
    pub offence_count: u32,
    /// The latest rules version that it has advertised in its lane.
    pub supported_rules_version: RulesVersion,
    pub references: ReferenceUsage,
    pub instant_references: ReferenceUsage,
}

impl MemberStatus {
    /// Returns how far it trails `height`, unless it is unresponsive and has claimed no height.
    pub fn count_lag_blocks(&self, height: Height) -> Option<u64> {
        (self.certified_height > 0 || self.clock_offset_us.is_some())
            .then(|| height.saturating_sub(self.certified_height))
    }
}

/// What history must exist, and what this replica lacks of it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStatus {
    pub retention: RetentionPolicy,
    /// The first block that members must store.
    pub watermark: Height,
    /// The last block that has outlived the retention.
    pub expired_height: Height,
    /// The last block that a quorum has archived.
    pub archived_height: Height,
    /// The last block of a closed segment.
    pub closed_height: Height,
    pub excluded_heights: Vec<HeightRange>,
    /// The estimate that counts against the quota.
    pub retained_bytes: u64,
    /// The banks that are above their share of the quota.
    pub refused_banks: Vec<BankId>,
    /// The required blocks that are missing or damaged here.
    pub missing_block_count: u64,
    /// The required blocks that lack this member's form of a batch.
    pub missing_share_count: u64,
    /// The lowest runs of both.
    pub incomplete_heights: Vec<HeightRange>,
    /// The lowest runs of the pruned blocks that the own archive has to store, and lacks.
    pub unarchived_heights: Vec<HeightRange>,
    /// From this height on, this replica lacks nothing.
    pub first_complete_height: Height,
}

/// A replica's state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub node_id: NodeId,
    pub bank: Option<BankId>,
    /// The index in `members`. An observer has none.
    pub replica_id: Option<ReplicaId>,
    pub standing: ReplicaState,
    /// Whether requests settle here. `problem` says why not.
    pub is_ready: bool,
    /// Whether it also answers the queries that depend on the latest blocks.
    pub is_current: bool,
    /// Whether blocks are rare for lack of requests.
    pub is_idle: bool,
    pub problem: Option<Problem>,
    /// How many more members may become faulty. It is below zero if the cluster settles nothing.
    pub fault_margin: i64,
    /// The margin ignores damage that is younger than this, the oldest scrub of a healthy member.
    pub scrub_age_s: u64,
    pub member_health: Vec<MemberHealth>,
    /// The latest decided epoch. The next four fields describe it.
    pub epoch: Epoch,
    pub protocol: ProtocolKind,
    pub view: View,
    pub leader: ReplicaId,
    pub tip_mode: TipMode,
    /// The version of the next block.
    pub rules_version: RulesVersion,
    /// An approved version that is not active yet.
    pub pending_rules_version: Option<RulesVersion>,
    #[serde(default)]
    pub barred_banks: Vec<wulan_types::BarredBank>,
    pub executed_height: Height,
    pub certified_height: Height,
    pub snapshot_height: Height,
    pub history: HistoryStatus,
    /// The changes of keys and addresses whose proofs it holds and serves.
    pub confirmed_change_count: u32,
    pub ledger_time: Micros,
    pub pending_jump: Option<PendingJump>,
    /// Views entered since this start.
    pub view_change_count: u64,
    /// Speculative blocks undone since this start.
    pub rollback_count: u64,
    pub pending_request_count: usize,
    pub plaintext: Option<crate::PlaintextReport>,
    pub omitted_regulator: Option<crate::PlaintextReport>,
    pub members: Vec<MemberStatus>,
}

/// How a member looks from this replica. All but the first count as a fault.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberHealth {
    Healthy,
    /// The ledger holds evidence that it signed conflicting statements.
    Equivocated,
    Silent,
    Starting,
    Rejoining,
    CatchingUp,
    DiskFull,
    /// Its clock is far from the median of the responsive members.
    ClockSkewed,
    /// Its short messages arrive, but its batches do not reach a quorum.
    BatchesLost,
    /// Blocks are certified, but none executes a batch of its lane.
    LaneStalled,
    Lagging,
    /// It lacks a block or its share above the watermark.
    MissingHistory,
    /// It and another member, which is otherwise healthy, cannot hear each other.
    LinkBroken,
    /// It has new keys or has rejoined, but some member has yet to reach its first epoch since.
    RepairPending,
}

/// Why requests do not settle at this replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Problem {
    /// A change has replaced the keys of this replica.
    RetiredKey,
    /// No known change names the keys of this replica.
    UnknownKey,
    Starting,
    Rejoining,
    CatchingUp,
    DiskFull,
    LaneClosed,
    /// No block is certified.
    Stalled,
    /// The own batches do not reach a quorum.
    BatchesLost,
    /// Blocks do not execute the own lane.
    LaneStalled,
    /// A jump of most clocks is pending.
    ClockJump,
    /// The own clock is far from ledger time.
    ClockSkewed,
    /// The driver has received SIGTERM or SIGINT.
    Stopping,
    /// This observer hears fewer than f + 1 members.
    Unconnected,
}
