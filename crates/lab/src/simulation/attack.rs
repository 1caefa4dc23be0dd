//! Connects the adversary to the world: its messages, and the changes of the faulty set.

use std::rc::Rc;

use rand::seq::SliceRandom;
use wulan_replica::PeerMessage;
use wulan_types::{ClientMessage, ReplicaId};

use super::adversary::{Adversary, Context, Injection, StepAction, Target};
use super::progress::Stage;
use super::queue::{ProcessEvent, WorldEvent};
use super::world::World;

impl World<'_> {
    /// Runs `call` if the plan has an adversary, and sends the messages that it creates.
    fn call_adversary<T>(
        &mut self,
        call: impl FnOnce(&mut Adversary, &mut Context) -> T,
    ) -> Option<T> {
        let adversary = self.adversary.as_mut()?;
        let mut context = Context {
            now: self.queue.now,
            keys: &self.keys,
            invariants: &self.invariants,
            rng: &mut self.rng,
            controlled: adversary.get_controlled().iter().map(|member| 1 << member).sum(),
            injections: Vec::new(),
            submissions: Vec::new(),
            proposal_count: 0,
        };
        let result = call(adversary, &mut context);
        self.counts.adversary_proposal_count += context.proposal_count;
        let Context { injections, submissions, .. } = context;
        for (replica, request) in submissions {
            // No terminal has this index, so the replies go nowhere.
            let terminal =
                self.plan.scenario.terminals + self.counts.adversary_request_count as u32;
            let message = Box::new(ClientMessage::Request(request));
            self.counts.adversary_request_count += 1;
            self.schedule_for_process(
                0,
                replica.into(),
                ProcessEvent::Submit { terminal, message },
            );
        }
        for Injection { from, to, message, delay } in injections {
            self.trace_event(from.into(), format_args!("is made to send to {to:?}: {message:?}"));
            self.invariants.observe_message(self.queue.now, &message);
            let (message, ids) = (Rc::new(message), self.keys.committee.get_ids());
            for peer in ids.filter(|&peer| peer != from && to.is_none_or(|to| to == peer)) {
                self.transmit_message(from.into(), peer, &message, delay);
            }
        }
        Some(result)
    }

    /// Returns what is sent in place of a message of the process of `from`.
    pub fn filter_message(&mut self, from: ReplicaId, message: PeerMessage) -> Option<PeerMessage> {
        if self.adversary.is_none() {
            return Some(message);
        }
        self.call_adversary(|adversary, context| adversary.filter_message(context, from, message))?
    }

    /// Lets the adversary act in this tick.
    pub fn poll_adversary(&mut self) {
        let deadline = self.call_adversary(|adversary, context| adversary.create_messages(context));
        if let Some(Some(deadline)) = deadline
            && std::mem::replace(&mut self.adversary_wakes_at, deadline) != deadline
        {
            self.queue.schedule_at(deadline, WorldEvent::Tick);
        }
    }

    /// Takes the steps that are due and that keep the faulty set within f members.
    pub fn change_faulty_set(&mut self) {
        if self.adversary.is_none() || matches!(self.stage, Stage::Startup) {
            return;
        }
        for machine in self.machines.iter_mut().filter(|machine| machine.is_recovering) {
            if !machine.has_state_loss
                && machine.get_status(self.queue.now).is_some_and(|status| status.is_ready)
            {
                (machine.is_recovering, machine.has_voted_after_state_loss) = (false, false);
                self.invariants.choices.mark_correct(machine.id);
                self.counts.recovered_member_count += 1;
            }
        }
        while self.take_step().is_some() {}
    }

    /// Takes or skips the next step, or returns `None` if it must wait.
    fn take_step(&mut self) -> Option<()> {
        let step = self.adversary.as_ref()?.get_next_step()?;
        let is_compromise = matches!(step.action, StepAction::Compromise(_));
        let is_due = match self.stage {
            Stage::Phases => !step.is_late,
            Stage::Stable(_) => is_compromise,
            _ => false,
        };
        let faulty =
            self.machines.iter().filter(|machine| machine.is_byzantine || machine.is_recovering);
        let is_within_bound = faulty.count() < self.keys.committee.get_fault_bound();
        let candidates = match step.action {
            _ if !is_compromise && !matches!(self.stage, Stage::Phases) => Vec::new(),
            _ if !is_due => return None,
            StepAction::Repair => self.adversary.as_ref()?.get_controlled().to_vec(),
            _ if !is_within_bound => return None,
            StepAction::Compromise(target) | StepAction::Wipe(target) => self.list_targets(target),
        };
        let adversary = self.adversary.as_mut()?;
        let target = match candidates.first() {
            Some(&candidate) => Some(adversary.poll_target(self.queue.now, candidate)?),
            None => None,
        };
        adversary.finish_step(step.action, target);
        if let Some(target) = target {
            self.trace_event(target.into(), format_args!("suffers {:?}", step.action));
            if is_compromise {
                self.mark_byzantine(target)
            } else {
                self.replace_disk(target)
            }
            self.publish_faults();
        }
        Some(())
    }

    /// Returns the correct members, the best match of `target` first.
    fn list_targets(&mut self, target: Target) -> Vec<ReplicaId> {
        let mut order = self.invariants.get_latest_configuration().leader_order.clone();
        match target {
            Target::NextLeader => {
                let leader = self.find_leader();
                let index = order.iter().position(|&member| member == leader);
                order.rotate_left(index.unwrap_or(0));
            }
            Target::Random => order.shuffle(&mut self.rng),
        }
        order.retain(|&member| {
            let machine = &self.machines[usize::from(member)];
            !machine.is_byzantine && !machine.is_recovering
        });
        order
    }

    /// Restarts `member` as a correct replica with an empty disk.
    fn replace_disk(&mut self, member: ReplicaId) {
        let index = usize::from(member);
        self.kill_process(index, true);
        self.custody.record_disk_loss(self.queue.now, index);
        let machine = &mut self.machines[index];
        *machine.disk.lock_contents() = Default::default();
        (machine.has_lost_disk, machine.has_state_loss, machine.is_recovering) = (true, true, true);
        machine.is_byzantine = false;
        if machine.stop_count == 0 {
            self.start_process(index);
        }
    }
}
