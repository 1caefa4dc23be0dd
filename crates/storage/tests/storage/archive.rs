//! The archive: what it holds before pruning, and its gaps.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use tempfile::tempdir;
use wulan_storage::{HistoryHealth, HistoryReader, Recovery, StorageConfig, StorageError};
use wulan_types::{Digest, Height, Record, Signable, Store};

use crate::chain::{CLUSTER_ID, Chain};
use crate::harness::{
    Harness, corrupt_bytes, create_config, find_bucket_files, find_files, find_offset, flip_byte,
    read_heights, wait_until,
};
use crate::retention::{append_with_snapshots, create_pruning_config, wait_for_pruning};

pub fn create_archiving_config(archive_directory: &Path) -> StorageConfig {
    StorageConfig { archive_directory: Some(archive_directory.into()), ..create_pruning_config() }
}

/// Archives complete buckets, and prunes nothing.
pub fn create_copying_config(archive_directory: &Path) -> StorageConfig {
    StorageConfig { retention_bytes: Some(u64::MAX), ..create_archiving_config(archive_directory) }
}

pub fn get_health(harness: &Harness) -> HistoryHealth {
    harness.store.get_statistics().history
}

#[test]
fn the_archive_completes_the_history_even_after_a_wipe() {
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    let config = create_archiving_config(archive.path());
    let mut harness = Harness::open(directory.path(), &config);
    append_with_snapshots(&mut harness, &chain, 1..=800);
    assert_eq!(read_heights(directory.path(), Some(archive.path())), Vec::from_iter(1..=800));
    assert!(wait_for_pruning(&harness) > 512);
    assert_eq!(read_heights(directory.path(), Some(archive.path())), Vec::from_iter(1..=800));

    let directory = tempdir().unwrap();
    let mut harness = Harness::open(directory.path(), &config);
    harness.commit_snapshot(700);
    append_with_snapshots(&mut harness, &chain, 701..=1300);
    assert!(wait_for_pruning(&harness) > 1024);
    assert_eq!(read_heights(directory.path(), Some(archive.path())), Vec::from_iter(1..=1300));
}

#[test]
fn a_missing_archive_directory_is_an_error_and_stops_pruning() {
    let (directory, parent, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    let archive_path = parent.path().join("archive");
    let config = create_archiving_config(&archive_path);
    let error = Recovery::open_directory(directory.path(), CLUSTER_ID, 0, config.clone()).err();
    assert!(
        matches!(error, Some(StorageError::InvalidConfig(message)) if message.contains("archive_directory"))
    );

    fs::create_dir(&archive_path).unwrap();
    let mut harness = Harness::open(directory.path(), &config);
    fs::rename(&archive_path, parent.path().join("volume")).unwrap();
    append_with_snapshots(&mut harness, &chain, 1..=550);
    wait_until(|| get_health(&harness).is_pruning_blocked);
    assert!(!archive_path.exists());
    assert_eq!(read_heights(directory.path(), None), Vec::from_iter(1..=550));
    fs::rename(parent.path().join("volume"), &archive_path).unwrap();
    assert!(wait_for_pruning(&harness) > 256);
    wait_until(|| !get_health(&harness).is_pruning_blocked);
    assert_eq!(read_heights(directory.path(), Some(&archive_path)), Vec::from_iter(1..=550));
}

#[test]
fn a_damaged_block_stops_pruning_across_restarts_until_it_is_repaired() {
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    let mut harness = Harness::open(directory.path(), &create_config(64 * 1024));
    append_with_snapshots(&mut harness, &chain, 1..=550);
    drop(harness);
    corrupt_bytes(directory.path(), "log", chain.create_batch(1, 5).get_bytes());

    let config = create_archiving_config(archive.path());
    for first_height in [551, 601] {
        let mut harness = Harness::open(directory.path(), &config);
        wait_until(|| get_health(&harness).is_pruning_blocked);
        append_with_snapshots(&mut harness, &chain, first_height..=first_height + 49);
        assert_eq!(get_health(&harness).damaged_height_count, 1);
        assert_eq!(harness.store.get_statistics().oldest_height, 1);
    }
    let harness = Harness::open(directory.path(), &config);
    assert_eq!(harness.store.find_missing_heights(Height::MAX), Some(5..=5));
    harness.fill_blocks(&chain, 5..=5);
    assert!(wait_for_pruning(&harness) > 256);
    assert_eq!(read_heights(directory.path(), Some(archive.path())), Vec::from_iter(1..=650));
}

#[test]
fn a_full_disk_fetches_only_damaged_blocks_and_into_the_archive() {
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    let mut harness = Harness::open(directory.path(), &create_config(64 * 1024));
    append_with_snapshots(&mut harness, &chain, 1..=550);
    harness.commit_snapshot(560);
    drop(harness);
    corrupt_bytes(directory.path(), "log", chain.create_batch(1, 5).get_bytes());

    let config =
        StorageConfig { reserve_bytes: Some(u64::MAX), ..create_archiving_config(archive.path()) };
    let harness = Harness::open(directory.path(), &config);
    wait_until(|| get_health(&harness).is_pruning_blocked);
    assert_eq!(harness.store.find_missing_heights(Height::MAX), Some(5..=5));
    harness.fill_blocks(&chain, [560, 5].into_iter());
    assert_eq!(harness.store.find_missing_heights(Height::MAX), None);
    assert!(find_files(directory.path(), "fill").is_empty());
    assert!(wait_for_pruning(&harness) > 256);
    harness.assert_stored(&chain, 1..=550);
}

#[test]
fn heights_that_an_outage_skipped_are_reported_and_fetched_into_the_archive() {
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    let config = create_archiving_config(archive.path());
    // The archiver's thread logs only to the global subscriber, which no other test sets.
    let log_file = tempfile::NamedTempFile::new().unwrap();
    tracing_subscriber::fmt().with_ansi(false).with_writer(log_file.reopen().unwrap()).init();
    let is_logged = |text: &str| {
        let log = fs::read_to_string(&log_file).unwrap();
        log.lines()
            .any(|line| line.contains(text) && line.contains(archive.path().to_str().unwrap()))
    };
    let mut harness = Harness::open(directory.path(), &config);
    append_with_snapshots(&mut harness, &chain, 1..=100);
    harness.commit_snapshot(600);
    append_with_snapshots(&mut harness, &chain, 601..=1100);
    assert!(wait_for_pruning(&harness) > 600);
    assert_eq!(get_health(&harness).unarchived_height_count, 500);
    drop(harness);

    let harness = Harness::open(
        directory.path(),
        &StorageConfig { archive_start_height: 200, ..config.clone() },
    );
    wait_until(|| harness.store.find_missing_heights(Height::MAX) == Some(200..=600));
    drop(harness);

    let harness = Harness::open(directory.path(), &config);
    wait_until(|| harness.store.find_missing_heights(Height::MAX) == Some(101..=600));
    assert_eq!(harness.store.find_missing_heights(300), Some(101..=300));
    wait_until(|| is_logged("first_gap=101..=600 block_count=500"));
    for height in (101..=600).rev() {
        assert!(harness.store.read_block(height + 1).is_some(), "the child of block {height}");
        harness.fill_blocks(&chain, height..=height);
    }
    assert_eq!(harness.store.find_missing_heights(Height::MAX), None);
    wait_until(|| get_health(&harness).unarchived_height_count == 0);
    wait_until(|| is_logged("the archive is complete again"));
    assert_eq!(read_heights(directory.path(), Some(archive.path())), Vec::from_iter(1..=1100));
    // Peers fill their own gaps with these reads.
    harness.assert_stored(&chain, 1..=1100);
}

#[test]
fn an_archived_copy_is_read_back_before_the_original_is_pruned() {
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    let mut harness = Harness::open(directory.path(), &create_archiving_config(archive.path()));
    // Without a snapshot nothing is pruned, but complete buckets are archived.
    harness.append_blocks(&chain, 1..=600);
    wait_until(|| find_files(archive.path(), "archive").len() == 2);
    corrupt_bytes(archive.path(), "archive", chain.create_batch(1, 5).get_bytes());
    fs::remove_file(&find_files(archive.path(), "archive")[1]).unwrap();
    harness.commit_snapshot(600);
    assert!(wait_for_pruning(&harness) > 300);
    assert_eq!(read_heights(directory.path(), Some(archive.path())), Vec::from_iter(1..=600));
}

#[test]
fn another_clusters_archive_stops_pruning() {
    let (archive, chain) = (tempdir().unwrap(), Chain::new(200));
    let (other_directory, directory) = (tempdir().unwrap(), tempdir().unwrap());
    let config = create_archiving_config(archive.path());
    let other_blocks =
        (1..=300).map(|height| crate::chain::create_test_block(height, Vec::new(), Vec::new()));
    let mut harness = Harness::open(other_directory.path(), &config);
    harness.append_and_sync(other_blocks.flat_map(|block| block.create_records()).collect());
    wait_until(|| find_files(archive.path(), "archive").len() == 1);
    drop(harness);

    let mut harness = Harness::open(directory.path(), &config);
    append_with_snapshots(&mut harness, &chain, 1..=550);
    wait_until(|| get_health(&harness).is_pruning_blocked);
    assert_eq!(read_heights(directory.path(), None), Vec::from_iter(1..=550));
}

#[test]
fn a_damaged_frame_header_costs_one_block_and_the_original_file_is_kept() {
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    let config = create_archiving_config(archive.path());
    let mut harness = Harness::open(directory.path(), &config);
    append_with_snapshots(&mut harness, &chain, 1..=550);
    assert!(wait_for_pruning(&harness) > 256);
    drop(harness);
    let path = &find_files(archive.path(), "archive")[0];
    for height in [5, 9] {
        let offset =
            find_offset(&fs::read(path).unwrap(), chain.create_batch(0, height).get_bytes());
        flip_byte(path, offset.unwrap() - 1);
    }
    let damaged_bytes = fs::read(path).unwrap();
    let reader = HistoryReader::open(directory.path(), Some(archive.path())).unwrap();
    let damaged =
        (1..).zip(reader).filter_map(|(height, result)| result.is_err().then_some(height));
    assert_eq!(Vec::from_iter(damaged), [5, 9]);

    let harness =
        Harness::open(directory.path(), &StorageConfig { scrub_bytes_per_s: u64::MAX, ..config });
    wait_until(|| get_health(&harness).scrub_pass_count == 1);
    assert_eq!(get_health(&harness).unarchived_height_count, 2);
    for (height, remaining_count) in [(9, 1), (5, 0)] {
        assert_eq!(harness.store.find_missing_heights(Height::MAX), Some(height..=height));
        harness.fill_blocks(&chain, height..=height);
        wait_until(|| get_health(&harness).unarchived_height_count == remaining_count);
    }
    assert_eq!(fs::read(path).unwrap(), damaged_bytes);
    assert_eq!(read_heights(directory.path(), Some(archive.path())), Vec::from_iter(1..=550));
}

#[test]
fn a_block_is_archived_with_a_batch_that_lies_many_segments_earlier() {
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    let config = create_archiving_config(archive.path());
    let mut harness = Harness::open(directory.path(), &config);
    // As after a stall: the batches of many blocks precede the first of those blocks.
    let (batches, others): (Vec<_>, Vec<_>) = chain
        .create_records(1..=600)
        .into_iter()
        .partition(|record| matches!(record, Record::Batch(_)));
    harness.append_and_sync(batches);
    harness.append_and_sync(others);
    harness.commit_snapshot(600);
    append_with_snapshots(&mut harness, &chain, 601..=1100);
    let oldest_height = wait_for_pruning(&harness);
    harness.assert_stored(&chain, oldest_height..=1100);
    assert_eq!(read_heights(directory.path(), Some(archive.path())), Vec::from_iter(1..=1100));
}

#[test]
fn an_empty_mount_point_stops_pruning_also_after_a_restart() {
    let (directory, archive, volume) = (tempdir().unwrap(), tempdir().unwrap(), tempdir().unwrap());
    let (chain, config) = (Chain::new(200), create_archiving_config(archive.path()));
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&chain, 1..=300);
    wait_until(|| find_files(archive.path(), "archive").len() == 1);
    fs::rename(&archive, &volume).unwrap();
    fs::create_dir(&archive).unwrap();
    append_with_snapshots(&mut harness, &chain, 301..=600);
    drop(harness);
    let harness = Harness::open(directory.path(), &config);
    assert_eq!(harness.store.get_statistics().oldest_height, 1);
    wait_until(|| get_health(&harness).is_pruning_blocked);

    // The rename fails unless the mount point is still empty.
    fs::rename(&volume, &archive).unwrap();
    assert!(wait_for_pruning(&harness) > 256);
    assert_eq!(read_heights(directory.path(), Some(archive.path())), Vec::from_iter(1..=600));
}

/// Starts with the empty `mount_point` as the archive, until the operator accepts that.
fn assert_marker_is_required(directory: &Path, mount_point: &Path) {
    for _ in 0..2 {
        let harness = Harness::open(directory, &create_copying_config(mount_point));
        assert_eq!(fs::read_dir(mount_point).unwrap().count(), 0);
        wait_until(|| harness.store.is_archive_unavailable());
    }
    let harness = Harness::open(directory, &create_copying_config(mount_point));
    fs::write(mount_point.join(".wulan-archive"), "").unwrap();
    wait_until(|| !find_files(mount_point, "archive").is_empty());
    wait_until(|| !harness.store.is_archive_unavailable());
}

#[test]
fn an_empty_mount_point_is_refused_after_an_upgrade() {
    let (directory, mount_point) = (tempdir().unwrap(), tempdir().unwrap());
    crate::harness::copy_directory(&crate::format::get_sample_path(1), directory.path());
    assert_marker_is_required(directory.path(), mount_point.path());
}

#[test]
fn an_empty_mount_point_is_refused_at_a_new_path() {
    let [directory, archive, mount_point] = [(); 3].map(|()| tempdir().unwrap());
    let mut harness = Harness::open(directory.path(), &create_copying_config(archive.path()));
    harness.append_blocks(&Chain::new(50), 1..=300);
    drop(harness);
    assert_marker_is_required(directory.path(), mount_point.path());
}

#[test]
fn the_archive_refills_an_emptied_data_directory() {
    let (archive, chain) = (tempdir().unwrap(), Chain::new(50));
    let [lost_directory, directory] = [(); 2].map(|()| tempdir().unwrap());
    let config = create_copying_config(archive.path());
    let mut harness = Harness::open(lost_directory.path(), &config);
    harness.append_blocks(&chain, 1..=300);
    wait_until(|| find_files(archive.path(), "archive").len() == 1);
    drop(harness);
    let unfinished_path = find_files(archive.path(), "archive")[0].with_added_extension("tmp");
    fs::write(&unfinished_path, "WULAN").unwrap();

    let harness = Harness::open(directory.path(), &config);
    harness.commit_snapshot(300);
    wait_until(|| get_health(&harness).missing_height_count == 45);
    assert_eq!(read_heights(directory.path(), None), Vec::from_iter(1..=255));
    assert!(!unfinished_path.exists());
}

#[test]
fn files_with_numeric_names_are_ignored() {
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    for name in ["20270108.sha256", "20270108"] {
        fs::write(archive.path().join(name), "checksums").unwrap();
    }
    let mut harness = Harness::open(directory.path(), &create_archiving_config(archive.path()));
    append_with_snapshots(&mut harness, &chain, 1..=550);
    assert_eq!(read_heights(directory.path(), Some(archive.path())), Vec::from_iter(1..=550));
    assert!(wait_for_pruning(&harness) > 256);
}

/// Archives and prunes the first bucket of a chain whose parent links are those of `cluster_id`.
fn archive_linked_chain(directory: &Path, config: &StorageConfig, cluster_id: Digest) {
    let recovery = Recovery::open_directory(directory, cluster_id, 0, config.clone()).unwrap();
    let (mut harness, chain, mut parent) =
        (Harness::start_log(recovery), Chain::new(200), cluster_id);
    let records = (1..=550).flat_map(|height| {
        let mut block = chain.create_block(height);
        block.certificate.header.parent = parent;
        Arc::make_mut(&mut block.block).header.parent = parent;
        parent = block.block.header.compute_digest(&cluster_id);
        block.create_records()
    });
    harness.append_and_sync(records.collect());
    harness.commit_snapshot(550);
    assert!(wait_for_pruning(&harness) > 256);
}

#[test]
fn another_clusters_file_of_a_pruned_bucket_is_not_served_and_stops_pruning() {
    let [directory, archive, other_directory, other_archive] = [(); 4].map(|()| tempdir().unwrap());
    let [config, other_config] =
        [archive.path(), other_archive.path()].map(create_archiving_config);
    archive_linked_chain(directory.path(), &config, CLUSTER_ID);
    archive_linked_chain(other_directory.path(), &other_config, Digest([8; 32]));
    let path = &find_bucket_files(archive.path(), "000000000000.archive")[0];
    let own_bytes = fs::read(path).unwrap();
    fs::copy(&find_bucket_files(other_archive.path(), "000000000000.archive")[0], path).unwrap();
    let mut reader = HistoryReader::open(directory.path(), Some(archive.path())).unwrap();
    assert!(reader.next().unwrap().unwrap_err().to_string().contains("another cluster"));

    let harness = Harness::open(directory.path(), &config);
    wait_until(|| get_health(&harness).is_pruning_blocked);
    assert_eq!(harness.store.read_block(10), None);
    // A partly written file would count as damaged instead of foreign, which also unblocks pruning.
    let restored_path = archive.path().join("restored");
    fs::write(&restored_path, own_bytes).unwrap();
    fs::rename(restored_path, path).unwrap();
    wait_until(|| !get_health(&harness).is_pruning_blocked);
    assert!(harness.store.read_block(10).is_some());
}

#[test]
fn an_archive_is_unavailable_until_its_heights_are_known() {
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    let config = create_archiving_config(archive.path());
    let mut harness = Harness::open(directory.path(), &config);
    append_with_snapshots(&mut harness, &chain, 1..=550);
    assert!(wait_for_pruning(&harness) > 256);
    for _ in 0..10 {
        drop(harness);
        harness = Harness::open(directory.path(), &config);
        wait_until(|| !harness.store.is_archive_unavailable());
        // The listing doubts the first height of a run, and checks it last.
        assert!(harness.store.read_block(1).is_some());
    }
}

#[test]
fn a_failed_read_distinguishes_an_outage_from_a_lost_file() {
    let [directory, archive, volume] = [(); 3].map(|()| tempdir().unwrap());
    let mut harness = Harness::open(directory.path(), &create_archiving_config(archive.path()));
    append_with_snapshots(&mut harness, &Chain::new(200), 1..=800);
    assert!(wait_for_pruning(&harness) > 512);
    let store = &harness.store;
    // Only one bucket's files stay open, so at least one of these reads opens a file.
    let can_read_blocks = || [10, 300].iter().all(|&height| store.read_block(height).is_some());
    let wait_for_archive = || wait_until(|| can_read_blocks() && !store.is_archive_unavailable());
    wait_for_archive();
    fs::rename(&archive, &volume).unwrap();
    assert!(!can_read_blocks());
    assert!(store.is_archive_unavailable(), "the read failed before the outage was reported");

    fs::rename(&volume, &archive).unwrap();
    wait_for_archive();
    for name in ["000000000000.archive", "000000000001.archive"] {
        fs::remove_file(&find_bucket_files(archive.path(), name)[0]).unwrap();
    }
    wait_until(|| !can_read_blocks() && !store.is_archive_unavailable());
}

fn hang_first_file(archive: &Path) {
    replace_with_fifo(archive, &find_bucket_files(archive, "000000000000.archive")[0]);
}

/// Opening a FIFO blocks until it has a writer.
pub fn replace_with_fifo(archive: &Path, path: &Path) {
    // The rename is atomic, so no concurrent listing caches the file as missing.
    let fifo_path = archive.join("fifo");
    assert!(std::process::Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
    fs::rename(fifo_path, path).unwrap();
}

#[test]
fn a_file_that_hangs_only_the_scrub_is_reported_and_does_not_block_the_shutdown() {
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    let config = StorageConfig {
        scrub_bytes_per_s: 10_000_000,
        scrub_interval_s: 0,
        ..create_copying_config(archive.path())
    };
    let mut harness = Harness::open(directory.path(), &config);
    append_with_snapshots(&mut harness, &chain, 1..=550);
    wait_until(|| find_files(archive.path(), "archive").len() == 2);
    hang_first_file(archive.path());
    let thread = std::thread::spawn(move || {
        wait_until(|| harness.store.is_archive_unavailable());
        drop(harness);
    });
    wait_until(|| thread.is_finished());
    thread.join().unwrap();
}

#[test]
fn a_hung_archive_is_reported_and_blocks_neither_reads_nor_the_shutdown() {
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(200));
    let mut harness = Harness::open(directory.path(), &create_archiving_config(archive.path()));
    append_with_snapshots(&mut harness, &chain, 1..=550);
    assert!(wait_for_pruning(&harness) > 256);
    hang_first_file(archive.path());
    let thread = std::thread::spawn(move || {
        let failed_read_count = harness.store.get_failed_read_count();
        assert_eq!(harness.store.read_block(10), None);
        assert!(harness.store.get_failed_read_count() > failed_read_count);
        assert!(get_health(&harness).is_pruning_blocked);
        harness.assert_stored(&chain, 540..=550);
    });
    wait_until(|| thread.is_finished());
    thread.join().unwrap();
}

#[test]
fn the_blocks_beside_a_lasting_gap_are_archived_without_pruning() {
    let [lost_directory, directory, archive] = [(); 3].map(|()| tempdir().unwrap());
    let (chain, config) = (Chain::new(50), create_copying_config(archive.path()));
    let mut harness = Harness::open(lost_directory.path(), &config);
    harness.append_blocks(&chain, 1..=100);
    harness.commit_snapshot(600);
    harness.append_blocks(&chain, 601..=800);
    wait_until(|| find_files(archive.path(), "archive").len() == 2);
    drop(Harness::open(directory.path(), &create_config(65536)));
    let expected = Vec::from_iter((1..=100).chain(601..=767));
    assert_eq!(read_heights(directory.path(), Some(archive.path())), expected);
}

#[test]
fn a_volume_that_is_replaced_without_a_restart_is_listed_again() {
    let [directory, archive, backup] = [(); 3].map(|()| tempdir().unwrap());
    let mut harness = Harness::open(directory.path(), &create_archiving_config(archive.path()));
    append_with_snapshots(&mut harness, &Chain::new(200), 1..=550);
    assert!(wait_for_pruning(&harness) > 256);
    fs::rename(archive.path(), backup.path()).unwrap();
    fs::create_dir_all(archive.path()).unwrap();
    fs::write(archive.path().join(".wulan-archive"), []).unwrap();
    wait_until(|| get_health(&harness).unarchived_height_count >= 256);
    wait_until(|| !harness.store.is_archive_unavailable());
    assert!(harness.store.list_absent_heights().unwrap()[0].contains(&100));

    // A restore that follows the listing needs no restart either.
    crate::harness::copy_directory(backup.path(), archive.path());
    wait_until(|| harness.store.list_absent_heights() == Some(Vec::new()));
}

#[test]
fn a_volume_that_is_swapped_for_a_marked_one_is_listed_again() {
    let [directory, archive, backup] = [(); 3].map(|()| tempdir().unwrap());
    let mut harness = Harness::open(directory.path(), &create_archiving_config(archive.path()));
    append_with_snapshots(&mut harness, &Chain::new(200), 1..=550);
    assert!(wait_for_pruning(&harness) > 256);
    fs::copy(archive.path().join(".wulan-archive"), backup.path().join(".wulan-archive")).unwrap();
    let (cwd, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    rustix::fs::renameat_with(cwd, archive.path(), cwd, backup.path(), flags).unwrap();
    wait_until(|| get_health(&harness).unarchived_height_count >= 256);
}

#[test]
fn a_payload_file_without_readable_metadata_does_not_disable_the_archive() {
    let [directory, archive] = [(); 2].map(|()| tempdir().unwrap());
    let path = archive.path().join("00000000/000000000099.payloads");
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let mut harness = Harness::open(directory.path(), &create_archiving_config(archive.path()));
    append_with_snapshots(&mut harness, &Chain::new(200), 1..=550);
    assert!(wait_for_pruning(&harness) > 256);
}

#[test]
fn an_outdated_block_file_of_a_restored_archive_is_found_without_the_scrub() {
    let [directory, archive, backup] = [(); 3].map(|()| tempdir().unwrap());
    let chain = Chain::new(200);
    let mut harness = Harness::open(directory.path(), &create_copying_config(archive.path()));
    harness.append_blocks(&chain, 1..=300);
    harness.commit_snapshot(400);
    harness.append_blocks(&chain, 401..=800);
    wait_until(|| find_files(archive.path(), "archive").len() == 3);
    drop(harness);
    crate::harness::copy_directory(archive.path(), backup.path());

    let harness = Harness::open(directory.path(), &create_copying_config(archive.path()));
    for height in (301..=400).rev() {
        let filled = chain.create_block(height);
        harness.store.fill_history(filled.block, filled.certificate, filled.batches).unwrap();
    }
    harness.store.sync_history().unwrap();
    drop(harness);
    let mut harness = Harness::open(directory.path(), &create_archiving_config(archive.path()));
    append_with_snapshots(&mut harness, &chain, 801..=1_000);
    assert!(wait_for_pruning(&harness) > 512);
    harness.commit_snapshot(1_001);
    drop(harness);
    assert_eq!(find_bucket_files(archive.path(), "000000000001.archive").len(), 1);

    let config = StorageConfig { scrub_bytes_per_s: 0, ..create_archiving_config(backup.path()) };
    let harness = Harness::open(directory.path(), &config);
    wait_until(|| {
        harness.store.list_absent_heights().is_some_and(|runs| runs.contains(&(301..=400)))
    });
}

#[test]
fn completed_partial_files_need_no_directory_of_their_own() {
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(50));
    let mut harness = Harness::open(directory.path(), &create_copying_config(archive.path()));
    for (first, gap) in [(1, 100), (101, 300), (301, 600)] {
        harness.append_blocks(&chain, first..=gap - 1);
        harness.commit_snapshot(gap);
    }
    harness.append_blocks(&chain, 601..=800);
    wait_until(|| find_files(archive.path(), "archive").len() == 3);
    for height in [600, 300, 100] {
        let filled = chain.create_block(height);
        harness.store.fill_history(filled.block, filled.certificate, filled.batches).unwrap();
    }
    let list_directories = || {
        let paths = find_files(archive.path(), "archive").into_iter();
        Vec::from_iter(paths.map(|path| path.parent().unwrap().to_str().unwrap().to_owned()))
    };
    wait_until(|| !list_directories().iter().any(|name| name.ends_with("-partial")));
    drop(harness);
    let directories = list_directories();
    assert_eq!(directories, vec![directories[0].clone(); 3]);
}
