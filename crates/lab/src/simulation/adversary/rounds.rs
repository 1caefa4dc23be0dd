//! Replaces the round headers and the votes of controlled members in a leaderless view.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;
use wulan_consensus::{Message, RoundContent, RoundHeader};
use wulan_replica::PeerMessage;
use wulan_types::{
    BatchId, Digest, Epoch, Leadership, Micros, ReplicaId, Signed, Slot, Vote, VoteKind,
};

use super::context::{Context, Injection};
use super::strategy::{RoundAttack, RoundStrategy, VoteAttack};

pub(super) struct RoundAttacker<'a> {
    strategy: &'a RoundStrategy,
    /// Whether each header of a controlled member was replaced.
    attacked_rounds: BTreeMap<(Epoch, Slot, ReplicaId), bool>,
}

fn inject_message(
    context: &mut Context,
    (from, to): (ReplicaId, ReplicaId),
    epoch: Epoch,
    message: Message,
    delay: Micros,
) {
    let message = PeerMessage::Consensus { epoch, message };
    context.injections.push(Injection { from, to: Some(to), message, delay });
}

/// Signs `content` for `round`, as the signer of `template` and in its epoch.
fn sign_header(
    context: &Context,
    template: &Signed<Vote>,
    round: Slot,
    content: RoundContent,
) -> Arc<RoundHeader> {
    let vote = Vote { slot: round, digest: content.create_ballot(round).digest, ..template.value };
    let vote = context.keys.create_keyring(template.signer).sign_value(vote);
    Arc::new(RoundHeader { vote, content })
}

impl<'a> RoundAttacker<'a> {
    pub fn new(strategy: &'a RoundStrategy) -> Self {
        Self { strategy, attacked_rounds: BTreeMap::new() }
    }

    /// Sees every message that a process sends, and returns whether it is sent.
    pub fn filter_message(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        message: &PeerMessage,
    ) -> bool {
        let PeerMessage::Consensus { epoch, message } = message else { return true };
        let is_leaderless = (context.invariants.get_configuration(*epoch))
            .is_some_and(|known| known.protocol.get_leadership() == Leadership::Fallback);
        match message {
            Message::Round(header) if context.controls_member(from) => {
                header.vote.signer == from && self.filter_header(context, header)
            }
            Message::Vote(vote) if is_leaderless && vote.value.view == 0 => {
                self.filter_vote(context, from, vote.value)
            }
            _ => true,
        }
    }

    fn filter_vote(&self, context: &mut Context, voter: ReplicaId, vote: Vote) -> bool {
        if context.controls_member(voter) {
            return self.strategy.votes == VoteAttack::None;
        }
        if self.strategy.votes == VoteAttack::Echo && vote.kind == VoteKind::Prepare {
            for member in context.list_controlled() {
                for kind in [VoteKind::Prepare, VoteKind::Commit] {
                    let echo =
                        context.keys.create_keyring(member).sign_value(Vote { kind, ..vote });
                    inject_message(context, (member, voter), vote.epoch, Message::Vote(echo), 0);
                }
            }
        }
        true
    }

    fn filter_header(&mut self, context: &mut Context, header: &Arc<RoundHeader>) -> bool {
        let (lane, Vote { epoch, slot, .. }) = (header.vote.signer, header.vote.value);
        if let Some(is_attacked) = self.attacked_rounds.get(&(epoch, slot, lane)) {
            return !is_attacked;
        }
        let oldest_epoch = context.invariants.get_next_slot().0.saturating_sub(1);
        self.attacked_rounds = self.attacked_rounds.split_off(&(oldest_epoch, 0, 0));
        let is_attacked = context.rng.random_bool(self.strategy.attacked_fraction)
            && (header.content.closing_round_count > 0 || !self.strategy.waits_for_decision);
        self.attacked_rounds.insert((epoch, slot, lane), is_attacked);
        if is_attacked {
            self.attack_round(context, header);
        }
        !is_attacked
    }

    fn attack_round(&self, context: &mut Context, header: &Arc<RoundHeader>) {
        let (lane, epoch) = (header.vote.signer, header.vote.value.epoch);
        let (mut round, mut content) = (header.get_round(), header.content.clone());
        let mut victim_delay = Some(0);
        match self.strategy.attack {
            RoundAttack::Delay(delay) => victim_delay = Some(delay),
            RoundAttack::Withhold => victim_delay = None,
            RoundAttack::Fork | RoundAttack::OmitTips => content.tips.clear(),
            RoundAttack::NameMissingTip => {
                let lane = context.rng.random_range(context.keys.committee.get_ids());
                let position = context.rng.random_range(1..1 << 12);
                content.tips =
                    vec![BatchId { lane, position, digest: Digest(context.rng.random()) }];
            }
            RoundAttack::RunAhead(round_count) => round = round.saturating_add(round_count),
            RoundAttack::FalseProgress(value) => {
                (content.executed_slot, content.closing_round_count) = (value, value)
            }
        }
        let altered = sign_header(context, &header.vote, round, content);
        let mut correct: Vec<_> =
            context.keys.committee.get_ids().filter(|&id| !context.controls_member(id)).collect();
        // Each lane has other victims, so that few replicas can name it.
        let offset = usize::from(lane) * self.strategy.victim_count % correct.len();
        correct.rotate_left(offset);
        correct.truncate(self.strategy.victim_count);
        for peer in context.keys.committee.get_ids().filter(|&peer| peer != lane) {
            let is_victim = correct.contains(&peer);
            let copies = match self.strategy.attack {
                RoundAttack::Fork if !is_victim => vec![header],
                RoundAttack::RunAhead(count) if header.get_round() <= count => {
                    vec![header, &altered]
                }
                _ => vec![&altered],
            };
            // Only the victims count this towards an omission, which can split the votes.
            if is_victim && victim_delay != Some(0) {
                let position = Message::LateLanes { round, lanes: vec![lane].into() };
                inject_message(context, (lane, peer), epoch, position, 0);
            }
            let Some(delay) = (if is_victim { victim_delay } else { Some(0) }) else { continue };
            for copy in copies {
                inject_message(context, (lane, peer), epoch, Message::Round(copy.clone()), delay);
            }
        }
    }
}
