//! The policies. Each picks an arm; everything else is shared.

mod forest;
mod learned;
mod residuals;
mod samples;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    CandidateScore, DecisionInput, Digest, Epoch, EpochConfiguration, Policy, ProtocolKind, Reason,
    ReplicaId, Replication,
};

use crate::arm::Arm;
use crate::capacity::Capacity;
use crate::conditions::Conditions;
use crate::network::Network;
use crate::replay::Predictor;
use crate::reports::ReportTable;
use forest::ForestPolicy;
use learned::LearnedPolicy;

/// A de Bruijn sequence of indexes into [`ProtocolKind::ALL`]: each ordered pair is adjacent once.
const ROTATION: [usize; ProtocolKind::ALL.len().pow(2)] = [
    0, 1, 2, 3, 4, 5, 6, 0, 2, 4, 6, 1, 3, 5, 0, 3, 6, 2, 5, 1, 4, 0, 4, 1, 5, 2, 6, 3, 0, 5, 3, 1,
    6, 4, 2, 0, 6, 6, 5, 5, 4, 4, 3, 3, 2, 2, 1, 1, 0,
];
/// The same for [`Replication::ALL`].
const MODE_ROTATION: [usize; Replication::ALL.len().pow(2)] = [0, 0, 1, 1];
/// The part of the links' predicted queueing that differs between lanes. A measured queue does wholly.
const QUEUE_SPREAD_PERCENT: u64 = 16;

/// What a policy may use in one decision.
pub(crate) struct Situation<'a> {
    pub cluster_id: &'a Digest,
    pub input: &'a DecisionInput,
    /// The configuration of the epoch that is ending.
    pub configuration: &'a EpochConfiguration,
    pub reports: &'a ReportTable,
    /// Whether no earlier decision has seen more than f of the reports.
    pub has_new_reports: bool,
    /// `None` without a quorum of reports.
    pub conditions: Option<&'a Conditions>,
    /// The leader of the next epoch.
    pub leader: ReplicaId,
    pub capacity: &'a Capacity,
    pub network: Network,
    /// The epoch since which the arm and the leader have run.
    pub first_epoch_of_action: Epoch,
    /// Whether an alarm, a view change or a slow leader disturbed the epoch.
    pub has_failures: bool,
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

    /// Returns by how much the queues of the lanes' links will differ in the next epoch.
    pub fn estimate_queue_spread(&self) -> u64 {
        let mode = self.get_current_arm().replication;
        let conditions = self.conditions.filter(|_| mode == self.configuration.replication);
        (self.capacity.predict_link_queueing(mode) * QUEUE_SPREAD_PERCENT / 100)
            .max(conditions.map_or(0, |conditions| conditions.egress_queue_us.into()))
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
            (_, Some(pinned)) => vec![Reason::ProtocolPinned(pinned)],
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

    /// Forgets what the policy has learnt.
    pub fn reset_state(&mut self) {
        match self {
            Self::Fixed(_) | Self::FixedAuto(_) | Self::Rotate => {}
            Self::Forest(_) => *self = Self::new(Policy::Forest),
            Self::Learned(_) if self.uses_rewards() => *self = Self::new(Policy::Learned),
            Self::Learned(_) => *self = Self::new(Policy::Model),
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

    /// Charges a stall to `leaderless`, if the policy scores protocols.
    pub fn record_stall(&mut self, situation: &Situation, is_lane_dropped: bool) -> Option<Reason> {
        let Self::Learned(policy) = self else { return None };
        policy.record_stall(situation, is_lane_dropped)
    }

    /// Returns the latency that `leader` has added, beyond that of its links.
    pub fn get_leader_residual(&self, leader: ReplicaId) -> i64 {
        if let Self::Learned(policy) = self { policy.get_leader_residual(leader) } else { 0 }
    }

    /// `predictor` is `None` without a quorum of reports.
    pub fn choose_arm(&mut self, situation: &Situation, predictor: Option<&Predictor>) -> Choice {
        match self {
            Self::Fixed(arm) => Choice::new(*arm, Reason::FixedPolicy),
            Self::FixedAuto(arm) => Choice::new(situation.apply_mode(*arm), Reason::FixedPolicy),
            Self::Rotate => {
                let arm = get_rotation_arm(situation.input.epoch.saturating_add(1));
                Choice::new(arm, Reason::Rotation)
            }
            Self::Forest(policy) => policy.choose_arm(situation),
            Self::Learned(policy) => match situation.conditions.zip(predictor) {
                Some((conditions, predictor)) => {
                    policy.choose_arm(situation, conditions, predictor)
                }
                None => situation.keep_without_reports(),
            },
        }
    }
}
