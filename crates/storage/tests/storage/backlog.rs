//! Segment writes that are slower than the log.

use std::time::Duration;

use wulan_storage::history::HistoryStore;
use wulan_storage::{Recovery, SnapshotStore};
use wulan_types::{Chunk, SECOND};

use crate::chain::{CLUSTER_ID, Chain, SEGMENT_HEIGHTS, create_chunks, create_snapshot};
use crate::harness::{Harness, assert_stored, create_config, find_files, wait_until};

#[test]
fn neither_a_step_nor_a_snapshot_waits_for_the_whole_backlog() {
    let (directory, chain) = (tempfile::tempdir().unwrap(), Chain::new(100));
    let recovery =
        Recovery::open_directory(directory.path(), CLUSTER_ID, 0, create_config(1 << 20)).unwrap();
    let (store, mut log) = (recovery.get_store(), recovery.open_log().unwrap());
    let (last_height, snapshot_height) = (10 * SEGMENT_HEIGHTS, 4 * SEGMENT_HEIGHTS);
    log.append(chain.create_records(1..=last_height)).unwrap();
    log.sync_records().unwrap();
    store.require_segments(&chain.list_segments(last_height));
    let count_segments = || find_files(&directory.path().join("segments"), "blocks").len();
    assert!(log.run_background_step(SECOND).unwrap());
    assert_eq!(count_segments(), 1);

    let chunks = create_chunks(snapshot_height);
    for (index, chunk) in (0..).zip(&chunks) {
        store.write_chunk(snapshot_height, index, &Chunk::new(chunk.clone())).unwrap();
    }
    store.commit_snapshot(&create_snapshot(snapshot_height, &chunks)).unwrap();
    assert_eq!(count_segments(), 4);
    while log.run_background_step(SECOND).unwrap() {}
    assert_eq!(count_segments(), 10);
    assert_stored(&*store, &chain, 1..=last_height);
}

#[test]
fn log_waits_while_the_segment_writer_is_blocked() {
    // The limit is 32 files of 1 MiB. Their real lengths depend on the groups that the writer forms.
    const MAX_FILE_COUNT: usize = 36;
    // A file rolls over at twice its size at the latest, after a group of 1 MiB and one record.
    const MAX_FILE_BYTES: u64 = 4 << 20;
    const QUEUED_BYTES: u64 = 16 << 20;
    let (directory, chain) = (tempfile::tempdir().unwrap(), Chain::new(100_000));
    let disk = crate::blocking_disk::BlockingDisk::new("segments");
    let (secret, config) = (Default::default(), create_config(1 << 20));
    let recovery = Recovery::open_on_file_system(
        disk.clone(),
        secret,
        directory.path(),
        CLUSTER_ID,
        0,
        config,
    );
    let mut harness = Harness::start_log(recovery.unwrap());
    let guard = disk.block_files();
    harness.append_blocks(&chain, 1..=SEGMENT_HEIGHTS);
    harness.store.require_segments(&chain.list_segments(100 * SEGMENT_HEIGHTS));
    wait_until(|| disk.is_blocking());
    let mut height = SEGMENT_HEIGHTS;
    while harness.store.get_statistics().queued_bytes < QUEUED_BYTES {
        height += 1;
        harness.log.append(chain.create_records(height..=height));
        std::thread::sleep(Duration::from_millis(1));
        let paths = find_files(directory.path(), "log");
        assert!(paths.len() <= MAX_FILE_COUNT, "{} files at height {height}", paths.len());
        let max_length = paths.iter().flat_map(|own| own.metadata()).map(|own| own.len()).max();
        assert!(max_length < Some(MAX_FILE_BYTES), "{max_length:?} bytes at height {height}");
    }
    drop(guard);
    wait_until(|| harness.store.get_statistics().queued_bytes == 0);
    harness.assert_stored(&chain, height..=height);
}
