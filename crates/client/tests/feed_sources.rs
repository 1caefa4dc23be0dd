//! Which replicas supply a feed's oldest block, its pruned blocks and its receipts, against scripted servers.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use servers::{certify_row, create_client, start_refusing_servers};
use wulan_client::{Client, ClientError, ClientOptions, Cluster};
use wulan_types::*;

const TIMEOUT: Duration = Duration::from_secs(120);

fn create_position(height: Height) -> EntryPosition {
    EntryPosition { height, index: 0 }
}

/// Each replica names its element of `heights`. `slow_replica` first refuses `refusal_count` queries.
async fn read_oldest_height(
    heights: [Height; 4],
    slow_replica: ReplicaId,
    refusal_count: u32,
    timeout: Duration,
) -> Result<Height, ClientError> {
    let query_count = Arc::new(AtomicU32::new(0));
    let keys = start_refusing_servers(move |keyring, _| {
        if keyring.own_id == slow_replica
            && query_count.fetch_add(1, Ordering::Relaxed) < refusal_count
        {
            return Err(Refusal::Busy);
        }
        let next = create_position(heights[usize::from(keyring.own_id)]);
        Ok(QueryAnswer::Page(Page { next, ..Page::default() }))
    })
    .await;
    let client = create_client(&keys, timeout);
    Ok(client
        .read_page(PageScope::Bank(BankId(0)), EntryPosition::OLDEST_RETAINED, 1)
        .await?
        .next
        .height)
}

#[tokio::test]
async fn no_block_is_skipped_without_a_reply_of_the_home_replica() {
    let heights = [1, 200, 200, 200];
    assert_eq!(read_oldest_height(heights, 0, 4, TIMEOUT).await.unwrap(), 1);
    let result = read_oldest_height(heights, 0, u32::MAX, Duration::from_secs(2)).await;
    assert!(matches!(result, Err(ClientError::Timeout)), "{result:?}");
    assert_eq!(read_oldest_height([1; 4], 0, u32::MAX, TIMEOUT).await.unwrap(), 1);
}

#[tokio::test]
async fn one_replica_cannot_lower_or_raise_the_oldest_block() {
    assert_eq!(read_oldest_height([200, 1, 1, 195], 3, 4, TIMEOUT).await.unwrap(), 195);
    assert_eq!(read_oldest_height([200, 1, 1, 1], 3, 4, TIMEOUT).await.unwrap(), 1);
}

/// Known issue: `journal/bug-b189-false-oldest-block.md`.
#[tokio::test]
#[should_panic(expected = "the oldest block is refused")]
async fn the_home_replica_cannot_name_an_oldest_block_that_it_refuses() {
    let keys = start_refusing_servers(|keyring, kind| match get_start(&kind)? {
        EntryPosition::OLDEST_RETAINED => {
            Ok(create_empty_page([1, 200, 200, 200][usize::from(keyring.own_id)]))
        }
        start if start.height < 200 => Err(Refusal::TooOld),
        start => Ok(create_empty_page(start.height + 1)),
    })
    .await;
    let (client, scope) = (create_client(&keys, TIMEOUT), PageScope::Bank(BankId(0)));
    let start = client.read_page(scope, EntryPosition::OLDEST_RETAINED, 1).await.unwrap().next;
    client.read_page(scope, start, 1).await.expect("the oldest block is refused");
}

fn get_start(kind: &QueryKind) -> Result<EntryPosition, Refusal> {
    match kind {
        QueryKind::Feed { start, .. } => Ok(*start),
        _ => Err(Refusal::Malformed),
    }
}

fn create_empty_page(next_height: Height) -> QueryAnswer {
    QueryAnswer::Page(Page { next: create_position(next_height), ..Page::default() })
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

#[tokio::test]
async fn a_client_of_an_unknown_bank_trusts_only_the_archive_of_the_feeds_bank() {
    for has_own_archive in [false, true] {
        let keys = start_refusing_servers(move |keyring, kind| {
            match (keyring.own_id, get_start(&kind)?) {
                (2, EntryPosition::OLDEST_RETAINED) if has_own_archive => Ok(create_empty_page(1)),
                (_, EntryPosition::OLDEST_RETAINED) => Ok(create_empty_page(200)),
                (0, start) if start.height == 1 => Ok(create_empty_page(2)),
                (2, start) if has_own_archive => Ok(create_page(start)),
                _ => Err(Refusal::TooOld),
            }
        })
        .await;
        let options =
            ClientOptions { timeout: Some(TIMEOUT), is_home_arbitrary: true, ..Default::default() };
        let cluster = Cluster::new(keys.genesis.clone()).unwrap();
        let client = Client::new(cluster, keys.create_signer("terminal", 2, 0), 0, options);
        let read_page = |start| client.read_page(PageScope::Bank(BankId(2)), start, 1);
        match read_page(create_position(1)).await {
            Ok(page) if has_own_archive => assert_eq!(page.rows.len(), 1),
            Err(ClientError::Refused(Refusal::TooOld)) if !has_own_archive => {}
            result => panic!("{has_own_archive}: {result:?}"),
        }
        let oldest = read_page(EntryPosition::OLDEST_RETAINED).await.unwrap().next;
        assert_eq!(oldest.height, if has_own_archive { 1 } else { 200 });
    }
}

/// The home replica denies every row before block 200, which all replicas retain.
#[tokio::test]
async fn the_home_archive_cannot_skip_blocks_that_follow_another_replicas_oldest_one() {
    for (holders, stored_heights) in [(&[2, 3][..], 80..200), (&[3], 80..200), (&[2, 3], 80..90)] {
        let keys = start_refusing_servers(move |keyring, kind| {
            let is_stored = |height: &Height| {
                *height >= 200
                    || (holders.contains(&keyring.own_id) && stored_heights.contains(height))
            };
            match kind {
                QueryKind::NextStoredBlock { height } => {
                    Ok(create_empty_page((height + 1..).find(is_stored).unwrap()))
                }
                QueryKind::Feed { start, .. } if is_stored(&start.height) => Ok(create_page(start)),
                QueryKind::Feed { start, .. } if (keyring.own_id, start.height) == (0, 1) => {
                    Ok(create_empty_page(200))
                }
                _ => Err(Refusal::TooOld),
            }
        })
        .await;
        let client = create_client(&keys, TIMEOUT);
        let page =
            client.read_page(PageScope::Bank(BankId(0)), create_position(1), 1).await.unwrap();
        let first_position = page.rows.first().map_or(page.next, |row| row.position);
        assert_eq!(first_position, create_position(80), "{holders:?}");
    }
}

/// Replica 3 has fetched the blocks from 80 on.
#[tokio::test]
async fn the_home_archive_cannot_skip_the_blocks_of_a_replica_that_fetches_earlier_ones() {
    let keys = start_refusing_servers(|keyring, kind| match (keyring.own_id, kind) {
        (0, QueryKind::Feed { start, .. }) if start.height == 1 => Ok(create_empty_page(200)),
        (3, QueryKind::NextStoredBlock { .. }) => Ok(create_empty_page(80)),
        (3, _) => Err(Refusal::NotReady),
        _ => Err(Refusal::TooOld),
    })
    .await;
    let client = create_client(&keys, TIMEOUT / 15);
    let page = client.read_page(PageScope::Bank(BankId(0)), create_position(1), 1).await.unwrap();
    assert_eq!(page.next, create_position(80));
}

#[tokio::test]
async fn a_block_is_not_too_old_while_enough_holders_may_return() {
    let [pruned, held, restarting] = [Err(Refusal::TooOld), Ok(()), Err(Refusal::NotReady)];
    for (results, expected) in [
        ([pruned, pruned, held, restarting], Refusal::NotReady),
        ([pruned, pruned, restarting, restarting], Refusal::NotReady),
        ([pruned, pruned, pruned, restarting], Refusal::TooOld),
        ([pruned, pruned, pruned, held], Refusal::TooOld),
    ] {
        let keys = start_refusing_servers(move |keyring, kind| {
            results[usize::from(keyring.own_id)]?;
            Ok(create_page(get_start(&kind)?))
        })
        .await;
        let client = create_client(&keys, TIMEOUT);
        let result = client.read_page(PageScope::Bank(BankId(0)), create_position(1), 1).await;
        assert!(
            matches!(result, Err(ClientError::Refused(reason)) if reason == expected),
            "{results:?}: {result:?}"
        );
    }
}

#[tokio::test]
async fn a_statement_is_not_too_old_while_enough_signers_may_return() {
    for (absent_count, expected) in [(2, Refusal::NotReady), (1, Refusal::TooOld)] {
        let keys = start_refusing_servers(move |keyring, _| {
            Err(if keyring.own_id < absent_count { Refusal::NotReady } else { Refusal::TooOld })
        })
        .await;
        let client = create_client(&keys, Duration::from_secs(3));
        let result = client.certify_statement(PageScope::Bank(BankId(0)), Period::Day(1)).await;
        assert!(
            matches!(result, Err(ClientError::Refused(reason)) if reason == expected),
            "{result:?}"
        );
    }
}

/// Starts servers of which only replica 0 holds blocks. Replica 3 refuses every query with `reason`,
/// or is silent. Also returns the number of queries for block 2 that replica 0 has received.
async fn start_sole_archive(
    reason: Option<Refusal>,
    timeout: Duration,
) -> (Client, Arc<AtomicU32>) {
    let home_query_count = Arc::new(AtomicU32::new(0));
    let query_count = home_query_count.clone();
    let keys = servers::start_partly_silent_servers(move |keyring, kind| match keyring.own_id {
        0 => Some(get_start(&kind).map(|start| {
            query_count.fetch_add(u32::from(start.height == 2), Ordering::Relaxed);
            create_page(start)
        })),
        3 => reason.map(Err),
        _ => Some(Err(Refusal::TooOld)),
    })
    .await;
    (create_client(&keys, timeout), home_query_count)
}

/// A poll repeats its queries while it waits, so their number shows whether it timed out.
#[tokio::test]
async fn a_busy_replica_delays_only_the_first_page_of_the_home_archive() {
    let (client, query_count) = start_sole_archive(Some(Refusal::Busy), TIMEOUT / 15).await;
    for height in [1, 2] {
        let page = client.read_page(PageScope::Bank(BankId(0)), create_position(height), 1).await;
        assert_eq!(page.unwrap().rows.len(), 1);
    }
    assert!(query_count.load(Ordering::Relaxed) < 8, "{query_count:?}");
}

/// Known issue: `journal/bug-b20-false-credits.md`.
#[tokio::test]
#[should_panic(expected = "the page waits for the query timeout")]
async fn a_silent_replica_does_not_delay_the_home_archive() {
    let (timeout, started_at) = (Duration::from_secs(8), std::time::Instant::now());
    let (client, _) = start_sole_archive(None, timeout).await;
    client.read_page(PageScope::Bank(BankId(0)), create_position(1), 1).await.unwrap();
    assert!(started_at.elapsed() < timeout, "the page waits for the query timeout");
}

#[tokio::test]
async fn other_replicas_supply_receipts_if_the_home_replica_sends_one_per_answer() {
    check_slow_home_replica(&[], &[]).await;
}

#[tokio::test]
async fn a_silent_replica_does_not_keep_the_others_from_supplying_receipts() {
    check_slow_home_replica(&[1], &[]).await;
}

/// Known issue: `journal/bug-b190-one-receipt-per-answer.md`.
#[tokio::test]
#[should_panic(expected = "each receipt needs a query")]
async fn the_only_holder_cannot_slow_receipts() {
    check_slow_home_replica(&[], &[1, 2, 3]).await;
}

/// The home replica sends one receipt per answer.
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
