//! Pruning, segment reuse and the archive.

use std::fs;
use std::ops::RangeInclusive;

use tempfile::tempdir;
use wulan_storage::StorageConfig;
use wulan_types::{EntryPosition, Height, PageScope, Record, RequestSearch, Store};

use crate::chain::Chain;
use crate::harness::{Harness, create_config, find_files, read_heights, wait_until};

const RETENTION_BYTES: u64 = 512 * 1024;

fn create_pruning_config() -> StorageConfig {
    StorageConfig { retention_bytes: Some(RETENTION_BYTES), ..create_config(64 * 1024) }
}

/// Appends `heights`, with a snapshot at each multiple of 50.
fn append_with_snapshots(harness: &mut Harness, chain: &Chain, heights: RangeInclusive<Height>) {
    for first_height in heights.step_by(50) {
        harness.append_blocks(chain, first_height..=first_height + 49);
        harness.commit_snapshot(first_height + 49);
    }
}

fn wait_for_pruning(harness: &Harness) -> Height {
    wait_until(|| harness.store.get_statistics().stored_bytes <= RETENTION_BYTES);
    harness.store.get_statistics().oldest_height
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
    assert_eq!((store.read_block(oldest_height - 1), store.find_missing_heights()), (None, None));
    let pruned_id = chain.create_block(10).block.entries[0].id;
    assert_eq!(store.find_request(&pruned_id, 0..=1_195_000), RequestSearch::NotCovered);
    assert_eq!(
        store.read_page(PageScope::Bank(0), EntryPosition { height: 10, index: 0 }, 1),
        None
    );
    let read_page = |start| store.read_page(PageScope::Bank(0), start, 1);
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
    wait_until(|| harness.store.find_missing_heights().is_none());
    wait_for_pruning(&harness);
    harness.assert_stored(&chain, 100_001..=100_010);
}

#[test]
fn the_archive_completes_the_history_even_after_a_wipe() {
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    let config =
        StorageConfig { archive_directory: Some(archive.path().into()), ..create_pruning_config() };
    let mut harness = Harness::open(directory.path(), &config);
    append_with_snapshots(&mut harness, &chain, 1..=800);
    assert_eq!(read_heights(directory.path(), Some(archive.path())), Vec::from_iter(1..=800));
    assert!(wait_for_pruning(&harness) > 512);
    assert_eq!(read_heights(directory.path(), Some(archive.path())), Vec::from_iter(1..=800));

    let directory = tempdir().unwrap();
    let mut harness = Harness::open(directory.path(), &config);
    harness.commit_snapshot(700);
    append_with_snapshots(&mut harness, &chain, 701..=1300);
    assert!(wait_for_pruning(&harness) > 1024);
    assert_eq!(read_heights(directory.path(), Some(archive.path())), Vec::from_iter(1..=1300));
}

#[test]
fn nothing_is_pruned_while_the_archive_is_unwritable() {
    let (directory, parent, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    let archive_path = parent.path().join("archive");
    fs::write(&archive_path, "a file, where a directory is expected").unwrap();
    let config =
        StorageConfig { archive_directory: Some(archive_path.clone()), ..create_pruning_config() };
    let mut harness = Harness::open(directory.path(), &config);
    append_with_snapshots(&mut harness, &chain, 1..=550);
    drop(harness);
    // A pruner runs its first step as soon as it starts.
    let harness = Harness::open(directory.path(), &config);
    harness.assert_stored(&chain, 1..=550);
    fs::remove_file(&archive_path).unwrap();
    assert!(wait_for_pruning(&harness) > 256);
    assert_eq!(read_heights(directory.path(), Some(&archive_path)), Vec::from_iter(1..=550));
}

#[test]
fn a_block_is_archived_with_a_batch_that_lies_many_segments_earlier() {
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    let config =
        StorageConfig { archive_directory: Some(archive.path().into()), ..create_pruning_config() };
    let mut harness = Harness::open(directory.path(), &config);
    // As after a stall: the batches of many blocks precede the first of those blocks.
    let (batches, others): (Vec<_>, Vec<_>) = chain
        .create_records(1..=600)
        .into_iter()
        .partition(|record| matches!(record, Record::Batch(_)));
    harness.append_and_sync(batches);
    harness.append_and_sync(others);
    harness.commit_snapshot(600);
    append_with_snapshots(&mut harness, &chain, 601..=1100);
    let oldest_height = wait_for_pruning(&harness);
    harness.assert_stored(&chain, oldest_height..=1100);
    assert_eq!(read_heights(directory.path(), Some(archive.path())), Vec::from_iter(1..=1100));
}
