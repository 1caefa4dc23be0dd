//! What the terminals of one [`crate::Cluster`] know about the replicas, and which copies they may
//! send. `journal/replica-selector.md` has the reasons.

mod breaker;
mod budget;
mod latency;

use std::sync::LazyLock;

use wulan_types::{Micros, ReplicaId, SECOND, get_fault_bound};

use self::breaker::CircuitBreaker;
use self::budget::RetryBudget;
use self::latency::LatencyEstimate;
pub(crate) use self::latency::{compute_late_threshold, compute_remote_threshold};

const BUSY_LIFETIME: Micros = 2 * SECOND;
const SERVICE_WINDOW: Micros = 30 * SECOND;
const DELAY_REPORT_LIFETIME: Micros = 5 * SECOND;
/// One replica gets one copy from the budget's reserve in this time, so a search reaches f others.
const SEARCH_INTERVAL: Micros = 5 * SECOND;

#[derive(Clone, Default)]
struct ReplicaState {
    breaker: CircuitBreaker,
    /// The latest transmission that the replica has answered with a receipt.
    latest_answered_send: Option<Micros>,
    busy_until: Micros,
    delayed_until: Micros,
    next_search_at: Micros,
    next_probe_at: Micros,
}

pub(crate) struct ReplicaSelector {
    pub latency: LatencyEstimate,
    budget: RetryBudget,
    replicas: Vec<ReplicaState>,
    fault_bound: usize,
}

impl ReplicaSelector {
    pub fn new(replica_count: usize) -> Self {
        Self {
            latency: LatencyEstimate::default(),
            budget: RetryBudget::new(get_fault_bound(replica_count)),
            replicas: vec![ReplicaState::default(); replica_count],
            fault_bound: get_fault_bound(replica_count),
        }
    }

    /// Follows a committee of `replicas`.
    pub fn set_replicas(&mut self, replicas: &[ReplicaId]) {
        let fault_bound = get_fault_bound(replicas.len());
        if std::mem::replace(&mut self.fault_bound, fault_bound) != fault_bound {
            self.budget = RetryBudget::new(fault_bound);
        }
    }

    fn get_state(&self, replica: ReplicaId) -> &ReplicaState {
        static UNUSED: LazyLock<ReplicaState> = LazyLock::new(ReplicaState::default);
        self.replicas.get(usize::from(replica)).unwrap_or(&UNUSED)
    }

    fn get_state_mut(&mut self, replica: ReplicaId) -> &mut ReplicaState {
        if self.replicas.len() <= usize::from(replica) {
            self.replicas.resize(usize::from(replica) + 1, ReplicaState::default());
        }
        &mut self.replicas[usize::from(replica)]
    }

    pub fn get_breaker_mut(&mut self, replica: ReplicaId) -> &mut CircuitBreaker {
        &mut self.get_state_mut(replica).breaker
    }

    pub fn is_avoided(&self, now: Micros, replica: ReplicaId) -> bool {
        self.get_state(replica).breaker.is_open(now)
    }

    /// Returns whether a report of a delay was in effect at `time` or later.
    pub fn has_reported_delay(&self, time: Micros, replica: ReplicaId) -> bool {
        time < self.get_state(replica).delayed_until
    }

    /// Returns whether `replica` has answered a request that was sent at `time` or later.
    pub fn has_answered_since(&self, time: Micros, replica: ReplicaId) -> bool {
        self.get_state(replica).latest_answered_send >= Some(time)
    }

    /// The same for any replica.
    pub fn has_answer_since(&self, time: Micros) -> bool {
        self.replicas.iter().any(|state| state.latest_answered_send >= Some(time))
    }

    pub fn has_recent_service(&self, now: Micros) -> bool {
        self.has_answer_since(now.saturating_sub(SERVICE_WINDOW))
    }

    /// Returns whether f + 1 replicas are busy, and so a correct one.
    pub fn is_overloaded(&self, now: Micros) -> bool {
        let busy_count = self.replicas.iter().filter(|state| now < state.busy_until).count();
        busy_count > self.fault_bound
    }

    /// Returns whether a replica that is not busy has just answered.
    pub fn has_capacity(&self, now: Micros) -> bool {
        let since = Some(now.saturating_sub(BUSY_LIFETIME));
        self.replicas
            .iter()
            .any(|state| now >= state.busy_until && state.latest_answered_send >= since)
    }

    /// Pays for a copy to `replica`, if the budget allows it.
    pub fn claim_copy(&mut self, now: Micros, replica: ReplicaId, is_search: bool) -> bool {
        let may_use_reserve = is_search && now >= self.get_state(replica).next_search_at;
        let is_allowed = self.budget.claim_copy(now, may_use_reserve);
        if is_allowed && may_use_reserve {
            self.get_state_mut(replica).next_search_at = now + SEARCH_INTERVAL;
        }
        is_allowed
    }

    /// Returns whether the avoided `replica` gets a probe, which it does once in `interval`.
    pub fn claim_probe(&mut self, now: Micros, replica: ReplicaId, interval: Micros) -> bool {
        let Some(state) = self.replicas.get_mut(usize::from(replica)) else { return false };
        let is_due = state.breaker.is_half_open(now)
            && now >= state.next_probe_at.max(state.delayed_until)
            && self.budget.claim_copy(now, false);
        if is_due {
            state.next_probe_at = now + interval;
            state.breaker.record_failure(now);
        }
        is_due
    }

    pub fn record_submission(&mut self) {
        self.budget.record_submission();
    }

    pub fn record_busy(&mut self, now: Micros, replica: ReplicaId) {
        self.get_state_mut(replica).busy_until = now + BUSY_LIFETIME;
    }

    pub fn record_delay_report(&mut self, now: Micros, replica: ReplicaId) {
        self.get_state_mut(replica).delayed_until = now + DELAY_REPORT_LIFETIME;
    }

    /// Records that `replica` was the first to answer a request that it got at `sent_at`.
    pub fn record_receipt(&mut self, now: Micros, replica: ReplicaId, sent_at: Micros) {
        let state = self.get_state_mut(replica);
        state.latest_answered_send = state.latest_answered_send.max(Some(sent_at));
        // A port that is still delayed repeats its report after a second.
        if state.delayed_until + SECOND <= sent_at + DELAY_REPORT_LIFETIME {
            state.delayed_until = 0;
        }
        state.breaker.record_success(now, sent_at);
    }

    pub fn refund_copy(&mut self) {
        self.budget.refund_copy();
    }

    /// Records that a later transmission was answered before the one that `replica` got at `sent_at`.
    pub fn record_missing_answer(&mut self, now: Micros, replica: ReplicaId, sent_at: Micros) {
        match self.has_answered_since(sent_at, replica) {
            true => self.get_breaker_mut(replica).record_late_request(now),
            false => self.get_breaker_mut(replica).record_failure(now),
        }
    }
}
