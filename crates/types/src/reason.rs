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
    SlowForMajority,
    Equivocation,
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
    ProtocolExcluded(ProtocolKind),
    NoReportQuorum,
    FixedPolicy,
    Rotation,
    ForestLacksSample {
        previous: ProtocolKind,
        next: ProtocolKind,
    },
    ForestPredicts {
        protocol: ProtocolKind,
        latency_us: Micros,
    },
    /// `winner` is no worse than `incumbent`. It runs next if `is_confirmed`.
    CandidateWins {
        winner: CandidateScore,
        incumbent: CandidateScore,
        exceeds_margin: bool,
        is_confirmed: bool,
    },
    IncumbentWins(CandidateScore),
    TrialStarts {
        candidate: CandidateScore,
        incumbent: CandidateScore,
    },
    TrialAwaitsReports,
    TrialMeasured {
        candidate: CandidateScore,
        baseline: CandidateScore,
    },
    RulesActivated(RulesVersion),
}
