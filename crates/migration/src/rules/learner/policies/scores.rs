//! Each action's score: the model's prediction for the worst bank, plus the queueing delay of its
//! replication mode, plus its estimated error.

use wulan_types::{CandidateScore, ProtocolKind};

use super::latency_table::{Factor, LatencyTable};
use super::priors::{estimate_avoidable_error, estimate_stall_risk};
use super::{Action, Situation};
use crate::rules::learner::arm::Arm;
use crate::rules::learner::model::{FirstRound, Model};

/// Added to the other arms with a leader. Racing `zyzzyva` gains at once when its fast path recovers.
const PENALTY_PERCENT: i64 = 8;
/// A trial needs a best case that gains this many margins, and this much.
const TRIAL_MARGIN_COUNT: i64 = 2;
const MIN_TRIAL_GAIN_US: i64 = 5_000;
const LOSSY_LINK_PPM: u32 = 10_000;

#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub action: Action,
    pub predicted_us: i64,
    /// The part of the score that the rewards gave.
    pub error_us: i64,
    pub score_us: i64,
}

impl Candidate {
    pub fn export_score(&self) -> CandidateScore {
        let Action { arm, leader } = self.action;
        arm.create_score(leader, self.predicted_us as u64, self.score_us as u64)
    }

    pub fn export_measurement(&self, error_us: i64) -> CandidateScore {
        Self { score_us: self.predicted_us + error_us, ..*self }.export_score()
    }
}

pub(super) struct Scores<'a> {
    situation: &'a Situation<'a>,
    model: &'a Model<'a>,
    pub table: &'a LatencyTable,
    /// Under the next leader, and without one.
    rounds: [FirstRound; 2],
    /// The running action's own error, which is at most its measured one.
    running_error_us: i64,
    /// Each allowed arm in its best replication mode.
    pub candidates: Vec<Candidate>,
}

impl<'a> Scores<'a> {
    /// `error_us` is that of the running action, if it has been measured. Any part of it that no
    /// comparison has attributed counts as common to all actions, and so enters no score.
    pub fn new(
        situation: &'a Situation,
        model: &'a Model,
        table: &'a LatencyTable,
        error_us: Option<i64>,
    ) -> Self {
        let order = situation.ranking.create_leader_order(situation.leader);
        let own_error_us = table.estimate_own_error(situation.get_running_action());
        let mut scores = Self {
            situation,
            model,
            table,
            rounds: [ProtocolKind::Zyzzyva, ProtocolKind::Leaderless]
                .map(|protocol| model.predict_first_round(Arm::from_protocol(protocol), &order)),
            running_error_us: own_error_us.min(error_us.unwrap_or(own_error_us)),
            candidates: Vec::new(),
        };
        let arms = Arm::list_allowed(&situation.input.protocol_rules);
        scores.candidates = arms.into_iter().map(|arm| scores.score_arm(arm)).collect();
        scores
    }

    pub fn score_action(&self, action: Action) -> Candidate {
        let (Self { situation, model, table, .. }, arm) = (self, action.arm);
        let network_us = i64::from(if action.leader == situation.leader {
            model.predict_worst_latency(arm, &self.rounds[usize::from(arm.is_leaderless())])
        } else {
            let order = situation.ranking.create_leader_order(action.leader);
            model.predict_worst_latency(arm, &model.predict_first_round(arm, &order))
        });
        let predicted_us = network_us + situation.capacity.predict_queueing(arm.replication) as i64;
        let error_us = match action == situation.get_running_action() {
            true => self.running_error_us,
            false => table.estimate_own_error(action),
        };
        let penalty_us = match arm.is_leaderless() {
            true => {
                table.estimate_offset(Factor::Stall)
                    + estimate_stall_risk(situation, model.conditions, arm)
            }
            false => {
                network_us * i64::from(!arm.has_concurrent_commit_paths()) * PENALTY_PERCENT / 100
            }
        };
        Candidate { action, predicted_us, error_us, score_us: predicted_us + error_us + penalty_us }
    }

    /// Scores `arm` under the next leader, in its best replication mode.
    pub fn score_arm(&self, arm: Arm) -> Candidate {
        let Self { situation, .. } = self;
        self.score_action(Action { arm: situation.apply_mode(arm), leader: situation.leader })
    }

    /// Returns the gain that justifies leaving `current`. All protocols share its queueing, which
    /// must not make a switch harder in an overload.
    pub fn compute_margin(&self, current: Candidate) -> i64 {
        let queueing_us = self.situation.capacity.predict_queueing(current.action.arm.replication);
        self.model.conditions.compute_margin(current.predicted_us - queueing_us as i64)
    }

    pub fn is_allowed(&self, action: Action) -> bool {
        self.candidates.iter().any(|candidate| candidate.action == action)
    }

    /// Returns the permitted action that would gain most if it avoided all that it can of `error_us`,
    /// the running action's stationary error. Returns `None` if none can gain enough.
    pub fn find_trial(
        &self,
        current: Candidate,
        error_us: i64,
        is_permitted: impl Fn(&Candidate) -> bool,
    ) -> Option<Candidate> {
        let (Self { situation, table, .. }, running) = (self, current.action);
        let conditions = self.model.conditions;
        let leader = situation.ranking.create_leader_order(running.leader)[1];
        let other_leader = (situation.ranking.is_eligible(leader)
            && table.find_offset(Factor::Leader(Some(running.leader))).is_none())
        .then(|| self.score_action(Action { leader, ..running }));
        let errors_us =
            [(error_us - current.error_us).max(0), table.estimate_offset(Factor::Common)];
        // A round waits for every retransmission, so under loss its prior is not too high.
        let is_round_cost_uncertain = conditions.loss_ppm < LOSSY_LINK_PPM
            && table.find_offset(Factor::Protocol(ProtocolKind::Leaderless)).is_none();
        let compute_gain = |other: &Candidate| {
            let avoided_us =
                estimate_avoidable_error(situation, conditions, &current, other.action, errors_us);
            let is_uncertain = is_round_cost_uncertain && other.action.arm.is_leaderless();
            current.score_us - other.score_us
                + avoided_us
                + other.error_us / 2 * i64::from(is_uncertain)
        };
        let min_gain_us =
            MIN_TRIAL_GAIN_US.max(TRIAL_MARGIN_COUNT * conditions.compute_margin(current.score_us));
        // All arms with a leader avoid the same cause, so one comparison with `leaderless` suffices.
        let is_exhausted = running.arm.is_leaderless()
            && table.find_offset(Factor::Protocol(running.arm.protocol)).is_some();
        (self.candidates.iter().copied().chain(other_leader))
            .filter(|other| !is_exhausted && !table.has_compared(other.action, running))
            .filter(is_permitted)
            .min_by_key(|other| -compute_gain(other))
            .filter(|other| compute_gain(other) > min_gain_us)
    }
}
