//! Limits the own lane's pending memory size, so that an excess of load waits in the entry queue and not
//! in links, disks and verifiers, where it would delay votes and could not be refused.

use std::collections::VecDeque;

use wulan_types::{MILLISECOND, Micros, NANOS_PER_MICRO, Nanos, RateLimiter, SECOND};

use crate::config::{MIN_QUEUE_MEMORY, compute_batch_memory};
use crate::context::Context;
use crate::lane::Lane;
use crate::rate::{RateMeter, compute_median, update_average};

/// The processing delay that the window permits, beyond two round trips.
const TARGET_QUEUEING_DELAY: Micros = 300 * MILLISECOND;
/// A certification delay of this much beyond round trips, syncs and deliberate waits shows a queue.
const MIN_QUEUEING_DELAY: Micros = 30 * MILLISECOND;
/// How long the delay must exceed a threshold. A pause of a host or a retransmission ends sooner.
const DETECTION_INTERVAL: Micros = 200 * MILLISECOND;
/// A window that is far from full is reduced only for a backlog of this much more execution time.
const MIN_BACKLOG_DURATION: Micros = 500 * MILLISECOND;
/// A measured round trip includes the queue that the window controls. So the window's estimate falls
/// at once, but rises by only the elapsed time divided by this, and far less while it is reduced.
const ROUND_TRIP_RISE_DIVISOR: u64 = 32;
/// Votes queue too, so the window allows only this much ordering delay beyond three round trips.
const MAX_ORDERING_MARGIN: Micros = 150 * MILLISECOND;
/// An idle lane starts at a few times the rate that fills the largest window in this time.
const INITIAL_FILL_DURATION: Micros = 12 * SECOND;
/// The certification delay, beyond two round trips, up to which a lane's rate may grow.
const GROWTH_QUEUEING_DELAY: Micros = 200 * MILLISECOND;
/// How much of a sudden rise of the round trip is believed not to be a queue.
const MAX_ROUND_TRIP_STEP: Micros = 200 * MILLISECOND;
const PACING_BURST: Micros = 30 * MILLISECOND;
/// A lane floods only with more than the largest window divided by this.
const FLOOD_WINDOW_DIVISOR: usize = 8;

struct PendingBatch {
    position: u64,
    sealed_at: Micros,
    certified_at: Option<Micros>,
    committed_at: Option<Micros>,
}

impl PendingBatch {
    /// Returns the time from certification to commit. It is left out of the processing delay,
    /// so that a slow or failed leader does not shrink the window.
    fn get_ordering_delay(&self, now: Micros) -> Micros {
        self.committed_at.unwrap_or(now).saturating_sub(self.certified_at.unwrap_or(now))
    }

    /// Returns the time spent in dissemination and execution.
    fn get_processing_delay(&self, now: Micros) -> Micros {
        now - self.sealed_at - self.get_ordering_delay(now)
    }
}

pub struct LaneWindow {
    batches: VecDeque<PendingBatch>,
    executed_memory: RateMeter<{ 500 * MILLISECOND }>,
    certified_memory: RateMeter,
    /// The pending memory size that the rate of certification justifies.
    justified_memory: usize,
    initial_window: usize,
    ordering_delay: Micros,
    /// The round trip without queueing.
    base_round_trip: Option<Micros>,
    /// The time in which a full window is expected to execute, or zero if the window is not reduced.
    latency: Micros,
    own_pacer: RateLimiter,
    total_pacer: RateLimiter,
    forwarded_memory: RateMeter<{ 500 * MILLISECOND }>,
    /// The latest progress time at which the delay showed no queue.
    unqueued_at: Micros,
    above_target_since: Option<Micros>,
    updated_at: Micros,
}

impl LaneWindow {
    pub fn new() -> Self {
        Self {
            batches: VecDeque::new(),
            executed_memory: RateMeter::default(),
            certified_memory: RateMeter::default(),
            justified_memory: 0,
            initial_window: 0,
            ordering_delay: 0,
            base_round_trip: None,
            latency: 0,
            own_pacer: RateLimiter::new(PACING_BURST),
            total_pacer: RateLimiter::new(3 * PACING_BURST),
            forwarded_memory: RateMeter::default(),
            unqueued_at: 0,
            above_target_since: None,
            updated_at: 0,
        }
    }

    /// Returns when the lane may take the next request of its own terminals.
    pub fn get_ready_at(&self) -> Micros {
        self.own_pacer.get_ready_at()
    }

    /// Returns the window for the own terminals. Forwards do not count, so they only fill what is left.
    pub fn get_own_window(&self, context: &Context) -> usize {
        let forwarded_memory = self.forwarded_memory.get_rate(context.now) * self.latency / SECOND;
        (context.lane_window + forwarded_memory as usize).min(self.get_growth_limit(4))
    }

    /// Returns the window up to which forwards are accepted.
    pub fn get_forward_window(&self, context: &Context) -> usize {
        context.lane_window.min(self.get_growth_limit(3))
    }

    /// Returns the window up to which forwards are invited. The margin holds those that are on their
    /// way when the lane's status changes.
    pub fn get_advertised_window(&self, context: &Context) -> usize {
        (context.lane_window / 4 * 3).min(self.get_growth_limit(2))
    }

    /// Lets the lane's rate grow only as fast as its batches are certified, as in TCP's slow start.
    /// The window reacts to executed batches, which is seconds late after a large step of the load.
    fn get_growth_limit(&self, initial_window_count: usize) -> usize {
        self.justified_memory + self.initial_window * initial_window_count
    }

    /// Records that own batches of `memory_bytes` have become weakly certified since the last call.
    pub fn record_certification(&mut self, context: &Context, lane: &Lane, memory_bytes: usize) {
        let timing = &context.timing;
        self.certified_memory.add_amount(context.now, memory_bytes as u64);
        let round_trip =
            timing.round_trip.min(self.base_round_trip.unwrap_or(0) + MAX_ROUND_TRIP_STEP);
        let delay = 2 * round_trip + timing.batch_interval + GROWTH_QUEUEING_DELAY;
        self.initial_window = ((context.limits.send_window as u64).saturating_mul(delay)
            / INITIAL_FILL_DURATION) as usize;
        // With f members down, full certification would follow the slowest of the others.
        let certified = lane.batches.values().filter(|pending| pending.is_weakly_certified);
        self.justified_memory = (self.certified_memory.get_rate(context.now) * delay / SECOND)
            as usize
            + certified.map(|pending| compute_batch_memory(&pending.batch)).sum::<usize>();
    }

    /// Paces the lane at 1.25 windows for each latency. If all lanes refilled their windows at once,
    /// one block would take everything, and links and executors would be idle in turn.
    fn compute_pacing_cost(&self, context: &Context, memory_bytes: usize) -> Nanos {
        (self.latency * NANOS_PER_MICRO / 5 * 4).saturating_mul(memory_bytes as u64)
            / context.lane_window as u64
    }

    pub fn charge_own_request(&mut self, context: &Context, memory_bytes: usize) {
        let cost = self.compute_pacing_cost(context, memory_bytes);
        self.own_pacer.charge_cost(context.now, cost);
        self.total_pacer.charge_cost(context.now, cost);
    }

    pub fn can_take_forward(&self, now: Micros) -> bool {
        self.total_pacer.is_ready(now)
    }

    pub fn charge_forward(&mut self, context: &Context, memory_bytes: usize) {
        self.total_pacer.charge_cost(context.now, self.compute_pacing_cost(context, memory_bytes));
        self.forwarded_memory.add_amount(context.now, memory_bytes as u64);
    }

    /// Returns whether all recent own batches have queued on their way to the peers.
    pub fn is_queueing(&self, context: &Context) -> bool {
        context.progress.get_time() > self.unqueued_at + DETECTION_INTERVAL
    }

    /// Records the stages that own batches have reached since the previous call.
    pub fn record_stages(&mut self, now: Micros, lane: &Lane, sealed_position: u64) {
        let known_position = self.batches.back().map_or(0, |batch| batch.position);
        if sealed_position > known_position.max(lane.executed.position) {
            self.batches.push_back(PendingBatch {
                position: sealed_position,
                sealed_at: now,
                certified_at: None,
                committed_at: None,
            });
        }
        let certified_position = lane.ordering.get_certified_position();
        for batch in &mut self.batches {
            if batch.position <= certified_position {
                batch.certified_at.get_or_insert(now);
            }
            if batch.position <= lane.ordering.committed_position {
                batch.committed_at.get_or_insert(now);
            }
        }
    }

    pub fn is_reduced(&self) -> bool {
        self.latency > 0
    }

    /// Records that execution waits for a batch. That time is no queueing of the own lane.
    pub fn record_missing_batch(&mut self) {
        self.batches.iter_mut().for_each(|batch| batch.committed_at = None);
    }

    /// Records a block that has executed `memory_bytes`, and returns when its last own batch was sealed.
    pub fn record_block(
        &mut self,
        context: &mut Context,
        lane: &Lane,
        memory_bytes: usize,
    ) -> Option<Micros> {
        let now = context.now;
        self.executed_memory.add_amount(now, memory_bytes as u64);
        let queued_delay = (2 * context.timing.round_trip
            + 4 * context.environment.sync_us
            + 2 * context.timing.batch_interval
            + MIN_QUEUEING_DELAY)
            .min(self.base_round_trip.map_or(Micros::MAX, |base| 2 * base + TARGET_QUEUEING_DELAY));
        if (self.batches.front())
            .is_none_or(|batch| batch.certified_at.unwrap_or(now) < batch.sealed_at + queued_delay)
        {
            self.unqueued_at = context.progress.get_time();
        }
        let count = self.batches.partition_point(|batch| batch.position <= lane.executed.position);
        // Loss and pauses delay some batches. Only a standing queue also delays the fastest.
        let fastest = self.batches.drain(..count).next_back()?;
        update_average(&mut self.ordering_delay, fastest.get_ordering_delay(now));
        self.update_window(context, lane.pending_memory, &fastest);
        Some(fastest.sealed_at)
    }

    fn update_round_trip(&mut self, context: &Context, elapsed: Micros) -> Micros {
        let (measured, is_reduced) = (context.timing.round_trip, self.is_reduced());
        let rise = elapsed / ROUND_TRIP_RISE_DIVISOR / if is_reduced { 16 } else { 1 };
        let base = self.base_round_trip.filter(|_| !context.timing.has_round_trip_jumped());
        let round_trip = base.map_or(measured, |base| measured.min(base + rise));
        self.base_round_trip = (round_trip > 0).then_some(round_trip);
        round_trip
    }

    fn update_window(
        &mut self,
        context: &mut Context,
        pending_memory: usize,
        batch: &PendingBatch,
    ) {
        let (now, time) = (context.now, context.progress.get_time());
        let delay = batch.get_processing_delay(now);
        let elapsed = time - std::mem::replace(&mut self.updated_at, time);
        let round_trip = self.update_round_trip(context, elapsed);
        let target = 2 * round_trip + TARGET_QUEUEING_DELAY;
        let ordering_delay = self.ordering_delay.min(3 * round_trip + MAX_ORDERING_MARGIN);
        let latency = context.timing.batch_interval + target + ordering_delay;
        let previous = context.lane_window as u64;
        let (pending_memory, rate) = (pending_memory as u64, self.executed_memory.get_rate(now));
        let has_backlog = pending_memory
            >= (previous / 2).min(rate.saturating_mul(latency + MIN_BACKLOG_DURATION) / SECOND);
        let adjusted = if delay < target {
            self.above_target_since = None;
            previous
                + previous.saturating_mul(target - delay) / target * elapsed.min(latency) / latency
        } else if time < *self.above_target_since.get_or_insert(time) + DETECTION_INTERVAL
            || !has_backlog
        {
            previous
        } else {
            previous.min(pending_memory.saturating_mul(target) / delay)
        };
        // By Little's law this sustains the current throughput with a processing delay of `target`.
        let sustaining = rate.saturating_mul(latency) / SECOND;
        let max_window = context.limits.send_window;
        context.lane_window =
            (adjusted.max(sustaining) as usize).clamp(MIN_QUEUE_MEMORY, max_window);
        self.latency = if context.lane_window < max_window { latency } else { 0 };
    }
}

/// Limits each lane that exceeds 1.5 times `context.lane_window` to half the median memory size, until
/// its backlog is gone. It would otherwise take the capacity that the correct lanes give up.
pub fn enforce_window(context: &Context, lanes: &mut [Lane]) {
    let median = compute_median(lanes.iter().map(|lane| lane.pending_memory));
    let min_backlog = (median / 2 * 3).max(context.limits.send_window / FLOOD_WINDOW_DIVISOR);
    for lane in lanes.iter_mut().filter(|lane| lane.owner != context.keyring.own_id) {
        let has_exceeded =
            lane.has_memory_limit() || lane.pending_memory > context.lane_window / 2 * 3;
        lane.set_memory_limit(
            (has_exceeded && lane.pending_memory > min_backlog).then_some(1 + median / 2),
        );
    }
}
