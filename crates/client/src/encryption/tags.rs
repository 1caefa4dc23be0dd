//! Content tags under a bank's tag key. They are equal in every retry, and let no rival test a guess.
//!
//! A tag is the encryption of the plain digest, not a MAC of it. So a terminal can convert a stored
//! request's tag to another key without the remittance.

use aes::cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyInit};
use aes::{Aes256, Block};
use wulan_types::{
    ContentRule, ContentTag, Digest, ListDeclaration, ReferencedTransfer, hash_bytes, hash_value,
};

use super::Secret;

#[derive(Clone, Copy)]
pub(super) struct TagKey {
    pub digest: Digest,
    pub secret: Secret,
}

impl From<Secret> for TagKey {
    fn from(secret: Secret) -> Self {
        Self { digest: secret.compute_tag_key_digest(), secret }
    }
}

impl Secret {
    /// Returns what a bank publishes of a tag key.
    pub fn compute_tag_key_digest(self) -> Digest {
        hash_bytes("tag-key", &self.0)
    }
}

/// Names a reference or a list, so that equal contents have unrelated tags under different ones.
#[derive(Clone, Copy)]
pub(super) struct TagScope(Digest);

impl TagScope {
    pub fn from_transfer(cluster_id: &Digest, transfer: &ReferencedTransfer) -> Self {
        Self(hash_value("tagged-payment", &(cluster_id, &transfer.reference)))
    }

    pub fn from_list(cluster_id: &Digest, list: &ListDeclaration) -> Self {
        Self(hash_value("tagged-list", &(cluster_id, list.list_id, list.date)))
    }
}

/// Returns the digest that stands for the remittance of `transfer`, as a tag.
pub(super) fn create_remittance_tag(transfer: &ReferencedTransfer) -> ContentTag {
    ContentTag { rule: ContentRule::REMITTANCE, digest: transfer.remittance_digest }
}

impl TagKey {
    fn create_cipher(&self, scope: TagScope, rule: ContentRule) -> Aes256 {
        Aes256::new(&self.secret.derive_bytes("content-tag", &(scope.0, rule)).into())
    }

    /// The two blocks are the halves of a hash, so they need no chaining.
    pub fn encrypt_tag(
        &self,
        scope: TagScope,
        ContentTag { rule, mut digest }: ContentTag,
    ) -> Digest {
        self.create_cipher(scope, rule).encrypt_blocks(Block::slice_as_chunks_mut(&mut digest.0).0);
        digest
    }

    /// With another key than that of `tag`, the digest is random.
    pub fn decrypt_tag(&self, scope: TagScope, tag: ContentTag) -> ContentTag {
        let (rule, mut digest) = (tag.rule.get_base_rule(), tag.digest);
        self.create_cipher(scope, rule).decrypt_blocks(Block::slice_as_chunks_mut(&mut digest.0).0);
        ContentTag { rule, digest }
    }
}
