//! Concurrent searches for earlier returns, against scripted TLS servers on loopback.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use servers::{certify_row, create_client, create_provable_row, start_refusing_servers};
use wulan_client::ClientError;
use wulan_types::*;

const CREDIT_COUNT: Height = 100;
const PAGE_BLOCK_COUNT: Height = 100;
const RETURNED_CREDIT: Height = 50;
const RETURN_HEIGHT: Height = 250;
const END: EntryPosition = EntryPosition { height: 500, index: 0 };

fn create_return(keyring: &Keyring, height: Height) -> CreditReturn {
    let mut row = create_provable_row(&keyring.committee, height);
    let [from, to] = [1, 0].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    row.entry.operation = Operation::Transfer { from, to, amount: 1 };
    let (reason, reference) = ("AC04".parse().unwrap(), height.to_string().parse().unwrap());
    let order = ReturnOrder { amount: None, reason, reference };
    CreditReturn::new(&keyring.committee, &certify_row(keyring, row), order, b"").unwrap()
}

fn create_answer(keyring: &Keyring, kind: QueryKind) -> QueryAnswer {
    let mut row = create_provable_row(&keyring.committee, RETURN_HEIGHT);
    let operation = Operation::Return(create_return(keyring, RETURNED_CREDIT).into());
    let signer = Ed25519.create_signer(&[1; 32]);
    let request = Request::sign(&*signer, &keyring.committee.cluster_id, 1, operation, b"");
    row.entry = Entry::new(&request.unwrap(), Outcome::Settled);
    let QueryKind::Statement { start, .. } = kind else {
        let Receipt { certificate, proof, .. } = certify_row(keyring, row);
        let proofs = vec![(proof, Remittance(Vec::new()))];
        return QueryAnswer::Receipts(vec![BlockReceipts { certificate, proofs }]);
    };
    let next = EntryPosition { height: start.height + PAGE_BLOCK_COUNT, index: 0 }.min(END);
    let rows = Vec::from_iter((start..next).contains(&row.position).then_some(row));
    QueryAnswer::Page(Page { rows, next, is_complete: next == END })
}

/// Searches for the return of each credit in `heights`, and returns the home replica's count of page
/// queries. Only that replica has the blocks below `oldest_height`.
async fn check_searches(heights: impl Iterator<Item = Height>, oldest_height: Height) -> u64 {
    let query_count = Arc::new(AtomicU64::new(0));
    let server_count = query_count.clone();
    let keys = start_refusing_servers(move |keyring, kind| {
        if let QueryKind::Statement { start, .. } = kind {
            if keyring.own_id == 0 {
                server_count.fetch_add(1, Relaxed);
            } else if start.height < oldest_height {
                return Err(Refusal::TooOld);
            }
        }
        Ok(create_answer(keyring, kind))
    })
    .await;
    let (client, keyring) =
        (create_client(&keys, Duration::from_secs(120)), keys.create_keyring(0));
    let check_search = async |height| {
        let late_return = create_return(&keyring, height);
        let result =
            client.find_earlier_return(&late_return, END, |other| *other == late_return).await;
        let expected = match height {
            RETURNED_CREDIT => Ok(Some(RETURN_HEIGHT)),
            _ if height < oldest_height => Err(ClientError::Refused(Refusal::TooOld).to_string()),
            _ => Ok(None),
        };
        let found = result.map(|first| first.map(|receipt| receipt.get_position().height));
        assert_eq!(found.map_err(|error| error.to_string()), expected, "credit {height}");
    };
    join_all(heights.map(&check_search)).await;
    query_count.load(Relaxed)
}

#[tokio::test]
async fn concurrent_searches_of_an_account_share_their_pages() {
    let query_count = check_searches(1..=CREDIT_COUNT, 0).await;
    assert!(query_count < CREDIT_COUNT / 2, "{query_count} page queries");
}

#[tokio::test]
async fn a_later_page_does_not_cover_the_search_for_an_earlier_credit() {
    check_searches([RETURN_HEIGHT + 1, RETURNED_CREDIT].into_iter(), 0).await;
}

#[tokio::test]
async fn the_page_of_one_archive_shows_no_other_search_that_there_is_no_return() {
    check_searches(1..=CREDIT_COUNT, RETURNED_CREDIT + 10).await;
}
