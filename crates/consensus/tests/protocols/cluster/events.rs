//! Event processing and the safety checks.

use std::sync::Arc;
use std::time::Instant;

use rand::RngExt;
use wulan_consensus::{Message, Output, Protocol};
use wulan_types::testing::create_header;
use wulan_types::*;

use super::{Cluster, Event};
use crate::host::TestHost;

impl Cluster {
    pub(super) fn schedule_event(&mut self, time: Micros, index: usize, event: Event) {
        self.event_count += 1;
        self.events.insert((time, false, self.event_count), (index, event));
    }

    pub(super) fn schedule_poll(&mut self, index: usize, time: Micros) {
        if time < self.nodes[index].poll_at {
            self.nodes[index].poll_at = time;
            self.events.insert((time, true, index as u64), (index, Event::Poll));
        }
    }

    pub(super) fn handle_event(&mut self, index: usize, event: Event) {
        match event {
            Event::Transmit { crash_count, to, message }
                if crash_count == self.nodes[index].crash_count =>
            {
                self.transmit_message(index, &to, &message);
            }
            Event::SignHeader { crash_count, slot, cut }
                if crash_count == self.nodes[index].crash_count =>
            {
                self.sign_header(index, slot, cut);
            }
            Event::Receive { from, message } => {
                let now = self.now;
                self.call_instance(index, |instance, host| {
                    instance.handle_message(host, from, message, now)
                });
            }
            Event::Certify { slot, catches_up } => self.certify_slot(index, slot, catches_up),
            Event::Poll if self.nodes[index].poll_at == self.now => self.poll_node(index),
            _ => {}
        }
    }

    pub(super) fn call_instance(
        &mut self,
        index: usize,
        call: impl FnOnce(&mut dyn Protocol, &mut TestHost),
    ) {
        let node = &mut self.nodes[index];
        let Some(instance) = &mut node.instance else { return };
        node.host.now = self.now;
        let started_at = Instant::now();
        call(instance.as_mut(), &mut node.host);
        self.busy_time += started_at.elapsed();
        for output in std::mem::take(&mut node.host.outputs) {
            self.handle_output(index, output);
        }
        self.schedule_poll(index, self.now);
    }

    fn poll_node(&mut self, index: usize) {
        self.call_instance(index, |instance, host| instance.poll(host));
        let node = &mut self.nodes[index];
        node.poll_at = Micros::MAX;
        let Some(deadline) = node.instance.as_ref().and_then(|instance| instance.get_deadline())
        else {
            return;
        };
        assert!(deadline > self.now, "node {index} set a deadline in the past");
        let host_deadlines = [node.host.next_cut_at, node.host.batches_arrive_at];
        let poll_at =
            host_deadlines.into_iter().filter(|&time| time > self.now).fold(deadline, Micros::min);
        self.schedule_poll(index, poll_at);
    }

    fn handle_output(&mut self, index: usize, output: Output) {
        let node = &mut self.nodes[index];
        let (crash_count, synced_at) = (node.crash_count, node.get_synced_time());
        match output {
            Output::Persist(record) => {
                node.records.push((synced_at.max(self.now + self.sync_duration), record))
            }
            Output::Send { to, message } => {
                self.schedule_event(synced_at, index, Event::Transmit { crash_count, to, message })
            }
            Output::SendAtOnce { to, message } => self.transmit_message(index, &to, &message),
            Output::Proposed { .. } => {
                node.host.next_cut_at = self.now + node.host.cut_interval.unwrap_or(0);
                node.host.oldest_unproposed_at = node.host.oldest_unproposed_at.map(|_| self.now)
            }
            Output::Speculate { .. } => self.speculation_count += 1,
            Output::Committed { slot, cut, .. } => {
                assert_eq!(
                    slot,
                    node.get_executed_slot() + 1,
                    "node {index} committed out of order"
                );
                assert!(
                    slot <= self.configuration.block_count,
                    "node {index} committed void slot {slot}"
                );
                node.blocks.push((synced_at, slot));
                self.schedule_event(synced_at, index, Event::SignHeader { crash_count, slot, cut });
            }
            Output::Behind { height, .. } if !self.is_servable(height) => {}
            Output::Behind { height, .. } => {
                self.schedule_event(
                    self.now + 2 * self.delay,
                    index,
                    Event::Certify { slot: height, catches_up: true },
                );
            }
            Output::Evidence(evidence) => {
                let violator = evidence.get_violator();
                assert!(evidence.verify_conflict(&self.keys.committee));
                assert!(
                    self.nodes[usize::from(violator)].is_faulty,
                    "evidence against correct member {violator}"
                );
                self.violators.insert(violator);
            }
            Output::Observation(Observation::VoteLag { voter, lag_us }) => {
                _ = self.vote_lags.insert(voter, lag_us)
            }
            Output::Observation(Observation::RoundLag { lane, lag_us }) => {
                _ = self.round_lags.insert(lane, lag_us)
            }
            Output::Observation(Observation::LaneFailure { lane, .. })
                if !self.nodes[index].is_faulty =>
            {
                *self.fallback_causes.entry(lane).or_default() += 1
            }
            Output::Observation(Observation::ViewChange {
                replaced_leader,
                is_leader_at_fault: true,
                ..
            }) => _ = self.replaced_leaders.insert(replaced_leader),
            Output::Observation(_) => {}
        }
    }

    /// Returns whether a correct node holds the certificate of `slot`. Faulty nodes serve nothing.
    fn is_servable(&self, slot: Slot) -> bool {
        let checkpoints =
            self.nodes.iter().filter(|node| !node.is_faulty).flat_map(|node| &node.checkpoint);
        checkpoints.map(|checkpoint| checkpoint.header.slot).max() >= Some(slot)
    }

    fn check_vote(&mut self, index: usize, message: &Message) {
        let vote = match message {
            Message::Vote(vote) => vote,
            Message::Proposal(proposal) => &proposal.vote,
            Message::Block(block) => &block.vote,
            Message::Round(header) => &header.vote,
            _ => return,
        };
        if !self.nodes[index].is_faulty && usize::from(vote.signer) == index {
            let slot = if self.configuration.protocol == ProtocolKind::HotStuff2 {
                0
            } else {
                vote.value.slot
            };
            let first = self
                .sent_votes
                .entry((vote.signer, vote.value.kind, vote.value.view, slot))
                .or_insert(vote.clone());
            assert_eq!(first, vote, "correct node {index} equivocated");
        }
    }

    fn transmit_message(&mut self, index: usize, to: &Recipients, message: &Message) {
        self.check_vote(index, message);
        let from = self.nodes[index].host.own_id;
        for peer_index in 0..self.nodes.len() {
            let peer = self.nodes[peer_index].host.own_id;
            let is_recipient = match to {
                Recipients::AllPeers => true,
                Recipients::One(id) => *id == peer,
                Recipients::Many(ids) | Recipients::Nodes(ids) => ids.contains(&peer),
            };
            if !is_recipient || peer == from {
                continue;
            }
            let mut message = message.clone();
            if (self.filter)(index, peer_index, &mut message)
                && !self.random.random_bool(self.loss_probability)
            {
                let extra_delay =
                    self.extra_delays.get(&index).max(self.extra_delays.get(&peer_index));
                let time = self.now
                    + self.delay
                    + extra_delay.unwrap_or(&0)
                    + self.random.random_range(0..=self.jitter);
                self.schedule_event(time, peer_index, Event::Receive { from, message });
            }
        }
    }

    /// Checks agreement on a synced block, and certifies it at f + 1 correct signers.
    fn sign_header(&mut self, index: usize, slot: Slot, cut: Arc<Cut>) {
        if self.nodes[index].is_faulty {
            return;
        }
        let (first_cut, times) = self.commits.entry(slot).or_insert((cut.clone(), Vec::new()));
        assert_eq!(*first_cut, cut, "node {index} forked slot {slot}");
        times.push(self.now);
        if self.certifies_blocks
            && times.len() >= self.keys.committee.get_threshold(Threshold::ExecutionResult)
        {
            let first_certification =
                times.len() == self.keys.committee.get_threshold(Threshold::ExecutionResult);
            let receivers =
                if first_certification { 0..self.nodes.len() } else { index..index + 1 };
            for receiver in receivers {
                self.schedule_event(
                    self.now + self.delay,
                    receiver,
                    Event::Certify { slot, catches_up: false },
                );
            }
        }
    }

    /// Turns certification on, and certifies what f + 1 correct nodes have already executed.
    pub fn resume_certification(&mut self) {
        self.certifies_blocks = true;
        let weak_quorum = self.keys.committee.get_threshold(Threshold::ExecutionResult);
        if let Some((&slot, _)) =
            self.commits.iter().rfind(|(_, (_, times))| times.len() >= weak_quorum)
        {
            for index in 0..self.nodes.len() {
                self.schedule_event(
                    self.now + self.delay,
                    index,
                    Event::Certify { slot, catches_up: false },
                );
            }
        }
    }

    pub fn create_checkpoint(&self, slot: Slot) -> BlockCertificate {
        let header = BlockHeader {
            epoch: self.configuration.epoch,
            protocol: self.configuration.protocol,
            ..create_header(slot, &[])
        };
        let signers = self
            .keys
            .committee
            .get_ids()
            .take(self.keys.committee.get_threshold(Threshold::ExecutionResult));
        let signatures = signers
            .map(|id| (id, self.keys.create_keyring(id).sign_value(header.clone()).signature));
        BlockCertificate { signatures: signatures.collect(), header }
    }

    fn certify_slot(&mut self, index: usize, slot: Slot, catches_up: bool) {
        let node = &self.nodes[index];
        let is_known =
            node.checkpoint.as_ref().is_some_and(|checkpoint| checkpoint.header.slot >= slot);
        if node.instance.is_none() || is_known || (slot > node.get_executed_slot() && !catches_up) {
            return;
        }
        let certificate = self.create_checkpoint(slot);
        let node = &mut self.nodes[index];
        if slot > node.get_executed_slot() {
            node.blocks.push((node.get_synced_time().max(self.now), slot));
        }
        node.checkpoint = Some(certificate.clone());
        self.call_instance(index, |instance, host| instance.advance_checkpoint(host, &certificate));
    }
}
