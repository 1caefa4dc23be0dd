//! One coded batch of a faulty owner: who may vote for it without a shard, and who must propose it.
//!
//! Every ack and announcement that was ever sent can arrive at any time, and the attacker sends its
//! own to whom it chooses. So a step that needs a threshold counts all of them at once.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use stateright::{Model, Property};
use wulan_types::{
    Generations, ReplicaId, Tally, Threshold, get_data_shard_count, get_fault_bound,
};

use crate::Defect;
use crate::membership::{Membership, RepairStep};

pub const AVAILABILITY: &str = "f + 1 correct replicas have shards when a quorum votes";
pub const TOTALITY: &str = "a certified batch becomes certified everywhere without decoding";
pub const PROGRESS: &str = "a certified batch becomes certified everywhere, also after restarts";

#[derive(Debug, Clone, Copy)]
pub struct AnnouncementModel {
    pub replica_count: usize,
    pub repair_count: usize,
    pub defect: Option<Defect>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// Syncs and acks the own shard.
    StoreShard {
        replica: ReplicaId,
    },
    Announce {
        replica: ReplicaId,
    },
    Certify {
        replica: ReplicaId,
    },
    Restart {
        replica: ReplicaId,
    },
    Repair(RepairStep),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    /// The only field on disk.
    has_shard: bool,
    is_available: bool,
    is_certified: bool,
    /// Has bit i if an announcement from after i repairs may be in the network.
    sent_announcements: u8,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct State {
    membership: Arc<Membership>,
    /// A faulty member's entry is the default.
    replicas: Vec<Replica>,
    has_restarted: bool,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.membership.hash_symmetric(&self.replicas, hasher);
        self.has_restarted.hash(hasher);
    }
}

impl State {
    fn count_replicas(&self, predicate: impl Fn(&Replica) -> bool) -> usize {
        self.replicas.iter().filter(|replica| predicate(replica)).count()
    }

    fn get_threshold(&self, threshold: Threshold) -> usize {
        threshold.get_size(self.replicas.len())
    }

    /// Counts at `receiver` the replicas that satisfy `has_sent`, and every compromised author.
    fn reaches_threshold(
        &self,
        receiver: ReplicaId,
        threshold: Threshold,
        has_sent: impl Fn(&Replica) -> bool,
    ) -> bool {
        let membership = &self.membership;
        let generations: &Generations = membership.get_generations(receiver);
        let senders = (0..).zip(&self.replicas).filter(|(_, replica)| has_sent(replica));
        let authors = senders.map(|(id, _)| membership.get_granted_generations().get_author(id));
        let mut tally = Tally::default();
        for author in authors.chain(membership.get_compromised_authors().iter().copied()) {
            tally.add_statement(generations, author, ());
        }
        tally.reaches_threshold(generations, threshold)
    }

    fn has_acks(&self, receiver: ReplicaId, threshold: Threshold) -> bool {
        self.reaches_threshold(receiver, threshold, |replica| replica.has_shard)
    }

    /// Stands for the digest of the generations, which every announcement carries.
    fn get_generation_bit(&self, replica: ReplicaId) -> u8 {
        1 << self.membership.count_executed_repairs(replica)
    }

    fn has_vote_quorum(&self) -> bool {
        self.count_replicas(|replica| replica.has_shard || replica.is_available)
            + self.membership.list_faulty().count()
            >= self.get_threshold(Threshold::Lock)
    }

    /// Returns whether a correct replica times the leader, with the latest generations.
    fn is_certified(&self) -> bool {
        self.membership.find_member_under_repair().is_none()
            && self.replicas.iter().any(|replica| replica.is_certified)
    }
}

impl AnnouncementModel {
    fn has_announcements(&self, state: &State, receiver: ReplicaId, threshold: Threshold) -> bool {
        let accepted_bits = match self.defect {
            Some(Defect::AnnouncementWithoutGenerations) => u8::MAX,
            _ => state.get_generation_bit(receiver),
        };
        state.reaches_threshold(receiver, threshold, |replica| {
            replica.sent_announcements & accepted_bits != 0
        })
    }

    fn may_announce(&self, state: &State, id: ReplicaId) -> bool {
        let ack_threshold = match self.defect {
            Some(Defect::WeakAvailability) => Threshold::BatchValidity,
            _ => Threshold::BatchAvailability,
        };
        state.has_acks(id, ack_threshold)
            || (self.defect != Some(Defect::NoAmplification)
                && self.has_announcements(state, id, Threshold::AnnouncedAvailability))
    }

    fn may_certify(&self, state: &State, id: ReplicaId) -> bool {
        let ack_threshold = match self.defect {
            Some(Defect::CertifiedByAcks) => Threshold::BatchAvailability,
            _ => Threshold::UnanimousAcks,
        };
        state.has_acks(id, ack_threshold)
            || self.has_announcements(state, id, Threshold::BatchCertification)
    }

    /// Returns whether all correct replicas certify the batch on a stable network, where the attacker
    /// sends nothing more and only the repeated statements of correct replicas arrive.
    fn certifies_everywhere(&self, state: &State, may_decode: bool) -> bool {
        let correct_count = state.membership.list_correct().count();
        let mut shard_count = state.count_replicas(|replica| replica.has_shard);
        if may_decode && shard_count >= get_data_shard_count(self.replica_count) {
            let skips_decoding = self.defect == Some(Defect::AvailableBatchNeverDecoded);
            shard_count = correct_count
                - state.count_replicas(|replica| {
                    skips_decoding && replica.is_available && !replica.has_shard
                });
        }
        let is_amplified = self.defect != Some(Defect::NoAmplification);
        let announcer_count = state.count_replicas(|replica| replica.is_available);
        let all_announce = shard_count >= state.get_threshold(Threshold::BatchAvailability)
            || announcer_count == correct_count
            || (is_amplified
                && announcer_count >= state.get_threshold(Threshold::AnnouncedAvailability));
        all_announce && correct_count >= state.get_threshold(Threshold::BatchCertification)
    }
}

impl Model for AnnouncementModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let membership = Membership::new(self.replica_count);
        let replicas = vec![Replica::default(); self.replica_count];
        vec![State { membership, replicas, has_restarted: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let steps = state.membership.list_steps(self.repair_count, self.defect);
        actions.extend(steps.into_iter().map(Action::Repair));
        for replica in state.membership.list_correct() {
            actions.extend([Action::StoreShard { replica }, Action::Restart { replica }]);
            actions
                .extend(self.may_announce(state, replica).then_some(Action::Announce { replica }));
            actions.extend(self.may_certify(state, replica).then_some(Action::Certify { replica }));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let forget_conclusions = |replica: &mut Replica| {
            (replica.is_available, replica.is_certified) = (false, false);
        };
        match action {
            Action::StoreShard { replica } => state.replicas[usize::from(replica)].has_shard = true,
            Action::Announce { replica: id } => {
                let replica = &mut state.replicas[usize::from(id)];
                replica.is_available = true;
                replica.sent_announcements |= previous.get_generation_bit(id);
            }
            Action::Certify { replica } => state.replicas[usize::from(replica)].is_certified = true,
            Action::Restart { replica } => {
                forget_conclusions(&mut state.replicas[usize::from(replica)]);
                state.has_restarted = true;
            }
            Action::Repair(step) => {
                if let RepairStep::Execute { replica } = step
                    && self.defect != Some(Defect::AvailabilityOutlivesRepair)
                {
                    forget_conclusions(&mut state.replicas[usize::from(replica)]);
                }
                // A new faulty member takes its announcement with it, like a restart.
                state.has_restarted |= matches!(step, RepairStep::Complete { .. });
                state.membership = state.membership.apply_step(step, &mut state.replicas);
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let (always, sometimes) = (Property::<Self>::always, Property::<Self>::sometimes);
        vec![
            always(AVAILABILITY, |model, state| {
                !state.has_vote_quorum()
                    || state.count_replicas(|replica| replica.has_shard)
                        > get_fault_bound(model.replica_count)
            }),
            always(TOTALITY, |model, state| {
                state.has_restarted
                    || !state.is_certified()
                    || model.certifies_everywhere(state, false)
            }),
            always(PROGRESS, |model, state| {
                !state.is_certified() || model.certifies_everywhere(state, true)
            }),
            sometimes("all correct replicas may vote although one lacks its shard", |_, state| {
                let correct_count = state.membership.list_correct().count();
                state.count_replicas(|replica| replica.is_available) == correct_count
                    && state.count_replicas(|replica| replica.has_shard) < correct_count
            }),
            sometimes("a replica without a shard has certified the batch", |_, state| {
                state.replicas.iter().any(|replica| replica.is_certified && !replica.has_shard)
            }),
        ]
    }
}
