//! Pages of a feed or a statement. A receipt proves its entry, but neither that the entry belongs
//! to the page nor that no row is missing before `next`.

use futures_util::StreamExt;
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};
use wulan_types::{
    EntryPosition, Height, MAX_PAGE_ROWS, Page, PageScope, QueryAnswer, QueryKind, Receipt,
    Refusal, ReplicaId, StatementRow, Threshold,
};

use crate::agreement::{ReplicaPoll, STRAGGLER_TIMEOUT};
use crate::payments::is_receipt_of_row;
use crate::settlement::{FIRST_BACKOFF, MAX_BACKOFF};
use crate::{Client, ClientError};

/// Returns whether each row moved money in `scope`, and the positions increase from `start` to `next`.
pub(crate) fn is_valid_page(
    page: &Page,
    scope: PageScope,
    start: EntryPosition,
    row_limit: u32,
) -> bool {
    let first_position = start.max(EntryPosition { height: 1, index: 0 });
    let is_valid_row = |row: &StatementRow| {
        row.entry.is_in_scope(scope) && (first_position..page.next).contains(&row.position)
    };
    page.next >= first_position
        && page.rows.len() <= row_limit.clamp(1, MAX_PAGE_ROWS) as usize
        && (page.rows.is_empty() || !start.is_oldest())
        && page.rows.iter().all(is_valid_row)
        && page.rows.is_sorted_by(|left, right| left.position < right.position)
}

fn get_rows_before(page: &Page, end: EntryPosition) -> &[StatementRow] {
    &page.rows[..page.rows.partition_point(|row| row.position < end)]
}

fn truncate_page(page: &mut Page, end: EntryPosition) {
    page.next = page.next.min(end);
    page.rows.truncate(get_rows_before(page, page.next).len());
}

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

/// Returns whether f + 1 of the answers are from correct replicas.
fn has_quorum_of_answers(poll: &ReplicaPoll) -> bool {
    poll.list_answers().len() >= poll.get_threshold(Threshold::Liveness)
}

fn is_pruned(poll: &ReplicaPoll) -> bool {
    poll.count_refusals(Refusal::TooOld) >= poll.get_threshold(Threshold::Refusal)
}

fn has_progress(page: &Page, start: EntryPosition) -> bool {
    !page.rows.is_empty() || page.next.height > start.height.max(1)
}

/// Whose page suffices alone for blocks that f + 1 replicas have pruned.
#[derive(Clone, Copy)]
pub(crate) enum AcceptedArchive {
    None,
    /// The bank's own, or the one that the user has chosen, unless another archive contradicts it.
    Home,
    /// Only for a caller that concludes nothing from the absence of a row.
    Any,
}

enum SelectedPage {
    Agreed(Page),
    /// One replica's.
    Archived(Page),
}

/// Returns the page that the results of `poll` justify so far.
fn select_page(
    poll: &ReplicaPoll,
    start: EntryPosition,
    accepted_archive: AcceptedArchive,
    latest_position: Option<EntryPosition>,
) -> Option<SelectedPage> {
    let pages = list_pages(poll);
    let prefix = find_common_prefix(&pages, poll.get_threshold(Threshold::ExecutionResult))
        .map(|prefix| Page {
            is_complete: prefix.is_complete
                || latest_position.is_some_and(|end| prefix.next >= end),
            ..prefix
        })
        .filter(|prefix| prefix.is_complete || prefix.next > start);
    // A faulty replica among the first f + 1 could keep every prefix short, or raise `latest_position`.
    let is_sufficient = |prefix: &Page| {
        prefix.is_complete
            || (latest_position.is_none()
                && pages.iter().all(|page| page.rows.len() < 2 * prefix.rows.len()))
            || has_quorum_of_answers(poll)
    };
    if prefix.as_ref().is_some_and(is_sufficient) {
        return prefix.map(SelectedPage::Agreed);
    }
    // Once a correct replica has pruned these blocks, one archive may hold the only copy.
    let has_home_page = poll.get_home_result().is_some_and(Result::is_ok);
    let is_accepted = matches!(accepted_archive, AcceptedArchive::Any) && is_pruned(poll);
    let archived_page = (pages.iter().find(|page| is_accepted && has_progress(page, start)))
        .map(|&page| SelectedPage::Archived(page.clone()));
    if archived_page.is_some() && has_home_page {
        return archived_page;
    }
    prefix.map(SelectedPage::Agreed).or(archived_page).filter(|_| poll.has_all_prompt_results())
}

/// Returns the empty page that names the home replica's oldest block, or an older one if no
/// correct replica has pruned as far.
fn select_oldest_page(
    poll: &ReplicaPoll,
    accepted_archive: AcceptedArchive,
    has_timed_out: bool,
) -> Option<Page> {
    let mut starts: Vec<_> = list_pages(poll).iter().map(|page| page.next).collect();
    let home_start = poll.get_home_result().is_some_and(Result::is_ok).then(|| starts[0]);
    starts.sort_unstable();
    let bound = *starts.iter().nth_back(poll.get_threshold(Threshold::PeerProgress) - 1)?;
    let is_final = has_timed_out || poll.has_all_final_results();
    // The home replica may hold the only copy of the blocks before `bound`.
    let may_skip_blocks = bound.height <= 1
        || poll.has_final_home_reply()
        || (matches!(accepted_archive, AcceptedArchive::Any) && is_final);
    // Only a quorum's claims show that f + 1 correct replicas can serve `bound`.
    let holder_count = starts.partition_point(|&start| start <= bound);
    let is_bound_final = holder_count >= poll.get_threshold(Threshold::Liveness)
        || (is_final && has_quorum_of_answers(poll));
    let next = (home_start.filter(|&start| start <= bound))
        .or((may_skip_blocks && is_bound_final).then_some(bound))?;
    Some(Page { next, ..Page::default() })
}

/// The rows of a peer's page, of which the home replica has omitted one.
pub(crate) struct DisputedRows {
    rows: Vec<StatementRow>,
    /// The height of that row, if its verdict is [`RowVerdict::RefutationWithheld`].
    withheld_height: Option<Height>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RowVerdict {
    Proven,
    Refuted,
    Unproven,
    /// Unproven, and the home replica says that the key may not get the block's leaf proof.
    RefutationWithheld,
}

/// Why the home replica's page must end at a position.
enum PageEnd<'a> {
    ProvenRow(&'a StatementRow),
    /// This replica lists a row that is neither proven nor refuted.
    DisputedRow(ReplicaId),
    /// Another archive's page ends here.
    OtherPage,
}

impl Client {
    /// Reads up to `row_limit` rows. f + 1 replicas agree on them and on `next`. For blocks that
    /// f + 1 have pruned, the home replica's page suffices, but no other single replica's. It gets
    /// the rows that any other archive proves, and ends before one that is neither proven nor refuted.
    pub async fn read_page(
        &self,
        scope: PageScope,
        start: EntryPosition,
        row_limit: u32,
    ) -> Result<Page, ClientError> {
        self.fill_page(scope, start, row_limit, AcceptedArchive::Home).await
    }

    /// Like [`Self::read_page`], but any one replica may supply pruned blocks, and so omit their
    /// rows. It serves to find a row, not to show that there is none.
    pub async fn search_page(
        &self,
        scope: PageScope,
        start: EntryPosition,
        row_limit: u32,
    ) -> Result<Page, ClientError> {
        self.fill_page(scope, start, row_limit, AcceptedArchive::Any).await
    }

    /// Like [`Self::prove_rows`], but ends `page` before a later row whose remittance no replica has.
    /// The call for the next page reports that error.
    pub async fn prove_page(&self, page: &mut Page) -> Result<Vec<Receipt>, ClientError> {
        let mut fetched = self.fetch_receipts(page.rows.iter().map(|row| row.position)).await;
        let mut receipts = Vec::new();
        while let Some(row) = page.rows.get(receipts.len()) {
            let position = row.position;
            match (fetched.receipts.remove(&position), &fetched.error) {
                (Some(receipt), _) if is_receipt_of_row(&receipt, row) => receipts.push(receipt),
                (None, Some(ClientError::Refused(Refusal::TooOld))) if !receipts.is_empty() => {
                    truncate_page(page, position);
                    page.is_complete = false;
                }
                _ => return Err(fetched.error.unwrap_or(ClientError::FalseRow(position))),
            }
        }
        Ok(receipts)
    }

    /// A replica ends a page after a few milliseconds, so this continues until the page is full or
    /// complete, or the query timeout has passed.
    async fn fill_page(
        &self,
        scope: PageScope,
        start: EntryPosition,
        row_limit: u32,
        accepted_archive: AcceptedArchive,
    ) -> Result<Page, ClientError> {
        let (mut page, started_at) = (Page { next: start, ..Page::default() }, Instant::now());
        let (mut missing_count, mut latest_position) = (row_limit.clamp(1, MAX_PAGE_ROWS), None);
        loop {
            let part = match self
                .read_agreed_page(
                    scope,
                    page.next,
                    missing_count,
                    accepted_archive,
                    &mut latest_position,
                )
                .await
            {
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
                || start.is_oldest()
                || started_at.elapsed() > self.get_query_timeout()
            {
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
        let find_replica = |bank| self.0.cluster.get_committee().find_replica(bank);
        let bank =
            self.0.options.is_home_arbitrary.then(|| scope.get_bank()).and_then(find_replica);
        let home_replica = bank.unwrap_or(self.0.home_replica);
        ReplicaPoll::with_home(self, scope.create_query(start, row_limit), home_replica)
    }

    /// While rows keep arriving, no f + 1 pages end together. So a page is also complete once it
    /// reaches `latest_position`, which carries [`find_latest_position`] between the calls of one read.
    pub(crate) async fn read_agreed_page(
        &self,
        scope: PageScope,
        start: EntryPosition,
        row_limit: u32,
        accepted_archive: AcceptedArchive,
        latest_position: &mut Option<EntryPosition>,
    ) -> Result<Page, ClientError> {
        let mut poll = self.start_page_poll(scope, start, row_limit);
        loop {
            match (poll.receive_result().await, accepted_archive) {
                // Every replica has now replied or timed out.
                (Err(ClientError::Refused(Refusal::TooOld)), AcceptedArchive::Home)
                    if !start.is_oldest() =>
                {
                    return self.compare_archives(scope, start, poll).await;
                }
                (Err(error), _) if start.is_oldest() && error.is_transient() => {
                    return select_oldest_page(&poll, accepted_archive, true).ok_or(error);
                }
                (result, _) => result?,
            }
            let page = if start.is_oldest() {
                select_oldest_page(&poll, accepted_archive, false).map(SelectedPage::Agreed)
            } else {
                select_page(&poll, start, accepted_archive, *latest_position)
            };
            match page {
                Some(SelectedPage::Agreed(page)) => {
                    let threshold = poll.get_threshold(Threshold::ExecutionResult);
                    let position = find_latest_position(&list_pages(&poll), threshold);
                    *latest_position = position.into_iter().chain(*latest_position).min();
                    return Ok(page);
                }
                Some(SelectedPage::Archived(page)) => {
                    drop(poll);
                    return Ok(self.limit_to_pruned_blocks(scope, start, page).await);
                }
                None => {}
            }
        }
    }

    /// Returns a prefix of the home replica's page of pruned blocks that lacks no row of another
    /// replica in `poll`, or else the first row that it lacks.
    async fn compare_archives(
        &self,
        scope: PageScope,
        start: EntryPosition,
        poll: ReplicaPoll<'_>,
    ) -> Result<Page, ClientError> {
        let home_page = match poll.get_home_result() {
            Some(Ok(QueryAnswer::Page(page))) if has_progress(page, start) => page.clone(),
            _ if poll.may_agree_later() => return Err(ClientError::Refused(Refusal::NotReady)),
            _ => return Err(ClientError::Refused(Refusal::TooOld)),
        };
        let (mut other_pages, mut pruned_replicas) = (Vec::new(), Vec::new());
        let mut failed_replicas = Vec::new();
        for (replica, result) in poll.list_peer_results() {
            match result {
                Ok(QueryAnswer::Page(page)) if has_progress(page, start) => {
                    other_pages.push((replica, page.clone()))
                }
                Err(ClientError::Refused(Refusal::TooOld)) => pruned_replicas.push(replica),
                // This includes the `NotReady` of a replica that is fetching the block.
                Err(ClientError::Timeout) => failed_replicas.push(replica),
                _ => {}
            }
        }
        let home_replica = poll.home_replica;
        drop(poll);
        // Neither proof can follow once the peer lacks the block, so such a dispute would never end.
        self.0.state.lock().disputed_rows.retain(|replica, dispute| {
            dispute.withheld_height != Some(start.height) || !pruned_replicas.contains(replica)
        });
        for (&replica, DisputedRows { rows, .. }) in &self.0.state.lock().disputed_rows {
            if other_pages.iter().any(|(id, _)| *id == replica) {
                continue;
            }
            let rows =
                rows.iter().filter(|row| row.position >= start && row.entry.is_in_scope(scope));
            other_pages.push((replica, Page { rows: rows.cloned().collect(), ..home_page }));
        }
        let page = self
            .limit_to_absent_blocks(&pruned_replicas, &failed_replicas, start, home_page)
            .await?;
        let mut page = self.limit_to_pruned_blocks(scope, start, page).await;
        let comparisons = (other_pages.iter())
            .map(|(replica, other)| self.compare_pages((home_replica, &page), (*replica, other)));
        let first_end = (try_join_all(comparisons).await?.into_iter().flatten())
            .min_by_key(|(position, end)| (*position, !matches!(end, PageEnd::ProvenRow(_))));
        let Some((position, end)) = first_end else { return Ok(page) };
        truncate_page(&mut page, position);
        match end {
            PageEnd::ProvenRow(row) if page.rows.is_empty() => {
                page.rows.push(row.clone());
                page.next.index += 1;
            }
            PageEnd::DisputedRow(replica) if position == start => {
                return Err(ClientError::DisputedRow { replica, position });
            }
            _ => {}
        }
        Ok(page)
    }

    /// Returns the position before which `page` has every row of `other`. Returns `None` if the row
    /// that it lacks there is refuted, since `replica` has then invented it.
    async fn compare_pages<'a>(
        &self,
        (home_replica, page): (ReplicaId, &Page),
        (replica, other): (ReplicaId, &'a Page),
    ) -> Result<Option<(EntryPosition, PageEnd<'a>)>, ClientError> {
        let is_omitted = |row: &&StatementRow| !page.rows.contains(row);
        let Some(row) = get_rows_before(other, page.next).iter().find(is_omitted) else {
            return Ok(Some((other.next, PageEnd::OtherPage)));
        };
        let verdict = self.check_row(row, replica, home_replica).await?;
        let end = match verdict {
            RowVerdict::Proven => PageEnd::ProvenRow(row),
            RowVerdict::Refuted => return Ok(None),
            RowVerdict::Unproven | RowVerdict::RefutationWithheld => PageEnd::DisputedRow(replica),
        };
        let withheld_height =
            (verdict == RowVerdict::RefutationWithheld).then_some(row.position.height);
        let dispute = DisputedRows { rows: other.rows.clone(), withheld_height };
        self.0.state.lock().disputed_rows.insert(replica, dispute);
        Ok(Some((row.position, end)))
    }

    /// Asks `replica` and `home_replica` to prove whether the ledger holds `row`.
    async fn check_row(
        &self,
        row: &StatementRow,
        replica: ReplicaId,
        home_replica: ReplicaId,
    ) -> Result<RowVerdict, ClientError> {
        let query = &QueryKind::RowReceipt { position: row.position };
        let send_query = |id| async move { (id, self.repeat_peer_query(id, query.clone()).await) };
        let mut results = FuturesUnordered::from_iter([replica, home_replica].map(send_query));
        let mut verdict = RowVerdict::Unproven;
        while let Some((id, result)) = results.next().await {
            match result {
                Ok(QueryAnswer::Receipt(receipt)) if is_receipt_of_row(&receipt, row) => {
                    return Ok(RowVerdict::Proven);
                }
                Ok(QueryAnswer::Receipt(_)) => return Ok(RowVerdict::Refuted),
                Ok(QueryAnswer::LeafProof(proof)) if !proof.has_entry(&row.entry) => {
                    return Ok(RowVerdict::Refuted);
                }
                Err(ClientError::Refused(Refusal::NotAuthorized)) if id == home_replica => {
                    verdict = RowVerdict::RefutationWithheld;
                }
                Err(error @ ClientError::Signer(_)) => return Err(error),
                _ => {}
            }
        }
        Ok(verdict)
    }

    /// Ends the home replica's `page` before the first block that one of `replicas` stores. They
    /// lack the block at `start`, and so have no page that could contradict it. `failed_replicas` get
    /// only one short attempt, since they may be down.
    async fn limit_to_absent_blocks(
        &self,
        replicas: &[ReplicaId],
        failed_replicas: &[ReplicaId],
        start: EntryPosition,
        mut page: Page,
    ) -> Result<Page, ClientError> {
        let query = QueryKind::NextStoredBlock { height: start.height.max(1) };
        let answers = replicas.iter().map(|&replica| self.query_peer(replica, query.clone()));
        let attempts = failed_replicas.iter().map(|&replica| {
            let attempt =
                timeout(STRAGGLER_TIMEOUT, self.send_query_to(query.clone(), Some(replica)));
            async { attempt.await.ok()?.ok() }
        });
        let (answers, attempts) = tokio::join!(try_join_all(answers), join_all(attempts));
        for answer in answers?.into_iter().chain(attempts) {
            if let Some(QueryAnswer::Page(stored)) = answer {
                truncate_page(&mut page, stored.next);
            }
        }
        Ok(page)
    }

    /// Returns `None` if `replica` refuses for good, or is busy or unreachable for a query timeout.
    async fn query_peer(
        &self,
        replica: ReplicaId,
        query: QueryKind,
    ) -> Result<Option<QueryAnswer>, ClientError> {
        match self.repeat_peer_query(replica, query).await {
            Err(error @ ClientError::Signer(_)) => Err(error),
            result => Ok(result.ok()),
        }
    }

    /// Repeats `query` after each transient error, for a query timeout.
    async fn repeat_peer_query(
        &self,
        replica: ReplicaId,
        query: QueryKind,
    ) -> Result<QueryAnswer, ClientError> {
        let (deadline, mut backoff) = (Instant::now() + self.get_query_timeout(), FIRST_BACKOFF);
        loop {
            match self.send_query_to(query.clone(), Some(replica)).await {
                Err(error) if error.is_transient() && Instant::now() < deadline => {}
                result => return result,
            }
            sleep(backoff).await;
            backoff = (2 * backoff).min(MAX_BACKOFF);
        }
    }

    /// Halves one archive's `page` until it ends in a pruned block, as it starts in one. Otherwise
    /// its `next` could skip retained and future blocks.
    async fn limit_to_pruned_blocks(
        &self,
        scope: PageScope,
        start: EntryPosition,
        mut page: Page,
    ) -> Page {
        let first_height = start.height.max(1);
        let mut last_height = page.next.height - Height::from(page.next.index == 0);
        while last_height > first_height && !self.is_block_pruned(scope, last_height).await {
            last_height = first_height.midpoint(last_height);
            truncate_page(&mut page, EntryPosition { height: last_height + 1, index: 0 });
        }
        Page { is_complete: false, ..page }
    }

    async fn is_block_pruned(&self, scope: PageScope, height: Height) -> bool {
        let mut poll = self.start_page_poll(scope, EntryPosition { height, index: 0 }, 1);
        while !(is_pruned(&poll) || has_quorum_of_answers(&poll) || poll.has_all_prompt_results())
            && poll.receive_result().await.is_ok()
        {}
        is_pruned(&poll)
    }
}
