//! The certified read of an account's or a bank's liquidity.

use wulan_types::{
    BankId, Date, EntryPosition, Height, LiquidityReport, Operation, Outcome, PageScope,
    QueryAnswer, QueryKind, Receipt, Refusal, Rejection,
};

use crate::{Client, ClientError, FeedContents, FeedEnd, FeedOptions, Settlement};

impl Client {
    /// Returns the date of the business day that ended with block `height`, if a calendar closed it.
    /// It needs a key that reads the feed of `bank`.
    pub async fn read_closed_date(
        &self,
        bank: BankId,
        height: Height,
    ) -> Result<Option<Date>, ClientError> {
        let options = FeedOptions {
            start: EntryPosition { height, index: 0 },
            end: FeedEnd::Height(height),
            contents: FeedContents::Rows,
            with_events: true,
            ..FeedOptions::default()
        };
        let mut feed = self.stream_feed(PageScope::Bank(bank), options);
        while let Some(verified) = feed.receive_page().await.transpose()? {
            let mut rows = verified.page.rows.iter();
            if let Some(date) = rows.find_map(|row| row.entry.get_closed_date()) {
                return Ok(Some(date));
            }
        }
        Ok(None)
    }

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
        // The report's entry has the request's digest too, so a replica may answer with its receipt.
        if let Some(report) = own_receipt.proof.entry.get_liquidity_report() {
            return Ok((report.clone(), *own_receipt));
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
