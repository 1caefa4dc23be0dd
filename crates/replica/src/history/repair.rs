//! The repair loop: compares what the ledger requires with what the store has verified, and
//! fetches the difference. The archive repairs itself, so its gaps are only reported.

use rangemap::RangeInclusiveSet;
use wulan_types::{Height, IntervalLimit, MILLISECOND, Micros, SECOND};

use super::share_jobs::ShareScan;
use super::shares::ShareRepair;
use super::state::HistoryState;
use super::survey::{Gaps, Survey};
use crate::context::Context;
use crate::transfer::{FillResult, HistoryFill};

const SURVEY_INTERVAL: Micros = 100 * MILLISECOND;
/// A quorum has the shares of a new block, so the own are overdue only after one to two of these.
const DUE_INTERVAL: Micros = 15 * SECOND;

#[derive(Default)]
pub(crate) struct Repair {
    pub fill: HistoryFill,
    pub(super) shares: ShareRepair,
    /// Only those that the ledger requires.
    gaps: Gaps,
    /// The pruned blocks that the own archive has to store, and has not verified.
    archive_gaps: RangeInclusiveSet<Height>,
    /// Whether the member had attested when `archive_gaps` was computed.
    has_archive: bool,
    /// Whether the member has attested before, and its archive is down.
    is_archive_down: bool,
    /// False until the first survey since the start, or since a snapshot has skipped blocks.
    are_gaps_known: bool,
    survey_limit: IntervalLimit,
    /// While a survey runs, the blocks that it may report although they have since been stored.
    filled_heights: Option<RangeInclusiveSet<Height>>,
    /// Whether the running survey may miss a gap.
    is_survey_stale: bool,
    /// The store knows the segments up to this height.
    announced_height: Height,
    /// A share that is missing up to this height makes the member count as faulty.
    due_height: Height,
    next_due_height: Option<Height>,
    due_limit: IntervalLimit,
}

impl Repair {
    pub fn get_gaps(&self) -> &Gaps {
        &self.gaps
    }

    pub fn get_archive_gaps(&self) -> &RangeInclusiveSet<Height> {
        &self.archive_gaps
    }

    /// An archive that is down or has not started lists no heights. It may have been on a lost
    /// disk, so it counts as empty.
    pub(super) fn update_archive_gaps(&mut self, context: &Context, state: &HistoryState) {
        self.has_archive = state.has_archive(context.keyring.own_id);
        self.is_archive_down = self.has_archive && context.environment.is_archive_down;
        self.archive_gaps = state.list_archive_only_heights(context.keyring.own_id);
        let pruned_heights = 0..=self.gaps.watermark.saturating_sub(1);
        self.archive_gaps.extend(state.list_optional_heights().gaps(&pruned_heights));
        for run in context.environment.archived_heights.iter().filter(|run| !run.is_empty()) {
            self.archive_gaps.remove(run.clone());
        }
    }

    /// The member's first attestation makes every pruned block due, so the gaps cannot wait for a poll.
    pub fn detect_first_attestation(&mut self, context: &Context, state: &HistoryState) {
        if self.has_archive != state.has_archive(context.keyring.own_id) {
            let lacked_history = self.lacks_history();
            self.update_archive_gaps(context, state);
            let is_gap_new = !lacked_history && self.lacks_history();
            wulan_types::mark_coverage("first_attestation_reveals_a_gap", is_gap_new);
        }
    }

    pub fn lacks_history(&self) -> bool {
        self.lacks_retained_history() || !self.archive_gaps.is_empty() || self.is_archive_down
    }

    pub(super) fn lacks_retained_history(&self) -> bool {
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
            // The blocks from before the start are due at once.
            let height = self.next_due_height.replace(certified_height).unwrap_or(certified_height);
            self.due_height = self.due_height.max(height);
        }
        // A snapshot's commit copies a segment into fragments unless the store knows that it is closed.
        let has_new_segment = (state.list_segments(self.announced_height + 1).next())
            .is_some_and(|(heights, _)| *heights.end() <= certified_height);
        if self.filled_heights.is_some()
            || !(self.survey_limit.try_pass(now, SURVEY_INTERVAL) || has_new_segment)
        {
            return None;
        }
        (self.filled_heights, self.is_survey_stale) = (Some(RangeInclusiveSet::new()), false);
        let segments = state.list_segments(self.announced_height + 1);
        let segments: Vec<_> =
            segments.take_while(|(heights, _)| *heights.end() <= certified_height).collect();
        self.announced_height = segments.last().map_or(self.announced_height, |own| *own.0.end());
        Some(Survey { segments, certified_height, watermark })
    }

    pub(super) fn handle_survey(
        &mut self,
        context: &Context,
        state: &HistoryState,
        gaps: Option<Gaps>,
    ) {
        let filled_heights = self.filled_heights.take().unwrap_or_default();
        self.are_gaps_known = gaps.is_some() && !self.is_survey_stale;
        self.gaps = gaps.unwrap_or_default();
        if context.is_observer() {
            self.gaps.shares.clear();
        }
        filled_heights.into_iter().for_each(|run| self.gaps.blocks.remove(run));
        for run in state.list_optional_heights() {
            self.gaps.blocks.remove(run.clone());
            self.gaps.shares.remove(run);
        }
    }

    pub fn fetch_blocks(&mut self, context: &mut Context, state: &HistoryState) {
        if self.gaps.can_store {
            self.fill.advance_fill(context, &self.gaps.blocks, |height| {
                let (heights, id) = state.list_segments(height).next()?;
                Some((*heights.end(), id?))
            });
        }
    }

    pub(super) fn start_share_round(&mut self, context: &Context) -> Option<ShareScan> {
        self.gaps.can_store.then(|| self.shares.start_round(context, &self.gaps.shares))?
    }

    pub fn handle_filled(&mut self, context: &mut Context, result: &FillResult) {
        for &height in &result.stored_heights {
            self.gaps.blocks.remove(height..=height);
            self.filled_heights.iter_mut().for_each(|heights| heights.insert(height..=height));
            self.require_survey(height);
        }
        self.fill.handle_filled(context, result);
    }
}
