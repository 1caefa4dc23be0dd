//! Runs the links' real `RateController` against a fluid model of one replica's egress.

use std::collections::VecDeque;

use wulan_network::egress::{
    Congestion, Feedback, QUEUE_THRESHOLD, RateController, UPDATE_INTERVAL,
};
use wulan_types::{Micros, SECOND};

/// The conditions between a replica and its median peer.
#[derive(Clone, Copy)]
pub(super) struct Path {
    /// Infinite without a bottleneck.
    pub bytes_per_us: f64,
    pub round_trip_us: Micros,
}

pub(super) struct RateControl {
    controller: RateController,
    updated_at: Micros,
    /// Bytes that wait for the rate limit.
    unsent_bytes: f64,
    /// Bytes in the bottleneck's queue.
    queued_bytes: f64,
    /// Feedback in flight, with its arrival time.
    feedbacks: VecDeque<(Micros, Feedback)>,
}

impl RateControl {
    pub fn new() -> Self {
        Self {
            controller: RateController::new(QUEUE_THRESHOLD),
            updated_at: 0,
            unsent_bytes: 0.0,
            queued_bytes: 0.0,
            feedbacks: VecDeque::new(),
        }
    }

    /// Queues `byte_count` bytes, and returns the bytes per microsecond at which they pass `path`.
    pub fn send_bytes(&mut self, now: Micros, byte_count: f64, path: Path) -> f64 {
        while self.updated_at + UPDATE_INTERVAL <= now {
            self.advance_interval(path);
        }
        self.unsent_bytes += byte_count;
        // While the controller drains a queue, the bottleneck still delivers at its capacity.
        let limit = if self.queued_bytes > 0.0 { f64::INFINITY } else { self.get_rate_limit() };
        limit.min(path.bytes_per_us)
    }

    fn get_rate_limit(&self) -> f64 {
        self.controller.get_rate(self.updated_at) / SECOND as f64
    }

    fn advance_interval(&mut self, Path { bytes_per_us, round_trip_us }: Path) {
        let sent_bytes = self.unsent_bytes.min(self.get_rate_limit() * UPDATE_INTERVAL as f64);
        self.unsent_bytes -= sent_bytes;
        self.queued_bytes += sent_bytes;
        let delivered_bytes = self.queued_bytes.min(bytes_per_us * UPDATE_INTERVAL as f64);
        self.queued_bytes -= delivered_bytes;
        self.updated_at += UPDATE_INTERVAL;
        let now = self.updated_at;
        let feedback = Feedback {
            delay_us: round_trip_us as f64 / 2.0 + self.queued_bytes / bytes_per_us,
            delivered_bytes: delivered_bytes as u64,
            round_trip: round_trip_us,
            ..Feedback::default()
        };
        self.feedbacks.push_back((now + round_trip_us, feedback));
        let arrivals = std::iter::from_fn(|| self.feedbacks.pop_front_if(|(at, _)| *at <= now));
        let merged = arrivals.map(|(_, feedback)| feedback).reduce(|earlier, later| Feedback {
            delivered_bytes: earlier.delivered_bytes + later.delivered_bytes,
            ..later
        });
        self.controller.record_feedback(now, merged.unwrap_or_default(), Congestion::default());
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::MILLISECOND;

    use super::*;

    #[test]
    fn rate_limit_outlasts_a_bottleneck_and_is_then_lifted() {
        let mut control = RateControl::new();
        let mut send_for = |seconds: std::ops::Range<u64>, bytes_per_us| -> Vec<f64> {
            let path = Path { bytes_per_us, round_trip_us: 50 * MILLISECOND };
            let times = (seconds.start * SECOND..seconds.end * SECOND).step_by(1_000);
            times.map(|now| control.send_bytes(now, 11_000.0, path)).collect()
        };
        assert!(send_for(0..1, f64::INFINITY).iter().all(|rate| rate.is_infinite()));
        let narrow_rates = send_for(1..5, 10.0);
        let mean_rate = narrow_rates.iter().sum::<f64>() / narrow_rates.len() as f64;
        assert!((9.0..10.0).contains(&mean_rate), "{mean_rate}");
        let wide_rates = send_for(5..9, f64::INFINITY);
        assert!(wide_rates[50] < 20.0, "{}", wide_rates[50]);
        assert_eq!(wide_rates.last(), Some(&f64::INFINITY));
    }
}
