//! The shards of one coded request after it is sealed: commit, rebuilding and pruning.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use stateright::{Model, Property};
use wulan_types::{ReplicaId, Threshold, get_data_shard_count, get_fault_bound};

use crate::Defect;
use crate::membership::{Membership, RepairKind, RepairStep};

pub const RETENTION: &str = "correct members can prove a committed request until it expires";

#[derive(Debug, Clone, Copy)]
pub struct ShardModel {
    pub replica_count: usize,
    pub repair_count: usize,
    pub defect: Option<Defect>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Share {
    Shard,
    /// Enough shards to prove that the terminal's encoding is inconsistent.
    InconsistencyProof,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// Covers every source, since the attacker may know all shares.
    StoreShare {
        replica: ReplicaId,
        share: Share,
    },
    /// A quorum votes for a cut with the request.
    Commit,
    /// The log records that the request is older than the retention of `member`.
    Release {
        member: ReplicaId,
    },
    Prune {
        replica: ReplicaId,
    },
    Repair(RepairStep),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    share: Option<Share>,
    has_acked: bool,
    has_released: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct State {
    membership: Arc<Membership>,
    replicas: Vec<Replica>,
    is_consistent: bool,
    is_committed: bool,
    /// Whether f + 1 members, and so a correct one, have released the request.
    is_expired: bool,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.membership.hash_symmetric(&self.replicas, hasher);
        (self.is_consistent, self.is_committed, self.is_expired).hash(hasher);
    }
}

impl State {
    fn count_shares(&self, share: Share) -> usize {
        self.replicas.iter().filter(|replica| replica.share == Some(share)).count()
    }

    /// Faulty members acknowledge everything, and store nothing.
    fn count_acks(&self) -> usize {
        self.replicas.iter().filter(|replica| replica.has_acked).count()
            + self.membership.list_faulty().count()
    }

    /// Returns the share that any member can derive from those of the correct members.
    fn decode_share(&self) -> Option<Share> {
        let is_decodable = self.count_shares(Share::InconsistencyProof) > 0
            || self.count_shares(Share::Shard) >= get_data_shard_count(self.replicas.len());
        is_decodable.then_some(if self.is_consistent {
            Share::Shard
        } else {
            Share::InconsistencyProof
        })
    }

    fn has_rebuilt_share(&self, share: Share) -> bool {
        self.is_committed
            && (0..).zip(&self.replicas).any(|(id, replica)| {
                self.membership.is_repaired(id, RepairKind::Rejoin) && replica.share == Some(share)
            })
    }
}

impl ShardModel {
    fn store_share(&self, replica: &mut Replica, share: Share) {
        let is_discarded =
            share == Share::InconsistencyProof && self.defect == Some(Defect::DiscardedProof);
        (replica.share, replica.has_acked) = ((!is_discarded).then_some(share), true);
    }
}

impl Model for ShardModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_state = |is_consistent| State {
            membership: Membership::new(self.replica_count),
            replicas: vec![Replica::default(); self.replica_count],
            is_consistent,
            is_committed: false,
            is_expired: false,
        };
        vec![create_state(true), create_state(false)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.is_expired {
            return;
        }
        let steps = state.membership.list_steps(self.repair_count, self.defect);
        actions.extend(steps.into_iter().map(Action::Repair));
        let quorum = Threshold::Lock.get_size(self.replica_count);
        if state.count_acks() >= quorum {
            actions.push(Action::Commit);
        }
        let pruning_ack_count = if self.defect == Some(Defect::PruningAfterQuorum) {
            quorum
        } else {
            self.replica_count
        };
        for replica in state.membership.list_correct() {
            let Replica { has_acked, has_released, .. } = state.replicas[usize::from(replica)];
            if !has_acked {
                actions.push(Action::StoreShare { replica, share: Share::Shard });
            }
            if !has_acked && !state.is_consistent {
                actions.push(Action::StoreShare { replica, share: Share::InconsistencyProof });
            }
            if has_released && state.count_acks() >= pruning_ack_count {
                actions.push(Action::Prune { replica });
            }
        }
        if state.is_committed {
            actions.extend(
                (0..self.replica_count as ReplicaId).map(|member| Action::Release { member }),
            );
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::StoreShare { replica, share } => {
                self.store_share(&mut state.replicas[usize::from(replica)], share);
            }
            Action::Commit => state.is_committed = true,
            Action::Release { member } => {
                state.replicas[usize::from(member)].has_released = true;
                let releases = state.replicas.iter().filter(|replica| replica.has_released);
                state.is_expired = releases.count() > get_fault_bound(self.replica_count);
            }
            Action::Prune { replica } => state.replicas[usize::from(replica)].share = None,
            Action::Repair(step) => {
                if let RepairStep::Complete { member, .. } = step {
                    let replica = &mut state.replicas[usize::from(member)];
                    *replica = Replica::default();
                    if previous.is_committed
                        && self.defect != Some(Defect::RepairEndsBeforeRebuild)
                        && let Some(share) = previous.decode_share()
                    {
                        self.store_share(replica, share);
                    }
                }
                state.membership = state.membership.apply_step(step, &mut state.replicas);
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let (always, sometimes) = (Property::<Self>::always, Property::<Self>::sometimes);
        vec![
            always(RETENTION, |_, state| {
                !state.is_committed || state.is_expired || state.decode_share().is_some()
            }),
            sometimes("a repaired member has its shard", |_, state| {
                state.has_rebuilt_share(Share::Shard)
            }),
            sometimes("a repaired member has a proof of inconsistency", |_, state| {
                state.has_rebuilt_share(Share::InconsistencyProof)
            }),
            sometimes("f correct members prune before the expiry", |model, state| {
                let pruned = state
                    .replicas
                    .iter()
                    .filter(|replica| replica.has_acked && replica.share.is_none());
                !state.is_expired && pruned.count() == get_fault_bound(model.replica_count)
            }),
        ]
    }
}
