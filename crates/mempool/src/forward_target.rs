//! What this replica has measured of another lane as the target of forwards.

use wulan_types::{MILLISECOND, Micros, Nanos, SECOND};

use crate::LaneStatus;
use crate::context::Context;
use crate::rate::RateMeter;

/// The lag that is as bad as the median load.
const MEDIAN_LOAD_LAG: Micros = 12 * MILLISECOND;
/// The same for each median load beyond 1.25 of them.
const EXCESS_LOAD_LAG: Micros = 600 * MILLISECOND;
const QUEUEING_LAG: Micros = 100 * MILLISECOND;
const MAX_LAG: Micros = 200 * MILLISECOND;
/// A target gets no more forwards if it has sent no status for this long after one.
const STATUS_TIMEOUT: Micros = 500 * MILLISECOND;
/// Lag decays without samples, so a lane that has recovered is tried again.
const LAG_TIME_CONSTANT: Micros = 4 * SECOND;

#[derive(Clone, Default)]
pub struct ForwardTarget {
    status: LaneStatus,
    /// Under load a status arrives in every batch interval, so a gap shows a pause or a crash.
    status_at: Micros,
    /// The time of the first forward since `status_at`.
    unanswered_since: Option<Micros>,
    /// Whether the epoch orders this lane a round trip later than the active ones.
    pub is_inactive: bool,
    /// Whether the leader does the same, because the lane has made voters wait.
    pub is_delayed: bool,
    /// How much longer forwards take to execute here than in the fastest lanes. What delays all
    /// lanes alike, such as a stall or a longer round trip, does not change it.
    lag: Micros,
    load: RateMeter,
    /// The part of `load` that this replica has forwarded.
    own_load: RateMeter<{ 100 * MILLISECOND }>,
    /// The cost of the forwards that `load` counts, and that no batch has matched yet.
    unmatched_cost: Nanos,
    outstanding_memory: usize,
    /// Limits `outstanding_memory` from the first failure on.
    window: Option<usize>,
}

impl ForwardTarget {
    pub fn has_capacity(&self, now: Micros) -> bool {
        self.status.accepts_forwards
            && self.unanswered_since.is_none_or(|time| now < time + STATUS_TIMEOUT)
            && self.window.is_none_or(|window| self.outstanding_memory <= window)
    }

    pub fn get_status(&self) -> LaneStatus {
        self.status
    }

    pub fn record_status(&mut self, now: Micros, status: LaneStatus) {
        (self.status, self.status_at, self.unanswered_since) = (status, now, None);
    }

    pub fn get_lag(&self) -> Micros {
        self.lag
    }

    pub fn get_load(&self, now: Micros) -> u64 {
        self.load.get_rate(now)
    }

    pub fn get_own_load(&self, now: Micros) -> u64 {
        self.own_load.get_rate(now)
    }

    /// Returns the expected extra delay, plus a term that spreads the load. The lowest score wins.
    /// `random` changes the load by up to an eighth, so that the senders do not all choose the same lane.
    pub fn compute_score(&self, context: &Context, median_load: u64, random: u8) -> Micros {
        let (now, timing) = (context.now, &context.timing);
        let status_delay = now.saturating_sub(self.status_at + 2 * timing.batch_interval);
        let ordering_delay =
            if self.is_inactive || self.is_delayed { timing.round_trip } else { 0 };
        let queueing_delay = if self.status.is_queueing { QUEUEING_LAG } else { 0 };
        let load = self.get_load(now) * (896 + u64::from(random)) / 1_024;
        let excess = load.saturating_sub(median_load + median_load / 4);
        let load_term = (load * MEDIAN_LOAD_LAG + excess * EXCESS_LOAD_LAG) / median_load.max(1);
        self.lag + status_delay + ordering_delay + queueing_delay + load_term
    }

    pub fn record_batch(&mut self, now: Micros, cost: Nanos) {
        self.load.add_amount(now, cost.saturating_sub(self.unmatched_cost));
        self.unmatched_cost = self.unmatched_cost.saturating_sub(cost);
    }

    pub fn record_forward(&mut self, now: Micros, cost: Nanos, memory_bytes: usize) {
        self.load.add_amount(now, cost);
        self.own_load.add_amount(now, cost);
        self.unanswered_since.get_or_insert(now);
        self.unmatched_cost += cost;
        self.outstanding_memory += memory_bytes;
    }

    /// The estimate rises faster than it falls, so it lies near the upper tail.
    pub fn record_execution(&mut self, memory_bytes: usize, lag: Micros) {
        let divisor = if lag > self.lag { 4 } else { 16 };
        self.lag = ((divisor - 1) * self.lag + lag.min(MAX_LAG)) / divisor;
        self.outstanding_memory -= memory_bytes;
        self.window = self.window.map(|window| window.saturating_add(memory_bytes / 2));
    }

    /// Records the lag so far of a forward that is still outstanding.
    pub fn record_overdue(&mut self, lag: Micros) {
        self.lag = self.lag.max(lag / 2).min(MAX_LAG);
    }

    /// Records a declined or hedged forward that has lost `delay`. The losses add up, so that a
    /// target cannot keep a low lag by failing quickly.
    pub fn record_failure(&mut self, memory_bytes: usize, delay: Micros) {
        self.lag = (self.lag + delay / 4).min(MAX_LAG);
        self.unmatched_cost = 0;
        self.outstanding_memory -= memory_bytes;
        self.window = Some(self.outstanding_memory);
    }

    pub fn decay_lag(&mut self, elapsed: Micros) {
        self.lag = self.lag.saturating_mul(LAG_TIME_CONSTANT) / (LAG_TIME_CONSTANT + elapsed);
    }
}
