//! Ed25519 verification: `wulan-simd` for groups and for members' keys, and libraries for the rest.
//!
//! See `journal/simd.md`.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier, Hasher as _, Sha512, ed25519};
use commonware_cryptography_curve25519::signing::VerifyingKey;
use commonware_parallel::Sequential;
use parking_lot::RwLock;
use wulan_simd::ed25519::{Equation, KeyTable, Verifier};

use crate::{PublicKey, SignatureCheck, create_signed_message};

/// The library puts its length and itself before the digest.
const NAMESPACE: &[u8] = b"wulan";
/// The fixed cost of a library's batch exceeds its gain for fewer signatures.
const MIN_BATCH_LENGTH: usize = 3;
/// A batch of more signatures is cheaper than their tables.
const MAX_TABLE_GROUP_LENGTH: usize = 48;
/// A table costs about as much as this many verifications without it.
const MIN_TABLE_USE_COUNT: u32 = 16;
/// Twice the largest committee. A full registry keeps only the latest committee.
const MAX_MEMBER_KEY_COUNT: usize = 2 * crate::MAX_REPLICAS;

static VERIFIER: LazyLock<Option<Verifier>> = LazyLock::new(|| Verifier::list_supported().next());
/// Only time depends on whether a key is here.
static MEMBER_KEYS: LazyLock<RwLock<HashMap<PublicKey, Arc<MemberKey>>>> =
    LazyLock::new(RwLock::default);

#[derive(Default)]
struct MemberKey {
    use_count: AtomicU32,
    table: OnceLock<Option<KeyTable>>,
}

impl MemberKey {
    fn get_table(&self, verifier: Verifier, key: &PublicKey) -> Option<&KeyTable> {
        if self.table.get().is_none()
            && self.use_count.fetch_add(1, Ordering::Relaxed) < MIN_TABLE_USE_COUNT
        {
            return None;
        }
        self.table.get_or_init(|| verifier.create_table(&key.0)).as_ref()
    }
}

pub(crate) fn register_member_keys(keys: &[PublicKey]) {
    let mut members = MEMBER_KEYS.write();
    if members.len() + keys.len() > MAX_MEMBER_KEY_COUNT {
        members.retain(|key, _| keys.contains(key));
    }
    keys.iter().for_each(|key| _ = members.entry(*key).or_default());
}

fn create_equations(checks: &[SignatureCheck]) -> impl Iterator<Item = Equation> {
    const INPUT_LENGTH: usize = 64 + 1 + NAMESPACE.len() + 32;
    let create_input = |SignatureCheck { key, digest, signature }: &SignatureCheck| {
        let mut input = [NAMESPACE.len() as u8; INPUT_LENGTH];
        input[..32].copy_from_slice(&signature.0[..32]);
        input[32..64].copy_from_slice(&key.0);
        input[65..INPUT_LENGTH - 32].copy_from_slice(NAMESPACE);
        input[INPUT_LENGTH - 32..].copy_from_slice(&digest.0);
        input
    };
    let inputs = Vec::from_iter(checks.iter().map(create_input));
    checks.iter().zip(Sha512::hash_many(&inputs, &Sequential)).map(|(check, challenge)| {
        let halves = check.signature.0.as_chunks().0;
        let (commitment, response) = (halves[0], halves[1]);
        Equation { key: check.key.0, commitment, response, challenge: challenge.0 }
    })
}

/// Returns for each check whether it holds without the cofactor, if all keys have tables.
fn verify_with_tables(checks: &[SignatureCheck]) -> Option<Vec<bool>> {
    let verifier = (*VERIFIER)?;
    let members: Vec<_> = {
        let members = MEMBER_KEYS.read();
        checks.iter().map(|check| members.get(&check.key).cloned()).collect::<Option<_>>()?
    };
    // Every key counts its use, even if an earlier one has no table yet.
    let tables =
        members.iter().zip(checks).map(|(member, check)| member.get_table(verifier, &check.key));
    let tables: Vec<_> = Vec::from_iter(tables).into_iter().collect::<Option<_>>()?;
    Some(verifier.verify_each(&Vec::from_iter(tables.into_iter().zip(create_equations(checks)))))
}

/// Returns for each check whether it holds without the cofactor.
pub(crate) fn verify_without_cofactor(checks: &[SignatureCheck]) -> Vec<bool> {
    let verify_check = |SignatureCheck { key, digest, signature }: &SignatureCheck| {
        let message = create_signed_message(digest);
        UnparsedPublicKey::new(&ED25519, key.0).verify(&message, &signature.0).is_ok()
    };
    verify_with_tables(checks).unwrap_or_else(|| checks.iter().map(verify_check).collect())
}

/// Returns whether every check holds under ZIP-215.
pub(crate) fn verify_batch(checks: &[SignatureCheck]) -> bool {
    // ZIP-215 accepts more than the tables do, so their failure decides nothing.
    if checks.len() <= MAX_TABLE_GROUP_LENGTH
        && verify_with_tables(checks).is_some_and(|results| !results.contains(&false))
    {
        return true;
    }
    let verifier = VERIFIER.filter(|verifier| checks.len() >= verifier.get_min_batch_length());
    verify_batch_with(verifier, checks)
}

/// Returns whether every check holds under ZIP-215. Without a `verifier` it uses a library.
pub fn verify_batch_with(verifier: Option<Verifier>, checks: &[SignatureCheck]) -> bool {
    match verifier {
        Some(verifier) => verifier.verify_batch(&Vec::from_iter(create_equations(checks))),
        None if prefers_avx2_library() => verify_with_library::<ed25519::PublicKey>(checks),
        None => verify_with_library::<VerifyingKey>(checks),
    }
}

/// The other library has code for AVX-512 IFMA and NEON, but only scalar code for AVX2.
fn prefers_avx2_library() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx2") && !is_x86_feature_detected!("avx512ifma");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

fn verify_with_library<K: BatchVerifier + commonware_codec::Read<Cfg = ()>>(
    checks: &[SignatureCheck],
) -> bool {
    let decode_check = |SignatureCheck { key, digest, signature }: &SignatureCheck| {
        let signature = K::Signature::decode(Copying(&signature.0)).ok()?;
        Some((K::decode(Copying(&key.0)).ok()?, signature, digest.0))
    };
    let Some(items) = checks.iter().map(decode_check).collect::<Option<Vec<_>>>() else {
        return false;
    };
    if items.len() < MIN_BATCH_LENGTH {
        return items
            .iter()
            .all(|(key, signature, digest)| key.verify(NAMESPACE, digest, signature));
    }
    K::verify_batch(
        &mut rand::rng(),
        &items,
        |_, (public_key, signature, digest)| BatchEntry {
            namespace: NAMESPACE,
            message: digest,
            public_key,
            signature,
        },
        &Sequential,
    )
}
