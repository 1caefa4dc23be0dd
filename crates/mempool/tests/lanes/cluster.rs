//! Mempools on a virtual network, with an idealized consensus: a cut commits once a quorum's
//! `check_cut` accepts it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wulan_mempool::{
    CodingResult, CodingTask, LaneProgress, Mempool, MempoolConfig, Message, Output,
};
use wulan_types::testing::TestCluster;
use wulan_types::{
    AccountId, BankId, Batch, BatchForm, BatchId, Cut, Digest, Environment, EpochConfiguration,
    Evidence, LinkMeasurement, MILLISECOND, Micros, Observation, Operation, ProtocolKind,
    Recipients, ReplicaId, Replication, Request, SECOND, Signer, Tip, TipMode,
};

const TICK: Micros = MILLISECOND;
const BLOCK_INTERVAL: Micros = 10 * MILLISECOND;
const MAX_OPEN_SLOTS: usize = 64;
const SYNC_DURATION: Micros = MILLISECOND;

#[derive(Clone)]
pub enum Packet {
    Message(Message),
    Batch(Arc<Batch>),
}

enum Event {
    Packet(ReplicaId, Packet),
    Synced(Arc<Batch>),
    Verified(BatchId, bool),
    ForwardVerified(ReplicaId, Vec<Request>),
    Coded(CodingResult),
}

/// Decides from the sender, the receiver and the packet whether to drop it.
pub type DropRule = Box<dyn Fn(ReplicaId, ReplicaId, &Packet) -> bool>;

struct Slot {
    cut: Cut,
    visible_at: Micros,
    voters: BTreeSet<ReplicaId>,
    committed_at: Option<Micros>,
}

#[derive(Default)]
pub struct Counters {
    pub verified_requests: usize,
    pub forwarded_requests: usize,
    pub sealed_requests: usize,
    pub refused_requests: usize,
    pub fetched_batches: usize,
    pub recovered_requests: usize,
    pub received_batch_bytes: usize,
    pub received_copies: BTreeMap<BatchId, usize>,
    pub ack_messages: usize,
    pub ack_entries: usize,
    pub ack_bytes: usize,
    pub announcement_bytes: usize,
    pub iterations: usize,
    pub busy_time: Duration,
    pub peak_memory_bytes: usize,
}

pub struct Replica {
    pub mempool: Mempool,
    peer_table: wulan_types::PeerTable,
    pub is_up: bool,
    /// Requests offered here in each second.
    pub rate: u64,
    pub executed: Vec<Tip>,
    pub evidence: Vec<Evidence>,
    pub counters: Counters,
    disk: Vec<Arc<Batch>>,
    persisted: BTreeMap<BatchId, BatchForm>,
    inbox: BTreeMap<(Micros, u64), Event>,
    noted_count: usize,
    committed_count: usize,
    pub executed_count: usize,
    /// Added to the delay of each batch on its way here, as by a queue that acks overtake.
    pub batch_queue_delay: Micros,
    /// The only sender whose batches get `batch_queue_delay`, if not all do.
    pub queued_sender: Option<ReplicaId>,
    /// Added to the delay of each forward on its way here.
    pub forward_delay: Micros,
    /// Added to the delay of each packet from or to this replica.
    pub distance: Micros,
    pub egress_permille: u16,
    pub egress_queue_us: Micros,
    executing_until: Micros,
    is_refusing: bool,
}

/// What happened to the offered requests, as replica 0 executed them.
#[derive(Default)]
pub struct Results {
    pub latencies: Vec<Micros>,
    pub refused_count: usize,
    pub duplicate_count: usize,
}

impl Results {
    pub fn compute_percentile(&mut self, percent: usize) -> Micros {
        self.latencies.sort_unstable();
        self.latencies[(self.latencies.len() - 1) * percent / 100]
    }
}

pub struct Cluster {
    pub keys: TestCluster,
    pub now: Micros,
    pub replicas: Vec<Replica>,
    pub round_trip: Micros,
    /// What the replicas' environments report.
    pub measured_round_trip: Micros,
    pub jitter: Micros,
    pub loss_probability: f64,
    pub duplication_probability: f64,
    pub drop_rule: DropRule,
    pub tip_mode: TipMode,
    pub active_lanes: Vec<ReplicaId>,
    pub is_stalled: bool,
    pub replication: Replication,
    pub executions_per_s: u64,
    pub cpu_permille: u16,
    pub batch_interval: Micros,
    pub results: Results,
    /// Accepted requests that replica 0 has not executed.
    pub outstanding: HashMap<Digest, Micros>,
    config: MempoolConfig,
    terminal: Arc<dyn Signer>,
    slots: Vec<Slot>,
    verification_results: HashMap<BatchId, bool>,
    sequence_number: u64,
    random: ChaCha8Rng,
}

impl Cluster {
    pub fn new(replica_count: usize, round_trip: Micros, config: MempoolConfig) -> Self {
        let keys = TestCluster::new(replica_count);
        let create_replica = |id| {
            let mut mempool = Mempool::new(keys.create_keyring(id), config.clone(), &[]);
            mempool.set_producing(0, true);
            mempool.update_inputs(|inputs| inputs.leader = Some(0));
            Replica {
                mempool,
                peer_table: wulan_types::PeerTable::new(replica_count),
                is_up: true,
                rate: 0,
                executed: vec![Tip::default(); replica_count],
                evidence: Vec::new(),
                counters: Counters::default(),
                disk: Vec::new(),
                persisted: BTreeMap::new(),
                inbox: BTreeMap::new(),
                noted_count: 0,
                committed_count: 0,
                executed_count: 0,
                batch_queue_delay: 0,
                queued_sender: None,
                forward_delay: 0,
                distance: 0,
                egress_permille: 500,
                egress_queue_us: 0,
                executing_until: 0,
                is_refusing: false,
            }
        };
        Self {
            replicas: keys.committee.get_ids().map(create_replica).collect(),
            terminal: keys.create_signer("terminal", 0, 0),
            keys,
            now: 0,
            round_trip,
            measured_round_trip: round_trip,
            jitter: 0,
            loss_probability: 0.0,
            duplication_probability: 0.0,
            drop_rule: Box::new(|_, _, _| false),
            tip_mode: TipMode::Optimistic,
            active_lanes: (0..replica_count as ReplicaId).collect(),
            is_stalled: false,
            replication: Replication::Full,
            executions_per_s: u64::MAX,
            cpu_permille: 0,
            batch_interval: create_configuration(replica_count).batch_interval_us,
            results: Results::default(),
            outstanding: HashMap::new(),
            config,
            slots: Vec::new(),
            verification_results: HashMap::new(),
            sequence_number: 0,
            random: ChaCha8Rng::seed_from_u64(1),
        }
    }

    /// Offers `first_percent` of `total_rate` to replica 0, and the rest evenly to the live others.
    pub fn set_load(&mut self, total_rate: u64, first_percent: u64) {
        let other_count = self.replicas.iter().skip(1).filter(|replica| replica.is_up).count();
        let other_rate = total_rate * (100 - first_percent) / 100 / other_count as u64;
        self.replicas.iter_mut().for_each(|replica| replica.rate = other_rate);
        self.replicas[0].rate = total_rate * first_percent / 100;
    }

    /// Creates a distinct 1 KB request.
    pub fn create_request(&mut self) -> Request {
        self.sequence_number += 1;
        let operation = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
        let (terminal, committee) = (&*self.terminal, &self.keys.committee);
        let (created_at, remittance) = (self.sequence_number, &[0; 876]);
        let request = match self.replication {
            Replication::Coded => Request::sign_for_committee(
                terminal, committee, created_at, 1, operation, remittance,
            ),
            _ => Request::sign(terminal, &committee.cluster_id, created_at, operation, remittance),
        };
        request.expect("the request is small")
    }

    pub fn sum_counter(&self, get_counter: impl Fn(&Counters) -> usize) -> usize {
        self.replicas.iter().map(|replica| get_counter(&replica.counters)).sum()
    }

    /// Sends a packet over the emulated link.
    pub fn send_packet(&mut self, from: ReplicaId, to: ReplicaId, packet: &Packet) {
        if (self.drop_rule)(from, to, packet) || self.random.random_bool(self.loss_probability) {
            return;
        }
        for _ in 0..=u8::from(self.random.random_bool(self.duplication_probability)) {
            let mut delay = self.round_trip / 2 + self.random.random_range(0..=self.jitter);
            let receiver = &self.replicas[usize::from(to)];
            delay += self.replicas[usize::from(from)].distance + receiver.distance;
            if matches!(packet, Packet::Batch(_))
                && receiver.queued_sender.is_none_or(|sender| sender == from)
            {
                delay += receiver.batch_queue_delay;
            }
            if matches!(packet, Packet::Message(Message::Forward { .. })) {
                delay += receiver.forward_delay;
            }
            self.schedule_event(to, delay, Event::Packet(from, packet.clone()));
        }
    }

    fn schedule_event(&mut self, id: ReplicaId, delay: Micros, event: Event) {
        self.sequence_number += 1;
        let replica = &mut self.replicas[usize::from(id)];
        if replica.is_up {
            replica.inbox.insert((self.now + delay, self.sequence_number), event);
        }
    }

    /// Restarts a replica from its synced batches and its executed prefix.
    pub fn restart_replica(&mut self, id: ReplicaId) {
        let replica = &mut self.replicas[usize::from(id)];
        let progress = convert_to_progress(&replica.executed);
        replica.mempool =
            Mempool::new(self.keys.create_keyring(id), self.config.clone(), &progress);
        replica.disk.iter().for_each(|batch| replica.mempool.restore_batch(batch.clone()));
        replica.persisted = replica.disk.iter().map(|batch| (batch.id, batch.get_form())).collect();
        replica.inbox.clear();
        replica.is_up = true;
        replica.mempool.update_inputs(|inputs| inputs.leader = Some(0));
        replica.mempool.set_producing(self.now, true);
        for peer in self.keys.committee.get_ids() {
            self.replicas[usize::from(id)].mempool.handle_connected(self.now, peer);
            self.replicas[usize::from(peer)].mempool.handle_connected(self.now, id);
        }
    }

    pub fn run_for(&mut self, duration: Micros) {
        for _ in 0..duration / TICK {
            if self.now.is_multiple_of(50 * MILLISECOND) {
                self.update_environments();
            }
            self.now += TICK;
            self.keys.committee.get_ids().for_each(|id| self.run_iteration(id));
            self.propose_cut();
        }
    }

    /// Stops the load, and checks that all live replicas execute every accepted request in time.
    pub fn assert_drains_within(&mut self, duration: Micros) {
        self.replicas.iter_mut().for_each(|replica| replica.rate = 0);
        self.run_for(duration);
        assert_eq!(self.outstanding.len(), 0, "accepted requests have not executed");
        for (id, replica) in self.replicas.iter().enumerate().filter(|(_, replica)| replica.is_up) {
            assert_eq!(replica.mempool.get_backlog_request_count(), 0, "backlog of replica {id}");
        }
    }

    fn update_environments(&mut self) {
        let configuration = EpochConfiguration {
            tip_mode: self.tip_mode,
            batch_interval_us: self.batch_interval,
            replication: self.replication,
            active_lanes: self.active_lanes.clone(),
            ..create_configuration(self.replicas.len())
        };
        let distances = Vec::from_iter(self.replicas.iter().map(|replica| replica.distance));
        for (id, replica) in self.replicas.iter_mut().enumerate() {
            let mut links = Vec::from_iter(distances.iter().map(|distance| LinkMeasurement {
                is_connected: true,
                round_trip_us: self.measured_round_trip + 2 * (distance + replica.distance),
                loss_ppm: 0,
                link_version: wulan_types::LATEST_LINK_VERSION,
            }));
            links[id].round_trip_us = 0;
            let environment = Environment {
                links,
                sync_us: SYNC_DURATION,
                cpu_permille: self.cpu_permille,
                egress_permille: replica.egress_permille,
                egress_queue_us: replica.egress_queue_us,
                ..Environment::default()
            };
            replica.mempool.set_environment(&environment);
            replica.mempool.set_configuration(&configuration);
        }
    }

    fn propose_cut(&mut self) {
        let leader = &mut self.replicas[0];
        let open_count = self.slots.len() - leader.committed_count;
        if self.is_stalled
            || open_count >= MAX_OPEN_SLOTS
            || !self.now.is_multiple_of(BLOCK_INTERVAL)
        {
            return;
        }
        let tips = leader.mempool.get_proposal_tips(self.now, self.tip_mode, false);
        self.slots.push(Slot {
            cut: Cut { tips, ..Cut::default() },
            visible_at: self.now + self.round_trip / 2,
            voters: BTreeSet::new(),
            committed_at: None,
        });
    }

    fn run_iteration(&mut self, id: ReplicaId) {
        let (now, index) = (self.now, usize::from(id));
        if !self.replicas[index].is_up {
            return;
        }
        let rate = self.replicas[index].rate;
        let request_count = rate * now / SECOND - rate * (now - TICK) / SECOND;
        let requests: Vec<_> = (0..request_count).map(|_| self.create_request()).collect();
        let started_at = Instant::now();
        let replica = &mut self.replicas[index];
        let mut has_work = !requests.is_empty() || replica.mempool.get_deadline() <= Some(now);
        for request in requests {
            let key = request.digest;
            if !replica.is_refusing
                && replica.mempool.submit_request(now, BankId(id), request).is_ok()
            {
                self.outstanding.insert(key, now);
            } else {
                self.results.refused_count += 1;
                replica.counters.refused_requests += 1;
            }
        }
        while let Some(entry) = replica.inbox.first_entry().filter(|entry| entry.key().0 <= now) {
            let event = entry.remove();
            replica.handle_event(now, event);
            has_work = true;
        }
        has_work |= self.vote_on_cuts(id);
        let batches = self.execute_cuts(id);
        let replica = &mut self.replicas[index];
        if has_work || replica.mempool.get_deadline() <= Some(now + 1) {
            replica.mempool.poll(now, &mut replica.peer_table);
            assert!(replica.mempool.get_deadline() > Some(now));
            replica.counters.iterations += 1;
            let (admission, expired) = replica.mempool.update_admission(0);
            replica.is_refusing = admission.refused_banks.contains(id);
            self.results.refused_count += expired.len();
            replica.counters.refused_requests += expired.len();
            expired.iter().for_each(|digest| _ = self.outstanding.remove(digest));
        }
        let outputs = replica.mempool.take_outputs();
        replica.counters.busy_time += started_at.elapsed();
        replica.counters.peak_memory_bytes =
            replica.counters.peak_memory_bytes.max(replica.mempool.get_memory_bytes());
        outputs.into_iter().for_each(|output| self.handle_output(id, output));
        batches.iter().for_each(|batch| self.record_execution(id, batch));
    }

    /// Returns whether the replica saw a new proposal.
    fn vote_on_cuts(&mut self, id: ReplicaId) -> bool {
        let replica = &mut self.replicas[usize::from(id)];
        let previous_count = replica.noted_count;
        while let Some(slot) = self.slots.get(replica.noted_count)
            && (id == 0 || slot.visible_at <= self.now)
        {
            replica.mempool.record_proposed(self.now, &slot.cut);
            replica.noted_count += 1;
        }
        for slot in &mut self.slots[replica.committed_count..replica.noted_count] {
            if !slot.voters.contains(&id)
                && replica.mempool.check_cut(self.now, &slot.cut)
                    == wulan_types::Availability::Stored
            {
                slot.voters.insert(id);
                if slot.voters.len()
                    == self.keys.committee.get_threshold(wulan_types::Threshold::Commit)
                {
                    slot.committed_at = Some(self.now + self.round_trip);
                }
            }
        }
        while let Some(slot) = self.slots[..replica.noted_count].get(replica.committed_count)
            && slot.committed_at.is_some_and(|time| time <= self.now)
        {
            replica.mempool.record_committed(&slot.cut);
            replica.committed_count += 1;
        }
        replica.noted_count > previous_count
    }

    fn execute_cuts(&mut self, id: ReplicaId) -> Vec<Arc<Batch>> {
        let replica = &mut self.replicas[usize::from(id)];
        let mut executed_batches = Vec::new();
        while replica.executed_count < replica.committed_count
            && replica.executing_until <= self.now
        {
            let cut = &self.slots[replica.executed_count].cut;
            let Some(batches) =
                replica.mempool.collect_batches(self.now, cut, &replica.executed, true)
            else {
                break;
            };
            for batch in &batches {
                let executed = &mut replica.executed[usize::from(batch.id.lane)];
                assert_eq!(batch.id.position, executed.position + 1);
                *executed = batch.id.get_tip();
                let start = replica.executing_until.max(self.now - TICK);
                replica.executing_until =
                    start + batch.requests.len() as u64 * SECOND / self.executions_per_s;
            }
            replica.mempool.advance_lanes(self.now, &convert_to_progress(&replica.executed));
            replica.executed_count += 1;
            executed_batches.extend(batches);
        }
        executed_batches
    }

    fn record_execution(&mut self, id: ReplicaId, batch: &Batch) {
        assert!(self.verify_batch(batch), "replica {id} executed the invalid {batch:?}");
        let replica = &mut self.replicas[usize::from(id)];
        assert!(replica.persisted.remove(&batch.id).is_some(), "{batch:?} has no log record");
        replica.disk.retain(|stored| stored.id != batch.id);
        if id != 0 {
            return;
        }
        for request in batch.requests.iter() {
            match self.outstanding.remove(&request.digest) {
                Some(accepted_at) => self.results.latencies.push(self.now - accepted_at),
                None => self.results.duplicate_count += 1,
            }
        }
    }

    pub fn verify_batch(&mut self, batch: &Batch) -> bool {
        *self
            .verification_results
            .entry(batch.id)
            .or_insert_with(|| batch.verify_signatures(&self.keys.committee))
    }

    fn handle_output(&mut self, id: ReplicaId, output: Output) {
        let replica = &mut self.replicas[usize::from(id)];
        let (to, packet) = match output {
            Output::Send { to, message } => {
                match &message {
                    // Each peer gets its own message, and those to one of them are counted.
                    Message::Acks { acks, tags, .. }
                        if to == Recipients::One(1 + ReplicaId::from(id == 1)) =>
                    {
                        replica.counters.ack_messages += 1;
                        replica.counters.ack_entries += acks.len() + tags.list_tags().len();
                        replica.counters.ack_bytes += wulan_types::encode(&message).len();
                    }
                    Message::Announcements { .. }
                        if to == Recipients::One(1 + ReplicaId::from(id == 1)) =>
                    {
                        replica.counters.announcement_bytes += wulan_types::encode(&message).len();
                    }
                    Message::Forward { requests, .. } => {
                        replica.counters.forwarded_requests += requests.len()
                    }
                    _ => {}
                }
                (to, Packet::Message(message))
            }
            Output::SendBatch { to, batch } => (to, Packet::Batch(batch)),
            Output::Persist(batch) => {
                let previous_form = replica.persisted.insert(batch.id, batch.get_form());
                assert!(
                    previous_form.is_none_or(|form| !form.contains_form(batch.get_form())),
                    "{batch:?} was persisted twice"
                );
                return self.schedule_event(id, SYNC_DURATION, Event::Synced(batch));
            }
            Output::Verify(batch) => {
                assert!(batch.has_signatures(), "{batch:?} cannot be verified");
                replica.counters.verified_requests += batch.requests.len();
                let event = Event::Verified(batch.id, self.verify_batch(&batch));
                return self.schedule_event(id, TICK, event);
            }
            Output::CancelVerification(_) => return,
            Output::VerifyForward { from, requests } => {
                return self.schedule_event(id, TICK, Event::ForwardVerified(from, requests));
            }
            Output::Code(task) => {
                if matches!(task, CodingTask::Recover { .. }) {
                    replica.counters.recovered_requests += task.get_request_count();
                }
                return self.schedule_event(id, TICK, Event::Coded(task.run_task()));
            }
            Output::Sealed(batch) => {
                replica.counters.sealed_requests += batch.requests.len();
                // The cached result also stands for the compact form.
                return assert!(
                    self.verify_batch(&batch),
                    "replica {id} sealed the invalid {batch:?}"
                );
            }
            Output::Evidence(evidence) => return replica.evidence.push(evidence),
            Output::Observation(observation) => {
                let is_fetch = matches!(observation, Observation::LaneFetch { .. });
                return replica.counters.fetched_batches += usize::from(is_fetch);
            }
        };
        for peer in to.list_ids(&self.keys.create_keyring(id)) {
            self.send_packet(id, peer, &packet);
        }
    }
}

impl Replica {
    fn handle_event(&mut self, now: Micros, event: Event) {
        match event {
            Event::Packet(from, Packet::Message(message)) => {
                self.mempool.handle_message(now, from.into(), message)
            }
            Event::Packet(from, Packet::Batch(batch)) => {
                self.counters.received_batch_bytes += batch.get_bytes().len();
                *self.counters.received_copies.entry(batch.id).or_default() += 1;
                self.mempool.handle_batch(now, from.into(), batch)
            }
            Event::Synced(batch) => {
                self.mempool.handle_batch_synced(now, batch.id);
                if self.persisted.contains_key(&batch.id) {
                    self.disk.push(batch);
                }
            }
            Event::Verified(id, is_valid) => self.mempool.handle_batch_verified(now, id, is_valid),
            Event::Coded(result) => self.mempool.handle_coding_result(now, result),
            Event::ForwardVerified(from, requests) => {
                self.mempool.handle_forward_verified(now, from, requests)
            }
        }
    }
}

fn convert_to_progress(executed: &[Tip]) -> Vec<LaneProgress> {
    executed.iter().map(|&executed| LaneProgress { executed, ..LaneProgress::default() }).collect()
}

pub fn create_configuration(replica_count: usize) -> EpochConfiguration {
    EpochConfiguration {
        rules_version: wulan_types::LATEST_RULES_VERSION,
        legacy_tip: None,
        epoch: 0,
        protocol: ProtocolKind::Pbft,
        leader_order: (0..replica_count as ReplicaId).collect(),
        trusted_count: replica_count as u16,
        block_count: 10,
        overlap: 2,
        max_duration_us: SECOND,
        block_interval_us: BLOCK_INTERVAL,
        batch_interval_us: 5 * MILLISECOND,
        tip_mode: TipMode::Optimistic,
        replication: wulan_types::Replication::Full,
        active_lanes: (0..replica_count as ReplicaId).collect(),
        fast_path_wait_us: 0,
        view_timeout_us: SECOND,
        round_leads_us: Vec::new(),
        delayed_lanes: Vec::new(),
        full_load_limit: None,
        partial_load_threshold: None,
        has_early_receipts: false,
    }
}
