//! Connects the rounds of a leaderless view 0 to the slot log, where a derived cut takes the position
//! of a proposal.

use std::ops::RangeInclusive;
use std::sync::Arc;

use wulan_types::{
    Cut, Micros, NO_LEADER, Recipients, ReplicaId, ReplicaSet, Signature, Signed, Slot, Threshold,
    VoteKind,
};

use super::slot::{Record, SlotState};
use super::{StableLeader, VOTING_WINDOW};
use crate::context::{persist_record, send_after_sync};
use crate::leaderless::MAX_FETCHED_HEADERS;
use crate::{Ballot, Host, Message, Proposal, Protocol, RoundHeader};

impl StableLeader {
    pub(super) fn is_leaderless(&self) -> bool {
        self.get_leader() == NO_LEADER
    }

    /// Returns the uncommitted rounds that a correct member may seal.
    fn get_open_rounds(&self) -> RangeInclusive<Slot> {
        let closing_slot = self.active_view.as_ref().and_then(|view| view.closing_slot);
        let last_round = self.get_last_proposable_slot().min(closing_slot.unwrap_or(Slot::MAX));
        self.context.committed_slot + 1..=last_round
    }

    /// Seals the rounds that are due, and stores the cuts of those that are complete.
    pub(super) fn advance_rounds(&mut self, host: &mut dyn Host) {
        let (is_leaderless, last_round) = (self.is_leaderless(), *self.get_open_rounds().end());
        let Some(rounds) = self.rounds.as_mut().filter(|_| is_leaderless) else { return };
        while let Some(header) = rounds.seal_round(&self.context, host, last_round) {
            persist_record(host, &Record::Round(header.clone()));
            send_after_sync(host, Recipients::AllPeers, Message::Round(header));
        }
        for (slot, cut) in rounds.take_cuts(&self.context, host) {
            self.store_derived_cut(host, self.create_unsigned_proposal(slot, Arc::new(cut)));
        }
        self.withhold_late_rounds(host);
    }

    fn withhold_late_rounds(&mut self, host: &mut dyn Host) {
        let open_rounds = self.get_open_rounds();
        while let Some(rounds) = &mut self.rounds
            && let Some(round) = rounds.name_late_lanes(&self.context, host, open_rounds.clone())
        {
            self.discard_derived_cut(round);
        }
    }

    /// Keeps the cut of `round` only if this replica, or another correct one, has voted for it.
    fn discard_derived_cut(&mut self, round: Slot) {
        if let Some(state) = self.slots.get_mut(&round).filter(|state| state.prepare.is_none())
            && let Some(ballot) = state.proposals.get(&NO_LEADER).map(Proposal::get_ballot)
            && !state.prepares.reaches_threshold(&self.context, &ballot, Threshold::CutValidity)
        {
            state.proposals.remove(&NO_LEADER);
            state.proposed_view.take_if(|view| *view == 0);
            state.accepted_view.take_if(|view| *view == 0);
        }
    }

    /// Takes the position of `from` on the late lanes of `round`. A vote names none.
    pub(super) fn handle_late_lanes(
        &mut self,
        host: &mut dyn Host,
        from: ReplicaId,
        round: Slot,
        lanes: ReplicaSet,
    ) {
        if self.is_in_window(round)
            && let Some(rounds) = &mut self.rounds
        {
            rounds.add_position(&self.context, host, round, from, lanes);
        }
    }

    fn is_unvoted(&self, round: Slot) -> bool {
        self.slots.get(&round).is_none_or(|state| state.prepare.is_none())
    }

    /// Returns whether a quorum has voted in `round`, and no cut reaches a quorum with `added_count`
    /// of the missing votes.
    fn is_split(&self, round: Slot, added_count: usize) -> bool {
        let Some(SlotState { prepares, decision: None, .. }) = self.slots.get(&round) else {
            return false;
        };
        let list_counts = || {
            prepares
                .list_ballots(0)
                .map(|ballot| prepares.get_voters(&self.context, &ballot).get_count())
        };
        let (vote_count, quorum) =
            (list_counts().sum::<usize>(), self.context.get_threshold(Threshold::Lock));
        let missing_count = self.context.get_committee().get_size().saturating_sub(vote_count);
        vote_count >= quorum
            && list_counts().all(|count| count + added_count.min(missing_count) < quorum)
    }

    /// Returns the first round that lacks the own vote, or whose votes are split.
    pub(super) fn find_blocked_round(&self) -> Option<Slot> {
        self.get_open_rounds().find(|&round| self.is_unvoted(round) || self.is_split(round, 0))
    }

    /// Runs on every tick, and returns whether the current view is leaderless and has failed.
    pub(super) fn check_rounds(&mut self, host: &mut dyn Host) -> bool {
        if !self.is_leaderless() {
            return false;
        }
        let (open_rounds, blocked_round) = (self.get_open_rounds(), self.find_blocked_round());
        let is_deadlocked = blocked_round.is_some_and(|round| self.is_split(round, usize::MAX));
        let Some(rounds) = &mut self.rounds else { return false };
        rounds.fetch_late_headers(&self.context, host, open_rounds);
        rounds.needs_fallback(&self.context, host.get_time(), blocked_round) || is_deadlocked
    }

    pub(super) fn get_round_deadline(&self) -> Option<Micros> {
        self.rounds.as_ref().filter(|_| self.is_leaderless())?.get_deadline()
    }

    fn create_unsigned_proposal(&self, slot: Slot, cut: Arc<Cut>) -> Proposal {
        let ballot = Ballot { view: 0, slot, digest: cut.compute_digest() };
        let value = self.context.create_vote(NO_LEADER, VoteKind::Proposal, &ballot);
        Proposal { vote: Signed { signer: NO_LEADER, value, signature: Signature::default() }, cut }
    }

    /// Makes `proposal` the cut that this replica may vote for in view 0, unless it has voted or
    /// waits for the batches of a cut that a correct member has voted for.
    fn store_derived_cut(&mut self, host: &mut dyn Host, proposal: Proposal) {
        let ballot = proposal.get_ballot();
        if !self.is_in_window(ballot.slot) {
            return;
        }
        self.discard_derived_cut(ballot.slot);
        let (state, context) = self.mark_slot(host.get_time(), ballot.slot);
        state.derived = Some(proposal.clone());
        state.proposals.entry(NO_LEADER).or_insert_with(|| {
            context.observe_proposal(host, &ballot);
            state.proposal_stored_at = host.get_time();
            proposal
        });
    }

    /// Takes a fetched cut of view 0. Nobody signs such a cut, so only a decision or the votes of
    /// f + 1 members show that a correct replica has derived it.
    pub(super) fn handle_unsigned_proposal(&mut self, host: &mut dyn Host, fetched: Proposal) {
        let slot = fetched.vote.value.slot;
        let proposal = self.create_unsigned_proposal(slot, fetched.cut);
        let ballot = proposal.get_ballot();
        let Some(state) = self.slots.get_mut(&slot) else { return };
        if let Some(decision) = &mut state.decision
            && decision.ballot.digest == ballot.digest
        {
            decision.proposal.get_or_insert_with(|| proposal.clone());
        }
        if state.prepares.reaches_threshold(&self.context, &ballot, Threshold::CutValidity) {
            self.store_derived_cut(host, proposal);
        }
    }

    pub(super) fn handle_round(
        &mut self,
        host: &mut dyn Host,
        from: ReplicaId,
        header: Arc<RoundHeader>,
    ) {
        if header.get_round() <= self.get_window_start().saturating_add(VOTING_WINDOW)
            && let Some(rounds) = &mut self.rounds
        {
            rounds.handle_header(&mut self.context, host, from, header);
        }
    }

    pub(super) fn handle_round_fetch(
        &mut self,
        host: &mut dyn Host,
        from: ReplicaId,
        requested: Vec<(Slot, ReplicaId)>,
    ) {
        // A header has about an eighth of the size of a fetched cut.
        let cost = 1 + requested.len().min(MAX_FETCHED_HEADERS) as u32 / 8;
        if let Some(rounds) = &self.rounds
            && self.context.spend_budget(host.get_time(), from, cost)
        {
            rounds.send_headers(&self.context, host, from, requested);
        }
    }

    /// Looks for the fork behind the votes of view 0 that differ from the own cut for `slot`.
    pub(super) fn investigate_split_votes(&mut self, host: &mut dyn Host, slot: Slot) {
        let (Some(rounds), Some(state)) = (&mut self.rounds, self.slots.get(&slot)) else { return };
        let Some(own_ballot) = state.proposals.get(&NO_LEADER).map(Proposal::get_ballot) else {
            return;
        };
        let conflicts = state.prepares.list_ballots(0).filter(|&ballot| ballot != own_ballot);
        let list_voters = |ballot| state.prepares.get_voters(&self.context, &ballot).list_members();
        for voter in conflicts.flat_map(list_voters) {
            rounds.fetch_conflicting_headers(&self.context, host, slot, voter);
        }
    }
}
