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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transfer::download_tests::create_context;

    #[test]
    fn every_pass_reaches_the_lowest_height_although_higher_ones_fill_whole_rounds() {
        let (mut context, mut repair) = (create_context(), ShareRepair::default());
        let heights = 1..=2 * MAX_ROUND_BLOCKS as Height + 1;
        for pass_index in 0..2 {
            let (mut gaps, mut tried) =
                (RangeInclusiveSet::from_iter([heights.clone()]), RangeInclusiveSet::new());
            for round_index in 1..=3 {
                // No height is repaired, each round outlasts the interval, and a new gap appears.
                context.now += 2 * PASS_INTERVAL;
                let scan = repair.start_round(&context, &gaps).unwrap();
                tried.extend(scan.heights.iter().map(|&height| height..=height));
                repair.add_tried_heights(&scan.heights);
                repair.finish_round();
                gaps.insert(1..=heights.end() + round_index);
            }
            assert_eq!(tried.gaps(&heights).next(), None, "pass {pass_index}");
        }
    }
}
