//! The policies. Each picks an arm; everything else is shared.

mod forest;
mod learned;
mod predictions;
mod residuals;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    CandidateScore, DecisionInput, Digest, Epoch, EpochConfiguration, Policy, ProtocolKind, Reason,
    ReplicaId, Replication,
};

use crate::arm::Arm;
use crate::capacity::Capacity;
use crate::network::Network;
use crate::ranking::Ranking;
use crate::replay::Replay;
use crate::reports::ReportTable;
use crate::tuning::Tuning;
use forest::ForestPolicy;
use learned::LearnedPolicy;
pub(crate) use predictions::Predictor;

/// A de Bruijn sequence of indexes into [`ProtocolKind::ALL`]: each ordered pair is adjacent once.
const ROTATION: [usize; ProtocolKind::ALL.len().pow(2)] = [
    0, 1, 2, 3, 4, 5, 6, 0, 2, 4, 6, 1, 3, 5, 0, 3, 6, 2, 5, 1, 4, 0, 4, 1, 5, 2, 6, 3, 0, 5, 3, 1,
    6, 4, 2, 0, 6, 6, 5, 5, 4, 4, 3, 3, 2, 2, 1, 1, 0,
];
/// The same for [`Replication::ALL`].
const MODE_ROTATION: [usize; Replication::ALL.len().pow(2)] = [0, 0, 1, 1];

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
    pub replay: Option<Replay<'a>>,
    pub ranking: &'a Ranking<'a>,
    /// The current leader, or its successor if it failed.
    pub leader: ReplicaId,
    /// The latency that each member has added as the leader, beyond that of its links.
    pub leader_residuals_us: Vec<i64>,
    pub capacity: &'a Capacity,
    pub tuning: &'a Tuning,
    pub network: Network,
    /// Reports from this epoch on have measured the running arm and leader.
    pub first_epoch_of_action: Epoch,
    /// Whether an alarm, a view change or a slow leader disturbed the epoch.
    pub has_failures: bool,
    /// Whether a lane was late under `leaderless`, or a leader had to take over.
    pub have_rounds_stalled: bool,
}

impl Situation<'_> {
    /// Returns `arm` in the replication mode that the consortium or the load calls for.
    fn apply_mode(&self, arm: Arm) -> Arm {
        let pinned_mode = self.input.pinned_replication.map(Replication::get_effective_mode);
        let replication = pinned_mode
            .unwrap_or_else(|| self.capacity.choose_mode(self.configuration.replication));
        Arm { replication, ..arm }
    }

    /// Returns the running arm in the next epoch's replication mode.
    fn get_current_arm(&self) -> Arm {
        self.apply_mode(Arm::from_configuration(self.configuration))
    }

    fn keep_without_reports(&self) -> Choice {
        Choice::new(self.get_current_arm(), Reason::NoReportQuorum)
    }
}

pub(crate) struct Choice {
    pub arm: Arm,
    pub reason: Reason,
    pub scores: Vec<CandidateScore>,
}

impl Choice {
    fn new(arm: Arm, reason: Reason) -> Self {
        Self { arm, reason, scores: Vec::new() }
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
    let protocol = ProtocolKind::ALL[ROTATION[(epoch % ROTATION.len() as u64) as usize]];
    // The periods are coprime, so each pair of protocols meets each pair of modes.
    let mode_index = MODE_ROTATION[(epoch % MODE_ROTATION.len() as u64) as usize];
    Arm { replication: Replication::ALL[mode_index], ..Arm::from_protocol(protocol) }
}

impl PolicyState {
    pub fn new(policy: Policy) -> Self {
        match policy {
            Policy::Fixed(protocol) => Self::new(Policy::FixedWith(protocol, Replication::Full)),
            Policy::WaitingZyzzyva => Self::new(Policy::WaitingZyzzyvaWith(Replication::Full)),
            Policy::FixedWith(protocol, replication) => Self::Fixed(Arm {
                replication: replication.get_effective_mode(),
                ..Arm::from_protocol(protocol)
            }),
            Policy::WaitingZyzzyvaWith(replication) => Self::Fixed(Arm {
                replication: replication.get_effective_mode(),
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

    pub fn get_leader_residual(&self, leader: ReplicaId) -> i64 {
        if let Self::Learned(policy) = self { policy.get_leader_residual(leader) } else { 0 }
    }

    pub fn choose_arm(&mut self, situation: &Situation, predictor: Option<&Predictor>) -> Choice {
        match self {
            Self::Fixed(arm) => Choice::new(*arm, Reason::FixedPolicy),
            Self::FixedAuto(arm) => Choice::new(situation.apply_mode(*arm), Reason::FixedPolicy),
            Self::Rotate => {
                let arm = get_rotation_arm(situation.input.epoch.saturating_add(1));
                Choice::new(arm, Reason::Rotation)
            }
            Self::Forest(policy) => policy.choose_arm(situation),
            Self::Learned(policy) => match situation.replay.zip(predictor) {
                Some((replay, predictor)) => {
                    policy.choose_arm(situation, replay.conditions, predictor)
                }
                None => situation.keep_without_reports(),
            },
        }
    }
}
