//! The handover from one committee to the next: its last block, the acceptances, and the first vote.

use stateright::{Model, Property};
use wulan_types::{Threshold, get_acceptance_threshold, get_fault_bound, get_quorum};

use crate::Defect;

pub const PROGRESS: &str = "without the faulty nodes, a stable network brings the last block to a quorum of the new committee";
pub const SINGLE_VOTE: &str =
    "a node that has never lied casts one vote in the first slot of the new committee";

#[derive(Debug, Clone, Copy)]
pub struct HandoverModel {
    pub staying_count: usize,
    pub removed_count: usize,
    pub admitted_count: usize,
    /// The members whose process restarts with new keys and an empty disk.
    pub replaced_count: usize,
    pub wipe_count: u8,
    pub defect: Option<Defect>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    Staying,
    Removed,
    Admitted,
    OldKey,
    NewKey,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Health {
    Correct,
    /// It signs everything, and serves nothing.
    Byzantine,
    /// It has lost its disk, and counts as faulty.
    Rejoining,
    Stopped,
}

/// What a node has of the old committee's last block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum BlockState {
    Missing,
    Executed,
    Certified,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    role: Role,
    health: Health,
    block: BlockState,
    has_entered: bool,
    /// Whether its disk has its vote in the new committee.
    has_logged_vote: bool,
    /// Whether a block has a batch or a record of its process.
    has_own_block: bool,
    /// The next three fields describe sent messages, which outlast its disk.
    has_signed_header: bool,
    has_accepted: bool,
    vote_count: u8,
}

impl Node {
    fn is_old_member(&self) -> bool {
        matches!(self.role, Role::Staying | Role::Removed | Role::OldKey)
    }

    fn is_new_member(&self) -> bool {
        matches!(self.role, Role::Staying | Role::Admitted | Role::NewKey)
    }

    fn is_running(&self) -> bool {
        matches!(self.health, Health::Correct | Health::Rejoining)
    }

    fn is_faulty(&self) -> bool {
        matches!(self.health, Health::Byzantine | Health::Rejoining)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Execute,
    Certify,
    Fetch,
    Accept,
    Enter,
    /// The operator starts the new keys, or stops a node that has no seat.
    Operate,
    Vote,
    Restart,
    Fail,
    Wipe,
    Rejoin,
}

const PROTOCOL_STEPS: [Step; 6] =
    [Step::Execute, Step::Certify, Step::Fetch, Step::Accept, Step::Enter, Step::Operate];
const OTHER_STEPS: [Step; 5] = [Step::Vote, Step::Restart, Step::Fail, Step::Wipe, Step::Rejoin];

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted, so that permutations count once.
    nodes: Vec<Node>,
    is_committed: bool,
    wipe_count: u8,
}

impl State {
    fn count_nodes(&self, predicate: impl Fn(&Node) -> bool) -> usize {
        self.nodes.iter().filter(|node| predicate(node)).count()
    }

    fn is_within_fault_bounds(&self) -> bool {
        [Node::is_old_member, Node::is_new_member].into_iter().all(|is_member| {
            self.count_nodes(|node| is_member(node) && node.is_faulty())
                <= get_fault_bound(self.count_nodes(is_member))
        })
    }

    fn has_handed_over(&self) -> bool {
        let count = self.count_nodes(|node| {
            node.is_new_member()
                && node.health == Health::Correct
                && node.has_entered
                && node.block == BlockState::Certified
        });
        count >= get_quorum(self.count_nodes(Node::is_new_member))
    }
}

impl HandoverModel {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn get_threshold(&self, member_count: usize) -> usize {
        match self.defect {
            Some(Defect::HandoverWithoutAcceptances) => 0,
            Some(Defect::WeakAcceptance) => get_fault_bound(member_count),
            Some(Defect::AcceptanceByReplacedMember) => get_quorum(member_count),
            _ => get_acceptance_threshold(member_count, self.replaced_count),
        }
    }

    /// Returns the node at `index` after `step`, if that is enabled. Byzantine nodes help only if
    /// `has_byzantine_help`.
    fn apply_step(
        &self,
        state: &State,
        (index, step): (usize, Step),
        has_byzantine_help: bool,
    ) -> Option<Node> {
        let mut node = state.nodes[index];
        let is_helping = |other: &Node| has_byzantine_help && other.health == Health::Byzantine;
        let old_count = state.count_nodes(Node::is_old_member);
        let is_certifiable = || {
            let count = state.count_nodes(|other| {
                let is_available = has_byzantine_help
                    || (other.is_running()
                        && !other.has_entered
                        && other.block >= BlockState::Executed);
                other.is_old_member()
                    && (is_helping(other) || (other.has_signed_header && is_available))
            });
            count >= Threshold::ExecutionResult.get_size(old_count)
        };
        let has_entered_peer =
            state.count_nodes(|other| other.is_running() && other.has_entered) > 0;
        match step {
            Step::Operate if node.role == Role::NewKey => {
                (node.health == Health::Stopped && has_entered_peer).then_some(())?;
                node.health = Health::Correct;
            }
            Step::Wipe if node.health != Health::Stopped && state.wipe_count < self.wipe_count => {
                let has_lied = node.health == Health::Byzantine && state.is_committed;
                node.has_signed_header |= has_lied && node.is_old_member();
                node.has_accepted |= has_lied && node.is_new_member();
                (node.health, node.block) = (Health::Rejoining, BlockState::Missing);
                (node.has_entered, node.has_logged_vote, node.has_own_block) =
                    (false, false, false);
            }
            _ if !node.is_running() => return None,
            Step::Execute
                if node.is_old_member()
                    && node.block == BlockState::Missing
                    && !node.has_entered =>
            {
                let is_voter = |other: &Node| {
                    let has_retired = self.has_defect(Defect::EarlyRetirement)
                        && other.block > BlockState::Missing;
                    other.is_old_member()
                        && (is_helping(other)
                            || (other.health == Health::Correct
                                && !other.has_entered
                                && !has_retired))
                };
                (state.count_nodes(is_voter) >= get_quorum(old_count)).then_some(())?;
                (node.block, node.has_signed_header) = (BlockState::Executed, true);
            }
            Step::Certify if node.block == BlockState::Executed && is_certifiable() => {
                node.block = BlockState::Certified
            }
            Step::Fetch => {
                // A message crosses no committee, and the new one has no link to a replaced key.
                let is_source = |other: &Node| {
                    (other.is_running()
                        && other.block == BlockState::Certified
                        && other.has_entered == node.has_entered
                        && other.role != Role::OldKey)
                        || (other.role == Role::OldKey
                            && other.is_running()
                            && other.block == BlockState::Certified
                            && !node.has_entered)
                        || (is_helping(other) && is_certifiable())
                };
                (state.count_nodes(is_source) > 0).then_some(())?;
                node.block = BlockState::Certified;
            }
            Step::Accept
                if node.is_new_member()
                    && node.block == BlockState::Certified
                    && !node.has_entered =>
            {
                node.has_accepted = true
            }
            Step::Enter if node.role != Role::OldKey => {
                let count = state.count_nodes(|other| {
                    let is_available = has_byzantine_help
                        || (other.is_running() && other.block == BlockState::Certified);
                    other.is_new_member()
                        && (is_helping(other) || (other.has_accepted && is_available))
                });
                let has_change =
                    node.block == BlockState::Certified || (has_byzantine_help && is_certifiable());
                (has_entered_peer
                    || (has_change
                        && count >= self.get_threshold(state.count_nodes(Node::is_new_member))))
                .then_some(())?;
                node.has_entered = true;
            }
            Step::Operate if !node.is_new_member() => {
                // A removed node is stopped once f + 1 members, and so a correct one, confirm the change.
                let is_confirmed = state.count_nodes(|other| {
                    other.is_new_member() && other.is_running() && other.has_entered
                }) > 0;
                let is_early =
                    self.has_defect(Defect::EarlyDeparture) && node.block == BlockState::Certified;
                (is_confirmed || is_early).then_some(())?;
                node.health = Health::Stopped;
            }
            Step::Vote
                if node.role == Role::Staying
                    && node.has_entered
                    && node.block == BlockState::Certified
                    && !node.has_logged_vote =>
            {
                // The handshake finds a vote that the disk lacks.
                let skips_handshake =
                    node.has_own_block || self.has_defect(Defect::SkippedHandshake);
                (skips_handshake || node.vote_count == 0).then_some(())?;
                (node.has_logged_vote, node.vote_count) = (true, node.vote_count + 1);
            }
            Step::Restart
                if self.has_defect(Defect::AcceptanceBeforeSync) && !node.is_old_member() =>
            {
                node.block = BlockState::Missing
            }
            Step::Fail => node.health = Health::Byzantine,
            // A rejoin is ordered before the last block, or by the new committee.
            Step::Rejoin
                if node.health == Health::Rejoining
                    && (!state.is_committed
                        || (node.has_entered && node.block == BlockState::Certified)) =>
            {
                (node.health, node.has_own_block) = (Health::Correct, !state.is_committed);
            }
            _ => return None,
        }
        (node != state.nodes[index]).then_some(node)
    }

    /// Runs the correct nodes until none has a step left.
    fn can_hand_over(&self, state: &State) -> bool {
        let mut state = state.clone();
        let list_actions =
            |count| (0..count).flat_map(|index| PROTOCOL_STEPS.map(|step| (index, step)));
        while let Some((index, node)) = list_actions(state.nodes.len())
            .find_map(|action| Some((action.0, self.apply_step(&state, action, false)?)))
        {
            state.nodes[index] = node;
        }
        state.has_handed_over()
    }
}

impl Model for HandoverModel {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let roles = [
            (Role::Staying, self.staying_count),
            (Role::Removed, self.removed_count),
            (Role::Admitted, self.admitted_count),
            (Role::OldKey, self.replaced_count),
            (Role::NewKey, self.replaced_count),
        ];
        let create_node = |role| Node {
            role,
            health: if role == Role::NewKey { Health::Stopped } else { Health::Correct },
            block: BlockState::Missing,
            has_entered: false,
            has_logged_vote: false,
            has_own_block: role != Role::NewKey,
            has_signed_header: false,
            has_accepted: false,
            vote_count: 0,
        };
        let nodes = roles.into_iter().flat_map(|(role, count)| vec![create_node(role); count]);
        vec![State { nodes: nodes.collect(), is_committed: false, wipe_count: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        let indexes = (0..state.nodes.len())
            .filter(|&index| index == 0 || state.nodes[index - 1] != state.nodes[index]);
        // One voter suffices to find a second vote.
        let has_voter = state.nodes.iter().any(|node| node.vote_count > 0);
        for index in indexes {
            let steps = PROTOCOL_STEPS.into_iter().chain(OTHER_STEPS);
            let steps = steps.filter(|&step| {
                step != Step::Vote || !has_voter || state.nodes[index].vote_count > 0
            });
            actions.extend(steps.map(|step| (index, step)));
        }
    }

    fn next_state(&self, state: &State, action: Self::Action) -> Option<State> {
        let node = self.apply_step(state, action, true)?;
        let mut state = state.clone();
        state.nodes[action.0] = node;
        state.is_committed |= node.block > BlockState::Missing;
        state.wipe_count += u8::from(action.1 == Step::Wipe);
        state.nodes.sort_unstable();
        state.is_within_fault_bounds().then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROGRESS, Self::can_hand_over),
            Property::always(SINGLE_VOTE, |_, state: &State| {
                state.nodes.iter().all(|node| node.vote_count <= 1)
            }),
            Property::sometimes(
                "the new committee takes over with a Byzantine member",
                |_, state: &State| {
                    state.has_handed_over()
                        && state.count_nodes(|node| {
                            node.is_new_member() && node.health == Health::Byzantine
                        }) > 0
                },
            ),
            Property::sometimes(
                "a node enters the new committee without the last block",
                |_, state: &State| {
                    state.count_nodes(|node| node.has_entered && node.block == BlockState::Missing)
                        > 0
                },
            ),
        ]
    }
}
