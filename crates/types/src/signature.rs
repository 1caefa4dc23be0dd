//! Ed25519 keys and signatures. Single and batch verification both follow ZIP-215.
//!
//! Only digests are signed. The Ed25519 message is `"\x05wulan"` followed by the digest.

use std::sync::Arc;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;

use crate::Digest;
use crate::encoding::define_byte_string;

const NAMESPACE: &[u8] = b"wulan";

define_byte_string!(
    /// An Ed25519 public key.
    PublicKey,
    32
);
define_byte_string!(
    /// An Ed25519 signature.
    Signature,
    64
);

/// The claim that `key` signed `digest`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct SignatureCheck {
    pub key: PublicKey,
    pub digest: Digest,
    pub signature: Signature,
}

/// Holds one secret key.
pub trait Signer: Send + Sync {
    fn get_public_key(&self) -> PublicKey;
    fn sign_digest(&self, digest: &Digest) -> Signature;
}

/// A signature algorithm. The product uses [`Ed25519`]; the simulator substitutes a faster one.
pub trait SignatureScheme: Send + Sync {
    fn create_signer(&self, seed: &[u8; 32]) -> Arc<dyn Signer>;

    /// Returns whether every check holds.
    fn verify_all(&self, checks: &[SignatureCheck]) -> bool;

    /// Returns the verdict on each check. Valid input costs one batch verification.
    fn verify_each(&self, checks: &[SignatureCheck]) -> Vec<bool> {
        if self.verify_all(checks) {
            return vec![true; checks.len()];
        }
        // Bisection would cost more than this when a sender makes every signature invalid.
        checks.chunks(1).map(|check| self.verify_all(check)).collect()
    }
}

/// Ed25519 with vector instructions chosen at run time.
#[derive(Debug, Clone, Copy)]
pub struct Ed25519;

struct Ed25519Signer(signing::SigningKey);

impl Signer for Ed25519Signer {
    fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().as_ref().try_into().expect("a public key has 32 bytes"))
    }

    fn sign_digest(&self, digest: &Digest) -> Signature {
        let signature = self.0.sign(NAMESPACE, &digest.0);
        Signature(signature.as_ref().try_into().expect("a signature has 64 bytes"))
    }
}

fn convert_check(
    check: &SignatureCheck,
) -> Option<(signing::VerifyingKey, signing::Signature, &Digest)> {
    let key = signing::VerifyingKey::decode(Copying(&check.key.0)).ok()?;
    Some((key, signing::Signature::decode(Copying(&check.signature.0)).ok()?, &check.digest))
}

impl SignatureScheme for Ed25519 {
    fn create_signer(&self, seed: &[u8; 32]) -> Arc<dyn Signer> {
        let key = signing::SigningKey::decode(Copying(seed)).expect("any 32 bytes are a seed");
        Arc::new(Ed25519Signer(key))
    }

    fn verify_all(&self, checks: &[SignatureCheck]) -> bool {
        let Some(items) = checks.iter().map(convert_check).collect::<Option<Vec<_>>>() else {
            return false;
        };
        // The fixed cost of a batch exceeds its gain for very few signatures.
        if items.len() <= 3 {
            return items
                .iter()
                .all(|(key, signature, digest)| key.verify(NAMESPACE, &digest.0, signature));
        }
        signing::VerifyingKey::verify_batch(
            &mut rand::rng(),
            &items,
            |_, (public_key, signature, digest)| BatchEntry {
                namespace: NAMESPACE,
                message: &digest.0,
                public_key,
                signature,
            },
            &commonware_parallel::Sequential,
        )
    }
}
