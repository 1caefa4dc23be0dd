//! The `learned` and `model` policies. They run the action with the best score, and `learned`
//! also tries an action whose score may be wrong.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Epoch, Reason, ReplicaId};

use super::latency_table::{Factor, LatencyTable};
use super::priors::estimate_round_cost;
use super::reward_history::RewardHistory;
use super::scores::{Candidate, Scores};
use super::{Action, Choice, Situation};
use crate::rules::learner::arm::Arm;
use crate::rules::learner::dwell::Dwell;
use crate::rules::learner::features::Features;
use crate::rules::learner::model::Model;

/// The most epochs for which a trial waits for a quorum of reports.
const MAX_TRIAL_EPOCHS: Epoch = 2;

/// A trial returns to its baseline, which completes the comparison.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Trial {
    baseline: Action,
    last_epoch: Epoch,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct LearnedPolicy {
    pub ignores_rewards: bool,
    table: LatencyTable,
    rewards: RewardHistory,
    selection: Selection,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Selection {
    dwell: Dwell<Arm>,
    trial: Option<Trial>,
    /// The time between trials, and the rate of the switches that do not wait for `dwell`.
    trial_dwell: Dwell<Arm>,
}

impl LearnedPolicy {
    pub fn create_without_rewards() -> Self {
        Self { ignores_rewards: true, ..Self::default() }
    }

    pub fn get_leader_offset(&self, leader: ReplicaId) -> i64 {
        self.table.estimate_offset(Factor::Leader(Some(leader)))
    }

    /// Records a stall of `leaderless`, which costs a view timeout.
    pub fn record_stall(&mut self, situation: &Situation) -> Reason {
        self.set_context(situation);
        let stall_us = situation.configuration.view_timeout_us as i64;
        Reason::RoundsStalled { suspension_us: self.table.record_stall(stall_us) }
    }

    fn set_context(&mut self, situation: &Situation) {
        let features: Features = situation.changes.features.unwrap_or_default();
        self.table.set_context(
            features,
            situation.input.ledger_time,
            estimate_round_cost(situation),
        );
        self.table.peak_requests_per_s = self.rewards.find_recurring_peak();
        self.table.rules_version = situation.configuration.rules_version;
    }

    /// Returns whether the ending epoch is a sample.
    fn learn_from_rewards(&mut self, situation: &Situation, model: &Model) -> bool {
        if self.ignores_rewards {
            return false;
        }
        let is_sampled = self.rewards.record_epoch(situation, model);
        let running = situation.get_running_action();
        let is_significant = |rise_us: i64| 3 * rise_us > model.conditions.wait_us.into();
        if let Some(comparison) = self.rewards.take_comparison(is_significant) {
            self.table.record_comparison(&comparison);
        } else if running.arm.needs_all_votes()
            && let Some(rise_us) = self.rewards.take_rise()
            && is_significant(rise_us)
        {
            self.table.record_rise(running, rise_us);
        } else if situation.configuration.rules_version >= 4
            && running.arm.is_speculative()
            && (self.table.has_measured(running) || self.selection.delays_trials(situation))
            && let Some(error_us) = self.rewards.find_stationary_error()
            && let rise_us = self.table.compute_unexplained_error(running, error_us)
            && is_significant(rise_us)
        {
            // No trial will attribute this error, and a faulty member may have spoiled the last.
            self.table.record_rise(running, rise_us);
        }
        is_sampled
    }

    pub fn choose_action(&mut self, situation: &Situation) -> Choice {
        let Some(model) = &situation.model else { return situation.keep_without_reports() };
        // Faulty members can raise the upper bounds of their links at will, but not the lower ones.
        let model = &model.use_lower_bounds();
        self.set_context(situation);
        let is_sampled = self.learn_from_rewards(situation, model);
        let Self { table, rewards, selection, .. } = self;
        if !situation.changes.demand.is_steady() || situation.have_rounds_stalled {
            selection.dwell.release_once(situation.input.epoch);
        }

        let running = situation.get_running_action();
        let error_us = rewards.active.find_latest_error();
        let scores = Scores::new(situation, model, table, error_us);
        let current = scores.score_arm(running.arm.apply_rules(situation.input));
        let margin_us = scores.compute_margin(current);
        let choice = (selection.continue_trial(situation, &scores, is_sampled, error_us))
            .or_else(|| selection.choose_better_arm(situation, &scores, current, margin_us))
            .or_else(|| {
                let error_us = rewards.find_stationary_error()?;
                let choice = selection.start_trial(situation, &scores, current, error_us)?;
                rewards.start_trial(situation, Action { arm: choice.arm, leader: choice.leader });
                Some(choice)
            })
            .unwrap_or(Choice::new(current.action, Reason::CurrentWins(current.export_score())));
        Choice { scores: scores.candidates.iter().map(Candidate::export_score).collect(), ..choice }
    }
}

impl Selection {
    /// One member can raise the dwell time, so it must not keep a slow speculative arm. It still
    /// bounds the switches, since each such departure needs a return, which waits.
    fn permits_switch(&self, situation: &Situation, from: &Candidate, to: &Candidate) -> bool {
        self.dwell.has_passed(situation.input.epoch)
            || (situation.configuration.rules_version >= 4
                && from.action.arm.is_speculative()
                && !to.action.arm.is_speculative())
    }

    /// Returns whether the dwell times keep the running speculative arm from getting a trial.
    fn delays_trials(&self, situation: &Situation) -> bool {
        let (epoch, rules) = (situation.input.epoch, &situation.input.protocol_rules);
        let is_switch_delayed = !self.dwell.has_passed(epoch)
            && Arm::list_allowed(rules).into_iter().all(Arm::is_speculative);
        self.trial.is_none() && (is_switch_delayed || !self.trial_dwell.has_passed(epoch))
    }

    /// Returns whether the rewards justify leaving a slow speculative arm for any other during the
    /// dwell time. Faulty members can slow each in turn, so such switches have a rate limit.
    fn permits_early_switch(
        &self,
        situation: &Situation,
        from: &Candidate,
        to: &Candidate,
    ) -> bool {
        situation.configuration.rules_version >= 4
            && from.action.arm.is_speculative()
            && 3 * (from.error_us - to.error_us) > from.predicted_us + from.error_us
            && !self.trial_dwell.exceeds_switch_rate(situation.input.epoch)
    }

    fn choose_better_arm(
        &mut self,
        situation: &Situation,
        scores: &Scores,
        current: Candidate,
        margin_us: i64,
    ) -> Option<Choice> {
        let is_forced = !scores.is_allowed(current.action);
        let is_permitted = |other: &Candidate| {
            is_forced
                || self.permits_switch(situation, &current, other)
                || self.permits_early_switch(situation, &current, other)
        };
        // If no switch is permitted, the best candidate's gains add up until one is.
        let best =
            scores.candidates.iter().min_by_key(|other| (!is_permitted(other), other.score_us))?;
        let is_best_permitted = is_permitted(best);
        let (epoch, gain_us) = (situation.input.epoch, current.score_us - best.score_us);
        // The load chooses the replication mode, which must not disguise a reversal.
        let [current_arm, best_arm] = [current.action, best.action].map(|action| {
            match situation.configuration.rules_version >= 4 {
                true => action.clear_mode().arm,
                false => action.arm,
            }
        });
        let mut reason = Reason::BestRemaining(best.export_score());
        if !is_forced {
            let is_confirmed =
                self.dwell.confirm_gain(best_arm, gain_us, margin_us)? && is_best_permitted;
            reason = Reason::CandidateWins {
                winner: best.export_score(),
                current: current.export_score(),
                exceeds_margin: true,
                is_confirmed,
            };
            if !is_confirmed {
                return Some(Choice::new(current.action, reason));
            }
            if !self.permits_switch(situation, &current, best) {
                self.trial_dwell.charge_switch(epoch);
            }
        }
        self.dwell.record_switch(
            situation.configuration.rules_version,
            epoch,
            current_arm,
            best_arm,
        );
        Some(Choice::new(best.action, reason))
    }

    fn start_trial(
        &mut self,
        situation: &Situation,
        scores: &Scores,
        current: Candidate,
        error_us: i64,
    ) -> Option<Choice> {
        let (epoch, baseline) = (situation.input.epoch, situation.get_compared_action());
        if current.action != baseline || !self.trial_dwell.has_passed(epoch) {
            return None;
        }
        let candidate = scores.find_trial(current, error_us, |other| {
            self.permits_switch(situation, &current, other)
        })?;
        self.trial_dwell.extend_time(epoch);
        self.trial = Some(Trial { baseline, last_epoch: epoch + MAX_TRIAL_EPOCHS });
        let reason = Reason::TrialStarts {
            candidate: candidate.export_score(),
            current: current.export_measurement(error_us),
        };
        Some(Choice::new(candidate.action, reason))
    }

    /// `error_us` is that of the running action, if it has been measured.
    fn continue_trial(
        &mut self,
        situation: &Situation,
        scores: &Scores,
        is_sampled: bool,
        error_us: Option<i64>,
    ) -> Option<Choice> {
        let (trial, running) = (self.trial.take()?, situation.get_running_action());
        let continued = situation.get_compared_action();
        let is_undisturbed = is_sampled && scores.is_allowed(continued);
        // After a step, the load is not the one that called for the trial. The next epoch's may be.
        let is_measured = error_us.is_some() && situation.changes.demand.is_steady();
        if is_undisturbed && !is_measured && situation.input.epoch < trial.last_epoch {
            self.trial = Some(trial);
            return Some(Choice::new(continued, Reason::TrialAwaitsReports));
        }
        let mut baseline = scores.score_arm(trial.baseline.arm);
        if !scores.is_allowed(baseline.action) || scores.table.has_compared(running, trial.baseline)
        {
            return None;
        }
        let leader = trial.baseline.leader;
        if is_undisturbed && situation.ranking.is_eligible(leader) {
            baseline = scores.score_action(Action { leader, ..baseline.action });
        }
        let reason = Reason::TrialMeasured {
            candidate: scores.score_action(running).export_measurement(error_us.unwrap_or(0)),
            baseline: baseline.export_score(),
        };
        Some(Choice::new(baseline.action, reason))
    }
}
