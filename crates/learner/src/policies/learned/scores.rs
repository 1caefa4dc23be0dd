//! Each arm's score: the model's prediction for the worst bank, plus its learned error.

use wulan_types::{CandidateScore, ReplicaId};

use crate::arm::Arm;
use crate::model::Model;
use crate::policies::Situation;
use crate::policies::rewards::{Context, Evidence};

#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub arm: Arm,
    pub predicted_us: i64,
    pub score_us: i64,
    /// The part of the score that is inferred from other arms. `None` if the arm has no rewards.
    pub drift_us: Option<i64>,
}

impl Candidate {
    pub fn export_score(&self, leader: ReplicaId) -> CandidateScore {
        self.arm.create_score(leader, self.predicted_us as u64, self.score_us as u64)
    }
}

/// Every allowed arm's score under one leader.
pub(super) struct Scores {
    pub candidates: Vec<Candidate>,
    pub incumbent: Candidate,
    pub incumbent_evidence: Evidence,
    /// The gain that a switch needs.
    pub margin_us: i64,
}

impl Scores {
    pub fn new(
        situation: &Situation,
        model: &Model,
        context: &Context,
        incumbent_arm: Arm,
    ) -> Self {
        let order = situation.ranking.create_leader_order(situation.leader);
        let round = model.predict_first_round(&order);
        let incumbent_error = context.get_error(incumbent_arm).unwrap_or(0);
        let arms = Arm::list_allowed(&situation.input.protocol_rules);
        let create_candidate = |arm: Arm| {
            let predicted_us = i64::from(model.predict_worst_latency(arm, &round));
            // An arm without rewards is taken to be like another variant of its protocol.
            let variants = arms.iter().filter(|variant| {
                variant.protocol == arm.protocol && arm.protocol != incumbent_arm.protocol
            });
            let difference = (std::iter::once(&arm).chain(variants))
                .find_map(|&variant| context.compare_errors(variant, incumbent_arm))
                .unwrap_or(0);
            let score_us = (predicted_us + incumbent_error + difference).max(1);
            Candidate { arm, predicted_us, score_us, drift_us: context.get_drift(arm) }
        };
        let incumbent = create_candidate(incumbent_arm);
        Self {
            candidates: arms.iter().copied().map(create_candidate).collect(),
            incumbent,
            incumbent_evidence: context.get_evidence(incumbent_arm),
            margin_us: model.conditions.compute_margin(incumbent.score_us),
        }
    }

    pub fn find_best(&self) -> Candidate {
        let best = self.candidates.iter().min_by_key(|candidate| candidate.score_us);
        best.copied().unwrap_or(self.incumbent)
    }

    /// Returns the gain of `candidate` on the links' upper or lower bounds, whichever is less.
    pub fn confirm_gain(&self, situation: &Situation, model: &Model, candidate: Candidate) -> i64 {
        let gain_us = self.incumbent.score_us - candidate.score_us;
        if gain_us <= self.margin_us {
            return gain_us;
        }
        let model = model.use_lower_bounds();
        let round =
            model.predict_first_round(&situation.ranking.create_leader_order(situation.leader));
        let compute_score = |candidate: Candidate| {
            i64::from(model.predict_worst_latency(candidate.arm, &round)) + candidate.score_us
                - candidate.predicted_us
        };
        gain_us.min(compute_score(self.incumbent) - compute_score(candidate))
    }

    /// Returns the most preferred arm if it is not running and no worse. That is racing `zyzzyva`,
    /// which gains at once when its fast path recovers, so it needs no margin.
    pub fn find_return(&self) -> Option<Candidate> {
        let preferred = *self.candidates.first()?;
        let is_due =
            preferred.arm != self.incumbent.arm && preferred.score_us <= self.incumbent.score_us;
        is_due.then_some(preferred)
    }

    pub fn find_candidate(&self, arm: Arm) -> Option<Candidate> {
        self.candidates.iter().copied().find(|candidate| candidate.arm == arm)
    }

    pub fn export_scores(&self, leader: ReplicaId) -> Vec<CandidateScore> {
        self.candidates.iter().map(|candidate| candidate.export_score(leader)).collect()
    }
}
