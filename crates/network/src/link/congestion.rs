//! A rate controller that ignores random loss and steps in the round trip.
//!
//! It groups packets into intervals by send time, and reacts to two signals:
//! - The round trip keeps growing. One interval can add only a few milliseconds to the estimate
//!   of the queue, so a new route is a small step in it while a filling queue adds up.
//! - Loss is far above what random loss explains, as behind a full or shallow buffer.
//!
//! Either cuts the rate to just below the delivery rate, at most once in a round trip.

use crate::{MILLISECOND, Micros, SECOND};

const INTERVAL: Micros = 20 * MILLISECOND;
/// Bytes per second of a new link, and the least to which an uncongested link returns.
const UNCONGESTED_RATE: f64 = 16e6;
const MIN_RATE: f64 = 64e3;
/// An uncongested link's rate stays within this multiple of its delivery rate.
const HEADROOM_FACTOR: f64 = 4.0;
const DECREASE_FACTOR: f64 = 0.85;
/// Growth in an interval or a quarter round trip, whichever is longer.
const CAUTIOUS_GROWTH: f64 = 0.015;
const FAST_GROWTH: f64 = 0.15;
/// Growth is cautious for this long after a decrease.
const CAUTIOUS_PERIOD: Micros = SECOND;
const MAX_QUEUE_STEP_US: f64 = 4_000.0;
/// The estimate of the queue decays, so that an error in it does not persist.
const QUEUE_DECAY: f64 = 0.98;
/// The queue signals congestion above this plus a tenth of the round trip, for jitter.
const QUEUE_THRESHOLD_US: f64 = 14_000.0;
/// Loss signals congestion when this many of at most `LOSS_WINDOW_PACKETS` packets are lost.
const LOSS_THRESHOLD_PACKETS: u32 = 24;
const LOSS_WINDOW_PACKETS: u32 = 120;
/// Weight of the past in the delivery rate, for each interval.
const DELIVERY_DECAY: f64 = 0.8;

pub struct RateController {
    rate: f64,
    max_rate: f64,
    decreased_at: Option<Micros>,
    /// Packets sent earlier do not show the effect of the last decrease, or met an outage.
    signal_start: Micros,
    interval_end: Micros,
    interval_closed_at: Micros,
    interval_min_round_trip: Option<Micros>,
    previous_min_round_trip: Option<Micros>,
    queue_delay_us: f64,
    window_packet_count: u32,
    window_lost_count: u32,
    delivered_bytes: f64,
    delivery_seconds: f64,
}

impl RateController {
    pub fn new(now: Micros, max_rate: f64) -> Self {
        Self {
            rate: UNCONGESTED_RATE.min(max_rate),
            max_rate,
            decreased_at: None,
            signal_start: now,
            interval_end: now + INTERVAL,
            interval_closed_at: now,
            interval_min_round_trip: None,
            previous_min_round_trip: None,
            queue_delay_us: 0.0,
            window_packet_count: 0,
            window_lost_count: 0,
            delivered_bytes: 0.0,
            delivery_seconds: 0.0,
        }
    }

    /// Returns the rate limit in bytes per second.
    pub fn get_rate(&self) -> f64 {
        self.rate
    }

    /// Ignores the packets sent so far, because the path was down or has changed.
    pub fn discard_signals(&mut self, now: Micros) {
        self.signal_start = now;
        self.queue_delay_us = 0.0;
        (self.window_packet_count, self.window_lost_count) = (0, 0);
    }

    pub fn record_packet(&mut self, sent_at: Micros, bytes: usize, is_lost: bool) {
        if !is_lost {
            self.delivered_bytes += bytes as f64;
        }
        if sent_at < self.signal_start || self.has_heavy_loss() {
            return;
        }
        if self.window_packet_count == LOSS_WINDOW_PACKETS {
            (self.window_packet_count, self.window_lost_count) = (0, 0);
        }
        self.window_packet_count += 1;
        self.window_lost_count += u32::from(is_lost);
    }

    /// Records a round-trip sample, after the packets that its ack resolved.
    pub fn record_round_trip(&mut self, now: Micros, sample: Micros) {
        let min_round_trip = self.interval_min_round_trip.map_or(sample, |old| old.min(sample));
        self.interval_min_round_trip = Some(min_round_trip);
        let sent_at = now.saturating_sub(sample);
        if sent_at >= self.interval_end {
            self.close_interval(now, sent_at, min_round_trip);
        }
    }

    fn close_interval(&mut self, now: Micros, sent_at: Micros, round_trip: Micros) {
        let elapsed = now - self.interval_closed_at;
        self.delivery_seconds += elapsed.max(1) as f64 / SECOND as f64;
        let delivery_rate = self.delivered_bytes / self.delivery_seconds;
        self.delivered_bytes *= DELIVERY_DECAY;
        self.delivery_seconds *= DELIVERY_DECAY;
        self.interval_end = sent_at + INTERVAL;
        self.interval_closed_at = now;
        self.interval_min_round_trip = None;

        let previous = self.previous_min_round_trip.replace(round_trip).unwrap_or(round_trip);
        if sent_at < self.signal_start {
            return;
        }
        let step = (round_trip as f64 - previous as f64).min(MAX_QUEUE_STEP_US);
        self.queue_delay_us = (self.queue_delay_us * QUEUE_DECAY + step).max(0.0);
        let has_queue = self.queue_delay_us > QUEUE_THRESHOLD_US + round_trip as f64 / 10.0;
        if has_queue || self.has_heavy_loss() {
            self.decrease_rate(now, delivery_rate);
        } else {
            self.increase_rate(now, elapsed, round_trip, delivery_rate);
        }
    }

    fn has_heavy_loss(&self) -> bool {
        self.window_lost_count >= LOSS_THRESHOLD_PACKETS
    }

    fn decrease_rate(&mut self, now: Micros, delivery_rate: f64) {
        self.rate = (DECREASE_FACTOR * self.rate.min(delivery_rate)).max(MIN_RATE);
        self.decreased_at = Some(now);
        self.discard_signals(now);
    }

    fn increase_rate(&mut self, now: Micros, elapsed: Micros, round_trip: Micros, delivery: f64) {
        let is_cautious = self.decreased_at.is_some_and(|at| now - at < CAUTIOUS_PERIOD);
        let growth = if is_cautious { CAUTIOUS_GROWTH } else { FAST_GROWTH };
        let step_count = (elapsed as f64 / INTERVAL.max(round_trip / 4) as f64).min(4.0);
        let ceiling = UNCONGESTED_RATE.max(HEADROOM_FACTOR * delivery).min(self.max_rate);
        self.rate = (self.rate * (1.0 + growth * step_count)).min(ceiling);
    }
}
