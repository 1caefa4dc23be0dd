//! Trials of arms without rewards. The model is nearly a lower bound, so a trial can only gain
//! what the incumbent loses against its own prediction.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Epoch, ProtocolKind, TipMode};

use super::Candidate;
use crate::arm::Arm;
use crate::model::Model;
use crate::policies::rewards::CPU_PRESSURE_PERMILLE;

/// A trial takes at most two epochs, so in steady conditions trials take under 1% of the time.
const TRIAL_COST: u32 = 256;
/// Each consecutive failure doubles the cost, up to this many times.
const MAX_FAILURE_COUNT: u32 = 3;

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Trial {
    /// The first epoch of the trial.
    pub epoch: Epoch,
    pub baseline: Arm,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct TrialBudget {
    /// Grows by one in each decision.
    credit: u32,
    failure_count: u32,
    trial: Option<Trial>,
}

impl TrialBudget {
    /// A context that was never met is worth two trials at the lowest cost.
    pub fn add_credit(&mut self, is_new_context: bool) {
        self.credit = (self.credit + 1).min(TRIAL_COST << MAX_FAILURE_COUNT);
        if is_new_context {
            (self.credit, self.failure_count) = (2 * TRIAL_COST, 0);
        }
    }

    pub fn get_trial(&self) -> Option<Trial> {
        self.trial
    }

    /// Returns false if the budget does not cover a trial.
    pub fn start_trial(&mut self, epoch: Epoch, baseline: Arm) -> bool {
        let cost = TRIAL_COST << self.failure_count.saturating_sub(1);
        let Some(credit) = self.credit.checked_sub(cost) else { return false };
        (self.credit, self.trial) = (credit, Some(Trial { epoch, baseline }));
        true
    }

    pub fn finish_trial(&mut self, is_success: bool) {
        self.trial = None;
        if is_success {
            (self.credit, self.failure_count) = (self.credit + TRIAL_COST, 0);
        } else {
            self.failure_count = (self.failure_count + 1).min(MAX_FAILURE_COUNT + 1);
        }
    }
}

/// Returns the messages that a replica handles for one block, in percent of `pbft`'s.
fn get_message_cost(arm: Arm) -> i64 {
    match arm.protocol {
        ProtocolKind::Zyzzyva if arm.waits_for_fast_path => 55,
        ProtocolKind::Pbft | ProtocolKind::Zyzzyva => 100,
        ProtocolKind::CheapBft => 70,
        ProtocolKind::Sbft => 40,
        ProtocolKind::Prime => 120,
        ProtocolKind::HotStuff2 => 30,
    }
}

/// Returns the latency of `candidate` if it avoids the likely cause of the incumbent's error.
pub(super) fn estimate_best_case(
    model: &Model,
    incumbent: &Candidate,
    candidate: &Candidate,
) -> i64 {
    let conditions = model.conditions;
    let (arm, incumbent_arm) = (candidate.arm, incumbent.arm);
    let error_us = (incumbent.score_us - incumbent.predicted_us).max(0);
    let waits_for_data = conditions.loss_ppm > 2_000 || conditions.has_frequent_fetches;
    let avoided_percent = if conditions.cpu_permille >= CPU_PRESSURE_PERMILLE {
        100 - 100 * get_message_cost(arm) / get_message_cost(incumbent_arm)
    } else if waits_for_data && arm.tip_mode < incumbent_arm.tip_mode {
        debug_assert_eq!(arm.tip_mode, TipMode::Certified);
        100
    } else if arm.protocol != incumbent_arm.protocol {
        // No cause is known, so only an error above half of the prediction counts.
        let unexplained_us = (error_us - incumbent.predicted_us / 2).max(0);
        100 * unexplained_us / error_us.max(1)
    } else {
        0
    };
    candidate.score_us - error_us * avoided_percent / 100
}
