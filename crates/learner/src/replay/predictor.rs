//! Each arm's replayed latency under the next leader, with its best interval and receipt mode.

use wulan_types::{EpochConfiguration, ReplicaId};

use super::block::{Replay, Times, predict_timer_wait};
use super::jitter::{BLOCK_COUNT, Jitter};
use crate::arm::Arm;
use crate::statistics::compute_median;
use crate::tuning::Tuning;

/// Early receipts cost CPU time, so they must gain this much.
const MIN_EARLY_RECEIPT_GAIN_US: u32 = 2_000;
/// The worst bank's latency counts this many times as much as the median bank's. Arms often tie at
/// the most remote bank, and differ widely at all others.
const WORST_BANK_WEIGHT: u32 = 7;

pub(crate) struct Prediction {
    pub has_early_receipts: bool,
    pub latency_us: u32,
}

pub(crate) struct Predictor<'a> {
    /// All arms share the blocks, so that none wins by its samples.
    blocks: [Replay<'a>; BLOCK_COUNT],
    tuning: &'a Tuning,
    leader_order: Vec<ReplicaId>,
    /// The banks whose latency counts.
    banks: Vec<usize>,
}

impl<'a> Predictor<'a> {
    pub fn new(
        replay: Replay<'a>,
        (host_jitter_us, queue_spread_us): (u32, u64),
        tuning: &'a Tuning,
        leader_order: Vec<ReplicaId>,
        banks: Vec<usize>,
    ) -> Self {
        // Faulty members can raise the upper bounds of their links at will, but not the lower ones.
        let blocks = std::array::from_fn(|index| {
            replay.use_lower_bounds().add_jitter(Jitter::new(
                host_jitter_us,
                queue_spread_us,
                index,
            ))
        });
        Self { blocks, tuning, leader_order, banks }
    }

    pub fn predict_arm(&self, arm: Arm) -> Prediction {
        let blocks = self.blocks.map(|block| block.predict_latencies(arm, &self.leader_order));
        let [plain_us, early_us] = [false, true].map(|is_early| {
            let latencies =
                average_blocks(blocks.each_ref().map(|own| &own[usize::from(is_early)]));
            let latencies = self.banks.iter().map(|&bank| latencies[bank]);
            let worst_us = latencies.clone().max().unwrap_or(0);
            worst_us - (worst_us - compute_median(latencies)) / (WORST_BANK_WEIGHT + 1)
                + predict_timer_wait(arm, self.tuning.choose_interval(arm, is_early))
                + self.blocks[0].predict_restart(arm)
        });
        let has_early_receipts = arm.protocol.supports_early_receipts()
            && early_us + MIN_EARLY_RECEIPT_GAIN_US < plain_us;
        let latency_us = if has_early_receipts { early_us } else { plain_us };
        Prediction { has_early_receipts, latency_us }
    }

    /// Returns each bank's mean of [`Replay::replay_configuration`].
    pub fn replay_configuration(&self, configuration: &EpochConfiguration) -> Times {
        average_blocks(
            self.blocks.map(|block| block.replay_configuration(configuration)).each_ref(),
        )
    }
}

fn average_blocks(blocks: [&Times; BLOCK_COUNT]) -> Times {
    let compute_mean = |bank| blocks.iter().map(|times| times[bank] / BLOCK_COUNT as u32).sum();
    (0..blocks[0].len()).map(compute_mean).collect()
}
