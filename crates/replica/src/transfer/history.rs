//! Fills history that a snapshot skipped or that the disk damaged, latest first, in the background.

use std::ops::RangeInclusive;

use wulan_types::{Height, Micros, ReplicaId, SECOND};

use super::block::FillResult;
use super::download::BlockTag;
use super::scheduler::{FetchKind, charge_background_rate};
use super::{Downloader, MAX_ITEM_COUNT, Purpose};
use crate::TransferResponse;
use crate::context::Context;
use crate::job::Task;

/// How often the store is asked for gaps, and how long one range may go without progress.
const SEARCH_INTERVAL: Micros = 2 * SECOND;
const STALL_TIMEOUT: Micros = 10 * SECOND;
const CHILD_RETRY_INTERVAL: Micros = SECOND / 2;
/// Several responses of metadata, so that batches arrive in the meantime.
const MAX_WINDOW_LENGTH: u64 = 4 * MAX_ITEM_COUNT as u64;
const KIND: FetchKind = FetchKind::Blocks(Purpose::History);

pub(crate) struct HistoryFill {
    pub downloader: Downloader,
    /// The heights being fetched. They are stored from the top, so the gap stays contiguous.
    heights: Option<RangeInclusive<Height>>,
    /// The first height of the run that `heights` lies in.
    run_start: Height,
    /// The most heights to fetch at once. A request starts at the lowest, which peers may have pruned.
    window_length: u64,
    /// Heights that no peer has supplied. Older ones get their turn before these are tried again.
    skipped: Option<RangeInclusive<Height>>,
    /// Doubles with each stall in a row, so that a long run without a source takes few.
    skip_length: u64,
    search_at: Micros,
    is_job_running: bool,
}

impl HistoryFill {
    pub fn new() -> Self {
        Self {
            downloader: Downloader::new(Purpose::History),
            heights: None,
            run_start: 0,
            window_length: MAX_ITEM_COUNT as u64,
            skipped: None,
            skip_length: 1,
            search_at: 0,
            is_job_running: false,
        }
    }

    pub fn advance_fill(&mut self, context: &mut Context) {
        if self.is_job_running || context.environment.is_disk_full {
            return;
        }
        if context.now >= self.search_at {
            self.is_job_running = true;
            if let Some(heights) = self.heights.take() {
                self.handle_stall(heights);
            }
            return context.run_task(Task::FindMissingHeights(self.skipped.clone()));
        }
        let Some(heights) = self.heights.clone() else { return };
        let take_complete = |height| {
            self.downloader.get_block_mut(height).filter(|block| block.is_complete())?;
            self.downloader.take_block(height)
        };
        let blocks: Vec<_> = heights.clone().rev().map_while(take_complete).collect();
        if !blocks.is_empty() {
            self.is_job_running = true;
            context.run_task(Task::FillHistory(blocks, context.keyring.committee.clone()));
        } else if context.fetches.has_background_credit(context.now, KIND) {
            self.downloader
                .send_requests(context, heights.clone(), |peer| peer.progress.certified_height);
        } else {
            // Waiting for the own rate limit is no stall.
            self.search_at = context.now + STALL_TIMEOUT;
        }
    }

    fn handle_stall(&mut self, heights: RangeInclusive<Height>) {
        let (first, last) = heights.into_inner();
        self.window_length = 1;
        if first == last {
            let start = self.run_start.max((last + 1).saturating_sub(self.skip_length));
            // A stall above the skipped heights must not make the older ones wait for those again.
            let skipped = self.skipped.take().unwrap_or(start..=last);
            self.skipped = Some(start.min(*skipped.start())..=last.max(*skipped.end()));
            self.skip_length = if start == self.run_start { 1 } else { 2 * self.skip_length };
        }
    }

    pub fn handle_missing_heights(&mut self, now: Micros, missing: Option<RangeInclusive<Height>>) {
        self.is_job_running = false;
        while self.downloader.take_block_up_to(Height::MAX).is_some() {}
        self.search_at = now + if missing.is_some() { STALL_TIMEOUT } else { SEARCH_INTERVAL };
        let Some((first, last)) = missing.map(RangeInclusive::into_inner) else {
            (self.skipped, self.skip_length) = (None, 1);
            return;
        };
        self.run_start = first;
        self.heights = Some(first.max((last + 1).saturating_sub(self.window_length))..=last);
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        from: ReplicaId,
        request: (BlockTag, bool),
        response: TransferResponse,
    ) {
        let byte_count =
            self.downloader.handle_response(context, from, request, response, |_| false);
        charge_background_rate(context, KIND, byte_count);
        if byte_count > 0 {
            self.search_at = context.now + STALL_TIMEOUT;
        }
    }

    pub fn handle_filled(&mut self, context: &mut Context, result: &FillResult) {
        let stored_count = result.stored_heights.len() as u64;
        self.is_job_running = false;
        self.heights = (self.heights.take())
            .map(|heights| *heights.start()..=heights.end() - stored_count)
            .filter(|heights| !heights.is_empty() && result.invalid_source.is_none());
        self.search_at = context.now + if self.heights.is_some() { STALL_TIMEOUT } else { 0 };
        if stored_count > 0 {
            self.window_length = (self.window_length + stored_count).min(MAX_WINDOW_LENGTH);
            self.skip_length = 1;
        }
        if result.is_child_missing {
            (self.heights, self.skipped) = (None, None);
            self.search_at = context.now + CHILD_RETRY_INTERVAL;
        }
        if let Some(peer) = result.invalid_source {
            self.downloader.penalize_peer(context, peer);
        }
    }
}
