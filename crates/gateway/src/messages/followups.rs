//! pacs.028, and the payee's pacs.002.

use anyhow::Result;
use jiff::Timestamp;
use wulan_payment_file::RowStatus;
use wulan_payment_file::iso20022::{
    Followup, MessageKind, Original, StatusCode, TransactionStatus,
};
use wulan_types::{Micros, Receipt, ReservationAnswer, ReturnReason, SECOND};

use super::originals::{Miss, PaymentKind};
use super::{MessageRun, create_pending_status};

/// A reference is held for longer than this after its payment, so no later one can have it.
const MIN_REUSE_DELAY: Micros = 30 * SECOND;

impl Miss {
    /// It is not `RJCT`, because a copy of the payment may still be on its way.
    pub(super) fn into_status(self) -> TransactionStatus {
        TransactionStatus::from_fault(StatusCode::Pending, self.into_fault())
    }
}

fn create_status(receipt: &Receipt) -> TransactionStatus {
    TransactionStatus::from_entry(&receipt.proof.entry, receipt.get_position())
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
        let mut found = self.find_payment(original, first_kind, needs_entry).await?;
        // The status of a return has its `RtrId` and its credit's UETR, which a forwarded payment shares.
        let may_be_return = match &found {
            Ok(payment) => !payment.is_confirmed && original.get_uetr().is_some(),
            Err(miss) => {
                !matches!(miss, Miss::Absent(_))
                    || original.get_uetr().is_some()
                    || original.payer_bank.is_some()
            }
        };
        if kind.is_none()
            && may_be_return
            && (original.get_transaction_id().is_some() || original.position.is_some())
            && let Ok(payment) = self.find_payment(original, PaymentKind::Return, true).await?
        {
            found = Ok(payment);
        } else if kind.is_none()
            && may_be_return
            && original.get_transaction_id().is_some()
            && (original.position, original.payer_bank, original.payee_bank) == (None, None, None)
            // The ledger keeps no `TxId` of a rejected payment, which may have forwarded that credit.
            && found.as_ref().is_ok_and(|own| own.result.status == RowStatus::Rejected)
            && self.has_credit(original).await?
        {
            return Ok(create_pending_status(
                "OrgnlTxId may name a rejected payment or a return of the credit with that UETR; state OrgnlMsgNmId",
            ));
        }
        Ok(found.map_or_else(Miss::into_status, |own| TransactionStatus::from_result(&own.result)))
    }

    async fn find_answered_credit(
        &self,
        original: &Original,
        now: Micros,
    ) -> Result<Result<Receipt, Miss>> {
        let result = self.find_row(original, PaymentKind::Transfer).await?.map(|(own, _)| own);
        let may_be_earlier = |receipt: &Receipt| {
            original.position.is_none()
                && receipt.get_reservation_position().is_none()
                && receipt.certificate.header.ledger_time + MIN_REUSE_DELAY < now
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
        let reservation = match self.service.reservations.find_reservation(original, now) {
            Some(reservation) => reservation,
            None => match self.find_answered_credit(original, now).await? {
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
