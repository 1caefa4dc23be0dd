//! Chooses the lanes for which `leaderless` waits, and their leads.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    DecisionInput, EpochConfiguration, Micros, Reason, ReplicaId, SECOND, get_quorum,
};

use crate::arm::Arm;
use crate::conditions::Conditions;
use crate::hysteresis::Backoff;
use crate::reports::{MAX_DELAY_US, ReportTable};
use crate::statistics::compute_median;

/// Scheduling on a healthy host.
const LANE_SLACK_US: u32 = 10_000;
/// A shorter lead is within the error of the schedules.
const MIN_LEAD_US: u32 = 2_000;
const FIRST_BACKOFF_US: Micros = SECOND;
/// For a lane that has stalled rounds. It outlasts the charge for the stall, so that the protocol returns without it.
const FAILED_LANE_BACKOFF_US: Micros = 3 * SECOND;
/// The other lanes carry the requests of a dropped one. A lane that is only late stays active if they
/// would then use more of their links than this.
const MAX_LINK_PERMILLE: usize = 750;

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Exclusion {
    backoff: Backoff,
    /// Whether the lane has missed its rounds, and was not only late.
    has_failed: bool,
    /// The delay limit at the latest failure.
    delay_limit_us: u32,
}

impl Exclusion {
    /// Hosts that are too noisy for short links say nothing about links of twice the delay.
    fn is_active(&self, now: Micros, delay_limit_us: u32) -> bool {
        self.backoff.is_active(now) && delay_limit_us <= 2 * self.delay_limit_us.max(LANE_SLACK_US)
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
    exclusions: Vec<Exclusion>,
    /// How many lanes the load needs.
    needed_count: u16,
}

fn has_missed_rounds(delay_us: u32) -> bool {
    delay_us > MAX_DELAY_US / 2
}

impl LaneSelection {
    pub fn new(replica_count: usize) -> Self {
        Self {
            delays_us: vec![0; replica_count],
            delay_limit_us: 0,
            recent_lags_us: vec![[0; 3]; replica_count],
            exclusions: vec![Exclusion::default(); replica_count],
            needed_count: 0,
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
        let load = configuration.active_lanes.len() * conditions.get_link_permille() as usize;
        self.needed_count = load.div_ceil(MAX_LINK_PERMILLE).min(self.delays_us.len()) as u16;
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

    /// Excludes each active lane that was late, unless `is_saturated` explains that.
    pub fn record_failures(
        &mut self,
        configuration: &EpochConfiguration,
        input: &DecisionInput,
        is_saturated: bool,
    ) -> Vec<Reason> {
        let mut reasons = Vec::new();
        // Without requests, rounds start on demand and so at different times. So does the first epoch.
        if !Arm::from_configuration(configuration).is_leaderless()
            || is_saturated
            || input.request_count == 0
            || configuration.epoch == 0
        {
            return reasons;
        }
        for &lane in &configuration.active_lanes {
            let delay_us = self.delays_us[usize::from(lane)];
            if delay_us > self.delay_limit_us {
                let has_failed = has_missed_rounds(delay_us);
                let backoff_us = if has_failed { FAILED_LANE_BACKOFF_US } else { FIRST_BACKOFF_US };
                let exclusion = &mut self.exclusions[usize::from(lane)];
                exclusion.backoff.start_next(input.ledger_time, backoff_us);
                exclusion.has_failed = has_failed;
                exclusion.delay_limit_us = self.delay_limit_us;
                reasons.push(Reason::LaneLate { lane, delay_us: delay_us.into() });
            }
        }
        reasons
    }

    /// Lists at least a quorum of lanes, in ascending order.
    pub fn list_active_lanes(&self, input: &DecisionInput) -> Vec<ReplicaId> {
        let get_defects = |&lane: &ReplicaId| {
            let (delay_us, exclusion) =
                (self.delays_us[usize::from(lane)], &self.exclusions[usize::from(lane)]);
            let is_excluded = exclusion.is_active(input.ledger_time, self.delay_limit_us);
            [
                input.barred_leaders.contains(&lane),
                has_missed_rounds(delay_us) || (is_excluded && exclusion.has_failed),
                delay_us > self.delay_limit_us,
                is_excluded,
            ]
        };
        let mut lanes = Vec::from_iter(0..self.delays_us.len() as ReplicaId);
        lanes.sort_by_key(|lane| (get_defects(lane), self.delays_us[usize::from(*lane)]));
        let [working_count, timely_count] = [2, 4].map(|defect_count| {
            lanes.iter().filter(|lane| !get_defects(lane)[..defect_count].contains(&true)).count()
        });
        let count = timely_count.max(working_count.min(self.needed_count.into()));
        lanes.truncate(count.max(get_quorum(lanes.len())));
        lanes.sort_unstable();
        lanes
    }
}
