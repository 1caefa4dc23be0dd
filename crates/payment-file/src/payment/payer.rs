//! Keeps a window of requests in flight.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, sleep_until, timeout_at};
use wulan_client::ClientError;
use wulan_types::{Height, Reference, Refusal, Rejection};

use super::claims::select_reference;
use super::conflicts::{resolve_conflicts, take_conflicts};
use super::dropped_records::restore_record;
use super::request_window::RequestWindow;
use super::spaced_ids::claim_spaces;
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
    /// The run sends the rejected rows again after `delay`, when no earlier request can settle them.
    WaitingForExpiry {
        row_count: usize,
        delay: Duration,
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
    /// With the times of the signature. An error means that nothing was sent.
    answer: Result<(Range<Instant>, Answer), StopReason>,
}

pub struct Payer<'a, L> {
    ledger: &'a L,
    list: &'a PaymentList,
    results: &'a mut [RowResult],
    /// A lookup from this height on sees the results from before the run.
    min_height: Height,
    /// It is not polled again once `stop_reason` is `Interrupted`.
    interrupt: BoxFuture<'a, ()>,
    report_progress: &'a (dyn Fn(Progress) + Sync),
    stop_reason: Option<StopReason>,
    tasks: JoinSet<Completion>,
    /// It is closed once there is a `stop_reason`.
    signing_permits: Arc<Semaphore>,
    window: RequestWindow,
    /// The tasks send the index of each row that is reserved.
    reservation_sender: mpsc::UnboundedSender<usize>,
    reservation_receiver: mpsc::UnboundedReceiver<usize>,
    /// A request that is created from then on executes after every unanswered one has expired, those
    /// of earlier runs included. It counts in ledger time, which bounds both requests' executions.
    expired_at: Instant,
    /// The rows with a rejection that such a request could still overturn. They are unknown.
    unconfirmed_rows: Vec<usize>,
    /// The time of the latest answer of the ledger.
    answered_at: Instant,
    /// The highest block that has rejected a row.
    rejection_height: Height,
    row_count: usize,
    finished_count: usize,
    /// Those of the returns without `RtrId`, by row index. A task may be aborted later.
    selected_references: Arc<Mutex<Vec<(usize, Reference)>>>,
}

fn compute_expiry(ledger: &impl Ledger, signed_at: Instant) -> Instant {
    signed_at + ledger.get_request_validity() + ledger.get_request_lead()
}

impl<'a, L: Ledger> Payer<'a, L> {
    pub fn new(
        ledger: &'a L,
        list: &'a PaymentList,
        results: &'a mut [RowResult],
        min_height: Height,
        interrupt: BoxFuture<'a, ()>,
        report_progress: &'a (dyn Fn(Progress) + Sync),
    ) -> Self {
        let (reservation_sender, reservation_receiver) = mpsc::unbounded_channel();
        Self {
            ledger,
            list,
            results,
            min_height,
            interrupt,
            report_progress,
            stop_reason: None,
            tasks: JoinSet::new(),
            signing_permits: Arc::new(Semaphore::new(SIGNING_CONCURRENCY)),
            window: RequestWindow::new(ledger.get_request_validity()),
            reservation_sender,
            reservation_receiver,
            expired_at: compute_expiry(ledger, Instant::now()),
            unconfirmed_rows: Vec::new(),
            answered_at: Instant::now(),
            rejection_height: 0,
            row_count: 0,
            finished_count: 0,
            selected_references: Arc::default(),
        }
    }

    /// Also returns the highest block that has rejected a row, and the references that rows got.
    pub async fn pay_rows(mut self) -> (Option<StopReason>, Height, Vec<(usize, Reference)>) {
        let row_indexes = Vec::from_iter(
            (0..self.results.len()).filter(|&index| self.results[index].needs_request()),
        );
        self.row_count = row_indexes.len();
        self.send_rows(&row_indexes).await;
        for _ in 0..MAX_ROUNDS {
            let unconfirmed_rows = self.wait_for_expiry().await;
            self.send_rows(&unconfirmed_rows).await;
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
        let is_incomplete =
            self.results.iter().any(RowResult::needs_request) || !self.unconfirmed_rows.is_empty();
        let references = std::mem::take(&mut *self.selected_references.lock());
        (
            self.stop_reason.or(is_incomplete.then_some(StopReason::RoundLimit)),
            self.rejection_height,
            references,
        )
    }

    async fn send_rows(&mut self, row_indexes: &[usize]) {
        for _ in 0..MAX_ROUNDS {
            for &index in row_indexes {
                if self.stop_reason.is_none() && self.results[index].needs_request() {
                    self.window.queue_row(index, self.list.rows[index].payment.to.bank);
                }
            }
            while let Some(row_index) = self.wait_for_window().await {
                self.start_payment(row_index);
            }
            self.wait_for_results().await;
        }
    }

    /// Returns the unconfirmed rows once a further rejection would be final, or none if the run stops.
    async fn wait_for_expiry(&mut self) -> Vec<usize> {
        if self.stop_reason.is_some() || self.unconfirmed_rows.is_empty() {
            return Vec::new();
        }
        let (row_count, delay) = (self.unconfirmed_rows.len(), self.expired_at - Instant::now());
        (self.report_progress)(Progress::WaitingForExpiry { row_count, delay });
        tokio::select! {
            biased;
            () = &mut self.interrupt => {
                self.interrupt_run();
                return Vec::new();
            }
            () = sleep_until(self.expired_at) => {}
        }
        let row_indexes = std::mem::take(&mut self.unconfirmed_rows);
        for &index in &row_indexes {
            self.results[index].code = None;
        }
        row_indexes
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
        let reservation_sender = self.reservation_sender.clone();
        let references = row.derivation.is_some().then(|| self.selected_references.clone());
        let min_height = self.min_height;
        let payment = async move {
            let prepare_row = async {
                // Any other row was unused when the plan was read.
                if previous_status == RowStatus::Unknown {
                    Box::pin(restore_record(&ledger, &row)).await?;
                }
                Box::pin(claim_spaces(&ledger, &row)).await?;
                select_reference(&ledger, row, min_height).await
            };
            let row = match prepare_row.await {
                Ok(row) => row,
                Err(answer) => return Ok((Instant::now()..Instant::now(), answer)),
            };
            references.inspect(|own| own.lock().push((row_index, row.reference.clone())));
            let permit = permits.acquire().await.or(Err(StopReason::Interrupted))?;
            let started_at = Instant::now();
            let signing = ledger.sign_request(row.create_operation(), row.get_remittance().into());
            let request = signing.await.map_err(StopReason::Failed)?;
            drop(permit);
            if permits.is_closed() {
                return Err(StopReason::Interrupted);
            }
            let on_reservation = move || _ = reservation_sender.send(row_index);
            Ok((started_at..Instant::now(), ledger.track_request(request, on_reservation).await))
        };
        self.tasks.spawn(payment.map(move |answer| Completion {
            row_index,
            previous_status,
            answer,
        }));
    }

    /// Returns the next row that fits the window, or `None` if all are sent or the run has stopped.
    async fn wait_for_window(&mut self) -> Option<usize> {
        loop {
            self.record_reservations();
            while let Some(completion) = self.tasks.try_join_next() {
                self.record_completion(completion);
            }
            if self.stop_reason.is_none() && (&mut self.interrupt).now_or_never().is_some() {
                self.interrupt_run();
            }
            if self.stop_reason.is_some() || !self.window.has_unsent_rows() {
                return None;
            }
            if let Some(row_index) = self.window.start_next_row() {
                return Some(row_index);
            }
            self.wait_for_event().await;
        }
    }

    fn record_reservations(&mut self) {
        while let Ok(row_index) = self.reservation_receiver.try_recv() {
            self.window.record_reservation(row_index);
        }
    }

    async fn wait_for_event(&mut self) {
        tokio::select! {
            biased;
            () = &mut self.interrupt => self.interrupt_run(),
            Some(index) = self.reservation_receiver.recv() => self.window.record_reservation(index),
            Some(completion) = self.tasks.join_next() => self.record_completion(completion),
        }
    }

    async fn wait_for_results(&mut self) {
        while !self.tasks.is_empty() && !self.is_interrupted() {
            self.wait_for_event().await;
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
        self.record_reservations();
        self.window.remove_request(row_index);
        let result = &mut self.results[row_index];
        let (signing_times, answer) = match answer {
            Ok(answer) => answer,
            Err(reason) => {
                result.status = previous_status;
                return self.stop_run(reason);
            }
        };
        *result = RowResult::from_answer(answer).unwrap_or(*result);
        let signed_at = signing_times.end;
        if matches!(answer, Answer::Unknown) {
            self.expired_at = self.expired_at.max(compute_expiry(self.ledger, signed_at));
        }
        match answer {
            Answer::Settled { .. } | Answer::Inconclusive(_) => {}
            Answer::Declined { height, .. } => {
                self.rejection_height = self.rejection_height.max(height);
            }
            Answer::Rejected { height, reason } => {
                self.rejection_height = self.rejection_height.max(height);
                let is_recorded = self.list.rows[row_index].terms.is_rejection_final
                    || reason.is_release()
                    || reason == Rejection::ReferenceConflict;
                if !is_recorded && signing_times.start < self.expired_at {
                    result.status = RowStatus::Unknown;
                    self.unconfirmed_rows.push(row_index);
                    self.answered_at = Instant::now();
                    return;
                }
            }
            Answer::Refused(reason) => return self.stop_run(StopReason::Refused(reason)),
            // The cluster has answered others since this request expired, so it is only busy.
            Answer::Unknown
                if self.answered_at > signed_at + self.ledger.get_request_validity() =>
            {
                return;
            }
            Answer::Unknown => {
                let failure = self.ledger.get_signer_failure();
                return self.stop_run(failure.map_or(StopReason::Timeout, StopReason::Failed));
            }
        }
        self.answered_at = Instant::now();
        self.finished_count += usize::from(!result.needs_request());
        let (finished_count, row_count) = (self.finished_count, self.row_count);
        (self.report_progress)(Progress::Paying { finished_count, row_count });
    }
}
