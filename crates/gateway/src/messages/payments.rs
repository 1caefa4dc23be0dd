//! pacs.008, pacs.009 and pacs.004.

use anyhow::Result;
use wulan_client::ClientError;
use wulan_payment_file::iso20022::fault::{Fault, UNKNOWN_ORIGINAL};
use wulan_payment_file::iso20022::{CreditName, ReturnInstruction, StatusCode, TransactionStatus};
use wulan_payment_file::{Code, Row, RowStatus, find_recorded_result, pay_transaction};
use wulan_types::{Outcome, Receipt, Refusal, Rejection};

use super::{MessageService, create_pending_status};

impl MessageService {
    pub(super) async fn pay_row(&self, row: &Row) -> Result<TransactionStatus> {
        Ok(TransactionStatus::from_result(
            &pay_transaction(self.terminal.select_ledger(), row).await?,
        ))
    }

    /// Returns `fault`, unless the ledger has another result for the reference.
    pub(super) async fn record_rejection(
        &self,
        row: &Row,
        fault: Fault,
    ) -> Result<TransactionStatus> {
        let result = pay_transaction(self.terminal.select_ledger(), row).await?;
        let is_own_rejection = result.status == RowStatus::Rejected
            && matches!(
                result.code,
                Some(Code::Rejection(Rejection::SameAccount | Rejection::UnknownAccount))
            );
        Ok(match is_own_rejection {
            true => TransactionStatus::from_fault(StatusCode::Rejected, fault),
            false => TransactionStatus::from_result(&result),
        })
    }

    /// Returns `fault`, unless that would hide a payment under the same reference.
    pub(super) async fn reject_malformed(
        &self,
        row: &Row,
        fault: Fault,
    ) -> Result<TransactionStatus> {
        Ok(match find_recorded_result(self.terminal.select_ledger(), row).await? {
            Some(result) => TransactionStatus::from_result(&result),
            None => TransactionStatus::from_fault(StatusCode::Rejected, fault),
        })
    }

    pub(super) async fn find_credit(&self, name: &CreditName) -> Result<Option<Box<Receipt>>> {
        let _permit = self.search_permits.acquire().await?;
        Ok(self
            .terminal
            .select_ledger()
            .client
            .find_credit(name.payer_bank, name.reference.clone())
            .await?)
    }

    pub(super) async fn pay_return(
        &self,
        instruction: &ReturnInstruction,
    ) -> Result<TransactionStatus> {
        let ledger = self.terminal.select_ledger();
        let credit = match instruction.locate_credit() {
            Err(name) => self.find_credit(&name).await?,
            Ok(position) => {
                let _permit = self.search_permits.acquire().await?;
                match ledger.client.fetch_receipt(position).await {
                    Err(ClientError::Refused(Refusal::TooOld | Refusal::NotAuthorized)) => None,
                    result => Some(result?.into()),
                }
            }
        };
        let error = match credit {
            Some(credit) if matches!(credit.proof.entry.outcome, Outcome::Reserved { .. }) => {
                return Ok(create_pending_status(
                    "the original is still reserved; decline it with a pacs.002",
                ));
            }
            Some(credit) => {
                match instruction.create_row(&credit, &ledger.cluster.get_committee()) {
                    Ok(row) => return self.pay_row(&row).await,
                    Err(error) => error.context(format!("the credit at {}", credit.get_position())),
                }
            }
            None => anyhow::anyhow!("the retained history has no such credit to this bank"),
        };
        self.record_rejection(
            &instruction.create_unpayable_row(),
            Fault::from_error(&error, UNKNOWN_ORIGINAL),
        )
        .await
    }
}
