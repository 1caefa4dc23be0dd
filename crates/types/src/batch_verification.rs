//! ZIP-215 batch verification for x86-64 processors without AVX-512 IFMA.
//!
//! There, the main library has only scalar code, while `curve25519-dalek` has AVX2 code. Unlike
//! `ed25519-zebra`, this module decompresses each key once. See `journal/single-machine.md`.

use std::collections::HashMap;
use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use parking_lot::RwLock;
use sha2::{Digest as _, Sha512};

use crate::signature::MESSAGE_PREFIX;
use crate::{PublicKey, SignatureCheck};

/// The capacity of a table of 25 MB. A full table is cleared.
const MAX_CACHED_KEYS: usize = 114_688;

static KEY_POINTS: LazyLock<RwLock<HashMap<PublicKey, EdwardsPoint>>> =
    LazyLock::new(RwLock::default);

/// Returns whether [`verify_batch_with_avx2`] is the faster verifier on this processor.
pub(crate) fn prefers_avx2() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx2") && !is_x86_feature_detected!("avx512ifma");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// Returns whether every check holds. It runs on any processor.
pub fn verify_batch_with_avx2(checks: &[SignatureCheck]) -> bool {
    sum_equations(checks).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// Returns the sum of z (R + k A - s B) over `checks`, with a random 128-bit z for each, or `None`
/// if an encoding is invalid.
fn sum_equations(checks: &[SignatureCheck]) -> Option<EdwardsPoint> {
    let mut points = Vec::with_capacity(2 * checks.len() + 1);
    let mut scalars = Vec::with_capacity(2 * checks.len() + 1);
    let mut base_scalar = Scalar::ZERO;
    for (check, key_point) in checks.iter().zip(decompress_keys(checks)?) {
        let [commitment, response] = check.signature.0.as_chunks().0 else { return None };
        let hash = Sha512::new()
            .chain_update(commitment)
            .chain_update(check.key.0)
            .chain_update(MESSAGE_PREFIX)
            .chain_update(check.digest.0);
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
        let weight = Scalar::from(rand::random::<u128>());
        base_scalar -= weight * Scalar::from_canonical_bytes(*response).into_option()?;
        points.extend([CompressedEdwardsY(*commitment).decompress()?, key_point]);
        scalars.extend([weight, weight * challenge]);
    }
    points.push(ED25519_BASEPOINT_POINT);
    scalars.push(base_scalar);
    Some(EdwardsPoint::vartime_multiscalar_mul(&scalars, &points))
}

fn decompress_keys(checks: &[SignatureCheck]) -> Option<Vec<EdwardsPoint>> {
    let cached_points: Vec<_> = {
        let cache = KEY_POINTS.read();
        checks.iter().map(|check| cache.get(&check.key).copied()).collect()
    };
    let mut new_points = Vec::new();
    let resolve_point = |(check, cached_point): (&SignatureCheck, Option<EdwardsPoint>)| {
        cached_point.or_else(|| {
            let point = CompressedEdwardsY(check.key.0).decompress()?;
            new_points.push((check.key, point));
            Some(point)
        })
    };
    let points = checks.iter().zip(cached_points).map(resolve_point).collect::<Option<_>>()?;
    if !new_points.is_empty() {
        let mut cache = KEY_POINTS.write();
        if cache.len() + new_points.len() > MAX_CACHED_KEYS {
            cache.clear();
        }
        cache.extend(new_points);
    }
    Some(points)
}
