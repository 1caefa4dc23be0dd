//! Moves requests from the entry queue to the own lane or to another, as far as lanes have capacity.

use wulan_types::{
    Digest, EpochConfiguration, Leadership, MILLISECOND, Micros, NANOS_PER_SECOND, RateLimiter,
    Refusal, ReplicaId, ReplicaSet, Request, SECOND, Tip,
};

use crate::LaneStatus;
use crate::admission::{AdmissionState, EntryQueue};
use crate::config::{compute_batch_memory, compute_request_memory};
use crate::context::Context;
use crate::forwarder::Forwarder;
use crate::lane::{Lane, PendingBatch, get_parent_tip};
use crate::lane_share::{LaneShare, LaneState};
use crate::lane_window::LaneWindow;
use crate::producer::Producer;

/// A receiver takes from one sender at most its lane's rate divided by this.
const QUOTA_DIVISOR: u64 = 2;
const QUOTA_BURST: Micros = 400 * MILLISECOND;
/// The load is high above the cluster's rate limits divided by this, and for a timeout afterwards.
const HIGH_LOAD_DIVISOR: u64 = 6;
const HIGH_LOAD_TIMEOUT: Micros = 5 * SECOND;
const FULL_EGRESS_PERMILLE: u16 = 850;

pub struct Router {
    entry_queue: EntryQueue,
    share: LaneShare,
    window: LaneWindow,
    forwarder: Forwarder,
    forward_quotas: Vec<RateLimiter>,
    is_own_lane_inactive: bool,
    is_own_lane_delayed: bool,
    is_lagging: bool,
    /// Whether only citations order the own lane, which takes one delay more than a forward.
    needs_citations: bool,
    high_load_until: Micros,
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
            window: LaneWindow::new(),
            forwarder: Forwarder::new(replica_count),
            forward_quotas: vec![RateLimiter::new(QUOTA_BURST); replica_count],
            is_own_lane_inactive: false,
            is_own_lane_delayed: false,
            is_lagging: false,
            needs_citations: false,
            high_load_until: 0,
            has_backlog: false,
            own_block_memory: 0,
            total_block_memory: 0,
        }
    }

    pub fn submit_request(
        &mut self,
        context: &Context,
        bank: ReplicaId,
        request: Request,
    ) -> Result<(), Refusal> {
        self.entry_queue.push_request(context, bank, request)
    }

    pub fn update_admission(
        &mut self,
        context: &Context,
        min_created_at: Micros,
    ) -> (AdmissionState, Vec<Digest>) {
        let (refused_banks, expired) = self.entry_queue.update_admission(context, min_created_at);
        let is_load_high = context.now < self.high_load_until;
        let is_cluster_queueing = self.forwarder.is_cluster_queueing();
        (
            AdmissionState {
                refused_banks,
                is_cluster_queueing,
                is_load_high,
                is_lagging: self.is_lagging,
            },
            expired,
        )
    }

    pub fn set_lagging(&mut self, is_lagging: bool) {
        self.is_lagging = is_lagging;
    }

    pub fn get_queued_count(&self) -> usize {
        self.entry_queue.get_request_count()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.entry_queue.get_memory_bytes() + self.forwarder.get_memory_bytes()
    }

    pub fn get_deadline(&self, now: Micros) -> Micros {
        let ready_at = Some(self.window.get_ready_at()).filter(|&ready_at| ready_at > now);
        self.forwarder.get_deadline().min(ready_at.unwrap_or(Micros::MAX))
    }

    pub fn get_lane_status(
        &self,
        context: &Context,
        producer: &Producer,
        own_lane: &Lane,
    ) -> LaneStatus {
        let window = self.window.get_advertised_window(context);
        LaneStatus {
            accepts_forwards: producer.has_capacity(context, own_lane, window, 8)
                && self.can_take_forward(context.now)
                && self.share.has_spare_egress()
                && !self.is_lagging,
            is_queueing: self.window.is_queueing(context),
        }
    }

    /// Returns whether the batches of `lane`, or those of most lanes, queue on their way.
    pub fn is_lane_queueing(&self, context: &Context, lane: ReplicaId) -> bool {
        self.forwarder.is_cluster_queueing()
            || self.forwarder.get_target(lane).get_status().is_queueing
            || (lane == context.keyring.own_id && self.window.is_queueing(context))
    }

    pub fn set_configuration(&mut self, context: &Context, configuration: &EpochConfiguration) {
        let is_inactive = |lane| !configuration.active_lanes.contains(&lane);
        self.is_own_lane_inactive = is_inactive(context.keyring.own_id);
        self.needs_citations = self.is_own_lane_inactive
            && configuration.protocol.get_leadership() == Leadership::Fallback;
        for peer in context.keyring.get_peers() {
            self.forwarder.get_target_mut(peer).is_inactive = is_inactive(peer);
        }
    }

    /// Sets the lanes that the leader orders a round trip late. Requests avoid them while they are few.
    pub fn set_delayed_lanes(&mut self, context: &Context, lanes: ReplicaSet) {
        let is_avoided =
            |lane| lanes.contains(lane) && lanes.get_count() <= context.get_replica_count() / 4;
        self.is_own_lane_delayed = is_avoided(context.keyring.own_id);
        for peer in context.keyring.get_peers() {
            self.forwarder.get_target_mut(peer).is_delayed = is_avoided(peer);
        }
    }

    pub fn record_status(&mut self, now: Micros, peer: ReplicaId, status: LaneStatus) {
        self.forwarder.get_target_mut(peer).record_status(now, status);
    }

    /// Lists the peers that accept no forwards.
    pub fn list_busy_peers(&self, context: &Context) -> ReplicaSet {
        let peers = context.keyring.get_peers();
        peers
            .filter(|&peer| !self.forwarder.get_target(peer).get_status().accepts_forwards)
            .collect()
    }

    pub fn handle_decline(&mut self, now: Micros, peer: ReplicaId, sequence_number: u64) {
        self.forwarder.handle_decline(now, peer, sequence_number);
    }

    pub fn get_forward_window(&self, context: &Context) -> usize {
        self.window.get_forward_window(context)
    }

    /// Charges a received forward to its sender's quota, unless it must be declined.
    pub fn admit_forward(
        &mut self,
        context: &Context,
        from: ReplicaId,
        requests: &[Request],
    ) -> bool {
        let cost = context.limits.compute_requests_cost(requests).saturating_mul(QUOTA_DIVISOR);
        let is_admitted = self.can_take_forward(context.now)
            && self.forward_quotas[usize::from(from)].admit_cost(context.now, cost);
        if is_admitted {
            self.window.charge_forward(context, requests.iter().map(compute_request_memory).sum());
        }
        is_admitted
    }

    fn can_take_forward(&self, now: Micros) -> bool {
        !self.has_backlog && self.window.can_take_forward(now)
    }

    pub fn update_share(&mut self, context: &mut Context) {
        // Behind standing queues, a long gap between blocks is part of the overload.
        if self.window.is_reduced() && self.forwarder.is_cluster_queueing() {
            context.progress.record_progress(context.now);
        }
        let mean_load = self.forwarder.update_targets(context);
        context.total_load = mean_load * self.forwarder.count_live_lanes(context) as u64;
        if context.total_load * HIGH_LOAD_DIVISOR
            > NANOS_PER_SECOND * context.get_replica_count() as u64
        {
            self.high_load_until = context.now + HIGH_LOAD_TIMEOUT;
        }
        let is_alone = self.forwarder.count_queueing_lanes() < context.get_replica_count() / 4;
        let state = match self.window.is_queueing(context) {
            _ if self.is_own_lane_inactive || self.is_own_lane_delayed => LaneState::Inactive,
            true if is_alone => LaneState::Slow,
            false if context.environment.egress_permille < FULL_EGRESS_PERMILLE => {
                LaneState::Normal
            }
            _ => LaneState::Queueing,
        };
        self.share.update_share(context, mean_load, state);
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
            self.forwarder.get_target_mut(batch.id.lane).record_batch(context.now, cost);
        }
        self.window.record_certification(context, own_lane, own_memory);
        loop {
            let has_own_capacity =
                producer.has_capacity(context, own_lane, self.window.get_own_window(context), 1)
                    && self.window.get_ready_at() <= context.now;
            if let Some(requests) = self.forwarder.send_forwards(context, has_own_capacity) {
                requests
                    .into_iter()
                    .for_each(|request| self.push_to_lane(context, producer, request));
                continue;
            }
            let can_forward = self.forwarder.has_capacity(context);
            let is_full = !has_own_capacity && !can_forward;
            self.has_backlog = is_full && self.entry_queue.get_memory_bytes() > 0;
            if is_full {
                return;
            }
            let Some(request) = self.entry_queue.pop_request(context) else { return };
            let cost = context.limits.compute_requests_cost(std::slice::from_ref(&request));
            let is_within_share = self.share.admit_cost(context.now, cost) && !self.needs_citations;
            if has_own_capacity && (is_within_share || !can_forward) {
                self.push_to_lane(context, producer, request);
            } else {
                self.forwarder.push_request(request);
            }
        }
    }

    fn push_to_lane(&mut self, context: &Context, producer: &mut Producer, request: Request) {
        self.window.charge_own_request(context, compute_request_memory(&request));
        producer.push_request(request);
    }

    /// Records the progress of the own batches, of which `sealed` is the highest.
    pub fn record_stages(&mut self, now: Micros, own_lane: &Lane, sealed: Tip) {
        self.window.record_stages(now, own_lane, sealed.position);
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
                self.forwarder.record_execution(batch);
                self.entry_queue.record_execution(batch);
                self.total_block_memory += compute_batch_memory(batch);
                if lane.owner == context.keyring.own_id {
                    self.own_block_memory += compute_batch_memory(batch);
                }
            }
        }
    }

    /// Ends a block that `own_lane` has passed.
    pub fn finish_block(&mut self, context: &mut Context, own_lane: &Lane) {
        context.progress.record_progress(context.now);
        let own_memory = std::mem::take(&mut self.own_block_memory);
        let mean_memory =
            std::mem::take(&mut self.total_block_memory) / self.forwarder.count_live_lanes(context);
        // Lanes that share a bottleneck converge to equal windows, because each moves to the mean.
        let own_sealed_at =
            self.window.record_block(context, own_lane, own_memory.midpoint(mean_memory));
        self.forwarder.hedge_forwards(context, own_sealed_at);
    }
}
