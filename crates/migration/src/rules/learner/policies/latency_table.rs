//! Estimates the part of the model's error that is an action's own: a prior, plus an offset for
//! each of its factors, which comparisons under equal conditions have measured.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Leadership, Micros, ProtocolKind, ReplicaId, RulesVersion, SECOND};

use super::Action;
use super::rewards::Comparison;
use crate::rules::learner::arm::Arm;
use crate::rules::learner::dwell::Backoff;
use crate::rules::learner::features::Features;
use crate::rules::learner::statistics::compute_median;

const MAX_CELL_COUNT: usize = 128;
/// How long a cell lasts. Each further stall multiplies its lifetime by four.
const COMPARISON_LIFETIME_US: Micros = 256 * SECOND;
const STALL_LIFETIME_US: Micros = SECOND;

/// A part of an action that can have a cost of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Factor {
    Protocol(ProtocolKind),
    WaitsForFastPath(bool),
    Leader(Option<ReplicaId>),
    /// The stalls of `leaderless`.
    Stall,
    /// What both actions of a comparison had, and so no trial can avoid.
    Common,
}

const LEADERLESS: Factor = Factor::Protocol(ProtocolKind::Leaderless);

fn list_factors(Action { arm, leader }: Action) -> [Factor; 3] {
    [
        Factor::Protocol(arm.protocol),
        Factor::WaitsForFastPath(arm.waits_for_fast_path),
        Factor::Leader((arm.protocol.get_leadership() == Leadership::Stable).then_some(leader)),
    ]
}

/// Returns the factor that distinguishes a speculative `action` from the others.
fn get_speculative_factor(action: Action) -> Factor {
    list_factors(action)[usize::from(action.arm.waits_for_fast_path)]
}

/// Returns the first factor in which the two actions differ, for each of them.
fn find_difference(first: Action, second: Action) -> Option<(Factor, Factor)> {
    list_factors(first).into_iter().zip(list_factors(second)).find(|(left, right)| left != right)
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Cell {
    factor: Factor,
    features: Features,
    offset_us: i64,
    lifetime: Backoff,
}

impl Cell {
    /// A cost does not fall as the load rises. Faulty members can vary the load, so it must not
    /// give them a new cell for each stall.
    fn applies_to(&self, features: &Features) -> bool {
        self.features.has_similar_network(features)
            && (self.factor == Factor::Stall || !features.has_lower_load(&self.features))
    }
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct LatencyTable {
    /// The latest first.
    cells: Vec<Cell>,
    features: Features,
    ledger_time: Micros,
    /// The prior of what the wait for the last lane costs `leaderless`.
    round_cost_us: i64,
    /// The highest load that keeps recurring. Each decision sets it before it estimates a protocol.
    #[borsh(skip)]
    pub peak_requests_per_s: u32,
    /// Each decision sets this too.
    #[borsh(skip)]
    pub rules_version: RulesVersion,
}

impl LatencyTable {
    pub fn set_context(&mut self, features: Features, ledger_time: Micros, round_cost_us: i64) {
        (self.features, self.ledger_time) = (features, ledger_time);
        self.round_cost_us = round_cost_us;
    }

    fn iterate_cells(&self) -> impl Iterator<Item = &Cell> {
        self.cells.iter().filter(|cell| cell.lifetime.is_active(self.ledger_time))
    }

    /// Returns the offset that has been measured under the present conditions.
    pub fn find_offset(&self, factor: Factor) -> Option<i64> {
        self.find_offset_at(factor, &self.features)
    }

    fn find_offset_at(&self, factor: Factor, features: &Features) -> Option<i64> {
        let mut cells = self.iterate_cells().filter(|cell| cell.applies_to(features));
        cells.find(|cell| cell.factor == factor).map(|cell| cell.offset_us)
    }

    /// Returns the measured offset, or else the prior.
    pub fn estimate_offset(&self, factor: Factor) -> i64 {
        let find_prior = || match factor {
            // The hosts cause this cost, so the latest measurement on any network is better than none.
            LEADERLESS => {
                let cell = self.iterate_cells().find(|cell| cell.factor == factor);
                Some(cell.map_or(self.round_cost_us, |cell| cell.offset_us))
            }
            Factor::Protocol(_) => {
                // Otherwise each trough of a swinging load would resume a slow protocol.
                let features = self.features.raise_load(self.peak_requests_per_s);
                let find_offset = |other| self.find_offset_at(other, &features);
                // An unmeasured protocol is not credited with another's gain. What a slow member
                // costs a speculative one must not be its prior, or no charge would cause a switch.
                let is_shared = |&other: &ProtocolKind| match self.rules_version {
                    ..4 => other != ProtocolKind::Leaderless,
                    _ => !Arm::from_protocol(other).is_speculative(),
                };
                let others =
                    crate::rules::PROTOCOLS.into_iter().filter(is_shared).map(Factor::Protocol);
                find_offset(factor).or_else(|| others.filter_map(find_offset).max())
            }
            _ => None,
        };
        self.find_offset(factor).or_else(find_prior).unwrap_or(0)
    }

    /// Returns the cell's lifetime.
    fn set_offset(&mut self, factor: Factor, offset_us: i64) -> Micros {
        let features = self.features;
        let index =
            self.cells.iter().position(|cell| cell.factor == factor && cell.applies_to(&features));
        let previous = index.map(|index| self.cells.remove(index).lifetime);
        let (mut lifetime, first_lifetime_us) = match factor {
            Factor::Stall => (previous.unwrap_or_default(), STALL_LIFETIME_US),
            _ => (Backoff::default(), COMPARISON_LIFETIME_US),
        };
        let lifetime_us = lifetime.start_next(self.ledger_time, first_lifetime_us);
        self.cells.truncate(MAX_CELL_COUNT - 1);
        self.cells.insert(0, Cell { factor, features, offset_us, lifetime });
        lifetime_us
    }

    /// Returns the part of the error of `action` that other actions do not share.
    pub fn estimate_own_error(&self, action: Action) -> i64 {
        list_factors(action).map(|factor| self.estimate_offset(factor)).iter().sum()
    }

    /// Returns whether comparisons have measured what distinguishes the two actions.
    pub fn has_compared(&self, first: Action, second: Action) -> bool {
        find_difference(first, second).is_none_or(|(first, second)| {
            self.find_offset(first).and(self.find_offset(second)).is_some()
        })
    }

    /// Charges `leaderless` with a stall of `stall_us`, and returns for how long.
    pub fn record_stall(&mut self, stall_us: i64) -> Micros {
        self.set_offset(Factor::Stall, stall_us)
    }

    /// Charges a rise of the error to an arm that one faulty voter can slow.
    pub fn record_rise(&mut self, action: Action, rise_us: i64) {
        let factor = get_speculative_factor(action);
        self.set_offset(factor, self.estimate_offset(factor) + rise_us);
    }

    /// Returns whether the speculative `action` has an offset under the present conditions.
    pub fn has_measured(&self, action: Action) -> bool {
        self.find_offset(get_speculative_factor(action)).is_some()
    }

    /// Returns the part of `error_us` that no offset of `action` explains.
    pub fn compute_unexplained_error(&self, action: Action, error_us: i64) -> i64 {
        error_us - self.estimate_own_error(action) - self.estimate_offset(Factor::Common)
    }

    /// Takes the median of the estimate and the two differences, so trouble that starts or ends
    /// during a comparison changes nothing.
    pub fn record_comparison(&mut self, comparison: &Comparison) {
        let Comparison { action, baseline, differences_us: [first_us, second_us], common_error_us } =
            *comparison;
        let expected_us = self.estimate_own_error(action) - self.estimate_own_error(baseline);
        let correction_us = compute_median([expected_us, first_us, second_us]) - expected_us;
        let (slower, faster) =
            if correction_us > 0 { (action, baseline) } else { (baseline, action) };
        let Some((slower, faster)) = find_difference(slower, faster) else { return };
        let [slower_us, faster_us] = [slower, faster].map(|factor| self.estimate_offset(factor));
        // No action is faster than the model predicts.
        let decrease_us = correction_us.abs().min(faster_us);
        self.set_offset(faster, faster_us - decrease_us);
        self.set_offset(slower, slower_us + correction_us.abs() - decrease_us);
        self.set_offset(Factor::Common, common_error_us);
    }
}
