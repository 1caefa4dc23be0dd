//! Trades delay for CPU time when the machine is saturated.
//!
//! Most of a link's CPU cost is per packet and per wake-up. A thread that wakes late shares its
//! core with others, so it then polls less often and holds small messages to share packets.

use crate::{Micros, NetworkOptions};

/// Timer slack and wake-up latency of an idle machine.
const NORMAL_LAG_US: f64 = 150.0;
/// One stall counts for at most this much.
const MAX_LAG_US: f64 = 4_000.0;
const SAMPLE_WEIGHT: f64 = 1.0 / 256.0;
/// The send interval as a multiple of the excess lag.
const LAG_FACTOR: f64 = 24.0;
/// The send interval as a multiple of the poll interval.
const SEND_TO_POLL_RATIO: Micros = 4;
/// A polling thread wakes before packets at this rate can fill its receive buffer.
const PEAK_BYTES_PER_US: usize = 1_000;

pub struct CoalescingPolicy {
    min_poll_interval: Micros,
    max_poll_interval: Micros,
    min_send_interval: Micros,
    max_send_interval: Micros,
    mean_lag_us: f64,
}

impl CoalescingPolicy {
    pub fn new(options: &NetworkOptions, peer_count: usize, socket_buffer_bytes: usize) -> Self {
        Self {
            min_poll_interval: options.poll_interval_us,
            max_poll_interval: (socket_buffer_bytes / PEAK_BYTES_PER_US) as Micros,
            min_send_interval: 1_000_000 * peer_count as u64 / options.control_packets_per_s,
            max_send_interval: options.max_coalescing_us,
            mean_lag_us: 0.0,
        }
    }

    /// Records how long after its timer the thread resumed.
    pub fn record_lag(&mut self, lag: Micros) {
        let sample = (lag as f64).min(MAX_LAG_US);
        self.mean_lag_us += SAMPLE_WEIGHT * (sample - self.mean_lag_us);
    }

    /// Returns how long after its last send a link holds control messages.
    pub fn get_send_interval(&self) -> Micros {
        self.get_pressure_interval().max(self.min_send_interval)
    }

    fn get_pressure_interval(&self) -> Micros {
        let interval = LAG_FACTOR * (self.mean_lag_us - NORMAL_LAG_US).max(0.0);
        (interval as Micros).min(self.max_send_interval)
    }

    pub fn get_poll_interval(&self) -> Micros {
        let interval = self.get_pressure_interval() / SEND_TO_POLL_RATIO;
        interval.max(self.min_poll_interval).min(self.max_poll_interval)
    }
}
