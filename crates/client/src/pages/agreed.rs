//! Pages without a proof, on which f + 1 replicas agree.

use tokio::time::Instant;
use wulan_types::{
    EntryPosition, FeedQuery, Height, MAX_PAGE_ROWS, Page, PageScope, QueryAnswer, QueryKind,
    Threshold, UNPROVEN_ROW_LIMIT,
};

use super::{PageRequest, get_rows_before, truncate_page};
use crate::agreement::ReplicaPoll;
use crate::{Client, ClientError};

/// Returns the longest prefix that `threshold` of `pages` share. Correct replicas end their pages
/// at different positions.
fn find_common_prefix(pages: &[&Page], threshold: usize) -> Option<Page> {
    let mut candidates = pages.to_vec();
    candidates.sort_by_key(|page| std::cmp::Reverse(page.next));
    candidates.into_iter().skip(threshold - 1).find_map(|candidate| {
        let has_prefix = |page: &&&Page| {
            page.next >= candidate.next && get_rows_before(page, candidate.next) == candidate.rows
        };
        let matching: Vec<_> = pages.iter().filter(has_prefix).collect();
        let complete_count = (matching.iter())
            .filter(|page| page.is_complete && page.rows.len() == candidate.rows.len())
            .count();
        (matching.len() >= threshold)
            .then(|| Page { is_complete: complete_count >= threshold, ..candidate.clone() })
    })
}

/// Returns a position that follows all rows that a correct replica had when it answered.
fn find_latest_position(pages: &[&Page], threshold: usize) -> Option<EntryPosition> {
    let mut ends =
        Vec::from_iter(pages.iter().filter(|page| page.is_complete).map(|page| page.next));
    ends.sort_unstable();
    ends.get(threshold - 1).copied()
}

fn list_pages<'a>(poll: &'a ReplicaPoll) -> Vec<&'a Page> {
    let get_page = |answer: &'a QueryAnswer| match answer {
        QueryAnswer::Page(page) => Some(page),
        _ => None,
    };
    poll.list_answers().into_iter().filter_map(get_page).collect()
}

/// A gap follows such a page, so it is never complete.
fn convert_feed_page(answer: &QueryAnswer) -> Option<Page> {
    let QueryAnswer::FeedPage(page) = answer else { return None };
    let rows = page.clone().into_rows().map(|(row, _)| row).collect();
    Some(Page { rows, next: page.get_end(), is_complete: false })
}

/// Returns whether f + 1 of the answers are from correct replicas.
fn has_quorum_of_answers(poll: &ReplicaPoll) -> bool {
    poll.list_answers().len() >= poll.get_threshold(Threshold::Liveness)
}

/// Returns the page that the results of `poll` justify so far. A complete one covers `min_height`.
fn select_page(
    poll: &ReplicaPoll,
    pages: &[&Page],
    start: EntryPosition,
    latest_position: Option<EntryPosition>,
    min_height: Height,
) -> Option<Page> {
    let mut prefix = find_common_prefix(pages, poll.get_threshold(Threshold::ExecutionResult))?;
    prefix.is_complete |= latest_position.is_some_and(|end| prefix.next >= end);
    prefix.is_complete &= prefix.next.height > min_height;
    // A faulty replica among the first f + 1 could keep every prefix short, or raise `latest_position`.
    let is_sufficient = (latest_position.is_none()
        && pages.iter().all(|page| page.rows.len() < 2 * prefix.rows.len()))
        || has_quorum_of_answers(poll)
        || poll.has_all_prompt_results();
    (prefix.is_complete || (prefix.next > start && is_sufficient)).then_some(prefix)
}

impl Client {
    /// A replica ends a page after a few milliseconds, so this continues until the page is full or
    /// complete, or the query timeout has passed.
    pub(super) async fn read_agreed_page(&self, request: PageRequest) -> Result<Page, ClientError> {
        let PageRequest { scope, query: FeedQuery { start, row_limit, .. }, .. } = request;
        let min_height = self.get_covered_height(request);
        let (mut page, started_at) = (Page { next: start, ..Page::default() }, Instant::now());
        let (mut missing_count, mut latest_position) = (row_limit.clamp(1, MAX_PAGE_ROWS), None);
        loop {
            let part = self.read_common_prefix(
                scope,
                page.next,
                missing_count,
                &mut latest_position,
                min_height,
            );
            let part = match part.await {
                Ok(part) => part,
                // The next call reports the error.
                Err(_) if page.next != start => return Ok(page),
                Err(error) => return Err(error),
            };
            missing_count -= part.rows.len() as u32;
            page.rows.extend(part.rows);
            (page.next, page.is_complete) = (part.next, part.is_complete);
            if page.is_complete
                || missing_count == 0
                || started_at.elapsed() > self.get_query_timeout()
            {
                return Ok(page);
            }
        }
    }

    /// Reads the start of a bank's page with events, for which no replica has a proof.
    pub(super) async fn read_agreed_events(
        &self,
        request: PageRequest,
    ) -> Result<Page, ClientError> {
        let (row_limit, start) = (UNPROVEN_ROW_LIMIT, request.query.get_start());
        let query =
            FeedQuery { row_limit, with_remittances: false, max_wait_ms: 0, ..request.query };
        let home = self.select_page_home(request.scope);
        let mut poll = ReplicaPoll::with_home(self, QueryKind::ProvenFeed(query), home);
        loop {
            poll.receive_result().await?;
            let pages =
                Vec::from_iter(poll.list_answers().into_iter().filter_map(convert_feed_page));
            if let Some(mut page) = select_page(&poll, &Vec::from_iter(&pages), start, None, 0) {
                if let Some(row) = page.rows.get(request.query.get_row_limit()) {
                    let end = row.position;
                    truncate_page(&mut page, end);
                }
                return Ok(page);
            }
        }
    }

    fn start_page_poll(
        &self,
        scope: PageScope,
        start: EntryPosition,
        row_limit: u32,
    ) -> ReplicaPoll<'_> {
        ReplicaPoll::with_home(
            self,
            scope.create_query(start, row_limit),
            self.select_page_home(scope),
        )
    }

    /// While rows keep arriving, no f + 1 pages end together. So a page is also complete once it
    /// reaches `latest_position`, which carries [`find_latest_position`] between the calls of one read.
    async fn read_common_prefix(
        &self,
        scope: PageScope,
        start: EntryPosition,
        row_limit: u32,
        latest_position: &mut Option<EntryPosition>,
        min_height: Height,
    ) -> Result<Page, ClientError> {
        let mut poll = self.start_page_poll(scope, start, row_limit);
        loop {
            poll.receive_result().await?;
            let pages = list_pages(&poll);
            if let Some(page) = select_page(&poll, &pages, start, *latest_position, min_height) {
                let threshold = poll.get_threshold(Threshold::ExecutionResult);
                let position = find_latest_position(&pages, threshold);
                *latest_position = position.into_iter().chain(*latest_position).min();
                return Ok(page);
            }
        }
    }

    /// Returns one archive's page, preferably the home replica's. It ends at the oldest retained
    /// block, so that the archive cannot make the caller skip blocks that others store.
    pub(super) async fn read_unconfirmed_page(
        &self,
        scope: PageScope,
        start: EntryPosition,
        row_limit: u32,
    ) -> Result<Page, ClientError> {
        let end = EntryPosition { height: self.read_oldest_height().await?, index: 0 };
        let mut poll = self.start_page_poll(scope, start, row_limit);
        loop {
            let result = poll.receive_result().await;
            let is_final = result.is_err()
                || poll.get_home_result().is_some_and(Result::is_ok)
                || poll.has_all_prompt_results();
            for mut page in list_pages(&poll).into_iter().filter(|_| is_final).cloned() {
                truncate_page(&mut page, end);
                if !page.rows.is_empty() || page.next.height > start.height.max(1) {
                    return Ok(Page { is_complete: false, ..page });
                }
            }
            result?;
        }
    }
}
