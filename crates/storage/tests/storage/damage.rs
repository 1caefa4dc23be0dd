//! Torn tails, which lose nothing that was synced, against damage, which does.

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::{TempDir, tempdir};
use wulan_storage::{Recovery, StorageConfig, StorageError};
use wulan_types::Record;

use crate::chain::{CLUSTER_ID, Chain};
use crate::harness::{
    Harness, copy_directory, corrupt_bytes, create_config, find_files, find_offset, flip_byte,
    list_unreadable_heights, recover_directory, wait_until,
};

const FRAME_HEADER_BYTES: usize = 29;
const PAGE_BYTES: usize = 4096;

/// A log of one log file, as it is while the sync of its last group is in progress.
pub struct UnsyncedLog {
    pub directory: TempDir,
    pub file_path: PathBuf,
    pub bytes: Vec<u8>,
    pub records: Vec<Record>,
    synced_count: usize,
    pub synced_length: usize,
    /// Where each record of the last group ends.
    end_offsets: Vec<usize>,
}

impl UnsyncedLog {
    pub fn new(remittance_bytes: usize) -> Self {
        Self::create_with(Harness::open, remittance_bytes)
    }

    fn create_with(open: fn(&Path, &StorageConfig) -> Harness, remittance_bytes: usize) -> Self {
        // Thousands of recoveries, each with its syncs, are too slow on a busy disk.
        let directory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempdir()).unwrap();
        let chain = Chain::new(remittance_bytes);
        let mut harness = open(directory.path(), &StorageConfig::default());
        let mut records = chain.create_records(1..=1);
        let synced_count = records.len();
        harness.append_and_sync(records.clone());
        let batches: Vec<_> = (2..6).map(|position| chain.create_batch(0, position)).collect();
        records.extend(batches.iter().cloned().map(Record::Batch));
        harness.append_and_sync(records[synced_count..].to_vec());
        drop(harness);

        let file_path = find_files(directory.path(), "log").remove(0);
        let mut bytes = fs::read(&file_path).unwrap();
        let find_start = |index: usize| find_offset(&bytes, batches[index].get_bytes()).unwrap();
        let synced_length = find_start(0) - FRAME_HEADER_BYTES;
        let end_offsets: Vec<_> =
            (0..4).map(|index| find_start(index) + batches[index].get_bytes().len()).collect();
        bytes.truncate(end_offsets[3]);
        Self { directory, file_path, bytes, records, synced_count, synced_length, end_offsets }
    }

    /// Asserts that `bytes` replay without damage, up to the first changed byte.
    #[track_caller]
    fn assert_torn(&self, bytes: &[u8]) -> Vec<Record> {
        let intact_length =
            bytes.iter().zip(&self.bytes).take_while(|(left, right)| left == right).count();
        let record_count = self.synced_count
            + self.end_offsets.iter().filter(|&&end| end <= intact_length).count();
        fs::write(&self.file_path, bytes).unwrap();
        let recovered = recover_directory(self.directory.path());
        assert!(!recovered.is_damaged, "intact_length {intact_length}");
        assert_eq!(
            recovered.records,
            self.records[..record_count],
            "intact_length {intact_length}"
        );
        recovered.records
    }
}

#[test]
fn truncation_or_a_flip_at_every_unsynced_offset_is_a_torn_tail() {
    let log = UnsyncedLog::new(0);
    for offset in log.synced_length..log.bytes.len() {
        log.assert_torn(&log.bytes[..offset]);
        let mut bytes = log.bytes.clone();
        bytes[offset] ^= 1;
        log.assert_torn(&bytes);
    }
}

#[test]
fn any_subset_of_unsynced_pages_is_a_torn_tail_that_never_reappears() {
    let log = UnsyncedLog::new(2500);
    let pages = log.synced_length / PAGE_BYTES..log.bytes.len().div_ceil(PAGE_BYTES);
    assert!(pages.len() >= 6);
    for dropped_pages in 0..1u32 << pages.len() {
        let mut bytes = log.bytes.clone();
        for page in pages.clone().filter(|page| dropped_pages >> (page - pages.start) & 1 == 1) {
            let range = (page * PAGE_BYTES).max(log.synced_length)
                ..((page + 1) * PAGE_BYTES).min(bytes.len());
            // A dropped page shows zeros, or the previous contents of a recycled log file.
            bytes[range].fill(if dropped_pages % 3 == 0 { 0xa5 } else { 0 });
        }
        let mut expected = log.assert_torn(&bytes);

        let copy = tempdir().unwrap();
        copy_directory(log.directory.path(), copy.path());
        expected.push(Record::Consensus { epoch: 0, payload: vec![1] });
        Harness::open(copy.path(), &StorageConfig::default())
            .append_and_sync(expected[expected.len() - 1..].to_vec());
        let recovered = recover_directory(copy.path());
        assert_eq!((recovered.is_damaged, recovered.records), (false, expected));
    }
}

#[test]
fn a_flip_at_every_synced_offset_is_damage_and_loses_at_most_one_record() {
    flip_each_synced_byte(&UnsyncedLog::create_with(Harness::open_format_6, 0), false);
}

#[test]
fn a_flip_at_every_synced_offset_loses_at_most_one_record_and_the_packed_block_that_needs_it() {
    flip_each_synced_byte(&UnsyncedLog::new(0), true);
}

fn flip_each_synced_byte(log: &UnsyncedLog, is_packed: bool) {
    for offset in 0..log.synced_length {
        let mut bytes = log.bytes.clone();
        bytes[offset] ^= 1 << (offset % 8);
        fs::write(&log.file_path, bytes).unwrap();
        let recovered = recover_directory(log.directory.path());
        assert!(recovered.is_damaged, "offset {offset}");
        let lost =
            Vec::from_iter(log.records.iter().filter(|own| !recovered.records.contains(own)));
        let is_block_of_batch =
            is_packed && matches!(lost[..], [Record::Batch(_), Record::Block(_)]);
        assert!(lost.len() <= 1 || is_block_of_batch, "offset {offset}");
        assert!(
            recovered.records.iter().all(|record| log.records.contains(record)),
            "offset {offset}"
        );
    }
}

#[test]
fn damage_to_the_last_group_of_an_idle_log_is_detected() {
    let (directory, copy, chain) = (tempdir().unwrap(), tempdir().unwrap(), Chain::new(0));
    let mut harness = Harness::open(
        directory.path(),
        &StorageConfig { direct_io: false, ..StorageConfig::default() },
    );
    let batch = chain.create_batch(0, 1);
    harness.append_and_sync(vec![Record::Batch(batch.clone())]);
    let file_path = find_files(directory.path(), "log").remove(0);
    let record_length = (FRAME_HEADER_BYTES + batch.get_bytes().len()) as u64;
    wait_until(|| fs::metadata(&file_path).unwrap().len() > record_length);
    copy_directory(directory.path(), copy.path());
    corrupt_bytes(copy.path(), "log", batch.get_bytes());
    assert!(recover_directory(copy.path()).is_damaged);
}

#[test]
fn a_deleted_or_truncated_log_file_is_damage_at_every_later_start() {
    let (original, chain, config) = (tempdir().unwrap(), Chain::new(100), create_config(8192));
    Harness::open(original.path(), &config).append_blocks(&chain, 1..=20);
    // A restart makes the last log file the only unsealed one.
    Harness::open(original.path(), &config).append_blocks(&chain, 21..=21);
    let file_count = find_files(original.path(), "log").len();
    for (index, is_deleted) in
        [(0, true), (1, true), (file_count - 1, true), (0, false), (1, false)]
    {
        let directory = tempdir().unwrap();
        copy_directory(original.path(), directory.path());
        let path = &find_files(directory.path(), "log")[index];
        if is_deleted {
            fs::remove_file(path).unwrap();
        } else {
            fs::write(path, &fs::read(path).unwrap()[..1000]).unwrap();
        }
        let mut harness = Harness::open(directory.path(), &config);
        assert!(harness.recovered.is_damaged, "log file {index}, is_deleted {is_deleted}");
        harness.append_blocks(&chain, 22..=30);
        drop(harness);

        let harness = Harness::open(directory.path(), &config);
        assert!(harness.recovered.is_damaged, "log file {index}, is_deleted {is_deleted}");
        for missing_heights in list_unreadable_heights(&harness.store) {
            harness.fill_blocks(&chain, missing_heights);
        }
        harness.assert_stored(&chain, 1..=30);
        harness.commit_snapshot(30);
        drop(harness);
        assert!(!recover_directory(directory.path()).is_damaged);
    }
}

#[test]
fn the_manifest_survives_the_loss_of_either_copy() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    Harness::open(directory.path(), &StorageConfig::default()).append_blocks(&chain, 1..=2);
    let path = directory.path().join("manifest");
    for offset in [9, 50, PAGE_BYTES + 50] {
        flip_byte(&path, offset);
        assert_eq!(recover_directory(directory.path()).records, chain.create_records(1..=2));
        flip_byte(&path, offset);
    }
    let bytes = fs::read(&path).unwrap();
    for length in [PAGE_BYTES, PAGE_BYTES + 100, bytes.len()] {
        fs::write(&path, &bytes[..length]).unwrap();
        assert_eq!(recover_directory(directory.path()).records, chain.create_records(1..=2));
    }
    let open_directory = || {
        Recovery::open_directory(directory.path(), CLUSTER_ID, 0, StorageConfig::default()).err()
    };
    flip_byte(&path, 50);
    flip_byte(&path, PAGE_BYTES + 50);
    assert!(matches!(open_directory(), Some(StorageError::InvalidManifest(_))));
    fs::remove_file(path).unwrap();
    assert!(matches!(open_directory(), Some(StorageError::InvalidManifest(_))));
}

#[test]
fn a_deleted_log_reports_no_record_as_synced() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(0));
    let mut harness = Harness::open(directory.path(), &StorageConfig::default());
    harness.append_blocks(&chain, 1..=2);
    fs::remove_dir_all(directory.path().join("log")).unwrap();
    assert!(harness.try_append_and_sync(chain.create_records(3..=3)).is_err());
}

#[test]
fn a_truncation_that_stops_the_log_is_damage_at_the_next_start() {
    let chain = Chain::new(100);
    for (length, is_idle, direct_io) in [(0, false, false), (5_000, false, true), (0, true, true)] {
        let directory = tempdir().unwrap();
        let config = StorageConfig { direct_io, ..create_config(1 << 20) };
        let mut harness = Harness::open(directory.path(), &config);
        harness.append_blocks(&chain, 1..=20);
        let file = fs::File::options().write(true).open(&find_files(directory.path(), "log")[0]);
        file.unwrap().set_len(length).unwrap();
        if !is_idle {
            harness.log.append(chain.create_records(21..=21));
        }
        drop(harness);
        assert!(recover_directory(directory.path()).is_damaged, "{length}, is_idle {is_idle}");
    }
}

#[test]
fn a_truncation_of_the_spare_log_file_loses_nothing() {
    let (directory, chain) = (tempdir().unwrap(), Chain::new(10_000));
    let mut harness = Harness::open(directory.path(), &create_config(1 << 20));
    harness.append_blocks(&chain, 1..=15);
    let find_spare = || find_files(directory.path(), "log").into_iter().nth(1);
    wait_until(|| find_spare().is_some_and(|path| fs::metadata(path).unwrap().len() > 0));
    // The allocator opens the spare during these syncs.
    (16..=22).for_each(|height| harness.append_blocks(&chain, height..=height));
    fs::write(find_spare().unwrap(), []).unwrap();
    (23..=40).for_each(|height| harness.append_blocks(&chain, height..=height));
    drop(harness);
    let recovered = recover_directory(directory.path());
    assert!(!recovered.is_damaged && recovered.records == chain.create_records(1..=40));
}

#[test]
fn an_idle_log_stops_when_its_directory_is_replaced() {
    let (directory, destination) = (tempdir().unwrap(), tempdir().unwrap());
    let mut harness = Harness::open(directory.path(), &StorageConfig::default());
    fs::rename(&directory, &destination).unwrap();
    copy_directory(destination.path(), directory.path());
    assert!(harness.try_append_and_sync(Vec::new()).is_err());
}

#[test]
fn damage_counts_only_if_the_snapshot_does_not_cover_it() {
    let chain = Chain::new(100);
    let vote = Record::Consensus { epoch: u64::MAX, payload: b"a vote of the next epoch".to_vec() };
    let pending = chain.create_batch(0, 1_000);
    let executed = chain.create_block(1).batches.remove(0);
    for (needle, is_damaged) in [
        (&executed.get_bytes()[..], false),
        (pending.get_bytes(), true),
        (b"a vote of the next epoch", true),
    ] {
        let directory = tempdir().unwrap();
        let mut harness = Harness::open(directory.path(), &create_config(1 << 20));
        harness.append_blocks(&chain, 1..=2);
        harness.append_and_sync(vec![vote.clone(), Record::Batch(pending.clone())]);
        harness.append_blocks(&chain, 3..=4);
        harness.commit_snapshot(4);
        drop(harness);
        corrupt_bytes(directory.path(), "log", needle);
        assert_eq!(recover_directory(directory.path()).is_damaged, is_damaged);
    }
}

#[test]
fn damage_counts_until_a_rejoin_follows_its_discovery() {
    let (directory, chain, config) = (tempdir().unwrap(), Chain::new(100), create_config(1 << 20));
    let create_rejoin = || [true, false].map(|is_rejoining| Record::RejoinState { is_rejoining });
    Harness::open(directory.path(), &config).append_blocks(&chain, 1..=3);
    for height in [1, 2] {
        corrupt_bytes(directory.path(), "log", chain.create_block(height).batches[0].get_bytes());
        assert!(Harness::open(directory.path(), &config).recovered.is_damaged, "height {height}");
        let mut harness = Harness::open(directory.path(), &config);
        assert!(harness.recovered.is_damaged, "height {height}");
        harness.append_and_sync(create_rejoin().into());
        drop(harness);
        assert!(!recover_directory(directory.path()).is_damaged, "height {height}");
    }
}

/// A faulty program would write such a record at every member, so it must cause no rejoin.
#[test]
fn an_undecodable_record_with_a_valid_checksum_is_named_and_kept() {
    let mut log = UnsyncedLog::new(0);
    let length = u32::from_le_bytes(log.bytes[9..13].try_into().unwrap()) as usize;
    let (header, payload) =
        log.bytes[..FRAME_HEADER_BYTES + length].split_at_mut(FRAME_HEADER_BYTES);
    payload.fill(0xff);
    header[21..25].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
    let header_crc = crc32fast::hash(&[&[0; 8], &header[..25]].concat());
    header[25..].copy_from_slice(&header_crc.to_le_bytes());
    fs::write(&log.file_path, &log.bytes).unwrap();
    let recovery =
        Recovery::open_directory(log.directory.path(), CLUSTER_ID, 0, StorageConfig::default());
    let error = recovery.unwrap().start_log(Box::new(drop)).err().unwrap().to_string();
    let name = log.file_path.file_name().unwrap().display();
    assert!(error.contains(&format!("{name}: cannot decode the record at offset 0,")), "{error}");
    assert_eq!(fs::read(&log.file_path).unwrap(), log.bytes);
}

#[test]
fn a_lost_snapshot_counts_until_a_rejoin_follows_its_discovery() {
    let (directory, config) = (tempdir().unwrap(), create_config(1 << 20));
    for height in [10, 20] {
        Harness::open(directory.path(), &config).commit_snapshot(height);
        find_files(directory.path(), "chunk")
            .iter()
            .for_each(|path| fs::remove_file(path).unwrap());
        let mut harness = Harness::open(directory.path(), &config);
        assert!(harness.recovered.is_damaged, "height {height}");
        harness.append_and_sync(vec![Record::RejoinState { is_rejoining: true }]);
        drop(harness);
        assert!(!recover_directory(directory.path()).is_damaged, "height {height}");
    }
}
