//! Decides when the client port sends a [`wulan_types::Notice`].

use parking_lot::Mutex;
use wulan_network::TokenBucket;
use wulan_types::{MILLISECOND, Micros};

/// The traffic above the rate that redirects no terminal, in seconds of that rate.
const BURST_DURATION_S: f64 = 0.2;
const STALL_DURATION: Micros = 750 * MILLISECOND;

pub(super) struct PortMonitor {
    max_packets_per_s: f64,
    packet_budget: Mutex<TokenBucket>,
    /// The arrival of the first message since the port's last reply.
    awaited_since: Mutex<Option<Micros>>,
}

impl PortMonitor {
    pub fn new(max_packets_per_s: u32) -> Self {
        Self {
            max_packets_per_s: max_packets_per_s.into(),
            packet_budget: TokenBucket::new().into(),
            awaited_since: None.into(),
        }
    }

    /// Counts `packet_count` packets. Returns false if they exceed `max_packets_per_s`.
    pub fn charge_packets(&self, now: Micros, packet_count: usize) -> bool {
        let mut budget = self.packet_budget.lock();
        budget.refill_tokens(
            now,
            self.max_packets_per_s,
            self.max_packets_per_s * BURST_DURATION_S,
        );
        let is_within_rate = budget.get_tokens() > 0.0;
        budget.spend_tokens(if is_within_rate { packet_count } else { 0 });
        is_within_rate
    }

    /// Records a message. Returns whether the port has owed a reply for [`STALL_DURATION`].
    pub fn record_message(&self, now: Micros) -> bool {
        now >= *self.awaited_since.lock().get_or_insert(now) + STALL_DURATION
    }

    pub fn record_reply(&self) {
        *self.awaited_since.lock() = None;
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::SECOND;

    use super::*;

    #[test]
    fn only_the_excess_is_above_the_rate() {
        let monitor = PortMonitor::new(1_000);
        let times = (0..10 * SECOND).step_by(MILLISECOND as usize);
        let within_count = times.filter(|&now| monitor.charge_packets(now, 4)).count();
        assert!((2_500..=2_551).contains(&within_count), "{within_count} of 10,000");
    }

    #[test]
    fn idle_port_is_not_stalled() {
        let monitor = PortMonitor::new(1_000);
        assert!(!monitor.record_message(5 * SECOND));
        assert!(monitor.record_message(6 * SECOND));
        monitor.record_reply();
        assert!(!monitor.record_message(60 * SECOND));
    }
}
