//! BFTBrain's policy: per-field medians, a regression forest for each (previous, next) pair of
//! protocols, and Thompson sampling by refitting on a bootstrap resample.
//!
//! Departures from the paper:
//! - The reward is tail latency, because throughput is equal below capacity.
//! - The load chooses the replication mode, as under `learned`.
//! - Round trip, loss, and the utilisation of the CPU and the links are features too.
//! - A bucket keeps its latest samples only, and arithmetic is in integers.
//! - Trees are not stored. A prediction grows only the branches that lead to its features.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Digest, Epoch, ProtocolKind, Reason, get_quorum};

use super::{Choice, Situation};
use crate::arm::Arm;
use crate::conditions::compute_field_median;
use crate::reports::MAX_REPORT_AGE;
use crate::statistics::{Random, Stream, compute_median};

const FEATURE_COUNT: usize = 9;
const SPLIT_FEATURE_COUNT: usize = 3;
const TREE_COUNT: u64 = 8;
const TREE_DEPTH: usize = 5;
const BUCKET_CAPACITY: usize = 48;

type Features = [u32; FEATURE_COUNT];

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Sample {
    features: Features,
    latency_us: u32,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Bucket {
    samples: VecDeque<Sample>,
    /// Seeds the resample, so the forest changes only when the bucket does.
    updated_in: Epoch,
}

/// A decision whose reward has not arrived.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct PendingSample {
    epoch: Epoch,
    protocols: (ProtocolKind, ProtocolKind),
    features: Features,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ForestPolicy {
    /// By the previous and the next protocol.
    buckets: BTreeMap<(ProtocolKind, ProtocolKind), Bucket>,
    pending_samples: Vec<PendingSample>,
}

fn extract_features(situation: &Situation) -> Features {
    let (reports, input) = (situation.reports, situation.input);
    let get_median = |values: &[u32]| compute_median(values.iter().copied());
    let request_bytes = input.request_bytes / input.request_count.max(1);
    [
        request_bytes.try_into().unwrap_or(u32::MAX),
        compute_field_median(reports, |report| report.offered_per_s),
        compute_field_median(reports, |report| report.cpu_permille.into()),
        compute_field_median(reports, |report| report.egress_permille.into()),
        compute_field_median(reports, |report| report.fast_commit_permille.into()),
        compute_field_median(reports, |report| report.proposal_gap_us),
        compute_field_median(reports, |report| {
            report.vote_lag_us.iter().copied().max().unwrap_or(0)
        }),
        compute_field_median(reports, |report| get_median(&report.round_trip_us)),
        compute_field_median(reports, |report| get_median(&report.loss_ppm)),
    ]
}

impl ForestPolicy {
    pub fn choose_arm(&mut self, situation: &Situation) -> Choice {
        self.collect_rewards(situation);
        if situation.conditions.is_none() {
            return situation.keep_without_reports();
        }
        let (epoch, previous) = (situation.input.epoch, situation.configuration.protocol);
        let features = extract_features(situation);
        let mut random = Random::new(situation.cluster_id, Stream::Ties, epoch);
        // An empty bucket predicts zero, so it is tried first. Ties are random.
        let arms = Arm::list_allowed(&situation.input.protocol_rules);
        let predictions: Vec<_> = (arms.into_iter().map(|arm| situation.apply_mode(arm)))
            .map(|next| {
                let bucket = self.buckets.get(&(previous, next.protocol));
                (
                    bucket.map_or(0, |bucket| {
                        bucket.predict_latency(situation.cluster_id, &features)
                    }),
                    random.sample_index(1 << 16),
                    next,
                )
            })
            .collect();
        let (latency_us, _, next) =
            predictions.iter().copied().min().unwrap_or((0, 0, situation.get_current_arm()));
        self.pending_samples.push(PendingSample {
            epoch: epoch + 1,
            protocols: (previous, next.protocol),
            features,
        });
        let create_score = |arm: Arm, latency_us| arm.create_score(situation.leader, 0, latency_us);
        let reason = match latency_us {
            0 => Reason::ForestLacksSample(create_score(next, 0)),
            _ => Reason::ForestPredicts(create_score(next, latency_us)),
        };
        let scores = predictions.iter().map(|&(latency_us, _, arm)| create_score(arm, latency_us));
        Choice { arm: next, reason, scores: scores.collect() }
    }

    fn collect_rewards(&mut self, situation: &Situation) {
        let epoch = situation.input.epoch;
        let quorum = get_quorum(situation.reports.reports.len());
        self.pending_samples.retain(|pending| {
            let latencies: Vec<_> = (situation.reports.iterate_reports())
                .filter(|(_, report)| report.epoch == pending.epoch)
                .filter(|(_, report)| report.latency_sample_count > 0)
                // The first report after a switch may lack the tail.
                .map(|(_, report)| report.tail_latency_us.max(report.median_latency_us))
                .collect();
            if latencies.len() < quorum {
                return pending.epoch + MAX_REPORT_AGE > epoch;
            }
            let bucket = self.buckets.entry(pending.protocols).or_default();
            if bucket.samples.len() == BUCKET_CAPACITY {
                bucket.samples.pop_front();
            }
            let latency_us = compute_median(latencies).max(1);
            bucket.samples.push_back(Sample { features: pending.features, latency_us });
            bucket.updated_in = pending.epoch;
            false
        });
    }
}

impl Bucket {
    fn predict_latency(&self, cluster_id: &Digest, features: &Features) -> u64 {
        let mut random = Random::new(cluster_id, Stream::Bootstrap, self.updated_in);
        let resample = create_resample(&Vec::from(self.samples.clone()), &mut random);
        let mut sum = 0;
        for _ in 0..TREE_COUNT {
            sum +=
                predict_with_tree(create_resample(&resample, &mut random), features, &mut random);
        }
        sum / TREE_COUNT
    }
}

fn create_resample(samples: &[Sample], random: &mut Random) -> Vec<Sample> {
    samples.iter().map(|_| samples[random.sample_index(samples.len())]).collect()
}

fn predict_with_tree(mut samples: Vec<Sample>, features: &Features, random: &mut Random) -> u64 {
    // Sampled in advance, so that the tree does not depend on the branch that is grown.
    let split_features = [(); TREE_DEPTH]
        .map(|()| [(); SPLIT_FEATURE_COUNT].map(|()| random.sample_index(FEATURE_COUNT)));
    for candidates in split_features {
        let splits = candidates.into_iter().filter_map(|feature| {
            find_best_split(&samples, feature).map(|(gain, threshold)| (gain, feature, threshold))
        });
        if let Some((_, feature, threshold)) = splits.max() {
            let is_left = features[feature] <= threshold;
            samples.retain(|sample| (sample.features[feature] <= threshold) == is_left);
        }
    }
    samples.iter().map(|sample| u64::from(sample.latency_us)).sum::<u64>() / samples.len() as u64
}

/// Returns the threshold that leaves the least squared error, after a measure that grows with its quality.
fn find_best_split(samples: &[Sample], feature: usize) -> Option<(u64, u32)> {
    let mut points: Vec<_> =
        samples.iter().map(|sample| (sample.features[feature], sample.latency_us)).collect();
    points.sort_unstable();
    let total: u64 = points.iter().map(|&(_, latency_us)| u64::from(latency_us)).sum();
    let mut left_sum = 0;
    let splits = (1..).zip(points.windows(2)).filter_map(|(left_count, pair)| {
        left_sum += u64::from(pair[0].1);
        let right_count = points.len() as u64 - left_count;
        let quality = left_sum.pow(2) / left_count + (total - left_sum).pow(2) / right_count;
        (pair[0].0 < pair[1].0).then_some((quality, pair[0].0.midpoint(pair[1].0)))
    });
    splits.max()
}
