//! Certified snapshots of the replicated state.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    BlockCertificate, Committee, Digest, Epoch, Height, Signable, SignatureSet, Threshold,
    hash_bytes,
};

/// The largest snapshot chunk.
pub const MAX_CHUNK_BYTES: usize = 4 * 1024 * 1024;

/// Describes the state after the last block of an epoch.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SnapshotManifest {
    pub height: Height,
    pub header_digest: Digest,
    /// The first epoch that the snapshot does not cover.
    pub next_epoch: Epoch,
    /// Each lane's latest executed position.
    pub lane_positions: Vec<u64>,
    pub chunk_digests: Vec<Digest>,
}

impl Signable for SnapshotManifest {
    const DOMAIN: &'static str = "snapshot";
}

/// Returns the digest that a manifest lists for `chunk`.
pub fn hash_chunk(chunk: &[u8]) -> Digest {
    hash_bytes("chunk", chunk)
}

/// A part of a snapshot.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Chunk {
    pub bytes: Bytes,
    /// [`hash_chunk`] of `bytes`.
    pub digest: Digest,
}

impl Chunk {
    /// Hashes `bytes`.
    pub fn new(bytes: impl Into<Bytes>) -> Self {
        let bytes = bytes.into();
        Self { digest: hash_chunk(&bytes), bytes }
    }
}

/// A manifest with f + 1 signatures, and the certificate of its last block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SnapshotCertificate {
    pub manifest: SnapshotManifest,
    pub signatures: SignatureSet,
    pub block: BlockCertificate,
}

impl SnapshotCertificate {
    /// Verifies both certificates, and that they name the same block.
    pub fn verify_signatures(&self, committee: &Committee) -> bool {
        self.find_signers(committee).is_some()
    }

    /// Returns the committee that has signed, if the certificate is valid. The snapshot of a change's
    /// block is the first that the new committee signs. Earlier releases had the old one sign it.
    pub fn find_signers<'a>(&self, committee: &'a Committee) -> Option<&'a Committee> {
        let (header, digest) =
            (&self.block.header, self.manifest.compute_digest(&committee.cluster_id));
        let is_valid = header.compute_digest(&committee.cluster_id) == self.manifest.header_digest
            && self.manifest.height == header.height
            && self.block.verify_signatures(committee);
        let successor = committee.find_successor(header);
        let mut candidates =
            successor.into_iter().chain(committee.find_signers(header)).filter(|_| is_valid);
        candidates.find(|signers| {
            signers.verify_set(
                digest,
                &self.signatures,
                signers.get_threshold(Threshold::ExecutionResult),
            )
        })
    }
}
