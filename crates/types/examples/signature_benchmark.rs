//! Prints the microseconds for each signature of the batch verifiers, by group size.

use std::time::Instant;

use wulan_simd::ed25519::Verifier;
use wulan_types::{Ed25519, SignatureCheck, SignatureScheme, hash_value, verify_batch_with};

fn create_check(index: u32) -> SignatureCheck {
    let signer = Ed25519.create_signer(&hash_value("seed", &index).0);
    let digest = hash_value("message", &index);
    SignatureCheck { key: signer.get_public_key(), digest, signature: signer.sign_digest(&digest) }
}

fn print_costs(
    name: &str,
    checks: &[SignatureCheck],
    group_sizes: &[usize],
    verify: impl Fn(&[SignatureCheck]) -> bool,
) {
    print!("{name}:");
    for &group_size in group_sizes {
        let checks = &checks[..checks.len().min(64 * group_size) / group_size * group_size];
        let measure_pass = |_| {
            let started_at = Instant::now();
            assert!(checks.chunks(group_size).all(&verify));
            started_at.elapsed().as_secs_f64() * 1e6 / checks.len() as f64
        };
        print!(" {group_size}={:.1}", (0..9).map(measure_pass).fold(f64::MAX, f64::min));
    }
    println!();
}

fn main() {
    let checks: Vec<_> = (0..2_048).map(create_check).collect();
    for verifier in Verifier::list_supported().map(Some).chain([None]) {
        let name = verifier.map_or("library".into(), |verifier| format!("{verifier:?}"));
        let group_sizes = [1, 2, 4, 16, 64, 256, 1_024];
        print_costs(&name, &checks, &group_sizes, |group| verify_batch_with(verifier, group));
    }
    let checks = checks[..31].repeat(32);
    let verify_strictly = |group: &[_]| !Ed25519.verify_each_strictly(group).contains(&false);
    print_costs("strict", &checks, &[1], verify_strictly);
    Ed25519.register_member_keys(&Vec::from_iter(checks[..31].iter().map(|check| check.key)));
    print_costs("strict, with tables", &checks, &[31, 11, 4, 1], verify_strictly);
}
