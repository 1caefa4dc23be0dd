//! Bundles: their encoding, their batches' forms, and each payment's evidence.

use std::sync::Arc;

use wulan_types::testing::{TestCluster, sign_inconsistent_batch, sign_inconsistent_request};
use wulan_types::*;

/// Cycles through an empty, an uncoded and two coded remittances, with and without a reference.
fn sign_payment(cluster: &TestCluster, terminal_index: u32, nonce: u64) -> Request {
    let length = [854, 0, 20, 301][nonce as usize % 4];
    let remittance = Vec::from_iter((0..length).map(|index| (index * 7 + nonce) as u8));
    let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: nonce as u32 });
    let reference =
        nonce.is_multiple_of(3).then(|| format!("INV-{nonce}").parse().expect("it is short"));
    let operation = Operation::create_transfer(from, to, 100, reference, &remittance);
    let signer = cluster.create_signer("terminal", 0, terminal_index);
    Request::sign_for_committee(&*signer, &cluster.committee, 7, nonce, operation, &remittance)
        .expect("the request is small")
}

fn sign_payments(cluster: &TestCluster, nonces: std::ops::Range<u64>) -> Vec<Request> {
    nonces.map(|nonce| sign_payment(cluster, 0, nonce)).collect()
}

fn sign_bundle(cluster: &TestCluster, payments: &[Request]) -> Result<Request, DecodeError> {
    let signer = cluster.create_signer("terminal", 0, 0);
    let sign_digest = |digest: &Digest| Ok(signer.sign_digest(digest));
    Request::create_bundle(cluster.committee.get_shard_code(), [9; 16], payments, sign_digest)
}

fn has_valid_signatures(cluster: &TestCluster, request: &Request) -> bool {
    let mut checks = Vec::new();
    request.add_checks(&cluster.committee.cluster_id, &mut checks)
        && cluster.committee.scheme.verify_all(&checks)
}

/// Two adjacent bundles and a bundle of one, between single requests.
fn create_mixed_requests(cluster: &TestCluster) -> Vec<Request> {
    let create_bundle =
        |nonces| sign_bundle(cluster, &sign_payments(cluster, nonces)).expect("it is small");
    let create_single = |nonce| sign_payment(cluster, 1, nonce);
    let bundles = [create_bundle(0..7), create_bundle(7..9), create_bundle(9..10)];
    let [first, second, third] = bundles;
    vec![create_single(0), first, second, create_single(4), third, create_single(1)]
}

fn list_payments(requests: &[Request]) -> Vec<Request> {
    requests.iter().flat_map(Request::list_payments).cloned().collect()
}

fn decode_form(batch: &Batch) -> Arc<Batch> {
    Batch::decode(batch.get_bytes().clone()).expect("the form is valid").into()
}

fn select_shards(forms: &[Arc<Batch>], indexes: &[u32]) -> Vec<Vec<ShardRecord>> {
    forms
        .iter()
        .map(|form| decode(&encode(&form.select_shards(indexes))).expect("they are valid"))
        .collect()
}

#[test]
fn payment_has_the_same_digest_alone_and_in_any_bundle() {
    let cluster = TestCluster::new(31);
    let payments = sign_payments(&cluster, 0..9);
    for range in [0..9, 3..5, 4..5] {
        let bundle = sign_bundle(&cluster, &payments[range.clone()]).unwrap();
        let length: usize = payments[range.clone()].iter().map(Request::get_bundled_length).sum();
        assert_eq!(bundle.get_bytes().len(), BUNDLE_OVERHEAD_BYTES + length);
        let decoded = Request::decode(bundle.get_bytes().clone()).unwrap();
        assert_eq!(decoded.list_payments(), bundle.list_payments());
        assert_eq!(decoded.count_signatures(), range.len());
        assert!(has_valid_signatures(&cluster, &decoded) && !decoded.is_local());
        assert!(decoded.has_valid_root(cluster.committee.get_shard_code()));
        for (extracted, single) in decoded.list_payments().iter().zip(&payments[range]) {
            assert_eq!(
                (&**extracted, extracted.get_remittance()),
                (&**single, single.get_remittance())
            );
        }
    }
}

#[test]
fn extracted_payment_proves_its_signature_and_shows_no_other_payment() {
    let cluster = TestCluster::new(31);
    let bundle = sign_bundle(&cluster, &sign_payments(&cluster, 0..5)).unwrap();
    for payment in bundle.list_payments() {
        let bytes = payment.get_bytes();
        let decoded = Request::decode(bytes.clone()).unwrap();
        assert!(has_valid_signatures(&cluster, &decoded));
        assert!(!decoded.has_valid_root(cluster.committee.get_shard_code()));
        let contains_bytes = |part: &[u8]| bytes.windows(part.len()).any(|window| window == part);
        assert!(!contains_bytes(&[9; 16]));
        assert!(!bundle.list_payments().iter().any(|other| contains_bytes(&other.digest.0)));
    }
    // Without the seed, a guess of the other payments does not yield the path.
    let signer = cluster.create_signer("terminal", 0, 0);
    let sign_digest = |digest: &Digest| Ok::<_, DecodeError>(signer.sign_digest(digest));
    let code = cluster.committee.get_shard_code();
    let guess = Request::create_bundle(code, [8; 16], bundle.list_payments(), sign_digest).unwrap();
    let get_sibling = |bundle: &Request| bundle.list_payments()[0].get_bytes()[40..72].to_vec();
    assert_ne!(get_sibling(&guess), get_sibling(&bundle));
}

#[test]
fn every_changed_or_missing_byte_invalidates_a_bundle_and_an_extracted_payment() {
    let cluster = TestCluster::new(7);
    let bundle = sign_bundle(&cluster, &sign_payments(&cluster, 1..4)).unwrap();
    for request in [&bundle, &bundle.list_payments()[2]] {
        for offset in 0..request.get_bytes().len() {
            let mut bytes = request.get_bytes().to_vec();
            bytes[offset] ^= 1;
            for bytes in [bytes.into(), request.get_bytes().slice(..offset)] {
                let result = Request::decode(bytes);
                assert!(!result.is_ok_and(|changed| has_valid_signatures(&cluster, &changed)));
            }
        }
    }
}

#[test]
fn bundle_that_breaks_a_rule_is_refused_with_the_cause() {
    let cluster = TestCluster::new(7);
    let (signer, first) = (cluster.create_signer("terminal", 0, 0), sign_payment(&cluster, 0, 0));
    let sign_request = |committee: &Committee, operation, remittance: &[u8]| {
        Request::sign_for_committee(&*signer, committee, 7, 1, operation, remittance).unwrap()
    };
    let account = AccountId { bank: BankId(0), number: 1 };
    let administration = Operation::Bank(BankAction::OpenAccount { account }.into());
    let large = sign_request(&cluster.committee, Operation::Balance { account }, &[1; 70_000]);
    let cases = [
        (vec![], "has 0 payments"),
        (vec![sign_payment(&cluster, 0, 1); MAX_BUNDLE_PAYMENTS + 1], "has 257 payments"),
        (vec![large; 2], "the limit is 131072"),
        (vec![first.clone(), sign_payment(&cluster, 1, 1)], "payment 1 of a bundle has another"),
        (vec![first, sign_request(&cluster.committee, administration, &[])], "administrative"),
    ];
    for (payments, expected) in cases {
        let mut bytes = [&[4][..], &[9; 16], &[7], &[0; 16]].concat();
        let bodies = payments.iter().map(|payment| payment.get_bytes().split_last_chunk::<64>());
        bytes.extend(encode(&Vec::from_iter(bodies.map(|parts| parts.unwrap().0))));
        bytes.extend([0; 64]);
        for result in [sign_bundle(&cluster, &payments), Request::decode(bytes.into())] {
            let error = result.unwrap_err();
            assert!(error.0.contains(expected), "{error}");
        }
    }
}

#[test]
fn admission_checks_the_root_of_the_bundle_and_of_each_payment() {
    let cluster = TestCluster::new(7);
    let (committee, signer) = (&cluster.committee, cluster.create_signer("terminal", 0, 0));
    let mut payments = sign_payments(&cluster, 0..4);
    let inconsistent_bundle =
        sign_inconsistent_request(&*signer, committee, &sign_bundle(&cluster, &payments).unwrap());
    payments[3] = sign_inconsistent_request(&*signer, committee, &payments[3]);
    for bundle in [inconsistent_bundle, sign_bundle(&cluster, &payments).unwrap()] {
        assert!(has_valid_signatures(&cluster, &bundle));
        assert!(!bundle.has_valid_root(committee.get_shard_code()));
    }
}

#[test]
fn list_of_requests_keeps_bundles_and_extracted_payments() {
    let cluster = TestCluster::new(7);
    let requests = create_mixed_requests(&cluster);
    for requests in [list_payments(&requests), requests[1..3].to_vec(), requests] {
        let mut bytes = Vec::new();
        serialize_requests(&requests, &mut bytes).unwrap();
        let decoded = deserialize_requests(&mut &bytes[..]).unwrap();
        assert_eq!(decoded, requests);
        assert!(decoded.iter().all(|request| has_valid_signatures(&cluster, request)));
    }
}

#[test]
fn every_form_has_one_request_for_each_payment() {
    let cluster = TestCluster::new(7);
    let (mixed, keyring) = (create_mixed_requests(&cluster), cluster.create_keyring(1));
    let sealers = [Batch::sign, Batch::sign_coded, Batch::sign_with_coded_signatures];
    for (requests, sign_batch) in
        [&mixed[..], &mixed[1..3]].into_iter().flat_map(|list| sealers.map(|seal| (list, seal)))
    {
        let full = sign_batch(&keyring, Tip::default(), 11, vec![], requests.to_vec());
        let payments = list_payments(requests);
        assert_eq!(Vec::from_iter(decode_form(&full).list_signed_requests()), requests);
        assert_eq!(Vec::from_iter(decode_form(&full).list_full_requests()), payments);
        assert_eq!(full.count_signatures(), 1 + requests.len());
        let shares = full.create_shares([2].into_iter().collect()).unwrap_or_default();
        for form in shares.iter().chain(&full.create_compact_form()).chain([&full]) {
            let decoded = decode_form(form);
            assert!(decoded.has_bundles() && decoded.get_full_length() == full.get_full_length());
            assert!(decoded.requests.iter().eq(payments.iter().map(|payment| &**payment)));
            assert!(
                decoded.list_signed_digests().eq(requests.iter().map(Request::get_signed_digest))
            );
            assert_eq!(decoded.verify_signatures(&cluster.committee), form.has_signatures());
            let operations = payments.iter().map(|payment| (payment.id, payment.operation.clone()));
            assert_eq!(Batch::parse_operations(form.get_bytes().clone()), Ok(operations.collect()));
            let keys = Vec::from_iter(form.list_terminals());
            let rows = Some(Vec::from_iter(0..keys.len() as u8).into());
            let mut bytes = Vec::new();
            decoded.with_terminal_rows(rows).serialize_indexed(&mut bytes).unwrap();
            let table = KeyTable(Arc::new(move |row| keys.get(row as usize).copied()));
            let indexed = Batch::decode_indexed(bytes[4..].to_vec().into(), &table).unwrap();
            assert_eq!(indexed.get_bytes(), form.get_bytes());
        }
    }
}

/// A member without the other signatures acks a thin form, so the header must commit to each bundle.
#[test]
fn every_changed_byte_of_a_thin_or_compact_form_changes_its_id_or_is_refused() {
    let cluster = TestCluster::new(7);
    let (requests, keyring) = (create_mixed_requests(&cluster), cluster.create_keyring(1));
    let full = Batch::sign_with_coded_signatures(&keyring, Tip::default(), 11, vec![], requests);
    let thin = full.create_shares(ReplicaSet::default()).unwrap().remove(3);
    assert!(!thin.has_signatures());
    for form in [thin, full.create_compact_form().unwrap()] {
        for (offset, mask) in
            (0..form.get_bytes().len()).flat_map(|offset| [(offset, 1), (offset, 4)])
        {
            let mut bytes = form.get_bytes().to_vec();
            bytes[offset] ^= mask;
            assert!(
                !Batch::decode(bytes.into()).is_ok_and(|changed| changed.id == form.id),
                "{offset}"
            );
        }
    }
}

#[test]
fn any_data_shards_yield_the_batch_and_each_selected_payment() {
    for replica_count in [4, 7, 31] {
        let cluster = TestCluster::new(replica_count);
        let (requests, keyring) = (create_mixed_requests(&cluster), cluster.create_keyring(1));
        let payments = list_payments(&requests);
        let full = Batch::sign_coded(&keyring, Tip::default(), 11, vec![], requests);
        let forms = Vec::from_iter(
            full.create_shares(ReplicaSet::default()).unwrap().iter().map(decode_form),
        );
        let indexes = [0, 2, 4, 5, 9, 11, 12];
        let selection = full.create_compact_form().unwrap().create_selection(&indexes);
        let expected = indexes.map(|index| payments[index as usize].clone());
        assert_eq!(full.select_requests(&indexes), expected);
        assert!(selection.matches_requests(&expected));
        for subset in forms.windows(get_data_shard_count(replica_count)) {
            assert_eq!(Batch::recover_share(subset, 0).unwrap().get_bytes(), full.get_bytes());
            let shards = select_shards(subset, &indexes);
            assert!(
                shards
                    .iter()
                    .all(|records| records.len() == 5 && selection.matches_shards(records))
            );
            assert_eq!(selection.decode_shards(&shards), expected.clone().map(Ok));
            assert_eq!(selection.decode_shards(&shards[1..]).len(), 1);
        }
    }
}

#[test]
fn selection_refuses_the_same_payment_from_another_bundle() {
    let cluster = TestCluster::new(4);
    let (payments, keyring) = (sign_payments(&cluster, 0..4), cluster.create_keyring(1));
    let [own, other] = [&payments[..], &payments[..3]].map(|payments| {
        let bundle = sign_bundle(&cluster, payments).unwrap();
        Batch::sign_coded(&keyring, Tip::default(), 11, vec![], vec![bundle])
    });
    let selection = own.create_selection(&[0]);
    assert!(!selection.matches_shards(&other.select_shards(&[0])));
    assert!(!selection.matches_requests(&other.select_requests(&[0])));
    assert!(!selection.matches_requests(&Vec::from_iter(own.list_signed_requests())));
}

#[test]
fn inconsistent_bundle_yields_its_intact_payments_and_a_signed_proof_for_the_others() {
    let cluster = TestCluster::new(7);
    let (committee, keyring) = (&cluster.committee, cluster.create_keyring(1));
    let payments = sign_payments(&cluster, 0..8);
    let bundle = sign_bundle(&cluster, &payments).unwrap();
    for signer_index in [0, 1] {
        let signer = cluster.create_signer("terminal", 0, signer_index);
        let forms = sign_inconsistent_batch(&keyring, Tip::default(), 11, &*signer, &bundle);
        let forms = Vec::from_iter(forms[..3].iter().map(decode_form));
        let recovered = decode_form(&Batch::recover_share(&forms, 5).unwrap());
        assert!(!recovered.is_full());
        let indexes = Vec::from_iter(0..8);
        for source in [forms, vec![recovered]] {
            let selection = source[0].create_selection(&indexes);
            let mut results = selection.decode_shards(&select_shards(&source, &indexes));
            let proof = results.pop().unwrap().unwrap_err();
            let proof: InconsistencyProof = decode(&encode(&proof)).unwrap();
            assert_eq!(proof.get_request_digests(), [payments[0].digest]);
            // Another key's signature must not frame the payments' terminal.
            assert_eq!(proof.verify_fault(committee, &payments[0].digest), signer_index == 0);
            assert!(!proof.verify_fault(committee, &payments[1].digest));
            let digests = results.into_iter().map(|result| result.unwrap().digest);
            assert!(digests.eq(payments[1..].iter().map(|payment| payment.digest)));
        }
    }
}

#[test]
fn shard_form_of_a_bundle_has_no_path_and_no_signature_for_each_payment() {
    let cluster = TestCluster::new(31);
    let payments = Vec::from_iter((0..32).map(|index| sign_payment(&cluster, 0, 4 + 12 * index)));
    let bundle = sign_bundle(&cluster, &payments).unwrap();
    let [single_length, bundled_length] = [payments, vec![bundle]].map(|requests| {
        let max_length: usize = requests.iter().map(Request::get_max_record_length).sum();
        let full =
            Batch::sign_coded(&cluster.create_keyring(1), Tip::default(), 11, vec![], requests);
        assert!(full.get_bytes().len() < max_length);
        Arc::new(full).create_share(0).unwrap().get_bytes().len()
    });
    assert!(single_length - bundled_length > 31 * (64 + 80 - 16) - 64);
}
