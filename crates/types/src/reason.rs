//! Why the learner chose a configuration. Blocks hold these values, so their wording can change.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{CandidateScore, Micros, ProtocolKind, ReplicaId, RulesVersion};

/// How the log shows that a leader failed.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum LeaderFailure {
    /// A majority complained that it was slow or lost a view.
    SlowForMajority,
    Equivocation,
    /// Only in blocks of rules version 2.
    ViewChange,
}

/// One step in the reasoning of a decision.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    LeaderFailed {
        leader: ReplicaId,
        failure: LeaderFailure,
    },
    LeaderReplaced {
        successor: ReplicaId,
    },
    /// The reports show a slow leader, although no alarm named it.
    LeaderAddsDelay {
        leader: ReplicaId,
        excess_us: Micros,
        successor: ReplicaId,
    },
    FasterLeader {
        leader: ReplicaId,
        gain_us: Micros,
    },
    /// An active lane's rounds were later than its links explain.
    LaneLate {
        lane: ReplicaId,
        delay_us: Micros,
    },
    /// Under `leaderless`, a lane was late or a leader had to take over.
    RoundsStalled {
        suspension_us: Micros,
    },
    /// The load has crossed the limit. Both are in bytes a second.
    ReplicationChanged {
        replication: crate::Replication,
        load: u64,
        full_load_limit: u64,
    },
    ReplicationPinned(crate::Replication),
    ProtocolExcluded(ProtocolKind),
    NoReportQuorum,
    FixedPolicy,
    Rotation,
    /// The forest has no sample of this candidate after the current configuration.
    ForestLacksSample(CandidateScore),
    ForestPredicts(CandidateScore),
    /// `winner` is no worse than `current`. It runs next if `is_confirmed`.
    CandidateWins {
        winner: CandidateScore,
        current: CandidateScore,
        exceeds_margin: bool,
        is_confirmed: bool,
    },
    CurrentWins(CandidateScore),
    /// The running arm may not continue.
    BestRemaining(CandidateScore),
    /// Only decisions of earlier releases have this reason and the next two.
    TrialStarts {
        candidate: CandidateScore,
        current: CandidateScore,
    },
    TrialAwaitsReports,
    TrialMeasured {
        candidate: CandidateScore,
        baseline: CandidateScore,
    },
    RulesActivated(RulesVersion),
    ProtocolPinned(ProtocolKind),
    /// The log shows a later leader. Only complaints make this a `LeaderFailed`.
    ViewLost {
        leader: ReplicaId,
    },
    ShardsWithheld {
        lane: ReplicaId,
        delayed_epoch_count: u64,
    },
}
