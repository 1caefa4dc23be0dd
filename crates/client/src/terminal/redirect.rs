//! Tracks the home replica's redirects, and compares the standby's latency with the home replica's.
//!
//! Faulty replicas can inflate the latency estimate while a terminal is away. They cannot inflate
//! the latency of the request that tests, every few seconds, whether the redirect still applies.

use std::collections::BTreeMap;

use wulan_types::{Micros, ReplicaId, SECOND};

use crate::selector::{compute_late_threshold, compute_remote_threshold};

/// A congested port's next redirect may take a second. Other requests stay away for this long.
const TEST_TIMEOUT: Micros = 2 * SECOND;
/// A terminal sends rarely if its requests are this far apart on average. A redirect would end
/// before its next one, so it lasts for a number of requests instead, up to a time limit.
const RARE_INTERVAL: Micros = 3 * SECOND / 2;
const LASTING_REQUEST_COUNT: u32 = 24;
const MAX_LASTING_DURATION: Micros = 600 * SECOND;
/// One timely receipt of the standby outweighs this many late ones.
const TIMELY_WEIGHT: i64 = 2;

#[derive(Default, Clone, Copy)]
enum State {
    #[default]
    Home,
    /// Until the given time.
    Redirected(Micros),
    /// One request tests the home replica, until the given time.
    Testing(Micros),
}

#[derive(Default)]
pub(super) struct RedirectTracker {
    state: State,
    /// The time of the latest request, and the mean interval between requests.
    requested_at: Option<Micros>,
    mean_interval: Option<Micros>,
    /// The requests for which the redirect may still outlast its time.
    remaining_count: u32,
    home_latency: Option<Micros>,
    /// Positive if a standby has mostly been late since `home_latency` was measured.
    late_scores: BTreeMap<ReplicaId, i64>,
}

impl RedirectTracker {
    pub fn is_redirected(&self, now: Micros) -> bool {
        let is_rare = self.mean_interval.is_some_and(|interval| interval >= RARE_INTERVAL);
        match self.state {
            State::Home => false,
            State::Redirected(end) if is_rare && self.remaining_count > 0 => {
                now < end + MAX_LASTING_DURATION
            }
            State::Redirected(end) | State::Testing(end) => now < end,
        }
    }

    /// Precedes the choice of a new request's entry replica.
    pub fn record_request(&mut self, now: Micros) {
        self.remaining_count = self.remaining_count.saturating_sub(1);
        if let Some(previous) = self.requested_at.replace(now) {
            // One pause must not make a busy terminal rare for long.
            let interval = now.saturating_sub(previous).min(4 * RARE_INTERVAL);
            self.mean_interval = Some((3 * self.mean_interval.unwrap_or(interval) + interval) / 4);
        }
    }

    /// Only a test renews a redirect, so requests with a fixed replica cannot suppress the tests.
    pub fn record_redirect(&mut self, ends_at: Micros) {
        if !matches!(self.state, State::Redirected(_)) {
            (self.state, self.remaining_count) =
                (State::Redirected(ends_at), LASTING_REQUEST_COUNT);
        }
    }

    /// Records that the home replica is the entry replica of a new request.
    pub fn record_home_request(&mut self, now: Micros) {
        if !matches!(self.state, State::Home) {
            self.state = State::Testing(now + TEST_TIMEOUT);
        }
    }

    /// A redirect precedes the receipt, so this one ends a test.
    pub fn record_home_receipt(&mut self) {
        if matches!(self.state, State::Testing(_)) {
            self.state = State::Home;
        }
    }

    pub fn record_standby_latency(&mut self, now: Micros, standby: ReplicaId, latency: Micros) {
        if let Some(home_latency) = self.home_latency.filter(|_| self.is_redirected(now)) {
            let threshold = compute_remote_threshold(compute_late_threshold(home_latency));
            *self.late_scores.entry(standby).or_default() +=
                if latency > threshold { 1 } else { -TIMELY_WEIGHT };
        }
    }

    /// Returns the standbys that were late between two timely receipts of the home replica.
    /// With only one, the latency of the whole cluster may have changed.
    pub fn record_home_latency(&mut self, latency: Micros) -> Vec<ReplicaId> {
        let previous_latency = self.home_latency.replace(latency);
        let is_timely =
            previous_latency.is_some_and(|previous| latency <= compute_late_threshold(previous));
        let scores = std::mem::take(&mut self.late_scores).into_iter();
        scores.filter(|&(_, score)| is_timely && score > 0).map(|(standby, _)| standby).collect()
    }
}
