//! Carries messages between replicas: through the checks, the adversary, a script and the link.

use std::rc::Rc;

use rand::RngExt;
use wulan_replica::PeerMessage;
use wulan_types::{ClientMessage, Micros, Recipients, ReplicaId, Request, SECOND, encode};

use super::adversary::Adversary;
use super::adversary::context::{Context, Injection};
use super::check::CheckResult;
use super::links::MessageDelay;
use super::plan::Plan;
use super::queue::{MachineIndex, ProcessEvent, UNIX_START, WorldEvent};
use super::script::{Script, Transit};
use super::stage::Stage;
use super::thief::Thief;
use super::wire::Transcoder;
use super::world::World;

const MAX_STRAGGLER_DELAY: Micros = SECOND / 2;

pub(super) struct Router<'a> {
    pub thief: Thief,
    script: Option<Script<'a>>,
    adversary: Option<Adversary<'a>>,
    adversary_wakes_at: Micros,
    transcoder: Transcoder,
}

fn submit_requests(world: &mut World, submissions: Vec<(ReplicaId, Request)>) {
    for (replica, request) in submissions {
        // No terminal has this index, so the replies go nowhere.
        let terminal = world.plan.scenario.terminals + world.counts.adversary_request_count as u32;
        let message = encode(&ClientMessage::Request(request)).into();
        world.counts.adversary_request_count += 1;
        world.schedule_for_process(0, replica.into(), ProcessEvent::Submit { terminal, message });
    }
}

impl<'a> Router<'a> {
    pub fn new(plan: &'a Plan, script: Option<Script<'a>>) -> Self {
        let create_adversary = |strategy| Adversary::new(strategy, plan.scenario.replicas);
        Self {
            thief: Thief::new(plan),
            script,
            adversary: plan.adversary.as_ref().map(create_adversary),
            adversary_wakes_at: 0,
            transcoder: Transcoder::default(),
        }
    }

    pub fn get_adversary_mut(&mut self) -> Option<&mut Adversary<'a>> {
        self.adversary.as_mut()
    }

    pub fn send_message(
        &mut self,
        world: &mut World,
        index: MachineIndex,
        to: &Recipients,
        message: PeerMessage,
    ) -> CheckResult {
        let from = world.machines[index].id;
        if world.machines[index].is_faulty() {
            world.invariants.record_faulty_message(from, &message);
        }
        let Some(message) = self.filter_message(world, from, message) else {
            return Ok(());
        };
        if !self.thief.filter_message(world, index, to, &message) {
            return Ok(());
        }
        world.trace_event(index, format_args!("sends to {to:?}: {message:?}"));
        let machine = &mut world.machines[index];
        world.invariants.observe_message(world.queue.now, &message);
        // No peer that answered the handshake could prove the loss.
        if machine.has_state_loss && matches!(message, PeerMessage::Consensus { .. }) {
            machine.has_voted_after_state_loss = true;
            world.invariants.mark_faulty(from);
        }
        if machine.has_state_loss
            && matches!(&message, PeerMessage::Batch(batch) if batch.id.lane == from)
        {
            world.invariants.allow_evidence(from);
        }
        let is_faulty = machine.is_faulty();
        if !is_faulty {
            world.invariants.record_suspicions(world.queue.now, from, &message);
        }
        // A rejoining replica acks what it has verified and synced, and its peers count those acks.
        let is_ack = matches!(message, PeerMessage::Mempool(wulan_mempool::Message::Acks { .. }));
        wulan_types::mark_coverage("rejoining_member_acks", is_ack && machine.has_state_loss);
        if !is_faulty || (is_ack && !machine.is_byzantine) {
            world.invariants.check_message(from, &machine.disk.model, &message)?;
        }
        if !is_faulty {
            let get_lane_position = |lane: ReplicaId| {
                let status = machine.get_status(world.queue.now);
                status.map_or(0, |status| status.members[usize::from(lane)].lane_position)
            };
            let disk = &machine.disk.model;
            world.invariants.check_voted_batches(from, disk, &message, get_lane_position)?;
        }
        if machine.isolation_count > 0 {
            return Ok(());
        }
        if matches!(message, PeerMessage::Batch(_)) {
            self.transcoder.key_table = machine.key_table.clone();
        }
        let Some(message) = self.transcoder.transcode_message(message, !machine.is_byzantine)?
        else {
            return Ok(());
        };
        let ids = world.keys.committee.get_ids();
        let mut send_copy = |peer| {
            if peer != from && ids.contains(&peer) {
                self.route_message(world, index, peer, &message);
            }
        };
        match to {
            Recipients::AllPeers => ids.clone().for_each(&mut send_copy),
            Recipients::One(peer) => send_copy(*peer),
            Recipients::Many(peers) | Recipients::Nodes(peers) => {
                peers.iter().copied().for_each(send_copy)
            }
        }
        Ok(())
    }

    /// Transmits what the script, if any, makes of `message`.
    fn route_message(
        &mut self,
        world: &mut World,
        index: MachineIndex,
        to: ReplicaId,
        message: &Rc<PeerMessage>,
    ) {
        let Some(script) = self.script.as_mut().filter(|_| !matches!(world.stage, Stage::Startup))
        else {
            return self.transmit_message(world, index, to, message, 0);
        };
        let mut transit = Transit {
            time: world.queue.now - world.started_at,
            unix_time: UNIX_START + world.queue.now,
            from: world.machines[index].id,
            to,
            message: PeerMessage::clone(message),
            delay: Some(0),
            injections: Vec::new(),
            submissions: Vec::new(),
            lookups: Vec::new(),
            keys: &world.keys,
            get_status: &|id| world.machines[usize::from(id)].get_status(world.queue.now),
        };
        script(&mut transit);
        let Transit { message, delay, injections, submissions, lookups, .. } = transit;
        submit_requests(world, submissions);
        for created_at in lookups {
            world.queue.schedule_after(0, WorldEvent::Lookup { created_at });
        }
        if let Some(delay) = delay
            && let Some(message) = self.transcoder.transcode_forgery(message)
        {
            self.transmit_message(world, index, to, &message, delay);
        }
        for (from, to, message) in injections {
            // The script may have signed for this member.
            world.invariants.allow_evidence(from);
            let Some(message) = self.transcoder.transcode_forgery(message) else { continue };
            self.transmit_message(world, from.into(), to, &message, 0);
        }
    }

    /// Puts `message` on a link, where it takes `extra_delay` longer.
    fn transmit_message(
        &mut self,
        world: &mut World,
        index: MachineIndex,
        peer: ReplicaId,
        message: &Rc<PeerMessage>,
        extra_delay: Micros,
    ) {
        let (from, noise) = (world.machines[index].id, &world.plan.noise);
        if !message.get_link_versions().contains(&world.get_link_version(from, peer)) {
            return;
        }
        let is_hedge = matches!(&**message, PeerMessage::Batch(batch) if !batch.get_assigned_form(peer).contains_form(batch.get_form()));
        world.counts.hedge_count += usize::from(is_hedge && !world.machines[index].is_byzantine);
        let is_listening = |&target: &MachineIndex| {
            world.machines[target].process.is_some()
                && world.machines[target].isolation_count == 0
                && !world.is_link_suspended(index, target)
        };
        let Some(target) = world.find_peer_machine(index, peer).filter(is_listening) else {
            return;
        };
        let key_generation = world.machines[index].key_index;
        let is_healed = !matches!(world.stage, Stage::Phases);
        let scheduled_delay = (self.adversary.as_ref()).map_or(Some(0), |adversary| {
            adversary.schedule_message((from, peer), message, is_healed)
        });
        let Some(extra_delay) = scheduled_delay.map(|delay| delay + extra_delay) else { return };
        if world.sample_link_fault(noise.drop_fraction) {
            return;
        }
        for _ in 0..1 + usize::from(world.sample_link_fault(noise.duplicate_fraction)) {
            let delay =
                world.links.sample_delay(&mut world.rng, world.queue.now, (from, peer), message);
            let Some(MessageDelay { total_us, egress_us }) = delay else { return };
            let (mut delay, departs_at) = (total_us + extra_delay, world.queue.now + egress_us);
            if world.sample_link_fault(noise.straggler_fraction) {
                delay += world.rng.random_range(0..MAX_STRAGGLER_DELAY);
            }
            world.schedule_for_process(
                delay,
                target,
                ProcessEvent::Deliver {
                    from,
                    key_generation,
                    message: message.clone(),
                    departs_at,
                },
            );
        }
    }

    /// Runs `call` if the plan has an adversary, and sends the messages that it creates.
    fn call_adversary<T>(
        &mut self,
        world: &mut World,
        call: impl FnOnce(&mut Adversary, &mut Context) -> T,
    ) -> Option<T> {
        let adversary = self.adversary.as_mut()?;
        let mut context = Context {
            now: world.queue.now,
            keys: &world.keys,
            invariants: &world.invariants,
            rng: &mut world.rng,
            controlled: adversary.get_controlled().iter().map(|member| 1 << member).sum(),
            injections: Vec::new(),
            submissions: Vec::new(),
            proposal_count: 0,
        };
        let result = call(adversary, &mut context);
        world.counts.adversary_proposal_count += context.proposal_count;
        let Context { injections, submissions, .. } = context;
        submit_requests(world, submissions);
        for Injection { from, to, message, delay } in injections {
            world.trace_event(from.into(), format_args!("is made to send to {to:?}: {message:?}"));
            world.invariants.record_faulty_message(from, &message);
            world.invariants.observe_message(world.queue.now, &message);
            let Some(message) = self.transcoder.transcode_forgery(message) else { continue };
            let ids = world.keys.committee.get_ids();
            for peer in ids.filter(|&peer| peer != from && to.is_none_or(|to| to == peer)) {
                self.transmit_message(world, from.into(), peer, &message, delay);
            }
        }
        Some(result)
    }

    /// Returns what is sent in place of a message of the process of `from`.
    fn filter_message(
        &mut self,
        world: &mut World,
        from: ReplicaId,
        message: PeerMessage,
    ) -> Option<PeerMessage> {
        if self.adversary.is_none() {
            return Some(message);
        }
        self.call_adversary(world, |adversary, context| {
            adversary.filter_message(context, from, message)
        })?
    }

    /// Lets the adversary act in this tick.
    pub fn poll_adversary(&mut self, world: &mut World) {
        let deadline =
            self.call_adversary(world, |adversary, context| adversary.create_messages(context));
        if let Some(Some(deadline)) = deadline
            && std::mem::replace(&mut self.adversary_wakes_at, deadline) != deadline
        {
            world.queue.schedule_at(deadline, WorldEvent::Tick);
        }
    }
}
