//! Disks that really fill up. A test that needs one starts itself again on a small file system of its own.
#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::tempdir;
use wulan_storage::StorageConfig;
use wulan_types::{Record, Store};

use crate::chain::Chain;
use crate::harness::{Harness, create_config, find_files, read_heights, wait_until};

const DISK_VARIABLE: &str = "WULAN_TEST_DISK";

/// In the child, returns an empty tmpfs of 100 MB. In the parent, runs the child and returns `None`.
/// The mount is in the child's private namespace, so it needs no privileges and ends with it.
fn enter_small_disk() -> Option<PathBuf> {
    if let Some(directory) = std::env::var_os(DISK_VARIABLE) {
        return Some(directory.into());
    }
    let mount_point = tempdir().unwrap();
    let script = format!(
        r#"mount -t tmpfs -o size=100m tmpfs "${DISK_VARIABLE}" && exec "$0" "$1" --exact"#
    );
    let output = Command::new("unshare")
        .args(["--map-root-user", "--mount", "sh", "-c", &script])
        .arg(std::env::current_exe().unwrap())
        .arg(std::thread::current().name().unwrap())
        .env(DISK_VARIABLE, mount_point.path())
        .output()
        .expect("this test needs unshare(1)");
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(
        text.contains("ok. 1 passed"),
        "the child, which needs user namespaces, failed:\n{text}"
    );
    None
}

fn fill_disk(directory: &Path) {
    let mut filler = File::create(directory.join("filler")).unwrap();
    let error = io::copy(&mut io::repeat(1).take(200 << 20), &mut filler).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::StorageFull);
}

#[test]
fn a_new_retention_frees_a_disk_without_one_free_byte() {
    let Some(directory) = enter_small_disk() else { return };
    let (chain, archive) = (Chain::new(10_000), tempdir().unwrap());
    let mut harness = Harness::open(&directory, &create_config(1 << 20));
    harness.append_blocks(&chain, 1..=400);
    harness.commit_snapshot(390);
    drop(harness);
    fill_disk(&directory);

    let config = StorageConfig {
        retention_bytes: Some(4 << 20),
        archive_directory: Some(archive.path().into()),
        ..create_config(1 << 20)
    };
    let mut harness = Harness::open(&directory, &config);
    assert!(!harness.recovered.is_damaged);
    harness.append_blocks(&chain, 401..=410);
    harness.commit_snapshot(410);
    assert_eq!(read_heights(&directory, Some(archive.path())), Vec::from_iter(1..=410));
}

#[test]
fn start_without_space_waits_for_the_pruning_limit() {
    let Some(directory) = enter_small_disk() else { return };
    let mut harness = Harness::open(&directory, &create_config(1 << 20));
    harness.append_blocks(&Chain::new(10_000), 1..=400);
    harness.store.set_pruning_limit(0).unwrap();
    harness.commit_snapshot(390);
    drop(harness);
    let config = StorageConfig { retention_bytes: Some(4 << 20), ..create_config(1 << 20) };
    assert!(!Harness::open(&directory, &config).store.awaits_pruning());

    fill_disk(&directory);
    assert!(Harness::open(&directory, &config).store.awaits_pruning());
    let harness = Harness::open(&directory, &config);
    assert!(harness.store.awaits_pruning() && harness.store.get_statistics().is_disk_full);
    assert!(harness.store.get_released_height() > 200);
    assert_eq!(harness.store.get_oldest_height(), 1);

    harness.store.set_pruning_limit(200).unwrap();
    wait_until(|| !harness.store.awaits_pruning() && directory.join("start-space").exists());
    assert!((2..=201).contains(&harness.store.get_oldest_height()));
}

/// An earlier release has reserved no space, so this start cannot ask its peers.
#[test]
#[should_panic(expected = "pruned without the peers' permission")]
fn upgrade_without_space_prunes_nothing_before_it_has_the_claims() {
    // The parent gets `None` only after the child has panicked as expected.
    let directory = enter_small_disk().expect("the child has pruned without the peers' permission");
    crate::harness::copy_directory(&crate::format::get_sample_path(1), &directory);
    fill_disk(&directory);
    let config = StorageConfig { retention_bytes: Some(1), ..create_config(1 << 20) };
    let recovery =
        wulan_storage::Recovery::open_directory(&directory, crate::chain::CLUSTER_ID, 0, config)
            .unwrap();
    assert_eq!(
        recovery.get_store().get_oldest_height(),
        256,
        "pruned without the peers' permission"
    );
}

#[test]
fn the_next_segment_is_not_preallocated_from_the_reserve() {
    let config = StorageConfig { reserve_bytes: Some(u64::MAX), ..create_config(1 << 20) };
    let directory = tempdir().unwrap();
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&Chain::new(10_000), 1..=15);
    wait_until(|| find_files(directory.path(), "log").len() == 2);
    drop(harness);
    assert_eq!(fs::metadata(&find_files(directory.path(), "log")[1]).unwrap().len(), 0);
}

#[test]
fn a_full_disk_is_reported_before_a_write_fails_and_loses_nothing() {
    let Some(directory) = enter_small_disk() else { return };
    let (chain, config, filler_path) = (
        Chain::new(10_000),
        StorageConfig { reserve_bytes: None, ..create_config(1 << 20) },
        directory.join("filler"),
    );
    fs::write(&filler_path, vec![1; 20 << 20]).unwrap();
    let mut harness = Harness::open(&directory, &config);
    let (mut synced_height, mut first_full_height) = (0, None);
    while harness
        .try_append_and_sync(chain.create_records(synced_height + 1..=synced_height + 1))
        .is_ok()
    {
        synced_height += 1;
        first_full_height = first_full_height.or(harness
            .store
            .get_statistics()
            .is_disk_full
            .then_some(synced_height));
        std::thread::sleep(std::time::Duration::from_millis(2));
    }
    assert!(first_full_height.unwrap() + 100 < synced_height);
    fs::remove_file(filler_path).unwrap();
    wait_until(|| !harness.store.get_statistics().is_disk_full);
    drop(harness);
    let mut harness = Harness::open(&directory, &config);
    assert!(!harness.recovered.is_damaged);
    harness.assert_stored(&chain, 1..=synced_height);
    harness.append_and_sync(vec![Record::RejoinState { is_rejoining: false }]);
    assert_eq!(harness.store.find_missing_heights(u64::MAX), None);
}

/// The disk has 100 MB, of which the reserve takes 10 and the retention 4.
#[test]
fn held_blocks_outlast_a_restart_and_take_at_most_half_of_the_spare_space() {
    let Some(directory) = enter_small_disk() else { return };
    let config = StorageConfig { retention_bytes: Some(4 << 20), ..create_config(1 << 20) };
    let (chain, harness) = (Chain::new(10_000), Harness::open(&directory, &config));
    harness.store.update_held_heights(&[(3, Some(1))]).unwrap();
    drop(harness);

    let mut harness = Harness::open(&directory, &config);
    let append_blocks = |harness: &mut Harness, last_height: u64| {
        harness.append_blocks(&chain, last_height - 99..=last_height);
        harness.commit_snapshot(last_height);
        wait_until(|| harness.store.get_released_height() + 100 > last_height);
    };
    (1..=2).for_each(|step| append_blocks(&mut harness, 100 * step));
    assert_eq!(harness.store.get_oldest_height(), 1);

    (3..=15).for_each(|step| append_blocks(&mut harness, 100 * step));
    wait_until(|| harness.store.get_statistics().stored_bytes < 50 << 20);
    assert!(!harness.store.get_statistics().is_disk_full);
    assert!(harness.store.get_oldest_height() < 1_300);

    harness.store.update_held_heights(&[(3, Some(1_501))]).unwrap();
    wait_until(|| harness.store.get_oldest_height() > 1_400);
}
