//! pacs.028, the payee's pacs.002, camt.056 and camt.029.

use anyhow::{Result, bail};
use wulan_client::ClientError;
use wulan_payment_file::iso20022::fault::{Fault, UNKNOWN_ORIGINAL};
use wulan_payment_file::iso20022::{
    AnsweredCredit, CreditName, Followup, RecallMessage, StatusCode, TransactionStatus,
};
use wulan_payment_file::{Answer, Ledger, RowResult};
use wulan_types::{
    AccountId, Entry, Operation, PaymentStatus, PaymentTerms, QueryAnswer, QueryKind, RecallKind,
    Receipt, Reference, Refusal, ReservationAnswer, ReturnReason, StatusSubject,
};

use super::MessageRun;

/// It is not `RJCT`, because a copy of the payment may still be on its way.
fn create_absent_status(message: &str) -> TransactionStatus {
    TransactionStatus::from_fault(StatusCode::Pending, Fault::new(UNKNOWN_ORIGINAL, message))
}

impl MessageRun {
    pub(super) async fn run_followup(&self, followup: Followup) -> Result<TransactionStatus> {
        match followup {
            Followup::DebitStatus(reference) => self.read_debit_status(reference).await,
            Followup::CreditStatus(name) => self.read_credit_status(&name).await,
            Followup::Answer { credit, reason } => self.answer_credit(&credit, reason).await,
            Followup::Recall(message) => self.send_recall(message).await,
        }
    }

    async fn read_debit_status(&self, reference: Reference) -> Result<TransactionStatus> {
        let ledger = &self.ledger;
        let status =
            ledger.read_statuses([StatusSubject::Reference(reference)].into_iter(), 0).await?[0];
        let entry = match status {
            PaymentStatus::Unused => {
                return Ok(create_absent_status(
                    "this bank has no such payment; to ask about a credit, add OrgnlTxRef/DbtrAgt",
                ));
            }
            // Only the entry has the payee's reason.
            PaymentStatus::Rejected { reason, position: Some(position) } if reason.is_release() => {
                ledger.fetch_payment(position).await?.map(|entry| (entry, position))
            }
            _ => None,
        };
        Ok(match entry {
            Some((entry, position)) => TransactionStatus::from_entry(&entry, position),
            None => TransactionStatus::from_result(&RowResult::from_status(status)),
        })
    }

    async fn read_credit_status(&self, name: &CreditName) -> Result<TransactionStatus> {
        Ok(match self.find_credit(name).await? {
            Some(receipt) => {
                TransactionStatus::from_entry(&receipt.proof.entry, receipt.get_position())
            }
            None => create_absent_status("the retained history has no such credit to this bank"),
        })
    }

    async fn find_answered_credit(&self, credit: &AnsweredCredit) -> Result<Option<Box<Receipt>>> {
        let (position, reference) = match credit {
            AnsweredCredit::Name(name) => return self.find_credit(name).await,
            AnsweredCredit::Position(position, reference) => (*position, reference),
        };
        let is_match = |entry: &Entry| {
            entry.operation.get_transfer().is_some_and(|(from, to, _)| {
                to.bank == self.service.terminal.get_bank()
                    && entry.is_credit_with(from.bank, reference)
            })
        };
        match self
            .service
            .terminal
            .select_ledger()
            .client
            .repeat_query(QueryKind::RowReceipt { position })
            .await
        {
            Ok(QueryAnswer::Receipt(receipt)) if is_match(&receipt.proof.entry) => {
                Ok(Some(receipt))
            }
            Ok(_) | Err(ClientError::Refused(Refusal::TooOld | Refusal::NotAuthorized)) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    async fn answer_credit(
        &self,
        credit: &AnsweredCredit,
        decline_reason: Option<ReturnReason>,
    ) -> Result<TransactionStatus> {
        let reservation = match self.service.reservations.find_reservation(credit) {
            Some(reservation) => reservation,
            None => {
                let Some(receipt) = self.find_answered_credit(credit).await? else {
                    return Ok(create_absent_status(
                        "the retained history has no such credit to this bank",
                    ));
                };
                if receipt.get_reservation_position().is_none() {
                    return Ok(TransactionStatus::from_entry(
                        &receipt.proof.entry,
                        receipt.get_position(),
                    ));
                }
                receipt.get_position()
            }
        };
        let receipt =
            self.ledger.send_answer(ReservationAnswer { reservation, decline_reason }).await?;
        Ok(TransactionStatus::from_entry(&receipt.proof.entry, receipt.get_position()))
    }

    /// Returns the sender's account, the receiver's and the amount, by the original if the replicas have it.
    async fn find_route(
        &self,
        message: &RecallMessage,
    ) -> Result<Result<(AccountId, AccountId, u64), &'static str>> {
        let stated = message.accounts.map(|(from, to)| (from, to, 0));
        if message.kind == RecallKind::Answer {
            let original = self
                .find_credit(&message.original)
                .await?
                .and_then(|own| own.proof.entry.operation.get_endpoints());
            let route = original.map(|(payer, payee, amount)| (payee, payer, amount));
            return Ok(route.or(stated).ok_or("neither the original nor the agents are known"));
        }
        let lookup = self
            .service
            .terminal
            .select_ledger()
            .client
            .look_up_reference(message.original.reference.clone())
            .await?;
        Ok(match lookup.status {
            PaymentStatus::Settled(_) => {
                (lookup.receipt.and_then(|own| own.proof.entry.operation.get_endpoints()))
                    .or(stated)
                    .ok_or("the original is pruned, and the agents are not in the directory")
            }
            PaymentStatus::Unused if message.is_original_expired => {
                stated.ok_or("the agents are not in the directory")
            }
            _ => Err("this bank has no such settled payment"),
        })
    }

    async fn send_recall(&self, message: RecallMessage) -> Result<TransactionStatus> {
        let (from, to, amount) = match self.find_route(&message).await? {
            Ok(route) => route,
            Err(cause) => {
                return Ok(TransactionStatus::from_fault(
                    StatusCode::Pending,
                    Fault::new(UNKNOWN_ORIGINAL, cause),
                ));
            }
        };
        let RecallMessage { kind, reference, content_tag, document, .. } = message;
        let terms = PaymentTerms { content_tag: Some(content_tag), ..PaymentTerms::default() };
        let operation =
            Operation::create_recall(kind, from, to, amount, reference, document.as_bytes())
                .with_terms(terms);
        let ledger = self.service.terminal.select_ledger();
        Ok(match ledger.submit_request(ledger.sign_request(operation, document).await?).await {
            Answer::Settled { .. } => {
                TransactionStatus { code: StatusCode::Delivered, reason: None, position: None }
            }
            Answer::Rejected { reason, .. } => {
                TransactionStatus::from_result(&RowResult::from_rejection(reason))
            }
            Answer::Inconclusive(reason) => {
                TransactionStatus::from_result(&RowResult::from_inconclusive(reason))
            }
            Answer::Refused(reason) => bail!(reason),
            Answer::Unknown | Answer::Declined(_) => bail!("no receipt arrived before the timeout"),
        })
    }
}
