//! Version 3 requests, shard forms, and their recovery.

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use wulan_types::testing::{TestCluster, sign_inconsistent_batch, sign_inconsistent_request};
use wulan_types::*;

fn sign_transfer(cluster: &TestCluster, length: usize, reference: Option<Reference>) -> Request {
    let remittance = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
    let (from, to) =
        (AccountId { bank: BankId(0), number: 1 }, AccountId { bank: BankId(1), number: u32::MAX });
    let operation = Operation::create_transfer(from, to, 100, reference, &remittance);
    let signer = cluster.create_signer("terminal", 0, length as u32 % 2);
    let nonce = length as u64 % 3;
    Request::sign_for_committee(&*signer, &cluster.committee, 7, nonce, operation, &remittance)
        .expect("the request is within the size limit")
}

fn sign_batch(cluster: &TestCluster, requests: &[Request]) -> Batch {
    Batch::sign_coded(&cluster.create_keyring(1), Tip::default(), 11, vec![], requests.to_vec())
}

fn decode_form(batch: &Batch) -> Arc<Batch> {
    Batch::decode(batch.get_bytes().clone()).expect("the form is valid").into()
}

fn create_shard_forms(cluster: &TestCluster, batch: &Batch) -> Vec<Arc<Batch>> {
    let forms = Vec::from_iter(cluster.committee.get_ids().map(|id| batch.get_assigned_form(id)));
    batch.create_forms(&forms).expect("the batch is full").iter().map(decode_form).collect()
}

fn create_inconsistent_forms(cluster: &TestCluster) -> Vec<Arc<Batch>> {
    let (keyring, signer) = (cluster.create_keyring(1), cluster.create_signer("terminal", 0, 0));
    let request = sign_transfer(cluster, 200, None);
    let forms = sign_inconsistent_batch(&keyring, Tip::default(), 11, &*signer, &request);
    forms.iter().map(decode_form).collect()
}

fn sample_subsets(forms: &[Arc<Batch>]) -> impl Iterator<Item = Vec<Arc<Batch>>> {
    let (mut rng, count) = (StdRng::seed_from_u64(0), get_data_shard_count(forms.len()));
    (0..20).map(move |_| forms.sample(&mut rng, count).cloned().collect())
}

fn select_records(forms: &[Arc<Batch>], index: u32) -> Vec<ShardRecord> {
    let records = Vec::from_iter(forms.iter().flat_map(|form| form.select_shards(&[index])));
    decode(&encode(&records)).expect("the records are valid")
}

fn decode_request(records: &[ShardRecord]) -> Option<Result<Request, InconsistencyProof>> {
    decode_records(records, |_| true).pop()
}

#[test]
fn version_3_is_signed_if_shards_save_bytes_and_the_root_fits() {
    let cluster = TestCluster::new(31);
    let largest = MAX_REQUEST_BYTES - TRANSFER_OVERHEAD_BYTES - NONCE_BYTES - SHARD_ROOT_BYTES;
    for (length, expected) in [(0, 1), (107, 2), (110, 3), (largest, 3), (largest + 1, 2)] {
        let request = sign_transfer(&cluster, length, None);
        assert_eq!((request.get_bytes()[0], request.get_remittance().len()), (expected, length));
        assert!(request.has_valid_root(cluster.committee.get_shard_code()));
        assert_eq!(Request::decode(request.get_bytes().clone()), Ok(request));
    }
}

#[test]
fn estimate_of_a_shard_record_is_within_the_spread_of_its_varints() {
    for (replica_count, length) in [(7, 854), (31, 854), (31, 5_000)] {
        let cluster = TestCluster::new(replica_count);
        let operation = sign_transfer(&cluster, length, None).operation.clone();
        let requests = [0, 1].map(|index| {
            let (signer, committee) =
                (cluster.create_signer("terminal", 0, index), &cluster.committee);
            Request::sign_for_committee(
                &*signer,
                committee,
                7,
                1,
                operation.clone(),
                &vec![1; length],
            )
            .unwrap()
        });
        let [first_bytes, both_bytes] = [1, 2].map(|count| {
            create_shard_forms(&cluster, &sign_batch(&cluster, &requests[..count]))[0]
                .get_bytes()
                .len()
        });
        let estimate = estimate_shard_record_bytes(requests[1].get_bytes().len(), replica_count);
        let actual = both_bytes - first_bytes;
        assert!(estimate.abs_diff(actual) <= 8, "estimate is {estimate}, expected {actual}");
    }
}

#[test]
fn any_k_shard_forms_recover_the_batch_and_each_request() {
    for replica_count in [4, 7, 16, 31, MAX_REPLICAS] {
        let cluster = TestCluster::new(replica_count);
        let requests = [(854, ""), (0, ""), (854, "a"), (854, ""), (20, "b"), (5_001, "")]
            .map(|(length, reference)| sign_transfer(&cluster, length, reference.parse().ok()));
        assert!(requests[2].has_valid_root(cluster.committee.get_shard_code()));
        let full = sign_batch(&cluster, &requests);
        let forms = create_shard_forms(&cluster, &full);
        assert!(forms.iter().all(|form| form.verify_signatures(&cluster.committee)));
        for mut subset in sample_subsets(&forms) {
            assert_eq!(Batch::recover_share(&subset, 0).unwrap().get_bytes(), full.get_bytes());
            for (index, request) in (0..).zip(&requests) {
                assert_eq!(
                    decode_request(&select_records(&subset, index)),
                    Some(Ok(request.clone()))
                );
            }
            subset[0] = subset[1].clone();
            assert_eq!(Batch::recover_share(&subset, 0), None);
            assert_eq!(decode_request(&select_records(&subset, 0)), None);
        }
    }
}

#[test]
fn every_choice_of_shards_proves_an_inconsistent_encoding() {
    for replica_count in [4, 7, 31] {
        let cluster = TestCluster::new(replica_count);
        let forms = create_inconsistent_forms(&cluster);
        let mut recovered_forms = Vec::new();
        for subset in sample_subsets(&forms) {
            let recovered = decode_form(&Batch::recover_share(&subset, 2).unwrap());
            let share = decode_form(&recovered.create_forms(&[BatchForm::Shard(2)]).unwrap()[0]);
            assert!(share.verify_signatures(&cluster.committee));
            for source in [subset, vec![share]] {
                let proof = decode_request(&select_records(&source, 0)).unwrap().unwrap_err();
                let proof: InconsistencyProof = decode(&encode(&proof)).unwrap();
                assert_eq!(proof.get_request_digests(), [forms[0].requests[0].digest]);
            }
            recovered_forms.push(recovered.get_form());
        }
        assert!(
            [BatchForm::Full, BatchForm::Shard(2)]
                .iter()
                .all(|form| recovered_forms.contains(form))
        );
    }
}

#[test]
fn records_of_a_correct_terminal_are_no_proof() {
    let cluster = TestCluster::new(4);
    let full = Arc::new(sign_batch(&cluster, &[sign_transfer(&cluster, 200, None)]));
    let shards = select_records(&create_shard_forms(&cluster, &full), 0);
    for record in [&shards[0], &select_records(&[full], 0)[0]] {
        assert!(decode::<InconsistencyProof>(&encode(record)).is_err());
    }
    // A record has its flags at offset 2, and ends with its branch.
    let branch_offset = shards[0].get_bytes().len() - (100 + 2 * 16);
    for (sources, expected) in [
        ([(1, 1), (3, 3)], "yield the remittance"),
        ([(1, 1), (1, 1)], "must ascend"),
        ([(1, 1), (4, 0)], "must ascend"),
        ([(1, 1), (2, 3)], "different roots"),
    ] {
        let mut bytes = shards[0].get_bytes()[..branch_offset].to_vec();
        bytes[2] |= 3;
        for (index, source) in sources {
            bytes.push(index);
            bytes.extend_from_slice(&shards[source].get_bytes()[branch_offset..]);
        }
        let error = ShardRecord::decode(bytes.into()).unwrap_err();
        assert!(error.0.contains(expected), "{error}");
    }
}

/// Any other bytes with a request's salt are a proof against its terminal. If the remittance alone
/// determined the salt, a payee that supplies it would need only a collision.
#[test]
fn salt_of_one_remittance_differs_between_requests() {
    let cluster = TestCluster::new(4);
    let (signer, template) =
        (cluster.create_signer("terminal", 0, 0), sign_transfer(&cluster, 200, None));
    let salts = [(7, 0), (8, 0), (7, 1)].map(|(created_at, nonce)| {
        let (operation, remittance) = (template.operation.clone(), template.get_remittance());
        let request = Request::sign_for_committee(
            &*signer,
            &cluster.committee,
            created_at,
            nonce,
            operation,
            remittance,
        );
        let forms = create_shard_forms(&cluster, &sign_batch(&cluster, &[request.unwrap()]));
        let bytes = select_records(&forms, 0)[0].get_bytes().clone();
        // A record ends with its salt, its shard and two siblings.
        bytes[bytes.len() - (16 + 100 + 2 * 16)..][..16].to_vec()
    });
    assert_eq!(std::collections::BTreeSet::from(salts).len(), 3);
}

#[test]
fn request_with_a_wrong_root_is_not_admitted_and_stays_whole() {
    let cluster = TestCluster::new(7);
    let (committee, signer) = (&cluster.committee, cluster.create_signer("terminal", 0, 0));
    let request =
        sign_inconsistent_request(&*signer, committee, &sign_transfer(&cluster, 854, None));
    assert!(!request.has_valid_root(committee.get_shard_code()));
    let forms = create_shard_forms(&cluster, &sign_batch(&cluster, std::slice::from_ref(&request)));
    let expected = request.find_inconsistency().unwrap();
    assert_eq!(decode_request(&select_records(&forms[..1], 0)), Some(Err(expected)));
}

#[test]
fn request_with_another_shard_count_makes_its_batch_invalid() {
    let cluster = TestCluster::new(7);
    let (committee, signer) = (&cluster.committee, cluster.create_signer("terminal", 0, 0));
    let template = sign_transfer(&cluster, 854, None);
    for (shard_count, is_valid) in [(7, true), (8, false)] {
        let (code, operation) = (shard_count.try_into().ok(), template.operation.clone());
        let sign_digest = |digest: &Digest| Ok::<_, DecodeError>(signer.sign_digest(digest));
        let request = Request::create_signed(
            &committee.cluster_id,
            code,
            template.id,
            operation,
            &[7; 854],
            sign_digest,
        )
        .unwrap();
        assert_eq!(request.has_valid_root(committee.get_shard_code()), is_valid);
        assert_eq!(sign_batch(&cluster, &[request]).verify_signatures(committee), is_valid);
    }
}

#[test]
fn no_bit_of_a_shard_form_can_change_unnoticed() {
    let cluster = TestCluster::new(7);
    let requests = [200, 9, 200].map(|length| sign_transfer(&cluster, length, None));
    let shard = create_shard_forms(&cluster, &sign_batch(&cluster, &requests)).remove(5);
    let proof = Batch::recover_share(&create_inconsistent_forms(&cluster), 5).unwrap();
    for batch in [&*shard, &proof] {
        for bit_index in 0..8 * batch.get_bytes().len() {
            let mut bytes = batch.get_bytes().to_vec();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            if let Ok(altered) = Batch::decode(bytes.into()) {
                // A form that has only proofs is valid for every member.
                let is_relabelled =
                    altered.id == proof.id && altered.get_form() != proof.get_form();
                assert!(
                    is_relabelled || !altered.verify_signatures(&cluster.committee),
                    "bit {bit_index}"
                );
            }
            assert!(Batch::decode(batch.get_bytes().slice(..bit_index / 8)).is_err());
        }
    }
}

#[test]
fn coded_batch_must_have_room_for_proofs() {
    let cluster = TestCluster::new(31);
    let request = sign_transfer(&cluster, 854, None);
    let limit = MAX_BATCH_BYTES / request.get_max_record_length();
    for (request_count, is_valid) in [(limit - 1, true), (limit + 1, false)] {
        let full = sign_batch(&cluster, &vec![request.clone(); request_count]);
        for form in full.create_forms(&[BatchForm::Full, BatchForm::Shard(3)]).unwrap() {
            assert_eq!(Batch::decode(form.get_bytes().clone()).is_ok(), is_valid);
        }
    }
}

/// A replica logs a recovered form before it verifies it, and decodes the log when it starts.
#[test]
fn recovered_form_of_the_largest_batch_decodes_if_packing_lengthens_every_record() {
    let cluster = TestCluster::new(4);
    let (committee, signer) = (&cluster.committee, cluster.create_signer("terminal", 0, 0));
    let account = AccountId { bank: BankId(ReplicaId::MAX), number: u32::MAX };
    // Each varint has its greatest length, and no field repeats that of the previous record.
    let sign_request = |(index, length): (u8, usize)| {
        let operation = Operation::Transfer { from: account, to: account, amount: u64::MAX };
        let signer = cluster.create_signer("terminal", 0, index.into());
        Request::sign(&*signer, &Digest([index; 32]), 0, operation, &vec![0; length]).unwrap()
    };
    let create_forms = |last_length: usize| {
        let lengths = (120_000..120_008).chain([last_length]);
        let mut requests = Vec::from_iter((1..).zip(lengths).map(sign_request));
        let template = sign_transfer(&cluster, 20_000, None);
        requests.push(sign_inconsistent_request(&*signer, committee, &template));
        let keyring = cluster.create_keyring(1);
        let batch = Batch::sign_coded(&keyring, Tip::default(), 1 << 63, vec![], requests);
        testing::create_inconsistent_forms(committee, &batch)
    };
    let lengths = Vec::from_iter(60_000..70_000);
    let valid_count = lengths.partition_point(|&length| {
        Batch::decode(create_forms(length)[0].get_bytes().clone()).is_ok()
    });
    assert!(valid_count < lengths.len());
    let forms = Vec::from_iter(create_forms(lengths[valid_count - 1]).iter().map(decode_form));
    let recovered = Batch::recover_share(&forms, 3).unwrap();
    assert_eq!(decode_form(&recovered).get_form(), BatchForm::Shard(3));
}

/// Returns the full form of a batch with coded signatures, and its shard forms. A last one has the signatures.
fn create_thin_forms(cluster: &TestCluster) -> (Batch, Vec<Arc<Batch>>) {
    let requests = (800..805).map(|length| sign_transfer(cluster, length, None)).collect();
    let full = Batch::sign_with_coded_signatures(
        &cluster.create_keyring(1),
        Tip::default(),
        11,
        vec![],
        requests,
    );
    let mut forms = full.create_shares(ReplicaSet::default()).expect("the batch is full");
    forms.extend(full.create_shares(ReplicaSet::from_iter([0])).into_iter().flatten().take(1));
    (full, forms.iter().map(decode_form).collect())
}

#[test]
fn any_k_thin_forms_yield_the_signatures_and_the_remittances() {
    for replica_count in [7, 31] {
        let cluster = TestCluster::new(replica_count);
        let (full, mut forms) = create_thin_forms(&cluster);
        assert!(forms.pop().unwrap().verify_signatures(&cluster.committee));
        assert!(!forms[1].verify_signatures(&cluster.committee));
        for mut subset in sample_subsets(&forms) {
            assert_eq!(Batch::recover_share(&subset, 0).unwrap().get_bytes(), full.get_bytes());
            let signed = subset[0].add_signatures(&subset).unwrap();
            assert!(decode_form(&signed).verify_signatures(&cluster.committee));
            subset.pop();
            assert_eq!(subset[0].add_signatures(&subset), None);
        }
    }
}

#[test]
fn no_altered_byte_of_a_thin_or_signed_form_keeps_its_id() {
    let (_, forms) = create_thin_forms(&TestCluster::new(31));
    for form in &forms[30..] {
        for offset in 0..form.get_bytes().len() {
            let mut bytes = form.get_bytes().to_vec();
            bytes[offset] ^= 1;
            assert!(
                !Batch::decode(bytes.into()).is_ok_and(|batch| batch.id == form.id),
                "{offset}"
            );
        }
    }
}

#[test]
fn indexed_form_decodes_only_with_the_keys_of_its_rows() {
    let form = create_thin_forms(&TestCluster::new(7)).1.swap_remove(1);
    let keys = Vec::from_iter(form.list_terminals());
    let decode_rows = |rows: [u8; 2]| {
        let (mut bytes, keys) = (Vec::new(), keys.clone());
        form.clone()
            .with_terminal_rows(Some(rows.to_vec().into()))
            .serialize_indexed(&mut bytes)
            .unwrap();
        let bytes: Vec<u8> = decode(&bytes).unwrap();
        assert_eq!(bytes.len(), form.get_bytes().len() - 2 * 31);
        Batch::decode_indexed(
            bytes.into(),
            &KeyTable(Arc::new(move |row| keys.get(row as usize).copied())),
        )
    };
    assert_eq!(decode_rows([0, 1]).unwrap().get_bytes(), form.get_bytes());
    assert!(decode_rows([1, 0]).is_err() && decode_rows([0, 2]).is_err());
}

#[test]
fn references_and_terms_survive_their_compression() {
    let cluster = TestCluster::new(31);
    let (signer, digits) = (cluster.create_signer("terminal", 0, 0), "0123456789abcdef".repeat(2));
    let uuid = "eb6305c9-1f7f-49de-aed0-16487c27b42d";
    let texts = [
        (digits.clone(), 16),
        (digits.to_uppercase(), 16),
        (uuid.into(), 16),
        (uuid.to_uppercase(), 37),
        (digits.replacen('a', "A", 1), 33),
        (format!("----{digits}"), 37),
        ("Zürich 1".into(), 10),
    ];
    let all_terms = PaymentTerms {
        date: Some(PaymentDate::Day(TimeZone::default().get_date(0))),
        deadline: Some(u64::MAX),
        is_rejection_final: true,
        is_payee_omitted: true,
        content_tag: Some(ContentTag {
            rule: ContentRule::ISO_TRANSACTION,
            digest: Digest([3; 32]),
        }),
    };
    for terms in [
        PaymentTerms::default(),
        PaymentTerms::from_date(PaymentDate::AcceptedAt(1 << 63)),
        all_terms,
    ] {
        let other_lengths = texts.clone().map(|(text, reference_length)| {
            let template = sign_transfer(&cluster, 764, text.parse().ok());
            let operation = template.operation.clone().with_terms(terms);
            let requests = Vec::from_iter(Request::sign_for_committee(
                &*signer,
                &cluster.committee,
                7,
                1,
                operation,
                template.get_remittance(),
            ));
            let mut list = Vec::new();
            serialize_requests(&requests, &mut list).unwrap();
            assert_eq!(deserialize_requests(&mut &list[..]).unwrap(), requests);
            let batch = decode_form(&sign_batch(&cluster, &requests));
            assert_eq!(batch.select_requests(&[0]), requests);
            batch.get_bytes().len() - reference_length
        });
        assert!(
            other_lengths.iter().all(|&length| length == other_lengths[0]),
            "{other_lengths:?}"
        );
    }
}

#[test]
fn request_list_has_one_valid_timestamp() {
    let mut list = Vec::new();
    serialize_requests(&[], &mut list).unwrap();
    assert_eq!(deserialize_requests(&mut &list[..]).unwrap(), []);
    list[size_of::<u32>()] = 1;
    assert!(deserialize_requests(&mut &list[..]).is_err());
}
