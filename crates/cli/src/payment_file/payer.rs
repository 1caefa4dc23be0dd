//! Keeps a window of journalled requests in flight.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use anyhow::Result;
use indicatif::ProgressBar;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};
use wulan_client::{Client, SETTLEMENT_WINDOW, Settlement, get_window_weight};
use wulan_node::TerminationSignals;
use wulan_types::{EntryPosition, Outcome, Refusal};

use super::journal::{Attempt, FinalResult, Journal};
use super::table::Payment;

/// The requests that share one sync of the journal. It is also the first window, which grows with
/// each result, so that a wrong key or a stopped cluster leaves few requests unresolved.
const GROUP_SIZE: usize = 512;
/// How long a signal leaves for the results of requests in flight.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

/// Why a run sends no further requests.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StopReason {
    Refused(Refusal),
    Timeout,
    Signal,
}

struct Completion {
    index: usize,
    weight: usize,
    settlement: Settlement,
}

pub struct Payer {
    pub attempts: Vec<Attempt>,
    /// By index of the attempt.
    pub refusals: HashMap<usize, Refusal>,
    pub stop_reason: Option<StopReason>,
    client: Client,
    journal: Journal,
    signals: TerminationSignals,
    progress: ProgressBar,
    tasks: JoinSet<Completion>,
    window: usize,
    used_window: usize,
}

impl Payer {
    pub fn new(
        client: Client,
        journal: Journal,
        attempts: Vec<Attempt>,
        progress: ProgressBar,
    ) -> Result<Self> {
        Ok(Self {
            attempts,
            refusals: HashMap::new(),
            stop_reason: None,
            client,
            journal,
            signals: TerminationSignals::install_handlers()?,
            progress,
            tasks: JoinSet::new(),
            window: GROUP_SIZE,
            used_window: 0,
        })
    }

    /// Finds the result of every attempt that an earlier run left unresolved. Those of `orphans`,
    /// which is sorted, are not sent again, because the user has removed their rows.
    pub async fn resolve_attempts(&mut self, orphans: &[usize]) -> Result<()> {
        let indexes = 0..self.attempts.len();
        let mut unresolved: Vec<_> =
            indexes.filter(|&index| self.attempts[index].result.is_none()).collect();
        let is_orphan = |index: &usize| orphans.binary_search(index).is_ok();
        unresolved.sort_by_key(is_orphan);
        self.start_progress("Resolving earlier requests", unresolved.len());
        for index in unresolved {
            let validity = self.client.get_remaining_validity(&self.attempts[index].request);
            let is_lookup = validity.is_zero() || is_orphan(&index);
            if !self.wait_for_window(get_window_weight(is_lookup)).await? {
                break;
            }
            self.start_attempt(index, is_lookup);
        }
        self.wait_for_results().await
    }

    /// Signs, records and submits each of `payments` once.
    pub async fn submit_payments(&mut self, mut payments: VecDeque<&Payment>) -> Result<()> {
        self.start_progress("Paying", payments.len());
        while !payments.is_empty() && self.wait_for_window(GROUP_SIZE).await? {
            let first_index = self.attempts.len();
            for payment in payments.drain(..GROUP_SIZE.min(payments.len())) {
                let remittance = payment.remittance.as_bytes();
                let request = self.client.sign_request(payment.create_operation(), remittance)?;
                // First, because a rerun may send a request whose write reported an error.
                let attempt = Attempt { payment: payment.clone(), request, result: None };
                self.journal.append_request(&self.attempts.push_mut(attempt).request)?;
            }
            self.journal.sync_records()?;
            (first_index..self.attempts.len()).for_each(|index| self.start_attempt(index, false));
        }
        self.wait_for_results().await
    }

    fn start_progress(&self, message: &'static str, length: usize) {
        if length > 0 {
            self.progress.set_length(length as u64);
            self.progress.set_message(message);
            self.progress.reset();
        }
    }

    /// With `is_lookup`, it waits for the request's expiry, after which the client only looks it up.
    fn start_attempt(&mut self, index: usize, is_lookup: bool) {
        let weight = get_window_weight(is_lookup);
        let (client, request) = (self.client.clone(), self.attempts[index].request.clone());
        self.used_window += weight;
        self.tasks.spawn(async move {
            while is_lookup && !client.get_remaining_validity(&request).is_zero() {
                sleep(client.get_remaining_validity(&request)).await;
            }
            Completion { index, weight, settlement: client.settle_request(request).await }
        });
    }

    /// Returns true once `weight` fits the window, or false if the run has stopped.
    async fn wait_for_window(&mut self, weight: usize) -> Result<bool> {
        while let Some(completion) = self.tasks.try_join_next() {
            self.record_completion(completion?)?;
        }
        loop {
            let has_room = self.used_window + weight <= self.window;
            if self.stop_reason.is_some() {
                return Ok(false);
            }
            tokio::select! {
                biased;
                () = self.signals.wait_for_signal() => self.stop_reason = Some(StopReason::Signal),
                () = std::future::ready(()), if has_room => return Ok(true),
                Some(completion) = self.tasks.join_next() => self.record_completion(completion?)?,
            }
        }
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
        self.journal.sync_records()
    }

    fn record_completion(&mut self, completion: Completion) -> Result<()> {
        let Completion { index, weight, settlement } = completion;
        self.used_window -= weight;
        self.window = (self.window + weight).min(SETTLEMENT_WINDOW);
        let result = match settlement {
            Settlement::Saved(receipt) if receipt.proof.entry.is_execution() => {
                let height = receipt.certificate.header.height;
                let position = EntryPosition { height, index: receipt.proof.index };
                match receipt.proof.entry.outcome {
                    Outcome::Rejected(reason) => FinalResult::Rejected(reason, position),
                    _ => FinalResult::Settled(position),
                }
            }
            Settlement::Saved(_) | Settlement::NeverExecuted => FinalResult::NeverExecuted,
            Settlement::Refused(reason) => {
                self.refusals.insert(index, reason);
                self.stop_reason.get_or_insert(StopReason::Refused(reason));
                return Ok(());
            }
            Settlement::Unknown => {
                self.stop_reason.get_or_insert(StopReason::Timeout);
                return Ok(());
            }
        };
        self.progress.inc(1);
        let attempt = &mut self.attempts[index];
        attempt.result = Some(result);
        self.journal.append_result(&attempt.request, result)
    }
}
