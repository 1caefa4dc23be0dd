//! What the rewards have taught about the model's error, for each context, arm and reporter.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Epoch, get_quorum};

use crate::arm::Arm;
use crate::features::Features;
use crate::reports::MAX_DELAY_US;
use crate::statistics::compute_median;

const MAX_CONTEXTS: usize = 24;
/// The first samples after a switch measure the arm. Later ones measure what all arms share.
const SETTLING_SAMPLE_COUNT: u8 = 3;
/// Later samples enter a moving average with this inverse weight.
const AVERAGING_DIVISOR: i32 = 4;
/// An arm is forgotten after this many decisions in its context without a sample.
const MEMORY_EPOCHS: u64 = 512;

/// One reporter's observed minus predicted latency.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct ReporterError {
    measured_us: i32,
    /// How much the running arms' errors have changed since. Without it, a busy period would
    /// count against whichever arm happened to run.
    drift_us: i32,
    /// Samples since the arm last started, up to [`SETTLING_SAMPLE_COUNT`].
    sample_count: u8,
}

impl ReporterError {
    fn get_estimate(self) -> i64 {
        i64::from(self.measured_us) + i64::from(self.drift_us)
    }
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct ArmErrors {
    by_reporter: Vec<Option<ReporterError>>,
    /// The context's `visit_count` at the latest sample.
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
fn compute_quorum_median(values: impl ExactSizeIterator<Item = Option<i64>>) -> Option<i64> {
    let quorum = get_quorum(values.len());
    let values: Vec<_> = values.flatten().collect();
    (values.len() >= quorum).then(|| compute_median(values))
}

fn clip_error(error_us: i64) -> i32 {
    error_us.clamp(-i64::from(MAX_DELAY_US), MAX_DELAY_US.into()) as i32
}

/// One reporter's cost in one epoch.
pub(super) struct Reward {
    pub reporter: usize,
    pub observed_us: u32,
    pub predicted_us: u32,
}

impl Context {
    pub fn add_reward(&mut self, arm: Arm, reward: Reward, replica_count: usize) {
        let error_us = clip_error(i64::from(reward.observed_us) - i64::from(reward.predicted_us));
        let errors = (self.arms.entry(arm))
            .or_insert_with(|| ArmErrors { by_reporter: vec![None; replica_count], sampled_at: 0 });
        errors.sampled_at = self.visit_count;
        let previous = errors.by_reporter[reward.reporter];
        let sample_count = previous.map_or(0, |error| error.sample_count);
        let estimate_us = previous.map_or(error_us, |error| clip_error(error.get_estimate()));
        // Stalls only add latency, so a lower sample is believed more readily than a higher one.
        let change_us = (error_us - estimate_us).min(reward.predicted_us as i32);
        let is_degraded = error_us - estimate_us > reward.observed_us as i32 / 3;
        let (step_us, drift_us) = match sample_count {
            // Faulty members can hurt such an arm in ways that the model does not see.
            SETTLING_SAMPLE_COUNT.. if is_degraded && arm.needs_all_votes() => {
                (error_us - estimate_us, 0)
            }
            SETTLING_SAMPLE_COUNT.. => {
                (change_us / AVERAGING_DIVISOR, change_us / AVERAGING_DIVISOR)
            }
            _ => (change_us.min(change_us / 2), 0),
        };
        for errors in self.arms.values_mut() {
            if let Some(error) = &mut errors.by_reporter[reward.reporter] {
                error.drift_us = clip_error((error.drift_us + drift_us).into());
                error.sample_count = 0;
            }
        }
        self.arms.entry(arm).and_modify(|errors| {
            errors.by_reporter[reward.reporter] = Some(ReporterError {
                measured_us: estimate_us + step_us,
                drift_us: 0,
                sample_count: (sample_count + 1).min(SETTLING_SAMPLE_COUNT),
            });
        });
    }

    fn aggregate_field(&self, arm: Arm, get_field: fn(ReporterError) -> i64) -> Option<i64> {
        let errors = self.arms.get(&arm)?.by_reporter.iter();
        compute_quorum_median(errors.map(|error| error.map(get_field)))
    }

    /// Returns the median reporter's error for `arm`.
    pub fn get_error(&self, arm: Arm) -> Option<i64> {
        self.aggregate_field(arm, ReporterError::get_estimate)
    }

    /// Returns the part of the error of `arm` that was inferred from other arms.
    pub fn get_drift(&self, arm: Arm) -> Option<i64> {
        self.aggregate_field(arm, |error| error.drift_us.into())
    }

    /// Returns whether the latest samples are of `arm`, and whether they have settled.
    pub fn get_evidence(&self, arm: Arm) -> Evidence {
        match self.aggregate_field(arm, |error| error.sample_count.into()).unwrap_or(0) {
            0 => Evidence::None,
            count if count < SETTLING_SAMPLE_COUNT.into() => Evidence::Fresh,
            _ => Evidence::Settled,
        }
    }

    /// Returns how much larger the error of `arm` is than that of `baseline`. Each reporter is
    /// compared with itself before the median, which cancels the spread between sites that
    /// would otherwise let f faulty members move the result.
    pub fn compare_errors(&self, arm: Arm, baseline: Arm) -> Option<i64> {
        let pairs =
            self.arms.get(&arm)?.by_reporter.iter().zip(&self.arms.get(&baseline)?.by_reporter);
        compute_quorum_median(pairs.map(|(error, baseline)| {
            Some(error.as_ref()?.get_estimate() - baseline.as_ref()?.get_estimate())
        }))
    }
}

/// What has been measured since an arm last started.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Evidence {
    None,
    Fresh,
    Settled,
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
