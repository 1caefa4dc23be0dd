//! A thief who sends every kind of message with the keys of faulty members, also for epochs,
//! positions and incarnations that have not begun. With each later key it repeats what it has sent
//! ahead of time, and it adds the signatures of retired keys.

mod consensus;
mod forger;
mod lanes;
mod messages;

use std::rc::Rc;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use wulan_replica::{PeerMessage, PeerMessageKind};
use wulan_types::{MILLISECOND, Micros, Recipients, ReplicaId};

use self::forger::{Forger, Subject};
use self::lanes::LaneWriter;
use self::messages::Kind;
use super::plan::Plan;
use super::queue::{MachineIndex, ProcessEvent};
use super::wire::Transcoder;
use super::world::World;

const MAX_DELIVERY_DELAY: Micros = 50 * MILLISECOND;
/// The most epochs by which a message is early, unless it is for a time that no run reaches.
const MAX_LEAD: u64 = 48;

/// What the thief does in one run.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ThiefStrategy {
    /// Whether it holds the keys of all Byzantine members and all retired keys, and not only those
    /// of a [`super::ChangeKind::Theft`].
    pub holds_all_faulty_keys: bool,
    /// The probability that a run uses a kind of message. Some kinds get their sender ignored,
    /// which would hide the effect of the others.
    pub kind_fraction: f64,
    /// How many messages each key sends in 50 ms.
    pub messages_per_round: usize,
    /// If set, the thief writes its members' lanes in place of their processes. This many correct
    /// replicas get the full form of each batch.
    pub full_form_count: Option<usize>,
}

impl Default for ThiefStrategy {
    fn default() -> Self {
        Self {
            holds_all_faulty_keys: false,
            kind_fraction: 1.0,
            messages_per_round: 6,
            full_form_count: None,
        }
    }
}

/// One generation of a node's signing and transport keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct MemberKey {
    pub member: ReplicaId,
    pub index: u32,
}

pub(super) struct Thief {
    strategy: ThiefStrategy,
    rng: ChaCha8Rng,
    transcoder: Transcoder,
    kinds: Vec<Kind>,
    /// The keys that the link of a correct replica accepts.
    active_keys: Vec<MemberKey>,
    /// What it has sent for epochs that are still to come.
    planted: Vec<(Kind, Subject)>,
    lane_writer: LaneWriter,
}

/// Lists the correct machines whose links accept `key`.
fn list_receivers(world: &World, key: MemberKey) -> Vec<MachineIndex> {
    let is_receiver = |&index: &MachineIndex| {
        let machine = &world.machines[index];
        machine.process.is_some()
            && !machine.is_byzantine
            && machine.id != key.member
            && world.get_pinned_index(index, key.member) == key.index
    };
    (0..world.machines.len()).filter(is_receiver).collect()
}

impl Thief {
    pub fn new(plan: &Plan) -> Self {
        let (strategy, mut rng) = (plan.thief, ChaCha8Rng::seed_from_u64(plan.seed));
        rng.set_stream(1);
        Self {
            kinds: Kind::list_all().filter(|_| rng.random_bool(strategy.kind_fraction)).collect(),
            strategy,
            rng,
            transcoder: Transcoder::default(),
            active_keys: Vec::new(),
            planted: Vec::new(),
            lane_writer: LaneWriter::default(),
        }
    }

    /// Sends the messages of one round.
    pub fn run_round(&mut self, world: &mut World) {
        let new_keys = self.update_keys(world);
        let Some(&first_key) = self.active_keys.first() else { return };
        let Some(&observed) = list_receivers(world, first_key).choose(&mut self.rng) else {
            return;
        };
        let Some(present) = Subject::from_machine(world, observed) else { return };
        self.planted.retain(|(_, subject)| subject.epoch >= present.epoch);
        let mut messages = if new_keys.is_empty() { Vec::new() } else { self.list_burst(&present) };
        for _ in 0..self.strategy.messages_per_round {
            let leads = [0, 0, 1, self.rng.random_range(2..=MAX_LEAD), u32::MAX.into()];
            let lead = leads[self.rng.random_range(0..leads.len())];
            let subject = present.sample_later(&mut self.rng, lead);
            messages.extend(self.kinds.choose(&mut self.rng).map(|&kind| (kind, subject)));
        }
        for key in self.active_keys.clone() {
            let receivers = list_receivers(world, key);
            if new_keys.contains(&key) {
                self.send_forgeries(world, key, &receivers, &self.planted.clone(), 0);
            }
            self.send_forgeries(world, key, &receivers, &messages, MAX_DELIVERY_DELAY);
            self.write_lane(world, key, &receivers, &present);
        }
        let early_epochs = present.epoch + 1..=present.epoch + MAX_LEAD;
        messages.retain(|(_, subject)| early_epochs.contains(&subject.epoch));
        self.planted.append(&mut messages);
    }

    /// Follows the faulty set, and returns the keys that have become active.
    fn update_keys(&mut self, world: &World) -> Vec<MemberKey> {
        let controlled = world.machines.iter().filter(|machine| {
            self.strategy.holds_all_faulty_keys
                && machine.is_byzantine
                && !machine.is_under_repair()
                && machine.process.is_some()
        });
        let mut keys = world.stolen_keys.clone();
        keys.extend(controlled.map(|own| MemberKey { member: own.id, index: own.key_index }));
        keys.sort();
        keys.dedup();
        keys.retain(|&key| !list_receivers(world, key).is_empty());
        let previous_keys = std::mem::replace(&mut self.active_keys, keys.clone());
        self.lane_writer.retain_keys(&keys);
        keys.retain(|key| !previous_keys.contains(key));
        keys
    }

    /// Lists every kind for the present, for the next epoch, and for a later one.
    fn list_burst(&mut self, present: &Subject) -> Vec<(Kind, Subject)> {
        let leads = [0, 1, self.rng.random_range(2..=MAX_LEAD)];
        let subjects = leads.map(|lead| present.sample_later(&mut self.rng, lead));
        let list_messages = |&kind| subjects.clone().map(|subject| (kind, subject));
        self.kinds.iter().flat_map(list_messages).collect()
    }

    /// Sees a message of the process on machine `index`, and returns whether it is sent.
    pub fn filter_message(
        &mut self,
        world: &mut World,
        index: MachineIndex,
        to: &Recipients,
        message: &PeerMessage,
    ) -> bool {
        if self.active_keys.is_empty() {
            return true;
        }
        let machine = &world.machines[index];
        if machine.is_byzantine {
            let key = MemberKey { member: machine.id, index: machine.key_index };
            return !self.lane_writer.replaces_message(key, machine.find_member_index(), message);
        }
        // Between the execution of a change and its certificate, links still accept the old keys.
        let has_executed_change = matches!(message, PeerMessage::HeaderSignature(signature)
            if world.invariants.key_changes.iter().any(|(height, _)| *height == signature.height));
        // Whoever fetches a forged batch has been made to, so that answer belongs to every run.
        let answer_kind = Kind::find_answer(message).filter(|kind| {
            self.kinds.contains(kind) || *kind == Kind::Peer(PeerMessageKind::Batch)
        });
        if !has_executed_change && answer_kind.is_none() {
            return true;
        }
        let mut keys = self.active_keys.clone();
        let nodes = machine.process.as_ref().map_or(Vec::new(), |own| own.roster.list_nodes(to));
        keys.retain(|key| {
            world.get_pinned_index(index, key.member) == key.index && nodes.contains(&key.member)
        });
        if !keys.is_empty()
            && let Some(present) = Subject::from_machine(world, index)
        {
            let messages = match answer_kind {
                Some(kind) => vec![(kind, present.adopt_request(message))],
                None => self.list_burst(&present),
            };
            keys.into_iter()
                .for_each(|key| self.send_forgeries(world, key, &[index], &messages, 0));
        }
        true
    }

    fn send_forgeries(
        &mut self,
        world: &mut World,
        key: MemberKey,
        receivers: &[MachineIndex],
        messages: &[(Kind, Subject)],
        max_delay: Micros,
    ) {
        for (kind, subject) in messages {
            let forger = Forger::new(world, key, &self.active_keys, receivers, subject);
            if let Some(message) = forger.forge_message(*kind, &mut self.rng) {
                self.deliver_message(world, key, receivers, message, max_delay);
            }
        }
    }

    /// The thief has links of its own, which no partition affects.
    fn deliver_message(
        &mut self,
        world: &mut World,
        key: MemberKey,
        receivers: &[MachineIndex],
        message: PeerMessage,
        max_delay: Micros,
    ) {
        let (from, departs_at) = (key.member, world.queue.now);
        world.trace_event(
            from.into(),
            format_args!("is impersonated with key {} to {receivers:?}: {message:?}", key.index),
        );
        world.invariants.observe_message(departs_at, &message);
        let lane = world.keys.committee.find_node(from).unwrap_or(wulan_types::NO_REPLICA);
        world.invariants.record_faulty_message(lane, &message);
        world.counts.forgery_count += 1;
        let Some(message) = self.transcoder.transcode_forgery(message) else { return };
        for &receiver in receivers {
            let event = ProcessEvent::Deliver {
                from,
                key_generation: key.index,
                committee_tag: world.get_committee_tag(receiver),
                message: Rc::clone(&message),
                departs_at,
            };
            world.schedule_for_process(self.rng.random_range(0..=max_delay), receiver, event);
        }
    }
}
