//! Detects changes of the network and of the load between decisions.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::Epoch;

use crate::rules::learner::conditions::Conditions;

/// From this CPU utilisation on, queueing matters.
pub(crate) const CPU_PRESSURE_PERMILLE: u32 = 650;
/// A change counts as recent for this many epochs, while late reports arrive.
const RECENT_CHANGE_EPOCHS: Epoch = 2;

/// The conditions under which the model's errors are taken to be alike.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Features {
    least_round_trip_us: u32,
    round_trip_us: u32,
    loss_ppm: u32,
    requests_per_s: u32,
}

/// Returns whether the larger value is within `percent` of the smaller, after adding `offset` to both.
fn are_close(first: u32, second: u32, offset: u64, percent: u64) -> bool {
    u64::from(first.abs_diff(second)) * 100 <= (u64::from(first.min(second)) + offset) * percent
}

pub(crate) fn are_loads_similar(first_per_s: u32, second_per_s: u32) -> bool {
    are_close(first_per_s, second_per_s, 2_000, 60)
}

pub(crate) fn is_load_lower(first_per_s: u32, second_per_s: u32) -> bool {
    first_per_s < second_per_s && !are_loads_similar(first_per_s, second_per_s)
}

impl Features {
    pub fn from_conditions(conditions: &Conditions) -> Self {
        Self {
            least_round_trip_us: conditions.least_round_trip_us,
            round_trip_us: conditions.round_trip_us,
            loss_ppm: conditions.loss_ppm,
            requests_per_s: conditions.requests_per_s,
        }
    }

    /// Compares the ranges of the round trip. Faulty members can widen a range, but not move it off the truth.
    pub fn has_similar_network(&self, other: &Self) -> bool {
        let start = self.least_round_trip_us.max(other.least_round_trip_us);
        let end = self.round_trip_us.min(other.round_trip_us);
        are_close(start.min(end), start, 10_000, 30)
            && are_close(self.loss_ppm, other.loss_ppm, 5_000, 100)
    }

    fn has_similar_load(&self, other: &Self) -> bool {
        are_loads_similar(self.requests_per_s, other.requests_per_s)
    }

    pub fn has_lower_load(&self, other: &Self) -> bool {
        is_load_lower(self.requests_per_s, other.requests_per_s)
    }

    pub fn raise_load(self, min_requests_per_s: u32) -> Self {
        Self { requests_per_s: self.requests_per_s.max(min_requests_per_s), ..self }
    }

    fn has_similar_demand(&self, other: &Self) -> bool {
        self.has_similar_network(other) && self.has_similar_load(other)
    }
}

/// How long ago a condition last changed.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ChangeAge(Epoch);

impl ChangeAge {
    fn record_decision(&mut self, is_unchanged: bool) {
        self.0 = if is_unchanged { self.0.saturating_add(1) } else { 0 };
    }

    /// Returns whether the condition is as in the previous decision.
    pub fn is_steady(self) -> bool {
        self.0 > 0
    }

    pub fn is_recent(self) -> bool {
        self.0 <= RECENT_CHANGE_EPOCHS
    }
}

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Changes {
    pub features: Option<Features>,
    pub network: ChangeAge,
    /// Of the network or the request rate.
    pub demand: ChangeAge,
}

impl Changes {
    pub fn get_requests_per_s(&self) -> u32 {
        self.features.map_or(0, |features| features.requests_per_s)
    }

    pub fn record_conditions(&mut self, conditions: &Conditions) {
        let features = Features::from_conditions(conditions);
        let previous = self.features.replace(features);
        self.network
            .record_decision(previous.is_some_and(|old| old.has_similar_network(&features)));
        self.demand.record_decision(previous.is_some_and(|old| old.has_similar_demand(&features)));
    }
}
