use std::sync::Arc;

use wulan_types::testing::{HashScheme, derive_seed};
use wulan_types::*;

use crate::HeightSignature;
use crate::certifier::SignatureCollector;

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
