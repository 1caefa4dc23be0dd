//! The state machine that joins the lanes, the producer, the fetcher and the forwarder.

mod batches;
mod cuts;
mod requests;
mod rounds;

use std::cell::RefCell;

use wulan_types::{
    BatchHeader, BatchId, Environment, EpochConfiguration, Keyring, MILLISECOND, Micros,
    Recipients, ReplicaId, SECOND, Signed, Tip, TipMode,
};

use crate::context::Context;
use crate::fairness::restrict_flooding_lanes;
use crate::fetcher::{FETCH_BURST, Fetcher};
use crate::forwarder::{Forwarder, QUOTA_BURST};
use crate::lane::Lane;
use crate::producer::Producer;
use crate::rate::{Throttle, compute_cost};
use crate::recent_batches::RecentBatches;
use crate::request_index::RequestIndex;
use crate::verification::{VerifierAssignment, compute_standby_rank, verifies_all_lanes};
use crate::{LaneProgress, MempoolConfig, Message, Output};

/// How often slowly changing estimates are updated and caches are trimmed.
const MAINTENANCE_INTERVAL: Micros = 50 * MILLISECOND;
const ACK_BURST: Micros = 2 * SECOND;
/// The most acks in one message, for each lane of the cluster.
const MAX_ACKS_PER_LANE: usize = 64;

/// What one peer may make this replica do.
#[derive(Clone)]
struct PeerQuotas {
    acks: Throttle,
    fetches: Throttle,
    forwards: Throttle,
    /// Covers unvouched batches of other lanes, whose headers are verified on the core thread.
    relays: Throttle,
    forks: Throttle,
}

/// One replica's view of all lanes.
pub struct Mempool {
    context: Context,
    lanes: Vec<Lane>,
    quotas: Vec<PeerQuotas>,
    producer: Producer,
    fetcher: Fetcher,
    forwarder: Forwarder,
    assignment: VerifierAssignment,
    executed_batches: RecentBatches,
    request_index: RefCell<RequestIndex>,
    is_leading: bool,
    maintenance_at: Micros,
}

impl Mempool {
    /// Creates a passive mempool: it stores, acks and fetches, but signs no batch.
    /// `progress` has one element for each lane.
    pub fn new(keyring: Keyring, config: MempoolConfig, progress: &[LaneProgress]) -> Self {
        let context = Context::new(keyring, config);
        let replica_count = context.get_replica_count();
        let create_lane = |owner| {
            let progress = progress.get(usize::from(owner)).copied().unwrap_or_default();
            Lane::new(owner, replica_count, progress)
        };
        let lanes: Vec<_> = context.keyring.committee.get_ids().map(create_lane).collect();
        let quotas = PeerQuotas {
            acks: Throttle::new(ACK_BURST),
            fetches: Throttle::new(FETCH_BURST),
            forwards: Throttle::new(QUOTA_BURST),
            relays: Throttle::new(FETCH_BURST),
            forks: Throttle::new(SECOND),
        };
        Self {
            quotas: vec![quotas; replica_count],
            producer: Producer::new(lanes[usize::from(context.keyring.own_id)].executed),
            fetcher: Fetcher::new(replica_count),
            forwarder: Forwarder::new(&context),
            assignment: VerifierAssignment::new(&context),
            executed_batches: RecentBatches::new(context.config.retention_bytes),
            request_index: RefCell::new(RequestIndex::new(replica_count)),
            is_leading: false,
            maintenance_at: 0,
            lanes,
            context,
        }
    }

    fn get_own_index(&self) -> usize {
        usize::from(self.context.keyring.own_id)
    }

    fn get_own_lane(&self) -> &Lane {
        &self.lanes[self.get_own_index()]
    }

    /// Estimates how long own batches queue on their way out. The links cannot tell, because the
    /// queue may be in the kernel, the network or the receivers.
    fn get_egress_delay(&self) -> Micros {
        let age = self.get_own_lane().get_uncertified_age(self.context.now);
        age.saturating_sub(self.context.timing.get_backlog_timeout())
    }

    /// Turns the own lane on or off. It continues after [`Self::get_own_tip`], and resends its
    /// pending batches.
    pub fn set_producing(&mut self, now: Micros, is_producing: bool) {
        self.context.set_time(now);
        let was_producing = std::mem::replace(&mut self.producer.is_producing, is_producing);
        if is_producing && !was_producing {
            if let Some((&highest, _)) = self.get_own_lane().batches.last_key_value() {
                self.producer.raise_tip(highest);
            }
            self.context.keyring.get_peers().for_each(|peer| self.resend_own_batches(peer));
        }
    }

    /// Returns the newest own batch that was sealed or restored here, or the executed tip if that
    /// is higher. Own batches that peers supply do not count, so they cannot hide an old disk.
    pub fn get_own_tip(&self) -> Tip {
        self.producer.get_tip()
    }

    /// Returns the highest header of `lane` that has been held here. It may be unverified.
    pub fn get_newest_header(&self, lane: ReplicaId) -> Option<Signed<BatchHeader>> {
        self.lanes.get(usize::from(lane))?.newest_header.clone()
    }

    /// Takes the driver's newest measurements.
    pub fn set_environment(&mut self, environment: &Environment) {
        self.context.environment.clone_from(environment);
        self.context.timing.set_environment(self.context.now, environment);
    }

    /// Takes the batch interval and the delayed lanes of the newest epoch.
    pub fn set_configuration(&mut self, configuration: &EpochConfiguration) {
        self.context.timing.batch_interval = configuration.batch_interval_us.min(SECOND);
        self.context.timing.is_optimistic = configuration.tip_mode == TipMode::Optimistic;
        for lane in &mut self.lanes {
            lane.ordering.is_delayed = configuration.delayed_lanes.contains(&lane.owner);
        }
    }

    /// Sets whether this replica proposes. A leader verifies every batch at once, unless its CPU is
    /// exhausted.
    pub fn set_leading(&mut self, is_leading: bool) {
        if is_leading && !self.is_leading {
            self.lanes.iter_mut().for_each(|lane| lane.process_at = 0);
        }
        self.is_leading = is_leading;
    }

    /// Handles a message that the link has authenticated as coming from `from`.
    pub fn handle_message(&mut self, now: Micros, from: ReplicaId, message: Message) {
        self.context.set_time(now);
        if !self.context.is_peer(from) {
            return;
        }
        match message {
            Message::Acks { acks, incarnation, verifiers, accepts_forwards } => {
                let lane = &mut self.lanes[usize::from(from)];
                lane.is_assigned = verifiers.contains(&self.context.keyring.own_id);
                lane.standby_rank = compute_standby_rank(&self.context, from, &verifiers);
                self.forwarder.set_accepting(from, accepts_forwards);
                if incarnation >= lane.get_incarnation() {
                    self.record_acks(from, &acks);
                }
            }
            Message::Fetch(ranges) => self.serve_fetch(from, &ranges),
            Message::Forward { sequence_number, requests } => {
                self.handle_forward(from, sequence_number, requests);
            }
            Message::Decline { sequence_number } => {
                self.forwarder.handle_decline(&self.context, from, sequence_number);
            }
        }
    }

    fn record_acks(&mut self, from: ReplicaId, acks: &[BatchId]) {
        let context = &mut self.context;
        // Twice what a peer sends while every lane runs at its batch rate.
        let acks_per_s =
            context.config.lane_batches_per_s.saturating_mul(2 * self.lanes.len() as u64);
        let cost = compute_cost(acks.len(), acks_per_s);
        if !self.quotas[usize::from(from)].acks.admit_cost(context.now, cost) {
            return;
        }
        for id in acks.iter().take(MAX_ACKS_PER_LANE * self.lanes.len()) {
            let Some(lane) = self.lanes.get_mut(usize::from(id.lane)) else { continue };
            if id.lane == context.keyring.own_id && lane.is_pending(id.get_tip()) {
                self.assignment.record_ack(context.now, from);
            }
            lane.record_ack(context, from, id.get_tip());
        }
    }

    /// Resends what `peer` may have missed while the link was down.
    pub fn handle_connected(&mut self, now: Micros, peer: ReplicaId) {
        self.context.set_time(now);
        if !self.context.is_peer(peer) {
            return;
        }
        let mut acks = Vec::new();
        self.lanes.iter_mut().for_each(|lane| lane.repeat_acks(true, &mut acks));
        self.send_acks(&Recipients::One(peer), &acks);
        if self.producer.is_producing {
            self.resend_own_batches(peer);
        }
    }

    /// Ends a turn: runs timers, seals batches, and sends coalesced acks, fetches and forwards.
    pub fn poll(&mut self, now: Micros) {
        self.context.set_time(now);
        let now = self.context.now;
        if now >= self.maintenance_at {
            self.run_maintenance();
        }
        self.fetch_missing_batches();
        self.reroute_requests();
        let own_index = self.get_own_index();
        self.producer.seal_batches(&mut self.context, &mut self.lanes[own_index]);
        self.process_lanes();
        if now >= self.context.ack_queue.get_deadline(self.context.timing.get_ack_interval()) {
            self.broadcast_acks();
        }
    }

    fn run_maintenance(&mut self) {
        let now = self.context.now;
        self.maintenance_at = now + MAINTENANCE_INTERVAL;
        self.forwarder.update_share(&self.context);
        self.assignment.update_verifiers(&self.context);
        self.fetcher.evict_expired(now);
        restrict_flooding_lanes(&self.context, &mut self.lanes, self.producer.is_congested());
    }

    fn process_lanes(&mut self) {
        let context = &mut self.context;
        let verifies_all = verifies_all_lanes(context, self.is_leading);
        let certification_timeout = context.timing.get_certification_timeout();
        for lane in &mut self.lanes {
            if lane.process_at <= context.now {
                lane.process_batches(context, verifies_all || lane.is_assigned);
            }
            lane.ordering.review_optimism(context.now, certification_timeout);
        }
    }

    fn broadcast_acks(&mut self) {
        let (mut acks, is_refresh) = self.context.ack_queue.take_acks(self.context.now);
        if is_refresh {
            self.lanes.iter_mut().for_each(|lane| lane.repeat_acks(false, &mut acks));
        }
        self.send_acks(&Recipients::AllPeers, &acks);
    }

    fn send_acks(&mut self, to: &Recipients, acks: &[BatchId]) {
        let accepts_forwards = !self.context.environment.is_congested
            && self.producer.has_spare_room(&self.context, self.get_own_lane());
        let incarnation = self.get_own_lane().get_incarnation();
        for chunk in acks.chunks(MAX_ACKS_PER_LANE * self.lanes.len()) {
            let verifiers = self.assignment.get_verifiers();
            let message =
                Message::Acks { acks: chunk.to_vec(), incarnation, verifiers, accepts_forwards };
            self.context.outputs.push(Output::Send { to: to.clone(), message });
        }
    }

    /// Returns when [`Self::poll`] next has work. It is later than the newest time passed in.
    pub fn get_deadline(&self) -> Option<Micros> {
        let context = &self.context;
        let lane_deadlines = self.lanes.iter().map(|lane| lane.process_at.min(lane.fetch_at));
        let other_deadlines = [
            context.ack_queue.get_deadline(context.timing.get_ack_interval()),
            self.producer.get_deadline(context, self.get_own_lane()),
            self.forwarder.get_deadline(),
        ];
        // A leader gets a turn when it can propose its next own batch.
        let proposal_at =
            self.is_leading.then(|| self.producer.find_disseminated_tip(context).1).flatten();
        let deadlines = lane_deadlines.chain(other_deadlines).chain(proposal_at);
        deadlines.min().map(|deadline| deadline.max(context.now + 1))
    }

    /// Returns the number of requests in all pending batches and in the own queue.
    pub fn get_backlog_request_count(&self) -> usize {
        let pending_count: usize = self.lanes.iter().map(|lane| lane.pending_request_count).sum();
        pending_count + self.producer.get_queued_count()
    }

    /// Estimates the memory of all held batches and requests, in bytes.
    pub fn get_memory_bytes(&self) -> usize {
        self.lanes.iter().map(Lane::get_memory_bytes).sum::<usize>()
            + self.executed_batches.get_weight()
            + self.fetcher.get_staged_weight()
            + self.producer.get_queued_weight()
            + self.forwarder.get_outstanding_weight()
    }

    /// Removes and returns the outputs, in the order in which they must be carried out.
    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.context.outputs)
    }
}
