//! Limits the own lane's pending memory size, so that an excess of load waits in the entry queue and not
//! in links, disks and verifiers, where it would delay votes and could not be refused.

use std::collections::VecDeque;

use wulan_types::{MILLISECOND, Micros, NANOS_PER_MICRO, RateLimiter, SECOND};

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
/// Votes queue too, so the window allows only this much ordering delay beyond three round trips.
const MAX_ORDERING_MARGIN: Micros = 150 * MILLISECOND;
/// An idle lane starts at the rate that fills the largest window in this time.
const INITIAL_FILL_DURATION: Micros = 3 * SECOND;
/// The certification delay, beyond two round trips, up to which a lane's rate may grow.
const GROWTH_QUEUEING_DELAY: Micros = 200 * MILLISECOND;
/// While the CPU is exhausted, a window holds what executes in this time, plus the largest window
/// divided by `EXHAUSTED_WINDOW_DIVISOR`.
const EXHAUSTED_BACKLOG_DURATION: Micros = 2 * SECOND;
const EXHAUSTED_WINDOW_DIVISOR: usize = 128;
/// Blocks execute in a poll. So this long without one, while own batches are pending, shows that the
/// core thread is exhausted, although other cores may be idle.
const SLOW_POLL_DURATION: Micros = 100 * MILLISECOND;
/// Without it, a busy core thread would sometimes lack requests.
const SLOW_POLL_MARGIN: Micros = 200 * MILLISECOND;
/// The limit after a slow poll doubles this often. Lifting it at once would admit the whole entry queue.
const SLOW_POLL_DOUBLING_INTERVAL: Micros = 2 * SECOND;
/// Large blocks arrive in bursts, whose rate over a shorter time would admit the next large block.
const SUSTAINED_TIME_CONSTANT: Micros = 2 * SECOND;
/// A lane floods only with more than the largest window divided by this.
const FLOOD_WINDOW_DIVISOR: usize = 8;
const PACING_BURST: Micros = 30 * MILLISECOND;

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
    sustained_memory: RateMeter<SUSTAINED_TIME_CONSTANT>,
    certified_memory: RateMeter,
    /// The pending memory size that executes within the target delay.
    delay_limit: usize,
    /// The pending memory size that the rate of certification justifies, as in TCP's slow start.
    /// `delay_limit` reacts to executed batches, which is seconds late after a large step of the load.
    growth_limit: usize,
    ordering_delay: Micros,
    queueing_delay: Micros,
    /// The time in which a full window is expected to execute, or zero if the window is not reduced.
    latency: Micros,
    pacer: RateLimiter,
    polled_at: Micros,
    /// The pending memory size at `polled_at`.
    polled_memory: usize,
    slow_poll_at: Option<Micros>,
    /// The latest progress time at which the delay showed no queue.
    unqueued_at: Micros,
    above_target_since: Option<Micros>,
    updated_at: Micros,
}

impl LaneWindow {
    pub fn new(context: &Context) -> Self {
        Self {
            batches: VecDeque::new(),
            executed_memory: RateMeter::default(),
            sustained_memory: RateMeter::default(),
            certified_memory: RateMeter::default(),
            delay_limit: context.limits.send_window,
            growth_limit: 0,
            ordering_delay: 0,
            queueing_delay: 0,
            latency: 0,
            pacer: RateLimiter::new(PACING_BURST),
            polled_at: 0,
            polled_memory: 0,
            slow_poll_at: None,
            unqueued_at: 0,
            above_target_since: None,
            updated_at: 0,
        }
    }

    pub fn get_size(&self) -> usize {
        self.delay_limit.min(self.growth_limit)
    }

    /// Returns the size up to which the lane takes forwards. Once its oldest batch is late, that is
    /// what executes in time. The window shrinks only later, and a flood would fill it meanwhile.
    pub fn get_forward_size(&self, context: &Context) -> usize {
        let (target, latency) = self.compute_target_delays(context);
        match self.batches.front() {
            Some(oldest) if oldest.get_processing_delay(context.now) > target => {
                let rate = self.executed_memory.get_rate(context.now);
                self.get_size().min((rate.saturating_mul(latency) / SECOND) as usize)
            }
            _ => self.get_size(),
        }
    }

    /// Returns the uncertified memory size that the lane has shown to deliver in time. It doubles
    /// with each round trip in which the peers keep up.
    pub fn get_deliverable_memory(&self, context: &Context) -> usize {
        let rate = self.certified_memory.get_rate(context.now);
        MIN_QUEUE_MEMORY
            + (rate.saturating_mul(2 * context.timing.get_certification_timeout()) / SECOND)
                as usize
    }

    /// Returns the processing delay that the window permits, and the latency of a batch with it.
    fn compute_target_delays(&self, context: &Context) -> (Micros, Micros) {
        let round_trip = context.timing.base_round_trip;
        let target = 2 * round_trip + TARGET_QUEUEING_DELAY;
        let ordering_delay = self.ordering_delay.min(3 * round_trip + MAX_ORDERING_MARGIN);
        (target, context.timing.batch_interval + target + ordering_delay)
    }

    /// Records that own batches of `memory_bytes` have become weakly certified since the last call.
    pub fn record_certification(&mut self, context: &Context, lane: &Lane, memory_bytes: usize) {
        let timing = &context.timing;
        self.certified_memory.add_amount(context.now, memory_bytes as u64);
        let delay = 2 * timing.base_round_trip + timing.batch_interval + GROWTH_QUEUEING_DELAY;
        let initial_rate = context.limits.send_window as u64 / (INITIAL_FILL_DURATION / SECOND);
        // The links may be far slower than that rate, so it counts only until a certification is due.
        let initial_bytes = (initial_rate * timing.get_certification_timeout() / SECOND)
            .max(MIN_QUEUE_MEMORY as u64)
            .min(initial_rate * delay / SECOND);
        let rate = self.certified_memory.get_rate(context.now);
        // With f members down, full certification would follow the slowest of the others.
        let certified = lane.batches.values().filter(|pending| pending.is_weakly_certified);
        self.growth_limit = (initial_bytes + rate.saturating_mul(delay) / SECOND) as usize
            + certified.map(|pending| compute_batch_memory(&pending.batch)).sum::<usize>();
        let minimum = MIN_QUEUE_MEMORY.max(context.limits.send_window / EXHAUSTED_WINDOW_DIVISOR);
        // Certifying more batches then takes the CPU time that the commit of the earlier ones needs,
        // and `delay_limit` falls only after that commit.
        if context.is_cpu_exhausted() {
            let rate = self.executed_memory.get_rate(context.now);
            let backlog = (rate.saturating_mul(EXHAUSTED_BACKLOG_DURATION) / SECOND) as usize;
            self.growth_limit = self.growth_limit.min(minimum + backlog);
        }
        if context.now > self.polled_at + SLOW_POLL_DURATION && self.polled_memory > minimum / 4 {
            self.slow_poll_at = Some(context.now);
        }
        self.growth_limit = self.growth_limit.min(self.compute_slow_poll_limit(context, minimum));
    }

    /// Returns `minimum` plus what executes within the target latency, if a recent poll was slow.
    /// Votes wait for such polls too, so `delay_limit` takes their delay for the leader's.
    fn compute_slow_poll_limit(&self, context: &Context, minimum: usize) -> usize {
        let Some(slow_poll_at) = self.slow_poll_at else { return usize::MAX };
        let (_, latency) = self.compute_target_delays(context);
        let executed_memory = self.sustained_memory.get_total(context.now);
        let backlog = (executed_memory.saturating_mul(latency + SLOW_POLL_MARGIN)
            / SUSTAINED_TIME_CONSTANT) as usize;
        let doubling_count = ((context.now - slow_poll_at) / SLOW_POLL_DOUBLING_INTERVAL).min(32);
        (minimum + backlog).saturating_mul(1 << doubling_count)
    }

    /// Paces the lane at 1.25 windows for each latency. If all lanes refilled their windows at once,
    /// one block would take everything, and links and executors would be idle in turn.
    pub fn charge_pacer(&mut self, now: Micros, memory_bytes: usize) {
        let cost = (self.latency * NANOS_PER_MICRO / 5 * 4).saturating_mul(memory_bytes as u64)
            / self.delay_limit as u64;
        // A busy replica polls rarely, and must not lose the rate since its previous poll.
        self.pacer.charge_cost(self.polled_at.max(now.saturating_sub(DETECTION_INTERVAL)), cost);
    }

    /// Returns when the pacer lets the lane take the next request of its own terminals.
    pub fn get_ready_at(&self) -> Micros {
        self.pacer.get_ready_at()
    }

    /// Returns whether all recent own batches have queued on their way to the peers.
    pub fn is_queueing(&self, context: &Context) -> bool {
        context.progress.get_time() > self.unqueued_at + DETECTION_INTERVAL
    }

    /// Returns the mean time that recent own batches spent in queues until their certification.
    pub fn get_queueing_delay(&self) -> Micros {
        self.queueing_delay
    }

    /// Records the stages that own batches have reached since the previous call.
    pub fn record_stages(&mut self, context: &Context, lane: &Lane, sealed_position: u64) {
        let now = context.now;
        (self.polled_at, self.polled_memory) = (now, lane.pending_memory);
        let known_position = self.batches.back().map_or(0, |batch| batch.position);
        if sealed_position > known_position.max(lane.executed.position) {
            self.batches.push_back(PendingBatch {
                position: sealed_position,
                sealed_at: now,
                certified_at: None,
                committed_at: None,
            });
        }
        let certified_position = lane.ordering.available.get_position();
        let unqueued_delay =
            context.timing.base_round_trip * 3 / 2 + 2 * context.environment.sync_us;
        for batch in &mut self.batches {
            if batch.position <= certified_position && batch.certified_at.is_none() {
                batch.certified_at = Some(now);
                let sample = (now - batch.sealed_at).saturating_sub(unqueued_delay);
                update_average(&mut self.queueing_delay, sample.min(TARGET_QUEUEING_DELAY));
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
        context: &Context,
        lane: &Lane,
        memory_bytes: usize,
    ) -> Option<Micros> {
        let now = context.now;
        self.executed_memory.add_amount(now, memory_bytes as u64);
        self.sustained_memory.add_amount(now, memory_bytes as u64);
        let queued_delay = (2 * context.timing.round_trip
            + 4 * context.environment.sync_us
            + 2 * context.timing.batch_interval
            + MIN_QUEUEING_DELAY)
            .min(2 * context.timing.base_round_trip + TARGET_QUEUEING_DELAY);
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

    fn update_window(&mut self, context: &Context, pending_memory: usize, batch: &PendingBatch) {
        let (now, time) = (context.now, context.progress.get_time());
        let delay = batch.get_processing_delay(now);
        let elapsed = time - std::mem::replace(&mut self.updated_at, time);
        let (target, latency) = self.compute_target_delays(context);
        let previous = self.delay_limit as u64;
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
        self.delay_limit = (adjusted.max(sustaining) as usize).clamp(MIN_QUEUE_MEMORY, max_window);
        self.latency = if self.delay_limit < max_window { latency } else { 0 };
    }

    /// Limits each lane that exceeds 1.5 times `delay_limit` to half the median memory size, until
    /// its backlog is gone. It would otherwise take the capacity that the correct lanes give up.
    pub fn restrict_flooding_lanes(&self, context: &Context, lanes: &mut [Lane]) {
        let median = compute_median(lanes.iter().map(|lane| lane.pending_memory));
        let min_backlog = (median / 2 * 3).max(context.limits.send_window / FLOOD_WINDOW_DIVISOR);
        for lane in lanes.iter_mut().filter(|lane| lane.owner != context.keyring.own_id) {
            let has_exceeded =
                lane.has_memory_limit() || lane.pending_memory > self.delay_limit / 2 * 3;
            lane.set_memory_limit(
                (has_exceeded && lane.pending_memory > min_backlog).then_some(1 + median / 2),
            );
        }
    }
}
