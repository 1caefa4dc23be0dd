//! The credits that a payer has made under a reference before it used the reference again.

use wulan_types::{NO_EARLIER_CREDIT, QueryAnswer, QueryKind, Receipt, Threshold};

use crate::agreement::ReplicaPoll;
use crate::{Client, ClientError};

impl Client {
    /// Finds the latest credit, reservation or release to this bank that precedes `later`, and has its
    /// payer's bank and its reference. The receipt has no remittance. `None` means that n - f replicas
    /// have given a final reply without one.
    pub async fn find_earlier_credit(
        &self,
        later: &Receipt,
    ) -> Result<Option<Receipt>, ClientError> {
        let operation = &later.proof.entry.operation;
        let Some(transfer) = operation.get_referenced_transfer() else { return Ok(None) };
        let start = operation.get_resolution().map_or(later.get_position(), |own| own.reservation);
        let is_match = |receipt: &Receipt| {
            let entry = &receipt.proof.entry;
            entry.is_credit_with(transfer.from.bank, &transfer.reference)
                && entry
                    .operation
                    .get_transfer()
                    .is_some_and(|(_, to, _)| to.bank == transfer.to.bank)
        };
        let mut poll = ReplicaPoll::new(self, QueryKind::create_earlier_credit(start));
        let receipt = loop {
            let is_refused = match poll.receive_result().await {
                // At its timeout, a poll reports any refusal of f + 1 replicas.
                Err(ClientError::Refused(NO_EARLIER_CREDIT)) => {
                    poll.has_final_quorum().then_some(true).ok_or(ClientError::Timeout)?
                }
                result => result.map(|()| false)?,
            };
            let receipts = poll.list_answers().into_iter().filter_map(|answer| match answer {
                QueryAnswer::Receipt(receipt) if is_match(receipt) => Some(&**receipt),
                _ => None,
            });
            let receipts = Vec::from_iter(receipts);
            // One of f + 1 receipts is a correct replica's, so the latest skips no credit.
            if is_refused || receipts.len() >= poll.get_threshold(Threshold::ExecutionResult) {
                break receipts.into_iter().max_by_key(|own| own.get_position()).cloned();
            }
        };
        if let Some(receipt) = &receipt {
            self.require_confirmation(receipt).await?;
        }
        Ok(receipt)
    }
}
