//! A rate controller that ignores random loss, steps in the round trip and short stalls.
//!
//! It groups packets into intervals by send time, and watches two signals:
//! - The round trip keeps growing. One interval can add only a few milliseconds to the estimate
//!   of the queue, so a new route is a small step in it while a filling queue adds up.
//! - Loss stays far above the path's random loss, as behind a full or shallow buffer.
//!
//! Signals that persist confirm a bottleneck. From then on, each cuts the rate to just below the
//! delivery rate, at most once in a round trip. `journal/transport-congestion.md` has the reasons.

use super::heavy_loss::HeavyLossDetector;
use crate::{MILLISECOND, Micros, SECOND};

const INTERVAL: Micros = 20 * MILLISECOND;
/// Bytes per second of a new link, and the least to which an uncongested link returns.
const UNCONGESTED_RATE: f64 = 16e6;
const MIN_RATE: f64 = 64e3;
/// The rate grows up to this multiple of the delivery rate, and above it decays slowly.
const HEADROOM_FACTOR: f64 = 4.0;
const UNUSED_RATE_DECAY: f64 = 0.98;
const DECREASE_FACTOR: f64 = 0.85;
/// Growth for each step, which is an interval or a quarter round trip, whichever is longer. It
/// starts at the minimum after a decrease, and accelerates over `GROWTH_RAMP_STEPS`.
const MIN_GROWTH: f64 = 0.015;
const MAX_GROWTH: f64 = 0.15;
const GROWTH_RAMP_STEPS: f64 = 60.0;
/// Weight of the past in the delivery rate, for each interval.
const DELIVERY_DECAY: f64 = 0.8;

/// Signals confirm a bottleneck when they last this long with gaps below `MAX_SIGNAL_GAP`.
const CONFIRMATION_TIME: Micros = 700 * MILLISECOND;
const MAX_SIGNAL_GAP: Micros = 300 * MILLISECOND;
/// A bottleneck stays confirmed for this long after a decrease.
const BOTTLENECK_MEMORY: Micros = 2_500 * MILLISECOND;
/// Redundancy pauses after a decrease. The pause doubles if congestion follows its end soon.
const MIN_REDUNDANCY_PAUSE: Micros = SECOND;
const MAX_REDUNDANCY_PAUSE: Micros = 16 * SECOND;
const REDUNDANCY_TRIAL: Micros = 3 * SECOND;

const MAX_QUEUE_STEP_US: f64 = 4_000.0;
/// The estimate of the queue decays, so that an error in it does not persist.
const QUEUE_DECAY: f64 = 0.995;
/// The queue is a signal above this plus a tenth of the round trip, for jitter.
const QUEUE_THRESHOLD_US: f64 = 14_000.0;
/// The base round trip rises by 2 ms each second.
const BASE_DRIFT_DIVISOR: Micros = 500;

/// Estimates the queueing delay from the least round trip of each interval.
#[derive(Default)]
struct QueueEstimator {
    delay_us: f64,
    round_trip: Micros,
    /// The least round trip, forgotten slowly.
    base_round_trip: Option<Micros>,
}

impl QueueEstimator {
    fn record_interval(&mut self, elapsed: Micros, round_trip: Micros) {
        let step = (round_trip as f64 - self.round_trip as f64).min(MAX_QUEUE_STEP_US);
        self.delay_us = (self.delay_us * QUEUE_DECAY + step).max(0.0);
        self.round_trip = round_trip;
        let base = self.base_round_trip.map(|base| base + elapsed / BASE_DRIFT_DIVISOR);
        self.base_round_trip = Some(base.unwrap_or(round_trip).min(round_trip));
    }

    fn get_threshold_us(&self) -> f64 {
        QUEUE_THRESHOLD_US + self.round_trip as f64 / 10.0
    }

    fn has_queue(&self) -> bool {
        self.delay_us > self.get_threshold_us()
    }

    /// Returns whether the round trip is raised, by either a queue or a new route.
    fn may_have_queue(&self) -> bool {
        let excess = self.round_trip - self.base_round_trip.unwrap_or(self.round_trip);
        excess as f64 > self.get_threshold_us() / 2.0
    }
}

pub struct RateController {
    rate: f64,
    max_rate: f64,
    decreased_at: Option<Micros>,
    redundancy_pause: Micros,
    /// The times of the first and the last of the current series of signals.
    signal_series: Option<(Micros, Micros)>,
    /// Packets sent earlier do not show the effect of the last decrease, or met an outage.
    first_valid_send_time: Micros,
    interval_end: Micros,
    interval_closed_at: Micros,
    interval_min_round_trip: Micros,
    queue: QueueEstimator,
    loss: HeavyLossDetector,
    delivered_bytes: f64,
    delivery_seconds: f64,
}

impl RateController {
    pub fn new(now: Micros, max_rate: f64) -> Self {
        Self {
            rate: UNCONGESTED_RATE.min(max_rate),
            max_rate,
            decreased_at: None,
            redundancy_pause: MIN_REDUNDANCY_PAUSE,
            signal_series: None,
            first_valid_send_time: now,
            interval_end: now + INTERVAL,
            interval_closed_at: now,
            interval_min_round_trip: Micros::MAX,
            queue: QueueEstimator::default(),
            loss: HeavyLossDetector::default(),
            delivered_bytes: 0.0,
            delivery_seconds: 0.0,
        }
    }

    /// Returns the rate limit in bytes per second.
    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    /// Returns whether the path has been free of congestion for long enough to carry redundancy.
    /// It does not wait for a confirmed bottleneck, because parity for congestion loss adds to the congestion.
    pub fn has_headroom(&self, now: Micros) -> bool {
        !self.has_decreased_within(now, self.redundancy_pause) && !self.has_recent_signal(now)
    }

    /// Returns whether the path has just shown a growing queue or heavy loss.
    pub fn has_recent_signal(&self, now: Micros) -> bool {
        self.signal_series.is_some_and(|(_, last)| now.saturating_sub(last) < MAX_SIGNAL_GAP)
    }

    /// Ignores the packets sent so far, because the path was down or has changed.
    pub fn discard_signals(&mut self, now: Micros) {
        self.queue.delay_us = 0.0;
        self.first_valid_send_time = now;
        self.loss.restart_window();
    }

    pub fn record_packet(&mut self, sent_at: Micros, bytes: usize, is_lost: bool) {
        if !is_lost {
            self.delivered_bytes += bytes as f64;
        }
        if sent_at >= self.first_valid_send_time {
            self.loss.record_packet(is_lost);
        }
    }

    /// Records a round-trip sample, after the packets that its ack resolved.
    pub fn record_round_trip(&mut self, now: Micros, sample: Micros) {
        self.interval_min_round_trip = self.interval_min_round_trip.min(sample);
        let sent_at = now.saturating_sub(sample);
        if sent_at >= self.interval_end {
            self.interval_end = sent_at + INTERVAL;
            self.close_interval(now, sent_at);
        }
    }

    fn close_interval(&mut self, now: Micros, sent_at: Micros) {
        let elapsed = now - std::mem::replace(&mut self.interval_closed_at, now);
        let round_trip = std::mem::replace(&mut self.interval_min_round_trip, Micros::MAX);
        let delivery_rate = self.update_delivery_rate(elapsed);
        self.queue.record_interval(elapsed, round_trip);
        if sent_at < self.first_valid_send_time {
            return;
        }
        let has_heavy_loss = self.loss.close_interval();
        if !has_heavy_loss && !self.queue.has_queue() {
            self.increase_rate(now, elapsed, delivery_rate);
        } else if self.record_signal(now) {
            self.loss.record_decrease(has_heavy_loss && !self.queue.may_have_queue());
            self.decrease_rate(now, delivery_rate);
        }
    }

    fn update_delivery_rate(&mut self, elapsed: Micros) -> f64 {
        self.delivery_seconds += elapsed.max(1) as f64 / SECOND as f64;
        let delivery_rate = self.delivered_bytes / self.delivery_seconds;
        self.delivered_bytes *= DELIVERY_DECAY;
        self.delivery_seconds *= DELIVERY_DECAY;
        delivery_rate
    }

    /// Returns whether a bottleneck is confirmed.
    fn record_signal(&mut self, now: Micros) -> bool {
        let series = self.signal_series.filter(|(_, last)| now - last < MAX_SIGNAL_GAP);
        let first = series.map_or(now, |(first, _)| first);
        self.signal_series = Some((first, now));
        now - first >= CONFIRMATION_TIME || self.has_decreased_within(now, BOTTLENECK_MEMORY)
    }

    fn has_decreased_within(&self, now: Micros, duration: Micros) -> bool {
        self.decreased_at.is_some_and(|at| now - at < duration)
    }

    fn decrease_rate(&mut self, now: Micros, delivery_rate: f64) {
        tracing::debug!(self.rate, delivery_rate, self.queue.round_trip, "congestion");
        self.rate = (DECREASE_FACTOR * self.rate.min(delivery_rate)).max(MIN_RATE);
        if !self.has_decreased_within(now, self.redundancy_pause + REDUNDANCY_TRIAL) {
            self.redundancy_pause = MIN_REDUNDANCY_PAUSE;
        } else if !self.has_decreased_within(now, self.redundancy_pause) {
            self.redundancy_pause = (2 * self.redundancy_pause).min(MAX_REDUNDANCY_PAUSE);
        }
        self.decreased_at = Some(now);
        self.first_valid_send_time = now;
    }

    fn increase_rate(&mut self, now: Micros, elapsed: Micros, delivery_rate: f64) {
        let step = INTERVAL.max(self.queue.round_trip / 4) as f64;
        let ramp = self.decreased_at.map_or(1.0, |at| (now - at) as f64 / step / GROWTH_RAMP_STEPS);
        let growth = (MAX_GROWTH * ramp.powi(3)).clamp(MIN_GROWTH, MAX_GROWTH);
        let ceiling = UNCONGESTED_RATE
            .max(HEADROOM_FACTOR * delivery_rate)
            .max(UNUSED_RATE_DECAY * self.rate);
        let rate = self.rate * (1.0 + growth * (elapsed as f64 / step).min(4.0));
        self.rate = rate.min(ceiling).min(self.max_rate);
    }
}
