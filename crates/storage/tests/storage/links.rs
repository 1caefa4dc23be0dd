//! Packed blocks, and segments that link the log's files.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tempfile::{TempDir, tempdir};
use wulan_storage::history::{HistoryReader, HistoryStore, VerificationDepth, verify_segment};
use wulan_storage::{HistoryDirectory, StorageConfig};
use wulan_types::{Entry, Height, Outcome, Record, encode};

use crate::chain::{CLUSTER_ID, Chain, create_test_block};
use crate::harness::{
    Harness, assert_stored, copy_directory, corrupt_bytes, create_config, find_files, is_damaged,
    list_files, list_unreadable_heights, recover_directory, wait_until,
};

const LOG_FILE_BYTES: u64 = 32_768;

/// Logs the blocks up to 120, with two segments and with snapshots inside and after each.
fn create_history(chain: &Chain, config: &StorageConfig) -> (TempDir, Harness) {
    let directory = tempdir().unwrap();
    let mut harness = Harness::open(directory.path(), config);
    for height in 1..=120 {
        harness.append_blocks(chain, height..=height);
        harness.store.require_segments(&chain.list_segments(height));
        if [20, 30, 70, 110].contains(&height) {
            harness.commit_snapshot(height);
        }
    }
    // One fragment remains, with its two files and its links.
    wait_until(|| fs::read_dir(directory.path().join("fragments")).unwrap().count() == 3);
    (directory, harness)
}

fn find_segment_links(directory: &Path) -> Vec<PathBuf> {
    find_files(&directory.join("segments"), "link")
}

/// Counts a file with several names once.
fn count_copies(directory: &Path, needle: &[u8]) -> usize {
    let read_file = |path: PathBuf| Some((path.metadata().ok()?.ino(), fs::read(path).ok()?));
    let files = BTreeMap::from_iter(list_files(directory).into_iter().filter_map(read_file));
    files.values().map(|bytes| memchr::memmem::find_iter(bytes, needle).count()).sum()
}

fn verify_segments(directory: &Path, chain: &Chain, last_height: Height) {
    let reader = HistoryDirectory::open(directory).unwrap();
    assert_stored(&reader, chain, 1..=last_height);
    for segment in chain.list_segments(last_height) {
        let source = reader.open_source(&segment);
        let report = verify_segment(source, CLUSTER_ID, segment, VerificationDepth::Contents);
        assert!(report.as_ref().unwrap().is_complete(), "{report:?}");
    }
}

#[test]
fn each_batch_is_stored_once_and_outlives_its_log_file() {
    let (chain, config) = (Chain::create_coded(1_000), create_config(LOG_FILE_BYTES));
    let (directory, harness) = create_history(&chain, &config);
    wait_until(|| !directory.path().join("log/00000000/000000000000.log").exists());
    harness.assert_stored(&chain, 1..=120);
    drop(harness);
    for height in [1, 20, 21, 50, 51, 100, 101, 120] {
        let block = chain.create_block(height);
        assert_eq!(count_copies(directory.path(), block.batches[0].get_bytes()), 1, "{height}");
        assert_eq!(count_copies(directory.path(), &encode(&block.block.entries[0])), 0, "{height}");
    }
    verify_segments(directory.path(), &chain, 120);

    // This copy has no hard links.
    let copy = tempdir().unwrap();
    copy_directory(directory.path(), copy.path());
    let mut harness = Harness::open(copy.path(), &config);
    assert!(!harness.recovered.is_damaged);
    assert_eq!(harness.recovered.records, chain.create_records(111..=120));
    harness.append_with_snapshots(&chain, 121..=150);
    drop(harness);
    verify_segments(copy.path(), &chain, 150);
}

#[test]
fn entries_in_any_order_and_without_a_request_are_recovered_from_every_form() {
    let (directory, chain) = (tempdir().unwrap(), Chain::create_coded(300));
    let mut harness = Harness::open(directory.path(), &create_config(1 << 20));
    let forms = [chain.create_block(1), chain.create_shares(2), chain.create_compact(3)];
    let blocks = Vec::from_iter(forms.into_iter().zip(1..).map(|(source, height)| {
        let select_entry = |index: usize| source.block.entries[index].clone();
        let foreign = Entry::new(&chain.create_request(9), Outcome::Applied);
        let generated = Entry { operation: foreign.operation.clone(), ..select_entry(0) };
        let mut entries = Vec::from([3, 0, 0, 2].map(select_entry));
        entries.splice(2..2, [foreign, generated]);
        create_test_block(height, entries, source.batches)
    }));
    let records = Vec::from_iter(blocks.iter().flat_map(|block| block.create_records()));
    harness.append_and_sync(records.clone());
    for (expected, height) in blocks.into_iter().zip(1..) {
        assert_eq!(harness.store.read_stored_block(height), Ok(expected.into()));
    }
    drop(harness);
    assert_eq!(recover_directory(directory.path()).records, records);
}

#[test]
fn loss_of_a_logged_batch_is_damage_and_costs_only_its_block() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(100));
    Harness::open(directory.path(), &create_config(1 << 20)).append_blocks(&chain, 1..=3);
    let (batch, block) = (chain.create_batch(1, 2), chain.create_block(2).block);
    corrupt_bytes(directory.path(), "log", batch.get_bytes());
    let (mut expected, lost) =
        (chain.create_records(1..=3), [Record::Batch(batch), Record::Block(block)]);
    expected.retain(|record| !lost.contains(record));
    let recovered = recover_directory(directory.path());
    assert_eq!((recovered.is_damaged, recovered.records), (true, expected));
}

#[test]
fn segment_is_copied_if_it_is_small_or_its_log_is_mostly_votes() {
    for (log_file_bytes, vote_bytes, has_links) in
        [(1 << 20, 0, true), (1 << 20, 2_000, false), (64 << 20, 0, false)]
    {
        let (directory, chain) = (tempdir().unwrap(), Chain::new(1_000));
        let mut harness = Harness::open(directory.path(), &create_config(log_file_bytes));
        for height in 1..=50 {
            let mut records = chain.create_records(height..=height);
            records.push(Record::Consensus { epoch: 0, payload: vec![0; vote_bytes] });
            harness.append_and_sync(records);
        }
        harness.store.require_segments(&chain.list_segments(50));
        harness.commit_snapshot(50);
        assert_eq!(!find_segment_links(directory.path()).is_empty(), has_links, "{vote_bytes}");
        verify_segments(directory.path(), &chain, 50);
    }
}

#[test]
fn directory_of_format_6_gets_links_only_for_the_blocks_after_the_activation() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(1_000));
    let mut harness = Harness::open_format_6(directory.path(), &create_config(LOG_FILE_BYTES));
    harness.append_with_snapshots(&chain, 1..=70);
    assert!(find_files(directory.path(), "link").is_empty());
    drop(harness);
    let mut harness = Harness::open(directory.path(), &create_config(LOG_FILE_BYTES));
    harness.append_with_snapshots(&chain, 71..=100);
    assert!(!find_segment_links(directory.path()).is_empty());
    verify_segments(directory.path(), &chain, 100);
}

#[test]
fn late_share_costs_only_its_block_a_copy() {
    [false, true].into_iter().for_each(store_late_share);
}

fn store_late_share(is_sealed_before: bool) {
    let (directory, chain) = (tempdir().unwrap(), Chain::create_coded(3_000));
    let mut harness = Harness::open(directory.path(), &create_config(LOG_FILE_BYTES));
    for height in 1..=50 {
        let create_forms = if height == 25 { Chain::create_compact } else { Chain::create_shares };
        harness.append_and_sync(create_forms(&chain, height).create_records());
    }
    let seal_segment = || {
        harness.store.require_segments(&chain.list_segments(50));
        harness.commit_snapshot(50);
    };
    if is_sealed_before {
        seal_segment();
    }
    assert!(harness.store.store_blocks(vec![chain.create_shares(25).into()]).unwrap());
    seal_segment();
    wait_until(|| find_files(&directory.path().join("fragments"), "share").is_empty());
    for height in 24..=26 {
        let expected = chain.create_shares(height);
        assert_eq!(count_copies(directory.path(), expected.batches[0].get_bytes()), 1);
        assert_eq!(harness.store.read_stored_block(height), Ok(expected.into()));
    }
}

#[test]
fn many_late_shares_make_a_segment_a_copy_only_under_a_low_load() {
    for (remittance_bytes, has_links) in [(10_000, false), (100_000, true)] {
        let (directory, chain) = (tempdir().unwrap(), Chain::create_coded(remittance_bytes));
        let mut harness = Harness::open(directory.path(), &create_config(1 << 20));
        for height in 1..=50 {
            let mut block = chain.create_block(height);
            if height % 4 == 0 {
                block.batches[0] = chain.create_compact(height).batches.remove(0);
            }
            harness.append_and_sync(block.create_records());
        }
        harness.store.require_segments(&chain.list_segments(50));
        harness.commit_snapshot(50);
        assert_eq!(!find_segment_links(directory.path()).is_empty(), has_links);
        assert_eq!(harness.store.get_statistics().history.missing_share_count, 12);
    }
}

#[test]
fn scrub_finds_damage_behind_links_and_the_repair_removes_them() {
    let chain = Chain::new(1_000);
    let config = StorageConfig { scrub_period_s: 1, ..create_config(LOG_FILE_BYTES) };
    let (directory, harness) = create_history(&chain, &config);
    corrupt_bytes(directory.path(), "link", chain.create_batch(0, 3).get_bytes());
    let digest = chain.create_block(60).block.entries[1].request_digest;
    corrupt_bytes(directory.path(), "link", &digest.0);
    corrupt_bytes(directory.path(), "link", chain.create_batch(1, 105).get_bytes());
    wait_until(|| list_unreadable_heights(&harness.store) == [3..=3, 60..=60, 105..=105]);
    assert!(is_damaged(harness.store.read_block(3)));
    harness.fill_blocks(&chain, [3, 60, 105].into_iter());
    wait_until(|| find_segment_links(directory.path()).is_empty());
    harness.assert_stored(&chain, 1..=120);
    assert_eq!(list_unreadable_heights(&harness.store), []);
}

#[test]
fn deleted_or_truncated_link_is_found_without_the_scrub() {
    let (chain, config) = (Chain::new(1_000), create_config(LOG_FILE_BYTES));
    for (is_deleted, is_restarted) in [(true, false), (false, false), (true, true), (false, true)] {
        let (directory, harness) = create_history(&chain, &config);
        wait_until(|| harness.store.get_statistics().history.scrub_pass_count > 0);
        let harness = Some(harness).filter(|_| !is_restarted);
        let path = &find_segment_links(directory.path())[1];
        match is_deleted {
            true => fs::remove_file(path),
            false => fs::File::options().write(true).open(path).unwrap().set_len(20_000),
        }
        .unwrap();
        let harness = harness.unwrap_or_else(|| Harness::open(directory.path(), &config));
        wait_until(|| !harness.store.list_gaps().damaged.is_empty());
        let damaged = harness.store.list_gaps().damaged;
        assert!(damaged.iter().all(|run| *run.start() > 1 && *run.end() < 50), "{damaged:?}");
    }
}

#[test]
fn hole_in_the_active_log_file_is_found_at_the_start_in_the_fragment_that_links_it() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(500), create_config(1 << 20));
    let mut harness = Harness::open(directory.path(), &config);
    wait_until(|| harness.store.get_statistics().history.scrub_pass_count > 0);
    harness.append_blocks(&chain, 1..=50);
    harness.commit_snapshot(40);
    let path = &find_files(directory.path(), "log")[0];
    fs::File::options().write(true).open(path).unwrap().set_len(5_000).unwrap();
    harness.try_append_and_sync(chain.create_records(51..=51)).unwrap_err();
    drop(harness);
    let harness = Harness::open(directory.path(), &config);
    assert!(harness.recovered.is_damaged);
    wait_until(|| harness.store.list_gaps().is_checked);
    assert_eq!(harness.store.list_gaps().damaged, [2..=40].into());
}

#[test]
fn pruning_frees_the_linked_files() {
    let (chain, config) = (Chain::new(1_000), create_config(LOG_FILE_BYTES));
    let (directory, mut harness) = create_history(&chain, &config);
    harness.append_with_snapshots(&chain, 121..=200);
    harness.store.raise_watermark(151);
    wait_until(|| find_files(directory.path(), "share").len() == 1);
    let (log_directory, batch) = (directory.path().join("log"), chain.create_batch(0, 130));
    wait_until(|| count_copies(&log_directory, batch.get_bytes()) == 0);
    drop(harness);
    // The start deletes the files that wait for reuse.
    Harness::open(directory.path(), &config).assert_stored(&chain, 151..=200);
    for (height, copy_count) in [(1, 0), (130, 0), (151, 1)] {
        let batch = chain.create_batch(0, height);
        assert_eq!(count_copies(directory.path(), batch.get_bytes()), copy_count, "{height}");
    }
}

#[test]
fn log_reuses_the_files_of_pruned_segments_and_no_file_of_a_retained_one() {
    let (chain, config) = (Chain::new(1_000), create_config(LOG_FILE_BYTES));
    let (directory, mut harness) = create_history(&chain, &config);
    wait_until(|| !directory.path().join("log/00000000/000000000000.log").exists());
    let get_inode = |path: PathBuf| Some(path.metadata().ok()?.ino());
    let links = find_segment_links(directory.path());
    let pruned_inodes = Vec::from_iter(links.iter().take(3).cloned().flat_map(get_inode));
    // An open file keeps its inode number from being reused.
    let _files = Vec::from_iter(links.iter().flat_map(fs::File::open));
    harness.store.raise_watermark(51);
    wait_until(|| !links[0].parent().unwrap().exists());
    (121..=170).for_each(|height| harness.append_blocks(&chain, height..=height));
    let mut inodes = find_files(directory.path(), "log").into_iter().flat_map(get_inode);
    assert!(inodes.any(|inode| pruned_inodes.contains(&inode)));
    drop(harness);
    let harness = Harness::open(directory.path(), &config);
    assert!(!harness.recovered.is_damaged);
    harness.assert_stored(&chain, 51..=170);
}
