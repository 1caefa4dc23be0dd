//! A feed as a sequence of pages, without a gap or a repeated row.
//!
//! Each query is the credit for one page, so a slow reader makes no replica buffer rows. At the
//! latest block, one query waits at the replica for the next row. Behind it, several ranges of
//! heights are read and verified at once.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;
use wulan_types::{EntryPosition, Height, MAX_FEED_PAGE_ROWS, PageScope, Refusal};

use super::{FeedContents, PageRequest, VerifiedPage};
use crate::{Client, ClientError};

/// Their answers of up to 2 MiB fit what a replica queues for one connection.
const MAX_CONCURRENT_READS: usize = 12;
/// A range should fit one answer, even if it is denser than the previous one.
const TARGET_RANGE_BYTES: u64 = 1_200_000;
const ROW_BYTES: usize = 200;
const RECEIPT_BYTES: usize = 1_000;
/// Each page costs the verification of f + 1 signatures, which its rows share.
const MIN_PAGE_INTERVAL: Duration = Duration::from_millis(10);
/// The delay after an error, and between pages for which no replica waits.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Where a stream ends.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum FeedEnd {
    #[default]
    Never,
    /// With the first page that reaches the latest block.
    Latest,
    /// After this block.
    Height(Height),
}

#[derive(Debug, Clone, Copy)]
pub struct FeedOptions {
    /// The `next` of an earlier page, any other position, or [`EntryPosition::OLDEST_RETAINED`].
    pub start: EntryPosition,
    pub end: FeedEnd,
    pub contents: FeedContents,
    /// The most rows in one page.
    pub row_limit: u32,
    /// Adds the rows of a bank that move no money. [`wulan_types::Entry::classify_row`] tells them apart.
    pub with_events: bool,
}

impl Default for FeedOptions {
    fn default() -> Self {
        let (start, end, contents) = Default::default();
        Self { start, end, contents, row_limit: MAX_FEED_PAGE_ROWS, with_events: false }
    }
}

struct ConvertedPage<T> {
    value: T,
    next: EntryPosition,
    is_complete: bool,
    row_count: u64,
    byte_count: u64,
}

impl<T> ConvertedPage<T> {
    fn new(verified: VerifiedPage, convert_page: impl FnOnce(VerifiedPage) -> T) -> Self {
        let VerifiedPage { page, remittances, receipts, .. } = &verified;
        let remittance_bytes: usize = remittances.iter().flatten().map(|own| own.0.len()).sum();
        let proof_bytes = ROW_BYTES * page.rows.len() + RECEIPT_BYTES * receipts.len();
        Self {
            next: page.next,
            is_complete: page.is_complete,
            row_count: page.rows.len() as u64,
            byte_count: (remittance_bytes + proof_bytes) as u64,
            value: convert_page(verified),
        }
    }
}

struct RangeRead<T> {
    last_height: Height,
    task: AbortOnDropHandle<Result<ConvertedPage<T>, ClientError>>,
}

/// See [`Client::stream_feed`]. Dropping it stops its reads.
pub struct FeedStream<T = VerifiedPage> {
    client: Client,
    scope: PageScope,
    options: FeedOptions,
    convert_page: Arc<dyn Fn(VerifiedPage) -> T + Send + Sync>,
    /// `None` once the stream has ended.
    cursor: Option<EntryPosition>,
    /// Where a stream from the oldest retained block began, and whether that had risen since the
    /// previous attempt.
    oldest: Option<(EntryPosition, bool)>,
    /// Of consecutive ranges from `cursor` on.
    reads: VecDeque<RangeRead<T>>,
    /// Zero at the latest block, where one read has no range.
    range_count: usize,
    range_length: u64,
    next_read_at: Instant,
}

impl<T: Send + 'static> FeedStream<T> {
    /// Returns the next page, which may have no rows, or `None` after the last one. After a
    /// [transient](ClientError::is_transient) error the stream continues at the same row, and any
    /// other ends it. Cancelling the call loses nothing.
    pub async fn receive_page(&mut self) -> Option<Result<T, ClientError>> {
        loop {
            self.start_reads();
            let start = self.cursor?;
            let result = (&mut self.reads.front_mut()?.task).await;
            let last_height = self.reads.pop_front()?.last_height;
            let error = match result.map_err(|error| error.try_into_panic()) {
                Ok(Ok(page)) => {
                    self.advance_cursor(start, last_height, &page);
                    self.start_reads();
                    return Some(Ok(page.value));
                }
                Ok(Err(error)) => error,
                Err(Ok(panic)) => std::panic::resume_unwind(panic),
                // The runtime is shutting down.
                Err(Err(_)) => ClientError::Timeout,
            };
            self.reads.clear();
            (self.range_count, self.next_read_at) = (0, Instant::now() + POLL_INTERVAL);
            // The watermark may have risen again since it was read.
            if matches!(error, ClientError::Refused(Refusal::TooOld))
                && self.oldest == Some((start, true))
            {
                self.cursor = Some(EntryPosition::OLDEST_RETAINED);
                continue;
            }
            self.cursor.take_if(|_| !error.is_transient());
            return Some(Err(error));
        }
    }

    /// Returns the position that [`EntryPosition::OLDEST_RETAINED`] has been resolved to.
    pub fn get_oldest_position(&self) -> Option<EntryPosition> {
        self.oldest.map(|(position, _)| position)
    }

    fn get_end_height(&self) -> Height {
        if let FeedEnd::Height(height) = self.options.end { height } else { Height::MAX }
    }

    /// Handles `page`, which was read for the range from `start` to `last_height`.
    fn advance_cursor(
        &mut self,
        start: EntryPosition,
        last_height: Height,
        page: &ConvertedPage<T>,
    ) {
        self.cursor = Some(page.next);
        if start == EntryPosition::OLDEST_RETAINED {
            self.oldest = Some((page.next, self.get_oldest_position() < Some(page.next)));
            return;
        }
        if page.is_complete {
            self.cursor.take_if(|_| self.options.end == FeedEnd::Latest);
            self.reads.clear();
            self.range_count = 0;
            return;
        }
        let height_count = (page.next.height - start.height).max(1);
        let target_rows = u64::from(self.options.row_limit).div_ceil(4) * 3;
        let scale_length =
            |target, actual: u64| height_count.saturating_mul(target) / actual.max(1);
        self.range_length = scale_length(TARGET_RANGE_BYTES, page.byte_count)
            .min(scale_length(target_rows, page.row_count))
            .clamp(1, height_count.saturating_mul(4));
        self.range_count = (2 * self.range_count).clamp(1, MAX_CONCURRENT_READS);
        if page.next.height <= last_height {
            // Reading a much denser range in sequence would stall the later ones.
            if self.reads.is_empty() || (last_height - page.next.height) / 2 > self.range_length {
                self.reads.clear();
            } else {
                self.reads.push_front(self.start_read(page.next, last_height, Duration::ZERO));
            }
        }
    }

    fn start_reads(&mut self) {
        let end_height = self.get_end_height();
        let Some(cursor) = self.cursor.filter(|own| own.height.max(1) <= end_height) else {
            return;
        };
        let is_proven = matches!(self.scope, PageScope::Bank(_))
            && cursor.height >= self.client.0.state.lock().feed_source.first_proven_height;
        if self.range_count > 0 {
            self.next_read_at = Instant::now();
        }
        while is_proven && self.reads.len() < self.range_count {
            let start = match self.reads.back().map(|read| read.last_height) {
                Some(height) if height == end_height => return,
                Some(height) => EntryPosition { height: height + 1, index: 0 },
                None => cursor,
            };
            let last_height = start.height.saturating_add(self.range_length - 1).min(end_height);
            self.reads.push_back(self.start_read(start, last_height, Duration::ZERO));
        }
        if self.reads.is_empty() {
            let max_wait = match self.options.end {
                FeedEnd::Latest => Duration::ZERO,
                FeedEnd::Never | FeedEnd::Height(_) => self.client.get_hedge_delay() / 2,
            };
            self.reads.push_back(self.start_read(cursor, end_height, max_wait));
            let interval = if is_proven { MIN_PAGE_INTERVAL } else { POLL_INTERVAL };
            self.next_read_at = self.next_read_at.max(Instant::now()) + interval;
        }
    }

    fn start_read(
        &self,
        start: EntryPosition,
        last_height: Height,
        max_wait: Duration,
    ) -> RangeRead<T> {
        let FeedOptions { end, contents, row_limit, .. } = self.options;
        let mut request = PageRequest::new(self.scope, start, row_limit, contents);
        request.with_events = self.options.with_events;
        request.covers_receipts = end == FeedEnd::Latest;
        request.query.last_height = last_height;
        request.query.max_wait_ms = max_wait.as_millis() as u16;
        let (client, convert_page) = (self.client.clone(), self.convert_page.clone());
        let starts_at = self.next_read_at;
        let task = tokio::spawn(async move {
            if starts_at > Instant::now() {
                sleep_until(starts_at).await;
            }
            Ok(ConvertedPage::new(client.read_contents(request).await?, &*convert_page))
        });
        RangeRead { last_height, task: AbortOnDropHandle::new(task) }
    }
}

impl Client {
    /// Streams the verified rows of `scope`. Reads run as tasks, so a runtime with several threads
    /// verifies pages in parallel.
    pub fn stream_feed(&self, scope: PageScope, options: FeedOptions) -> FeedStream {
        self.stream_feed_with(scope, options, |page| page)
    }

    /// Like [`Self::stream_feed`], but applies `convert_page` to each page in its task: in any order,
    /// and also to pages that the stream then discards.
    pub fn stream_feed_with<T>(
        &self,
        scope: PageScope,
        options: FeedOptions,
        convert_page: impl Fn(VerifiedPage) -> T + Send + Sync + 'static,
    ) -> FeedStream<T> {
        FeedStream {
            client: self.clone(),
            scope,
            options,
            convert_page: Arc::new(convert_page),
            cursor: Some(options.start),
            oldest: None,
            reads: VecDeque::new(),
            range_count: 0,
            range_length: 1,
            next_read_at: Instant::now(),
        }
    }
}
