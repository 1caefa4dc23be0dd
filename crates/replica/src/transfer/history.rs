//! Fetches the blocks that a snapshot skipped or that the disk lost, latest first.
//!
//! A *pass* tries every gap once. It skips the heights that no peer supplies, so that they delay no
//! older block, and the next pass tries them again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;
use wulan_types::{
    Author, BlockCertificate, BlockHeader, Digest, Height, Micros, ReplicaSet, SECOND, Signable,
    Tally, Threshold,
};

use super::block::FillResult;
use super::requests::charge_background_rate;
use super::tags::{BlockTag, FetchKind};
use super::{Downloader, MAX_ITEM_COUNT, Purpose};
use crate::TransferResponse;
use crate::context::Context;
use crate::job::Task;

const PASS_INTERVAL: Micros = 2 * SECOND;
/// How long a window may go without progress, unless every peer denies it sooner.
const STALL_TIMEOUT: Micros = 10 * SECOND;
/// Several responses of metadata, so that batches arrive in the meantime.
const MAX_WINDOW_LENGTH: u64 = 4 * MAX_ITEM_COUNT as u64;
/// The unproven heights whose answers are kept, which are the highest.
const MAX_REMEMBERED_HEIGHTS: usize = 256;
const KIND: FetchKind = FetchKind::Blocks(Purpose::History);

/// The heights being fetched. They are stored from the top, since a child proves its parent.
struct Window {
    heights: RangeInclusive<Height>,
    deadline: Micros,
    /// The peers that lack the next block.
    denying_peers: ReplicaSet,
    /// The certificate that each peer has sent, if nothing else proves the block. Its signatures
    /// are verified.
    confirmations: Option<Tally<BlockCertificate>>,
}

impl Window {
    fn list_answered_peers(&self, context: &Context) -> ReplicaSet {
        let senders = self.confirmations.as_ref().map(|own| own.get_members(&context.generations));
        self.denying_peers.unite(senders.unwrap_or_default())
    }
}

/// Returns whether f + 1 members vouch for the header or a descendant under their current keys,
/// each by one of the `answers` or by a signature in any source's certificate.
fn is_confirmed(
    context: &Context,
    certificate: &BlockCertificate,
    answers: &BTreeMap<Height, Tally<BlockCertificate>>,
    mut current_answers: Option<&Tally<BlockCertificate>>,
) -> bool {
    let (generations, committee) = (&context.generations, context.get_committee());
    let (header, mut members) = (&certificate.header, certificate.list_current_signers(committee));
    let mut parents = BTreeSet::new();
    for height in header.height.. {
        let tallies = answers.get(&height).into_iter().chain(current_answers.take());
        let mut digests = BTreeSet::new();
        for (sender, answer) in tallies.flat_map(|own| own.list_statements(generations)) {
            let is_descendant = parents.contains(&answer.header.parent);
            if is_descendant || (height == header.height && answer.header == *header) {
                members = members.unite(answer.list_current_signers(committee));
                members.insert(sender);
                digests.insert(answer.header.compute_digest(&committee.cluster_id));
            }
        }
        if height == header.height {
            digests.insert(header.compute_digest(&committee.cluster_id));
        } else if digests.is_empty() {
            break;
        }
        parents = digests;
    }
    members.get_count() >= committee.get_threshold(Threshold::PeerProgress)
}

/// Lists the next heights from `height` on whose header digests the replica has without any block:
/// a key change's, its parent's, and `segment_end`.
fn list_agreed_digests(
    context: &Context,
    height: Height,
    segment_end: Option<(Height, Digest)>,
) -> impl Iterator<Item = (Height, Digest)> {
    let cluster_id = &context.get_committee().cluster_id;
    let headers =
        (height..=height + 1).filter_map(|own| context.key_history.find_change_header(own));
    let digests = headers.flat_map(|header| {
        [(header.height - 1, header.parent), (header.height, header.compute_digest(cluster_id))]
    });
    digests.chain(segment_end)
}

pub(crate) struct HistoryFill {
    pub downloader: Downloader,
    window: Option<Window>,
    /// The most heights to fetch at once. A request starts at the lowest, which peers may lack.
    window_length: u64,
    skipped_heights: RangeInclusiveSet<Height>,
    /// The part of the latest skip that no peer was asked for.
    untried_heights: Option<RangeInclusive<Height>>,
    /// Doubles with each stall in a row, so that a long run without a source takes few.
    skip_length: u64,
    /// Blocks that need neither a child nor valid signers. No skip passes one, whatever peers answer.
    provable_heights: BTreeSet<Height>,
    /// The confirmations of earlier windows, since sources may never be up at the same time.
    earlier_answers: BTreeMap<Height, Tally<BlockCertificate>>,
    /// The latest unverified header of each height that was tried alone. Once it is proven, it
    /// proves its parent, even if no source has its batches.
    tried_headers: BTreeMap<Height, BlockHeader>,
    pass_count: u64,
    pass_at: Micros,
    is_job_running: bool,
}

impl Default for HistoryFill {
    fn default() -> Self {
        Self {
            downloader: Downloader::new(Purpose::History),
            window: None,
            window_length: MAX_ITEM_COUNT as u64,
            skipped_heights: RangeInclusiveSet::new(),
            untried_heights: None,
            skip_length: 1,
            provable_heights: BTreeSet::new(),
            earlier_answers: BTreeMap::new(),
            tried_headers: BTreeMap::new(),
            pass_count: 0,
            pass_at: 0,
            is_job_running: false,
        }
    }
}

impl HistoryFill {
    /// Continues to fetch `gaps`. `find_segment_end` returns the last height and the agreed id of
    /// a height's segment.
    pub fn advance_fill(
        &mut self,
        context: &mut Context,
        gaps: &RangeInclusiveSet<Height>,
        find_segment_end: impl Fn(Height) -> Option<(Height, Digest)>,
    ) {
        if self.is_job_running {
            return;
        }
        // The watermark may have passed a part of the window.
        self.window = self.window.take().and_then(|window| {
            let (first, last) = (*window.heights.start(), *window.heights.end());
            Some(Window { heights: first.max(*gaps.get(&last)?.start())..=last, ..window })
        });
        if self.window.is_none() {
            self.choose_window(context, gaps);
        }
        let Some(window) = &mut self.window else { return };
        let list_digests = |height| list_agreed_digests(context, height, find_segment_end(height));
        if window.confirmations.is_some() {
            // A skip may have passed them, and each would prove this block.
            let heights = list_digests(*window.heights.end()).map(|(height, _)| height);
            self.provable_heights.extend(heights.filter(|height| gaps.contains(height)));
        }
        let take_complete = |height| {
            self.downloader.get_block_mut(height).filter(|block| block.is_complete())?;
            let mut block = self.downloader.take_block(height)?;
            let certificate = &block.metadata.certificate;
            let digest = certificate.header.compute_digest(&context.get_committee().cluster_id);
            let mut chain = vec![(height, digest)];
            while let Some(&(height, digest)) = chain.last()
                && let Some(child) = self.tried_headers.get(&(height + 1))
                && child.parent == digest
            {
                chain.push((height + 1, child.compute_digest(&context.get_committee().cluster_id)));
            }
            block.last_descendant = chain[1..].last().copied();
            block.is_confirmed =
                chain.iter().any(|&own| list_digests(own.0).any(|agreed| agreed == own))
                    || is_confirmed(
                        context,
                        certificate,
                        &self.earlier_answers,
                        window.confirmations.as_ref(),
                    );
            Some(block)
        };
        let blocks: Vec<_> = window.heights.clone().rev().map_while(take_complete).collect();
        if !blocks.is_empty() {
            self.is_job_running = true;
            return context.run_task(Task::FillHistory(blocks, context.keyring.committee.clone()));
        }
        let answered_peers = window.list_answered_peers(context);
        let is_denied = (context.keyring.get_peers())
            .all(|id| answered_peers.contains(id) || !context.is_peer_live(id))
            && window.heights.clone().any(|height| self.downloader.get_block_mut(height).is_none());
        if !context.fetches.has_background_credit(context.now, KIND) {
            // Waiting for the own rate limit is no stall.
            window.deadline = context.now + STALL_TIMEOUT;
        } else if is_denied || context.now >= window.deadline {
            self.handle_stall(context.now, gaps);
        } else {
            self.downloader.answered_peers = answered_peers;
            let heights = window.heights.clone();
            self.downloader.send_requests(context, heights, |peer| peer.progress.certified_height);
        }
    }

    fn choose_window(&mut self, context: &mut Context, gaps: &RangeInclusiveSet<Height>) {
        self.tried_headers.retain(|height, _| gaps.contains(height));
        let run = gaps.iter().rev().find_map(|gap| self.skipped_heights.gaps(gap).last());
        if let Some((first, last)) = run.map(RangeInclusive::into_inner) {
            let first = first.max((last + 1).saturating_sub(self.window_length));
            self.open_window(context, first..=last, None);
        } else if !self.skipped_heights.is_empty() && context.now >= self.pass_at {
            self.skipped_heights.clear();
            (self.skip_length, self.untried_heights) = (1, None);
            self.provable_heights.retain(|height| gaps.contains(height));
            self.earlier_answers.retain(|height, _| gaps.contains(height));
            // Every source is asked for the highest block of each gap that another has supplied.
            let answered =
                gaps.iter().filter_map(|gap| self.earlier_answers.range(gap.clone()).next_back());
            self.provable_heights.extend(answered.map(|(height, _)| height));
            self.pass_count += 1;
        }
    }

    fn open_window(
        &mut self,
        context: &mut Context,
        heights: RangeInclusive<Height>,
        confirmations: Option<Tally<BlockCertificate>>,
    ) {
        while self.downloader.take_block_up_to(Height::MAX).is_some() {}
        context.fetches.forget_refusals(KIND);
        let (deadline, denying_peers) = (context.now + STALL_TIMEOUT, ReplicaSet::default());
        self.window = Some(Window { heights, deadline, denying_peers, confirmations });
    }

    fn handle_stall(&mut self, now: Micros, gaps: &RangeInclusiveSet<Height>) {
        let Some((first, last)) = self.window.take().map(|own| own.heights.into_inner()) else {
            return;
        };
        self.window_length = 1;
        if first < last {
            return;
        }
        // Each pass tries other heights, and always the lowest of a gap.
        let gap = gaps.get(&last).cloned().unwrap_or(last..=last);
        let highest_answer = self.earlier_answers.range(gap.clone()).next_back();
        if highest_answer.is_some_and(|(&height, _)| height == last)
            && let Some(heights) =
                self.untried_heights.take().filter(|own| *own.start() == last + 1)
        {
            // The available run may end anywhere among them, and its last block would prove the rest.
            self.skipped_heights.remove(heights);
            self.skipped_heights.insert(last..=last);
            self.skip_length = 1;
            return;
        }
        let remaining_count = last - gap.start();
        // No skip passes it, so the passes together try every height, whatever peers answer.
        let pass_height = gap.start() + self.pass_count % (gap.end() - gap.start() + 1);
        let next_height = (self.provable_heights.range(..last).next_back().copied())
            .max(Some(pass_height).filter(|&height| height < last));
        let untried_count = (self.skip_length - 1 + self.pass_count % self.skip_length)
            .min(remaining_count / 2)
            .min(next_height.map_or(u64::MAX, |height| last - height - 1));
        self.skipped_heights.insert(last - untried_count..=last);
        self.untried_heights = (untried_count > 0).then(|| last - untried_count..=last - 1);
        self.skip_length = if remaining_count == 0 { 1 } else { 2 * (untried_count + 1) };
        self.pass_at = now + PASS_INTERVAL;
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        author: Author,
        request: (BlockTag, bool),
        response: TransferResponse,
    ) {
        if let Some(window) = &mut self.window
            && let BlockTag::Metadata { first_height, .. } = request.0
            && let TransferResponse::Metadata(blocks) = &response
            && window.heights.contains(&first_height)
        {
            if let Some(block) =
                blocks.first().filter(|_| window.heights == (first_height..=first_height))
            {
                self.tried_headers.insert(first_height, block.certificate.header.clone());
                if self.tried_headers.len() > MAX_REMEMBERED_HEIGHTS {
                    self.tried_headers.pop_first();
                }
            }
            match (blocks.first(), &mut window.confirmations) {
                (None, _) => _ = window.denying_peers.insert(author.member),
                (Some(_), None) => window.denying_peers = ReplicaSet::default(),
                (Some(block), Some(confirmations)) => {
                    let mut certificate = block.certificate.clone();
                    if !certificate.verify_signatures(context.get_committee()) {
                        certificate.signatures.clear();
                    }
                    let earlier = self.earlier_answers.entry(first_height).or_default();
                    earlier.add_statement(&context.generations, author, certificate.clone());
                    if self.earlier_answers.len() > MAX_REMEMBERED_HEIGHTS {
                        self.earlier_answers.pop_first();
                    }
                    confirmations.add_statement(&context.generations, author, certificate);
                }
            }
        }
        let byte_count =
            self.downloader.handle_response(context, author.member, request, response, |_| false);
        charge_background_rate(context, KIND, byte_count);
        if let Some(window) = self.window.as_mut().filter(|_| byte_count > 0) {
            window.deadline = context.now + STALL_TIMEOUT;
        }
    }

    pub fn handle_filled(&mut self, context: &mut Context, result: &FillResult) {
        self.is_job_running = false;
        self.provable_heights.extend(&result.provable_heights);
        let Some(window) = self.window.take() else { return };
        let stored_count = result.stored_heights.len() as u64;
        if stored_count > 0 {
            self.window_length = (self.window_length + stored_count).min(MAX_WINDOW_LENGTH);
            self.skip_length = 1;
            // The available run may end anywhere among them.
            if let Some(heights) = self.untried_heights.take() {
                self.skipped_heights.remove(heights);
            }
        }
        let heights = *window.heights.start()..=window.heights.end() - stored_count;
        if let Some(peer) = result.invalid_source {
            self.downloader.penalize_peer(context, peer);
        } else if let Some(height) = result.unproven_height {
            // The child is not stored, so each peer is asked in turn.
            self.open_window(
                context,
                height..=height,
                Some(window.confirmations.unwrap_or_default()),
            );
        } else if !heights.is_empty() {
            self.window = Some(Window { heights, deadline: context.now + STALL_TIMEOUT, ..window });
        }
    }
}

#[cfg(test)]
#[path = "history_tests.rs"]
mod tests;
