//! Sheds a terminal's load: it refuses requests after `Busy`, and limits those in flight.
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
pub(super) const POLL_INTERVAL: Micros = 500 * MILLISECOND;

#[derive(Default)]
pub(super) struct RequestWindow {
    /// The times at which the requests were first sent, by ticket number.
    in_flight: BTreeMap<u64, Micros>,
    /// The same for the times at which they were deferred.
    deferred: BTreeMap<u64, (Ticket, Micros)>,
    /// The requests that may be in flight beyond [`MIN_LIMIT`].
    extra_limit: usize,
    overloaded_until: Micros,
    throttled_until: Micros,
    local_refusal_count: u64,
    has_receipt_since_busy: bool,
}

impl RequestWindow {
    pub fn is_overloaded(&self, now: Micros) -> bool {
        now < self.overloaded_until
    }

    pub fn record_receipt(&mut self) {
        self.extra_limit = (self.extra_limit + 1).min(2 * self.in_flight.len());
        self.has_receipt_since_busy = true;
    }

    /// Records a `Busy` that shows an overload. Without a receipt since the previous one, the
    /// terminal pauses twice as long.
    pub fn record_overload(&mut self, now: Micros) {
        let has_receipt = std::mem::take(&mut self.has_receipt_since_busy);
        let factor = if self.is_overloaded(now) && !has_receipt { 2 } else { 1 };
        let remaining_count = if now < self.throttled_until { self.local_refusal_count } else { 0 };
        self.local_refusal_count = remaining_count + factor * LOCAL_REFUSAL_COUNT;
        self.throttled_until = now + factor * THROTTLE_DURATION;
        self.overloaded_until = self.throttled_until + OVERLOAD_DURATION;
        self.extra_limit /= 2;
    }

    fn is_full(&self, now: Micros, late_threshold: Micros) -> bool {
        self.in_flight.len() >= MIN_LIMIT + self.extra_limit
            && self.in_flight.values().next().is_some_and(|&oldest| now >= oldest + late_threshold)
    }

    /// Returns whether to refuse a new request without sending it.
    pub fn claim_local_refusal(&mut self, now: Micros, late_threshold: Micros) -> bool {
        let is_throttled = now < self.throttled_until && self.local_refusal_count > 0;
        self.local_refusal_count -= u64::from(is_throttled);
        is_throttled || (self.is_overloaded(now) && self.is_full(now, late_threshold))
    }

    pub fn has_deferred_requests(&self) -> bool {
        !self.deferred.is_empty()
    }

    pub fn defer_request(&mut self, now: Micros, ticket: Ticket) {
        self.deferred.insert(ticket.number, (ticket, now));
    }

    /// Returns the oldest deferred request if it may be sent, and counts it as in flight.
    pub fn release_request(&mut self, now: Micros, late_threshold: Micros) -> Option<Ticket> {
        let &(ticket, deferred_at) = self.deferred.values().next()?;
        if now < deferred_at + MAX_DEFERRAL && self.is_full(now, late_threshold) {
            return None;
        }
        self.in_flight.insert(ticket.number, now);
        self.pop_deferred_request()
    }

    pub fn pop_deferred_request(&mut self) -> Option<Ticket> {
        self.deferred.pop_first().map(|(_, (ticket, _))| ticket)
    }

    pub fn remove_request(&mut self, ticket: Ticket) {
        self.in_flight.remove(&ticket.number);
        self.deferred.remove(&ticket.number);
    }
}
