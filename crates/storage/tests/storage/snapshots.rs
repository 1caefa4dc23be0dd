//! Snapshots, and the records that recovery keeps beside them.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use tempfile::tempdir;
use wulan_storage::SnapshotStore;
use wulan_types::{Chunk, Height, Record, hash_chunk};

use crate::chain::{Chain, create_chunks, create_snapshot};
use crate::harness::{
    Harness, corrupt_bytes, create_config, find_files, is_damaged, recover_directory, wait_until,
};

#[test]
fn replays_only_what_follows_the_snapshot_and_reads_no_older_log_file() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(100), create_config(8192));
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_and_sync(vec![
        Record::RejoinState { is_rejoining: false },
        Record::RejoinState { is_rejoining: true },
    ]);
    harness.append_blocks(&chain, 1..=65);
    harness.commit_snapshot(50);
    wait_until(|| !directory.path().join("log/00000000/000000000000.log").exists());
    drop(harness);

    let recovered = recover_directory(directory.path());
    assert_eq!((recovered.snapshot_height, recovered.is_damaged), (Some(50), false));
    let (rejoin_states, others): (Vec<_>, Vec<_>) = recovered
        .records
        .into_iter()
        .partition(|record| matches!(record, Record::RejoinState { .. }));
    assert_eq!(rejoin_states.last(), Some(&Record::RejoinState { is_rejoining: true }));
    assert_eq!(others, chain.create_records(51..=65));
}

#[test]
fn an_unexecuted_batch_does_not_hold_back_the_start_of_replay() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(100), create_config(8192));
    let late_block = chain.create_block(51);
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_and_sync(late_block.batches.iter().cloned().map(Record::Batch).collect());
    harness.append_blocks(&chain, 1..=50);
    harness.commit_snapshot(50);
    wait_until(|| !directory.path().join("log/00000000/000000000000.log").exists());
    drop(harness);

    let mut harness = Harness::open(directory.path(), &config);
    assert_eq!((harness.recovered.records.len(), harness.recovered.is_damaged), (2, false));
    harness.append_and_sync(vec![
        Record::Block(late_block.block),
        Record::Certificate(late_block.certificate),
    ]);
    harness.assert_stored(&chain, 51..=51);
}

#[test]
fn keeps_two_snapshots_and_ignores_an_older_one() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    let mut harness = Harness::open(directory.path(), &create_config(8192));
    harness.append_blocks(&chain, 1..=50);
    harness.commit_snapshot(10);
    harness.commit_snapshot(20);
    harness.write_chunks(30).unwrap();
    harness.write_chunks(50).unwrap();
    harness.commit_snapshot(40);
    harness.store.commit_snapshot(&create_snapshot(30, &create_chunks(30))).unwrap();
    for (height, is_kept) in [(10, false), (20, true), (30, false), (40, true), (50, true)] {
        let expected = is_kept.then(|| create_chunks(height).remove(1).into());
        assert_eq!(harness.store.read_chunk(height, 1).ok(), expected, "height {height}");
    }
    drop(harness);
    assert_eq!(recover_directory(directory.path()).snapshot_height, Some(40));
    assert_eq!(find_files(directory.path(), "chunk").len(), 4);
}

#[test]
fn refuses_a_snapshot_with_a_missing_chunk() {
    let directory = tempdir().unwrap();
    let harness = Harness::open(directory.path(), &create_config(8192));
    let chunks = create_chunks(10);
    harness.store.write_chunk(10, 0, &Chunk::new(chunks[0].clone())).unwrap();
    assert!(harness.store.commit_snapshot(&create_snapshot(10, &chunks)).is_err());
    drop(harness);
    assert_eq!(recover_directory(directory.path()).snapshot_height, None);
}

#[test]
fn falls_back_to_the_previous_snapshot_and_then_to_none() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(100), create_config(8192));
    let mut harness = Harness::open(directory.path(), &config);
    harness.append_blocks(&chain, 1..=45);
    harness.commit_snapshot(20);
    harness.commit_snapshot(40);
    drop(harness);

    corrupt_bytes(directory.path(), "chunk", &create_chunks(40)[1]);
    let harness = Harness::open(directory.path(), &config);
    assert_eq!(
        (harness.recovered.snapshot_height, harness.recovered.is_damaged),
        (Some(20), false)
    );
    assert_eq!(harness.recovered.records, chain.create_records(21..=45));
    assert!(is_damaged(harness.store.read_chunk(40, 1)));
    harness.commit_snapshot(40);
    drop(harness);
    assert_eq!(recover_directory(directory.path()).snapshot_height, Some(40));

    corrupt_bytes(directory.path(), "chunk", &create_chunks(40)[0]);
    corrupt_bytes(directory.path(), "chunk", &create_chunks(20)[0]);
    let harness = Harness::open(directory.path(), &config);
    assert_eq!((harness.recovered.snapshot_height, harness.recovered.is_damaged), (None, true));
    harness.assert_stored(&chain, 1..=45);
    harness.commit_snapshot(40);
    drop(harness);
    let recovered = recover_directory(directory.path());
    assert_eq!((recovered.snapshot_height, recovered.is_damaged), (Some(40), false));
}

#[test]
fn a_damaged_certificate_makes_recovery_use_the_previous_snapshot() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    Harness::open(directory.path(), &create_config(8192)).append_with_snapshots(&chain, 1..=100);
    crate::harness::flip_byte(&directory.path().join("snapshots/000000000100/certificate"), 50);
    let recovered = recover_directory(directory.path());
    assert_eq!((recovered.snapshot_height, recovered.is_damaged), (Some(50), false));
    assert_eq!(recovered.records, chain.create_records(51..=100));
}

const SHARED_CHUNK: &[u8] = b"a chunk that every snapshot has";

/// Commits a snapshot that has `SHARED_CHUNK` at `shared_index`, among chunks of its own.
fn commit_with_shared_chunk(harness: &Harness, height: Height, shared_index: usize) {
    let mut chunks = create_chunks(height);
    chunks[shared_index] = SHARED_CHUNK.to_vec();
    for (index, chunk) in (0..).zip(&chunks) {
        harness.store.write_chunk(height, index, &Chunk::new(chunk.clone())).unwrap();
    }
    harness.store.commit_snapshot(&create_snapshot(height, &chunks)).unwrap();
}

fn count_chunk_inodes(directory: &Path) -> usize {
    let paths = find_files(directory, "chunk");
    paths.iter().map(|path| path.metadata().unwrap().ino()).collect::<BTreeSet<_>>().len()
}

#[test]
fn an_unchanged_chunk_is_stored_once_across_restarts_and_outlives_its_first_snapshot() {
    let directory = tempdir().unwrap();
    for (height, shared_index) in [(10, 0), (20, 1), (30, 0)] {
        let harness = Harness::open(directory.path(), &create_config(8192));
        commit_with_shared_chunk(&harness, height, shared_index);
        assert_eq!(harness.store.read_chunk(height, shared_index as u32).unwrap(), SHARED_CHUNK);
    }
    assert_eq!(find_files(directory.path(), "chunk").len(), 4);
    assert_eq!(count_chunk_inodes(directory.path()), 3);
    assert_eq!(recover_directory(directory.path()).snapshot_height, Some(30));
}

#[test]
fn links_a_chunk_of_an_uncommitted_snapshot_by_its_digest() {
    let directory = tempdir().unwrap();
    let harness = Harness::open(directory.path(), &create_config(8192));
    let digest = hash_chunk(SHARED_CHUNK);
    assert!(!harness.store.link_chunk(20, 5, &digest));
    harness.store.write_chunk(10, 3, &Chunk::new(SHARED_CHUNK)).unwrap();
    assert!(harness.store.link_chunk(20, 5, &digest));
    assert_eq!(harness.store.read_chunk(20, 5).unwrap(), SHARED_CHUNK);
    harness.commit_snapshot(30);
    assert!(!harness.store.link_chunk(40, 0, &digest));
}

#[test]
fn a_damaged_shared_chunk_is_rewritten_within_the_scrub_period() {
    let directory = tempdir().unwrap();
    let harness = Harness::open(directory.path(), &create_config(8192));
    commit_with_shared_chunk(&harness, 1, 0);
    corrupt_bytes(directory.path(), "chunk", SHARED_CHUNK);
    (2..=65).for_each(|height| commit_with_shared_chunk(&harness, height, 0));
    drop(harness);
    assert_eq!(recover_directory(directory.path()).snapshot_height, Some(65));
}

#[test]
fn a_truncated_shared_chunk_is_rewritten_by_the_next_snapshot() {
    let directory = tempdir().unwrap();
    let harness = Harness::open(directory.path(), &create_config(8192));
    commit_with_shared_chunk(&harness, 1, 0);
    for path in find_files(directory.path(), "chunk") {
        std::fs::File::options().write(true).open(path).unwrap().set_len(30).unwrap();
    }
    commit_with_shared_chunk(&harness, 2, 0);
    drop(harness);
    assert_eq!(recover_directory(directory.path()).snapshot_height, Some(2));
}

#[test]
fn a_leased_snapshot_is_kept_until_its_renewals_stop() {
    let directory = tempdir().unwrap();
    let harness = Harness::open(directory.path(), &create_config(8192));
    harness.write_chunks(10).unwrap();
    assert!(!harness.store.lease_snapshot(1, 10));
    for height in [10, 20, 30, 40, 50] {
        harness.commit_snapshot(height);
        assert!(harness.store.lease_snapshot(1, 10));
    }
    assert!(!harness.store.lease_snapshot(2, 20));
    for (height, is_kept) in [(60, true), (70, true), (80, false)] {
        harness.commit_snapshot(height);
        assert_eq!(harness.store.read_chunk(10, 1).is_ok(), is_kept, "height {height}");
    }
}

#[test]
fn a_chunk_with_the_valid_bytes_of_another_is_neither_loaded_nor_linked() {
    let (directory, config) = (tempdir().unwrap(), create_config(8192));
    Harness::open(directory.path(), &config).commit_snapshot(10);
    let paths = find_files(directory.path(), "chunk");
    std::fs::copy(&paths[0], &paths[1]).unwrap();
    let harness = Harness::open(directory.path(), &config);
    assert_eq!(harness.recovered.snapshot_height, None);
    assert!(!harness.store.link_chunk(20, 1, &hash_chunk(&create_chunks(10)[1])));
}

#[test]
fn start_reads_only_the_prefix_of_a_chunk_until_damage_is_reported() {
    for (marker, reports_damage, expected_height) in
        [("prefix", false, 10), ("suffix", false, 20), ("suffix", true, 10)]
    {
        let directory = tempdir().unwrap();
        let mut harness = Harness::open(directory.path(), &create_config(8192));
        harness.append_blocks(&Chain::new(0), 1..=20);
        harness.commit_snapshot(10);
        let bytes = b"prefix, then suffix".to_vec();
        let chunk = Chunk::new(bytes.clone());
        harness.store.write_chunk_with_prefix(20, 0, &chunk, Some(6)).unwrap();
        harness.store.commit_snapshot(&create_snapshot(20, &[bytes])).unwrap();
        let prefix = harness.store.read_chunk_prefixes(20, &[0]).remove(0).unwrap();
        assert_eq!((&prefix.bytes[..], prefix.digest), (&b"prefix"[..], chunk.digest));
        if reports_damage {
            harness.store.report_chunk_damage();
        }
        // The scrub of an open store may report the damage itself. A mere replay starts none.
        drop(harness);
        let path = directory.path().join("snapshots/000000000020/000000.chunk");
        let mut contents = std::fs::read(&path).unwrap();
        let offset = contents.windows(6).position(|window| window == marker.as_bytes()).unwrap();
        contents[offset] ^= 1;
        std::fs::write(path, contents).unwrap();
        for _ in 0..2 {
            assert_eq!(recover_directory(directory.path()).snapshot_height, Some(expected_height));
        }
    }
}
