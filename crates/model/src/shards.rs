//! The shards of one coded request after it is sealed: commit, rebuilding and pruning.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use stateright::{Model, Property};
use wulan_types::{ReplicaId, Threshold, get_data_shard_count};

use crate::Defect;
use crate::membership::{Membership, RepairKind, RepairStep};

pub const RETENTION: &str =
    "correct members can prove a committed request from their disks or an archive";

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
    /// `replica` copies its share to its archive, and attests to that.
    Archive {
        replica: ReplicaId,
    },
    RaiseWatermark,
    Prune {
        replica: ReplicaId,
    },
    Repair(RepairStep),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    share: Option<Share>,
    has_acked: bool,
    archived_share: Option<Share>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct State {
    membership: Arc<Membership>,
    replicas: Vec<Replica>,
    is_consistent: bool,
    is_committed: bool,
    /// Whether the watermark has passed the request.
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
        self.replicas
            .iter()
            .filter(|replica| replica.share.or(replica.archived_share) == Some(share))
            .count()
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
        let steps = state.membership.list_steps(self.repair_count, self.defect);
        actions.extend(steps.into_iter().map(Action::Repair));
        let quorum = Threshold::Lock.get_size(self.replica_count);
        if state.count_acks() >= quorum {
            actions.push(Action::Commit);
        }
        // Faulty members attest to everything.
        let attestation_count =
            state.replicas.iter().filter_map(|replica| replica.archived_share).count()
                + state.membership.list_faulty().count();
        let threshold = match self.defect {
            Some(Defect::WeakArchival) => Threshold::PeerProgress,
            _ => Threshold::Archival,
        };
        if attestation_count >= threshold.get_size(self.replica_count) {
            actions.push(Action::RaiseWatermark);
        }
        for replica in state.membership.list_correct() {
            let Replica { has_acked, .. } = state.replicas[usize::from(replica)];
            if !has_acked {
                actions.push(Action::StoreShare { replica, share: Share::Shard });
            }
            if !has_acked && !state.is_consistent {
                actions.push(Action::StoreShare { replica, share: Share::InconsistencyProof });
            }
            if state.is_committed {
                actions.push(Action::Archive { replica });
            }
            if state.is_expired {
                actions.push(Action::Prune { replica });
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::StoreShare { replica, share } => {
                self.store_share(&mut state.replicas[usize::from(replica)], share);
            }
            Action::Commit => state.is_committed = true,
            Action::Archive { replica } => {
                let replica = &mut state.replicas[usize::from(replica)];
                replica.archived_share = replica.archived_share.or(replica.share);
            }
            Action::RaiseWatermark => state.is_expired = true,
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
                        // Below the watermark, `wulan archive restore` is part of a repair.
                        replica.archived_share = replica.share.filter(|_| previous.is_expired);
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
            always(RETENTION, |_, state| !state.is_committed || state.decode_share().is_some()),
            sometimes("a repaired member has its shard", |_, state| {
                state.has_rebuilt_share(Share::Shard)
            }),
            sometimes("a repaired member has a proof of inconsistency", |_, state| {
                state.has_rebuilt_share(Share::InconsistencyProof)
            }),
            sometimes("all correct members have pruned", |_, state| {
                state.is_expired && state.replicas.iter().all(|replica| replica.share.is_none())
            }),
        ]
    }
}
