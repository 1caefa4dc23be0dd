//! Disk errors. A test that needs them starts itself again with the library of `faults.c`.
#![cfg(target_os = "linux")]

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use tempfile::tempdir;
use wulan_storage::{Recovery, StorageConfig};
use wulan_types::{Addresses, BankAction, Entry, Height, Operation, Record, Store};

use crate::archive::{create_archiving_config, get_health};
use crate::chain::{CLUSTER_ID, Chain, create_test_block};
use crate::damage::UnsyncedLog;
use crate::harness::{
    Harness, create_config, find_files, find_offset, recover_directory, wait_until,
};
use crate::retention::{append_with_snapshots, wait_for_pruning};

/// Returns true in the child. In the parent, runs the child and returns false.
fn preload_fault_library() -> bool {
    if std::env::var_os("WULAN_TEST_FAULTS").is_some() {
        return true;
    }
    let directory = tempdir().unwrap();
    let library = directory.path().join("faults.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/storage/faults.c");
    let status = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(status.unwrap().success());
    let output = Command::new(std::env::current_exe().unwrap())
        .args([std::thread::current().name().unwrap(), "--exact"])
        .env("LD_PRELOAD", library)
        .env("WULAN_TEST_FAULTS", "1")
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(text.contains("ok. 1 passed"), "the child failed:\n{text}");
    false
}

fn set_unreadable_sector(path: &Path, offset: Option<usize>) {
    let text = offset.map_or(String::new(), |offset| (offset / 512 * 512).to_string());
    fs::write(path.with_added_extension("unreadable"), text).unwrap();
}

#[test]
fn a_group_whose_sync_failed_is_written_again_before_it_is_sealed() {
    if !preload_fault_library() {
        return;
    }
    let log = UnsyncedLog::new(2500);
    let medium_path = log.segment_path.with_added_extension("medium");
    fs::write(&log.segment_path, &log.bytes).unwrap();
    fs::write(&medium_path, &log.bytes[..log.synced_length]).unwrap();
    drop(Harness::open(log.directory.path(), &StorageConfig::default()));

    let mut durable_bytes = fs::read(medium_path).unwrap();
    durable_bytes.resize(log.bytes.len(), 0);
    durable_bytes.extend(&fs::read(&log.segment_path).unwrap()[log.bytes.len()..]);
    fs::write(&log.segment_path, durable_bytes).unwrap();
    let recovered = recover_directory(log.directory.path());
    assert!(!recovered.is_damaged);
    assert_eq!(recovered.records, log.records);
}

#[test]
fn a_block_is_stored_again_once_its_read_error_ends() {
    if !preload_fault_library() {
        return;
    }
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(50), create_config(8192));
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&chain, 1..=60);
    let (path, batch) = (&find_files(directory.path(), "log")[0], chain.create_batch(0, 2));
    let offset = find_offset(&fs::read(path).unwrap(), batch.get_bytes());
    for is_restarted in [false, true] {
        set_unreadable_sector(path, offset);
        assert_eq!(harness.store.read_batch(2, &batch.id), None);
        assert_eq!(get_health(&harness).damaged_height_count, 1);
        if is_restarted {
            harness.commit_snapshot(60);
            drop(harness);
            harness = Harness::open(directory.path(), &config);
        }
        set_unreadable_sector(path, None);
        wait_until(|| harness.store.find_missing_heights(Height::MAX).is_none());
        harness.assert_stored(&chain, 1..=60);
    }
}

#[test]
fn an_unreadable_sector_costs_one_manifest_copy_or_counts_as_log_damage() {
    if !preload_fault_library() {
        return;
    }
    let log = UnsyncedLog::new(2500);
    fs::write(&log.segment_path, &log.bytes).unwrap();
    for offset in [Some(0), Some(8000), None] {
        set_unreadable_sector(&log.directory.path().join("manifest"), offset);
        let recovered = recover_directory(log.directory.path());
        assert_eq!((recovered.is_damaged, &recovered.records), (false, &log.records));
    }
    // The last group may have been synced, although no frame says so.
    for offset in [600, log.bytes.len() - 600] {
        set_unreadable_sector(&log.segment_path, Some(offset));
        assert!(recover_directory(log.directory.path()).is_damaged, "offset {offset}");
    }
    drop(Harness::open(log.directory.path(), &StorageConfig::default()));
    assert!(recover_directory(log.directory.path()).is_damaged);
}

#[test]
fn an_archived_block_is_served_again_once_its_read_error_ends() {
    if !preload_fault_library() {
        return;
    }
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    let mut harness = Harness::open(directory.path(), &create_archiving_config(archive.path()));
    append_with_snapshots(&mut harness, &chain, 1..=550);
    assert!(wait_for_pruning(&harness) > 256);
    let (path, batch) = (&find_files(archive.path(), "archive")[0], chain.create_batch(0, 2));
    set_unreadable_sector(path, find_offset(&fs::read(path).unwrap(), batch.get_bytes()));
    assert_eq!(harness.store.read_batch(2, &batch.id), None);
    // The error outlasts the first check of the file.
    std::thread::sleep(std::time::Duration::from_millis(500));
    assert!(get_health(&harness).unarchived_height_count > 0);
    set_unreadable_sector(path, None);
    wait_until(|| get_health(&harness).unarchived_height_count == 0);
    harness.assert_stored(&chain, 1..=3);
}

#[test]
fn replay_holds_few_large_blocks_while_the_index_is_slow() {
    if !preload_fault_library() {
        return;
    }
    let (directory, config) = (tempdir().unwrap(), StorageConfig::default());
    let addresses = Addresses { peer_address: "a".repeat(128_000), client_address: "".into() };
    let entry = Entry {
        operation: Operation::Bank(BankAction::SetAddresses(addresses).into()),
        ..Chain::new(0).create_block(1).block.entries[0].clone()
    };
    let mut harness = Harness::open(directory.path(), &config);
    for height in 1..=50 {
        let block = create_test_block(height, vec![entry.clone(); 32], Vec::new());
        harness.append_and_sync(block.create_records());
    }
    wait_until(|| !find_files(directory.path(), "heights").is_empty());
    drop(harness);
    fs::write(find_files(directory.path(), "heights")[0].with_added_extension("slow"), "").unwrap();

    let (mut blocks, mut max_held_count) = (Vec::new(), 0);
    let mut recovery = Recovery::open_directory(directory.path(), CLUSTER_ID, 0, config).unwrap();
    let mut count_held_blocks = |record| {
        if let Record::Block(block) = record {
            blocks.push(Arc::downgrade(&block));
            let held = blocks.iter().filter(|block| block.strong_count() > 0);
            max_held_count = held.count().max(max_held_count);
        }
    };
    recovery.replay_records(&mut count_held_blocks).unwrap();
    assert_eq!(blocks.len(), 50);
    assert!(max_held_count <= 20, "the replay held {max_held_count} blocks of 4 MB");
}

#[test]
fn an_unreadable_payload_counts_as_a_failed_read_and_an_absent_one_does_not() {
    if !preload_fault_library() {
        return;
    }
    let (directory, chain) = (tempdir().unwrap(), Chain::create_partial(50));
    let mut harness = Harness::open(directory.path(), &create_config(65536));
    crate::payloads::append_blocks(&mut harness, &chain, 1..=20);
    crate::payloads::add_payloads(&harness, &chain, 10);
    let path = &find_files(directory.path(), "payloads")[0];
    let read_batch = |height| {
        let previous_count = harness.store.get_failed_read_count();
        let batch = harness.store.read_batch(height, &chain.create_batch(1, height).id).unwrap();
        (batch.is_full(), harness.store.get_failed_read_count() > previous_count)
    };
    // The first failure is that of the index, and the second that of a frame.
    for _ in 0..2 {
        set_unreadable_sector(path, Some(0));
        assert_eq!(read_batch(10), (false, true));
        set_unreadable_sector(path, None);
        wait_until(|| read_batch(10) == (true, false));
        assert_eq!(read_batch(12), (false, false));
    }
}

#[test]
fn blocks_that_wait_for_a_slow_indexer_are_counted_in_bytes() {
    if !preload_fault_library() {
        return;
    }
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    let mut harness = Harness::open(directory.path(), &StorageConfig::default());
    let store = harness.store.clone();
    let get_unindexed_bytes = || store.get_statistics().unindexed_bytes as usize;
    harness.append_blocks(&chain, 1..=1);
    wait_until(|| !find_files(directory.path(), "heights").is_empty());
    let slow_path = find_files(directory.path(), "heights")[0].with_added_extension("slow");
    fs::write(&slow_path, "").unwrap();
    harness.append_blocks(&chain, 2..=250);
    assert!(get_unindexed_bytes() >= chain.create_block(2).block.estimate_entry_bytes().max(1));
    fs::remove_file(slow_path).unwrap();
    wait_until(|| get_unindexed_bytes() == 0);
}
