//! A deterministic network, disk and block certification, with the safety checks of every test.

mod events;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use wulan_consensus::{Message, Protocol, Setup, create_protocol};
use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::host::TestHost;

pub const STABLE_PROTOCOLS: [ProtocolKind; 5] = [
    ProtocolKind::Pbft,
    ProtocolKind::Zyzzyva,
    ProtocolKind::Sbft,
    ProtocolKind::CheapBft,
    ProtocolKind::Prime,
];

/// Takes the indexes of the sending and receiving nodes, may edit the message, and returns whether it arrives.
pub type Filter = Box<dyn FnMut(usize, usize, &mut Message) -> bool>;

pub struct Node {
    pub host: TestHost,
    /// `None` while the node is down.
    pub instance: Option<Box<dyn Protocol>>,
    pub is_faulty: bool,
    /// Each record with the time at which it is synced.
    records: Vec<(Micros, Vec<u8>)>,
    /// Each executed slot with the time at which its block is synced.
    blocks: Vec<(Micros, Slot)>,
    checkpoint: Option<BlockCertificate>,
    crash_count: u32,
    poll_at: Micros,
}

impl Node {
    pub fn get_executed_slot(&self) -> Slot {
        self.blocks.last().map_or(0, |&(_, slot)| slot)
    }

    fn get_synced_time(&self) -> Micros {
        self.records.last().map_or(0, |&(time, _)| time).max(self.host.now)
    }
}

enum Event {
    Transmit { crash_count: u32, to: Recipients, message: Message },
    Receive { from: ReplicaId, message: Message },
    SignHeader { crash_count: u32, slot: Slot, cut: Arc<Cut> },
    Certify { slot: Slot, catches_up: bool },
    Poll,
}

pub struct Cluster {
    pub keys: TestCluster,
    pub configuration: Arc<EpochConfiguration>,
    /// Node i < n is member i. Twins follow.
    pub nodes: Vec<Node>,
    pub now: Micros,
    pub random: ChaCha8Rng,
    pub delay: Micros,
    /// Added to every message from or to one node, by its index.
    pub extra_delays: BTreeMap<usize, Micros>,
    pub jitter: Micros,
    pub loss_probability: f64,
    pub sync_duration: Micros,
    pub certifies_blocks: bool,
    pub filter: Filter,
    /// The cut of each slot, and when each correct node committed it.
    pub commits: BTreeMap<Slot, (Arc<Cut>, Vec<Micros>)>,
    /// The votes that correct nodes have sent, by signer, kind, view and slot.
    pub sent_votes: BTreeMap<(ReplicaId, VoteKind, View, Slot), Signed<Vote>>,
    pub violators: BTreeSet<ReplicaId>,
    pub speculation_count: usize,
    /// The real time spent in all instances.
    pub busy_time: Duration,
    /// The latest lag that any node has reported for each voter.
    pub vote_lags: BTreeMap<ReplicaId, Micros>,
    /// The latest round lag that any node has reported for each lane.
    pub round_lags: BTreeMap<ReplicaId, Micros>,
    /// The lanes that correct nodes have named as the cause of a fall-back, with their number.
    pub fallback_causes: BTreeMap<ReplicaId, usize>,
    /// The leaders that any node has found at fault for a lost view.
    pub replaced_leaders: BTreeSet<ReplicaId>,
    /// Polls follow the other events of their time.
    events: BTreeMap<(Micros, bool, u64), (usize, Event)>,
    event_count: u64,
}

pub fn create_configuration(protocol: ProtocolKind, replica_count: usize) -> EpochConfiguration {
    EpochConfiguration {
        rules_version: wulan_types::BASE_RULES_VERSION,
        legacy_tip: None,
        epoch: 3,
        protocol,
        leader_order: (0..replica_count as ReplicaId).collect(),
        trusted_count: replica_count as u16,
        block_count: 1_000_000,
        overlap: 10,
        max_duration_us: SECOND,
        block_interval_us: 10 * MILLISECOND,
        batch_interval_us: 10 * MILLISECOND,
        tip_mode: TipMode::Certified,
        replication: wulan_types::Replication::Full,
        active_lanes: (0..replica_count as ReplicaId).collect(),
        fast_path_wait_us: 0,
        view_timeout_us: 200 * MILLISECOND,
        round_leads_us: Vec::new(),
        delayed_lanes: Vec::new(),
        full_load_limit: None,
        partial_load_threshold: None,
        has_early_receipts: false,
    }
}

impl Cluster {
    /// Starts all members on a network with a round trip of 50 ms.
    pub fn new(configuration: EpochConfiguration) -> Self {
        Self::with_keys(TestCluster::new(configuration.leader_order.len()), configuration)
    }

    pub fn with_keys(keys: TestCluster, configuration: EpochConfiguration) -> Self {
        let replica_count = configuration.leader_order.len();
        let mut cluster = Self {
            keys,
            configuration: Arc::new(configuration),
            nodes: Vec::new(),
            now: 0,
            random: ChaCha8Rng::seed_from_u64(0),
            delay: 25 * MILLISECOND,
            extra_delays: BTreeMap::new(),
            jitter: 0,
            loss_probability: 0.0,
            sync_duration: 0,
            certifies_blocks: true,
            filter: Box::new(|_, _, _| true),
            commits: BTreeMap::new(),
            sent_votes: BTreeMap::new(),
            violators: BTreeSet::new(),
            speculation_count: 0,
            busy_time: Duration::ZERO,
            vote_lags: BTreeMap::new(),
            round_lags: BTreeMap::new(),
            fallback_causes: BTreeMap::new(),
            replaced_leaders: BTreeSet::new(),
            events: BTreeMap::new(),
            event_count: 0,
        };
        (0..replica_count as ReplicaId).for_each(|id| cluster.add_node(id));
        cluster
    }

    pub fn with_defaults(protocol: ProtocolKind, replica_count: usize) -> Self {
        Self::new(create_configuration(protocol, replica_count))
    }

    /// Adds a node with the key of member `own_id`.
    pub fn add_node(&mut self, own_id: ReplicaId) {
        let replica_count = self.keys.committee.get_size();
        let link = LinkMeasurement {
            is_connected: true,
            round_trip_us: 2 * self.delay,
            ..Default::default()
        };
        let host = TestHost {
            own_id,
            environment: Environment { links: vec![link; replica_count], ..Environment::default() },
            unresponsive_since: vec![None; replica_count],
            cut_interval: Some(self.configuration.block_interval_us),
            next_position: (self.nodes.len() as u64) << 32,
            ..TestHost::default()
        };
        self.nodes.push(Node {
            host,
            instance: None,
            is_faulty: false,
            records: Vec::new(),
            blocks: Vec::new(),
            checkpoint: None,
            crash_count: 0,
            poll_at: Micros::MAX,
        });
        self.create_instance(self.nodes.len() - 1);
    }

    fn create_instance(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let instance = create_protocol(Setup {
            keyring: self.keys.create_keyring(node.host.own_id),
            configuration: self.configuration.clone(),
            now: self.now,
            timeout_level: 0,
            first_round_at: None,
            records: node.records.iter().map(|(_, record)| record.clone()).collect(),
            checkpoint: node.checkpoint.clone(),
            executed_slot: node.get_executed_slot(),
        });
        for vote in self.sent_votes.values().filter(|vote| vote.signer == node.host.own_id) {
            assert!(instance.has_signed(&vote.value), "node {index} forgot {vote:?}");
        }
        node.instance = Some(instance);
        self.schedule_poll(index, self.now);
    }

    /// Stops a node and drops its unsynced writes. Its peers notice only if `is_unresponsive`.
    pub fn crash_node(&mut self, index: usize, is_unresponsive: bool) {
        let (node, now) = (&mut self.nodes[index], self.now);
        node.instance = None;
        node.crash_count += 1;
        node.records.retain(|&(time, _)| time <= now);
        node.blocks.retain(|&(time, _)| time <= now);
        node.checkpoint.take_if(|checkpoint| {
            Some(checkpoint.header.slot) > node.blocks.last().map(|block| block.1)
        });
        let (id, unresponsive_since) =
            (usize::from(node.host.own_id), is_unresponsive.then_some(now + self.delay));
        self.nodes
            .iter_mut()
            .for_each(|peer| peer.host.unresponsive_since[id] = unresponsive_since);
    }

    pub fn restart_node(&mut self, index: usize) {
        self.create_instance(index);
        let id = self.nodes[index].host.own_id;
        for peer_index in 0..self.nodes.len() {
            let peer_id = self.nodes[peer_index].host.own_id;
            self.nodes[peer_index].host.unresponsive_since[usize::from(id)] = None;
            if peer_id != id {
                self.call_instance(index, |instance, host| {
                    instance.handle_connected(host, peer_id)
                });
                self.call_instance(peer_index, |instance, host| {
                    instance.handle_connected(host, id)
                });
            }
        }
    }

    /// Sets the round trip that all hosts report.
    pub fn set_measured_round_trip(&mut self, round_trip_us: Micros) {
        let links = self.nodes.iter_mut().flat_map(|node| &mut node.host.environment.links);
        links.for_each(|link| link.round_trip_us = round_trip_us);
    }

    /// Delivers `message` now, past the filter.
    pub fn inject_message(&mut self, from: ReplicaId, to: usize, message: Message) {
        self.schedule_event(self.now, to, Event::Receive { from, message });
    }

    /// Gives every node the requests of `members` for `view`.
    pub fn inject_view_requests(&mut self, members: &[ReplicaId], view: View) {
        for to in 0..self.nodes.len() {
            for &from in members {
                self.inject_message(from, to, Message::ViewRequest { view });
            }
        }
    }

    pub fn get_instance(&self, index: usize) -> &dyn Protocol {
        self.nodes[index].instance.as_deref().unwrap()
    }

    /// Returns the lowest executed slot of the correct nodes that are up.
    pub fn get_executed_slot(&self) -> Slot {
        let nodes = self.nodes.iter().filter(|node| !node.is_faulty && node.instance.is_some());
        nodes.map(Node::get_executed_slot).min().unwrap()
    }

    /// Returns the longest interval after `start` without the first commit of a slot.
    pub fn measure_longest_gap(&self, start: Micros) -> Micros {
        let commit_times =
            self.commits.values().map(|(_, times)| times[0]).filter(|&time| time > start);
        let times: Vec<_> = [start].into_iter().chain(commit_times).chain([self.now]).collect();
        times.windows(2).map(|pair| pair[1].saturating_sub(pair[0])).max().unwrap()
    }

    pub fn run_for(&mut self, duration: Micros) {
        let end = self.now + duration;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end) {
            self.now = entry.key().0;
            let (index, event) = entry.remove();
            self.handle_event(index, event);
        }
        self.now = end;
    }

    /// Runs until every correct node that is up has executed `slot_count` slots beyond the latest commit.
    #[track_caller]
    pub fn assert_progress(&mut self, slot_count: Slot, timeout: Micros) {
        let slot = self.commits.last_key_value().map_or(0, |(&slot, _)| slot) + slot_count;
        let (slot, end) = (slot.min(self.configuration.block_count), self.now + timeout);
        while self.get_executed_slot() < slot {
            let describe_node = |node: &Node| {
                (
                    node.get_executed_slot(),
                    node.instance.as_ref().map(|instance| instance.get_view()),
                )
            };
            let (protocol, states) =
                (self.configuration.protocol, self.nodes.iter().map(describe_node));
            assert!(
                self.now < end,
                "{protocol} did not reach slot {slot}: {:?}",
                states.collect::<Vec<_>>()
            );
            self.run_for(10 * MILLISECOND);
        }
    }
}
