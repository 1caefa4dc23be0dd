//! Pruning and segment reuse.

use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;

use tempfile::tempdir;
use wulan_storage::StorageConfig;
use wulan_types::{
    BankId, EntryPosition, Height, PageScope, Record, ReplicaId, RequestSearch, Store,
};

use crate::chain::Chain;
use crate::harness::{Harness, create_config, find_files, wait_until};
use crate::payloads::{add_payloads, append_blocks};

const RETENTION_BYTES: u64 = 512 * 1024;

pub fn create_pruning_config() -> StorageConfig {
    StorageConfig { retention_bytes: Some(RETENTION_BYTES), ..create_config(64 * 1024) }
}

/// Appends `heights`, with a snapshot at each multiple of 50.
pub fn append_with_snapshots(
    harness: &mut Harness,
    chain: &Chain,
    heights: RangeInclusive<Height>,
) {
    for first_height in heights.step_by(50) {
        harness.append_blocks(chain, first_height..=first_height + 49);
        harness.commit_snapshot(first_height + 49);
    }
}

pub fn wait_for_pruning(harness: &Harness) -> Height {
    wait_until(|| harness.store.get_statistics().stored_bytes <= RETENTION_BYTES);
    harness.store.get_statistics().oldest_height
}

#[test]
fn only_requests_that_a_restore_finds_pruned_raise_the_oldest_position_with_remittances() {
    let (directory, config) = (tempdir().unwrap(), create_config(65536));
    let read_heights = |harness: &Harness, bank| {
        [EntryPosition::OLDEST_RETAINED, EntryPosition::OLDEST_WITH_REMITTANCES].map(|start| {
            harness.store.read_page(PageScope::Bank(bank), start, 1).unwrap().next.height
        })
    };
    let harness = Harness::open(directory.path(), &config);
    harness.commit_snapshot(100);
    [40, 30, 101].into_iter().for_each(|height| harness.store.record_pruned_request(height));
    harness.store.set_complete_heights([100; 3]).unwrap();
    // A snapshot after an outage is no restore.
    harness.commit_snapshot(200);
    drop(harness);
    let harness = Harness::open(directory.path(), &config);
    [50, 150].into_iter().for_each(|height| harness.store.record_pruned_request(height));
    assert_eq!([0, 1].map(|bank| read_heights(&harness, BankId(bank))), [[1, 41], [1, 1]]);
}

fn read_oldest_height(harness: &Harness, bank: ReplicaId) -> Option<Height> {
    let start = EntryPosition::OLDEST_WITH_REMITTANCES;
    Some(harness.store.read_page(PageScope::Bank(BankId(bank)), start, 1)?.next.height)
}

/// Returns the oldest height after a snapshot at height 100 and the loss of a request at height 40.
fn finish_restore(harness: &Harness) -> Option<Height> {
    harness.commit_snapshot(100);
    harness.store.record_pruned_request(40);
    harness.store.take_incomplete_heights();
    harness.store.set_complete_heights([100; 3]).unwrap();
    read_oldest_height(harness, 0)
}

#[test]
fn a_restore_may_execute_blocks_before_its_snapshot_but_an_outage_is_no_restore() {
    for (has_outage, expected_height) in [(false, 41), (true, 1)] {
        let (directory, config) = (tempdir().unwrap(), create_config(65536));
        let mut harness = Harness::open(directory.path(), &config);
        harness.append_blocks(&Chain::new(200), 1..=5);
        if has_outage {
            drop(harness);
            harness = Harness::open(directory.path(), &config);
        }
        assert_eq!(finish_restore(&harness), Some(expected_height));
    }
}

#[test]
fn a_restore_skips_pruned_requests_with_a_new_archive_but_not_with_an_inherited_one() {
    let archive = tempdir().unwrap();
    let config = crate::archive::create_copying_config(archive.path());
    for expected_height in [41, 1] {
        let directory = tempdir().unwrap();
        let mut harness = Harness::open(directory.path(), &config);
        assert_eq!(finish_restore(&harness), Some(expected_height));
        harness.append_blocks(&Chain::new(200), 101..=550);
        wait_until(|| !find_files(archive.path(), "archive").is_empty());
    }
}

#[test]
fn the_oldest_position_with_remittances_is_unknown_during_a_restore() {
    let directory = tempdir().unwrap();
    let harness = Harness::open(directory.path(), &create_config(65536));
    assert_eq!(read_oldest_height(&harness, 0), Some(1));
    harness.commit_snapshot(100);
    assert_eq!(read_oldest_height(&harness, 0), Some(1));
    harness.store.raise_decodable_height(70);
    assert_eq!(read_oldest_height(&harness, 0), None);
    assert_eq!(finish_restore(&harness), Some(41));
}

#[test]
fn other_banks_oldest_position_with_remittances_stays_above_released_shares() {
    let directory = tempdir().unwrap();
    let harness = Harness::open(directory.path(), &create_config(65536));
    [70, 0].into_iter().for_each(|height| harness.store.raise_decodable_height(height));
    assert_eq!([0, 1].map(|bank| read_oldest_height(&harness, bank)), [Some(1), Some(70)]);
}

#[test]
fn prunes_to_the_retention_and_keeps_an_unexecuted_batch() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(200), create_pruning_config());
    let unexecuted_batch = Record::Batch(chain.create_batch(3, 1));
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_and_sync(vec![unexecuted_batch.clone()]);
    for first_height in [1, 401, 801] {
        append_with_snapshots(&mut harness, &chain, first_height..=first_height + 399);
        wait_for_pruning(&harness);
    }
    drop(harness);

    let harness = Harness::open(directory.path(), &config);
    assert!(!harness.recovered.is_damaged);
    assert!(!harness.recovered.records.is_empty());
    assert!(harness.recovered.records.iter().all(|record| *record == unexecuted_batch));
    let (store, oldest_height) = (&harness.store, wait_for_pruning(&harness));
    assert!((1000..1190).contains(&oldest_height), "oldest_height {oldest_height}");
    harness.assert_stored(&chain, oldest_height..=1200);
    assert_eq!(
        (store.read_block(oldest_height - 1), store.find_missing_heights(u64::MAX)),
        (None, None)
    );
    let pruned_id = chain.create_block(10).block.entries[0].id;
    assert_eq!(store.find_request(&pruned_id, 0..=1_195_000), RequestSearch::NotCovered);
    assert_eq!(
        store.read_page(PageScope::Bank(BankId(0)), EntryPosition { height: 10, index: 0 }, 1),
        None
    );
    let read_page = |start| store.read_page(PageScope::Bank(BankId(0)), start, 1);
    assert_eq!(read_page(EntryPosition::default()), None);
    let start = read_page(EntryPosition::OLDEST_RETAINED).unwrap().next;
    assert_eq!(start, EntryPosition { height: oldest_height, index: 0 });
    let first_page = read_page(start).unwrap();
    assert!(first_page.rows[0].position.height - oldest_height <= 1);
    let log_bytes: u64 = find_files(directory.path(), "log")
        .iter()
        .map(|path| fs::metadata(path).unwrap().len())
        .sum();
    assert!(log_bytes <= 2 * RETENTION_BYTES, "log_bytes {log_bytes}");
    assert!(find_files(directory.path(), "heights").len() <= 2);
}

/// Waits until `stored_bytes` is the length of the history files and of the log up to its active segment.
fn wait_for_exact_count(directory: &Path, harness: &Harness) {
    wait_until(|| {
        let extensions = ["log", "payloads", "keys", "fill"];
        let paths = extensions.into_iter().flat_map(|extension| find_files(directory, extension));
        let file_bytes: u64 = paths.filter_map(|path| Some(fs::metadata(path).ok()?.len())).sum();
        harness.store.get_statistics().stored_bytes == file_bytes
    });
}

#[test]
fn payloads_that_were_added_or_lost_since_the_snapshot_count_after_a_restart() {
    let (directory, chain, config) =
        (tempdir().unwrap(), Chain::create_partial(50), create_config(65536));
    let mut harness = Harness::open(directory.path(), &config);
    append_blocks(&mut harness, &chain, 1..=50);
    harness.commit_snapshot(50);
    [10, 20, 30].into_iter().for_each(|height| add_payloads(&harness, &chain, height));
    drop(harness);
    let mut harness = Harness::open(directory.path(), &config);
    wait_for_exact_count(directory.path(), &harness);

    append_blocks(&mut harness, &chain, 51..=60);
    harness.commit_snapshot(60);
    drop(harness);
    fs::remove_file(&find_files(directory.path(), "payloads")[0]).unwrap();
    wait_for_exact_count(directory.path(), &Harness::open(directory.path(), &config));
}

#[test]
fn restart_after_the_deletion_of_a_bucket_does_not_count_it_again() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(200));
    let harness = Harness::open(directory.path(), &create_config(65536));
    harness.commit_snapshot(600);
    harness.fill_blocks(&chain, 1..=600);
    wait_until(|| harness.store.get_statistics().history.missing_height_count == 0);
    let retention_bytes = Some(harness.store.get_statistics().stored_bytes * 9 / 10);
    drop(harness);
    let config = StorageConfig { retention_bytes, ..create_config(65536) };
    let harness = Harness::open(directory.path(), &config);
    wait_until(|| find_files(directory.path(), "fill").len() == 2);
    drop(harness);

    let harness = Harness::open(directory.path(), &config);
    wait_for_exact_count(directory.path(), &harness);
    harness.assert_stored(&chain, 256..=600);
}

#[test]
fn never_prunes_what_follows_the_snapshot() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(200), create_pruning_config());
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&chain, 1..=600);
    harness.commit_snapshot(100);
    wait_until(|| harness.store.get_statistics().oldest_height > 50);
    drop(harness);
    let harness = Harness::open(directory.path(), &config);
    assert_eq!(harness.recovered.records, chain.create_records(101..=600));
    harness.assert_stored(&chain, 101..=600);
}

#[test]
fn a_gap_is_filled_only_as_far_as_the_retention_reaches() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(200));
    let mut harness = Harness::open(directory.path(), &create_pruning_config());
    harness.commit_snapshot(100_000);
    harness.append_blocks(&chain, 100_001..=100_010);
    harness.fill_blocks(&chain, (99_700..=100_000).rev());
    wait_until(|| harness.store.find_missing_heights(u64::MAX).is_none());
    wait_for_pruning(&harness);
    harness.assert_stored(&chain, 100_001..=100_010);
}

#[test]
fn larger_segments_do_not_separate_a_retained_block_from_its_batches() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(200));
    let mut harness = Harness::open(directory.path(), &create_config(4096));
    let records = chain.create_records(1..=100).into_iter();
    let (batches, others) = records.partition(|record| matches!(record, Record::Batch(_)));
    harness.append_and_sync(batches);
    harness.append_and_sync(others);
    // Segments of 1 GiB need a retention of 8 GiB, which a sparse first segment exceeds.
    let first_path = find_files(directory.path(), "log").remove(0);
    fs::File::options().write(true).open(&first_path).unwrap().set_len(8 << 30).unwrap();
    harness.commit_snapshot(100);
    drop(harness);

    let config = StorageConfig { retention_bytes: Some(8 << 30), ..create_config(1 << 30) };
    let harness = Harness::open(directory.path(), &config);
    wait_until(|| !first_path.exists());
    harness.assert_stored(&chain, harness.store.get_oldest_height()..=100);
}

#[test]
fn blocks_filled_below_a_hold_release_no_retained_block() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(200));
    let config = StorageConfig { retention_bytes: Some(4 << 20), ..create_config(64 * 1024) };
    let mut harness = Harness::open(directory.path(), &config);
    harness.store.update_held_heights(&[(3, Some(1))]).unwrap();
    harness.commit_snapshot(5_000);
    append_with_snapshots(&mut harness, &chain, 5_001..=5_100);
    harness.fill_blocks(&chain, (2_501..=5_000).rev());
    wait_until(|| harness.store.get_released_height() > 1);
    harness.fill_blocks(&chain, (1..=2_500).rev());
    // The pruner's step that ends this wait follows those that saw the filled blocks.
    harness.store.update_held_heights(&[(3, Some(256))]).unwrap();
    wait_until(|| harness.store.get_oldest_height() == 256);
    let released_height = harness.store.get_released_height();
    assert!(released_height <= 5_001, "released_height is {released_height}");
}

#[test]
fn unheard_member_keeps_its_stored_hold_or_else_holds_all_blocks() {
    let directory = tempdir().unwrap();
    let update_heights = |heights: &[_]| {
        let harness = Harness::open(directory.path(), &create_pruning_config());
        harness.store.update_held_heights(heights).unwrap()
    };
    update_heights(&[(2, Some(70))]);
    assert_eq!(update_heights(&[(2, None), (3, None)]), [(2, 70), (3, 1)]);
}

#[test]
#[should_panic(expected = "the held blocks are pruned")] // journal/bug-k6-archive-gap.md
fn blocks_of_an_outage_beyond_the_spare_space_are_kept() {
    let config = wulan_storage::StorageConfig {
        retention_bytes: Some(100_000),
        reserve_bytes: Some(u64::MAX),
        ..create_config(64 * 1024)
    };
    let directory = tempdir().unwrap();
    let mut harness = Harness::open(directory.path(), &config);
    harness.store.update_held_heights(&[(3, Some(1))]).unwrap();
    harness.append_blocks(&Chain::new(1_000), 1..=200);
    harness.commit_snapshot(200);
    wait_until(|| harness.store.get_released_height() > 1);
    assert_eq!(harness.store.get_oldest_height(), 1, "the held blocks are pruned");
}
