//! The rewards of the latest epochs that ran under equal conditions.
//!
//! An *error* is what a member's terminals waited, minus the model's prediction for that member.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Epoch, get_fault_bound, get_quorum};

use super::{Action, Situation};
use crate::rules::learner::conditions::compute_wait;
use crate::rules::learner::model::Model;
use crate::rules::learner::statistics::compute_median;

/// Covers a trial and the epochs on both sides of it.
const MAX_SAMPLE_COUNT: usize = 8;
/// A reported wait counts up to this multiple of the prediction.
const MAX_WAIT_FACTOR: i64 = 8;
/// An error is stationary if it has kept this share of its peak.
const STATIONARY_PERCENT: i64 = 75;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct Sample {
    epoch: Epoch,
    action: Action,
    /// By reporter.
    errors_us: Vec<Option<i64>>,
}

/// One action that ran between two runs of `baseline`.
pub(super) struct Comparison {
    pub action: Action,
    pub baseline: Action,
    /// The error of `action` minus that of the earlier run, and minus that of the later one.
    pub differences_us: [i64; 2],
    /// The lower error of `action` and the later run.
    pub common_error_us: i64,
}

/// Samples that may be compared with each other.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Rewards {
    samples: VecDeque<Sample>,
    /// Each reporter's requests in the log, up to twice the median.
    weights: Vec<i64>,
    /// The latest sample that has ended a comparison or shown a rise.
    used_epoch: Epoch,
}

impl Rewards {
    pub fn clear_samples(&mut self) {
        self.samples.clear();
    }

    /// Returns a copy whose actions do not differ by their replication mode.
    pub fn clear_modes(&self) -> Self {
        let mut copy = self.clone();
        copy.samples.iter_mut().for_each(|sample| sample.action = sample.action.clear_mode());
        copy
    }

    pub fn get_sample_count(&self) -> usize {
        self.samples.len()
    }

    pub fn get_latest_epoch(&self) -> Option<Epoch> {
        self.samples.back().map(|sample| sample.epoch)
    }

    /// Adds the ending epoch.
    pub fn add_sample(&mut self, situation: &Situation, model: &Model) {
        let counts = model.conditions.lane_request_counts.iter().copied();
        let max_count = (2 * compute_median(counts.clone())).min(u16::MAX.into());
        self.weights = counts.map(|count| count.min(max_count) as i64 + 1).collect();
        if self.samples.len() == MAX_SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(Sample {
            epoch: situation.input.epoch,
            action: situation.get_running_action(),
            errors_us: vec![None; self.weights.len()],
        });
    }

    /// Adds the new reports to the samples, whose load was about `requests_per_s`.
    pub fn add_reports(&mut self, situation: &Situation, model: &Model, requests_per_s: u32) {
        for sample in &mut self.samples {
            let mut predictions_us = None;
            for &reporter in situation.new_reporters {
                if let Some(report) = situation.reports.get_report(reporter)
                    && report.epoch == sample.epoch
                    && report.tail_latency_us > 0
                {
                    let predictions_us = predictions_us.get_or_insert_with(|| {
                        let Action { arm, leader } = sample.action;
                        let order = situation.ranking.create_leader_order(leader);
                        model.predict_latencies(arm, &model.predict_first_round(arm, &order))
                    });
                    let predicted_us = i64::from(predictions_us[reporter]);
                    let wait_us = i64::from(compute_wait(report, requests_per_s));
                    sample.errors_us[reporter] =
                        Some(wait_us.min(MAX_WAIT_FACTOR * predicted_us) - predicted_us);
                }
            }
        }
    }

    /// Returns the weighted mean without the f lowest and f highest values, so it lies between two
    /// correct ones. Returns `None` without a quorum of values.
    fn compute_trimmed_mean(&self, values: impl Iterator<Item = Option<i64>>) -> Option<i64> {
        let pairs = values.zip(&self.weights).filter_map(|(value, &weight)| Some((value?, weight)));
        let mut pairs: Vec<_> = pairs.collect();
        pairs.sort_unstable();
        let fault_bound = get_fault_bound(self.weights.len());
        (pairs.len() >= get_quorum(self.weights.len())).then(|| {
            let pairs = pairs[fault_bound..pairs.len() - fault_bound].iter();
            pairs.clone().map(|(value, weight)| value * weight).sum::<i64>()
                / pairs.map(|(_, weight)| weight).sum::<i64>()
        })
    }

    fn compute_error(&self, sample: &Sample) -> Option<i64> {
        self.compute_trimmed_mean(sample.errors_us.iter().copied())
    }

    /// Compares each reporter with itself first. That cancels the spread between sites, within
    /// which f faulty members could otherwise move the result.
    fn compute_difference(&self, sample: &Sample, baseline: &Sample) -> Option<i64> {
        let pairs = sample.errors_us.iter().zip(&baseline.errors_us);
        self.compute_trimmed_mean(pairs.map(|(&error, &baseline)| Some(error? - baseline?)))
    }

    /// Lists the samples that have a quorum of reports, the latest first.
    fn list_complete_samples(&self) -> Vec<&Sample> {
        self.samples.iter().rev().filter(|sample| self.compute_error(sample).is_some()).collect()
    }

    /// Lists the errors of the running action since it started, the latest first.
    fn list_running_errors(&self) -> Vec<i64> {
        let action = self.samples.back().map(|sample| sample.action);
        let samples = self.samples.iter().rev().take_while(|sample| Some(sample.action) == action);
        samples.filter_map(|sample| Some(self.compute_error(sample)?.max(0))).collect()
    }

    pub fn find_latest_error(&self) -> Option<i64> {
        self.list_running_errors().first().copied()
    }

    /// Returns the least of the latest `sample_count` errors, unless they fall as those of a
    /// draining backlog do.
    pub fn find_stationary_error(&self, sample_count: usize) -> Option<i64> {
        let errors_us = self.list_running_errors();
        let errors_us = errors_us.get(..sample_count)?;
        let (least_us, peak_us) = (*errors_us.iter().min()?, *errors_us.iter().max()?);
        (100 * errors_us[0] >= STATIONARY_PERCENT * peak_us).then_some(least_us)
    }

    /// Returns the comparison that the latest sample completes, once.
    pub fn take_comparison(&mut self) -> Option<Comparison> {
        let samples = self.list_complete_samples();
        let mut runs = samples.chunk_by(|left, right| left.action == right.action);
        let (later, sample, earlier) = (runs.next()?[0], runs.next()?[0], runs.next()?[0]);
        // The capacity estimate compares the replication modes.
        if later.action != earlier.action
            || later.action.arm.replication != sample.action.arm.replication
            || sample.epoch < self.used_epoch
        {
            return None;
        }
        let differences_us =
            [self.compute_difference(sample, earlier)?, self.compute_difference(sample, later)?];
        let common_error_us = self.compute_error(sample)?.min(self.compute_error(later)?);
        let comparison = Comparison {
            action: sample.action,
            baseline: later.action,
            differences_us,
            common_error_us,
        };
        self.used_epoch = later.epoch;
        Some(comparison)
    }

    /// Returns by how much the latest sample exceeds the previous one of the same action, once.
    /// Samples before `first_epoch` do not count.
    pub fn take_rise(&mut self, first_epoch: Epoch) -> Option<i64> {
        let [latest, previous, ..] = self.list_complete_samples()[..] else { return None };
        if latest.action != previous.action
            || latest.epoch <= self.used_epoch
            || previous.epoch < first_epoch
        {
            return None;
        }
        let rise_us = self.compute_difference(latest, previous);
        self.used_epoch = latest.epoch;
        rise_us
    }
}
