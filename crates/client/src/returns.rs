//! Returns of credits.

use wulan_types::{
    CreditReturn, EntryPosition, Operation, OriginalError, Receipt, Request, ReturnOrder,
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

    /// Fetches the receipt of this bank's debit or credit at `position`.
    pub async fn fetch_receipt(&self, position: EntryPosition) -> Result<Receipt, ClientError> {
        let mut fetched = self.fetch_receipts([position]).await;
        fetched.receipts.remove(&position).ok_or(fetched.error.unwrap_or(ClientError::Timeout))
    }
}
