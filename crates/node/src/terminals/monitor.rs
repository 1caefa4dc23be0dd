//! Decides when the client port sends a [`wulan_types::Notice`].

use std::collections::VecDeque;

use parking_lot::Mutex;
use wulan_types::{Digest, MILLISECOND, Micros, RateLimiter, SECOND, compute_cost};

/// The traffic above the rate that redirects no terminal, as a duration at that rate.
const BURST_DURATION: Micros = 200 * MILLISECOND;
/// From this round trip between replicas on, the port takes all of `max_packets_per_s`.
const FULL_RATE_ROUND_TRIP: Micros = 120 * MILLISECOND;
/// The replica is delayed while its requests take longer than this.
pub(super) const DELAYED_AGE: Micros = 900 * MILLISECOND;
const SAMPLE_INTERVAL: Micros = 20 * MILLISECOND;
const SAMPLE_LIFETIME: Micros = DELAYED_AGE + SECOND;

struct Sample {
    arrived_at: Micros,
    /// The start of the request's digest, until the port has replied.
    pending_key: Option<[u8; 8]>,
}

pub(super) struct PortMonitor {
    max_packets_per_s: u64,
    packet_budget: Mutex<RateLimiter>,
    /// Oldest first.
    samples: Mutex<VecDeque<Sample>>,
}

impl PortMonitor {
    pub fn new(max_packets_per_s: u32) -> Self {
        Self {
            max_packets_per_s: max_packets_per_s.into(),
            packet_budget: RateLimiter::new(BURST_DURATION).into(),
            samples: Mutex::default(),
        }
    }

    /// Counts `packet_count` packets. Returns false if they exceed the port's rate.
    ///
    /// A redirect takes half of `round_trip` longer than a forward, but spares the other terminals
    /// the queues of a busy host. So on short links the rate falls to half of `max_packets_per_s`.
    pub fn charge_packets(&self, now: Micros, packet_count: usize, round_trip: Micros) -> bool {
        let percent = 50 + 50 * round_trip.min(FULL_RATE_ROUND_TRIP) / FULL_RATE_ROUND_TRIP;
        let cost = compute_cost(packet_count, self.max_packets_per_s * percent / 100);
        self.max_packets_per_s > 0 && self.packet_budget.lock().admit_cost(now, cost)
    }

    pub fn record_request(&self, now: Micros, digest: &Digest) {
        let mut samples = self.samples.lock();
        if samples.back().is_none_or(|last| now >= last.arrived_at + SAMPLE_INTERVAL) {
            samples.retain(|sample| now < sample.arrived_at + SAMPLE_LIFETIME);
            samples.push_back(Sample {
                arrived_at: now,
                pending_key: digest.0.first_chunk().copied(),
            });
        }
    }

    pub fn record_reply(&self, digest: &Digest) {
        for sample in self.samples.lock().iter_mut() {
            sample.pending_key.take_if(|key| digest.0.starts_with(key));
        }
    }

    /// Returns whether two of the last three samples that have reached `age` still await a reply.
    pub fn is_latency_above(&self, now: Micros, age: Micros) -> bool {
        let ages = age.min(DELAYED_AGE)..SAMPLE_LIFETIME;
        let samples = self.samples.lock();
        let samples = samples
            .iter()
            .rev()
            .filter(|sample| ages.contains(&now.saturating_sub(sample.arrived_at)));
        samples.take(3).filter(|sample| sample.pending_key.is_some()).count() >= 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_excess_is_above_the_rate_which_halves_on_short_links() {
        for (round_trip, expected_counts) in [(SECOND, 2_500..=2_551), (0, 1_250..=1_276)] {
            let monitor = PortMonitor::new(1_000);
            let times = (0..10 * SECOND).step_by(MILLISECOND as usize);
            let within_count =
                times.filter(|&now| monitor.charge_packets(now, 4, round_trip)).count();
            assert!(expected_counts.contains(&within_count), "{within_count} of 10,000");
        }
    }

    #[test]
    fn latency_follows_the_majority_of_requests_and_is_forgotten_when_idle() {
        let monitor = PortMonitor::new(1_000);
        for index in 0..=50 {
            monitor.record_request(u64::from(index) * SAMPLE_INTERVAL, &Digest([index; 32]));
        }
        assert!(monitor.is_latency_above(SECOND, DELAYED_AGE));
        (0..35)
            .filter(|&index| index != 30)
            .for_each(|index| monitor.record_reply(&Digest([index; 32])));
        assert!(monitor.is_latency_above(SECOND, 250 * MILLISECOND));
        assert!(!monitor.is_latency_above(SECOND, 400 * MILLISECOND));
        assert!(!monitor.is_latency_above(60 * SECOND, DELAYED_AGE));
    }
}
