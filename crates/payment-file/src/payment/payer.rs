//! Keeps a window of requests in flight.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::sync::Semaphore;
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, timeout_at};
use wulan_client::ClientError;
use wulan_types::{Height, Refusal};

use super::conflicts::{resolve_conflicts, take_conflicts};
use super::request_window::RequestWindow;
use super::{Answer, Ledger, MAX_ROUNDS, RowResult, RowStatus};
use crate::list::PaymentList;

/// The signatures in progress at a time. A token may make them one by one.
const SIGNING_CONCURRENCY: usize = 8;
/// How long an interrupt leaves for the results of requests in flight.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// What a run is doing.
#[derive(Debug, Clone, Copy)]
pub enum Progress {
    /// Another run is paying the same file.
    WaitingForLock,
    Paying {
        finished_count: usize,
        row_count: usize,
    },
}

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
    #[error(transparent)]
    Failed(ClientError),
}

struct Completion {
    row_index: usize,
    previous_status: RowStatus,
    /// With the time of the signature. An error means that nothing was sent.
    answer: Result<(Instant, Answer), StopReason>,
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
    /// It is closed once there is a `stop_reason`.
    signing_permits: Arc<Semaphore>,
    window: RequestWindow,
    /// The time of the latest answer of the ledger.
    answered_at: Instant,
    /// The highest block that has rejected a row.
    rejection_height: Height,
    row_count: usize,
    finished_count: usize,
}

impl<'a, L: Ledger> Payer<'a, L> {
    pub fn new(
        ledger: &'a L,
        list: &'a PaymentList,
        results: &'a mut [RowResult],
        interrupt: BoxFuture<'a, ()>,
        report_progress: &'a (dyn Fn(Progress) + Sync),
    ) -> Self {
        Self {
            ledger,
            list,
            results,
            interrupt,
            report_progress,
            stop_reason: None,
            tasks: JoinSet::new(),
            signing_permits: Arc::new(Semaphore::new(SIGNING_CONCURRENCY)),
            window: RequestWindow::new(ledger.get_request_validity()),
            answered_at: Instant::now(),
            rejection_height: 0,
            row_count: 0,
            finished_count: 0,
        }
    }

    pub async fn pay_rows(mut self) -> Option<StopReason> {
        let row_indexes = Vec::from_iter(
            (0..self.results.len()).filter(|&index| self.results[index].needs_request()),
        );
        self.row_count = row_indexes.len();
        for _ in 0..MAX_ROUNDS {
            for &row_index in &row_indexes {
                if self.results[row_index].needs_request() && self.wait_for_window().await {
                    self.start_payment(row_index);
                }
            }
            self.wait_for_results().await;
        }
        let indexes = take_conflicts(self.list, self.results, row_indexes);
        if !indexes.is_empty() && !self.is_interrupted() {
            let Self { ledger, list, rejection_height, .. } = self;
            let resolution =
                resolve_conflicts(ledger, list, self.results, &indexes, rejection_height);
            let outcome = tokio::select! {
                () = &mut self.interrupt => Err(StopReason::Interrupted),
                outcome = resolution => outcome.map_err(StopReason::Failed),
            };
            self.stop_reason = self.stop_reason.or(outcome.err());
        }
        let is_incomplete = self.results.iter().any(RowResult::needs_request);
        self.stop_reason.or(is_incomplete.then_some(StopReason::RoundLimit))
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
        let row = self.list.rows[row_index].clone();
        let previous_status =
            std::mem::replace(&mut self.results[row_index].status, RowStatus::Unknown);
        let (ledger, permits) = (self.ledger.clone(), self.signing_permits.clone());
        let payment = async move {
            let permit = permits.acquire().await.or(Err(StopReason::Interrupted))?;
            let signing = ledger.sign_request(row.create_operation(), row.get_remittance().into());
            let request = signing.await.map_err(StopReason::Failed)?;
            drop(permit);
            if permits.is_closed() {
                return Err(StopReason::Interrupted);
            }
            Ok((Instant::now(), ledger.submit_request(request).await))
        };
        self.window.add_request(row_index);
        self.tasks.spawn(payment.map(move |answer| Completion {
            row_index,
            previous_status,
            answer,
        }));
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
        let Completion { row_index, previous_status, answer } =
            completion.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
        self.window.remove_request(row_index);
        let result = &mut self.results[row_index];
        let (signed_at, answer) = match answer {
            Ok(answer) => answer,
            Err(reason) => {
                result.status = previous_status;
                return self.stop_run(reason);
            }
        };
        *result = RowResult::from_answer(answer).unwrap_or(*result);
        match answer {
            Answer::Settled { .. } | Answer::Declined(_) | Answer::Inconclusive(_) => {}
            Answer::Rejected { height, .. } => {
                self.rejection_height = self.rejection_height.max(height)
            }
            Answer::Refused(reason) => return self.stop_run(StopReason::Refused(reason)),
            // The cluster has answered others since this request expired, so it is only busy.
            Answer::Unknown
                if self.answered_at > signed_at + self.ledger.get_request_validity() =>
            {
                return;
            }
            Answer::Unknown => return self.stop_run(StopReason::Timeout),
        }
        self.answered_at = Instant::now();
        self.finished_count += usize::from(!result.needs_request());
        let (finished_count, row_count) = (self.finished_count, self.row_count);
        (self.report_progress)(Progress::Paying { finished_count, row_count });
    }
}
