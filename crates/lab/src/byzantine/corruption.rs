//! `corrupt`: validly signed messages with one field off, and replays of old ones.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::RngExt;
use rand::seq::IndexedRandom;
use wulan_consensus::{Certificate, ChainBlock, Message, NewView, ViewChange};
use wulan_replica::{Action, PeerMessage};
use wulan_types::{Batch, Control, Cut, Evidence, Rejoin, Tip, Vote, VoteKind, decode, encode};

use super::attacker::{Attacker, convert_to_same_form, get_proposal_mut, hide_history};
use super::forms::forge_compact_form;

const CORRUPTION_PROBABILITY: f64 = 0.25;
const MAX_REMEMBERED_COUNT: usize = 64;
const MAX_FORK_DEPTH: usize = 2;
/// Changing a length prefix gives bytes that do not decode, so a few bytes are tried.
const MAX_ATTEMPT_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct Corrupter {
    old_messages: VecDeque<PeerMessage>,
    /// The parents of the latest HotStuff-2 blocks.
    old_parents: VecDeque<Option<Certificate>>,
}

impl Corrupter {
    pub fn observe_message(&mut self, message: &PeerMessage) {
        if let PeerMessage::Consensus { message: Message::Block(block), .. } = message {
            self.old_parents.push_front(block.parent.clone());
            self.old_parents.truncate(MAX_FORK_DEPTH);
        }
    }

    pub fn corrupt_action(
        &mut self,
        attacker: &mut Attacker,
        action: Action,
        output: &mut Vec<Action>,
    ) {
        let Action::Send { to, message } = action else { return output.push(action) };
        // The rare messages of a view change are the most delicate ones.
        let is_rare = matches!(
            message,
            PeerMessage::Consensus { message: Message::ViewChange(_) | Message::NewView(_), .. }
        );
        if !is_rare && !attacker.rng.random_bool(CORRUPTION_PROBABILITY) {
            return output.push(Action::Send { to, message });
        }
        let corrupted = self.corrupt_message(attacker, &message).unwrap_or_else(|| message.clone());
        let mut recipients = to.list_ids(&attacker.keyring);
        if attacker.rng.random_bool(0.5) {
            recipients.retain(|_| attacker.rng.random_bool(0.5));
        }
        if self.old_messages.len() == MAX_REMEMBERED_COUNT {
            self.old_messages.pop_front();
        }
        self.old_messages.push_back(message.clone());
        attacker.send_split(&to, &recipients, [message, corrupted], output);
    }

    fn corrupt_message(
        &mut self,
        attacker: &mut Attacker,
        message: &PeerMessage,
    ) -> Option<PeerMessage> {
        let mut corrupted = match (message, attacker.rng.random_range(0..8)) {
            (_, 0) => self.old_messages.make_contiguous().choose(&mut attacker.rng)?.clone(),
            (PeerMessage::Batch(batch), 1..4)
                if batch.header.value.partial.is_some() && !batch.is_coded() =>
            {
                PeerMessage::Batch(Arc::new(forge_compact_form(attacker, batch)?))
            }
            (PeerMessage::Batch(batch), _) => PeerMessage::Batch(corrupt_batch(attacker, batch)),
            (PeerMessage::Consensus { epoch, message: Message::Block(block) }, 1..5) => {
                // Forks the chain below its latest blocks.
                let parent = self.old_parents.make_contiguous().choose(&mut attacker.rng)?.clone();
                let mut block = ChainBlock { parent, ..ChainBlock::clone(block) };
                block.vote.value.slot =
                    block.parent.as_ref().map_or(0, |parent| parent.ballot.slot).saturating_add(1);
                PeerMessage::Consensus { epoch: *epoch, message: Message::Block(Arc::new(block)) }
            }
            (PeerMessage::Consensus { epoch, message }, 1..7) => {
                let mut message = message.clone();
                corrupt_structure(attacker, &mut message);
                PeerMessage::Consensus { epoch: *epoch, message }
            }
            _ => (0..MAX_ATTEMPT_COUNT).find_map(|_| corrupt_encoding(attacker, message))?,
        };
        match &mut corrupted {
            PeerMessage::Consensus { message, .. } => attacker.sign_again(message),
            PeerMessage::Rejoin(rejoin) => {
                *rejoin = attacker.keyring.sign_value(rejoin.value.clone())
            }
            _ => {}
        }
        Some(corrupted)
    }
}

/// Returns a neighbour of `value`, or an extreme.
fn corrupt_number(attacker: &mut Attacker, value: u64) -> u64 {
    let (above, below) = (value.wrapping_add(1), value.wrapping_sub(1));
    let candidates = [above, above, below, below, 0, u64::MAX, value.wrapping_add(1 << 40)];
    let corrupted = candidates[attacker.rng.random_range(0..candidates.len())];
    wulan_types::mark_coverage("corrupted_number_is_maximal", corrupted == u64::MAX);
    corrupted
}

/// Changes one integer of any message. A small integer is a byte that zeros follow.
fn corrupt_encoding(attacker: &mut Attacker, message: &PeerMessage) -> Option<PeerMessage> {
    let mut bytes = encode(message);
    let is_integer = |&index: &usize| bytes[index + 2..index + 8] == [0; 6];
    let integers: Vec<_> = (0..bytes.len().saturating_sub(7))
        .filter(is_integer)
        .filter(|&index| bytes[index] != 0)
        .collect();
    match integers.choose(&mut attacker.rng).filter(|_| attacker.rng.random_bool(0.75)) {
        Some(&index) => {
            let field = bytes[index..].first_chunk_mut()?;
            *field = corrupt_number(attacker, u64::from_le_bytes(*field)).to_le_bytes();
        }
        None => {
            let index = attacker.rng.random_range(0..bytes.len());
            bytes[index] ^= 1;
        }
    }
    decode(&bytes).ok()
}

fn corrupt_vote(attacker: &mut Attacker, vote: &mut Vote) {
    match attacker.rng.random_range(0..5) {
        0 => vote.view = corrupt_number(attacker, vote.view),
        1 => vote.slot = corrupt_number(attacker, vote.slot),
        2 => vote.epoch = corrupt_number(attacker, vote.epoch),
        3 => vote.digest = attacker.sample_digest(),
        _ if vote.kind == VoteKind::Commit => vote.kind = VoteKind::Prepare,
        _ => vote.kind = VoteKind::Commit,
    }
}

fn corrupt_cut(attacker: &mut Attacker, cut: &mut Cut) {
    let lane = attacker.rng.random_range(0..cut.tips.len().max(1));
    match (attacker.rng.random_range(0..8), cut.tips.get_mut(lane)) {
        (0, Some(tip)) => tip.position = corrupt_number(attacker, tip.position),
        (1, Some(tip)) => tip.digest = attacker.sample_digest(),
        (2, Some(_)) => cut.tips.swap(0, lane),
        (3, _) => cut.tips.truncate(lane),
        (4, _) => cut.tips.push(Tip::default()),
        (5, _) => cut.proposer = corrupt_number(attacker, cut.proposer.into()) as u16,
        _ => cut.closes_epoch ^= true,
    }
}

fn remove_random_item<T>(attacker: &mut Attacker, items: &mut Vec<T>) {
    if !items.is_empty() {
        items.remove(attacker.rng.random_range(0..items.len()));
    }
}

fn corrupt_view_change(attacker: &mut Attacker, change: &mut ViewChange) {
    let report = &mut change.report.value;
    match attacker.rng.random_range(0..5) {
        0 | 1 => hide_history(change),
        2 => report.votes.iter_mut().for_each(|vote| vote.view = report.view.saturating_sub(1)),
        3 => report.checkpoint_slot = corrupt_number(attacker, report.checkpoint_slot),
        _ => remove_random_item(attacker, &mut change.cuts),
    }
}

fn corrupt_new_view(attacker: &mut Attacker, new_view: &mut NewView) {
    match attacker.rng.random_range(0..5) {
        0 => remove_random_item(attacker, &mut new_view.reports),
        1 => remove_random_item(attacker, &mut new_view.certificates),
        2 => new_view.checkpoint = None,
        3 => new_view
            .reports
            .first()
            .cloned()
            .into_iter()
            .for_each(|first| new_view.reports.fill(first)),
        _ => {}
    }
}

fn corrupt_structure(attacker: &mut Attacker, message: &mut Message) {
    match message {
        Message::Vote(vote) => corrupt_vote(attacker, &mut vote.value),
        Message::Certificate(certificate) => match attacker.rng.random_range(0..3) {
            0 => remove_random_item(attacker, &mut certificate.signatures),
            1 => certificate.kind = VoteKind::Commit,
            _ => certificate.ballot.digest = attacker.sample_digest(),
        },
        Message::Round(header) => corrupt_vote(attacker, &mut Arc::make_mut(header).vote.value),
        Message::ViewRequest { view } => *view = corrupt_number(attacker, *view),
        Message::ViewChange(change) => corrupt_view_change(attacker, Arc::make_mut(change)),
        Message::NewView(new_view) => corrupt_new_view(attacker, Arc::make_mut(new_view)),

        other => match get_proposal_mut(other) {
            Some((vote, _)) if attacker.rng.random_bool(0.4) => {
                corrupt_vote(attacker, &mut vote.value)
            }
            Some((_, cut)) => corrupt_cut(attacker, cut),
            None => {}
        },
    }
}

fn create_false_control(attacker: &mut Attacker, batch: &Batch) -> Control {
    let victim = attacker.rng.random_range(attacker.keyring.committee.get_ids());
    match attacker.rng.random_range(0..3) {
        0 => Control::Complaint { epoch: corrupt_number(attacker, 1), leader: victim },
        1 => Control::Evidence(Box::new(Evidence::Batches(
            batch.header.clone(),
            batch.header.clone(),
        ))),
        _ => {
            let rejoin = Rejoin { incarnation: 0, nonce: attacker.sample_digest() };
            Control::Rejoin(wulan_types::Signed {
                signer: victim,
                ..attacker.keyring.sign_value(rejoin)
            })
        }
    }
}

fn corrupt_batch(attacker: &mut Attacker, batch: &Batch) -> Arc<Batch> {
    let header = &batch.header.value;
    let mut parent = Tip { position: header.position.saturating_sub(1), digest: header.parent };
    let (mut timestamp, mut controls, mut requests) =
        (header.timestamp, batch.controls.clone(), Vec::from_iter(batch.list_signed_requests()));
    match attacker.rng.random_range(0..7) {
        0 => parent.position = corrupt_number(attacker, parent.position).min(u64::MAX - 1),
        1 => parent.digest = attacker.sample_digest(),
        2 => timestamp = corrupt_number(attacker, timestamp),
        3 => controls = vec![create_false_control(attacker, batch)],
        4 => requests.extend(batch.list_signed_requests().next()),
        _ => requests.push(attacker.create_request(0, false)),
    }
    if batch.is_coded() {
        let corrupted = attacker.sign_similar_batch(batch, parent, timestamp, controls, requests);
        return convert_to_same_form(&corrupted, batch);
    }
    // The partial batches of earlier releases are no longer valid.
    let holders = header
        .position
        .is_multiple_of(4)
        .then(|| attacker.faults.colluders.iter().copied().collect());
    Batch::sign_with_holders(&attacker.keyring, parent, timestamp, controls, requests, holders)
        .into()
}
