//! Whether a replica may sign, and rejoining after the loss of a disk.
//!
//! A replica that forgets what it signed would equivocate. So at every start it asks its peers for
//! its latest statements, in a [`Handshake`]. If they prove one that its disk lacks, it signs no
//! batch and no vote until a `Rejoin` record with a fresh nonce has been ordered.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use wulan_types::{
    Author, Batch, BatchHeader, BlockCertificate, Control, Digest, Epoch, Height, MILLISECOND,
    Micros, Recipients, Record, Rejoin, Signed, Threshold, get_incarnation, hash_value,
};

use crate::chain::{ChainState, is_incarnation_start};
use crate::context::Context;
use crate::epochs::Epochs;
use crate::handshake::{Handshake, MAX_RETAINED_STATEMENTS};
use crate::{HandshakeAnswer, PeerMessage};

/// A lost batch that has not executed lies within a lane's window of the disk's latest one.
const MAX_FIRST_HEADER_COUNT: usize = 4_096;

pub(crate) struct Membership {
    pub handshake: Handshake,
    nonce: Digest,
    is_rejoining: bool,
    /// Whether the log records the rejoin. That of a copy ends with the process, unless a loss is proven.
    is_rejoin_logged: bool,
    /// Whether this process has completed a rejoin, which voids all earlier statements.
    has_rejoined: bool,
    /// Whether the executed state has this replica's signing key.
    pub has_current_key: bool,
    /// The epochs of a key that execution has retired. Peers may still need its votes in them.
    pub retired_voting_epochs: Option<Range<Epoch>>,
    /// The record count that makes the end of a rejoin durable.
    rejoin_record_count: u64,
    /// The highest block that was fetched into the history. Above the snapshot, it replaces damaged
    /// records that a replay needs.
    pub filled_height: Height,
    /// The latest position that this replica knows it has signed.
    pub signed_position: u64,
    /// The first batches of this process, by position. A late answer may quote one of them.
    first_headers: BTreeMap<u64, BatchHeader>,
    /// `signed_position` before the first of them.
    restored_position: u64,
    send_at: Micros,
    /// When to request a start marker, unless an own batch executes first.
    marker_due_at: Option<Micros>,
    attempt_count: usize,
}

impl Membership {
    pub fn new(nonce: Digest, replica_count: usize) -> Self {
        Self {
            handshake: Handshake::new(nonce, replica_count),
            nonce,
            is_rejoining: false,
            is_rejoin_logged: false,
            has_rejoined: false,
            has_current_key: true,
            retired_voting_epochs: None,
            rejoin_record_count: 0,
            filled_height: 0,
            signed_position: 0,
            first_headers: BTreeMap::new(),
            restored_position: 0,
            send_at: 0,
            marker_due_at: None,
            attempt_count: 0,
        }
    }

    /// Returns whether the replica does not even follow the cluster yet.
    pub fn is_starting(&self) -> bool {
        !self.handshake.has_quorum()
    }

    pub fn is_rejoining(&self) -> bool {
        self.is_rejoining
    }

    /// Returns whether the replica may sign batches.
    pub fn is_admitted(&self) -> bool {
        self.handshake.is_complete() && !self.is_rejoining && self.has_current_key
    }

    /// Returns the epochs in which the replica may vote now.
    pub fn get_voting_epochs(&self, context: &Context, state: &ChainState) -> Range<Epoch> {
        let has_known_key = self.has_current_key || self.retired_voting_epochs.is_some();
        if has_known_key && self.handshake.is_complete() && !self.is_rejoining {
            let epochs = self.get_key_epochs(context, state);
            epochs.start.max(self.handshake.get_first_voting_epoch())..epochs.end
        } else {
            0..0
        }
    }

    /// Returns whether the handshake keeps the replica from voting in `epoch`.
    pub fn is_handshake_pending(&self, epoch: Epoch) -> bool {
        !self.is_rejoining
            && (!self.handshake.is_complete() || epoch < self.handshake.get_first_voting_epoch())
    }

    /// Returns the epochs from the latest rejoin to the key's retirement.
    fn get_key_epochs(&self, context: &Context, state: &ChainState) -> Range<Epoch> {
        let first_epoch = state.get_member(context.keyring.own_id).first_voting_epoch;
        self.retired_voting_epochs.clone().unwrap_or(first_epoch..Epoch::MAX)
    }

    /// Returns whether a power loss now would make the replica rejoin again.
    pub fn is_rejoin_volatile(&self, context: &Context, snapshot_height: Height) -> bool {
        !context.is_synced(self.rejoin_record_count) || self.filled_height > snapshot_height
    }

    pub fn restore_rejoin_state(&mut self, is_rejoining: bool) {
        (self.is_rejoining, self.is_rejoin_logged) = (is_rejoining, is_rejoining);
    }

    /// Records that the disk is incomplete. The record precedes all fetched data, which would
    /// otherwise make the disk look complete at the next start.
    pub fn begin_rejoin(&mut self, context: &mut Context, cause: &str) {
        self.is_rejoining = true;
        if !std::mem::replace(&mut self.is_rejoin_logged, true) {
            tracing::warn!(cause, "the disk lacks signed statements; rejoining");
            context.append_record(Record::RejoinState { is_rejoining: true });
        }
    }

    /// Begins the rejoin of a copied directory, once the peers can order it.
    pub fn check_copy(&mut self, context: &Context) {
        if !self.is_rejoining && self.handshake.should_rejoin(context) {
            tracing::warn!("the data directory is a copy; rejoining");
            self.is_rejoining = true;
        }
    }

    pub fn record_sealed_batch(&mut self, header: &BatchHeader) {
        if self.first_headers.is_empty() {
            self.restored_position = self.signed_position;
        }
        self.signed_position = header.position;
        if self.first_headers.len() < MAX_FIRST_HEADER_COUNT {
            self.first_headers.insert(header.position, header.clone());
        }
    }

    /// Begins a rejoin if this replica has signed `header` and does not know it.
    pub fn check_batch(&mut self, context: &mut Context, header: &Signed<BatchHeader>) {
        if header.signer == context.keyring.own_id
            && !self.is_rejoin_logged
            && self.is_unknown_batch(&header.value)
            && context.keyring.verify_own(header)
        {
            self.begin_rejoin(context, "a peer holds a newer batch");
        }
    }

    /// Returns whether neither the disk nor this process accounts for `header`. Evidence starts an
    /// incarnation, so this process may have skipped the position of a lost batch.
    fn is_unknown_batch(&self, header: &BatchHeader) -> bool {
        let next_header = self.first_headers.range(header.position..).next();
        header.position > self.signed_position
            || (header.position > self.restored_position
                && next_header.is_some_and(|(_, own)| own != header))
    }

    fn is_lost_position(&self, executed_position: u64) -> bool {
        executed_position > self.signed_position && !is_incarnation_start(executed_position)
    }

    /// Counts an answer, and begins a rejoin if it proves a lost statement, also after the handshake.
    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        epochs: &Epochs,
        state: &ChainState,
        author: Author,
        answer: &HandshakeAnswer,
    ) {
        let has_lost_batch = self.is_lost_position(answer.executed_position);
        if !self.handshake.add_answer(context, author, answer, has_lost_batch) || self.has_rejoined
        {
            return;
        }
        let retained = answer.retained_statements.iter().take(MAX_RETAINED_STATEMENTS);
        for header in retained.clone().flat_map(|(header, _)| header).chain(&answer.batch) {
            self.check_batch(context, header);
        }
        if self.handshake.has_lost_batch() {
            self.begin_rejoin(context, "the cluster executed a newer batch");
        }
        let has_lost_vote = retained.flat_map(|(_, vote)| vote).chain(&answer.vote).any(|vote| {
            // The replica casts no vote in the epochs before its latest rejoin.
            vote.signer == context.keyring.own_id
                && vote.value.epoch >= self.get_key_epochs(context, state).start
                && context.keyring.verify_own(vote)
                && epochs.own_votes.is_lost(&vote.value)
        });
        if has_lost_vote {
            self.begin_rejoin(context, "a peer holds a newer vote");
        }
        if let Some(certificate) = &answer.certificate {
            self.check_certificate(context, epochs, state, certificate);
        }
    }

    /// Begins a rejoin if this replica has signed `certificate`, of a block above `state`, and the
    /// disk lacks the record behind that signature: the block, or the vote of a masked signature.
    pub fn check_certificate(
        &mut self,
        context: &mut Context,
        epochs: &Epochs,
        state: &ChainState,
        certificate: &BlockCertificate,
    ) {
        let signer = context.keyring.own_id;
        if certificate.header.height > state.height
            && !(self.is_rejoin_logged || self.has_rejoined)
            && let Some(&(_, signature)) =
                certificate.signatures.iter().find(|(id, _)| *id == signer)
            && epochs.find_masking_vote(signer, &certificate.header).is_none()
            && let value = certificate.header.clone()
            && context.keyring.verify_own(&Signed { value, signer, signature })
        {
            self.begin_rejoin(context, "a peer holds the signature of a newer block");
        }
    }

    /// Follows the own lane in `state`.
    pub fn observe_state(&mut self, context: &mut Context, state: &ChainState) {
        let member = state.get_member(context.keyring.own_id);
        let position = member.executed.position;
        if self.is_rejoining && member.rejoin_nonce == self.nonce {
            tracing::info!(first_voting_epoch = member.first_voting_epoch, "rejoined");
            self.rejoin_record_count =
                context.append_record(Record::RejoinState { is_rejoining: false });
            (self.is_rejoining, self.is_rejoin_logged, self.has_rejoined) = (false, false, true);
            self.handshake.mark_complete();
            self.filled_height = 0;
            self.signed_position = position;
            self.first_headers.clear();
            self.nonce = hash_value("nonce", &self.nonce);
        } else if self.has_current_key && self.is_lost_position(position) {
            self.begin_rejoin(context, "the cluster executed a newer batch");
        }
    }

    /// Looks for the start marker of this process in `batches`, whose execution led to `state`.
    pub fn observe_batches(&mut self, state: &ChainState, batches: &[Arc<Batch>]) {
        let mut controls = batches.iter().flat_map(|batch| &batch.controls);
        if self.handshake.needs_own_block()
            && controls.any(|control| matches!(control, Control::Rejoin(marker) if marker.value.nonce == self.nonce))
        {
            self.handshake.record_own_block(state.get_latest_epoch());
        }
    }

    /// Repeats the requests of the handshake, or the `Rejoin` record.
    pub fn send_requests(&mut self, context: &mut Context, state: &ChainState) {
        let retry_at =
            context.now + 300 * MILLISECOND + 2 * context.environment.get_quorum_round_trip();
        if self.is_starting() || !self.is_rejoining {
            // The own lane may never advance: the disk may be full, or the lane closed or censored.
            if self.handshake.needs_own_block()
                && context.now >= *self.marker_due_at.get_or_insert(retry_at)
            {
                self.marker_due_at = Some(retry_at);
                self.send_to_carriers(
                    context,
                    PeerMessage::StartMarkerRequest { nonce: self.nonce },
                );
            }
            return self.handshake.send_requests(context);
        }
        if context.now < self.send_at {
            return;
        }
        self.send_at = retry_at;
        let incarnation =
            get_incarnation(state.get_member(context.keyring.own_id).executed.position);
        let rejoin = context.keyring.sign_value(Rejoin { incarnation, nonce: self.nonce });
        self.send_to_carriers(context, PeerMessage::Rejoin(rejoin));
    }

    /// Sends `message` to the next f + 1 peers, which include a correct one.
    fn send_to_carriers(&mut self, context: &mut Context, message: PeerMessage) {
        let peers: Vec<_> = context.keyring.get_peers().collect();
        let carrier_count = context.get_committee().get_threshold(Threshold::CorrectRecipient);
        let carriers = peers
            .iter()
            .cycle()
            .skip(self.attempt_count * carrier_count % peers.len())
            .take(carrier_count)
            .copied()
            .collect();
        self.attempt_count += 1;
        context.send_message(Recipients::Many(carriers), message);
    }
}
