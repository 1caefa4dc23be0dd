//! What another lane offers as the target of forwards, and what this replica has measured of it.

use wulan_types::{MILLISECOND, Micros, Request, SECOND};

use super::grants::{EXCESS_TIME_CONSTANT, ForwardQuota};
use crate::LaneStatus;
use crate::context::Context;
use crate::rate::RateMeter;

const MAX_LAG: Micros = 200 * MILLISECOND;
/// Lag decays without samples, so a lane that has recovered is tried again.
const LAG_TIME_CONSTANT: Micros = 4 * SECOND;
/// A delay of this or half a batch interval halves a target's preference. Three times that leaves a tenth.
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
    sent_weight: RateMeter<SENT_TIME_CONSTANT>,
    outstanding_weight: usize,
    /// The target counts declined forwards against the grant for a while.
    declined_weight: RateMeter<EXCESS_TIME_CONSTANT>,
    /// Limits `outstanding_weight` from the first failure on, whatever the target claims.
    max_outstanding_weight: Option<usize>,
    /// A grant may hold seconds of the lane's request rate. Declined requests would wait ahead of
    /// the entry queue, where no bank has a share and no delay is bounded.
    quota: ForwardQuota,
}

impl ForwardTarget {
    /// Returns the weight that may still be sent. The last request may exceed it.
    pub fn get_credit(&self, now: Micros) -> usize {
        let is_usable = self.status.spare_percent > 0
            && self.quota.is_ready(now)
            && self.max_outstanding_weight.is_none_or(|limit| self.outstanding_weight <= limit);
        let grant = if is_usable { self.status.grant_bytes as usize } else { 0 };
        grant.saturating_sub(self.outstanding_weight + self.declined_weight.get_total(now) as usize)
    }

    pub fn get_status(&self) -> LaneStatus {
        self.status
    }

    pub fn record_status(&mut self, now: Micros, status: LaneStatus) {
        (self.status, self.status_at) = (status, now);
    }

    pub fn record_decline(&mut self, now: Micros, weight: usize) {
        self.declined_weight.add_amount(now, weight as u64);
        self.status.grant_bytes = 0;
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

    /// Returns the recent weight, with `weight` more, divided by the target's preference. Choosing
    /// the lowest score divides the forwards in proportion to the preferences.
    pub fn compute_score(&self, context: &Context, weight: usize, excess_delay: Micros) -> u64 {
        let sent_weight = self.sent_weight.get_rate(context.now) * SENT_TIME_CONSTANT / SECOND;
        let halving_delay = MIN_HALVING_DELAY.max(context.timing.batch_interval / 2);
        let penalty_percent = 100 + (10 * excess_delay.min(SECOND) / halving_delay).pow(2);
        (sent_weight + weight as u64) * penalty_percent
            / u64::from(self.status.spare_percent.clamp(1, 100))
    }

    pub fn record_forward(&mut self, context: &Context, requests: &[Request], weight: usize) {
        self.quota.admit_requests(context, requests);
        self.sent_weight.add_amount(context.now, weight as u64);
        self.outstanding_weight += weight;
    }

    /// The estimate rises faster than it falls, so it lies near the upper tail.
    pub fn record_execution(&mut self, weight: usize, lag: Micros) {
        let divisor = if lag > self.lag { 4 } else { 16 };
        self.lag = ((divisor - 1) * self.lag + lag.min(MAX_LAG)) / divisor;
        self.outstanding_weight -= weight;
        self.max_outstanding_weight =
            self.max_outstanding_weight.map(|limit| limit.saturating_add(weight / 2));
    }

    /// Records the lag so far of a forward that is still outstanding.
    pub fn record_overdue(&mut self, lag: Micros) {
        self.lag = self.lag.max(lag / 2).min(MAX_LAG);
    }

    /// Records a declined or hedged forward that has lost `delay`. The losses add up, so that a
    /// target cannot keep a low lag by failing quickly.
    pub fn record_failure(&mut self, weight: usize, delay: Micros) {
        self.lag = (self.lag + delay / 4).min(MAX_LAG);
        self.outstanding_weight -= weight;
        self.max_outstanding_weight = Some(self.outstanding_weight);
    }

    pub fn decay_penalties(&mut self, now: Micros, elapsed: Micros) {
        self.declined_weight.add_amount(now, 0);
        self.lag = self.lag.saturating_mul(LAG_TIME_CONSTANT) / (LAG_TIME_CONSTANT + elapsed);
    }
}
