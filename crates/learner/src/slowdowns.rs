//! Tells a leader that slows the banks from one that is only reported late.
//!
//! Faulty lanes can make every correct member report a correct leader, and so use up the back-off
//! of replacements. That does not raise the latency of a correct member's own batches.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Epoch, Report, get_fault_bound};

use crate::ranking::EpochBackoff;

/// A latency is raised if it exceeds its baseline by more than this fraction.
const TOLERANCE_DIVISOR: u32 = 8;
/// A member is slowed after this many raised samples under one leader.
const LASTING_SAMPLE_COUNT: u8 = 3;
/// A baseline follows a lower sample by this fraction of their difference, and a higher one by
/// the second. So a slowdown that no leader ends becomes the baseline.
const FALL_DIVISOR: u32 = 4;
const RISE_DIVISOR: u32 = 128;
/// The least distance between two replacements for a slowdown. Real load can cause one at any time.
const MIN_DISTANCE_EPOCHS: Epoch = 10;

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Baseline(u32);

impl Baseline {
    /// Returns whether `sample` is raised.
    fn add_sample(&mut self, sample: u32) -> bool {
        let baseline = if self.0 == 0 { sample } else { self.0 };
        // The clip keeps a short overload from hiding a later slowdown.
        let rise = sample.saturating_sub(baseline).min(baseline);
        self.0 = baseline + rise / RISE_DIVISOR - baseline.saturating_sub(sample) / FALL_DIVISOR;
        rise > baseline / TOLERANCE_DIVISOR
    }
}

#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct MemberLatency {
    /// False claims about links can lower the replayed latency, but cannot raise this one.
    measured_us: Baseline,
    /// In parts per million of the replayed latency, which follows the network and the leader's site.
    relative_ppm: Baseline,
    raised_count: u8,
    backoff: EpochBackoff,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Slowdowns {
    members: Vec<MemberLatency>,
    next_replacement_in: Epoch,
}

impl Slowdowns {
    pub fn new(replica_count: usize) -> Self {
        Self { members: vec![MemberLatency::default(); replica_count], next_replacement_in: 0 }
    }

    /// Records the median latency in `report`, which is clipped and describes the running leader.
    pub fn record_report(&mut self, member: usize, report: &Report, replayed_us: u32) {
        let (own, latency_us) = (&mut self.members[member], report.median_latency_us);
        if report.latency_sample_count == 0 || latency_us == 0 {
            own.raised_count = own.raised_count.saturating_sub(1);
            return;
        }
        let relative_ppm = u64::from(latency_us) * 1_000_000 / u64::from(replayed_us.max(1));
        let is_raised = own.measured_us.add_sample(latency_us)
            & own.relative_ppm.add_sample(relative_ppm.try_into().unwrap_or(u32::MAX));
        own.raised_count = (own.raised_count + 1).min(LASTING_SAMPLE_COUNT) * u8::from(is_raised);
    }

    /// Keeps the samples so far from counting against the next leader.
    pub fn clear_samples(&mut self) {
        self.members.iter_mut().for_each(|member| member.raised_count = 0);
    }

    pub fn iterate_backoffs(&mut self) -> impl Iterator<Item = &mut EpochBackoff> {
        self.members.iter_mut().map(|member| &mut member.backoff)
    }

    /// Returns whether the slowed members justify a replacement, and then records it. A majority
    /// always does. So do f + 1 outside their back-offs, since f liars and one slow link are as many.
    pub fn take_replacement(&mut self, epoch: Epoch, epoch_counts: RangeInclusive<Epoch>) -> bool {
        let replica_count = self.members.len();
        let slowed = self.members.iter_mut().filter(|own| own.raised_count == LASTING_SAMPLE_COUNT);
        let mut backoffs = Vec::from_iter(slowed.map(|member| &mut member.backoff));
        let is_majority = 2 * backoffs.len() > replica_count;
        backoffs.retain(|backoff| !backoff.is_active(epoch));
        let is_due = self.next_replacement_in <= epoch
            && (is_majority || backoffs.len() > get_fault_bound(replica_count));
        if is_due {
            self.next_replacement_in = epoch.saturating_add(MIN_DISTANCE_EPOCHS);
            for backoff in backoffs.into_iter().filter(|_| !is_majority) {
                backoff.record_failure(epoch, epoch_counts.clone());
            }
        }
        is_due
    }
}
