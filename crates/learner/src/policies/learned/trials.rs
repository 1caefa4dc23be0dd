//! Trials. The model is nearly a lower bound, so a trial can only gain what the running arm loses
//! against its own prediction. A trial always returns to the baseline and measures it again, so
//! that a disturbance that happens to end meanwhile is not credited to the tried arm.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Epoch, ProtocolKind, Reason, TipMode};

use super::scores::{Candidate, Scores};
use crate::arm::Arm;
use crate::features::CPU_PRESSURE_PERMILLE;
use crate::model::Model;
use crate::policies::rewards::Evidence;
use crate::policies::{Choice, Situation};

/// A trial takes at most two epochs, so in steady conditions trials take under 1% of the time.
const TRIAL_COST: u32 = 256;
/// Each consecutive failure but the first doubles the cost, up to this many times.
const MAX_DOUBLING_COUNT: u32 = 3;
/// A trial needs a best case that gains this many margins.
const TRIAL_MARGINS: i64 = 3;
/// From this utilisation of the links on, the batches explain the error, and no protocol has fewer.
const BUSY_LINKS_PERMILLE: u32 = 300;

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Trial {
    arm: Arm,
    baseline: Arm,
    /// The first epoch of the present stage: the tried arm, and then the baseline again.
    stage_epoch: Epoch,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Trials {
    /// Grows by one in each decision.
    credit: u32,
    failure_count: u32,
    trial: Option<Trial>,
}

impl Default for Trials {
    /// A new cluster has credit for two trials.
    fn default() -> Self {
        Self { credit: 2 * TRIAL_COST, failure_count: 0, trial: None }
    }
}

impl Trials {
    pub fn add_credit(&mut self) {
        self.credit = (self.credit + 1).min(TRIAL_COST << MAX_DOUBLING_COUNT);
    }

    pub fn is_running(&self) -> bool {
        self.trial.is_some()
    }

    /// Starts a trial of the arm with the best case, if that gains enough and the budget allows.
    pub fn start_trial(
        &mut self,
        situation: &Situation,
        model: &Model,
        scores: &Scores,
    ) -> Option<Choice> {
        let current = scores.current;
        let (best_case_us, candidate) = (scores.candidates.iter())
            .map(|candidate| (estimate_best_case(model, &current, candidate), candidate))
            .min_by_key(|&(best_case_us, _)| best_case_us)?;
        if scores.current_evidence != Evidence::Settled
            || model.conditions.egress_permille >= BUSY_LINKS_PERMILLE
            || best_case_us + TRIAL_MARGINS * scores.margin_us >= current.score_us
        {
            return None;
        }
        self.credit =
            self.credit.checked_sub(TRIAL_COST << self.failure_count.saturating_sub(1))?;
        let stage_epoch = situation.input.epoch + 1;
        self.trial = Some(Trial { arm: candidate.arm, baseline: current.arm, stage_epoch });
        let reason = Reason::TrialStarts {
            candidate: candidate.export_score(situation.leader),
            current: current.export_score(situation.leader),
        };
        Some(situation.create_choice(candidate.arm, reason))
    }

    /// Returns the trial's next step. Returns `None` once the scores decide again.
    pub fn continue_trial(
        &mut self,
        situation: &Situation,
        scores: &Scores,
        is_steady: bool,
    ) -> Option<Choice> {
        let (trial, epoch, current) = (self.trial.take()?, situation.input.epoch, scores.current);
        if scores.current_evidence == Evidence::None && is_steady && epoch <= trial.stage_epoch {
            self.trial = Some(trial);
            return Some(situation.create_choice(current.arm, Reason::TrialAwaitsReports));
        }
        if current.arm == trial.arm {
            let baseline = scores.find_candidate(trial.baseline)?;
            self.trial = Some(Trial { stage_epoch: epoch + 1, ..trial });
            let reason = Reason::TrialMeasured {
                candidate: current.export_score(situation.leader),
                baseline: baseline.export_score(situation.leader),
            };
            return Some(situation.create_choice(baseline.arm, reason));
        }
        if scores.find_candidate(trial.arm)?.score_us + scores.margin_us < current.score_us {
            (self.credit, self.failure_count) = (self.credit + TRIAL_COST, 0);
        } else {
            self.failure_count = (self.failure_count + 1).min(MAX_DOUBLING_COUNT + 1);
        }
        None
    }
}

/// Returns the messages that a replica handles for one block, in percent of `pbft`'s.
fn get_message_cost(arm: Arm) -> i64 {
    match arm.protocol {
        ProtocolKind::Zyzzyva if arm.waits_for_fast_path => 55,
        ProtocolKind::Pbft | ProtocolKind::Zyzzyva => 100,
        ProtocolKind::CheapBft => 70,
        ProtocolKind::Sbft => 40,
        ProtocolKind::Prime | ProtocolKind::Leaderless => 120,
        ProtocolKind::HotStuff2 => 30,
    }
}

/// Returns the latency of `candidate` if it avoids the likely cause of the running arm's error.
fn estimate_best_case(model: &Model, current: &Candidate, candidate: &Candidate) -> i64 {
    if let Some(drift_us) = candidate.drift_us {
        return candidate.score_us - drift_us;
    }
    let conditions = model.conditions;
    let (arm, current_arm) = (candidate.arm, current.arm);
    let error_us = (current.score_us - current.predicted_us).max(0);
    let waits_for_data = conditions.loss_ppm > 2_000 || conditions.has_frequent_fetches;
    let certifies_tips =
        (current_arm.tip_mode, arm.tip_mode) == (TipMode::Optimistic, TipMode::Certified);
    let avoided_percent = if waits_for_data && certifies_tips {
        100
    } else if conditions.cpu_permille >= CPU_PRESSURE_PERMILLE {
        100 - 100 * get_message_cost(arm) / get_message_cost(current_arm)
    } else if arm.protocol != current_arm.protocol {
        // No cause is known, so only an error above half of the prediction counts.
        let unexplained_us = (error_us - current.predicted_us / 2).max(0);
        100 * unexplained_us / error_us.max(1)
    } else {
        0
    };
    candidate.score_us - error_us * avoided_percent / 100
}
