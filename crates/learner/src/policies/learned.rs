//! The `learned` policy: the latency model ranks every arm and leader without trials, and a
//! contextual bandit corrects the model from the rewards.

mod dwell;
mod scores;
mod streak;
mod trials;

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Epoch, Reason, ReplicaId, Report, SECOND};

use super::nomination::{compute_lane_excess, nominate_leader};
use super::rewards::{CPU_PRESSURE_PERMILLE, Features, Reward, RewardMemory};
use super::{Choice, Situation};
use crate::arm::Arm;
use crate::model::{Model, Times};
use crate::reports::{MAX_DELAY_US, MAX_REPORT_AGE};
use crate::statistics::{Random, Stream};
use dwell::Dwell;
use scores::Scores;
use streak::Streak;
use trials::Trials;

/// A gain of this many margins is a degradation of the incumbent.
const DEGRADATION_MARGINS: i64 = 4;
/// How many decisions in a row a gain must last, unless the network has just changed.
const ARM_STREAK_LENGTH: u8 = 3;
const LEADER_STREAK_LENGTH: u8 = 4;
/// A change of network counts as recent for this many epochs, while late reports arrive.
const RECENT_CHANGE_EPOCHS: Epoch = 2;
/// A leader that adds this share of the predicted latency is slow.
const SLOW_LEADER_PERCENT: u32 = 10;
const MIN_SLOW_LEADER_EXCESS_US: u32 = 5_000;
const SLOW_LEADER_EPOCHS: u8 = 2;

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
    memory: RewardMemory,
    past_epochs: VecDeque<PastEpoch>,
    dwell: Dwell,
    trials: Trials,
    network_changed_in: Epoch,
    arm_streak: Streak<Arm>,
    leader_streak: Streak<ReplicaId>,
    /// Consecutive epochs in which the leader was slow.
    slow_epoch_count: u8,
    /// Spaces the replacements of slow leaders, since a faulty lane can make any leader look slow.
    slow_leader_dwell: Dwell,
}

/// Returns the tail latency, or the time that the backlog needs to drain if that is longer.
fn compute_cost(report: &Report, requests_per_s: u32) -> u32 {
    let backlog_us =
        u64::from(report.backlog_request_count) * SECOND / u64::from(requests_per_s.max(1_000));
    backlog_us.clamp(report.tail_latency_us.into(), MAX_DELAY_US.into()) as u32
}

impl LearnedPolicy {
    pub fn choose_action(&mut self, situation: &Situation) -> Choice {
        let Some(model) = &situation.model else { return situation.keep_without_reports() };
        let epoch = situation.input.epoch;
        let features = Features::from_conditions(model.conditions);
        let is_steady = (self.past_epochs.back())
            .is_some_and(|past| past.features.has_similar_network(&features));
        if !is_steady {
            self.network_changed_in = epoch;
            self.dwell.release_once();
        }
        let slow_leader_excess = self.check_leader(situation, model, is_steady);
        if situation.has_failures || (1..=SLOW_LEADER_EPOCHS).contains(&self.slow_epoch_count) {
            // The leader is to blame for this epoch, not the arm.
            self.past_epochs.retain(|past| past.epoch != epoch);
        }
        self.learn_from_rewards(situation, model, &features);

        let context = self.memory.enter_context(features, epoch);
        let context_id = context.id;
        self.trials.add_credit(context_id == epoch);
        let arm = situation.get_current_arm().apply_rules(&situation.input.protocol_rules);
        let scores = Scores::new(situation, model, context, arm);
        let mut choice = self
            .trials
            .continue_trial(situation, &scores, is_steady)
            .unwrap_or_else(|| self.choose_arm(situation, model, &scores, is_steady));
        choice.scores = scores.export_scores(situation.leader);
        self.choose_leader(situation, model, &scores, slow_leader_excess, &mut choice);
        if (choice.arm, choice.leader) != (arm, situation.leader) && !self.trials.is_running() {
            self.dwell.record_switch(epoch, (arm, situation.leader), (choice.arm, choice.leader));
        }
        self.past_epochs.retain(|past| past.epoch + MAX_REPORT_AGE > epoch);
        let (arm, leader) = (choice.arm, choice.leader);
        self.past_epochs.push_back(PastEpoch {
            epoch: epoch + 1,
            arm,
            leader,
            context_id,
            features,
        });
        choice
    }

    /// Returns the delay that the leader adds, once it has been slow for long enough.
    fn check_leader(
        &mut self,
        situation: &Situation,
        model: &Model,
        is_steady: bool,
    ) -> Option<u32> {
        let conditions = model.conditions;
        let network_latency_us = conditions.round_trip_us * 5 / 2;
        // Overload delays every step, so a slow leader must explain half of the whole delay.
        let limit_us = (network_latency_us * SLOW_LEADER_PERCENT / 100)
            .max(conditions.latency_us.saturating_sub(network_latency_us) / 2)
            .max(MIN_SLOW_LEADER_EXCESS_US + conditions.sync_us);
        let excess_us = compute_lane_excess(situation, model, limit_us);
        let is_slow = excess_us > limit_us
            && is_steady
            && conditions.cpu_permille < CPU_PRESSURE_PERMILLE
            && situation.leader == situation.configuration.leader_order[0];
        self.slow_epoch_count = if is_slow { self.slow_epoch_count.saturating_add(1) } else { 0 };
        let is_due = self.slow_leader_dwell.has_passed(situation.input.epoch);
        (self.slow_epoch_count >= SLOW_LEADER_EPOCHS && is_due).then_some(excess_us)
    }

    /// Credits each new report to the arm and context of the epoch that it measured.
    fn learn_from_rewards(&mut self, situation: &Situation, model: &Model, features: &Features) {
        let replica_count = situation.reports.reports.len();
        let mut predictions: BTreeMap<Epoch, [Times; 2]> = BTreeMap::new();
        for &reporter in situation.new_reporters {
            if let Some(report) = situation.reports.get_report(reporter)
                && report.latency_sample_count > 0
                && let Some(past) = self.past_epochs.iter().find(|past| past.epoch == report.epoch)
                && past.features.has_similar_demand(features)
                && let Some(context) = self.memory.find_context(past.context_id)
            {
                let bounds = predictions.entry(past.epoch).or_insert_with(|| {
                    let order = situation.ranking.create_leader_order(past.leader);
                    [model.use_lower_bounds(), *model].map(|model| {
                        model.predict_latencies(past.arm, &model.predict_first_round(&order))
                    })
                });
                let (low_us, high_us) = (bounds[0][reporter], bounds[1][reporter]);
                let predicted_us = low_us.midpoint(high_us);
                let observed_us = compute_cost(report, model.conditions.requests_per_s);
                // Disputed links would let liars choose the error, and a far lower latency was
                // measured on another network.
                if low_us.abs_diff(high_us) <= observed_us / 8 && observed_us >= predicted_us / 2 {
                    let reward = Reward { reporter, observed_us, predicted_us };
                    context.add_reward(past.arm, reward, replica_count);
                }
            }
        }
    }

    fn is_clear_after_change(&self, epoch: Epoch, gain_us: i64, scores: &Scores) -> bool {
        epoch <= self.network_changed_in + RECENT_CHANGE_EPOCHS && gain_us > 2 * scores.margin_us
    }

    fn choose_arm(
        &mut self,
        situation: &Situation,
        model: &Model,
        scores: &Scores,
        is_steady: bool,
    ) -> Choice {
        let (epoch, incumbent, best) =
            (situation.input.epoch, scores.incumbent, scores.find_best());
        let gain_us = scores.confirm_gain(situation, model, best);
        let winner = (gain_us > scores.margin_us).then_some(best).or(scores.find_return());
        let streak_length = self.arm_streak.record_winner(winner.map(|winner| winner.arm));
        if let Some(winner) = winner {
            let is_degraded = gain_us > DEGRADATION_MARGINS * scores.margin_us;
            let is_confirmed = streak_length >= ARM_STREAK_LENGTH
                || is_degraded
                || self.is_clear_after_change(epoch, gain_us, scores);
            let is_confirmed =
                is_confirmed && self.dwell.allows_switch(epoch, winner.arm, is_degraded);
            let reason = Reason::CandidateWins {
                winner: winner.export_score(situation.leader),
                incumbent: incumbent.export_score(situation.leader),
                exceeds_margin: gain_us > scores.margin_us,
                is_confirmed,
            };
            return situation
                .create_choice(if is_confirmed { winner.arm } else { incumbent.arm }, reason);
        }
        let may_try = is_steady && !situation.has_failures && self.dwell.has_passed(epoch);
        may_try.then(|| self.trials.start_trial(situation, model, scores)).flatten().unwrap_or_else(
            || {
                situation.create_choice(
                    incumbent.arm,
                    Reason::IncumbentWins(incumbent.export_score(situation.leader)),
                )
            },
        )
    }

    /// Compares a nominee on the links' upper bounds with the incumbent on their lower bounds, so
    /// that disputed claims cannot cause a move.
    fn choose_leader(
        &mut self,
        situation: &Situation,
        model: &Model,
        scores: &Scores,
        slow_leader_excess_us: Option<u32>,
        choice: &mut Choice,
    ) {
        let (epoch, arm) = (situation.input.epoch, choice.arm);
        if let Some(excess_us) = slow_leader_excess_us {
            let mut random = Random::new(situation.cluster_id, Stream::Ties, epoch);
            let slow_leader = situation.leader;
            choice.slow_leader = Some(slow_leader);
            choice.leader = situation.ranking.draw_successor(slow_leader, &mut random);
            choice.reasons.push(Reason::LeaderAddsDelay {
                leader: slow_leader,
                excess_us: excess_us.into(),
                successor: choice.leader,
            });
            self.slow_epoch_count = 0;
            self.slow_leader_dwell.extend_time(epoch);
        }
        let previous_nominee = self.leader_streak.get_candidate();
        let nomination = nominate_leader(situation, model, arm, previous_nominee, scores.margin_us);
        let Some((nominee_us, nominee)) = nomination else { return };
        let error_us = scores.incumbent.score_us - scores.incumbent.predicted_us;
        let score_us = (i64::from(nominee_us) + error_us).max(1) as u64;
        choice.scores.push(arm.create_score(nominee, nominee_us.into(), score_us));
        let leader = choice.leader;
        let lower_model = model.use_lower_bounds();
        let round = lower_model.predict_first_round(&situation.ranking.create_leader_order(leader));
        let gain_us =
            i64::from(lower_model.predict_worst_latency(arm, &round)) - i64::from(nominee_us);
        let is_better = gain_us > scores.margin_us;
        let is_confirmed = self.leader_streak.record_winner(is_better.then_some(nominee))
            >= LEADER_STREAK_LENGTH
            || self.is_clear_after_change(epoch, gain_us, scores);
        let is_new_leader = leader != situation.configuration.leader_order[0];
        let may_move = !self.trials.is_running() && self.dwell.has_passed(epoch);
        if (is_new_leader && is_better) || (may_move && is_confirmed) {
            choice.reasons.push(Reason::NomineeIsFaster { nominee, gain_us: gain_us as u64 });
            choice.leader = nominee;
        }
    }
}
