//! Moves the leader under every policy: to a better site, or away from a member that adds delay.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Leadership, Reason, ReplicaId, TipMode, get_fault_bound, get_quorum};

use crate::conditions::{Conditions, compute_field_median};
use crate::dwell::Dwell;
use crate::features::CPU_PRESSURE_PERMILLE;
use crate::links::DelayMatrix;
use crate::model::Model;
use crate::policies::Situation;
use crate::standings::Standing;
use crate::statistics::{Random, Stream, select_rank};

/// How many consecutive decisions a gain must last, unless the network has just changed.
const REQUIRED_WIN_COUNT: u8 = 4;
/// A leader that adds this share of the predicted latency is slow.
const SLOW_LEADER_PERCENT: u32 = 10;
const MIN_SLOW_LEADER_EXCESS_US: u32 = 5_000;
const SLOW_LEADER_EPOCHS: u8 = 2;
/// Lower request rates are too noisy to compare.
const MIN_TYPICAL_OFFERED_PER_S: u32 = 40;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LeaderSelection {
    dwell: Dwell<ReplicaId>,
    /// Consecutive epochs in which the leader was slow, and the delay that it added in the latest.
    slow_epoch_count: u8,
    excess_us: u32,
    /// Spaces the replacements of slow leaders, since a faulty lane can make any leader look slow.
    slow_leader_dwell: Dwell<ReplicaId>,
}

impl LeaderSelection {
    /// Checks whether the leader added delay. Returns whether it has just begun to.
    pub fn check_leader(&mut self, situation: &Situation) -> bool {
        let Some(model) = &situation.model else { return false };
        let conditions = model.conditions;
        let network_latency_us = conditions.round_trip_us * 5 / 2;
        // Overload delays every step, so a slow leader must explain half of the whole delay.
        let limit_us = (network_latency_us * SLOW_LEADER_PERCENT / 100)
            .max(conditions.latency_us.saturating_sub(network_latency_us) / 2)
            .max(MIN_SLOW_LEADER_EXCESS_US + conditions.sync_us);
        self.excess_us = compute_lane_excess(situation, model, limit_us);
        let is_slow = self.excess_us > limit_us
            && situation.changes.network.is_steady()
            && conditions.cpu_permille < CPU_PRESSURE_PERMILLE
            && situation.leader == situation.configuration.leader_order[0];
        self.slow_epoch_count = if is_slow { self.slow_epoch_count.saturating_add(1) } else { 0 };
        (1..=SLOW_LEADER_EPOCHS).contains(&self.slow_epoch_count)
    }

    /// Returns a successor if the leader has been slow for long enough.
    pub fn replace_slow_leader(
        &mut self,
        situation: &Situation,
        reasons: &mut Vec<Reason>,
    ) -> Option<ReplicaId> {
        let (epoch, leader) = (situation.input.epoch, situation.leader);
        if situation.model.is_none()
            || self.slow_epoch_count < SLOW_LEADER_EPOCHS
            || !self.slow_leader_dwell.has_passed(epoch)
        {
            return None;
        }
        let mut random = Random::new(situation.cluster_id, Stream::Ties, epoch);
        let successor = situation.ranking.sample_successor(leader, &mut random);
        reasons.push(Reason::LeaderAddsDelay {
            leader,
            excess_us: self.excess_us.into(),
            successor,
        });
        self.slow_epoch_count = 0;
        self.slow_leader_dwell.extend_time(epoch);
        Some(successor)
    }

    /// Returns a member that is better placed than `leader`. It is judged on the
    /// links' upper bounds and `leader` on their lower ones, so disputed claims cause no move.
    pub fn find_better_leader(
        &mut self,
        situation: &Situation,
        leader: ReplicaId,
        reasons: &mut Vec<Reason>,
    ) -> Option<ReplicaId> {
        let (conditions, epoch) = (situation.model?.conditions, situation.input.epoch);
        if !situation.changes.network.is_steady() {
            self.dwell.release_once();
        }
        let leader_us = estimate_latency(conditions, &conditions.links.lower, leader.into());
        let margin_us = conditions.compute_margin(leader_us);
        let leader_us = leader_us + estimate_terminal_cost(situation, leader.into(), margin_us);
        let (candidate_us, candidate) =
            find_best_candidate(situation, conditions, self.dwell.get_winner(), margin_us)?;
        let gain_us = leader_us - candidate_us;
        let is_better = gain_us > margin_us;
        let is_confirmed = self.dwell.record_winner(is_better.then_some(candidate))
            >= REQUIRED_WIN_COUNT
            || (situation.changes.network.is_recent() && gain_us > 2 * margin_us);
        let is_new_leader = leader != situation.configuration.leader_order[0];
        if !((is_new_leader && is_better) || (is_confirmed && self.dwell.has_passed(epoch))) {
            return None;
        }
        self.dwell.record_switch(epoch, leader, candidate);
        reasons.push(Reason::FasterLeader { leader: candidate, gain_us: gain_us as u64 });
        Some(candidate)
    }
}

/// Returns the round trip from `leader` to the farthest live bank, plus that to a quorum. Only the
/// leader's own links enter it, so what faulty members claim about each other cannot change it.
fn estimate_latency(conditions: &Conditions, delays: &DelayMatrix, leader: usize) -> i64 {
    let banks = delays.get_row(leader).iter().zip(&conditions.is_live);
    let farthest_delay = banks.filter(|(_, is_live)| **is_live).map(|(delay, _)| *delay).max();
    i64::from(2 * farthest_delay.unwrap_or(0) + delays.compute_quorum_round_trip(leader))
}

/// Returns up to two margins for a bank with far more requests than the median one. Its host is the
/// first to saturate in a burst.
fn estimate_terminal_cost(situation: &Situation, member: usize, margin_us: i64) -> i64 {
    let median_per_s = compute_field_median(situation.reports, |report| report.offered_per_s);
    let offered_per_s =
        situation.reports.get_report(member).map_or(0, |report| report.offered_per_s);
    let ratio = offered_per_s / median_per_s.max(MIN_TYPICAL_OFFERED_PER_S);
    margin_us * i64::from(ratio.clamp(2, 10) - 2) / 4
}

/// Returns the best other leader, with its estimated latency. The previous candidate stays unless
/// another is better by `margin_us`.
fn find_best_candidate(
    situation: &Situation,
    conditions: &Conditions,
    previous_candidate: Option<ReplicaId>,
    margin_us: i64,
) -> Option<(i64, ReplicaId)> {
    let ranking = situation.ranking;
    // Remote members are left out, so faulty members that pose as distant banks cannot pull the
    // leader much farther from a quorum than some correct member is.
    (0..ranking.standings.len())
        .filter(|&member| {
            member != usize::from(situation.leader)
                && ranking.standings[member] == Standing::Good
                && !conditions.links.is_contradicted[member]
        })
        .map(|member| {
            (
                estimate_latency(conditions, &conditions.links.upper, member)
                    + estimate_terminal_cost(situation, member, margin_us),
                member as ReplicaId,
            )
        })
        .min_by_key(|&(latency_us, member)| {
            let failure_count = i64::from(ranking.records.get_failure_count(member.into()));
            latency_us
                + margin_us * (2 * failure_count - i64::from(Some(member) == previous_candidate))
        })
}

/// Returns how much longer than the links explain the worst-served lane waits for a proposal, as
/// all but f reporters confirm. A value below `floor_us` may be returned as zero.
fn compute_lane_excess(situation: &Situation, model: &Model, floor_us: u32) -> u32 {
    let configuration = situation.configuration;
    let leader = usize::from(configuration.leader_order[0]);
    let replica_count = configuration.leader_order.len();
    let reports: Vec<_> = (situation.reports.iterate_reports())
        .filter(|(_, report)| report.epoch == configuration.epoch)
        .filter(|(_, report)| !report.lane_delay_us.is_empty())
        .collect();
    if reports.len() < get_quorum(replica_count)
        || configuration.protocol.get_leadership() != Leadership::Stable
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
