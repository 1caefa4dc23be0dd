//! Shrinks the own lane's window under sustained overload, so that queueing delay stays bounded.

use wulan_types::{MILLISECOND, Micros, SECOND};

use crate::context::Context;
use crate::rate::RateMeter;

/// How long the delay must stay excessive. A backlog left by a leader change drains sooner.
const DETECTION_INTERVAL: Micros = 200 * MILLISECOND;
/// How long the queue must stay short. Releasing at once lets a lasting overload fill it again.
const RELEASE_DELAY: Micros = 1_500 * MILLISECOND;
const MIN_WINDOW_DIVISOR: usize = 48;

/// Returns the window that a lane keeps under any congestion. It grows with the round trip.
pub fn compute_min_window(context: &Context) -> usize {
    let send_window = context.limits.send_window;
    let in_flight = (send_window as u64).saturating_mul(context.timing.round_trip) / SECOND;
    send_window / MIN_WINDOW_DIVISOR + in_flight as usize
}

#[derive(Default)]
pub struct CongestionControl {
    executed_weight: RateMeter,
    excessive_since: Option<Micros>,
    /// When own batches last waited in a queue.
    queued_at: Micros,
    /// The reduced window, while the cluster is congested.
    window: Option<usize>,
}

impl CongestionControl {
    pub fn is_congested(&self) -> bool {
        self.window.is_some()
    }

    pub fn get_window(&self, context: &Context) -> usize {
        self.window.unwrap_or(context.limits.send_window)
    }

    /// Updates the window after a block. `oldest_age` is that of the oldest own pending batch.
    ///
    /// A stall produces no blocks and leaves the window as it is, so a short one refuses nothing.
    pub fn record_block(&mut self, context: &Context, executed_weight: usize, oldest_age: Micros) {
        let now = context.now;
        self.executed_weight.add_amount(now, executed_weight as u64);
        let base_latency = context.timing.get_base_latency();
        let max_queueing_delay = context.config.max_queueing_delay_us.min(60 * SECOND);
        let max_latency = base_latency + max_queueing_delay;
        if oldest_age <= max_latency {
            self.excessive_since = None;
        } else if now >= *self.excessive_since.get_or_insert(now) + DETECTION_INTERVAL {
            self.window = Some(0);
        }
        if oldest_age >= base_latency + max_queueing_delay / 4 {
            self.queued_at = now;
        } else if now >= self.queued_at + RELEASE_DELAY {
            self.window = None;
        }
        if let Some(window) = &mut self.window {
            // By Little's law this window holds the latency at the target, and keeps the pipeline full.
            let target_latency = base_latency + max_queueing_delay / 2;
            let drained =
                self.executed_weight.get_rate(now).saturating_mul(target_latency) / SECOND;
            *window =
                (drained as usize).max(compute_min_window(context)).min(context.limits.send_window);
        }
    }
}
