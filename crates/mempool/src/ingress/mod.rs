//! The path of a request into a lane: routing, sealing, and sending the own batches.
//!
//! The lanes, acks, fetches and cuts reach it only through [`Ingress`] and [`Sender`].

mod producer;
mod requests;
mod routing;
mod sending;

use wulan_types::{EpochConfiguration, Micros, ReplicaId, ReplicaSet, Tip};

use self::producer::Producer;
pub use self::producer::compute_excess_rate;
pub use self::routing::AdmissionState;
pub(crate) use self::routing::QueueId;
use self::routing::Router;
pub use self::sending::Sender;
use crate::LaneStatus;
use crate::context::Context;
use crate::lane::{Lane, PendingBatch};

pub struct Ingress {
    router: Router,
    producer: Producer,
    /// Fetch responses share its windows with the own batches.
    pub sender: Sender,
}

impl Ingress {
    pub fn new(context: &Context, own_lane: &Lane) -> Self {
        Self {
            router: Router::new(context),
            producer: Producer::new(own_lane.executed),
            sender: Sender::new(context),
        }
    }

    pub fn is_producing(&self) -> bool {
        self.producer.is_producing()
    }

    /// Turns the own lane on or off. It continues after its highest batch, and resends the pending ones.
    pub fn set_producing(&mut self, context: &mut Context, own_lane: &Lane, is_producing: bool) {
        let was_producing = self.producer.is_producing();
        self.producer.set_producing(is_producing);
        if is_producing && !was_producing {
            if let Some((&highest, _)) = own_lane.batches.last_key_value() {
                self.producer.raise_tip(highest);
            }
            for pending in own_lane.batches.values().filter(|pending| pending.is_acked) {
                self.sender.add_own_batch(context, pending);
            }
        }
    }

    pub fn set_configuration(&mut self, context: &Context, configuration: &EpochConfiguration) {
        self.router.set_configuration(context, configuration);
    }

    /// Returns the latest own batch that was sealed, restored or executed here.
    pub fn get_own_tip(&self) -> Tip {
        self.producer.get_tip()
    }

    pub fn raise_own_tip(&mut self, tip: Tip) {
        self.producer.raise_tip(tip);
    }

    /// Returns the latest own batch that the peers should have processed by now.
    pub fn find_disseminated_tip(&self, context: &Context) -> Option<Tip> {
        self.producer.find_disseminated_tip(context).0
    }

    /// Returns the memory size of the uncertified own batches that the peers will have in time.
    pub fn get_deliverable_memory(&self, context: &Context) -> usize {
        self.router.get_deliverable_memory(context)
    }

    /// Returns whether the batches of `lane`, or those of most lanes, queue on their way.
    pub fn is_lane_queueing(&self, context: &Context, lane: ReplicaId) -> bool {
        self.router.is_lane_queueing(context, lane)
    }

    pub fn has_recently_queued(&self, now: Micros) -> bool {
        self.router.has_recently_queued(now)
    }

    pub fn get_lane_status(&self, context: &Context, own_lane: &Lane) -> LaneStatus {
        self.router.get_lane_status(context, &self.producer, own_lane)
    }

    pub fn record_status(&mut self, now: Micros, peer: ReplicaId, status: LaneStatus) {
        self.router.record_status(now, peer, status);
    }

    /// Seals a batch soon, unless the latest own batch is younger than `min_age`.
    pub fn request_heartbeat(&mut self, now: Micros, min_age: Micros) {
        self.producer.request_heartbeat(now, min_age);
    }

    /// Routes the queued requests, and seals the batches that are due. `pending_count` is the
    /// number of requests in all lanes.
    pub fn seal_batches(
        &mut self,
        context: &mut Context,
        own_lane: &mut Lane,
        pending_count: usize,
    ) {
        self.router.route_requests(context, &mut self.producer, own_lane);
        self.producer.record_backlog(context, pending_count + self.get_queued_count());
        if context.timing.permits_seal() {
            self.producer.seal_batches(context, own_lane);
        }
        self.encode_sealed_batches(context);
        self.router.record_stages(context, own_lane, self.producer.get_tip());
    }

    /// Seals the queue for a round of a leaderless view.
    pub fn seal_round(&mut self, context: &mut Context, own_lane: &mut Lane, is_closing: bool) {
        self.producer.seal_round(context, own_lane, is_closing);
        self.encode_sealed_batches(context);
    }

    /// Encodes the new own batches while they are synced.
    fn encode_sealed_batches(&mut self, context: &mut Context) {
        for (batch, copies) in self.producer.take_sealed_batches() {
            self.sender.start_encoding(context, &batch, copies);
        }
    }

    /// Passes the own batches that are newly acked here to the sender.
    pub fn queue_acked_batches(&mut self, context: &mut Context, own_lane: &Lane) {
        for tip in std::mem::take(&mut context.acked_own_tips) {
            if let Some(pending) = own_lane.batches.get(&tip).filter(|_| self.is_producing()) {
                self.sender.add_own_batch(context, pending);
            }
        }
    }

    /// Updates the slowly changing estimates. The leader orders `delayed_lanes` a round trip late.
    pub fn run_maintenance(&mut self, context: &mut Context, delayed_lanes: ReplicaSet) {
        self.router.set_delayed_lanes(context, delayed_lanes);
        self.router.run_maintenance(context);
        self.sender.update_slow_peers(context);
    }

    /// Records that a committed cut waits for a batch.
    pub fn record_missing_batch(&mut self) {
        self.router.record_missing_batch();
    }

    /// Records what a block has executed in `lane`. `removed` also lists the forks that lost, and
    /// is ordered by position.
    pub fn record_execution(&mut self, context: &Context, lane: &Lane, removed: &[PendingBatch]) {
        self.router.record_execution(context, lane, removed);
        if lane.owner == context.keyring.own_id {
            self.producer.advance_prefix(lane.executed);
        }
    }

    /// Ends a block that `lanes` have passed.
    pub fn finish_block(&mut self, context: &mut Context, lanes: &mut [Lane]) {
        self.router.finish_block(context, lanes);
    }

    pub fn get_deadline(&self, context: &Context, own_lane: &Lane) -> Micros {
        // A leader gets an iteration when it can propose its next own batch.
        let is_leading = context.inputs.leader == Some(context.keyring.own_id);
        let proposal_at =
            is_leading.then(|| self.producer.find_disseminated_tip(context).1).flatten();
        (proposal_at.unwrap_or(Micros::MAX))
            .min(self.sender.get_deadline(context))
            .min(self.producer.get_deadline(context, own_lane))
            .min(self.router.get_deadline(context.now))
    }

    /// Returns the number of requests that wait for a batch.
    pub fn get_queued_count(&self) -> usize {
        self.producer.get_queued_count() + self.router.get_queued_count()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.producer.get_queued_memory() + self.router.get_memory_bytes()
    }
}
