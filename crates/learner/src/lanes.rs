//! Chooses the lanes for which `leaderless` waits and their leads, and suspends the protocol after
//! it has stalled.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    DecisionInput, EpochConfiguration, Micros, Reason, ReplicaId, SECOND, get_quorum,
};

use crate::arm::Arm;
use crate::conditions::Conditions;
use crate::reports::{MAX_DELAY_US, ReportTable};
use crate::statistics::compute_median;

/// Scheduling on a healthy host.
const LANE_SLACK_US: u32 = 10_000;
/// A shorter lead is within the error of the schedules.
const MIN_LEAD_US: u32 = 2_000;
const FIRST_BACKOFF_US: Micros = SECOND;
/// For a lane that has stalled rounds. It outlasts the suspension, so that the protocol returns without it.
const FAILED_LANE_BACKOFF_US: Micros = 3 * SECOND;
/// Each level multiplies a back-off by four.
const MAX_BACKOFF_LEVEL: u64 = 5;
/// The level drops by one in this much ledger time after a back-off has ended.
const BACKOFF_DECAY_US: Micros = 120 * SECOND;

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Backoff {
    next_level: u64,
    ends_at: Micros,
    /// The delay limit at the latest failure.
    delay_limit_us: u32,
}

impl Backoff {
    /// Hosts that are too noisy for short links say nothing about links of twice the delay.
    fn is_active(&self, now: Micros, delay_limit_us: u32) -> bool {
        now < self.ends_at && delay_limit_us <= 2 * self.delay_limit_us.max(LANE_SLACK_US)
    }

    /// Starts the next back-off, and returns its duration.
    fn record_failure(
        &mut self,
        now: Micros,
        first_duration_us: Micros,
        delay_limit_us: u32,
    ) -> Micros {
        let level =
            self.next_level.saturating_sub(now.saturating_sub(self.ends_at) / BACKOFF_DECAY_US);
        let duration_us = first_duration_us << (2 * level);
        *self = Self {
            next_level: (level + 1).min(MAX_BACKOFF_LEVEL),
            ends_at: now.saturating_add(duration_us),
            delay_limit_us,
        };
        duration_us
    }
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct LaneSelection {
    /// How much later than its links explain each lane's rounds arrive.
    delays_us: Vec<u32>,
    /// A lane with a longer delay costs more than the hop through a leader.
    delay_limit_us: u32,
    /// How much later than the typical lane each one was in the latest epochs. Their median is its
    /// lead, so that one disturbed epoch causes none.
    recent_lags_us: Vec<[u32; 3]>,
    lane_backoffs: Vec<Backoff>,
    protocol_backoff: Backoff,
}

impl LaneSelection {
    pub fn new(replica_count: usize) -> Self {
        Self {
            delays_us: vec![0; replica_count],
            delay_limit_us: 0,
            recent_lags_us: vec![[0; 3]; replica_count],
            lane_backoffs: vec![Backoff::default(); replica_count],
            protocol_backoff: Backoff::default(),
        }
    }

    /// Takes each lane's delay from the median reporter. Under a leader there are no rounds, and
    /// the member's votes stand in for them.
    pub fn update_delays(
        &mut self,
        configuration: &EpochConfiguration,
        conditions: &Conditions,
        table: &ReportTable,
        voter_delays_us: &[u32],
    ) {
        let reports: Vec<_> = (table.iterate_reports())
            .filter(|(_, report)| !report.round_lag_us.is_empty())
            .filter(|(_, report)| report.epoch + 1 >= configuration.epoch)
            .map(|(reporter, report)| {
                (reporter, report, conditions.links.lower.compute_quorum_round_trip(reporter) / 2)
            })
            .collect();
        if !Arm::from_configuration(configuration).is_leaderless() {
            self.delays_us.copy_from_slice(voter_delays_us);
        } else if reports.len() >= get_quorum(self.delays_us.len()) {
            for (lane, delay_us) in self.delays_us.iter_mut().enumerate() {
                // The latest arrival and the earliest quorum, so that disputed links frame no lane.
                let arrivals = conditions.links.upper.get_row(lane);
                *delay_us = compute_median(reports.iter().map(|&(reporter, report, quorum_at)| {
                    let explained_lag = arrivals[reporter].saturating_sub(quorum_at);
                    report.round_lag_us[lane].saturating_sub(explained_lag)
                }));
            }
        }
        let typical_us = compute_median(self.delays_us.iter().copied());
        self.delay_limit_us = (2 * typical_us + conditions.least_round_trip_us / 2 + LANE_SLACK_US)
            .min(MAX_DELAY_US / 4);
        for (lags_us, delay_us) in self.recent_lags_us.iter_mut().zip(&self.delays_us) {
            lags_us.rotate_right(1);
            lags_us[0] = delay_us.saturating_sub(typical_us);
        }
    }

    /// Lists the lanes that seal their rounds early, so that only their own requests wait for them.
    pub fn list_leads(&self, active_lanes: &[ReplicaId]) -> Vec<(ReplicaId, u32)> {
        let compute_lead = |lane: ReplicaId| {
            compute_median(self.recent_lags_us[usize::from(lane)]).min(self.delay_limit_us)
        };
        let leads = active_lanes.iter().map(|&lane| (lane, compute_lead(lane)));
        leads.filter(|&(_, lead_us)| lead_us >= MIN_LEAD_US).collect()
    }

    /// Starts a back-off for each active lane that was late. If a lane was late or a leader had to
    /// take over, it also suspends the protocol, unless `is_saturated` explains that.
    pub fn record_failures(
        &mut self,
        configuration: &EpochConfiguration,
        input: &DecisionInput,
        is_saturated: bool,
    ) -> Vec<Reason> {
        let mut reasons = Vec::new();
        // Without requests, rounds start on demand and so at different times.
        if !Arm::from_configuration(configuration).is_leaderless()
            || is_saturated
            || input.request_count == 0
        {
            return reasons;
        }
        for &lane in &configuration.active_lanes {
            let delay_us = self.delays_us[usize::from(lane)];
            if delay_us > self.delay_limit_us {
                let has_failed = delay_us > MAX_DELAY_US / 2;
                let backoff_us = if has_failed { FAILED_LANE_BACKOFF_US } else { FIRST_BACKOFF_US };
                self.lane_backoffs[usize::from(lane)].record_failure(
                    input.ledger_time,
                    backoff_us,
                    self.delay_limit_us,
                );
                reasons.push(Reason::LaneLate { lane, delay_us: delay_us.into() });
            }
        }
        if input.last_proposer.is_some() || !reasons.is_empty() {
            let suspension_us = self.protocol_backoff.record_failure(
                input.ledger_time,
                FIRST_BACKOFF_US,
                self.delay_limit_us,
            );
            reasons.push(Reason::RoundsStalled { suspension_us });
        }
        reasons
    }

    /// Forgets earlier stalls, so that one that a change of the network causes is no repeat.
    pub fn reset_suspension(&mut self) {
        self.protocol_backoff = Backoff::default();
    }

    /// Returns whether a policy that has a choice must avoid `leaderless`.
    pub fn is_leaderless_suspended(&self, input: &DecisionInput) -> bool {
        self.protocol_backoff.is_active(input.ledger_time, self.delay_limit_us)
    }

    /// Lists at least a quorum of lanes, in ascending order.
    pub fn list_active_lanes(&self, input: &DecisionInput) -> Vec<ReplicaId> {
        let get_defects = |&lane: &ReplicaId| {
            [
                input.barred_leaders.contains(&lane),
                self.delays_us[usize::from(lane)] > self.delay_limit_us,
                self.lane_backoffs[usize::from(lane)]
                    .is_active(input.ledger_time, self.delay_limit_us),
            ]
        };
        let mut lanes = Vec::from_iter(0..self.delays_us.len() as ReplicaId);
        lanes.sort_by_key(|lane| (get_defects(lane), self.delays_us[usize::from(*lane)]));
        let healthy_count = lanes.iter().filter(|lane| !get_defects(lane).contains(&true)).count();
        lanes.truncate(healthy_count.max(get_quorum(lanes.len())));
        lanes.sort_unstable();
        lanes
    }
}
