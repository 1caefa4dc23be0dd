//! One batch under `full` replication at n = 4: its copies, its acks and their retraction.
//!
//! Any replica may receive the batch at any time, which covers every owner. A tag that waits for its
//! digest is a delayed ack, since its author is checked when it is counted.

use std::sync::Arc;

use itertools::Itertools;
use stateright::{Model, Property};
use wulan_types::{Author, ReplicaId, Tally, Threshold};

use crate::Defect;
use crate::membership::{Membership, RepairKind, RepairStep};

const REPLICA_COUNT: usize = 4;

pub const VALIDITY: &str = "no forged batch commits";
pub const DURABILITY: &str = "a correct replica has a committed batch";
pub const PROGRESS: &str = "a batch that one correct replica sees certified gets every correct ack";

#[derive(Debug, Clone, Copy)]
pub struct LaneModel {
    pub repair_count: usize,
    pub defect: Option<Defect>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    StoreBatch {
        replica: ReplicaId,
    },
    DeliverAck {
        from: ReplicaId,
        to: ReplicaId,
    },
    DeliverForgedAck {
        author: Author,
        to: ReplicaId,
    },
    /// The tag of a valid fork, which a correct replica has acked, matches the batch.
    DeliverCollidingTag {
        from: ReplicaId,
        to: ReplicaId,
    },
    Restart {
        replica: ReplicaId,
    },
    /// A quorum votes for a cut with the batch.
    Commit,
    Repair(RepairStep),
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Replica {
    /// The only field on disk.
    has_batch: bool,
    acks: Tally,
    is_weakly_certified: bool,
    /// Whether its ack may be in the network, even from before a restart.
    has_sent_ack: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    membership: Arc<Membership>,
    /// A faulty member's entry is the default.
    replicas: [Replica; REPLICA_COUNT],
    /// Whether a request in the batch has an invalid signature.
    is_forged: bool,
    is_committed: bool,
}

impl State {
    fn get_replica(&self, id: ReplicaId) -> &Replica {
        &self.replicas[usize::from(id)]
    }

    /// Returns whether `id` repeats its ack, and may vote for the batch.
    fn is_acked(&self, id: ReplicaId) -> bool {
        let replica = self.get_replica(id);
        replica.is_weakly_certified || (replica.has_batch && !self.is_forged)
    }

    fn reaches_threshold(&self, id: ReplicaId, threshold: Threshold) -> bool {
        self.get_replica(id).acks.reaches_threshold(self.membership.get_generations(id), threshold)
    }

    fn is_certified(&self) -> bool {
        (self.membership.list_correct())
            .any(|id| self.reaches_threshold(id, Threshold::BatchAvailability))
    }

    fn has_copy(&self) -> bool {
        self.replicas.iter().any(|replica| replica.has_batch)
    }

    fn has_repaired_acker(&self, kind: RepairKind) -> bool {
        (self.membership.list_correct())
            .any(|id| self.membership.is_repaired(id, kind) && self.is_acked(id))
    }

    fn store_batch(&mut self, id: ReplicaId) {
        self.replicas[usize::from(id)].has_batch = true;
        self.process_batch(id);
    }

    fn deliver_ack(&mut self, from: ReplicaId, to: ReplicaId) {
        self.record_ack(self.membership.get_granted_generations().get_author(from), to);
    }

    fn record_ack(&mut self, author: Author, to: ReplicaId) {
        let acks = &mut self.replicas[usize::from(to)].acks;
        if acks.add_statement(self.membership.get_generations(to), author, ()) {
            self.process_batch(to);
        }
    }

    fn process_batch(&mut self, id: ReplicaId) {
        let is_proven = self.reaches_threshold(id, Threshold::BatchValidity);
        let replica = &mut self.replicas[usize::from(id)];
        replica.is_weakly_certified |= is_proven && replica.has_batch;
        if self.is_acked(id) {
            self.replicas[usize::from(id)].has_sent_ack = true;
            self.deliver_ack(id, id);
        }
    }

    fn apply_repair_step(&mut self, step: RepairStep) {
        // The member fetches the history before it stops counting as faulty.
        if let RepairStep::Complete { member, .. } = step
            && self.is_committed
            && self.has_copy()
        {
            self.replicas[usize::from(member)].has_batch = true;
        }
        self.membership = self.membership.apply_step(step, &mut self.replicas);
        // A tally drops void statements lazily. Doing it now merges equivalent states.
        for (id, replica) in (0..).zip(&mut self.replicas) {
            replica.acks =
                replica.acks.select_members(self.membership.get_generations(id), |_| true);
        }
    }
}

impl LaneModel {
    /// Lists the authors to which replica `to` may attribute an attacker's ack.
    fn list_forged_authors(&self, state: &State, to: ReplicaId) -> impl Iterator<Item = Author> {
        let membership = &state.membership;
        let authors = membership.get_compromised_authors().iter().flat_map(move |&author| {
            let current = membership.get_generations(to).get_author(author.member);
            // The holder of a retired key is still active, and can read the log.
            let knows_incarnation = author.key_generation < current.key_generation
                || self.defect == Some(Defect::PredictableIncarnation);
            let is_untagged = self.defect == Some(Defect::UntaggedAcks)
                && membership.find_member_under_repair() == Some(author.member);
            let Author { key_generation, .. } = if is_untagged { current } else { author };
            [Some(author), knows_incarnation.then_some(Author { key_generation, ..current })]
        });
        authors.flatten()
    }

    /// Returns whether the attacker can predict the keys of the tags for the correct replica `to`.
    fn knows_tag_keys(&self, state: &State, to: ReplicaId) -> bool {
        match self.defect {
            Some(Defect::UnkeyedTags) => true,
            Some(Defect::StaticTagKeys) => {
                state.membership.get_compromised_authors().iter().any(|author| author.member == to)
            }
            _ => false,
        }
    }

    /// Returns whether `id` learns the digest that resolves tags: from the batch, or by asking f + 1 ackers.
    fn learns_digest(&self, state: &State, id: ReplicaId) -> bool {
        let acker_count = state.membership.list_correct().filter(|&id| state.is_acked(id)).count();
        state.get_replica(id).has_batch
            || (self.defect != Some(Defect::NoDigestRequest)
                && acker_count >= Threshold::BatchValidity.get_size(REPLICA_COUNT))
    }

    /// Returns the state in which repeated acks and fetches end, if the faulty member stays unresponsive.
    fn run_stable_network(&self, mut state: State) -> State {
        let pairs = state.membership.list_correct().permutations(2).collect_vec();
        loop {
            let previous_replicas = state.replicas.clone();
            for (from, to) in pairs.iter().map(|pair| (pair[0], pair[1])) {
                if state.is_acked(from) && self.learns_digest(&state, to) {
                    state.deliver_ack(from, to);
                }
                if state.get_replica(from).has_batch
                    && state.reaches_threshold(to, Threshold::BatchValidity)
                {
                    state.store_batch(to);
                }
            }
            if state.replicas == previous_replicas {
                return state;
            }
        }
    }

    /// A replica refuses every cut without a batch that it has long seen certified. So the ledger
    /// halts unless all correct replicas, which are just a quorum, can vote for that batch.
    fn can_progress(&self, state: &State) -> bool {
        let is_votable =
            |state: &State| state.membership.list_correct().all(|id| state.is_acked(id));
        !state.is_certified()
            || is_votable(state)
            || is_votable(&self.run_stable_network(state.clone()))
    }
}

impl Model for LaneModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_state = |is_forged| State {
            membership: Membership::new(REPLICA_COUNT),
            replicas: Default::default(),
            is_forged,
            is_committed: false,
        };
        vec![create_state(false), create_state(true)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let membership = &state.membership;
        let steps = membership.list_steps(self.repair_count, self.defect);
        actions.extend(steps.into_iter().map(Action::Repair));
        if state.is_committed {
            return;
        }
        for to in membership.list_correct() {
            actions.push(Action::StoreBatch { replica: to });
            let ackers = membership.list_correct().filter(|&id| state.get_replica(id).has_sent_ack);
            actions
                .extend(ackers.filter(|&id| id != to).map(|from| Action::DeliverAck { from, to }));
            let authors = self.list_forged_authors(state, to);
            actions.extend(authors.map(|author| Action::DeliverForgedAck { author, to }));
            if self.knows_tag_keys(state, to) {
                let peers = membership.list_correct().filter(|&id| id != to);
                actions.extend(peers.map(|from| Action::DeliverCollidingTag { from, to }));
            }
            actions.push(Action::Restart { replica: to });
        }
        let voters = membership.list_correct().filter(|&id| state.is_acked(id));
        if voters.chain(membership.list_faulty()).count() >= Threshold::Lock.get_size(REPLICA_COUNT)
        {
            actions.push(Action::Commit);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::StoreBatch { replica } => state.store_batch(replica),
            Action::DeliverAck { from, to } | Action::DeliverCollidingTag { from, to } => {
                state.deliver_ack(from, to)
            }
            Action::DeliverForgedAck { author, to } => state.record_ack(author, to),
            Action::Restart { replica: id } => {
                let replica = &mut state.replicas[usize::from(id)];
                let generations = state.membership.get_generations(id);
                replica.acks = replica.acks.select_members(generations, |_| false);
                replica.is_weakly_certified = false;
                state.process_batch(id);
            }
            Action::Commit => {
                state.is_committed = true;
                for replica in &mut state.replicas {
                    *replica = Replica { has_batch: replica.has_batch, ..Replica::default() };
                }
            }
            Action::Repair(step) => state.apply_repair_step(step),
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let (always, sometimes) = (Property::<Self>::always, Property::<Self>::sometimes);
        vec![
            always(VALIDITY, |_, state| !(state.is_committed && state.is_forged)),
            always(DURABILITY, |_, state| {
                !state.is_committed || state.is_forged || state.has_copy()
            }),
            always(PROGRESS, |model, state| state.is_forged || model.can_progress(state)),
            sometimes("a batch commits", |_, state| state.is_committed),
            sometimes("a stored forged batch has an ack", |_, state| {
                let count_acks = |id| {
                    let generations = state.membership.get_generations(id);
                    state.get_replica(id).acks.get_members(generations).get_count()
                };
                state.is_forged
                    && (state.membership.list_correct())
                        .any(|id| state.get_replica(id).has_batch && count_acks(id) > 0)
            }),
            sometimes("a member acks after its rejoin", |_, state| {
                state.has_repaired_acker(RepairKind::Rejoin)
            }),
            sometimes("a member acks with new keys", |_, state| {
                state.has_repaired_acker(RepairKind::KeyChange)
            }),
        ]
    }
}
