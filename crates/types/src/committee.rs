//! The members' public keys, quorum sizes, and values that members sign.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Digest, Hasher, PublicKey, ReplicaId, Signature, SignatureCheck, SignatureScheme, Signer,
};

/// A value that is signed under its own domain tag.
pub trait Signable: BorshSerialize {
    const DOMAIN: &'static str;

    /// Returns the digest that a signature on this value covers.
    fn compute_digest(&self, cluster_id: &Digest) -> Digest {
        Hasher::new(Self::DOMAIN).add_value(cluster_id).add_value(self).finish()
    }
}

/// A value with one member's signature, not necessarily verified.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Signed<T> {
    pub value: T,
    pub signer: ReplicaId,
    pub signature: Signature,
}

/// Signatures on one digest, in strictly increasing order of signer.
pub type SignatureSet = Vec<(ReplicaId, Signature)>;

/// What is needed to verify members' signatures.
#[derive(Clone)]
pub struct Committee {
    pub cluster_id: Digest,
    pub keys: Vec<PublicKey>,
    pub scheme: Arc<dyn SignatureScheme>,
}

impl Committee {
    /// Returns n.
    pub fn get_size(&self) -> usize {
        self.keys.len()
    }

    /// Returns f, the number of members that may be faulty.
    pub fn get_fault_bound(&self) -> usize {
        get_fault_bound(self.get_size())
    }

    /// Returns the size of sets that pairwise share a correct member.
    pub fn get_quorum(&self) -> usize {
        get_quorum(self.get_size())
    }

    /// Returns f + 1, the size of sets that contain a correct member.
    pub fn get_weak_quorum(&self) -> usize {
        self.get_fault_bound() + 1
    }

    /// Returns f + 3, the number of holders of a partially replicated batch, its owner included.
    pub fn get_holder_count(&self) -> usize {
        self.get_fault_bound() + 3
    }

    /// Returns all member indexes.
    pub fn get_ids(&self) -> std::ops::Range<ReplicaId> {
        0..self.keys.len() as ReplicaId
    }

    /// Returns the check for one signature, or `None` if `signer` is not a member.
    pub fn create_check(
        &self,
        signer: ReplicaId,
        digest: Digest,
        signature: Signature,
    ) -> Option<SignatureCheck> {
        Some(SignatureCheck { key: *self.keys.get(usize::from(signer))?, digest, signature })
    }

    /// Returns the check for a signed value, or `None` if its signer is not a member.
    pub fn create_signed_check<T: Signable>(&self, signed: &Signed<T>) -> Option<SignatureCheck> {
        self.create_check(
            signed.signer,
            signed.value.compute_digest(&self.cluster_id),
            signed.signature,
        )
    }

    /// Verifies one member's signature.
    pub fn verify_signed<T: Signable>(&self, signed: &Signed<T>) -> bool {
        self.create_signed_check(signed).is_some_and(|check| self.scheme.verify_all(&[check]))
    }

    /// Returns the checks for `signatures` if they name at least `threshold` distinct members.
    pub fn create_set_checks(
        &self,
        digest: Digest,
        signatures: &[(ReplicaId, Signature)],
        threshold: usize,
    ) -> Option<Vec<SignatureCheck>> {
        if signatures.len() < threshold || !signatures.is_sorted_by(|left, right| left.0 < right.0)
        {
            return None;
        }
        signatures
            .iter()
            .map(|&(signer, signature)| self.create_check(signer, digest, signature))
            .collect()
    }

    /// Verifies that at least `threshold` distinct members signed `digest`, and no signature is invalid.
    pub fn verify_set(
        &self,
        digest: Digest,
        signatures: &[(ReplicaId, Signature)],
        threshold: usize,
    ) -> bool {
        self.create_set_checks(digest, signatures, threshold)
            .is_some_and(|checks| self.scheme.verify_all(&checks))
    }

    /// Like [`Self::verify_set`], by [`SignatureScheme::verify_strictly`].
    pub fn verify_set_strictly(
        &self,
        digest: Digest,
        signatures: &[(ReplicaId, Signature)],
        threshold: usize,
    ) -> bool {
        self.create_set_checks(digest, signatures, threshold)
            .is_some_and(|checks| checks.iter().all(|check| self.scheme.verify_strictly(check)))
    }
}

/// Returns f for `replica_count` members.
pub fn get_fault_bound(replica_count: usize) -> usize {
    replica_count.saturating_sub(1) / 3
}

/// Returns ⌈(n + f + 1) / 2⌉. This exceeds 2f + 1 unless n = 3f + 1.
pub fn get_quorum(replica_count: usize) -> usize {
    (replica_count + get_fault_bound(replica_count) + 1).div_ceil(2)
}

/// One member's view of the committee: the public keys and its own secret key.
#[derive(Clone)]
pub struct Keyring {
    pub committee: Arc<Committee>,
    pub own_id: ReplicaId,
    pub signer: Arc<dyn Signer>,
}

impl Keyring {
    /// Signs `value` as this member.
    pub fn sign_value<T: Signable>(&self, value: T) -> Signed<T> {
        let signature = self.signer.sign_digest(&value.compute_digest(&self.committee.cluster_id));
        Signed { value, signer: self.own_id, signature }
    }

    /// Returns the indexes of all other members.
    pub fn get_peers(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        let own_id = self.own_id;
        self.committee.get_ids().filter(move |&id| id != own_id)
    }
}

/// The destinations of a message. A replica never sends to itself.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Recipients {
    AllPeers,
    One(ReplicaId),
    Many(Vec<ReplicaId>),
}

impl Recipients {
    /// Lists the destinations of a message that `keyring`'s member sends.
    pub fn list_ids(&self, keyring: &Keyring) -> Vec<ReplicaId> {
        match self {
            Self::AllPeers => keyring.get_peers().collect(),
            Self::One(id) => keyring.get_peers().filter(|peer| peer == id).collect(),
            Self::Many(ids) => keyring.get_peers().filter(|peer| ids.contains(peer)).collect(),
        }
    }
}
