//! Limits a terminal's requests in flight. After `Busy` it applies backpressure: it defers requests
//! and paces them. Once too many wait, or one for too long, it sheds load until the overload ends.
//!
//! In a large overload the replicas' hosts drop packets, so `Busy` arrives seconds late. The limit
//! therefore applies while a request is late. See `journal/admission.md`.

use std::collections::BTreeMap;

use wulan_types::{MILLISECOND, Micros, SECOND};

use super::Ticket;

const MIN_LIMIT: usize = 8;
/// An overload ends this long after its last `Busy`.
const OVERLOAD_DURATION: Micros = 2 * SECOND;
/// Each `Busy` causes up to this many local refusals within [`THROTTLE_DURATION`]. At five times
/// the capacity, the replicas then receive about 1.3 times the capacity.
const LOCAL_REFUSAL_COUNT: u64 = 16;
const THROTTLE_DURATION: Micros = 500 * MILLISECOND;
const MAX_DEFERRAL: Micros = 2 * SECOND;
/// The timer of a deferred request.
const POLL_INTERVAL: Micros = 500 * MILLISECOND;
/// The limits of backpressure. They cover the backlog of a view change or of f crashes.
const MAX_BACKPRESSURE_COUNT: usize = 24;
pub(super) const MAX_BACKPRESSURE_DELAY: Micros = 8 * SECOND;
/// Under backpressure, a request leaves this long after the previous one, whose `Busy` can stop it.
const PACING_INTERVAL: Micros = 50 * MILLISECOND;

#[derive(Clone, Copy)]
struct DeferredRequest {
    ticket: Ticket,
    deferred_at: Micros,
    deferrable_until: Micros,
}

#[derive(Default)]
pub(super) struct RequestWindow {
    /// The times at which the requests were first sent, by ticket number.
    in_flight: BTreeMap<u64, Micros>,
    /// By ticket number.
    deferred: BTreeMap<u64, DeferredRequest>,
    /// The requests that may be in flight beyond [`MIN_LIMIT`].
    extra_limit: usize,
    overloaded_until: Micros,
    /// Whether the latest overload has exceeded the limits of backpressure.
    is_sustained: bool,
    throttled_until: Micros,
    next_release_at: Micros,
    local_refusal_count: u64,
    has_receipt_since_busy: bool,
}

impl RequestWindow {
    fn is_overloaded(&self, now: Micros) -> bool {
        now < self.overloaded_until
    }

    pub fn has_backpressure(&self, now: Micros) -> bool {
        self.is_overloaded(now) && !self.is_sustained
    }

    /// Returns when the timer of a deferred request is due.
    pub fn get_poll_time(&self, now: Micros) -> Micros {
        match self.has_backpressure(now) {
            true => self.next_release_at.max(now + PACING_INTERVAL),
            false => now + POLL_INTERVAL,
        }
    }

    pub fn record_receipt(&mut self) {
        self.extra_limit = (self.extra_limit + 1).min(2 * self.in_flight.len());
        self.has_receipt_since_busy = true;
    }

    /// Records a `Busy` that shows an overload. Without a receipt since the previous one, the
    /// terminal pauses twice as long. Without recent service, the overload may have begun long ago.
    pub fn record_overload(&mut self, now: Micros, has_recent_service: bool) {
        self.is_sustained = !has_recent_service || (self.is_sustained && self.is_overloaded(now));
        let has_receipt = std::mem::take(&mut self.has_receipt_since_busy);
        let factor = if self.is_overloaded(now) && !has_receipt { 2 } else { 1 };
        let remaining_count = if now < self.throttled_until { self.local_refusal_count } else { 0 };
        self.local_refusal_count = remaining_count + factor * LOCAL_REFUSAL_COUNT;
        self.throttled_until = now + factor * THROTTLE_DURATION;
        self.next_release_at = now + THROTTLE_DURATION;
        self.overloaded_until = self.throttled_until + OVERLOAD_DURATION;
        self.extra_limit /= 2;
    }

    fn is_full(&self, now: Micros, late_threshold: Micros) -> bool {
        self.in_flight.len() >= MIN_LIMIT + self.extra_limit
            && self.in_flight.values().next().is_some_and(|&oldest| now >= oldest + late_threshold)
    }

    /// Returns whether to refuse a new request without sending it.
    pub fn claim_local_refusal(&mut self, now: Micros, late_threshold: Micros) -> bool {
        if !self.is_sustained {
            return false;
        }
        let is_throttled = now < self.throttled_until && self.local_refusal_count > 0;
        self.local_refusal_count -= u64::from(is_throttled);
        is_throttled || (self.is_overloaded(now) && self.is_full(now, late_threshold))
    }

    pub fn has_deferred_requests(&self) -> bool {
        !self.deferred.is_empty()
    }

    pub fn defer_request(&mut self, now: Micros, ticket: Ticket, deferrable_until: Micros) {
        self.in_flight.remove(&ticket.number);
        let request = DeferredRequest { ticket, deferred_at: now, deferrable_until };
        self.deferred.insert(ticket.number, request);
    }

    /// Returns the oldest deferred request if it may be sent, and counts it as in flight.
    pub fn release_request(&mut self, now: Micros, late_threshold: Micros) -> Option<Ticket> {
        let &DeferredRequest { ticket, deferred_at, .. } = self.deferred.values().next()?;
        if (self.has_backpressure(now) && now < self.next_release_at)
            || (now < deferred_at + MAX_DEFERRAL && self.is_full(now, late_threshold))
        {
            return None;
        }
        self.next_release_at = now + PACING_INTERVAL;
        self.deferred.pop_first();
        self.in_flight.insert(ticket.number, now);
        Some(ticket)
    }

    /// Returns a deferred request that ends as `Busy`.
    pub fn pop_refused_request(&mut self, now: Micros) -> Option<Ticket> {
        let oldest = *self.deferred.values().next().filter(|_| self.is_overloaded(now))?;
        self.is_sustained |=
            self.deferred.len() > MAX_BACKPRESSURE_COUNT || now >= oldest.deferrable_until;
        self.is_sustained.then(|| self.remove_request(oldest.ticket))?;
        Some(oldest.ticket)
    }

    pub fn remove_request(&mut self, ticket: Ticket) {
        self.in_flight.remove(&ticket.number);
        self.deferred.remove(&ticket.number);
    }
}
