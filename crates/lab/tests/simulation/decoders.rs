//! Damaged and hostile encodings cause no panic and no unbounded allocation. The samples are the
//! traffic of a simulated run. `fuzz/` starts from the same samples.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use rand::{RngExt, SeedableRng};
use wulan_consensus::{Message, ViewChange, ViewReport};
use wulan_lab::scenario::FaultKind;
use wulan_ledger::Ledger;
use wulan_replica::{HeightSignature, PeerMessage, TransferResponse};
use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::support::*;

/// Borsh reserves up to 1 MiB for a byte string before it reads it.
const FIXED_ALLOCATION_BYTES: u64 = 1_200_000;
const ALLOCATION_FACTOR: u64 = 16;

struct Samples {
    keys: TestCluster,
    peer_messages: Vec<Vec<u8>>,
    client_messages: Vec<Vec<u8>>,
    server_messages: Vec<Vec<u8>>,
    ledger_chunks: Vec<Vec<u8>>,
}

static SAMPLES: LazyLock<Samples> = LazyLock::new(|| {
    let mut plan = create_plan(4, Policy::Rotate, 3 * SECOND);
    plan.parameters.snapshot_interval_us = 300 * MILLISECOND;
    add_disruption(&mut plan, 0..SECOND, create_fault(FaultKind::Wipe, &[3]));
    add_disruption(
        &mut plan,
        3 * SECOND / 2..3 * SECOND,
        create_fault(FaultKind::Equivocate, &[0]),
    );
    let (mut keys, mut messages, mut ledger_chunks) = (None, BTreeMap::new(), Vec::new());
    let mut request = None;
    let outcome = run_scripted(&plan, |transit| {
        let keys = keys.get_or_insert_with(|| transit.keys.clone());
        match &transit.message {
            PeerMessage::Batch(batch) => {
                request = request.take().or(batch.list_full_requests().next())
            }
            PeerMessage::TransferResponse { response: TransferResponse::Chunk(chunk), .. }
                if Ledger::restore(&keys.genesis, [Chunk::new(chunk.clone())].into_iter())
                    .is_ok() =>
            {
                ledger_chunks.push(chunk.clone())
            }
            _ => {}
        }
        // An inner variant's tag follows the outer one, or a 64-bit epoch or id.
        let bytes = encode(&transit.message);
        let inner_tag = match transit.message {
            PeerMessage::Mempool(_) => bytes[1],
            PeerMessage::Consensus { .. }
            | PeerMessage::TransferRequest { .. }
            | PeerMessage::TransferResponse { .. } => bytes[9],
            _ => 0,
        };
        messages.entry((bytes[0], inner_tag, bytes.len().ilog2())).or_insert(bytes);
    });
    let (keys, request) = (keys.unwrap(), request.unwrap());
    let block = outcome.chain.iter().max_by_key(|block| block.entries.len()).unwrap();
    Samples {
        peer_messages: messages.into_values().collect(),
        client_messages: create_client_messages(&keys, request).iter().map(encode).collect(),
        server_messages: create_server_messages(&keys, block).iter().map(encode).collect(),
        ledger_chunks,
        keys,
    }
});

fn create_client_messages(keys: &TestCluster, request: Request) -> Vec<ClientMessage> {
    let (signer, cluster_id) = (keys.create_signer("admin", 0, 0), keys.committee.cluster_id);
    let rules = ProtocolRules { pinned: None, barred: vec![ProtocolKind::Prime] };
    let proposal = ConsortiumProposal {
        created_at: None,
        action: ConsortiumAction::SetProtocolRules(rules),
        nonce: 0,
        expires_at: 0,
    };
    let approvals =
        vec![Approval { key: signer.get_public_key(), signature: Signature::default() }; 3];
    let operation = Operation::Consortium(Box::new(ConsortiumRequest { proposal, approvals }));
    let query =
        SignedQuery::sign(&*signer, &cluster_id, 0, QueryKind::Lookup { id: request.id }).unwrap();
    let submission = Request::sign(&*signer, &cluster_id, 0, operation, b"text").unwrap();
    vec![
        ClientMessage::Request(request),
        ClientMessage::Request(submission),
        ClientMessage::Query(query),
    ]
}

fn create_server_messages(keys: &TestCluster, block: &Arc<Block>) -> Vec<ServerMessage> {
    let sign = |id| (id, keys.create_keyring(id).sign_value(block.header.clone()).signature);
    let certificate =
        BlockCertificate { header: block.header.clone(), signatures: vec![sign(0), sign(1)] };
    let receipt = CertifiedBlock::new(block.clone(), certificate).create_receipt(1).unwrap();
    let (digest, entry) = (Digest::default(), receipt.proof.entry.clone());
    let absence = keys.create_keyring(0).sign_value(Absence { id: entry.id });
    let row = StatementRow { position: EntryPosition::default(), ledger_time: 0, entry };
    let answers = [
        QueryAnswer::Absence(absence),
        QueryAnswer::Page(Page { rows: vec![row; 2], ..Page::default() }),
        QueryAnswer::NetPositions { height: 1, positions: vec![Some(-1), None] },
    ];
    let others = [
        ServerMessage::ShortReceipt { height: 1, proof: receipt.proof.clone() },
        ServerMessage::Receipt(Box::new(receipt)),
        ServerMessage::Refusal { digest, reason: Refusal::Busy },
    ];
    answers
        .into_iter()
        .map(|answer| ServerMessage::Answer { digest, answer })
        .chain(others)
        .collect()
}

/// Overwrites runs of a sample with one value, which makes lengths and tags extreme, and may cut it.
fn generate_input(samples: &[Vec<u8>]) -> impl Strategy<Value = Vec<u8>> + use<> {
    let value = prop_oneof![Just(0), Just(u8::MAX), 0..16_u8, any::<u8>()];
    let edits = vec((any::<Index>(), select(vec![1, 1, 3, 4, 8]), value), 0..4);
    let cut = proptest::option::weighted(0.2, any::<Index>());
    let mutant = (select(samples.to_vec()), edits, cut).prop_map(|(mut bytes, edits, cut)| {
        for (index, length, value) in edits {
            let start = index.index(bytes.len());
            bytes.iter_mut().skip(start).take(length).for_each(|byte| *byte = value);
        }
        bytes.truncate(cut.map_or(usize::MAX, |cut| cut.index(bytes.len())));
        bytes
    });
    prop_oneof![9 => mutant, 1 => vec(any::<u8>(), 0..200)]
}

#[track_caller]
fn decode_bounded<T>(
    input: &[u8],
    decoder: impl FnOnce(Bytes) -> Result<T, DecodeError>,
) -> Option<T> {
    let (frame, mut value) = (Bytes::copy_from_slice(input), None);
    let peak_bytes = allocation_counter::measure(|| value = decoder(frame).ok()).bytes_max;
    let limit = FIXED_ALLOCATION_BYTES + ALLOCATION_FACTOR * input.len() as u64;
    assert!(peak_bytes <= limit, "{} bytes of input allocated {peak_bytes}", input.len());
    value
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]

    #[test]
    fn peer_message_decodes_canonically_within_the_bound(input in generate_input(&SAMPLES.peer_messages)) {
        if let Some(message) = decode_bounded(&input, decode_message) {
            prop_assert_eq!(encode(&message), input);
        }
    }

    #[test]
    fn client_message_decodes_canonically_within_the_bound(input in generate_input(&SAMPLES.client_messages)) {
        if let Some(message) = decode_bounded(&input, ClientMessage::decode) {
            prop_assert_eq!(encode(&message), input);
        }
    }

    #[test]
    fn server_message_decodes_canonically_within_the_bound(input in generate_input(&SAMPLES.server_messages)) {
        if let Some(message) = decode_bounded(&input, |frame| decode::<ServerMessage>(&frame)) {
            prop_assert_eq!(&encode(&message), &input);
            if let ServerMessage::Receipt(receipt) = message {
                receipt.verify_proof(&SAMPLES.keys.committee);
            }
        }
    }

    #[test]
    fn ledger_chunk_restores_within_the_bound(input in generate_input(&SAMPLES.ledger_chunks)) {
        decode_bounded(&input, |chunk| Ledger::restore(&SAMPLES.keys.genesis, [Chunk::new(chunk)].into_iter()));
    }
}

/// Each list holds its shortest element, which has the most memory for each encoded byte.
#[test]
fn densest_lists_decode_within_the_bound() {
    let keyring = SAMPLES.keys.create_keyring(0);
    let complaints = vec![Control::Complaint { epoch: 0, leader: 0 }; 90_000];
    let batch = Batch::sign(&keyring, Tip::default(), 0, complaints, Vec::new());
    assert!(decode_bounded(&encode(&PeerMessage::Batch(batch.into())), decode_message).is_none());

    let (configuration_digest, votes, locks) = Default::default();
    let report = keyring.sign_value(ViewReport {
        configuration_digest,
        view: 1,
        checkpoint_slot: 0,
        votes,
        locks,
    });
    let (certificates, cuts) = (Vec::new(), vec![Arc::default(); 500_000]);
    let message =
        Message::ViewChange(Arc::new(ViewChange { report, checkpoint: None, certificates, cuts }));
    let input = encode(&PeerMessage::Consensus { epoch: 0, message });
    assert!(decode_bounded(&input, decode_message).is_some());
}

/// The receivers are whole replicas, so this also covers what follows the decoder.
#[test]
fn mutated_messages_of_a_byzantine_replica_cause_no_panic() {
    let mut plan = create_plan(4, Policy::Rotate, 3 * SECOND);
    plan.parameters.snapshot_interval_us = 300 * MILLISECOND;
    plan.skips_suspension = true;
    mark_byzantine(&mut plan, &[0]);
    add_disruption(&mut plan, SECOND..2 * SECOND, create_fault(FaultKind::Isolate, &[3]));
    let (mut rng, mut mutant_count) = (rand_chacha::ChaCha8Rng::seed_from_u64(0), 0);
    run_scripted(&plan, |transit| {
        for _ in (0..4).filter(|_| transit.from == 0 && transit.time < 3 * SECOND) {
            let mut bytes = encode(&transit.message);
            let (start, value) =
                (rng.random_range(0..bytes.len().min(200)), [0, u8::MAX][rng.random_range(0..2)]);
            bytes
                .iter_mut()
                .skip(start)
                .take(rng.random_range(1..=9))
                .for_each(|byte| *byte = value);
            if let Ok(mutant) = decode_message(bytes.into()) {
                mutant_count += 1;
                transit.injections.push((0, transit.to, mutant));
            }
        }
    });
    assert!(mutant_count > 5_000, "{mutant_count}");
}

#[test]
fn messages_for_future_epochs_and_heights_use_bounded_memory() {
    let measure_peak = |is_future: bool| {
        let mut plan = create_plan(4, Policy::Rotate, SECOND);
        mark_byzantine(&mut plan, &[0]);
        let mut number = 0;
        let allocations = allocation_counter::measure(|| {
            run_scripted(&plan, |transit| {
                for _ in (0..80).filter(|_| transit.from == 0) {
                    number += 1;
                    let (digest, signature) = Default::default();
                    let (epoch, height, view) =
                        if is_future { (u64::MAX - number, 1_000 + number, 1) } else { (0, 0, 0) };
                    let signature = HeightSignature { height, digest, signature };
                    let messages = [
                        PeerMessage::Consensus { epoch, message: Message::ViewRequest { view } },
                        PeerMessage::HeaderSignature(signature),
                        PeerMessage::SnapshotSignature(signature),
                    ];
                    transit.injections.extend(messages.map(|message| (0, transit.to, message)));
                }
            });
        });
        (allocations.bytes_max, number)
    };
    // The baseline sends obsolete messages, which take the same memory on the simulated links.
    let ((baseline_bytes, _), (peak_bytes, count)) = (measure_peak(false), measure_peak(true));
    // To keep one kind of these messages would take more than 20 MB.
    assert!(count > 100_000 && peak_bytes < baseline_bytes + 3_000_000, "{count}: {peak_bytes}");
}

#[test]
#[ignore = "writes the seed corpus of fuzz/"]
fn write_fuzz_corpus() {
    for (target, samples) in [
        ("peer_message", &SAMPLES.peer_messages),
        ("client_message", &SAMPLES.client_messages),
        ("batch_forms", &SAMPLES.client_messages),
        ("server_message", &SAMPLES.server_messages),
        ("ledger_chunk", &SAMPLES.ledger_chunks),
    ] {
        let directory = format!("{}/../../fuzz/corpus/{target}", env!("CARGO_MANIFEST_DIR"));
        std::fs::create_dir_all(&directory).unwrap();
        for (index, sample) in samples.iter().enumerate() {
            std::fs::write(format!("{directory}/sample-{index}"), sample).unwrap();
        }
    }
}

fn decode_message(frame: bytes::Bytes) -> Result<PeerMessage, wulan_types::DecodeError> {
    PeerMessage::decode(frame, &Default::default())
}
