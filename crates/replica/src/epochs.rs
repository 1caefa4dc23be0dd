//! The protocol instances that are alive: from an epoch's decision to its last block's certificate.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use wulan_consensus::{Host, Message, Output, Proposal, Protocol, check_record, create_protocol};
use wulan_mempool::Mempool;
use wulan_types::{
    BlockCertificate, BlockHeader, Cut, Epoch, EpochConfiguration, Evidence, Leadership, Micros,
    NO_LEADER, Observation, ProposalTiming, Record, ReplicaId, Signed, Slot, View, Vote,
};

use crate::chain::ChainState;
use crate::context::Context;
use crate::early_messages::{EarlyMessages, ReceivedMessage};
use crate::host::{InstanceHost, Pacer};
use crate::interface::NoHooks;
use crate::own_votes::OwnVotes;
use crate::slots::Slots;
use crate::{Hooks, PeerMessage};

struct Instance {
    configuration: Arc<EpochConfiguration>,
    /// `None` until the replica may vote in this epoch.
    protocol: Option<Box<dyn Protocol>>,
    started_at: Micros,
    /// The lowest slot that was not executed at `started_at`.
    first_slot: Slot,
    /// When the previous epoch's schedule of rounds makes round 1 due.
    first_round_at: Option<Micros>,
    /// Replayed records, until the protocol starts.
    records: Vec<Vec<u8>>,
    /// The record count that makes all of the protocol's writes durable.
    record_count: u64,
    checkpoint: Option<BlockCertificate>,
    slots: Slots,
    /// When the decision block executed here, until the last block commits.
    closing_since: Option<Micros>,
    /// The view in which the decision block executed here.
    decision_view: Option<View>,
    pacer: Pacer,
}

impl Instance {
    fn create_setup(&self, context: &Context, timeout_level: u32) -> wulan_consensus::Setup {
        wulan_consensus::Setup {
            keyring: context.create_epoch_keyring(self.configuration.epoch),
            configuration: self.configuration.clone(),
            now: context.now,
            timeout_level,
            first_round_at: self.first_round_at,
            records: self.records.clone(),
            checkpoint: self.checkpoint.clone(),
            executed_slot: self.slots.get_executed_slot(),
        }
    }

    fn create_protocol(&self, context: &Context, timeout_level: u32) -> Box<dyn Protocol> {
        let mut protocol = create_protocol(self.create_setup(context, timeout_level));
        protocol.set_last_slot(self.slots.get_last_slot());
        protocol
    }

    fn get_view(&self) -> View {
        self.protocol.as_ref().map_or(0, |protocol| protocol.get_view())
    }

    fn get_leader(&self) -> ReplicaId {
        let configured_leader = self.configuration.leader_order[0];
        self.protocol.as_ref().map_or(configured_leader, |protocol| protocol.get_leader())
    }
}

/// Measures the waits up to `cut`, which `mempool` has yet to note. A forced cut is not the choice
/// of `stable_leader`, so it counts as nobody's.
fn measure_proposal(
    proposed_at: Micros,
    mempool: &Mempool,
    cut: &Cut,
    stable_leader: Option<ReplicaId>,
) -> ProposalTiming {
    let leader = stable_leader.filter(|&leader| leader == cut.proposer && !cut.tips.is_empty());
    // A correct leader proposes less often while lanes queue.
    let due_at = proposed_at.saturating_sub(mempool.get_congestion_interval());
    let measure_wait = |since: Option<Micros>| since.map_or(0, |at| due_at.saturating_sub(at));
    ProposalTiming {
        leader: leader.unwrap_or(NO_LEADER),
        proposed_at,
        longest_wait_us: measure_wait(mempool.get_oldest_unproposed_at()),
        unexplained_wait_us: measure_wait(mempool.get_leader_overdue_at()),
    }
}

pub(crate) struct Epochs {
    pub hooks: Box<dyn Hooks>,
    /// Outputs for other parts of the replica.
    pub observations: Vec<Observation>,
    pub evidence: Vec<Evidence>,
    pub own_votes: OwnVotes,
    instances: BTreeMap<Epoch, Instance>,
    latest_epoch: Epoch,
    timeout_level: u32,
    /// When proposals last became void.
    voided_at: Micros,
    /// When a block with requests last executed.
    requests_executed_at: Option<Micros>,
    /// The leaders that lost a view in each live epoch, and in the one before.
    replaced_leaders: BTreeMap<Epoch, BTreeSet<ReplicaId>>,
    early_messages: EarlyMessages,
    /// Each member's latest vote in the dropped instances, which may prove that its disk is old.
    past_votes: BTreeMap<ReplicaId, Signed<Vote>>,
}

impl Epochs {
    /// Starts at an epoch boundary.
    pub fn new(state: &ChainState) -> Self {
        let mut epochs = Self {
            hooks: Box::new(NoHooks),
            observations: Vec::new(),
            evidence: Vec::new(),
            own_votes: OwnVotes::default(),
            instances: BTreeMap::new(),
            latest_epoch: 0,
            timeout_level: 0,
            voided_at: 0,
            requests_executed_at: None,
            replaced_leaders: BTreeMap::new(),
            early_messages: EarlyMessages::default(),
            past_votes: BTreeMap::new(),
        };
        epochs.skip_to_boundary(0, state);
        epochs
    }

    /// Drops the epochs that a snapshot covers. `state` is the snapshot's.
    pub fn skip_to_boundary(&mut self, now: Micros, state: &ChainState) {
        self.remove_instances_before(state.configuration.epoch);
        self.add_instance(now, &state.configuration);
    }

    fn add_instance(&mut self, now: Micros, configuration: &EpochConfiguration) -> &mut Instance {
        self.latest_epoch = configuration.epoch;
        self.instances.entry(configuration.epoch).or_insert_with(|| Instance {
            configuration: Arc::new(configuration.clone()),
            protocol: None,
            started_at: now,
            first_slot: 1,
            first_round_at: None,
            records: Vec::new(),
            record_count: 0,
            checkpoint: None,
            slots: Slots::new(configuration.block_count),
            closing_since: None,
            decision_view: None,
            pacer: Pacer::default(),
        })
    }

    pub fn restore_record(&mut self, epoch: Epoch, payload: Vec<u8>) {
        if let Some(instance) = self.instances.get_mut(&epoch) {
            instance.records.push(payload);
        }
    }

    /// Stops the replica if a replayed record is undecodable. A rejoin would be wrong: a faulty
    /// program writes such a record at every member, and more than f rejoins halt the cluster.
    pub fn check_records(&mut self, context: &mut Context) {
        for (epoch, instance) in &mut self.instances {
            let protocol = instance.configuration.protocol;
            let mut records = instance.records.iter().enumerate();
            if let Some((index, error)) = records
                .find_map(|(index, bytes)| Some((index, check_record(protocol, bytes).err()?)))
            {
                context.stop_replica(format!(
                    "cannot decode consensus record {index} of epoch {epoch} ({protocol}) in the log, although its checksum is valid: {error}"
                ));
                // The log keeps them, and a stopped replica writes and sends nothing.
                instance.records.clear();
            }
        }
    }

    /// Keeps what the replayed log says of the own votes, for answers that arrive later.
    pub fn finish_replay(&mut self, context: &Context) {
        let setups = (self.instances.iter())
            .map(|(&epoch, instance)| (epoch, instance.create_setup(context, 0)));
        self.own_votes = OwnVotes::new(setups.collect());
    }

    pub fn get_latest_vote(&self, signer: ReplicaId) -> Option<Signed<Vote>> {
        (self.instances.values().rev())
            .find_map(|instance| instance.protocol.as_ref()?.get_latest_vote(signer))
            .or_else(|| self.past_votes.get(&signer).cloned())
    }

    /// Drops the instances before `epoch`.
    pub fn remove_instances_before(&mut self, epoch: Epoch) {
        for (_, instance) in self.instances.extract_if(..epoch, |_, _| true) {
            let Some(protocol) = instance.protocol else { continue };
            let signers = 0..wulan_types::MAX_REPLICAS as ReplicaId;
            let votes = signers.filter_map(|signer| protocol.get_latest_vote(signer));
            self.past_votes.extend(votes.map(|vote| (vote.signer, vote)));
        }
    }

    /// Starts a protocol for each of `voting_epochs` that has none.
    pub fn start_protocols(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        voting_epochs: std::ops::Range<Epoch>,
    ) {
        let mut has_started = false;
        for (&epoch, instance) in &mut self.instances {
            match &instance.protocol {
                Some(protocol) => self.timeout_level = protocol.get_timeout_level(),
                None if voting_epochs.contains(&epoch) => {
                    instance.protocol = Some(instance.create_protocol(context, self.timeout_level));
                    wulan_types::mark_coverage(
                        "retired_key_resumes_voting",
                        voting_epochs.end < Epoch::MAX,
                    );
                    if instance.configuration.uses_early_receipts() {
                        let message =
                            PeerMessage::EarlyReceipt(context.early_receipts.create_key_message());
                        context.send_message(wulan_types::Recipients::AllPeers, message);
                    }
                    instance.records = Vec::new();
                    instance.started_at = context.now;
                    instance.first_slot = instance.slots.get_executed_slot() + 1;
                    has_started = true;
                }
                None => {}
            }
        }
        if has_started {
            for received in self.early_messages.take_messages(&context.generations) {
                self.handle_message(context, mempool, received);
            }
        }
    }

    pub fn stop_protocols(&mut self) {
        self.instances.values_mut().for_each(|instance| instance.protocol = None);
    }

    pub fn is_voting(&self) -> bool {
        self.instances.values().all(|instance| instance.protocol.is_some())
    }

    /// Returns the latest epoch's view, leader, start time and executed slot.
    pub fn get_latest_progress(&self) -> (View, ReplicaId, Micros, Slot) {
        let instance = &self.instances[&self.latest_epoch];
        (
            instance.get_view(),
            instance.get_leader(),
            instance.started_at,
            instance.slots.get_executed_slot(),
        )
    }

    /// Returns the latest epoch's leader or, in a view without one, the leader of a fall-back.
    pub fn get_designated_leader(&self) -> ReplicaId {
        let instance = &self.instances[&self.latest_epoch];
        match instance.get_leader() {
            NO_LEADER => instance.configuration.leader_order[0],
            leader => leader,
        }
    }

    /// Returns a committed cut. A protocol counts its own vote before that is synced, and a crash
    /// would then undo the commit, so the cut waits for the sync.
    pub fn get_committed_cut(
        &self,
        context: &Context,
        epoch: Epoch,
        slot: Slot,
    ) -> Option<Arc<Cut>> {
        let (cut, record_count) = self.instances.get(&epoch)?.slots.get_commit(slot)?;
        let is_synced = context.is_synced(*record_count);
        wulan_types::mark_coverage("commit_waits_for_sync_of_own_vote", !is_synced);
        is_synced.then(|| cut.clone())
    }

    /// Returns the cut of `header` at least if this replica has voted for it.
    pub fn find_voted_cut(&self, header: &BlockHeader) -> Option<Arc<Cut>> {
        let protocol = self.instances.get(&header.epoch)?.protocol.as_ref()?;
        protocol.find_cut(header.slot, &header.cut_digest)
    }

    pub fn get_configuration(&self, epoch: Epoch) -> Option<&Arc<EpochConfiguration>> {
        Some(&self.instances.get(&epoch)?.configuration)
    }

    pub fn get_speculative_cut(&self, epoch: Epoch, slot: Slot) -> Option<Arc<Cut>> {
        self.instances.get(&epoch)?.slots.get_speculation(slot).cloned()
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        let deadlines = self.instances.values().filter_map(|instance| {
            Some([instance.protocol.as_ref()?.get_deadline(), instance.pacer.wake_at])
        });
        deadlines.flatten().flatten().min()
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        received: ReceivedMessage,
    ) {
        if self.instances.get(&received.epoch).is_none_or(|instance| instance.protocol.is_none()) {
            return self.early_messages.add_message(self.latest_epoch, received);
        }
        let ReceivedMessage { author, epoch, message, received_at } = received;
        // A retired key helps to finish its last epoch, and has no part in the next.
        let committee = context.get_epoch_committee(epoch);
        if author.key_generation == committee.get_key_generation(author.member) {
            self.call_protocol(context, mempool, epoch, |protocol, host| {
                protocol.handle_message(host, author.member, message, received_at)
            });
        }
    }

    pub fn handle_connected(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        peer: ReplicaId,
    ) {
        for epoch in self.get_live_epochs() {
            self.call_protocol(context, mempool, epoch, |protocol, host| {
                protocol.handle_connected(host, peer)
            });
        }
    }

    pub fn poll_protocols(&mut self, context: &mut Context, mempool: &mut Mempool) {
        self.instances.values_mut().for_each(|instance| instance.pacer.wake_at = None);
        for epoch in self.get_live_epochs() {
            self.call_protocol(context, mempool, epoch, |protocol, host| protocol.poll(host));
        }
    }

    fn get_live_epochs(&self) -> std::ops::RangeInclusive<Epoch> {
        self.instances.keys().next().copied().unwrap_or(self.latest_epoch)..=self.latest_epoch
    }

    /// Follows an executed block. `state` is the state after it.
    pub fn handle_executed(
        &mut self,
        now: Micros,
        mempool: &mut Mempool,
        header: &BlockHeader,
        state: &ChainState,
    ) {
        if let Some(instance) = self.instances.get_mut(&header.epoch) {
            let decided_at = header.decision_digest.map(|_| now);
            instance.decision_view =
                decided_at.map(|_| instance.get_view()).or(instance.decision_view);
            instance.closing_since =
                decided_at.or(instance.closing_since).filter(|_| !header.ends_epoch);
            let last_slot = if header.ends_epoch { header.slot } else { state.get_last_slot() };
            instance.slots.set_open_range(header.slot, last_slot);
            instance.protocol.iter_mut().for_each(|protocol| protocol.set_last_slot(last_slot));
        }
        if header.decision_digest.is_some() {
            let first_round_at = (self.instances.get(&header.epoch))
                .and_then(|instance| instance.protocol.as_ref()?.get_successor_start(header.slot));
            self.add_instance(now, state.learner.get_configuration()).first_round_at =
                first_round_at;
            mempool.set_configuration(state.learner.get_configuration());
        }
        if header.entry_count > 0 {
            self.requests_executed_at = Some(now);
        }
        if header.ends_epoch {
            self.forget_void_cuts(now, mempool);
        }
        self.record_proposals(now, mempool);
    }

    pub fn handle_certified(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        certificate: &BlockCertificate,
    ) {
        let epoch = certificate.header.epoch;
        if certificate.header.ends_epoch {
            self.remove_instances_before(epoch + 1);
            self.replaced_leaders = self.replaced_leaders.split_off(&epoch);
        } else if let Some(instance) = self.instances.get_mut(&epoch) {
            instance.checkpoint = Some(certificate.clone());
            self.call_protocol(context, mempool, epoch, |protocol, host| {
                protocol.advance_checkpoint(host, certificate)
            });
        }
    }

    /// Makes the mempool forget the cuts that can no longer execute.
    fn forget_void_cuts(&mut self, now: Micros, mempool: &mut Mempool) {
        self.voided_at = now;
        let list_slots = || self.instances.values().map(|instance| &instance.slots);
        let proposed: Vec<_> = list_slots().flat_map(Slots::list_noted_cuts).collect();
        let committed: Vec<_> = list_slots().flat_map(Slots::list_committed_cuts).collect();
        mempool.forget_void_cuts(&proposed, &committed);
    }

    /// A leader that stays must close the old epoch before its proposals in the next one count.
    /// One that took over after the decision, or has rotated out, is not to blame for the wait.
    fn record_proposals(&mut self, now: Micros, mempool: &mut Mempool) {
        let mut blocking_leader = None;
        for instance in self.instances.values_mut() {
            let leader = Some(instance.get_leader());
            if leader != blocking_leader {
                let is_rotating =
                    instance.configuration.protocol.get_leadership() == Leadership::Rotating;
                let is_closed = instance.slots.record_proposals(|cut| {
                    let timing =
                        measure_proposal(now, mempool, cut, leader.filter(|_| !is_rotating));
                    self.observations.push(Observation::ProposalTiming(timing));
                    mempool.record_proposed(now, cut);
                });
                let has_led_decision = instance.decision_view == Some(instance.get_view());
                let is_blocking = has_led_decision && !is_closed;
                wulan_types::mark_coverage(
                    "rotating_leader_owes_no_closing_cut",
                    is_blocking && is_rotating,
                );
                blocking_leader = leader.filter(|_| is_blocking && !is_rotating);
            }
        }
    }

    fn call_protocol(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        epoch: Epoch,
        call: impl FnOnce(&mut dyn Protocol, &mut dyn Host),
    ) {
        let previous = epoch.checked_sub(1).and_then(|epoch| self.instances.get(&epoch));
        let previous_leader = previous
            .filter(|previous| previous.slots.is_open(previous.slots.get_last_slot()))
            .map(Instance::get_leader);
        let Some(Instance {
            protocol: Some(protocol),
            configuration,
            pacer,
            closing_since,
            started_at,
            first_slot,
            slots,
            ..
        }) = self.instances.get_mut(&epoch)
        else {
            return;
        };
        let is_closing = epoch < self.latest_epoch;
        let mut host = InstanceHost {
            context,
            mempool,
            hooks: &mut *self.hooks,
            configuration,
            pacer,
            is_closing,
            previous_leader,
            closing_since: *closing_since,
            started_at: *started_at,
            first_slot: *first_slot,
            executed_slot: slots.get_executed_slot(),
            requests_executed_at: self.requests_executed_at,
            voided_at: self.voided_at,
            replaced_leaders: epoch
                .checked_sub(1)
                .and_then(|epoch| self.replaced_leaders.get(&epoch)),
            outputs: Vec::new(),
        };
        call(&mut **protocol, &mut host);
        protocol.take_signed_votes().into_iter().for_each(|vote| self.own_votes.record_vote(vote));
        for output in host.outputs {
            self.handle_output(context, mempool, epoch, output);
        }
    }

    fn handle_output(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        epoch: Epoch,
        output: Output,
    ) {
        let Some(instance) = self.instances.get_mut(&epoch) else { return };
        match output {
            Output::Persist(payload) => {
                // A vote or a round header promises its batches, so their records go first.
                mempool.take_unlogged_batches().for_each(|batch| context.append_batch(batch));
                instance.record_count = context.append_record(Record::Consensus { epoch, payload })
            }
            Output::Send { to, message } => {
                // In a chained protocol, the votes for later slots commit this one.
                if let Message::Vote(vote) | Message::Proposal(Proposal { vote, .. }) = &message
                    && instance.configuration.protocol.get_leadership() != Leadership::Rotating
                {
                    instance.slots.add_own_vote(vote.value.slot, instance.record_count);
                    let committee = context.keyring.committee.get_at_epoch(epoch);
                    if vote.signer == context.keyring.own_id
                        && let Some(tokens) = context.early_receipts.create_tokens(
                            committee,
                            &instance.configuration,
                            &vote.value,
                        )
                    {
                        let message = PeerMessage::EarlyReceipt(tokens);
                        context.send_after_sync(instance.record_count, to.clone(), message);
                    }
                }
                let message = PeerMessage::Consensus { epoch, message };
                context.send_after_sync(instance.record_count, to, message)
            }
            Output::SendAtOnce { to, message } => {
                context.send_message(to, PeerMessage::Consensus { epoch, message })
            }
            Output::Proposed { slot, cut, proposed_at } if instance.slots.is_open(slot) => {
                instance.pacer.record_proposal(
                    context.now,
                    instance.configuration.protocol,
                    &cut,
                    mempool.has_unproposed_payload(&cut.tips),
                );
                instance.slots.add_proposal(slot, cut);
                wulan_types::mark_coverage(
                    "proposal_precedes_its_epoch",
                    proposed_at < instance.started_at,
                );
                self.record_proposals(proposed_at, mempool);
            }
            Output::Speculate { slot, cut } if instance.slots.is_open(slot) => {
                instance.slots.add_speculation(slot, cut);
            }
            Output::Committed { slot, cut } if instance.slots.is_open(slot) => {
                if cut.closes_epoch {
                    instance.closing_since = None;
                }
                mempool.record_committed(&cut);
                instance.slots.add_commit(slot, cut, instance.record_count);
                self.record_proposals(context.now, mempool);
            }
            // The slot is executed or void.
            Output::Proposed { .. } | Output::Speculate { .. } | Output::Committed { .. } => {}
            Output::Behind { peer, height } => {
                context.peers.record_checkpoint(peer, height);
            }
            Output::Evidence(evidence) => self.evidence.push(evidence),
            Output::Observation(observation) => {
                self.observations.push(observation);
                if let Observation::ViewChange {
                    replaced_leader, is_leader_at_fault: true, ..
                } = observation
                {
                    self.replaced_leaders.entry(epoch).or_default().insert(replaced_leader);
                }
                if let Observation::ViewChange { .. } | Observation::Fallback { .. } = observation {
                    instance.slots.drop_proposals();
                    self.forget_void_cuts(context.now, mempool);
                    self.record_proposals(context.now, mempool);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::Digest;
    use wulan_types::testing::TestCluster;

    use super::*;
    use crate::executor::Executor;
    use crate::{ReplicaConfig, Setup};

    #[test]
    fn committed_cut_waits_for_the_sync_of_the_own_vote() {
        let cluster = TestCluster::new(4);
        let state = Executor::from_genesis(&cluster.genesis, cluster.committee.cluster_id).state;
        let mut context = Context::new(Setup {
            secret: [1; 32],
            genesis: cluster.genesis.clone(),
            keyring: cluster.create_keyring(0),
            key_changes: Vec::new(),
            config: ReplicaConfig::default(),
            nonce: Digest::default(),
        });
        let (mut epochs, epoch) = (Epochs::new(&state), state.configuration.epoch);
        let slots = &mut epochs.instances.get_mut(&epoch).unwrap().slots;
        slots.add_own_vote(1, 2);
        slots.add_commit(1, Arc::default(), 3);
        for (synced_count, is_available) in [(1, false), (2, true)] {
            context.handle_synced(synced_count);
            assert_eq!(epochs.get_committed_cut(&context, epoch, 1).is_some(), is_available);
        }
    }
}
