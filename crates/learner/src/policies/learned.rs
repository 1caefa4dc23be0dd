//! The `learned` and `model` policies. They run the arm with the least sum of its replayed latency
//! and its residual. `model` learns no residuals.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{CandidateScore, Reason, ReplicaId, Replication, get_fault_bound};

use super::predictions::Predictor;
use super::residuals::{Residuals, Sample, Subject};
use super::{Choice, Situation};
use crate::arm::Arm;
use crate::conditions::{Conditions, compute_wait};
use crate::hysteresis::Hysteresis;
use crate::statistics::compute_median;

/// Added to the other arms with a leader. Racing `zyzzyva` gains at once when its fast path recovers.
const PENALTY_PERCENT: i64 = 8;
/// From this utilisation on, a resource can explain an error.
const BUSY_PERMILLE: u32 = 650;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LearnedPolicy {
    pub ignores_rewards: bool,
    residuals: Residuals,
    hysteresis: Hysteresis<(wulan_types::ProtocolKind, bool)>,
}

/// Returns the median error of at least 2f + 1 new reports, which lies between two correct ones.
fn measure_error(
    situation: &Situation,
    conditions: &Conditions,
    replayed_us: &[u32],
) -> Option<i64> {
    let compute_error = |&member: &usize| {
        let report = situation.reports.get_report(member)?;
        let wait_us = compute_wait(report, conditions.requests_per_s);
        (report.epoch >= situation.first_epoch_of_action && report.tail_latency_us > 0)
            .then(|| i64::from(wait_us.saturating_sub(replayed_us[member])))
    };
    let errors_us = Vec::from_iter(situation.new_reporters.iter().filter_map(compute_error));
    (errors_us.len() > 2 * get_fault_bound(replayed_us.len())).then(|| compute_median(errors_us))
}

/// Returns the leader if it reports a far busier host than the others do, and else the protocol.
fn find_subject(situation: &Situation, conditions: &Conditions, arm: Arm) -> Subject {
    let leader = situation.configuration.leader_order[0];
    let report = situation.reports.get_report(leader.into());
    let permille = report.map_or(0, |report| report.cpu_permille.max(report.egress_permille));
    let typical_permille = conditions.cpu_permille.max(conditions.egress_permille);
    let is_busy = u32::from(permille) >= BUSY_PERMILLE.max(typical_permille * 4 / 3);
    match is_busy && arm.has_stable_leader() && !arm.is_leaderless() {
        true => Subject::Leader(leader),
        false => Subject::Protocol(arm.protocol),
    }
}

fn create_sample(
    situation: &Situation,
    conditions: &Conditions,
    predictor: &Predictor,
) -> Option<Sample> {
    let arm = Arm::from_configuration(situation.configuration);
    // Another leader or coded replication may end such an error.
    if situation.has_failures
        || situation.network.is_new()
        || situation.leader != situation.configuration.leader_order[0]
        || (conditions.is_saturated() && arm.replication == Replication::Full)
    {
        return None;
    }
    let requests_per_s = conditions.requests_per_s;
    Some(Sample {
        subject: find_subject(situation, conditions, arm),
        error_us: measure_error(situation, conditions, &predictor.replay_running_epoch())?,
        wait_us: conditions.wait_us.into(),
        requests_per_s,
        // A return to a robust arm needs no token, so a pause of the load must not cause one.
        min_requests_per_s: if arm.is_speculative() { requests_per_s / 2 } else { 0 },
        is_conclusive: arm.needs_all_votes(),
        // No protocol has fewer batches.
        is_common: !arm.is_speculative() && conditions.get_link_permille() >= BUSY_PERMILLE,
    })
}

impl LearnedPolicy {
    pub fn create_without_rewards() -> Self {
        Self { ignores_rewards: true, ..Self::default() }
    }

    pub fn get_leader_residual(&self, leader: ReplicaId) -> i64 {
        self.residuals.get_residual(Subject::Leader(leader), u32::MAX)
    }

    pub fn record_stall(&mut self, situation: &Situation) -> Reason {
        self.residuals.select_context(situation.network, situation.input.ledger_time);
        Reason::RoundsStalled { suspension_us: self.residuals.record_stall() }
    }

    fn estimate_residual(&self, running: Arm, arm: Arm, conditions: &Conditions) -> i64 {
        let [running_us, own_us] = [running, arm].map(|arm| {
            self.residuals.get_residual(Subject::Protocol(arm.protocol), conditions.requests_per_s)
        });
        if running.is_speculative() || conditions.cpu_permille < BUSY_PERMILLE {
            return own_us;
        }
        // Only fewer messages relieve a busy CPU. Acks and header signatures remain.
        let [running_count, own_count] = [running, arm].map(|arm| arm.get_message_percent() + 100);
        own_us.max(running_us * own_count as i64 / running_count as i64)
    }

    pub fn choose_arm(
        &mut self,
        situation: &Situation,
        conditions: &Conditions,
        predictor: &Predictor,
    ) -> Choice {
        self.residuals.select_context(situation.network, situation.input.ledger_time);
        if !self.ignores_rewards
            && let Some(sample) = create_sample(situation, conditions, predictor)
        {
            self.residuals.record_sample(sample);
        }
        let running = situation.get_current_arm();
        let score_arm = |arm: Arm| {
            let predicted_us = predictor.predict_arm(arm).latency_us;
            let penalty_us = if arm.is_leaderless() {
                let stall_us = situation.configuration.view_timeout_us as i64;
                stall_us * i64::from(self.residuals.has_recent_stall())
            } else {
                predicted_us * i64::from(!arm.has_concurrent_commit_paths()) * PENALTY_PERCENT / 100
            };
            let score_us =
                predicted_us + penalty_us + self.estimate_residual(running, arm, conditions);
            arm.create_score(situation.leader, predicted_us as u64, score_us as u64)
        };
        let arms = Arm::list_allowed(&situation.input.protocol_rules).into_iter();
        let scores = Vec::from_iter(arms.map(|arm| score_arm(situation.apply_mode(arm))));
        let (arm, reason) = self.compare_scores(situation, conditions, &scores);
        if arm != running {
            self.hysteresis.record_switch(situation.input.epoch);
        }
        Choice { arm, reason, scores }
    }

    fn compare_scores(
        &mut self,
        situation: &Situation,
        conditions: &Conditions,
        scores: &[CandidateScore],
    ) -> (Arm, Reason) {
        let running = situation.get_current_arm();
        let current = scores.iter().find(|score| Arm::from_score(score) == running);
        // One member can empty the bucket, and must not keep a slow speculative arm that way. Every
        // cycle of arms still has a switch that needs a token.
        let is_permitted = |score: &CandidateScore| {
            let arm = Arm::from_score(score);
            current.is_none_or(|current| {
                let is_urgent = 2 * current.score_us > 3 * score.score_us;
                arm.has_concurrent_commit_paths()
                    || (running.is_speculative() && !arm.is_speculative())
                    || self.hysteresis.has_token(situation.input.epoch, is_urgent)
            })
        };
        let best = (scores.iter().min_by_key(|score| (!is_permitted(score), score.score_us)))
            .expect("the consortium's rules allow at least one protocol");
        let (best_arm, is_best_permitted) = (Arm::from_score(best), is_permitted(best));
        let Some(current) = current.cloned() else {
            return (best_arm, Reason::BestRemaining(best.clone()));
        };
        let gain_us = current.score_us as i64 - best.score_us as i64;
        let margin_us = conditions.compute_margin(best.predicted_us as i64);
        let candidate = (best.protocol, best.waits_for_fast_path);
        let Some(has_gained) = self.hysteresis.confirm_gain(candidate, gain_us, margin_us) else {
            return (running, Reason::CurrentWins(current));
        };
        let (winner, is_confirmed) = (best.clone(), has_gained && is_best_permitted);
        let reason = Reason::CandidateWins { winner, current, exceeds_margin: true, is_confirmed };
        (if is_confirmed { best_arm } else { running }, reason)
    }
}
