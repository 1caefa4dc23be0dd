//! The counters behind the metrics.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use wulan_types::Refusal;

use crate::codes::get_code;

pub(crate) type Label = [(&'static str, String); 1];

/// Totals since the start of the process.
#[derive(Default)]
pub(crate) struct Counters {
    pub core_iterations: Counter,
    pub ticks: Counter,
    pub tick_interval_us: Gauge,
    pub core_events: Counter,
    pub core_busy_us: Counter,
    pub executor_busy_us: Counter,
    pub verified_signatures: Counter,
    pub signature_groups: Counter,
    pub terminal_messages: Counter,
    pub evicted_connections: Counter,
    pub dropped_peer_messages: Counter,
    pub malformed_peer_messages: Counter,
    pub peer_suspensions: Counter,
    pub dropped_outputs: Counter,
    pub executed_requests: Counter,
    pub protocol_switches: Counter,
    pub refusals: Family<Label, Counter>,
    pub sent_message_bytes: Family<[(&'static str, &'static str); 1], Counter>,
}

impl Counters {
    /// Returns the counter of the API's calls with status 503.
    pub fn get_http_overloads(&self) -> Counter {
        self.refusals.get_or_create(&[("reason", "http_overload".into())]).clone()
    }

    /// Returns the numbers of received messages, and of those that were refused for lack of capacity.
    pub(super) fn count_admissions(&self) -> [u64; 2] {
        let http_count = self.get_http_overloads().get();
        let busy_count = self.refusals.get_or_create(&[("reason", get_code(Refusal::Busy))]).get();
        [self.terminal_messages.get() + http_count, busy_count + http_count]
    }

    pub fn count_refusal(&self, reason: Refusal) {
        self.refusals.get_or_create(&[("reason", get_code(reason))]).inc();
    }
}
