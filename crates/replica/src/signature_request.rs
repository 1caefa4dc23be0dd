//! Signs stored headers for a member that lags behind a change of keys.

use wulan_storage::history::HistoryReader;
use wulan_types::{BlockHeader, Digest, Height, Keyring, Signable};

use crate::HeightSignature;

/// The most signatures in answer to one such message.
pub(crate) const MAX_SIGNATURE_COUNT: usize = 64;

/// A peer's unverified `headers`, in descending order, with the own keys of their committee.
pub(crate) struct SignatureRequest {
    pub(crate) keyring: Keyring,
    pub(crate) change_digest: Digest,
    pub(crate) snapshot_height: Height,
    pub(crate) headers: Vec<BlockHeader>,
}

impl SignatureRequest {
    /// Signs the lowest headers, if all descend from the key change or from a stored block. It signs
    /// none if `store` has the lowest block, whose certificate the peer can download.
    pub fn sign_headers(&self, store: &dyn HistoryReader) -> Option<Vec<HeightSignature>> {
        let (highest, lowest) = (self.headers.first()?, self.headers.last()?);
        let get_digest =
            |header: &BlockHeader| header.compute_digest(&self.keyring.committee.cluster_id);
        let has_stored_child = || {
            let child = store.read_block(highest.height + 1);
            child.is_ok_and(|(block, _)| block.header.parent == get_digest(highest))
        };
        let is_proven = self.headers.windows(2).all(|pair| pair[0].parent == get_digest(&pair[1]))
            && (get_digest(highest) == self.change_digest || has_stored_child());
        if !is_proven || store.read_block(lowest.height).is_ok() {
            return None;
        }
        let skipped =
            self.headers.iter().rev().filter(|header| header.height <= self.snapshot_height);
        let signatures = skipped.take(MAX_SIGNATURE_COUNT).map(|header| {
            let (height, digest) = (header.height, get_digest(header));
            HeightSignature { height, digest, signature: self.keyring.signer.sign_digest(&digest) }
        });
        Some(signatures.collect())
    }
}
