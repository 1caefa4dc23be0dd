//! The intervals, timeouts and epoch lengths that every policy shares.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    BASE_RULES_VERSION, Epoch, EpochConfiguration, MILLISECOND, Micros, ProtocolKind, ReplicaId,
    SECOND, get_quorum,
};

use crate::arm::Arm;
use crate::conditions::Conditions;
use crate::replay::Replay;
use crate::statistics::compute_median;
use crate::uplink::Uplink;

/// Epoch 0 assumes this round trip, so that its timeouts hold on any usual network.
const INITIAL_ROUND_TRIP_US: Micros = 200 * MILLISECOND;
/// What each member adds to the shortest interval, since a block costs packets to all of them.
/// Less makes requests slower. See `journal/waits.md`.
const MEMBER_INTERVAL_US: Micros = 300;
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
    sync_us: Micros,
    reported_latency_us: Micros,
    /// How long after a quorum of votes the last vote arrives.
    last_vote_lag_us: Micros,
    delayed_lanes: Vec<ReplicaId>,
    has_measurements: bool,
    pub uplink: Uplink,
}

impl Tuning {
    pub fn new(replica_count: usize, min_epoch_duration_us: Micros) -> Self {
        Self {
            replica_count: replica_count as u64,
            min_epoch_duration_us,
            round_trip_us: INITIAL_ROUND_TRIP_US,
            least_round_trip_us: INITIAL_ROUND_TRIP_US,
            sync_us: 0,
            reported_latency_us: 0,
            last_vote_lag_us: 0,
            delayed_lanes: Vec::new(),
            has_measurements: false,
            uplink: Uplink::new(replica_count),
        }
    }

    pub fn set_replica_count(&mut self, replica_count: usize) {
        self.replica_count = replica_count as u64;
        self.delayed_lanes.clear();
    }

    pub fn update_from_conditions(&mut self, conditions: &Conditions) {
        self.round_trip_us = conditions.round_trip_us.into();
        self.least_round_trip_us = conditions.least_round_trip_us.into();
        self.sync_us = conditions.sync_us.into();
        self.reported_latency_us = conditions.latency_us.into();
        self.delayed_lanes.clone_from(&conditions.fetched_lanes);
        self.has_measurements = true;
    }

    /// Predicts the wait for the last vote at the typical member, under `leader_order`.
    pub fn update_vote_lag(&mut self, replay: &Replay, leader_order: &[ReplicaId]) {
        let round =
            replay.predict_first_round(Arm::from_protocol(ProtocolKind::Zyzzyva), leader_order);
        let receivers = leader_order.iter().take(get_quorum(leader_order.len()));
        let lag = compute_median(receivers.map(|&receiver| {
            let delays = replay.delays.get_row(receiver.into());
            let arrivals = round.voted_at.iter().zip(delays).map(|(sent, delay)| sent + delay);
            arrivals.max().unwrap_or(0) - round.prepared_at[usize::from(receiver)]
        }));
        self.last_vote_lag_us = lag.into();
    }

    /// Returns the least block and batch interval. It adds latency, but each block costs CPU in
    /// proportion to the member count, so it is a small share of the round trip.
    pub fn get_min_interval(&self) -> Micros {
        let floor = MEMBER_INTERVAL_US * self.replica_count;
        floor + (self.least_round_trip_us / 20).min(10 * MILLISECOND)
    }

    pub fn choose_interval(&self, arm: Arm, has_early_receipts: bool) -> Micros {
        self.uplink.fit_interval(arm, has_early_receipts, self.get_min_interval())
    }

    /// Returns the wait that covers the last vote, up to the cost of the second round.
    pub fn get_fast_path_wait(&self) -> Micros {
        (self.last_vote_lag_us * 5 / 4 + MILLISECOND).min(self.get_fast_path_limit())
    }

    fn get_fast_path_limit(&self) -> Micros {
        self.round_trip_us / 2 + self.sync_us + self.get_min_interval()
    }

    pub fn create_configuration(
        &self,
        epoch: Epoch,
        (arm, has_early_receipts): (Arm, bool),
        leader_order: Vec<ReplicaId>,
        trusted_count: u16,
    ) -> EpochConfiguration {
        let interval = self.choose_interval(arm, has_early_receipts);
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
            rules_version: BASE_RULES_VERSION,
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
            has_early_receipts,
            active_lanes: (0..self.replica_count as ReplicaId).collect(),
            round_leads_us: Vec::new(),
            fast_path_wait_us: if waits_for_fast_path { self.get_fast_path_wait() } else { 0 },
            view_timeout_us: (2 * latency).clamp(MIN_VIEW_TIMEOUT_US, 10 * SECOND),
            delayed_lanes: self.delayed_lanes.clone(),
        }
    }
}
