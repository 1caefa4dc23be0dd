//! Single and batch verification agree with an independent ZIP-215 implementation, and the strict
//! rule rejects all on which libraries disagree.

use std::sync::Arc;

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest as _, Sha512};
use wulan_types::testing::{TestCluster, create_member};
use wulan_types::*;

fn create_message(digest: &Digest) -> Vec<u8> {
    [b"\x05wulan", &digest.0[..]].concat()
}

fn verify_with_zebra(check: &SignatureCheck) -> bool {
    ed25519_zebra::VerificationKey::try_from(check.key.0).is_ok_and(|key| {
        key.verify(&check.signature.0.into(), &create_message(&check.digest)).is_ok()
    })
}

fn create_valid_check(index: u8) -> SignatureCheck {
    let signer = Ed25519.create_signer(&[index; 32]);
    let digest = hash_bytes("test", &[index]);
    SignatureCheck { key: signer.get_public_key(), digest, signature: signer.sign_digest(&digest) }
}

/// Both libraries run on every processor, whichever `verify_all` selects there.
const VERIFIERS: [Verifier; 3] =
    [|checks| Ed25519.verify_all(checks), verify_batch_with_ifma, verify_batch_with_avx2];

type Verifier = fn(&[SignatureCheck]) -> bool;

/// Checks that every verifier gives the `expected` result, alone and in groups.
fn assert_result(check: SignatureCheck, expected: bool) {
    assert_eq!(verify_with_zebra(&check), expected, "reference result for {check:?}");
    assert!(expected || !Ed25519.verify_strictly(&check), "strict result for {check:?}");
    let mut batch: Vec<_> = (0..20).map(create_valid_check).collect();
    batch[7] = check;
    for group in [&batch[7..8], &batch[6..8], &batch[4..8], &batch] {
        let results = VERIFIERS.map(|verify| verify(group));
        assert_eq!(results, [expected; 3], "{check:?} in a group of {}", group.len());
    }
    let results = Ed25519.verify_each(&batch);
    assert!(
        results.iter().enumerate().all(|(index, &is_valid)| is_valid == (index != 7 || expected))
    );
}

fn join_signature(point: [u8; 32], scalar: [u8; 32]) -> Signature {
    Signature(std::array::from_fn(
        |index| if index < 32 { point[index] } else { scalar[index - 32] },
    ))
}

/// The 8 canonical and 6 non-canonical encodings of the points of small order.
fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let mut encodings: Vec<_> =
        EIGHT_TORSION.iter().map(|point| point.compress().to_bytes()).collect();
    let create_encoding = |first, fill, last| {
        std::array::from_fn(|index| [first, fill, last][index.min(1) + index / 31])
    };
    for (first, fill, last) in [
        (1, 0, 0x80),
        (0xec, 0xff, 0xff),
        (0xed, 0xff, 0x7f),
        (0xed, 0xff, 0xff),
        (0xee, 0xff, 0x7f),
        (0xee, 0xff, 0xff),
    ] {
        encodings.push(create_encoding(first, fill, last));
    }
    encodings
}

#[test]
fn accepts_all_small_order_vectors() {
    let encodings = list_small_order_encodings();
    for key in &encodings {
        for point in &encodings {
            assert_result(
                SignatureCheck {
                    key: PublicKey(*key),
                    digest: Digest([3; 32]),
                    signature: join_signature(*point, [0; 32]),
                },
                true,
            );
        }
    }
}

/// Signs `digest` with the commitment `nonce` × B + `torsion`.
fn sign_with_torsion(digest: Digest, nonce: Scalar, torsion: EdwardsPoint) -> SignatureCheck {
    let point = (EdwardsPoint::mul_base(&nonce) + torsion).compress().to_bytes();
    sign_with_commitment(digest, nonce, point)
}

/// Signs `digest` with the encoded commitment `point`, whose prime-order component is `nonce` × B.
fn sign_with_commitment(digest: Digest, nonce: Scalar, point: [u8; 32]) -> SignatureCheck {
    let secret = Scalar::from(12_345u64);
    let key = PublicKey((ED25519_BASEPOINT_POINT * secret).compress().to_bytes());
    sign_with_key(digest, (secret, key), nonce, point)
}

fn sign_with_key(
    digest: Digest,
    (secret, key): (Scalar, PublicKey),
    nonce: Scalar,
    point: [u8; 32],
) -> SignatureCheck {
    let hash = Sha512::new()
        .chain_update(point)
        .chain_update(key.0)
        .chain_update(create_message(&digest))
        .finalize();
    let scalar = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
    SignatureCheck { key, digest, signature: join_signature(point, scalar.to_bytes()) }
}

/// The cofactored equation accepts a key with a torsion component, for every challenge.
#[test]
fn accepts_keys_of_mixed_order() {
    let (secret, nonce) = (Scalar::from(12_345u64), Scalar::from(67_890u64));
    let point = EdwardsPoint::mul_base(&nonce).compress().to_bytes();
    for torsion in EIGHT_TORSION {
        let key = PublicKey((EdwardsPoint::mul_base(&secret) + torsion).compress().to_bytes());
        assert_result(sign_with_key(Digest([8; 32]), (secret, key), nonce, point), true);
    }
}

/// The small-order vectors hold for any challenge. With a key of prime order, the challenge counts.
#[test]
fn hashes_the_commitment_as_received() {
    let encodings = list_small_order_encodings();
    for point in &encodings {
        let check = sign_with_commitment(Digest([6; 32]), Scalar::ZERO, *point);
        assert!(!Ed25519.verify_strictly(&check));
        for substitute in &encodings {
            let mut altered = check;
            altered.signature.0[..32].copy_from_slice(substitute);
            assert_result(altered, substitute == point);
        }
    }
}

#[test]
fn only_the_strict_rule_rejects_torsion_in_the_commitment() {
    assert!(Ed25519.verify_strictly(&create_valid_check(1)));
    for (index, torsion) in EIGHT_TORSION.into_iter().enumerate() {
        for nonce in [Scalar::ZERO, Scalar::from(67_890u64)] {
            let check = sign_with_torsion(Digest([9; 32]), nonce, torsion);
            assert_result(check, true);
            assert_eq!(Ed25519.verify_strictly(&check), index == 0 && nonce != Scalar::ZERO);
        }
    }
}

#[test]
fn block_certificates_follow_the_strict_rule() {
    let header: BlockHeader = borsh::BorshDeserialize::deserialize(&mut &[0; 512][..]).unwrap();
    let cluster_id = Digest([4; 32]);
    for (torsion, expected) in [(EIGHT_TORSION[0], true), (EIGHT_TORSION[1], false)] {
        let check = sign_with_torsion(header.compute_digest(&cluster_id), Scalar::ONE, torsion);
        let committee = Committee {
            seats: wulan_types::Seat::list_first(1),
            shard_code: wulan_types::testing::TestCluster::new(4).committee.shard_code,
            transport_keys: Vec::new(),
            cluster_id,
            keys: vec![check.key],
            scheme: Arc::new(Ed25519),
            validity_before_us: 0,
            genesis_currency: None,
            handover: None,
        };
        let certificate =
            BlockCertificate { header: header.clone(), signatures: vec![(0, check.signature)] };
        assert_eq!(certificate.verify_signatures(&committee), expected);
    }
}

#[test]
fn genesis_refuses_keys_of_small_order() {
    let members = (0..4).map(|bank| create_member(&Ed25519, bank, 1, 0, 0)).collect();
    let mut genesis = Genesis { name: "test".into(), parameters: Parameters::default(), members };
    assert_eq!(genesis.validate_contents(), Ok(()));
    for encoding in list_small_order_encodings() {
        genesis.members[2].terminals = vec![PublicKey(encoding)];
        assert!(genesis.validate_contents().is_err_and(|error| error.0.contains("small order")));
    }
}

#[test]
fn rejects_altered_signatures() {
    let valid = create_valid_check(99);
    assert_result(valid, true);
    assert_result(SignatureCheck { digest: Digest([1; 32]), ..valid }, false);
    assert_result(SignatureCheck { key: create_valid_check(98).key, ..valid }, false);
    for index in 0..64 {
        let mut altered = valid;
        altered.signature.0[index] ^= 0x80;
        assert_result(altered, false);
    }
    // Adding the group order to the scalar keeps the equation true, but is not canonical.
    let (mut altered, mut carry) = (valid, 1);
    for (byte, order_byte) in altered.signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        carry += u16::from(*byte) + u16::from(order_byte);
        *byte = carry as u8;
        carry >>= 8;
    }
    assert_result(altered, false);
}

#[test]
fn rejects_errors_that_cancel_in_a_large_group() {
    let mut checks: Vec<_> = (0..=255).map(create_valid_check).collect();
    assert!(VERIFIERS.iter().all(|verify| verify(&checks) && verify(&[])));
    for (check, error) in checks.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
        let &[point, scalar] = check.signature.0.as_chunks().0 else { unreachable!() };
        let scalar = Scalar::from_bytes_mod_order(scalar) + error;
        check.signature = join_signature(point, scalar.to_bytes());
    }
    assert!(!VERIFIERS.iter().any(|verify| verify(&checks)));
}

#[test]
fn counts_only_distinct_members() {
    let members = (0..4).map(|bank| create_member(&Ed25519, bank, 0, 0, 0)).collect();
    let cluster = TestCluster::from_genesis(
        Genesis { name: "test".into(), parameters: Parameters::default(), members },
        Arc::new(Ed25519),
    );
    let digest = Digest([5; 32]);
    let sign = |id| (id, cluster.create_keyring(id).signer.sign_digest(&digest));
    for (signatures, expected) in [
        (vec![sign(0), sign(2)], true),
        (vec![sign(0)], false),
        (vec![sign(2), sign(2)], false),
        (vec![sign(0), sign(4)], false),
        (vec![sign(0), (1, sign(2).1)], false),
    ] {
        assert_eq!(cluster.committee.verify_set(digest, &signatures, 2), expected);
        assert_eq!(cluster.committee.verify_set_strictly(digest, &signatures, 2), expected);
    }
}

#[test]
fn quorums_intersect_in_a_correct_member_and_survive_the_faults() {
    for replica_count in MIN_REPLICAS..=MAX_REPLICAS {
        let (quorum, fault_bound) = (get_quorum(replica_count), get_fault_bound(replica_count));
        assert!(2 * quorum - replica_count > fault_bound, "n = {replica_count}");
        assert!(quorum <= replica_count - fault_bound, "n = {replica_count}");
    }
    assert_eq!((get_quorum(31), get_quorum(5)), (21, 4));
}

/// A committee of seven tolerates two faults, and both may be members of the genesis.
#[test]
fn signers_of_a_smaller_committee_must_exceed_the_current_fault_bound() {
    let cluster = TestCluster::new(4);
    let identities = TestCluster::new(7).genesis.list_identities();
    let admit_bank = |node: u16| MemberChange::Admit {
        bank: BankId(node),
        node,
        identity: identities[usize::from(node)].clone(),
        lane_position: 1,
    };
    let members = (4..7).map(admit_bank).collect();
    let change = KeyChange { number: 1, closed_day_count: 0, members };
    let successor = cluster.committee.create_successor(&testing::create_header(9, &[]), &change);
    let header = testing::create_header(1, &[]);
    let results = [2, 3].map(|signer_count| {
        let sign_header =
            |id| (id, cluster.create_keyring(id).sign_value(header.clone()).signature);
        let signatures = (0..signer_count).map(sign_header).collect();
        BlockCertificate { header: header.clone(), signatures }.is_unforgeable(&successor)
    });
    assert_eq!(results, [false, true]);
}
