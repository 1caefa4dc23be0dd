//! Drives a storage directory as a replica does.

use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};
use std::{fs, io};

use wulan_storage::history::{HistoryReader, HistoryStore, ReadError};
use wulan_storage::{
    HistoryDirectory, Log, Recovery, SnapshotStore, Storage, StorageConfig, StorageError,
};
use wulan_types::{Chunk, Height, LATEST_RULES_VERSION, Record, RulesVersion};

use crate::chain::{CLUSTER_ID, Chain, SEGMENT_HEIGHTS, create_chunks, create_snapshot};

const TIMEOUT: Duration = Duration::from_secs(60);

pub fn create_config(log_file_bytes: u64) -> StorageConfig {
    // Without a reserve, the result does not depend on the free space of the test machine.
    StorageConfig { log_file_bytes, reserve_bytes: Some(0), ..StorageConfig::default() }
}

/// What recovery reported.
#[derive(Debug)]
pub struct Recovered {
    pub records: Vec<Record>,
    pub is_damaged: bool,
    pub snapshot_height: Option<Height>,
}

fn open_directory(directory: &Path, config: &StorageConfig) -> Recovery {
    Recovery::open_directory(directory, CLUSTER_ID, 0, config.clone()).unwrap()
}

fn replay_records(recovery: &mut Recovery) -> Recovered {
    let mut records = Vec::new();
    let is_damaged =
        recovery.replay_records(&mut |record| records.push(record)).unwrap().is_damaged;
    let snapshot_height = recovery.get_snapshot().map(|snapshot| snapshot.manifest.height);
    Recovered { records, is_damaged, snapshot_height }
}

/// Replays `directory` without starting its log.
pub fn recover_directory(directory: &Path) -> Recovered {
    replay_records(&mut open_directory(directory, &StorageConfig::default()))
}

pub struct Harness {
    pub log: Log,
    pub store: Arc<Storage>,
    pub recovered: Recovered,
    synced_counts: Receiver<Result<u64, StorageError>>,
    appended_count: u64,
}

impl Harness {
    pub fn open(directory: &Path, config: &StorageConfig) -> Self {
        Self::start_log(open_directory(directory, config))
    }

    /// Opens a directory whose rules keep whole blocks in the log, and copies in the segments.
    pub fn open_format_6(directory: &Path, config: &StorageConfig) -> Self {
        Self::start_with_rules(open_directory(directory, config), 6)
    }

    pub fn start_log(recovery: Recovery) -> Self {
        Self::start_with_rules(recovery, LATEST_RULES_VERSION)
    }

    fn start_with_rules(mut recovery: Recovery, rules_version: RulesVersion) -> Self {
        let recovered = replay_records(&mut recovery);
        let (sender, synced_counts) = mpsc::channel();
        let store = recovery.get_store();
        store.require_rules_version(rules_version).unwrap();
        let log = recovery.start_log(Box::new(move |result| drop(sender.send(result)))).unwrap();
        Self { log, store, recovered, synced_counts, appended_count: 0 }
    }

    pub fn try_append_and_sync(&mut self, records: Vec<Record>) -> Result<(), StorageError> {
        self.appended_count += records.len() as u64;
        self.log.append(records);
        while self.synced_counts.recv_timeout(TIMEOUT).unwrap()? != self.appended_count {}
        Ok(())
    }

    pub fn append_and_sync(&mut self, records: Vec<Record>) {
        self.try_append_and_sync(records).unwrap();
    }

    pub fn append_blocks(&mut self, chain: &Chain, heights: RangeInclusive<Height>) {
        self.append_and_sync(chain.create_records(heights));
    }

    pub fn write_chunks(&self, height: Height) -> io::Result<()> {
        (0..).zip(create_chunks(height)).try_for_each(|(index, chunk)| {
            self.store.write_chunk(height, index, &Chunk::new(chunk))
        })
    }

    pub fn commit_snapshot(&self, height: Height) {
        self.write_chunks(height).unwrap();
        self.store.commit_snapshot(&create_snapshot(height, &create_chunks(height))).unwrap();
    }

    pub fn fill_blocks(&self, chain: &Chain, heights: impl Iterator<Item = Height>) {
        store_blocks(&self.store, chain, heights);
    }

    /// Closes each segment, and takes a snapshot at its end.
    pub fn append_with_snapshots(&mut self, chain: &Chain, heights: RangeInclusive<Height>) {
        for heights in
            Vec::from_iter(heights).split_inclusive(|height| height.is_multiple_of(SEGMENT_HEIGHTS))
        {
            let last_height = *heights.last().unwrap();
            self.append_blocks(chain, heights[0]..=last_height);
            if last_height.is_multiple_of(SEGMENT_HEIGHTS) {
                self.store.require_segments(&chain.list_segments(last_height));
                self.commit_snapshot(last_height);
            }
        }
    }

    #[track_caller]
    pub fn assert_stored(&self, chain: &Chain, heights: RangeInclusive<Height>) {
        assert_stored(&*self.store, chain, heights);
    }
}

pub fn store_blocks(store: &Storage, chain: &Chain, heights: impl Iterator<Item = Height>) {
    assert!(
        store
            .store_blocks(heights.map(|height| chain.create_block(height).into()).collect())
            .unwrap()
    );
}

#[track_caller]
pub fn assert_stored(reader: &dyn HistoryReader, chain: &Chain, heights: RangeInclusive<Height>) {
    for height in heights {
        let expected = chain.create_block(height);
        assert_eq!(
            reader.read_block(height),
            Ok((expected.block, expected.certificate)),
            "height {height}"
        );
        for batch in expected.batches {
            assert_eq!(reader.read_batch(height, &batch.id), Ok(batch), "height {height}");
        }
    }
}

pub fn is_damaged<T>(result: Result<T, ReadError>) -> bool {
    matches!(result, Err(ReadError::Damaged { .. }))
}

pub fn list_unreadable_heights(store: &Storage) -> Vec<RangeInclusive<Height>> {
    let gaps = store.list_gaps();
    gaps.missing.union(&gaps.damaged).collect()
}

#[track_caller]
pub fn wait_until(condition: impl Fn() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < TIMEOUT, "the condition is still false after {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// Returns the files under `directory`, sorted. Entries that vanish meanwhile are skipped.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

pub fn find_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    list_files(directory)
        .into_iter()
        .filter(|path| path.extension().is_some_and(|found| found == extension))
        .collect()
}

pub fn copy_directory(source: &Path, destination: &Path) {
    for path in list_files(source) {
        let copy = destination.join(path.strip_prefix(source).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(&path, copy).unwrap();
    }
}

pub fn find_offset(bytes: &[u8], needle: &[u8]) -> Option<usize> {
    bytes.windows(needle.len()).position(|window| window == needle)
}

pub fn flip_byte(path: &Path, offset: usize) {
    let byte = fs::read(path).unwrap()[offset] ^ 0x10;
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[byte], offset as u64).unwrap();
}

/// Flips one byte of the first occurrence of `needle` in a file with `extension`.
pub fn corrupt_bytes(directory: &Path, extension: &str, needle: &[u8]) {
    let locate_needle =
        |path: PathBuf| Some((find_offset(&fs::read(&path).unwrap(), needle)?, path));
    let (offset, path) =
        find_files(directory, extension).into_iter().find_map(locate_needle).unwrap();
    flip_byte(&path, offset + needle.len() / 2);
}

/// Returns the heights that a reader finds in `directory`. None may be damaged.
pub fn read_heights(directory: &Path) -> Vec<Height> {
    let reader = HistoryDirectory::open(directory).unwrap();
    let results = reader.get_heights().map(|height| reader.read_stored_block(height));
    let results = results.filter(|result| !matches!(result, Err(ReadError::Missing { .. })));
    results.map(|result| result.unwrap().get_height()).collect()
}
