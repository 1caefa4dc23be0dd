//! The input of the rate control.

use crate::Micros;

/// What the acks of one interval showed.
#[derive(Clone, Copy, Default)]
pub struct Feedback {
    /// The least recent one-way delay, plus an unknown constant.
    pub delay_us: f64,
    /// The share of the packets that is lost in interval after interval.
    pub loss: f64,
    /// The share that was lost in short runs.
    pub isolated_loss: f64,
    /// When a longer run behind a standing queue was last detected, or 0.
    pub overflowed_at: Micros,
    pub delivered_bytes: u64,
    pub round_trip: Micros,
}
