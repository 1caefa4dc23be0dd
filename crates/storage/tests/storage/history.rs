//! Sealing, gaps and repair.

use std::fs;

use tempfile::tempdir;
use wulan_storage::history::{HistoryReader, HistoryStore, ReadError, Segment, SegmentFile};
use wulan_types::{Digest, SECOND, encode};

use crate::chain::Chain;
use crate::harness::{
    Harness, assert_stored, corrupt_bytes, create_config, find_files, is_damaged,
    list_unreadable_heights, read_heights, wait_until,
};
use crate::stepped::SteppedStorage;

#[test]
fn a_fetched_snapshot_leaves_a_gap_that_survives_restarts_until_it_is_filled() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(0), create_config(65536));
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&chain, 1..=15);
    harness.commit_snapshot(600);
    harness.append_blocks(&chain, 601..=610);
    assert_eq!(list_unreadable_heights(&harness.store), [16..=600]);
    // No snapshot follows, which an idle cluster would not take.
    harness.fill_blocks(&chain, (300..=600).rev());
    drop(harness);

    let harness = Harness::open(directory.path(), &config);
    assert_eq!(list_unreadable_heights(&harness.store), [16..=299]);
    assert_eq!(harness.store.get_statistics().history.missing_height_count, 284);
    assert_eq!(harness.store.read_block(299), Err(ReadError::Missing { height: 299 }));
    assert_eq!(read_heights(directory.path()), (1..=15).chain(300..=610).collect::<Vec<_>>());
    harness.store.require_segments(&chain.list_segments(610));
    harness.fill_blocks(&chain, 10..=310);
    assert_eq!(list_unreadable_heights(&harness.store), []);
    // These reads race with the sealer.
    harness.assert_stored(&chain, 1..=610);
    wait_until(|| find_files(&directory.path().join("fragments"), "share").is_empty());
    assert_eq!(find_files(directory.path(), "share").len(), 12);
    harness.assert_stored(&chain, 1..=610);
}

#[test]
fn a_segment_has_the_same_blocks_file_whatever_its_sources_and_its_forms() {
    let (directory, chain) = (tempdir().unwrap(), Chain::create_coded(300));
    let fetched = SteppedStorage::create_sealed(&chain, 50);
    let mut harness = Harness::open_format_6(directory.path(), &create_config(65536));
    harness.append_blocks(&chain, 1..=20);
    harness.commit_snapshot(20);
    (21..=50)
        .for_each(|height| harness.append_and_sync(chain.create_shares(height).create_records()));
    harness.store.require_segments(&chain.list_segments(50));
    harness.commit_snapshot(50);
    for (file, is_equal) in [(SegmentFile::Blocks, true), (SegmentFile::Share, false)] {
        let path = &find_files(&directory.path().join("segments"), file.get_extension())[0];
        let fetched_bytes = fs::read(fetched.get_segment_path(0, file)).unwrap();
        assert_eq!(fs::read(path).unwrap() == fetched_bytes, is_equal, "{file:?}");
    }
}

#[test]
fn a_restart_does_not_write_a_sealed_segment_again() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(0), create_config(65536));
    let get_inode = || {
        std::os::unix::fs::MetadataExt::ino(
            &find_files(directory.path(), "blocks")[0].metadata().unwrap(),
        )
    };
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&chain, 1..=50);
    harness.store.require_segments(&chain.list_segments(50));
    wait_until(|| !find_files(directory.path(), "blocks").is_empty());
    drop(harness);
    let (inode, harness) = (get_inode(), Harness::open(directory.path(), &config));
    harness.store.require_segments(&chain.list_segments(50));
    harness.commit_snapshot(50);
    assert_eq!((get_inode(), find_files(directory.path(), "blocks").len()), (inode, 1));
}

#[test]
fn blocks_that_do_not_lead_to_the_agreed_id_are_not_sealed() {
    let (mut stepped, chain) = (SteppedStorage::new(), Chain::new(0));
    stepped
        .store
        .require_segments(&[Segment { id: Some(Digest::default()), ..chain.list_segments(50)[0] }]);
    stepped.store_blocks(&chain, 1..=60);
    assert!(stepped.store.run_background_step(stepped.now).is_err());
    stepped.run_for(10 * SECOND);
    assert_eq!(crate::harness::list_files(&stepped.directory.path().join("segments")).len(), 0);
}

#[test]
fn requests_are_read_by_digest_and_damage_is_not_reported_as_absence() {
    let chain = Chain::new(50);
    let SteppedStorage { store, directory, .. } = SteppedStorage::create_sealed(&chain, 50);
    corrupt_bytes(directory.path(), "share", chain.create_batch(1, 5).get_bytes());
    let list_requests = |height| {
        [0, 1].map(|lane| chain.create_batch(lane, height).list_full_requests().nth(1).unwrap())
    };
    let read_requests = |height, digests: &[Digest]| {
        store.read_requests(&chain.create_block(height).block, digests)
    };
    let [first, second] = list_requests(4);
    let found = read_requests(4, &[second.digest, Digest::default(), first.digest]);
    assert_eq!(found, Ok(vec![Some(second), None, Some(first)]));
    let [first, second] = list_requests(5);
    assert!(is_damaged(read_requests(5, &[second.digest, first.digest])));
    assert_eq!(read_requests(5, &[first.digest]), Ok(vec![Some(first)]));
}

#[test]
fn a_read_finds_damage_that_outlasts_a_restart_and_a_repair_restores_every_byte() {
    let chain = Chain::new(50);
    let mut stepped = SteppedStorage::create_sealed(&chain, 100);
    let paths = SegmentFile::REQUIRED.map(|file| stepped.get_segment_path(0, file));
    let read_files = || paths.each_ref().map(|path| fs::read(path).unwrap());
    let (original_bytes, batch) = (read_files(), chain.create_batch(1, 5));
    corrupt_bytes(stepped.directory.path(), "share", batch.get_bytes());
    corrupt_bytes(stepped.directory.path(), "blocks", &encode(&chain.create_block(9).block));
    corrupt_bytes(stepped.directory.path(), "share", &encode(&chain.create_block(12).certificate));

    assert!(is_damaged(stepped.store.read_batch(5, &batch.id)));
    assert_eq!(stepped.store.list_gaps().damaged, [5..=5].into());
    stepped.run_for(1);
    assert_eq!(stepped.store.list_gaps().damaged, [5..=5, 9..=9, 12..=12].into());
    let mut stepped = stepped.restart();
    assert!(!stepped.store.list_gaps().is_checked);
    stepped.store.require_segments(&chain.list_segments(100));
    for height in [12, 9, 5] {
        stepped.run_for(1);
        assert_eq!(stepped.store.list_gaps().damaged.last(), Some(&(height..=height)));
        assert!(is_damaged(stepped.store.read_stored_block(height)));
        stepped.store_blocks(&chain, height..=height);
        assert_stored(&*stepped.store, &chain, height..=height);
    }
    stepped.run_for(1);
    assert!(read_files() == original_bytes);
    assert_eq!(
        crate::harness::list_files(stepped.directory.path()).len(),
        6,
        "with the lock and the manifest"
    );
    assert_stored(&*stepped.restart().store, &chain, 1..=100);
}

#[test]
fn refuses_to_store_a_block_with_the_batches_of_another() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    let harness = Harness::open(directory.path(), &create_config(8192));
    harness.commit_snapshot(10);
    let mut block = chain.create_block(5);
    block.batches = chain.create_block(6).batches;
    assert!(harness.store.store_blocks(vec![block.into()]).is_err());
    assert_eq!(list_unreadable_heights(&harness.store), [1..=10]);
}
