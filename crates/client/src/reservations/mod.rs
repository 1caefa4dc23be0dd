//! Two-phase payments: the payee's answers, and either bank's wait for the result.

mod pushes;
mod watch_queue;
mod watcher;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::time::{Instant, timeout, timeout_at};
use wulan_types::{
    BlockResolutions, EntryPosition, MAX_ACCEPTANCE_TIMEOUT, MAX_ANSWERS, Operation, Outcome,
    QueryAnswer, QueryKind, Receipt, Refusal, Rejection, ReservationAnswer, StatusSubject,
    Threshold,
};

pub(crate) use self::watch_queue::WatchQueue;
use crate::agreement::ReplicaPoll;
use crate::clock::get_unix_time;
use crate::{Client, ClientError, Settlement};

/// How long after a reservation's deadline its resolution is awaited by default.
const DEADLINE_MARGIN: Duration = Duration::from_secs(15);
/// An answer's block ends each credit, so a reservation without a result after this time may be a debit.
const DEBIT_CHECK_DELAY: Duration = Duration::from_millis(200);

fn list_resolutions(answer: QueryAnswer) -> impl Iterator<Item = Receipt> {
    let blocks = if let QueryAnswer::Resolutions(blocks) = answer { blocks } else { Vec::new() };
    blocks.into_iter().flat_map(BlockResolutions::into_receipts)
}

impl Client {
    /// Accepts or declines reserved credits, and returns the final receipt of each in the same
    /// order. One that had ended before keeps that result, so repeating the call is safe.
    ///
    /// A feed also has the reservations of this bank's debits. Only their payees can end those, so the
    /// result of an open one is the receipt of the reservation itself.
    pub async fn answer_reservations(
        &self,
        answers: &[ReservationAnswer],
    ) -> Result<Vec<Receipt>, ClientError> {
        self.send_answers(answers).await?;
        let positions = BTreeSet::from_iter(answers.iter().map(|own| own.reservation));
        let mut resolutions = FuturesUnordered::new();
        for &position in &positions {
            resolutions.push(self.wait_for_resolution(position).map(move |own| (position, own)));
        }
        let (mut receipts, deadline) = (BTreeMap::new(), Instant::now() + DEBIT_CHECK_DELAY);
        while let Ok(Some((position, result))) = timeout_at(deadline, resolutions.next()).await {
            receipts.insert(position, result?);
        }
        let open =
            Vec::from_iter(positions.iter().copied().filter(|own| !receipts.contains_key(own)));
        let mut debits = pin!(self.fetch_own_debits(open).fuse());
        while receipts.len() < positions.len() {
            tokio::select! {
                Some((position, result)) = resolutions.next() => drop(receipts.insert(position, result?)),
                // After a failure, the call waits for the payees.
                result = &mut debits => {
                    for (position, receipt) in result.unwrap_or_default() {
                        receipts.entry(position).or_insert(receipt);
                    }
                }
            }
        }
        Ok(answers.iter().map(|own| receipts[&own.reservation].clone()).collect())
    }

    /// Returns the receipts of the reservations at `positions` that debit this bank.
    async fn fetch_own_debits(
        &self,
        positions: Vec<EntryPosition>,
    ) -> Result<BTreeMap<EntryPosition, Receipt>, ClientError> {
        let get_payer_bank =
            |receipt: &Receipt| Some(receipt.proof.entry.operation.get_payer()?.bank);
        let mut receipts = self.fetch_stored_receipts(positions).await?;
        receipts.retain(|_, receipt| receipt.get_reservation_position().is_some());
        let mut subjects = BTreeMap::new();
        for receipt in receipts.values() {
            let subject = StatusSubject::from_operation(&receipt.proof.entry.operation);
            subjects.extend(get_payer_bank(receipt).zip(subject));
        }
        // A client does not know its bank, but only the payer's bank may ask for a payment's status.
        let mut checks = FuturesUnordered::new();
        for (bank, subject) in subjects {
            checks.push(
                self.read_payment_statuses([subject].into_iter(), 0)
                    .map(move |own| own.map(|_| bank)),
            );
        }
        while let Some(result) = checks.next().await {
            if let Ok(bank) = result {
                receipts.retain(|_, receipt| get_payer_bank(receipt) == Some(bank));
                return Ok(receipts);
            }
        }
        Ok(BTreeMap::new())
    }

    /// Like [`Self::answer_reservations`], for a caller that reads the results from its feed.
    pub async fn send_answers(&self, answers: &[ReservationAnswer]) -> Result<(), ClientError> {
        let send_chunk = async |chunk: &[ReservationAnswer]| {
            let request = self.sign_request(Operation::AnswerReservations(chunk.into()), &[])?;
            match self.resolve_outcome(&request).await {
                Settlement::Saved(receipt) => match receipt.proof.entry.outcome {
                    Outcome::Applied | Outcome::Rejected(Rejection::AlreadyResolved) => Ok(()),
                    _ => Err(ClientError::Refused(Refusal::NotAuthorized)),
                },
                Settlement::Refused(reason) => Err(ClientError::Refused(reason)),
                _ => Err(ClientError::Timeout),
            }
        };
        let sends = Vec::from_iter(answers.chunks(MAX_ANSWERS).map(send_chunk));
        try_join_all(sends).await.map(drop)
    }

    /// Returns the verified receipt that ends `reservation`, without its remittance. It fails with
    /// `NotAuthorized` if that is no reservation of this bank's debit or credit.
    pub async fn wait_for_resolution(
        &self,
        reservation: EntryPosition,
    ) -> Result<Receipt, ClientError> {
        let default_limit = Duration::from_micros(MAX_ACCEPTANCE_TIMEOUT) + DEADLINE_MARGIN;
        let limit = self.0.options.timeout.unwrap_or(default_limit);
        let push = self.0.state.lock().watch_queue.push_table.claim_push(reservation);
        let wait = async {
            if let Some(push) = push
                && let Ok(receipt) = push.await
                && self.require_confirmation(&receipt).await.is_ok()
            {
                return Ok(Ok(receipt));
            }
            self.watch_reservation(reservation).await
        };
        match timeout(limit, wait).await {
            Ok(Ok(result)) => result.map_err(ClientError::from),
            _ => Err(ClientError::Timeout),
        }
    }

    /// Like [`Self::wait_for_resolution`], but returns `None` if f + 1 replicas state that it is open.
    pub async fn find_resolution(
        &self,
        reservation: EntryPosition,
    ) -> Result<Option<Receipt>, ClientError> {
        let query = QueryKind::Resolutions { reservations: vec![reservation], max_wait_ms: 0 };
        let mut poll = ReplicaPoll::new(self, query);
        loop {
            poll.receive_result().await?;
            let answers = poll.list_answers();
            let is_open = answers.len() >= poll.get_threshold(Threshold::ExecutionResult);
            let receipts = Vec::from_iter(answers.into_iter().cloned().flat_map(list_resolutions));
            for receipt in receipts {
                match self.require_confirmation(&receipt).await {
                    Err(ClientError::ForgedReceipt(_)) => {}
                    result => return result.map(|()| Some(receipt)),
                }
            }
            if is_open {
                return Ok(None);
            }
        }
    }

    /// Replaces the receipt of a reservation with that of its resolution, and leaves any other as
    /// it is. Returns `None` if the call that began at `started_at` times out first.
    pub(crate) async fn follow_reservation(
        &self,
        receipt: Box<Receipt>,
        started_at: Instant,
    ) -> Option<Box<Receipt>> {
        let Some(position) = receipt.get_reservation_position() else { return Some(receipt) };
        let limit = match (self.0.options.timeout, receipt.proof.entry.outcome) {
            (Some(limit), _) => limit.saturating_sub(started_at.elapsed()),
            (None, Outcome::Reserved { deadline }) => {
                Duration::from_micros(deadline.saturating_sub(get_unix_time())) + DEADLINE_MARGIN
            }
            (None, _) => Duration::MAX,
        };
        // Boxed, so that the futures of all other requests stay small.
        let mut result =
            Box::pin(timeout(limit, self.wait_for_resolution(position))).await.ok()?.ok()?;
        if result.proof.entry.request_digest == receipt.proof.entry.request_digest {
            (result.remittance, result.disclosure) = (receipt.remittance, receipt.disclosure);
        }
        Some(result.into())
    }
}
