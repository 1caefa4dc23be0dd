//! The repair loop: compares what the ledger requires with what the store has verified, and
//! fetches the difference.

use wulan_types::{Height, IntervalLimit, MILLISECOND, Micros, SECOND};

use super::state::HistoryState;
use super::survey::{Gaps, Survey};
use crate::context::Context;
use crate::transfer::{FillResult, HistoryFill};

const SURVEY_INTERVAL: Micros = 250 * MILLISECOND;
/// A quorum has the shares of a new block, so the own are overdue only after one to two of these.
const DUE_INTERVAL: Micros = 15 * SECOND;

#[derive(Default)]
pub(crate) struct Repair {
    pub fill: HistoryFill,
    /// Only those that the ledger requires.
    gaps: Gaps,
    /// False until the first survey since the start, or since a snapshot has skipped blocks.
    are_gaps_known: bool,
    survey_at: Micros,
    /// While a survey runs, what it may report although that has since been stored.
    repaired: Option<Gaps>,
    /// Whether the running survey may miss a gap.
    is_survey_stale: bool,
    /// The store knows the segments up to this height.
    announced_height: Height,
    /// A share that is missing up to this height makes the member count as faulty.
    due_height: Height,
    next_due_height: Height,
    due_limit: IntervalLimit,
}

impl Repair {
    pub fn get_gaps(&self) -> &Gaps {
        &self.gaps
    }

    pub fn lacks_history(&self) -> bool {
        !self.are_gaps_known
            || !self.gaps.blocks.is_empty()
            || self.gaps.shares.overlaps(&(0..=self.due_height))
    }

    /// Notes that the blocks up to `height` were skipped, fetched, or ordered with the votes of a
    /// lost disk. Their shares are due at once.
    pub fn require_survey(&mut self, height: Height) {
        self.due_height = self.due_height.max(height);
        (self.are_gaps_known, self.is_survey_stale) = (false, true);
    }

    /// Returns the next survey, if it is due. The store may prune below `watermark`.
    pub(super) fn start_survey(
        &mut self,
        now: Micros,
        state: &HistoryState,
        certified_height: Height,
        watermark: Height,
    ) -> Option<Survey> {
        if self.due_limit.try_pass(now, DUE_INTERVAL) {
            let height = std::mem::replace(&mut self.next_due_height, certified_height);
            self.due_height = self.due_height.max(height);
        }
        if self.repaired.is_some() || (now < self.survey_at && !self.is_survey_stale) {
            return None;
        }
        (self.repaired, self.is_survey_stale) = (Some(Gaps::default()), false);
        self.survey_at = now + SURVEY_INTERVAL;
        let segments = state.list_segments(self.announced_height + 1);
        let segments: Vec<_> =
            segments.take_while(|(heights, _)| *heights.end() <= certified_height).collect();
        self.announced_height = segments.last().map_or(self.announced_height, |own| *own.0.end());
        Some(Survey { segments, watermark })
    }

    pub(super) fn handle_survey(&mut self, state: &HistoryState, gaps: Option<Gaps>) {
        let repaired = self.repaired.take().unwrap_or_default();
        let Some(gaps) = gaps else { return };
        self.gaps = gaps;
        self.are_gaps_known = !self.is_survey_stale;
        let optional = state.list_optional_heights();
        optional
            .iter()
            .chain(repaired.blocks.iter())
            .for_each(|run| self.gaps.blocks.remove(run.clone()));
        optional
            .iter()
            .chain(repaired.shares.iter())
            .for_each(|run| self.gaps.shares.remove(run.clone()));
    }

    pub fn fetch_blocks(&mut self, context: &mut Context) {
        // Repair must not use up the reserve.
        if !context.environment.is_disk_full {
            self.fill.advance_fill(context, &self.gaps.blocks);
        }
    }

    pub fn handle_filled(&mut self, context: &mut Context, result: &FillResult) {
        for &height in &result.stored_heights {
            self.gaps.blocks.remove(height..=height);
            self.repaired.iter_mut().for_each(|repaired| repaired.blocks.insert(height..=height));
            self.require_survey(height);
        }
        self.fill.handle_filled(context, result);
    }
}
