//! How a replica moves from one committee to the next. [`crate::handover`] decides when.
//!
//! The ledger, the log and the history go on. The lanes, the protocols and all else that names a
//! member by its index start anew, so no other crate sees a committee change.

use std::cmp::Ordering;
use std::sync::Arc;

use wulan_learner::Monitor;
use wulan_mempool::{LaneProgress, Mempool};
use wulan_types::{
    Block, Control, Epoch, Height, IntervalLimit, KeyHistory, Micros, NodeId, Readiness,
    Recipients, Refusal, Request, SECOND, Signable, SignedReadiness, Threshold, get_incarnation,
};

use super::PEER_DEMAND_INTERVAL;
use super::timers::Timers;
use crate::chain::ChainState;
use crate::context::{CommitteePhase, Context};
use crate::epochs::Epochs;

use crate::transfer::{Downloader, Purpose};
use crate::{ChangeOffer, ConnectionId, PeerMessage, Replica};

/// How long a member holds terminals' requests during a handover, before it refuses them.
const HOLD_TIMEOUT: Micros = 4 * SECOND;
const MAX_HELD_BYTES: usize = 64 << 20;
const READINESS_INTERVAL: Micros = SECOND / 2;
/// A ready candidate has its shares of all blocks that are older than this, as a healthy member has.
const MAX_SHARE_LAG: Micros = 15 * SECOND;

/// How an observer paces its `Readiness` messages.
#[derive(Default)]
pub(super) struct Candidacy {
    limit: IntervalLimit,
    /// The height up to which it needs its shares next, and when that height was certified.
    share_target: Option<(Height, Micros)>,
}

/// What one node may cause, whichever committee it is in.
#[derive(Default)]
pub(super) struct NodeLimits {
    sent_changes: IntervalLimit,
    received_changes: IntervalLimit,
    acceptance: IntervalLimit,
    readiness: IntervalLimit,
}

/// The requests that wait for the lanes of the next committee.
#[derive(Default)]
pub(super) struct HeldRequests {
    requests: Vec<(ConnectionId, Request)>,
    byte_count: usize,
    deadline: Micros,
}

/// Creates the lanes of the committee of `context`. They get no input unless it `has_lanes`.
pub(super) fn create_mempool(context: &Context, state: &ChainState) -> Mempool {
    let mut keyring = context.keyring.clone();
    keyring.own_id = if context.is_observer() { 0 } else { keyring.own_id };
    let progress = if context.has_lanes() { state.get_lane_progress() } else { Vec::new() };
    let mut mempool = Mempool::new(keyring.clone(), context.config.mempool.clone(), &progress);
    mempool.raise_peer_keys(&keyring);
    if context.has_lanes() {
        mempool.set_configuration(&state.configuration);
    }
    mempool
}

impl Replica {
    /// Updates the phase after the committee or the executed state has changed. Starts the lanes and
    /// the protocols when the state reaches the committee, which is at an epoch boundary.
    pub(super) fn follow_committee(&mut self) {
        let (context, state) = (&mut self.context, &self.executor.state);
        let phase = match state.key_change_count.cmp(&context.key_history.get_change_count()) {
            Ordering::Less => CommitteePhase::Behind,
            Ordering::Equal => CommitteePhase::Current,
            Ordering::Greater => CommitteePhase::Ending,
        };
        if std::mem::replace(&mut context.phase, phase) == CommitteePhase::Behind
            && phase == CommitteePhase::Current
        {
            self.restart_lanes();
            if !self.is_starting() && self.context.now > 0 {
                // This replica has dropped the messages of the peers that got here first.
                self.context.send_message(Recipients::AllPeers, PeerMessage::Resume);
            }
        }
    }

    fn restart_lanes(&mut self) {
        let (context, state) = (&self.context, &self.executor.state);
        self.mempool = create_mempool(context, state);
        if context.now > 0 {
            self.mempool.set_environment(&context.environment);
        }
        let mut epochs = Epochs::new(context.now, state);
        std::mem::swap(&mut epochs.hooks, &mut self.epochs.hooks);
        self.epochs = epochs;
        self.follow_generations();
    }

    /// Voids the statements of the incarnations that are known to have ended.
    pub(super) fn follow_generations(&mut self) {
        let is_current = self.context.phase == CommitteePhase::Current;
        let Context { keyring, generations, .. } = &mut self.context;
        generations.raise_peer_keys(keyring);
        for peer in keyring.get_peers().filter(|_| is_current) {
            let position = self.executor.state.get_member(peer).executed.position;
            generations.raise_incarnation(peer, get_incarnation(position));
        }
    }

    /// Follows the execution of `block`. Before it, this replica could vote from `first_epoch` on.
    pub(super) fn apply_executed_change(&mut self, block: &Block, first_epoch: Epoch) {
        if block.decision.get_key_change().is_none() {
            return;
        }
        self.snapshots.capture_key_change(&self.context, &self.executor);
        if self.context.is_current_member() {
            // The state has already restarted the lanes.
            let mut lanes = vec![LaneProgress::default(); self.context.get_committee().get_size()];
            block.batches.iter().for_each(|id| lanes[usize::from(id.lane)].executed = id.get_tip());
            self.mempool.advance_lanes(self.context.now, &lanes);
        }
        self.follow_committee();
        if self.context.phase == CommitteePhase::Ending {
            self.membership.last_voting_epochs = Some(first_epoch..block.header.epoch + 1);
            let own_key = self.context.keyring.signer.get_public_key();
            if self.executor.state.identities.iter().any(|own| own.signing_key == own_key) {
                self.held_requests.deadline = self.context.now + HOLD_TIMEOUT;
            }
        }
    }

    /// Enters the next committee once that has taken over. It precedes all other work of a poll.
    pub(super) fn switch_committee(&mut self) {
        if let Some(history) = self.accepted_history.take() {
            self.enter_committee(history);
        }
    }

    /// Collects the acceptances of a certified change.
    pub(super) fn advance_handover(&mut self) {
        if let Some(height) = self.handover.take_synced_removal(&self.context) {
            self.history.repair.require_survey(height);
        }
        let has_shares = self.history.repair.has_history(self.certifier.certified_height);
        if let Some(change) = self.handover.advance_handover(&mut self.context, has_shares)
            && self.accepted_history.is_none()
        {
            self.accepted_history =
                self.context.key_history.create_extension(&[change]).map(Arc::new);
            self.set_backlog(true);
        }
    }

    fn enter_committee(&mut self, history: Arc<KeyHistory>) {
        let (now, known_count) = (self.context.now, self.context.key_history.get_change_count());
        let member_count = history.get_committee().get_size();
        tracing::info!(
            number = history.get_change_count(),
            member_count,
            "the committee has changed"
        );
        self.context.fetches.expire_requests(now, |_| true);
        self.expire_transfer_requests();
        let requests =
            self.terminal_service.withdraw_requests(self.mempool.list_unexecuted_requests());
        self.held_requests.requests.splice(..0, requests);
        // Nodes that leave and peers that lag learn of the change before any later message.
        let previous_nodes = Vec::from_iter(self.context.roster.entries.keys().copied());
        self.context.enter_committee(history);
        self.ticker.drop_held_actions();
        self.update_roster();
        let offer = self.create_offer(known_count);
        self.context.send_message(Recipients::Nodes(previous_nodes), offer);

        let context = &mut self.context;
        self.membership.enter_committee(context);
        self.held_requests.deadline = if context.is_observer() { 0 } else { now + HOLD_TIMEOUT };
        self.monitor = Monitor::new(context.keyring.own_id, member_count);
        self.health.reset_members(now, member_count);
        self.idle.reset_readings(member_count);
        self.idle.record_activity(context);
        self.certifier.drop_signatures();
        self.snapshots.drop_signatures();
        self.snapshot_fetch.restart_fetch();
        self.history.repair.fill.restart_fill();
        self.downloader = Downloader::new(Purpose::Execution);
        self.sealed_batches.clear();

        (self.handover, self.timers) = (Default::default(), Timers::default());
        for change in &context.key_history.clone().get_changes()[known_count as usize..] {
            self.certifier.add_certificate(context, change.certificate.clone());
        }
        self.restart_lanes();
        self.follow_committee();
    }

    fn create_offer(&self, known_count: u32) -> PeerMessage {
        let changes = self.context.key_history.list_changes_after(known_count);
        let acceptances = changes.last().map(|last| last.acceptances.clone()).unwrap_or_default();
        PeerMessage::KeyChanges(Box::new(ChangeOffer {
            changes,
            acceptances,
            certificate: self.find_latest_certificate(),
        }))
    }

    /// Sends `node`, which claims to know `change_count` changes, the next ones.
    pub(super) fn offer_changes(&mut self, node: NodeId, change_count: u32) {
        if change_count < self.context.key_history.get_change_count()
            && self
                .node_limits
                .entry(node)
                .or_default()
                .sent_changes
                .try_pass(self.context.now, PEER_DEMAND_INTERVAL)
        {
            let offer = self.create_offer(change_count);
            self.context.send_message(Recipients::Nodes(vec![node]), offer);
        }
    }

    pub(super) fn handle_offer(&mut self, node: NodeId, offer: ChangeOffer) {
        let ChangeOffer { mut changes, acceptances, certificate } = offer;
        let known = self.accepted_history.as_ref().unwrap_or(&self.context.key_history);
        if let Some(last) =
            changes.last_mut().filter(|last| last.change.number > known.get_change_count())
            && self
                .node_limits
                .entry(node)
                .or_default()
                .received_changes
                .try_pass(self.context.now, PEER_DEMAND_INTERVAL / 2)
        {
            last.acceptances = acceptances;
            if let Some(history) = known.create_accepted_extension(&changes, certificate.as_ref()) {
                self.accepted_history = Some(history.into());
            }
        }
    }

    pub(super) fn handle_acceptance(&mut self, node: NodeId, signature: wulan_types::Signature) {
        if self
            .node_limits
            .entry(node)
            .or_default()
            .acceptance
            .try_pass(self.context.now, PEER_DEMAND_INTERVAL / 2)
        {
            self.handover.add_acceptance(node, signature);
        }
    }

    /// As a candidate, tells f + 1 members that it could vote at once.
    pub(super) fn send_readiness(&mut self) {
        let (node, participants) =
            (self.context.roster.own_node, self.executor.ledger.get_participants());
        let Candidacy { limit, share_target } = &mut self.candidacy;
        if !limit.try_pass(self.context.now, READINESS_INTERVAL) {
            return;
        }
        let state = &self.executor.state;
        let is_admitted = self.context.phase == CommitteePhase::Ending
            && state.seats.iter().any(|seat| seat.node == node);
        let was_candidate = std::mem::replace(
            &mut self.context.is_candidate,
            is_admitted || state.is_candidate(participants, node),
        );
        // The shares of the latest blocks are always still under way, and a faulty lane can delay
        // them. So the target stays until it is reached.
        let (now, repair) = (self.context.now, &self.history.repair);
        let reached = share_target.take_if(|(height, _)| repair.has_history(*height));
        share_target.get_or_insert((self.certifier.certified_height, now));
        let threshold = self.context.get_committee().get_threshold(Threshold::Handshake);
        if was_candidate
            && self.context.is_candidate
            && reached.is_some_and(|(_, set_at)| now <= set_at + MAX_SHARE_LAG)
            && self.count_live_members(|_| true) >= threshold
            && self.find_observer_problem().is_none()
        {
            let value = Readiness {
                node,
                ledger_time: state.ledger_time,
                nonce: self.membership.get_nonce(),
            };
            let keyring = &self.context.keyring;
            let signature =
                keyring.signer.sign_digest(&value.compute_digest(&keyring.committee.cluster_id));
            let message = PeerMessage::Readiness(Box::new(SignedReadiness { value, signature }));
            self.membership.send_to_carriers(&mut self.context, message);
        }
    }

    pub(super) fn handle_readiness(&mut self, node: NodeId, readiness: Box<SignedReadiness>) {
        let (context, participants) = (&self.context, self.executor.ledger.get_participants());
        if readiness.value.node == node
            && self.membership.is_admitted(context)
            && self.executor.state.is_candidate(participants, node)
            && self
                .node_limits
                .entry(node)
                .or_default()
                .readiness
                .try_pass(context.now, PEER_DEMAND_INTERVAL)
            && readiness.verify_signature(context.get_committee(), participants)
        {
            self.mempool.submit_control(context.now, Control::Readiness(readiness));
        }
    }

    /// Returns whether this member expects to serve again as soon as a handover has ended.
    pub(super) fn is_handing_over(&self) -> bool {
        self.context.now < self.held_requests.deadline && !self.is_serving()
    }

    pub(super) fn hold_request(&mut self, connection: ConnectionId, request: Request) {
        let held = &mut self.held_requests;
        if held.byte_count >= MAX_HELD_BYTES {
            return self.context.send_refusal(connection, request.digest, Refusal::Busy);
        }
        held.byte_count += size_of::<Request>() + request.get_bytes().len();
        held.requests.push((connection, request));
    }

    /// Admits or refuses the held requests, once the handover has ended or timed out.
    pub(super) fn release_requests(&mut self) {
        if !self.held_requests.requests.is_empty() && !self.is_handing_over() {
            self.apply_membership();
            for (connection, request) in std::mem::take(&mut self.held_requests).requests {
                self.handle_request(connection, request);
            }
        }
    }
}
