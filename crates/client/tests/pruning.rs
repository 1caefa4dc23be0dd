//! When refusals with `TooOld` count as pruned history, against scripted servers.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::join_all;
use servers::{create_client, start_partly_silent_servers};
use wulan_client::{Client, ClientError, FeedContents, FeedOptions, VerifiedPage};
use wulan_types::testing::{TestChain, create_transfer_entry};
use wulan_types::*;

const TIMEOUT: Duration = Duration::from_secs(120);
/// For reads that end only with their timeout.
const SHORT_TIMEOUT: Duration = Duration::from_secs(5);
const FEED: PageScope = PageScope::Bank(BankId(0));
const TEXT: &[u8] = b"12 chairs";

type Reply = Option<Result<QueryAnswer, Refusal>>;

fn create_position(height: Height) -> EntryPosition {
    EntryPosition { height, index: 0 }
}

/// Returns the error of each kind of read of block 1.
async fn list_errors(client: &Client) -> Vec<ClientError> {
    let (start, account) = (create_position(1), AccountId { bank: BankId(0), number: 0 });
    let errors = tokio::join!(
        async { client.read_page(FEED, start, 1).await.err() },
        async { client.read_page(PageScope::Account(account), start, 1).await.err() },
        async { client.fetch_receipt(start).await.err() },
        async { client.fetch_row_receipt(start).await.err() },
        async { client.fetch_stored_receipts(vec![start]).await.err() },
        async { client.read_net_positions(Some(1)).await.err() },
        async { client.find_resolution(start).await.err() },
        async { client.find_credit(BankId(1), "RENT".parse().unwrap()).await.err() },
        async { client.look_up(RequestId::new(PublicKey([1; 32]), 1)).await.err() },
    );
    let pruned = || ClientError::Refused(Refusal::TooOld);
    // Without an error, `fetch_stored_receipts` has taken the receipt for pruned.
    <[_; 9]>::from(errors).into_iter().map(|error| error.unwrap_or_else(pruned)).collect()
}

#[tokio::test]
async fn each_read_is_too_old_if_every_member_denies_it() {
    let keys = servers::start_refusing_servers(|keyring, kind| match kind {
        QueryKind::LatestSummary => Ok(servers::create_upgraded_summary(keyring, 9)),
        _ => Err(Refusal::TooOld),
    })
    .await;
    for error in list_errors(&create_client(&keys, TIMEOUT)).await {
        assert!(matches!(error, ClientError::Refused(Refusal::TooOld)), "{error:?}");
    }
}

#[tokio::test]
async fn no_read_is_too_old_while_a_member_is_absent() {
    let cases = [0, 3].into_iter().flat_map(|id| [(id, None), (id, Some(Refusal::NotReady))]);
    join_all(cases.map(async |(absent_id, refusal)| {
        let keys = start_partly_silent_servers(move |keyring, _| match keyring.own_id {
            id if id == absent_id => refusal.map(Err),
            _ => Some(Err(Refusal::TooOld)),
        });
        let errors = list_errors(&create_client(&keys.await, SHORT_TIMEOUT)).await;
        assert!(errors.iter().all(ClientError::is_transient), "{absent_id}: {errors:?}");
        let names_member = |error: &ClientError| {
            matches!(error, ClientError::ArchivesUnavailable { replicas, .. } if *replicas == [absent_id])
        };
        assert!(errors.iter().any(names_member), "{absent_id}: {errors:?}");
    }))
    .await;
}

/// Replicas refuse every query of a client whose clock is slow.
#[tokio::test]
async fn a_slow_clock_is_not_taken_for_pruned_history() {
    let keys = servers::start_message_servers(|keyring, message| {
        let digest = message.compute_digest(&keyring.committee.cluster_id);
        Some(encode(&ServerMessage::Refusal { digest, reason: Refusal::TooOld }))
    });
    for error in list_errors(&create_client(&keys.await, TIMEOUT)).await {
        assert!(matches!(error, ClientError::SlowClock) && error.is_transient(), "{error:?}");
    }
}

#[tokio::test]
async fn a_status_needs_no_receipt_while_a_member_is_absent() {
    let status = PaymentStatus::Settled(create_position(1));
    let keys = servers::start_refusing_servers(move |keyring, kind| match kind {
        _ if keyring.own_id == 3 => Err(Refusal::NotReady),
        QueryKind::PaymentStatuses { .. } => {
            Ok(QueryAnswer::PaymentStatuses { height: 9, statuses: vec![status] })
        }
        _ => Err(Refusal::TooOld),
    });
    let client = create_client(&keys.await, TIMEOUT);
    let lookup = client.look_up_reference("RENT".parse().unwrap()).await.unwrap();
    assert_eq!((lookup.status, lookup.receipt), (status, None));
}

#[tokio::test]
async fn a_block_without_a_proof_is_not_too_old() {
    let keys = servers::start_refusing_servers(|keyring, kind| match kind {
        QueryKind::LatestSummary => Ok(servers::create_upgraded_summary(keyring, 9)),
        QueryKind::Feed { .. } if keyring.own_id == 2 => {
            Ok(QueryAnswer::Page(Page { next: create_position(5), ..Page::default() }))
        }
        _ => Err(Refusal::TooOld),
    });
    let client = create_client(&keys.await, TIMEOUT);
    for with_events in [false, true] {
        let options = FeedOptions { with_events, ..FeedOptions::default() };
        let result = client.stream_feed(FEED, options).receive_page().await.unwrap();
        assert!(matches!(result, Err(ClientError::UnprovableBlock(1))), "{result:?}");
    }
}

#[tokio::test]
async fn rows_without_a_proof_need_equal_pages_of_more_than_f_members() {
    // Member 0 makes up other rows, and the members below `first_source` lack the blocks.
    for first_source in [2, 3] {
        let keys = servers::start_refusing_servers(move |keyring, kind| match kind {
            QueryKind::LatestSummary => Ok(servers::create_upgraded_summary(keyring, 9)),
            QueryKind::ProvenFeed(query)
                if query.accepts_unproven_page()
                    && !(1..first_source).contains(&keyring.own_id) =>
            {
                let mut chain = TestChain::new(testing::TestCluster::new(4), 0);
                let amount = if keyring.own_id == 0 { 99 } else { 7 };
                (0..3)
                    .for_each(|_| chain.append_block(0, vec![create_transfer_entry(2, 0, amount)]));
                Ok(QueryAnswer::FeedPage(chain.create_feed_page(query).into()))
            }
            _ => Err(Refusal::TooOld),
        });
        let client = create_client(&keys.await, SHORT_TIMEOUT);
        let contents = FeedContents::Rows;
        let options = FeedOptions { with_events: true, contents, ..FeedOptions::default() };
        let result = client.stream_feed(FEED, options).receive_page().await.unwrap();
        let entries =
            result.ok().map(|own| Vec::from_iter(own.page.rows.into_iter().map(|row| row.entry)));
        assert_eq!(entries, (first_source == 2).then(|| vec![create_transfer_entry(2, 0, 7); 3]));
        assert!(client.read_page(FEED, create_position(1), UNPROVEN_ROW_LIMIT).await.is_err());
    }
}

#[tokio::test]
async fn rows_without_a_proof_are_read_while_a_member_is_absent() {
    let keys = servers::start_refusing_servers(|keyring, kind| match kind {
        _ if keyring.own_id == 2 => Err(Refusal::NotReady),
        QueryKind::LatestSummary => Ok(servers::create_upgraded_summary(keyring, 9)),
        QueryKind::Feed { start, .. } if start.height < 5 => {
            Ok(QueryAnswer::Page(Page { next: create_position(5), ..Page::default() }))
        }
        _ => Err(Refusal::TooOld),
    });
    let client = create_client(&keys.await, SHORT_TIMEOUT);
    let page = client.read_page(FEED, create_position(1), 1).await.unwrap();
    assert_eq!(page.next, create_position(5));
}

fn create_resolution(committee: &Committee) -> Entry {
    let (from, to, amount) = create_transfer_entry(2, 0, 1).operation.get_transfer().unwrap();
    let transfer = ReferencedTransfer::new(from, to, amount, "A".parse().unwrap(), TEXT);
    let (signer, operation) =
        (Ed25519.create_signer(&[1; 32]), Operation::ReferencedTransfer(transfer.clone().into()));
    let request = Request::sign(&*signer, &committee.cluster_id, 1, operation, TEXT).unwrap();
    let (reservation, transfer) = (EntryPosition::default(), transfer.into());
    let resolution = ResolvedReservation { reservation, reason: None, transfer };
    let operation = Operation::Resolution(resolution.into());
    Entry { operation, ..Entry::new(&request, Outcome::Settled) }
}

fn create_receipt(chain: &TestChain, position: EntryPosition) -> Receipt {
    let (block, certificate) =
        (chain.get_block(position.height).clone(), chain.certify_block(position.height));
    CertifiedBlock::new(block, certificate).create_receipt(position.index).unwrap()
}

/// Starts servers whose blocks have `row_counts` resolutions. They answer a `Receipts` query with
/// its first receipt, unless `find_refusal` returns a reason for that position.
async fn start_resolution_servers(
    row_counts: &[usize],
    find_refusal: impl Fn(ReplicaId, EntryPosition) -> Option<Refusal> + Clone + Send + 'static,
) -> Arc<TestChain> {
    let cell = Arc::new(OnceLock::<Arc<TestChain>>::new());
    let (shared_cell, height) = (cell.clone(), row_counts.len() as Height);
    let keys = start_partly_silent_servers(move |keyring, kind| -> Reply {
        let chain = shared_cell.get()?;
        Some(Ok(match kind {
            QueryKind::ProvenFeed(query) => {
                let query = FeedQuery { with_remittances: false, ..query };
                QueryAnswer::FeedPage(chain.create_feed_page_at(height, query).into())
            }
            QueryKind::RowReceipt { position } => {
                QueryAnswer::Receipt(create_receipt(chain, position).into())
            }
            QueryKind::Receipts { positions } => {
                if let Some(reason) = find_refusal(keyring.own_id, positions[0]) {
                    return Some(Err(reason));
                }
                let Receipt { certificate, proof, .. } = create_receipt(chain, positions[0]);
                let proofs = vec![(proof, Remittance(TEXT.into()))];
                QueryAnswer::Receipts(vec![BlockReceipts { certificate, proofs }])
            }
            _ => QueryAnswer::Summary(chain.certify_summary(height).into()),
        }))
    });
    let mut chain = TestChain::new(keys.await, 0);
    for &row_count in row_counts {
        chain.append_block(1, vec![create_resolution(&chain.cluster.committee); row_count]);
    }
    cell.get_or_init(|| chain.into()).clone()
}

async fn read_feed(client: &Client, contents: FeedContents) -> Result<VerifiedPage, ClientError> {
    client.read_page_with(FEED, create_position(1), MAX_FEED_PAGE_ROWS, contents).await
}

#[tokio::test]
async fn a_remittance_is_not_marked_as_pruned_while_a_member_is_absent() {
    let find_refusal = |id, _| Some(if id == 3 { Refusal::NotReady } else { Refusal::TooOld });
    let chain = start_resolution_servers(&[1], find_refusal).await;
    let result =
        read_feed(&create_client(&chain.cluster, TIMEOUT), FeedContents::Remittances).await;
    assert!(matches!(result, Err(ClientError::ArchivesUnavailable { .. })), "{result:?}");
}

#[tokio::test]
async fn a_pruned_remittance_does_not_mark_that_of_a_later_block() {
    let find_refusal = |_, own: EntryPosition| (own.height == 1).then_some(Refusal::TooOld);
    let chain = start_resolution_servers(&[1, 1], find_refusal).await;
    let client = create_client(&chain.cluster, TIMEOUT);
    let page = read_feed(&client, FeedContents::Remittances).await.unwrap();
    assert_eq!(page.pruned_positions, [create_position(1)]);
    assert_eq!(page.remittances, [None, Some(Remittance(TEXT.into()))]);
}

/// The first chunk fails at once, and the fifth starts only then.
#[tokio::test]
async fn the_pruned_remittances_of_one_chunk_do_not_hide_the_error_of_another() {
    let chain = start_resolution_servers(&[1], |_, own: EntryPosition| {
        Some(if own.height == 1 { Refusal::UnknownTerminal } else { Refusal::TooOld })
    });
    let client = create_client(&chain.await.cluster, TIMEOUT);
    let positions = (1..=5 * Height::from(MAX_PAGE_ROWS)).map(create_position);
    let error = client.fetch_receipts(positions).await.error;
    assert!(matches!(error, Some(ClientError::Refused(Refusal::UnknownTerminal))), "{error:?}");
}

#[tokio::test]
async fn a_resolution_has_a_receipt_although_its_remittance_is_pruned() {
    let chain = start_resolution_servers(&[2], |_, _| Some(Refusal::TooOld)).await;
    let client = create_client(&chain.cluster, TIMEOUT);
    let positions = [0, 1].map(|index| EntryPosition { height: 1, index });
    let expected = positions.map(|position| create_receipt(&chain, position));
    let page = read_feed(&client, FeedContents::Receipts).await.unwrap();
    assert_eq!((&page.receipts[..], &page.pruned_positions[..]), (&expected[..], &positions[..]));
    assert_eq!(client.fetch_receipt(positions[1]).await.unwrap(), expected[1]);
}
