//! Keeps a window of requests in flight.

use std::time::Duration;

use anyhow::{Result, bail};
use indicatif::ProgressBar;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};
use wulan_client::{Client, ClientError, SETTLEMENT_WINDOW, Settlement, create_nonce};
use wulan_node::TerminationSignals;
use wulan_types::{Operation, Refusal, RequestId};

use super::batch::CellChecksum;
use super::results::{RowResult, RowStatus, format_code};
use super::table::Row;

/// The window grows with each result, so that a stopped cluster leaves few rows unknown.
const FIRST_WINDOW: usize = 512;
/// How long a signal leaves for the results of requests in flight.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
/// How often one run signs a row whose requests provably expire without executing.
const MAX_ROUNDS: usize = 3;

/// Why a run sends no further requests.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StopReason {
    Refused(Refusal),
    Timeout,
    Signal,
}

/// The index of a row, and what became of its request.
type Completion = Result<(usize, RequestId, Settlement), ClientError>;

pub struct Payer<'a> {
    pub stop_reason: Option<StopReason>,
    client: &'a Client,
    results: &'a mut [RowResult],
    signals: TerminationSignals,
    progress: ProgressBar,
    tasks: JoinSet<Completion>,
    window: usize,
}

impl<'a> Payer<'a> {
    pub fn new(
        client: &'a Client,
        results: &'a mut [RowResult],
        progress: ProgressBar,
    ) -> Result<Self> {
        progress.set_length(results.iter().filter(|result| result.is_unsent()).count() as u64);
        let (signals, tasks) = (TerminationSignals::install_handlers()?, JoinSet::new());
        Ok(Self {
            stop_reason: None,
            client,
            results,
            signals,
            progress,
            tasks,
            window: FIRST_WINDOW,
        })
    }

    /// Pays the rows that are unsent.
    pub async fn pay_rows(&mut self, rows: &[Row]) -> Result<()> {
        for _ in 0..MAX_ROUNDS {
            for (index, row) in rows.iter().enumerate() {
                if self.results[index].is_unsent() && self.wait_for_window().await? {
                    self.start_payment(index, row);
                }
            }
            self.wait_for_results().await?;
            if self.stop_reason.is_some() || !self.results.iter().any(RowResult::is_unsent) {
                return Ok(());
            }
        }
        bail!("requests expired {MAX_ROUNDS} times without executing; check this machine's clock")
    }

    fn start_payment(&mut self, index: usize, row: &Row) {
        self.results[index].status = RowStatus::Unknown;
        let operation = Operation::ReferencedTransfer(Box::new(row.create_transfer()));
        let nonce = row.checksum.map_or_else(create_nonce, CellChecksum::create_nonce);
        let (client, remittance) = (self.client.clone(), row.payment.remittance.clone());
        self.tasks.spawn(async move {
            let request =
                client.sign_request_with_nonce(nonce, operation, remittance.as_bytes())?;
            Ok((index, request.id, client.resolve_outcome(&request).await))
        });
    }

    /// Returns true once another request fits the window, or false if the run has stopped.
    async fn wait_for_window(&mut self) -> Result<bool> {
        while let Some(completion) = self.tasks.try_join_next() {
            self.record_completion(completion?)?;
        }
        while self.stop_reason.is_none() {
            let has_capacity = self.tasks.len() < self.window;
            tokio::select! {
                biased;
                () = self.signals.wait_for_signal() => self.stop_reason = Some(StopReason::Signal),
                () = std::future::ready(()), if has_capacity => return Ok(true),
                Some(completion) = self.tasks.join_next() => self.record_completion(completion?)?,
            }
        }
        Ok(false)
    }

    async fn wait_for_results(&mut self) -> Result<()> {
        while !self.tasks.is_empty() && self.stop_reason != Some(StopReason::Signal) {
            tokio::select! {
                () = self.signals.wait_for_signal() => self.stop_reason = Some(StopReason::Signal),
                Some(completion) = self.tasks.join_next() => self.record_completion(completion?)?,
            }
        }
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        while let Ok(Some(completion)) = timeout_at(deadline, self.tasks.join_next()).await {
            self.record_completion(completion?)?;
        }
        Ok(())
    }

    fn record_completion(&mut self, completion: Completion) -> Result<()> {
        let (index, id, settlement) = completion?;
        self.window = (self.window + 1).min(SETTLEMENT_WINDOW);
        let create_unresolved =
            |status, code| RowResult { status, code, request_id: Some(id), ..RowResult::default() };
        self.results[index] = match settlement {
            Settlement::Saved(receipt) if receipt.proof.entry.is_execution() => {
                self.progress.inc(1);
                RowResult::from_receipt(&receipt)
            }
            Settlement::Saved(_) | Settlement::NeverExecuted | Settlement::Inconclusive(_) => {
                RowResult::default()
            }
            Settlement::Refused(reason) => {
                self.stop_reason.get_or_insert(StopReason::Refused(reason));
                create_unresolved(RowStatus::Refused, format_code(reason))
            }
            Settlement::Unknown => {
                self.stop_reason.get_or_insert(StopReason::Timeout);
                create_unresolved(RowStatus::Unknown, String::new())
            }
        };
        Ok(())
    }
}
