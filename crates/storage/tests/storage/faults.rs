//! Disk errors. A test that needs them starts itself again with the library of `faults.c`.
#![cfg(target_os = "linux")]

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use tempfile::tempdir;
use wulan_storage::history::{HistoryReader, HistoryStore};
use wulan_storage::{Recovery, StorageConfig};
use wulan_types::{Addresses, BankAction, Entry, Operation, Record, SECOND};

use crate::chain::{CLUSTER_ID, Chain, create_test_block};
use crate::damage::UnsyncedLog;
use crate::harness::{
    Harness, assert_stored, create_config, find_files, find_offset, is_damaged,
    list_unreadable_heights, recover_directory, wait_until,
};
use crate::stepped::SteppedStorage;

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
    let medium_path = log.file_path.with_added_extension("medium");
    fs::write(&log.file_path, &log.bytes).unwrap();
    fs::write(&medium_path, &log.bytes[..log.synced_length]).unwrap();
    drop(Harness::open(log.directory.path(), &StorageConfig::default()));

    let mut durable_bytes = fs::read(medium_path).unwrap();
    durable_bytes.resize(log.bytes.len(), 0);
    durable_bytes.extend(&fs::read(&log.file_path).unwrap()[log.bytes.len()..]);
    fs::write(&log.file_path, durable_bytes).unwrap();
    let recovered = recover_directory(log.directory.path());
    assert!(!recovered.is_damaged);
    assert_eq!(recovered.records, log.records);
}

#[test]
fn a_logged_block_is_stored_again_once_its_read_error_ends() {
    if !preload_fault_library() {
        return;
    }
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(50), create_config(8192));
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&chain, 1..=60);
    let (path, batch) = (&find_files(directory.path(), "log")[0], chain.create_batch(0, 2));
    let offset = find_offset(&fs::read(path).unwrap(), batch.get_bytes());
    set_unreadable_sector(path, offset);
    assert!(is_damaged(harness.store.read_batch(2, &batch.id)));
    assert_eq!(harness.store.list_gaps().damaged.last().map(|run| *run.end()), Some(2));
    set_unreadable_sector(path, None);
    wait_until(|| list_unreadable_heights(&harness.store).is_empty());
    harness.assert_stored(&chain, 1..=60);
}

#[test]
fn an_unreadable_sector_costs_one_manifest_copy_or_counts_as_log_damage() {
    if !preload_fault_library() {
        return;
    }
    let log = UnsyncedLog::new(2500);
    fs::write(&log.file_path, &log.bytes).unwrap();
    for offset in [Some(0), Some(8000), None] {
        set_unreadable_sector(&log.directory.path().join("manifest"), offset);
        let recovered = recover_directory(log.directory.path());
        assert_eq!((recovered.is_damaged, &recovered.records), (false, &log.records));
    }
    // The last group may have been synced, although no frame says so.
    for offset in [600, log.bytes.len() - 600] {
        set_unreadable_sector(&log.file_path, Some(offset));
        assert!(recover_directory(log.directory.path()).is_damaged, "offset {offset}");
    }
    drop(Harness::open(log.directory.path(), &StorageConfig::default()));
    assert!(recover_directory(log.directory.path()).is_damaged);
}

#[test]
fn an_unreadable_log_file_of_one_sector_is_damage() {
    if !preload_fault_library() {
        return;
    }
    let log = UnsyncedLog::new(2500);
    fs::write(&log.file_path, &log.bytes[..100]).unwrap();
    set_unreadable_sector(&log.file_path, Some(0));
    assert!(recover_directory(log.directory.path()).is_damaged);
}

#[test]
fn a_sealed_block_is_stored_again_once_its_read_error_ends() {
    if !preload_fault_library() {
        return;
    }
    let chain = Chain::new(1_000);
    let mut stepped = SteppedStorage::create_sealed(&chain, 50);
    let (path, batch) =
        (&find_files(stepped.directory.path(), "share")[0], chain.create_batch(1, 9));
    let offset = find_offset(&fs::read(path).unwrap(), batch.get_bytes());
    for is_restarted in [false, true] {
        set_unreadable_sector(path, offset);
        assert!(is_damaged(stepped.store.read_batch(9, &batch.id)));
        stepped.run_for(2 * SECOND);
        if is_restarted {
            stepped = stepped.restart();
            stepped.run_for(1);
        }
        assert_eq!(list_unreadable_heights(&stepped.store), [9..=9]);
        set_unreadable_sector(path, None);
        stepped.run_for(5 * SECOND);
        assert_eq!(list_unreadable_heights(&stepped.store), []);
        assert_stored(&*stepped.store, &chain, 1..=50);
    }
}

#[test]
fn replay_holds_few_large_blocks() {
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
    drop(harness);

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
