//! Fills history that a snapshot skipped or that the disk damaged, latest first, in the background.

use std::ops::RangeInclusive;

use wulan_types::{Author, BlockHeader, Height, Micros, ReplicaSet, SECOND, Tally, Threshold};

use super::block::FillResult;
use super::download::BlockTag;
use super::scheduler::{FetchKind, charge_background_rate};
use super::{Downloader, MAX_ITEM_COUNT, Purpose};
use crate::TransferResponse;
use crate::context::Context;
use crate::custody::holdings::find_sources;
use crate::job::Task;

/// How often the store is asked for gaps, and how long one range may go without progress.
const SEARCH_INTERVAL: Micros = 2 * SECOND;
const STALL_TIMEOUT: Micros = 10 * SECOND;
const CHILD_RETRY_INTERVAL: Micros = SECOND / 2;
/// Several responses of metadata, so that batches arrive in the meantime.
const MAX_WINDOW_LENGTH: u64 = 4 * MAX_ITEM_COUNT as u64;
/// The fill counts as stalled once it is this far behind the minimum rate that the next two set.
const MAX_DELIVERY_LAG: Micros = 20 * SECOND;
const MAX_TIME_PER_BLOCK: Micros = SECOND / 10;
const MAX_TIME_PER_BYTE: Micros = 10;
const KIND: FetchKind = FetchKind::Blocks(Purpose::History);

/// The header that each peer has sent for a block that neither its child nor its certificate proves.
struct Confirmations {
    height: Height,
    headers: Tally<BlockHeader>,
}

impl Confirmations {
    fn is_confirmed(&self, context: &Context, header: &BlockHeader) -> bool {
        let senders = self.headers.select_members(&context.generations, |other| other == header);
        senders.reaches_threshold(&context.generations, Threshold::PeerProgress)
    }

    /// Returns whether more than f peers may store the block, and one of them has yet to answer.
    fn has_pending_source(&self, context: &Context) -> bool {
        let (sources, _) =
            find_sources(context, context.keyring.get_peers().collect(), self.height);
        sources.get_count() >= context.generations.get_threshold(Threshold::PeerProgress)
            && !sources.subtract(self.headers.get_members(&context.generations)).is_empty()
    }
}

/// Returns the highest of `heights` that f + 1 peers claim, while fewer claim the next of `heights`.
fn find_shared_run_end(context: &Context, heights: RangeInclusive<Height>) -> Option<Height> {
    let threshold = context.generations.get_threshold(Threshold::PeerProgress);
    let (mut height, mut is_child_shared) = (*heights.end(), true);
    while height >= (*heights.start()).max(1) {
        let (sources, start) = find_sources(context, context.keyring.get_peers().collect(), height);
        let is_shared = sources.get_count() >= threshold;
        if is_shared && !is_child_shared {
            return Some(height);
        }
        (height, is_child_shared) = (start - 1, is_shared);
    }
    None
}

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
    /// The peers that claim a skipped height. Their claims cannot shorten further skips.
    failed_sources: ReplicaSet,
    /// Whether a skip has ended at a run with f + 1 sources since a block was last stored.
    /// One of them may lie, so further skips pass such runs.
    has_tried_shared_run: bool,
    /// Only for the single height that is being fetched again.
    confirmations: Option<Confirmations>,
    /// When the fill counts as stalled. `None` until it first runs.
    delivery_deadline: Option<Micros>,
    /// Received for blocks of `heights` that are not stored yet.
    received_bytes: u64,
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
            failed_sources: ReplicaSet::default(),
            has_tried_shared_run: false,
            confirmations: None,
            delivery_deadline: None,
            received_bytes: 0,
            search_at: 0,
            is_job_running: false,
        }
    }

    /// Returns whether peers deliver less than the minimum rate, so that their claims may be false.
    pub fn is_stalled(&self, now: Micros) -> bool {
        self.delivery_deadline.is_some_and(|deadline| deadline < now)
    }

    pub fn reset_deadline(&mut self, now: Micros) {
        self.delivery_deadline = Some(now + MAX_DELIVERY_LAG);
    }

    fn extend_deadline(&mut self, now: Micros, duration: Micros) {
        let deadline =
            self.delivery_deadline.unwrap_or(now).max(now.saturating_sub(MAX_DELIVERY_LAG));
        self.delivery_deadline = Some((deadline + duration).min(now + MAX_DELIVERY_LAG));
    }

    pub fn advance_fill(&mut self, context: &mut Context) {
        self.delivery_deadline.get_or_insert(context.now + MAX_DELIVERY_LAG);
        if self.is_job_running {
            return;
        }
        if context.now >= self.search_at {
            self.is_job_running = true;
            if let Some(heights) = self.heights.take() {
                self.handle_stall(context, heights);
            }
            return context.run_task(Task::FindMissingHeights(self.skipped.clone()));
        }
        let Some(heights) = self.heights.clone() else { return };
        let take_complete = |height| {
            self.downloader.get_block_mut(height).filter(|block| block.is_complete())?;
            let mut block = self.downloader.take_block(height)?;
            let header = &block.metadata.certificate.header;
            block.is_confirmed =
                self.confirmations.as_ref().is_some_and(|own| own.is_confirmed(context, header));
            Some(block)
        };
        let blocks: Vec<_> = heights.clone().rev().map_while(take_complete).collect();
        if !blocks.is_empty() {
            self.is_job_running = true;
            context.run_task(Task::FillHistory(blocks, context.keyring.committee.clone()));
        } else if context.fetches.has_background_credit(context.now, KIND) {
            self.downloader.answered_peers = (self.confirmations.as_ref())
                .map(|own| own.headers.get_members(&context.generations))
                .unwrap_or_default();
            self.downloader.send_requests(context, heights.clone(), |peer| {
                let may_store = peer
                    .holdings
                    .as_ref()
                    .is_none_or(|holdings| holdings.find_run(*heights.end()).0);
                if may_store { peer.progress.certified_height } else { 0 }
            });
        } else {
            // Waiting for the own rate limit is no stall.
            self.reset_deadline(context.now);
            self.search_at = context.now + STALL_TIMEOUT;
        }
    }

    fn handle_stall(&mut self, context: &Context, heights: RangeInclusive<Height>) {
        let (first, last) = heights.into_inner();
        (self.window_length, self.confirmations) = (1, None);
        if first == last {
            let peers: ReplicaSet = context.keyring.get_peers().collect();
            self.failed_sources = self.failed_sources.unite(find_sources(context, peers, last).0);
            // The skip ends where another peer's history does.
            let (_, other_start) = find_sources(context, peers.subtract(self.failed_sources), last);
            let mut start =
                self.run_start.max(other_start).max((last + 1).saturating_sub(self.skip_length));
            if !self.has_tried_shared_run
                && let Some(end) = find_shared_run_end(context, start..=last)
            {
                (start, self.has_tried_shared_run) = (end + 1, true);
            }
            self.skip_heights(start..=last);
            self.skip_length =
                if start == self.run_start { 1 } else { self.skip_length.saturating_mul(2) };
        }
    }

    fn skip_heights(&mut self, heights: RangeInclusive<Height>) {
        let (start, last) = heights.into_inner();
        // A stall above the skipped heights must not make the older ones wait for those again.
        let skipped = self.skipped.take().unwrap_or(start..=last);
        self.skipped = Some(start.min(*skipped.start())..=last.max(*skipped.end()));
    }

    pub fn handle_missing_heights(
        &mut self,
        context: &Context,
        missing: Option<RangeInclusive<Height>>,
    ) {
        self.is_job_running = false;
        self.received_bytes = 0;
        self.confirmations
            .take_if(|own| missing.as_ref().is_none_or(|run| *run.end() != own.height));
        while self.downloader.take_block_up_to(Height::MAX).is_some() {}
        self.search_at =
            context.now + if missing.is_some() { STALL_TIMEOUT } else { SEARCH_INTERVAL };
        let Some((first, last)) = missing.map(RangeInclusive::into_inner) else {
            (self.skipped, self.skip_length, self.failed_sources) =
                (None, 1, ReplicaSet::default());
            self.has_tried_shared_run = false;
            return;
        };
        self.run_start = first;
        let peers: ReplicaSet = context.keyring.get_peers().collect();
        let (sources, gap_start) = find_sources(context, peers, last);
        let find_start = |id| find_sources(context, [id].into_iter().collect(), last).1;
        let mut starts: Vec<_> = sources.list_members().map(find_start).collect();
        starts.sort_unstable();
        // The window ends where a correct peer's history does, if enough peers claim it to tell.
        let fault_bound = context.get_committee().get_fault_bound();
        let index = if starts.len() > 2 * fault_bound { fault_bound } else { 0 };
        let Some(&claimed_start) = starts.get(index) else {
            self.search_at = 0;
            return self.skip_heights(first.max(gap_start)..=last);
        };
        let window_start = (last + 1).saturating_sub(self.window_length);
        self.heights = Some(first.max(claimed_start).max(window_start)..=last);
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        author: Author,
        request: (BlockTag, bool),
        response: TransferResponse,
    ) {
        if let Some(Confirmations { height, headers }) = &mut self.confirmations
            && let TransferResponse::Metadata(blocks) = &response
            && let Some(block) =
                blocks.first().filter(|own| own.certificate.header.height == *height)
        {
            headers.add_statement(&context.generations, author, block.certificate.header.clone());
        }
        let byte_count =
            self.downloader.handle_response(context, author.member, request, response, |_| false);
        charge_background_rate(context, KIND, byte_count);
        self.received_bytes += byte_count as u64;
        // Without `heights`, `search_at` is the next search, which a late response must not delay.
        if byte_count > 0 && self.heights.is_some() {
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
            (self.skip_length, self.has_tried_shared_run) = (1, false);
            let byte_time = MAX_TIME_PER_BYTE * std::mem::take(&mut self.received_bytes);
            self.extend_deadline(context.now, byte_time + MAX_TIME_PER_BLOCK * stored_count);
        }
        if let Some(height) = result.unproven_height {
            self.heights = None;
            if self.skipped.as_ref().is_some_and(|skipped| skipped.contains(&(height + 1))) {
                // The child is not coming, so each source is asked in turn.
                self.confirmations.take_if(|own| own.height != height);
                let confirmations = self
                    .confirmations
                    .get_or_insert(Confirmations { height, headers: Tally::default() });
                if !confirmations.has_pending_source(context) {
                    // The certificate of a lower block may suffice.
                    self.handle_stall(context, height..=height);
                }
                (self.window_length, self.search_at) = (1, 0);
            } else {
                self.skipped = None;
                self.search_at = context.now + CHILD_RETRY_INTERVAL;
            }
        }
        if let Some(peer) = result.invalid_source {
            self.downloader.penalize_peer(context, peer);
        }
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::{TestCluster, create_header};
    use wulan_types::{BlockCertificate, BlockDecision, Cut, compute_summary_digest};

    use super::*;
    use crate::transfer::download_tests::create_context;
    use crate::transfer::payloads_tests::create_coded_batch;
    use crate::{BlockMetadata, BlockResults};

    #[test]
    fn batch_of_an_abandoned_window_does_not_delay_the_next_search() {
        let cluster = TestCluster::new(10);
        let (batch, cut) = (create_coded_batch(&cluster, 1), Cut::default());
        let header = BlockHeader {
            cut_digest: cut.compute_digest(),
            summary_digest: compute_summary_digest(&[batch.id], &[]),
            ..create_header(1, &[])
        };
        let sign_header =
            |id| (id, cluster.create_keyring(id).sign_value(header.clone()).signature);
        let signatures = (0..4).map(sign_header).collect();
        let metadata = BlockMetadata {
            certificate: BlockCertificate { header, signatures },
            cut,
            batches: vec![batch.id],
            net_positions: Vec::new(),
            results: Some(BlockResults { outcomes: Vec::new(), decision: BlockDecision::Absent }),
        };
        for (result, expected_search_at) in [
            (FillResult { unproven_height: Some(2), ..Default::default() }, CHILD_RETRY_INTERVAL),
            (FillResult { invalid_source: Some(2), ..Default::default() }, 0),
            (FillResult::default(), 1 + STALL_TIMEOUT),
        ] {
            let (mut context, mut fill) = (create_context(), HistoryFill::new());
            fill.handle_missing_heights(&context, Some(1..=2));
            let request = (BlockTag::Metadata { first_height: 1, count: 2 }, false);
            let response = TransferResponse::Metadata(vec![metadata.clone()]);
            fill.handle_response(&mut context, 1.into(), request, response);
            fill.handle_filled(&mut context, &result);
            context.now = 1;
            let request = (BlockTag::Batches(vec![(1, 0)]), false);
            let response = TransferResponse::Batches(vec![batch.clone()]);
            fill.handle_response(&mut context, 1.into(), request, response);
            assert!(fill.received_bytes > 0);
            assert_eq!(fill.search_at, expected_search_at);
        }
    }
}
