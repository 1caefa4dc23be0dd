//! Moves the leader under every policy to a better site.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Reason, ReplicaId};

use crate::conditions::{Conditions, compute_field_median};
use crate::hysteresis::Hysteresis;
use crate::links::DelayMatrix;
use crate::policies::Situation;

/// Lower request rates are too noisy to compare.
const MIN_TYPICAL_OFFERED_PER_S: u32 = 40;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LeaderSelection {
    hysteresis: Hysteresis<ReplicaId>,
}

impl LeaderSelection {
    /// Returns a member that is better placed than `leader`. It is judged on the
    /// links' upper bounds and `leader` on their lower ones, so disputed claims cause no move.
    pub fn find_better_leader(
        &mut self,
        situation: &Situation,
        leader: ReplicaId,
        reasons: &mut Vec<Reason>,
    ) -> Option<ReplicaId> {
        let configured_leader = situation.configuration.leader_order[0];
        let is_new_leader = leader != configured_leader;
        let (conditions, epoch) = (situation.replay?.conditions, situation.input.epoch);
        let has_token = self.hysteresis.has_token(epoch, false);
        // A member can be the best candidate whenever it does not lead, and fail whenever it does.
        if is_new_leader {
            self.hysteresis.record_switch(epoch);
        }
        let leader_us = estimate_latency(conditions, &conditions.links.lower, leader.into());
        let margin_us = conditions.compute_margin(leader_us);
        let leader_us = leader_us + estimate_host_cost(situation, leader.into(), margin_us);
        let (candidate_us, candidate) =
            find_best_candidate(situation, conditions, self.hysteresis.get_winner(), margin_us)?;
        let gain_us = leader_us - candidate_us;
        let is_better = gain_us > margin_us;
        // A slow host lengthens its links for an epoch or two, so only a new network counts in full.
        let counted_us = match situation.network.is_recent() && gain_us > 2 * margin_us {
            true => 3 * margin_us,
            false => margin_us * i64::from(is_better),
        };
        let is_confirmed = self.hysteresis.confirm_gain(candidate, counted_us, margin_us)?;
        if !(has_token && (is_new_leader || is_confirmed)) {
            return None;
        }
        self.hysteresis.record_switch(epoch);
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

/// Returns the learned residual, and up to two margins for a bank with far more requests than the
/// median one. Its host is the first to saturate in a burst.
fn estimate_host_cost(situation: &Situation, member: usize, margin_us: i64) -> i64 {
    let median_per_s = compute_field_median(situation.reports, |report| report.offered_per_s);
    let offered_per_s =
        situation.reports.get_report(member).map_or(0, |report| report.offered_per_s);
    let ratio = offered_per_s / median_per_s.max(MIN_TYPICAL_OFFERED_PER_S);
    situation.leader_residuals_us[member] + margin_us * i64::from(ratio.clamp(2, 10) - 2) / 4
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
    (0..ranking.ranks.len())
        .filter(|&member| {
            member != usize::from(situation.leader) && ranking.is_eligible(member as ReplicaId)
        })
        .map(|member| {
            (
                estimate_latency(conditions, &conditions.links.upper, member)
                    + estimate_host_cost(situation, member, margin_us),
                member as ReplicaId,
            )
        })
        .min_by_key(|&(latency_us, member)| {
            let failure_count = i64::from(ranking.records.get_failure_count(member.into()));
            latency_us
                + margin_us * (2 * failure_count - i64::from(Some(member) == previous_candidate))
        })
}
