//! True receipts that answer another question, from scripted TLS servers on loopback.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::time::Duration;

use servers::{certify_row, create_client, start_refusing_servers};
use wulan_client::{ClientError, Settlement};
use wulan_types::*;

const PAYER: AccountId = AccountId { bank: BankId(0), number: 0 };
const PAYEE: AccountId = AccountId { bank: BankId(1), number: 0 };
const DAY: Micros = 86_400 * SECOND;
const TIMEOUT: Duration = Duration::from_secs(30);

fn create_position(height: Height) -> EntryPosition {
    EntryPosition { height, index: 0 }
}

/// The settlement of a standing order, on the day `height`.
fn create_row(height: Height) -> StatementRow {
    let entry = Entry {
        id: RequestId::new(PublicKey::default(), height),
        request_digest: Digest::default(),
        operation: Operation::create_transfer(PAYER, PAYEE, 900, "RENT".parse().ok(), b""),
        outcome: Outcome::Settled,
    };
    StatementRow { position: create_position(height), ledger_time: height * DAY, entry }
}

/// Settles a standing order that expired on day 30. `holders` has the height of the settlement that
/// holds its reference at each replica, and `pruned_replicas` lack that block.
async fn settle_expired_order(
    holders: [Option<Height>; 4],
    pruned_replicas: &'static [ReplicaId],
) -> Option<Height> {
    let keys = start_refusing_servers(move |keyring, kind| {
        let holder = holders[usize::from(keyring.own_id)].map(create_row);
        match (kind, holder) {
            (QueryKind::Lookup { id }, _) => {
                Ok(QueryAnswer::Absence(keyring.sign_value(Absence { id })))
            }
            (QueryKind::PaymentStatuses { .. }, holder) => {
                let status = holder
                    .map_or(PaymentStatus::Unused, |row| PaymentStatus::Settled(row.position));
                Ok(QueryAnswer::PaymentStatuses { height: 99, statuses: vec![status] })
            }
            (QueryKind::ReferenceRules, _) => Ok(QueryAnswer::ReferenceRules(ReferenceRules {
                time_zone: TimeZone::default(),
                standard_lifetime_us: 7 * DAY,
                instant_lifetime_us: SECOND,
                unrecorded_until: None,
            })),
            (_, None) => Err(Refusal::NotAuthorized),
            _ if pruned_replicas.contains(&keyring.own_id) => Err(Refusal::TooOld),
            (_, Some(row)) => Ok(QueryAnswer::Receipt(certify_row(keyring, row).into())),
        }
    })
    .await;
    let (signer, operation) =
        (keys.create_signer("terminal", 0, 0), create_row(30).entry.operation);
    let request = Request::sign(&*signer, &keys.committee.cluster_id, 30 * DAY, operation, b"");
    match create_client(&keys, TIMEOUT).settle_request(request.unwrap()).await {
        Settlement::Saved(receipt) => Some(receipt.get_position().height),
        Settlement::Inconclusive(Rejection::Expired) => None,
        settlement => panic!("{settlement:?}"),
    }
}

#[tokio::test]
async fn a_settlement_of_another_reference_window_does_not_settle_an_expired_request() {
    assert_eq!(settle_expired_order([Some(29); 4], &[]).await, Some(29));
    assert_eq!(settle_expired_order([Some(1), None, None, None], &[]).await, None);
    assert_eq!(settle_expired_order([Some(60); 4], &[]).await, None);
    for home_holder in [None, Some(1)] {
        let holders = [home_holder, Some(31), Some(31), Some(31)];
        assert_eq!(settle_expired_order(holders, &[]).await, Some(31));
        assert_eq!(settle_expired_order(holders, &[1, 2]).await, Some(31));
    }
}

/// Returns the page of a history of 9 blocks with rows at heights 3 and 5.
fn create_page(start: EntryPosition) -> Page {
    let rows = [3, 5].map(create_row).into_iter().filter(|row| row.position >= start).collect();
    Page { rows, next: create_position(10), is_complete: true }
}

type AlterPage = fn(&mut Page, EntryPosition);

async fn start_feed_servers(liar: ReplicaId, alter_page: AlterPage) -> wulan_client::Client {
    let keys = servers::start_old_feed_servers(move |keyring, kind| {
        let QueryKind::Feed { start, .. } = kind else { return Err(Refusal::Malformed) };
        let mut page = create_page(start);
        if keyring.own_id == liar {
            alter_page(&mut page, start);
        }
        Ok(QueryAnswer::Page(page))
    })
    .await;
    create_client(&keys, TIMEOUT)
}

#[tokio::test]
async fn a_page_with_a_wrong_outcome_scope_or_order_causes_a_failover() {
    let alterations: [AlterPage; 8] = [
        |page, _| page.rows[0].entry.outcome = Outcome::Rejected(Rejection::InsufficientFunds),
        |page, _| page.rows[1].entry.outcome = Outcome::AlreadySettled { height: 3, index: 0 },
        |page, _| {
            let to = AccountId { bank: BankId(2), number: 0 };
            page.rows[0].entry.operation = Operation::Transfer { from: PAYEE, to, amount: 1 }
        },
        |page, _| page.rows.push(create_row(5)),
        |page, _| page.rows.reverse(),
        |page, _| page.rows.insert(0, create_row(1)),
        |page, _| page.next = create_position(5),
        |page, _| *page = Page::default(),
    ];
    for (index, alter_page) in alterations.into_iter().enumerate() {
        let start = create_position(2);
        let client = start_feed_servers(0, alter_page).await;
        let answer = client.send_query(PageScope::Bank(BankId(0)).create_query(start, 100)).await;
        assert_eq!(answer.unwrap(), QueryAnswer::Page(create_page(start)), "{index}");
    }
}

/// No replica could refute such a row.
#[tokio::test]
async fn a_page_with_a_row_at_height_0_causes_a_failover() {
    let client = start_feed_servers(0, |page, _| page.rows.insert(0, create_row(0))).await;
    let start = create_position(0);
    let answer = client.send_query(PageScope::Bank(BankId(0)).create_query(start, 100)).await;
    assert_eq!(answer.unwrap(), QueryAnswer::Page(create_page(start)));
}

#[tokio::test]
async fn one_replica_cannot_omit_invent_skip_or_stall_rows() {
    let alterations: [AlterPage; 6] = [
        |page, _| page.rows.clear(),
        |page, _| page.rows.push(create_row(7)),
        |page, _| page.next = create_position(Height::MAX),
        |page, next| *page = Page { next, ..Page::default() },
        |page, next| *page = Page { next, is_complete: true, rows: Vec::new() },
        |page, start| {
            let next = EntryPosition { index: start.index.saturating_add(1), ..start };
            *page = Page { next, ..Page::default() }
        },
    ];
    for (index, alter_page) in alterations.into_iter().enumerate() {
        for liar in [0, 1] {
            let (client, start) = (start_feed_servers(liar, alter_page).await, create_position(1));
            let oldest =
                client.read_page(PageScope::Bank(BankId(0)), EntryPosition::OLDEST_RETAINED, 1);
            assert_eq!(oldest.await.unwrap().next, create_position(3), "{index}");
            let page = client.read_page(PageScope::Bank(BankId(0)), start, 100).await;
            assert_eq!(page.unwrap(), create_page(start), "{index}");
        }
    }
}

/// Each query adds a block with a row, so no two replicas end their pages at the same one.
#[tokio::test]
async fn a_page_completes_while_rows_keep_arriving() {
    for liar in [None, Some(0), Some(1)] {
        let latest_height = std::sync::Arc::new(std::sync::atomic::AtomicU64::new(5));
        let keys = servers::start_old_feed_servers(move |keyring, kind| {
            let QueryKind::Feed { start, row_limit, .. } = kind else {
                return Err(Refusal::Malformed);
            };
            let end_height = latest_height.fetch_add(1, std::sync::atomic::Ordering::Relaxed) + 1;
            let lead = if Some(keyring.own_id) == liar { 500 } else { 0 };
            let next_height = (end_height + lead).min(start.height + u64::from(row_limit));
            let rows = (start.height..next_height).map(create_row).collect();
            let is_complete = next_height >= end_height;
            Ok(QueryAnswer::Page(Page { rows, next: create_position(next_height), is_complete }))
        })
        .await;
        let client = create_client(&keys, TIMEOUT);
        let page =
            client.read_page(PageScope::Bank(BankId(0)), create_position(1), 1_000).await.unwrap();
        let row_count = page.rows.len();
        assert!(page.is_complete && (5..500).contains(&row_count), "{liar:?}: {row_count} rows");
    }
}

#[tokio::test]
async fn a_page_is_too_old_only_if_the_home_replica_lacks_it_too() {
    for (holder, home_refusal) in
        [(Some(0), None), (Some(3), None), (None, None), (None, Some(Refusal::NotReady))]
    {
        let keys = servers::start_old_feed_servers(move |keyring, _| match keyring.own_id {
            id if Some(id) == holder => Ok(QueryAnswer::Page(create_page(create_position(1)))),
            id => Err(home_refusal.filter(|_| id == 0).unwrap_or(Refusal::TooOld)),
        })
        .await;
        let timeout = if home_refusal.is_some() { Duration::from_secs(1) } else { TIMEOUT };
        let client = create_client(&keys, timeout);
        let (scope, start) = (PageScope::Bank(BankId(0)), create_position(1));
        let result = match holder {
            Some(_) => client.search_page(scope, start, 2).await,
            _ => client.read_page(scope, start, 2).await,
        };
        match result {
            Ok(page) if holder.is_some() => assert_eq!(page.next, create_position(3)),
            Err(ClientError::ArchivesUnavailable { .. } | ClientError::Timeout)
                if home_refusal.is_some() => {}
            Err(ClientError::Refused(Refusal::TooOld))
                if (holder, home_refusal) == (None, None) => {}
            result => panic!("{holder:?}, {home_refusal:?}: {result:?}"),
        }
    }
}

#[tokio::test]
async fn one_replica_cannot_deny_the_currency_or_extend_a_table() {
    let currency: Currency = "EUR:2".parse().unwrap();
    let row = TableRow::Account { account: PAYER, balance: 5, is_frozen: false };
    let keys = servers::start_servers(move |keyring, kind| match (kind, keyring.own_id == 0) {
        (QueryKind::Table { start, .. }, is_liar) => {
            let next = (is_liar && start < 100).then_some(start + 1);
            QueryAnswer::Table(TablePage { rows: vec![row], next })
        }
        (_, is_liar) => QueryAnswer::Currency((!is_liar).then(|| keyring.sign_value(currency))),
    })
    .await;
    let client = create_client(&keys, TIMEOUT);
    assert_eq!(client.read_currency().await.unwrap(), Some(currency));
    assert_eq!(client.list_table(LedgerTable::Accounts).await.unwrap(), [row]);
}

#[tokio::test]
async fn net_positions_are_agreed_although_no_replicas_have_the_same_latest_height() {
    for false_height in [1, 11, Height::MAX] {
        let keys = start_refusing_servers(move |keyring, kind| {
            let QueryKind::NetPositions { height } = kind else { return Err(Refusal::Malformed) };
            let height = height.unwrap_or([false_height, 11, 12, 13][usize::from(keyring.own_id)]);
            let position = if keyring.own_id == 0 { -1 } else { height.into() };
            Ok(QueryAnswer::NetPositions { height, positions: vec![Some(position)] })
        })
        .await;
        let answer = create_client(&keys, TIMEOUT).read_net_positions(None).await;
        let Ok(QueryAnswer::NetPositions { height, positions }) = answer else {
            panic!("{answer:?}")
        };
        assert!((11..=13).contains(&height), "{height}");
        assert_eq!(positions, [Some(height.into())]);
    }
}

/// Reads the positions at height 7. Each replica but `holder` refuses its first `refusal_count` queries.
async fn read_refused_positions(
    holder: ReplicaId,
    reason: Refusal,
    refusal_count: u32,
) -> Result<QueryAnswer, ClientError> {
    let query_counts = std::sync::Arc::new(std::sync::Mutex::new([0; 4]));
    let keys = start_refusing_servers(move |keyring, _| {
        let query_count = &mut query_counts.lock().unwrap()[usize::from(keyring.own_id)];
        *query_count += 1;
        if keyring.own_id != holder && *query_count <= refusal_count {
            return Err(reason);
        }
        Ok(QueryAnswer::NetPositions { height: 7, positions: Vec::new() })
    })
    .await;
    create_client(&keys, TIMEOUT).read_net_positions(Some(7)).await
}

#[tokio::test]
async fn net_positions_wait_for_replicas_that_lag_behind_the_home_replica() {
    read_refused_positions(0, Refusal::TooEarly, 3).await.unwrap();
    let result = read_refused_positions(3, Refusal::TooEarly, u32::MAX).await;
    assert!(matches!(result, Err(ClientError::Refused(Refusal::TooEarly))), "{result:?}");
}

#[tokio::test]
async fn net_positions_of_a_pruned_block_need_two_archives() {
    for holder in [0, 3] {
        let result = read_refused_positions(holder, Refusal::TooOld, u32::MAX).await;
        assert!(matches!(result, Err(ClientError::Refused(Refusal::TooOld))), "{result:?}");
    }
    for home_position in [5, 6] {
        let keys = start_refusing_servers(move |keyring, _| {
            let position = [Some(home_position), None, None, Some(5)][usize::from(keyring.own_id)];
            let positions = vec![Some(position.ok_or(Refusal::TooOld)?)];
            Ok(QueryAnswer::NetPositions { height: 7, positions })
        })
        .await;
        let result = create_client(&keys, TIMEOUT).read_net_positions(Some(7)).await;
        assert_eq!(result.is_ok(), home_position == 5, "{result:?}");
    }
}

/// The other replicas lag by one block in their first answers.
/// Returns `None` if the call took so long that the client may have stopped waiting.
async fn read_positions_from_lagging_replicas() -> Option<QueryAnswer> {
    let has_answered = std::sync::Arc::new(std::sync::Mutex::new([true, false, false, false]));
    let keys = servers::start_servers(move |keyring, kind| {
        let index = usize::from(keyring.own_id);
        let is_current = std::mem::replace(&mut has_answered.lock().unwrap()[index], true);
        let height = match kind {
            QueryKind::NetPositions { height: Some(height) } => height,
            _ => 10 + Height::from(is_current),
        };
        QueryAnswer::NetPositions { height, positions: Vec::new() }
    })
    .await;
    let started_at = std::time::Instant::now();
    let answer = create_client(&keys, TIMEOUT).read_net_positions(None).await.unwrap();
    // A faulty home replica can state any height, so the client waits for it for only 1 s.
    (started_at.elapsed() <= Duration::from_secs(1)).then_some(answer)
}

#[tokio::test]
async fn net_positions_include_the_latest_block_of_the_home_replica() {
    for _ in 0..100 {
        if let Some(answer) = read_positions_from_lagging_replicas().await {
            return assert!(matches!(answer, QueryAnswer::NetPositions { height: 11, .. }));
        }
    }
    panic!("each of 100 calls took over 1 s");
}

#[tokio::test]
async fn one_replica_cannot_invent_a_currency() {
    let keys = servers::start_servers(|keyring, kind| {
        let currency = "EUR:2".parse().ok().filter(|_| keyring.own_id == 0);
        match kind {
            QueryKind::Currency => {
                QueryAnswer::Currency(currency.map(|own| keyring.sign_value(own)))
            }
            _ => QueryAnswer::KeyChanges(Vec::new()),
        }
    })
    .await;
    assert_eq!(create_client(&keys, TIMEOUT).read_currency().await.unwrap(), None);
}

#[tokio::test]
async fn one_archive_cannot_skip_blocks_that_others_retain() {
    for (liar, false_height) in [(0, 10), (2, 10), (2, Height::MAX)] {
        let keys = servers::start_old_feed_servers(move |keyring, kind| match kind {
            QueryKind::Feed { start, .. } if start.height >= 3 => Ok(QueryAnswer::Page(Page {
                next: start.max(create_position(10)),
                ..create_page(start)
            })),
            _ if keyring.own_id == liar => Ok(QueryAnswer::Page(Page {
                next: create_position(false_height),
                ..Page::default()
            })),
            _ => Err(Refusal::TooOld),
        })
        .await;
        let (client, start) = (create_client(&keys, TIMEOUT), create_position(1));
        let search_page = |start| client.search_page(PageScope::Bank(BankId(0)), start, 100);
        let next = search_page(start).await.unwrap().next;
        assert_eq!(search_page(next).await.unwrap(), create_page(start));
    }
}

/// Replica 1 ignores its first query. Without a substitute, replicas 0 and 1 would end the second
/// poll before any other is asked.
#[tokio::test]
async fn a_poll_asks_a_substitute_for_a_replica_that_was_late() {
    let (sender, mut queries) = tokio::sync::mpsc::unbounded_channel();
    let keys = servers::start_upgraded_servers(1, move |keyring, kind| {
        let QueryKind::Feed { start, .. } = kind else { return None };
        _ = sender.send((keyring.own_id, start.height));
        ((keyring.own_id, start.height) != (1, 1))
            .then(|| Ok(QueryAnswer::Page(create_page(start))))
    })
    .await;
    let client = create_client(&keys, TIMEOUT);
    for height in [1, 2] {
        client.read_page(PageScope::Bank(BankId(0)), create_position(height), 100).await.unwrap();
    }
    let substitute_query = async { while queries.recv().await != Some((2, 2)) {} };
    tokio::time::timeout(TIMEOUT, substitute_query).await.unwrap();
}

#[tokio::test]
async fn an_empty_page_of_one_archive_must_finish_a_block() {
    for liar in [0, 2] {
        let keys = servers::start_old_feed_servers(move |keyring, kind| match kind {
            QueryKind::Feed { start, .. } if keyring.own_id == liar && start.index < 100 => {
                let next = EntryPosition { index: start.index + 1, ..start };
                Ok(QueryAnswer::Page(Page { next, ..Page::default() }))
            }
            _ => Err(Refusal::TooOld),
        })
        .await;
        let client = create_client(&keys, TIMEOUT);
        let (scope, start) = (PageScope::Bank(BankId(0)), create_position(1));
        for result in
            [client.read_page(scope, start, 1).await, client.search_page(scope, start, 1).await]
        {
            assert!(matches!(result, Err(ClientError::Refused(Refusal::TooOld))), "{result:?}");
        }
    }
}

#[tokio::test]
async fn one_archive_cannot_omit_rows_of_pruned_blocks() {
    check_omission_of_pruned_rows(2).await;
}

/// Replica 2 has no archive. Replica 3 refuses its first two queries as busy, and ends each page
/// after one block.
#[tokio::test]
async fn one_of_three_archives_can_neither_falsify_nor_stop_a_read() {
    let alterations: [AlterPage; 5] = [
        |page, _| page.rows.clear(),
        |page, _| page.rows.retain(|row| row.position.height != 3),
        |page, _| page.rows.retain(|row| row.position.height != 5),
        |page, _| page.rows.iter_mut().for_each(|row| row.ledger_time += 1),
        |page, start| page.rows = vec![create_row(start.height)],
    ];
    for (alter_page, liar) in alterations.into_iter().flat_map(|own| [(own, 0), (own, 3)]) {
        let query_count = std::sync::Arc::new(std::sync::atomic::AtomicU32::new(0));
        let keys =
            servers::start_old_feed_servers(move |keyring, kind| match (keyring.own_id, kind) {
                (3, _) if query_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed) < 2 => {
                    Err(Refusal::Busy)
                }
                (id @ (0 | 1 | 3), QueryKind::Feed { start, .. }) if start.height < 10 => {
                    let next = create_position(if id == 3 { start.height + 1 } else { 10 });
                    let mut page = Page { next, is_complete: false, ..create_page(start) };
                    page.rows.retain(|row| row.position < next);
                    if id == liar {
                        alter_page(&mut page, start);
                    }
                    Ok(QueryAnswer::Page(page))
                }
                _ => Err(Refusal::TooOld),
            })
            .await;
        let (client, start) = (create_client(&keys, TIMEOUT), create_position(1));
        let page = client.read_page(PageScope::Bank(BankId(0)), start, 100).await.unwrap();
        assert_eq!(page, Page { is_complete: false, ..create_page(start) });
    }
}

#[tokio::test]
async fn the_home_archive_cannot_omit_rows_of_pruned_blocks() {
    check_omission_of_pruned_rows(0).await;
}

async fn check_omission_of_pruned_rows(liar: ReplicaId) {
    let keys = servers::start_old_feed_servers(move |keyring, _| match keyring.own_id {
        id if id == liar => {
            Ok(QueryAnswer::Page(Page { next: create_position(10), ..Page::default() }))
        }
        _ => Err(Refusal::TooOld),
    })
    .await;
    let result = create_client(&keys, TIMEOUT)
        .read_page(PageScope::Bank(BankId(0)), create_position(1), 1)
        .await;
    assert!(result.is_err(), "pruned rows are skipped");
}

#[tokio::test]
async fn a_search_of_pruned_blocks_waits_once_for_a_silent_replica() {
    // These are below and above the timeout of a connection.
    tokio::join!(
        check_search_with_silent_replica(TIMEOUT / 6),
        check_search_with_silent_replica(TIMEOUT)
    );
}

/// A poll repeats its queries while it waits. The second search makes two polls, and gets a page
/// once they have sent seven queries each.
async fn check_search_with_silent_replica(query_timeout: Duration) {
    let query_count = std::sync::Arc::new(std::sync::atomic::AtomicU32::new(0));
    let keys = servers::start_upgraded_servers(10, move |keyring, kind| {
        let QueryKind::Feed { start, .. } = kind else { return None };
        match (keyring.own_id, start.height) {
            (3, _) => None,
            (0, 2) if query_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed) >= 14 => {
                Some(Ok(QueryAnswer::Page(create_page(start))))
            }
            _ => Some(Err(Refusal::TooOld)),
        }
    })
    .await;
    let client = create_client(&keys, query_timeout);
    for height in [1, 2] {
        let result =
            client.search_page(PageScope::Bank(BankId(0)), create_position(height), 2).await;
        let is_unavailable = matches!(result, Err(ClientError::ArchivesUnavailable { .. }));
        assert!(is_unavailable, "{query_timeout:?}: {result:?}");
    }
}
