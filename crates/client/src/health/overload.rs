//! Decides when `Busy` means an overloaded cluster, and then refuses requests before they are sent.

use wulan_types::{MILLISECOND, Micros, ReplicaId, SECOND, get_fault_bound};

/// How long a `Busy` or a receipt describes its replica.
const ANSWER_LIFETIME: Micros = 2 * SECOND;
/// The time between two requests that verify an overload with a new replica.
const VERIFICATION_INTERVAL: Micros = 30 * SECOND;
/// Each refused request causes up to this many local refusals within [`THROTTLE_DURATION`]. At
/// five times the capacity, the replicas then receive about 1.3 times the capacity.
const LOCAL_REFUSAL_COUNT: u32 = 16;
const THROTTLE_DURATION: Micros = 500 * MILLISECOND;

/// What recent answers say about one more `Busy`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum BusyEvidence {
    /// Another replica may accept the request.
    None,
    /// All replicas in use are busy, and at least two were when the overload began.
    ReplicasInUse,
    /// f + 1 replicas are busy, and so a correct one.
    WeakQuorum,
}

#[derive(Clone, Default)]
struct RecentAnswers {
    busy_until: Micros,
    served_until: Micros,
}

pub(crate) struct Overload {
    replicas: Vec<RecentAnswers>,
    next_verification_at: Micros,
    local_refusal_count: u32,
    throttled_until: Option<Micros>,
    has_receipt_since_throttle: bool,
}

impl Overload {
    pub fn new(replica_count: usize) -> Self {
        Self {
            replicas: vec![RecentAnswers::default(); replica_count],
            next_verification_at: 0,
            local_refusal_count: 0,
            throttled_until: None,
            has_receipt_since_throttle: false,
        }
    }

    pub fn record_busy(&mut self, now: Micros, replica: ReplicaId) {
        self.replicas[usize::from(replica)].busy_until = now + ANSWER_LIFETIME;
    }

    pub fn record_receipt(&mut self, now: Micros, replica: ReplicaId) {
        self.replicas[usize::from(replica)].served_until = now + ANSWER_LIFETIME;
        self.has_receipt_since_throttle = true;
    }

    pub fn count_busy_replicas(&self, now: Micros) -> usize {
        self.replicas.iter().filter(|answers| now < answers.busy_until).count()
    }

    pub fn get_evidence(&self, now: Micros) -> BusyEvidence {
        let busy_count = self.count_busy_replicas(now);
        let has_capacity =
            |answers: &RecentAnswers| (answers.busy_until..answers.served_until).contains(&now);
        if busy_count > get_fault_bound(self.replicas.len()) {
            BusyEvidence::WeakQuorum
        } else if (busy_count >= 2 || self.is_ongoing(now))
            && !self.replicas.iter().any(has_capacity)
        {
            BusyEvidence::ReplicasInUse
        } else {
            BusyEvidence::None
        }
    }

    /// Returns whether a refused request should go on to a new replica, since the replicas in use
    /// may all be faulty. `jitter` spreads the first such request of an overload over the interval.
    pub fn claim_verification(&mut self, now: Micros, jitter: u8) -> bool {
        if self.throttled_until.is_none_or(|until| now >= until + VERIFICATION_INTERVAL) {
            self.next_verification_at = now + VERIFICATION_INTERVAL * (u64::from(jitter) + 1) / 256;
        }
        let is_due = now >= self.next_verification_at;
        if is_due {
            self.next_verification_at = now + VERIFICATION_INTERVAL;
        }
        is_due
    }

    /// Records that a request got a `Busy` that means an overload. A terminal that has had no
    /// receipt since the previous one pauses twice as long.
    pub fn start_throttle(&mut self, now: Micros) {
        let remaining_count = if self.is_throttled(now) { self.local_refusal_count } else { 0 };
        let has_receipt = std::mem::take(&mut self.has_receipt_since_throttle);
        let factor = if self.is_ongoing(now) && !has_receipt { 2 } else { 1 };
        self.local_refusal_count = remaining_count.saturating_add(factor * LOCAL_REFUSAL_COUNT);
        self.throttled_until = Some(now + u64::from(factor) * THROTTLE_DURATION);
    }

    /// Returns whether a request has recently ended as `Busy`. A copy would then displace a request.
    pub fn is_ongoing(&self, now: Micros) -> bool {
        self.throttled_until.is_some_and(|until| now < until + ANSWER_LIFETIME)
    }

    fn is_throttled(&self, now: Micros) -> bool {
        self.throttled_until > Some(now)
    }

    /// Returns whether to refuse a new request without sending it.
    pub fn claim_local_refusal(&mut self, now: Micros) -> bool {
        let is_refused = self.is_throttled(now) && self.local_refusal_count > 0;
        self.local_refusal_count -= u32::from(is_refused);
        is_refused
    }
}
