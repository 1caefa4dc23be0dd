//! Requests, batches, Merkle proofs and the genesis.

use bytes::Bytes;
use wulan_types::testing::TestCluster;
use wulan_types::*;

fn sign_transfer(
    cluster: &TestCluster,
    created_at: Micros,
    remittance: &[u8],
) -> Result<Request, DecodeError> {
    let (from, to) =
        (AccountId { bank: BankId(0), number: 1 }, AccountId { bank: BankId(1), number: 2 });
    let signer = cluster.create_signer("terminal", 0, 0);
    Request::sign(
        &*signer,
        &cluster.committee.cluster_id,
        created_at,
        Operation::Transfer { from, to, amount: 5 },
        remittance,
    )
}

#[test]
fn request_keeps_its_fields_and_its_size_limit() {
    let cluster = TestCluster::new(4);
    let request = sign_transfer(&cluster, 7, b"invoice").unwrap();
    assert_eq!(request.get_bytes().len(), TRANSFER_OVERHEAD_BYTES + 7);
    assert_eq!(request.get_remittance(), b"invoice");
    let message = ClientMessage::Request(request.clone());
    assert_eq!(ClientMessage::decode(encode(&message).into()), Ok(message));
    assert_eq!(request.id.to_string().parse(), Ok(request.id));
    assert!(!request.add_checks(&Digest([1; 32]), &mut Vec::new()));

    let largest = vec![0; MAX_REQUEST_BYTES - TRANSFER_OVERHEAD_BYTES];
    assert!(sign_transfer(&cluster, 7, &largest).is_ok());
    assert!(sign_transfer(&cluster, 7, &[&largest[..], &[0]].concat()).is_err());
}

#[test]
fn an_id_with_a_nonce_has_one_encoding_in_each_form() {
    let cluster = TestCluster::new(4);
    let (signer, cluster_id) =
        (cluster.create_signer("terminal", 0, 0), cluster.committee.cluster_id);
    let plain = sign_transfer(&cluster, 7, b"").unwrap();
    let request =
        Request::sign_with_nonce(&*signer, &cluster_id, 7, u64::MAX, plain.operation.clone(), b"")
            .unwrap();
    let id = request.id;
    assert_eq!(request.get_bytes().len(), TRANSFER_OVERHEAD_BYTES + NONCE_BYTES);
    assert_eq!(Request::decode(request.get_bytes().clone()).as_ref(), Ok(&request));
    assert_eq!((decode(&encode(&id)), id.to_string().parse()), (Ok(id), Ok(id)));
    assert_eq!(serde_json::from_value::<RequestId>(serde_json::json!(id)).unwrap(), id);
    assert_eq!(encode(&plain.id), encode(&(id.terminal, 7u64)));

    let latest = RequestId::new(id.terminal, u64::MAX);
    assert_eq!(decode(&encode(&latest)), Ok(latest));
    let flagged_time = 7u64 | 1 << 63;
    assert!(decode::<RequestId>(&encode(&(id.terminal, flagged_time, 0u64))).is_err());
    assert!(format!("{}:{flagged_time}", id.terminal).parse::<RequestId>().is_err());
    let json = serde_json::json!({"terminal": id.terminal, "created_at": flagged_time});
    assert!(serde_json::from_value::<RequestId>(json).is_err());
    assert!(Request::decode([&[2], &plain.get_bytes()[1..]].concat().into()).is_err());
    let far_future = sign_transfer(&cluster, flagged_time, b"").unwrap();
    assert_eq!(Request::decode(far_future.get_bytes().clone()), Ok(far_future));
}

#[test]
fn the_largest_remittance_fits_the_largest_transfer() {
    let cluster = TestCluster::new(4);
    let (signer, account) =
        (cluster.create_signer("terminal", 0, 0), AccountId { bank: BankId(0), number: 1 });
    let (reference, remittance) =
        ("𝄞".repeat(35).parse().ok(), vec![0; MAX_REMITTANCE_BYTES + MAX_ENVELOPE_OVERHEAD_BYTES]);
    let terms = PaymentTerms {
        date: Some(PaymentDate::AcceptedAt(1)),
        deadline: Some(1),
        is_rejection_final: true,
        is_payee_omitted: false,
        content_tag: Some(ContentTag {
            rule: ContentRule::ISO_TRANSACTION,
            digest: Digest::default(),
        }),
    };
    let operation =
        Operation::create_transfer(account, account, 1, reference, &remittance).with_terms(terms);
    let request =
        Request::sign_with_nonce(&*signer, &Digest::default(), 7, 1, operation, &remittance);
    assert_eq!(request.unwrap().get_bytes().len(), MAX_REQUEST_BYTES);
}

fn sign_batch(cluster: &TestCluster, remittance: &[u8], holders: Option<ReplicaSet>) -> Batch {
    let requests = (0..3).flat_map(|created_at| sign_transfer(cluster, created_at, remittance));
    let (keyring, controls) =
        (cluster.create_keyring(2), vec![Control::Complaint { epoch: 3, leader: 1 }]);
    Batch::sign_with_holders(&keyring, Tip::default(), 11, controls, requests.collect(), holders)
}

fn assign_holders(holders: impl IntoIterator<Item = ReplicaId>) -> Option<ReplicaSet> {
    Some(holders.into_iter().collect())
}

#[test]
fn no_byte_of_a_batch_can_change_unnoticed() {
    let cluster = TestCluster::new(7);
    let batches =
        [None, assign_holders(0..5)].map(|holders| sign_batch(&cluster, b"text", holders));
    for batch in batches.iter().chain(&batches[1].create_compact_form()) {
        assert_eq!(Batch::decode(batch.get_bytes().clone()).as_ref(), Ok(batch));
        assert_eq!(batch.verify_signatures(&cluster.committee), batch.is_full());
        for index in 0..batch.get_bytes().len() {
            let mut bytes = batch.get_bytes().to_vec();
            bytes[index] ^= 1;
            for altered in [Bytes::from(bytes), batch.get_bytes().slice(..index)] {
                if let Ok(altered) = Batch::decode(altered) {
                    assert!(
                        altered.id != batch.id && !altered.verify_signatures(&cluster.committee),
                        "byte {index} of {batch:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn both_forms_of_a_batch_have_the_same_execution_input() {
    let cluster = TestCluster::new(7);
    let full = sign_batch(&cluster, &[7; 862], assign_holders(0..5));
    let compact = Batch::decode(full.create_compact_form().unwrap().get_bytes().clone()).unwrap();
    let requests: [Request; 3] = Vec::from_iter(full.list_full_requests()).try_into().unwrap();
    let plain_full = encode(&(&full.header, BatchForm::Full, &full.controls, &requests));
    let requests = requests.map(|request| CompactRequest::clone(&request));
    let plain_compact = encode(&(&full.header, BatchForm::Compact, &full.controls, requests));
    let full_length = plain_full.len();
    let plain_forms = [plain_full, plain_compact].map(|bytes| Batch::decode(bytes.into()).unwrap());
    for form in plain_forms.iter().chain([&full, &compact]) {
        assert_eq!((form.id, form.get_full_length()), (full.id, full_length));
        assert_eq!((&form.controls, &form.requests), (&full.controls, &full.requests));
    }
    assert!(plain_forms[0].list_full_requests().eq(full.list_full_requests()));
    assert_eq!(compact.list_full_requests().count(), 0);
    let expected = (0..3).flat_map(|created_at| sign_transfer(&cluster, created_at, &[7; 862]));
    assert!(full.list_full_requests().eq(expected));
    assert_eq!(sign_batch(&cluster, b"", None).create_compact_form(), None);
}

#[test]
fn full_form_that_disagrees_with_its_signed_compact_form_does_not_decode() {
    let cluster = TestCluster::new(7);
    let batch = sign_batch(&cluster, b"text", assign_holders(0..5));
    let partial = batch.header.value.partial.unwrap();
    let other = sign_batch(&cluster, b"next", assign_holders(0..5)).header.value.partial.unwrap();
    let shorter = PartialReplication { request_bytes: partial.request_bytes - 1, ..partial };
    for (partial, is_decodable) in [(partial, true), (other, false), (shorter, false)] {
        let header = BatchHeader { partial: Some(partial), ..batch.header.value.clone() };
        let mut bytes = encode(&cluster.create_keyring(2).sign_value(header));
        bytes.extend_from_slice(&batch.get_bytes()[bytes.len()..]);
        assert_eq!(Batch::decode(bytes.into()).is_ok(), is_decodable);
    }
}

/// Returns a version 1 request whose compact encoding decodes as two other requests, because the
/// top byte of its `created_at` equals the nonce flag.
fn sign_ambiguous_request(cluster: &TestCluster) -> Option<Request> {
    let (signer, account) =
        (cluster.create_signer("terminal", 0, 0), AccountId { bank: BankId(0), number: 1 });
    let sign_candidate = |index: u32| {
        let (reference, remittance) = (("é".repeat(25) + "a").parse().ok(), index.to_le_bytes());
        let operation = Operation::create_transfer(account, account, 1, reference, &remittance);
        Request::sign(&*signer, &cluster.committee.cluster_id, 7 | 1 << 63, operation, &remittance)
    };
    (0..100_000)
        .flat_map(sign_candidate)
        .find(|request| decode::<[CompactRequest; 2]>(&encode(&**request)).is_ok())
}

#[test]
fn partial_batch_with_an_ambiguous_request_id_does_not_decode() {
    let cluster = TestCluster::new(7);
    let keyring = cluster.create_keyring(2);
    for (request, is_decodable) in [
        (sign_transfer(&cluster, 7, b"").unwrap(), true),
        (sign_ambiguous_request(&cluster).unwrap(), false),
    ] {
        let compact_body = encode(&(Vec::<Control>::new(), &*request));
        let partial = Some(PartialReplication {
            has_coded_signatures: false,
            code: None,
            holders: (0..5).collect(),
            compact_digest: hash_bytes("compact-payload", &compact_body),
            request_bytes: encode(&request).len() as u32,
        });
        let batch = Batch::sign(&keyring, Tip::default(), 11, Vec::new(), vec![request.clone()]);
        let header = keyring.sign_value(BatchHeader { partial, ..batch.header.value });
        let bytes = encode(&(header, BatchForm::Full, batch.controls, request));
        assert_eq!(Batch::decode(bytes.into()).is_ok(), is_decodable);
    }
}

#[test]
fn owner_replicates_an_ambiguous_request_id_fully() {
    let cluster = TestCluster::new(7);
    let (keyring, requests) =
        (cluster.create_keyring(2), vec![sign_ambiguous_request(&cluster).unwrap()]);
    let holders = assign_holders(0..5);
    let batch =
        Batch::sign_with_holders(&keyring, Tip::default(), 11, Vec::new(), requests, holders);
    assert_eq!(batch.create_compact_form(), None);
    assert_eq!(Batch::decode(batch.get_bytes().clone()), Ok(batch));
}

#[test]
fn holders_must_be_f_plus_3_members_that_include_the_owner() {
    let cluster = TestCluster::new(7);
    for holders in
        [vec![0, 1, 2, 3], vec![0, 1, 2, 3, 4, 5], vec![0, 1, 3, 4, 5], vec![0, 1, 2, 3, 7]]
    {
        let batch = sign_batch(&cluster, b"", assign_holders(holders));
        assert!(!batch.verify_signatures(&cluster.committee), "{:?}", batch.header);
    }
}

#[test]
fn merkle_path_proves_one_entry_at_one_index() {
    let cluster = TestCluster::new(4);
    let create_entry = |created_at| {
        let request = sign_transfer(&cluster, created_at, b"").unwrap();
        Entry {
            id: request.id,
            request_digest: request.digest,
            operation: request.operation.clone(),
            outcome: Outcome::Settled,
        }
    };
    for entry_count in 1..20u32 {
        let entries: Vec<_> = (0..entry_count.into()).map(create_entry).collect();
        let tree = MerkleTree::new(&entries);
        let root = Some(tree.get_root());
        for (index, entry) in (0..).zip(&entries) {
            let path = tree.create_path(index);
            for claimed_index in 0..=entry_count {
                assert_eq!(
                    compute_merkle_root(entry, claimed_index, entry_count, &path) == root,
                    claimed_index == index
                );
            }
            let rejected =
                Entry { outcome: Outcome::Rejected(Rejection::InsufficientFunds), ..entry.clone() };
            assert_ne!(compute_merkle_root(&rejected, index, entry_count, &path), root);
            assert_eq!(
                compute_merkle_root(
                    entry,
                    index,
                    entry_count,
                    &[&path[..], &[Digest::default()]].concat()
                ),
                None
            );
        }
    }
}

#[test]
fn genesis_errors_name_their_cause() {
    let genesis = (*TestCluster::new(4).genesis).clone();
    let parse_altered = |alter: fn(&mut Genesis)| {
        let mut altered = genesis.clone();
        alter(&mut altered);
        Genesis::parse_json(&format!("\u{feff}{}", serde_json::to_string(&altered).unwrap()))
    };
    assert_eq!(parse_altered(|_| {}).as_ref(), Ok(&genesis));
    let assert_error = |alter, expected| {
        assert!(parse_altered(alter).unwrap_err().0.contains(expected), "{expected}")
    };
    assert_error(|genesis| genesis.members.truncate(3), "3 members");
    assert_error(
        |genesis| genesis.members[1].admin_key = genesis.members[0].terminals[0],
        "appears twice",
    );
    assert_error(
        |genesis| {
            genesis.members[0].accounts.push(AccountRange { first_number: 7, count: 1, balance: 0 })
        },
        "overlaps",
    );
    assert_error(|genesis| genesis.members[0].accounts[0].balance = u64::MAX, "balances total");
    assert_error(|genesis| genesis.parameters.epoch_duration_us = 0, "epoch_duration_us");
}

#[test]
fn evidence_needs_two_different_statements_for_one_step() {
    let cluster = TestCluster::new(4);
    let vote = Vote {
        epoch: 1,
        configuration_digest: Digest::default(),
        kind: VoteKind::Prepare,
        view: 0,
        slot: 1,
        digest: Digest([1; 32]),
    };
    let other = Vote { digest: Digest([2; 32]), ..vote };
    let is_proof = |signer, second| {
        Evidence::Votes(
            cluster.create_keyring(0).sign_value(vote),
            cluster.create_keyring(signer).sign_value(second),
        )
        .verify_conflict(&cluster.committee)
    };
    assert!(is_proof(0, other));
    assert!(!is_proof(0, vote));
    assert!(!is_proof(1, other));
    assert!(!is_proof(0, Vote { view: 1, ..other }));
    assert!(!is_proof(0, Vote { kind: VoteKind::Commit, ..other }));
}

#[test]
fn hashing_many_messages_equals_hashing_each() {
    let bytes: Vec<u8> = (0..2_000u32).map(|index| (index * 7 % 251) as u8).collect();
    for message_count in [0, 1, 8, 16, 17, 100] {
        let create_message = |index: usize| &bytes[index..][..[960, 0, 960, 59, 960][index % 5]];
        let messages: Vec<_> = (0..message_count).map(create_message).collect();
        let expected: Vec<_> = messages.iter().map(|message| hash_bytes("test", message)).collect();
        assert_eq!(hash_each("test", &messages), expected);
    }
}
