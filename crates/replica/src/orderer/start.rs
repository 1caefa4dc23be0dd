//! Both sides of the start-up handshake, and the effect of the membership on the other parts.

use wulan_types::{Author, Digest, Recipients, ReplicaId};

use crate::handshake::{HANDSHAKE_INTERVAL, MAX_RETAINED_STATEMENTS};
use crate::message::LatestStatements;
use crate::{HandshakeAnswer, Orderer, PeerMessage};

impl Orderer {
    fn get_latest_statements(&self, member: ReplicaId) -> LatestStatements {
        (self.mempool.get_latest_header(member), self.epochs.get_latest_vote(member))
    }

    pub(super) fn store_witnessed_votes(&mut self) {
        if !self.membership.is_starting() {
            let own_id = self.context.keyring.own_id;
            let get_statements =
                |id| if id == own_id { (None, None) } else { self.get_latest_statements(id) };
            let latest = self.context.get_committee().get_ids().map(get_statements).collect();
            self.witnessed_votes.observe_statements(&mut self.context, latest);
        }
    }

    /// Keeps the latest statements of `member`, whose process may have ended. Its next one can sign
    /// before it has this replica's answer, and would replace the proof that its disk is old.
    pub(super) fn retain_statements(&mut self, member: ReplicaId) {
        let latest = self.get_latest_statements(member);
        let peer = self.context.peers.get_peer_mut(member);
        peer.retained_at = self.context.now;
        let retained = &mut peer.retained_statements;
        if retained.len() < MAX_RETAINED_STATEMENTS && retained.last() != Some(&latest) {
            retained.push(latest);
        }
    }

    /// Retains statements once in each silence, since other members relay batches and proposals.
    fn retain_statements_of_silent_peers(&mut self) {
        for member in self.context.keyring.get_peers() {
            let peer = self.context.peers.get_peer(member);
            if !self.context.is_peer_live(member) && peer.retained_at <= peer.heard_at {
                self.retain_statements(member);
            }
        }
    }

    pub(super) fn answer_handshake(&mut self, author: Author, nonce: Digest) {
        let (context, state, from) = (&mut self.context, &self.state, author.member);
        let limit = &mut context.peers.get_peer_mut(from).handshake_limit;
        if !limit.try_pass(context.now, HANDSHAKE_INTERVAL / 2) {
            return;
        }
        let committee = context.get_epoch_committee(state.configuration.epoch);
        let has_lane = committee.get_key_generation(from) == author.key_generation;
        let snapshot_block = self.snapshots.committed.as_ref().map(|snapshot| &snapshot.block);
        let certificates =
            snapshot_block.into_iter().chain(self.transfer_server.get_latest_certificate());
        let answer = HandshakeAnswer {
            nonce,
            batch: self.mempool.get_latest_header(from),
            vote: self.epochs.get_latest_vote(from),
            retained_statements: context.peers.get_peer(from).retained_statements.clone(),
            executed_position: if has_lane { state.get_member(from).executed.position } else { 0 },
            certificate: certificates.max_by_key(|certificate| certificate.header.height).cloned(),
            key_change_count: context.key_history.get_change_count(),
        };
        context.send_to_peer(from, PeerMessage::HandshakeAnswer(Box::new(answer)));
    }

    pub(super) fn handle_handshake_answer(&mut self, author: Author, answer: &HandshakeAnswer) {
        let (membership, state) = (&mut self.membership, &self.state);
        let was_starting = membership.is_starting();
        membership.handle_answer(&mut self.context, &self.epochs, state, author, answer);
        if was_starting && !membership.is_starting() {
            self.resume_after_start();
        }
        self.apply_membership();
    }

    pub(super) fn advance_handshake(&mut self) {
        // Nothing reaches the disk before the handshake, so a start without space prunes first.
        if self.context.environment.awaits_space && self.membership.is_starting() {
            return self.advance_history();
        }
        self.retain_statements_of_silent_peers();
        let (context, state) = (&mut self.context, &self.state);
        self.membership.check_copy(context);
        self.membership.send_requests(context, state);
        if self.caught_up_at.is_some() {
            self.membership.handshake.record_own_block(state.get_latest_epoch());
        }
        let is_fetching = self.snapshot_fetch.is_active();
        if self.membership.handshake.try_complete(context, state.height, is_fetching) {
            // All members have answered a copy, so none has the block of a change that it lacks.
            let change = context.key_history.get_changes().last();
            let change_height = change.map_or(0, |own| own.certificate.header.height);
            if self.membership.handshake.is_copy
                && !self.membership.is_rejoining()
                && change_height > state.height
            {
                return context.stop_replica(format!(
                    "genesis.changes.json has a change at height {change_height}, but the members' data ends at {}; see \"Continuing from old copies\" in docs/backup.md",
                    state.height
                ));
            }
            self.apply_membership();
        }
    }

    /// Begins to follow the cluster, once a quorum has answered.
    pub(super) fn resume_after_start(&mut self) {
        self.context.peers.reset_silence(self.context.now);
        self.context.send_message(Recipients::AllPeers, PeerMessage::Resume);
        self.apply_membership();
    }

    /// Starts or stops the own lane, and stops the votes, as the membership requires.
    pub(super) fn apply_membership(&mut self) {
        self.mempool.set_producing(self.context.now, self.membership.is_admitted());
        if self.membership.is_rejoining() {
            self.epochs.stop_protocols();
        }
    }
}
