//! Which replicas supply a feed's oldest block and its receipts, against scripted servers.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use servers::{certify_row, create_client, start_refusing_servers};
use wulan_client::ClientError;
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
    Ok(client.read_page(PageScope::Bank(0), EntryPosition::OLDEST_RETAINED, 1).await?.next.height)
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

#[tokio::test]
async fn other_replicas_supply_receipts_if_the_home_replica_sends_one_per_answer() {
    const RECEIPT_COUNT: u32 = 200;
    let home_query_count = Arc::new(AtomicU32::new(0));
    let query_count = home_query_count.clone();
    let keys = start_refusing_servers(move |keyring, kind| {
        let QueryKind::Receipts { mut positions } = kind else { return Err(Refusal::Malformed) };
        if keyring.own_id == 0 {
            query_count.fetch_add(1, Ordering::Relaxed);
            positions.truncate(1);
            std::thread::sleep(Duration::from_millis(50));
        }
        let [from, to] = [0, 1].map(|bank| AccountId { bank, number: 0 });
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
        Ok(QueryAnswer::Receipts(positions.into_iter().map(create_receipts).collect()))
    })
    .await;
    let positions = (1..=RECEIPT_COUNT.into()).map(create_position);
    let fetched = create_client(&keys, TIMEOUT).fetch_receipts(positions).await;
    assert_eq!(fetched.receipts.len(), RECEIPT_COUNT as usize, "{:?}", fetched.error);
    assert!(home_query_count.load(Ordering::Relaxed) < RECEIPT_COUNT);
}
