//! Certified statements, and the positions of closed days.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::sync::Semaphore;
use wulan_types::{
    ClosedDay, Day, EntryPosition, MAX_FEED_PAGE_ROWS, PageScope, Period, Posting, PostingVerifier,
    QueryAnswer, QueryKind, Refusal, ReplicaId, ReplicaSet, Signable, Signed, Statement,
    StatementCertificate, StatementSummary, Threshold,
};

use crate::backoff::{FIRST_BACKOFF, MAX_BACKOFF};
use crate::clock::ClockReading;
use crate::{Client, ClientError, FeedContents, FeedEnd, FeedOptions, VerifiedPage};

/// How often an export tries one page, for a query timeout each time.
const PAGE_ATTEMPT_COUNT: u32 = 6;

/// How far the rows of a statement have been read.
#[derive(Debug, Clone, serde::Serialize, serde::Deserialize)]
pub struct ExportProgress {
    /// Of the rows before `next`.
    pub partial_summary: StatementSummary,
    pub next: EntryPosition,
}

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
        Ok(Statement { certificate, rows, currency: self.read_certified_currency().await? })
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
        let (committee, started_at) = (self.0.cluster.get_committee(), ClockReading::read_clock());
        let (threshold, mut remaining_count) =
            (committee.get_threshold(Threshold::ExecutionResult), committee.get_size());
        let replicas = committee.get_ids().cycle().skip(self.0.home_replica.into());
        // f replicas that never finish leave one permit, which passes through all the others.
        let permits = Semaphore::new(threshold);
        let mut results: FuturesUnordered<_> = (replicas.take(remaining_count))
            .map(|id| self.fetch_summary(&permits, id, scope, period).map(move |own| (id, own)))
            .collect();
        let (mut signature_sets, mut refusals) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        // Those that have not replied yet, or have failed for a cause that may end.
        let mut absent_replicas: ReplicaSet = committee.get_ids().collect();
        let mut signature_count = 0;
        while signature_count + absent_replicas.get_count() >= threshold {
            let timeout = match remaining_count < threshold {
                // All that remain may be faulty.
                true => self.get_query_timeout().saturating_add(10 * started_at.get_age()),
                false => Duration::MAX,
            };
            let Ok(Some((replica, result))) = tokio::time::timeout(timeout, results.next()).await
            else {
                break;
            };
            remaining_count -= 1;
            if !result.as_ref().is_err_and(ClientError::is_transient) {
                absent_replicas.remove(replica);
            }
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
        if reason == Some(Refusal::TooOld) {
            // Too few signers remain, whatever the absent ones have.
            if signature_count + absent_replicas.get_count() < threshold {
                absent_replicas = ReplicaSet::default();
            }
            return Err(self.classify_too_old(0, absent_replicas, started_at).await);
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
        self.resume_postings(certificate, with_remittances, None, |rows, _| append_rows(rows)).await
    }

    /// Like [`Self::stream_postings`], from the `progress` that an earlier call passed to `append_rows`.
    pub async fn resume_postings<E: From<ClientError>>(
        &self,
        certificate: &StatementCertificate,
        with_remittances: bool,
        progress: Option<ExportProgress>,
        mut append_rows: impl FnMut(Vec<Posting>, ExportProgress) -> Result<(), E>,
    ) -> Result<(), E> {
        let (summary, client) = (&certificate.summary, self.clone());
        let mut verifier = PostingVerifier::new(&self.0.cluster.get_committee(), summary);
        let mut options = FeedOptions {
            start: summary.get_start(),
            end: FeedEnd::Height(summary.closing_height),
            contents: if with_remittances {
                FeedContents::ProvableRemittances
            } else {
                FeedContents::Rows
            },
            row_limit: summary.row_count.min(MAX_FEED_PAGE_ROWS.into()) as u32,
            with_events: false,
        };
        if let Some(ExportProgress { partial_summary, next }) = progress {
            (verifier, options.start) = (verifier.resume_after(partial_summary), next);
        }
        let convert_page = move |own: VerifiedPage| (own.page.next, client.create_postings(own));
        let mut pages = self.stream_feed_with(summary.scope, options, convert_page);
        let mut failure_count = 0;
        while verifier.get_partial_summary().row_count < summary.row_count
            && let Some(result) = pages.receive_page().await
        {
            failure_count = if result.is_ok() { 0 } else { failure_count + 1 };
            let (next, postings) = match result {
                Err(error) if error.is_transient() && failure_count < PAGE_ATTEMPT_COUNT => {
                    continue;
                }
                result => result?,
            };
            let result = postings.iter().try_for_each(|own| verifier.add_verified_posting(own));
            result.map_err(ClientError::from)?;
            let partial_summary = verifier.get_partial_summary().clone();
            append_rows(postings, ExportProgress { partial_summary, next })?;
        }
        Ok(verifier.verify_totals().map_err(ClientError::from)?)
    }

    fn create_postings(
        &self,
        VerifiedPage { page, remittances, .. }: VerifiedPage,
    ) -> Vec<Posting> {
        let mut remittances = remittances.into_iter();
        let create_posting = |row| {
            let remittance = remittances.next().flatten();
            let mut posting = Posting::from_row(row)?;
            posting.remittance = posting.from.and(posting.to).and(remittance);
            self.decrypt_posting(&mut posting);
            Some(posting)
        };
        page.rows.iter().filter_map(create_posting).collect()
    }

    /// Reads the verified positions of `day`. It needs an admin key.
    pub async fn read_closed_day(&self, day: Day) -> Result<ClosedDay, ClientError> {
        match self.repeat_query(QueryKind::ClosedDay { day }).await? {
            QueryAnswer::ClosedDay(closed_day) => {
                self.require_confirmation(&closed_day.receipt).await.map(|()| *closed_day)
            }
            _ => Err(ClientError::Timeout),
        }
    }
}
