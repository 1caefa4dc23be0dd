//! When a page of one account is complete, against scripted servers.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use servers::{certify_row, create_client, create_provable_row};
use wulan_types::*;

/// Each replica's first page is from before the block of the receipt.
#[tokio::test]
async fn a_complete_page_covers_the_receipts_that_the_client_has_verified() {
    let (position, is_current) =
        (EntryPosition { height: 5, index: 0 }, <[AtomicBool; 4]>::default());
    let is_current = Arc::new(is_current);
    let keys = servers::start_servers(move |keyring, kind| {
        let row = create_provable_row(&keyring.committee, position.height);
        if !matches!(kind, QueryKind::Statement { .. }) {
            return QueryAnswer::Receipt(certify_row(keyring, row).into());
        }
        let has_block = is_current[usize::from(keyring.own_id)].swap(true, Ordering::Relaxed);
        let next = EntryPosition { height: position.height + Height::from(has_block), index: 0 };
        let rows = Vec::from_iter(has_block.then_some(row));
        QueryAnswer::Page(Page { rows, next, is_complete: true })
    })
    .await;
    let client = create_client(&keys, Duration::from_secs(120));
    client.fetch_row_receipt(position).await.unwrap();
    let scope = PageScope::Account(AccountId { bank: BankId(0), number: 0 });
    let page = client.read_page(scope, EntryPosition::default(), 9).await.unwrap();
    assert_eq!((page.rows.len(), page.is_complete), (1, true));
}
