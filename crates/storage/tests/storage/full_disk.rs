//! Disks that really fill up. A test that needs one starts itself again on a small file system of its own.
#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::tempdir;
use wulan_storage::StorageConfig;
use wulan_storage::history::HistoryStore;
use wulan_types::{Height, Record};

use crate::chain::{Chain, create_chunks};
use crate::harness::{
    Harness, corrupt_bytes, create_config, find_files, list_unreadable_heights, read_heights,
    wait_until,
};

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

fn measure_free_bytes(directory: &Path) -> u64 {
    let status = rustix::fs::statvfs(directory).unwrap();
    status.f_bavail * status.f_frsize
}

fn fill_disk(directory: &Path) {
    let mut filler =
        File::options().create(true).append(true).open(directory.join("filler")).unwrap();
    let error = io::copy(&mut io::repeat(1).take(200 << 20), &mut filler).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::StorageFull);
}

/// Stores 400 blocks of 40 KB.
fn store_history(directory: &Path, chain: &Chain) -> StorageConfig {
    fs::create_dir_all(directory).unwrap();
    let config = StorageConfig { reserve_bytes: Some(16 << 20), ..create_config(1 << 18) };
    let mut harness = Harness::open(directory, &config);
    harness.append_with_snapshots(chain, 1..=350);
    for height in [390, 400] {
        harness.append_blocks(chain, harness.store.get_statistics().indexed_height + 1..=height);
        harness.commit_snapshot(height);
    }
    wait_until(|| find_files(directory, "log").len() <= 5);
    drop(harness);
    // A start deletes the recycled log files, whose space would suffice for the next one.
    drop(Harness::open(directory, &config));
    config
}

fn raise_watermark(harness: &Harness, directory: &Path, watermark: Height) {
    harness.store.raise_watermark(watermark);
    let segment_count = (351 - watermark as usize) / 50;
    wait_until(|| find_files(&directory.join("segments"), "share").len() == segment_count);
}

fn assert_log_runs(harness: &mut Harness, chain: &Chain) {
    harness.append_blocks(chain, 401..=410);
    harness.commit_snapshot(410);
    assert!(!harness.store.awaits_space());
    harness.assert_stored(chain, 351..=410);
}

#[test]
fn a_start_without_one_free_byte_serves_its_history_and_resumes_once_the_watermark_frees_space() {
    let Some(directory) = enter_small_disk() else { return };
    let chain = Chain::new(10_000);
    let config = store_history(&directory, &chain);
    for watermark in [51, 101] {
        fill_disk(&directory);
        let harness = Harness::open(&directory, &config);
        harness.assert_stored(&chain, watermark - 50..=400);
        raise_watermark(&harness, &directory, watermark);
        assert!(harness.store.awaits_space() && harness.store.get_statistics().is_disk_full);
    }
    fill_disk(&directory);
    let mut harness = Harness::open(&directory, &config);
    assert_eq!(
        (harness.recovered.is_damaged, harness.store.get_statistics().oldest_height),
        (false, 101)
    );
    harness.store.raise_watermark(351);
    assert_log_runs(&mut harness, &chain);
    assert_eq!(read_heights(&directory), Vec::from_iter(351..=410));
}

#[test]
fn concurrent_starts_on_one_full_disk_wait_until_half_of_the_reserve_is_free() {
    let Some(directory) = enter_small_disk() else { return };
    let chain = Chain::new(10_000);
    let members = ["first", "second"]
        .map(|name| directory.join(name))
        .map(|path| (store_history(&path, &chain), path));
    fill_disk(&directory);
    let mut harnesses = std::thread::scope(|scope| {
        (members.each_ref())
            .map(|(config, path)| scope.spawn(|| Harness::open(path, config)))
            .map(|thread| thread.join().unwrap())
    });
    harnesses
        .iter()
        .zip(&members)
        .for_each(|(harness, (_, path))| raise_watermark(harness, path, 51));
    assert!(harnesses.iter().all(|harness| harness.store.awaits_space()));
    harnesses.iter().for_each(|harness| harness.store.raise_watermark(351));
    harnesses.iter_mut().for_each(|harness| assert_log_runs(harness, &chain));
}

#[test]
fn a_start_without_space_prunes_with_one_or_no_intact_snapshot() {
    let Some(disk) = enter_small_disk() else { return };
    let chain = Chain::new(10_000);
    for (damaged_heights, snapshot_height) in [(&[400][..], Some(390)), (&[390, 400], None)] {
        let directory = tempfile::tempdir_in(&disk).unwrap();
        let config = store_history(directory.path(), &chain);
        for &height in damaged_heights {
            corrupt_bytes(directory.path(), "chunk", &create_chunks(height)[0]);
        }
        fill_disk(directory.path());
        let mut harness = Harness::open(directory.path(), &config);
        assert!(harness.store.awaits_space());
        harness.store.raise_watermark(351);
        harness.append_blocks(&chain, 401..=410);
        drop(harness);

        let harness = Harness::open(directory.path(), &config);
        let recovered = &harness.recovered;
        assert_eq!(
            (recovered.snapshot_height, recovered.is_damaged),
            (snapshot_height, snapshot_height.is_none())
        );
        assert!(recovered.is_damaged || recovered.records == chain.create_records(391..=410));
        harness.assert_stored(&chain, 351..=410);
    }
}

#[test]
fn repair_and_cached_requests_stop_before_the_reserve() {
    let Some(directory) = enter_small_disk() else { return };
    let (chain, reserve_bytes) = (Chain::new(100_000), 40 << 20);
    let config = StorageConfig { reserve_bytes: Some(reserve_bytes), ..create_config(1 << 20) };
    let store = &Harness::open(&directory, &config).store;
    let refused_height =
        (1..).find(|&height| !store.store_blocks(vec![chain.create_block(height).into()]).unwrap());
    assert!((45..60).contains(&refused_height.unwrap()) && !store.list_gaps().can_store);
    store.cache_requests(1, &[chain.create_request(1)]);
    assert!(find_files(&directory, "cache").is_empty());
    assert!(measure_free_bytes(&directory) > 2 * reserve_bytes - (1 << 20));
    assert!(!store.get_statistics().is_disk_full);
    store.raise_watermark(20);
    wait_until(|| store.list_gaps().can_store);
}

#[test]
fn the_next_log_file_is_not_preallocated_from_the_reserve() {
    let config = StorageConfig { reserve_bytes: Some(u64::MAX), ..create_config(1 << 20) };
    let directory = tempdir().unwrap();
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&Chain::new(10_000), 1..=15);
    wait_until(|| find_files(directory.path(), "log").len() == 2);
    drop(harness);
    assert_eq!(fs::metadata(&find_files(directory.path(), "log")[1]).unwrap().len(), 1);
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
    assert_eq!(list_unreadable_heights(&harness.store), []);
}
