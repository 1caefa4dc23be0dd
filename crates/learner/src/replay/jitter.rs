//! The hosts' random delays in a replayed block.

/// The quantiles 1/64, 3/64 and so on of an exponential distribution whose mean is 64.
const DELAY_QUANTILES: [u32; 32] = [
    1, 3, 5, 7, 10, 12, 15, 17, 20, 23, 25, 28, 32, 35, 39, 42, 46, 51, 55, 60, 65, 71, 78, 85, 93,
    102, 113, 126, 142, 163, 196, 266,
];
/// Every step uses all quantiles, so few blocks suffice.
pub(super) const BLOCK_COUNT: usize = 3;
/// Keeps every sum of sampled delays within `u32`.
const MAX_MEAN_DELAY_US: u64 = 1_000_000;
/// The mean delay of a step, as a share of the reported p90 lag behind a quorum.
const MEAN_DELAY_PERCENT: u64 = 75;

#[derive(Clone, Copy)]
pub(super) enum Step {
    Batch,
    Prepare,
    Commit,
}

/// The default has no delays.
#[derive(Clone, Copy, Default)]
pub(super) struct Jitter {
    /// The part of each voter's reported delay that the samples replace.
    pub host_jitter_us: u32,
    vote_us: u32,
    pub batch_us: u32,
    block_index: usize,
}

impl Jitter {
    pub fn new(host_jitter_us: u32, queue_spread_us: u64, block_index: usize) -> Self {
        let vote_us = u64::from(host_jitter_us) * MEAN_DELAY_PERCENT / 100;
        // A batch also waits for the verifiers of its receivers.
        let batch_us = vote_us * 3 / 2 + queue_spread_us;
        let [vote_us, batch_us] = [vote_us, batch_us].map(|us| us.min(MAX_MEAN_DELAY_US) as u32);
        Self { host_jitter_us, vote_us, batch_us, block_index }
    }

    /// Assigns evenly spaced quantiles to the members, in an order that depends on the step and the
    /// block. It is the same in every epoch, so that only the reports change a score.
    pub fn sample_delay(&self, step: Step, member: usize, member_count: usize) -> u32 {
        // Primes above `MAX_REPLICAS` permute any number of members.
        let (stride, mean_us) = match step {
            Step::Batch => (131, self.batch_us),
            Step::Prepare => (137, self.vote_us),
            Step::Commit => (149, self.vote_us),
        };
        let offset = self.block_index * (step as usize + 1) * member_count / (BLOCK_COUNT + 1);
        let rank = (member * stride + offset) % member_count;
        mean_us * DELAY_QUANTILES[(2 * rank + 1) * DELAY_QUANTILES.len() / (2 * member_count)] / 64
    }
}
