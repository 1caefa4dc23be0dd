//! The `learned` policy's view of leaders: who would be better, and whether the incumbent is slow.

use wulan_types::{ReplicaId, TipMode, get_fault_bound, get_quorum};

use super::Situation;
use crate::arm::Arm;
use crate::model::Model;
use crate::standings::Standing;
use crate::statistics::select_rank;

/// How many of the most central members the model evaluates in each decision.
const NOMINEE_COUNT: usize = 3;

/// Returns the best other leader for `arm`, with its predicted latency. The previous nominee
/// stays unless another is better by `margin_us`.
pub(super) fn nominate_leader(
    situation: &Situation,
    model: &Model,
    arm: Arm,
    previous_nominee: Option<ReplicaId>,
    margin_us: i64,
) -> Option<(u32, ReplicaId)> {
    let (conditions, ranking) = (model.conditions, situation.ranking);
    let round_trips = &conditions.quorum_round_trips_us;
    // Remote members are left out, so faulty members that pose as distant banks cannot pull the
    // leader much farther from a quorum than some correct member is.
    let mut members: Vec<_> = (0..round_trips.len())
        .filter(|&member| {
            member != usize::from(situation.leader)
                && ranking.standings[member] == Standing::Good
                && !conditions.links.is_contradicted[member]
        })
        .collect();
    members.sort_by_cached_key(|&member| {
        let delays = model.delays.get_row(member).iter().zip(&conditions.is_live);
        let farthest_delay = delays.filter(|(_, is_live)| **is_live).map(|(delay, _)| *delay).max();
        let distance = round_trips[member] + 2 * farthest_delay.unwrap_or(0);
        (ranking.records.get_failure_count(member), distance)
    });
    // One more nominee in turn, so that the estimate above excludes nobody for good.
    let turn = situation.input.epoch.checked_rem(members.len() as u64)?;
    let previous = members.iter().find(|&&member| Some(member as ReplicaId) == previous_nominee);
    (members.iter().take(NOMINEE_COUNT).chain(members.get(turn as usize)).chain(previous))
        .map(|&member| {
            let round =
                model.predict_first_round(&ranking.create_leader_order(member as ReplicaId));
            (model.predict_worst_latency(arm, &round), member as ReplicaId)
        })
        .min_by_key(|&(latency_us, member)| {
            i64::from(latency_us) - margin_us * i64::from(Some(member) == previous_nominee)
        })
}

/// Returns how much longer than the links explain the worst-served lane waits for a proposal, as
/// all but f reporters confirm. A value below `floor_us` may be returned as zero.
pub(super) fn compute_lane_excess(situation: &Situation, model: &Model, floor_us: u32) -> u32 {
    let configuration = situation.configuration;
    let leader = usize::from(configuration.leader_order[0]);
    let replica_count = configuration.leader_order.len();
    let reports: Vec<_> = (situation.reports.iterate_reports())
        .filter(|(_, report)| report.epoch == configuration.epoch)
        .filter(|(_, report)| !report.lane_delay_us.is_empty())
        .collect();
    if reports.len() < get_quorum(replica_count) || !situation.get_current_arm().has_stable_leader()
    {
        return 0;
    }
    let pacing_us = configuration.block_interval_us as u32 + model.conditions.sync_us;
    let lower_model = model.use_lower_bounds();
    let rank = get_fault_bound(replica_count) + 1;
    let compute_excess = |lane: usize| {
        let mut delays: Vec<_> =
            reports.iter().map(|(_, report)| report.lane_delay_us[lane]).collect();
        if select_rank(&mut delays.clone(), rank) < pacing_us + floor_us {
            return 0;
        }
        // A lane's owner can make a correct leader wait for a quorum of acks, and for a fetch.
        let fetch_counts =
            situation.reports.get_report(leader).map(|report| &report.lane_fetch_counts);
        let is_fetched =
            fetch_counts.and_then(|counts| counts.get(lane)).is_some_and(|&count| count > 0);
        let proposed_at = model.predict_availability(TipMode::Certified, lane, leader)
            + u32::from(is_fetched) * (model.conditions.round_trip_us + pacing_us);
        for (delay, &(reporter, _)) in delays.iter_mut().zip(&reports) {
            let explained_delay = (proposed_at + model.delays.get_row(leader)[reporter])
                .saturating_sub(lower_model.predict_certification(lane, reporter));
            *delay = delay.saturating_sub(explained_delay + pacing_us);
        }
        select_rank(&mut delays, rank)
    };
    let is_judged = |&lane: &usize| {
        lane != leader && !configuration.delayed_lanes.contains(&(lane as ReplicaId))
    };
    (0..replica_count).filter(is_judged).map(compute_excess).max().unwrap_or(0)
}
