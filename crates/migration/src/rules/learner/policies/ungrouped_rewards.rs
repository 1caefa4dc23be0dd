//! What the rewards of unequal loads establish. Faulty banks see each decision, and can choose
//! their load so that no group of equal loads ever holds a stationary error or a comparison.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::Epoch;

use super::rewards::{Comparison, Rewards};
use super::{Action, Situation};
use crate::rules::learner::features::is_load_lower;
use crate::rules::learner::model::Model;

/// Twice as many as at equal loads, so that the backlog of one step does not count.
const STATIONARY_SAMPLE_COUNT: usize = 6;
/// How long a trial waits for an epoch of its baseline. A lasting error gets a new trial by then.
const MAX_TRIAL_AGE_EPOCHS: Epoch = 128;

/// The epochs before a trial, its own, and those of its baseline that had no higher load.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct TrialRewards {
    action: Action,
    baseline: Action,
    started_in: Epoch,
    /// The lowest load under `action`.
    requests_per_s: Option<u32>,
    rewards: Rewards,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct UngroupedRewards {
    latest: Rewards,
    trial: Option<TrialRewards>,
}

impl UngroupedRewards {
    pub fn record_epoch(&mut self, situation: &Situation, model: &Model) {
        if !situation.changes.network.is_steady() {
            *self = Self::default();
            return;
        }
        if situation.has_failures {
            self.latest.clear_samples();
            return;
        }
        if !model.conditions.is_near_overload() {
            self.latest.add_sample(situation, model);
        }
        // A late report belongs to the previous load, and the higher one gives the shorter backlog.
        let peak_per_s = model.conditions.requests_per_s.max(situation.previous_requests_per_s);
        self.latest.add_reports(situation, model, peak_per_s);
        self.trial.take_if(|trial| situation.input.epoch > trial.started_in + MAX_TRIAL_AGE_EPOCHS);
        if let Some(trial) = &mut self.trial {
            trial.record_epoch(situation, model, peak_per_s);
        }
    }

    pub fn start_trial(&mut self, situation: &Situation, action: Action) {
        self.trial = Some(TrialRewards {
            action: action.clear_mode(),
            baseline: situation.get_running_action().clear_mode(),
            started_in: situation.input.epoch,
            requests_per_s: None,
            rewards: self.latest.clone(),
        });
    }

    pub fn discard_trial(&mut self) {
        self.trial = None;
    }

    pub fn find_stationary_error(&self) -> Option<i64> {
        self.latest.clear_modes().find_stationary_error(STATIONARY_SAMPLE_COUNT)
    }

    /// Returns the latest trial's comparison, once. A cost does not fall as the load rises, so its
    /// differences are upper bounds: they can show that the baseline is slower, but not faster.
    pub fn take_comparison(&mut self) -> Option<Comparison> {
        let trial = self.trial.as_ref()?;
        let comparison = trial.rewards.clear_modes().take_comparison()?;
        (comparison.action == trial.action).then(|| {
            self.discard_trial();
            comparison
        })
    }
}

impl TrialRewards {
    /// `peak_per_s` is the higher load of the ending epoch and the one whose backlog it inherited.
    fn record_epoch(&mut self, situation: &Situation, model: &Model, peak_per_s: u32) {
        let running = situation.get_running_action().clear_mode();
        if running == self.action {
            let lowest_per_s = self.requests_per_s.unwrap_or(u32::MAX);
            self.requests_per_s = Some(lowest_per_s.min(model.conditions.requests_per_s));
            self.rewards.add_sample(situation, model);
        } else if running == self.baseline
            && self.requests_per_s.is_some_and(|load| !is_load_lower(load, peak_per_s))
        {
            self.rewards.add_sample(situation, model);
        }
        self.rewards.add_reports(situation, model, peak_per_s);
    }
}
