//! What another lane offers as the target of forwards, and what this replica has measured of it.

use wulan_types::{MILLISECOND, Micros, SECOND};

use crate::LaneStatus;
use crate::context::Context;
use crate::rate::RateMeter;

const MAX_LAG: Micros = 200 * MILLISECOND;
/// Lag decays without samples, so a lane that has recovered is tried again.
const LAG_TIME_CONSTANT: Micros = 4 * SECOND;
/// A delay of this or half a batch interval halves a target's weight. Three times that leaves a tenth.
const MIN_HALVING_DELAY: Micros = 5 * MILLISECOND;
const SENT_TIME_CONSTANT: Micros = 100 * MILLISECOND;

#[derive(Clone, Default)]
pub struct ForwardTarget {
    status: LaneStatus,
    /// Under load a status arrives in every batch interval, so a gap shows a pause or a crash.
    status_at: Micros,
    /// How much longer forwards take to execute here than in the fastest lanes. What delays all
    /// lanes alike, such as a stall or a longer round trip, does not change it.
    lag: Micros,
    sent_memory: RateMeter<SENT_TIME_CONSTANT>,
    outstanding_memory: usize,
    /// Limits `outstanding_memory` from the first failure on, whatever the target claims.
    max_outstanding_memory: Option<usize>,
}

impl ForwardTarget {
    /// The status does not count the forwards of the last round trip yet.
    pub fn has_credit(&self, context: &Context) -> bool {
        let sent_rate = self.sent_memory.get_rate(context.now);
        let free_bytes = self.status.get_free_bytes(context.keyring.own_id);
        self.status.spare_percent > 0
            && sent_rate * context.timing.round_trip / SECOND < free_bytes.into()
            && self.max_outstanding_memory.is_none_or(|limit| self.outstanding_memory <= limit)
    }

    pub fn get_status(&self) -> LaneStatus {
        self.status
    }

    pub fn record_status(&mut self, now: Micros, status: LaneStatus) {
        (self.status, self.status_at) = (status, now);
    }

    pub fn record_decline(&mut self) {
        (self.status.free_bytes, self.status.reserve) = (0, None);
    }

    pub fn get_status_time(&self) -> Micros {
        self.status_at
    }

    /// Discards a status from before `min_time`, and returns whether there is no later one.
    pub fn expire_status(&mut self, min_time: Micros) -> bool {
        if self.status_at < min_time {
            self.status = LaneStatus::default();
        }
        self.status_at < min_time
    }

    pub fn get_lag(&self) -> Micros {
        self.lag
    }

    /// Returns the lag plus the delays that it does not show yet.
    pub fn estimate_delay(&self, context: &Context) -> Micros {
        let status_delay =
            context.now.saturating_sub(self.status_at + 2 * context.timing.batch_interval);
        self.lag + status_delay + self.status.get_queueing_delay()
    }

    /// Returns the recent bytes, with `memory_bytes` more, divided by the target's weight. Choosing
    /// the lowest score divides the forwards in proportion to the weights.
    pub fn compute_score(
        &self,
        context: &Context,
        memory_bytes: usize,
        excess_delay: Micros,
    ) -> u64 {
        let sent_memory = self.sent_memory.get_rate(context.now) * SENT_TIME_CONSTANT / SECOND;
        let halving_delay = MIN_HALVING_DELAY.max(context.timing.batch_interval / 2);
        let penalty_percent = 100 + (10 * excess_delay.min(SECOND) / halving_delay).pow(2);
        (sent_memory + memory_bytes as u64) * penalty_percent
            / u64::from(self.status.spare_percent.clamp(1, 100))
    }

    pub fn record_forward(&mut self, now: Micros, memory_bytes: usize) {
        self.sent_memory.add_amount(now, memory_bytes as u64);
        self.outstanding_memory += memory_bytes;
    }

    /// The estimate rises faster than it falls, so it lies near the upper tail.
    pub fn record_execution(&mut self, memory_bytes: usize, lag: Micros) {
        let divisor = if lag > self.lag { 4 } else { 16 };
        self.lag = ((divisor - 1) * self.lag + lag.min(MAX_LAG)) / divisor;
        self.outstanding_memory -= memory_bytes;
        self.max_outstanding_memory =
            self.max_outstanding_memory.map(|limit| limit.saturating_add(memory_bytes / 2));
    }

    /// Records the lag so far of a forward that is still outstanding.
    pub fn record_overdue(&mut self, lag: Micros) {
        self.lag = self.lag.max(lag / 2).min(MAX_LAG);
    }

    /// Records a declined or hedged forward that has lost `delay`. The losses add up, so that a
    /// target cannot keep a low lag by failing quickly.
    pub fn record_failure(&mut self, memory_bytes: usize, delay: Micros) {
        self.lag = (self.lag + delay / 4).min(MAX_LAG);
        self.outstanding_memory -= memory_bytes;
        self.max_outstanding_memory = Some(self.outstanding_memory);
    }

    pub fn decay_lag(&mut self, elapsed: Micros) {
        self.lag = self.lag.saturating_mul(LAG_TIME_CONSTANT) / (LAG_TIME_CONSTANT + elapsed);
    }
}
