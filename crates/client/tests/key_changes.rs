//! Certified changes of keys, and what an attacker with f + 1 retired keys can forge.
#![allow(clippy::unwrap_used)]

#[path = "support/changes.rs"]
mod changes;
#[path = "support/servers.rs"]
mod servers;
mod support;

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use changes::*;
use support::READ;
use wulan_client::{ChangeFile, Client, ClientOptions, Cluster, Completion, Output, Terminal};
use wulan_payment_file::{ClusterLedger, Ledger};
use wulan_types::*;

#[tokio::test]
async fn retired_keys_cannot_forge_the_page_of_a_feed() {
    let forged_chain = Arc::new(OnceLock::<testing::TestChain>::new());
    let served_chain = forged_chain.clone();
    let keys = servers::start_refusing_servers(move |keyring, kind| match (keyring.own_id, kind) {
        (0, QueryKind::ProvenFeed(query)) => {
            Ok(QueryAnswer::FeedPage(served_chain.get().unwrap().create_feed_page(query).into()))
        }
        _ => Err(Refusal::TooOld),
    })
    .await;
    let mut chain = testing::TestChain::new(keys.clone(), 0);
    chain.append_block(1, vec![testing::create_transfer_entry(1, 0, 5)]);
    forged_chain.get_or_init(|| chain);
    let (_, changes) = create_changes_from(keys.clone());
    for known_count in [0, 2] {
        let (cluster, signer) =
            (create_cluster(&keys, &changes[..known_count]), keys.create_signer("terminal", 0, 0));
        let client = Client::new(cluster, signer, 0, ClientOptions::default());
        let result =
            client.read_page(PageScope::Bank(BankId(0)), EntryPosition::default(), 1).await;
        assert_eq!(result.is_ok(), known_count == 0, "{result:?}");
    }
}

#[test]
fn retired_keys_certify_only_what_precedes_their_retirement() {
    let (generations, changes) = create_changes();
    let cluster = create_cluster(&generations[0], &changes);
    let (height, epoch, time) = BOUNDARIES[0];
    for (generation, coordinates, created_at, expected) in [
        (0, (height, epoch, time), time + 10 * SECOND, true),
        (0, (height, epoch, time), time + 10 * SECOND + 1, false),
        (0, (height + 1, epoch, time), time, false),
        (0, (height, epoch + 1, time), time, false),
        (0, (height, epoch, time + 1), time, false),
        (1, (height, epoch, time), time, false),
        (1, BOUNDARIES[1], time, true),
        (1, (201, 21, 2_001 * SECOND), time, false),
        (2, (201, 21, 2_001 * SECOND), time, true),
    ] {
        let keys = &generations[generation];
        let receipt = create_receipt_at(keys, &sign_request(keys, created_at), coordinates);
        let results = [
            cluster.verify_receipt_signatures(&receipt),
            receipt.verify_proof(&cluster.get_committee()),
        ];
        assert_eq!(results, [expected; 2], "generation {generation} at {coordinates:?}");
    }
}

#[test]
fn retired_keys_certify_no_later_period() {
    let (generations, _) = create_changes();
    let (keys, committee, (height, _, time)) =
        (&generations[0], &generations[2].committee, BOUNDARIES[0]);
    for (period, closing_height, expected) in [
        (Period::Day(CLOSED_DAY_COUNT), height, true),
        (Period::Day(CLOSED_DAY_COUNT), height + 1, false),
        (Period::Day(CLOSED_DAY_COUNT + 1), 1, false),
        (Period::Time { from: 0, until: time }, 1, true),
        (Period::Time { from: 0, until: time + 1 }, 1, false),
    ] {
        let summary =
            StatementSummary::new(PageScope::Bank(BankId(0)), period, (0, closing_height), 0);
        let sign = |id| (id, keys.create_keyring(id).sign_value(summary.clone()).signature);
        let certificate = StatementCertificate { signatures: vec![sign(0), sign(1)], summary };
        assert_eq!(certificate.verify_signatures(committee).is_ok(), expected, "{period:?}");
    }
    for (day, expected) in [(CLOSED_DAY_COUNT, true), (CLOSED_DAY_COUNT + 1, false)] {
        let mut receipt = create_receipt_at(keys, &sign_request(keys, 1), BOUNDARIES[0]);
        let close = keys.approve_action(ConsortiumAction::CloseDay { day, not_before: 0 }, 0, []);
        (receipt.proof.entry.operation, receipt.proof.entry.outcome) = (close, Outcome::Applied);
        let entries_root = MerkleTree::new(std::slice::from_ref(&receipt.proof.entry)).get_root();
        receipt.certificate =
            certify_header(keys, BlockHeader { entries_root, ..receipt.certificate.header });
        assert_eq!(receipt.verify_proof(committee), expected);
    }
}

#[test]
fn lane_position_selects_the_key_of_a_batch() {
    let (generations, _) = create_changes();
    for (generation, position, expected) in
        [(0, 48, true), (0, 50, false), (1, 48, false), (1, 50, true)]
    {
        let (keyring, parent) =
            (generations[generation].create_keyring(0), Tip { position, ..Tip::default() });
        let batch = Batch::sign(&keyring, parent, 0, Vec::new(), Vec::new());
        assert_eq!(batch.verify_signatures(&generations[2].committee), expected);
    }
}

#[test]
fn cached_signatures_do_not_outlive_their_keys() {
    let (generations, changes) = create_changes();
    let (keys, cluster) = (&generations[0], create_cluster(&generations[0], &[]));
    let receipt = create_receipt_at(keys, &sign_request(keys, 1), BOUNDARIES[1]);
    assert!(cluster.verify_receipt(&receipt));
    cluster.add_key_changes(&changes);
    assert!(!cluster.verify_receipt_signatures(&receipt));
}

#[test]
fn history_rejects_a_skipped_altered_or_forked_change() {
    use KeyChangeError::*;
    let (generations, changes) = create_changes();
    let create_history = |count| {
        KeyHistory::clone(&create_cluster(&generations[0], &changes[..count]).get_key_history())
    };
    assert_eq!(
        create_history(0).add_change(&changes[1]),
        Err(OutOfSequence { number: 2, expected: 1 })
    );
    let mut altered = changes[1].clone();
    altered.change.members.clone_from(&changes[0].change.members);
    assert_eq!(create_history(1).add_change(&altered), Err(InvalidCertificate { number: 2 }));
    assert_eq!(create_history(2).add_change(&altered), Err(Conflict { number: 2 }));
    for (height, epoch, ledger_time) in BOUNDARIES {
        let header = BlockHeader { height, epoch, ledger_time, ..changes[1].certificate.header };
        let certificate = certify_header(&generations[0], header);
        let forged = CertifiedChange { certificate, ..changes[1].clone() };
        assert_eq!(create_history(1).add_change(&forged), Err(InvalidCertificate { number: 2 }));
    }
}

#[test]
fn absence_does_not_count_once_its_key_is_retired() {
    let (generations, changes) = create_changes();
    for (change_count, expected) in [(0, true), (1, false)] {
        let (keys, cluster) = (&generations[0], create_cluster(&generations[0], &[]));
        let mut terminal = Terminal::new(cluster.clone(), keys.create_signer("terminal", 0, 0), 0);
        let id = sign_request(keys, 1).id;
        let query = Query { terminal: id.terminal, created_at: 2, kind: QueryKind::Lookup { id } };
        let digest = query.compute_digest(cluster.get_id());
        terminal.submit_query(1, query.created_at, query.kind, SECOND);
        // Member 0 answers first, and the first change retires its key.
        for known_count in [0, change_count] {
            cluster.add_key_changes(&changes[..known_count]);
            let Some(Output::Send { replica, .. }) = terminal.drain_outputs().last() else {
                panic!("expected a query")
            };
            let answer =
                QueryAnswer::Absence(keys.create_keyring(replica).sign_value(Absence { id }));
            terminal.handle_message(2, replica, ServerMessage::Answer { digest, answer });
        }
        let is_absent = terminal.drain_outputs().any(|output| {
            matches!(output, Output::Complete { completion: Completion::Absent(_), .. })
        });
        assert_eq!(is_absent, expected, "change_count: {change_count}");
    }
}

/// The timestamps allow both receipts.
#[test]
fn terminal_rejects_retired_keys_for_a_request_that_it_signed_after_the_change() {
    let (generations, changes) = create_changes();
    let (keys, cluster) = (&generations[0], create_cluster(&generations[0], &[]));
    let mut terminal = Terminal::new(cluster.clone(), keys.create_signer("terminal", 0, 0), 0);
    let earlier = terminal.sign_request(BOUNDARIES[0].2, READ, &[]).unwrap();
    cluster.add_key_changes(&changes[..1]);
    let later = terminal.sign_request(BOUNDARIES[0].2, READ, &[]).unwrap();
    // Another machine with the same key and a faster clock signed this before the change.
    let foreign = sign_request(keys, BOUNDARIES[0].2 + SECOND);
    terminal.sign_request(BOUNDARIES[0].2 + 2 * SECOND, READ, &[]).unwrap();
    for (request, expected) in [(earlier, true), (foreign, true), (later, false)] {
        let receipt = create_receipt_at(keys, &request, BOUNDARIES[0]);
        terminal.submit_request(1, request, None, SECOND);
        terminal.handle_message(1, 0, ServerMessage::Receipt(receipt));
        let outputs: Vec<_> = terminal.drain_outputs().collect();
        let is_complete = matches!(
            outputs.last(),
            Some(Output::Complete { completion: Completion::Receipt(_), .. })
        );
        assert_eq!(is_complete, expected);
    }
}

#[test]
fn terminal_fetches_the_change_behind_an_unknown_signature_and_returns_to_its_replica() {
    let (generations, changes) = create_changes();
    for (answer, returns_home) in [(changes.clone(), true), (changes[1..].to_vec(), false)] {
        let (keys, cluster) = (&generations[2], create_cluster(&generations[0], &[]));
        let mut terminal = Terminal::new(cluster.clone(), keys.create_signer("terminal", 0, 0), 3);
        let request = terminal.sign_request(1, READ, &[]).unwrap();
        let receipt = create_receipt_at(keys, &request, (300, 30, 3_000 * SECOND));
        terminal.handle_message(1, 3, ServerMessage::Receipt(receipt.clone()));
        let Some(Output::Send { replica: 3, message: ClientMessage::Query(signed), .. }) =
            terminal.drain_outputs().next()
        else {
            panic!("expected a query to replica 3")
        };
        assert_eq!(signed.query.kind, QueryKind::KeyChanges { known_count: 0 });
        let (digest, answer) =
            (signed.query.compute_digest(cluster.get_id()), QueryAnswer::KeyChanges(answer));
        terminal.handle_message(2, 3, ServerMessage::Answer { digest, answer });
        terminal.submit_request(3, request, None, SECOND);
        let is_home =
            matches!(terminal.drain_outputs().next(), Some(Output::Send { replica: 3, .. }));
        assert_eq!([is_home, cluster.verify_receipt(&receipt)], [returns_home; 2]);
    }
}

#[test]
fn change_file_is_verified_and_never_shortened() {
    let (generations, changes) = create_changes();
    let directory = tempfile::tempdir().unwrap();
    let file = ChangeFile::for_genesis(&directory.path().join("genesis.json"));
    let open_cluster = || {
        let cluster = create_cluster(&generations[0], &[]);
        cluster.attach_change_file(file.clone()).map(|()| cluster)
    };
    let [first, second] = [open_cluster().unwrap(), open_cluster().unwrap()];
    assert!(first.add_key_changes(&changes) && second.add_key_changes(&changes[..1]));
    assert_eq!(open_cluster().unwrap().get_key_history().get_changes(), changes);
    let text = std::fs::read_to_string(&file.0).unwrap();
    std::fs::write(&file.0, text.replace(r#""bank": 1"#, r#""bank": 2"#)).unwrap();
    let error = open_cluster().err().unwrap().to_string();
    assert!(error.contains("genesis.changes.json: key change 2 lacks a valid"), "{error}");
}

/// Members 0 and 1 have member 1's change, member 2 has it from its fourth query on, and member 3 never.
#[tokio::test]
async fn change_is_confirmed_by_a_weak_quorum_without_its_own_bank() {
    static CHANGES: OnceLock<Vec<CertifiedChange>> = OnceLock::new();
    static QUERY_COUNT: AtomicUsize = AtomicUsize::new(0);
    let keys = servers::start_servers(|keyring, kind| {
        let has_change = kind == QueryKind::KeyChanges { known_count: 1 }
            && match keyring.own_id {
                2 => QUERY_COUNT.fetch_add(1, Ordering::Relaxed) >= 3,
                id => id < 2,
            };
        QueryAnswer::KeyChanges(Vec::from_iter(
            has_change.then(|| CHANGES.get().unwrap()[1].clone()),
        ))
    })
    .await;
    let cluster =
        create_cluster(&keys, CHANGES.get_or_init(|| create_changes_from(keys.clone()).1));
    let signer = keys.create_signer("terminal", 0, 0);
    let client = Client::new(cluster, signer, 0, ClientOptions::default());
    let timeout = std::time::Duration::from_secs(90);
    tokio::time::timeout(timeout, client.confirm_key_change(BankId(1))).await.unwrap();
    assert!(QUERY_COUNT.load(Ordering::Relaxed) >= 4);
}

/// No block holds this request, but the retired keys sign a header that does.
#[test]
fn retired_keys_forge_no_receipt_from_before_their_retirement() {
    let (generations, changes) = create_changes();
    let (keys, (height, epoch, time)) = (&generations[0], BOUNDARIES[0]);
    let receipt = create_receipt_at(keys, &sign_request(keys, time), (height - 1, epoch, time));
    assert!(
        !create_cluster(keys, &changes).verify_receipt(&receipt),
        "the forged receipt verifies"
    );
}

/// No replica has computed this summary, but the retired keys sign it.
#[test]
fn retired_keys_forge_no_statement_from_before_their_retirement() {
    let (generations, changes) = create_changes();
    let (keys, (height, ..)) = (&generations[0], BOUNDARIES[0]);
    let summary = StatementSummary::new(PageScope::Bank(BankId(0)), Period::Day(1), (0, height), 0);
    let sign = |id| (id, keys.create_keyring(id).sign_value(summary.clone()).signature);
    let certificate = StatementCertificate { signatures: vec![sign(0), sign(1)], summary };
    let statement = Statement { certificate, rows: Vec::new(), currency: None };
    assert!(statement.verify_proof(&keys.committee).is_ok());
    let result = statement.verify_proof(&create_cluster(keys, &changes).get_committee());
    assert_eq!(result, Err(StatementError::RetiredSigners), "the forged statement verifies");
}

#[test]
fn retired_keys_forge_no_currency_of_a_current_statement() {
    let (generations, _) = create_changes();
    let sign_with = |generation: usize, digest| {
        let keyrings = [0, 1].map(|id| generations[generation].create_keyring(id));
        Vec::from_iter(keyrings.map(|own| (own.own_id, own.signer.sign_digest(&digest))))
    };
    let (committee, value) = (&generations[2].committee, Currency::new("EUR", 2).unwrap());
    let summary = StatementSummary::new(PageScope::Bank(BankId(0)), Period::Day(1), (0, 1), 0);
    let signatures = sign_with(2, summary.compute_digest(&committee.cluster_id));
    let certificate = StatementCertificate { summary, signatures };
    for generation in [0, 2] {
        let signatures = sign_with(generation, value.compute_digest(&committee.cluster_id));
        let currency = Some(CertifiedCurrency { value, signatures });
        let statement = Statement { certificate: certificate.clone(), rows: Vec::new(), currency };
        assert_eq!(statement.verify_proof(committee).is_ok(), generation == 2);
    }
}

#[test]
fn new_key_is_not_active_because_an_upgrade_has_moved_its_lane() {
    let committee = &create_changes().0[1].committee;
    let count_active_keys =
        |position| committee.list_active_keys(&[Tip { position, ..Tip::default() }; 4]).len();
    assert_eq!(
        [50, 51, wulan_types::UPGRADE_LANE_POSITION, wulan_types::UPGRADE_LANE_POSITION + 1]
            .map(count_active_keys),
        [3, 4, 3, 4]
    );
}

#[tokio::test]
async fn the_home_replica_cannot_hide_a_change() {
    static CHANGES: OnceLock<Vec<CertifiedChange>> = OnceLock::new();
    let keys = servers::start_servers(|keyring, kind| {
        let has_changes = keyring.own_id != 0 && kind == QueryKind::KeyChanges { known_count: 0 };
        QueryAnswer::KeyChanges(if has_changes {
            CHANGES.get().unwrap().clone()
        } else {
            Vec::new()
        })
    })
    .await;
    let changes = CHANGES.get_or_init(|| create_changes_from(keys.clone()).1);
    let client = servers::create_client(&keys, std::time::Duration::from_secs(30));
    assert_eq!(client.refresh_key_history().await.unwrap().get_changes(), changes);
}

/// The client learns of member 0's new key after that member has signed with its old one.
#[tokio::test]
async fn a_statement_certificate_has_the_signatures_of_one_committee() {
    static STATE: OnceLock<(Arc<Cluster>, Vec<CertifiedChange>)> = OnceLock::new();
    static DELAY_COUNT: AtomicUsize = AtomicUsize::new(0);
    let keys = servers::start_refusing_servers(|keyring, kind| {
        let QueryKind::StatementSummary { scope, period, .. } = kind else {
            return Ok(QueryAnswer::KeyChanges(Vec::new()));
        };
        if keyring.own_id != 0 {
            if DELAY_COUNT.fetch_add(1, Ordering::Relaxed) < 3 {
                return Err(Refusal::Undecided);
            }
            let (cluster, changes) = STATE.get().unwrap();
            cluster.add_key_changes(&changes[..1]);
        }
        let summary = StatementSummary::new(scope, period, (0, 500), 0);
        Ok(QueryAnswer::StatementSummary(keyring.sign_value(summary).into()))
    })
    .await;
    let (cluster, _) =
        STATE.get_or_init(|| (create_cluster(&keys, &[]), create_changes_from(keys.clone()).1));
    let signer = keys.create_signer("terminal", 0, 0);
    let client = Client::new(cluster.clone(), signer, 0, ClientOptions::default());
    let certificate =
        client.certify_statement(PageScope::Bank(BankId(0)), Period::Day(9)).await.unwrap();
    assert_eq!(certificate.verify_signatures(&cluster.get_committee()), Ok(()));
}

/// Answers every read of the payment with a receipt at `position`, and refuses all other queries.
fn answer_with_resolution(
    keyring: &Keyring,
    kind: QueryKind,
    position: EntryPosition,
) -> Result<QueryAnswer, Refusal> {
    let [from, to] = [1, 0].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    let transfer = ReferencedTransfer::new(from, to, 9, "RENT".parse().unwrap(), b"").into();
    let resolution =
        ResolvedReservation { reservation: EntryPosition::default(), reason: None, transfer };
    let entry = Entry {
        id: RequestId::new(PublicKey::default(), 1),
        request_digest: Digest::default(),
        operation: Operation::Resolution(resolution.into()),
        outcome: Outcome::Settled,
    };
    let mut receipt =
        servers::certify_row(keyring, StatementRow { position, ledger_time: 9, entry });
    let digest = receipt.certificate.header.compute_digest(&keyring.committee.cluster_id);
    let sign_header = |id| {
        (id, Ed25519.create_signer(&testing::derive_seed("signing", id, 0)).sign_digest(&digest))
    };
    receipt.certificate.signatures = [0, 1].map(sign_header).into();
    Ok(match kind {
        QueryKind::Credit { .. }
        | QueryKind::RowReceipt { .. }
        | QueryKind::PaymentReceipt { .. } => QueryAnswer::Receipt(receipt.into()),
        QueryKind::Resolutions { .. } => {
            let Receipt { certificate, proof, .. } = receipt;
            QueryAnswer::Resolutions(vec![BlockResolutions { certificate, proofs: vec![proof] }])
        }
        QueryKind::PaymentStatuses { subjects } => QueryAnswer::PaymentStatuses {
            height: 9,
            statuses: vec![PaymentStatus::Settled(position); subjects.len()],
        },
        _ => return Err(Refusal::NotAuthorized),
    })
}

#[tokio::test]
async fn no_lookup_returns_an_unconfirmed_receipt_of_retired_keys() {
    let (reservation, position) = (EntryPosition::default(), EntryPosition { height: 4, index: 0 });
    let keys = servers::start_refusing_servers(move |keyring, kind| {
        answer_with_resolution(keyring, kind, position)
    })
    .await;
    let (_, changes) = create_changes_from(keys.clone());
    for known_count in [0, 2] {
        let (cluster, signer) =
            (create_cluster(&keys, &changes[..known_count]), keys.create_signer("terminal", 0, 0));
        let timeout = Some(std::time::Duration::from_secs(120));
        let options = ClientOptions { timeout, ..ClientOptions::default() };
        let client = Client::new(cluster.clone(), signer, 0, options);
        let ledger = ClusterLedger { client: client.clone(), cluster };
        match ledger.fetch_payment(position).await {
            Ok(Some(_)) if known_count == 0 => {}
            Err(wulan_client::ClientError::Timeout) if known_count > 0 => {}
            result => panic!("fetch_payment returned {result:?} after {known_count} key changes"),
        }
        let reference: Reference = "RENT".parse().unwrap();
        let has_receipts = [
            client.find_resolution(reservation).await.is_ok_and(|own| own.is_some()),
            client.find_credit(BankId(1), reference.clone()).await.is_ok_and(|own| own.is_some()),
            client.fetch_row_receipt(position).await.is_ok(),
            client.look_up_reference(reference).await.is_ok_and(|own| own.receipt.is_some()),
        ];
        assert_eq!(has_receipts, [known_count == 0; 4]);
        let limit = std::time::Duration::from_secs(if known_count == 0 { 120 } else { 1 });
        let result = tokio::time::timeout(limit, client.wait_for_resolution(reservation)).await;
        assert_eq!(result.is_ok_and(|own| own.is_ok()), known_count == 0);
    }
}
