//! Rebuilds the member's assigned form of each batch in the blocks that it stores, latest first.

use rangemap::RangeInclusiveSet;
use wulan_types::{Height, Micros, SECOND};

use super::share_jobs::ShareScan;
use crate::context::Context;

/// The pause before the heights that no peer could supply are tried again.
const PASS_INTERVAL: Micros = SECOND;
const MAX_ROUND_BLOCKS: usize = 512;
const MAX_ROUND_BYTES: usize = 64 << 20;
const MIN_ROUND_BYTES: usize = 1 << 20;

/// A *round* reads some blocks, fetches what they lack, and stores them again. A *pass* gives
/// every incomplete block one round.
#[derive(Default)]
pub(super) struct ShareRepair {
    /// What this pass has tried.
    tried_heights: RangeInclusiveSet<Height>,
    is_round_running: bool,
    pass_at: Micros,
}

impl ShareRepair {
    pub fn start_round(
        &mut self,
        context: &Context,
        gaps: &RangeInclusiveSet<Height>,
    ) -> Option<ShareScan> {
        if self.is_round_running {
            return None;
        }
        // New gaps appear only at the top, and must not keep a pass from ending.
        let is_pass_complete =
            gaps.first().is_none_or(|gap| self.tried_heights.contains(gap.start()));
        if !is_pass_complete {
            self.pass_at = context.now + PASS_INTERVAL;
        } else if context.now >= self.pass_at {
            self.tried_heights.clear();
            self.pass_at = context.now + PASS_INTERVAL;
        }
        let runs = gaps
            .iter()
            .rev()
            .flat_map(|gap| Vec::from_iter(self.tried_heights.gaps(gap)).into_iter().rev());
        let heights: Vec<_> = runs.flat_map(Iterator::rev).take(MAX_ROUND_BLOCKS).collect();
        self.is_round_running = !heights.is_empty();
        let max_bytes =
            (context.get_background_rate() as usize).clamp(MIN_ROUND_BYTES, MAX_ROUND_BYTES);
        self.is_round_running.then_some(ShareScan { heights, max_bytes })
    }

    pub fn add_tried_heights(&mut self, heights: &[Height]) {
        self.tried_heights.extend(heights.iter().map(|&height| height..=height));
    }

    pub fn finish_round(&mut self) {
        self.is_round_running = false;
    }
}
