//! `equivocate`: half of the correct replicas get other proposals, votes and batches.
//!
//! Colluders derive the same recipients and the same alternative cut from a proposal, so their votes
//! support each value where it was proposed.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;
use wulan_consensus::{Message, compute_block_digest};
use wulan_replica::{Action, PeerMessage};
use wulan_types::{
    Batch, Cut, Digest, Epoch, Recipients, Record, ReplicaId, Slot, Tip, View, Vote, VoteKind,
    hash_value,
};

use super::attacker::{Attacker, convert_to_same_form, get_proposal_mut, hide_history};

const MAX_REMEMBERED_COUNT: usize = 256;
/// A fork closes the lane once it is noticed, so most batches stay unforked.
const FORK_PROBABILITY: f64 = 0.1;
const FORK_CONTINUATION_PROBABILITY: f64 = 0.6;

#[derive(Default)]
pub(super) struct Equivocator {
    /// The digest that the recipients were proposed.
    alternatives: BTreeMap<(Epoch, View, Slot), Digest>,
    /// The forks of own batches, by position.
    forks: BTreeMap<u64, Arc<Batch>>,
    latest_position: u64,
}

pub(super) fn insert_bounded<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: V) {
    map.insert(key, value);
    if map.len() > MAX_REMEMBERED_COUNT {
        map.pop_first();
    }
}

fn choose_recipients(attacker: &Attacker, round: u64) -> Vec<ReplicaId> {
    attacker.choose_correct(round / 2, |correct_count| (correct_count + round as usize % 2) / 2)
}

/// Changes `cut` to another one that is as available.
fn alter_cut(cut: &mut Cut) {
    match cut.tips.iter_mut().find(|tip| tip.position > 0) {
        Some(tip) => *tip = Tip::default(),
        None => cut.closes_epoch ^= true,
    }
}

impl Equivocator {
    /// Alters the cut of a colluder's proposal, and returns the proposal's vote and the new digest.
    fn alter_proposal(
        &mut self,
        attacker: &Attacker,
        message: &mut Message,
    ) -> Option<(Vote, Digest)> {
        let (vote, cut) =
            get_proposal_mut(message).filter(|(vote, _)| attacker.is_colluder(vote.signer))?;
        let vote = vote.value;
        alter_cut(cut);
        let mut digest = cut.compute_digest();
        if let Message::Block(block) = message {
            digest = compute_block_digest(vote.view, block.parent.as_ref(), &block.cut);
        }
        insert_bounded(&mut self.alternatives, (vote.epoch, vote.view, vote.slot), digest);
        Some((vote, digest))
    }

    /// Casts every vote at once for both values of a colluder's proposal.
    pub fn support_proposal(
        &mut self,
        attacker: &mut Attacker,
        message: &PeerMessage,
        output: &mut Vec<Action>,
    ) {
        let PeerMessage::Consensus { message: message @ Message::Proposal(proposal), .. } = message
        else {
            return;
        };
        let Vote { epoch, view, slot, .. } = proposal.vote.value;
        if !self.alternatives.contains_key(&(epoch, view, slot))
            && let Some((vote, _)) = self.alter_proposal(attacker, &mut message.clone())
        {
            self.cast_votes(attacker, vote, &[VoteKind::Prepare, VoteKind::Commit], output);
        }
    }

    fn cast_votes(
        &mut self,
        attacker: &mut Attacker,
        vote: Vote,
        kinds: &[VoteKind],
        output: &mut Vec<Action>,
    ) {
        for &kind in kinds {
            let message = Message::Vote(attacker.keyring.sign_value(Vote { kind, ..vote }));
            self.split_message(attacker, &Recipients::AllPeers, vote.epoch, message, output);
        }
    }

    pub fn split_action(
        &mut self,
        attacker: &mut Attacker,
        action: Action,
        output: &mut Vec<Action>,
    ) {
        match action {
            Action::Send { to, message: PeerMessage::Consensus { epoch, mut message } } => {
                if let Message::ViewChange(change) = &mut message
                    && attacker.rng.random_bool(0.7)
                {
                    hide_history(Arc::make_mut(change));
                    attacker.sign_again(&mut message);
                }
                self.split_message(attacker, &to, epoch, message, output);
            }
            Action::Send { to, message: PeerMessage::Batch(batch) }
                if batch.id.lane == attacker.keyring.own_id =>
            {
                let fork = self.fork_batch(attacker, &batch).unwrap_or(batch.clone());
                let fork = convert_to_same_form(&fork, &batch);
                let recipients = choose_recipients(attacker, batch.id.position / 16);
                attacker.send_split(
                    &to,
                    &recipients,
                    [batch, fork].map(PeerMessage::Batch),
                    output,
                );
            }
            // A shard form lacks the requests that its fork needs.
            Action::Append(Record::Batch(ref batch))
                if batch.id.lane == attacker.keyring.own_id && batch.is_coded() =>
            {
                self.fork_batch(attacker, batch);
                output.push(action);
            }
            other => output.push(other),
        }
    }

    fn split_message(
        &mut self,
        attacker: &mut Attacker,
        to: &Recipients,
        epoch: Epoch,
        message: Message,
        output: &mut Vec<Action>,
    ) {
        let mut alternative = message.clone();
        let vote = match &mut alternative {
            Message::Vote(vote) => {
                let Vote { view, slot, digest, .. } = vote.value;
                let known = self.alternatives.get(&(epoch, view, slot)).copied();
                vote.value.digest = known.unwrap_or_else(|| hash_value("alternative", &digest));
                Some(vote.value)
            }
            Message::Round(header) if header.vote.signer == attacker.keyring.own_id => {
                Arc::make_mut(header).content.tips.clear();
                Some(header.vote.value)
            }
            proposal => {
                let is_own = get_proposal_mut(proposal)
                    .is_some_and(|(vote, _)| vote.signer == attacker.keyring.own_id);
                is_own
                    .then(|| self.alter_proposal(attacker, proposal))
                    .flatten()
                    .map(|(vote, _)| vote)
            }
        };
        attacker.sign_again(&mut alternative);
        let recipients = vote
            .map_or(Vec::new(), |vote| choose_recipients(attacker, epoch.wrapping_add(vote.view)));
        let is_stable_proposal = matches!(message, Message::Proposal(_));
        let messages =
            [message, alternative].map(|message| PeerMessage::Consensus { epoch, message });
        attacker.send_split(to, &recipients, messages, output);
        if let Some(vote) = vote.filter(|_| is_stable_proposal) {
            self.cast_votes(attacker, vote, &[VoteKind::Commit], output);
        }
    }

    fn fork_batch(&mut self, attacker: &mut Attacker, batch: &Batch) -> Option<Arc<Batch>> {
        let header = &batch.header.value;
        if header.position > self.latest_position {
            self.latest_position = header.position;
            let (parent, probability) = match self.forks.get(&(header.position - 1)) {
                Some(fork) => (fork.id.get_tip(), FORK_CONTINUATION_PROBABILITY),
                None => {
                    (Tip { position: header.position - 1, digest: header.parent }, FORK_PROBABILITY)
                }
            };
            if attacker.rng.random_bool(probability) {
                let mut requests: Vec<_> = batch.list_signed_requests().collect();
                requests.reverse();
                let fork = attacker.sign_similar_batch(
                    batch,
                    parent,
                    header.timestamp ^ 1,
                    Vec::new(),
                    requests,
                );
                insert_bounded(&mut self.forks, header.position, Arc::new(fork));
            }
        }
        self.forks.get(&header.position).cloned()
    }
}
