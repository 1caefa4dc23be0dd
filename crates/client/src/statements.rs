//! Certified statements, the positions of closed days, and the ledger's tables.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use wulan_types::{
    ClosedDay, Day, EntryPosition, LedgerTable, PageScope, Period, Posting, PostingVerifier,
    QueryAnswer, QueryKind, Refusal, ReplicaId, Signable, Signed, Statement, StatementCertificate,
    StatementSummary, TableRow, Threshold,
};

use crate::payments::RECEIPT_CONCURRENCY;
use crate::settlement::{FIRST_BACKOFF, MAX_BACKOFF};
use crate::{Client, ClientError, PageWithRemittances};

/// How often an export tries one page, for a query timeout each time.
const PAGE_ATTEMPT_COUNT: u32 = 6;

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
        let mut rows = Vec::new();
        let append_rows = |page| {
            rows.extend(page);
            Ok::<_, ClientError>(())
        };
        self.stream_postings(&certificate, with_remittances, append_rows).await?;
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
        // f replicas that never finish leave one permit, which passes through all the others.
        let permits = Semaphore::new(threshold);
        let mut results: FuturesUnordered<_> = (replicas.take(remaining_count))
            .map(|replica| self.fetch_summary(&permits, replica, scope, period))
            .collect();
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

    /// Yields its permit during an outage of `replica`, and then continues from the same progress.
    /// The terminal has verified each answer's signature, and that each progress advances.
    async fn fetch_summary(
        &self,
        permits: &Semaphore,
        replica: ReplicaId,
        scope: PageScope,
        period: Period,
    ) -> Result<Signed<StatementSummary>, ClientError> {
        let (mut progress, mut outage, mut backoff) = (None, Duration::ZERO, FIRST_BACKOFF);
        let mut permit = permits.acquire().await;
        loop {
            let query = QueryKind::StatementSummary { scope, period, progress: progress.clone() };
            let sent_at = Instant::now();
            match self.send_query_to(query, Some(replica)).await {
                Ok(QueryAnswer::StatementSummary(summary)) => return Ok(*summary),
                Ok(QueryAnswer::StatementProgress(next)) => {
                    (progress, outage) = (Some(next), Duration::ZERO)
                }
                Ok(_) => return Err(ClientError::Timeout),
                Err(error) => {
                    outage += sent_at.elapsed() + backoff;
                    let attempt_count = if progress.is_some() { PAGE_ATTEMPT_COUNT } else { 1 };
                    if !error.is_transient() || outage / attempt_count >= self.get_query_timeout() {
                        return Err(error);
                    }
                    // `Undecided` ends with the next block, which no other replica has much sooner.
                    let is_waiting = matches!(error, ClientError::Refused(Refusal::Undecided));
                    let kept_permit = is_waiting.then_some(permit);
                    tokio::time::sleep(backoff).await;
                    backoff = (2 * backoff).min(MAX_BACKOFF);
                    permit = match kept_permit {
                        Some(permit) => permit,
                        None => permits.acquire().await,
                    };
                }
            }
        }
    }

    /// Passes the rows of a verified `certificate` to `append_rows`, a page at a time. Each page is
    /// verified by itself, so after a failure the export continues at the same row, with any replica.
    pub async fn stream_postings<E: From<ClientError>>(
        &self,
        certificate: &StatementCertificate,
        with_remittances: bool,
        mut append_rows: impl FnMut(Vec<Posting>) -> Result<(), E>,
    ) -> Result<(), E> {
        let summary = &certificate.summary;
        let read_rows = move |(start, missing_count): (EntryPosition, u64)| async move {
            if missing_count == 0 || start.height > summary.closing_height {
                return Ok(None);
            }
            let row_limit = missing_count.try_into().unwrap_or(u32::MAX);
            let rows =
                retry_read(|| self.read_rows(summary.scope, start, row_limit, with_remittances))
                    .await?;
            let rest = (rows.page.next, missing_count - rows.page.rows.len() as u64);
            Ok::<_, ClientError>(Some((rows, rest)))
        };
        let mut pages = stream::try_unfold((summary.get_start(), summary.row_count), read_rows)
            .map_ok(|rows| self.create_postings(rows, with_remittances))
            .try_buffered(RECEIPT_CONCURRENCY)
            .boxed();
        let mut verifier = PostingVerifier::new(&self.0.cluster.get_committee(), summary);
        while let Some(mut postings) = pages.try_next().await? {
            let result = postings.iter().try_for_each(|posting| verifier.add_posting(posting));
            result.map_err(ClientError::from)?;
            postings.iter_mut().for_each(|posting| self.decrypt_posting(posting));
            append_rows(postings)?;
        }
        Ok(verifier.verify_totals().map_err(ClientError::from)?)
    }

    async fn create_postings(
        &self,
        rows: PageWithRemittances,
        with_remittances: bool,
    ) -> Result<Vec<Posting>, ClientError> {
        let mut postings: Vec<_> = rows.page.rows.iter().filter_map(Posting::from_row).collect();
        if with_remittances {
            let remittances = match retry_read(|| self.complete_remittances(rows.clone())).await {
                Ok(complete) if complete.page.next == rows.page.next => Ok(complete.remittances),
                result => Err(result.err().unwrap_or(ClientError::Refused(Refusal::TooOld))),
            };
            let remittances =
                remittances.map_err(|error| ClientError::Remittances(error.into()))?;
            for (posting, remittance) in postings.iter_mut().zip(remittances) {
                posting.remittance = posting.from.and(posting.to).and(remittance);
            }
        }
        Ok(postings)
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

/// Repeats `read` after a transient error, up to [`PAGE_ATTEMPT_COUNT`] times in all.
async fn retry_read<T, F: Future<Output = Result<T, ClientError>>>(
    read: impl Fn() -> F,
) -> Result<T, ClientError> {
    for _ in 1..PAGE_ATTEMPT_COUNT {
        match read().await {
            Err(error) if error.is_transient() => {}
            result => return result,
        }
        tokio::time::sleep(MAX_BACKOFF).await;
    }
    read().await
}
