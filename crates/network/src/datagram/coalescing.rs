//! Limits the wake-ups of a busy thread, and trades delay for CPU time on a saturated machine.
//!
//! Most of a link's CPU cost is per packet and per wake-up. A thread that wakes late shares its
//! core with others, so it then wakes less often and sends fewer short packets.

use crate::egress::advance_schedule;
use crate::{Micros, NetworkOptions};

/// Wake-up latency of an idle machine.
const NORMAL_LAG_US: f64 = 150.0;
/// One stall counts for at most this much.
const MAX_LAG_US: f64 = 4_000.0;
const SAMPLE_WEIGHT: f64 = 1.0 / 256.0;
/// The send interval as a multiple of the excess lag.
const LAG_FACTOR: f64 = 24.0;
/// The send interval as a multiple of the poll interval.
const SEND_TO_POLL_RATIO: Micros = 4;
/// Under load small messages wait for a packet anyway, so frequent polls gain little.
const POLLS_PER_SHORT_PACKET: Micros = 10;
/// A polling thread wakes before packets at this rate can fill its receive buffer.
const PEAK_BYTES_PER_US: usize = 1_000;
/// Wake-ups that a quiet thread may have in a row.
const WAKE_UP_BURST: Micros = 64;

pub struct CoalescingPolicy {
    min_poll_interval: Micros,
    max_poll_interval: Micros,
    max_send_interval: Micros,
    mean_lag_us: f64,
    short_packet_interval: Micros,
    next_wake_up_at: Micros,
}

impl CoalescingPolicy {
    pub fn new(options: &NetworkOptions, socket_buffer_bytes: usize) -> Self {
        Self {
            min_poll_interval: options.poll_interval_us,
            max_poll_interval: (socket_buffer_bytes / PEAK_BYTES_PER_US) as Micros,
            max_send_interval: options.max_coalescing_us,
            mean_lag_us: 0.0,
            short_packet_interval: 0,
            next_wake_up_at: 0,
        }
    }

    pub fn set_short_packet_interval(&mut self, interval: Micros) {
        self.short_packet_interval = interval;
    }

    /// Records a wake-up, and how late it is if a timer caused it.
    pub fn record_wake_up(&mut self, now: Micros, lag: Option<Micros>) {
        if let Some(lag) = lag {
            self.mean_lag_us += SAMPLE_WEIGHT * ((lag as f64).min(MAX_LAG_US) - self.mean_lag_us);
        }
        self.next_wake_up_at =
            advance_schedule(self.next_wake_up_at, now, self.get_poll_interval(), WAKE_UP_BURST);
    }

    /// Returns the time before which neither a packet nor a timer should wake the thread.
    pub fn get_earliest_wake_up(&self) -> Micros {
        self.next_wake_up_at
    }

    /// Returns the least mean interval between the short packets of one link.
    pub fn get_send_interval(&self) -> Micros {
        let interval = LAG_FACTOR * (self.mean_lag_us - NORMAL_LAG_US).max(0.0);
        (interval as Micros).min(self.max_send_interval)
    }

    pub fn get_poll_interval(&self) -> Micros {
        let interval = (self.get_send_interval() / SEND_TO_POLL_RATIO)
            .max(self.short_packet_interval / POLLS_PER_SHORT_PACKET);
        interval.max(self.min_poll_interval).min(self.max_poll_interval)
    }
}
