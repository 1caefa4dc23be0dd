//! Feeds with proofs, from scripted servers that share one chain of blocks.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, SystemTime};

use servers::{create_client, create_provable_row, start_partly_silent_servers};
use wulan_client::{
    Client, ClientError, ClientOptions, Cluster, FeedContents, FeedEnd, FeedOptions, FeedStream,
};
use wulan_types::testing::{TestChain, create_transfer_entry};
use wulan_types::*;

const TIMEOUT: Duration = Duration::from_secs(120);
const BANK: BankId = BankId(0);
const FEED: PageScope = PageScope::Bank(BANK);
const BLOCK_COUNT: Height = 200;
const OLDEST_HEIGHT: Height = 150;

type Reply = Option<Result<QueryAnswer, Refusal>>;

fn create_position(height: Height) -> EntryPosition {
    EntryPosition { height, index: 0 }
}

/// Returns the reply of a correct replica whose latest block is `height`.
fn reply_at(chain: &TestChain, height: Height, kind: &QueryKind) -> Reply {
    let create_receipts = |position: &EntryPosition| {
        let (block, certificate) =
            (chain.get_block(position.height).clone(), chain.certify_block(position.height));
        let proof = CertifiedBlock::new(block, certificate.clone()).create_proof(position.index);
        BlockReceipts { certificate, proofs: vec![(proof.unwrap(), Remittance(Vec::new()))] }
    };
    Some(Ok(match kind {
        QueryKind::ProvenFeed(query) => {
            QueryAnswer::FeedPage(chain.create_feed_page_at(height, *query).into())
        }
        QueryKind::LatestSummary => QueryAnswer::Summary(chain.certify_summary(height).into()),
        QueryKind::Receipts { positions } => {
            QueryAnswer::Receipts(positions.iter().map(create_receipts).collect())
        }
        _ => return Some(Err(Refusal::TooOld)),
    }))
}

fn reply_truly(chain: &TestChain, kind: &QueryKind) -> Reply {
    reply_at(chain, BLOCK_COUNT, kind)
}

fn alter_reply(mut reply: Reply, alter_page: impl Fn(&mut FeedPage)) -> Reply {
    if let Some(Ok(QueryAnswer::FeedPage(page))) = &mut reply {
        alter_page(page);
    }
    reply
}

struct Fixture {
    chain: Arc<TestChain>,
    /// The replica of each `ProvenFeed` query.
    sources: Arc<Mutex<Vec<ReplicaId>>>,
}

impl Fixture {
    /// Each block has a debit of account 0-0 and a credit of 0-1, and is a minute old.
    async fn start(
        create_reply: impl Fn(&TestChain, ReplicaId, &QueryKind) -> Reply + Clone + Send + 'static,
    ) -> Self {
        let (cell, sources) =
            (Arc::new(OnceLock::<Arc<_>>::new()), Arc::<Mutex<Vec<_>>>::default());
        let (shared_cell, shared_sources) = (cell.clone(), sources.clone());
        let keys = start_partly_silent_servers(move |keyring, kind| {
            if matches!(kind, QueryKind::ProvenFeed(_)) {
                shared_sources.lock().unwrap().push(keyring.own_id);
            }
            create_reply(shared_cell.get().unwrap(), keyring.own_id, &kind)
        });
        let mut chain = TestChain::new(keys.await, 0);
        let time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as Micros - 60 * SECOND;
        for height in 1..=BLOCK_COUNT {
            let debit = create_provable_row(&chain.cluster.committee, height).entry;
            chain.commitments.oldest_height = if height > 180 { OLDEST_HEIGHT } else { 1 };
            chain.append_block(time, vec![debit, create_transfer_entry(2, 0, height)]);
        }
        Self { chain: cell.get_or_init(|| chain.into()).clone(), sources }
    }

    fn create_client(&self) -> Client {
        create_client(&self.chain.cluster, TIMEOUT)
    }

    async fn check_whole_feed(&self, client: &Client) {
        let page = client.read_page(FEED, create_position(0), 1_000).await.unwrap();
        let (rows, next) = (self.chain.list_rows(BANK), create_position(BLOCK_COUNT + 1));
        assert!(page == Page { rows, next, is_complete: true }, "the page ends at {}", page.next);
    }

    fn take_sources(&self) -> Vec<ReplicaId> {
        std::mem::take(&mut self.sources.lock().unwrap())
    }
}

const OMISSIONS: [fn(&mut FeedPage); 5] = [
    |page| page.blocks.clear(),
    |page| page.blocks.retain(|block| block.height != 3),
    |page| page.blocks.iter_mut().for_each(|block| block.rows.truncate(1)),
    |page| (page.blocks, page.previous_head) = (Vec::new(), page.head_proof.head),
    |page| page.anchor.certificate.header.height += 10,
];

#[tokio::test]
async fn a_replica_that_omits_or_invents_rows_causes_a_failover() {
    let invent_row: fn(&mut FeedPage) = |page| {
        let row = FeedRow::new(2, create_transfer_entry(1, 0, 5));
        page.blocks.iter_mut().take(1).for_each(|block| block.rows.push(row.clone()));
    };
    for alter_page in OMISSIONS.into_iter().chain([invent_row]) {
        let fixture = Fixture::start(move |chain, id, kind| match id {
            0 => alter_reply(reply_truly(chain, kind), alter_page),
            _ => reply_truly(chain, kind),
        });
        let fixture = fixture.await;
        fixture.check_whole_feed(&fixture.create_client()).await;
    }
}

#[tokio::test]
async fn a_page_that_ends_inside_an_old_block_is_not_complete_with_a_current_anchor() {
    let current_chain = Arc::new(OnceLock::new());
    let fixture = Fixture::start(move |chain, id, kind| {
        let chain = current_chain.get_or_init(|| {
            let mut current = TestChain::new(chain.cluster.clone(), 0);
            for block in (1..=BLOCK_COUNT).map(|height| chain.get_block(height)) {
                current.append_block(block.header.ledger_time, block.entries.clone());
            }
            let time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as Micros;
            current.append_block(time, Vec::new());
            current
        });
        let reply = reply_at(chain, BLOCK_COUNT + 1, kind);
        match *kind {
            QueryKind::ProvenFeed(query) if id == 0 && query.get_start().height == 1 => {
                let query = FeedQuery { row_limit: 2 * BLOCK_COUNT as u32 - 1, ..query };
                let FeedPage { blocks, trailing, .. } = chain.create_feed_page(query);
                alter_reply(reply, |page| {
                    (page.blocks, page.trailing) = (blocks.clone(), trailing.clone());
                    assert!(page.is_complete && !page.trailing.is_empty());
                })
            }
            _ => reply,
        }
    });
    let fixture = fixture.await;
    let page = fixture.create_client().read_page(FEED, create_position(0), 1_000).await.unwrap();
    assert_eq!((page.rows.len() as Height, page.is_complete), (2 * BLOCK_COUNT, true));
}

#[tokio::test]
async fn the_only_archive_cannot_omit_rows() {
    let checks = OMISSIONS.map(async |alter_page| {
        let fixture = Fixture::start(move |chain, id, kind| match id {
            3 => alter_reply(reply_truly(chain, kind), alter_page),
            _ => Some(Err(Refusal::TooOld)),
        });
        let client = create_client(&fixture.await.chain.cluster, Duration::from_secs(5));
        let result = client.read_page(FEED, create_position(1), 10).await;
        assert_archive_is_unavailable(result, 3);
    });
    futures_util::future::join_all(checks).await;
}

fn assert_archive_is_unavailable(result: Result<Page, ClientError>, expected: ReplicaId) {
    let Err(ClientError::ArchivesUnavailable { height: 1, replicas }) = &result else {
        panic!("{result:?}");
    };
    assert_eq!(replicas, &[expected]);
}

#[tokio::test]
async fn a_block_is_too_old_only_if_every_replica_denies_it() {
    let checks = [None, Some(Refusal::NotReady), Some(Refusal::Busy)].map(async |reason| {
        let fixture = Fixture::start(move |_, id, _| match id {
            3 => reason.map(Err),
            _ => Some(Err(Refusal::TooOld)),
        });
        let client = create_client(&fixture.await.chain.cluster, Duration::from_secs(5));
        assert_archive_is_unavailable(client.read_page(FEED, create_position(1), 10).await, 3);
    });
    futures_util::future::join_all(checks).await;
}

#[tokio::test]
async fn a_read_waits_for_the_restart_of_the_only_replica_with_an_archive() {
    let query_count = Arc::new(AtomicU32::new(0));
    let fixture = Fixture::start(move |chain, id, kind| match id {
        _ if *kind == QueryKind::LatestSummary => reply_truly(chain, kind),
        3 if query_count.fetch_add(1, Ordering::Relaxed) < 10 => Some(Err(Refusal::NotReady)),
        3 => reply_truly(chain, kind),
        _ => Some(Err(Refusal::TooOld)),
    });
    let fixture = fixture.await;
    fixture.check_whole_feed(&fixture.create_client()).await;
}

#[tokio::test]
async fn any_one_archive_suffices_although_another_replica_is_silent_or_busy() {
    for (archive, reason) in [(0, None), (3, None), (3, Some(Refusal::Busy))] {
        let fixture = Fixture::start(move |chain, id, kind| match id {
            _ if id == archive || *kind == QueryKind::LatestSummary => reply_truly(chain, kind),
            2 => reason.map(Err),
            _ => Some(Err(Refusal::TooOld)),
        });
        let fixture = fixture.await;
        fixture.check_whole_feed(&fixture.create_client()).await;
    }
}

#[tokio::test]
async fn an_account_is_read_from_the_only_archive_with_a_key_for_the_whole_bank() {
    for has_all_accounts in [true, false] {
        let fixture = Fixture::start(move |chain, id, kind| match (id, kind) {
            (_, QueryKind::ProvenFeed(_)) if !has_all_accounts => Some(Err(Refusal::NotAuthorized)),
            (3, _) | (_, QueryKind::LatestSummary) => reply_truly(chain, kind),
            _ => Some(Err(Refusal::TooOld)),
        });
        let scope = PageScope::Account(AccountId { bank: BANK, number: 0 });
        match fixture.await.create_client().read_page(scope, create_position(5), 2).await {
            Ok(page) if has_all_accounts => {
                let positions = page.rows.iter().map(|row| row.position).chain([page.next]);
                assert!(positions.eq([5, 6, 7].map(create_position)) && !page.is_complete);
            }
            Err(ClientError::Refused(Refusal::TooOld)) if !has_all_accounts => {}
            result => panic!("{has_all_accounts}: {result:?}"),
        }
    }
}

#[tokio::test]
async fn a_stale_source_is_replaced() {
    let fixture = Fixture::start(|chain, id, kind| match id {
        0 => reply_at(chain, 120, kind),
        _ => reply_truly(chain, kind),
    });
    let fixture = fixture.await;
    let client = fixture.create_client();
    fixture.check_whole_feed(&client).await;
    let page = client.read_page(FEED, create_position(190), 1_000).await.unwrap();
    assert_eq!((page.rows.len(), page.is_complete), (22, true));
}

#[tokio::test]
async fn an_old_block_that_no_other_replica_confirms_is_not_the_end_of_the_feed() {
    let fixture = Fixture::start(|chain, id, kind| reply_at(chain, 5, kind).filter(|_| id == 0));
    let client = create_client(&fixture.await.chain.cluster, Duration::from_secs(4));
    let page = client.read_page(FEED, create_position(1), 1_000).await.unwrap();
    assert_eq!((page.rows.len(), page.is_complete), (10, false));
    let result = client.read_page(FEED, page.next, 1_000).await;
    assert!(matches!(result, Err(ClientError::StaleFeed(next)) if next == page.next), "{result:?}");
}

#[tokio::test]
async fn a_page_ends_before_a_gap_and_the_next_one_fails() {
    let fixture = Fixture::start(|chain, _, kind| match kind {
        QueryKind::ProvenFeed(query) if query.start.height == 50 => Some(Err(Refusal::TooOld)),
        _ => alter_reply(reply_at(chain, 49, kind), |page| page.is_complete = false),
    });
    let client = fixture.await.create_client();
    let page = client.read_page(FEED, create_position(1), 1_000).await.unwrap();
    assert_eq!((page.rows.len(), page.next, page.is_complete), (98, create_position(50), false));
    let result = client.read_page(FEED, page.next, 1_000).await;
    assert!(matches!(result, Err(ClientError::Refused(Refusal::TooOld))), "{result:?}");
}

#[tokio::test]
async fn the_home_replica_cannot_lower_raise_or_withhold_the_oldest_block() {
    for false_height in [Some(1), Some(199), None] {
        for latest_height in [100, BLOCK_COUNT] {
            let fixture = Fixture::start(move |chain, id, kind| {
                if id != 0 {
                    return reply_truly(chain, kind);
                }
                let mut latest = chain.certify_summary(latest_height);
                latest.summary.oldest_height = false_height?;
                Some(Ok(QueryAnswer::Summary(latest.into())))
            });
            let client = fixture.await.create_client();
            let page = client.read_page(FEED, EntryPosition::OLDEST_RETAINED, 1).await.unwrap();
            assert_eq!(page, Page { next: create_position(OLDEST_HEIGHT), ..Page::default() });
            assert_eq!(client.read_page(FEED, page.next, 1).await.unwrap().rows.len(), 1);
        }
    }
}

#[tokio::test]
async fn another_replica_finishes_the_page_if_the_source_sends_one_row_per_answer() {
    let fixture = Fixture::start(|chain, id, kind| match (id, kind) {
        (0, &QueryKind::ProvenFeed(query)) => {
            std::thread::sleep(Duration::from_millis(50));
            reply_truly(chain, &QueryKind::ProvenFeed(FeedQuery { row_limit: 1, ..query }))
        }
        _ => reply_truly(chain, kind),
    });
    let fixture = fixture.await;
    fixture.check_whole_feed(&fixture.create_client()).await;
    assert!(fixture.take_sources().len() < BLOCK_COUNT as usize);
}

#[tokio::test]
async fn a_client_of_an_unknown_bank_first_asks_the_replica_of_the_feeds_bank() {
    let fixture = Fixture::start(|chain, _, kind| reply_truly(chain, kind)).await;
    let keys = &fixture.chain.cluster;
    let options =
        ClientOptions { timeout: Some(TIMEOUT), is_home_arbitrary: true, ..Default::default() };
    let cluster = Cluster::new(keys.genesis.clone()).unwrap();
    let client = Client::new(cluster, keys.create_signer("terminal", 2, 0), 0, options);
    client.read_page(PageScope::Bank(BankId(2)), create_position(1), 1).await.unwrap();
    assert_eq!(fixture.take_sources()[0], 2);
}

#[tokio::test]
async fn false_and_absent_remittances_of_a_page_are_replaced_from_receipts() {
    let fixture = Fixture::start(|chain, _, kind| match kind {
        QueryKind::Receipts { positions } if positions.contains(&create_position(1)) => {
            Some(Err(Refusal::TooOld))
        }
        _ => alter_reply(reply_truly(chain, kind), |page| {
            let block = &mut page.blocks[0];
            let remittances = [Some(Vec::new()), Some(b"false".into()), None];
            block.rows[0].remittance =
                remittances[block.height as usize - 1].clone().map(Remittance);
        }),
    });
    let client = fixture.await.create_client();
    for height in 1..=3 {
        let page = client
            .read_page_with(FEED, create_position(height), 1, FeedContents::Remittances)
            .await;
        assert_eq!(page.unwrap().remittances, [Some(Remittance(Vec::new()))], "{height}");
    }
}

/// Returns the rows, and the number of transient errors.
#[tokio::test]
async fn a_remittance_that_was_pruned_with_its_reservation_is_marked() {
    let fixture = Fixture::start(|chain, _, kind| {
        let entry = create_transfer_entry(2, 0, 1);
        let (from, to, amount) = entry.operation.get_transfer().unwrap();
        let transfer = ReferencedTransfer::new(from, to, amount, "A".parse().unwrap(), b"text");
        let (reservation, transfer) = (EntryPosition::default(), transfer.into());
        let resolution = ResolvedReservation { reservation, reason: None, transfer };
        let mut resolved = TestChain::new(chain.cluster.clone(), 0);
        let operation = Operation::Resolution(resolution.into());
        resolved.append_block(0, vec![Entry { operation, ..entry }]);
        match kind {
            QueryKind::Receipts { .. } => Some(Err(Refusal::TooOld)),
            _ => reply_at(&resolved, 1, kind),
        }
    });
    let (client, start) = (fixture.await.create_client(), create_position(1));
    let page = client.read_page_with(FEED, start, 1, FeedContents::Remittances).await.unwrap();
    assert_eq!((page.remittances, page.pruned_positions), (vec![None], vec![start]));
}

#[tokio::test]
async fn a_stream_that_starts_before_the_running_hashes_has_the_later_events() {
    let fixture = Fixture::start(|chain, _, kind| {
        let mut upgraded = TestChain::new(chain.cluster.clone(), 1);
        let close = LedgerEvent::DayClose { day: 1, date: Date::MIN };
        upgraded.append_block(0, vec![create_transfer_entry(2, 0, 1)]);
        upgraded.append_block(0, vec![Entry::from_event(0, close)]);
        match kind {
            QueryKind::ProvenFeed(query) if query.start.height < 2 => {
                reply_at(&upgraded, 2, &QueryKind::LatestSummary)
            }
            QueryKind::Feed { .. } => {
                let (rows, next) = (upgraded.list_rows(BANK)[..1].to_vec(), create_position(3));
                Some(Ok(QueryAnswer::Page(Page { rows, next, is_complete: true })))
            }
            _ => reply_at(&upgraded, 2, kind),
        }
    });
    let options = FeedOptions { with_events: true, ..create_options(FeedEnd::Latest, 100) };
    let options = FeedOptions { contents: FeedContents::Rows, ..options };
    let (rows, _) = drain_stream(fixture.await.create_client().stream_feed(FEED, options)).await;
    let kinds = Vec::from_iter(rows.iter().filter_map(|row| row.entry.classify_row()));
    assert_eq!(kinds, [RowKind::Posting, RowKind::DayClose]);
}

async fn drain_stream(mut stream: FeedStream) -> (Vec<StatementRow>, usize) {
    let (mut rows, mut error_count) = (Vec::new(), 0);
    while let Some(result) = stream.receive_page().await {
        match result {
            Ok(verified) => rows.extend(verified.page.rows),
            Err(error) if error.is_transient() => error_count += 1,
            Err(error) => panic!("{error}"),
        }
    }
    (rows, error_count)
}

fn create_options(end: FeedEnd, row_limit: u32) -> FeedOptions {
    FeedOptions { end, row_limit, contents: FeedContents::Rows, ..Default::default() }
}

/// The ledger grows by three blocks with each query. Every fifth answer is false or a refusal, and
/// every third ends early.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_has_each_row_once_although_its_sources_fail_and_the_ledger_grows() {
    for row_limit in [3, 20, 10_000] {
        let query_count = Arc::new(AtomicU32::new(0));
        let fixture = Fixture::start(move |chain, _, kind| {
            let number = query_count.fetch_add(1, Ordering::Relaxed);
            let (height, mut kind) = (BLOCK_COUNT.min(60 + 3 * u64::from(number)), kind.clone());
            if let (QueryKind::ProvenFeed(query), 0) = (&mut kind, number % 3) {
                query.row_limit = 1;
            }
            match number % 10 {
                4 => Some(Err(Refusal::Busy)),
                9 => alter_reply(reply_at(chain, height, &kind), OMISSIONS[0]),
                _ => reply_at(chain, height, &kind),
            }
        });
        let fixture = fixture.await;
        let start = EntryPosition { height: 2, index: 1 };
        let options = FeedOptions { start, ..create_options(FeedEnd::Height(190), row_limit) };
        let (rows, _) = drain_stream(fixture.create_client().stream_feed(FEED, options)).await;
        assert!(rows == fixture.chain.list_rows(BANK)[3..380], "{row_limit}: {} rows", rows.len());
    }
}

#[tokio::test]
async fn a_stream_reports_an_outage_and_continues_at_the_same_row() {
    let outage_start = Arc::new(OnceLock::new());
    let timeout = Duration::from_secs(1);
    let fixture = Fixture::start(move |chain, _, kind| {
        let is_silent = matches!(kind, QueryKind::ProvenFeed(query) if query.start.height > 100)
            && outage_start.get_or_init(std::time::Instant::now).elapsed() < 3 * timeout;
        reply_truly(chain, kind).filter(|_| !is_silent)
    });
    let chain = fixture.await.chain;
    let client = create_client(&chain.cluster, timeout);
    let (rows, error_count) =
        drain_stream(client.stream_feed(FEED, create_options(FeedEnd::Latest, 10))).await;
    assert!(
        rows == chain.list_rows(BANK) && error_count > 0,
        "{} rows, {error_count} errors",
        rows.len()
    );
}

#[tokio::test]
async fn a_stream_reads_several_pages_ahead_of_its_caller_and_then_waits() {
    let starts = Arc::<Mutex<std::collections::BTreeSet<_>>>::default();
    let shared_starts = starts.clone();
    let fixture = Fixture::start(move |chain, _, kind| {
        if let QueryKind::ProvenFeed(query) = kind {
            shared_starts.lock().unwrap().insert(query.start.height);
        }
        reply_truly(chain, kind)
    });
    let mut stream =
        fixture.await.create_client().stream_feed(FEED, create_options(FeedEnd::Never, 2));
    for height in 1..=10 {
        let verified = stream.receive_page().await.unwrap().unwrap();
        assert_eq!(verified.page.next, create_position(height + 1));
    }
    let has_read_ahead = async {
        while starts.lock().unwrap().len() < 22 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, has_read_ahead).await.unwrap();
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert_eq!(starts.lock().unwrap().last(), Some(&22));
}

/// The home replica answers nothing. Replica 1 is next in the order of a failover and of a hedge.
#[tokio::test]
async fn receipts_come_from_the_replica_that_has_replaced_a_slow_home_replica() {
    let receipt_sources = Arc::<Mutex<Vec<_>>>::default();
    let shared_sources = receipt_sources.clone();
    let fixture = Fixture::start(move |chain, id, kind| match (id, kind) {
        (0, _) => None,
        (1 | 2, QueryKind::ProvenFeed(_)) => Some(Err(Refusal::Busy)),
        (_, QueryKind::Receipts { .. }) => {
            shared_sources.lock().unwrap().push(id);
            reply_truly(chain, kind)
        }
        _ => reply_truly(chain, kind),
    });
    let client = fixture.await.create_client();
    let read = client.read_page_with(FEED, create_position(1), 1, FeedContents::Receipts);
    assert_eq!(read.await.unwrap().receipts.len(), 1);
    assert_eq!(receipt_sources.lock().unwrap()[0], 3);
}
