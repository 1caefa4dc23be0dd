//! The page store: what it keeps, what it deletes, and what it does about damage.

use tempfile::tempdir;
use wulan_storage::SnapshotStore;
use wulan_storage::history::HistoryStore;
use wulan_types::{Chunk, PageId, RecordStore};

use crate::chain::{Chain, create_chunks, create_snapshot};
use crate::harness::{Harness, create_config, wait_until};

fn write_pages(store: &dyn RecordStore, numbers: std::ops::Range<u64>) {
    for number in numbers {
        store
            .write_page(PageId { table: 1, number }, &Chunk::new(vec![number as u8; 100]))
            .unwrap();
    }
}

#[test]
fn a_page_stays_until_no_kept_or_leased_snapshot_lists_it() {
    let directory = tempdir().unwrap();
    let mut harness = Harness::open(directory.path(), &create_config(8192));
    harness.append_blocks(&Chain::new(0), 1..=50);
    write_pages(&*harness.store, 1_021..1_028);
    for (height, first_page, expected) in [
        (10, 1_021, 1_021),
        (20, 1_023, 1_021),
        (30, 1_025, 1_021),
        (40, 1_026, 1_021),
        (50, 1_027, 1_026),
    ] {
        harness.store.register_pages(height, vec![0..0, first_page..1_028]);
        harness.commit_snapshot(height);
        assert_eq!(height <= 20 && harness.store.lease_snapshot(1, 10), height <= 20);
        let missing = harness.store.list_missing_pages(1, 1_021..1_028).unwrap();
        assert_eq!(
            (missing, harness.store.get_first_page(1)),
            ((1_021..expected).collect(), expected)
        );
    }
}

#[test]
fn the_scrub_finds_a_misplaced_page_which_then_counts_as_missing() {
    let (directory, mut config) = (tempdir().unwrap(), create_config(8192));
    config.scrub_period_s = 1;
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&Chain::new(0), 1..=20);
    write_pages(&*harness.store, 0..3);
    [10, 20].into_iter().for_each(|height| harness.store.register_pages(height, vec![0..0, 0..3]));
    harness.commit_snapshot(10);
    // A peer's request for a page that no snapshot lists is no sign of damage.
    assert!(harness.store.read_record_page(PageId { table: 1, number: 3 }).is_err());
    wait_until(|| harness.store.list_gaps().is_checked);
    let get_path = |number| directory.path().join(format!("pages/001/00000000/{number:012}.page"));
    std::fs::copy(get_path(0), get_path(1)).unwrap();
    wait_until(|| get_path(1).with_extension("suspect").exists());
    assert!(!harness.store.list_gaps().is_checked);
    harness.write_chunks(20).unwrap();
    let error =
        harness.store.commit_snapshot(&create_snapshot(20, &create_chunks(20))).unwrap_err();
    assert!(error.to_string().contains("the next start fetches it"), "{error}");
    drop(harness);

    let harness = Harness::open(directory.path(), &config);
    assert_eq!(harness.store.list_missing_pages(1, 0..4).unwrap(), [1, 3]);
    write_pages(&*harness.store, 1..2);
    assert_eq!(harness.store.list_missing_pages(1, 0..4).unwrap(), [3]);
    assert!(!get_path(1).with_extension("suspect").exists());
}
