//! Lookups and pages, against a scan of the blocks.

use std::fs;
use std::ops::RangeInclusive;

use tempfile::tempdir;
use wulan_storage::history::{
    HistoryReader, HistoryStore, IndexKey, ReadError, RequestSearch, SegmentFile,
};
use wulan_types::{
    AccountId, BankId, ConsortiumAction, ConsortiumProposal, ConsortiumRequest, EntryPosition,
    Height, Operation, Outcome, PageScope, Reference, ReferencedTransfer, Rejection, RequestId,
    SECOND, StatementRow,
};

use crate::chain::{Chain, create_test_block, get_ledger_time};
use crate::harness::{Harness, create_config, find_offset, flip_byte, list_unreadable_heights};
use crate::stepped::SteppedStorage;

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
    store: &dyn HistoryReader,
    scope: PageScope,
    row_limit: u32,
) -> (Vec<StatementRow>, bool) {
    let (mut rows, mut start) = (Vec::new(), EntryPosition::default());
    while let Ok(page) = store.read_page(scope, start, row_limit) {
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

pub fn assert_queries(store: &dyn HistoryReader, chain: &Chain, last_height: Height) {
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
                Ok(expected)
            );
        }
    }
}

#[test]
fn answers_are_equal_from_the_log_from_fragments_and_from_segments() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(0), create_config(1 << 20));
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&chain, 1..=900);
    assert_queries(&*harness.store, &chain, 900);
    harness.store.require_segments(&chain.list_segments(300));
    harness.commit_snapshot(850);
    drop(harness);
    assert_queries(&*Harness::open(directory.path(), &config).store, &chain, 900);
}

#[test]
fn a_damaged_index_hides_no_block_and_is_rebuilt_without_a_peer() {
    let chain = Chain::new(0);
    let mut stepped = SteppedStorage::create_sealed(&chain, 150);
    let (path, last_block) = (
        stepped.get_segment_path(1, SegmentFile::Blocks),
        wulan_types::encode(&chain.create_block(100).block),
    );
    let original_bytes = fs::read(&path).unwrap();
    flip_byte(&path, find_offset(&original_bytes, &last_block).unwrap() + last_block.len() + 10);
    assert_queries(&*stepped.store, &chain, 150);
    assert_eq!(list_unreadable_heights(&stepped.store), []);
    stepped.run_for(SECOND);
    assert!(fs::read(&path).unwrap() == original_bytes);
}

#[test]
fn the_file_of_another_segment_hides_no_request() {
    let chain = Chain::new(0);
    let stepped = SteppedStorage::create_sealed(&chain, 150);
    let [source, target] = [0, 1].map(|index| stepped.get_segment_path(index, SegmentFile::Blocks));
    fs::copy(source, target).unwrap();
    let search =
        stepped.store.find_request(&chain.create_block(60).block.entries[0].id, 0..=120_000);
    assert!(crate::harness::is_damaged(search));
}

#[test]
fn a_reference_is_indexed_whatever_its_outcome() {
    let (stepped, chain) = (SteppedStorage::new(), Chain::new(0));
    let create_reference = |text| Reference::parse_for_lookup(text).unwrap();
    let (mut parent, mut blocks) = (Default::default(), Vec::new());
    let rejection = Outcome::Rejected(Rejection::InsufficientFunds);
    for (height, text, outcome) in
        [(1, "INV-1", rejection), (2, "INV-2", Outcome::Settled), (3, "INV-1", Outcome::Settled)]
    {
        let mut entry = chain.create_block(height).block.entries[0].clone();
        let Operation::Transfer { from, to, amount } = entry.operation else { unreachable!() };
        let transfer = ReferencedTransfer {
            from,
            to,
            amount,
            reference: create_reference(text),
            terms: Default::default(),
            remittance_digest: Default::default(),
        };
        (entry.operation, entry.outcome) =
            (Operation::ReferencedTransfer(transfer.into()), outcome);
        let block = crate::chain::create_linked_block(height, parent, vec![entry], Vec::new());
        parent =
            wulan_types::Signable::compute_digest(&block.block.header, &crate::chain::CLUSTER_ID);
        blocks.push(block.into());
    }
    stepped.store.store_blocks(blocks).unwrap();
    for (bank, text, expected) in
        [(0, "INV-1", vec![1, 3]), (0, "INV-3", vec![]), (2, "INV-1", vec![])]
    {
        let key = IndexKey::Reference(BankId(bank), create_reference(text));
        assert_eq!(stepped.store.find_blocks(&key, 1..=3).unwrap().heights, expected);
    }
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
        (0, 99, Ok(RequestSearch::Absent)),
        (50, 100, Err(ReadError::Missing { height: 101 })),
        (200, 300, Err(ReadError::Missing { height: 101 })),
        (50, 500, Err(ReadError::Missing { height: 101 })),
        (401, 500, Err(ReadError::Missing { height: 101 })),
        (402, 599, Ok(RequestSearch::Absent)),
        (402, 600, Ok(RequestSearch::NotIndexed)),
        (700, 800, Ok(RequestSearch::NotIndexed)),
    ] {
        let search = store.find_request(&unknown_id, create_window(first_height, last_height));
        assert_eq!(search, expected, "heights {first_height} to {last_height}");
    }
    let position = EntryPosition { height: 450, index: 0 };
    assert_eq!(
        store.find_request(&executed_id, 0..=u64::MAX),
        Ok(RequestSearch::Executed(position))
    );
    assert_eq!(
        read_all_pages(store, SCOPES[0], 1000),
        (scan_rows(&chain, SCOPES[0], 1..=100), false)
    );

    harness.fill_blocks(&chain, (101..=400).rev());
    assert_queries(store, &chain, 600);
    let start = EntryPosition { height: u64::MAX, index: u32::MAX };
    assert!(
        store
            .read_page(SCOPES[0], start, 10)
            .is_ok_and(|page| page.is_complete && page.next == start)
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
