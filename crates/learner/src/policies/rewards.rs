//! What the rewards have taught about the model's error, for each context, arm and reporter.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Epoch, get_quorum};

use crate::arm::Arm;
use crate::conditions::Conditions;
use crate::statistics::compute_median;

const MAX_CONTEXTS: usize = 24;
/// A reporter's error is the mean of its first samples, then a moving average of about this many.
const AVERAGED_SAMPLE_COUNT: u8 = 4;
/// An arm is forgotten after this many decisions in its context without a sample.
const MEMORY_EPOCHS: u64 = 2_048;
/// From this CPU utilisation on, queueing matters.
pub(super) const CPU_PRESSURE_PERMILLE: u32 = 650;

/// The conditions under which the model's errors are taken to be alike.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Features {
    round_trip_us: u32,
    loss_ppm: u32,
    requests_per_s: u32,
    cpu_permille: u32,
}

/// Returns whether the larger value is within `percent` of the smaller, after adding `offset` to both.
fn are_close(first: u32, second: u32, offset: u64, percent: u64) -> bool {
    u64::from(first.abs_diff(second)) * 100 <= (u64::from(first.min(second)) + offset) * percent
}

impl Features {
    pub fn from_conditions(conditions: &Conditions) -> Self {
        Self {
            round_trip_us: conditions.round_trip_us,
            loss_ppm: conditions.loss_ppm,
            requests_per_s: conditions.requests_per_s,
            cpu_permille: conditions.cpu_permille.max(CPU_PRESSURE_PERMILLE - 150),
        }
    }

    pub fn has_similar_network(&self, other: &Self) -> bool {
        are_close(self.round_trip_us, other.round_trip_us, 10_000, 30)
            && are_close(self.loss_ppm, other.loss_ppm, 5_000, 100)
    }

    /// Leaves out CPU utilisation, which depends on the arm.
    pub fn has_similar_demand(&self, other: &Self) -> bool {
        self.has_similar_network(other)
            && are_close(self.requests_per_s, other.requests_per_s, 2_000, 60)
    }

    fn is_similar(&self, other: &Self) -> bool {
        self.has_similar_demand(other) && self.cpu_permille.abs_diff(other.cpu_permille) <= 250
    }
}

/// One reporter's observed minus predicted latency.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct ReporterError {
    mean_us: i32,
    sample_count: u8,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct ArmErrors {
    by_reporter: Vec<ReporterError>,
    /// The context's `visit_count` at the newest sample.
    sampled_at: u64,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Context {
    /// The epoch that created the context.
    pub id: Epoch,
    features: Features,
    visit_count: u64,
    arms: BTreeMap<Arm, ArmErrors>,
}

/// Returns the median if a quorum of members has a value.
fn compute_quorum_median(values: Vec<i64>, replica_count: usize) -> Option<i64> {
    (values.len() >= get_quorum(replica_count)).then(|| compute_median(values))
}

impl Context {
    /// Adds one sample. `limit_us` bounds how far it counts as differing from the earlier ones.
    pub fn add_error(
        &mut self,
        arm: Arm,
        (reporter, replica_count): (usize, usize),
        error_us: i32,
        limit_us: i32,
    ) {
        let errors = self.arms.entry(arm).or_insert_with(|| ArmErrors {
            by_reporter: vec![ReporterError::default(); replica_count],
            sampled_at: 0,
        });
        errors.sampled_at = self.visit_count;
        let error = &mut errors.by_reporter[reporter];
        error.sample_count = (error.sample_count + 1).min(AVERAGED_SAMPLE_COUNT);
        let difference = error_us - error.mean_us;
        error.mean_us += match error.sample_count {
            1 => difference,
            // One stall of the machine should not discredit an arm, so only increases are limited.
            sample_count => difference.min(limit_us) / i32::from(sample_count),
        };
    }

    /// Returns the median reporter's error for `arm`.
    pub fn get_error(&self, arm: Arm) -> Option<i64> {
        let errors = &self.arms.get(&arm)?.by_reporter;
        let sampled = errors.iter().filter(|error| error.sample_count > 0);
        compute_quorum_median(sampled.map(|error| error.mean_us.into()).collect(), errors.len())
    }

    /// Returns how much larger the error of `arm` is than that of `baseline`. Each reporter is
    /// compared with itself before the median, which cancels the spread between sites that
    /// would otherwise let f liars move the result.
    pub fn compare_errors(&self, arm: Arm, baseline: Arm) -> Option<i64> {
        let errors = &self.arms.get(&arm)?.by_reporter;
        let differences = (errors.iter().zip(&self.arms.get(&baseline)?.by_reporter))
            .filter(|(error, baseline)| error.sample_count > 0 && baseline.sample_count > 0)
            .map(|(error, baseline)| i64::from(error.mean_us) - i64::from(baseline.mean_us));
        compute_quorum_median(differences.collect(), errors.len())
    }
}

/// The contexts met so far, the most recently used first.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct RewardMemory {
    contexts: Vec<Context>,
}

impl RewardMemory {
    /// Returns the most recently used context that matches, or a new one. Preferring the recent
    /// one gives hysteresis.
    pub fn enter_context(&mut self, features: Features, epoch: Epoch) -> &Context {
        let mut context =
            match self.contexts.iter().position(|context| context.features.is_similar(&features)) {
                Some(index) => self.contexts.remove(index),
                None => Context { id: epoch, features, visit_count: 0, arms: BTreeMap::new() },
            };
        context.visit_count += 1;
        context.arms.retain(|_, errors| errors.sampled_at + MEMORY_EPOCHS > context.visit_count);
        self.contexts.truncate(MAX_CONTEXTS - 1);
        self.contexts.insert(0, context);
        &self.contexts[0]
    }

    pub fn find_context(&mut self, id: Epoch) -> Option<&mut Context> {
        self.contexts.iter_mut().find(|context| context.id == id)
    }
}
