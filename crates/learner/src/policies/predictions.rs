//! Each arm's replayed latency, with its best interval and receipt mode.

use super::Situation;
use crate::arm::Arm;
use crate::ranking::LeaderRank;
use crate::replay::{Replay, SampledBlocks, Times, predict_timer_wait};
use crate::reports::MAX_DELAY_US;

/// Early receipts cost CPU time, so they must gain this much.
const MIN_EARLY_RECEIPT_GAIN_US: u32 = 2_000;

pub(crate) struct Prediction {
    pub has_early_receipts: bool,
    /// Of the worst bank whose replica shows no fault.
    pub latency_us: i64,
}

pub(crate) struct Predictor<'a> {
    situation: &'a Situation<'a>,
    blocks: SampledBlocks<'a>,
}

impl<'a> Predictor<'a> {
    pub fn new(situation: &'a Situation, replay: &Replay<'a>) -> Self {
        let capacity = situation.capacity;
        // Faulty members can raise the upper bounds of their links at will, but not the lower ones.
        let blocks = replay.use_lower_bounds().sample_blocks(
            &situation.ranking.create_leader_order(situation.leader),
            capacity.host_jitter_us,
            capacity.predict_link_queueing(situation.get_current_arm().replication),
        );
        Self { situation, blocks }
    }

    pub fn predict_arm(&self, arm: Arm) -> Prediction {
        let Situation { ranking, tuning, .. } = self.situation;
        let latencies = self.blocks.predict_latencies(arm);
        let [plain_us, early_us] = [false, true].map(|is_early| {
            let banks = latencies[usize::from(is_early)].iter().zip(&ranking.ranks);
            let worst_us = banks.filter(|(_, rank)| is_timely(**rank)).map(|(us, _)| *us).max();
            worst_us.unwrap_or(MAX_DELAY_US)
                + predict_timer_wait(arm, tuning.choose_interval(arm, is_early))
        });
        let has_early_receipts =
            arm.supports_early_receipts() && early_us + MIN_EARLY_RECEIPT_GAIN_US < plain_us;
        let latency_us = if has_early_receipts { early_us } else { plain_us };
        Prediction { has_early_receipts, latency_us: latency_us.into() }
    }

    /// Returns each bank's latency under the running configuration.
    pub fn replay_running_epoch(&self) -> Times {
        let configuration = self.situation.configuration;
        let arm = Arm::from_configuration(configuration);
        let timer_us = predict_timer_wait(arm, configuration.block_interval_us);
        let latencies = self.blocks.predict_latencies(arm);
        let latencies = latencies[usize::from(configuration.has_early_receipts)].iter();
        latencies.map(|latency_us| latency_us + timer_us).collect()
    }
}

/// A late or silent member would otherwise be the worst bank, and so choose for all others.
fn is_timely(rank: LeaderRank) -> bool {
    matches!(rank, LeaderRank::Good | LeaderRank::Remote | LeaderRank::Excluded { .. })
}
