//! Tells a new network from noise in the reports.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::Epoch;

use crate::conditions::Conditions;

/// A change counts as recent for this many epochs, while late reports arrive.
const RECENT_CHANGE_EPOCHS: Epoch = 2;

/// The links of the typical member.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Network {
    least_round_trip_us: u32,
    round_trip_us: u32,
    loss_ppm: u32,
    /// The consecutive decisions that have seen a similar network.
    decision_count: Epoch,
}

/// Returns whether the larger value is within `percent` of the smaller, after adding `offset` to both.
fn are_close(first: u32, second: u32, offset: u64, percent: u64) -> bool {
    u64::from(first.abs_diff(second)) * 100 <= (u64::from(first.min(second)) + offset) * percent
}

impl Network {
    pub fn record_conditions(&mut self, conditions: &Conditions) {
        let Conditions { least_round_trip_us, round_trip_us, loss_ppm, .. } = *conditions;
        let next = Self { least_round_trip_us, round_trip_us, loss_ppm, decision_count: 0 };
        let earlier_count = if self.is_similar(&next) { self.decision_count } else { 0 };
        *self = Self { decision_count: earlier_count + 1, ..next };
    }

    /// Compares the ranges of the round trip. Faulty members can widen a range, but not move it off the truth.
    pub fn is_similar(&self, other: &Self) -> bool {
        let start = self.least_round_trip_us.max(other.least_round_trip_us);
        let end = self.round_trip_us.min(other.round_trip_us);
        are_close(start.min(end), start, 10_000, 30)
            && are_close(self.loss_ppm, other.loss_ppm, 5_000, 100)
    }

    /// Returns whether the previous decision saw another network.
    pub fn is_new(&self) -> bool {
        self.decision_count <= 1
    }

    pub fn is_recent(&self) -> bool {
        self.decision_count <= 1 + RECENT_CHANGE_EPOCHS
    }
}
