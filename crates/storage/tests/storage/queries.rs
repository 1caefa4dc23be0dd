//! Lookups and pages, against a scan of the blocks.

use std::fs;
use std::ops::RangeInclusive;

use tempfile::tempdir;
use wulan_types::{
    AccountId, BankId, ConsortiumAction, ConsortiumProposal, ConsortiumRequest, EntryPosition,
    Height, Operation, Outcome, PageScope, RequestId, RequestSearch, StatementRow, Store,
};

use crate::chain::{Chain, create_test_block, get_ledger_time};
use crate::harness::{Harness, create_config, find_files, wait_until};

const SCOPES: [PageScope; 5] = [
    PageScope::Account(AccountId { bank: BankId(0), number: 3 }),
    PageScope::Account(AccountId { bank: BankId(2), number: 77 }),
    PageScope::Account(AccountId { bank: BankId(2), number: 5000 }),
    PageScope::Bank(BankId(2)),
    PageScope::Bank(BankId(3)),
];

fn scan_rows(
    chain: &Chain,
    scope: PageScope,
    heights: RangeInclusive<Height>,
) -> Vec<StatementRow> {
    let mut rows = Vec::new();
    for height in heights {
        for (index, entry) in (0..).zip(chain.create_block(height).block.entries.clone()) {
            let Operation::Transfer { from, to, .. } = entry.operation else { continue };
            let scopes = [
                PageScope::Account(from),
                PageScope::Account(to),
                PageScope::Bank(from.bank),
                PageScope::Bank(to.bank),
            ];
            if entry.outcome == Outcome::Settled && scopes.contains(&scope) {
                rows.push(StatementRow {
                    position: EntryPosition { height, index },
                    ledger_time: get_ledger_time(height),
                    entry,
                });
            }
        }
    }
    rows
}

/// Follows `next` until a page is complete or refused. Returns the rows, and whether it was complete.
fn read_all_pages(
    store: &dyn Store,
    scope: PageScope,
    row_limit: u32,
) -> (Vec<StatementRow>, bool) {
    let (mut rows, mut start) = (Vec::new(), EntryPosition::default());
    while let Some(page) = store.read_page(scope, start, row_limit) {
        assert!(page.rows.len() <= row_limit as usize);
        rows.extend(page.rows);
        if page.is_complete {
            return (rows, true);
        }
        assert!(page.next > start);
        start = page.next;
    }
    (rows, false)
}

fn create_window(first_height: Height, last_height: Height) -> RangeInclusive<u64> {
    get_ledger_time(first_height)..=get_ledger_time(last_height)
}

fn assert_queries(store: &dyn Store, chain: &Chain, last_height: Height) {
    for scope in SCOPES {
        let expected = (scan_rows(chain, scope, 1..=last_height), true);
        assert_eq!(read_all_pages(store, scope, 1000), expected, "{scope:?}");
        assert_eq!(read_all_pages(store, scope, 7), expected, "{scope:?}");
    }
    for height in (1..last_height - 20).step_by(17) {
        for (index, entry) in (0..).zip(&chain.create_block(height).block.entries) {
            let position = RequestSearch::Executed(EntryPosition { height, index });
            let expected = if entry.is_execution() { position } else { RequestSearch::Absent };
            assert_eq!(
                store.find_request(
                    &entry.id,
                    create_window(height.saturating_sub(300), height + 20)
                ),
                expected
            );
        }
    }
}

#[test]
fn answers_are_equal_with_cached_written_damaged_and_rebuilt_indexes() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(0), create_config(1 << 20));
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&chain, 1..=900);
    assert_queries(&*harness.store, &chain, 900);
    wait_until(|| find_files(directory.path(), "keys").len() == 3);
    assert_queries(&*harness.store, &chain, 900);
    harness.commit_snapshot(850);
    drop(harness);

    let paths = find_files(directory.path(), "keys");
    let read_key_files = || paths.iter().map(|path| fs::read(path).ok()).collect::<Vec<_>>();
    let originals = read_key_files();
    fs::copy(&paths[0], &paths[1]).unwrap();
    fs::remove_file(&paths[0]).unwrap();
    let mut bytes = fs::read(&paths[2]).unwrap();
    bytes[32..].fill(0);
    fs::write(&paths[2], bytes).unwrap();
    let harness = Harness::open(directory.path(), &config);
    assert_queries(&*harness.store, &chain, 900);
    wait_until(|| read_key_files() == originals);
}

#[test]
fn absence_needs_the_whole_window_and_pages_stop_at_a_gap() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    let mut harness = Harness::open(directory.path(), &create_config(1 << 20));
    harness.append_blocks(&chain, 1..=100);
    harness.commit_snapshot(400);
    harness.append_blocks(&chain, 401..=600);
    let (store, executed_id) = (&*harness.store, chain.create_block(450).block.entries[0].id);
    let unknown_id = RequestId { created_at: u64::MAX, ..executed_id };
    for (first_height, last_height, expected) in [
        (0, 99, RequestSearch::Absent),
        (50, 100, RequestSearch::NotCovered),
        (200, 300, RequestSearch::NotCovered),
        (50, 500, RequestSearch::NotCovered),
        (401, 500, RequestSearch::NotCovered),
        (402, 599, RequestSearch::Absent),
        (402, 600, RequestSearch::NotIndexed),
        (700, 800, RequestSearch::NotIndexed),
    ] {
        let search = store.find_request(&unknown_id, create_window(first_height, last_height));
        assert_eq!(search, expected, "heights {first_height} to {last_height}");
    }
    let position = EntryPosition { height: 450, index: 0 };
    assert_eq!(store.find_request(&executed_id, 0..=u64::MAX), RequestSearch::Executed(position));
    assert_eq!(
        read_all_pages(store, SCOPES[0], 1000),
        (scan_rows(&chain, SCOPES[0], 1..=100), false)
    );

    // The key file of a partly missing bucket must not hide blocks that are filled later.
    harness.fill_blocks(&chain, (101..=400).rev());
    assert_queries(store, &chain, 600);
    let start = EntryPosition { height: u64::MAX, index: u32::MAX };
    assert!(
        store
            .read_page(SCOPES[0], start, 10)
            .is_some_and(|page| page.is_complete && page.next == start)
    );
}

#[test]
fn a_statement_lists_issued_funds() {
    let directory = tempdir().unwrap();
    let mut harness = Harness::open(directory.path(), &create_config(1 << 20));
    let account = AccountId { bank: BankId(1), number: 2 };
    let proposal = ConsortiumProposal {
        created_at: None,
        action: ConsortiumAction::Issue { account, amount: 5 },
        nonce: 0,
        expires_at: 0,
    };
    let mut entry = Chain::new(0).create_block(1).block.entries[0].clone();
    entry.operation =
        Operation::Consortium(Box::new(ConsortiumRequest { proposal, approvals: Vec::new() }));
    entry.outcome = Outcome::Applied;
    harness.append_and_sync(create_test_block(1, vec![entry.clone()], Vec::new()).create_records());
    let (rows, _) = read_all_pages(&*harness.store, PageScope::Account(account), 10);
    assert_eq!(rows.into_iter().map(|row| row.entry).collect::<Vec<_>>(), [entry]);
}
