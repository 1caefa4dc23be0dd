//! Decides when a starting replica has seen enough of its peers to trust its disk.
//!
//! With a quorum's answers it follows the cluster, but still signs no batch and no vote. For those
//! it also waits for the other answers, since one peer may hold the only proof of a lost statement,
//! and executes every block that an answer has proven. A faulty peer may never answer, or withhold
//! its blocks, so both waits have a timeout.
//!
//! After that timeout the lane runs, since a second batch cannot fork the ledger. A second vote
//! can, so while the others commit without it, the replica votes only in epochs that were decided
//! after its start.
//!
//! A directory that is known to be a copy gets no such timeout. It rejoins if the peers can order
//! that, and otherwise needs the answers of all.

use wulan_types::{
    Author, Digest, Epoch, Generations, Height, IntervalLimit, MILLISECOND, Micros, Recipients,
    ReplicaSet, SECOND, Tally, Threshold,
};

use crate::context::Context;
use crate::{HandshakeAnswer, PeerMessage, ReplicaState};

pub(crate) const HANDSHAKE_INTERVAL: Micros = 100 * MILLISECOND;
/// The oldest are kept: they date from the end of the last process that confirmed an answer.
pub(crate) const MAX_RETAINED_STATEMENTS: usize = 8;
/// How long the other peers may take after a quorum has answered. It covers a new link and a
/// request at a round trip of 400 ms, and exceeds the silence after which a peer retains statements.
const ANSWER_TIMEOUT: Micros = 2 * SECOND;
/// How long catch-up may make no progress towards a block that only f peers claim. It exceeds the
/// time after which a snapshot replaces pruned blocks.
const CATCH_UP_TIMEOUT: Micros = 4 * SECOND;
/// How long blocks may pause before the replica votes in an epoch that may hold a lost vote.
const STALL_TIMEOUT: Micros = 2 * SECOND;

/// The parts of an answer that carry no proof.
struct Claims {
    has_lost_batch: bool,
}

pub(crate) struct Handshake {
    /// Whether the data directory is a copy, which may be old or current.
    pub is_copy: bool,
    nonce: Digest,
    answers: Tally<Claims>,
    /// The keys that the links accept. A key whose replacement is executed but not certified must
    /// still count, since the certificate may need this replica to start.
    link_generations: Generations,
    /// When a quorum had answered.
    answered_at: Option<Micros>,
    /// The highest block that an answer has proven.
    proven_height: Height,
    /// The executed height, and when catch-up last made progress.
    progress: (Height, Micros),
    is_complete: bool,
    /// Earlier epochs may hold a lost vote that only a silent peer has. It is 0 once all peers
    /// have answered, or the quorum has needed this replica.
    first_voting_epoch: Epoch,
    request_limit: IntervalLimit,
}

fn has_voting_quorum(context: &Context) -> bool {
    let voters = context.keyring.get_peers().filter(|&peer| {
        context.is_peer_live(peer)
            && context.peers.get_peer(peer).progress.state == ReplicaState::Voting
    });
    voters.count() >= context.get_committee().get_threshold(Threshold::Liveness)
}

impl Handshake {
    pub fn new(nonce: Digest, replica_count: usize) -> Self {
        Self {
            is_copy: false,
            nonce,
            answers: Tally::default(),
            link_generations: Generations::new(replica_count),
            answered_at: None,
            proven_height: 0,
            progress: (0, 0),
            is_complete: false,
            first_voting_epoch: Epoch::MAX,
            request_limit: IntervalLimit::default(),
        }
    }

    pub fn has_quorum(&self) -> bool {
        self.answered_at.is_some()
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn get_answered_peers(&self) -> ReplicaSet {
        self.answers.get_members(&self.link_generations)
    }

    pub fn get_first_voting_epoch(&self) -> Epoch {
        self.first_voting_epoch
    }

    /// Returns whether the votes wait for [`Self::record_own_block`].
    pub fn needs_own_block(&self) -> bool {
        self.is_complete && self.first_voting_epoch == Epoch::MAX
    }

    /// Notes that a batch or a start marker of this process has executed. No earlier process has
    /// seen its block, so none has voted in an epoch after `latest_epoch`.
    pub fn record_own_block(&mut self, latest_epoch: Epoch) {
        self.first_voting_epoch = self.first_voting_epoch.min(latest_epoch + 1);
    }

    /// Returns whether a correct peer has executed an own batch that the disk lacks.
    pub fn has_lost_batch(&self) -> bool {
        (self.answers.select_members(&self.link_generations, |claims| claims.has_lost_batch))
            .reaches_threshold(&self.link_generations, Threshold::PeerProgress)
    }

    fn follow_link_keys(&mut self, context: &Context) {
        let committee = context.key_history.get_committee();
        for peer in context.keyring.get_peers() {
            self.link_generations.raise_key(peer, committee.get_key_generation(peer));
        }
    }

    /// Counts `answer`. Returns whether it is the first of `author` to this process.
    pub fn add_answer(
        &mut self,
        context: &Context,
        author: Author,
        answer: &HandshakeAnswer,
        has_lost_batch: bool,
    ) -> bool {
        self.follow_link_keys(context);
        wulan_types::mark_coverage(
            "outgoing_key_answers_handshake",
            !self.has_quorum()
                && author.key_generation
                    < context.generations.get_author(author.member).key_generation,
        );
        let author = Author { incarnation: 0, ..author };
        let claims = Claims { has_lost_batch };
        if answer.nonce != self.nonce
            || !self.answers.add_statement(&self.link_generations, author, claims)
        {
            return false;
        }
        if let Some(certificate) = answer.certificate.as_ref().filter(|_| !self.is_complete)
            && certificate.header.height > self.proven_height
            && certificate.verify_signatures(context.get_committee())
        {
            (self.proven_height, self.progress.1) = (certificate.header.height, context.now);
        }
        if !self.has_quorum()
            && self.answers.reaches_threshold(&self.link_generations, Threshold::Handshake)
        {
            (self.answered_at, self.progress.1) = (Some(context.now), context.now);
        }
        true
    }

    /// Returns whether the handshake ends now, and releases the votes if they are safe or needed.
    pub fn try_complete(
        &mut self,
        context: &Context,
        executed_height: Height,
        is_fetching_snapshot: bool,
    ) -> bool {
        let Some(answered_at) =
            self.answered_at.filter(|_| !self.is_complete || self.first_voting_epoch > 0)
        else {
            return false;
        };
        if executed_height > self.progress.0
            || is_fetching_snapshot
            || context.is_cluster_above(executed_height)
        {
            self.progress = (executed_height, context.now);
        }
        let answer_count = self.get_answered_peers().get_count();
        let has_all_answers = answer_count + 1 == context.get_committee().get_size();
        let has_caught_up = executed_height >= self.proven_height
            || context.now >= self.progress.1 + CATCH_UP_TIMEOUT;
        let was_complete = self.is_complete;
        let has_timed_out = context.now >= answered_at + ANSWER_TIMEOUT;
        self.is_complete |= has_caught_up
            && match self.is_copy {
                // Meanwhile the peers have reported whether they vote.
                true => has_all_answers && has_timed_out,
                false => has_all_answers || has_timed_out,
            };
        if self.is_complete && (has_all_answers || self.is_vote_needed(context)) {
            self.first_voting_epoch = 0;
        }
        self.is_complete && !was_complete
    }

    /// Returns whether the peers cannot commit without this replica. A liar can claim to vote, so a
    /// stall counts too.
    fn is_vote_needed(&self, context: &Context) -> bool {
        !has_voting_quorum(context) || context.now >= self.progress.1 + STALL_TIMEOUT
    }

    /// Returns whether the directory is a copy whose rejoin the peers can order.
    pub fn should_rejoin(&self, context: &Context) -> bool {
        self.is_copy && !self.is_complete && self.has_quorum() && has_voting_quorum(context)
    }

    /// Ends the wait, because a rejoin has made the disk's past irrelevant.
    pub fn mark_complete(&mut self) {
        (self.is_complete, self.first_voting_epoch) = (true, 0);
    }

    /// Repeats the request. A peer that was down at the start is asked when it returns.
    pub fn send_requests(&mut self, context: &mut Context) {
        if !self.request_limit.try_pass(context.now, HANDSHAKE_INTERVAL) {
            return;
        }
        self.follow_link_keys(context);
        let answered_peers = self.get_answered_peers();
        let peers = Vec::from_iter(context.keyring.get_peers().filter(|&peer| {
            !answered_peers.contains(peer) && (!self.is_complete || context.is_peer_live(peer))
        }));
        if !peers.is_empty() {
            let request = PeerMessage::HandshakeRequest { nonce: self.nonce };
            context.send_message(Recipients::Many(peers), request);
        }
    }
}
