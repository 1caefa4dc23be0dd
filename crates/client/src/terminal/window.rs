//! Defers a surge of a terminal's requests while many of its earlier ones are late.
//!
//! In a large overload the replicas' hosts drop packets, so `Busy` arrives seconds late. Only the
//! missing receipts show it at once. See `journal/admission.md`.

use std::collections::BTreeMap;

use wulan_types::{MILLISECOND, Micros, NANOS_PER_MICRO, RateLimiter, SECOND};

use super::Ticket;

/// The requests that may be in flight beyond the number of recent receipts.
const MIN_WINDOW: usize = 8;
/// A full window still passes 1.25 times the usual rate, so that a slow replica cannot make it defer
/// a steady load, and at least one request in this interval.
const MAX_SEND_INTERVAL: Micros = 250 * MILLISECOND;
/// The usual rate is the mean of up to this duration.
const MAX_AVERAGING_DURATION: Micros = 30 * SECOND;
const MAX_DEFERRAL: Micros = 2 * SECOND;
/// The timer of a deferred request.
pub(super) const POLL_INTERVAL: Micros = 500 * MILLISECOND;

#[derive(Default)]
pub(super) struct RequestWindow {
    /// The times at which the requests were first sent, by ticket number.
    in_flight: BTreeMap<u64, Micros>,
    /// The same for the times at which they were deferred.
    deferred: BTreeMap<u64, (Ticket, Micros)>,
    /// The receipts of the second `second_index` and of the one before.
    receipt_counts: [usize; 2],
    second_index: u64,
    /// The requests that were sent since `counted_since`.
    sent_count: u64,
    counted_since: Option<Micros>,
    usual_rate: RateLimiter,
}

impl RequestWindow {
    fn get_receipt_counts(&self, now: Micros) -> [usize; 2] {
        match (now / SECOND).saturating_sub(self.second_index) {
            0 => self.receipt_counts,
            1 => [0, self.receipt_counts[0]],
            _ => [0, 0],
        }
    }

    pub fn record_receipt(&mut self, now: Micros) {
        (self.receipt_counts, self.second_index) = (self.get_receipt_counts(now), now / SECOND);
        self.receipt_counts[0] += 1;
    }

    /// Returns whether a request must wait. It never does before one has taken `late_threshold`.
    pub fn is_full(&self, now: Micros, late_threshold: Micros) -> bool {
        let mut sent_times = self.in_flight.values();
        sent_times.len() >= MIN_WINDOW + self.get_receipt_counts(now).iter().sum::<usize>()
            && sent_times.next().is_some_and(|&oldest| now >= oldest + late_threshold)
            && !self.usual_rate.is_ready(now)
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
        self.charge_usual_rate(now);
        self.pop_deferred_request()
    }

    fn charge_usual_rate(&mut self, now: Micros) {
        let duration = now.saturating_sub(*self.counted_since.get_or_insert(now));
        self.sent_count += 1;
        let interval = (duration / self.sent_count * 4 / 5).min(MAX_SEND_INTERVAL);
        self.usual_rate.admit_cost(now, interval * NANOS_PER_MICRO);
        if duration > MAX_AVERAGING_DURATION {
            self.sent_count = self.sent_count * (MAX_AVERAGING_DURATION / 2) / duration;
            self.counted_since = Some(now - MAX_AVERAGING_DURATION / 2);
        }
    }

    pub fn pop_deferred_request(&mut self) -> Option<Ticket> {
        self.deferred.pop_first().map(|(_, (ticket, _))| ticket)
    }

    pub fn remove_request(&mut self, ticket: Ticket) {
        self.in_flight.remove(&ticket.number);
        self.deferred.remove(&ticket.number);
    }
}
