//! Whether one replica is avoided, and when it is compared with another.

use wulan_types::{Micros, SECOND};

/// An avoidance that nothing renews ends after this time.
const AVOIDANCE_DURATION: Micros = 30 * SECOND;
/// How long no receipt ends the avoidance of a replica that sent an invalid answer.
const QUARANTINE_DURATION: Micros = 10 * SECOND;
/// The same for a replica that fails again soon after its recovery. It doubles each time.
const BACKOFF_RANGE: (Micros, Micros) = (2 * SECOND, 60 * SECOND);
const DELAY_REPORT_DURATION: Micros = 5 * SECOND;
/// One late request outweighs this many timely ones.
const LATE_PENALTY: u32 = 4;
const MAX_PENALTY: u32 = 3 * LATE_PENALTY;

/// What a late request says about the replica that got it first.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum DelayCause {
    Unexplained,
    /// The replica answered one ordinary latency after a hedge, as it would if it ordered nothing.
    AfterHedge,
    /// Another replica answered first.
    Outperformed,
}

#[derive(Clone, Default)]
pub(crate) struct ReplicaHealth {
    /// The latest transmission that the replica has answered with a receipt.
    latest_answered_send: Option<Micros>,
    penalty: u32,
    /// Another replica was timely while this one has a penalty, so the cluster is not the cause.
    is_outperformed: bool,
    avoided_until: Micros,
    /// Only the receipt of a request that was sent from this time on ends the avoidance.
    recoverable_from: Micros,
    backoff: Micros,
    /// A failure before this time doubles `backoff`.
    probation_until: Micros,
    next_probe_at: Micros,
    delay_reported_until: Micros,
}

impl ReplicaHealth {
    pub fn is_avoided(&self, now: Micros) -> bool {
        now < self.avoided_until
    }

    /// Returns whether a late request at this replica is probably not the cluster's fault.
    pub fn is_suspected(&self, now: Micros) -> bool {
        self.is_outperformed || self.is_avoided(now)
    }

    /// Returns whether the replica has answered a request that was sent after `time`.
    pub fn has_answered_after(&self, time: Micros) -> bool {
        self.latest_answered_send > Some(time)
    }

    pub fn record_delay_report(&mut self, now: Micros) {
        self.delay_reported_until = now + DELAY_REPORT_DURATION;
    }

    pub fn has_reported_delay(&self, now: Micros) -> bool {
        now < self.delay_reported_until
    }

    /// Starts or renews the avoidance.
    pub fn record_failure(&mut self, now: Micros) {
        if !self.is_avoided(now) {
            let doubled = (2 * self.backoff).clamp(BACKOFF_RANGE.0, BACKOFF_RANGE.1);
            self.backoff = if now < self.probation_until { doubled } else { 0 };
            self.recoverable_from = now + self.backoff;
            self.next_probe_at = self.recoverable_from + SECOND;
        }
        self.avoided_until = now.max(self.recoverable_from) + AVOIDANCE_DURATION;
        (self.penalty, self.is_outperformed) = (0, false);
    }

    pub fn record_invalid_answer(&mut self, now: Micros) {
        self.record_failure(now);
        self.recoverable_from = self.recoverable_from.max(now + QUARANTINE_DURATION);
        self.next_probe_at = self.next_probe_at.max(self.recoverable_from);
    }

    /// Records that the replica was the first to answer a request that it got at `sent_at`.
    pub fn record_receipt(&mut self, now: Micros, sent_at: Micros) {
        self.latest_answered_send = self.latest_answered_send.max(Some(sent_at));
        if self.is_avoided(now) && sent_at >= self.recoverable_from {
            (self.avoided_until, self.probation_until) = (now, now + AVOIDANCE_DURATION);
        }
    }

    pub fn record_timely_request(&mut self) {
        self.penalty = self.penalty.saturating_sub(1);
        self.is_outperformed &= self.penalty > 0;
    }

    /// Records a request that the replica got first, and answered late or not at all.
    pub fn record_late_request(&mut self, now: Micros, cause: DelayCause) {
        if self.is_avoided(now) {
            return;
        }
        let weight = if cause == DelayCause::AfterHedge { 4 } else { 1 };
        self.penalty = self.penalty.saturating_add(weight * LATE_PENALTY);
        self.is_outperformed |= cause == DelayCause::Outperformed;
        if self.is_outperformed && self.penalty >= MAX_PENALTY {
            self.record_failure(now);
        }
    }

    /// Records a request that went to this replica and another at once. If it was late too, the
    /// cause is the cluster. Otherwise two more late requests start an avoidance.
    pub fn record_probe(&mut self, is_timely: bool) {
        (self.penalty, self.is_outperformed) = (u32::from(is_timely) * LATE_PENALTY, is_timely);
    }

    /// Returns the number of recent late requests, less a share of the timely ones.
    pub fn count_late_requests(&self) -> u32 {
        self.penalty / LATE_PENALTY
    }

    /// Returns whether a probe is due, and if so schedules the next one after `interval`.
    pub fn claim_probe(&mut self, now: Micros, interval: Micros) -> bool {
        let is_due = now >= self.next_probe_at;
        if is_due {
            self.next_probe_at = now + interval;
            if self.is_avoided(now) {
                self.record_failure(now);
            }
        }
        is_due
    }
}
