//! Proposes in place of a controlled leader's process, so that no rule of the replica limits it.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;
use wulan_consensus::{ChainBlock, Message, Proposal, compute_block_digest};
use wulan_replica::PeerMessage;
use wulan_types::{BatchId, Cut, Epoch, Micros, ReplicaId, Slot, Tip, View, Vote, VoteKind};

use super::ack_log::AckLog;
use super::context::{Context, Injection};
use super::strategy::{Closing, LeaderStrategy};
use crate::byzantine::create_false_acks;
use crate::simulation::queue::UNIX_START;

/// One view of a stable leader, from the first slot that the adversary proposes.
struct Term {
    leader: ReplicaId,
    /// The process's own vote for the first slot.
    template: Vote,
    next_slot: Slot,
    /// `None` if the leader skips this view.
    next_at: Option<Micros>,
    closing_slot: Option<Slot>,
    proposals: BTreeMap<Slot, Proposal>,
}

pub(super) struct Leader<'a> {
    strategy: &'a LeaderStrategy,
    ack_log: AckLog,
    terms: BTreeMap<(Epoch, View), Term>,
    /// The highest slot that a process has proposed, below which a term would equivocate.
    proposed_slots: BTreeMap<(Epoch, View), Slot>,
    /// What replaces each HotStuff-2 block. `None` if the view is skipped.
    chain_blocks: BTreeMap<(Epoch, View), Option<Arc<ChainBlock>>>,
    /// The tips of the latest false acks.
    acked_tips: Vec<Tip>,
    /// That of the latest acks of each member.
    incarnations: Vec<u64>,
}

impl<'a> Leader<'a> {
    pub fn new(strategy: &'a LeaderStrategy, replica_count: usize) -> Self {
        Self {
            strategy,
            ack_log: AckLog::new(replica_count),
            terms: BTreeMap::new(),
            proposed_slots: BTreeMap::new(),
            chain_blocks: BTreeMap::new(),
            acked_tips: Vec::new(),
            incarnations: vec![0; replica_count],
        }
    }

    /// Sees every message that a process sends, and returns what is sent in its place.
    pub fn filter_message(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        message: PeerMessage,
    ) -> Option<PeerMessage> {
        match message {
            PeerMessage::Consensus { epoch, message } => {
                let message = self.filter_consensus_message(context, from, epoch, message)?;
                return Some(PeerMessage::Consensus { epoch, message });
            }
            PeerMessage::Mempool(wulan_mempool::Message::Acks {
                ref acks,
                ref tags,
                incarnation,
                ..
            }) => {
                self.incarnations[usize::from(from)] = incarnation;
                if !context.controls_member(from) {
                    acks.iter().for_each(|id| self.ack_log.record_ack(context.now, from, id));
                    self.ack_log.record_tags(from, tags);
                }
            }
            _ => {}
        }
        Some(message)
    }

    fn filter_consensus_message(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        epoch: Epoch,
        message: Message,
    ) -> Option<Message> {
        let vote = match &message {
            Message::Proposal(proposal) if proposal.vote.signer == from => {
                self.observe_proposal(context, proposal);
                proposal.vote.value
            }
            Message::Vote(vote) => vote.value,
            Message::Block(block) if block.vote.signer == from && context.controls_member(from) => {
                return self.replace_block(context, block).map(Message::Block);
            }
            Message::Fetch { slot, digest } if context.controls_member(from) => {
                // The leader's own process needs the cuts to follow the chain.
                let terms = self.terms.range((epoch, 0)..=(epoch, View::MAX));
                let mut proposals = terms.filter_map(|(_, term)| term.proposals.get(slot));
                if let Some(proposal) = proposals.find(|known| known.vote.value.digest == *digest) {
                    let message = Message::Proposal(proposal.clone());
                    context.injections.push(Injection {
                        from: (from + 1) % context.keys.committee.get_size() as ReplicaId,
                        to: Some(from),
                        message: PeerMessage::Consensus { epoch, message },
                        delay: 0,
                    });
                }
                return Some(message);
            }
            _ => return Some(message),
        };
        let is_replaced = self.terms.get(&(epoch, vote.view)).is_some_and(|term| {
            term.leader == from && vote.slot >= term.template.slot && context.controls_member(from)
        });
        (!is_replaced).then_some(message)
    }

    /// Starts a term at the first new and fresh proposal of a controlled leader.
    fn observe_proposal(&mut self, context: &mut Context, proposal: &Proposal) {
        let (leader, vote) = (proposal.vote.signer, proposal.vote.value);
        let proposed_slot = self.proposed_slots.entry((vote.epoch, vote.view)).or_default();
        let is_new = vote.slot > *proposed_slot;
        *proposed_slot = vote.slot.max(*proposed_slot);
        let is_fresh = proposal.cut.proposer == leader && !proposal.cut.tips.is_empty();
        if is_new && is_fresh && context.controls_member(leader) {
            self.terms.entry((vote.epoch, vote.view)).or_insert_with(|| Term {
                leader,
                template: vote,
                next_slot: vote.slot,
                next_at: (!context.rng.random_bool(self.strategy.skip_fraction))
                    .then_some(context.now),
                closing_slot: None,
                proposals: BTreeMap::new(),
            });
        }
    }

    fn replace_block(
        &mut self,
        context: &mut Context,
        block: &ChainBlock,
    ) -> Option<Arc<ChainBlock>> {
        let (leader, vote) = (block.vote.signer, block.vote.value);
        if let Some(replacement) = self.chain_blocks.get(&(vote.epoch, vote.view)) {
            return replacement.clone();
        }
        let replacement = (!context.rng.random_bool(self.strategy.skip_fraction)).then(|| {
            let tips =
                self.ack_log.choose_tips(context.now, &self.strategy.tips, context.controlled);
            let closes_epoch = self.strategy.closing.sets_flag(block.cut.closes_epoch);
            let timestamp = block.cut.timestamp;
            let cut = Arc::new(Cut { proposer: leader, tips, closes_epoch, timestamp });
            let digest = compute_block_digest(vote.view, block.parent.as_ref(), &cut);
            let vote = context.keys.create_keyring(leader).sign_value(Vote { digest, ..vote });
            self.ack_tips(context, &cut.tips);
            context.proposal_count += 1;
            Arc::new(ChainBlock { vote, parent: block.parent.clone(), cut })
        });
        self.chain_blocks.insert((vote.epoch, vote.view), replacement.clone());
        replacement
    }

    fn ack_tips(&mut self, context: &mut Context, tips: &[Tip]) {
        if !self.strategy.has_blind_support || tips == self.acked_tips {
            return;
        }
        self.acked_tips = tips.to_vec();
        let acks: Vec<_> = ((0..).zip(tips).filter(|(_, tip)| tip.position > 0))
            .map(|(lane, tip)| BatchId { lane, position: tip.position, digest: tip.digest })
            .collect();
        for member in context.list_controlled() {
            let message = create_false_acks(acks.clone(), self.incarnations[usize::from(member)]);
            context.broadcast_message(member, message, 0);
        }
    }

    /// Sends the proposals that are due, and returns when the next one is.
    pub fn send_proposals(&mut self, context: &mut Context) -> Option<Micros> {
        let (epoch, _) = context.invariants.get_next_slot();
        let oldest_key = (epoch.saturating_sub(1), 0);
        remove_below(&mut self.proposed_slots, oldest_key);
        remove_below(&mut self.chain_blocks, oldest_key);
        remove_below(&mut self.terms, oldest_key);
        let mut terms = std::mem::take(&mut self.terms);
        for term in terms.range_mut((epoch, 0)..).map(|(_, term)| term) {
            let proposals: Vec<_> =
                std::iter::from_fn(|| self.create_proposal(context, term)).collect();
            for (index, proposal) in proposals.iter().enumerate() {
                let is_delayed = index == 0 && proposals.len() > 1;
                let delay = if is_delayed { self.strategy.reorder_delay_us } else { 0 };
                self.broadcast_proposal(context, proposal, delay);
            }
        }
        self.terms = terms;
        let times = self.terms.range((epoch, 0)..).filter_map(|(_, term)| term.next_at);
        times.filter(|&time| time > context.now).min()
    }

    fn create_proposal(&self, context: &Context, term: &mut Term) -> Option<Proposal> {
        let (strategy, epoch, slot) = (self.strategy, term.template.epoch, term.next_slot);
        let configuration = context.invariants.get_configuration(epoch)?;
        let (executing_epoch, next_slot) = context.invariants.get_next_slot();
        let executed_slot = if executing_epoch == epoch { next_slot - 1 } else { 0 };
        let last_slot = term.closing_slot.map_or(Slot::MAX, |slot| slot + strategy.void_slot_count);
        if term.next_at? > context.now
            || !context.controls_member(term.leader)
            || slot > last_slot.min(configuration.block_count)
            || slot > executed_slot + strategy.window_slots
        {
            return None;
        }
        let is_after_decision = context.invariants.get_configuration(epoch + 1).is_some()
            || slot + configuration.overlap > configuration.block_count;
        let choice = if term.closing_slot.is_some() { &strategy.void_tips } else { &strategy.tips };
        let cut = Arc::new(Cut {
            proposer: term.leader,
            tips: self.ack_log.choose_tips(context.now, choice, context.controlled),
            closes_epoch: strategy.closing.sets_flag(is_after_decision),
            timestamp: UNIX_START + context.now,
        });
        if is_after_decision && cut.closes_epoch {
            term.closing_slot.get_or_insert(slot);
        } else {
            let interval = configuration.block_interval_us as f64 * strategy.interval_factor;
            term.next_at = Some(context.now + interval as Micros);
        }
        term.next_slot += 1;
        let vote = Vote { slot, digest: cut.compute_digest(), ..term.template };
        let proposal =
            Proposal { vote: context.keys.create_keyring(term.leader).sign_value(vote), cut };
        term.proposals.insert(slot, proposal.clone());
        Some(proposal)
    }

    /// Sends `proposal` with the votes that the controlled members' processes may not cast.
    fn broadcast_proposal(&mut self, context: &mut Context, proposal: &Proposal, delay: Micros) {
        let (leader, vote) = (proposal.vote.signer, proposal.vote.value);
        let wrap_message = |message| PeerMessage::Consensus { epoch: vote.epoch, message };
        self.ack_tips(context, &proposal.cut.tips);
        context.proposal_count += 1;
        context.broadcast_message(leader, wrap_message(Message::Proposal(proposal.clone())), delay);
        for voter in context.list_controlled() {
            let kinds: &[_] = match voter == leader {
                true => &[VoteKind::Commit],
                false if self.strategy.has_blind_support => &[VoteKind::Prepare, VoteKind::Commit],
                false => &[],
            };
            for &kind in kinds {
                let vote = context.keys.create_keyring(voter).sign_value(Vote { kind, ..vote });
                context.broadcast_message(voter, wrap_message(Message::Vote(vote)), delay);
            }
        }
    }
}

fn remove_below<Key: Ord, Value>(map: &mut BTreeMap<Key, Value>, limit: Key) {
    while let Some(entry) = map.first_entry().filter(|entry| *entry.key() < limit) {
        entry.remove();
    }
}

impl Closing {
    fn sets_flag(self, is_after_decision: bool) -> bool {
        self == Self::Always || (self == Self::AfterDecision && is_after_decision)
    }
}
