//! One delivery of a message.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{sleep_until, timeout_at};
use wulan_payment_file::MessageTimes;
use wulan_payment_file::iso20022::{
    DeliveryHeader, Instruction, InvalidTransaction, MAX_STALENESS, MessageKind, StatusCode,
    TransactionStatus,
};
use wulan_types::Height;

use super::MessageService;
use super::ledger::MessageLedger;

/// Keeps the searches of one message busy, while some of its returns wait for a remittance.
const MAX_SELECTIONS: usize = 64;

/// A transaction's status, or else why it is to be rejected.
pub(super) type Attempt = Result<TransactionStatus, InvalidTransaction>;

pub(super) struct MessageRun {
    pub service: Arc<MessageService>,
    pub ledger: MessageLedger,
    pub times: Option<MessageTimes>,
    pub kind: MessageKind,
    /// A return by name, or an enquiry by `TxId`, can need two searches. Without this limit, all first ones would precede any second.
    pub selection_permits: Semaphore,
    bytes: Bytes,
    received_at: Instant,
    current_height: OnceCell<Height>,
    /// By transaction, under settings that reflect every change from before `received_at`.
    current_instructions: OnceCell<Mutex<Vec<Option<Instruction>>>>,
}

impl MessageRun {
    pub fn new(
        service: Arc<MessageService>,
        header: &DeliveryHeader,
        bytes: Bytes,
        received_at: Instant,
    ) -> Self {
        let (kind, current_instructions) = (header.kind, OnceCell::new());
        let ledger = MessageLedger::new(service.queues.clone(), kind);
        Self {
            service,
            ledger,
            times: header.times,
            kind,
            selection_permits: Semaphore::new(MAX_SELECTIONS),
            bytes,
            received_at,
            current_height: OnceCell::new(),
            current_instructions,
        }
    }

    /// After an error, the transaction may have taken effect.
    pub async fn run_transaction(
        &self,
        index: usize,
        instruction: Instruction,
    ) -> Result<TransactionStatus> {
        match self.attempt_instruction(instruction).await? {
            Ok(status) => Ok(status),
            Err(invalid) => Box::pin(self.reject_transaction(index, invalid)).await,
        }
    }

    async fn attempt_instruction(&self, instruction: Instruction) -> Result<Attempt> {
        // Boxing the rare futures keeps that of a payment small.
        match instruction {
            Instruction::Pay(row) => self.pay_row(&row).await,
            Instruction::Return(instruction) => Box::pin(self.pay_return(&instruction)).await,
            Instruction::Followup(followup) => Box::pin(self.run_followup(*followup)).await.map(Ok),
            Instruction::Reject(invalid) => Ok(Err(invalid)),
            Instruction::Hold(held) => Box::pin(self.hold_payment(held)).await.map(Ok),
        }
    }

    /// Returns whether [`Self::wait_for_current_replicas`] would return at once.
    pub fn has_current_replicas(&self) -> bool {
        self.received_at.elapsed() >= MAX_STALENESS
    }

    /// Returns the time from which correct replicas know every receipt that the hub knew of.
    pub async fn wait_for_current_replicas(&self) -> Instant {
        let min_time = self.received_at + MAX_STALENESS;
        sleep_until(min_time.into()).await;
        min_time
    }

    /// Like [`MessageLedger::read_current_height`]. If the cluster orders no read, as at a full quota,
    /// it waits until a correct replica's answer is current at any height.
    pub async fn wait_for_current_height(&self) -> Height {
        let read_height = async || {
            let deadline = (self.received_at + MAX_STALENESS).into();
            if let Ok(Ok(height)) = timeout_at(deadline, self.ledger.read_current_height()).await {
                return height;
            }
            self.wait_for_current_replicas().await;
            0
        };
        *self.current_height.get_or_init(read_height).await
    }

    async fn take_current_instruction(&self, index: usize) -> Result<Instruction> {
        let parse_again = async || {
            let min_time = self.wait_for_current_replicas().await;
            let settings = self.service.terminal.read_settings_since(min_time).await?;
            let instructions = self.service.parse_message(&self.bytes, &settings)?.instructions;
            anyhow::Ok(Mutex::new(instructions.into_iter().map(Some).collect()))
        };
        let instructions = self.current_instructions.get_or_try_init(parse_again).await?;
        let instruction = instructions.lock().get_mut(index).and_then(Option::take);
        instruction.context("the ledger's settings have changed")
    }

    async fn reject_transaction(
        &self,
        index: usize,
        mut invalid: InvalidTransaction,
    ) -> Result<TransactionStatus> {
        // A final rejection must not rest on an outdated directory or time zone.
        if invalid.needs_record && !invalid.fault.is_ambiguous {
            let instruction = self.take_current_instruction(index).await?;
            invalid = match self.attempt_instruction(instruction).await? {
                Ok(status) => return Ok(status),
                Err(invalid) => invalid,
            };
        }
        let is_open = match self.kind {
            MessageKind::CustomerTransfer | MessageKind::BankTransfer | MessageKind::Return => {
                return self.reject_payment(invalid).await;
            }
            // Their status is the payment's, which an invalid question leaves open.
            MessageKind::StatusRequest | MessageKind::Status => true,
            // An earlier copy may have been delivered, and a later one may be.
            MessageKind::Recall | MessageKind::RecallAnswer => {
                invalid.fault.depends_on_state() || invalid.fault.is_ambiguous
            }
        };
        let code = if is_open { StatusCode::Pending } else { StatusCode::Rejected };
        Ok(TransactionStatus::from_fault(code, invalid.fault))
    }
}
