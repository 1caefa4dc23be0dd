//! pacs.028, and the payee's pacs.002.

use anyhow::Result;
use jiff::Timestamp;
use wulan_payment_file::RowStatus;
use wulan_payment_file::iso20022::fault::{Fault, UNKNOWN_ORIGINAL};
use wulan_payment_file::iso20022::{
    Followup, MessageKind, Original, StatusCode, TransactionStatus,
};
use wulan_types::{Entry, Receipt, ReservationAnswer, ReturnReason};

use super::originals::{FoundPayment, Miss, PaymentKind, may_be_reused};
use super::{MessageRun, create_pending_status};

impl Miss {
    /// It is not `RJCT`, because a copy of the payment may still be on its way.
    pub(super) fn into_status(self) -> TransactionStatus {
        TransactionStatus::from_fault(StatusCode::Pending, self.into_fault())
    }
}

fn create_status(receipt: &Receipt) -> TransactionStatus {
    TransactionStatus::from_entry(&receipt.proof.entry, receipt.get_position())
}

/// Like [`Original::needs_message`]. The record of an invalid transaction has no agents to compare.
fn needs_message(original: &Original, entry: &Entry) -> bool {
    match entry.operation.get_transfer() {
        Some((from, to, _)) if from == to => original.without_unknown_agents().needs_message(),
        _ => original.needs_message(),
    }
}

impl MessageRun {
    pub(super) async fn run_followup(&self, followup: Followup) -> Result<TransactionStatus> {
        match followup {
            Followup::Enquiry { original, kind } => self.read_status(&original, kind).await,
            Followup::Answer { original, reason } => self.answer_credit(&original, reason).await,
            Followup::Recall(message) => self.send_recall(*message).await,
        }
    }

    /// `kind` is that of the original's message, if the enquiry states it.
    async fn read_status(
        &self,
        original: &Original,
        kind: Option<MessageKind>,
    ) -> Result<TransactionStatus> {
        let first_kind = if kind == Some(MessageKind::Return) {
            PaymentKind::Return
        } else {
            PaymentKind::Transfer
        };
        let needs_entry = kind.is_some() && original.get_uetr().is_none();
        // The date and the message that an enquiry about a return states may be its credit's.
        let original = &if first_kind == PaymentKind::Return {
            original.without_origin()
        } else {
            original.clone()
        };
        let mut found = self.find_payment(original, first_kind, needs_entry).await?;
        if first_kind == PaymentKind::Transfer
            && matches!(found, Err(Miss::Absent(_)))
            && let Some(credit) = self.find_credit_of_former_agent(original).await?
        {
            found = Ok(credit);
        }
        if kind.is_none() {
            found = self.prefer_return(original, found).await?;
        }
        Ok(match found {
            Ok(payment) if payment.entry.is_none() && original.needs_entry() => {
                create_pending_status(
                    "the payment with that id is pruned, so its other values cannot be compared; state only one id, or the position",
                )
            }
            Ok(FoundPayment { entry: Some((entry, _)), .. })
                if first_kind == PaymentKind::Transfer
                    && entry.operation.get_return().is_none()
                    && entry.classify_row().is_none()
                    && needs_message(original, &entry) =>
            {
                create_pending_status(
                    "the latest payment with that id is rejected, so the ledger has no message to compare; state its date",
                )
            }
            Ok(payment) => TransactionStatus::from_result(&payment.result),
            Err(miss) => miss.into_status(),
        })
    }

    /// Returns the return that an enquiry without `OrgnlMsgNmId` is about, or else `transfer`. The status
    /// of a return has its `RtrId`, and its credit's agents and UETR, which a forwarded payment shares.
    async fn prefer_return(
        &self,
        original: &Original,
        transfer: Result<FoundPayment, Miss>,
    ) -> Result<Result<FoundPayment, Miss>> {
        let has_uetr = original.get_uetr().is_some();
        let is_credit =
            original.payer_bank.is_some_and(|own| own != self.service.terminal.get_bank());
        let may_be_return = match &transfer {
            Ok(_) if original.has_reusable_name() => is_credit,
            Ok(payment) => !payment.is_confirmed && has_uetr,
            Err(miss) => {
                !matches!(miss, Miss::Absent(_)) || has_uetr || original.payer_bank.is_some()
            }
        };
        if !may_be_return
            || (original.get_transaction_id().is_none() && original.position.is_none())
        {
            return Ok(transfer);
        }
        let found =
            self.find_payment(&original.without_origin(), PaymentKind::Return, true).await?;
        let message = "OrgnlTxId may name a payment or a return; state OrgnlMsgNmId";
        let ambiguity = Err(Miss::OtherPayment(Fault::new("NARR", message)));
        let Ok(payment) = found else {
            // The ledger keeps no `TxId` of a rejected payment, which may have forwarded that credit.
            let is_ambiguous = (original.position, original.payer_bank, original.payee_bank)
                == (None, None, None)
                && transfer.as_ref().is_ok_and(|own| own.result.status == RowStatus::Rejected)
                && self.has_credit(original).await?;
            return Ok(if is_ambiguous { ambiguity } else { transfer });
        };
        // The record of an invalid transaction, like one without its entry, may be that of a transfer.
        let is_return =
            payment.entry.as_ref().is_some_and(|(own, _)| own.operation.get_return().is_some());
        Ok(match transfer {
            Ok(_) if original.has_reusable_name() => ambiguity,
            _ if is_return || original.position.is_some() => Ok(payment),
            _ if has_uetr && self.has_credit(original).await? => Ok(payment),
            Err(_) if is_credit => ambiguity,
            transfer => transfer,
        })
    }

    async fn find_answered_credit(&self, original: &Original) -> Result<Result<Receipt, Miss>> {
        let result = self.find_row(original, PaymentKind::Transfer).await?.map(|(own, _)| own);
        let may_be_earlier = |receipt: &Receipt| {
            original.position.is_none()
                && receipt.get_reservation_position().is_none()
                && may_be_reused(receipt)
        };
        if !result.as_ref().is_ok_and(may_be_earlier) {
            return Ok(result);
        }
        // The replicas may have lacked a new reservation with the same reference.
        self.wait_for_current_replicas().await;
        Ok(self.find_row(original, PaymentKind::Transfer).await?.map(|(own, _)| own))
    }

    async fn answer_credit(
        &self,
        original: &Original,
        decline_reason: Option<ReturnReason>,
    ) -> Result<TransactionStatus> {
        let now = Timestamp::now().as_microsecond().unsigned_abs();
        let bank = self.service.terminal.get_bank();
        let is_debit = |receipt: &Receipt| {
            receipt.proof.entry.operation.get_transfer().is_none_or(|(_, to, _)| to.bank != bank)
        };
        // The index has no message that could confirm an agent of another bank.
        let indexed = self.service.reservations.find_reservation(original, now);
        let reservation = match indexed.filter(|_| original.payee_bank == Some(bank)) {
            Some(reservation) => reservation,
            None => match self.find_answered_credit(original).await? {
                Ok(receipt) if is_debit(&receipt) => {
                    let message = format!(
                        "the payment at {} is no credit to bank {bank}",
                        receipt.get_position()
                    );
                    return Ok(
                        Miss::OtherEntry(Fault::new(UNKNOWN_ORIGINAL, message)).into_status()
                    );
                }
                Ok(receipt) => match receipt.get_reservation_position() {
                    Some(reservation) => reservation,
                    None => return Ok(create_status(&receipt)),
                },
                Err(miss) => return Ok(miss.into_status()),
            },
        };
        Ok(create_status(
            &self.ledger.send_answer(ReservationAnswer { reservation, decline_reason }).await?,
        ))
    }
}
