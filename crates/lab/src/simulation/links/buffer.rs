//! Runs the links' real `BurstLimit` against the drop-tail buffer of one replica's uplink.

use std::collections::VecDeque;

use wulan_network::egress::{BurstLimit, EgressState, TailLoss, UPDATE_INTERVAL};
use wulan_types::{MILLISECOND, Micros, SECOND, get_fault_bound};

use super::super::rate_control::Path;

/// The rate of the real links' bursts without a limit.
const MAX_BYTES_PER_US: f64 = 170.0;
/// Behind a longer queue, the rate controller has confirmed the bottleneck, and sends at its rate.
const CONFIRMED_QUEUE_US: Micros = 50 * MILLISECOND;
const PACKET_BYTES: f64 = 1_450.0;
/// The real links take this much of a burst for its leading packets.
const LEADING_BYTES: f64 = 6_000.0;
/// A prime above any number of members, so that each link takes each position.
const ROTATION_STEP: usize = 257;

/// The packets of one message, as its acks will report them.
struct Report {
    arrives_at: Micros,
    link_index: usize,
    packet_count: usize,
    leading_count: usize,
    lost_count: usize,
}

pub struct UplinkBuffer {
    capacity_bytes: f64,
    limit: BurstLimit,
    /// By peer.
    tail_losses: Vec<TailLoss>,
    reports: VecDeque<Report>,
    /// When the pacer has sent, and the bottleneck has passed, all earlier messages.
    sent_at: f64,
    drained_at: f64,
    updated_at: Micros,
    interval_bytes: f64,
    bytes_per_s: f64,
}

impl UplinkBuffer {
    pub fn new(capacity_bytes: u64, replica_count: usize) -> Self {
        Self {
            capacity_bytes: capacity_bytes as f64,
            limit: BurstLimit::default(),
            tail_losses: (0..replica_count).map(|_| TailLoss::default()).collect(),
            reports: VecDeque::new(),
            sent_at: 0.0,
            drained_at: 0.0,
            updated_at: 0,
            interval_bytes: 0.0,
            bytes_per_s: 0.0,
        }
    }

    pub fn has_capacity_of(&self, bytes: u64) -> bool {
        self.capacity_bytes == bytes as f64
    }

    /// Returns how long a message of `byte_count` waits for the pacer, and whether it loses packets.
    pub fn send_message(
        &mut self,
        now: Micros,
        peer_index: usize,
        byte_count: f64,
        path: Path,
    ) -> (Micros, bool) {
        self.update_limit(now, path);
        let wait = (self.sent_at.max(self.drained_at) - now as f64) as Micros;
        let mut rate = self.limit.get_rate().map_or(MAX_BYTES_PER_US, |rate| rate / SECOND as f64);
        if wait > CONFIRMED_QUEUE_US {
            rate = rate.min(path.bytes_per_us);
        }
        let started_at = self.sent_at.max(now as f64);
        let queued_bytes = (self.drained_at - started_at).max(0.0) * path.bytes_per_us;
        let growth_bytes = byte_count * (1.0 - path.bytes_per_us / rate).max(0.0);
        let lost_bytes =
            (queued_bytes + growth_bytes - self.capacity_bytes).clamp(0.0, growth_bytes);
        self.sent_at = started_at + byte_count / rate;
        self.drained_at =
            self.drained_at.max(started_at) + (byte_count - lost_bytes) / path.bytes_per_us;
        self.interval_bytes += byte_count - lost_bytes;
        let count_packets = |bytes: f64| (bytes / PACKET_BYTES).ceil() as usize;
        self.reports.push_back(Report {
            arrives_at: self.sent_at as Micros + path.round_trip_us,
            // The real links take turns at the start of a burst.
            link_index: (peer_index + (now / UPDATE_INTERVAL) as usize * ROTATION_STEP)
                % self.tail_losses.len(),
            packet_count: count_packets(byte_count),
            leading_count: count_packets(LEADING_BYTES - queued_bytes),
            lost_count: count_packets(lost_bytes),
        });
        ((self.sent_at - now as f64) as Micros, lost_bytes > 0.0)
    }

    fn update_limit(&mut self, now: Micros, path: Path) {
        let elapsed = now - self.updated_at;
        if elapsed < UPDATE_INTERVAL {
            return;
        }
        self.updated_at = now;
        let rate = std::mem::take(&mut self.interval_bytes) * SECOND as f64 / elapsed as f64;
        self.bytes_per_s += (rate - self.bytes_per_s) / 4.0;
        while let Some(report) = self.reports.pop_front_if(|report| report.arrives_at <= now) {
            for index in 0..report.packet_count {
                let is_lost = index + report.lost_count >= report.packet_count;
                self.tail_losses[report.link_index]
                    .record_packet(index < report.leading_count, is_lost);
            }
        }
        let max_rate = MAX_BYTES_PER_US * SECOND as f64;
        let state = EgressState {
            burst_rate: max_rate,
            max_rate,
            delivery_rate: self.bytes_per_s,
            queue_delay: (self.sent_at - now as f64) as Micros,
            has_standing_queue: false,
            round_trip: path.round_trip_us,
            fault_count: get_fault_bound(self.tail_losses.len()),
        };
        self.limit.update_rate(now, &state, self.tail_losses.iter_mut());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn broadcasts_overflow_a_shallow_buffer_until_the_limit_has_fallen() {
        let path = Path { bytes_per_us: 25.0, round_trip_us: 40 * MILLISECOND };
        for (capacity_bytes, has_initial_loss) in [(25_000, true), (1_000_000, false)] {
            let mut buffer = UplinkBuffer::new(capacity_bytes, 31);
            let mut count_losses = |second: u64| {
                let times = (second * SECOND..(second + 1) * SECOND).step_by(20_000);
                let messages = times.flat_map(|now| (1..31).map(move |peer| (now, peer)));
                messages
                    .filter(|&(now, peer)| buffer.send_message(now, peer, 2_000.0, path).1)
                    .count()
            };
            let counts = [0, 1, 2].map(&mut count_losses);
            assert_eq!((counts[0] > 0, counts[2]), (has_initial_loss, 0), "{counts:?}");
        }
    }
}
