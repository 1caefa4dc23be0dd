//! A rate controller that sets no limit until a bottleneck shows. It ignores random loss, outages,
//! steps in the delay and short stalls. One runs for the whole egress, and one for each link.
//!
//! Congestion is a one-way delay that keeps growing, or lasting loss far above the random loss.
//! Once it has persisted, the controller measures the capacity and repeats this cycle:
//!
//! ```text
//! rate                                   / no congestion: the limit is lifted
//! capacity . . . . . . .______----‾‾‾|   congestion: the next cycle
//!              |_______|             |___
//!                drain      probe
//! ```
//!
//! `journal/transport-congestion.md` has the reasons.

use super::feedback::Feedback;
use super::overflow::{MAX_OVERFLOW_GAP, OverflowLimit};
use crate::{MILLISECOND, Micros, SECOND};

/// Bytes per second.
const MIN_RATE: f64 = 64e3;
/// One interval adds at most this to the estimate of the queue. So a new route or a stall is a
/// small step in it, while a filling queue adds up.
const MAX_QUEUE_STEP_US: f64 = 4_000.0;
/// The estimate decays in each interval, so that an error in it does not persist.
const QUEUE_DECAY: f64 = 0.995;
/// Loss is congestion when it exceeds the random loss by this share of the bytes.
const HEAVY_LOSS_MARGIN: f64 = 0.15;
/// A buffer that overflows is taken to hold at least this much.
const FULL_BUFFER_US: f64 = 50_000.0;
/// Congestion confirms a bottleneck when it lasts this long plus two round trips, with gaps below
/// `MAX_SIGNAL_GAP` plus one. A reaction to a shorter episode would take effect after its end.
const CONFIRMATION_TIME: Micros = 150 * MILLISECOND;
const MAX_SIGNAL_GAP: Micros = 100 * MILLISECOND;
const DELIVERY_TIME_CONSTANT_US: f64 = 60_000.0;
/// The peak delivery rate is that of the current period of this length and the previous one.
const PEAK_PERIOD: Micros = SECOND;
/// A drain removes this multiple of the measured queue, at this share of the capacity.
const DRAIN_MARGIN: f64 = 1.25;
const DRAIN_GAIN: f64 = 0.8;
const MAX_DRAINED_QUEUE_US: f64 = 200_000.0;
const INITIAL_PROBE_GAIN: f64 = 0.98;
/// A probe doubles the rate in this time plus four round trips, along a cubic curve. After twice
/// that time it lifts the limit.
const PROBE_TIME: Micros = 500 * MILLISECOND;

/// The extent of congestion.
#[derive(Clone, Copy, Default)]
pub struct Congestion {
    pub queue_us: f64,
    loss: f64,
    is_overflowing: bool,
}

struct Cycle {
    started_at: Micros,
    /// The delivery rate of the saturated path, in bytes per second.
    capacity: f64,
    queue_us: f64,
    /// Whether feedback has arrived for the end of the drain.
    is_drained: bool,
}

impl Cycle {
    fn get_drain_end(&self) -> Micros {
        let queue_us = self.queue_us.min(MAX_DRAINED_QUEUE_US);
        self.started_at + (DRAIN_MARGIN * queue_us / (1.0 - DRAIN_GAIN)) as Micros
    }
}

#[derive(Default)]
pub struct RateController {
    queue_threshold: Micros,
    updated_at: Micros,
    last: Feedback,
    congestion: Congestion,
    /// The delay when the estimate of the queue was last zero.
    base_delay_us: f64,
    /// Zero unless loss has outlasted a drain.
    random_loss: f64,
    delivery_rate: f64,
    /// Latest first.
    peak_rates: [f64; 2],
    /// The first and the last time of the current episode of congestion.
    episode: Option<(Micros, Micros)>,
    cycle: Option<Cycle>,
    overflow_limit: OverflowLimit,
}

impl RateController {
    /// A queue is congestion above `queue_threshold` plus a twentieth of the round trip, for jitter.
    pub fn new(queue_threshold: Micros) -> Self {
        Self { queue_threshold, ..Self::default() }
    }

    /// Returns the rate limit in bytes per second, which may be infinite.
    pub fn get_rate(&self, now: Micros) -> f64 {
        let gain = self.get_gain(now);
        let rate = self.cycle.as_ref().map_or(f64::INFINITY, |cycle| gain * cycle.capacity);
        rate.min(self.overflow_limit.get_rate(now)).max(MIN_RATE)
    }

    /// Returns the same, but takes the peak rate of the last second or two for the capacity. A stall
    /// of either host looks like a very slow path, and a bare quorum waits for every link.
    pub fn get_link_rate(&self, now: Micros) -> f64 {
        let peak_rate = self.peak_rates[0].max(self.peak_rates[1]);
        self.get_rate(now).max(self.get_gain(now) * peak_rate)
    }

    fn get_gain(&self, now: Micros) -> f64 {
        match self.get_probe_progress(now) {
            None => DRAIN_GAIN,
            Some(progress) => (INITIAL_PROBE_GAIN + progress.powi(3)) / (1.0 - self.random_loss),
        }
    }

    /// Returns the recent delivery rate in bytes per second.
    pub fn get_delivery_rate(&self) -> f64 {
        self.delivery_rate
    }

    /// Returns the capacity of the bottleneck in bytes per second, which is infinite without one.
    pub fn get_capacity(&self) -> f64 {
        self.cycle
            .as_ref()
            .map_or(f64::INFINITY, |cycle| cycle.capacity.max(MIN_RATE) / (1.0 - self.random_loss))
    }

    /// Returns whether the last feedback showed congestion, even if unconfirmed.
    pub fn is_congested(&self) -> bool {
        self.episode.is_some_and(|(_, last)| last == self.updated_at)
    }

    /// Returns the delay when the queue was last empty.
    pub fn get_base_delay_us(&self) -> f64 {
        self.base_delay_us
    }

    pub fn has_standing_queue(&self) -> bool {
        self.get_excess_delay_us() > (self.queue_threshold + self.last.round_trip / 20) as f64
    }

    /// Returns the whole growth of the delay since the queue was last empty.
    pub fn get_excess_delay_us(&self) -> f64 {
        self.last.delay_us - self.base_delay_us
    }

    pub fn get_congestion(&self) -> Congestion {
        self.congestion
    }

    /// Records one interval. `shared` is the congestion that another controller handles.
    pub fn record_feedback(&mut self, now: Micros, feedback: Feedback, shared: Congestion) {
        if feedback.delivered_bytes == 0 {
            return;
        }
        self.update_estimates(now, feedback);
        self.overflow_limit.record_feedback(now, &feedback, self.delivery_rate);
        if shared.is_overflowing {
            self.overflow_limit.lift_limit();
        }
        self.congestion.is_overflowing =
            self.overflow_limit.has_overflowed_within(now, MAX_OVERFLOW_GAP);
        let has_heavy_loss = feedback.loss - self.random_loss.max(shared.loss) > HEAVY_LOSS_MARGIN
            || self.overflow_limit.has_overflowed_within(now, 0);
        let has_queue = self.congestion.queue_us - shared.queue_us
            > (self.queue_threshold + feedback.round_trip / 20) as f64;
        let min_queue_us = if has_heavy_loss { FULL_BUFFER_US } else { 0.0 };
        let queue_us = self.get_excess_delay_us().max(min_queue_us);
        if let Some(cycle) = self.cycle.as_mut().filter(|cycle| !cycle.is_drained) {
            let sent_at = now.saturating_sub(feedback.round_trip);
            if sent_at <= cycle.started_at {
                cycle.capacity = self.delivery_rate;
                cycle.queue_us = cycle.queue_us.max(queue_us);
            } else if sent_at >= cycle.get_drain_end() {
                cycle.is_drained = true;
                self.congestion.queue_us = 0.0;
                self.random_loss = feedback.loss.min(feedback.isolated_loss);
            }
        } else if (has_heavy_loss || has_queue) && self.confirm_bottleneck(now) {
            self.start_cycle(now, queue_us);
        } else if self.get_probe_progress(now).is_some_and(|progress| progress > 2.0) {
            self.cycle = None;
        }
    }

    /// Takes proof of a bottleneck whose queue does not show as a delay.
    pub fn handle_full_buffer(&mut self, now: Micros) {
        if self.cycle.as_ref().is_none_or(|cycle| cycle.is_drained) {
            self.start_cycle(now, FULL_BUFFER_US);
        }
    }

    fn start_cycle(&mut self, now: Micros, queue_us: f64) {
        let capacity = self.delivery_rate;
        tracing::debug!(capacity, queue_us, self.last.loss, "congestion");
        self.cycle = Some(Cycle { started_at: now, capacity, queue_us, is_drained: false });
    }

    fn update_estimates(&mut self, now: Micros, feedback: Feedback) {
        match now / PEAK_PERIOD - self.updated_at / PEAK_PERIOD {
            0 => {}
            1 => self.peak_rates = [0.0, self.peak_rates[0]],
            _ => self.peak_rates = [0.0; 2],
        }
        let elapsed_us = (now - std::mem::replace(&mut self.updated_at, now)).max(1) as f64;
        let rate = feedback.delivered_bytes as f64 * SECOND as f64 / elapsed_us;
        let weight = elapsed_us / (elapsed_us + DELIVERY_TIME_CONSTANT_US);
        self.delivery_rate += weight * (rate - self.delivery_rate);
        self.peak_rates[0] = self.peak_rates[0].max(self.delivery_rate);
        let step_us = (feedback.delay_us - self.last.delay_us).min(MAX_QUEUE_STEP_US);
        let queue_us = (self.congestion.queue_us * QUEUE_DECAY + step_us).max(0.0);
        if queue_us == 0.0 {
            self.base_delay_us = feedback.delay_us;
        }
        self.random_loss = self.random_loss.min(0.98 * self.random_loss + 0.02 * feedback.loss);
        (self.congestion.queue_us, self.congestion.loss) = (queue_us, feedback.loss);
        self.last = feedback;
    }

    /// Records congestion, and returns whether a bottleneck is confirmed.
    fn confirm_bottleneck(&mut self, now: Micros) -> bool {
        let episode =
            self.episode.filter(|(_, last)| now - last < MAX_SIGNAL_GAP + self.last.round_trip);
        let first = episode.map_or(now, |(first, _)| first);
        self.episode = Some((first, now));
        self.cycle.is_some() || now - first >= CONFIRMATION_TIME + 2 * self.last.round_trip
    }

    /// Returns the time since the drain, in units of the time that doubles the rate.
    fn get_probe_progress(&self, now: Micros) -> Option<f64> {
        let elapsed = now.checked_sub(self.cycle.as_ref()?.get_drain_end())?;
        Some(elapsed as f64 / (PROBE_TIME + 4 * self.last.round_trip) as f64)
    }
}
