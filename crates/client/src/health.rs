//! What the terminals of one process know about each replica. `journal/client-retries.md` has the reasons.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard};
use wulan_types::{MILLISECOND, Micros, ReplicaId, SECOND, get_fault_bound};

pub(crate) const INITIAL_TIMEOUT: Micros = SECOND;
const TIMEOUT_MARGIN: Micros = 150 * MILLISECOND;
pub(crate) const MAX_TIMEOUT: Micros = 4 * SECOND;
/// A suspicion that nothing renews ends after this time.
const SUSPICION_DURATION: Micros = 15 * SECOND;
/// A replica that has not replied for this long is no longer avoided, since it may have recovered.
const OVERDUE_DURATION: Micros = 60 * SECOND;
const MIN_PROBE_INTERVAL: Micros = 250 * MILLISECOND;
const MAX_PROBE_INTERVAL: Micros = 4 * SECOND;
/// How long no receipt clears the suspicion of a replica that sent an invalid answer.
const QUARANTINE_DURATION: Micros = 10 * SECOND;
const FULL_SHARE: u64 = 256;
const MIN_SHARE: u64 = FULL_SHARE / 8;
const SHED_INTERVAL: Micros = 400 * MILLISECOND;
/// The time in which a busy replica's share would grow from nothing to all of its terminals.
const REGROWTH_DURATION: Micros = 60 * SECOND;
/// Terminals return to a recovered replica over this time, which spreads their handshakes.
const RETURN_DURATION: Micros = 3 * SECOND;
/// A penalty outweighs this many timely receipts.
const PENALTY_WEIGHT: u32 = 4;
const MAX_PENALTY: u32 = 3 * PENALTY_WEIGHT;
/// The process makes one retry without evidence of a fault in each interval, after a burst.
const SPECULATIVE_RETRY_INTERVAL: Micros = 20 * MILLISECOND;
const SPECULATIVE_RETRY_BURST: u64 = 32;
const OVERLOAD_WINDOW: Micros = 500 * MILLISECOND;

struct Suspicion {
    /// Only the receipt of a request sent from this time on clears the suspicion.
    clearable_from: Micros,
    expires_at: Micros,
    next_probe_at: Micros,
    probe_interval: Micros,
}

/// The measurements of one replica.
#[derive(Default)]
pub(crate) struct ReplicaHealth {
    latency: Option<Micros>,
    last_receipt_at: Micros,
    /// The first transmission since the replica's last reply.
    awaited_since: Option<Micros>,
    penalty: u32,
    last_late_receipt_at: Micros,
    suspicion: Option<Suspicion>,
    recovered_at: Option<Micros>,
    /// When `Busy` answers last moved terminals away, and the share that they left.
    shed: Option<(Micros, u64)>,
}

impl ReplicaHealth {
    /// Returns the time after which a request to this replica is late.
    pub(crate) fn get_timeout(&self) -> Micros {
        self.latency
            .map_or(INITIAL_TIMEOUT, |latency| (2 * latency + TIMEOUT_MARGIN).min(MAX_TIMEOUT))
    }

    pub(crate) fn is_suspected(&self, now: Micros) -> bool {
        self.suspicion.as_ref().is_some_and(|suspicion| now < suspicion.expires_at)
    }

    /// Returns how long the replica has owed a reply without sending any.
    pub(crate) fn get_awaited_time(&self, now: Micros) -> Option<Micros> {
        let awaited_time = now.saturating_sub(self.awaited_since?);
        (awaited_time < OVERDUE_DURATION).then_some(awaited_time)
    }

    /// Returns whether the replica has owed a reply for its timeout. Unlike a suspicion this needs
    /// no evidence, so it only orders the alternatives to the home replica.
    pub(crate) fn is_overdue(&self, now: Micros) -> bool {
        self.get_awaited_time(now).is_some_and(|awaited_time| awaited_time >= self.get_timeout())
    }

    pub(crate) fn record_transmission(&mut self, now: Micros) {
        if self.get_awaited_time(now).is_none() {
            self.awaited_since = Some(now);
        }
    }

    /// Records a reply of any kind.
    pub(crate) fn record_reply(&mut self) {
        self.awaited_since = None;
    }

    /// Returns how many of every [`FULL_SHARE`] terminals should use this replica.
    pub(crate) fn get_share(&self, now: Micros) -> u64 {
        let returned = self.recovered_at.map_or(FULL_SHARE, |recovered_at| {
            now.saturating_sub(recovered_at) * FULL_SHARE / RETURN_DURATION
        });
        returned.min(self.get_unshed_share(now))
    }

    fn get_unshed_share(&self, now: Micros) -> u64 {
        let regrown = self.shed.map(|(shed_at, share)| {
            share + now.saturating_sub(shed_at) * FULL_SHARE / REGROWTH_DURATION
        });
        regrown.unwrap_or(FULL_SHARE).min(FULL_SHARE)
    }

    /// Moves a quarter of a busy replica's terminals elsewhere. If all left, it would recover, all
    /// would return, and their handshakes would overload it again.
    fn shed_terminals(&mut self, now: Micros) {
        if self.shed.is_none_or(|(shed_at, _)| now >= shed_at + SHED_INTERVAL) {
            self.shed = Some((now, (self.get_unshed_share(now) * 3 / 4).max(MIN_SHARE)));
        }
    }

    pub(crate) fn is_silent_since(&self, time: Micros) -> bool {
        self.last_receipt_at <= time
    }

    /// Starts or renews the suspicion.
    pub(crate) fn record_failure(&mut self, now: Micros) {
        self.suspect_until(now, now);
    }

    pub(crate) fn record_invalid_answer(&mut self, now: Micros) {
        self.suspect_until(now, now + QUARANTINE_DURATION);
    }

    fn suspect_until(&mut self, now: Micros, clearable_from: Micros) {
        self.penalty = 0;
        let previous = self.suspicion.take().filter(|suspicion| now < suspicion.expires_at);
        let suspicion = self.suspicion.insert(previous.unwrap_or(Suspicion {
            clearable_from,
            expires_at: 0,
            next_probe_at: now + MIN_PROBE_INTERVAL,
            probe_interval: MIN_PROBE_INTERVAL,
        }));
        suspicion.clearable_from = suspicion.clearable_from.max(clearable_from);
        suspicion.next_probe_at = suspicion.next_probe_at.max(clearable_from);
        suspicion.expires_at = now + SUSPICION_DURATION;
    }

    /// Records that another replica answered a request that this one got first.
    pub(crate) fn add_penalty(&mut self, now: Micros) {
        self.penalty += PENALTY_WEIGHT;
        if self.penalty >= MAX_PENALTY {
            self.record_failure(now);
        }
    }

    /// Returns whether the caller should send a copy of its request to this suspected replica.
    pub(crate) fn claim_probe(&mut self, now: Micros) -> bool {
        let is_due = |suspicion: &&mut Suspicion| now >= suspicion.next_probe_at;
        let Some(suspicion) = self.suspicion.as_mut().filter(is_due) else { return false };
        suspicion.probe_interval = (2 * suspicion.probe_interval).min(MAX_PROBE_INTERVAL);
        suspicion.next_probe_at = now + suspicion.probe_interval;
        suspicion.expires_at = now + SUSPICION_DURATION;
        true
    }

    fn record_receipt(&mut self, now: Micros, sent_at: Micros, was_retried: bool) {
        self.last_receipt_at = now;
        if self.suspicion.take_if(|suspicion| sent_at >= suspicion.clearable_from).is_some() {
            // A replica that refused everything was faulty, so its answers say nothing of its capacity.
            (self.recovered_at, self.shed) = (Some(now), None);
        }
        // Late receipts must not raise the timeout that a replica has when its suspicion ends. A
        // retry may have caused the receipt, and the sample would then measure the timeout itself.
        if !self.is_suspected(now) && !was_retried {
            let sample = now.saturating_sub(sent_at).min(MAX_TIMEOUT);
            // The estimate rises fast and falls slowly, so it lies near the upper tail.
            self.latency = Some(match self.latency {
                Some(latency) if sample > latency => latency + (sample - latency) / 2,
                Some(latency) => latency - (latency - sample) / 8,
                None => sample,
            });
        }
        if !was_retried {
            self.penalty = self.penalty.saturating_sub(1);
        } else if sent_at >= self.last_late_receipt_at {
            // A censor answers once a retry has got the request ordered. A stall also makes
            // receipts late, but only one generation of them.
            self.last_late_receipt_at = now;
            self.add_penalty(now);
        }
    }
}

/// The measurements of all replicas, and the retry budget.
pub(crate) struct Health {
    replicas: Vec<Mutex<ReplicaHealth>>,
    /// When each replica last answered `Busy`, plus [`OVERLOAD_WINDOW`].
    busy_until: Vec<AtomicU64>,
    newest_answered_send: AtomicU64,
    /// When the budget of speculative retries is full again.
    budget_full_at: AtomicU64,
}

impl Health {
    pub(crate) fn new(replica_count: usize) -> Self {
        Self {
            replicas: (0..replica_count).map(|_| Mutex::default()).collect(),
            busy_until: (0..replica_count).map(|_| AtomicU64::new(0)).collect(),
            newest_answered_send: AtomicU64::new(0),
            budget_full_at: AtomicU64::new(0),
        }
    }

    /// Locks the measurements of `replica`, which is a member.
    pub(crate) fn lock_replica(&self, replica: ReplicaId) -> MutexGuard<'_, ReplicaHealth> {
        self.replicas[usize::from(replica)].lock()
    }

    /// Records a verified receipt from `replica` for a request sent to it at `sent_at`.
    pub(crate) fn record_receipt(
        &self,
        now: Micros,
        replica: ReplicaId,
        sent_at: Micros,
        was_retried: bool,
    ) {
        self.lock_replica(replica).record_receipt(now, sent_at, was_retried);
    }

    /// Records that a request which was first sent at `sent_at` has been saved.
    pub(crate) fn record_progress(&self, sent_at: Micros) {
        self.newest_answered_send.fetch_max(sent_at, Relaxed);
    }

    /// Returns how much later than `sent_at` the newest saved request was sent. This stays near
    /// zero while the whole cluster is slow.
    pub(crate) fn get_overtaking_time(&self, sent_at: Micros) -> Micros {
        self.newest_answered_send.load(Relaxed).saturating_sub(sent_at)
    }

    /// Takes one retry from the budget, if it has one.
    pub(crate) fn claim_speculative_retry(&self, now: Micros) -> bool {
        let limit = now + SPECULATIVE_RETRY_BURST * SPECULATIVE_RETRY_INTERVAL;
        let take_token = |full_at: Micros| {
            (full_at < limit).then(|| full_at.max(now) + SPECULATIVE_RETRY_INTERVAL)
        };
        self.budget_full_at.fetch_update(Relaxed, Relaxed, take_token).is_ok()
    }

    pub(crate) fn record_busy(&self, now: Micros, replica: ReplicaId) {
        self.busy_until[usize::from(replica)].store(now + OVERLOAD_WINDOW, Relaxed);
        // When the whole cluster is busy, moving terminals only adds handshakes.
        if !self.is_overloaded(now) {
            self.lock_replica(replica).shed_terminals(now);
        }
    }

    /// Returns whether f + 1 replicas, and so a correct one, have just answered `Busy`.
    pub(crate) fn is_overloaded(&self, now: Micros) -> bool {
        let busy_count = self.busy_until.iter().filter(|until| now < until.load(Relaxed)).count();
        busy_count > get_fault_bound(self.replicas.len())
    }
}
