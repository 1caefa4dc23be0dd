//! Disks that really fill up. A test that needs one starts itself again on a small file system of its own.
#![cfg(target_os = "linux")]

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::tempdir;
use wulan_storage::StorageConfig;
use wulan_types::{Payload, Record, Store};

use crate::chain::{Chain, create_chunks};
use crate::harness::{Harness, corrupt_bytes, create_config, find_files, read_heights, wait_until};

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

/// Like [`enter_small_disk`], for a test that should panic with `message`.
fn enter_small_disk_expecting_panic(message: &str) -> PathBuf {
    // The output of a failed child quotes the expected message, so its panic must not propagate.
    let directory = std::panic::catch_unwind(enter_small_disk).expect("the child failed");
    // The child passes by its expected panic, which the parent must then repeat.
    directory.expect(message)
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
fn start_without_space_waits_until_a_damaged_block_is_fetched_into_the_archive() {
    let Some(directory) = enter_small_disk() else { return };
    let (chain, archive) = (Chain::new(10_000), tempdir().unwrap());
    let mut harness = open_with_damaged_block(&directory, archive.path(), &chain);
    assert!(harness.store.awaits_pruning());
    assert_eq!(harness.store.find_missing_heights(u64::MAX), Some(2..=2));

    fill_disk(&directory);
    harness.fill_blocks(&chain, 2..=2);
    assert_log_runs(&mut harness);
    assert_eq!(read_heights(&directory, Some(archive.path())), Vec::from_iter(1..=410));
}

/// Starts on a full disk, whose pruning waits for block 2.
fn open_with_damaged_block(directory: &Path, archive: &Path, chain: &Chain) -> Harness {
    let archive_directory = Some(archive.into());
    let config = StorageConfig { archive_directory, ..store_needed_blocks(directory) };
    corrupt_bytes(directory, "log", chain.create_block(2).batches[0].get_bytes());
    fill_disk(directory);
    Harness::open(directory, &config)
}

/// Stores 400 blocks of 40 KB that the peers need, and returns a configuration that releases most.
fn store_needed_blocks(directory: &Path) -> StorageConfig {
    fs::create_dir_all(directory).unwrap();
    // Shorter segments are not recycled, so pruning frees their space at once.
    let mut harness = Harness::open(directory, &create_config(1 << 18));
    harness.append_and_sync(vec![Record::RejoinState { is_rejoining: false }]);
    append_needed_blocks(harness)
}

fn append_needed_blocks(mut harness: Harness) -> StorageConfig {
    harness.append_blocks(&Chain::new(10_000), 1..=400);
    harness.store.set_pruning_limit(0).unwrap();
    harness.commit_snapshot(390);
    StorageConfig { retention_bytes: Some(4 << 20), ..create_config(1 << 20) }
}

fn assert_log_runs(harness: &mut Harness) {
    let chain = Chain::new(10_000);
    harness.append_blocks(&chain, 401..=410);
    harness.commit_snapshot(410);
    assert!(!harness.recovered.is_damaged && !harness.store.awaits_pruning());
    harness.assert_stored(&chain, 380..=410);
}

#[test]
fn start_without_space_waits_for_the_pruning_limit() {
    let Some(directory) = enter_small_disk() else { return };
    check_start_waits_for_pruning_limit(&directory, &store_needed_blocks(&directory));
}

#[test]
fn start_without_space_waits_for_the_pruning_limit_with_recycled_segments() {
    let Some(directory) = enter_small_disk() else { return };
    let config = append_needed_blocks(Harness::open(&directory, &create_config(1 << 20)));
    check_start_waits_for_pruning_limit(&directory, &config);
}

fn check_start_waits_for_pruning_limit(directory: &Path, config: &StorageConfig) {
    assert!(!Harness::open(directory, config).store.awaits_pruning());

    fill_disk(directory);
    assert!(Harness::open(directory, config).store.awaits_pruning());
    let harness = Harness::open(directory, config);
    assert!(harness.store.awaits_pruning() && harness.store.get_statistics().is_disk_full);
    assert!(harness.store.get_released_height() > 200);
    assert_eq!(harness.store.get_oldest_height(), 1);

    harness.store.set_pruning_limit(200).unwrap();
    wait_until(|| !harness.store.awaits_pruning() && directory.join("start-space").exists());
    assert!((2..=201).contains(&harness.store.get_oldest_height()));
}

#[test]
fn start_needs_no_space_after_another_program_has_taken_the_reserved_space() {
    let Some(directory) = enter_small_disk() else { return };
    let config = store_needed_blocks(&directory);
    // The replay must write the slots after the snapshot again, as after a power loss.
    let slots_path = find_files(&directory, "heights").pop().unwrap();
    File::options().write(true).open(slots_path).unwrap().set_len(135 * 64).unwrap();
    for _ in 0..3 {
        fill_disk(&directory);
        let harness = Harness::open(&directory, &config);
        fill_disk(&directory);
        harness.store.update_held_heights(&[(3, Some(401))]).unwrap();
        assert!(harness.store.awaits_pruning() && harness.store.get_oldest_height() == 1);
    }
    let mut harness = Harness::open(&directory, &config);
    harness.store.set_pruning_limit(400).unwrap();
    assert_log_runs(&mut harness);
}

/// The reserved space of one start must not end the wait of another.
#[test]
fn concurrent_starts_on_one_full_disk_wait_until_the_reserve_is_free() {
    let Some(directory) = enter_small_disk() else { return };
    let members = ["first", "second"].map(|name| {
        let path = directory.join(name);
        (StorageConfig { reserve_bytes: Some(16 << 20), ..store_needed_blocks(&path) }, path)
    });
    fill_disk(&directory);
    let mut harnesses = std::thread::scope(|scope| {
        (members.each_ref())
            .map(|(config, path)| scope.spawn(|| Harness::open(path, config)))
            .map(|thread| thread.join().unwrap())
    });
    // Each then runs a pruning step after both have freed their space.
    harnesses.iter().for_each(|harness| harness.store.set_pruning_limit(100).unwrap());
    wait_until(|| harnesses.iter().all(|harness| harness.store.get_oldest_height() > 1));
    assert!(harnesses.iter().all(|harness| harness.store.awaits_pruning()));

    harnesses.iter().for_each(|harness| harness.store.set_pruning_limit(400).unwrap());
    harnesses.iter_mut().for_each(assert_log_runs);
}

#[test]
fn start_without_space_keeps_the_held_blocks_for_which_it_has_made_space() {
    let Some(directory) = enter_small_disk() else { return };
    let config = store_needed_blocks(&directory);
    fill_disk(&directory);
    let mut harness = Harness::open(&directory, &config);
    harness.store.update_held_heights(&[(3, Some(1))]).unwrap();
    harness.store.set_pruning_limit(400).unwrap();
    assert_log_runs(&mut harness);
    assert!(harness.store.get_oldest_height() < 250, "all released blocks are pruned");
}

/// An earlier release has reserved no space, and its limit ignores the peers' copies.
#[test]
fn upgrade_without_space_prunes_nothing_before_it_has_the_claims() {
    let Some(directory) = enter_small_disk() else { return };
    crate::harness::copy_directory(&crate::format::get_sample_path(1), &directory);
    fill_disk(&directory);
    let config = StorageConfig { retention_bytes: Some(1), ..create_config(1 << 20) };
    let mut harness = Harness::open(&directory, &config);
    assert!(harness.store.awaits_pruning());
    assert_eq!(harness.store.get_oldest_height(), 256, "pruned without the peers' permission");

    fs::remove_file(directory.join("filler")).unwrap();
    harness.append_blocks(&Chain::new(0), 524..=530);
    assert_eq!(harness.store.get_oldest_height(), 256);
}

#[test]
fn manifest_grows_past_a_page_boundary_without_space() {
    let Some(directory) = enter_small_disk() else { return };
    check_manifest_growth(&directory, 400);
}

/// A known issue: it has no previous snapshot to omit.
#[test]
#[should_panic(expected = "manifest.tmp: No space left on device")]
fn manifest_with_one_snapshot_grows_past_a_page_boundary_without_space() {
    let directory = enter_small_disk_expecting_panic("manifest.tmp: No space left on device");
    check_manifest_growth(&directory, 390);
}

fn check_manifest_growth(directory: &Path, snapshot_height: u64) {
    let config = store_needed_blocks(directory);
    Harness::open(directory, &config).commit_snapshot(snapshot_height);
    fill_disk(directory);
    let harness = Harness::open(directory, &config);
    fill_disk(directory);
    let read_manifest = || fs::read(directory.join("manifest")).unwrap();
    let used_bytes = read_manifest()[..4092].iter().rposition(|&byte| byte != 0).unwrap();
    // Each entry takes 10 bytes.
    let heights = Vec::from_iter((0..=(4092 - used_bytes as u16) / 10).map(|id| (id, Some(401))));
    harness.store.update_held_heights(&heights).unwrap();
    drop(harness);

    let mut harness = Harness::open(directory, &config);
    assert_eq!(harness.recovered.snapshot_height, Some(snapshot_height));
    assert_eq!(harness.store.update_held_heights(&[]).unwrap().len(), heights.len());
    harness.store.set_pruning_limit(400).unwrap();
    assert_log_runs(&mut harness);
    assert_eq!(read_manifest().len(), 4 * 4096);
}

#[test]
fn start_without_space_prunes_up_to_the_previous_snapshot_if_the_latest_is_damaged() {
    let Some(directory) = enter_small_disk() else { return };
    let (chain, config) = store_damaged_snapshots(&directory, &[390]);
    let mut harness = Harness::open(&directory, &config);
    assert!(harness.store.awaits_pruning());
    harness.store.set_pruning_limit(400).unwrap();
    harness.append_blocks(&chain, 401..=410);
    assert!((190..=201).contains(&harness.store.get_oldest_height()));
    drop(harness);

    let recovered = Harness::open(&directory, &config).recovered;
    assert_eq!((recovered.snapshot_height, recovered.is_damaged), (Some(200), false));
    assert!(recovered.records == chain.create_records(201..=410));
}

/// A known issue: pruning needs a usable snapshot. Damage to a shared chunk leaves none.
#[test]
#[should_panic(expected = "the start does not wait for space")]
fn start_without_space_waits_if_both_snapshots_are_damaged() {
    let directory = enter_small_disk_expecting_panic("the start does not wait for space");
    let (_, config) = store_damaged_snapshots(&directory, &[200, 390]);
    let harness = Harness::open(&directory, &config);
    assert!(harness.store.awaits_pruning(), "the start does not wait for space");
}

/// Also fills the disk, and returns the configuration of the next start.
fn store_damaged_snapshots(directory: &Path, damaged_heights: &[u64]) -> (Chain, StorageConfig) {
    let (chain, mut harness) =
        (Chain::new(10_000), Harness::open(directory, &create_config(1 << 18)));
    harness.append_blocks(&chain, 1..=400);
    harness.store.set_pruning_limit(0).unwrap();
    harness.commit_snapshot(200);
    harness.commit_snapshot(390);
    drop(harness);
    for &height in damaged_heights {
        corrupt_bytes(directory, "chunk", &create_chunks(height)[1]);
    }
    fill_disk(directory);
    // With this reserve, the wait ends only after the last permitted step.
    let config = StorageConfig {
        retention_bytes: Some(1),
        reserve_bytes: Some(50 << 20),
        ..create_config(1 << 20)
    };
    (chain, config)
}

#[test]
fn hung_archive_does_not_block_the_shutdown_of_a_start_without_space() {
    let Some(directory) = enter_small_disk() else { return };
    let (chain, archive) = (Chain::new(10_000), tempdir().unwrap());
    let harness = open_with_damaged_block(&directory, archive.path(), &chain);
    crate::archive::replace_with_fifo(archive.path(), &archive.path().join(".wulan-archive"));
    let thread = std::thread::spawn(move || {
        assert!(harness.store.awaits_pruning());
        wait_until(|| harness.store.is_archive_unavailable());
        drop(harness);
    });
    wait_until(|| thread.is_finished());
    thread.join().unwrap();
}

#[test]
fn added_payloads_do_not_use_up_the_reserve() {
    let Some(directory) = enter_small_disk() else { return };
    let config = StorageConfig { reserve_bytes: Some(90 << 20), ..create_config(1 << 20) };
    let (chain, mut harness) = (Chain::create_partial(50_000), Harness::open(&directory, &config));
    harness.append_blocks(&Chain::create_partial(0), 1..=200);
    let payloads =
        (1..=200).map(|height| (height, Payload::Batch(chain.create_batch(0, height)))).collect();
    let unstored_heights = harness.store.add_payloads(payloads).unwrap();
    assert!((50..150).contains(&unstored_heights.len()), "{unstored_heights:?}");
    assert_eq!(unstored_heights.last(), Some(&200));
    assert!(measure_free_bytes(&directory) > 88 << 20);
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
