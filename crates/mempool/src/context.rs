//! The state that all parts of the mempool share.

use std::sync::Arc;

use wulan_types::{
    Batch, Environment, Generations, Keyring, LinkLoad, MILLISECOND, Micros, NANOS_PER_SECOND,
    Recipients, ReplicaId, ReplicaSet, SECOND, Threshold, Tip,
};

use crate::acks::{ANNOUNCEMENT_INTERVAL, AckQueue, AnnouncementQueue};
use crate::config::Limits;
use crate::cpu_monitor::CpuMonitor;
use crate::rate::{ProgressClock, update_average};
use crate::replication::ReplicationSelector;
use crate::timing::Timing;
use crate::{Inputs, MempoolConfig, Message, Output};

/// Bounds the effect of one pause of the host.
const MAX_EGRESS_DELAY_SAMPLE: Micros = 100 * MILLISECOND;
const EXHAUSTED_CPU_PERMILLE: u16 = 970;
/// Thin forms lower the load that starts them, so they outlast it.
const THIN_FORM_DURATION: Micros = 2_000 * MILLISECOND;
/// In a smaller batch, the path of the signatures' shard takes most of the saving.
const MIN_THIN_REQUEST_COUNT: usize = 6;
/// The load is high above the cluster's rate limits divided by this, and for a timeout afterwards.
const HIGH_LOAD_DIVISOR: u64 = 9;
const HIGH_LOAD_TIMEOUT: Micros = 5 * SECOND;
/// A smaller difference in round trips does not justify a terminal's new connections.
const NEAR_PEER_MARGIN: Micros = 20 * MILLISECOND;

pub struct Context {
    /// The latest time that the driver has passed in.
    pub now: Micros,
    pub keyring: Keyring,
    /// Whose acks count.
    pub generations: Generations,
    /// Whose announcements count: those of members that have executed the same repairs.
    pub generation_digest: u64,
    /// Whether certification needs announcements under the latest epoch's rules.
    pub has_announcements: bool,
    pub config: MempoolConfig,
    pub limits: Limits,
    pub timing: Timing,
    pub cpu: CpuMonitor,
    pub environment: Environment,
    /// When each member's latest batch or message arrived.
    pub heard_times: Vec<Micros>,
    /// The sum of all lanes' costs for each second.
    pub total_load: u64,
    high_load_until: Micros,
    pub ack_queue: AckQueue,
    pub announcement_queue: AnnouncementQueue,
    pub replication: ReplicationSelector,
    pub inputs: Inputs,
    /// Whether [`Inputs::leader`] stays the leader, and proposes uncertified tips.
    pub has_optimistic_leader: bool,
    pub progress: ProgressClock,
    /// The mean of [`Environment::egress_permille`] over about 0.4 s.
    mean_egress_permille: u64,
    /// Until then the own shard forms are thin.
    thin_until: Micros,
    /// The mean of [`Environment::egress_queue_us`] over about 1.6 s.
    mean_egress_delay: Micros,
    /// Held batches that have become weakly certified since the previous poll.
    pub weakly_certified_batches: Vec<Arc<Batch>>,
    /// Own batches that are newly acked here, so that they may be sent, and not weakly certified.
    pub acked_own_tips: Vec<Tip>,
    pub outputs: Vec<Output>,
}

impl Context {
    pub fn new(keyring: Keyring, config: MempoolConfig) -> Self {
        let committee = &keyring.committee;
        let limits = Limits::new(&config, committee.get_size());
        Self {
            now: 0,
            generations: Generations::new(committee.get_size()),
            generation_digest: 0,
            has_announcements: false,
            progress: ProgressClock::default(),
            limits,
            timing: Timing::new(&config),
            cpu: CpuMonitor::default(),
            environment: Environment::default(),
            heard_times: vec![0; committee.get_size()],
            total_load: 0,
            high_load_until: 0,
            ack_queue: AckQueue::default(),
            announcement_queue: AnnouncementQueue::default(),
            replication: ReplicationSelector::default(),
            inputs: Inputs::default(),
            mean_egress_permille: 0,
            thin_until: 0,
            mean_egress_delay: 0,
            has_optimistic_leader: false,
            weakly_certified_batches: Vec::new(),
            acked_own_tips: Vec::new(),
            outputs: Vec::new(),
            keyring,
            config,
        }
    }

    pub fn set_time(&mut self, now: Micros) {
        self.now = self.now.max(now);
    }

    pub fn set_environment(&mut self, environment: &Environment) {
        self.environment.clone_from(environment);
        self.timing.set_environment(environment);
        self.cpu.add_sample(self.now, environment, &self.timing, self.total_load);
        self.replication.set_environment(self.now, environment);
        update_average(&mut self.mean_egress_permille, environment.egress_permille.into());
        let delay = environment.egress_queue_us.min(MAX_EGRESS_DELAY_SAMPLE);
        self.mean_egress_delay = (31 * self.mean_egress_delay + delay) / 32;
        if self.is_cpu_scarce()
            || self.mean_egress_permille >= self.config.thin_form_permille.into()
        {
            self.thin_until = self.now + THIN_FORM_DURATION;
        }
    }

    /// Returns whether an own coded batch of `request_count` requests should have thin forms.
    pub fn should_code_signatures(&self, request_count: usize) -> bool {
        // The owner, f + 2 verifiers and a leader get the signatures anyway.
        let has_thin_members =
            self.get_replica_count() > self.keyring.committee.get_fault_bound() + 4;
        has_thin_members
            && (self.config.thin_form_permille == 0
                || (self.is_loaded() && request_count >= MIN_THIN_REQUEST_COUNT))
    }

    /// Returns whether CPU time or the uplink has recently been scarce.
    pub fn is_loaded(&self) -> bool {
        self.now < self.thin_until
    }

    pub fn lacks_space(&self) -> bool {
        self.environment.is_disk_full || self.inputs.is_over_quota
    }

    pub fn get_egress_delay_ms(&self) -> u8 {
        (self.mean_egress_delay / MILLISECOND) as u8
    }

    pub fn get_mean_link_load(&self) -> LinkLoad {
        LinkLoad::new(self.mean_egress_permille, self.environment.egress_queue_us)
    }

    pub fn is_cpu_scarce(&self) -> bool {
        self.cpu.is_scarce(self.is_cluster_busy())
    }

    /// Returns whether the load is high, or the median member's tick or queue lengthens the batches.
    fn is_cluster_busy(&self) -> bool {
        self.is_load_high() || self.timing.is_interval_stretched()
    }

    pub fn is_load_high(&self) -> bool {
        self.now < self.high_load_until
    }

    pub fn set_total_load(&mut self, load: u64) {
        self.total_load = load;
        if load * HIGH_LOAD_DIVISOR > NANOS_PER_SECOND * self.get_replica_count() as u64 {
            self.high_load_until = self.now + HIGH_LOAD_TIMEOUT;
        }
    }

    pub fn is_cpu_exhausted(&self) -> bool {
        self.environment.cpu_permille >= EXHAUSTED_CPU_PERMILLE
    }

    /// Returns whether the links hold batches for so long that their receivers fetch them.
    pub fn is_egress_queueing(&self) -> bool {
        self.environment.egress_queue_us > self.timing.get_fetch_delay()
    }

    pub fn get_replica_count(&self) -> usize {
        self.keyring.committee.get_size()
    }

    pub fn get_threshold(&self, threshold: Threshold) -> usize {
        self.generations.get_threshold(threshold)
    }

    /// Returns twice the acks that a peer sends in a second while every lane runs at its batch rate.
    pub fn get_ack_rate_limit(&self) -> u64 {
        self.config.lane_batches_per_s.saturating_mul(2 * self.get_replica_count() as u64)
    }

    /// Returns how soon an available tip is certified if its acks have reached all correct members.
    pub fn get_announcement_timeout(&self) -> Micros {
        let is_leader =
            self.has_optimistic_leader && self.inputs.leader == Some(self.keyring.own_id);
        self.timing.get_optimism_timeout() + if is_leader { 0 } else { ANNOUNCEMENT_INTERVAL }
    }

    pub fn is_peer(&self, id: ReplicaId) -> bool {
        id != self.keyring.own_id && usize::from(id) < self.get_replica_count()
    }

    /// Returns from when `peer` counts as unresponsive. Its link outlasts a crash by seconds.
    pub fn get_silence_time(&self, peer: ReplicaId) -> Micros {
        self.heard_times[usize::from(peer)] + self.timing.get_fetch_timeout(0)
    }

    /// A link that has not been measured yet counts as connected.
    pub fn is_connected(&self, peer: ReplicaId) -> bool {
        self.environment.links.get(usize::from(peer)).is_none_or(|link| link.is_connected)
    }

    /// Returns the round trip to `peer` on a scale so coarse that jitter does not order peers.
    /// Class 0 reaches to just above the nearest peer, and each further class doubles the limit.
    pub fn get_distance_class(&self, peer: ReplicaId) -> u32 {
        (self.environment.get_round_trip(peer) / self.timing.near_round_trip)
            .checked_ilog2()
            .map_or(0, |log| log + 1)
    }

    /// Returns the f + 1 nearest peers, which include a correct one, and those that are about as near.
    /// Returns `None` if that leaves out no connected peer.
    pub fn select_near_peers(&self) -> Option<ReplicaSet> {
        let get_round_trip = |&peer: &ReplicaId| self.timing.get_base_round_trip(peer);
        let mut peers = Vec::from_iter(self.keyring.get_peers());
        peers.retain(|peer| self.is_connected(*peer) && get_round_trip(peer) > 0);
        peers.sort_by_key(get_round_trip);
        let last_required = peers.get(self.get_threshold(Threshold::CorrectRecipient) - 1)?;
        let max_round_trip = get_round_trip(last_required) * 5 / 4 + NEAR_PEER_MARGIN;
        let near_count = peers.partition_point(|peer| get_round_trip(peer) <= max_round_trip);
        (near_count < peers.len()).then(|| peers[..near_count].iter().copied().collect())
    }

    pub fn send_message(&mut self, peer: ReplicaId, message: Message) {
        self.outputs.push(Output::Send { to: Recipients::One(peer), message });
    }
}
