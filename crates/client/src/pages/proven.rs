//! Reads a page of a bank's feed from whichever replica is fastest.
//!
//! The terminal has verified each answer's proof, so the answers of different replicas combine, and
//! a faulty one can only be slow or stale.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, timeout_at};
use wulan_types::{
    CertifiedSummary, FeedPage, FeedQuery, FeedRow, Height, Micros, Page, PageScope, QueryAnswer,
    QueryKind, Refusal, ReplicaId, SECOND, Threshold,
};

use super::{FeedContents, PageRequest, VerifiedPage};
use crate::agreement::{ReplicaPoll, STRAGGLER_TIMEOUT};
use crate::backoff::{FIRST_BACKOFF, MAX_BACKOFF};
use crate::client::convert_completion;
use crate::clock::get_unix_time;
use crate::{Client, ClientError};

/// If a replica's latest block is older, f + 1 replicas must confirm that no later one exists.
const MAX_UNCONFIRMED_AGE: Micros = SECOND;
/// A page ends with the answer whose remittances reach this size.
const MAX_PAGE_BYTES: usize = 8 * 1024 * 1024;
/// Another replica must fetch the remittances that the home replica has, so it is compared with
/// that only once a page has taken this long.
const COMPARISON_DELAY: Duration = Duration::from_millis(250);

enum Event {
    /// The result of a query that was sent after `delay`.
    Result {
        replica: ReplicaId,
        delay: Duration,
        result: Result<QueryAnswer, ClientError>,
    },
    /// The replicas asked so far have had [`STRAGGLER_TIMEOUT`].
    HedgeDue,
    ComparisonDue,
    LatestBlock(Result<Box<CertifiedSummary>, ClientError>),
    /// No replica has supplied the start of the page.
    NoArchive(ClientError),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Freshness {
    /// No replica has stated that the page reaches its latest block.
    Unclaimed,
    /// One has, but of an old block, and the others are being asked.
    Claimed,
    /// The page is complete once it covers `min_height`.
    Confirmed,
}

struct PageRead<'a> {
    client: &'a Client,
    home: ReplicaId,
    query: FeedQuery,
    contents: FeedContents,
    with_events: bool,
    output: VerifiedPage,
    remittance_bytes: usize,
    /// Whether an answer had more false or absent remittances than true ones.
    lacks_remittances: bool,
    /// A block that is known to exist.
    min_height: Height,
    freshness: Freshness,
    /// The replica that last advanced the page.
    source: ReplicaId,
    unasked_replicas: std::vec::IntoIter<ReplicaId>,
    refusals: BTreeMap<ReplicaId, Refusal>,
    events: FuturesUnordered<BoxFuture<'a, Event>>,
}

impl<'a> PageRead<'a> {
    fn start(client: &'a Client, request: PageRequest, home: ReplicaId) -> Self {
        let PageRequest { query, contents, with_events, .. } = request;
        let replica_count = client.0.cluster.get_committee().get_size();
        let (replicas, first_count) =
            client.0.state.lock().feed_source.order_replicas(Instant::now(), home, replica_count);
        let mut read = Self {
            client,
            home,
            query,
            output: VerifiedPage::new(Page { next: query.get_start(), ..Page::default() }),
            contents,
            with_events,
            remittance_bytes: 0,
            lacks_remittances: false,
            min_height: client.get_covered_height(request),
            freshness: Freshness::Unclaimed,
            source: replicas[0],
            unasked_replicas: replicas.into_iter(),
            refusals: BTreeMap::new(),
            events: FuturesUnordered::new(),
        };
        read.ask_next_replica();
        match (first_count > 1, read.source == home) {
            (true, true) => {
                read.events.push(sleep(COMPARISON_DELAY).map(|()| Event::ComparisonDue).boxed())
            }
            (true, false) => read.ask_next_replica(),
            (false, _) => {}
        }
        read.schedule_hedge();
        read
    }

    fn schedule_hedge(&mut self) {
        self.events.push(sleep(self.client.get_hedge_delay()).map(|()| Event::HedgeDue).boxed());
    }

    fn ask_next_replica(&mut self) {
        if let Some(replica) = self.unasked_replicas.next() {
            self.ask_replica(replica, Duration::ZERO);
        }
    }

    fn count_missing_rows(&self) -> usize {
        self.query.get_row_limit() - self.output.page.rows.len()
    }

    fn ask_replica(&mut self, replica: ReplicaId, delay: Duration) {
        let (start, row_limit) = (self.output.page.next, self.count_missing_rows() as u32);
        let (client, kind) =
            (self.client, QueryKind::ProvenFeed(FeedQuery { start, row_limit, ..self.query }));
        // A retry goes to the member itself, so a stale observer cannot hide it.
        let prefers_observer = replica == self.home && delay.is_zero();
        let send_query = async move {
            match prefers_observer {
                true => convert_completion(client.prefer_observer(kind, Some(replica)).await?),
                false => client.send_query_to(kind, Some(replica)).await,
            }
        };
        let query = async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            Event::Result { replica, delay, result: send_query.await }
        };
        self.events.push(query.boxed());
    }

    fn has_progress(&self) -> bool {
        self.output.page.next > self.query.get_start()
    }

    fn verify_remittances(&mut self, answer: &mut FeedPage) {
        let (committee, contents) = (self.client.0.cluster.get_committee(), self.contents);
        if contents == FeedContents::Remittances {
            answer.remove_false_remittances(&committee);
        }
        let mut surplus_count = 0;
        for FeedRow { entry, remittance, .. } in answer.iterate_rows_mut() {
            remittance.take_if(|remittance| match contents {
                FeedContents::Remittances => false,
                FeedContents::ProvableRemittances => {
                    !entry.verify_remittance(&committee, remittance)
                }
                FeedContents::Rows | FeedContents::Receipts => true,
            });
            self.remittance_bytes += remittance.as_ref().map_or(0, |own| own.0.len());
            surplus_count += if remittance.is_some() { 1 } else { -1 };
        }
        self.lacks_remittances |= self.query.with_remittances && surplus_count < 0;
    }

    /// Returns whether `answer` has advanced the page.
    fn append_answer(&mut self, replica: ReplicaId, mut answer: FeedPage) -> bool {
        let (previous_end, end) = (self.output.page.next, answer.get_end());
        // A page with trailing rows ends inside a block of any age, whatever its anchor is.
        let claims_completion = answer.is_complete && end.height > answer.anchor.get_height();
        for block in answer.blocks.iter_mut().filter(|_| !self.with_events) {
            block.rows.retain(|row| row.entry.get_movement().is_some());
        }
        self.verify_remittances(&mut answer);
        let age = get_unix_time().abs_diff(answer.anchor.certificate.header.ledger_time);
        let row_limit = self.query.get_row_limit();
        if self.output.append_rows(answer.into_rows(), end, row_limit) && claims_completion {
            if age <= MAX_UNCONFIRMED_AGE {
                self.freshness = Freshness::Confirmed;
            } else if self.freshness == Freshness::Unclaimed {
                self.freshness = Freshness::Claimed;
                let latest = self.client.read_latest_summary();
                self.events.push(latest.map(|own| Event::LatestBlock(own.map(Box::new))).boxed());
            }
        }
        if end > previous_end || (end == previous_end && claims_completion) {
            self.source = replica;
        }
        end > previous_end
    }

    fn handle_result(
        &mut self,
        replica: ReplicaId,
        delay: Duration,
        result: Result<QueryAnswer, ClientError>,
    ) {
        self.refusals.remove(&replica);
        // A replica that is a block behind gets a second try before another is asked.
        let needs_failover = result.is_err() || !delay.is_zero();
        if let Err(ClientError::Refused(reason)) = result {
            self.refusals.insert(replica, reason);
        } else if let Ok(QueryAnswer::FeedPage(answer)) = result
            && self.append_answer(replica, *answer)
        {
            return self.ask_replica(replica, Duration::ZERO);
        }
        self.ask_replica(replica, (2 * delay).clamp(FIRST_BACKOFF, MAX_BACKOFF));
        if needs_failover {
            self.ask_next_replica();
        }
    }

    /// Returns a reason that f + 1 replicas give.
    fn find_refusal(&self) -> Option<Refusal> {
        let threshold = self.client.0.cluster.get_committee().get_threshold(Threshold::Refusal);
        let reasons = || self.refusals.values().copied();
        (reasons().filter(|reason| reasons().filter(|own| own == reason).count() >= threshold))
            .min_by_key(|reason| reason.is_transient())
    }

    fn is_complete(&self) -> bool {
        self.freshness == Freshness::Confirmed && self.output.page.next.height > self.min_height
    }

    fn is_finished(&self) -> bool {
        self.is_complete()
            || self.count_missing_rows() == 0
            || self.remittance_bytes >= MAX_PAGE_BYTES
            || self.output.page.next.height > self.query.last_height
            || (self.query.max_wait_ms > 0 && !self.output.page.rows.is_empty())
            || self.find_refusal().is_some_and(|reason| match reason {
                // The source may be the only archive.
                Refusal::TooOld => self.has_progress() && self.refusals.contains_key(&self.source),
                _ => !reason.is_transient(),
            })
    }

    /// Finds out whether any replica may still supply the start of the page.
    fn poll_archives(&mut self, home: ReplicaId) {
        let start = self.query.get_start();
        let mut poll = ReplicaPoll::with_home(self.client, QueryKind::ProvenFeed(self.query), home);
        let wait_for_page = async move {
            loop {
                if let Err(error) = poll.receive_result().await {
                    return Event::NoArchive(error);
                }
                for (replica, result) in poll.list_results() {
                    if let Ok(answer @ QueryAnswer::FeedPage(page)) = result
                        && page.get_end() > start
                    {
                        let result = Ok(answer.clone());
                        return Event::Result { replica, delay: Duration::ZERO, result };
                    }
                }
            }
        };
        self.events.push(wait_for_page.boxed());
    }
}

impl Client {
    pub(crate) fn get_hedge_delay(&self) -> Duration {
        STRAGGLER_TIMEOUT.min(self.get_query_timeout() / 4)
    }

    /// Reads until the page is full or complete, or the query timeout has passed. A query that may
    /// wait ends with its first rows. Returns `None` if it starts before the first block with running hashes.
    pub(super) async fn read_proven_page(
        &self,
        request: PageRequest,
    ) -> Result<Option<VerifiedPage>, ClientError> {
        // A caller's limit must not be `UNPROVEN_ROW_LIMIT`.
        let query = FeedQuery { row_limit: request.query.get_row_limit() as u32, ..request.query };
        let request = PageRequest { query, ..request };
        if query.get_start().height < self.0.state.lock().feed_source.first_proven_height {
            return Ok(None);
        }
        let replica_count = self.0.cluster.get_committee().get_size();
        let home = self.select_page_home(PageScope::Bank(query.bank));
        let (mut read, mut deadline) =
            (PageRead::start(self, request, home), sleep(self.get_query_timeout()).deadline());
        let mut is_polling = false;
        while !read.is_finished()
            && Instant::now() < deadline
            && let Ok(Some(event)) = timeout_at(deadline, read.events.next()).await
        {
            match event {
                Event::Result { result: Ok(QueryAnswer::Summary(latest)), .. } => {
                    self.0.state.lock().feed_source.first_proven_height =
                        latest.summary.first_height;
                    return Ok(None);
                }
                Event::Result { result: Err(error @ ClientError::Signer(_)), .. } => {
                    return Err(error);
                }
                Event::Result { replica, delay, result } => {
                    read.handle_result(replica, delay, result)
                }
                Event::ComparisonDue => read.ask_next_replica(),
                Event::HedgeDue => {
                    // Doubling passes f silent replicas within a few steps.
                    let asked_count = replica_count - read.unasked_replicas.len();
                    (0..asked_count).for_each(|_| read.ask_next_replica());
                    read.schedule_hedge();
                }
                Event::LatestBlock(Ok(latest)) => {
                    read.min_height = read.min_height.max(latest.get_height());
                    read.freshness = Freshness::Confirmed;
                }
                Event::NoArchive(error) if !read.has_progress() => return Err(error),
                Event::NoArchive(_) | Event::LatestBlock(Err(_)) => {}
            }
            if !is_polling && !read.has_progress() && read.find_refusal() == Some(Refusal::TooOld) {
                read.poll_archives(home);
                // The poll has a query timeout of its own.
                deadline =
                    sleep(self.get_query_timeout().saturating_add(STRAGGLER_TIMEOUT)).deadline();
                is_polling = true;
            }
        }
        if !read.has_progress() && !read.is_complete() {
            match read.find_refusal() {
                // Only the poll of all archives can conclude that.
                Some(Refusal::TooOld) => return Err(ClientError::Timeout),
                Some(reason) => return Err(ClientError::Refused(reason)),
                None if read.freshness == Freshness::Unclaimed => return Err(ClientError::Timeout),
                None => return Err(ClientError::StaleFeed(query.get_start())),
            }
        }
        read.output.page.is_complete = read.is_complete();
        // Omitting the remittances must not make a replica the fastest.
        let source = if read.lacks_remittances { home } else { read.source };
        self.0.state.lock().feed_source.record_page(source, read.is_complete());
        Ok(Some(read.output))
    }
}
