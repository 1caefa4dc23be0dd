//! The complete input of one simulated run.

use wulan_consensus::Message;
use wulan_replica::{PeerMessage, ReplicaConfig};
use wulan_types::{MILLISECOND, Micros, Parameters, Policy, ReplicaId, SECOND, VoteKind};

use crate::scenario::{Fault, Scenario};

/// The end of a disruption that outlasts the healing.
pub const NEVER: Micros = Micros::MAX;

/// Everything that determines a run. Times are since the start of the first phase.
#[derive(Debug, Clone)]
pub struct Plan {
    /// Drives every random choice of the network, the disks and the liars.
    pub seed: u64,
    /// The workload and the links. Its faults count only through `disruptions`.
    pub scenario: Scenario,
    pub parameters: Parameters,
    pub config: ReplicaConfig,
    pub noise: Noise,
    pub disruptions: Vec<Disruption>,
    /// Replicas that run twice under one identity.
    pub twins: Vec<ReplicaId>,
    /// Whether the first phase starts before the replicas are ready.
    pub skips_startup: bool,
}

/// The random imperfections of the machines. The last three end with the last phase.
#[derive(Debug, Clone)]
pub struct Noise {
    /// The resolution of time. A replica takes at most one turn in each tick.
    pub tick_us: Micros,
    /// Each duration is uniform between half and one and a half times its mean.
    pub mean_sync_us: Micros,
    pub mean_verification_us: Micros,
    pub mean_job_us: Micros,
    /// The probability that a message vanishes without a reconnection.
    pub drop_fraction: f64,
    pub duplicate_fraction: f64,
    /// The probability that a message takes up to half a second longer.
    pub straggler_fraction: f64,
}

impl Default for Noise {
    fn default() -> Self {
        Self {
            tick_us: 250,
            mean_sync_us: 400,
            mean_verification_us: 150,
            mean_job_us: 2 * MILLISECOND,
            drop_fraction: 0.0,
            duplicate_fraction: 0.0,
            straggler_fraction: 0.0,
        }
    }
}

/// Something that goes wrong for an interval.
#[derive(Debug, Clone)]
pub struct Disruption {
    pub start: Micros,
    pub end: Micros,
    pub kind: DisruptionKind,
}

/// What goes wrong.
#[derive(Debug, Clone)]
pub enum DisruptionKind {
    /// A fault of the scenario schema. A rollback restores the disk of `copy_age` before the start.
    Fault {
        fault: Fault,
        copy_age: Micros,
    },
    /// Drops `traffic` from `sources` to `targets`, in that direction only.
    Partition {
        sources: Vec<ReplicaId>,
        targets: Vec<ReplicaId>,
        traffic: Traffic,
    },
    /// Stops the replicas and drops all their unsynced writes.
    PowerLoss {
        replicas: Vec<ReplicaId>,
    },
    /// Crashes the replica within the turn of its `write_count`-th next write.
    CrashAtWrite {
        replica: ReplicaId,
        write_count: usize,
    },
    ClockSkew {
        replica: ReplicaId,
        offset_us: i64,
    },
    SlowDisk {
        replica: ReplicaId,
        extra_us: Micros,
    },
    FullDisk {
        replica: ReplicaId,
    },
    /// Crashes the replica and destroys some of its synced records, which it notices.
    LogDamage {
        replica: ReplicaId,
    },
    /// `audience` talks to the second copy of every twin, and all others to the first.
    TwinAudience {
        audience: Vec<ReplicaId>,
    },
}

/// A class of messages.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Traffic {
    All,
    Consensus,
    Proposals,
    /// Votes and certificates of one kind.
    Votes(VoteKind),
    /// The reports of a view change.
    ViewReports,
    Batches,
    Acks,
    HeaderSignatures,
}

impl Traffic {
    /// Returns whether `message` is of this class.
    pub fn contains_message(self, message: &PeerMessage) -> bool {
        match (self, message) {
            (Self::All, _)
            | (Self::Consensus, PeerMessage::Consensus { .. })
            | (Self::Batches, PeerMessage::Batch(_))
            | (Self::Acks, PeerMessage::Mempool(_))
            | (Self::HeaderSignatures, PeerMessage::HeaderSignature(_)) => true,
            (_, PeerMessage::Consensus { message, .. }) => match message {
                Message::Proposal(_) | Message::Block(_) => self == Self::Proposals,
                Message::Vote(vote) => self == Self::Votes(vote.value.kind),
                Message::Certificate(certificate) => self == Self::Votes(certificate.kind),
                Message::ViewChange(_) => self == Self::ViewReports,
                Message::Decided { .. } => self == Self::Votes(VoteKind::Commit),
                _ => false,
            },
            _ => false,
        }
    }
}

impl From<Fault> for DisruptionKind {
    fn from(fault: Fault) -> Self {
        Self::Fault { fault, copy_age: 30 * SECOND }
    }
}

impl Plan {
    /// Plans a run of a valid `scenario` on machines without further imperfections.
    /// Seed 0 has the scenario's own workload.
    pub fn from_scenario(mut scenario: Scenario, policy: Policy, seed: u64) -> Self {
        scenario.seed = scenario.seed.wrapping_add(seed);
        let disruptions = scenario.list_faults().into_iter().map(|scheduled| Disruption {
            start: scheduled.start,
            end: scheduled.end,
            kind: scheduled.fault.into(),
        });
        Self {
            seed: scenario.seed,
            parameters: Parameters { policy, ..Parameters::default() },
            config: ReplicaConfig::default(),
            noise: Noise::default(),
            disruptions: disruptions.collect(),
            twins: Vec::new(),
            skips_startup: false,
            scenario,
        }
    }
}
