//! The background scrub.

use tempfile::tempdir;
use wulan_storage::history::HistoryStore;
use wulan_storage::{HistoryHealth, Storage, StorageConfig};
use wulan_types::{MILLISECOND, SECOND, encode};

use crate::chain::{Chain, SEGMENT_HEIGHTS, create_chunks};
use crate::harness::{Harness, corrupt_bytes, create_config, wait_until};
use crate::stepped::SteppedStorage;

fn get_health(store: &Storage) -> HistoryHealth {
    store.get_statistics().history
}

#[test]
fn finds_damage_in_segments_fragments_and_the_log_without_a_read() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(50));
    let config = StorageConfig { scrub_period_s: 1, direct_io: false, ..create_config(8192) };
    let mut harness = Harness::open_format_6(directory.path(), &config);
    harness.append_with_snapshots(&chain, 1..=80);
    harness.commit_snapshot(60);
    let pass_count = get_health(&harness.store).scrub_pass_count;
    wait_until(|| get_health(&harness.store).scrub_pass_count > pass_count + 1);
    assert_eq!(get_health(&harness.store).missing_height_count, 0);

    corrupt_bytes(directory.path(), "share", chain.create_batch(0, 3).get_bytes());
    corrupt_bytes(directory.path(), "blocks", &encode(&chain.create_block(19).block));
    corrupt_bytes(directory.path(), "share", chain.create_batch(1, 55).get_bytes());
    corrupt_bytes(directory.path(), "log", chain.create_batch(1, 65).get_bytes());
    corrupt_bytes(directory.path(), "log", &encode(&chain.create_block(69).block));
    wait_until(|| get_health(&harness.store).damaged_height_count == 5);
    for height in [69, 65, 55, 19, 3] {
        assert_eq!(harness.store.list_gaps().damaged.last(), Some(&(height..=height)));
        harness.fill_blocks(&chain, height..=height);
    }
    assert_eq!(get_health(&harness.store).damaged_height_count, 0);
    harness.append_with_snapshots(&chain, 81..=100);
    drop(harness);
    Harness::open(directory.path(), &config).assert_stored(&chain, 1..=100);
}

#[test]
fn the_rate_follows_from_the_period_and_a_restart_keeps_the_age_and_the_pass() {
    // 40 MB take four seconds at the minimum rate.
    let chain = Chain::new(25_000);
    let mut stepped = SteppedStorage::create_sealed(&chain, 400);
    assert_eq!(get_health(&stepped.store).scrub_pass_count, 0);
    stepped.run_for(4 * SECOND);
    assert_eq!(get_health(&stepped.store).scrub_pass_count, 1);
    crate::harness::flip_byte(
        &stepped.get_segment_path(7, wulan_storage::history::SegmentFile::Share),
        10_000,
    );

    stepped.now += 7_200 * SECOND;
    let mut start_count = 0;
    while start_count == 0 || get_health(&stepped.store).scrub_pass_count == 0 {
        assert!(start_count < 6, "a restart begins the pass again");
        (stepped, start_count) = (stepped.restart(), start_count + 1);
        stepped.run_for(200 * MILLISECOND);
        assert!(get_health(&stepped.store).scrub_age_s >= 7_200);
        // The position is saved once a minute, and a pause earns at most one second of reads.
        stepped.now += 60 * SECOND;
        stepped.run_for(1);
    }
    stepped.run_for(1);
    let health = get_health(&stepped.store);
    assert!(
        start_count >= 3 && (180..400).contains(&health.scrub_age_s),
        "{start_count}, {health:?}"
    );
    assert_eq!(health.damaged_height_count, 1);

    stepped.config.scrub_period_s = 1;
    let mut stepped = stepped.restart();
    stepped.run_for(5 * SECOND);
    assert!((4..=5).contains(&get_health(&stepped.store).scrub_pass_count));
}

#[test]
fn damaged_chunk_is_reported_until_a_snapshot_has_replaced_it() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(50));
    let config = StorageConfig { scrub_period_s: 1, ..create_config(8192) };
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_with_snapshots(&chain, 1..=SEGMENT_HEIGHTS);
    wait_until(|| harness.store.list_gaps().is_checked);
    corrupt_bytes(directory.path(), "chunk", &create_chunks(SEGMENT_HEIGHTS)[0]);
    wait_until(|| !harness.store.list_gaps().is_checked);
    harness.append_with_snapshots(&chain, SEGMENT_HEIGHTS + 1..=2 * SEGMENT_HEIGHTS);
    let pass_count = get_health(&harness.store).scrub_pass_count;
    wait_until(|| get_health(&harness.store).scrub_pass_count > pass_count + 1);
    assert!(harness.store.list_gaps().is_checked);
}

/// B191. Nothing but a read shows this damage, and the pass is still below its segment.
#[test]
#[should_panic(expected = "the damage is unknown")]
fn damage_is_known_before_the_scrub_reads_it() {
    let mut stepped = SteppedStorage::create_sealed(&Chain::new(25_000), 400);
    let path = stepped.get_segment_path(7, wulan_storage::history::SegmentFile::Share);
    crate::harness::flip_byte(&path, 10_000);
    stepped.run_for(SECOND);
    assert_eq!(get_health(&stepped.store).scrub_pass_count, 0);
    assert!(get_health(&stepped.store).damaged_height_count > 0, "the damage is unknown");
}
