//! Moves requests from the entry queue to the own lane or to another, as far as lanes have capacity.

mod entry_queue;
mod fingerprint;
mod forward_target;
mod forwarder;
mod grants;
mod log_stalls;
mod share;
mod window;

use wulan_types::{
    Digest, EpochConfiguration, Leadership, MILLISECOND, Micros, Refusal, ReplicaId, ReplicaSet,
    Request, SECOND, Threshold, Tip,
};

pub use self::entry_queue::AdmissionState;
use self::entry_queue::EntryQueue;
pub(crate) use self::entry_queue::QueueId;
use self::forwarder::Forwarder;
pub use self::forwarder::has_valid_size;
use self::grants::ForwardGrants;
use self::log_stalls::LogStalls;
use self::share::{Congestion, LaneShare};
use self::window::LaneWindow;
use crate::LaneStatus;
use crate::config::{compute_batch_memory, compute_request_memory};
use crate::context::Context;
use crate::ingress::producer::Producer;
use crate::lane::{Lane, PendingBatch, get_parent_tip};
use crate::rate::{RateMeter, compute_median};

/// A lane without credit counts as live for this long after its latest batch.
const LIVE_LANE_TIMEOUT: Micros = SECOND;
/// Receivers take a lane with 1.5 times the median window for a flood.
const MAX_WEIGHT_PERCENT: usize = 140;
/// An outage lasts while a peer is unresponsive for this much longer than the median one, and for a
/// timeout afterwards, in which it catches up.
const OUTAGE_SILENCE: Micros = SECOND;
const OUTAGE_TIMEOUT: Micros = 20 * SECOND;
/// Near the capacity, the lanes' queues come and go within this time.
const QUEUEING_TIMEOUT: Micros = 3 * SECOND;
const SLOW_LINK_MARGIN_MS: u16 = 15;

pub struct Router {
    entry_queue: EntryQueue,
    share: LaneShare,
    window: LaneWindow,
    grants: ForwardGrants,
    forwarder: Forwarder,
    /// The cost of all lanes' weakly certified batches, and the time of each lane's latest.
    total_load: RateMeter,
    batch_times: Vec<Micros>,
    inactive_lanes: ReplicaSet,
    /// Whether this member sends or receives far more slowly than most. With a bare quorum all lanes
    /// are certified equally late, so nothing else shows which member should shed load.
    is_slow: bool,
    log_stalls: LogStalls,
    near_peers: Option<ReplicaSet>,
    leadership: Leadership,
    outage_until: Micros,
    queueing_until: Micros,
    /// Whether own terminals' requests wait for a lane. They go before other replicas' forwards.
    has_backlog: bool,
    /// What the current block has executed in the own lane, and in all lanes.
    own_block_memory: usize,
    total_block_memory: usize,
}

impl Router {
    pub fn new(context: &Context) -> Self {
        let replica_count = context.get_replica_count();
        Self {
            entry_queue: EntryQueue::new(replica_count),
            share: LaneShare::new(context),
            window: LaneWindow::new(context),
            grants: ForwardGrants::new(replica_count),
            forwarder: Forwarder::new(replica_count),
            total_load: RateMeter::default(),
            batch_times: vec![0; replica_count],
            inactive_lanes: ReplicaSet::default(),
            is_slow: false,
            log_stalls: LogStalls::default(),
            near_peers: None,
            leadership: Leadership::Stable,
            outage_until: 0,
            queueing_until: 0,
            has_backlog: false,
            own_block_memory: 0,
            total_block_memory: 0,
        }
    }

    pub fn submit_request(
        &mut self,
        context: &Context,
        queue_id: QueueId,
        request: Request,
    ) -> Result<(), Refusal> {
        self.entry_queue.push_request(context, queue_id, request)
    }

    pub fn update_admission(
        &mut self,
        context: &Context,
        min_created_at: Micros,
    ) -> (AdmissionState, Vec<Digest>) {
        let (refused_banks, expired) = self.entry_queue.update_admission(
            context,
            min_created_at,
            context.now < self.outage_until,
        );
        let is_load_high = context.is_load_high();
        let is_cluster_queueing = self.forwarder.is_cluster_queueing();
        (
            AdmissionState {
                refused_banks,
                is_cluster_queueing,
                is_load_high,
                is_lagging: self.should_shed_load(context),
                near_peers: self.near_peers,
            },
            expired,
        )
    }

    fn should_shed_load(&self, context: &Context) -> bool {
        context.inputs.is_lagging || self.is_slow
    }

    pub fn get_deliverable_memory(&self, context: &Context) -> usize {
        self.window.get_deliverable_memory(context)
    }

    pub fn has_recently_queued(&self, now: Micros) -> bool {
        now < self.queueing_until
    }

    pub fn get_queued_count(&self) -> usize {
        self.entry_queue.get_request_count()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.entry_queue.get_memory_bytes() + self.forwarder.get_memory_bytes()
    }

    pub fn get_deadline(&self, now: Micros) -> Micros {
        // What is overdue waits for credit, which only an event can bring.
        let times = [self.window.get_ready_at(), self.forwarder.get_due_time()];
        times.into_iter().filter(|&time| time > now).min().unwrap_or(Micros::MAX)
    }

    pub fn get_lane_status(
        &self,
        context: &Context,
        producer: &Producer,
        own_lane: &Lane,
    ) -> LaneStatus {
        let grant = if self.should_shed_load(context) {
            0
        } else {
            self.compute_grant(context, producer, own_lane)
        };
        let ordering_round_trip =
            (context.inputs.leader.filter(|_| self.leadership == Leadership::Stable))
                .map_or(context.timing.base_round_trip, |leader| {
                    context.timing.get_base_round_trip(leader)
                });
        LaneStatus {
            grant_bytes: u32::try_from(grant).unwrap_or(u32::MAX),
            spare_percent: if grant > 0 { self.share.get_spare_percent() } else { 0 },
            is_queueing: self.window.is_queueing(context),
            queueing_delay_ms: (self.window.get_queueing_delay() / MILLISECOND) as u16,
            entry_delay_ms: self.entry_queue.get_delay_ms(context),
            egress_delay_ms: self.get_egress_delay_ms(context),
            ordering_delay_ms: u8::try_from(ordering_round_trip / 2 / MILLISECOND)
                .unwrap_or(u8::MAX),
            is_receiver_slow: false,
        }
    }

    /// Returns whether the batches of `lane`, or those of most lanes, queue on their way.
    pub fn is_lane_queueing(&self, context: &Context, lane: ReplicaId) -> bool {
        self.forwarder.is_cluster_queueing()
            || self.forwarder.get_status(lane).is_queueing
            || (lane == context.keyring.own_id && self.window.is_queueing(context))
    }

    pub fn set_configuration(&mut self, context: &Context, configuration: &EpochConfiguration) {
        self.inactive_lanes = (context.keyring.committee.get_ids())
            .filter(|lane| !configuration.active_lanes.contains(lane))
            .collect();
        self.leadership = configuration.protocol.get_leadership();
    }

    fn is_leaderless(&self) -> bool {
        self.leadership == Leadership::Fallback
    }

    /// Sets the lanes that the leader orders a round trip late. Requests avoid up to f of them.
    pub fn set_delayed_lanes(&mut self, context: &Context, lanes: ReplicaSet) {
        let are_few = lanes.get_count() <= context.keyring.committee.get_fault_bound();
        let late_lanes =
            if are_few { lanes.unite(self.inactive_lanes) } else { self.inactive_lanes };
        self.forwarder.set_late_lanes(late_lanes);
    }

    pub fn record_status(&mut self, now: Micros, peer: ReplicaId, status: LaneStatus) {
        self.forwarder.record_status(now, peer, status);
    }

    pub fn handle_decline(&mut self, now: Micros, peer: ReplicaId, sequence_number: u64) {
        self.forwarder.handle_decline(now, peer, sequence_number);
    }

    /// Charges a received forward, unless it must be declined.
    pub fn admit_forward(
        &mut self,
        context: &Context,
        producer: &Producer,
        own_lane: &Lane,
        sender: ReplicaId,
        requests: &[Request],
    ) -> bool {
        let grant = self.compute_grant(context, producer, own_lane);
        let is_admitted = self.grants.admit_forward(context, grant, sender, requests);
        if is_admitted {
            self.share.record_forward(context.now, context.limits.compute_requests_cost(requests));
        }
        is_admitted
    }

    /// Queues the valid `requests` of an admitted forward for the own lane.
    pub fn queue_forward(
        &mut self,
        producer: &mut Producer,
        sender: ReplicaId,
        requests: Vec<Request>,
    ) {
        let request_count = producer.get_pushed_count() + requests.len() as u64;
        self.grants.record_verification(sender, &requests, request_count);
        requests.into_iter().for_each(|request| producer.push_request(sender, request));
    }

    /// Forwards get what the own terminals leave of the window, and at most half of the queue.
    fn compute_grant(&self, context: &Context, producer: &Producer, own_lane: &Lane) -> usize {
        let used_memory = producer.get_used_memory(context, own_lane).filter(|_| !self.has_backlog);
        used_memory.map_or(0, |used_memory| {
            let window_space =
                self.window.get_forward_size(context) as isize - used_memory as isize;
            self.grants.compute_grant(window_space.min(producer.get_queue_space(context, 2)))
        })
    }

    /// Returns whether the lane takes a request of its own terminals. Forwards do not count against them.
    fn has_own_capacity(&self, context: &Context, producer: &Producer, own_lane: &Lane) -> bool {
        let max_memory = self.window.get_size() + self.grants.get_peak_memory();
        producer.get_used_memory(context, own_lane).is_some_and(|memory| memory < max_memory)
            && self.window.get_ready_at() <= context.now
// A request above the share waits where it can still be forwarded.
&& (self.share.is_ready(context.now) || producer.get_queue_space(context, 2) > 0)
    }

    /// Counts the lanes that carry load or offer to.
    fn count_live_lanes(&self, now: Micros) -> usize {
        let live = (0..).zip(&self.batch_times).filter(|&(lane, &time)| {
            now < time + LIVE_LANE_TIMEOUT || self.forwarder.get_status(lane).grant_bytes > 0
        });
        live.count().max(1)
    }

    fn compute_peer_median(&self, context: &Context, get_value: fn(LaneStatus) -> u16) -> u16 {
        let peers = context.keyring.get_peers().filter(|&peer| context.is_connected(peer));
        compute_median(peers.map(|peer| get_value(self.forwarder.get_status(peer))))
    }

    /// Returns how long own batches wait for the log and the links. A disk that stalls still works in
    /// between, so it counts only while the other lanes can take its load.
    fn get_egress_delay_ms(&self, context: &Context) -> u8 {
        let has_spare_capacity = !self.has_recently_queued(context.now);
        let stall_ms = if has_spare_capacity { self.log_stalls.get_delay_ms() } else { 0 };
        context.get_egress_delay_ms().saturating_add(stall_ms)
    }

    /// Returns whether the own log and links queue far more than the median peer's, or a correct peer finds
    /// this member slow to receive.
    fn is_slower_than_peers(&self, context: &Context) -> bool {
        let median_ms = self.compute_peer_median(context, |status| status.egress_delay_ms.into());
        let reporters = (context.keyring.get_peers())
            .filter(|&peer| self.forwarder.get_status(peer).is_receiver_slow);
        u16::from(self.get_egress_delay_ms(context)) > 2 * median_ms + SLOW_LINK_MARGIN_MS
            || reporters.count() >= context.get_threshold(Threshold::PeerProgress)
    }

    /// Updates the slowly changing estimates.
    pub fn run_maintenance(&mut self, context: &mut Context) {
        // Behind standing queues or without CPU time, a long gap between blocks is part of the overload.
        if (self.window.is_reduced() && self.forwarder.is_cluster_queueing())
            || context.is_cpu_exhausted()
        {
            context.progress.record_progress(context.now);
        }
        if self.forwarder.is_cluster_queueing() {
            self.queueing_until = context.now + QUEUEING_TIMEOUT;
        }
        self.grants.expire_charges(context.now);
        self.near_peers = context.select_near_peers();
        self.forwarder.update_targets(context, self.share.get_excess_percent(context.now));
        self.is_slow = self.is_slower_than_peers(context);
        let heard_times = || {
            context
                .keyring
                .get_peers()
                .map(|peer| context.heard_times[usize::from(peer)])
                .filter(|&time| time > 0)
        };
        if heard_times()
            .min()
            .is_some_and(|time| time + OUTAGE_SILENCE < compute_median(heard_times()))
        {
            self.outage_until = context.now + OUTAGE_TIMEOUT;
        }
        let median_delay = self.forwarder.get_median_queueing_delay();
        // Rounds have a common clock, so a longer interval would only delay their acks.
        context.timing.set_queueing_delay(if self.is_leaderless() { 0 } else { median_delay });
        context.set_total_load(self.total_load.get_rate(context.now));
        self.update_share(context, median_delay);
    }

    fn update_share(&mut self, context: &Context, median_delay: Micros) {
        let is_late = self.forwarder.is_lane_late(context.keyring.own_id);
        if is_late {
            self.share.reset_share();
        }
        let congestion = match self.window.is_queueing(context) {
            _ if self.forwarder.is_cluster_queueing() => Congestion::Cluster,
            true if !is_late => Congestion::OwnLane,
            _ => Congestion::None,
        };
        // Forwards may be absent, or wait in the own links too. The lanes' delays then predict their gain.
        let hop_delay = context.timing.get_dissemination_delay() + context.timing.batch_interval;
        let are_forwards_faster = is_late
            || self.is_slow
            || self.forwarder.is_faster_than_own_lane()
            || self.window.get_queueing_delay() > 2 * median_delay + hop_delay;
        let mean_load = context.total_load / self.count_live_lanes(context.now) as u64;
        self.share.update_share(context, mean_load, congestion, are_forwards_faster);
    }

    /// Forwards that have failed go first, because their requests are the oldest.
    pub fn route_requests(
        &mut self,
        context: &mut Context,
        producer: &mut Producer,
        own_lane: &Lane,
    ) {
        let mut own_memory = 0;
        for batch in context.weakly_certified_batches.drain(..) {
            if batch.id.lane == own_lane.owner {
                own_memory += compute_batch_memory(&batch);
            }
            let cost =
                context.limits.compute_payload_cost(batch.get_full_length(), batch.requests.len());
            self.total_load.add_amount(context.now, cost);
            self.batch_times[usize::from(batch.id.lane)] = context.now;
        }
        self.window.record_certification(context, own_lane, own_memory);
        self.grants.record_execution(producer.get_executed_count());
        // Citations take one delay more than a forward.
        let needs_citations = self.is_leaderless() && self.inactive_lanes.contains(own_lane.owner);
        loop {
            let has_own_capacity = self.has_own_capacity(context, producer, own_lane);
            if let Some(request) = self.forwarder.send_forwards(context, has_own_capacity) {
                self.push_to_lane(context, producer, request);
                continue;
            }
            let can_forward = self.forwarder.has_capacity(context);
            let is_full = !has_own_capacity && !can_forward;
            self.has_backlog = is_full && self.entry_queue.get_memory_bytes() > 0;
            if is_full {
                return;
            }
            let Some((bank, request)) = self.entry_queue.pop_request(context) else { return };
            let cost = context.limits.compute_requests_cost(std::slice::from_ref(&request));
            let is_remote = bank != context.keyring.get_own_bank();
            let is_within_share =
                self.share.admit_cost(context, cost, is_remote) && !needs_citations;
            if has_own_capacity && (is_within_share || !can_forward) {
                self.push_to_lane(context, producer, request);
            } else {
                self.forwarder.push_request(request);
            }
        }
    }

    fn push_to_lane(&mut self, context: &Context, producer: &mut Producer, request: Request) {
        self.window.charge_pacer(context.now, compute_request_memory(&request));
        producer.push_request(context.keyring.own_id, request);
    }

    /// Records the progress of the own batches, of which `sealed` is the highest.
    pub fn record_stages(&mut self, context: &Context, own_lane: &Lane, sealed: Tip) {
        self.window.record_stages(context, own_lane, sealed.position);
        self.log_stalls.sample_lane(context, own_lane);
    }

    pub fn record_missing_batch(&mut self) {
        self.window.record_missing_batch();
    }

    /// Records what a block has executed in `lane`. `removed` also lists the forks that lost, and
    /// is ordered by position.
    pub fn record_execution(&mut self, context: &Context, lane: &Lane, removed: &[PendingBatch]) {
        let mut executed = lane.executed;
        for batch in removed.iter().rev().map(|stored| &stored.batch) {
            if batch.id.get_tip() == executed {
                executed = get_parent_tip(batch);
                self.forwarder.record_execution(context.now, batch);
                self.entry_queue.record_execution(batch);
                self.total_block_memory += compute_batch_memory(batch);
                if lane.owner == context.keyring.own_id {
                    self.own_block_memory += compute_batch_memory(batch);
                }
            }
        }
    }

    /// Gives a lane more of a backlogged cluster if its requests wait longer than others'. With equal
    /// parts, the busiest entry replicas would reach the delay limit while the others drain.
    fn compute_weight_percent(&self, context: &Context) -> usize {
        let median_ms = self.compute_peer_median(context, |status| status.entry_delay_ms);
        let excess_ms = self.entry_queue.get_delay_ms(context).saturating_sub(median_ms);
        (100 + usize::from(excess_ms) / 5).min(MAX_WEIGHT_PERCENT)
    }

    /// Ends a block that `lanes` have passed.
    pub fn finish_block(&mut self, context: &mut Context, lanes: &mut [Lane]) {
        let own_lane = &lanes[usize::from(context.keyring.own_id)];
        context.progress.record_progress(context.now);
        let own_memory = std::mem::take(&mut self.own_block_memory);
        let mean_memory =
            std::mem::take(&mut self.total_block_memory) / self.count_live_lanes(context.now);
        // Lanes that share a bottleneck converge to these parts of it.
        let fair_memory = mean_memory * self.compute_weight_percent(context) / 100;
        let own_sealed_at =
            self.window.record_block(context, own_lane, own_memory.midpoint(fair_memory));
        self.forwarder.hedge_forwards(context, own_sealed_at);
        self.window.restrict_flooding_lanes(context, lanes);
    }
}
