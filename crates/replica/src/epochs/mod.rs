//! The protocol instances that are alive: from an epoch's decision to its last block's certificate.

mod early_messages;
mod host;
mod instance;
mod outputs;
mod own_votes;
mod progress;
mod replay;
mod slots;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use wulan_mempool::Mempool;
use wulan_types::{
    BlockHeader, Cut, Epoch, EpochConfiguration, Evidence, Micros, NO_LEADER, Observation,
    ReplicaId, Signed, Slot, View, Vote,
};

use self::early_messages::EarlyMessages;
pub(crate) use self::early_messages::ReceivedMessage;
use self::instance::Instance;
use self::own_votes::OwnVotes;
use crate::chain::ChainState;
use crate::context::Context;
use crate::early_receipts::list_signers;
use crate::interface::NoHooks;
use crate::{Hooks, PeerMessage};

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
        self.instances
            .entry(configuration.epoch)
            .or_insert_with(|| Instance::new(now, configuration))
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

    /// Returns the record count after whose sync a masked signature on the unexecuted `header` may
    /// leave, or `None` if this replica sends none. The signature then proves only the own vote.
    pub fn find_masking_vote(&self, own_id: ReplicaId, header: &BlockHeader) -> Option<u64> {
        let instance = self.instances.get(&header.epoch)?;
        let record_count = instance.slots.get_prepare_record_count(header.slot)?;
        list_signers(&instance.configuration).contains(&own_id).then_some(record_count)
    }

    pub fn get_configuration(&self, epoch: Epoch) -> Option<&Arc<EpochConfiguration>> {
        Some(&self.instances.get(&epoch)?.configuration)
    }

    /// Returns whether `cut` is known to end `epoch` if it executes at `slot`.
    pub fn is_last_cut(&self, epoch: Epoch, slot: Slot, cut: &Cut) -> bool {
        let is_last_slot = |instance: &Instance| slot >= instance.slots.get_last_slot();
        (cut.closes_epoch && epoch < self.latest_epoch)
            || self.instances.get(&epoch).is_some_and(is_last_slot)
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
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::TestCluster;
    use wulan_types::{Digest, VoteKind};

    use super::*;
    use crate::executor::BlockExecutor;
    use crate::{ReplicaConfig, Setup};

    /// Returns those of replica 0 at the genesis.
    pub(super) fn create_epochs(cluster: &TestCluster) -> (Epochs, Context) {
        let state =
            BlockExecutor::from_genesis(&cluster.genesis, cluster.committee.cluster_id).state;
        let context = Context::new(Setup {
            node_id: 0,
            bank: Some(wulan_types::BankId(0)),
            secret: [1; 32],
            genesis: cluster.genesis.clone(),
            keyring: cluster.create_keyring(0),
            key_changes: Vec::new(),
            config: ReplicaConfig::default(),
            nonce: Digest::default(),
        });
        (Epochs::new(&state), context)
    }

    #[test]
    fn committed_cut_waits_for_the_sync_of_the_own_vote() {
        let (mut epochs, mut context) = create_epochs(&TestCluster::new(4));
        let epoch = epochs.latest_epoch;
        let slots = &mut epochs.instances.get_mut(&epoch).unwrap().slots;
        let digest = Digest::default();
        for (slot, is_fast) in [(1, true), (2, false)] {
            for (kind, record_count) in [(VoteKind::Prepare, 2), (VoteKind::Commit, 3)] {
                let vote =
                    Vote { epoch, configuration_digest: digest, kind, view: 0, slot, digest };
                slots.add_own_vote(&vote, record_count);
            }
            slots.add_commit(slot, Arc::default(), is_fast, 4);
        }
        for (synced_count, expected) in [(1, [false, false]), (2, [true, false]), (3, [true, true])]
        {
            context.handle_synced(synced_count);
            let cuts = [1, 2].map(|slot| epochs.get_committed_cut(&context, epoch, slot));
            assert_eq!(cuts.map(|cut| cut.is_some()), expected);
        }
    }
}
