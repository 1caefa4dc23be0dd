//! Selects between two libraries for ZIP-215 verification, by the processor's instructions.
//!
//! One is fastest with AVX-512 IFMA, and has only scalar code for other x86-64 processors. The
//! other has AVX2 code, and takes keys that are already decompressed. See `journal/single-machine.md`.

use std::cell::RefCell;
use std::collections::HashMap;
use std::collections::hash_map::Entry;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier, ed25519};
use commonware_cryptography_curve25519::signing::VerifyingKey;

use crate::{PublicKey, SignatureCheck};

/// Both libraries put its length and itself before the digest.
const NAMESPACE: &[u8] = b"wulan";
/// The fixed cost of a batch exceeds its gain for fewer signatures.
const MIN_IFMA_BATCH_LENGTH: usize = 4;
const MIN_AVX2_BATCH_LENGTH: usize = 2;
/// The capacity of a table of 29 MB. A full table is cleared.
const MAX_CACHED_KEYS: usize = 114_688;

thread_local! {
    /// Unknown senders are verified on their own threads, so they cannot evict the others' keys.
    static DECOMPRESSED_KEYS: RefCell<HashMap<PublicKey, ed25519::PublicKey>> = RefCell::default();
}

/// Returns whether every check holds.
pub(crate) fn verify_batch(checks: &[SignatureCheck]) -> bool {
    if prefers_avx2() { verify_batch_with_avx2(checks) } else { verify_batch_with_ifma(checks) }
}

/// Returns whether [`verify_batch_with_avx2`] is the faster verifier on this processor.
fn prefers_avx2() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx2") && !is_x86_feature_detected!("avx512ifma");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Returns whether every check holds. It runs on any processor.
pub fn verify_batch_with_ifma(checks: &[SignatureCheck]) -> bool {
    let keys = checks.iter().map(|check| VerifyingKey::decode(Copying(&check.key.0)).ok());
    keys.collect::<Option<Vec<_>>>()
        .is_some_and(|keys| verify_with_keys(checks, &keys, MIN_IFMA_BATCH_LENGTH))
}

/// Returns whether every check holds. It runs on any processor.
pub fn verify_batch_with_avx2(checks: &[SignatureCheck]) -> bool {
    decompress_keys(checks)
        .is_some_and(|keys| verify_with_keys(checks, &keys, MIN_AVX2_BATCH_LENGTH))
}

fn verify_with_keys<K: BatchVerifier>(
    checks: &[SignatureCheck],
    keys: &[K],
    min_batch_length: usize,
) -> bool {
    let items = checks.iter().zip(keys).map(|(check, key)| {
        Some((key, K::Signature::decode(Copying(&check.signature.0)).ok()?, &check.digest.0))
    });
    let Some(items) = items.collect::<Option<Vec<_>>>() else { return false };
    if items.len() < min_batch_length {
        return items
            .iter()
            .all(|(key, signature, digest)| key.verify(NAMESPACE, *digest, signature));
    }
    K::verify_batch(
        &mut rand::rng(),
        &items,
        |_, (public_key, signature, digest)| BatchEntry {
            namespace: NAMESPACE,
            message: *digest,
            public_key: *public_key,
            signature,
        },
        &commonware_parallel::Sequential,
    )
}

fn decompress_keys(checks: &[SignatureCheck]) -> Option<Vec<ed25519::PublicKey>> {
    DECOMPRESSED_KEYS.with_borrow_mut(|cache| {
        if cache.len() + checks.len() > MAX_CACHED_KEYS {
            cache.clear();
        }
        let decompress_key = |check: &SignatureCheck| match cache.entry(check.key) {
            Entry::Occupied(entry) => Some(entry.get().clone()),
            Entry::Vacant(entry) => {
                Some(entry.insert(ed25519::PublicKey::decode(Copying(&check.key.0)).ok()?).clone())
            }
        };
        checks.iter().map(decompress_key).collect()
    })
}
