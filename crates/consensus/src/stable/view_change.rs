//! Suspecting the leader, leaving a view and starting the next.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{Availability, Micros, Recipients, ReplicaId, Slot, Tally, Threshold, View};

use super::reports::verify_new_view;
use super::safe_value::ViewPlan;
use super::slot::{Record, SlotState};
use super::voting::is_replaced;
use super::{ActiveView, ForcedCuts, StableLeader};
use crate::context::{persist_record, send_after_sync, send_at_once};
use crate::timeouts::SILENCE_TIMEOUT;
use crate::view_failure::{OpenProposal, report_failed_lanes, report_failed_view};
use crate::{Ballot, CutStatus, Host, Message, NewView, Protocol, ViewChange, ViewReport};

impl StableLeader {
    pub(super) fn send_view_request(&self, host: &mut dyn Host, to: Recipients) {
        let view = self.pacemaker.get_request(&self.context, self.context.get_own_id());
        if view > 0 {
            send_at_once(host, to, Message::ViewRequest { view });
        }
    }

    pub(super) fn suspect_leader(&mut self, host: &mut dyn Host) {
        self.suspected_view = Some(self.get_view());
        let context = &self.context;
        let should_skip = |leader| context.has_failed(leader);
        if self.pacemaker.request_successor(context, self.pacemaker.get_view(), should_skip) {
            self.send_view_request(host, Recipients::AllPeers);
        }
    }

    pub(super) fn check_leader(&mut self, host: &mut dyn Host) {
        let now = host.get_time();
        // If fewer than f + 1 replicas have committed these slots, the others request a view.
        if self.context.committed_slot >= self.get_last_proposable_slot() {
            return self.pacemaker.suspend_timers(now);
        }
        // No block of this epoch can execute yet, and its voters may still be busy with the previous one.
        if host.is_previous_epoch_open() && (self.has_proposed() || self.is_leaderless()) {
            self.pacemaker.suspend_timers(now);
        }
        if self.is_repeating_forced_cuts() {
            self.pacemaker.suspend_censorship_timer(now);
        }
        let proposal = self.find_open_proposal().filter(|_| !self.is_leaderless());
        if let Some(proposal) = &proposal {
            proposal.record_withheld_lanes(&mut self.context, host);
        }
        // In a pipeline, the lowest open slot has its shards again and only waits for votes.
        _ = self.list_open_proposals().any(|open| {
            let stored_at = open.stored_at.max(self.pacemaker.get_view_start());
            let open = OpenProposal { stored_at, ..open };
            open.report_late_shards(&self.context, host, self.get_leader())
        });
        if self.check_rounds(host)
            || self.has_leader_failed(host, 1)
            || proposal.is_some_and(|proposal| {
                let waiting_time = self.pacemaker.get_time_without_progress(now);
                proposal.is_unrecoverable(&self.context, host, waiting_time)
            })
        {
            self.suspect_leader(host);
        }
    }

    /// Returns whether the leader has failed, under timeouts divided by `timeout_divisor`.
    fn has_leader_failed(&mut self, host: &mut dyn Host, timeout_divisor: Micros) -> bool {
        let is_slow = self.is_proposal_expected()
            && self.rules.monitor_leader(&self.context, host, &self.pacemaker);
        let (now, timeouts) = (host.get_time(), &self.context.timeouts);
        let tip_age = self.pacemaker.measure_wait(now, host.get_oldest_uncommitted_at());
        let progress_timeout = match self.has_proposed() || self.get_view() == 0 {
            true => timeouts.get_progress_timeout(),
            false => timeouts.get_takeover_timeout(),
        };
        let waiting_time = self.pacemaker.get_time_without_progress(now);
        is_slow
            || is_replaced(&self.context, host, self.get_view())
            || self.context.has_failed(self.get_leader())
            || waiting_time > progress_timeout / timeout_divisor
            || tip_age > timeouts.get_censorship_timeout() / timeout_divisor
            || (waiting_time > timeouts.get_shard_timeout() / timeout_divisor
                && self.is_next_cut_censoring(host))
    }

    /// Returns whether the lowest open slot has a fresh cut that this replica refuses as censorship.
    fn is_next_cut_censoring(&self, host: &dyn Host) -> bool {
        let slot = self.context.committed_slot + 1;
        !self.is_leaderless()
            && self.active_view.as_ref().is_some_and(|view| slot >= view.plan.get_first_free_slot())
            && self.find_open_proposal().is_some_and(|open| host.omits_overdue_tip(slot, &open.cut))
    }

    /// Returns whether forced cuts are open, and the leader has proposed all that it may. No new tip
    /// can commit before them, and its predecessor has chosen how many there are.
    fn is_repeating_forced_cuts(&self) -> bool {
        let first_free_slot =
            self.active_view.as_ref().map_or(0, |view| view.plan.get_first_free_slot());
        let mut slots = self.context.committed_slot + 1
            ..first_free_slot.min(self.get_last_proposable_slot().saturating_add(1));
        let is_proposed = |slot| {
            let state = self.slots.get(&slot);
            state.is_some_and(|state| state.get_proposal(&self.context, self.get_view()).is_some())
        };
        !slots.is_empty() && slots.all(is_proposed)
    }

    fn find_open_proposal(&self) -> Option<OpenProposal> {
        self.get_open_proposal(self.slots.get(&(self.context.committed_slot + 1))?)
    }

    fn list_open_proposals(&self) -> impl Iterator<Item = OpenProposal> {
        let slots = self.slots.range(self.context.committed_slot + 1..);
        slots
            .filter(|&(&slot, state)| slot <= self.context.last_slot && state.decision.is_none())
            .filter_map(|(_, state)| self.get_open_proposal(state))
    }

    fn get_open_proposal(&self, state: &SlotState) -> Option<OpenProposal> {
        let cut = state.get_proposal(&self.context, self.get_view())?.cut.clone();
        Some(OpenProposal { cut, stored_at: state.proposal_stored_at })
    }

    fn has_proposed(&self) -> bool {
        self.active_view.as_ref().is_some_and(|view| view.proposed_slot > 0)
    }

    /// Returns whether the leader has begun to propose and has slots left. Faulty members can delay
    /// its first proposal, by keeping it in the previous epoch for a while.
    fn is_proposal_expected(&self) -> bool {
        let active_view = self.active_view.as_ref().filter(|view| view.proposed_slot > 0);
        let Some(active_view) = active_view else { return false };
        let lacks_proposal = |slot| {
            self.slots.get(&slot).is_none_or(|state| state.accepted_view != Some(self.get_view()))
        };
        // A closing cut excuses the leader once: a proposal after it shows that the cut was false.
        let last_slot = active_view
            .closing_slot
            .filter(|&slot| slot >= active_view.proposed_slot)
            .unwrap_or(Slot::MAX);
        (self.context.committed_slot + 1..=last_slot.min(self.get_last_proposable_slot()))
            .rev()
            .any(lacks_proposal)
    }

    /// Acts on view requests and reports. Returns whether this replica started a view as its leader.
    pub(super) fn advance_view(&mut self, host: &mut dyn Host) -> bool {
        if self.pacemaker.join_requests(&self.context) {
            self.send_view_request(host, Recipients::AllPeers);
        }
        if let Some(view) = self.pacemaker.take_agreed_view(&self.context) {
            self.enter_view(host, view);
            self.send_report(host);
        }
        self.active_view.is_none()
            && self.context.is_leader(self.get_view())
            && self.start_own_view(host)
    }

    /// Stops voting in all views below `view`.
    fn enter_view(&mut self, host: &mut dyn Host, view: View) {
        persist_record(host, &Record::EnterView(view));
        let (leader, proposal) = (self.get_leader(), self.find_open_proposal());
        if let Some(rounds) = self.rounds.as_ref().filter(|_| self.is_leaderless()) {
            // A cited tip can block a round for which every lane is ready.
            let withheld_lanes = proposal.map(|open| open.list_withheld_lanes(&self.context, host));
            let lanes = rounds.list_failed_lanes(&self.context, self.find_blocked_round());
            let lanes = lanes.unite(withheld_lanes.unwrap_or_default());
            report_failed_lanes(&mut self.context, host, lanes);
        } else {
            // The requests of f + 1 members can arrive before the own timers expire.
            let has_seen_failure = self.suspected_view == Some(self.get_view())
                || host.get_silence(leader) > SILENCE_TIMEOUT / 2
                || self.has_leader_failed(host, 2);
            report_failed_view(&mut self.context, host, leader, proposal, has_seen_failure);
            self.context.timeouts.raise_level();
        }
        let voted_slots = self.slots.values().filter(|state| state.prepare.is_some());
        self.context.timeouts.set_forced_slot_count(voted_slots.count());
        self.pacemaker.enter_view(&self.context, host.get_time(), view);
        (self.active_view, self.report_deadline) = (None, None);
    }

    fn create_report(&self) -> ViewChange {
        let (mut votes, mut certificates, mut cuts) = (Vec::new(), Vec::new(), BTreeMap::new());
        for state in self.slots.values() {
            if let Some(prepare) = state.prepare.as_ref().filter(|_| self.context.has_fast_path()) {
                votes.push(prepare.get_ballot());
                cuts.insert(prepare.get_ballot().digest, prepare.proposal.cut.clone());
            }
            if let Some((commit, lock)) = &state.commit {
                certificates.push(lock.clone());
                cuts.insert(lock.ballot.digest, commit.proposal.cut.clone());
            }
        }
        let report = self.context.keyring.sign_value(ViewReport {
            configuration_digest: self.context.configuration_digest,
            view: self.get_view(),
            checkpoint_slot: self.context.get_checkpoint_slot(),
            votes,
            locks: certificates.iter().map(|certificate| certificate.ballot).collect(),
        });
        let checkpoint = self.context.checkpoint.as_deref().cloned();
        ViewChange { report, checkpoint, certificates, cuts: cuts.into_values().collect() }
    }

    /// Gives the leader of a view that has not started this replica's report.
    pub(super) fn send_report(&mut self, host: &mut dyn Host) {
        let report = Arc::new(self.create_report());
        if self.context.is_leader(self.get_view()) {
            self.reports.add_report(&self.context, report);
        } else {
            send_after_sync(host, Recipients::One(self.get_leader()), Message::ViewChange(report));
        }
    }

    pub(super) fn handle_view_change(
        &mut self,
        host: &mut dyn Host,
        from: ReplicaId,
        message: Arc<ViewChange>,
    ) {
        let view = message.report.value.view;
        self.pacemaker.add_request(&self.context, from, view);
        if message.report.signer == from
            && self.context.is_leader(view)
            && self.is_unstarted_view(view)
            && self.context.spend_report_budget(host.get_time(), from)
        {
            if let Some(checkpoint) = &message.checkpoint {
                self.context.handle_checkpoint(host, from, checkpoint);
            }
            self.reports.add_report(&self.context, message);
        }
    }

    pub(super) fn is_unstarted_view(&self, view: View) -> bool {
        view > self.get_view() || (view == self.get_view() && self.active_view.is_none())
    }

    fn start_own_view(&mut self, host: &mut dyn Host) -> bool {
        let view = self.get_view();
        // A quorum usually suffices, and keeps the `NewView` small.
        let max_count = match self.report_deadline {
            None => self.context.get_threshold(Threshold::SafeValue),
            Some(_) => usize::MAX,
        };
        let Some((new_view, plan, cuts)) =
            self.reports.create_new_view(&mut self.context, view, max_count)
        else {
            return false;
        };
        let new_view = Arc::new(new_view);
        let mut forced_cuts: ForcedCuts = (plan.base_slot + 1..).zip(cuts).collect();
        forced_cuts.retain(|&(slot, _)| self.context.is_open_slot(slot));
        if self.wait_for_reports(host, &new_view, &forced_cuts) {
            wulan_types::mark_coverage("leader_waits_for_more_reports", true);
            return false;
        }
        self.reports.remove_reports(&self.context, view);
        // The report with the highest checkpoint names a peer that can serve its blocks.
        let best_report = new_view.reports.iter().max_by_key(|report| report.value.checkpoint_slot);
        let source = best_report.map_or(self.get_leader(), |report| report.signer);
        self.activate_view(host, source, new_view.clone(), plan);
        send_after_sync(host, Recipients::AllPeers, Message::NewView(new_view));
        if let Some(active_view) = &mut self.active_view {
            active_view.forced_cuts = forced_cuts;
        }
        true
    }

    /// Returns whether this leader waits for more reports than `new_view` has.
    ///
    /// In a quorum of reports, one true vote and f false ones force a cut of which one shard exists.
    /// With the reports of all correct members, a forced cut has f + 1 true votes, and is decodable.
    fn wait_for_reports(
        &mut self,
        host: &mut dyn Host,
        new_view: &NewView,
        forced_cuts: &ForcedCuts,
    ) -> bool {
        let (now, context) = (host.get_time(), &self.context);
        let deadline =
            *self.report_deadline.get_or_insert(now + context.timeouts.get_synchronization_delay());
        let is_awaited = |member| {
            !context.has_failed(member)
                && new_view.reports.iter().all(|report| report.signer != member)
        };
        let is_locked = |slot| new_view.certificates.iter().any(|lock| lock.ballot.slot == slot);
        self.fetch_forced_cuts(host, forced_cuts);
        now < deadline
            && context.get_committee().get_ids().any(is_awaited)
            && !forced_cuts.iter().all(|(slot, cut)| is_locked(*slot) || host.is_cut_available(cut))
    }

    /// Fetches the batches of `forced_cuts`, and returns how many cuts at its front this leader may
    /// propose. A proposal counts as its vote, and so as the promise of its shards.
    fn fetch_forced_cuts(&self, host: &mut dyn Host, forced_cuts: &ForcedCuts) -> usize {
        let mut proposable_count = forced_cuts.len();
        for (index, (slot, cut)) in forced_cuts.iter().enumerate() {
            let is_next = *slot <= self.context.committed_slot + 1;
            let status = CutStatus { is_weakly_certified: true, is_next };
            if host.check_batches(cut, status) != Availability::Stored
                && !host.is_cut_available(cut)
            {
                proposable_count = proposable_count.min(index);
            }
        }
        proposable_count
    }

    pub(super) fn propose_forced_cuts(&mut self, host: &mut dyn Host) {
        let Some(active_view) = &mut self.active_view else { return };
        let mut forced_cuts = std::mem::take(&mut active_view.forced_cuts);
        forced_cuts.retain(|&(slot, _)| self.context.is_open_slot(slot));
        let proposable_count = self.fetch_forced_cuts(host, &forced_cuts);
        let is_waiting = proposable_count < forced_cuts.len();
        wulan_types::mark_coverage("forced_cut_waits_for_its_batches", is_waiting);
        for (slot, cut) in forced_cuts.drain(..proposable_count) {
            self.propose_cut(host, slot, cut);
        }
        if let Some(active_view) = &mut self.active_view {
            active_view.forced_cuts = forced_cuts;
        }
    }

    pub(super) fn handle_new_view(
        &mut self,
        host: &mut dyn Host,
        from: ReplicaId,
        new_view: Arc<NewView>,
    ) {
        if from != self.context.get_leader(new_view.view) || !self.is_unstarted_view(new_view.view)
        {
            return;
        }
        let is_known_lock = |ballot: &Ballot| {
            self.slots
                .get(&ballot.slot)
                .is_some_and(|state| state.get_locked_ballot() == Some(*ballot))
        };
        let Some(plan) = verify_new_view(&self.context, &new_view, is_known_lock) else {
            self.context.ban_peer(from);
            if new_view.view == self.get_view() {
                self.suspect_leader(host);
            }
            return;
        };
        if new_view.view > self.get_view() {
            self.enter_view(host, new_view.view);
        }
        self.activate_view(host, from, new_view, plan);
    }

    fn activate_view(
        &mut self,
        host: &mut dyn Host,
        source: ReplicaId,
        new_view: Arc<NewView>,
        plan: ViewPlan,
    ) {
        let now = host.get_time();
        persist_record(host, &Record::ActivateView(new_view.clone()));
        if let Some(checkpoint) = &new_view.checkpoint
            && checkpoint.header.slot > self.context.committed_slot
        {
            self.context.report_checkpoint(host, source, checkpoint);
        }
        // The timers keep running, or a late `NewView` would double what a faulty leader costs.
        self.active_view = Some(ActiveView {
            plan,
            new_view: Some(new_view),
            activated_at: now,
            ..ActiveView::default()
        });
        for (&slot, state) in &mut self.slots {
            state.opened_at = now;
            state.has_partial_votes = false;
            state.asked_voters.clear();
            state.stalled_peers = Tally::default();
            self.marked_slots.insert(slot);
        }
    }
}
