//! Holds each query for a feed until its bank has a row, or its wait has ended.

use wulan_types::{Digest, FeedQuery, Height, MILLISECOND, Micros, PageScope, PublicKey, Refusal};

use super::{ServiceInputs, ServiceLevel, TerminalService};
use crate::ConnectionId;
use crate::executor::Context;
use crate::history::recent::RecentBlocks;
use crate::queries::feed::FeedRead;
use crate::queries::{Read, ReadKind, Reader, has_query_share};

/// Beyond its bank's share of this, a query does not wait.
const CAPACITY: usize = 1_024;
/// Bounds the time for which one read occupies the executor's thread.
const MAX_RECENT_BLOCKS: usize = 128;

pub(super) struct WaitingFeed {
    pub connection: ConnectionId,
    pub digest: Digest,
    pub terminal: PublicKey,
    pub is_repeat: bool,
    pub query: FeedQuery,
}

#[derive(Default)]
pub(super) struct FeedQueue {
    /// With their deadlines.
    feeds: Vec<(Micros, WaitingFeed)>,
    /// No feed is due before this time, unless a block follows `checked_height`.
    due_at: Micros,
    checked_height: Height,
}

impl FeedQueue {
    pub fn add_feed(&mut self, now: Micros, feed: WaitingFeed) {
        let others = self.feeds.iter().take(CAPACITY);
        let own_count = others.filter(|(_, other)| other.query.bank == feed.query.bank).count();
        let may_wait = has_query_share(own_count, self.feeds.len(), CAPACITY);
        let wait_ms = if may_wait { feed.query.max_wait_ms } else { 0 };
        self.feeds.push((now + Micros::from(wait_ms) * MILLISECOND, feed));
        self.due_at = now;
    }
}

impl TerminalService {
    /// Starts the reads of the feeds that are due.
    pub fn serve_feeds(
        &mut self,
        context: &mut Context,
        inputs: &ServiceInputs,
        payloads: &RecentBlocks,
    ) {
        let now = context.now;
        let Some(latest) = self.get_recent_blocks().back() else { return };
        let latest_height = latest.block.header.height;
        if now < self.feeds.due_at && latest_height == self.feeds.checked_height {
            return;
        }
        let latest = latest.clone();
        let heads = latest.block.commitments.as_ref().map_or(&[][..], |own| &own.heads);
        let has_answer = |query: &FeedQuery| {
            latest_height >= query.get_last_height()
                || heads
                    .get(usize::from(query.bank))
                    .is_none_or(|head| head.end > query.get_start())
        };
        let queue = &mut self.feeds;
        let due = queue
            .feeds
            .extract_if(.., |(deadline, feed)| now >= *deadline || has_answer(&feed.query));
        let due = Vec::from_iter(due.map(|(_, feed)| feed));
        queue.due_at =
            queue.feeds.iter().map(|&(deadline, _)| deadline).fold(Micros::MAX, u64::min);
        queue.checked_height = latest_height;
        for WaitingFeed { connection, digest, terminal, is_repeat, query } in due {
            let heights = query.get_start().height..=query.get_last_height().min(latest_height);
            let recent_blocks = heights.clone().map_while(|height| self.find_recent_block(height));
            let recent_blocks = Vec::from_iter(recent_blocks.take(MAX_RECENT_BLOCKS).cloned());
            let last_height = recent_blocks.last().map_or(0, |own| own.block.header.height);
            let read = Box::new(FeedRead {
                query,
                latest: latest.clone(),
                recent_blocks,
                // A resolution has the remittance of an earlier block.
                recent_payloads: payloads.select_heights(0..=last_height),
                is_current: inputs.service_level == ServiceLevel::Current,
            });
            let kind = ReadKind::Feed {
                read,
                unavailable_heights: context.conditions.unavailable_heights.clone(),
            };
            let read = Read::new(connection, digest, Reader { bank: query.bank, is_repeat }, kind);
            // The key may have been revoked or restricted during the wait.
            let result = match inputs.ledger.get_access(&terminal) {
                Some(access) if access.can_read_scope(PageScope::Bank(query.bank)) => {
                    self.reads.submit_read(context, read)
                }
                Some(_) => Err(Refusal::NotAuthorized),
                None => Err(Refusal::UnknownTerminal),
            };
            if let Err(reason) = result {
                context.send_refusal(
                    connection,
                    digest,
                    inputs.mask_stale_refusal(&terminal, reason),
                );
            }
        }
    }
}
