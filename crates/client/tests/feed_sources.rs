//! Which replicas supply pruned blocks without commitments, and receipts, against scripted servers.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use servers::{certify_row, create_client, start_refusing_servers};
use wulan_client::ClientError;
use wulan_types::*;

const TIMEOUT: Duration = Duration::from_secs(120);

fn create_position(height: Height) -> EntryPosition {
    EntryPosition { height, index: 0 }
}

fn get_start(kind: &QueryKind) -> Result<EntryPosition, Refusal> {
    match kind {
        QueryKind::Feed { start, .. } => Ok(*start),
        _ => Err(Refusal::Malformed),
    }
}

/// Returns a page with the only row of the block at `start`, a credit of bank 2 from bank 0.
fn create_page(start: EntryPosition) -> QueryAnswer {
    let [from, to] = [0, 2].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    let entry = Entry {
        id: RequestId::new(PublicKey::default(), start.height),
        request_digest: Digest::default(),
        operation: Operation::Transfer { from, to, amount: 1 },
        outcome: Outcome::Settled,
    };
    let rows = vec![StatementRow { position: start, ledger_time: 1, entry }];
    QueryAnswer::Page(Page { rows, next: create_position(start.height + 1), is_complete: false })
}

/// Returns the replicas that `result` names as unavailable, or none if it is `TooOld`.
fn list_absent_replicas<T: std::fmt::Debug>(result: Result<T, ClientError>) -> Vec<ReplicaId> {
    match result {
        Err(ClientError::Refused(Refusal::TooOld)) => Vec::new(),
        Err(ClientError::ArchivesUnavailable { replicas, .. }) if !replicas.is_empty() => replicas,
        result => panic!("{result:?}"),
    }
}

#[tokio::test]
async fn a_block_is_not_too_old_while_a_holder_may_return() {
    let [pruned, held, restarting] = [Err(Refusal::TooOld), Ok(()), Err(Refusal::NotReady)];
    for (results, expected) in [
        ([pruned, pruned, held, restarting], vec![3]),
        ([pruned, pruned, restarting, restarting], vec![2, 3]),
        ([pruned, pruned, pruned, restarting], vec![3]),
        ([pruned, pruned, pruned, held], vec![]),
        ([held, pruned, pruned, pruned], vec![]),
        ([held, pruned, pruned, restarting], vec![3]),
    ] {
        let keys = servers::start_old_feed_servers(move |keyring, kind| {
            results[usize::from(keyring.own_id)]?;
            Ok(create_page(get_start(&kind)?))
        })
        .await;
        let client = create_client(&keys, TIMEOUT);
        let result = client.read_page(PageScope::Bank(BankId(0)), create_position(1), 1).await;
        assert_eq!(list_absent_replicas(result), expected, "{results:?}");
    }
}

#[tokio::test]
async fn a_statement_is_not_too_old_while_enough_signers_may_return() {
    for (absent_count, expected) in [(2, vec![0, 1]), (1, vec![])] {
        let keys = start_refusing_servers(move |keyring, _| {
            Err(if keyring.own_id < absent_count { Refusal::NotReady } else { Refusal::TooOld })
        })
        .await;
        let client = create_client(&keys, Duration::from_secs(3));
        let result = client.certify_statement(PageScope::Bank(BankId(0)), Period::Day(1)).await;
        assert_eq!(list_absent_replicas(result), expected);
    }
}

#[tokio::test]
async fn other_replicas_supply_receipts_if_the_home_replica_sends_one_per_answer() {
    check_slow_home_replica(&[], &[]).await;
}

#[tokio::test]
async fn a_silent_replica_does_not_keep_the_others_from_supplying_receipts() {
    check_slow_home_replica(&[1], &[]).await;
}

#[tokio::test]
async fn one_other_archive_supplies_receipts_if_the_home_replica_sends_one_per_answer() {
    check_slow_home_replica(&[], &[1, 2]).await;
}

fn create_resolutions(keyring: &Keyring, reservations: Vec<EntryPosition>) -> QueryAnswer {
    let resolve = |reservation: EntryPosition| {
        let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
        let transfer = ReferencedTransfer::new(from, to, 9, "RENT".parse().unwrap(), b"");
        let resolution =
            ResolvedReservation { reservation, reason: None, transfer: transfer.into() };
        let mut row = servers::create_provable_row(&keyring.committee, reservation.height + 1);
        row.entry.operation = Operation::Resolution(resolution.into());
        let Receipt { certificate, proof, .. } = certify_row(keyring, row);
        BlockResolutions { certificate, proofs: vec![proof] }
    };
    QueryAnswer::Resolutions(reservations.into_iter().map(resolve).collect())
}

/// The home replica sends one receipt per answer.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn other_replicas_supply_resolutions_if_the_home_replica_sends_one_per_answer() {
    const RESERVATION_COUNT: Height = 100;
    let home_count = Arc::new(AtomicU32::new(0));
    let shared_count = home_count.clone();
    let keys = servers::start_servers(move |keyring, kind| {
        let QueryKind::Resolutions { mut reservations, .. } = kind else { panic!("{kind:?}") };
        if keyring.own_id == 0 {
            shared_count.fetch_add(1, Ordering::Relaxed);
            reservations.truncate(1);
            std::thread::sleep(Duration::from_millis(100));
        }
        create_resolutions(keyring, reservations)
    });
    let client = create_client(&keys.await, TIMEOUT);
    let waits =
        (1..=RESERVATION_COUNT).map(|height| client.wait_for_resolution(create_position(height)));
    futures_util::future::try_join_all(waits).await.unwrap();
    assert!(home_count.load(Ordering::Relaxed) < RESERVATION_COUNT as u32);
}

/// Each receipt of the home replica restarts the rotation of idle rounds just before replica 3.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_answers_with_rare_resolutions_do_not_delay_the_comparison() {
    let (home_count, first_count) = (Arc::new(AtomicU32::new(0)), Arc::new(OnceLock::new()));
    let shared_count = first_count.clone();
    let keys = start_refusing_servers(move |keyring, kind| {
        let QueryKind::Resolutions { mut reservations, .. } = kind else { panic!("{kind:?}") };
        match keyring.own_id {
            0 => {
                let has_receipt = home_count.fetch_add(1, Ordering::Relaxed) % 3 == 2;
                reservations.truncate(has_receipt.into());
                tokio::task::block_in_place(|| std::thread::sleep(Duration::from_millis(1_100)));
            }
            3 => _ = shared_count.set(home_count.load(Ordering::Relaxed)),
            _ => return Err(Refusal::NotReady),
        }
        Ok(create_resolutions(keyring, reservations))
    });
    let client = create_client(&keys.await, TIMEOUT);
    let waits = (1..=10).map(|height| client.wait_for_resolution(create_position(height)));
    futures_util::future::try_join_all(waits).await.unwrap();
    // One comparison for each round reaches replica 3 after 3 rounds, and one for each receipt after 9.
    assert!(first_count.get().is_some_and(|&count| count < 9), "{first_count:?}");
}

async fn check_slow_home_replica(
    silent_replicas: &'static [ReplicaId],
    pruned_replicas: &'static [ReplicaId],
) {
    const RECEIPT_COUNT: u32 = 200;
    let home_query_count = Arc::new(AtomicU32::new(0));
    let query_count = home_query_count.clone();
    let keys = servers::start_partly_silent_servers(move |keyring, kind| {
        let QueryKind::Receipts { mut positions } = kind else {
            return Some(Err(Refusal::Malformed));
        };
        if silent_replicas.contains(&keyring.own_id) {
            return None;
        } else if pruned_replicas.contains(&keyring.own_id) {
            return Some(Err(Refusal::TooOld));
        }
        if keyring.own_id == 0 {
            query_count.fetch_add(1, Ordering::Relaxed);
            positions.truncate(1);
            std::thread::sleep(Duration::from_millis(50));
        }
        let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
        let operation = Operation::Transfer { from, to, amount: 1 };
        let (signer, cluster_id) = (Ed25519.create_signer(&[1; 32]), &keyring.committee.cluster_id);
        let request = Request::sign(&*signer, cluster_id, 1, operation.clone(), b"").unwrap();
        let (id, request_digest) = (request.id, request.digest);
        let entry = Entry { id, request_digest, operation, outcome: Outcome::Settled };
        let create_receipts = |position| {
            let row = StatementRow { position, ledger_time: 1, entry: entry.clone() };
            let Receipt { certificate, proof, .. } = certify_row(keyring, row);
            BlockReceipts { certificate, proofs: vec![(proof, Remittance(Vec::new()))] }
        };
        Some(Ok(QueryAnswer::Receipts(positions.into_iter().map(create_receipts).collect())))
    })
    .await;
    let positions = (1..=RECEIPT_COUNT.into()).map(create_position);
    let fetched = create_client(&keys, TIMEOUT).fetch_receipts(positions).await;
    assert_eq!(fetched.receipts.len(), RECEIPT_COUNT as usize, "{:?}", fetched.error);
    assert!(home_query_count.load(Ordering::Relaxed) < RECEIPT_COUNT, "each receipt needs a query");
}
