//! The links and the CPU of the median member: the utilisation that some work causes, which the
//! reports give, and the utilisation at which requests start to queue, which the rewards give.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::Epoch;

/// Votes cause most of a lower utilisation of the links, so it gives only an upper bound of the cost.
const MIN_LINK_PERMILLE: u64 = 110;
/// The CPU's utilisation at 150,000 transfers a second, for which a cluster is sized.
const PRIOR_CPU_SAMPLE: Sample = Sample { work: 154_000_000, permille: 650 };
/// The same for the links.
const PRIOR_LINK_SAMPLE: Sample = Sample { work: 70_000_000, permille: 450 };
/// That of two cores. A steeper slope comes from small batches, and does not last.
const MAX_CPU_SLOPE: Sample = Sample { work: 1_000_000, permille: 15 };
/// A slope needs two samples whose work differs by this much, and by half.
const MIN_WORK_DIFFERENCE: u64 = 4_000_000;
const SAMPLE_LIFETIME_EPOCHS: Epoch = 4_096;
/// The time for which a backlog is taken to grow.
const BACKLOG_HORIZON_US: u64 = 1_000_000;

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Sample {
    pub work: u64,
    pub permille: u64,
}

/// The utilisation is proportional to the work. The bandwidth can change, so only the latest sample counts.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct LinkCost(Sample);

impl LinkCost {
    pub fn new() -> Self {
        Self(PRIOR_LINK_SAMPLE)
    }

    /// The bound refers to `load`, so that idle links give the same cost under every mode.
    pub fn record_sample(&mut self, Sample { work, permille }: Sample, load: u64) {
        let min_permille = (MIN_LINK_PERMILLE * work).div_ceil(load.max(work));
        if permille > MIN_LINK_PERMILLE || self.predict_permille(work) > permille.max(min_permille)
        {
            self.0 = Sample { work, permille: permille.max(min_permille) };
        }
    }

    pub fn predict_permille(&self, work: u64) -> u64 {
        self.0.permille * work / self.0.work.max(1)
    }
}

/// Threads batch more as the work rises, so the utilisation is a curve. This keeps the latest
/// sample for each half octave of the work.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct CpuCost {
    samples: BTreeMap<u32, (Sample, Epoch)>,
    latest: Sample,
}

impl CpuCost {
    pub fn new() -> Self {
        Self { samples: BTreeMap::new(), latest: Sample { work: 0, permille: 0 } }
    }

    pub fn record_sample(&mut self, sample: Sample, epoch: Epoch) {
        self.samples.retain(|_, &mut (_, sampled_in)| epoch < sampled_in + SAMPLE_LIFETIME_EPOCHS);
        self.samples.insert((sample.work / 1_000_000 + 1).pow(2).ilog2(), (sample, epoch));
        self.latest = sample;
    }

    /// Follows the line through the latest sample and the one that is nearest to `work`.
    pub fn predict_permille(&self, work: u64) -> u64 {
        let latest = self.latest;
        let is_distinct = |other: &&Sample| {
            other.work.abs_diff(latest.work)
                >= MIN_WORK_DIFFERENCE.max(other.work.min(latest.work) / 2)
        };
        let compute_change =
            |slope: Sample| slope.permille * work.abs_diff(latest.work) / slope.work.max(1);
        let samples = self.samples.values().map(|(sample, _)| sample);
        let nearest =
            samples.clone().filter(is_distinct).min_by_key(|other| other.work.abs_diff(work));
        // A flat line upwards and a steep one downwards would make the mode alternate.
        let prior = Some(&PRIOR_CPU_SAMPLE)
            .filter(|prior| latest.work < prior.work.min(work) && latest.permille < prior.permille);
        let change = nearest.or(prior).map_or(compute_change(PRIOR_CPU_SAMPLE), |&other| {
            let (low, high) =
                if other.work < latest.work { (other, latest) } else { (latest, other) };
            let permille = high.permille.saturating_sub(low.permille);
            compute_change(Sample { work: high.work - low.work, permille })
                .min(compute_change(high))
        });
        if work < latest.work {
            return latest.permille.saturating_sub(change);
        }
        // The more CPU time an idle replica takes, the more the curve flattens.
        let idle_permille = self.samples.get(&0).map_or(0, |(idle, _)| idle.permille);
        let linear_percent = 100 - (100 * idle_permille / latest.permille.max(100)).min(100);
        let change = change.min(compute_change(MAX_CPU_SLOPE)) * linear_percent.pow(2) / 10_000;
        // The latest sample may be below the curve.
        let between = samples.filter(|other| (latest.work..=work).contains(&other.work));
        between.map(|other| other.permille).fold(latest.permille + change, u64::max)
    }
}

/// The highest utilisation without a backlog. It depends on the hardware: the threads that verify
/// saturate before all cores do, and a path may carry less than its sender measures.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Limit {
    pub permille: u64,
    prior_permille: u64,
    /// A lower utilisation explains no overload.
    min_permille: u64,
}

impl Limit {
    pub const LINKS: Self = Self { permille: 800, prior_permille: 800, min_permille: 280 };
    pub const CPU: Self = Self { permille: 720, prior_permille: 720, min_permille: 500 };

    pub fn can_explain_overload(&self, permille: u64) -> bool {
        permille >= self.min_permille
    }

    pub fn record_overload(&mut self, permille: u64) {
        self.permille = self.permille.min(permille * 9 / 10);
    }

    pub fn record_headroom(&mut self, permille: u64) {
        self.permille += permille.saturating_sub(self.permille).div_ceil(4);
    }

    /// A limit that is too low is never exceeded, so no sample could correct it.
    pub fn decay_to_prior(&mut self) {
        self.permille += u64::from(self.permille < self.prior_permille);
    }

    pub fn predict_backlog_delay(&self, permille: u64) -> u64 {
        let excess = permille.saturating_sub(self.permille).min(100 * self.permille);
        BACKLOG_HORIZON_US * excess / self.permille
    }
}
