//! The policies. Each picks an arm; everything else is shared.

mod forest;
mod learned;
mod rewards;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    CandidateScore, DecisionInput, Digest, Epoch, EpochConfiguration, Policy, ProtocolKind, Reason,
    ReplicaId, Replication,
};

use crate::arm::Arm;
use crate::capacity::Capacity;
use crate::features::Changes;
use crate::model::Model;
use crate::reports::ReportTable;
use crate::standings::Ranking;
use forest::ForestPolicy;
use learned::LearnedPolicy;

/// A de Bruijn sequence of indexes into [`ProtocolKind::ALL`]: each ordered pair is adjacent once.
const ROTATION: [usize; ProtocolKind::ALL.len().pow(2)] = [
    0, 1, 2, 3, 4, 5, 6, 0, 2, 4, 6, 1, 3, 5, 0, 3, 6, 2, 5, 1, 4, 0, 4, 1, 5, 2, 6, 3, 0, 5, 3, 1,
    6, 4, 2, 0, 6, 6, 5, 5, 4, 4, 3, 3, 2, 2, 1, 1, 0,
];
/// The same for [`Replication::ALL`].
const MODE_ROTATION: [usize; Replication::ALL.len().pow(2)] = [0, 0, 1, 1, 2, 2, 1, 0, 2];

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
    pub capacity: &'a Capacity,
    pub changes: Changes,
    /// Whether an alarm, a view change or a slow leader disturbed the epoch.
    pub has_failures: bool,
    pub is_leaderless_suspended: bool,
}

impl Situation<'_> {
    /// Returns `arm` in the replication mode that the consortium or the load calls for.
    fn apply_mode(&self, arm: Arm) -> Arm {
        let replication = self.input.pinned_replication.unwrap_or(self.capacity.choose_mode());
        Arm { replication, ..arm }
    }

    /// Returns the running arm in the next epoch's replication mode.
    fn get_current_arm(&self) -> Arm {
        self.apply_mode(Arm::from_configuration(self.configuration))
    }

    /// Returns whether the epoch's latency says little about its arm.
    fn is_disturbed(&self) -> bool {
        self.has_failures || self.capacity.is_saturated()
    }

    fn create_choice(&self, arm: Arm, reason: Reason) -> Choice {
        Choice { arm, reason, scores: Vec::new() }
    }

    fn keep_without_reports(&self) -> Choice {
        self.create_choice(self.get_current_arm(), Reason::NoReportQuorum)
    }
}

pub(crate) struct Choice {
    pub arm: Arm,
    pub reason: Reason,
    pub scores: Vec<CandidateScore>,
}

impl Choice {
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
    Learned(LearnedPolicy),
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
            Policy::Model => Self::Learned(LearnedPolicy::create_without_rewards()),
            Policy::Rotate => Self::Rotate,
            Policy::Forest => Self::Forest(ForestPolicy::default()),
            Policy::Learned => Self::Learned(LearnedPolicy::default()),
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
