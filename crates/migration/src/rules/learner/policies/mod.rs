//! The policies. Each picks an arm; everything else is shared.

mod forest;
mod latency_table;
mod learned;
mod priors;
mod reward_history;
mod rewards;
mod scores;
mod ungrouped_rewards;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    CandidateScore, DecisionInput, Digest, Epoch, EpochConfiguration, Policy, ProtocolKind, Reason,
    ReplicaId, Replication,
};

use crate::rules::learner::arm::Arm;
use crate::rules::learner::capacity::Capacity;
use crate::rules::learner::features::Changes;
use crate::rules::learner::model::Model;
use crate::rules::learner::ranking::Ranking;
use crate::rules::learner::reports::ReportTable;
use forest::ForestPolicy;
use learned::LearnedPolicy;

/// A de Bruijn sequence of indexes into [`crate::rules::PROTOCOLS`]: each ordered pair is adjacent once.
const ROTATION: [usize; crate::rules::PROTOCOLS.len().pow(2)] = [
    0, 1, 2, 3, 4, 5, 6, 0, 2, 4, 6, 1, 3, 5, 0, 3, 6, 2, 5, 1, 4, 0, 4, 1, 5, 2, 6, 3, 0, 5, 3, 1,
    6, 4, 2, 0, 6, 6, 5, 5, 4, 4, 3, 3, 2, 2, 1, 1, 0,
];
/// The same for [`crate::rules::REPLICATION_MODES`].
const MODE_ROTATION: [usize; crate::rules::REPLICATION_MODES.len().pow(2)] =
    [0, 0, 1, 1, 2, 2, 1, 0, 2];

/// What a policy chooses.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Action {
    pub arm: Arm,
    pub leader: ReplicaId,
}

impl Action {
    /// Returns the action in `full` replication, to compare it whatever mode the load has chosen.
    fn clear_mode(self) -> Self {
        Self { arm: Arm { replication: Replication::Full, ..self.arm }, ..self }
    }
}

/// What a policy may use in one decision.
pub(crate) struct Situation<'a> {
    pub cluster_id: &'a Digest,
    pub input: &'a DecisionInput,
    /// The configuration of the epoch that is ending.
    pub configuration: &'a EpochConfiguration,
    pub reports: &'a ReportTable,
    /// The members whose report no earlier decision has seen.
    pub new_reporters: &'a [usize],
    /// `None` without a quorum of reports.
    pub model: Option<Model<'a>>,
    pub ranking: &'a Ranking<'a>,
    /// The current leader, or its successor if it failed.
    pub leader: ReplicaId,
    /// The latency that each member has added as the leader, beyond that of its links.
    pub leader_offsets_us: Vec<i64>,
    pub capacity: &'a Capacity,
    pub changes: Changes,
    /// The load in the previous decision that had a quorum of reports.
    pub previous_requests_per_s: u32,
    /// Whether an alarm, a view change or a slow leader disturbed the epoch.
    pub has_failures: bool,
    /// Whether a lane was late under `leaderless`, or a leader had to take over.
    pub have_rounds_stalled: bool,
}

impl Situation<'_> {
    /// Returns `arm` in the replication mode that the consortium or the load calls for.
    fn apply_mode(&self, arm: Arm) -> Arm {
        let replication = self.input.pinned_replication.unwrap_or_else(|| {
            let ranking = self.capacity.rank_modes(self.model.as_ref(), arm, self.configuration);
            ranking.choose_mode(self.configuration.replication)
        });
        Arm { replication, ..arm }
    }

    /// Returns the running arm in the next epoch's replication mode.
    fn get_current_arm(&self) -> Arm {
        self.apply_mode(Arm::from_configuration(self.configuration))
    }

    fn get_running_action(&self) -> Action {
        let leader = self.configuration.leader_order[0];
        Action { arm: Arm::from_configuration(self.configuration), leader }
    }

    /// Returns the running action as a trial sees it. A change of the replication mode disturbs a
    /// trial, unless it follows a step of the load, since it then recurs with that step.
    fn get_compared_action(&self) -> Action {
        let running = self.get_running_action();
        match self.changes.demand.is_steady() {
            true => running,
            false => Action { arm: self.get_current_arm(), ..running },
        }
    }

    fn create_choice(&self, arm: Arm, reason: Reason) -> Choice {
        Choice::new(Action { arm, leader: self.leader }, reason)
    }

    fn keep_without_reports(&self) -> Choice {
        self.create_choice(self.get_current_arm(), Reason::NoReportQuorum)
    }
}

pub(crate) struct Choice {
    pub arm: Arm,
    pub leader: ReplicaId,
    pub reason: Reason,
    pub scores: Vec<CandidateScore>,
}

impl Choice {
    fn new(Action { arm, leader }: Action, reason: Reason) -> Self {
        Self { arm, leader, reason, scores: Vec::new() }
    }

    /// Returns the consortium's rule where it forces the protocol, and otherwise the policy's reason.
    pub fn list_reasons(&self, situation: &Situation) -> Vec<Reason> {
        let input = situation.input;
        let arms = [Arm::from_configuration(situation.configuration), self.arm];
        let excluded = arms.into_iter().find(|arm| arm.apply_rules(input).protocol != arm.protocol);
        match (excluded, input.protocol_rules.pinned) {
            (None, None) => vec![self.reason.clone()],
            (Some(arm), None) => vec![Reason::ProtocolExcluded(arm.protocol), self.reason.clone()],
            (Some(_), Some(pinned)) => vec![Reason::ProtocolPinned(pinned)],
            // The policy still chooses among the variants of a pinned protocol.
            (None, Some(pinned)) => vec![Reason::ProtocolPinned(pinned), self.reason.clone()],
        }
    }
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum PolicyState {
    Fixed(Arm),
    /// The arm's replication mode follows the load.
    FixedAuto(Arm),
    Rotate,
    Forest(ForestPolicy),
    Learned(Box<LearnedPolicy>),
}

fn get_rotation_arm(epoch: Epoch) -> Arm {
    let protocol = crate::rules::PROTOCOLS[ROTATION[(epoch % ROTATION.len() as u64) as usize]];
    // The periods are coprime, so each pair of protocols meets each pair of modes.
    let mode_index = MODE_ROTATION[(epoch % MODE_ROTATION.len() as u64) as usize];
    Arm { replication: crate::rules::REPLICATION_MODES[mode_index], ..Arm::from_protocol(protocol) }
}

impl PolicyState {
    pub fn new(policy: Policy) -> Self {
        match policy {
            Policy::Fixed(protocol) => Self::new(Policy::FixedWith(protocol, Replication::Full)),
            Policy::WaitingZyzzyva => Self::new(Policy::WaitingZyzzyvaWith(Replication::Full)),
            Policy::FixedWith(protocol, replication) => {
                Self::Fixed(Arm { replication, ..Arm::from_protocol(protocol) })
            }
            Policy::WaitingZyzzyvaWith(replication) => Self::Fixed(Arm {
                replication,
                waits_for_fast_path: true,
                ..Arm::from_protocol(ProtocolKind::Zyzzyva)
            }),
            Policy::FixedAuto(protocol) => Self::FixedAuto(Arm::from_protocol(protocol)),
            Policy::WaitingZyzzyvaAuto => {
                Self::FixedAuto(Self::new(Policy::WaitingZyzzyva).get_initial_arm())
            }
            Policy::Model => Self::Learned(LearnedPolicy::create_without_rewards().into()),
            Policy::Rotate => Self::Rotate,
            Policy::Forest => Self::Forest(ForestPolicy::default()),
            Policy::Learned => Self::Learned(Box::default()),
        }
    }

    pub fn get_initial_arm(&self) -> Arm {
        match self {
            Self::Fixed(arm) | Self::FixedAuto(arm) => *arm,
            Self::Rotate => get_rotation_arm(0),
            Self::Forest(_) => Arm::from_protocol(ProtocolKind::Pbft),
            Self::Learned(_) => Arm::from_protocol(ProtocolKind::Zyzzyva),
        }
    }

    /// Returns whether the load chooses the replication mode.
    pub fn follows_load(&self) -> bool {
        match self {
            Self::Fixed(_) | Self::Rotate => false,
            Self::FixedAuto(_) | Self::Forest(_) | Self::Learned(_) => true,
        }
    }

    pub fn uses_rewards(&self) -> bool {
        !matches!(self, Self::Learned(policy) if policy.ignores_rewards)
    }

    /// Charges a stall to `leaderless` if there was one, and if the policy scores protocols.
    pub fn record_stall(&mut self, situation: &Situation) -> Option<Reason> {
        let Self::Learned(policy) = self else { return None };
        situation.have_rounds_stalled.then(|| policy.record_stall(situation))
    }

    pub fn get_leader_offset(&self, leader: ReplicaId) -> i64 {
        if let Self::Learned(policy) = self { policy.get_leader_offset(leader) } else { 0 }
    }

    pub fn choose_action(&mut self, situation: &Situation) -> Choice {
        match self {
            Self::Fixed(arm) => situation.create_choice(*arm, Reason::FixedPolicy),
            Self::FixedAuto(arm) => {
                situation.create_choice(situation.apply_mode(*arm), Reason::FixedPolicy)
            }
            Self::Rotate => {
                let arm = get_rotation_arm(situation.input.epoch.saturating_add(1));
                situation.create_choice(arm, Reason::Rotation)
            }
            Self::Forest(policy) => policy.choose_action(situation),
            Self::Learned(policy) => policy.choose_action(situation),
        }
    }
}
