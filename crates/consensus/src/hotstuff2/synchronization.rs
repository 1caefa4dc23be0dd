//! Timeouts, leader reputation and the exchange of state after a failed view.

use std::sync::Arc;

use wulan_types::{Recipients, ReplicaId, View, VoteKind};

use super::{HotStuff2, REPEATED_VOTE_COUNT, VIEW_WINDOW};
use crate::context::{LARGE_COST, send_after_sync};
use crate::view_failure::{OpenProposal, report_failed_view};
use crate::{ChainStatus, Host, Message, Protocol};

impl HotStuff2 {
    pub(super) fn send_status(&self, host: &mut dyn Host, to: Recipients, requests_reply: bool) {
        let status = ChainStatus {
            requested_view: self.pacemaker.get_request(&self.context, self.context.get_own_id()),
            highest_certificate: self.chain.get_highest_certificate().cloned(),
            votes: self.own_votes.iter().cloned().collect(),
            committed_slot: self.context.committed_slot,
            requests_reply,
        };
        send_after_sync(host, to, Message::ChainStatus(Arc::new(status)));
    }

    pub(super) fn handle_status(
        &mut self,
        host: &mut dyn Host,
        from: ReplicaId,
        status: &ChainStatus,
    ) {
        if let Some(certificate) = &status.highest_certificate
            && Some(certificate.ballot.view) > self.chain.get_certified_view()
        {
            if !self.context.verify_certificate(VoteKind::Prepare, certificate) {
                return self.context.ban_peer(from);
            }
            self.adopt_early_certificate(host, certificate);
        }
        for vote in status.votes.iter().take(REPEATED_VOTE_COUNT) {
            if vote.signer == from && self.context.is_proposal(vote) {
                self.count_vote(host, vote, false);
            } else {
                self.handle_vote(host, from, vote);
            }
        }
        self.pacemaker.add_request(&self.context, from, status.requested_view);
        if !status.requests_reply || !self.context.spend_budget(host.get_time(), from, LARGE_COST) {
            return;
        }
        self.send_status(host, Recipients::One(from), false);
        self.context.offer_checkpoint(host, from, status.committed_slot.saturating_add(1));
        if self.context.is_leader(self.get_view())
            && let Some(block) = self.chain.get_proposal(self.get_view())
        {
            send_after_sync(host, Recipients::One(from), Message::Block(block.clone()));
        }
    }

    fn find_open_proposal(&self) -> Option<OpenProposal> {
        let cut = self.chain.get_proposal(self.get_view())?.cut.clone();
        let stored_at = self.proposal_stored_at.max(self.pacemaker.get_view_start());
        Some(OpenProposal { cut, stored_at })
    }

    /// Requests a later view if the awaited leader has timed out or is suspected. Returns whether
    /// that raised the own request.
    fn check_leader(&mut self, host: &dyn Host) -> bool {
        let (context, view, reputation) =
            (&self.context, self.pacemaker.get_view(), &self.reputation);
        let should_skip = |leader| reputation.is_suspected(context, view, leader);
        let has_voted = self.own_votes.back().is_some_and(|vote| vote.value.view == view);
        let awaited_view = view.saturating_add(View::from(has_voted));
        let waiting_time = self.pacemaker.get_time_without_progress(host.get_time());
        // A leader may wait for a cut only while there is no payload.
        let is_proposal_overdue = self.chain.get_proposal(view).is_none()
            && self.pacemaker.measure_wait(host.get_time(), host.get_oldest_unproposed_at())
                > context.timeouts.get_proposal_timeout();
        if should_skip(context.get_leader(awaited_view)) {
            self.pacemaker.request_successor(context, awaited_view, should_skip)
        } else {
            let is_unrecoverable = (self.find_open_proposal())
                .is_some_and(|proposal| proposal.is_unrecoverable(context, host, waiting_time));
            (is_proposal_overdue
                || is_unrecoverable
                || waiting_time > context.timeouts.get_progress_timeout())
                && self.pacemaker.request_successor(context, view, should_skip)
        }
    }

    /// Returns whether the highest certificate arrived after the own request for the current view.
    /// A skipped leader can lock voters on such a one, after its successor has had to propose.
    fn has_late_certificate(&self) -> bool {
        let report = self.reported_views.range(self.get_view()..).next();
        report.is_some_and(|(_, &reported_view)| reported_view < self.chain.get_certified_view())
    }

    /// Enters a view that a quorum has requested. Skipping a suspected leader costs no back-off.
    fn enter_requested_view(&mut self, host: &mut dyn Host, view: View) {
        let (now, leader) = (host.get_time(), self.get_leader());
        let (timeouts, proposal) = (&self.context.timeouts, self.find_open_proposal());
        let is_withheld =
            |proposal: &OpenProposal| !proposal.list_withheld_lanes(&self.context, host).is_empty();
        if self.pacemaker.get_time_without_progress(now) > timeouts.get_proposal_timeout() / 2
            || (!self.context.has_failed_view && proposal.as_ref().is_some_and(is_withheld))
        {
            self.context.timeouts.raise_level();
            let is_at_fault = !self.has_late_certificate();
            wulan_types::mark_coverage("late_certificate_excuses_leader", !is_at_fault);
            if report_failed_view(&mut self.context, host, leader, proposal, is_at_fault) {
                self.reputation.record_timeout(&self.context, leader);
            }
        }
        self.pacemaker.enter_view(&self.context, now, view);
        self.tallies = self.tallies.split_off(&view.saturating_sub(VIEW_WINDOW));
    }

    /// Lets every replica certify the current view if the next proposal is late.
    fn broadcast_late_vote(&mut self, host: &mut dyn Host) {
        let Some(vote) = self.own_votes.back().filter(|_| self.is_vote_private) else { return };
        let waiting_since = match host.is_closing() {
            true => Some(self.voted_at),
            false => host.get_oldest_unproposed_at().map(|time| time.max(self.voted_at)),
        };
        if self.pacemaker.measure_wait(host.get_time(), waiting_since)
            > self.context.timeouts.get_proposal_timeout() / 4
        {
            send_after_sync(host, Recipients::AllPeers, Message::Vote(vote.clone()));
            self.is_vote_private = false;
            wulan_types::mark_coverage("closing_epoch_broadcasts_late_vote", host.is_closing());
        }
    }

    pub(super) fn synchronize_view(&mut self, host: &mut dyn Host, is_tick: bool) {
        if is_tick {
            self.broadcast_late_vote(host);
            if let Some(proposal) = self.find_open_proposal() {
                proposal.record_withheld_lanes(&mut self.context, host);
                proposal.report_late_shards(&self.context, host, self.get_leader());
            }
        }
        let has_requested = self.check_leader(host);
        let has_joined = self.pacemaker.join_requests(&self.context);
        if has_requested || has_joined {
            let request = self.pacemaker.get_request(&self.context, self.context.get_own_id());
            self.reported_views = self.reported_views.split_off(&self.get_view());
            self.reported_views.insert(request, self.chain.get_certified_view());
        }
        if let Some(view) = self.pacemaker.take_agreed_view(&self.context) {
            self.enter_requested_view(host, view);
        }
        let is_stalled = is_tick
            && self.pacemaker.take_resend(
                &self.context,
                host.get_time(),
                host.get_oldest_unproposed_at(),
            );
        self.chain.expire_fetch(host.get_time(), self.context.timeouts.get_slot_timeout());
        if has_requested || has_joined || is_stalled {
            self.send_status(host, Recipients::AllPeers, is_stalled);
        }
    }
}
