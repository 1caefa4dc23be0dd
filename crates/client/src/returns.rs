//! Credits to this bank, and their returns.

use wulan_types::{
    BankId, CreditReturn, EntryPosition, Operation, OriginalError, QueryAnswer, QueryKind, Receipt,
    Reference, Refusal, Request, ReturnOrder,
};

use crate::{Client, ClientError, Cluster};

impl Cluster {
    /// Verifies the receipt of `credit`, and creates its return for a request that carries `remittance`.
    pub fn create_return(
        &self,
        credit: &Receipt,
        order: ReturnOrder,
        remittance: &[u8],
    ) -> Result<Operation, OriginalError> {
        if !self.verify_receipt(credit) {
            return Err(OriginalError::InvalidReceipt);
        }
        let credit_return = CreditReturn::new(&self.get_committee(), credit, order, remittance)?;
        Ok(Operation::Return(Box::new(credit_return)))
    }
}

impl Client {
    /// Signs a return of `credit`. An equal `order` settles once, however often it is signed.
    pub fn sign_return(
        &self,
        credit: &Receipt,
        order: ReturnOrder,
        remittance: &[u8],
    ) -> Result<Request, ClientError> {
        self.sign_request(self.0.cluster.create_return(credit, order, remittance)?, remittance)
    }

    /// Finds the latest credit or reservation to this bank that `payer_bank` has paid under
    /// `reference`. The receipt has no remittance. `None` means that f + 1 replicas retain none.
    pub async fn find_credit(
        &self,
        payer_bank: BankId,
        reference: Reference,
    ) -> Result<Option<Box<Receipt>>, ClientError> {
        match self.repeat_query(QueryKind::Credit { payer_bank, reference }).await {
            Ok(QueryAnswer::Receipt(receipt)) => Ok(Some(receipt)),
            Ok(_) => Err(ClientError::Timeout),
            Err(ClientError::Refused(Refusal::NotAuthorized)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Fetches the receipt of this bank's debit or credit at `position`.
    pub async fn fetch_receipt(&self, position: EntryPosition) -> Result<Receipt, ClientError> {
        let mut fetched = self.fetch_receipts([position]).await;
        fetched.receipts.remove(&position).ok_or(fetched.error.unwrap_or(ClientError::Timeout))
    }
}
