//! Keeps a sender from answering a full buffer with more bursts.
//!
//! One overflow, as after a stall, changes nothing: the backlog drains at full speed. If that
//! overflows the buffer again, the path has shown its peak rate, and the sender stays near it.
//! Unlike a confirmed bottleneck, this never holds the rate below what the path has just carried.

use super::feedback::Feedback;
use crate::{MILLISECOND, Micros};

/// Overflows belong to one series if they are at most this and a round trip apart.
pub const MAX_OVERFLOW_GAP: Micros = 300 * MILLISECOND;
/// The losses of one overflow are detected within this time and a round trip.
const DETECTION_TIME: Micros = 30 * MILLISECOND;
/// The limit is this multiple of the peak rate, and then rises along a parabola. It has risen by
/// the peak rate after `RELEASE_TIME` and two round trips, and is lifted after three times that.
const INITIAL_GAIN: f64 = 1.05;
const RELEASE_TIME: Micros = 300 * MILLISECOND;
/// Decay of the peak rate in each interval.
const PEAK_DECAY: f64 = 0.98;

#[derive(Default)]
pub struct OverflowLimit {
    peak_rate: f64,
    /// The first and the last overflow of the current series.
    series: (Micros, Micros),
    /// When the limit began, and its release time.
    limit: Option<(Micros, Micros)>,
}

impl OverflowLimit {
    pub fn record_feedback(&mut self, now: Micros, feedback: &Feedback, delivery_rate: f64) {
        let Feedback { overflowed_at, round_trip, isolated_loss, .. } = *feedback;
        self.peak_rate = (PEAK_DECAY * self.peak_rate).max(delivery_rate / (1.0 - isolated_loss));
        let (first, last) = self.series;
        if overflowed_at <= last {
            return;
        }
        let is_new_series = last == 0 || overflowed_at - last > MAX_OVERFLOW_GAP + round_trip;
        self.series = (if is_new_series { overflowed_at } else { first }, overflowed_at);
        if overflowed_at - self.series.0 > DETECTION_TIME + round_trip {
            self.limit = Some((now, RELEASE_TIME + 2 * round_trip));
        }
    }

    /// Returns whether a repeated overflow was detected within `duration`.
    pub fn has_overflowed_within(&self, now: Micros, duration: Micros) -> bool {
        self.limit.is_some_and(|(start, _)| now - start <= duration)
    }

    pub fn lift_limit(&mut self) {
        self.limit = None;
    }

    /// Returns the limit in bytes per second, which may be infinite.
    pub fn get_rate(&self, now: Micros) -> f64 {
        let progress = self.limit.map(|(start, duration)| (now - start) as f64 / duration as f64);
        let progress = progress.filter(|progress| *progress < 3.0);
        progress
            .map_or(f64::INFINITY, |progress| (INITIAL_GAIN + progress.powi(2)) * self.peak_rate)
    }
}
