//! Moves the leader under every policy to a better site.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Reason, ReplicaId};

use crate::conditions::{Conditions, compute_field_median};
use crate::hysteresis::Hysteresis;
use crate::links::DelayMatrix;
use crate::policies::{PolicyState, Situation};
use crate::ranking::Ranking;

/// Lower request rates are too noisy to compare.
const MIN_TYPICAL_OFFERED_PER_S: u32 = 40;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LeaderSelection {
    hysteresis: Hysteresis<ReplicaId>,
}

impl LeaderSelection {
    /// Returns a member that is better placed than `situation.leader`. It is judged on the links'
    /// upper bounds and that leader on their lower ones, so disputed claims cause no move.
    pub fn find_better_leader(
        &mut self,
        situation: &Situation,
        ranking: &Ranking,
        policy: &PolicyState,
        reasons: &mut Vec<Reason>,
    ) -> Option<ReplicaId> {
        let (leader, epoch) = (situation.leader, situation.input.epoch);
        let is_new_leader = leader != situation.configuration.leader_order[0];
        let has_token = self.hysteresis.has_token(epoch, false);
        // A member can be the best candidate whenever it does not lead, and fail whenever it does.
        if is_new_leader {
            self.hysteresis.record_switch(epoch);
        }
        let conditions = situation.conditions?;
        let leader_us = estimate_latency(conditions, &conditions.links.lower, leader);
        let margin_us = conditions.compute_margin(leader_us);
        let estimate_host_cost = |member| {
            policy.get_leader_residual(member) + estimate_bank_cost(situation, member, margin_us)
        };
        // A member without a new report may have failed together with the previous leader.
        let has_reported = |member| situation.input.reports.iter().any(|own| own.signer == member);
        // Remote members are left out, so faulty members that pose as distant banks cannot pull the
        // leader much farther from a quorum than some correct member is.
        let candidates = (0..ranking.ranks.len() as ReplicaId)
            .filter(|&member| member != leader && ranking.is_eligible(member))
            .filter(|&member| !is_new_leader || has_reported(member))
            .map(|member| {
                let links_us = estimate_latency(conditions, &conditions.links.upper, member);
                (links_us + estimate_host_cost(member), member)
            });
        let (candidate_us, candidate) = candidates.min_by_key(|&(latency_us, member)| {
            let failure_count = i64::from(ranking.records.get_failure_count(member.into()));
            let is_previous_winner = Some(member) == self.hysteresis.get_winner();
            latency_us + margin_us * (2 * failure_count - i64::from(is_previous_winner))
        })?;
        let gain_us = leader_us + estimate_host_cost(leader) - candidate_us;
        // A slow host lengthens its links for an epoch or two, so only a new network or a residual
        // counts in full.
        let is_lasting = situation.network.is_recent()
            || policy.get_leader_residual(leader) > policy.get_leader_residual(candidate);
        let counted_us = match is_lasting && gain_us > 2 * margin_us {
            true => 3 * margin_us,
            false => margin_us * i64::from(gain_us > margin_us),
        };
        let is_confirmed = self.hysteresis.confirm_gain(candidate, counted_us, margin_us)?;
        if !(is_new_leader || is_confirmed) || !has_token {
            return None;
        }
        self.hysteresis.record_switch(epoch);
        reasons.push(Reason::FasterLeader { leader: candidate, gain_us: gain_us as u64 });
        Some(candidate)
    }
}

/// Returns the round trip from `leader` to the farthest live bank, plus that to a quorum. Only the
/// leader's own links enter it, so what faulty members claim about each other cannot change it.
fn estimate_latency(conditions: &Conditions, delays: &DelayMatrix, leader: ReplicaId) -> i64 {
    let leader = usize::from(leader);
    let banks = delays.get_row(leader).iter().zip(&conditions.is_live);
    let farthest_delay = banks.filter(|(_, is_live)| **is_live).map(|(delay, _)| *delay).max();
    i64::from(2 * farthest_delay.unwrap_or(0) + delays.compute_quorum_round_trip(leader))
}

/// Returns up to two margins for a bank with far more requests than the median one. Its host is the
/// first to saturate in a burst.
fn estimate_bank_cost(situation: &Situation, member: ReplicaId, margin_us: i64) -> i64 {
    let median_per_s = compute_field_median(situation.reports, |report| report.offered_per_s);
    let report = situation.reports.get_report(member.into());
    let ratio = report.map_or(0, |report| report.offered_per_s)
        / median_per_s.max(MIN_TYPICAL_OFFERED_PER_S);
    margin_us * i64::from(ratio.clamp(2, 10) - 2) / 4
}
