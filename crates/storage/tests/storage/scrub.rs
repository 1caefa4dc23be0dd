//! The background scrub.

use tempfile::tempdir;
use wulan_storage::StorageConfig;
use wulan_types::{Height, Store, encode};

use crate::archive::{create_copying_config, get_health};
use crate::chain::Chain;
use crate::harness::{
    Harness, corrupt_bytes, create_config, find_files, flip_byte, read_heights, wait_until,
};

pub fn enable_scrub(config: StorageConfig) -> StorageConfig {
    StorageConfig { scrub_bytes_per_s: 200_000_000, scrub_interval_s: 0, ..config }
}

#[test]
fn finds_damage_in_the_log_the_slots_and_the_filled_history_without_a_read() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(50));
    let mut harness = Harness::open(directory.path(), &enable_scrub(create_config(8192)));
    harness.commit_snapshot(10);
    harness.fill_blocks(&chain, 1..=10);
    harness.append_blocks(&chain, 11..=60);
    harness.commit_snapshot(60);
    let pass_count = get_health(&harness).scrub_pass_count;
    wait_until(|| get_health(&harness).scrub_pass_count > pass_count + 1);
    assert_eq!(get_health(&harness).missing_height_count, 0);

    corrupt_bytes(directory.path(), "fill", chain.create_batch(0, 3).get_bytes());
    corrupt_bytes(directory.path(), "log", chain.create_batch(1, 15).get_bytes());
    corrupt_bytes(directory.path(), "log", &encode(&chain.create_block(19).block));
    flip_byte(&find_files(directory.path(), "heights")[0], 22 * 64 + 3);
    wait_until(|| get_health(&harness).damaged_height_count == 4);
    for height in [22, 19, 15, 3] {
        assert_eq!(harness.store.find_missing_heights(Height::MAX), Some(height..=height));
        harness.fill_blocks(&chain, height..=height);
    }
    assert_eq!(get_health(&harness).damaged_height_count, 0);
    harness.assert_stored(&chain, 1..=60);
}

#[test]
fn the_data_directory_and_the_archive_repair_each_other() {
    let (directory, archive, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(50));
    let config = create_copying_config(archive.path());
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&chain, 1..=300);
    harness.commit_snapshot(300);
    wait_until(|| find_files(archive.path(), "archive").len() == 1);
    drop(harness);
    let archive_path = &find_files(archive.path(), "archive")[0];
    let archived_bytes = std::fs::read(archive_path).unwrap();
    corrupt_bytes(directory.path(), "log", chain.create_batch(1, 15).get_bytes());
    corrupt_bytes(archive.path(), "archive", chain.create_batch(1, 25).get_bytes());

    let harness = Harness::open(directory.path(), &enable_scrub(config));
    wait_until(|| {
        let health = get_health(&harness);
        health.scrub_pass_count > 0 && health.damaged_height_count == 0
    });
    wait_until(|| std::fs::read(archive_path).unwrap() == archived_bytes);
    drop(harness);
    assert_eq!(read_heights(directory.path(), None), Vec::from_iter(1..=300));
}

#[test]
fn a_restart_continues_the_pass() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(50));
    let mut harness = Harness::open(directory.path(), &create_config(8192));
    harness.append_blocks(&chain, 1..=100);
    harness.commit_snapshot(100);
    drop(harness);
    corrupt_bytes(directory.path(), "log", chain.create_batch(0, 1).get_bytes());
    corrupt_bytes(directory.path(), "log", chain.create_batch(0, 100).get_bytes());

    // At this rate each start reads one step, which is less than half of the history.
    let config = StorageConfig { scrub_bytes_per_s: 1, ..create_config(8192) };
    let damaged_counts = (11..=20).map(|epoch| {
        let mut harness = Harness::open(directory.path(), &config);
        wait_until(|| get_health(&harness).damaged_height_count > 0);
        harness.append_blocks(&chain, epoch * 10 - 9..=epoch * 10);
        harness.commit_snapshot(epoch * 10);
        get_health(&harness).damaged_height_count
    });
    let damaged_counts: Vec<_> = damaged_counts.collect();
    assert_eq!((damaged_counts[0], damaged_counts[9]), (1, 2));
}

/// The listing does not count the heights of a partial file as archived until it has read that file.
#[test]
fn no_pass_ends_before_the_listing_has_read_the_doubtful_buckets() {
    let (directory, archive) = (tempdir().unwrap(), tempdir().unwrap());
    let config = enable_scrub(create_copying_config(archive.path()));
    drop(Harness::open(directory.path(), &config));
    let path = archive.path().join("00000000-0-partial/000000000000.archive");
    std::fs::create_dir(path.parent().unwrap()).unwrap();
    // The scrub can overtake the listing only if another thread has begun it.
    for _ in 0..10 {
        // Opening a FIFO blocks until it has a writer.
        assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
        let harness = Harness::open(directory.path(), &config);
        std::thread::sleep(std::time::Duration::from_millis(200));
        let pass_count = get_health(&harness).scrub_pass_count;
        let _writer = std::fs::File::options().read(true).write(true).open(&path).unwrap();
        std::fs::remove_file(&path).unwrap();
        assert_eq!(pass_count, 0);
        wait_until(|| get_health(&harness).scrub_pass_count > 0);
    }
}
