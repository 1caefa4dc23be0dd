//! Pages of a feed or of an account's rows.
//!
//! A bank's page proves that it omits no row, so one replica supplies it. No such proof exists for
//! one account alone, or for blocks before rules version 5. There, f + 1 replicas must agree.

mod agreed;
mod latest;
mod proven;
mod source;
mod stream;
mod validity;

use futures_util::StreamExt;
use wulan_types::{
    EntryPosition, FeedQuery, Height, MAX_FEED_PAGE_ROWS, Page, PageScope, Receipt, Refusal,
    Remittance, ReplicaId, StatementRow,
};

use crate::payments::{RECEIPT_CONCURRENCY, is_receipt_of_row, is_too_old};
use crate::{Client, ClientError, FetchedReceipts};

pub(crate) use self::source::FeedSource;
pub use self::stream::{FeedEnd, FeedOptions, FeedStream};
pub(crate) use self::validity::is_valid_page;

/// What a page has besides its rows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum FeedContents {
    Rows,
    #[default]
    Remittances,
    /// The signed bytes, which are not decrypted. Like the verifier of a statement, the read encodes
    /// each into shards, and so has none that a faulty payer has made impossible to prove.
    ProvableRemittances,
    /// Each row's receipt, of several kilobytes, and its remittance.
    Receipts,
}

/// `remittances` and `receipts` each have one element for each row, or none if the read did not
/// ask for them.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct VerifiedPage {
    pub page: Page,
    /// `None` if the payer signed an invalid remittance, or the row is in `pruned_positions`.
    pub remittances: Vec<Option<Remittance>>,
    /// The resolutions whose remittances were pruned with their reservations, in ascending order.
    pub pruned_positions: Vec<EntryPosition>,
    /// The rows whose remittances name a reading key of this client but do not decrypt, in ascending order.
    pub invalid_envelope_positions: Vec<EntryPosition>,
    pub receipts: Vec<Receipt>,
}

#[derive(Clone, Copy)]
struct PageRequest {
    scope: PageScope,
    contents: FeedContents,
    query: FeedQuery,
    /// Whether a complete page covers every block whose receipt this process has verified.
    covers_receipts: bool,
    with_events: bool,
}

impl PageRequest {
    fn new(scope: PageScope, start: EntryPosition, row_limit: u32, contents: FeedContents) -> Self {
        let with_remittances =
            matches!(contents, FeedContents::Remittances | FeedContents::ProvableRemittances);
        let query =
            FeedQuery { row_limit, with_remittances, ..FeedQuery::new(scope.get_bank(), start) };
        Self { scope, contents, query, covers_receipts: true, with_events: false }
    }
}

impl VerifiedPage {
    fn new(page: Page) -> Self {
        Self { remittances: vec![None; page.rows.len()], page, ..Self::default() }
    }

    /// Appends those of `rows` that follow `next`, and then advances it to `end`. Returns false if
    /// the page has instead reached `row_limit`.
    fn append_rows(
        &mut self,
        rows: impl Iterator<Item = (StatementRow, Option<Remittance>)>,
        end: EntryPosition,
        row_limit: usize,
    ) -> bool {
        let start = self.page.next;
        for (row, remittance) in rows.filter(|(row, _)| row.position >= start) {
            if self.page.rows.len() == row_limit {
                self.page.next = row.position;
                return false;
            }
            self.page.rows.push(row);
            self.remittances.push(remittance);
        }
        self.page.next = end.max(start);
        true
    }

    fn select_rows(self, scope: PageScope, row_limit: usize) -> Self {
        let (mut selected, Page { rows, next, is_complete }) =
            (Self::new(Page::default()), self.page);
        let rows = rows.into_iter().zip(self.remittances);
        let rows = rows.filter(|(row, _)| row.entry.is_in_scope(scope));
        selected.page.is_complete = selected.append_rows(rows, next, row_limit) && is_complete;
        selected
    }
}

fn get_rows_before(page: &Page, end: EntryPosition) -> &[StatementRow] {
    &page.rows[..page.rows.partition_point(|row| row.position < end)]
}

fn truncate_page(page: &mut Page, end: EntryPosition) {
    if end < page.next {
        (page.next, page.is_complete) = (end, false);
        page.rows.truncate(get_rows_before(page, end).len());
    }
}

impl Client {
    /// Reads up to `row_limit` rows. No row is missing before the page's `next`: a page ends before
    /// blocks that cannot be read, and the call for the next one fails.
    pub async fn read_page(
        &self,
        scope: PageScope,
        start: EntryPosition,
        row_limit: u32,
    ) -> Result<Page, ClientError> {
        Ok(self.read_page_with(scope, start, row_limit, FeedContents::Rows).await?.page)
    }

    /// Like [`Self::read_page`], with `contents`. The page ends before a later row whose remittance
    /// no replica has, and the call for the next page reports that error.
    pub async fn read_page_with(
        &self,
        scope: PageScope,
        start: EntryPosition,
        row_limit: u32,
        contents: FeedContents,
    ) -> Result<VerifiedPage, ClientError> {
        self.read_contents(PageRequest::new(scope, start, row_limit, contents)).await
    }

    /// Reads the rows, and then fetches what did not come with them.
    async fn read_contents(&self, request: PageRequest) -> Result<VerifiedPage, ClientError> {
        let VerifiedPage { mut page, mut remittances, .. } = self.read_rows(request).await?;
        let height = request.query.last_height.saturating_add(1);
        truncate_page(&mut page, EntryPosition { height, index: 0 });
        if request.contents == FeedContents::Rows {
            return Ok(VerifiedPage { page, ..Default::default() });
        }
        let absent_indexes =
            Vec::from_iter((0..page.rows.len()).filter(|&index| remittances[index].is_none()));
        let needs_receipts = request.contents == FeedContents::Receipts;
        let fetched = self.fetch_page_receipts(&mut page, &absent_indexes, needs_receipts).await;
        let (mut receipts, pruned_positions) = fetched.map_err(|error| match request.contents {
            FeedContents::ProvableRemittances => ClientError::Remittances(error.into()),
            _ => error,
        })?;
        if needs_receipts {
            receipts.iter_mut().flatten().for_each(|receipt| self.decrypt_receipt(receipt));
        }
        for (index, receipt) in absent_indexes.into_iter().zip(&receipts) {
            remittances[index] = receipt.as_ref().and_then(|own| own.remittance.clone());
        }
        remittances.truncate(page.rows.len());
        let mut invalid_envelope_positions = Vec::new();
        for (row, remittance) in page.rows.iter().zip(&mut remittances) {
            let is_decrypted = request.contents != FeedContents::ProvableRemittances;
            if let Some(remittance) =
                remittance.as_mut().filter(|own| is_decrypted && own.is_encrypted())
            {
                let is_invalid = self.decrypt_and_detect_fault(&row.entry, remittance);
                invalid_envelope_positions.extend(is_invalid.then_some(row.position));
            }
        }
        let receipts = receipts.into_iter().flatten().filter(|_| needs_receipts).collect();
        Ok(VerifiedPage {
            page,
            remittances,
            pruned_positions,
            invalid_envelope_positions,
            receipts,
        })
    }

    /// Like [`Self::read_page`], but any one archive may supply pruned blocks for which no proof
    /// exists, and so omit or invent rows. It serves to find a row, not to show that there is none.
    pub async fn search_page(
        &self,
        scope: PageScope,
        start: EntryPosition,
        row_limit: u32,
    ) -> Result<Page, ClientError> {
        match self.read_page(scope, start, row_limit).await {
            Err(error) if error.is_pruning() => {
                self.read_unconfirmed_page(scope, start, row_limit).await
            }
            result => result,
        }
    }

    /// Like [`Self::prove_rows`], but ends `page` before a later row whose remittance no replica has.
    /// The call for the next page reports that error.
    pub async fn prove_page(&self, page: &mut Page) -> Result<Vec<Receipt>, ClientError> {
        let indexes = Vec::from_iter(0..page.rows.len());
        let (receipts, _) = self.fetch_page_receipts(page, &indexes, true).await?;
        let fetched =
            self.filter_confirmed_receipts(receipts.into_iter().flatten().collect()).await;
        if let Some(error) = fetched.error {
            return Err(error);
        }
        let mut receipts = Vec::from_iter(fetched.receipts.into_values());
        receipts.iter_mut().for_each(|receipt| self.decrypt_receipt(receipt));
        Ok(receipts)
    }

    /// Like [`Self::prove_page`], for the rows with the ascending `indexes`. The oldest
    /// retained resolutions have outlived their remittances, and get a receipt only if it `needs_receipts`.
    /// Also returns their positions.
    async fn fetch_page_receipts(
        &self,
        page: &mut Page,
        indexes: &[usize],
        needs_receipts: bool,
    ) -> Result<(Vec<Option<Receipt>>, Vec<EntryPosition>), ClientError> {
        let rows = Vec::from_iter(indexes.iter().map(|&index| &page.rows[index]));
        let mut fetched =
            self.fetch_unconfirmed_receipts(rows.iter().map(|row| row.position)).await;
        let is_resolution = |row: &StatementRow| row.entry.operation.get_resolution().is_some();
        if fetched.error.as_ref().is_some_and(is_too_old) {
            let missing = rows.iter().filter(|row| !fetched.receipts.contains_key(&row.position));
            let resolutions = missing.take_while(|row| is_resolution(row)).map(|row| row.position);
            let results = self.fetch_by_block(&Vec::from_iter(resolutions)).await;
            fetched.merge_results(results);
        }
        let (mut receipts, mut pruned_positions) = (Vec::new(), Vec::new());
        for &index in indexes {
            let (row, position) = (&page.rows[index], page.rows[index].position);
            match (fetched.receipts.remove(&position), &fetched.error) {
                (Some(receipt), _) if is_receipt_of_row(&receipt, row) => {
                    receipts.push(Some(receipt))
                }
                (None, Some(error)) if is_too_old(error) && is_resolution(row) => {
                    pruned_positions.push(position);
                    receipts.push(match needs_receipts {
                        true => match self.fetch_unconfirmed_receipt(position).await? {
                            receipt if is_receipt_of_row(&receipt, row) => Some(receipt),
                            _ => return Err(ClientError::FalseRow(position)),
                        },
                        false => None,
                    });
                }
                (None, Some(error)) if error.is_pruning() && index > 0 => {
                    truncate_page(page, position);
                    break;
                }
                _ => return Err(fetched.error.unwrap_or(ClientError::FalseRow(position))),
            }
        }
        Ok((receipts, pruned_positions))
    }

    /// A replica reads a limited number of entries for one query, so its `TooOld` is certain only
    /// for the first block.
    async fn fetch_by_block(&self, positions: &[EntryPosition]) -> FetchedReceipts {
        let blocks = positions.chunk_by(|left, right| left.height == right.height);
        let mut results = futures_util::stream::iter(Vec::from_iter(blocks.map(<[_]>::to_vec)))
            .map(|block| self.fetch_unconfirmed_receipts(block))
            .buffered(RECEIPT_CONCURRENCY);
        let mut fetched = FetchedReceipts::default();
        while fetched.error.as_ref().is_none_or(is_too_old)
            && let Some(result) = results.next().await
        {
            fetched.merge_results(result);
        }
        fetched
    }

    /// Any of the result's remittances may be absent.
    async fn read_rows(&self, request: PageRequest) -> Result<VerifiedPage, ClientError> {
        let PageRequest { scope, query: query @ FeedQuery { start, .. }, .. } = request;
        if start == EntryPosition::OLDEST_RETAINED {
            let next = EntryPosition { height: self.read_oldest_height().await?, index: 0 };
            return Ok(VerifiedPage::new(Page { next, ..Page::default() }));
        }
        if let PageScope::Bank(_) = scope {
            match self.read_proven_page(request).await {
                Ok(Some(page)) => return Ok(page),
                // An agreed page has only postings, so it must not cover a block that may have events.
                Ok(None) if request.with_events => {
                    let mut page = self.read_agreed_page(request).await?;
                    let height = self.0.state.lock().feed_source.first_proven_height;
                    truncate_page(&mut page, EntryPosition { height, index: 0 });
                    return Ok(VerifiedPage::new(page));
                }
                Ok(None) => {}
                Err(ClientError::Refused(Refusal::TooOld)) => {
                    return self.read_unproven_page(request).await.map(VerifiedPage::new);
                }
                // The absent members need not be waited for if f + 1 others have the rows.
                Err(error @ ClientError::ArchivesUnavailable { .. }) => {
                    return self
                        .read_agreed_rows(request)
                        .await
                        .map(VerifiedPage::new)
                        .or(Err(error));
                }
                Err(error) => return Err(error),
            }
        }
        match (self.read_agreed_page(request).await, scope) {
            // Too few archives have the blocks, but a key for the whole bank needs only one.
            (Err(error), PageScope::Account(_)) if error.is_pruning() => {
                let bank_query = FeedQuery { row_limit: MAX_FEED_PAGE_ROWS, ..query };
                match self.read_proven_page(PageRequest { query: bank_query, ..request }).await {
                    Ok(Some(page)) => Ok(page.select_rows(scope, query.get_row_limit())),
                    Err(error) if error.is_transient() => Err(error),
                    _ => Err(error),
                }
            }
            (result, _) => result.map(VerifiedPage::new),
        }
    }

    async fn read_agreed_rows(&self, request: PageRequest) -> Result<Page, ClientError> {
        match request.with_events {
            true => self.read_agreed_events(request).await,
            false => self.read_agreed_page(request).await,
        }
    }

    /// Reads a page that every member refuses to prove. Lost blocks can break the path from a retired
    /// committee's header to a current one.
    async fn read_unproven_page(&self, request: PageRequest) -> Result<Page, ClientError> {
        let result = self.read_agreed_rows(request).await;
        if !matches!(result, Err(ClientError::Refused(Refusal::TooOld))) {
            return result;
        }
        let start = request.query.get_start();
        self.read_unconfirmed_page(request.scope, start, 1).await?;
        Err(ClientError::UnprovableBlock(start.height))
    }

    /// Returns the block that a complete page of `request` must cover.
    fn get_covered_height(&self, request: PageRequest) -> Height {
        if request.covers_receipts { self.0.cluster.verifier.get_latest_height() } else { 0 }
    }

    /// Returns the replica that is asked first for a page of `scope`.
    fn select_page_home(&self, scope: PageScope) -> ReplicaId {
        let bank_replica = self.0.cluster.get_committee().find_replica(scope.get_bank());
        bank_replica.filter(|_| self.0.options.is_home_arbitrary).unwrap_or(self.0.home_replica)
    }
}
