//! Keeps a window of requests in flight.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::sync::Semaphore;
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, timeout, timeout_at};
use wulan_client::ClientError;
use wulan_types::{EntryPosition, Micros, Refusal, RequestId};

use crate::deadlines::Deadlines;
use crate::ledger::{Answer, Ledger, RECEIPT_CHUNK_LENGTH};
use crate::list::PaymentList;
use crate::request_window::RequestWindow;
use crate::row_result::{Code, PendingRequests, RowResult, RowStatus, get_tag};
use crate::run::Progress;

/// The signatures in progress at a time. A token may make them one by one.
const SIGNING_CONCURRENCY: usize = 8;
/// How long an interrupt leaves for the results of requests in flight.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// How often one run signs a row.
const MAX_ROUNDS: usize = 3;
/// Covers the variation of the ledger time's lag behind this machine's clock.
const EXPIRY_MARGIN: Duration = Duration::from_millis(500);

/// Why a run sent no further requests.
#[derive(Debug, thiserror::Error)]
pub enum StopReason {
    #[error("{0}")]
    Refused(Refusal),
    #[error("no receipt arrived before the timeout")]
    Timeout,
    #[error("the run was interrupted")]
    Interrupted,
    #[error("{MAX_ROUNDS} requests for a row gave no final result; check this machine's clock")]
    RoundLimit,
    #[error("the reference window of a row that may be paid is about to end")]
    WindowEnded,
    #[error(
        "a payment took the reference of a row during this run, and a rerun shows whether it is the same"
    )]
    ReferenceTaken,
    #[error(
        "a payment has settled under the reference of each unknown row, but no replica supplies the receipt that shows whether it is that row's; check them with `wulan find-payment`"
    )]
    MissingReceipt,
    #[error(
        "the window of a return has ended, and the search for an equal, settled return timed out or reached pruned blocks; if reruns decide no further return, check the rest with `wulan find-payment`"
    )]
    LateReturn,
    #[error("the ledger did not record a rejection, because of {0}")]
    NotRecorded(Code),
    #[error(
        "the ledger did not record that an earlier message settled a transaction, which needs rules version 4; do not deliver this message to another path"
    )]
    SettlementNotRecorded,
    #[error(
        "a transaction was rejected as {0}, but the ledger has no record that makes that final, which needs rules version 4"
    )]
    RejectionNotRecorded(Code),
    #[error(transparent)]
    Failed(ClientError),
}

struct Completion {
    row_index: usize,
    /// The row's requests before this one.
    earlier_requests: Option<PendingRequests>,
    /// An error means that nothing was sent.
    answer: Result<(RequestId, Answer), StopReason>,
}

pub struct Payer<'a, L> {
    ledger: &'a L,
    list: &'a PaymentList,
    results: &'a mut [RowResult],
    /// It is not polled again once `stop_reason` is `Interrupted`.
    interrupt: BoxFuture<'a, ()>,
    report_progress: &'a (dyn Fn(Progress) + Sync),
    stop_reason: Option<StopReason>,
    tasks: JoinSet<Completion>,
    deadlines: Deadlines,
    /// It is closed once there is a `stop_reason`.
    signing_permits: Arc<Semaphore>,
    window: RequestWindow,
    /// The Unix time of the latest final answer.
    answered_at: Micros,
    row_count: usize,
    finished_count: usize,
    /// The time until the earlier requests of this round's rejected rows have expired.
    retry_delay: Duration,
    /// The rows that another request settled at a position whose receipt is not fetched yet.
    repeats: Vec<(EntryPosition, usize)>,
    /// The rows with [`Answer::LateReturn`], which another request would get too.
    late_return_indexes: HashSet<usize>,
}

impl<'a, L: Ledger> Payer<'a, L> {
    pub fn new(
        ledger: &'a L,
        list: &'a PaymentList,
        results: &'a mut [RowResult],
        deadlines: Deadlines,
        interrupt: BoxFuture<'a, ()>,
        report_progress: &'a (dyn Fn(Progress) + Sync),
    ) -> Self {
        // The caller holds the lock, so the earlier runs have ended.
        let now = ledger.get_time();
        for pending in results.iter_mut().filter_map(|result| result.pending.as_mut()) {
            pending.close_interval(now);
        }
        Self {
            ledger,
            list,
            results,
            interrupt,
            report_progress,
            stop_reason: None,
            tasks: JoinSet::new(),
            deadlines,
            signing_permits: Arc::new(Semaphore::new(SIGNING_CONCURRENCY)),
            window: RequestWindow::new(Duration::from_micros(
                ledger.get_parameters().validity_after_us,
            )),
            answered_at: 0,
            row_count: 0,
            finished_count: 0,
            retry_delay: Duration::ZERO,
            repeats: Vec::new(),
            late_return_indexes: HashSet::new(),
        }
    }

    pub async fn pay_rows(mut self, mut row_indexes: Vec<usize>) -> Option<StopReason> {
        self.row_count = row_indexes.len();
        for _ in 0..MAX_ROUNDS {
            self.wait_for_expiry().await;
            for &row_index in &row_indexes {
                if !self.wait_for_window().await {
                    break;
                }
                self.start_payment(row_index);
            }
            self.wait_for_results().await;
            self.identify_repeats().await;
            row_indexes.retain(|&index| {
                self.results[index].needs_request() && !self.late_return_indexes.contains(&index)
            });
            if self.stop_reason.is_some() || row_indexes.is_empty() {
                let has_late_return = !self.late_return_indexes.is_empty();
                return self.stop_reason.or(has_late_return.then_some(StopReason::LateReturn));
            }
        }
        Some(StopReason::RoundLimit)
    }

    fn stop_run(&mut self, reason: StopReason) {
        self.signing_permits.close();
        self.stop_reason.get_or_insert(reason);
    }

    fn interrupt_run(&mut self) {
        self.stop_reason = None;
        self.stop_run(StopReason::Interrupted);
    }

    fn is_interrupted(&self) -> bool {
        matches!(self.stop_reason, Some(StopReason::Interrupted))
    }

    fn start_payment(&mut self, row_index: usize) {
        let (row, result) = (self.list.rows[row_index].clone(), &mut self.results[row_index]);
        let (tag, earlier_requests) = (self.list.select_tag(&row, result), result.pending);
        *result = result.add_request(tag, self.deadlines.queried_at);
        let deadlines = self.deadlines;
        let (ledger, permits) = (self.ledger.clone(), self.signing_permits.clone());
        let payment = async move {
            let permit = permits.acquire().await.or(Err(StopReason::Interrupted))?;
            let (id, request) = ledger.sign_row(row, tag).await.map_err(StopReason::Failed)?;
            drop(permit);
            if permits.is_closed() {
                Err(StopReason::Interrupted)
            } else if deadlines.is_request_late(earlier_requests, id.created_at) {
                Err(StopReason::WindowEnded)
            } else {
                Ok((id, ledger.submit_request(request).await))
            }
        };
        self.window.add_request(row_index);
        self.tasks.spawn(payment.map(move |answer| Completion {
            row_index,
            earlier_requests,
            answer,
        }));
    }

    async fn wait_for_expiry(&mut self) {
        let delay = std::mem::take(&mut self.retry_delay);
        if !delay.is_zero() {
            (self.report_progress)(Progress::WaitingForExpiry(delay));
            if timeout(delay, &mut self.interrupt).await.is_ok() {
                self.interrupt_run();
            }
        }
    }

    /// Returns true once another request fits the window, or false if the run has stopped.
    async fn wait_for_window(&mut self) -> bool {
        while let Some(completion) = self.tasks.try_join_next() {
            self.record_completion(completion);
        }
        while self.stop_reason.is_none() {
            let has_capacity = self.window.has_capacity();
            tokio::select! {
                biased;
                () = &mut self.interrupt => self.interrupt_run(),
                () = std::future::ready(()), if has_capacity => return true,
                Some(completion) = self.tasks.join_next() => self.record_completion(completion),
            }
        }
        false
    }

    async fn wait_for_results(&mut self) {
        while !self.tasks.is_empty() && !self.is_interrupted() {
            tokio::select! {
                biased;
                () = &mut self.interrupt => self.interrupt_run(),
                Some(completion) = self.tasks.join_next() => self.record_completion(completion),
            }
        }
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        while let Ok(Some(completion)) = timeout_at(deadline, self.tasks.join_next()).await {
            self.record_completion(completion);
        }
        self.tasks.shutdown().await;
    }

    fn record_completion(&mut self, completion: Result<Completion, JoinError>) {
        let Completion { row_index, earlier_requests, answer } =
            completion.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
        self.window.remove_request(row_index);
        let result = &mut self.results[row_index];
        let (id, answer) = match answer {
            Ok(answer) => answer,
            Err(reason) => {
                *result = RowResult::from_pending(earlier_requests);
                return self.stop_run(reason);
            }
        };
        result.request_id = Some(id);
        if let Some(pending) = &mut result.pending {
            let earlier_time = earlier_requests.unwrap_or_default().last_created_at;
            pending.close_interval(id.created_at.max(earlier_time));
        }
        let (parameters, now) = (self.ledger.get_parameters(), self.ledger.get_time());
        let get_expiry = |created_at| *parameters.get_validity_window(created_at).end();
        let earlier_expiry = earlier_requests.map(|pending| get_expiry(pending.last_created_at));
        if matches!(
            answer,
            Answer::Settled { .. } | Answer::Rejected { .. } | Answer::NeverExecuted
        ) {
            self.answered_at = now;
        }
        match answer {
            Answer::Settled { position, request_id: None } => {
                self.repeats.push((position, row_index))
            }
            Answer::Settled { position, request_id } => {
                self.record_settlement(row_index, position, request_id);
            }
            // The other payment is newer than the plan, and may be this one with other white space.
            Answer::Rejected { reason, .. } if reason.implies_settlement() => {
                *result = RowResult::from_pending(earlier_requests);
                self.stop_run(StopReason::ReferenceTaken);
            }
            Answer::Rejected { reason, position, ledger_time } => {
                // An earlier request may still settle, unless it expired before this rejection.
                if let Some(remaining) =
                    earlier_expiry.and_then(|time| time.checked_sub(ledger_time))
                {
                    *result = RowResult::from_pending(earlier_requests);
                    let delay = Duration::from_micros(remaining) + EXPIRY_MARGIN;
                    self.retry_delay = self.retry_delay.max(delay);
                } else {
                    let (request_id, position) = (Some(id), Some(position));
                    *result =
                        RowResult { request_id, position, ..RowResult::from_rejection(reason) };
                    self.finished_count += 1;
                }
            }
            Answer::NeverExecuted => *result = RowResult::from_pending(earlier_requests),
            Answer::LateReturn => _ = self.late_return_indexes.insert(row_index),
            Answer::Refused(reason) => {
                (result.status, result.code) = (RowStatus::Refused, Some(Code::Refusal(reason)));
                self.stop_run(StopReason::Refused(reason));
            }
            // The cluster has answered others since this request expired, so it is only busy.
            Answer::Unknown if self.answered_at > get_expiry(id.created_at) => {}
            Answer::Unknown => self.stop_run(StopReason::Timeout),
        }
        let (finished_count, row_count) = (self.finished_count, self.row_count);
        (self.report_progress)(Progress::Paying { finished_count, row_count });
    }

    /// Without the settlement's `request_id`, a batch row stays unknown, because the settlement
    /// may be that of a different list.
    fn record_settlement(
        &mut self,
        row_index: usize,
        position: EntryPosition,
        request_id: Option<RequestId>,
    ) {
        let result = &mut self.results[row_index];
        let own_id = result.request_id;
        let expected_tag = self.list.batch_id.as_ref().and(own_id.as_ref()).map(get_tag);
        if expected_tag.is_none() || request_id.is_some() {
            *result = RowResult::from_earlier_settlement(request_id, position, expected_tag);
            result.is_from_earlier_run = request_id != own_id;
            self.finished_count += 1;
        } else {
            result.position = Some(position);
        }
    }

    /// A repeat's own receipt has proven its settlement, so a failed fetch loses only the id.
    async fn identify_repeats(&mut self) {
        for chunk in std::mem::take(&mut self.repeats).chunks(RECEIPT_CHUNK_LENGTH) {
            let positions = chunk.iter().map(|(position, _)| *position);
            let positions = positions.filter(|_| !self.is_interrupted()).collect();
            let transfers = self.ledger.fetch_transfers(positions).await.unwrap_or_default();
            for &(position, row_index) in chunk {
                let request_id = transfers.get(&position).map(|transfer| transfer.request_id);
                self.record_settlement(row_index, position, request_id);
            }
        }
    }
}
