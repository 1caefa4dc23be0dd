//! What all parts of the orderer share, and the rule that a promise waits for its record's sync.

use std::collections::VecDeque;
use std::sync::Arc;

use wulan_types::{
    BankId, Batch, BatchId, Committee, Digest, Environment, Epoch, Generations, Genesis, Height,
    KeyHistory, Keyring, Micros, NO_REPLICA, Recipients, Record, Refusal, ReplicaId, RulesVersion,
    SECOND, ServerMessage, Threshold,
};

use crate::early_receipts::EarlyReceipts;
use crate::executor::Input;
use crate::job::Task;
use crate::peers::Peers;
use crate::tick::{MAX_TICK_INTERVAL, TickController, compute_block_interval};
use crate::transfer::FetchScheduler;
use crate::transfer::spare_capacity::{LoadMeter, compute_spare_rate, is_busy};
use crate::{Action, ConnectionId, Job, PeerMessage, ReplicaConfig, Roster, Setup};

pub(crate) struct Context {
    pub now: Micros,
    pub genesis: Arc<Genesis>,
    /// Its committee has every change that is certified or executed here.
    pub keyring: Keyring,
    pub key_history: Arc<KeyHistory>,
    pub own_bank: Option<BankId>,
    pub roster: Arc<Roster>,
    /// The peers' keys in `keyring`, and their incarnations in the executed state.
    pub generations: Generations,
    pub config: ReplicaConfig,
    pub environment: Environment,
    pub peers: Peers,
    pub early_receipts: EarlyReceipts,
    pub fetches: FetchScheduler,
    /// The absent blocks that no peer supplies.
    pub unavailable_heights: rangemap::RangeInclusiveSet<Height>,
    pub actions: Vec<Action>,
    /// They become actions at the end of a poll.
    pub executor_inputs: Vec<Input>,
    /// Once this is set, the replica sends and writes nothing more.
    pub stop_reason: Option<String>,
    pub load_meter: LoadMeter,
    /// The recent utilisation of the cores or the links, whichever is higher, without payload repair.
    pub load_permille: u16,
    /// The median of that and of the live peers' claims.
    median_load_permille: u16,
    tick_controller: TickController,
    /// Follows the median of the own tick interval and of the live peers' claims.
    pub min_block_interval: Micros,
    appended_count: u64,
    synced_count: u64,
    /// Messages with the record count that must be durable before they leave.
    deferred_messages: Vec<(u64, Recipients, PeerMessage)>,
    /// Batches with the record count at which they are durable.
    unsynced_batches: VecDeque<(u64, BatchId)>,
}

impl Context {
    pub fn new(setup: Setup) -> Self {
        let replica_count = setup.keyring.committee.get_size();
        let mut history = KeyHistory::new(&setup.genesis, setup.keyring.committee.scheme.clone());
        history.add_changes(&setup.key_changes).expect("the driver has verified key_changes");
        let committee = history.get_committee().clone();
        let own_id = committee.find_node(setup.node_id).unwrap_or(NO_REPLICA);
        Self {
            now: 0,
            own_bank: setup.bank,
            roster: Roster::new(setup.node_id, &history, None).into(),
            early_receipts: EarlyReceipts::new(own_id, replica_count, &setup.secret),
            genesis: setup.genesis,
            keyring: Keyring { committee, own_id, ..setup.keyring },
            key_history: Arc::new(history),
            generations: Generations::new(replica_count),
            config: setup.config,
            environment: Environment {
                links: vec![Default::default(); replica_count],
                ..Environment::default()
            },
            peers: Peers::new(replica_count),
            fetches: FetchScheduler::new(replica_count),
            unavailable_heights: Default::default(),
            actions: Vec::new(),
            executor_inputs: Vec::new(),
            stop_reason: None,
            load_meter: LoadMeter::default(),
            load_permille: 0,
            median_load_permille: 0,
            tick_controller: TickController::default(),
            min_block_interval: 0,
            appended_count: 0,
            synced_count: 0,
            deferred_messages: Vec::new(),
            unsynced_batches: VecDeque::new(),
        }
    }

    /// Returns whether this node has no lane and no vote.
    pub fn is_observer(&self) -> bool {
        self.keyring.own_id == NO_REPLICA
    }

    pub fn get_committee(&self) -> &Committee {
        &self.keyring.committee
    }

    /// Returns the committee of `epoch`, which is the same at every replica that has reached it.
    pub fn get_epoch_committee(&self, epoch: Epoch) -> &Arc<Committee> {
        self.keyring.committee.get_at_epoch(epoch)
    }

    pub fn create_epoch_keyring(&self, epoch: Epoch) -> Keyring {
        Keyring { committee: self.get_epoch_committee(epoch).clone(), ..self.keyring.clone() }
    }

    /// Returns whether a correct peer has certified a block above `height`.
    pub fn is_cluster_above(&self, height: Height) -> bool {
        (self.peers.claimed_heights.select_members(&self.generations, |&claim| claim > height))
            .reaches_threshold(&self.generations, Threshold::PeerProgress)
    }

    pub fn is_peer_live(&self, id: ReplicaId) -> bool {
        self.now < self.peers.get_peer(id).heard_at + SECOND
    }

    pub fn get_tick_interval(&self) -> Micros {
        self.tick_controller.get_interval(&self.config)
    }

    fn get_peer_tick_interval(&self, id: ReplicaId) -> Micros {
        Micros::from(self.peers.get_peer(id).progress.tick_us).min(MAX_TICK_INTERVAL)
    }

    /// Returns the median of `own_value` and of the live peers' claims.
    fn select_median<T: Ord + Copy>(&self, own_value: T, get_claim: impl Fn(ReplicaId) -> T) -> T {
        let live_peers = self.keyring.get_peers().filter(|&id| self.is_peer_live(id));
        let mut values: Vec<_> = live_peers.map(get_claim).chain([own_value]).collect();
        values.sort_unstable();
        values[values.len() / 2]
    }

    pub fn set_environment(&mut self, mut environment: Environment) {
        self.tick_controller.update_interval(&environment);
        let tick_interval = self.get_tick_interval();
        let median = self.select_median(tick_interval, |id| self.get_peer_tick_interval(id));
        self.min_block_interval = compute_block_interval(median);
        // A message waits half of its receiver's tick on average. So every timeout follows the ticks.
        for (id, link) in self.keyring.committee.get_ids().zip(&mut environment.links) {
            if link.round_trip_us > 0 {
                link.round_trip_us += tick_interval.midpoint(self.get_peer_tick_interval(id));
            }
        }
        self.load_permille = self.load_meter.update_load(self.load_permille, &environment);
        self.median_load_permille = self
            .select_median(self.load_permille, |id| self.peers.get_peer(id).progress.load_permille);
        self.fetches.set_background_rate(
            self.get_background_rate(),
            self.config.min_history_fill_bytes_per_s,
        );
        self.environment = environment;
    }

    /// Returns whether `id` claims much more load than most members.
    pub fn is_peer_busy(&self, id: ReplicaId) -> bool {
        is_busy(self.peers.get_peer(id).progress.load_permille, self.median_load_permille)
    }

    /// Returns the bytes a second of all background fetches. They yield to the payments here and at
    /// the peers that serve them.
    pub fn get_background_rate(&self) -> u64 {
        let load = self.load_permille.max(self.median_load_permille);
        let rate = compute_spare_rate(self.config.min_history_fill_bytes_per_s, load);
        rate.min(self.config.history_fill_bytes_per_s).max(1)
    }

    pub fn get_unix_time(&self) -> Micros {
        self.environment.get_unix_time(self.now)
    }

    /// Appends `record` and returns the record count at which it is durable.
    pub fn append_record(&mut self, record: Record) -> u64 {
        self.actions.push(Action::Append(record));
        self.appended_count += 1;
        self.appended_count
    }

    pub fn append_batch(&mut self, batch: Arc<Batch>) {
        let id = batch.id;
        let record_count = self.append_record(Record::Batch(batch));
        self.unsynced_batches.push_back((record_count, id));
    }

    /// Returns the next appended batch, if it is durable.
    pub fn take_synced_batch(&mut self) -> Option<BatchId> {
        let synced = self.unsynced_batches.pop_front_if(|(count, _)| *count <= self.synced_count);
        synced.map(|(_, id)| id)
    }

    pub fn is_synced(&self, record_count: u64) -> bool {
        record_count <= self.synced_count
    }

    pub fn get_unsynced_count(&self) -> u64 {
        self.appended_count.saturating_sub(self.synced_count)
    }

    pub fn handle_synced(&mut self, record_count: u64) {
        self.synced_count = self.synced_count.max(record_count);
        let released = self
            .deferred_messages
            .extract_if(.., |(required_count, ..)| *required_count <= record_count);
        self.actions.extend(released.map(|(_, to, message)| Action::Send { to, message }));
    }

    /// Sends a message that promises nothing.
    pub fn send_message(&mut self, to: Recipients, message: PeerMessage) {
        self.actions.push(Action::Send { to, message });
    }

    pub fn send_to_peer(&mut self, peer: ReplicaId, message: PeerMessage) {
        self.send_message(Recipients::One(peer), message);
    }

    /// Sends a message once the first `record_count` records are durable.
    pub fn send_after_sync(&mut self, record_count: u64, to: Recipients, message: PeerMessage) {
        if self.is_synced(record_count) {
            self.send_message(to, message);
        } else {
            self.deferred_messages.push((record_count, to, message));
        }
    }

    pub fn send_input(&mut self, input: Input) {
        self.executor_inputs.push(input);
    }

    pub fn send_reply(&mut self, connection: ConnectionId, message: ServerMessage) {
        self.actions.push(Action::Reply { connection, message });
    }

    pub fn send_refusal(&mut self, connection: ConnectionId, digest: Digest, reason: Refusal) {
        self.send_reply(connection, ServerMessage::Refusal { digest, reason });
    }

    /// Returns whether this program executes `version`. If it does not, the replica stops.
    pub fn require_rules_version(&mut self, version: RulesVersion) -> bool {
        let supported_version = self.config.supported_rules_version;
        if version > supported_version {
            self.stop_replica(format!(
                "the cluster has activated rules version {version}, and this program supports versions up to {supported_version}; install a newer release and start it on the same data directory"
            ));
        }
        version <= supported_version
    }

    pub fn stop_replica(&mut self, reason: String) {
        self.stop_reason.get_or_insert(reason);
    }

    pub fn run_task(&mut self, task: Task) {
        self.actions.push(Action::Run(Job(task)));
    }
}
