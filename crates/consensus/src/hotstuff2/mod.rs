//! Chained HotStuff-2: the leader rotates every view, and votes go to the next leader alone. A
//! block commits when its child from the very next view is certified, 5 delays after its proposal.
//!
//! Departures from Malkhi and Nayak (2023):
//! - It is chained: the first round of a block is the second round of its parent.
//! - A certificate is a list of Ed25519 signatures, not a threshold signature.
//! - The pacemaker is all-to-all on every failed view, not once in f + 1 views. Its messages carry
//!   each sender's latest votes, so a failed leader does not cost its predecessor's block.
//! - After a failed view the leader waits for the other replicas' locks, as in the paper, but no
//!   longer than until every unsuspected member has sent its state.
//! - While payload waits for a late proposal, replicas broadcast their votes. A leader is blamed
//!   only for the time after a replica has certified the previous view itself, because its
//!   predecessor can delay that certificate.
//! - Reputation: only the trusted members of the epoch lead. Within the epoch, replicas skip a
//!   leader that is unresponsive, has equivocated or has recently timed out.
//! - After the epoch's last slot, leaders propose empty cuts, which are never delivered.

mod chain;
mod reputation;
mod synchronization;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use wulan_types::{
    Availability, BlockCertificate, Cut, Digest, Micros, Observation, Recipients, ReplicaId,
    Signed, Slot, Threshold, View, Vote, VoteKind, decode,
};

use self::chain::{Chain, get_parent_view};
use self::reputation::Reputation;
use crate::context::{Context, get_trusted_count, persist_record, send_after_sync};
use crate::pacemaker::Pacemaker;
use crate::vote_conflicts::{check_vote, relay_dissenting_votes};
use crate::votes::Votes;
use crate::{
    Ballot, Certificate, ChainBlock, CutStatus, Host, IDLE_INTERVAL, Message, Output, Protocol,
    Setup, compute_block_digest,
};

/// Blocks and votes are stored for views within this distance of the current one.
const VIEW_WINDOW: View = 64;
/// How many own votes a `ChainStatus` carries. With only one, a faulty leader could make some
/// replicas replace the vote that completes a commit.
const REPEATED_VOTE_COUNT: usize = 2;

pub struct HotStuff2 {
    context: Context,
    started_at: Micros,
    pacemaker: Pacemaker,
    chain: Chain,
    /// Votes for the views above the highest certificate.
    tallies: BTreeMap<View, Votes>,
    /// When the blocks since the previous poll arrived.
    arrival_times: BTreeMap<View, Micros>,
    /// When a block was last stored during its own view.
    proposal_stored_at: Micros,
    /// The latest own votes, oldest first.
    own_votes: VecDeque<Signed<Vote>>,
    /// The highest view of a parent of a block that this replica has voted for.
    locked_view: Option<View>,
    /// When the latest own vote was cast.
    voted_at: Micros,
    /// Whether that vote went to the next leader alone.
    is_vote_private: bool,
    /// The latest view that this replica entered with a certificate that it passed to the leader.
    timed_view: Option<View>,
    /// The latest view whose block's batches were all at least weakly certified.
    fetched_view: Option<View>,
    /// When this leader's wait for its turn to propose ends.
    proposal_deadline: Option<Micros>,
    reputation: Reputation,
    /// By requested view, the view of the certificate that the first own request carried.
    reported_views: BTreeMap<View, Option<View>>,
}

impl HotStuff2 {
    pub fn new(setup: Setup) -> Self {
        let context = Context::new(&setup, get_trusted_count(&setup.configuration));
        let mut instance = Self {
            pacemaker: Pacemaker::new(setup.now),
            context,
            started_at: setup.now,
            chain: Chain::default(),
            tallies: BTreeMap::new(),
            arrival_times: BTreeMap::new(),
            proposal_stored_at: setup.now,
            own_votes: VecDeque::new(),
            locked_view: None,
            voted_at: setup.now,
            is_vote_private: false,
            timed_view: None,
            fetched_view: None,
            proposal_deadline: None,
            reputation: Reputation::default(),
            reported_views: BTreeMap::new(),
        };
        // Each record is a block that this replica has proposed or voted for.
        for bytes in &setup.records {
            let block: Arc<ChainBlock> = decode(bytes).expect("the record has passed check_record");
            if let Some(parent) = &block.parent {
                instance.chain.raise_certificate(parent);
            }
            instance.pacemaker.enter_view(&instance.context, setup.now, block.vote.value.view);
            instance.context.record_vote(&block.vote);
            let vote = instance.record_vote(&block);
            let tally = instance.tallies.entry(vote.value.view).or_default();
            tally.add_vote(&instance.context, &block.vote, true);
            tally.add_vote(&instance.context, &vote, true);
            instance.chain.add_block(block);
        }
        instance.chain.prune_blocks(instance.context.get_checkpoint_slot());
        instance
    }

    fn get_voted_view(&self) -> Option<View> {
        self.own_votes.back().map(|vote| vote.value.view)
    }

    fn record_vote(&mut self, block: &ChainBlock) -> Signed<Vote> {
        let vote = match self.context.is_leader(block.vote.value.view) {
            true => block.vote.clone(),
            false => self.context.sign_vote(VoteKind::Prepare, &block.get_ballot()),
        };
        self.locked_view = self.locked_view.max(get_parent_view(block));
        if self.own_votes.len() == REPEATED_VOTE_COUNT {
            self.own_votes.pop_front();
        }
        self.own_votes.push_back(vote.clone());
        vote
    }

    /// Persists `block`, and signs and counts the own vote for it.
    fn cast_vote(&mut self, host: &mut dyn Host, block: &ChainBlock) -> Signed<Vote> {
        persist_record(host, block);
        let vote = self.record_vote(block);
        self.count_vote(host, &vote, true);
        (self.voted_at, self.is_vote_private) = (host.get_time(), false);
        self.pacemaker.record_progress(self.voted_at);
        if vote.value.slot <= self.context.last_slot
            && vote.value.slot > self.context.committed_slot
        {
            let proposed_at = self.arrival_times.remove(&vote.value.view).unwrap_or(self.voted_at);
            host.emit(Output::Proposed {
                slot: vote.value.slot,
                cut: block.cut.clone(),
                proposed_at,
            });
        }
        vote
    }

    fn count_vote(&mut self, host: &mut dyn Host, vote: &Signed<Vote>, is_verified: bool) -> bool {
        let view = vote.value.view;
        Some(view) >= self.chain.get_certified_view()
            && view.abs_diff(self.get_view()) <= VIEW_WINDOW
            && self.tallies.entry(view).or_default().add_timed_vote(
                &self.context,
                host,
                vote,
                is_verified,
            )
    }

    fn handle_vote(&mut self, host: &mut dyn Host, from: ReplicaId, vote: &Signed<Vote>) {
        if vote.value.kind != VoteKind::Prepare || !self.context.is_vote_of(from, vote) {
            return;
        }
        let ballot = Ballot::from(&vote.value);
        self.check_vote(host, from, vote);
        self.context.record_vote(vote);
        if self.count_vote(host, vote, false)
            && let Some(block) = self.chain.get_proposal(ballot.view)
            && block.get_ballot() != ballot
            && !self.context.is_violator(block.vote.signer)
        {
            // If the voter is correct, its block proves that the leader equivocated.
            self.context.fetch_value(host, &ballot, [from].into_iter());
        }
        self.relay_dissenting_votes(host, ballot.view);
    }

    fn check_vote(&mut self, host: &mut dyn Host, from: ReplicaId, vote: &Signed<Vote>) {
        check_vote(&mut self.context, host, from, vote, self.tallies.get(&vote.value.view));
    }

    fn relay_dissenting_votes(&mut self, host: &mut dyn Host, view: View) {
        if let Some((votes, block)) = self.tallies.get(&view).zip(self.chain.get_proposal(view)) {
            let proposal = block.get_ballot();
            relay_dissenting_votes(&mut self.context, host, votes, VoteKind::Prepare, &proposal);
        }
    }

    /// Adopts a verified certificate, and enters the view after it.
    fn adopt_certificate(&mut self, now: Micros, certificate: &Certificate) {
        let view = certificate.ballot.view;
        if self.chain.raise_certificate(certificate) {
            // The certified view keeps its tally, to measure the lag of the remaining votes.
            self.tallies = self.tallies.split_off(&view);
            if view >= self.get_view() {
                self.pacemaker.enter_view(&self.context, now, view.saturating_add(1));
            }
        }
    }

    fn collect_votes(&mut self, host: &mut dyn Host) {
        let certified_view = self.chain.get_certified_view();
        let uncertified =
            self.tallies.iter_mut().rev().take_while(|(view, _)| Some(**view) > certified_view);
        let mut certificates = uncertified.filter_map(|(_, tally)| {
            let ballot = tally.find_ballot(&self.context, Threshold::Lock)?;
            tally.create_certificate(&mut self.context, VoteKind::Prepare, ballot, Threshold::Lock)
        });
        if let Some(certificate) = certificates.next() {
            self.adopt_early_certificate(host, &certificate);
        }
    }

    /// Adopts a verified certificate that did not come with a block, and times the next leader.
    fn adopt_early_certificate(&mut self, host: &mut dyn Host, certificate: &Certificate) {
        let previous_view = self.get_view();
        self.adopt_certificate(host.get_time(), certificate);
        let (view, leader) = (self.get_view(), self.get_leader());
        if view > previous_view && !self.context.is_leader(view) {
            // Faulty voters may have withheld their votes from the leader.
            self.send_status(host, Recipients::One(leader), false);
            // They can also keep it in the previous epoch for a while.
            let has_started = host.get_time()
                > self.started_at + self.context.timeouts.get_proposal_timeout()
                || self.context.get_latest_vote(leader).is_some()
                || certificate.signatures.iter().any(|&(signer, _)| signer == leader);
            self.timed_view = has_started.then_some(view);
        }
    }

    /// Verifies all of `block` but its view, and adopts its parent's certificate.
    fn verify_block(&mut self, now: Micros, block: &ChainBlock) -> bool {
        let ballot = block.get_ballot();
        let parent_slot = block.parent.as_ref().map_or(0, |parent| parent.ballot.slot);
        let is_valid = parent_slot.checked_add(1) == Some(ballot.slot)
            && get_parent_view(block) < Some(ballot.view)
            && (self.context.is_fresh_cut(&block.cut, ballot.view) || *block.cut == Cut::default())
            && ballot.digest
                == compute_block_digest(ballot.view, block.parent.as_ref(), &block.cut)
            && self.context.get_committee().verify_signed(&block.vote)
            && block
                .parent
                .as_ref()
                .is_none_or(|parent| self.context.verify_certificate(VoteKind::Prepare, parent));
        if is_valid && let Some(parent) = &block.parent {
            self.adopt_certificate(now, parent);
        }
        is_valid
    }

    fn handle_block(
        &mut self,
        host: &mut dyn Host,
        from: ReplicaId,
        block: Arc<ChainBlock>,
        received_at: Micros,
    ) {
        let (ballot, leader, now) = (block.get_ballot(), block.vote.signer, host.get_time());
        let is_missing = self.chain.is_missing(&ballot);
        let first_vote = self.chain.get_proposal(ballot.view).map(|first| first.vote.clone());
        // Each block that passes is stored or raises the certificate, which bounds verification.
        let is_useful = is_missing
            || ballot.view.abs_diff(self.get_view()) <= VIEW_WINDOW
            || get_parent_view(&block) > self.chain.get_certified_view();
        if !is_useful
            || !self.context.is_proposal(&block.vote)
            || self.chain.get_block(&ballot.digest).is_some()
            || ballot.slot <= self.context.get_checkpoint_slot()
            || (first_vote.is_some() && !is_missing && self.context.is_violator(leader))
        {
            return;
        }
        if !self.verify_block(now, &block) {
            return self.context.ban_peer(from);
        }
        self.context.record_vote(&block.vote);
        if let Some(first_vote) = &first_vote {
            self.context.report_equivocation(host, first_vote, &block.vote);
        }
        if is_missing
            || (first_vote.is_none() && ballot.view.abs_diff(self.get_view()) <= VIEW_WINDOW)
        {
            if ballot.view == self.get_view() {
                self.context.observe_proposal(host, &ballot);
                self.proposal_stored_at = now;
                if self.timed_view == Some(ballot.view) {
                    let delay_us =
                        self.pacemaker.measure_wait(now, host.get_oldest_unproposed_at());
                    host.emit(Output::Observation(Observation::RotationDelay { leader, delay_us }));
                }
            }
            self.arrival_times.insert(ballot.view, received_at);
            self.count_vote(host, &block.vote, true);
            self.chain.add_block(block);
            self.relay_dissenting_votes(host, ballot.view);
        }
    }

    /// Votes for the highest proposal of a view that has begun. A vote in a past view is safe,
    /// and lets a block be certified although its successor's leader was skipped.
    fn vote_on_proposal(&mut self, host: &mut dyn Host) {
        let Some(block) = self.chain.find_latest_proposal(self.get_view()).cloned() else { return };
        let view = block.vote.value.view;
        if Some(view) <= self.get_voted_view().max(self.chain.get_certified_view())
            || self.context.is_leader(view)
            || get_parent_view(&block) < self.locked_view
        {
            return;
        }
        let (cut, status) = (&block.cut, CutStatus { is_weakly_certified: false, is_next: true });
        if !cut.tips.is_empty() {
            let availability = host.check_batches(cut, status);
            if availability >= Availability::WeaklyCertified {
                self.report_batch_delay(host, view);
            }
            if availability != Availability::Stored
                || !self.context.permits_cut(host, block.vote.value.slot, cut)
            {
                return;
            }
        }
        let vote = self.cast_vote(host, &block);
        let next_view = view.saturating_add(1);
        let is_collector_skipped =
            self.pacemaker.get_request(&self.context, self.context.get_own_id()) > next_view;
        let to = match is_collector_skipped {
            true => Recipients::AllPeers,
            false => Recipients::One(self.context.get_leader(next_view)),
        };
        self.is_vote_private = !is_collector_skipped;
        send_after_sync(host, to, Message::Vote(vote));
    }

    /// Charges the leader of `view` with the wait for its block's batches, which has just ended. A
    /// lane's owner can cause one fetch, or withhold shards.
    fn report_batch_delay(&mut self, host: &mut dyn Host, view: View) {
        if view != self.get_view() || self.fetched_view.replace(view) == Some(view) {
            return;
        }
        let timeouts = &self.context.timeouts;
        let wait = self.pacemaker.measure_wait(host.get_time(), Some(self.proposal_stored_at));
        let delay_us =
            wait.saturating_sub(timeouts.get_slot_timeout() + timeouts.get_lag_allowance());
        if delay_us > 0 && self.context.withheld_lanes.1 < self.proposal_stored_at {
            let leader = self.get_leader();
            host.emit(Output::Observation(Observation::RotationDelay { leader, delay_us }));
        }
    }

    /// Returns the earliest time at which no correct replica has a lock above the highest certificate.
    fn get_synchronized_time(&self) -> Micros {
        let (view, certified_view) = (self.get_view(), self.chain.get_certified_view());
        let has_reported = |peer| {
            self.pacemaker.get_request(&self.context, peer) >= view
                || self.reputation.is_suspected(&self.context, view, peer)
        };
        let is_synchronized = certified_view == view.checked_sub(1)
            || (certified_view >= self.get_voted_view()
                && self.context.keyring.get_peers().all(has_reported));
        match is_synchronized {
            true => 0,
            false => {
                self.pacemaker.get_view_start() + self.context.timeouts.get_synchronization_delay()
            }
        }
    }

    /// Returns whether `time` has come. If not, it is the next deadline.
    fn wait_until(&mut self, now: Micros, time: Micros) -> bool {
        self.proposal_deadline = (now < time).then_some(time);
        now >= time
    }

    fn choose_cut(&mut self, host: &mut dyn Host, slot: Slot) -> Option<Cut> {
        let (now, last_slot) = (host.get_time(), self.context.last_slot);
        if !self.wait_until(now, self.get_synchronized_time()) {
            return None;
        }
        if slot <= last_slot {
            return host.create_cut(self.context.get_tip_requirement());
        }
        // The other replicas learn of a commit from the second block after the committed one.
        let is_needed = self.context.committed_slot < last_slot || slot - last_slot <= 2;
        (is_needed || self.wait_until(now, self.voted_at + IDLE_INTERVAL)).then(Cut::default)
    }

    fn propose_block(&mut self, host: &mut dyn Host) {
        self.proposal_deadline = None;
        let view = self.get_view();
        if !self.context.is_leader(view) || Some(view) <= self.get_voted_view() {
            return;
        }
        let parent = self.chain.get_highest_certificate().cloned();
        let slot = parent.as_ref().map_or(0, |parent| parent.ballot.slot).saturating_add(1);
        let Some(cut) = self.choose_cut(host, slot) else { return };
        let ballot =
            Ballot { view, slot, digest: compute_block_digest(view, parent.as_ref(), &cut) };
        let vote = self.context.sign_vote(VoteKind::Prepare, &ballot);
        let block = Arc::new(ChainBlock { vote, parent, cut: Arc::new(cut) });
        self.context.observe_proposal(host, &ballot);
        self.proposal_stored_at = host.get_time();
        self.cast_vote(host, &block);
        send_after_sync(host, Recipients::AllPeers, Message::Block(block.clone()));
        self.chain.add_block(block);
    }

    fn handle_fetch(&mut self, host: &mut dyn Host, from: ReplicaId, slot: Slot, digest: &Digest) {
        if !self.context.spend_budget(host.get_time(), from, 1) {
            return;
        }
        match self.chain.get_block(digest) {
            Some(block) => {
                send_after_sync(host, Recipients::One(from), Message::Block(block.clone()))
            }
            None => self.context.offer_checkpoint(host, from, slot),
        }
    }
}

impl Protocol for HotStuff2 {
    fn handle_message(
        &mut self,
        host: &mut dyn Host,
        from: ReplicaId,
        message: Message,
        received_at: Micros,
    ) {
        if !self.context.accepts_sender(from) {
            return;
        }
        match message {
            Message::Block(block) => self.handle_block(host, from, block, received_at),
            Message::Vote(vote) => self.handle_vote(host, from, &vote),
            Message::RelayedVote(vote) => self.check_vote(host, from, &vote),
            Message::ChainStatus(status) => self.handle_status(host, from, &status),
            Message::Fetch { slot, digest } => self.handle_fetch(host, from, slot, &digest),
            Message::Checkpoint(checkpoint) => {
                self.context.handle_checkpoint(host, from, &checkpoint)
            }
            _ => {}
        }
    }

    fn handle_connected(&mut self, host: &mut dyn Host, peer: ReplicaId) {
        self.send_status(host, Recipients::One(peer), true);
    }

    fn poll(&mut self, host: &mut dyn Host) {
        let is_tick = self.pacemaker.take_tick(&mut self.context, host);
        self.vote_on_proposal(host);
        self.collect_votes(host);
        self.synchronize_view(host, is_tick);
        self.vote_on_proposal(host);
        self.arrival_times.clear();
        self.propose_block(host);
        if let Some(view) = self.chain.deliver_commits(&mut self.context, host) {
            self.reputation.record_commit(view);
        }
    }

    fn get_deadline(&self) -> Option<Micros> {
        Some(self.pacemaker.get_deadline().min(self.proposal_deadline.unwrap_or(Micros::MAX)))
    }

    fn advance_checkpoint(&mut self, _host: &mut dyn Host, certificate: &BlockCertificate) {
        if self.context.raise_checkpoint(certificate) {
            self.chain.prune_blocks(certificate.header.slot);
        }
    }

    fn set_last_slot(&mut self, slot: Slot) {
        self.context.last_slot = self.context.last_slot.min(slot);
    }

    fn get_leader(&self) -> ReplicaId {
        self.context.get_leader(self.get_view())
    }

    fn get_view(&self) -> View {
        self.pacemaker.get_view()
    }

    fn get_latest_vote(&self, signer: ReplicaId) -> Option<Signed<Vote>> {
        self.context.get_latest_vote(signer)
    }

    fn has_signed(&self, vote: &Vote) -> bool {
        // A vote at or below the checkpoint still matters: its view bounds all later votes.
        self.own_votes
            .back()
            .is_some_and(|latest| vote.view < latest.value.view || *vote == latest.value)
    }

    fn take_signed_votes(&mut self) -> Vec<Vote> {
        self.context.signed_votes.take()
    }

    fn get_timeout_level(&self) -> u32 {
        self.context.timeouts.get_level()
    }
}
