//! Credits to this bank, and their returns.

use wulan_types::{
    BankId, CreditReturn, EntryPosition, Operation, OriginalError, QueryAnswer, QueryKind, Receipt,
    Reference, Refusal, Request, ReturnOrder,
};

use crate::agreement::ReplicaPoll;
use crate::{Client, ClientError, Cluster};

impl Cluster {
    /// Verifies the receipt of `credit`, and creates its return for a request that carries `remittance`.
    /// A `credit` that no call of a [`Client`] has returned first needs [`Client::require_confirmation`].
    pub fn create_return(
        &self,
        credit: &Receipt,
        order: ReturnOrder,
        remittance: &[u8],
    ) -> Result<Operation, OriginalError> {
        if !self.verify_receipt_signatures(credit) {
            return Err(OriginalError::InvalidReceipt);
        }
        let credit_return = CreditReturn::new(&self.get_committee(), credit, order, remittance)?;
        Ok(Operation::Return(Box::new(credit_return)))
    }
}

impl Client {
    /// Signs [`Cluster::create_return`] of `credit`. An equal `order` settles once, however often it is signed.
    pub fn sign_return(
        &self,
        credit: &Receipt,
        order: ReturnOrder,
        remittance: &[u8],
    ) -> Result<Request, ClientError> {
        self.sign_request(self.0.cluster.create_return(credit, order, remittance)?, remittance)
    }

    /// Finds the latest credit or reservation to this bank that `payer_bank` has paid under
    /// `reference`. The receipt has no remittance. `None` means that f + 1 replicas retain none. They
    /// may lag by a few seconds, so neither result rules out a credit of that age.
    pub async fn find_credit(
        &self,
        payer_bank: BankId,
        reference: Reference,
    ) -> Result<Option<Box<Receipt>>, ClientError> {
        let mut poll = ReplicaPoll::new(self, QueryKind::Credit { payer_bank, reference });
        loop {
            match poll.receive_result().await {
                Err(ClientError::Refused(Refusal::NotAuthorized)) => return Ok(None),
                result => result?,
            }
            if let Some(receipt) = select_credit(&poll).cloned() {
                return self.require_confirmation(&receipt).await.map(|()| Some(receipt.into()));
            }
        }
    }

    /// Fetches the receipt of this bank's debit or credit at `position`. It lacks the remittance if
    /// only that is pruned, as happens with the reservation of a two-phase payment.
    pub async fn fetch_receipt(&self, position: EntryPosition) -> Result<Receipt, ClientError> {
        let mut fetched = self.fetch_receipts([position]).await;
        match (fetched.receipts.remove(&position), fetched.error) {
            (Some(receipt), _) => Ok(receipt),
            (None, Some(ClientError::Refused(Refusal::TooOld))) => {
                self.fetch_row_receipt(position).await
            }
            (None, error) => Err(error.unwrap_or(ClientError::Timeout)),
        }
    }

    /// Like [`Self::fetch_receipt`], without the remittance, so it needs only the block. A faulty
    /// replica can answer with another bank's entry at `position`: the caller checks the accounts.
    pub async fn fetch_row_receipt(&self, position: EntryPosition) -> Result<Receipt, ClientError> {
        let receipt = self.fetch_unconfirmed_receipt(position).await?;
        self.require_confirmation(&receipt).await.map(|()| receipt)
    }

    /// Retired keys can forge the result, so the caller confirms it, or compares it with a verified row.
    pub async fn fetch_unconfirmed_receipt(
        &self,
        position: EntryPosition,
    ) -> Result<Receipt, ClientError> {
        match self.repeat_query(QueryKind::RowReceipt { position }).await? {
            QueryAnswer::Receipt(receipt) => Ok(*receipt),
            _ => Err(ClientError::Timeout),
        }
    }
}

/// A receipt proves neither that it is the latest nor that its payee is the asking bank. But one of
/// f + 1 receipts with the same payee's bank is a correct replica's, and the latest is no older.
fn select_credit<'a>(poll: &'a ReplicaPoll) -> Option<&'a Receipt> {
    let get_receipt = |answer: &'a QueryAnswer| match answer {
        QueryAnswer::Receipt(receipt) => Some(&**receipt),
        _ => None,
    };
    let get_payee_bank = |answer: &QueryAnswer| match answer {
        QueryAnswer::Receipt(own) => Some(own.proof.entry.operation.get_transfer()?.1.bank),
        _ => None,
    };
    let bank = get_payee_bank(poll.find_agreed_answer(get_payee_bank)?);
    let answers = poll.list_answers().into_iter().filter(|answer| get_payee_bank(answer) == bank);
    answers.filter_map(get_receipt).max_by_key(|receipt| receipt.get_position())
}
