//! Only the watermark deletes history, and it deletes all that belongs to it.

use std::path::Path;

use tempfile::tempdir;
use wulan_storage::CheckpointStore;
use wulan_storage::history::{HistoryReader, HistoryStore, ReadError};
use wulan_types::{BankId, CHECKPOINT_PAGE_LENGTH, EntryPosition, PageScope, Record, SECOND};

use crate::chain::Chain;
use crate::harness::{
    Harness, assert_stored, create_config, find_files, list_files, list_unreadable_heights,
    wait_until,
};
use crate::stepped::SteppedStorage;

fn measure_bytes(directory: &Path) -> u64 {
    list_files(directory)
        .iter()
        .flat_map(|path| path.metadata())
        .map(|metadata| metadata.len())
        .sum()
}

#[test]
fn prunes_to_the_watermark_and_keeps_an_unexecuted_batch() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(200), create_config(32768));
    let unexecuted_batch = Record::Batch(chain.create_batch(3, 1));
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_and_sync(vec![unexecuted_batch.clone()]);
    harness.append_with_snapshots(&chain, 1..=400);
    wait_until(|| measure_bytes(&directory.path().join("log")) < 300_000);
    harness.assert_stored(&chain, 1..=400);
    [301, 101].into_iter().for_each(|watermark| harness.store.raise_watermark(watermark));
    wait_until(|| find_files(directory.path(), "share").len() == 2);
    drop(harness);

    let Harness { store, recovered, .. } = Harness::open(directory.path(), &config);
    assert!(!recovered.is_damaged && !recovered.records.is_empty());
    assert!(recovered.records.iter().all(|record| *record == unexecuted_batch));
    assert_stored(&*store, &chain, 301..=400);
    assert_eq!(list_unreadable_heights(&store), []);
    let pruned = Some(ReadError::Pruned { watermark: 301 });
    assert_eq!(store.read_block(300).err(), pruned);
    let pruned_id = chain.create_block(10).block.entries[0].id;
    assert_eq!(store.find_request(&pruned_id, 0..=395_000).err(), pruned);
    let read_page = |start| store.read_page(PageScope::Bank(BankId(0)), start, 1);
    assert_eq!(read_page(EntryPosition { height: 10, index: 0 }).err(), pruned);
    assert_eq!(read_page(EntryPosition::default()).err(), pruned);
    let start = EntryPosition { height: 301, index: 0 };
    assert_eq!(read_page(start).unwrap().rows[0].position.height, 301);
}

#[test]
fn no_watermark_prunes_the_log_after_the_snapshot() {
    let (chain, config) = (Chain::new(200), create_config(32768));
    for watermark in [101, 201] {
        let directory = tempdir().unwrap();
        let mut harness = Harness::open(directory.path(), &config);
        harness.append_with_snapshots(&chain, 1..=100);
        harness.append_blocks(&chain, 101..=300);
        harness.store.require_segments(&chain.list_segments(300));
        harness.store.raise_watermark(watermark);
        while harness.store.run_background_step(0).unwrap() {}
        drop(harness);
        let harness = Harness::open(directory.path(), &config);
        assert_eq!(harness.store.read_block(100), Err(ReadError::Pruned { watermark }));
        assert!(harness.recovered.records == chain.create_records(101..=300));
        harness.assert_stored(&chain, watermark..=300);
    }
}

#[test]
fn a_block_is_sealed_with_a_batch_that_lies_many_log_files_earlier() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(200), create_config(8192));
    let mut harness = Harness::open(directory.path(), &config);
    // As after a stall: the batches of many blocks precede the first of those blocks.
    let records = chain.create_records(1..=100).into_iter();
    let (batches, others): (Vec<_>, _) = records.partition(|own| matches!(own, Record::Batch(_)));
    batches.chunks(10).for_each(|records| harness.append_and_sync(records.into()));
    let early_files = find_files(directory.path(), "log");
    assert!(early_files.len() > 10, "{early_files:?}");
    harness.append_and_sync(others);
    harness.store.require_segments(&chain.list_segments(100));
    harness.commit_snapshot(100);
    harness.append_with_snapshots(&chain, 101..=200);
    wait_until(|| find_files(&directory.path().join("segments"), "share").len() == 4);
    wait_until(|| !early_files[0].exists());
    harness.assert_stored(&chain, 1..=200);
    drop(harness);
    Harness::open(directory.path(), &config).assert_stored(&chain, 1..=200);
}

#[test]
fn disk_use_is_flat_at_a_constant_load() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(200));
    let mut harness = Harness::open(directory.path(), &create_config(65536));
    let mut measurements = Vec::new();
    for last_height in (300..=3_000).step_by(300) {
        let heights = last_height - 299..=last_height;
        harness.append_blocks(&chain, heights.clone());
        heights.for_each(|height| {
            harness.store.cache_requests(height, &[chain.create_request(height)])
        });
        harness
            .store
            .write_checkpoint(last_height, &mut [(0, [1; CHECKPOINT_PAGE_LENGTH])].into_iter());
        // The snapshot falls into an open segment, so it writes a fragment too.
        harness.store.require_segments(&chain.list_segments(last_height - 1));
        harness.commit_snapshot(last_height - 10);
        harness.store.raise_watermark(last_height.saturating_sub(600) + 1);
        while harness.store.run_background_step(0).unwrap() {}
        measurements.push((measure_bytes(directory.path()), list_files(directory.path()).len()));
    }
    // Without pruning, each round would add 1 MB and 16 files.
    let (early_bytes, early_count) = measurements[3];
    let is_flat =
        |&(bytes, count): &(u64, usize)| bytes < early_bytes + 700_000 && count < early_count + 12;
    assert!(measurements[4..].iter().all(is_flat), "{measurements:?}");
    assert_eq!(directory.path().join("manifest").metadata().unwrap().len(), 8192);
}

#[test]
fn the_watermark_ends_gaps_and_splits_no_file() {
    let chain = Chain::new(0);
    let mut stepped = SteppedStorage::create_sealed(&chain, 60);
    stepped.store_blocks(&chain, 90..=120);
    for (watermark, gaps, file_count) in
        [(50, vec![61..=89], 3), (70, vec![70..=89], 1), (120, vec![], 1)]
    {
        stepped.store.raise_watermark(watermark);
        stepped.store_blocks(&chain, 1..=watermark - 1);
        stepped.run_for(SECOND);
        stepped = stepped.restart();
        assert_eq!(stepped.store.get_heights(), watermark..=120);
        assert_eq!(list_unreadable_heights(&stepped.store), gaps);
        assert_eq!(find_files(stepped.directory.path(), "share").len(), file_count);
        assert_stored(&*stepped.store, &chain, watermark.max(90)..=120);
    }
}

#[test]
fn a_full_disk_deletes_nothing_above_the_watermark() {
    let chain = Chain::new(0);
    let mut stepped = SteppedStorage::create_sealed(&chain, 200);
    stepped.config.reserve_bytes = Some(u64::MAX);
    let mut stepped = stepped.restart();
    stepped.store.raise_watermark(51);
    stepped.run_for(10 * SECOND);
    assert!(stepped.store.get_statistics().is_disk_full);
    assert_eq!(find_files(stepped.directory.path(), "share").len(), 3);
    assert_stored(&*stepped.store, &chain, 51..=200);
}
