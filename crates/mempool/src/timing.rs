//! Timeouts, derived from measured delays.

use wulan_types::{Environment, LinkLoad, MILLISECOND, Micros, ReplicaId, SECOND};

use crate::MempoolConfig;
use crate::acks::DEFERRED_ACK_DELAY;
use crate::propagation::PropagationEstimate;
use crate::rate::update_average;

const MAX_MEASURED_DELAY: Micros = 10 * SECOND;
const NEAR_MARGIN: Micros = 10 * MILLISECOND;
/// Allows for the scheduling of threads and the coalescing on links.
const JITTER_MARGIN: Micros = 15 * MILLISECOND;
/// Long round trips alone raise the batch interval up to this.
const UNSTRETCHED_BATCH_INTERVAL: Micros = 20 * MILLISECOND;
/// Ticks that lengthen the blocks to this delay a request more than a wait for the verifiers' acks does.
const SCARCE_BLOCK_INTERVAL: Micros = 5 * MILLISECOND;
/// Only a lack of CPU time at the median member raises the batch interval above this.
const SATURATED_BATCH_INTERVAL: Micros = 50 * MILLISECOND;
/// The congestion interval is the queueing delay divided by this, so it adds little to that delay.
const CONGESTION_INTERVAL_DIVISOR: u64 = 4;

/// The replica's tick, as the lanes see it during one poll. The default is no tick.
#[derive(Debug, Clone, Copy, Default)]
pub struct TickState {
    /// Unless it is zero, acks wait for [`crate::Mempool::flush_acks`].
    pub interval: Micros,
    /// The least interval of batches and blocks. It follows the median member's tick.
    pub min_block_interval: Micros,
    /// Whether this is not the tick's one poll for a batch and a proposal.
    pub defers_seal: bool,
}

#[derive(Default)]
pub struct Timing {
    pub tick: TickState,
    /// The round trip within which a quorum answers.
    pub round_trip: Micros,
    /// The same without queueing.
    pub base_round_trip: Micros,
    /// Whether `round_trip` has just risen so much that the timeouts before were too short.
    pub has_round_trip_jumped: bool,
    /// Peers with a shorter round trip count as equally near. Never zero.
    pub near_round_trip: Micros,
    pub batch_interval: Micros,
    pub heartbeat_interval: Micros,
    pub is_optimistic: bool,
    propagation_estimates: Vec<PropagationEstimate>,
    epoch_interval: Micros,
    /// That of the median lane.
    queueing_delay: Micros,
    ack_interval: Micros,
    sync_duration: Micros,
    verification_duration: Micros,
}

impl Timing {
    pub fn new(config: &MempoolConfig) -> Self {
        Self {
            near_round_trip: NEAR_MARGIN,
            batch_interval: 5 * MILLISECOND,
            epoch_interval: 5 * MILLISECOND,
            heartbeat_interval: config.heartbeat_interval_us.clamp(MILLISECOND, 3_600 * SECOND),
            ack_interval: config.ack_interval_us.min(SECOND),
            ..Self::default()
        }
    }

    pub fn set_environment(&mut self, environment: &Environment) {
        self.round_trip = environment.get_quorum_round_trip().min(MAX_MEASURED_DELAY);
        self.update_base_round_trip(environment);
        let round_trips = environment.links.iter().map(|link| link.round_trip_us);
        let nearest = round_trips.filter(|&round_trip| round_trip > 0).min().unwrap_or(0);
        self.near_round_trip = nearest.min(MAX_MEASURED_DELAY) * 3 / 2 + NEAR_MARGIN;
        self.sync_duration = environment.sync_us.min(MAX_MEASURED_DELAY);
    }

    fn update_base_round_trip(&mut self, environment: &Environment) {
        let is_saturated = environment.get_link_load() == LinkLoad::Saturated;
        let estimates = &mut self.propagation_estimates;
        estimates.resize_with(environment.links.len(), PropagationEstimate::default);
        for (estimate, link) in estimates.iter_mut().zip(&environment.links) {
            estimate.add_sample(link.round_trip_us.min(MAX_MEASURED_DELAY), is_saturated);
        }
        let [base, earlier] =
            [PropagationEstimate::get_round_trip, PropagationEstimate::get_oldest_sample].map(
                |get_value| environment.select_quorum_round_trip(estimates.iter().map(get_value)),
            );
        self.base_round_trip = base;
        self.has_round_trip_jumped =
            earlier > 0 && self.round_trip > 2 * earlier + 2 * JITTER_MARGIN;
    }

    /// Returns the round trip to `peer` without queueing, or zero before its first measurement.
    pub fn get_base_round_trip(&self, peer: ReplicaId) -> Micros {
        self.propagation_estimates
            .get(usize::from(peer))
            .map_or(0, PropagationEstimate::get_round_trip)
    }

    pub fn set_epoch_interval(&mut self, interval: Micros) {
        self.epoch_interval = interval.min(SECOND);
        self.update_batch_interval();
    }

    /// Each batch and block costs every member packets and CPU time. Fewer of them leave more for
    /// requests, and the epoch's interval follows a burst only after seconds.
    pub fn set_queueing_delay(&mut self, delay: Micros) {
        self.queueing_delay = delay;
        self.update_batch_interval();
    }

    pub fn set_tick(&mut self, tick: TickState) {
        self.tick = tick;
        self.update_batch_interval();
    }

    pub fn get_congestion_interval(&self) -> Micros {
        let interval = self.queueing_delay / CONGESTION_INTERVAL_DIVISOR;
        interval.min(SATURATED_BATCH_INTERVAL).max(self.tick.min_block_interval)
    }

    fn update_batch_interval(&mut self) {
        self.batch_interval = self.epoch_interval.max(self.get_congestion_interval());
    }

    pub fn round_to_tick(&self, interval: Micros) -> Micros {
        interval.saturating_sub(self.tick.interval / 2)
    }

    /// Returns whether this poll may seal and propose. A short tick leaves that to the intervals.
    pub fn permits_seal(&self) -> bool {
        !self.tick.defers_seal || 2 * self.tick.interval <= self.epoch_interval
    }

    pub fn record_verification(&mut self, duration: Micros) {
        update_average(&mut self.verification_duration, duration.min(SECOND));
    }

    /// Returns the least time between the previous ack message and the one with a new ack.
    /// `is_awaited` means that a proposal or a vote waits for that ack.
    pub fn get_ack_interval(&self, is_awaited: bool) -> Micros {
        if is_awaited { self.ack_interval } else { self.ack_interval.max(self.batch_interval) }
    }

    fn get_processing_delay(&self) -> Micros {
        self.sync_duration.max(self.verification_duration)
    }

    /// Estimates how long a peer takes from receiving a batch to sending its ack.
    pub fn get_ack_delay(&self) -> Micros {
        self.get_processing_delay() + self.get_ack_interval(!self.is_optimistic)
    }

    /// Estimates how long after its sealing a batch is synced and verified at the peers.
    pub fn get_dissemination_delay(&self) -> Micros {
        self.round_trip / 2
            + self.sync_duration
            + self.sync_duration.max(self.verification_duration)
    }

    /// Returns whether the load or a queue has lengthened the batch interval.
    pub fn is_interval_stretched(&self) -> bool {
        // The wait for the verifiers' acks grows with the round trip.
        let min_tick_stretch =
            (self.round_trip / 4).clamp(SCARCE_BLOCK_INTERVAL, 2 * UNSTRETCHED_BATCH_INTERVAL);
        let queue_interval = self.queueing_delay / CONGESTION_INTERVAL_DIVISOR;
        self.epoch_interval.max(queue_interval) > UNSTRETCHED_BATCH_INTERVAL
            || self.tick.min_block_interval > min_tick_stretch
    }

    /// Returns whether a verification takes longer here than the others' acks would take to arrive.
    pub fn is_verifier_queueing(&self) -> bool {
        self.verification_duration > (self.round_trip / 2).max(JITTER_MARGIN)
    }

    /// Returns how long a spare verifier waits for the other verifiers' acks.
    pub fn get_spare_verifier_delay(&self) -> Micros {
        // Their batches may wait in other queues than the own one.
        self.round_trip
            + self.queueing_delay
            + 2 * (self.get_processing_delay() + self.ack_interval)
            + JITTER_MARGIN
    }

    /// Returns how long a needed batch may still be on its way from its owner.
    pub fn get_fetch_delay(&self) -> Micros {
        self.round_trip / 8 + 2 * self.get_processing_delay() + JITTER_MARGIN
    }

    /// Returns by how much the report of a delivery exceeds the round trip if the batch has queued
    /// for the fetch delay.
    pub fn get_delivery_margin(&self) -> Micros {
        self.get_fetch_delay() + DEFERRED_ACK_DELAY
    }

    /// Returns the time that one fetch is expected to take, up to the ack of its batch.
    pub fn get_fetch_duration(&self) -> Micros {
        self.round_trip + self.get_ack_delay()
    }

    /// Returns how much later than here a withheld tip can be certified at a correct leader: the
    /// other ackers and the leader may fetch it in turn, each after asking the owner in vain.
    pub fn get_withholding_allowance(&self) -> Micros {
        2 * (self.get_fetch_delay() + self.get_fetch_timeout(0) + self.get_fetch_duration())
    }

    pub fn get_fetch_timeout(&self, attempt_count: u32) -> Micros {
        let back_off = (10 * MILLISECOND) << attempt_count.min(4);
        self.round_trip * 3 / 2 + 2 * self.get_ack_delay() + back_off
    }

    /// Returns a time after its proposal by which a tip that voters must fetch is not certified.
    pub fn get_optimism_timeout(&self) -> Micros {
        self.round_trip * 3 / 2 + self.get_fetch_delay() + self.get_ack_delay()
    }

    /// Returns how soon after its ack here a batch is certified if no peer had to fetch it.
    pub fn get_certification_timeout(&self) -> Micros {
        self.get_link_ack_timeout(self.round_trip)
    }

    /// Returns the same if the quorum needs a member whose link has `round_trip`.
    pub fn get_link_ack_timeout(&self, round_trip: Micros) -> Micros {
        let round_trip = round_trip.clamp(self.round_trip, MAX_MEASURED_DELAY);
        round_trip * 3 / 2 + 4 * self.get_ack_delay() + 10 * MILLISECOND
    }

    /// Returns an upper estimate of the time from sealing to execution without queueing.
    pub fn get_base_latency(&self) -> Micros {
        4 * self.round_trip + 50 * MILLISECOND
    }
}
