//! Detects a leader that is slow, but fast enough to avoid a view change.
//!
//! When this replica has a quorum of acks for a batch, a correct leader has them half a round
//! trip later at most. So its proposal arrives within one round trip and one block interval.

use std::collections::VecDeque;

use wulan_types::{
    Environment, Epoch, EpochConfiguration, MILLISECOND, Micros, NO_LEADER, ReplicaId, SECOND,
    get_fault_bound,
};

use super::EpochProgress;
use crate::arm::Arm;
use crate::statistics::select_percentile;

const MIN_WINDOW_US: Micros = 115 * MILLISECOND;
const MAX_LANE_SAMPLES: usize = 256;
/// Scheduling and processing on an idle machine.
const BASE_SLACK_US: Micros = 15 * MILLISECOND;
/// What a lane's owner can add by withholding a batch from the leader, besides round trips and syncs.
const FETCH_SLACK_US: Micros = 50 * MILLISECOND;
/// A single late lane needs this many windows in a row.
const LATE_LANE_WINDOWS: u8 = 4;
/// f + 1 late lanes need two windows of this many, and a rotating leader two proposals. Faulty
/// members can hold a correct leader back once, and so can its host.
const LATE_HISTORY_LENGTH: u32 = 4;
/// One stall proves nothing, but this many in twice as many epochs set the tail latency.
const REPEATED_STALL_COUNT: usize = 3;
/// A lost view that the log shows ends the leader's term within this many epochs.
const REPLACEMENT_EPOCH_COUNT: Epoch = 3;
/// How long a complaint counts towards the back-off.
const COMPLAINT_MEMORY_US: Micros = 30 * SECOND;
/// The same with rotating leaders, where one disturbance causes complaints about many.
const ROTATING_COMPLAINT_MEMORY_US: Micros = 2 * SECOND;

/// One bit for each of the latest samples, set if it was late.
#[derive(Clone, Copy, Default)]
struct LateHistory(u8);

impl LateHistory {
    /// Records a sample, and returns whether it is late and not the only late one.
    fn record_sample(&mut self, is_late: bool) -> bool {
        self.0 = (self.0 << 1 | u8::from(is_late)) & ((1 << LATE_HISTORY_LENGTH) - 1);
        is_late && self.0 > 1
    }
}

#[derive(Clone, Default)]
struct StallTimes(VecDeque<Micros>);

impl StallTimes {
    /// Records a window that ends `now`, and returns whether it completes a series of stalls.
    fn record_window(&mut self, now: Micros, is_stalled: bool, epoch_duration: Micros) -> bool {
        self.0.retain(|&time| time + 2 * REPEATED_STALL_COUNT as Micros * epoch_duration > now);
        self.0.extend(is_stalled.then_some(now));
        self.0.len() >= REPEATED_STALL_COUNT
    }
}

pub(super) struct LeaderWatch {
    /// The leader whose delays the window holds.
    watched_leader: Option<ReplicaId>,
    watched_since: Micros,
    window_started_at: Micros,
    /// The round trip when the window started.
    initial_round_trip_us: Micros,
    lane_delays: Vec<Vec<Micros>>,
    late_window_counts: Vec<u8>,
    /// By leader. It outlasts a term, so that short terms hide nothing.
    late_histories: Vec<LateHistory>,
    /// The ends of the recent windows in which the watched leader stalled more than f lanes.
    stall_times: StallTimes,
    /// The same for each lane alone, whose owner can explain a shorter stall.
    lane_stall_times: Vec<StallTimes>,
    /// The leader of the latest proposal.
    latest_proposer: Option<ReplicaId>,
    /// Whether the window has its first proposal, so that its predecessor's slots may delay it.
    is_taking_over: bool,
    /// For rotating leaders: the longest delay of each one's proposals.
    rotation_delays: Vec<Micros>,
    /// Leaders that have lost a view since the previous poll.
    replaced_leaders: Vec<ReplicaId>,
    /// The configured leader, and the epoch in which it first lost a view of its term.
    first_loss: Option<(ReplicaId, Epoch)>,
    /// The moving average of the latency of own batches.
    latency_us: Micros,
    complaints: VecDeque<(Micros, Epoch, ReplicaId)>,
}

impl LeaderWatch {
    pub fn new(replica_count: usize) -> Self {
        Self {
            watched_leader: None,
            watched_since: 0,
            window_started_at: 0,
            initial_round_trip_us: 0,
            lane_delays: vec![Vec::new(); replica_count],
            late_window_counts: vec![0; replica_count],
            late_histories: vec![LateHistory::default(); replica_count],
            stall_times: StallTimes::default(),
            lane_stall_times: vec![StallTimes::default(); replica_count],
            latest_proposer: None,
            is_taking_over: false,
            rotation_delays: vec![0; replica_count],
            replaced_leaders: Vec::new(),
            first_loss: None,
            latency_us: 0,
            complaints: VecDeque::new(),
        }
    }

    pub fn record_proposal(&mut self, leader: ReplicaId) {
        self.is_taking_over |=
            self.latest_proposer.replace(leader).is_some_and(|previous| previous != leader);
    }

    pub fn record_rotation_delay(&mut self, leader: ReplicaId, delay_us: Micros) {
        if let Some(longest_delay) = self.rotation_delays.get_mut(usize::from(leader)) {
            *longest_delay = delay_us.max(*longest_delay);
        }
    }

    pub fn record_lost_view(&mut self, leader: ReplicaId) {
        if !self.replaced_leaders.contains(&leader) {
            self.replaced_leaders.push(leader);
        }
    }

    pub fn record_latency(&mut self, latency_us: Micros) {
        self.latency_us = (3 * self.latency_us).saturating_add(latency_us) / 4;
    }

    pub fn record_lane_delay(&mut self, now: Micros, lane: ReplicaId, delay_us: Micros) {
        if self.watched_leader == self.latest_proposer
            && self.watched_leader.is_some_and(|leader| leader != NO_LEADER)
            && let Some(delays) = self.lane_delays.get_mut(usize::from(lane))
            && delays.len() < MAX_LANE_SAMPLES
        {
            // The rest of the delay passed under the previous leader.
            delays.push(delay_us.min(now.saturating_sub(self.watched_since)));
        }
    }

    /// Returns the leaders to complain about, each at most once in an epoch.
    pub fn find_failed_leaders(
        &mut self,
        now: Micros,
        progress: &EpochProgress,
        environment: &Environment,
    ) -> Vec<ReplicaId> {
        let mut leaders = std::mem::take(&mut self.replaced_leaders);
        self.first_loss.take_if(|(leader, _)| *leader != progress.configuration.leader_order[0]);
        // The log shows which stable leaders lost a view, but not which rotating ones.
        if Arm::from_configuration(progress.configuration).has_stable_leader() {
            leaders.retain(|&leader| self.record_stable_loss(leader, progress.configuration));
            wulan_types::mark_coverage("hidden_lost_view_draws_complaint", !leaders.is_empty());
        }
        leaders.extend(self.find_slow_leaders(now, progress, environment));
        let epoch = progress.configuration.epoch;
        leaders.retain(|&leader| self.register_complaint(now, epoch, leader));
        leaders
    }

    /// Returns whether `leader` is still the configured one after earlier lost views. It can hide
    /// those from the log, by making its successor repeat its own cuts up to the epoch's end.
    fn record_stable_loss(
        &mut self,
        leader: ReplicaId,
        configuration: &EpochConfiguration,
    ) -> bool {
        leader == configuration.leader_order[0]
            && self.first_loss.get_or_insert((leader, configuration.epoch)).1
                + REPLACEMENT_EPOCH_COUNT
                <= configuration.epoch
    }

    fn find_slow_leaders(
        &mut self,
        now: Micros,
        progress: &EpochProgress,
        environment: &Environment,
    ) -> Vec<ReplicaId> {
        let configuration = progress.configuration;
        let has_stable_leader = Arm::from_configuration(configuration).has_stable_leader();
        let leader = has_stable_leader.then_some(progress.leader);
        let quorum_round_trip = environment.get_quorum_round_trip();
        // A leader can inflate its own round trip, but not the quorum's.
        let get_round_trip = |leader| {
            environment.get_round_trip(leader).clamp(quorum_round_trip, 3 * quorum_round_trip)
        };
        let round_trip = leader.map_or(quorum_round_trip, get_round_trip);
        let is_same_leader = leader == self.watched_leader;
        if is_same_leader && now < self.window_started_at + MIN_WINDOW_US.max(2 * round_trip) {
            return Vec::new();
        }
        // Estimates lag behind a jump, so a window in which they move proves nothing.
        let is_steady = round_trip.abs_diff(self.initial_round_trip_us)
            <= round_trip.min(self.initial_round_trip_us) / 4 + 2 * MILLISECOND;
        let memory =
            if has_stable_leader { COMPLAINT_MEMORY_US } else { ROTATING_COMPLAINT_MEMORY_US };
        self.complaints
            .retain(|&(time, epoch, _)| time + memory > now || epoch == configuration.epoch);
        let slack = self.compute_slack(environment);
        // Overload delays every step, so a slow leader must explain half of the whole delay.
        let least_bound = self.latency_us.saturating_sub(quorum_round_trip * 5 / 2) / 2;
        let compute_bound = |leader| {
            (get_round_trip(leader) + configuration.block_interval_us + slack).max(least_bound)
        };
        let is_taking_over = std::mem::take(&mut self.is_taking_over) && has_stable_leader;
        let slow_leaders = match leader {
            _ if !is_same_leader || !is_steady || is_taking_over => {
                self.late_window_counts.fill(0);
                self.stall_times = StallTimes::default();
                self.lane_stall_times.fill(StallTimes::default());
                Vec::new()
            }
            Some(leader) => {
                let bound = compute_bound(leader);
                let fetch_time = 2 * round_trip + 4 * environment.sync_us + FETCH_SLACK_US;
                let is_slow = self.check_lanes(now, leader, bound, fetch_time, configuration);
                Vec::from_iter(is_slow.then_some(leader))
            }
            None => (0..)
                .zip(self.rotation_delays.iter().zip(&mut self.late_histories))
                .filter_map(|(leader, (&delay, history))| {
                    (delay > 0 && history.record_sample(delay > compute_bound(leader)))
                        .then_some(leader)
                })
                .collect(),
        };
        if !is_same_leader {
            (self.watched_leader, self.watched_since) = (leader, now);
        }
        // An idle bank has no new samples, so old ones must fade.
        self.latency_us /= 2;
        self.window_started_at = now;
        self.initial_round_trip_us = round_trip;
        self.lane_delays.iter_mut().for_each(Vec::clear);
        self.rotation_delays.fill(0);
        slow_leaders
    }

    /// Grows with disk and CPU pressure. It doubles for each leader beyond f that was recently
    /// slow, because one of those is correct and so the bound is too tight.
    fn compute_slack(&self, environment: &Environment) -> Micros {
        let fault_bound = get_fault_bound(self.lane_delays.len());
        let doubling_count = self.complaints.len().saturating_sub(fault_bound).min(6);
        let cpu_slack = Micros::from(environment.cpu_permille.saturating_sub(600)) * 250;
        (BASE_SLACK_US + 4 * environment.sync_us + cpu_slack) << doubling_count
    }

    fn check_lanes(
        &mut self,
        now: Micros,
        leader: ReplicaId,
        bound: Micros,
        fetch_time: Micros,
        configuration: &EpochConfiguration,
    ) -> bool {
        let (mut late_lane_count, mut stalled_lane_count) = (0, 0);
        let (epoch_duration, mut is_lane_stalling) = (configuration.max_duration_us, false);
        let lanes = self.lane_delays.iter_mut().zip(&mut self.late_window_counts);
        for (lane, (delays, late_window_count)) in (0..).zip(lanes) {
            if delays.is_empty() {
                continue;
            }
            let is_delayed = configuration.delayed_lanes.contains(&lane);
            let bound = bound + if is_delayed { fetch_time } else { 0 };
            let longest_delay = delays.iter().copied().max().unwrap_or(0);
            stalled_lane_count += usize::from(longest_delay > bound + fetch_time);
            let is_stalled = longest_delay > bound + 3 * fetch_time;
            is_lane_stalling |= self.lane_stall_times[usize::from(lane)].record_window(
                now,
                is_stalled,
                epoch_duration,
            );
            // The lower quartile ignores a single stall, of the leader or of this replica.
            let delay = select_percentile(delays, 25);
            late_lane_count += usize::from(delay > bound && delays.len() > 1);
            *late_window_count =
                if delay > bound + fetch_time { late_window_count.saturating_add(1) } else { 0 };
        }
        let fault_bound = get_fault_bound(self.lane_delays.len());
        // A window with few samples is no sign of a timely leader.
        let is_sampled =
            self.lane_delays.iter().filter(|delays| delays.len() > 1).count() > fault_bound;
        let history = self.late_histories.get_mut(usize::from(leader)).filter(|_| is_sampled);
        let is_late =
            history.is_some_and(|history| history.record_sample(late_lane_count > fault_bound));
        self.stall_times.record_window(now, stalled_lane_count > fault_bound, epoch_duration)
            || is_lane_stalling
            || is_late
            || self.late_window_counts.iter().any(|&count| count >= LATE_LANE_WINDOWS)
    }

    /// Keeps one entry for each leader. Returns false if the complaint is a repeat.
    fn register_complaint(&mut self, now: Micros, epoch: Epoch, leader: ReplicaId) -> bool {
        if self.complaints.iter().any(|complaint| (complaint.1, complaint.2) == (epoch, leader)) {
            return false;
        }
        self.complaints.retain(|complaint| complaint.2 != leader);
        self.complaints.push_back((now, epoch, leader));
        true
    }
}
