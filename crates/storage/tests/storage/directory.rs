//! The read-only view of a data directory.

use std::fs;

use tempfile::tempdir;
use wulan_storage::HistoryDirectory;
use wulan_storage::history::{HistoryReader, HistoryStore, ReadError};
use wulan_types::encode;

use crate::chain::{Chain, create_chunks};
use crate::harness::{
    Harness, assert_stored, corrupt_bytes, create_config, find_files, is_damaged, list_files,
    wait_until,
};
use crate::stepped::SteppedStorage;

#[test]
fn sees_every_synced_block_of_a_running_replica_and_follows_it_into_its_segment() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    let mut harness = Harness::open(directory.path(), &create_config(8192));
    harness.append_blocks(&chain, 1..=80);
    harness.commit_snapshot(70);
    harness.append_blocks(&chain, 81..=100);
    let [first, second] = [(); 2].map(|()| HistoryDirectory::open(directory.path()).unwrap());
    assert_eq!((first.get_heights(), first.get_log_damage()), (1..=100, None));
    assert_stored(&first, &chain, 1..=100);

    let old_paths =
        ["log", "share"].map(|extension| find_files(directory.path(), extension)).concat();
    harness.store.raise_watermark(51);
    harness.append_with_snapshots(&chain, 101..=250);
    wait_until(|| !old_paths.iter().any(|path| path.exists()));
    assert_stored(&second, &chain, 51..=100);
    assert_eq!(second.read_block(50), Err(ReadError::Pruned { watermark: 51 }));
}

/// B2602. The archive took such a segment for a lost one.
#[test]
fn segment_is_not_listed_between_the_renames_of_its_files() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    let mut harness = Harness::open(directory.path(), &create_config(8192));
    harness.append_with_snapshots(&chain, 1..=150);
    drop(harness);
    let list_segments =
        || HistoryDirectory::open_segments(directory.path()).unwrap().list_segments();
    let segments = list_segments();
    let path = find_files(&directory.path().join("segments"), "blocks").into_iter().max().unwrap();
    fs::rename(&path, path.with_extension("staged")).unwrap();
    assert_eq!(list_segments(), segments[..segments.len() - 1]);
    fs::remove_file(path.with_extension("staged")).unwrap();
    assert_eq!(list_segments(), segments);
}

#[test]
fn concurrent_readers_report_no_damage_after_their_blocks_have_moved() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    let mut harness = Harness::open(directory.path(), &create_config(8192));
    harness.append_blocks(&chain, 1..=40);
    harness.commit_snapshot(40);
    let readers = [(); 100].map(|()| HistoryDirectory::open_segments(directory.path()).unwrap());
    let old_paths = find_files(directory.path(), "share");
    harness.append_with_snapshots(&chain, 41..=150);
    wait_until(|| !old_paths.iter().any(|path| path.exists()));
    for reader in &readers {
        let barrier = std::sync::Barrier::new(8);
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| {
                    barrier.wait();
                    reader.read_block(20).unwrap();
                });
            }
        });
    }
}

#[test]
fn reports_damage_and_writes_nothing() {
    let chain = Chain::new(50);
    let directory = SteppedStorage::create_sealed(&chain, 50).directory;
    corrupt_bytes(directory.path(), "share", chain.create_batch(1, 5).get_bytes());
    corrupt_bytes(directory.path(), "blocks", &encode(&chain.create_block(9).block));
    let (paths, reader) =
        (list_files(directory.path()), HistoryDirectory::open(directory.path()).unwrap());
    let heights = (1..=50).filter(|&height| is_damaged(reader.read_stored_block(height)));
    assert_eq!(Vec::from_iter(heights), [5, 9]);
    assert_eq!(list_files(directory.path()), paths);
}

#[test]
fn reports_lost_records_of_the_log() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    for heights in [1..=5, 6..=9, 10..=12] {
        Harness::open(directory.path(), &create_config(65536)).append_blocks(&chain, heights);
    }
    let check_history = || {
        let reader = HistoryDirectory::open(directory.path()).unwrap();
        (
            Vec::from_iter(reader.list_gaps().missing),
            reader.get_heights(),
            reader.get_log_damage().is_some(),
        )
    };
    assert_eq!(check_history(), (vec![], 1..=12, false));
    let paths = find_files(directory.path(), "log");
    let bytes = fs::read(&paths[1]).unwrap();
    fs::write(&paths[1], "").unwrap();
    assert_eq!(check_history(), (vec![6..=9], 1..=12, true));
    fs::write(&paths[1], bytes).unwrap();
    fs::remove_file(&paths[2]).unwrap();
    assert_eq!(check_history(), (vec![], 1..=9, true));
}

#[test]
fn lists_one_chain_state_for_each_retained_segment() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    let mut harness = Harness::open(directory.path(), &create_config(65536));
    harness.append_blocks(&chain, 1..=130);
    harness.store.require_segments(&chain.list_segments(130));
    (10..=130).step_by(20).for_each(|height| harness.commit_snapshot(height));
    let reader = HistoryDirectory::open_segments(directory.path()).unwrap();
    assert_eq!(reader.list_chain_states().unwrap(), [10, 70, 110]);
    assert_eq!(reader.read_chain_state(70).unwrap().unwrap().1, create_chunks(70)[0]);
    harness.store.raise_watermark(51);
    wait_until(|| reader.list_chain_states().unwrap() == [70, 110]);
}
