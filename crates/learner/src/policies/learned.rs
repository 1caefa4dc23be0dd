//! The `learned` policy: the latency model ranks every arm and leader without trials, and a
//! contextual bandit corrects the model from the rewards.

mod dwell;
mod trials;

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Epoch, ReplicaId, Report, SECOND};

use super::nomination::{compute_lane_excess, nominate_leader};
use super::rewards::{CPU_PRESSURE_PERMILLE, Context, Features, RewardMemory};
use super::{Choice, Situation};
use crate::arm::Arm;
use crate::explain::format_duration;
use crate::model::{Model, Times};
use crate::reports::{MAX_DELAY_US, MAX_REPORT_AGE};
use dwell::Dwell;
use trials::{TrialBudget, estimate_best_case};

/// The least gain for a switch. Each missing report adds one more percent.
const MARGIN_PERCENT: i64 = 5;
/// Gains below this are noise, whatever their share.
const MIN_GAIN_US: i64 = 1_000;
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
    trials: TrialBudget,
    /// Consecutive epochs in which the leader was slow.
    slow_epoch_count: u8,
    /// Spaces the replacements of slow leaders, since a faulty lane can make any leader look slow.
    slow_leader_dwell: Dwell,
}

#[derive(Clone, Copy)]
struct Candidate {
    arm: Arm,
    predicted_us: i64,
    score_us: i64,
    /// Whether rewards support the score.
    is_observed: bool,
}

/// Every allowed arm's score under one leader.
struct Scores {
    candidates: Vec<Candidate>,
    incumbent: Candidate,
    /// The gain that a switch needs.
    margin_us: i64,
}

impl Scores {
    fn new(situation: &Situation, model: &Model, context: &Context, incumbent_arm: Arm) -> Self {
        let order = situation.ranking.create_leader_order(situation.leader);
        let round = model.predict_first_round(&order);
        let incumbent_error = context.get_error(incumbent_arm).unwrap_or(0);
        let create_candidate = |arm: Arm| {
            let predicted_us = i64::from(model.predict_worst_latency(arm, &round));
            let difference = context.compare_errors(arm, incumbent_arm);
            let score_us = (predicted_us + incumbent_error + difference.unwrap_or(0)).max(1);
            Candidate { arm, predicted_us, score_us, is_observed: difference.is_some() }
        };
        let incumbent = create_candidate(incumbent_arm);
        let missing_count = (order.len() - model.conditions.report_count) as i64;
        let margin_percent = MARGIN_PERCENT + missing_count * 31 / order.len() as i64;
        let arms = Arm::list_allowed(&situation.input.protocol_rules);
        Self {
            candidates: arms.into_iter().map(create_candidate).collect(),
            incumbent,
            margin_us: (incumbent.score_us * margin_percent / 100).max(MIN_GAIN_US),
        }
    }

    fn find_best(&self) -> Candidate {
        let best = self.candidates.iter().min_by_key(|candidate| candidate.score_us);
        best.copied().unwrap_or(self.incumbent)
    }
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
        let has_same_network = (self.past_epochs.back())
            .is_some_and(|past| past.features.has_similar_network(&features));
        if !has_same_network {
            self.dwell.release_once();
        }
        let is_steady = has_same_network && model.conditions.links.is_consistent;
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
        let mut choice = self.choose_arm(situation, model, &scores, is_steady);
        choice.scores = (scores.candidates.iter())
            .map(|candidate| {
                let (predicted_us, score_us) = (candidate.predicted_us, candidate.score_us);
                candidate.arm.create_score(situation.leader, predicted_us as u64, score_us as u64)
            })
            .collect();
        self.choose_leader(situation, model, &scores, slow_leader_excess, &mut choice);
        if (choice.arm, choice.leader) != (arm, situation.leader) {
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
        let limit_us = (conditions.round_trip_us * 5 / 2 * SLOW_LEADER_PERCENT / 100)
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
        if !model.conditions.links.is_consistent {
            return;
        }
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
                    model.predict_latencies(past.arm, &model.predict_first_round(&order))
                })[reporter] as i32;
                let error_us =
                    compute_cost(report, model.conditions.requests_per_s) as i32 - predicted_us;
                context.add_error(past.arm, (reporter, replica_count), error_us, predicted_us);
            }
        }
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
        let format_score = |candidate: Candidate| {
            format!("{} at {}", candidate.arm, format_duration(candidate.score_us as u64))
        };
        if let Some(trial) = self.trials.get_trial() {
            if !incumbent.is_observed && is_steady && epoch <= trial.epoch {
                return situation.create_choice(incumbent.arm, "the trial awaits its reports");
            }
            let baseline =
                scores.candidates.iter().find(|candidate| candidate.arm == trial.baseline);
            let is_kept = baseline.is_none_or(|baseline| {
                baseline.is_observed && incumbent.score_us + scores.margin_us < baseline.score_us
            });
            self.trials.finish_trial(is_kept);
            return match baseline.filter(|_| !is_kept) {
                Some(&baseline) => {
                    let (trial, other) = (format_score(incumbent), format_score(baseline));
                    let reason = format!("the trial of {trial} did not beat {other}");
                    situation.create_choice(baseline.arm, reason)
                }
                None => {
                    let reason = format!("the trial of {} succeeded", format_score(incumbent));
                    situation.create_choice(incumbent.arm, reason)
                }
            };
        }
        let gain_us = incumbent.score_us - best.score_us;
        if gain_us > scores.margin_us {
            let comparison = format!("{} beats {}", format_score(best), format_score(incumbent));
            let is_degraded = gain_us > 4 * scores.margin_us;
            if self.dwell.allows_switch(epoch, best.arm, is_degraded) {
                return situation.create_choice(best.arm, comparison);
            }
            let reason = format!("{comparison}, but the dwell time has not passed");
            return situation.create_choice(incumbent.arm, reason);
        }
        if is_steady
            && !situation.has_failures
            && self.dwell.has_passed(epoch)
            && let Some((best_case_us, arm)) = (scores.candidates.iter())
                .filter(|candidate| incumbent.is_observed && !candidate.is_observed)
                .map(|candidate| (estimate_best_case(model, &incumbent, candidate), candidate.arm))
                .min_by_key(|&(best_case_us, _)| best_case_us)
            && best_case_us + 3 * scores.margin_us < incumbent.score_us
            && self.trials.start_trial(epoch + 1, incumbent.arm)
        {
            let reason = format!(
                "trial of {arm}: {} exceeds its prediction of {}",
                format_score(incumbent),
                format_duration(incumbent.predicted_us as u64)
            );
            return situation.create_choice(arm, reason);
        }
        let reason = format!("no arm beats {} by the margin", format_score(incumbent));
        situation.create_choice(incumbent.arm, reason)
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
        let (epoch, leader, arm) = (situation.input.epoch, situation.leader, choice.arm);
        let Some((nominee_us, nominee)) = nominate_leader(situation, model, arm) else { return };
        let error_us = scores.incumbent.score_us - scores.incumbent.predicted_us;
        let score_us = (i64::from(nominee_us) + error_us).max(1) as u64;
        choice.scores.push(arm.create_score(nominee, nominee_us.into(), score_us));
        let is_new_leader = leader != situation.configuration.leader_order[0];
        if let Some(excess_us) = slow_leader_excess_us {
            let excess = format_duration(excess_us.into());
            choice.reason +=
                &format!("; leader {leader} adds {excess}, member {nominee} takes over");
            (choice.leader, choice.slow_leader) = (nominee, Some(leader));
            self.slow_epoch_count = 0;
            return self.slow_leader_dwell.extend_time(epoch);
        }
        if self.trials.get_trial().is_some() || !(is_new_leader || self.dwell.has_passed(epoch)) {
            return;
        }
        let lower_model = model.use_lower_bounds();
        let round = lower_model.predict_first_round(&situation.ranking.create_leader_order(leader));
        let gain_us =
            i64::from(lower_model.predict_worst_latency(arm, &round)) - i64::from(nominee_us);
        if model.conditions.links.is_consistent && gain_us > scores.margin_us {
            let gain = format_duration(gain_us as u64);
            choice.reason += &format!("; leader {nominee} saves the worst bank {gain}");
            choice.leader = nominee;
        }
    }
}
