//! The faults of a scenario.

use std::fmt;

use serde::{Deserialize, Serialize};
use wulan_types::{MILLISECOND, Micros, ReplicaId};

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
    /// Required for the `slow_` kinds other than `slow_host`, and for `stalled_disk`. With it,
    /// `withhold_data` and `withhold_acks` send this late what they would withhold.
    pub delay_ms: Option<f64>,
    /// Present exactly for `lie_metrics`.
    pub strategy: Option<FalsificationStrategy>,
    /// Present exactly for `slow_host`.
    pub cpu_percent: Option<f64>,
    /// Valid only for `withhold_data`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub victims: Option<VictimChoice>,
    /// Present exactly for `withhold_acks`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub audience: Option<AckAudience>,
}

/// Which f correct replicas a member with `withhold_data` keeps its batches from.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VictimChoice {
    /// They differ between the colluders.
    #[default]
    Own,
    Shared,
    Rotating,
}

/// Which correct replicas get the acks and announcements of a member with `withhold_acks`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AckAudience {
    Leader,
    /// The first f.
    Minority,
    Nobody,
}

/// The CPU time of a slow host: it runs at the start of each period, and is stopped for the rest.
#[derive(Debug, Clone, Copy)]
pub struct CpuShare {
    running_us: Micros,
}

impl CpuShare {
    const PERIOD: Micros = 50 * MILLISECOND;

    /// Returns the smallest share among `faults`, or `None` if none is a `slow_host`.
    pub fn from_faults<'a>(faults: impl Iterator<Item = &'a Fault>) -> Option<Self> {
        let percent = faults.filter_map(|fault| fault.cpu_percent).reduce(f64::min)?;
        Some(Self { running_us: (Self::PERIOD as f64 * percent / 100.0) as Micros })
    }

    /// Returns whether the host runs at `time`, and when that slice ends.
    pub fn get_slice(self, time: Micros) -> (bool, Micros) {
        let offset = time % Self::PERIOD;
        let is_running = offset < self.running_us;
        (is_running, time - offset + if is_running { self.running_us } else { Self::PERIOD })
    }

    /// Returns the part of the time in which the host is stopped.
    pub fn get_withheld_permille(self) -> u64 {
        1_000 - self.running_us * 1_000 / Self::PERIOD
    }
}

impl Fault {
    /// Creates a fault without options, which lasts its whole phase.
    pub fn new(kind: FaultKind, replicas: FaultTargets) -> Self {
        Self {
            kind,
            replicas,
            at_s: 0.0,
            for_s: None,
            delay_ms: None,
            strategy: None,
            cpu_percent: None,
            victims: None,
            audience: None,
        }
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
    SlowHost,
    SlowDisk,
    StalledDisk,
    WithholdFullForms,
    SlowRounds,
    SkipAdmission,
    ReplaceKeys,
    ProposeUncertified,
    WithholdAcks,
    WithholdSignatures,
}

impl FaultKind {
    /// Returns whether the fault has a `delay_ms`.
    pub fn has_delay(self) -> bool {
        matches!(
            self,
            Self::SlowLeader
                | Self::SlowVotes
                | Self::SlowLanes
                | Self::SlowFastPath
                | Self::SlowRounds
                | Self::SlowDisk
                | Self::StalledDisk
        )
    }

    /// Returns whether the fault may have a `delay_ms`.
    pub fn permits_delay(self) -> bool {
        self.has_delay() || matches!(self, Self::WithholdData | Self::WithholdAcks)
    }

    /// Returns whether the replica's process is down during the fault.
    pub fn stops_process(self) -> bool {
        matches!(self, Self::Crash | Self::Wipe | Self::Rollback)
    }

    /// Returns whether the replica departs from the protocol, so that it needs the lying wrapper.
    pub fn is_byzantine(self) -> bool {
        !self.stops_process()
            && !matches!(
                self,
                Self::Pause
                    | Self::Isolate
                    | Self::SlowHost
                    | Self::SlowDisk
                    | Self::StalledDisk
                    | Self::ReplaceKeys
            )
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
pub enum FalsificationStrategy {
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
