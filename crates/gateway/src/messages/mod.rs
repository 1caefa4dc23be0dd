//! Carries out the transactions of a message, each by itself.

mod followups;
mod payments;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::join_all;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::block_in_place;
use tokio::time::timeout_at;
use tokio_util::task::AbortOnDropHandle;
use wulan_payment_file::iso20022::fault::Fault;
use wulan_payment_file::iso20022::{
    Delivery, DeliveryReader, Instruction, MessageKind, StatusCode, TransactionStatus,
};

use crate::reservations::{AnswerQueue, ReservationIndex};
use crate::terminal::{Settings, Terminal};

/// Exceeds the default timeout of a reservation. A transaction without a result is then `PDNG`.
const RESULT_TIMEOUT: Duration = Duration::from_secs(25);
/// A larger message is parsed apart from the threads that serve the others.
const MAX_INLINE_BYTES: usize = 64 << 10;
/// A replica queues few reads of its disk.
const MAX_CONCURRENT_SEARCHES: usize = 16;

/// Why nothing of a message was sent.
pub(crate) enum MessageError {
    Invalid(anyhow::Error),
    Overload,
    Unavailable(String),
}

pub(crate) struct MessageService {
    terminal: Arc<Terminal>,
    reservations: Arc<ReservationIndex>,
    answers: AnswerQueue,
    max_transactions: usize,
    /// Fewer than the connections, so that answers and streams find one.
    message_permits: Semaphore,
    transaction_permits: Semaphore,
    /// An answer releases a payer's funds, so new payments must not displace it.
    answer_permits: Semaphore,
    search_permits: Semaphore,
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
            answers: AnswerQueue::new(terminal.clone()),
            terminal,
            reservations,
            max_transactions,
            message_permits: Semaphore::new(max_messages),
            answer_permits: Semaphore::new(max_transactions),
            transaction_permits: Semaphore::new(max_transactions),
            search_permits: Semaphore::new(MAX_CONCURRENT_SEARCHES),
        })
    }

    pub fn count_pending_transactions(&self) -> usize {
        self.max_transactions - self.transaction_permits.available_permits()
    }

    fn parse_message(&self, bytes: &[u8], settings: &Settings) -> Result<Delivery, MessageError> {
        let Settings { rules, account_map, .. } = settings;
        let parse = || {
            DeliveryReader { rules, account_map, bank: self.terminal.get_bank() }
                .parse_message(bytes)
        };
        if bytes.len() <= MAX_INLINE_BYTES { parse() } else { block_in_place(parse) }
            .map_err(MessageError::Invalid)
    }

    async fn read_delivery(
        &self,
        bytes: &[u8],
        received_at: Instant,
    ) -> Result<Delivery, MessageError> {
        let convert_error =
            |error: wulan_payment_file::RunError| MessageError::Unavailable(error.to_string());
        let delivery = self
            .parse_message(bytes, &*self.terminal.read_settings().await.map_err(convert_error)?)?;
        if !delivery.instructions.iter().any(|own| matches!(own, Instruction::RecordRejection(..)))
        {
            return Ok(delivery);
        }
        // The rejection will be final, so it must not rest on an outdated directory.
        self.parse_message(
            bytes,
            &*self.terminal.read_settings_since(received_at).await.map_err(convert_error)?,
        )
    }

    fn admit_message(
        &self,
        kind: MessageKind,
        transaction_count: usize,
    ) -> Option<[Option<SemaphorePermit<'_>>; 2]> {
        let permit_count = transaction_count.clamp(1, self.max_transactions) as u32;
        if kind == MessageKind::Status {
            return Some([Some(self.answer_permits.try_acquire_many(permit_count).ok()?), None]);
        }
        let permits = [
            self.message_permits.try_acquire().ok()?,
            self.transaction_permits.try_acquire_many(permit_count).ok()?,
        ];
        let is_overloaded =
            self.terminal.select_ledger().client.claim_local_refusal(Duration::ZERO);
        (!is_overloaded).then_some(permits.map(Some))
    }

    /// Returns the pacs.002, and the status of each transaction.
    pub async fn answer_message(
        self: &Arc<Self>,
        bytes: Bytes,
    ) -> Result<(Vec<u8>, Vec<TransactionStatus>), MessageError> {
        let received_at = Instant::now();
        let deadline = tokio::time::Instant::from(received_at + RESULT_TIMEOUT);
        let Delivery { header, instructions } =
            (timeout_at(deadline, self.read_delivery(&bytes, received_at)).await).map_err(
                |_| MessageError::Unavailable("the ledger's directory is unavailable".into()),
            )??;
        drop(bytes);
        let (kind, _permits) = (
            header.kind,
            self.admit_message(header.kind, instructions.len()).ok_or(MessageError::Overload)?,
        );
        let is_bulk = instructions.len() > 1;
        let statuses = join_all(instructions.into_iter().map(|instruction| {
            let service = self.clone();
            let run = Box::pin(async move {
                match timeout_at(deadline, service.run_instruction(kind, instruction)).await {
                    Ok(result) => result.unwrap_or_else(create_pending_status),
                    Err(_) => create_pending_status("no result arrived before the timeout"),
                }
            });
            async move {
                match is_bulk {
                    true => AbortOnDropHandle::new(tokio::spawn(run))
                        .await
                        .unwrap_or_else(create_pending_status),
                    false => run.await,
                }
            }
        }));
        let statuses = statuses.await;
        Ok((header.format_report(&statuses), statuses))
    }

    /// After an error, the transaction may have taken effect.
    async fn run_instruction(
        &self,
        kind: MessageKind,
        instruction: Instruction,
    ) -> anyhow::Result<TransactionStatus> {
        // Boxing the rare futures keeps that of a payment small.
        match instruction {
            Instruction::Pay(row) => self.pay_row(&row).await,
            Instruction::Return(instruction) => Box::pin(self.pay_return(&instruction)).await,
            Instruction::RecordRejection(row, fault) => {
                Box::pin(self.record_rejection(&row, fault)).await
            }
            Instruction::Followup(followup) => Box::pin(self.run_followup(*followup)).await,
            Instruction::Reject(Some(row), fault) => {
                Box::pin(self.reject_malformed(&row, fault)).await
            }
            Instruction::Reject(None, fault) => {
                // The status in these two answers is the payment's, which an invalid question leaves open.
                let is_open = matches!(kind, MessageKind::StatusRequest | MessageKind::Status);
                Ok(TransactionStatus::from_fault(
                    if is_open { StatusCode::Pending } else { StatusCode::Rejected },
                    fault,
                ))
            }
        }
    }
}
