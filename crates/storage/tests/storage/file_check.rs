//! Files that are deleted or truncated, and that no query reads.

use std::fs;
use std::path::Path;

use tempfile::tempdir;
use wulan_storage::history::HistoryStore;
use wulan_types::SECOND;

use crate::chain::Chain;
use crate::harness::{
    Harness, assert_stored, create_config, find_files, list_unreadable_heights, wait_until,
};
use crate::stepped::SteppedStorage;

/// Each maps the length of a file to its new length. `None` deletes it.
const LOSSES: [fn(u64) -> Option<u64>; 3] =
    [|_| None, |length| Some(length / 4), |length| Some(length - 100)];

fn damage_file(path: &Path, get_length: fn(u64) -> Option<u64>) {
    let file = fs::File::options().write(true).open(path).unwrap();
    match get_length(file.metadata().unwrap().len()) {
        Some(length) => file.set_len(length).unwrap(),
        None => fs::remove_file(path).unwrap(),
    }
}

#[test]
fn a_lost_file_of_a_segment_or_a_fragment_makes_its_blocks_damaged_within_a_second() {
    let chain = Chain::new(50);
    for (name, heights) in [("segments", 1..=50), ("fragments", 101..=110)] {
        for (extension, is_restarted) in
            [("blocks", false), ("share", false), ("blocks", true), ("share", true)]
        {
            for get_length in LOSSES {
                let mut stepped = SteppedStorage::create_sealed(&chain, 110);
                damage_file(
                    &find_files(&stepped.directory.path().join(name), extension)[0],
                    get_length,
                );
                if is_restarted {
                    stepped = stepped.restart();
                }
                stepped.store_blocks(&chain, 111..=120);
                stepped.run_for(SECOND);
                assert_eq!(
                    stepped.store.list_gaps().damaged,
                    [heights.clone()].into(),
                    "{name} {extension}"
                );
                stepped.store_blocks(&chain, heights.clone());
                assert_eq!(list_unreadable_heights(&stepped.store), []);
                assert_stored(&*stepped.store, &chain, heights.clone());
            }
        }
    }
}

#[test]
fn a_deleted_directory_is_noticed_and_so_is_its_return() {
    let chain = Chain::new(50);
    let mut stepped = SteppedStorage::create_sealed(&chain, 100);
    let [path, moved_path] = ["segments", "moved"].map(|name| stepped.directory.path().join(name));
    assert_stored(&*stepped.store, &chain, 1..=100);
    fs::rename(&path, &moved_path).unwrap();
    stepped.run_for(SECOND);
    assert_eq!(list_unreadable_heights(&stepped.store), [1..=100]);
    fs::rename(&moved_path, &path).unwrap();
    stepped.run_for(SECOND);
    assert_eq!(list_unreadable_heights(&stepped.store), []);
}

#[test]
#[cfg(target_os = "linux")]
fn a_hole_in_a_segment_makes_its_blocks_damaged_at_the_next_scrub() {
    use rustix::fs::FallocateFlags;
    let mut stepped = SteppedStorage::create_sealed(&Chain::new(1_000), 50);
    let file =
        fs::File::options().write(true).open(&find_files(stepped.directory.path(), "share")[0]);
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    rustix::fs::fallocate(file.unwrap(), flags, 16_384, 65_536).unwrap();
    stepped.now += 3_600 * SECOND;
    stepped.run_for(SECOND);
    assert!((10..20).contains(&stepped.store.get_statistics().history.damaged_height_count));
}

#[test]
fn a_deleted_log_file_after_the_latest_snapshot_makes_its_blocks_damaged() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(200));
    let mut harness = Harness::open(directory.path(), &create_config(8192));
    wait_until(|| harness.store.get_statistics().history.scrub_pass_count == 1);
    (1..=100).for_each(|height| harness.append_blocks(&chain, height..=height));
    fs::remove_file(&find_files(directory.path(), "log")[1]).unwrap();
    wait_until(|| !harness.store.list_gaps().damaged.is_empty());
}

#[test]
fn a_truncation_of_the_active_log_file_stops_the_log_and_the_next_start_finds_the_loss() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(200), create_config(1 << 20));
    let mut harness = Harness::open_format_6(directory.path(), &config);
    harness.append_blocks(&chain, 1..=50);
    harness.commit_snapshot(40);
    damage_file(&find_files(directory.path(), "log")[0], |_| Some(4096));
    let error = harness.try_append_and_sync(chain.create_records(51..=51)).unwrap_err();
    assert!(error.to_string().contains("truncated"), "{error}");
    drop(harness);
    let harness = Harness::open(directory.path(), &config);
    assert!(harness.recovered.is_damaged);
    harness.commit_snapshot(50);
    assert_eq!(list_unreadable_heights(&harness.store), [41..=50]);
    harness.assert_stored(&chain, 1..=40);
}

#[test]
fn a_lost_manifest_is_written_again_by_an_idle_replica() {
    let chain = Chain::new(0);
    let mut stepped = SteppedStorage::create_sealed(&chain, 50);
    let path = stepped.directory.path().join("manifest");
    let original_bytes = fs::read(&path).unwrap();
    for get_length in LOSSES {
        damage_file(&path, get_length);
        stepped.run_for(SECOND);
        assert!(fs::read(&path).unwrap() == original_bytes);
    }
}

/// B2803. The state of another chain has replaced the one that led to the stored blocks.
#[test]
#[should_panic(expected = "a block of the abandoned chain is served")]
fn blocks_that_contradict_the_id_of_their_segment_are_not_served() {
    use wulan_storage::history::{HistoryReader, HistoryStore};
    let (abandoned, continued, stepped) = (Chain::new(50), Chain::new(60), SteppedStorage::new());
    stepped.store_blocks(&abandoned, 1..=10);
    stepped.store.require_segments(&continued.list_segments(100));
    stepped.store_blocks(&continued, 11..=100);
    (0..100).for_each(|_| drop(stepped.store.run_background_step(stepped.now)));
    assert!(stepped.store.read_block(5).is_err(), "a block of the abandoned chain is served");
}
