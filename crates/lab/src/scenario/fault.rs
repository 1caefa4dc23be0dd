//! The faults of a scenario.

use std::fmt;

use serde::{Deserialize, Serialize};
use wulan_types::{Micros, ReplicaId};

/// One `[[phase.fault]]` table.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    pub replicas: FaultTargets,
    #[serde(default)]
    pub at_s: f64,
    /// By default the fault ends with its phase.
    pub for_s: Option<f64>,
    /// Present exactly for the `slow_` kinds.
    pub delay_ms: Option<f64>,
    /// Present exactly for `lie_metrics`.
    pub strategy: Option<LieStrategy>,
}

impl Fault {
    /// Creates a fault without options, which lasts its whole phase.
    pub fn new(kind: FaultKind, replicas: FaultTargets) -> Self {
        Self { kind, replicas, at_s: 0.0, for_s: None, delay_ms: None, strategy: None }
    }
}

/// What a faulty replica does. `docs/lab.md` describes each kind.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Crash,
    Wipe,
    Rollback,
    Pause,
    Isolate,
    SlowLeader,
    SlowVotes,
    Mute,
    Equivocate,
    WithholdData,
    Censor,
    LieMetrics,
    WrongReplies,
    Flood,
    SlowLanes,
    SlowFastPath,
    Corrupt,
    FloodValid,
}

impl FaultKind {
    /// Returns whether the fault has a `delay_ms`.
    pub fn has_delay(self) -> bool {
        matches!(self, Self::SlowLeader | Self::SlowVotes | Self::SlowLanes | Self::SlowFastPath)
    }

    /// Returns whether the replica's process is down during the fault.
    pub fn stops_process(self) -> bool {
        matches!(self, Self::Crash | Self::Wipe | Self::Rollback)
    }

    /// Returns whether the replica departs from the protocol, so that it needs the lying wrapper.
    pub fn is_byzantine(self) -> bool {
        !self.stops_process() && !matches!(self, Self::Pause | Self::Isolate)
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// What colluding reporters try to achieve.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LieStrategy {
    ForceWorst,
    Thrash,
    Freeze,
    Extreme,
}

/// The replicas that a fault hits.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "TargetsSyntax", into = "TargetsSyntax")]
pub enum FaultTargets {
    /// Whoever leads when the fault starts.
    Leader,
    List(Vec<ReplicaId>),
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "replicas must be a list of replica indexes or \"leader\"")]
enum TargetsSyntax {
    Keyword(Keyword),
    List(Vec<ReplicaId>),
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Keyword {
    Leader,
}

impl From<TargetsSyntax> for FaultTargets {
    fn from(syntax: TargetsSyntax) -> Self {
        match syntax {
            TargetsSyntax::Keyword(Keyword::Leader) => Self::Leader,
            TargetsSyntax::List(ids) => Self::List(ids),
        }
    }
}

impl From<FaultTargets> for TargetsSyntax {
    fn from(targets: FaultTargets) -> Self {
        match targets {
            FaultTargets::Leader => Self::Keyword(Keyword::Leader),
            FaultTargets::List(ids) => Self::List(ids),
        }
    }
}

impl FaultTargets {
    /// Returns whether the fault can hit `replica_id`.
    pub fn may_include(&self, replica_id: ReplicaId) -> bool {
        match self {
            Self::Leader => true,
            Self::List(ids) => ids.contains(&replica_id),
        }
    }
}

/// A fault with its interval on the scenario's timeline.
#[derive(Debug, Clone, PartialEq)]
pub struct ScheduledFault {
    pub start: Micros,
    pub end: Micros,
    pub fault: Fault,
}
