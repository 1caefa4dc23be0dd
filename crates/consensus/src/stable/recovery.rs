//! Recovery from a restart, from lost messages and from a failed subset of voters.

use wulan_types::{
    Micros, NO_LEADER, Recipients, ReplicaId, SECOND, Slot, Threshold, VoteKind, decode,
};

use super::reports::derive_plan;
use super::slot::Record;
use super::{ActiveView, StableLeader};
use crate::context::{LARGE_COST, send_after_sync, send_at_once};
use crate::pacemaker::TICK_INTERVAL;
use crate::{Host, Message, Proposal, Protocol, Setup, Status};

/// The most slots whose votes one `Status` makes a peer resend.
const MAX_RESENT_SLOTS: usize = 64;
/// In a stall all peers ask at once, so together they get the votes of at most this many slots.
const MAX_STALL_RESENT_SLOTS: usize = 256;
/// Bounds the wait for the own links, whose measured queue may hold only batches.
const MAX_QUEUE_WAIT: Micros = 2 * SECOND;

impl StableLeader {
    pub(super) fn restore_records(&mut self, setup: &Setup) {
        for bytes in &setup.records {
            // To skip a record would be to forget a promise.
            match decode(bytes).expect("the record has passed check_record") {
                Record::Vote(proposal) => self.restore_vote(setup.now, proposal),
                Record::Lock(lock) => {
                    if let Some(state) = self.slots.get_mut(&lock.ballot.slot) {
                        state.set_lock(&self.context, lock);
                    }
                }
                Record::Round(header) => {
                    if let Some(rounds) = &mut self.rounds {
                        rounds.restore_header(&self.context, header);
                    }
                }
                Record::EnterView(view) => {
                    self.pacemaker.enter_view(&self.context, setup.now, view);
                    self.context.has_failed_view = true;
                    self.active_view = None;
                }
                Record::ActivateView(new_view) => {
                    let plan = derive_plan(&self.context, &new_view);
                    self.active_view = Some(ActiveView {
                        plan,
                        new_view: Some(new_view),
                        ..ActiveView::default()
                    });
                }
            }
        }
    }

    fn restore_vote(&mut self, now: Micros, proposal: Proposal) {
        let ballot = proposal.get_ballot();
        if let Some(active_view) = &mut self.active_view {
            active_view.record_proposal(ballot.slot, &proposal.cut);
        }
        if ballot.slot > self.context.get_checkpoint_slot() {
            let (state, context) = self.mark_slot(now, ballot.slot);
            let vote = context.sign_vote(VoteKind::Prepare, &ballot);
            if proposal.vote.signer != NO_LEADER {
                context.record_vote(&proposal.vote);
                state.prepares.add_vote(context, &proposal.vote, true);
            }
            state.prepares.add_vote(context, &vote, true);
            state.has_partial_votes = true;
            state.set_prepare(vote, proposal);
        }
    }

    /// Sends the votes of each late slot to all peers, if they went to a subset or were withheld.
    pub(super) fn broadcast_partial_votes(&mut self, host: &mut dyn Host) {
        let (context, view) = (&self.context, self.pacemaker.get_view());
        let opened_before = host.get_time().saturating_sub(context.timeouts.get_slot_timeout());
        for (&slot, state) in self.slots.iter_mut().filter(|(_, state)| state.has_partial_votes) {
            let Some(ballot) = state.get_proposal(context, view).map(Proposal::get_ballot) else {
                continue;
            };
            let is_needed_by_peers =
                state.stalled_peers.reaches_threshold(&context.generations, Threshold::Timeout);
            if slot > context.last_slot || (state.decision.is_some() && !is_needed_by_peers) {
                continue;
            }
            if is_needed_by_peers || state.opened_at < opened_before {
                self.rules.handle_slot_timeout(context, &ballot);
            }
            if self.rules.route_vote(context, VoteKind::Prepare, &ballot) == Recipients::AllPeers {
                state.has_partial_votes = false;
                state.resend_votes(host, &Recipients::AllPeers);
                self.marked_slots.insert(slot);
            }
        }
    }

    /// Asks the voters for a proposal that is a round trip later than their votes. A leader could
    /// otherwise serve too few replicas for a quorum, and too many for a majority to complain.
    pub(super) fn fetch_late_proposals(&mut self, host: &mut dyn Host) {
        let (context, view) = (&self.context, self.pacemaker.get_view());
        let opened_before =
            host.get_time().saturating_sub(context.timeouts.get_synchronization_delay());
        for (_, state) in self.slots.range_mut(context.committed_slot + 1..) {
            if state.opened_at >= opened_before || state.get_proposal(context, view).is_some() {
                continue;
            }
            for ballot in state.prepares.list_ballots(view) {
                let voters = state.prepares.get_voters(context, &ballot).list_members();
                let mut voters =
                    voters.filter(|&voter| state.asked_voters.insert(voter)).peekable();
                if voters.peek().is_some() {
                    context.fetch_value(host, &ballot, voters);
                }
            }
        }
    }

    pub(super) fn resend_if_stalled(&mut self, host: &mut dyn Host) {
        let first_open_slot = self.context.committed_slot + 1;
        // Only a proposal or a decision opens a slot: one faulty voter must not start the timer.
        let opened_at = self
            .slots
            .range(first_open_slot..)
            .map(|(_, state)| state)
            .find(|state| state.decision.is_some() || state.accepted_view.is_some())
            .map(|state| state.opened_at);
        if !self.pacemaker.take_resend(&self.context, host.get_time(), opened_at) {
            return;
        }
        self.send_status(host, None);
        for (&slot, state) in self.slots.range_mut(first_open_slot..) {
            if state.fetched_digest.take().is_some() {
                self.marked_slots.insert(slot);
            }
        }
    }

    /// Asks for the `NewView` of a view that commits without this replica, which is then not stalled.
    pub(super) fn request_missed_view(&mut self, host: &mut dyn Host) {
        if let Some(view) = self.decided_view.take().filter(|&view| self.is_unstarted_view(view)) {
            self.send_status(host, Some(self.context.get_leader(view)));
        }
    }

    /// Asks a reconnected peer, or else all peers, to resend what this replica lacks.
    pub(super) fn send_status(&mut self, host: &mut dyn Host, reconnected_peer: Option<ReplicaId>) {
        let to = reconnected_peer.map_or(Recipients::AllPeers, Recipients::One);
        let committed_slot = self.context.committed_slot;
        let later_slots = self.slots.range(committed_slot + 1..);
        let status = Status {
            view: self.get_view(),
            is_active: self.active_view.is_some(),
            is_stalled: reconnected_peer.is_none(),
            committed_slot,
            decided_slots: later_slots
                .filter_map(|(&slot, state)| state.get_decided_proposal().map(|_| slot))
                .collect(),
        };
        send_at_once(host, to.clone(), Message::Status(status));
        self.send_view_request(host, to);
        let leader = self.get_leader();
        if self.active_view.is_none()
            && (reconnected_peer.is_none_or(|peer| peer == leader)
                || leader == self.context.get_own_id())
        {
            self.send_report(host);
        }
    }

    pub(super) fn handle_status(&mut self, host: &mut dyn Host, from: ReplicaId, status: &Status) {
        if !self.context.spend_budget(host.get_time(), from, LARGE_COST) {
            return;
        }
        let (to, view) = (Recipients::One(from), self.get_view());
        if self.pacemaker.get_request(&self.context, self.context.get_own_id()) > status.view {
            self.send_view_request(host, to.clone());
        }
        let (now, queue_delay) = (host.get_time(), host.get_environment().egress_queue_us);
        if let Some(active_view) = &mut self.active_view
            && self.context.is_leader(view)
            && (status.view, status.is_active) < (view, true)
            && let sent_at =
                active_view.new_view_sent_at.entry(from).or_insert(active_view.activated_at)
            // An earlier copy may still wait for the own links, unless the link is new.
            && (!status.is_stalled || now >= *sent_at + (2 * queue_delay).min(MAX_QUEUE_WAIT))
            && let Some(new_view) = &active_view.new_view
        {
            *sent_at = now;
            send_after_sync(host, to.clone(), Message::NewView(new_view.clone()));
        }
        let first_slot = status.committed_slot.saturating_add(1);
        self.context.offer_checkpoint(host, from, first_slot);
        if let Some(rounds) = self.rounds.as_ref().filter(|_| self.is_leaderless()) {
            let own_id = self.context.get_own_id();
            let missing = (first_slot..Slot::MAX).map(|round| (round, own_id));
            rounds.send_headers(&self.context, host, from, missing);
        }
        // Links lose nothing while they last, so a stall behind a queue is the queue's effect, and
        // copies of every proposal would prolong it.
        let resent_count = match status.is_stalled {
            false => MAX_RESENT_SLOTS,
            true if queue_delay > TICK_INTERVAL => 1,
            true => MAX_STALL_RESENT_SLOTS / self.context.get_committee().get_size(),
        };
        let later_slots = self.slots.range_mut(first_slot..);
        let missing_slots =
            later_slots.filter(|(slot, _)| status.decided_slots.binary_search(slot).is_err());
        for (index, (_, state)) in missing_slots.take(MAX_RESENT_SLOTS).enumerate() {
            if status.is_stalled {
                self.context.set_statement(&mut state.stalled_peers, from, ());
            }
            if index < resent_count {
                state.resend_votes(host, &to);
            }
        }
    }
}
