//! Receipts whose signers have since replaced their keys. A holder of those keys can make one up.

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream};
use wulan_types::{
    BlockHeader, BlockProof, Committee, Digest, QueryAnswer, QueryKind, Receipt, Refusal,
    ReplicaSet, Signable, Threshold,
};

use crate::agreement::ReplicaPoll;
use crate::payments::RECEIPT_CONCURRENCY;
use crate::{Client, ClientError, Cluster, FetchedReceipts};

/// What the current members say of a receipt's block.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Confirmation {
    /// Anyone can check that with [`Cluster::verify_block_proof`].
    Proven(Box<BlockProof>),
    /// f + 1 of them have served the block or signed it with a current key. No proof of it exists.
    Agreed,
    /// The ledger has another block at that height, or has the request in another block.
    Refuted,
}

impl Cluster {
    /// Verifies the Merkle path, and f + 1 signatures that a holder of retired keys cannot have made.
    /// The caller compares the entry with its request.
    pub fn verify_receipt(&self, receipt: &Receipt) -> bool {
        self.verify_receipt_signatures(receipt) && !self.has_retired_signers(receipt)
    }

    /// Like [`Self::verify_receipt`], but also accepts a receipt that [`Self::has_retired_signers`].
    pub fn verify_receipt_signatures(&self, receipt: &Receipt) -> bool {
        self.verifier.verify_receipt(receipt)
    }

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

/// Returns whether f + 1 members vouch for the block of `receipt`, or for another answer. A member
/// vouches by its answer, or by a signature with a key that it still has.
fn count_witnesses(
    poll: &ReplicaPoll,
    committee: &Committee,
    receipt: &Receipt,
) -> Option<Confirmation> {
    let header = &receipt.certificate.header;
    let mut supporters = receipt.certificate.list_current_signers(committee);
    let mut opponents = ReplicaSet::default();
    for (replica, result) in poll.list_results() {
        let (witnesses, signers) = match result {
            Ok(QueryAnswer::Receipt(own)) => (
                if own.certificate.header == *header { &mut supporters } else { &mut opponents },
                own.certificate.list_current_signers(committee),
            ),
            Ok(_) => (&mut opponents, ReplicaSet::default()),
            Err(_) => continue,
        };
        *witnesses = witnesses.unite(signers);
        witnesses.insert(replica);
    }
    let threshold = poll.get_threshold(Threshold::ExecutionResult);
    [(opponents, Confirmation::Refuted), (supporters, Confirmation::Agreed)]
        .into_iter()
        .find_map(|(witnesses, result)| (witnesses.get_count() >= threshold).then_some(result))
}

fn reject_forgery(receipt: &Receipt, confirmation: Confirmation) -> Result<(), ClientError> {
    match confirmation {
        Confirmation::Refuted => Err(ClientError::ForgedReceipt(receipt.get_position())),
        _ => Ok(()),
    }
}

impl Client {
    /// Fails unless current keys have signed the verified `receipt`, or confirm its block.
    pub async fn require_confirmation(&self, receipt: &Receipt) -> Result<(), ClientError> {
        if !self.0.cluster.has_retired_signers(receipt) {
            return Ok(());
        }
        // Boxed, so that the futures of all other requests stay small.
        reject_forgery(receipt, Box::pin(self.confirm_receipt(receipt)).await?)
    }

    /// Removes the receipts that [`Self::require_confirmation`] refuses, and records the cause.
    pub(crate) async fn remove_unconfirmed_receipts(&self, fetched: &mut FetchedReceipts) {
        let cluster = &self.0.cluster;
        let mut blocks = BTreeMap::<Digest, Vec<Receipt>>::new();
        for (_, receipt) in
            fetched.receipts.extract_if(.., |_, own| cluster.has_retired_signers(own))
        {
            let digest = receipt.certificate.header.compute_digest(cluster.get_id());
            blocks.entry(digest).or_default().push(receipt);
        }
        if blocks.is_empty() {
            return;
        }
        if let Err(error) = self.refresh_key_history().await {
            return fetched.add_error(error);
        }
        let confirm_block = |receipts: Vec<Receipt>| async move {
            reject_forgery(&receipts[0], self.confirm_block(&receipts[0]).await?).map(|()| receipts)
        };
        let mut results = stream::iter(Vec::from_iter(blocks.into_values()))
            .map(confirm_block)
            .buffer_unordered(RECEIPT_CONCURRENCY);
        while let Some(result) = results.next().await {
            match result {
                Ok(receipts) => fetched
                    .receipts
                    .extend(receipts.into_iter().map(|own| (own.get_position(), own))),
                // An outage costs one timeout, not one for each block.
                Err(error @ ClientError::Timeout) => return fetched.add_error(error),
                Err(error) => fetched.add_error(error),
            }
        }
    }

    /// Returns the `receipts` that [`Self::require_confirmation`] accepts.
    pub(crate) async fn filter_confirmed_receipts(
        &self,
        receipts: Vec<Receipt>,
    ) -> FetchedReceipts {
        let receipts = receipts.into_iter().map(|own| (own.get_position(), own)).collect();
        let mut fetched = FetchedReceipts { receipts, error: None };
        self.remove_unconfirmed_receipts(&mut fetched).await;
        fetched
    }

    /// Checks the block of a verified `receipt` against the current keys. If that block precedes rules
    /// version 5 or a gap in the history, this client's key must be able to read the entry. It
    /// fails with [`ClientError::UnconfirmedReceipt`] if too few members have the block.
    pub async fn confirm_receipt(&self, receipt: &Receipt) -> Result<Confirmation, ClientError> {
        self.refresh_key_history().await?;
        self.confirm_block(receipt).await
    }

    async fn confirm_block(&self, receipt: &Receipt) -> Result<Confirmation, ClientError> {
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
        let mut result = self.poll_witnesses(QueryKind::RowReceipt { position }, receipt).await;
        if matches!(result, Err(ClientError::Refused(_))) && entry.is_execution() {
            result = self.poll_witnesses(QueryKind::Lookup { id: entry.id }, receipt).await;
        }
        match result {
            Err(ClientError::Refused(Refusal::TooOld)) => {
                Err(ClientError::UnconfirmedReceipt(position))
            }
            result => result,
        }
    }

    async fn poll_witnesses(
        &self,
        query: QueryKind,
        receipt: &Receipt,
    ) -> Result<Confirmation, ClientError> {
        let mut poll = ReplicaPoll::new(self, query);
        loop {
            poll.receive_result().await?;
            if let Some(result) = count_witnesses(&poll, &self.0.cluster.get_committee(), receipt) {
                return Ok(result);
            }
        }
    }
}
