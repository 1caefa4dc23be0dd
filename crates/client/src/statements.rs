//! Certified statements, the positions of closed days, and the ledger's tables.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use wulan_types::{
    ClosedDay, Day, EntryPosition, LedgerTable, MAX_PAGE_ROWS, PageScope, Period, Posting,
    PostingVerifier, QueryAnswer, QueryKind, Refusal, ReplicaId, Signable, Signed, Statement,
    StatementCertificate, StatementError, StatementRow, StatementSummary, TableRow, Threshold,
};

use crate::payments::RECEIPT_CONCURRENCY;
use crate::{Client, ClientError};

/// What each row adds to the time in which a replica must serve a statement's rows.
const ROW_TIMEOUT: Duration = Duration::from_millis(1);
/// How long a signer may at first refuse a page as busy.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
/// An archive may need long for few rows. So once the other signers have been tried, a slow one
/// gets ten times as long, up to this factor.
const MAX_TIMEOUT_FACTOR: u32 = 1_000;

impl Client {
    /// Reads and verifies the statement of `scope` for `period`. For one that does not fit in
    /// memory, use [`Self::certify_statement`] and [`Self::stream_postings`].
    pub async fn export_statement(
        &self,
        scope: PageScope,
        period: Period,
        with_remittances: bool,
    ) -> Result<Statement, ClientError> {
        let certificate = self.certify_statement(scope, period).await?;
        let append_rows = |rows: &mut Vec<Posting>, page| {
            rows.extend(page);
            Ok::<_, ClientError>(())
        };
        let rows = self
            .stream_postings(&certificate, with_remittances, || Ok(Vec::new()), append_rows)
            .await?;
        self.read_currency().await?;
        Ok(Statement { certificate, rows, currency: self.0.cluster.get_certified_currency() })
    }

    /// Collects equal signed summaries from f + 1 replicas.
    pub async fn certify_statement(
        &self,
        scope: PageScope,
        period: Period,
    ) -> Result<StatementCertificate, ClientError> {
        loop {
            // A signature by an unknown new key would use up its replica's one attempt.
            drop(self.refresh_key_history().await);
            let known_count = self.0.cluster.get_change_count();
            let result = self.collect_summaries(scope, period).await.and_then(|certificate| {
                certificate.verify_signatures(&self.0.cluster.get_committee())?;
                Ok(certificate)
            });
            // Signatures from before and after a key change form no certificate.
            if result.is_ok() || self.0.cluster.get_change_count() == known_count {
                return result;
            }
        }
    }

    async fn collect_summaries(
        &self,
        scope: PageScope,
        period: Period,
    ) -> Result<StatementCertificate, ClientError> {
        let (committee, started_at) = (self.0.cluster.get_committee(), Instant::now());
        let (threshold, mut remaining_count) =
            (committee.get_threshold(Threshold::ExecutionResult), committee.get_size());
        let replicas = committee.get_ids().cycle().skip(self.0.home_replica.into());
        // f replicas that never finish leave one call that works through all the others.
        let mut results = stream::iter(replicas.take(remaining_count))
            .map(|replica| self.fetch_summary(replica, scope, period))
            .buffer_unordered(threshold);
        let (mut signature_sets, mut refusals) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let (mut signature_count, mut absent_count) = (0, 0);
        while signature_count + remaining_count + absent_count >= threshold {
            let timeout = match remaining_count < threshold {
                // All that remain may be faulty.
                true => self.get_query_timeout().saturating_add(10 * started_at.elapsed()),
                false => Duration::MAX,
            };
            let Ok(Some(result)) = tokio::time::timeout(timeout, results.next()).await else {
                break;
            };
            remaining_count -= 1;
            absent_count += usize::from(result.as_ref().is_err_and(ClientError::is_transient));
            match result {
                Ok(Signed { value: summary, signer, signature }) => {
                    let digest = summary.compute_digest(&committee.cluster_id);
                    let signatures = signature_sets.entry(digest).or_default();
                    signatures.push((signer, signature));
                    signature_count = signature_count.max(signatures.len());
                    if signatures.len() == threshold {
                        signatures.sort_by_key(|&(signer, _)| signer);
                        return Ok(StatementCertificate {
                            summary,
                            signatures: signatures.clone(),
                        });
                    }
                }
                Err(ClientError::Refused(reason)) => refusals.push(reason),
                Err(_) => {}
            }
        }
        let count_reason = |reason: &Refusal| refusals.iter().filter(|&own| own == reason).count();
        let reason = (refusals.iter().copied().max_by_key(count_reason))
            .filter(|reason| count_reason(reason) >= committee.get_threshold(Threshold::Refusal));
        let may_agree_later = signature_count + remaining_count + absent_count >= threshold;
        if reason == Some(Refusal::TooOld) && may_agree_later {
            return Err(ClientError::Refused(Refusal::NotReady));
        }
        Err(reason.map_or(ClientError::Timeout, ClientError::Refused))
    }

    /// The terminal has verified each answer's signature, and that each progress advances.
    async fn fetch_summary(
        &self,
        replica: ReplicaId,
        scope: PageScope,
        period: Period,
    ) -> Result<Signed<StatementSummary>, ClientError> {
        let mut progress = None;
        loop {
            let query = QueryKind::StatementSummary { scope, period, progress };
            match self.repeat_query_to(query, Some(replica), self.get_query_timeout()).await? {
                QueryAnswer::StatementSummary(summary) => return Ok(*summary),
                QueryAnswer::StatementProgress(next) => progress = Some(next),
                _ => return Err(ClientError::Timeout),
            }
        }
    }

    /// Passes the rows of a verified `certificate` to `append_rows`, a page at a time, and returns
    /// the output once all rows are verified. If a replica fails or serves other rows, it drops the
    /// output and starts again with the next signer. At least one signer is correct.
    pub async fn stream_postings<T, E: From<ClientError>>(
        &self,
        certificate: &StatementCertificate,
        with_remittances: bool,
        mut create_output: impl FnMut() -> Result<T, E>,
        mut append_rows: impl FnMut(&mut T, Vec<Posting>) -> Result<(), E>,
    ) -> Result<T, E> {
        let summary = &certificate.summary;
        let mut signers: Vec<_> =
            certificate.signatures.iter().map(|&(signer, _)| signer).collect();
        signers.sort_by_key(|&signer| signer != self.0.home_replica);
        let rows_timeout =
            ROW_TIMEOUT.saturating_mul(summary.row_count.try_into().unwrap_or(u32::MAX));
        let timeout = self.get_query_timeout().saturating_add(rows_timeout);
        let mut attempts: VecDeque<_> = signers.into_iter().map(|replica| (replica, 1)).collect();
        let mut last_error = ClientError::Timeout;
        while let Some((replica, factor)) = attempts.pop_front() {
            let reader = RowReader {
                client: self.clone(),
                replica,
                summary: summary.clone(),
                next: summary.get_start(),
                missing_count: summary.row_count,
                remaining_time: timeout.saturating_mul(factor),
                refusal_timeout: (factor * REFUSAL_TIMEOUT).min(self.get_query_timeout()),
            };
            let mut pages = reader.stream_pages(with_remittances);
            let mut verifier = PostingVerifier::new(&self.0.cluster.get_committee(), summary);
            let mut output = Ok(create_output()?);
            last_error = loop {
                match verify_page(&mut verifier, pages.next().await) {
                    // A false row may be the cause of a failure, so that counts once all are verified.
                    Ok(Some(rows)) => {
                        output =
                            output.and_then(|mut own| append_rows(&mut own, rows).map(|()| own))
                    }
                    Ok(None) => return output,
                    Err(error) => break error,
                }
            };
            if matches!(last_error, ClientError::SlowRows) && factor < MAX_TIMEOUT_FACTOR {
                attempts.push_back((replica, 10 * factor));
            }
        }
        Err(last_error.into())
    }

    /// Reads the verified positions of `day`. It needs an admin key.
    pub async fn read_closed_day(&self, day: Day) -> Result<ClosedDay, ClientError> {
        match self.repeat_query(QueryKind::ClosedDay { day }).await? {
            QueryAnswer::ClosedDay(closed_day) => Ok(*closed_day),
            _ => Err(ClientError::Timeout),
        }
    }

    /// Lists `table`. It needs an admin key. f + 1 replicas agree on each page, except for its
    /// balances and net positions, which are unverified. Pages may come from different heights.
    pub async fn list_table(&self, table: LedgerTable) -> Result<Vec<TableRow>, ClientError> {
        let (mut rows, mut next) = (Vec::new(), Some(0));
        while let Some(start) = next {
            let QueryAnswer::Table(page) =
                self.read_agreed_answer(QueryKind::Table { table, start }, remove_balances).await?
            else {
                return Err(ClientError::Timeout);
            };
            rows.extend(page.rows);
            next = page.next;
        }
        Ok(rows)
    }
}

/// Returns a table's page without the values that every block may change.
fn remove_balances(answer: &QueryAnswer) -> QueryAnswer {
    let mut answer = answer.clone();
    if let QueryAnswer::Table(page) = &mut answer {
        page.rows.iter_mut().for_each(|row| match row {
            TableRow::Terminal { .. } => {}
            TableRow::Account { balance, .. } => *balance = 0,
            TableRow::Cap { net_position, .. } => *net_position = 0,
        });
    }
    answer
}

/// Returns `None` after the last page, once all rows are verified.
fn verify_page(
    verifier: &mut PostingVerifier,
    page: Option<Result<Vec<Posting>, ClientError>>,
) -> Result<Option<Vec<Posting>>, ClientError> {
    let page = page.transpose()?;
    match &page {
        Some(postings) => postings.iter().try_for_each(|posting| verifier.add_posting(posting))?,
        None => verifier.verify_totals()?,
    }
    Ok(page)
}

/// Reads the unverified rows of a summary from one replica.
struct RowReader {
    client: Client,
    replica: ReplicaId,
    summary: StatementSummary,
    next: EntryPosition,
    missing_count: u64,
    /// For all remaining pages, so that a replica cannot stall the statement with empty ones.
    remaining_time: Duration,
    refusal_timeout: Duration,
}

impl RowReader {
    async fn read_rows(mut self) -> Result<Option<(Vec<StatementRow>, Self)>, ClientError> {
        if self.missing_count == 0 || self.next.height > self.summary.closing_height {
            return Ok(None);
        }
        let (query, started_at) =
            (self.summary.scope.create_query(self.next, MAX_PAGE_ROWS), Instant::now());
        let result =
            self.client.repeat_query_to(query, Some(self.replica), self.refusal_timeout).await;
        let mut page = match result {
            Ok(QueryAnswer::Page(page)) if page.next > self.next => page,
            Ok(_) => return Err(StatementError::WrongRows.into()),
            Err(ClientError::Refused(reason))
                if reason.is_transient()
                    && self.refusal_timeout < self.client.get_query_timeout() =>
            {
                return Err(ClientError::SlowRows);
            }
            Err(error) => return Err(error),
        };
        self.remaining_time =
            self.remaining_time.checked_sub(started_at.elapsed()).ok_or(ClientError::SlowRows)?;
        page.rows.truncate(self.missing_count.try_into().unwrap_or(usize::MAX));
        // The receipt of a block that does not exist would be awaited until the timeout.
        if page.rows.last().is_some_and(|row| row.position.height > self.summary.closing_height) {
            return Err(StatementError::WrongRows.into());
        }
        (self.next, self.missing_count) = (page.next, self.missing_count - page.rows.len() as u64);
        Ok(Some((page.rows, self)))
    }

    fn stream_pages(
        self,
        with_remittances: bool,
    ) -> BoxStream<'static, Result<Vec<Posting>, ClientError>> {
        let client = self.client.clone();
        stream::try_unfold(self, Self::read_rows)
            .map_ok(move |rows| create_postings(client.clone(), rows, with_remittances))
            .try_buffered(RECEIPT_CONCURRENCY)
            .boxed()
    }
}

async fn create_postings(
    client: Client,
    rows: Vec<StatementRow>,
    with_remittances: bool,
) -> Result<Vec<Posting>, ClientError> {
    let mut postings: Vec<_> = rows.iter().filter_map(Posting::from_row).collect();
    if with_remittances {
        let receipts = client.prove_rows(&rows).await;
        let receipts = receipts.map_err(|error| ClientError::Remittances(error.into()))?;
        for (posting, receipt) in postings.iter_mut().zip(receipts) {
            posting.remittance = posting.from.and(posting.to).and(receipt.remittance);
        }
    }
    Ok(postings)
}
