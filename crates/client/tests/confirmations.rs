//! Receipts of retired keys whose blocks have no proof, from scripted servers.
#![allow(clippy::unwrap_used)]

#[path = "support/changes.rs"]
mod changes;
#[path = "support/servers.rs"]
mod servers;
mod support;

use std::sync::Arc;
use std::time::Duration;

use changes::{create_changes_from, create_cluster, sign_request};
use wulan_client::{Client, ClientError, ClientOptions, Confirmation, Resolution};
use wulan_payment_file::{ClusterLedger, Ledger};
use wulan_types::testing::{TestCluster, derive_seed};
use wulan_types::*;

const POSITION: EntryPosition = EntryPosition { height: 4, index: 0 };

/// Signs the header of `receipt` with the first keys of members 0 and 1.
fn sign_with_old_keys(committee: &Committee, mut receipt: Receipt) -> Receipt {
    let digest = receipt.certificate.header.compute_digest(&committee.cluster_id);
    let sign_header =
        |id| (id, Ed25519.create_signer(&derive_seed("signing", id, 0)).sign_digest(&digest));
    receipt.certificate.signatures = [0, 1].map(sign_header).into();
    receipt
}

/// Two values of `ledger_time` give two blocks at one height.
fn create_debit(keyring: &Keyring, ledger_time: Micros) -> Receipt {
    let row = servers::create_provable_row(&keyring.committee, POSITION.height);
    let receipt = servers::certify_row(keyring, StatementRow { ledger_time, ..row });
    sign_with_old_keys(&keyring.committee, receipt)
}

fn create_resolution(keyring: &Keyring) -> Receipt {
    let [from, to] = [1, 0].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    let transfer = ReferencedTransfer::new(from, to, 9, "RENT".parse().unwrap(), b"").into();
    let resolution =
        ResolvedReservation { reservation: EntryPosition::default(), reason: None, transfer };
    let mut row = servers::create_provable_row(&keyring.committee, POSITION.height);
    row.entry.operation = Operation::Resolution(resolution.into());
    sign_with_old_keys(&keyring.committee, servers::certify_row(keyring, row))
}

/// Answers as a replica whose only block is that of `receipt`.
fn answer_query(receipt: Option<Receipt>, kind: QueryKind) -> Result<QueryAnswer, Refusal> {
    if let QueryKind::KeyChanges { .. } = kind {
        return Ok(QueryAnswer::KeyChanges(Vec::new()));
    }
    let receipt = receipt.ok_or(Refusal::TooOld)?;
    let Receipt { certificate, proof, .. } = receipt.clone();
    Ok(match kind {
        QueryKind::RowReceipt { .. }
        | QueryKind::PaymentReceipt { .. }
        | QueryKind::Lookup { .. } => QueryAnswer::Receipt(receipt.into()),
        QueryKind::Receipts { .. } => {
            let proofs = vec![(proof, Remittance(Vec::new()))];
            QueryAnswer::Receipts(vec![BlockReceipts { certificate, proofs }])
        }
        QueryKind::Resolutions { .. } => {
            QueryAnswer::Resolutions(vec![BlockResolutions { certificate, proofs: vec![proof] }])
        }
        _ => return Err(Refusal::TooOld),
    })
}

/// The first `change_count` members have replaced their keys.
fn create_ledger(keys: &TestCluster, change_count: usize) -> ClusterLedger {
    let cluster = create_cluster(keys, &create_changes_from(keys.clone()).1[..change_count]);
    let options = ClientOptions { timeout: Some(Duration::from_secs(120)), ..Default::default() };
    let client =
        Client::new(Arc::clone(&cluster), keys.create_signer("terminal", 0, 0), 0, options);
    ClusterLedger { client, cluster }
}

async fn start_archives(
    holders: &'static [ReplicaId],
    create: fn(&Keyring) -> Receipt,
) -> TestCluster {
    servers::start_refusing_servers(move |keyring, kind| {
        answer_query(holders.contains(&keyring.own_id).then(|| create(keyring)), kind)
    })
    .await
}

async fn confirm_debit(holders: &'static [ReplicaId], change_count: usize) -> bool {
    let keys = start_archives(holders, |keyring| create_debit(keyring, 9)).await;
    let receipt = create_debit(&keys.create_keyring(0), 9);
    let result = create_ledger(&keys, change_count).client.confirm_receipt(&receipt).await;
    assert!(!matches!(result, Ok(Confirmation::Refuted)));
    result.is_ok()
}

#[tokio::test]
async fn a_current_signer_and_another_members_archive_confirm_a_block() {
    assert!(confirm_debit(&[2], 1).await);
    assert!(confirm_debit(&[0], 1).await);
    assert!(confirm_debit(&[2, 3], 2).await);
    // Member 1 counts once, and a retired key not at all.
    assert!(!confirm_debit(&[1], 1).await);
    assert!(!confirm_debit(&[], 1).await);
}

/// B1086. The same answers could come from a faulty member 2 that holds the retired keys.
#[tokio::test]
#[should_panic(expected = "the real receipt is unconfirmed")]
async fn one_archive_confirms_a_block_whose_signers_have_all_replaced_their_keys() {
    assert!(confirm_debit(&[2], 2).await, "the real receipt is unconfirmed");
}

#[tokio::test]
async fn a_receipt_that_one_archive_has_is_unconfirmed_and_not_refused() {
    let payee = create_ledger(&start_archives(&[2], create_resolution).await, 2);
    let keys = start_archives(&[2], |keyring| create_debit(keyring, 9)).await;
    let ledger = create_ledger(&keys, 2);
    let id = create_debit(&keys.create_keyring(0), 9).proof.entry.id;
    for error in [
        ledger.client.look_up(id).await.err(),
        ledger.client.fetch_row_receipt(POSITION).await.err(),
        ledger.client.fetch_receipt(POSITION).await.err(),
        payee.client.wait_for_resolution(EntryPosition::default()).await.err(),
    ] {
        let message = error.unwrap().to_string();
        assert!(message.contains("too few members have its block to confirm it"), "{message}");
    }
    // The caller then reports the ledger's record, as for a pruned payment.
    assert_eq!(ledger.fetch_payment(POSITION).await.unwrap(), None);
}

#[tokio::test]
async fn no_read_by_position_returns_a_forged_receipt() {
    let keys = servers::start_refusing_servers(|keyring, kind| match (keyring.own_id, kind) {
        (0, kind) => answer_query(Some(create_debit(keyring, 8)), kind),
        (_, QueryKind::Receipts { .. }) => Err(Refusal::TooOld),
        (_, kind) => answer_query(Some(create_debit(keyring, 9)), kind),
    })
    .await;
    let entry = create_debit(&keys.create_keyring(0), 8).proof.entry;
    let rows = vec![StatementRow { position: POSITION, ledger_time: 8, entry }];
    for change_count in [0, 2] {
        let client = create_ledger(&keys, change_count).client;
        let errors = [
            client.fetch_receipt(POSITION).await.err(),
            client.fetch_receipts([POSITION]).await.error,
            client.fetch_encrypted_receipts([POSITION]).await.error,
            client.fetch_stored_receipts(vec![POSITION]).await.err(),
            client.prove_rows(&rows).await.err(),
            client.prove_page(&mut Page { rows: rows.clone(), ..Page::default() }).await.err(),
        ];
        for (index, error) in errors.into_iter().enumerate() {
            match (change_count, error) {
                (0, None) | (2, Some(ClientError::ForgedReceipt(POSITION))) => {}
                result => panic!("read {index}: {result:?}"),
            }
        }
    }
}

#[tokio::test]
async fn a_stored_request_gets_no_unconfirmed_receipt() {
    let keys = servers::start_message_servers(|keyring, message| {
        let ClientMessage::Request(request) = &message else {
            return servers::reply_to_query(keyring, message, |_, kind| {
                Some(answer_query(None, kind))
            });
        };
        let entry = Entry::new(request, Outcome::Balance(7));
        let row = StatementRow { position: POSITION, ledger_time: 9, entry };
        let receipt = sign_with_old_keys(&keyring.committee, servers::certify_row(keyring, row));
        Some(encode(&ServerMessage::Receipt(receipt.into())))
    })
    .await;
    for change_count in [0, 2] {
        let client = create_ledger(&keys, change_count).client;
        let resolution = client.submit_request(sign_request(&keys, 1)).await;
        assert_eq!(matches!(resolution, Resolution::Saved(_)), change_count == 0);
    }
}

#[tokio::test]
async fn a_closed_day_of_retired_keys_needs_a_confirmation() {
    let keys = servers::start_refusing_servers(|keyring, kind| {
        let QueryKind::ClosedDay { day } = kind else { return answer_query(None, kind) };
        let mut row = servers::create_provable_row(&keyring.committee, POSITION.height);
        let close = ConsortiumAction::CloseDay { day, not_before: 0 };
        row.entry.operation = TestCluster::new(4).approve_action(close, 0, []);
        row.entry.outcome = Outcome::Applied;
        let (mut receipt, positions) = (servers::certify_row(keyring, row), vec![5, -5, 0, 0]);
        receipt.certificate.header.summary_digest = compute_summary_digest(&[], &positions, None);
        let receipt = sign_with_old_keys(&keyring.committee, receipt);
        let closed =
            ClosedDay { day, positions, batches: Vec::new(), receipt, positions_proof: None };
        Ok(QueryAnswer::ClosedDay(closed.into()))
    })
    .await;
    for change_count in [0, 2] {
        let result = create_ledger(&keys, change_count).client.read_closed_day(1).await;
        assert_eq!(result.is_ok(), change_count == 0, "{result:?}");
    }
}
