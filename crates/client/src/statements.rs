//! Certified statements, the positions of closed days, and the ledger's tables.

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream};
use wulan_types::{
    ClosedDay, Day, EntryPosition, LedgerTable, MAX_PAGE_ROWS, PageScope, Period, Posting,
    PostingVerifier, QueryAnswer, QueryKind, Refusal, ReplicaId, Signable, Signed, Statement,
    StatementCertificate, StatementError, StatementSummary, TableRow,
};

use crate::{Client, ClientError};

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
        Ok(Statement { certificate, rows })
    }

    /// Collects equal signed summaries from f + 1 replicas.
    pub async fn certify_statement(
        &self,
        scope: PageScope,
        period: Period,
    ) -> Result<StatementCertificate, ClientError> {
        let committee = self.0.cluster.get_committee();
        let (threshold, mut remaining_count) = (committee.get_weak_quorum(), committee.get_size());
        let replicas = committee.get_ids().cycle().skip(self.0.home_replica.into());
        // f replicas that never finish leave one call that works through all the others.
        let mut results = stream::iter(replicas.take(remaining_count))
            .map(|replica| self.fetch_summary(replica, scope, period))
            .buffer_unordered(threshold);
        let (mut signature_sets, mut refusals) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let mut signature_count = 0;
        while signature_count + remaining_count >= threshold
            && let Some(result) = results.next().await
        {
            remaining_count -= 1;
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
        let reason = refusals.iter().copied().max_by_key(count_reason);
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
            match self.repeat_query_to(query, Some(replica)).await? {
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
        let mut last_error = ClientError::Timeout;
        for replica in signers {
            let verifier = PostingVerifier::new(self.0.cluster.get_committee().cluster_id, summary);
            let next = summary.get_start();
            let mut reader =
                PostingReader { client: self, replica, summary, with_remittances, verifier, next };
            let mut output = create_output()?;
            last_error = loop {
                match reader.read_page().await {
                    Ok(Some(rows)) => append_rows(&mut output, rows)?,
                    Ok(None) => return Ok(output),
                    Err(error) => break error,
                }
            };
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

    /// Lists `table`, unverified. It needs an admin key. Pages may come from different heights.
    pub async fn list_table(&self, table: LedgerTable) -> Result<Vec<TableRow>, ClientError> {
        let (mut rows, mut next) = (Vec::new(), Some(0));
        while let Some(start) = next {
            let QueryAnswer::Table(page) =
                self.repeat_query(QueryKind::Table { table, start }).await?
            else {
                return Err(ClientError::Timeout);
            };
            rows.extend(page.rows);
            next = page.next;
        }
        Ok(rows)
    }
}

/// Reads the rows of a summary from one replica.
struct PostingReader<'a> {
    client: &'a Client,
    replica: ReplicaId,
    summary: &'a StatementSummary,
    with_remittances: bool,
    verifier: PostingVerifier,
    next: EntryPosition,
}

impl PostingReader<'_> {
    /// Returns `None` once all rows have been returned and verified.
    async fn read_page(&mut self) -> Result<Option<Vec<Posting>>, ClientError> {
        let (start, missing_count) = (self.next, self.verifier.count_missing_rows());
        if missing_count == 0 || start.height > self.summary.closing_height {
            return Ok(self.verifier.verify_totals().map(|()| None)?);
        }
        let query = self.summary.scope.create_query(start, MAX_PAGE_ROWS);
        let mut page = match self.client.repeat_query_to(query, Some(self.replica)).await? {
            QueryAnswer::Page(page) if page.next > start => page,
            _ => return Err(StatementError::WrongRows.into()),
        };
        self.next = page.next;
        page.rows.truncate(missing_count.try_into().unwrap_or(usize::MAX));
        let mut postings: Vec<_> = page.rows.iter().filter_map(Posting::from_row).collect();
        if self.with_remittances {
            let receipts = self.client.prove_rows(&page.rows).await;
            let receipts = receipts.map_err(|error| ClientError::Remittances(error.into()))?;
            for (posting, receipt) in postings.iter_mut().zip(receipts) {
                posting.remittance = posting.from.and(posting.to).and(receipt.remittance);
            }
        }
        postings.iter().try_for_each(|posting| self.verifier.add_posting(posting))?;
        Ok(Some(postings))
    }
}
