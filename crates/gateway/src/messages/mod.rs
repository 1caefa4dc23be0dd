//! Carries out the transactions of a message, each by itself.

mod batcher;
mod credits;
mod followups;
mod ledger;
mod originals;
mod payments;
mod recalls;
mod run;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::block_in_place;
use tokio::time::timeout_at;
use tokio_util::task::AbortOnDropHandle;
use wulan_payment_file::iso20022::fault::Fault;
use wulan_payment_file::iso20022::{
    Delivery, DeliveryReader, MessageKind, StatusCode, TransactionStatus,
};

use self::ledger::SharedQueues;
use self::run::MessageRun;
use crate::reservations::ReservationIndex;
use crate::terminal::{Settings, Terminal};

/// Exceeds the default timeout of a reservation. A transaction without a result is then `PDNG`.
const RESULT_TIMEOUT: Duration = Duration::from_secs(25);
/// A larger message is parsed apart from the threads that serve the others.
const MAX_INLINE_BYTES: usize = 64 << 10;

/// Why nothing of a message was sent.
pub(crate) enum MessageError {
    Invalid(anyhow::Error),
    Overload,
    Unavailable(String),
}

pub(crate) struct MessageService {
    terminal: Arc<Terminal>,
    reservations: Arc<ReservationIndex>,
    queues: Arc<SharedQueues>,
    max_transactions: usize,
    /// Fewer than the connections, so that answers and streams find one.
    message_permits: Semaphore,
    transaction_permits: Semaphore,
    /// An answer releases a payer's funds, so new payments must not displace it.
    answer_permits: Semaphore,
}

fn create_pending_status(cause: impl ToString) -> TransactionStatus {
    TransactionStatus::from_fault(StatusCode::Pending, Fault::new("NARR", cause))
}

impl MessageService {
    pub fn new(
        terminal: Arc<Terminal>,
        reservations: Arc<ReservationIndex>,
        max_messages: usize,
        max_transactions: usize,
    ) -> Arc<Self> {
        Arc::new(Self {
            queues: SharedQueues::new(terminal.clone()),
            terminal,
            reservations,
            max_transactions,
            message_permits: Semaphore::new(max_messages),
            answer_permits: Semaphore::new(max_transactions),
            transaction_permits: Semaphore::new(max_transactions),
        })
    }

    pub fn count_pending_transactions(&self) -> usize {
        self.max_transactions - self.transaction_permits.available_permits()
    }

    fn parse_message(&self, bytes: &[u8], settings: &Settings) -> anyhow::Result<Delivery> {
        let Settings { rules, account_map, .. } = settings;
        let parse = || {
            DeliveryReader { rules, account_map, bank: self.terminal.get_bank() }
                .parse_message(bytes)
        };
        if bytes.len() <= MAX_INLINE_BYTES { parse() } else { block_in_place(parse) }
    }

    async fn read_settings(
        &self,
        deadline: tokio::time::Instant,
    ) -> Result<Arc<Settings>, MessageError> {
        if let Some(settings) = self.terminal.find_current_settings() {
            return Ok(settings);
        }
        // Boxed, since the router moves the future of each call several times.
        match timeout_at(deadline, Box::pin(self.terminal.read_settings())).await {
            Ok(result) => result.map_err(|error| MessageError::Unavailable(error.to_string())),
            Err(_) => {
                Err(MessageError::Unavailable("the ledger's directory is unavailable".into()))
            }
        }
    }

    fn admit_message(
        &self,
        kind: MessageKind,
        transaction_count: usize,
        needs_connection: bool,
    ) -> Option<[Option<SemaphorePermit<'_>>; 2]> {
        let permit_count = transaction_count.clamp(1, self.max_transactions) as u32;
        if kind == MessageKind::Status {
            return Some([Some(self.answer_permits.try_acquire_many(permit_count).ok()?), None]);
        }
        let permits = [
            self.message_permits.try_acquire_many(needs_connection.into()).ok()?,
            self.transaction_permits.try_acquire_many(permit_count).ok()?,
        ];
        let is_overloaded =
            self.terminal.select_ledger().client.claim_local_refusal(Duration::ZERO);
        (!is_overloaded).then_some(permits.map(Some))
    }

    /// Returns the pacs.002, and the status of each transaction. With `needs_connection`, the call
    /// occupies a whole connection.
    pub async fn answer_message(
        self: &Arc<Self>,
        bytes: Bytes,
        needs_connection: bool,
    ) -> Result<(Vec<u8>, Vec<TransactionStatus>), MessageError> {
        let received_at = Instant::now();
        let deadline = tokio::time::Instant::from(received_at + RESULT_TIMEOUT);
        let settings = self.read_settings(deadline).await?;
        let Delivery { header, instructions } =
            self.parse_message(&bytes, &settings).map_err(MessageError::Invalid)?;
        let _permits = self
            .admit_message(header.kind, instructions.len(), needs_connection)
            .ok_or(MessageError::Overload)?;
        let message = Arc::new(MessageRun::new(self.clone(), &header, bytes, received_at));
        let is_bulk = instructions.len() > 1;
        let mut runs = instructions.into_iter().enumerate().map(|(index, instruction)| {
            let message = message.clone();
            Box::pin(async move {
                match timeout_at(deadline, message.run_transaction(index, instruction)).await {
                    Ok(result) => result.unwrap_or_else(create_pending_status),
                    Err(_) => create_pending_status("no result arrived before the timeout"),
                }
            })
        });
        let mut statuses = Vec::new();
        if is_bulk {
            for task in Vec::from_iter(runs.map(|run| AbortOnDropHandle::new(tokio::spawn(run)))) {
                statuses.push(task.await.unwrap_or_else(create_pending_status));
            }
        } else if let Some(run) = runs.next() {
            statuses.push(run.await);
        }
        Ok((header.format_report(&statuses), statuses))
    }
}
