//! Estimates how far a path reorders packets, from those that were wrongly declared lost.

use std::collections::VecDeque;

use super::wire::Ack;
use crate::{MILLISECOND, Micros, SECOND};

/// Bounds what reordering adds to the time until a retransmission.
const MAX_WINDOW: Micros = 30 * MILLISECOND;
const WINDOW_LIFETIME: Micros = 10 * SECOND;
const MAX_TRACKED_LOSSES: usize = 32;

#[derive(Default)]
pub struct ReorderingEstimator {
    /// The number of each recently lost packet, and the age of its loss: see [`Self::record_loss`].
    losses: VecDeque<(u64, Micros)>,
    window: Micros,
    expires_at: Micros,
}

impl ReorderingEstimator {
    /// Returns how much later a packet may be sent and still overtake another.
    pub fn get_window(&self, now: Micros) -> Micros {
        if now < self.expires_at { self.window } else { 0 }
    }

    /// Records that packet `number` counts as lost because one sent `age` later has arrived.
    pub fn record_loss(&mut self, number: u64, age: Micros) {
        if self.losses.len() == MAX_TRACKED_LOSSES {
            self.losses.pop_front();
        }
        self.losses.push_back((number, age));
    }

    /// Records that a packet was overtaken within the window.
    pub fn renew_window(&mut self, now: Micros) {
        (self.window, self.expires_at) = (self.get_window(now), now + WINDOW_LIFETIME);
    }

    /// Widens the window if `ack` covers a packet that counts as lost.
    pub fn record_ack(&mut self, now: Micros, ack: &Ack) {
        let mut max_age = None;
        self.losses.retain(|&(number, age)| {
            let has_arrived = ack.ranges.iter().any(|range| range.contains(&number));
            max_age = max_age.max(has_arrived.then_some(age));
            !has_arrived
        });
        if let Some(age) = max_age {
            self.renew_window(now);
            self.window = (2 * age + MILLISECOND).clamp(self.window, MAX_WINDOW);
        }
    }
}
