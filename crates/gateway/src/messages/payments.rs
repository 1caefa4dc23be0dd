//! pacs.008, pacs.009 and pacs.004.

use anyhow::Result;

use wulan_payment_file::iso20022::fault::{Fault, UNKNOWN_ORIGINAL};
use wulan_payment_file::iso20022::{
    InvalidTransaction, ReturnInstruction, StatusCode, TransactionStatus,
};
use wulan_payment_file::{Code, Row, RowResult, RowStatus, find_recorded_result, pay_transaction};
use wulan_types::Rejection;

use super::originals::{Miss, PaymentKind};
use super::run::Attempt;
use super::{MessageRun, create_pending_status};

impl MessageRun {
    pub(super) async fn pay_row(&self, row: &Row) -> Result<TransactionStatus> {
        Ok(TransactionStatus::from_result(&pay_transaction(&self.ledger, row).await?))
    }

    async fn find_recorded_result(&self, rows: &[Row]) -> Result<Option<RowResult>> {
        let height = self.ledger.read_current_height().await?;
        Ok(find_recorded_result(&self.ledger, rows, height).await?)
    }

    /// Returns the transaction's fault, unless the ledger has another result for one of its references.
    pub(super) async fn reject_payment(
        &self,
        InvalidTransaction { fault, rows, needs_record }: InvalidTransaction,
    ) -> Result<TransactionStatus> {
        // A request shows the record of its own reference only.
        if rows.len() > usize::from(needs_record)
            && let Some(result) = self.find_recorded_result(&rows).await?
            && (result.status != RowStatus::Rejected || result.is_conflict())
        {
            return Ok(TransactionStatus::from_result(&result));
        }
        for row in rows.iter().filter(|_| needs_record) {
            let result = pay_transaction(&self.ledger, row).await?;
            let is_own_rejection = result.status == RowStatus::Rejected
                && result.code == Some(Code::Rejection(Rejection::SameAccount));
            if !is_own_rejection {
                return Ok(TransactionStatus::from_result(&result));
            }
        }
        Ok(TransactionStatus::from_fault(StatusCode::Rejected, fault))
    }

    pub(super) async fn pay_return(&self, instruction: &ReturnInstruction) -> Result<Attempt> {
        let rows = vec![instruction.create_unpayable_row()];
        let fault = match self.find_row(instruction.get_original(), PaymentKind::Transfer).await? {
            Ok((credit, _)) if credit.get_reservation_position().is_some() => {
                let cause = "the original is still reserved; decline it with a pacs.002";
                return Ok(Ok(create_pending_status(cause)));
            }
            Ok((credit, _)) => {
                let committee = self.ledger.select_ledger().cluster.get_committee();
                match instruction.create_row(&credit, &committee) {
                    Ok(row) => return self.pay_row(&row).await.map(Ok),
                    Err(error) => Fault::from_error(&error, UNKNOWN_ORIGINAL),
                }
            }
            Err(Miss::OtherEntry(fault)) => fault,
            Err(miss) => {
                return Ok(Ok(match self.find_recorded_result(&rows).await? {
                    // The other payment's record may have expired, which frees the reference.
                    Some(result) if !result.is_conflict() => {
                        TransactionStatus::from_result(&result)
                    }
                    _ => miss.into_status(),
                }));
            }
        };
        Ok(Err(InvalidTransaction { fault, rows, needs_record: true }))
    }
}
