//! The normal case of one slot: accept, prepare, lock, commit and decide.

use wulan_types::{Availability, Cut, Micros, Recipients, Slot, Threshold, View, VoteKind};

use super::rules::Rules;
use super::safe_value::ViewPlan;
use super::slot::{Decision, Record, SlotState};
use crate::context::{Context, persist_record, send_after_sync};
use crate::votes::Votes;
use crate::{Ballot, CutStatus, Host, Message, Output, Proposal};

/// What a slot waits for, besides messages.
#[derive(Default)]
pub struct SlotWait {
    pub needs_batches: bool,
    pub fast_path_deadline: Option<Micros>,
    pub is_proposal_invalid: bool,
}

/// One slot with all that its transitions need.
pub struct SlotVoter<'a> {
    pub context: &'a mut Context,
    pub host: &'a mut dyn Host,
    pub rules: &'a dyn Rules,
    pub state: &'a mut SlotState,
    pub slot: Slot,
    pub view: View,
    pub wait: SlotWait,
}

/// Returns whether the leader of `view` starts this epoch although it lost a view in the previous one.
/// It gets no vote, so the log shows its successor, and the next decision bars it.
pub fn is_replaced(context: &Context, host: &dyn Host, view: View) -> bool {
    view == context.get_first_led_view() && host.was_replaced(context.get_leader(view))
}

impl SlotVoter<'_> {
    /// Makes every possible transition. Without a `plan` the replica only learns the decision.
    pub fn advance_slot(mut self, plan: Option<&ViewPlan>) -> SlotWait {
        let proposal = self.state.get_proposal(self.context, self.view).cloned();
        let received_at = self.state.proposal_received_at.take();
        if let (Some(plan), Some(proposal)) = (plan, proposal)
            && self.accept_proposal(plan, &proposal, received_at)
        {
            let ballot = proposal.get_ballot();
            self.send_prepare(proposal);
            self.announce_decision(VoteKind::Prepare, ballot);
            self.find_decision();
            self.send_commit(ballot);
            self.announce_decision(VoteKind::Commit, ballot);
        }
        self.find_decision();
        self.fetch_proposal();
        self.wait
    }

    fn has_received_certificate(&self, ballot: &Ballot) -> bool {
        self.state
            .received_certificate
            .as_ref()
            .is_some_and(|certificate| certificate.ballot == *ballot)
    }

    /// Returns whether this replica may vote for `proposal`.
    fn accept_proposal(
        &mut self,
        plan: &ViewPlan,
        proposal: &Proposal,
        received_at: Option<Micros>,
    ) -> bool {
        if self.state.accepted_view == Some(self.view) {
            return true;
        }
        let (ballot, cut) = (proposal.get_ballot(), &proposal.cut);
        let forced_digest = plan.get_forced_digest(self.slot);
        let is_valid = match forced_digest {
            Some(digest) => digest == ballot.digest,
            None => self.context.is_fresh_cut(cut, self.view),
        };
        if !is_valid {
            self.wait.is_proposal_invalid = true;
            return false;
        }
        let availability = match self.state.get_prepared_ballot() == Some(ballot) {
            true => Availability::Stored,
            false => self.check_cut(cut, &ballot, forced_digest.is_some()),
        };
        let is_open = self.slot > self.context.committed_slot;
        if availability >= Availability::WeaklyCertified
            && self.state.proposed_view.replace(self.view) != Some(self.view)
            && is_open
        {
            // A lane's owner can make the voters fetch, so one fetch does not make the leader late.
            let fetched_from =
                self.host.get_time().saturating_sub(self.context.timeouts.get_slot_timeout());
            let proposed_at =
                received_at.unwrap_or(fetched_from.max(self.state.proposal_stored_at));
            self.host.emit(Output::Proposed { slot: self.slot, cut: cut.clone(), proposed_at });
        }
        if availability != Availability::Stored {
            self.wait.needs_batches = true;
            return false;
        }
        self.state.accepted_view = Some(self.view);
        if is_open
            && (self.rules.is_speculative() || self.context.configuration.uses_early_receipts())
        {
            self.host.emit(Output::Speculate { slot: self.slot, cut: cut.clone() });
        }
        true
    }

    /// A cut that is forced or has a quorum may have committed, so only its batches can be awaited.
    fn check_cut(&mut self, cut: &Cut, ballot: &Ballot, is_forced: bool) -> Availability {
        let is_reached =
            |threshold| self.state.prepares.reaches_threshold(self.context, ballot, threshold);
        let is_binding =
            is_forced || is_reached(Threshold::Lock) || self.has_received_certificate(ballot);
        let status = CutStatus {
            is_weakly_certified: is_binding || is_reached(Threshold::CutValidity),
            is_next: self.slot <= self.context.committed_slot + 1,
        };
        let is_permitted = is_binding
            || (!is_replaced(self.context, self.host, self.view)
                && self.context.permits_cut(self.host, self.slot, cut));
        let availability = self.host.check_batches(cut, status);
        if is_permitted { availability } else { Availability::Unknown }
    }

    fn send_vote(&mut self, kind: VoteKind, ballot: &Ballot, message: Message) {
        let to = self.rules.route_vote(self.context, kind, ballot);
        self.state.has_partial_votes |= to != Recipients::AllPeers;
        send_after_sync(self.host, to, message);
    }

    fn send_prepare(&mut self, proposal: Proposal) {
        let ballot = proposal.get_ballot();
        if self.state.get_prepared_ballot().is_some_and(|prepared| prepared.view >= self.view) {
            return;
        }
        if !self.rules.is_voter(self.context, &ballot) {
            self.state.has_partial_votes = true;
            return;
        }
        persist_record(self.host, &Record::Vote(proposal.clone()));
        let vote = self.context.sign_vote(VoteKind::Prepare, &ballot);
        self.state.prepares.add_timed_vote(self.context, self.host, &vote, true);
        self.state.set_prepare(vote.clone(), proposal);
        self.send_vote(VoteKind::Prepare, &ballot, Message::Vote(vote));
    }

    /// Returns whether the commit round of a ballot with a prepare quorum starts now.
    fn is_commit_due(&mut self, ballot: &Ballot) -> bool {
        if !self.context.has_fast_path() {
            return true;
        }
        let wait = match self.context.timeouts.has_unresponsive_peers() {
            true => 0,
            false => self.context.configuration.fast_path_wait_us,
        };
        if self.state.decision.is_some() {
            // Peers that miss one prepare vote need this commit vote. In a race it is sent
            // unasked, because asking costs them one delay.
            let is_race = wait == 0
                && !self.state.has_partial_votes
                && !self.rules.is_collector(self.context, ballot);
            return is_race || !self.state.commits.get_voters(self.context, ballot).is_empty();
        }
        let Some(quorum_at) = self.state.prepares.get_quorum_time(ballot) else { return true };
        let deadline = quorum_at.saturating_add(wait);
        let is_due = self.has_received_certificate(ballot) || self.host.get_time() >= deadline;
        self.wait.fast_path_deadline = (!is_due).then_some(deadline);
        is_due
    }

    fn send_commit(&mut self, ballot: Ballot) {
        let has_certificate = self.has_received_certificate(&ballot);
        if self.state.get_prepared_ballot() != Some(ballot)
            || self.state.get_locked_ballot() == Some(ballot)
            || !(has_certificate
                || self.state.prepares.reaches_threshold(self.context, &ballot, Threshold::Lock))
            || !self.is_commit_due(&ballot)
        {
            return;
        }
        let lock = if has_certificate {
            self.state.received_certificate.clone()
        } else {
            self.state.prepares.create_certificate(
                self.context,
                VoteKind::Prepare,
                ballot,
                Threshold::Lock,
            )
        };
        let Some(lock) = lock else { return };
        if self.rules.is_collector(self.context, &ballot) {
            send_after_sync(self.host, Recipients::AllPeers, Message::Certificate(lock.clone()));
        }
        persist_record(self.host, &Record::Lock(lock.clone()));
        if let Some(message) = self.state.set_lock(self.context, lock) {
            self.send_vote(VoteKind::Commit, &ballot, message);
        }
    }

    /// As a collector, broadcasts all n prepare votes or a quorum of commit votes.
    fn announce_decision(&mut self, kind: VoteKind, ballot: Ballot) {
        if self.state.announced_view == Some(self.view)
            || !self.rules.is_collector(self.context, &ballot)
        {
            return;
        }
        let (tally, threshold) = match kind {
            VoteKind::Commit => (&mut self.state.commits, Threshold::Commit),
            _ => (&mut self.state.prepares, Threshold::FastCommit),
        };
        if let Some(certificate) = tally.create_certificate(self.context, kind, ballot, threshold) {
            self.state.announced_view = Some(self.view);
            send_after_sync(self.host, Recipients::AllPeers, Message::Certificate(certificate));
        }
    }

    /// Decides on the votes of any one view, also of a view that this replica is not in.
    fn find_decision(&mut self) {
        if self.state.decision.is_some() {
            return;
        }
        let decide = |votes: &Votes, threshold| {
            let ballot = votes.find_ballot(self.context, threshold)?;
            let holders = votes.get_voters(self.context, &ballot).into();
            Some(Decision {
                ballot,
                is_fast: threshold == Threshold::FastCommit,
                holders,
                proposal: None,
            })
        };
        self.state.decision = decide(&self.state.prepares, Threshold::FastCommit)
            .filter(|_| self.context.has_fast_path())
            .or_else(|| decide(&self.state.commits, Threshold::Commit));
    }

    /// Finds or fetches the decided cut, or fetches a missing proposal that f + 1 members voted for.
    fn fetch_proposal(&mut self) {
        if self.state.get_decided_proposal().is_some() {
            return;
        }
        let (ballot, holders) = if let Some(decision) = &self.state.decision {
            if let Some(proposal) = self.state.find_proposal(&decision.ballot.digest).cloned() {
                self.state.decision = self
                    .state
                    .decision
                    .take()
                    .map(|decision| Decision { proposal: Some(proposal), ..decision });
                return;
            }
            (decision.ballot, decision.holders.clone())
        } else if let Some(ballot) =
            self.state.prepares.find_ballot(self.context, Threshold::CutValidity)
            && self.state.get_proposal(self.context, ballot.view).is_none()
        {
            (ballot, self.state.prepares.get_voters(self.context, &ballot).into())
        } else {
            return;
        };
        if self.state.fetched_digest.replace(ballot.digest) != Some(ballot.digest) {
            self.context.fetch_value(self.host, &ballot, holders.into_iter());
        }
    }
}
