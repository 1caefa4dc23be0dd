//! pacs.008, pacs.009 and pacs.004.

use anyhow::Result;
use wulan_client::ClientError;
use wulan_payment_file::iso20022::fault::{Fault, UNKNOWN_ORIGINAL};
use wulan_payment_file::iso20022::{
    CreditName, InvalidTransaction, ReturnInstruction, StatusCode, TransactionStatus,
};
use wulan_payment_file::{Code, Row, RowResult, RowStatus, find_recorded_result, pay_transaction};
use wulan_types::{Outcome, Receipt, Refusal, Rejection};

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

    pub(super) async fn find_credit(&self, name: &CreditName) -> Result<Option<Box<Receipt>>> {
        let client = &self.ledger.select_ledger().client;
        Ok(self
            .ledger
            .run_search(client.find_credit(name.payer_bank, name.reference.clone()))
            .await?)
    }

    pub(super) async fn pay_return(&self, instruction: &ReturnInstruction) -> Result<Attempt> {
        let ledger = self.ledger.select_ledger();
        let credit = match instruction.locate_credit() {
            Err(name) => self.find_credit(&name).await?,
            Ok(position) => {
                match self.ledger.run_search(ledger.client.fetch_receipt(position)).await {
                    Err(ClientError::Refused(Refusal::TooOld | Refusal::NotAuthorized)) => None,
                    result => Some(result?.into()),
                }
            }
        };
        let rows = vec![instruction.create_unpayable_row()];
        let Some(credit) = credit else {
            let fault = Fault::new(
                UNKNOWN_ORIGINAL,
                "the retained history has no such credit to this bank",
            );
            return Ok(Ok(match self.find_recorded_result(&rows).await? {
                // The other payment's record may have expired, which frees the reference.
                Some(result) if !result.is_conflict() => TransactionStatus::from_result(&result),
                _ => TransactionStatus::from_fault(StatusCode::Pending, fault),
            }));
        };
        if matches!(credit.proof.entry.outcome, Outcome::Reserved { .. }) {
            return Ok(Ok(create_pending_status(
                "the original is still reserved; decline it with a pacs.002",
            )));
        }
        match instruction.create_row(&credit, &ledger.cluster.get_committee()) {
            Ok(row) => self.pay_row(&row).await.map(Ok),
            Err(error) => {
                let error = error.context(format!("the credit at {}", credit.get_position()));
                let fault = Fault::from_error(&error, UNKNOWN_ORIGINAL);
                Ok(Err(InvalidTransaction { fault, rows, needs_record: true }))
            }
        }
    }
}
