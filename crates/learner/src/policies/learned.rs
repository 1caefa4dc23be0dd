//! The `learned` policy: the latency model ranks every arm without trials, and a
//! contextual bandit corrects the model from the rewards.

mod scores;
mod trials;

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Epoch, Reason, ReplicaId, Report, SECOND};

use super::rewards::{Reward, RewardMemory};
use super::{Choice, Situation};
use crate::arm::Arm;
use crate::dwell::Dwell;
use crate::features::Features;
use crate::model::{Model, Times};
use crate::reports::{MAX_DELAY_US, MAX_REPORT_AGE};
use scores::Scores;
use trials::Trials;

/// A gain of this many margins is a degradation of the running arm.
const DEGRADATION_MARGINS: i64 = 4;
/// How many decisions in a row a gain must last, unless the network has just changed.
const REQUIRED_WIN_COUNT: u8 = 3;

/// What ran in one recent epoch, so that late reports find their arm.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct PastEpoch {
    epoch: Epoch,
    arm: Arm,
    leader: ReplicaId,
    context_id: Epoch,
    features: Features,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LearnedPolicy {
    ignores_rewards: bool,
    memory: RewardMemory,
    past_epochs: VecDeque<PastEpoch>,
    dwell: Dwell<Arm>,
    trials: Trials,
}

/// Returns the tail latency, or the time that the backlog needs to drain if that is longer.
fn compute_cost(report: &Report, requests_per_s: u32) -> u32 {
    let backlog_us =
        u64::from(report.backlog_request_count) * SECOND / u64::from(requests_per_s.max(1_000));
    backlog_us.clamp(report.tail_latency_us.into(), MAX_DELAY_US.into()) as u32
}

impl LearnedPolicy {
    pub fn create_without_rewards() -> Self {
        Self { ignores_rewards: true, ..Self::default() }
    }

    pub fn choose_action(&mut self, situation: &Situation) -> Choice {
        let Some(model) = &situation.model else { return situation.keep_without_reports() };
        // Faulty members can raise the upper bounds of their links at will, but not the lower ones.
        let model = &model.use_lower_bounds();
        let epoch = situation.input.epoch;
        let features = Features::from_conditions(model.conditions);
        let is_steady = situation.changes.demand.is_steady();
        if !is_steady {
            self.dwell.release_once();
        }
        if situation.is_disturbed() {
            // This epoch measures the disturbance, not the arm.
            self.past_epochs.retain(|past| past.epoch != epoch);
        }
        if !self.ignores_rewards {
            self.learn_from_rewards(situation, model, &features);
        }

        let context = self.memory.enter_context(features, epoch);
        let context_id = context.id;
        self.trials.add_credit();
        let arm = situation.get_current_arm().apply_rules(situation.input);
        let scores = Scores::new(situation, model, context, arm);
        let mut choice = self
            .trials
            .continue_trial(situation, &scores, is_steady)
            .unwrap_or_else(|| self.choose_arm(situation, model, &scores, is_steady));
        choice.scores = scores.export_scores(situation.leader);
        if choice.arm != arm && !self.trials.is_running() {
            self.dwell.record_switch(epoch, arm, choice.arm);
        }
        self.past_epochs.retain(|past| past.epoch + MAX_REPORT_AGE > epoch);
        let (arm, leader) = (choice.arm, situation.leader);
        self.past_epochs.push_back(PastEpoch {
            epoch: epoch + 1,
            arm,
            leader,
            context_id,
            features,
        });
        choice
    }

    /// Credits each new report to the arm and context of the epoch that it measured.
    fn learn_from_rewards(&mut self, situation: &Situation, model: &Model, features: &Features) {
        let replica_count = situation.reports.reports.len();
        let mut predictions: BTreeMap<Epoch, Times> = BTreeMap::new();
        for &reporter in situation.new_reporters {
            if let Some(report) = situation.reports.get_report(reporter)
                && report.latency_sample_count > 0
                && let Some(past) = self.past_epochs.iter().find(|past| past.epoch == report.epoch)
                && past.features.has_similar_demand(features)
                && let Some(context) = self.memory.find_context(past.context_id)
            {
                let predicted_us = predictions.entry(past.epoch).or_insert_with(|| {
                    let order = situation.ranking.create_leader_order(past.leader);
                    model.predict_latencies(past.arm, &model.predict_first_round(past.arm, &order))
                })[reporter];
                let observed_us = compute_cost(report, model.conditions.requests_per_s);
                // A far lower latency was measured on another network.
                if observed_us >= predicted_us / 2 {
                    let reward = Reward { reporter, observed_us, predicted_us };
                    context.add_reward(past.arm, reward, replica_count);
                }
            }
        }
    }

    /// Returns whether a degradation ends the dwell time. No override leads to an arm that one slow
    /// member can degrade.
    fn allows_override(&self, next: Arm) -> bool {
        !next.needs_all_votes() && !next.is_leaderless() && self.dwell.allows_override()
    }

    fn choose_arm(
        &mut self,
        situation: &Situation,
        model: &Model,
        scores: &Scores,
        is_steady: bool,
    ) -> Choice {
        let (epoch, current, best) = (situation.input.epoch, scores.current, scores.find_best());
        let gain_us = current.score_us - best.score_us;
        if scores.find_candidate(current.arm).is_none() {
            return situation.create_choice(
                best.arm,
                Reason::BestRemaining(best.export_score(situation.leader)),
            );
        }
        let winner = (gain_us > scores.margin_us).then_some(best).or(scores.find_return());
        let win_count = self.dwell.record_winner(winner.map(|winner| winner.arm));
        if let Some(winner) = winner {
            let is_degraded = gain_us > DEGRADATION_MARGINS * scores.margin_us;
            // The reports of an epoch in which the load has changed describe the previous load.
            let is_clear = match situation.changes.network.is_recent() {
                true => gain_us > 2 * scores.margin_us,
                false => is_degraded && is_steady,
            };
            let is_confirmed = (win_count >= REQUIRED_WIN_COUNT || is_clear)
                && (self.dwell.has_passed(epoch)
                    || (is_degraded && self.allows_override(winner.arm)));
            let reason = Reason::CandidateWins {
                winner: winner.export_score(situation.leader),
                current: current.export_score(situation.leader),
                exceeds_margin: gain_us > scores.margin_us,
                is_confirmed,
            };
            return situation
                .create_choice(if is_confirmed { winner.arm } else { current.arm }, reason);
        }
        let may_try = is_steady && !situation.is_disturbed() && self.dwell.has_passed(epoch);
        may_try.then(|| self.trials.start_trial(situation, model, scores)).flatten().unwrap_or_else(
            || {
                situation.create_choice(
                    current.arm,
                    Reason::CurrentWins(current.export_score(situation.leader)),
                )
            },
        )
    }
}
