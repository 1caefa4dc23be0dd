//! The test vectors of `docs/wire-format.md` are what the code produces.

use std::sync::Arc;

use wulan_types::testing::{TestCluster, create_member, derive_seed};
use wulan_types::*;

fn create_cluster() -> TestCluster {
    let members = (0..4).map(|bank| create_member(&Ed25519, bank, 1, 2, 1_000)).collect();
    let parameters = Parameters { policy: Policy::Learned, ..Parameters::default() };
    TestCluster::from_genesis(
        Genesis { name: "vectors".into(), parameters, members },
        Arc::new(Ed25519),
    )
}

fn create_vectors() -> Vec<(&'static str, String)> {
    let cluster = create_cluster();
    let cluster_id = cluster.committee.cluster_id;
    let terminal = cluster.create_signer("terminal", 0, 0);
    let created_at = 1_800_000_000 * SECOND;
    let transfer = Operation::Transfer {
        from: AccountId { bank: BankId(0), number: 1 },
        to: AccountId { bank: BankId(2), number: 0 },
        amount: 250,
    };
    let sign_request = |offset| {
        Request::sign(&*terminal, &cluster_id, created_at + offset, transfer.clone(), b"invoice 7")
            .expect("the request is small")
    };
    let entries = [1, 0, 2].map(sign_request).map(|request| Entry {
        id: request.id,
        request_digest: request.digest,
        operation: request.operation.clone(),
        outcome: Outcome::Settled,
    });
    let tree = MerkleTree::new(&entries);
    let header = BlockHeader {
        height: 9,
        epoch: 2,
        slot: 3,
        protocol: ProtocolKind::Zyzzyva,
        parent: Digest([1; 32]),
        cut_digest: Digest([2; 32]),
        ledger_time: created_at,
        entry_count: 3,
        entries_root: tree.get_root(),
        summary_digest: Digest([3; 32]),
        decision_digest: None,
        ends_epoch: false,
    };
    let header_digest = header.compute_digest(&cluster_id);
    let signatures = [1, 3]
        .map(|id| (id, cluster.create_keyring(id).signer.sign_digest(&header_digest)))
        .to_vec();
    let proof = EntryProof { entry: entries[1].clone(), index: 1, path: tree.create_path(1) };
    let receipt = Receipt::new(proof, BlockCertificate { header, signatures });
    assert!(receipt.verify_proof(&cluster.committee));
    let request = sign_request(0);
    let query = SignedQuery::sign(
        &*terminal,
        &cluster_id,
        created_at,
        QueryKind::Lookup { id: request.id },
    )
    .expect("a key in memory always signs");
    let remittance = Vec::from_iter((0..854).map(|index| (index % 251) as u8));
    let compute_coded_digest = |shard_count: usize| {
        let sign_digest = |digest: &Digest| Ok::<_, DecodeError>(terminal.sign_digest(digest));
        let (code, id) = (shard_count.try_into().ok(), RequestId { nonce: 1, ..request.id });
        Request::create_signed(&cluster_id, code, id, transfer.clone(), &remittance, sign_digest)
            .map(|request| {
                let root = &request.get_bytes()[request.get_bytes().len() - 80..][..16];
                format!("{} {}", hex::encode(root), request.digest)
            })
            .expect("the request is small")
    };
    let remittance = Vec::from_iter(0..120);
    let coded = Request::sign_for_committee(
        &*terminal,
        &cluster.committee,
        created_at,
        1,
        transfer.clone(),
        &remittance,
    );
    let payments = [sign_request(0), coded.expect("the request is small")];
    let sign_digest = |digest: &Digest| Ok::<_, DecodeError>(terminal.sign_digest(digest));
    let bundle =
        Request::create_bundle(cluster.committee.get_shard_code(), [7; 16], &payments, sign_digest)
            .expect("the payments have one terminal");
    vec![
        ("genesis", serde_json::to_string(&cluster.genesis).expect("a genesis is valid JSON")),
        ("cluster_id", cluster_id.to_string()),
        ("terminal_seed", hex::encode(derive_seed("terminal", 0, 0))),
        ("request", hex::encode(request.get_bytes())),
        ("request_digest", request.digest.to_string()),
        ("header_digest", header_digest.to_string()),
        ("receipt_message", hex::encode(encode(&ServerMessage::Receipt(Box::new(receipt))))),
        ("lookup_message", hex::encode(encode(&ClientMessage::Query(query)))),
        ("coded_4", compute_coded_digest(4)),
        ("coded_7", compute_coded_digest(7)),
        ("coded_31", compute_coded_digest(31)),
        ("bundle", hex::encode(bundle.get_bytes())),
        ("bundle_digest", bundle.get_signed_digest().to_string()),
        ("extracted", hex::encode(bundle.list_payments()[0].get_bytes())),
    ]
}

#[test]
fn documented_vectors_match_the_code() {
    let expected: String =
        create_vectors().iter().map(|(name, value)| format!("{name} = {value}\n")).collect();
    assert!(
        include_str!("../../../docs/wire-format.md").contains(&expected),
        "the page must hold:\n{expected}"
    );
}

/// The independent checker verifies these proofs: from a whole request, and from two sets of shards.
#[test]
fn stored_proofs_of_inconsistent_encodings_match_the_code() {
    let cluster = create_cluster();
    let (committee, keyring) = (&cluster.committee, cluster.create_keyring(1));
    let signer = cluster.create_signer("terminal", 0, 0);
    let ([from, to], remittance) =
        ([0, 2].map(|bank| AccountId { bank: BankId(bank), number: 300 }), b"invoice 7");
    let mut expected = String::new();
    for (nonce, reference) in [(0, None), (1, "rent".parse().ok())] {
        let operation = Operation::create_transfer(from, to, 250, reference, remittance);
        let request =
            Request::sign_for_committee(&*signer, committee, SECOND, nonce, operation, remittance)
                .unwrap();
        let forms =
            testing::sign_inconsistent_batch(&keyring, Tip::default(), 0, &*signer, &request);
        let request = testing::sign_inconsistent_request(&*signer, committee, &request);
        let shard_proofs = [[0, 1], [0, 3]].map(|indexes| {
            let records = indexes.map(|index| forms[index].select_shards(&[0]));
            decode_records(&Vec::from_iter(records.into_iter().flatten()), |_| true)
                .remove(0)
                .unwrap_err()
        });
        let entry = Entry {
            id: request.id,
            request_digest: request.digest,
            operation: request.operation.clone(),
            outcome: Outcome::Settled,
        };
        let header = testing::create_header(1, std::slice::from_ref(&entry));
        let certificate = BlockCertificate { header, signatures: Vec::new() };
        let receipt = Receipt::new(EntryProof { entry, index: 0, path: Vec::new() }, certificate);
        for proof in shard_proofs.into_iter().chain(request.find_inconsistency()) {
            let answer = InvalidRemittance { receipt: receipt.clone(), proof };
            expected += &(hex::encode(encode(&answer)) + "\n");
        }
    }
    let stored = include_str!("../../../tests/outside/invalid_remittances.txt");
    assert!(stored == expected, "the file must hold:\n{expected}");
}

#[test]
fn protocol_lists_outside_rust_are_complete() {
    let paths = [
        "crates/node/src/api/openapi.yaml",
        "crates/node/src/operator/dashboard/elements.js",
        "docs/protocols.md",
        "docs/wire-format.md",
        "tests/outside/genesis.py",
    ];
    for path in paths {
        let text = std::fs::read_to_string(format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR")));
        let text = text.expect("the path is in the repository");
        for protocol in ProtocolKind::ALL {
            assert!(text.contains(&protocol.to_string()), "{path} does not name {protocol}");
        }
    }
}
