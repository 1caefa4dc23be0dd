//! Local measurements, and the reports that replicas sign.

use std::num::NonZeroU64;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Epoch, Micros, ReplicaId, ReplicaSet, Signable, Slot};

/// One replica's measurements since its previous report. Each vector has one element for each
/// member, or none if nothing was measured.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Report {
    pub epoch: Epoch,
    /// `u32::MAX` stands for an unreachable peer.
    pub round_trip_us: Vec<u32>,
    pub loss_ppm: Vec<u32>,
    /// How long after the quorum each member's vote arrived. `u32::MAX` stands for missing votes.
    pub vote_lag_us: Vec<u32>,
    pub lane_fetch_counts: Vec<u16>,
    pub offered_per_s: u32,
    pub cpu_permille: u16,
    pub sync_us: u32,
    /// From sealing an own batch to the certificate of its block.
    pub median_latency_us: u32,
    /// The tail of that, or of the terminals' waits from arrival to receipt if it is longer.
    /// `u32::MAX` stands for refusals due to overload, and zero for no measurement.
    pub tail_latency_us: u32,
    pub latency_sample_count: u32,
    pub backlog_request_count: u32,
    /// The share of slots that committed on a fast path.
    pub fast_commit_permille: u16,
    /// The mean time between proposals.
    pub proposal_gap_us: u32,
    /// The bytes sent, as a share of what the own links can carry.
    pub egress_permille: u16,
    /// How long batches waited for the own links.
    pub egress_queue_us: u32,
    /// Without a leader: how long after those of a quorum each lane's rounds were complete.
    /// `u32::MAX` stands for missing rounds.
    pub round_lag_us: Vec<u32>,
    /// The latest such view, if it is recent.
    pub blocked_view: Option<BlockedView>,
    pub leader_delay: Option<LeaderDelay>,
}

/// A leader whose proposals were persistently later than expected, by up to `excess_us`. That is
/// clipped while faulty lanes can explain the delay.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct LeaderDelay {
    pub leader: ReplicaId,
    pub excess_us: Micros,
}

/// How long certified payload had been waiting when a proposal arrived.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ProposalTiming {
    /// `NO_LEADER` unless a stable leader has chosen the cut in its own view.
    pub leader: ReplicaId,
    pub proposed_at: Micros,
    pub longest_wait_us: Micros,
    /// The part of `longest_wait_us` that no f lanes' owners can have caused.
    pub unexplained_wait_us: Micros,
}

/// The coded batches of an open proposal that the nearest quorum should have acked by now.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct LateShards {
    /// The lanes whose shards are overdue at a correct member, apart from the delayed and the closed ones.
    pub undelayed_lanes: ReplicaSet,
    /// One is in a lane of which a correct leader proposes only certified tips.
    pub has_delayed_lane: bool,
    /// That batch would be certified here by now if it had been certified at the leader.
    pub exceeds_allowance: bool,
    /// One has at most f overdue acks, since a quorum now needs distant members. Its owner may
    /// have withheld the shards, or those members their acks.
    pub has_unattributed_batch: bool,
    /// The time for which their certification is overdue.
    pub excess_us: Micros,
}

/// A view that failed or stalled because the owners of `lanes` withheld shards that its leader had proposed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BlockedView {
    pub epoch: Epoch,
    pub lanes: Vec<ReplicaId>,
}

impl Signable for Report {
    const DOMAIN: &'static str = "report 3";
}

/// The state of the link to one peer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkMeasurement {
    pub is_connected: bool,
    pub round_trip_us: Micros,
    pub loss_ppm: u32,
    /// The negotiated version, or 0 if it is unknown. The peer may restart with another release at any time.
    #[serde(default)]
    pub link_version: crate::LinkVersion,
}

/// How busy a replica's own links are.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkLoad {
    /// The links could carry a burst of 2.5 times their traffic.
    #[default]
    Light,
    /// They could carry 1.6 times their traffic, as a leader's do if it holds every lane.
    Moderate,
    High,
    /// They carry at least 85% of their capacity.
    Full,
    /// They are full, and batches queue. A queue alone may result from a pause of the host.
    Saturated,
}

impl LinkLoad {
    pub fn new(egress_permille: u64, egress_queue_us: Micros) -> Self {
        match (egress_permille, egress_queue_us) {
            (..=400, _) => Self::Light,
            (401..=625, _) => Self::Moderate,
            (626..850, _) => Self::High,
            (850.., ..15_000) => Self::Full,
            (850.., 15_000..) => Self::Saturated,
        }
    }
}

/// The load of the threads through which every message passes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThreadLoad {
    /// The highest utilisation among the core thread and the links' threads.
    pub busiest_permille: u16,
    /// The mean wait of a runnable thread for a core.
    pub run_queue_delay_us: Micros,
    /// The CPU time of the whole process, in thousandths of a core.
    pub process_millicores: u32,
}

/// What the driver measures for the cores, about every 50 ms.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Environment {
    /// One element for each member. The replica's own is connected, with a round trip of zero.
    pub links: Vec<LinkMeasurement>,
    /// Utilisation of the machine's cores.
    pub cpu_permille: u16,
    #[serde(default)]
    pub thread_load: Option<ThreadLoad>,
    /// The bytes sent to peers, as a share of what the own links can carry.
    pub egress_permille: u16,
    /// The part of that which is votes, acks and packet headers.
    #[serde(default)]
    pub control_permille: u16,
    /// How long a batch waits for the own links.
    pub egress_queue_us: Micros,
    /// The rate at which the own links send a burst, or `None` if nothing limits it.
    #[serde(default)]
    pub egress_bytes_per_s: Option<NonZeroU64>,
    /// Recent duration of a log sync.
    pub sync_us: Micros,
    /// Unix time minus the driver's monotonic time.
    pub clock_offset_us: i64,
    pub is_disk_full: bool,
    /// The time since the scrub began its latest complete pass over the stored history.
    #[serde(default)]
    pub scrub_age_s: u64,
    /// The heights of which the own archive has a verified copy. Empty while it is down or absent.
    #[serde(default)]
    pub archived_heights: Vec<std::ops::RangeInclusive<crate::Height>>,
    /// Whether an archive is installed, and does not answer or cannot reach its location.
    #[serde(default)]
    pub is_archive_down: bool,
    /// Whether the own archive is known to have a coded batch, of which it stores one shard.
    #[serde(default)]
    pub has_coded_archive: bool,
    /// Whether the process has started on a full disk, and may store nothing until it has pruned.
    #[serde(default)]
    pub awaits_space: bool,
}

impl Environment {
    /// Converts the driver's monotonic time to Unix time.
    pub fn get_unix_time(&self, now: Micros) -> Micros {
        now.saturating_add_signed(self.clock_offset_us)
    }

    pub fn get_link_load(&self) -> LinkLoad {
        LinkLoad::new(self.egress_permille.into(), self.egress_queue_us)
    }

    /// Returns the round trip to `peer`, or zero before its first measurement.
    pub fn get_round_trip(&self, peer: ReplicaId) -> Micros {
        self.links.get(usize::from(peer)).map_or(0, |link| link.round_trip_us)
    }

    /// Returns the round trip within which a quorum answers. Faulty peers cannot raise it above
    /// that of the farthest correct one while all correct peers are connected.
    pub fn get_quorum_round_trip(&self) -> Micros {
        self.select_quorum_round_trip(self.links.iter().map(|link| link.round_trip_us))
    }

    /// Returns the same for other `estimates` of the round trips, one for each link.
    pub fn select_quorum_round_trip(&self, estimates: impl Iterator<Item = Micros>) -> Micros {
        let connected = estimates.zip(&self.links).filter(|(_, link)| link.is_connected);
        let mut round_trips = Vec::with_capacity(self.links.len());
        round_trips.extend(connected.map(|(estimate, _)| estimate));
        let count = crate::get_quorum(self.links.len()).min(round_trips.len());
        count.checked_sub(1).map_or(0, |index| *round_trips.select_nth_unstable(index).1)
    }
}

/// An event that a core reports to the monitor.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Observation {
    /// A terminal submitted a new request here.
    Offered,
    /// The block that holds an own batch was certified `latency_us` after the batch was sealed.
    BatchLatency {
        epoch: Epoch,
        latency_us: Micros,
        request_count: u32,
    },
    /// The own bank's slow receipts of one block left `latency_us` after their requests arrived here.
    RequestLatency {
        latency_us: Micros,
        /// Whether this replica is refusing that bank's requests because of overload.
        is_refusing: bool,
    },
    /// A proposal arrived for the lowest slot without one.
    ProposalTiming(ProposalTiming),
    /// A batch of this lane had to be fetched.
    LaneFetch {
        lane: ReplicaId,
    },
    /// A proposal arrived, or was made here.
    Proposal {
        epoch: Epoch,
        slot: Slot,
        leader: ReplicaId,
    },
    /// A rotating leader's proposal arrived `delay_us` after this replica had both the certificate
    /// that lets it propose and payload to order. Or its batches took `delay_us` longer than a fetch.
    RotationDelay {
        leader: ReplicaId,
        delay_us: Micros,
    },
    /// A first-round vote arrived `lag_us` after the quorum was complete; zero if before.
    VoteLag {
        voter: ReplicaId,
        lag_us: Micros,
    },
    Commit {
        epoch: Epoch,
        slot: Slot,
        is_fast: bool,
    },
    /// This replica left the view of `replaced_leader`. If it saw no failure itself, and only
    /// followed the others, or if a certificate came too late for the leader, `is_leader_at_fault` is false.
    ViewChange {
        epoch: Epoch,
        replaced_leader: ReplicaId,
        is_leader_at_fault: bool,
    },
    /// A lane's header and batches for a round were here `lag_us` after those of a quorum; zero if
    /// before. Lanes outside `active_lanes` are measured too.
    RoundLag {
        lane: ReplicaId,
        lag_us: Micros,
    },
    /// This replica left a leaderless view for one with a leader. No leader has failed.
    Fallback {
        epoch: Epoch,
    },
    /// A led view failed because this lane's owner withheld shards.
    WithheldTip {
        epoch: Epoch,
        lane: ReplicaId,
    },
    /// A proposal has waited for `shards` during the last `duration_us`.
    ShardWait {
        epoch: Epoch,
        /// `NO_LEADER` unless a leader has chosen the cut in its own view.
        leader: ReplicaId,
        shards: LateShards,
        duration_us: Micros,
    },
    /// This active lane was omitted repeatedly, or has caused a fall-back.
    LaneFailure {
        epoch: Epoch,
        lane: ReplicaId,
    },
}
