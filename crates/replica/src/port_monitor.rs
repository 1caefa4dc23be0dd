//! Decides when the client port sends a [`Notice`]. The node and the simulator both run it.

use std::collections::VecDeque;

use wulan_types::{
    ClientMessage, Digest, MILLISECOND, Micros, Notice, RateLimiter, SECOND, ServerMessage,
    compute_cost,
};

use crate::AdmissionState;

/// The traffic above the rate that redirects no terminal, as a duration at that rate.
const BURST_DURATION: Micros = 100 * MILLISECOND;
/// After a long lag, the port's rate grows from near zero in this time, so terminals return gradually.
const SLOW_START_DURATION: Micros = 8 * SECOND;
/// Each second of lag adds this many seconds to the slow start.
const SLOW_START_FACTOR: u64 = 4;
const NOTICE_INTERVAL: Micros = SECOND;
/// The replica is delayed while its requests take longer than this.
const DELAYED_AGE: Micros = 900 * MILLISECOND;
const SAMPLE_INTERVAL: Micros = 20 * MILLISECOND;
const SAMPLE_LIFETIME: Micros = DELAYED_AGE + SECOND;

struct Sample {
    arrived_at: Micros,
    /// The start of the request's digest, until the port has replied.
    pending_key: Option<[u8; 8]>,
}

pub struct PortMonitor {
    max_packets_per_s: u64,
    packet_budget: RateLimiter,
    admission: AdmissionState,
    admission_set_at: Micros,
    slow_start_until: Micros,
    /// Oldest first.
    samples: VecDeque<Sample>,
}

impl PortMonitor {
    /// The packets of a request in a datagram, and of its reply.
    pub const PACKETS_PER_DATAGRAM: usize = 2;

    pub fn new(max_packets_per_s: u32) -> Self {
        Self {
            max_packets_per_s: max_packets_per_s.into(),
            packet_budget: RateLimiter::new(BURST_DURATION),
            admission: AdmissionState::default(),
            admission_set_at: 0,
            slow_start_until: 0,
            samples: VecDeque::new(),
        }
    }

    pub fn get_admission(&self) -> AdmissionState {
        self.admission
    }

    pub fn set_admission(&mut self, now: Micros, admission: AdmissionState) {
        if self.admission.is_lagging {
            let extension = SLOW_START_FACTOR * now.saturating_sub(self.admission_set_at);
            self.slow_start_until =
                (self.slow_start_until.max(now) + extension).min(now + SLOW_START_DURATION);
        }
        (self.admission, self.admission_set_at) = (admission, now);
    }

    /// Counts `message` as `packet_count` packets, and returns the notices to send. If one is a
    /// final reply, the port drops `message`. `next_notice_at` belongs to its connection, and
    /// is zero before the first notice.
    pub fn inspect_message(
        &mut self,
        now: Micros,
        message: &ClientMessage,
        hedge_age: Option<Micros>,
        packet_count: usize,
        next_notice_at: &mut Micros,
    ) -> Vec<ServerMessage> {
        let ClientMessage::Request(request) = message else { return Vec::new() };
        let is_redirected = !self.charge_packets(now, packet_count) || self.admission.is_lagging;
        let is_slower_than =
            |age| self.admission.is_cluster_queueing || self.is_latency_above(now, age);
        let (mut notices, is_first_request) = (Vec::new(), *next_notice_at == 0);
        if now >= *next_notice_at {
            notices.extend(is_redirected.then_some(Notice::Redirect));
            notices.extend(is_slower_than(DELAYED_AGE).then_some(Notice::Delayed));
        }
        if !notices.is_empty() {
            *next_notice_at = now + NOTICE_INTERVAL;
        }
        // A datagram may be lost, so each redirect repeats it.
        if let Some(peers) = self.admission.near_peers
            && (is_first_request || notices.contains(&Notice::Redirect))
        {
            notices.insert(0, Notice::NearPeers(peers));
            *next_notice_at = now.max(*next_notice_at);
        }
        // Unlike a declined hedge, `Busy` throttles the terminal.
        let mut declined = request.list_payments();
        if !hedge_age.is_some_and(is_slower_than) || self.admission.refuses_message(message) {
            declined = &[];
            self.record_request(now, &request.digest);
        }
        let declines = declined.iter().map(|payment| (payment.digest, Notice::HedgeDeclined));
        (notices.into_iter().map(|notice| (request.digest, notice)).chain(declines))
            .map(|(digest, notice)| ServerMessage::Notice { digest, notice })
            .collect()
    }

    /// Returns false if `packet_count` more packets exceed the port's rate.
    fn charge_packets(&mut self, now: Micros, packet_count: usize) -> bool {
        let elapsed = SLOW_START_DURATION.saturating_sub(self.slow_start_until.saturating_sub(now));
        // Under a high load the links need most of the packets.
        let divisor = if self.admission.is_load_high { 4 } else { 1 };
        let rate = self.max_packets_per_s * elapsed.max(SLOW_START_DURATION / 64)
            / SLOW_START_DURATION
            / divisor;
        rate > 0 && self.packet_budget.admit_cost(now, compute_cost(packet_count, rate))
    }

    fn record_request(&mut self, now: Micros, digest: &Digest) {
        let samples = &mut self.samples;
        if samples.back().is_none_or(|last| now >= last.arrived_at + SAMPLE_INTERVAL) {
            samples.retain(|sample| now < sample.arrived_at + SAMPLE_LIFETIME);
            samples.push_back(Sample {
                arrived_at: now,
                pending_key: digest.0.first_chunk().copied(),
            });
        }
    }

    pub fn record_reply(&mut self, digest: &Digest) {
        for sample in &mut self.samples {
            sample.pending_key.take_if(|key| digest.0.starts_with(key));
        }
    }

    /// Returns whether two of the last three samples that have reached `age` still await a reply.
    fn is_latency_above(&self, now: Micros, age: Micros) -> bool {
        let ages = age.min(DELAYED_AGE)..SAMPLE_LIFETIME;
        let samples = self
            .samples
            .iter()
            .rev()
            .filter(|sample| ages.contains(&now.saturating_sub(sample.arrived_at)));
        samples.take(3).filter(|sample| sample.pending_key.is_some()).count() >= 2
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::TestCluster;
    use wulan_types::{AccountId, Operation, Request};

    use super::*;

    fn create_message() -> (ClientMessage, Digest) {
        let signer = TestCluster::new(4).create_signer("terminal", 0, 0);
        let operation =
            Operation::Balance { account: AccountId { bank: wulan_types::BankId(0), number: 0 } };
        let request = Request::sign(&*signer, &Digest::default(), 1, operation, &[]).unwrap();
        let digest = request.digest;
        (ClientMessage::Request(request), digest)
    }

    /// Offers 1,000 requests in the second from `start`, and counts those without a notice.
    fn count_kept_requests(monitor: &mut PortMonitor, start: Micros) -> usize {
        let (message, digest) = create_message();
        let times = (start..start + SECOND).step_by(MILLISECOND as usize);
        times
            .filter(|&now| {
                monitor.record_reply(&digest);
                monitor.inspect_message(now, &message, None, 2, &mut 0).is_empty()
            })
            .count()
    }

    #[test]
    fn only_the_excess_is_redirected_and_a_high_load_lowers_the_rate() {
        for (is_load_high, expected_count) in [(false, 440), (true, 110)] {
            let mut monitor = PortMonitor::new(800);
            monitor.set_admission(0, AdmissionState { is_load_high, ..Default::default() });
            assert_eq!(count_kept_requests(&mut monitor, 0), expected_count);
        }
    }

    #[test]
    fn near_peers_accompany_the_first_request_and_each_redirect() {
        let (mut monitor, mut next_notice_at) = (PortMonitor::new(800), 0);
        let peers = [1, 2].into_iter().collect();
        for (now, is_lagging, expected) in [
            (1, false, &[Notice::NearPeers(peers)][..]),
            (2, false, &[]),
            (3, true, &[Notice::NearPeers(peers), Notice::Redirect]),
            (4, true, &[]),
        ] {
            let near_peers = Some(peers);
            monitor.set_admission(
                now,
                AdmissionState { is_lagging, near_peers, ..Default::default() },
            );
            let (message, digest) = create_message();
            let expected = expected.iter().map(|&notice| ServerMessage::Notice { digest, notice });
            let notices = monitor.inspect_message(now, &message, None, 2, &mut next_notice_at);
            assert_eq!(notices, Vec::from_iter(expected), "at {now} us");
        }
    }

    #[test]
    fn rate_recovers_gradually_only_after_a_long_lag() {
        for (lag_duration, expected_counts) in [(SECOND / 10, 420..440), (20 * SECOND, 5..30)] {
            let mut monitor = PortMonitor::new(800);
            monitor.set_admission(0, AdmissionState { is_lagging: true, ..Default::default() });
            monitor.set_admission(lag_duration, AdmissionState::default());
            let kept_count = count_kept_requests(&mut monitor, lag_duration);
            assert!(expected_counts.contains(&kept_count), "kept_count is {kept_count}");
            assert_eq!(count_kept_requests(&mut monitor, lag_duration + SLOW_START_DURATION), 440);
        }
    }

    #[test]
    fn latency_follows_the_majority_of_requests_and_is_forgotten_when_idle() {
        let mut monitor = PortMonitor::new(1_000);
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
