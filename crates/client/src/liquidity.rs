//! The certified read of an account's or a bank's liquidity.

use wulan_types::{
    EntryPosition, LiquidityReport, Operation, Outcome, PageScope, QueryAnswer, QueryKind, Receipt,
    Refusal, Rejection,
};

use crate::{Client, ClientError, Settlement};

impl Client {
    /// Orders a read, and returns its report with the receipt that proves it. A read-only key suffices.
    pub async fn read_liquidity(
        &self,
        scope: PageScope,
    ) -> Result<(LiquidityReport, Receipt), ClientError> {
        let request = self.sign_request(Operation::ReadLiquidity { scope }, &[])?;
        let own_receipt = match self.resolve_outcome(&request).await {
            Settlement::Saved(receipt) => receipt,
            Settlement::Refused(reason) => return Err(ClientError::Refused(reason)),
            _ => return Err(ClientError::Timeout),
        };
        if let Outcome::Rejected(reason) = own_receipt.proof.entry.outcome {
            return Err(match reason {
                Rejection::UnknownAccount => ClientError::Refused(Refusal::UnknownAccount),
                Rejection::NotAuthorized => ClientError::Refused(Refusal::NotAuthorized),
                _ => ClientError::Timeout,
            });
        }
        let EntryPosition { height, index } = own_receipt.get_position();
        let position = EntryPosition { height, index: index + 1 };
        match self.repeat_query(QueryKind::PaymentReceipt { position }).await? {
            QueryAnswer::Receipt(receipt) => {
                let report = receipt.proof.entry.get_liquidity_report().cloned();
                Ok((report.ok_or(ClientError::FalseRow(position))?, *receipt))
            }
            _ => Err(ClientError::Timeout),
        }
    }
}
