//! The start-up handshake, and rejoining after the loss of a disk.
//!
//! A replica that forgets what it signed would equivocate. So at every start it asks its peers for
//! its latest statements. If they prove one that its disk lacks, it signs no batch and no vote until
//! a `Rejoin` record with a fresh nonce has been ordered.

use std::ops::Range;

use wulan_mempool::Mempool;
use wulan_types::{
    Author, Digest, Epoch, Generations, MILLISECOND, Micros, Recipients, Record, Rejoin, Tally,
    Threshold, get_incarnation, hash_value,
};

use crate::chain::{ChainState, is_incarnation_start};
use crate::context::Context;
use crate::epochs::Epochs;
use crate::{HandshakeAnswer, PeerMessage};

pub(crate) const HANDSHAKE_INTERVAL: Micros = 100 * MILLISECOND;

pub(crate) struct Membership {
    nonce: Digest,
    /// `has_legacy_history` of each answer, until the handshake ends.
    answered_peers: Option<Tally<bool>>,
    /// The keys that the links accept. A key whose replacement is executed but not certified must
    /// still count, since the certificate may need this replica to start.
    link_generations: Generations,
    /// Whether a correct peer knows the cluster to have begun under legacy rules.
    pub has_legacy_history: bool,
    is_rejoining: bool,
    /// Whether the executed state has this replica's signing key.
    pub has_current_key: bool,
    /// The epochs of a key that execution has retired. Peers may still need its votes in them.
    pub retired_voting_epochs: Option<Range<Epoch>>,
    /// The record count that makes the end of a rejoin durable.
    rejoin_record_count: u64,
    /// The latest position that this replica knows it has signed.
    pub signed_position: u64,
    send_at: Micros,
    attempt_count: usize,
}

impl Membership {
    pub fn new(nonce: Digest, replica_count: usize) -> Self {
        Self {
            nonce,
            answered_peers: Some(Tally::default()),
            link_generations: Generations::new(replica_count),
            has_legacy_history: false,
            is_rejoining: false,
            has_current_key: true,
            retired_voting_epochs: None,
            rejoin_record_count: 0,
            signed_position: 0,
            send_at: 0,
            attempt_count: 0,
        }
    }

    pub fn is_starting(&self) -> bool {
        self.answered_peers.is_some()
    }

    pub fn is_rejoining(&self) -> bool {
        self.is_rejoining
    }

    /// Returns whether the replica may sign batches.
    pub fn is_admitted(&self) -> bool {
        !self.is_starting() && !self.is_rejoining && self.has_current_key
    }

    /// Returns the epochs in which the replica may vote now.
    pub fn get_voting_epochs(&self, context: &Context, state: &ChainState) -> Range<Epoch> {
        let has_known_key = self.has_current_key || self.retired_voting_epochs.is_some();
        if has_known_key && !self.is_starting() && !self.is_rejoining {
            self.get_key_epochs(context, state)
        } else {
            0..0
        }
    }

    /// Returns the epochs from the latest rejoin to the key's retirement.
    fn get_key_epochs(&self, context: &Context, state: &ChainState) -> Range<Epoch> {
        let first_epoch = state.get_member(context.keyring.own_id).first_voting_epoch;
        self.retired_voting_epochs.clone().unwrap_or(first_epoch..Epoch::MAX)
    }

    /// Returns whether a power loss now would make the replica rejoin again.
    pub fn is_rejoin_volatile(&self, context: &Context) -> bool {
        !context.is_synced(self.rejoin_record_count)
    }

    pub fn restore_rejoin_state(&mut self, is_rejoining: bool) {
        self.is_rejoining = is_rejoining;
    }

    /// Records that the disk is incomplete. The record precedes all fetched data, which would
    /// otherwise make the disk look complete at the next start.
    pub fn begin_rejoin(&mut self, context: &mut Context, cause: &str) {
        if !std::mem::replace(&mut self.is_rejoining, true) {
            tracing::warn!(cause, "the disk lacks signed statements; rejoining");
            context.append_record(Record::RejoinState { is_rejoining: true });
        }
    }

    fn follow_link_keys(&mut self, context: &Context) {
        let committee = context.key_history.get_committee();
        for peer in context.keyring.get_peers() {
            self.link_generations.raise_key(peer, committee.get_key_generation(peer));
        }
    }

    /// Counts an answer. Returns whether it ends the handshake.
    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        epochs: &Epochs,
        state: &ChainState,
        author: Author,
        answer: &HandshakeAnswer,
    ) -> bool {
        self.follow_link_keys(context);
        wulan_types::mark_coverage(
            "outgoing_key_answers_handshake",
            self.is_starting()
                && author.key_generation
                    < context.generations.get_author(author.member).key_generation,
        );
        let author = Author { incarnation: 0, ..author };
        let Some(answered_peers) =
            self.answered_peers.as_mut().filter(|_| answer.nonce == self.nonce)
        else {
            return false;
        };
        if !answered_peers.add_statement(&self.link_generations, author, answer.has_legacy_history)
        {
            return false;
        }
        self.has_legacy_history = (answered_peers
            .select_members(&self.link_generations, |&claim| claim))
        .reaches_threshold(&self.link_generations, Threshold::PeerProgress);
        let own_id = context.keyring.own_id;
        let is_complete =
            answered_peers.reaches_threshold(&self.link_generations, Threshold::Handshake);
        let has_lost_batch = answer.batch.as_ref().is_some_and(|batch| {
            batch.signer == own_id
                && batch.value.position > self.signed_position
                && context.keyring.verify_own(batch)
        });
        let has_lost_vote = answer.vote.as_ref().is_some_and(|vote| {
            // The replica casts no vote in the epochs before its latest rejoin.
            vote.signer == own_id
                && vote.value.epoch >= self.get_key_epochs(context, state).start
                && context.keyring.verify_own(vote)
                && !epochs.has_signed(context, &vote.value)
        });
        if has_lost_batch || has_lost_vote {
            self.begin_rejoin(
                context,
                if has_lost_batch {
                    "a peer holds a newer batch"
                } else {
                    "a peer holds a newer vote"
                },
            );
        }
        if is_complete {
            self.answered_peers = None;
            self.send_at = 0;
        }
        is_complete
    }

    /// Follows the own lane in `state`, before the mempool does.
    pub fn observe_state(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        epochs: &mut Epochs,
        state: &ChainState,
    ) {
        let member = state.get_member(context.keyring.own_id);
        let position = member.executed.position;
        if self.is_rejoining && member.rejoin_nonce == self.nonce {
            tracing::info!(first_voting_epoch = member.first_voting_epoch, "rejoined");
            self.rejoin_record_count =
                context.append_record(Record::RejoinState { is_rejoining: false });
            self.is_rejoining = false;
            self.signed_position = position;
            self.nonce = hash_value("nonce", &self.nonce);
        } else if self.is_admitted()
            && position > self.signed_position
            && !is_incarnation_start(position)
        {
            self.begin_rejoin(context, "the cluster executed a newer batch");
            mempool.set_producing(context.now, false);
            epochs.stop_protocols();
        }
    }

    /// Repeats the handshake request or the `Rejoin` record.
    pub fn send_requests(&mut self, context: &mut Context, state: &ChainState) {
        if !(self.is_starting() || self.is_rejoining) || context.now < self.send_at {
            return;
        }
        let peers = context.keyring.get_peers();
        self.follow_link_keys(context);
        if let Some(answered_peers) = &self.answered_peers {
            self.send_at = context.now + HANDSHAKE_INTERVAL;
            let answered_peers = answered_peers.get_members(&self.link_generations);
            let unresponsive_peers = peers.filter(|&peer| !answered_peers.contains(peer)).collect();
            context.send_message(
                Recipients::Many(unresponsive_peers),
                PeerMessage::HandshakeRequest { nonce: self.nonce },
            );
            return;
        }
        self.send_at =
            context.now + 300 * MILLISECOND + 2 * context.environment.get_quorum_round_trip();
        let incarnation =
            get_incarnation(state.get_member(context.keyring.own_id).executed.position);
        let rejoin = context.keyring.sign_value(Rejoin { incarnation, nonce: self.nonce });
        // f + 1 carriers include a correct one.
        let peers: Vec<_> = peers.collect();
        let carrier_count = context.get_committee().get_threshold(Threshold::CorrectRecipient);
        let carriers = peers
            .iter()
            .cycle()
            .skip(self.attempt_count * carrier_count % peers.len())
            .take(carrier_count)
            .copied()
            .collect();
        self.attempt_count += 1;
        context.send_message(Recipients::Many(carriers), PeerMessage::Rejoin(rejoin));
    }
}
