//! Each arm's replayed latency under the next leader, with its best interval and receipt mode.

use wulan_types::{EpochConfiguration, ProtocolKind, ReplicaId};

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
    /// [`Self::replay_arm`] for racing `zyzzyva`.
    least_leader_delays_us: [u32; 2],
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
        let own = Self { blocks, tuning, leader_order, banks, least_leader_delays_us: [0; 2] };
        let least_leader_delays_us = own.replay_arm(Arm::from_protocol(ProtocolKind::Zyzzyva));
        Self { least_leader_delays_us, ..own }
    }

    /// Returns the delays of the messages and the hosts, without early receipts and with them.
    fn replay_arm(&self, arm: Arm) -> [u32; 2] {
        let blocks = self.blocks.map(|block| block.predict_latencies(arm, &self.leader_order));
        [0, 1].map(|mode| {
            let latencies = average_blocks(blocks.each_ref().map(|own| &own[mode]));
            let latencies = self.banks.iter().map(|&bank| latencies[bank]);
            let worst_us = latencies.clone().max().unwrap_or(0);
            worst_us - (worst_us - compute_median(latencies)) / (WORST_BANK_WEIGHT + 1)
        })
    }

    pub fn predict_arm(&self, arm: Arm) -> Prediction {
        let delays_us = self.replay_arm(arm);
        let [plain_us, early_us] = [false, true].map(|is_early| {
            let mode = usize::from(is_early);
            // No protocol with a leader needs fewer delays than `zyzzyva`, whatever liars claim.
            let least_us = self.least_leader_delays_us[mode] * u32::from(!arm.is_leaderless());
            let interval_us = self.tuning.choose_interval(arm, is_early);
            // An interval that the uplink has lengthened ends in a burst, which queues about as long.
            let burst_us = interval_us.saturating_sub(self.tuning.get_min_interval()) as u32;
            delays_us[mode].max(least_us)
                + predict_timer_wait(arm, interval_us)
                + burst_us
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
