//! The `learned` and `model` policies. They run the arm with the least sum of its replayed latency
//! and its residual. `model` learns no residuals.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{CandidateScore, ProtocolKind, Reason, ReplicaId, Rules};

use super::residuals::{Residuals, Subject};
use super::samples::{BUSY_PERMILLE, create_sample};
use super::{Choice, Situation};
use crate::arm::Arm;
use crate::conditions::Conditions;
use crate::hysteresis::Hysteresis;
use crate::replay::Predictor;

/// Added to the other arms with a leader. Racing `zyzzyva` gains at once when its fast path recovers.
const PENALTY_PERCENT: i64 = 8;
/// Added to `leaderless`, for the stalls that any member can cause. Liars can move a score by about as much.
const ROUND_PENALTY_PERCENT: i64 = 3;
/// After a rise of the load by more than this factor, the reports do not show its queues yet.
const LOAD_STEP_FACTOR: u32 = 4;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LearnedPolicy {
    pub ignores_rewards: bool,
    residuals: Residuals,
    hysteresis: Hysteresis<ProtocolKind>,
    previous_requests_per_s: Option<u32>,
}

impl LearnedPolicy {
    pub fn create_without_rewards() -> Self {
        Self { ignores_rewards: true, ..Self::default() }
    }

    pub fn get_leader_residual(&self, leader: ReplicaId) -> i64 {
        self.residuals.get_residual(Subject::Leader(leader), u32::MAX)
    }

    pub fn record_stall(&mut self, situation: &Situation, is_lane_dropped: bool) -> Option<Reason> {
        self.residuals.select_context(situation.network, situation.input.ledger_time);
        let suspension_us = self.residuals.record_stall(is_lane_dropped)?;
        Some(Reason::RoundsStalled { suspension_us })
    }

    /// An arm without a residual takes the part of a robust arm's that it cannot avoid.
    fn estimate_residual(&self, running: Arm, arm: Arm, conditions: &Conditions) -> i64 {
        let get_residual = |arm: Arm| {
            self.residuals.get_protocol_residual(arm.protocol, conditions.requests_per_s)
        };
        let inherit_residual = |other: Arm| {
            if conditions.cpu_permille >= BUSY_PERMILLE {
                // Only fewer messages relieve a busy CPU. Acks and header signatures remain.
                let [own_count, other_count] =
                    [arm, other].map(|arm| arm.get_message_percent() + 100);
                get_residual(other) * own_count as i64 / other_count as i64
            } else {
                // A speculative arm waits for all that the running one does.
                let is_inherited = arm.is_speculative() && other.protocol == running.protocol;
                get_residual(other) * i64::from(is_inherited)
            }
        };
        let arms = ProtocolKind::ALL.map(Arm::from_protocol).into_iter();
        match get_residual(arm) {
            0 => arms.filter(|arm| !arm.is_speculative()).map(inherit_residual).fold(0, i64::max),
            own_us => own_us,
        }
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
            let rules = Rules::from_version(situation.configuration.rules_version);
            self.residuals.record_sample(sample, rules);
        }
        let running = situation.get_current_arm();
        let score_arm = |arm: Arm| {
            let predicted_us = i64::from(predictor.predict_arm(arm).latency_us);
            let penalty_us = if arm.is_leaderless() {
                let stall_us = situation.configuration.view_timeout_us as i64;
                predicted_us * ROUND_PENALTY_PERCENT / 100
                    + stall_us * i64::from(self.residuals.has_recent_stall())
            } else {
                predicted_us * i64::from(!arm.has_concurrent_commit_paths()) * PENALTY_PERCENT / 100
            };
            let score_us =
                predicted_us + penalty_us + self.estimate_residual(running, arm, conditions);
            arm.create_score(situation.leader, predicted_us as u64, score_us.max(1) as u64)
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
        let is_load_step = (self.previous_requests_per_s.replace(conditions.requests_per_s))
            .is_some_and(|previous_per_s| {
                conditions.requests_per_s / LOAD_STEP_FACTOR > previous_per_s
            });
        // One member can empty the bucket, and must not keep a slow speculative arm that way. Every
        // cycle of arms still has a switch that needs a token.
        let is_permitted = |score: &CandidateScore| {
            let arm = Arm::from_score(score);
            current.is_none_or(|current| {
                // The reserve is for a slow arm. Only a residual shows that, except for `leaderless`.
                let expected_us = current.predicted_us * u64::from(!running.is_leaderless());
                let is_urgent = 2 * current.score_us > 3 * score.score_us.max(expected_us);
                let is_premature = (is_load_step || conditions.is_saturated())
                    && arm.is_speculative()
                    && !running.is_speculative();
                arm.has_concurrent_commit_paths()
                    || (running.is_speculative() && !arm.is_speculative())
                    || (self.hysteresis.has_token(situation.input.epoch, is_urgent)
                        && !is_premature)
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
        let Some(has_gained) = self.hysteresis.confirm_gain(best.protocol, gain_us, margin_us)
        else {
            return (running, Reason::CurrentWins(current));
        };
        let (winner, is_confirmed) = (best.clone(), has_gained && is_best_permitted);
        let reason = Reason::CandidateWins { winner, current, exceeds_margin: true, is_confirmed };
        (if is_confirmed { best_arm } else { running }, reason)
    }
}
