//! Reads of settled payments: by reference, and with their remittances.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use wulan_types::{
    BlockReceipts, EntryPosition, MAX_PAGE_ROWS, Outcome, QueryAnswer, QueryKind, Receipt, Refusal,
    ReplicaId, StatementRow,
};

use crate::agreement::STRAGGLER_TIMEOUT;
use crate::backoff::{FIRST_BACKOFF, MAX_BACKOFF};
use crate::client::DEFAULT_QUERY_TIMEOUT;
use crate::{Client, ClientError};

/// The queries of one call that are in flight. Receipts need the replica's disk.
pub(crate) const RECEIPT_CONCURRENCY: usize = 4;

/// What [`Client::fetch_receipts`] obtained.
#[derive(Debug, Default)]
pub struct FetchedReceipts {
    /// Verified, each with its remittance unless a verified proof shows that it is invalid.
    pub receipts: BTreeMap<EntryPosition, Receipt>,
    /// Why some are missing. It is `TooOld` only if no query has failed for another cause.
    pub error: Option<ClientError>,
}

impl FetchedReceipts {
    pub(crate) fn merge_results(&mut self, other: Self) {
        self.receipts.extend(other.receipts);
        other.error.into_iter().for_each(|error| self.add_error(error));
    }

    /// Keeps the error that says least about the history, since callers skip what is pruned.
    pub(crate) fn add_error(&mut self, error: ClientError) {
        let rank_error =
            |own: &ClientError| (!own.is_pruning(), own.is_transient(), !is_too_old(own));
        if self.error.as_ref().is_none_or(|own| rank_error(own) < rank_error(&error)) {
            self.error = Some(error);
        }
    }
}

pub(crate) fn is_too_old(error: &ClientError) -> bool {
    matches!(error, ClientError::Refused(Refusal::TooOld))
}

/// The receipts that concurrent queries have obtained for `positions`.
struct ReceiptChunk {
    positions: Vec<EntryPosition>,
    receipts: Mutex<BTreeMap<EntryPosition, Receipt>>,
}

impl ReceiptChunk {
    /// Returns the query for the missing receipts, if there are any.
    fn create_query(&self) -> Option<QueryKind> {
        let (mut positions, receipts) = (self.positions.clone(), self.receipts.lock());
        positions.retain(|position| !receipts.contains_key(position));
        (!positions.is_empty()).then_some(QueryKind::Receipts { positions })
    }

    fn add_result(&self, result: Result<QueryAnswer, ClientError>) -> Result<(), ClientError> {
        let receipts = match result? {
            QueryAnswer::Receipts(answer) => {
                answer.into_iter().flat_map(BlockReceipts::into_receipts).collect()
            }
            QueryAnswer::InvalidRemittance(invalid) => vec![invalid.receipt],
            _ => return Err(ClientError::Timeout),
        };
        let mut stored = self.receipts.lock();
        for receipt in receipts {
            if receipt.remittance.is_some() || !stored.contains_key(&receipt.get_position()) {
                stored.insert(receipt.get_position(), receipt);
            }
        }
        Ok(())
    }

    /// Asks one replica for each remittance in whose place a proof of the payer's fault has arrived.
    /// Such a proof does not rule out a valid remittance.
    async fn find_remittances<F: Future<Output = Result<QueryAnswer, ClientError>>>(
        &self,
        send_query: impl Fn(QueryKind) -> F,
    ) {
        for &position in &self.positions {
            if self
                .receipts
                .lock()
                .get(&position)
                .is_some_and(|receipt| receipt.remittance.is_none())
            {
                _ = self.add_result(
                    send_query(QueryKind::Receipts { positions: vec![position] }).await,
                );
            }
        }
    }
}

/// Returns whether `receipt`, which is verified and at the position of `row`, proves `row`.
pub(crate) fn is_receipt_of_row(receipt: &Receipt, row: &StatementRow) -> bool {
    receipt.proof.entry == row.entry
        && row.entry.classify_row().is_some()
        && receipt.certificate.header.ledger_time == row.ledger_time
}

/// Returns the position of the settlement that `receipt` repeats, or of which it lacks the remittance.
fn find_completing_position(receipt: &Receipt) -> Option<EntryPosition> {
    let lacks_remittance =
        receipt.proof.entry.outcome == Outcome::Settled && receipt.remittance.is_none();
    receipt.get_first_position().or(lacks_remittance.then(|| receipt.get_position()))
}

impl Client {
    pub(crate) fn get_query_timeout(&self) -> Duration {
        self.0.options.timeout.unwrap_or(Duration::from_micros(DEFAULT_QUERY_TIMEOUT))
    }

    /// Like [`Self::send_query`], but waits out the refusals that pass by themselves.
    pub async fn repeat_query(&self, kind: QueryKind) -> Result<QueryAnswer, ClientError> {
        self.repeat_query_to(kind, None, self.get_query_timeout()).await
    }

    /// Like [`Self::repeat_query`], but waits out refusals for `timeout`. With `replica`, no
    /// other replica is asked.
    pub(crate) async fn repeat_query_to(
        &self,
        kind: QueryKind,
        replica: Option<ReplicaId>,
        timeout: Duration,
    ) -> Result<QueryAnswer, ClientError> {
        let (started_at, mut backoff) = (Instant::now(), FIRST_BACKOFF);
        loop {
            match self.send_query_to(kind.clone(), replica).await {
                result if started_at.elapsed() >= timeout => return result,
                Err(ClientError::Refused(reason)) if reason.is_transient() => {}
                // The home replica may have the only copy of its bank's payloads.
                Err(ClientError::ArchivesUnavailable { replicas, .. })
                    if replicas.contains(&self.0.home_replica) => {}
                result => return result,
            }
            sleep(backoff).await;
            backoff = (2 * backoff).min(MAX_BACKOFF);
        }
    }

    /// Returns the receipt of each of a page's `rows`, with its remittance. That proves every row,
    /// but not that the page omits none.
    pub async fn prove_rows(&self, rows: &[StatementRow]) -> Result<Vec<Receipt>, ClientError> {
        let mut fetched = self.fetch_receipts(rows.iter().map(|row| row.position)).await;
        if let Some(error) = fetched.error {
            return Err(error);
        }
        let take_receipt = |row: &StatementRow| {
            (fetched.receipts.remove(&row.position))
                .filter(|receipt| is_receipt_of_row(receipt, row))
                .ok_or(ClientError::FalseRow(row.position))
        };
        rows.iter().map(take_receipt).collect()
    }

    /// Fetches the receipts of this bank's debits and credits at `positions`, from whichever
    /// replicas hold their requests. Each has passed [`Self::require_confirmation`].
    pub async fn fetch_receipts(
        &self,
        positions: impl IntoIterator<Item = EntryPosition>,
    ) -> FetchedReceipts {
        let mut fetched = self.fetch_encrypted_receipts(positions).await;
        fetched.receipts.values_mut().for_each(|receipt| self.decrypt_receipt(receipt));
        fetched
    }

    /// Like [`Self::fetch_receipts`], but leaves the remittances as their payers signed them.
    pub async fn fetch_encrypted_receipts(
        &self,
        positions: impl IntoIterator<Item = EntryPosition>,
    ) -> FetchedReceipts {
        let mut fetched = self.fetch_unconfirmed_receipts(positions).await;
        self.remove_unconfirmed_receipts(&mut fetched).await;
        fetched
    }

    /// Retired keys can forge the results, so the caller confirms them or compares them with verified rows.
    pub(crate) async fn fetch_unconfirmed_receipts(
        &self,
        positions: impl IntoIterator<Item = EntryPosition>,
    ) -> FetchedReceipts {
        let positions = stream::iter(BTreeSet::from_iter(positions));
        let mut chunks = (positions.chunks(MAX_PAGE_ROWS as usize))
            .map(|chunk| self.fetch_chunk(chunk))
            .buffer_unordered(RECEIPT_CONCURRENCY);
        let mut fetched = FetchedReceipts::default();
        while let Some(chunk) = chunks.next().await {
            let has_timed_out = matches!(chunk.error, Some(ClientError::Timeout));
            fetched.merge_results(chunk);
            if has_timed_out {
                break;
            }
        }
        fetched
    }

    /// Like [`Self::fetch_receipts`], but omits only the receipts that no later call would get
    /// either: those that the replicas have pruned or cannot confirm, and those that this key may not read.
    pub async fn fetch_stored_receipts(
        &self,
        positions: Vec<EntryPosition>,
    ) -> Result<BTreeMap<EntryPosition, Receipt>, ClientError> {
        let mut chunks = (stream::iter(BTreeSet::from_iter(positions))
            .chunks(MAX_PAGE_ROWS as usize))
        .map(|chunk| self.fetch_stored_chunk(chunk))
        .buffer_unordered(RECEIPT_CONCURRENCY);
        let mut receipts = BTreeMap::new();
        while let Some(chunk) = chunks.next().await {
            receipts.extend(chunk?);
        }
        receipts.values_mut().for_each(|receipt| self.decrypt_receipt(receipt));
        Ok(receipts)
    }

    /// One unreadable position fails a whole query, so such a query is bisected.
    async fn fetch_stored_chunk(
        &self,
        positions: Vec<EntryPosition>,
    ) -> Result<BTreeMap<EntryPosition, Receipt>, ClientError> {
        let (mut queries, mut receipts) = (vec![positions], BTreeMap::new());
        while let Some(mut positions) = queries.pop() {
            let fetched = self.fetch_chunk(positions.clone()).await;
            receipts.extend(fetched.receipts);
            positions.retain(|position| !receipts.contains_key(position));
            match fetched.error {
                Some(ClientError::Refused(Refusal::NotAuthorized)) if positions.len() > 1 => {
                    queries.extend([positions.split_off(positions.len() / 2), positions]);
                }
                None | Some(ClientError::Refused(Refusal::TooOld | Refusal::NotAuthorized)) => {}
                Some(error) => return Err(error),
            }
        }
        let mut fetched = FetchedReceipts { receipts, error: None };
        self.remove_unconfirmed_receipts(&mut fetched).await;
        match fetched.error {
            None | Some(ClientError::UnconfirmedReceipt(_)) => Ok(fetched.receipts),
            Some(error) => Err(error),
        }
    }

    async fn fetch_chunk(&self, positions: Vec<EntryPosition>) -> FetchedReceipts {
        let chunk = ReceiptChunk { positions, receipts: Mutex::default() };
        // Every valid answer holds a receipt that was missing, so the loop ends.
        let fetch_with_failover = async {
            while let Some(query) = chunk.create_query() {
                chunk.add_result(self.repeat_query(query).await)?;
            }
            Ok(())
        };
        let error = tokio::select! {
            biased;
            result = fetch_with_failover => result.err().filter(|_| chunk.create_query().is_some()),
            () = self.hedge_chunk(&chunk) => None,
        };
        if chunk.receipts.lock().values().any(|receipt| receipt.remittance.is_none()) {
            let searches =
                Vec::from_iter(self.0.cluster.get_committee().get_ids().map(|replica| {
                    chunk.find_remittances(move |query| self.send_query_to(query, Some(replica)))
                }));
            _ = timeout(STRAGGLER_TIMEOUT, join_all(searches)).await;
        }
        FetchedReceipts { receipts: chunk.receipts.into_inner(), error }
    }

    /// Asks each replica in turn until `chunk` is complete. A faulty replica that sends one receipt
    /// per answer never causes a failover.
    async fn hedge_chunk(&self, chunk: &ReceiptChunk) {
        let mut replicas = Vec::from_iter(self.0.cluster.get_committee().get_ids().map(Some));
        replicas.rotate_left(usize::from(self.0.home_replica) + 1);
        // `None` is the pause before each round.
        replicas.insert(0, None);
        // A feed has left the home replica only because that is slow.
        let source = self.0.state.lock().feed_source.get_replica();
        replicas.splice(..0, source.filter(|&id| id != self.0.home_replica).map(Some));
        let mut turns = FuturesUnordered::new();
        for (number, replica) in replicas.into_iter().cycle().enumerate() {
            turns.push(async move {
                match replica {
                    Some(replica) => self.fetch_from_replica(chunk, replica).await,
                    None => sleep(STRAGGLER_TIMEOUT).await,
                }
                number
            });
            // An unanswered query stays in flight, since a correct replica may be slow.
            let wait_for_turn = async {
                while turns.next().await != Some(number) && chunk.create_query().is_some() {}
            };
            _ = timeout(STRAGGLER_TIMEOUT, wait_for_turn).await;
            if chunk.create_query().is_none() {
                return;
            }
        }
    }

    /// Sends queries for the rest of `chunk` for [`STRAGGLER_TIMEOUT`], or until one fails.
    async fn fetch_from_replica(&self, chunk: &ReceiptChunk, replica: ReplicaId) {
        let started_at = Instant::now();
        while started_at.elapsed() < STRAGGLER_TIMEOUT
            && let Some(query) = chunk.create_query()
            && chunk.add_result(self.send_query_to(query, Some(replica)).await).is_ok()
        {}
    }

    /// Replaces a repeat's receipt with that of the first settlement, and adds a settled transfer's
    /// remittance. If no replica supplies them, `receipt` stays as it is: a proof of the outcome.
    pub async fn complete_receipt(&self, receipt: &mut Receipt) {
        let position = find_completing_position(receipt);
        if let Some((_, mut complete)) =
            self.fetch_unconfirmed_receipts(position).await.receipts.pop_first()
            && (complete.certificate.header == receipt.certificate.header
                || self.require_confirmation(&complete).await.is_ok())
        {
            self.decrypt_receipt(&mut complete);
            *receipt = complete;
        }
    }

    /// Replaces the receipts of repeats with those of their first settlements, where available. One
    /// from the history lacks its remittance, which a repeat's own envelope cannot supply.
    pub(crate) async fn replace_repeats(&self, receipts: impl IntoIterator<Item = &mut Receipt>) {
        let repeats: Vec<_> = (receipts.into_iter())
            .filter_map(|receipt| Some((find_completing_position(receipt)?, receipt)))
            .collect();
        let positions: Vec<_> = repeats.iter().map(|(position, _)| *position).collect();
        let receipts = self.fetch_receipts(positions).await.receipts;
        for (position, receipt) in repeats {
            if let Some(first) = receipts.get(&position) {
                receipt.clone_from(first);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::{InvalidRemittance, Remittance, decode};

    use super::*;

    /// No collision is known, so the two answers bypass the verifier.
    #[tokio::test]
    async fn a_remittance_prevails_over_a_proof_of_the_payers_fault() {
        let vectors = include_str!("../../../tests/outside/invalid_remittances.txt");
        let invalid: InvalidRemittance =
            decode(&hex::decode(vectors.lines().next().unwrap()).unwrap()).unwrap();
        let (receipt, remittance) = (invalid.receipt.clone(), Remittance(b"rent".to_vec()));
        let (position, proof) =
            (receipt.get_position(), QueryAnswer::InvalidRemittance(invalid.into()));
        let proofs = vec![(receipt.proof, remittance.clone())];
        let complete =
            QueryAnswer::Receipts(vec![BlockReceipts { certificate: receipt.certificate, proofs }]);
        let chunk = ReceiptChunk { positions: vec![position], receipts: Mutex::default() };
        chunk.add_result(Ok(proof.clone())).unwrap();
        chunk.find_remittances(|_| async { Ok(complete.clone()) }).await;
        chunk.add_result(Ok(proof)).unwrap();
        assert_eq!(chunk.receipts.lock()[&position].remittance, Some(remittance));
    }
}
