use std::sync::Arc;

use wulan_types::testing::{HashScheme, TestCluster, derive_seed};
use wulan_types::*;

use crate::HeightSignature;
use crate::certifier::{Certifier, SignatureCollector};
use crate::executor::{BlockExecutor, ExecutedBlock};

/// Accepts every signature, except under the strict rule.
struct LenientScheme;

impl SignatureScheme for LenientScheme {
    fn create_signer(&self, seed: &[u8; 32]) -> Arc<dyn Signer> {
        HashScheme.create_signer(seed)
    }

    fn verify_all(&self, _: &[SignatureCheck]) -> bool {
        true
    }

    fn verify_strictly(&self, check: &SignatureCheck) -> bool {
        HashScheme.verify_all(&[*check])
    }
}

#[test]
fn certificate_holds_only_strictly_valid_first_signatures() {
    let signers = [0, 1, 2, 3].map(|id| HashScheme.create_signer(&derive_seed("signing", id, 0)));
    let keys = signers.iter().map(|signer| signer.get_public_key()).collect();
    let committee = Committee {
        transport_keys: Vec::new(),
        cluster_id: Digest([0; 32]),
        keys,
        scheme: Arc::new(LenientScheme),
        validity_before_us: 0,
        genesis_currency: None,
        handover: None,
    };
    let digest = Digest([1; 32]);
    let signatures = signers.map(|signer| signer.sign_digest(&digest));
    let mut collector = SignatureCollector::default();
    let mut add_signature = |signer: ReplicaId, signature| {
        collector.add_signature(signer, HeightSignature { height: 1, digest, signature });
        collector.create_set(&committee, digest)
    };
    assert_eq!(add_signature(3, signatures[3]), None);
    assert_eq!(add_signature(3, signatures[3]), None);
    assert_eq!(add_signature(0, signatures[2]), None);
    assert_eq!(add_signature(0, signatures[0]), None);
    assert_eq!(add_signature(1, signatures[1]), Some(vec![(1, signatures[1]), (3, signatures[3])]));

    // A successor has a try of its own, and its member still counts once.
    let mut collector = SignatureCollector::default();
    for (member, key_generation, index) in [(0, 0, 2), (3, 0, 3), (3, 1, 3), (0, 1, 0)] {
        assert_eq!(collector.create_set(&committee, digest), None);
        let signature = HeightSignature { height: 1, digest, signature: signatures[index] };
        collector.add_signature(Author { member, key_generation, incarnation: 0 }, signature);
    }
    let expected = vec![(0, signatures[0]), (3, signatures[3])];
    assert_eq!(collector.create_set(&committee, digest), Some(expected));
}

/// Returns how many blocks execute without a certificate, if each has `entry_count` entries of 128,000 bytes.
fn count_uncertified_blocks(entry_count: usize) -> usize {
    let cluster = TestCluster::new(4);
    let mut executor = BlockExecutor::from_genesis(&cluster.genesis, cluster.committee.cluster_id);
    let addresses = Addresses { peer_address: "a".repeat(128_000), client_address: "".into() };
    let operation = Operation::Bank(BankAction::SetAddresses(addresses).into());
    let admin = cluster.create_signer("admin", 0, 0);
    let request = Request::sign(&*admin, &cluster.committee.cluster_id, 1, operation, &[]).unwrap();
    executor.execute_tentatively(&cluster.committee, Default::default(), Vec::new()).unwrap();
    let mut block =
        executor.commit_block(&cluster.committee, &cluster.genesis.parameters).unwrap().block;
    Arc::make_mut(&mut block).entries = vec![Entry::new(&request, Outcome::Applied); entry_count];
    let mut certifier = Certifier::new(0, 0);
    let mut block_count = 0;
    while certifier.has_capacity() {
        let executed = ExecutedBlock {
            logged_request_count: 0,
            block: block.clone(),
            batches: Vec::new(),
            header_digest: Digest::default(),
            tree: MerkleTree::new(&block.entries[..0]),
            refusals: Vec::new(),
            is_snapshot_due: false,
        };
        certifier.add_block(0, executed, 0);
        block_count += 1;
    }
    certifier.skip_to(0, block.header.height);
    assert!(certifier.has_capacity());
    block_count
}

#[test]
fn uncertified_blocks_are_bounded_in_count_and_in_bytes() {
    assert_eq!([0, 100].map(count_uncertified_blocks), [256, 21]);
}
