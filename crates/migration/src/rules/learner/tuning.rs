//! The intervals, timeouts and epoch lengths that every policy shares.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    Epoch, EpochConfiguration, MILLISECOND, Micros, ProtocolKind, ReplicaId, SECOND, get_quorum,
};

use crate::rules::learner::arm::Arm;
use crate::rules::learner::conditions::Conditions;
use crate::rules::learner::model::Model;
use crate::rules::learner::statistics::compute_median;

/// Epoch 0 assumes this round trip, so that its timeouts hold on any usual network.
const INITIAL_ROUND_TRIP_US: Micros = 200 * MILLISECOND;
/// What each member adds to the shortest interval, since a block costs packets to all of them.
/// Less makes requests slower. See `journal/waits.md`.
const MEMBER_INTERVAL_US: Micros = 300;
const MAX_INTERVAL_US: Micros = 90 * MILLISECOND;
/// The interval of a saturated cluster, as a multiple of the shortest.
const MAX_STRETCH: u64 = 9;
/// Above this load the interval grows with its square, up to `MAX_LOAD_STRETCH`.
const UNSTRETCHED_REQUESTS_PER_S: u64 = 100_000;
const MAX_LOAD_STRETCH: u64 = 5;
/// Covers a commit after a jump to a 200 ms round trip, so that the pipeline does not drain.
const MIN_OVERLAP_US: Micros = 600 * MILLISECOND;
const MIN_VIEW_TIMEOUT_US: Micros = 200 * MILLISECOND;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tuning {
    replica_count: u64,
    min_epoch_duration_us: Micros,
    /// The lower bound sets the interval and the epoch length, so that Byzantine replicas cannot stretch them.
    round_trip_us: Micros,
    least_round_trip_us: Micros,
    /// The factor by which CPU pressure lengthens the interval.
    stretch_permille: u64,
    /// Falls slowly, since a stall or a collapse lowers the executed load but not the offered one.
    peak_requests_per_s: u64,
    sync_us: Micros,
    reported_latency_us: Micros,
    /// How long after a quorum of votes the last vote arrives.
    last_vote_lag_us: Micros,
    delayed_lanes: Vec<ReplicaId>,
    has_measurements: bool,
}

/// Returns 1 / (1 − utilisation⁴), roughly by how much queueing slows work on four cores.
/// So the fixed costs of blocks and batches shrink with the CPU time that is left.
fn compute_stretch_permille(cpu_permille: u64) -> u64 {
    let free_ppm = 1_000_000 - cpu_permille.min(1_000).pow(4) / 1_000_000;
    (1_000_000_000 / free_ppm.max(1)).min(1_000 * MAX_STRETCH)
}

/// Threads batch more as the load rises, so the median utilisation stays near 70% while the slowest
/// members' core threads fall behind. The load shows that sooner. See `journal/capacity.md`.
fn compute_load_stretch_permille(requests_per_s: u64) -> u64 {
    let load_permille = requests_per_s * 1_000 / UNSTRETCHED_REQUESTS_PER_S;
    (load_permille.pow(2) / 1_000).min(1_000 * MAX_LOAD_STRETCH)
}

impl Tuning {
    pub fn new(replica_count: usize, min_epoch_duration_us: Micros) -> Self {
        Self {
            replica_count: replica_count as u64,
            min_epoch_duration_us,
            round_trip_us: INITIAL_ROUND_TRIP_US,
            least_round_trip_us: INITIAL_ROUND_TRIP_US,
            stretch_permille: 1_000,
            peak_requests_per_s: 0,
            sync_us: 0,
            reported_latency_us: 0,
            last_vote_lag_us: 0,
            delayed_lanes: Vec::new(),
            has_measurements: false,
        }
    }

    pub fn update_from_conditions(&mut self, conditions: &Conditions) {
        self.peak_requests_per_s = (self.peak_requests_per_s * 7 / 8)
            .max(conditions.requests_per_s.into())
            .min(3 * UNSTRETCHED_REQUESTS_PER_S);
        let target = compute_stretch_permille(conditions.cpu_permille.into())
            .max(compute_load_stretch_permille(self.peak_requests_per_s));
        // A longer interval lowers the utilisation, so a full step would oscillate. A backlog
        // builds up while the interval is too short, so it rises faster than it falls.
        let weight = if target > self.stretch_permille { 2 } else { 1 };
        self.stretch_permille = ((3 - weight) * self.stretch_permille + weight * target) / 3;
        self.round_trip_us = conditions.round_trip_us.into();
        self.least_round_trip_us = conditions.least_round_trip_us.into();
        self.sync_us = conditions.sync_us.into();
        self.reported_latency_us = conditions.latency_us.into();
        self.delayed_lanes.clone_from(&conditions.fetched_lanes);
        self.has_measurements = true;
    }

    /// Predicts the wait for the last vote at the typical member, under `leader_order`.
    pub fn update_vote_lag(&mut self, model: &Model, leader_order: &[ReplicaId]) {
        let round =
            model.predict_first_round(Arm::from_protocol(ProtocolKind::Zyzzyva), leader_order);
        let receivers = leader_order.iter().take(get_quorum(leader_order.len()));
        let lag = compute_median(receivers.map(|&receiver| {
            let delays = model.delays.get_row(receiver.into());
            let arrivals = round.voted_at.iter().zip(delays).map(|(sent, delay)| sent + delay);
            arrivals.max().unwrap_or(0) - round.prepared_at[usize::from(receiver)]
        }));
        self.last_vote_lag_us = lag.into();
    }

    /// Returns the block and batch interval. It adds latency, but each block costs CPU in
    /// proportion to the member count, so it is a small share of the round trip.
    pub fn get_interval(&self) -> Micros {
        let floor = MEMBER_INTERVAL_US * self.replica_count;
        let stretched = (floor * self.stretch_permille / 1_000).min(MAX_INTERVAL_US);
        (floor + (self.least_round_trip_us / 20).min(10 * MILLISECOND)).max(stretched)
    }

    /// Returns the wait that covers the last vote, up to the cost of the second round.
    pub fn get_fast_path_wait(&self) -> Micros {
        (self.last_vote_lag_us * 5 / 4 + MILLISECOND).min(self.get_fast_path_limit())
    }

    fn get_fast_path_limit(&self) -> Micros {
        self.round_trip_us / 2 + self.sync_us + self.get_interval()
    }

    pub fn create_configuration(
        &self,
        epoch: Epoch,
        arm: Arm,
        leader_order: Vec<ReplicaId>,
        trusted_count: u16,
    ) -> EpochConfiguration {
        let interval = self.get_interval();
        let [least_latency, latency] = [self.least_round_trip_us, self.round_trip_us]
            .map(|round_trip| 3 * round_trip + 6 * self.sync_us + 2 * interval);
        // Queues can add much to that. The bound keeps a slow leader from buying a long timeout.
        let latency = self.reported_latency_us.clamp(least_latency, 2 * latency);
        // A report needs one latency to be ordered, and should have sampled another.
        let stretched_duration = if self.has_measurements { 2 * latency } else { 0 };
        let max_duration_us =
            stretched_duration.clamp(self.min_epoch_duration_us, 4 * self.min_epoch_duration_us);
        let overlap = (3 * latency).max(MIN_OVERLAP_US).div_ceil(interval);
        let is_fast_path_in_reach = self.last_vote_lag_us < self.get_fast_path_limit();
        let waits_for_fast_path =
            arm.waits_for_fast_path || (arm.needs_all_votes() && is_fast_path_in_reach);
        EpochConfiguration {
            epoch,
            rules_version: 3,
            legacy_tip: None,
            protocol: arm.protocol,
            leader_order,
            trusted_count,
            // Ledger time normally ends the epoch. The count ends it if ledger time stalls.
            block_count: 2 * max_duration_us.div_ceil(interval) + overlap,
            overlap,
            max_duration_us,
            block_interval_us: interval,
            batch_interval_us: interval,
            tip_mode: arm.tip_mode,
            replication: arm.replication,
            full_load_limit: None,
            partial_load_threshold: None,
            has_early_receipts: false,
            active_lanes: (0..self.replica_count as ReplicaId).collect(),
            round_leads_us: Vec::new(),
            fast_path_wait_us: if waits_for_fast_path { self.get_fast_path_wait() } else { 0 },
            view_timeout_us: (2 * latency).clamp(MIN_VIEW_TIMEOUT_US, 10 * SECOND),
            delayed_lanes: self.delayed_lanes.clone(),
        }
    }
}
