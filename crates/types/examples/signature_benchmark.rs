//! Prints the microseconds for each signature of the batch verifiers, by group size.

use std::time::Instant;

use wulan_types::{
    Ed25519, SignatureCheck, SignatureScheme, hash_value, verify_batch_with_avx2,
    verify_batch_with_ifma,
};

type Verifier = fn(&[SignatureCheck]) -> bool;

fn create_check(index: u32) -> SignatureCheck {
    let signer = Ed25519.create_signer(&hash_value("seed", &index).0);
    let digest = hash_value("message", &index);
    SignatureCheck { key: signer.get_public_key(), digest, signature: signer.sign_digest(&digest) }
}

fn verify_with_zebra(checks: &[SignatureCheck]) -> bool {
    let mut verifier = ed25519_zebra::batch::Verifier::new();
    for SignatureCheck { key, digest, signature } in checks {
        let message = [b"\x05wulan", &digest.0[..]].concat();
        verifier.queue((key.0.into(), signature.0.into(), &message));
    }
    verifier.verify(rand::rng()).is_ok()
}

fn main() {
    let checks: Vec<_> = (0..8_192).map(create_check).collect();
    let verifiers: [(&str, Verifier); 3] = [
        ("ifma", verify_batch_with_ifma),
        ("avx2", verify_batch_with_avx2),
        ("zebra", verify_with_zebra),
    ];
    for (name, verify) in verifiers {
        print!("{name}:");
        for group_size in [16, 64, 256, 512, 1_024, 2_048] {
            let measure_pass = |_| {
                let started_at = Instant::now();
                assert!(checks.chunks(group_size).all(verify));
                started_at.elapsed().as_secs_f64() * 1e6 / checks.len() as f64
            };
            print!(" {group_size}={:.1}", (0..3).map(measure_pass).fold(f64::MAX, f64::min));
        }
        println!();
    }
}
