//! Each arm's score: the model's prediction for the worst bank, plus its learned error.

use wulan_types::{CandidateScore, ProtocolKind, ReplicaId};

use crate::arm::Arm;
use crate::model::Model;
use crate::policies::Situation;
use crate::policies::rewards::{Context, Evidence};

/// What the last lane adds to a round, as a multiple of the hosts' jitter. See `journal/learner-arms.md`.
const JITTER_FACTOR: i64 = 7;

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
    pub current: Candidate,
    pub current_evidence: Evidence,
    /// The gain that a switch needs.
    pub margin_us: i64,
}

/// Returns how much larger the error of `arm` is than that of `current`. An arm without rewards is
/// taken to be like another variant of its protocol, or, seen from `leaderless`, like any other arm.
fn compare_errors(context: &Context, arms: &[Arm], arm: Arm, current: Arm) -> Option<i64> {
    let variants = (arms.iter())
        .filter(|other| other.protocol == arm.protocol && arm.protocol != current.protocol);
    let others =
        arms.iter().filter(|&&other| current.is_leaderless() && other != current && arm != current);
    let mut similar_arms = std::iter::once(&arm).chain(variants).chain(others);
    similar_arms.find_map(|&similar| context.compare_errors(similar, current))
}

/// Returns the same for an arm without rewards. Queues delay all arms alike. But a round waits for
/// the last of all lanes, so the hosts' jitter costs more without a leader.
fn estimate_difference(model: &Model, arm: Arm, current: Arm, current_error_us: i64) -> i64 {
    let round_error_us = JITTER_FACTOR * i64::from(model.compute_host_jitter());
    match (current.is_leaderless(), arm.is_leaderless()) {
        (false, true) => round_error_us,
        (true, false) => -current_error_us.clamp(0, round_error_us),
        _ => 0,
    }
}

impl Scores {
    pub fn new(situation: &Situation, model: &Model, context: &Context, current_arm: Arm) -> Self {
        let order = situation.ranking.create_leader_order(situation.leader);
        let rounds = [ProtocolKind::Zyzzyva, ProtocolKind::Leaderless]
            .map(|protocol| model.predict_first_round(Arm::from_protocol(protocol), &order));
        let current_error = context.get_error(current_arm).unwrap_or(0);
        let arms = Arm::list_allowed(&situation.input.protocol_rules).into_iter();
        let mut arms: Vec<_> = arms.map(|arm| situation.apply_mode(arm)).collect();
        if situation.is_leaderless_suspended && arms.iter().any(|arm| !arm.is_leaderless()) {
            arms.retain(|arm| !arm.is_leaderless());
        }
        let create_candidate = |arm: Arm| {
            let predicted_us = i64::from(
                model.predict_worst_latency(arm, &rounds[usize::from(arm.is_leaderless())]),
            );
            let difference = compare_errors(context, &arms, arm, current_arm)
                .unwrap_or_else(|| estimate_difference(model, arm, current_arm, current_error));
            // Reports start at the sealing, so they miss the wait for a round.
            let round_wait_us = if arm.is_leaderless() { model.block_interval_us } else { 0 };
            let score_us = (predicted_us + current_error + difference).max(predicted_us / 4 + 1)
                + i64::from(round_wait_us);
            Candidate { arm, predicted_us, score_us, drift_us: context.get_drift(arm) }
        };
        let current = create_candidate(current_arm);
        Self {
            candidates: arms.iter().copied().map(create_candidate).collect(),
            current,
            current_evidence: context.get_evidence(current_arm),
            margin_us: model.conditions.compute_margin(current.score_us),
        }
    }

    pub fn find_best(&self) -> Candidate {
        let best = self.candidates.iter().min_by_key(|candidate| candidate.score_us);
        best.copied().unwrap_or(self.current)
    }

    /// Returns the most preferred arm if it ties another arm with a leader. That is racing
    /// `zyzzyva`, which gains at once when its fast path recovers, so it needs no margin.
    pub fn find_return(&self) -> Option<Candidate> {
        let preferred = *self.candidates.first()?;
        let is_due = preferred.arm != self.current.arm
            && !self.current.arm.is_leaderless()
            && preferred.score_us <= self.current.score_us;
        is_due.then_some(preferred)
    }

    pub fn find_candidate(&self, arm: Arm) -> Option<Candidate> {
        self.candidates.iter().copied().find(|candidate| candidate.arm == arm)
    }

    pub fn export_scores(&self, leader: ReplicaId) -> Vec<CandidateScore> {
        self.candidates.iter().map(|candidate| candidate.export_score(leader)).collect()
    }
}
