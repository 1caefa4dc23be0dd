//! Ed25519 keys and signatures. Single and batch verification both follow ZIP-215.
//! Signatures that go into receipts must also pass the strict rule.
//!
//! Only digests are signed. The Ed25519 message is `"\x05wulan"` followed by the digest.

use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

use crate::Digest;
use crate::batch_verification::verify_batch;
use crate::encoding::define_byte_string;

const MESSAGE_PREFIX: &[u8] = b"\x05wulan";
/// The y coordinates of the points of order 1, 2, 4 and 8, and the two non-canonical ones, as
/// their low and high 128 bits.
const SMALL_ORDER_COORDINATES: [(u128, u128); 7] = [
    (1, 0),
    (u128::MAX - 19, u128::MAX >> 1),
    (0, 0),
    (0xf098_eff2_89f4_c345_b027_b2c2_8f95_e826, 0x05fc_536d_8802_38b1_3933_c6d3_05ac_dfd5),
    (0x0f67_100d_760b_3cba_4fd8_4d3d_706a_17c7, 0x7a03_ac92_77fd_c74e_c6cc_392c_fa53_202a),
    (u128::MAX - 18, u128::MAX >> 1),
    (u128::MAX - 17, u128::MAX >> 1),
];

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

impl PublicKey {
    /// Returns whether the key has small order, as 32 zero bytes do. Anyone can sign for such a key.
    pub fn is_weak(&self) -> bool {
        has_small_order(&self.0)
    }
}

/// Checks the point that is encoded in the first 32 bytes of `bytes`.
fn has_small_order(bytes: &[u8]) -> bool {
    let [low, high, ..] = bytes.as_chunks().0 else { return false };
    let y = (u128::from_le_bytes(*low), u128::from_le_bytes(*high) & (u128::MAX >> 1));
    SMALL_ORDER_COORDINATES.contains(&y)
}

/// The claim that `key` signed `digest`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct SignatureCheck {
    pub key: PublicKey,
    pub digest: Digest,
    pub signature: Signature,
}

/// Returns the message of the Ed25519 signature on `digest`.
pub fn create_signed_message(digest: &Digest) -> Vec<u8> {
    [MESSAGE_PREFIX, &digest.0].concat()
}

/// Why a [`ClientSigner`] made no signature.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("cannot sign: {0}")]
pub struct SignerError(pub String);

/// A terminal or admin key. It may be in a device or a service, so signing can fail.
pub trait ClientSigner: Send + Sync {
    fn get_verifying_key(&self) -> PublicKey;
    /// Signs [`create_signed_message`] of `digest`.
    fn request_signature(&self, digest: &Digest) -> Result<Signature, SignerError>;
    /// Returns whether a signature waits for a device, and so must not hold a runtime's worker.
    fn is_blocking(&self) -> bool {
        true
    }
}

impl<T: Signer> ClientSigner for T {
    fn get_verifying_key(&self) -> PublicKey {
        self.get_public_key()
    }

    fn request_signature(&self, digest: &Digest) -> Result<Signature, SignerError> {
        Ok(self.sign_digest(digest))
    }

    fn is_blocking(&self) -> bool {
        false
    }
}

/// Holds one secret key in memory.
pub trait Signer: ClientSigner {
    fn get_public_key(&self) -> PublicKey;
    fn sign_digest(&self, digest: &Digest) -> Signature;
}

/// A signature algorithm. The product uses [`Ed25519`]; the simulator substitutes a faster one.
pub trait SignatureScheme: Send + Sync {
    fn create_signer(&self, seed: &[u8; 32]) -> Arc<dyn Signer>;

    /// Returns whether every check holds.
    fn verify_all(&self, checks: &[SignatureCheck]) -> bool;

    /// Returns whether every Ed25519 library accepts the signature.
    ///
    /// A signer can add a point of small order to its signature. ZIP-215 accepts the result, but
    /// OpenSSL, libsodium and Go do not. This rule has no batch form.
    fn verify_strictly(&self, check: &SignatureCheck) -> bool {
        self.verify_all(&[*check])
    }

    /// Returns the result on each check. Valid input costs one batch verification.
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

struct Ed25519Signer(Ed25519KeyPair);

impl Signer for Ed25519Signer {
    fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.public_key().as_ref().try_into().expect("a public key has 32 bytes"))
    }

    fn sign_digest(&self, digest: &Digest) -> Signature {
        let signature = self.0.sign(&create_signed_message(digest));
        Signature(signature.as_ref().try_into().expect("a signature has 64 bytes"))
    }
}

impl SignatureScheme for Ed25519 {
    fn create_signer(&self, seed: &[u8; 32]) -> Arc<dyn Signer> {
        let key = Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed");
        Arc::new(Ed25519Signer(key))
    }

    fn verify_strictly(&self, SignatureCheck { key, digest, signature }: &SignatureCheck) -> bool {
        let message = create_signed_message(digest);
        !key.is_weak()
            && !has_small_order(&signature.0)
            && UnparsedPublicKey::new(&ED25519, key.0).verify(&message, &signature.0).is_ok()
    }

    fn verify_all(&self, checks: &[SignatureCheck]) -> bool {
        verify_batch(checks)
    }
}
