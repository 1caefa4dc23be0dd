//! When a network thread wakes. It follows the replica's tick, so that one wake-up serves all the
//! packets of a tick.

use std::sync::Arc;

use crate::egress::advance_schedule;
use crate::message::InputRequest;
use crate::{MILLISECOND, Micros};

/// The least mean interval between the wake-ups of a busy thread.
const MIN_WAKE_UP_INTERVAL: Micros = 100;
/// It is also by how much the pacer and the emulator can be late.
const MAX_WAKE_UP_INTERVAL: Micros = 2 * MILLISECOND;
const PACING_WAKE_UP_INTERVAL: Micros = 250;
const WAKE_UPS_PER_TICK: u64 = 12;
/// Wake-ups that a quiet thread may have in a row.
const WAKE_UP_BURST: Micros = 64;
/// A sleeping thread wakes before packets at this rate can fill its receive buffer.
const PEAK_BYTES_PER_US: usize = 1_000;

pub struct WakeSchedule {
    /// Whether the pacer needs its timers on time.
    pub is_pacing: bool,
    tick_interval: Micros,
    max_sleep: Micros,
    next_wake_up_at: Micros,
    /// Packets may wait in the socket until then.
    receive_at: Micros,
    has_received_packets: bool,
    request: Option<Arc<InputRequest>>,
}

impl WakeSchedule {
    pub fn new(socket_buffer_bytes: usize) -> Self {
        Self {
            is_pacing: false,
            tick_interval: 0,
            max_sleep: (socket_buffer_bytes / PEAK_BYTES_PER_US) as Micros,
            next_wake_up_at: 0,
            receive_at: 0,
            has_received_packets: false,
            request: None,
        }
    }

    pub fn set_tick(
        &mut self,
        interval: Micros,
        next_at: Micros,
        request: Option<Arc<InputRequest>>,
    ) {
        (self.tick_interval, self.receive_at, self.request) = (interval, next_at, request);
    }

    /// Records that the socket was read from `started_at` on. That may answer the input request.
    pub fn record_receive(&mut self, started_at: Micros, has_packets: bool) {
        self.has_received_packets |= has_packets;
        if started_at >= self.receive_at {
            self.request = None;
            if std::mem::take(&mut self.has_received_packets) {
                self.receive_at = started_at + self.tick_interval;
            }
        }
    }

    pub fn record_wake_up(&mut self, now: Micros) {
        let max_interval =
            if self.is_pacing { PACING_WAKE_UP_INTERVAL } else { MAX_WAKE_UP_INTERVAL };
        let interval =
            (self.tick_interval / WAKE_UPS_PER_TICK).clamp(MIN_WAKE_UP_INTERVAL, max_interval);
        let burst = if self.tick_interval == 0 { WAKE_UP_BURST } else { 1 };
        self.next_wake_up_at = advance_schedule(self.next_wake_up_at, now, interval, burst);
    }

    /// Returns when to wake for a timer at `deadline`, and whether a packet ends the wait sooner.
    pub fn plan_wait(&self, now: Micros, deadline: Micros) -> (Micros, bool) {
        let wake_at = deadline.max(self.next_wake_up_at);
        let watch_at = match self.request {
            Some(_) => self.receive_at,
            None => self.receive_at.max(self.next_wake_up_at),
        };
        if self.request.is_none() && watch_at <= now {
            return (wake_at, true);
        }
        (wake_at.min(watch_at).min(now + self.max_sleep), false)
    }
}
