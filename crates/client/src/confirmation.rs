//! Receipts whose signers have since replaced their keys. A holder of those keys can make one up.

use wulan_types::{BlockHeader, BlockProof, QueryAnswer, QueryKind, Receipt, Signable};

use crate::{Client, ClientError, Cluster};

/// What the current members say of a receipt's block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Confirmation {
    /// Anyone can check that with [`Cluster::verify_block_proof`].
    Proven(Box<BlockProof>),
    /// f + 1 of them have the block, for which no proof exists.
    Agreed,
    /// The ledger has another block at that height, or has the request in another block.
    Refuted,
}

impl Cluster {
    /// Returns whether fewer than f + 1 of the signers still have their keys, so that the receipt
    /// needs [`Client::confirm_receipt`].
    pub fn has_retired_signers(&self, receipt: &Receipt) -> bool {
        !receipt.certificate.is_unforgeable(&self.get_committee())
    }

    /// Returns whether `proof` leads from `header` to a header of the current keys.
    pub fn verify_block_proof(&self, proof: &BlockProof, header: &BlockHeader) -> bool {
        proof.header_digest == header.compute_digest(self.get_id())
            && self.verifier.verify_block_proof(proof, header.height)
    }
}

fn get_header(answer: &QueryAnswer) -> Option<BlockHeader> {
    let QueryAnswer::Receipt(receipt) = answer else { return None };
    Some(receipt.certificate.header.clone())
}

impl Client {
    /// Fails unless current keys have signed the verified `receipt`, or confirm its block.
    pub async fn require_confirmation(&self, receipt: &Receipt) -> Result<(), ClientError> {
        if self.0.cluster.has_retired_signers(receipt)
            // Boxed, so that the futures of all other requests stay small.
            && Box::pin(self.confirm_receipt(receipt)).await? == Confirmation::Refuted
        {
            return Err(ClientError::ForgedReceipt(receipt.get_position()));
        }
        Ok(())
    }

    /// Returns the `receipts` whose blocks [`Self::require_confirmation`] accepts.
    pub(crate) async fn filter_confirmed_receipts(&self, receipts: Vec<Receipt>) -> Vec<Receipt> {
        let mut confirmed: Vec<Receipt> = Vec::new();
        for receipt in receipts {
            let header = &receipt.certificate.header;
            if confirmed.last().is_some_and(|last| last.certificate.header == *header)
                || self.require_confirmation(&receipt).await.is_ok()
            {
                confirmed.push(receipt);
            }
        }
        confirmed
    }

    /// Checks the block of a verified `receipt` against the current keys. If that block precedes rules
    /// version 5 or a gap in the history, this client's key must be able to read the entry.
    pub async fn confirm_receipt(&self, receipt: &Receipt) -> Result<Confirmation, ClientError> {
        self.refresh_key_history().await?;
        let header = &receipt.certificate.header;
        let query = QueryKind::BlockProof { height: header.height };
        if let Ok(QueryAnswer::BlockProof(proof)) = self.repeat_query(query).await {
            return Ok(match self.0.cluster.verify_block_proof(&proof, header) {
                true => Confirmation::Proven(proof),
                false if self.0.cluster.verifier.verify_block_proof(&proof, header.height) => {
                    Confirmation::Refuted
                }
                // A key change has arrived since the answer.
                false => return Err(ClientError::Timeout),
            });
        }
        let (position, entry) = (receipt.get_position(), &receipt.proof.entry);
        let answer =
            match self.read_agreed_answer(QueryKind::RowReceipt { position }, get_header).await {
                Err(ClientError::Refused(_)) if entry.is_execution() => {
                    self.read_agreed_answer(QueryKind::Lookup { id: entry.id }, get_header).await
                }
                result => result,
            }?;
        let is_equal = get_header(&answer).as_ref() == Some(header);
        Ok(if is_equal { Confirmation::Agreed } else { Confirmation::Refuted })
    }
}
