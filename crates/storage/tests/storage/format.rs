//! Stored samples of every released format version.

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::tempdir;
use wulan_storage::{FORMAT_VERSION, Recovery, StorageConfig, StorageError};
use wulan_types::{EntryPosition, Record, RequestSearch, Store};

use crate::chain::{CLUSTER_ID, Chain, create_chunks};
use crate::harness::{
    Harness, copy_directory, create_config, find_files, read_heights, wait_until,
};

const RELEASED_VERSIONS: [u32; 1] = [1];

pub fn get_sample_path(version: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/samples/version-{version}"))
}

fn create_sample_config() -> StorageConfig {
    StorageConfig { direct_io: false, ..create_config(1 << 20) }
}

/// Heights 254 and 255 are archived and pruned, 500 to 510 are filled, and 511 to 523 are in the log.
#[test]
#[ignore = "writes the sample of the current version; run it before the release of a new FORMAT_VERSION"]
fn generate_sample() {
    let (directory, chain) = (get_sample_path(FORMAT_VERSION), Chain::new(0));
    assert!(!directory.exists(), "{directory:?} exists, and a released sample must not change");
    fs::create_dir_all(&directory).unwrap();
    let archive_directory = Some(directory.join("archive"));
    let config =
        StorageConfig { retention_bytes: Some(1), archive_directory, ..create_sample_config() };
    let harness = Harness::open(&directory, &create_sample_config());
    harness.commit_snapshot(260);
    harness.fill_blocks(&chain, 254..=255);
    harness.commit_snapshot(510);
    drop(harness);
    let harness = Harness::open(&directory, &config);
    wait_until(|| harness.store.get_statistics().oldest_height == 256);
    drop(harness);

    let mut harness = Harness::open(&directory, &create_sample_config());
    harness.append_and_sync(vec![Record::RejoinState { is_rejoining: true }]);
    harness.fill_blocks(&chain, 500..=510);
    harness.append_blocks(&chain, 511..=523);
    harness.commit_snapshot(520);
    wait_until(|| !find_files(&directory, "keys").is_empty());
}

#[test]
fn opens_the_sample_of_every_version() {
    for version in RELEASED_VERSIONS {
        let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
        copy_directory(&get_sample_path(version), directory.path());
        let heights = read_heights(directory.path(), Some(&directory.path().join("archive")));
        assert_eq!(heights, (254..=255).chain(500..=523).collect::<Vec<_>>());

        let harness = Harness::open(directory.path(), &create_sample_config());
        assert_eq!(
            (harness.recovered.snapshot_height, harness.recovered.is_damaged),
            (Some(520), false)
        );
        let manifest = fs::read(directory.path().join("manifest")).unwrap();
        assert_eq!(
            manifest[8..12],
            FORMAT_VERSION.to_le_bytes(),
            "an older program must refuse it"
        );
        assert_eq!(harness.recovered.records[0], Record::RejoinState { is_rejoining: true });
        assert_eq!(harness.recovered.records[1..], chain.create_records(521..=523));
        assert_eq!(harness.store.read_chunk(520, 0).unwrap(), create_chunks(520)[0]);
        assert_eq!(harness.store.find_missing_heights(u64::MAX), Some(256..=499));
        harness.assert_stored(&chain, 500..=523);
        let search =
            harness.store.find_request(&chain.create_block(505).block.entries[1].id, 0..=u64::MAX);
        assert_eq!(search, RequestSearch::Executed(EntryPosition { height: 505, index: 1 }));
    }
}

#[test]
fn an_upgraded_directory_is_not_pruned_before_the_replica_has_set_a_limit() {
    let directory = tempdir().unwrap();
    copy_directory(&get_sample_path(1), directory.path());
    let config = StorageConfig { retention_bytes: Some(1), ..create_sample_config() };
    let harness = Harness::open(directory.path(), &config);
    wait_until(|| harness.store.get_released_height() > 256);
    assert_eq!(harness.store.get_oldest_height(), 256);
    harness.store.set_pruning_limit(u64::MAX).unwrap();
    wait_until(|| harness.store.get_oldest_height() > 256);
}

#[test]
fn refuses_a_newer_version() {
    let directory = tempdir().unwrap();
    let mut copy = [&b"WULANLOG"[..], &(FORMAT_VERSION + 1).to_le_bytes()].concat();
    copy.extend(crc32fast::hash(&copy).to_le_bytes());
    fs::write(directory.path().join("manifest"), copy.repeat(2)).unwrap();
    let error =
        Recovery::open_directory(directory.path(), CLUSTER_ID, 0, StorageConfig::default()).err();
    assert!(
        matches!(error, Some(StorageError::UnsupportedVersion { found, .. }) if found == FORMAT_VERSION + 1)
    );
}
