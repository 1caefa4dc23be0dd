//! Admission of the messages that concern one slot.

use wulan_types::{
    Digest, Micros, NO_LEADER, Recipients, ReplicaId, ReplicaSet, Signed, Slot, View, Vote,
    VoteKind,
};

use super::StableLeader;
use super::slot::Decision;
use crate::context::{send_after_sync, send_at_once};
use crate::vote_conflicts::{check_vote, relay_dissenting_votes};
use crate::{Ballot, Certificate, Host, Message, Proposal, Protocol};

impl StableLeader {
    /// Returns whether `proposal` adds anything to its slot, before any verification.
    fn is_useful_proposal(&self, proposal: &Proposal) -> bool {
        let (ballot, leader) = (proposal.get_ballot(), proposal.vote.signer);
        let state = self.slots.get(&ballot.slot);
        let has_decided_cut =
            state.and_then(|state| state.decision.as_ref()).is_some_and(|decision| {
                decision.proposal.is_none() && decision.ballot.digest == ballot.digest
            });
        let is_new =
            match state.and_then(|state| state.proposals.get(&leader)).map(Proposal::get_ballot) {
                Some(stored) if stored.view == ballot.view => {
                    stored != ballot && !self.context.is_violator(leader)
                }
                Some(stored) => stored.view < ballot.view,
                None => true,
            };
        // A proposal can overtake the requests for its view, which skip at most f leaders. A faulty
        // member leads one view in this range, so it cannot keep replacing its stored proposal.
        let is_near = ballot.view.saturating_sub(self.get_view())
            <= self.context.get_committee().get_fault_bound() as View + 1;
        has_decided_cut || (is_new && is_near && leader != self.context.get_own_id())
    }

    pub(super) fn handle_proposal(
        &mut self,
        host: &mut dyn Host,
        from: ReplicaId,
        proposal: Proposal,
        received_at: Micros,
    ) {
        let (ballot, leader) = (proposal.get_ballot(), proposal.vote.signer);
        let (now, view) = (host.get_time(), self.get_view());
        if !self.is_in_window(ballot.slot) || !self.context.is_proposal(&proposal.vote) {
            return;
        }
        if proposal.cut.tips.len() > self.context.get_committee().get_size() {
            return self.context.ban_peer(from);
        }
        if leader == NO_LEADER {
            return self.handle_unsigned_proposal(host, proposal);
        }
        if !self.is_useful_proposal(&proposal) {
            return;
        }
        let committee = self.context.get_committee();
        if proposal.cut.compute_digest() != ballot.digest
            || !committee.verify_signed(&proposal.vote)
        {
            return self.context.ban_peer(from);
        }
        let floods_proposal = self.rules.floods_proposals() && ballot.view >= view;
        let (state, context) = self.mark_slot(now, ballot.slot);
        context.record_vote(&proposal.vote);
        if let Some(decision) = &mut state.decision
            && decision.ballot.digest == ballot.digest
        {
            decision.proposal = Some(proposal.clone());
        }
        match state.proposals.get(&leader) {
            _ if leader == context.get_own_id() => {}
            Some(stored) if stored.vote.value.view >= ballot.view => {
                if stored.vote.value.view == ballot.view && stored.vote.value != proposal.vote.value
                {
                    context.report_equivocation(host, &stored.vote, &proposal.vote);
                }
            }
            _ => {
                if ballot.view == view {
                    context.observe_proposal(host, &ballot);
                    state.proposal_received_at = Some(received_at);
                    state.proposal_stored_at = now;
                }
                if floods_proposal {
                    let backups = context
                        .keyring
                        .get_peers()
                        .filter(|&peer| peer != leader && peer != from)
                        .collect();
                    send_at_once(
                        host,
                        Recipients::Many(backups),
                        Message::Proposal(proposal.clone()),
                    );
                }
                state.prepares.add_timed_vote(context, host, &proposal.vote, true);
                if let Some((voter, conflict)) = state.prepares.find_conflict(context, &ballot) {
                    context.fetch_value(host, &conflict, [voter].into_iter());
                }
                state.proposals.insert(leader, proposal);
                self.relay_dissenting_votes(host, &ballot);
            }
        }
    }

    pub(super) fn check_vote(&mut self, host: &mut dyn Host, from: ReplicaId, vote: &Signed<Vote>) {
        let Vote { kind, slot, .. } = vote.value;
        let votes = match (self.slots.get(&slot), kind) {
            (state, VoteKind::Commit) => state.map(|state| &state.commits),
            (Some(state), _) => Some(&state.prepares),
            (None, _) => self.certified_prepares.get(&slot),
        };
        check_vote(&mut self.context, host, from, vote, votes);
    }

    /// Relays the votes that differ from the proposal for the view and the slot of `ballot`.
    fn relay_dissenting_votes(&mut self, host: &mut dyn Host, ballot: &Ballot) {
        let Some(state) = self.slots.get(&ballot.slot) else { return };
        let Some(proposal) = state.get_proposal(&self.context, ballot.view) else { return };
        for (votes, kind) in
            [(&state.prepares, VoteKind::Prepare), (&state.commits, VoteKind::Commit)]
        {
            relay_dissenting_votes(&mut self.context, host, votes, kind, &proposal.get_ballot());
        }
    }

    pub(super) fn handle_vote(
        &mut self,
        host: &mut dyn Host,
        from: ReplicaId,
        vote: &Signed<Vote>,
    ) {
        let ballot = Ballot::from(&vote.value);
        if !self.context.is_vote_of(from, vote) {
            return;
        }
        self.check_vote(host, from, vote);
        self.context.record_vote(vote);
        if !self.is_in_window(ballot.slot) {
            if vote.value.kind == VoteKind::Prepare
                && let Some(prepares) = self.certified_prepares.get_mut(&ballot.slot)
            {
                prepares.add_timed_vote(&self.context, host, vote, false);
            }
            return;
        }
        self.handle_late_lanes(host, from, ballot.slot, ReplicaSet::default());
        let route = self.rules.route_vote(&self.context, VoteKind::Commit, &ballot);
        let (state, context) = self.mark_slot(host.get_time(), ballot.slot);
        // A peer that bypasses the collector needs the own votes, even if it is not stalled long
        // enough to send a `Status`.
        if matches!(route, Recipients::One(collector) if collector != context.get_own_id()) {
            context.set_statement(&mut state.stalled_peers, from, ());
        }
        if vote.value.kind == VoteKind::Commit {
            state.commits.add_vote(context, vote, false);
        } else if state.prepares.add_timed_vote(context, host, vote, false)
            && let Some(proposal) = state.get_proposal(context, ballot.view)
            && proposal.get_ballot() != ballot
            && proposal.vote.signer != NO_LEADER
            && !context.is_violator(proposal.vote.signer)
        {
            // If the voter is correct, its proposal proves that the leader equivocated.
            context.fetch_value(host, &ballot, [from].into_iter());
        }
        self.relay_dissenting_votes(host, &ballot);
    }

    pub(super) fn handle_certificate(
        &mut self,
        host: &mut dyn Host,
        from: ReplicaId,
        certificate: Certificate,
    ) {
        let (ballot, kind) = (certificate.ballot, certificate.kind);
        let is_fast = kind == VoteKind::Prepare
            && self.context.has_fast_path()
            && certificate.signatures.len() == self.context.get_committee().get_size();
        let is_decisive = is_fast || kind == VoteKind::Commit;
        let is_known = self.slots.get(&ballot.slot).is_some_and(|state| match is_decisive {
            true => state.decision.is_some(),
            false => state
                .received_certificate
                .as_ref()
                .is_some_and(|stored| stored.ballot.view >= ballot.view),
        });
        if is_known || !self.is_in_window(ballot.slot) {
            return;
        }
        if !self.context.verify_certificate(kind, &certificate) {
            return self.context.ban_peer(from);
        }
        let (state, _) = self.mark_slot(host.get_time(), ballot.slot);
        if is_decisive {
            let holders = certificate.signatures.iter().map(|&(signer, _)| signer).collect();
            state.decision = Some(Decision { ballot, is_fast, holders, proposal: None });
        }
        if kind == VoteKind::Prepare
            && state
                .received_certificate
                .as_ref()
                .is_none_or(|stored| stored.ballot.view < ballot.view)
        {
            state.received_certificate = Some(certificate);
        }
    }

    pub(super) fn handle_fetch(
        &mut self,
        host: &mut dyn Host,
        from: ReplicaId,
        slot: Slot,
        digest: &Digest,
    ) {
        if !self.context.spend_budget(host.get_time(), from, 1) {
            return;
        }
        match self.slots.get(&slot).and_then(|state| state.find_proposal(digest)) {
            Some(proposal) => {
                send_after_sync(host, Recipients::One(from), Message::Proposal(proposal.clone()))
            }
            None => self.context.offer_checkpoint(host, from, slot),
        }
    }
}
