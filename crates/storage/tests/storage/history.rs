//! Gaps, repair, and the read-only reader.

use tempfile::tempdir;
use wulan_storage::{HistoryReader, StorageError};
use wulan_types::{BankId, Digest, Reference, RequestSearch, Store, encode};

use crate::chain::Chain;
use crate::harness::{
    Harness, corrupt_bytes, create_config, find_files, flip_byte, read_heights, wait_until,
};

#[test]
fn a_fetched_snapshot_leaves_a_gap_that_survives_restarts_until_it_is_filled() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(0), create_config(65536));
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&chain, 1..=15);
    harness.commit_snapshot(600);
    harness.append_blocks(&chain, 601..=610);
    assert_eq!(harness.store.find_missing_heights(u64::MAX), Some(16..=600));
    harness.fill_blocks_without_sync(&chain, (300..=600).rev());
    harness.commit_snapshot(610);
    drop(harness);

    let harness = Harness::open(directory.path(), &config);
    assert_eq!(harness.store.find_missing_heights(u64::MAX), Some(16..=299));
    assert_eq!(harness.store.get_statistics().history.missing_height_count, 284);
    assert_eq!(harness.store.read_block(299), None);
    assert_eq!(read_heights(directory.path(), None), (1..=15).chain(300..=610).collect::<Vec<_>>());
    harness.fill_blocks(&chain, 10..=310);
    assert_eq!(harness.store.find_missing_heights(u64::MAX), None);
    harness.assert_stored(&chain, 1..=610);
}

#[test]
fn requests_are_read_by_digest_and_are_absent_where_their_batch_is_unreadable() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(50), create_config(8192));
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&chain, 1..=60);
    harness.commit_snapshot(60);
    drop(harness);
    corrupt_bytes(directory.path(), "log", chain.create_batch(1, 5).get_bytes());

    let harness = Harness::open(directory.path(), &config);
    for (height, is_readable) in [(4, true), (5, false)] {
        let [first, second] = [0, 1]
            .map(|lane| chain.create_batch(lane, height).list_full_requests().nth(1).unwrap());
        let digests = [second.digest, Digest::default(), first.digest];
        let requests = harness.store.read_requests(&chain.create_block(height).block, &digests);
        assert_eq!(requests, [is_readable.then_some(second), None, Some(first)]);
    }
}

#[test]
fn a_read_finds_damage_below_the_snapshot_and_a_fill_repairs_it() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(50), create_config(8192));
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&chain, 1..=60);
    harness.commit_snapshot(60);
    drop(harness);
    let batch = chain.create_batch(1, 5);
    corrupt_bytes(directory.path(), "log", batch.get_bytes());
    corrupt_bytes(directory.path(), "log", &encode(&chain.create_block(9).block));
    flip_byte(&find_files(directory.path(), "heights")[0], 12 * 64 + 3);

    let errors =
        HistoryReader::open(directory.path(), None).unwrap().filter_map(|item| match item {
            Err(StorageError::UnreadableBlock { height, .. }) => Some(height),
            _ => None,
        });
    assert_eq!(errors.collect::<Vec<_>>(), [5, 9, 12]);

    let mut harness = Harness::open(directory.path(), &config);
    assert!(!harness.recovered.is_damaged);
    assert_eq!(harness.store.read_batch(5, &batch.id), None);
    assert_eq!((harness.store.read_block(9), harness.store.read_block(12)), (None, None));
    for height in [12, 9, 5] {
        assert_eq!(harness.store.find_missing_heights(u64::MAX), Some(height..=height));
        harness.fill_blocks(&chain, height..=height);
    }
    harness.append_blocks(&chain, 61..=70);
    harness.commit_snapshot(70);
    drop(harness);
    Harness::open(directory.path(), &config).assert_stored(&chain, 1..=70);
}

#[test]
fn refuses_to_fill_with_the_batches_of_another_block() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    let harness = Harness::open(directory.path(), &create_config(8192));
    harness.commit_snapshot(10);
    let block = chain.create_block(5);
    assert!(
        harness
            .store
            .fill_history(block.block, block.certificate, chain.create_block(6).batches)
            .is_err()
    );
    assert_eq!(harness.store.find_missing_heights(u64::MAX), Some(1..=10));
}

#[test]
fn the_reader_sees_every_synced_block_of_a_running_replica() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    let mut harness = Harness::open(directory.path(), &create_config(65536));
    harness.append_blocks(&chain, 1..=280);
    harness.commit_snapshot(270);
    harness.append_blocks(&chain, 281..=300);
    let blocks: Vec<_> = HistoryReader::open(directory.path(), None)
        .unwrap()
        .map(Result::unwrap)
        .map(|stored| (stored.block, stored.certificate))
        .collect();
    let expected = (1..=300)
        .map(|height| chain.create_block(height))
        .map(|block| (block.block, block.certificate));
    assert_eq!(blocks, expected.collect::<Vec<_>>());
}

#[test]
fn filled_blocks_survive_a_restart_without_a_snapshot() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(0), create_config(65536));
    let (harness, manifest_path) =
        (Harness::open(directory.path(), &config), directory.path().join("manifest"));
    harness.commit_snapshot(300);
    let old_manifest = std::fs::read(&manifest_path).unwrap();
    harness.fill_blocks(&chain, (11..=300).rev());
    drop(harness);
    // A crash may come before the manifest is saved.
    for manifest in [std::fs::read(&manifest_path).unwrap(), old_manifest] {
        std::fs::write(&manifest_path, manifest).unwrap();
        let harness = Harness::open(directory.path(), &config);
        assert_eq!(harness.store.find_missing_heights(u64::MAX), Some(1..=10));
        harness.assert_stored(&chain, 11..=300);
    }
}

#[test]
fn the_key_index_of_another_directory_hides_no_request() {
    let (directories, chain) = ([(); 2].map(|()| tempdir().unwrap()), Chain::new(0));
    let [old_path, new_path] = directories.each_ref().map(|directory| {
        let mut harness = Harness::open(directory.path(), &create_config(65536));
        harness.append_blocks(&chain, 1..=300);
        harness.commit_snapshot(300);
        wait_until(|| !find_files(directory.path(), "keys").is_empty());
        find_files(directory.path(), "keys").remove(0)
    });
    std::fs::copy(old_path, new_path).unwrap();
    let harness = Harness::open(directories[1].path(), &create_config(65536));
    let search =
        harness.store.find_request(&chain.create_block(10).block.entries[0].id, 0..=99_000);
    assert!(matches!(search, RequestSearch::Executed(_)), "{search:?}");
}

#[test]
fn a_reference_search_reports_a_lost_end_of_the_log() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    for heights in [1..=5, 6..=9] {
        Harness::open(directory.path(), &create_config(65536)).append_blocks(&chain, heights);
    }
    let check_history = || {
        let mut reader = HistoryReader::open(directory.path(), None).unwrap();
        let reference = Reference::parse_for_lookup("INV-1").unwrap();
        let search =
            reader.search_reference(BankId(0), &[reference], 0..=u64::MAX, |_| true).unwrap();
        (search.missing_heights, reader.verify_recent_log().is_ok())
    };
    assert_eq!(check_history(), (vec![], true));
    let last_segment = find_files(directory.path(), "log").pop().unwrap();
    std::fs::write(&last_segment, "").unwrap();
    assert_eq!(check_history(), (vec![6..=9], true));
    std::fs::remove_file(last_segment).unwrap();
    std::fs::remove_dir_all(directory.path().join("history")).unwrap();
    assert_eq!(check_history(), (vec![6..=6], false));
}
