use std::sync::LazyLock;

use wulan_types::testing::{MemoryFiles, MemoryRecordStore};
use wulan_types::{RecordFile, hash_value};

use super::*;
use crate::references::record::{DetailedRecord, ReferenceRecord};
use crate::references::record_page::{EXTENT_LENGTH, encode_page};

const PAGE_COUNT: u64 = 8;
const PAGE_LENGTH: u64 = REFERENCE_PAGE_LENGTH as u64;
/// Eight pages need several partitions, and each page causes a rewrite.
const BUDGET: IndexBudget = IndexBudget {
    filter_size: 7 * 16,
    buffer_length: 10_000,
    bulk_buffer_length: 50_000,
    max_partition_length: 30_000,
};

/// A thousand records of page 1 have one key, so that its entries span blocks.
fn create_key(number: u64) -> ReferenceKey {
    let number = if (20_000..21_000).contains(&number) { 20_000 } else { number };
    let digest = hash_value("test", &number);
    std::array::from_fn(|index| digest.0[index])
}

fn create_store() -> MemoryRecordStore {
    static FILES: LazyLock<MemoryFiles> = LazyLock::new(|| {
        let store = MemoryRecordStore::default();
        for id in (0..PAGE_COUNT).map(|number| PageId { table: 0, number }) {
            let records = (id.number * PAGE_LENGTH..(id.number + 1) * PAGE_LENGTH).map(|number| {
                DetailedRecord::from(ReferenceRecord {
                    key: create_key(number),
                    ..Default::default()
                })
            });
            store.write_page(id, &encode_page(id, &Vec::from_iter(records))).unwrap();
        }
        store.lock_files().clone()
    });
    MemoryRecordStore::new(FILES.clone())
}

fn create_index(store: &MemoryRecordStore, pages: Range<u64>) -> TableIndex {
    let index = TableIndex::new(0, pages.start);
    (pages.start + 1..=pages.end).for_each(|end| index.add_pages(store, end, BUDGET).unwrap());
    index
}

fn list_files(store: &MemoryRecordStore) -> Vec<RecordFile> {
    store.list_index_files(0).into_iter().map(|name| RecordFile::Index(0, name)).collect()
}

/// Looks up a key of every extent, as execution does.
fn assert_complete(store: &MemoryRecordStore, index: &TableIndex, pages: Range<u64>) {
    let numbers = Vec::from_iter((pages.start * PAGE_LENGTH..pages.end * PAGE_LENGTH).step_by(61));
    let create_query =
        |&number| IndexQuery { index, key: create_key(number), pages: pages.clone() };
    let queries = Vec::from_iter(numbers.iter().map(create_query));
    assert!(queries.iter().all(|query| index.get_view().may_contain(&query.key, &pages)));
    let extents = IndexQuery::find_extents(store, &queries).unwrap();
    for (query, number) in numbers.into_iter().enumerate() {
        let id = PageId { table: 0, number: number / PAGE_LENGTH };
        let expected = (query, id, (number % PAGE_LENGTH) as usize / EXTENT_LENGTH);
        assert!(extents.binary_search(&expected).is_ok(), "record {number} is not found");
    }
}

#[test]
fn a_new_key_rarely_costs_a_read_and_a_stored_one_costs_one() {
    let store = create_store();
    let (index, pages) = (create_index(&store, 0..PAGE_COUNT), 0..PAGE_COUNT);
    assert_complete(&store, &index, pages.clone());
    let view = index.get_view();
    let buffered_count: u64 = view.partitions.iter().map(|own| own.count_buffered_entries()).sum();
    assert!(view.partitions.len() >= 5 && buffered_count <= BUDGET.buffer_length);
    let new_keys = (1 << 20..(1 << 20) + 10_000).map(create_key);
    assert!(new_keys.filter(|key| view.may_contain(key, &pages)).count() < 400);
    store.lock_files().read_count = 0;
    IndexQuery::find_extents(&store, &[IndexQuery { index: &index, key: create_key(5), pages }])
        .unwrap();
    assert_eq!(store.lock_files().read_count, 1);
}

#[test]
fn a_restart_reads_no_page_that_every_file_has() {
    let store = create_store();
    create_index(&store, 0..PAGE_COUNT);
    store
        .lock_files()
        .files
        .retain(|file, _| !matches!(file, RecordFile::Page(id) if id.number < 5));
    let index = TableIndex::new(0, 0);
    index.add_pages(&store, PAGE_COUNT, BUDGET).unwrap();
    assert_complete(&store, &index, 0..PAGE_COUNT);
}

/// The ledger may restart from a snapshot before or after the files.
#[test]
fn a_crash_at_any_write_loses_no_key() {
    for write_count in 0.. {
        let store = create_store();
        store.lock_files().remaining_index_writes = Some(write_count);
        assert_complete(&store, &create_index(&store, 0..6), 0..6);
        let has_finished = store.lock_files().remaining_index_writes.take() > Some(0);
        let first_page = write_count as u64 % 3;
        assert_complete(
            &store,
            &create_index(&store, first_page..PAGE_COUNT),
            first_page..PAGE_COUNT,
        );
        if has_finished {
            return assert!(write_count > 8);
        }
    }
}

#[test]
fn damage_to_any_part_of_a_file_hides_no_key() {
    let store = create_store();
    let index = create_index(&store, 0..4);
    let (files, intact) = (list_files(&store), store.lock_files().clone());
    let (file, length) = (files[1], intact.files[&files[1]].len());
    for offset in [0, 20, 70, 1_000, 10_000, length / 2, length - 1] {
        let store = MemoryRecordStore::new(intact.clone());
        store.lock_files().flip_bit(file, offset);
        assert_complete(&store, &TableIndex::new(0, 0), 0..4);
    }
    let other_bytes = intact.files[&files[0]].clone();
    store.lock_files().files.insert(file, other_bytes);
    assert_complete(&store, &index, 0..4);
    store.lock_files().delete_index();
    assert_complete(&store, &index, 0..4);
    store.lock_files().salt = 1;
    assert_complete(&store, &TableIndex::new(0, 0), 0..4);
}

#[test]
fn a_lost_index_with_a_damaged_page_yields_an_error() {
    let store = create_store();
    let index = create_index(&store, 0..2);
    store.lock_files().delete_index();
    store.lock_files().flip_bit(RecordFile::Page(PageId { table: 0, number: 1 }), (1 << 20) + 9);
    for index in [&index, &TableIndex::new(0, 0)] {
        let query = IndexQuery { index, key: create_key(5), pages: 0..2 };
        assert!(IndexQuery::find_extents(&store, &[query]).is_err());
        assert!(index.get_view().may_contain(&create_key(PAGE_LENGTH), &(0..2)));
    }
}

#[test]
fn rewrites_drop_deleted_pages_and_an_older_ledger_does_not_trust_them() {
    let store = create_store();
    let index = create_index(&store, 0..3);
    store.lock_files().first_pages = vec![3];
    (4..=PAGE_COUNT).for_each(|end| index.add_pages(&store, end, BUDGET).unwrap());
    assert_complete(&store, &index, 3..PAGE_COUNT);
    let view = index.get_view();
    let files = view.partitions.iter().filter_map(|own| own.file.as_ref());
    assert!(files.map(|file| file.header.entry_count as u64).sum::<u64>() <= 5 * PAGE_LENGTH);
    assert!((0..100).all(|number| view.may_contain(&create_key(number), &(0..3))));
    let query = IndexQuery { index: &index, key: create_key(5), pages: 0..3 };
    assert!(IndexQuery::find_extents(&store, &[query]).is_err());
    store.lock_files().first_pages.clear();
    assert_complete(&store, &TableIndex::new(0, 0), 0..PAGE_COUNT);
}

#[test]
fn a_lower_budget_shrinks_the_filters() {
    let store = create_store();
    create_index(&store, 0..4);
    let index = TableIndex::new(0, 0);
    index.add_pages(&store, 4, IndexBudget { filter_size: 0, ..BUDGET }).unwrap();
    assert!(index.get_view().partitions.iter().all(|own| own.filter.count_lines() == 0));
    assert_complete(&store, &index, 0..4);
}
