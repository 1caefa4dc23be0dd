//! An adversary that sees every message, holds the keys of the members that it controls, and
//! schedules their messages, and until the healing those of all others too.

mod ack_log;
pub(super) mod context;
mod leader;
mod rounds;
mod strategy;
mod terminals;

use wulan_replica::PeerMessage;
use wulan_types::{Micros, ReplicaId, Seat};

use self::context::Context;
use self::leader::Leader;
use self::rounds::RoundAttacker;
pub use self::strategy::*;
use self::terminals::Terminals;

pub(super) struct Adversary<'a> {
    strategy: &'a Strategy,
    leader: Option<Leader<'a>>,
    rounds: Option<RoundAttacker<'a>>,
    terminals: Option<Terminals>,
    /// The committee whose indexes `leader` has.
    seats: Vec<Seat>,
    /// Nodes, in the order of their compromise.
    controlled: Vec<ReplicaId>,
    next_step_index: usize,
    /// The target of the next step, and when that step is due.
    target: Option<(ReplicaId, Micros)>,
}

impl<'a> Adversary<'a> {
    pub fn new(strategy: &'a Strategy, replica_count: usize) -> Self {
        Self {
            strategy,
            leader: strategy.leader.as_ref().map(|leader| Leader::new(leader, replica_count)),
            rounds: strategy.rounds.as_ref().map(RoundAttacker::new),
            terminals: strategy.request_interval_us.map(Terminals::new),
            seats: Seat::list_first(replica_count),
            controlled: Vec::new(),
            next_step_index: 0,
            target: None,
        }
    }

    /// Forgets the lanes and the terms of other `seats`.
    pub fn follow_seats(&mut self, seats: &[Seat]) {
        if self.seats != seats {
            self.seats = seats.to_vec();
            self.leader = self.strategy.leader.as_ref().map(|own| Leader::new(own, seats.len()));
        }
    }

    pub fn get_controlled(&self) -> &[ReplicaId] {
        &self.controlled
    }

    pub fn get_next_step(&self) -> Option<Step> {
        self.strategy.steps.get(self.next_step_index).copied()
    }

    /// Returns the target of the next step once its delay has passed. The first call for a step
    /// makes `candidate` the target.
    pub fn poll_target(&mut self, now: Micros, candidate: ReplicaId) -> Option<ReplicaId> {
        let due_at = now + self.get_next_step()?.delay_us;
        let &mut (target, due_at) = self.target.get_or_insert((candidate, due_at));
        (due_at <= now).then_some(target)
    }

    /// Moves on to the next step. `target` is `None` if the step was skipped.
    pub fn finish_step(&mut self, action: StepAction, target: Option<ReplicaId>) {
        match action {
            StepAction::Compromise(_) => self.controlled.extend(target),
            StepAction::Repair | StepAction::ReplaceKeys => {
                self.controlled.retain(|&member| Some(member) != target)
            }
            StepAction::Wipe(_) => {}
        }
        (self.next_step_index, self.target) = (self.next_step_index + 1, None);
    }

    /// Sees a message that the process of `from` sends, and returns what is sent in its place.
    pub fn filter_message(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        message: PeerMessage,
    ) -> Option<PeerMessage> {
        self.terminals.iter_mut().for_each(|terminals| terminals.observe_message(&message));
        if self
            .rounds
            .as_mut()
            .is_some_and(|rounds| !rounds.filter_message(context, from, &message))
        {
            return None;
        }
        match &mut self.leader {
            Some(leader) => leader.filter_message(context, from, message),
            None => Some(message),
        }
    }

    /// Creates the messages and requests that are due, and returns when the next proposal is.
    pub fn create_messages(&mut self, context: &mut Context) -> Option<Micros> {
        self.terminals.iter_mut().for_each(|terminals| terminals.submit_requests(context));
        self.leader.as_mut()?.send_proposals(context)
    }

    /// Returns the extra delay of one copy of `message`, or `None` if it is dropped.
    pub fn schedule_message(
        &self,
        (from, to): (ReplicaId, ReplicaId),
        message: &PeerMessage,
        is_healed: bool,
    ) -> Option<Micros> {
        let is_exempt =
            if self.controlled.contains(&from) { self.controlled.contains(&to) } else { is_healed };
        let author = if let PeerMessage::Batch(batch) = message { batch.id.lane } else { from };
        let matches_rule = |rule: &&DeliveryRule| {
            rule.traffic.contains_message(message)
                && (self.is_in_group(&rule.senders, from)
                    || self.is_in_group(&rule.senders, author))
                && self.is_in_group(&rule.receivers, to)
        };
        let rule = self.strategy.delivery_rules.iter().filter(|_| !is_exempt).find(matches_rule);
        rule.map_or(Some(0), |rule| rule.delay_us)
    }

    fn is_in_group(&self, group: &Group, member: ReplicaId) -> bool {
        let is_target = self.target.is_some_and(|(target, _)| target == member);
        match group {
            Group::All => true,
            Group::Controlled => self.controlled.contains(&member),
            Group::Target => is_target,
            Group::AllButTarget => !is_target,
            Group::List(members) => members.contains(&member),
        }
    }
}
