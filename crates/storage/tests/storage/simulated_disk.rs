//! The stepped log on the simulated file system: a crash at every change, and the marker.

use std::io;
use std::path::Path;
use std::sync::Arc;

use wulan_storage::file_system::{Damage, FileSystem, SimulatedFileSystem};
use wulan_storage::history::{HistoryReader, HistoryStore};
use wulan_storage::{Recovery, SnapshotStore, SteppedLog, Storage, StorageConfig, StorageError};
use wulan_types::{
    Chunk, Digest, Height, LATEST_RULES_VERSION, Record, ReplicaId, RulesVersion, SECOND,
};

use crate::chain::{CLUSTER_ID, Chain, SEGMENT_HEIGHTS, TestBlock, create_chunks, create_snapshot};
use crate::harness::create_config;

const MARKER_PATH: &str = "/second-volume/marker";
const LAST_HEIGHT: Height = 2 * SEGMENT_HEIGHTS + 20;

fn create_disk(seed: u64) -> SimulatedFileSystem {
    let disk = SimulatedFileSystem::new(seed);
    for path in ["/data/lock", MARKER_PATH] {
        (&disk as &dyn FileSystem).create_parents(path.as_ref()).unwrap();
    }
    disk
}

fn open_recovery(
    disk: &SimulatedFileSystem,
    owner: ReplicaId,
    marker_path: &str,
) -> Result<Recovery, StorageError> {
    let config = StorageConfig { marker_file: Some(marker_path.into()), ..create_config(32_768) };
    let (file_system, secret) = (Arc::new(disk.clone()), Digest([1; 32]));
    Recovery::open_on_file_system(file_system, secret, "/data".as_ref(), CLUSTER_ID, owner, config)
}

fn create_vote(epoch: u64) -> Record {
    Record::Consensus { epoch, payload: Vec::new() }
}

struct Process {
    log: SteppedLog,
    store: Arc<Storage>,
    is_damaged: bool,
}

impl Process {
    fn start(disk: &SimulatedFileSystem) -> Result<Self, StorageError> {
        let mut recovery = open_recovery(disk, 0, MARKER_PATH)?;
        let is_damaged = recovery.replay_records(&mut drop)?.is_damaged;
        Ok(Self { store: recovery.get_store(), log: recovery.open_log()?, is_damaged })
    }

    /// Logs the remaining `blocks`, takes snapshots, seals and prunes.
    fn append_blocks(
        &mut self,
        chain: &Chain,
        blocks: &[TestBlock],
        synced_height: &mut Height,
    ) -> io::Result<()> {
        for block in &blocks[*self.store.get_heights().end() as usize..] {
            let height = block.block.header.height;
            self.log.append(block.create_records())?;
            if !height.is_multiple_of(10) {
                continue;
            }
            self.log.sync_records()?;
            *synced_height = height;
            self.store.require_segments(&chain.list_segments(height));
            if height.is_multiple_of(30) {
                let chunks = create_chunks(height);
                for (index, chunk) in (0..).zip(&chunks) {
                    self.store.write_chunk(height, index, &Chunk::new(chunk.clone()))?;
                }
                self.store.commit_snapshot(&create_snapshot(height, &chunks))?;
                self.store.raise_watermark(if height >= 90 { SEGMENT_HEIGHTS + 1 } else { 1 });
            }
            while self.log.run_background_step(height * SECOND)? {}
        }
        Ok(())
    }

    fn append_vote(&mut self, epoch: u64) {
        self.log.append(vec![create_vote(epoch)]).unwrap();
        self.log.sync_records().unwrap();
        self.log.run_background_step(0).unwrap();
    }
}

#[test]
fn no_synced_block_is_lost_wherever_the_process_or_the_power_fails() {
    crash_at_each_change(&Chain::new(0), 6, false);
}

#[test]
fn no_linked_block_is_lost_wherever_the_process_or_the_power_fails() {
    crash_at_each_change(&Chain::new(300), LATEST_RULES_VERSION, true);
}

fn crash_at_each_change(chain: &Chain, rules_version: RulesVersion, has_links: bool) {
    let blocks = Vec::from_iter((1..=LAST_HEIGHT).map(|height| chain.create_block(height)));
    for change_count in 0.. {
        let (disk, mut synced_height) = (create_disk(change_count as u64), 0);
        disk.halt_after_changes(change_count, Path::new("/"));
        let result = Process::start(&disk).and_then(|mut process| {
            process.store.require_rules_version(rules_version)?;
            Ok(process.append_blocks(chain, &blocks, &mut synced_height)?)
        });
        if !disk.is_halted() {
            assert!(
                result.is_ok() && change_count > 200,
                "{result:?} after {change_count} changes"
            );
            let paths = disk.list_files(Path::new("/data/segments"));
            assert_eq!(paths.iter().any(|path| path.extension().unwrap() == "link"), has_links);
            return;
        }
        // After a process crash, the next process builds on changes that are not durable yet.
        for (is_restarted, loss_probability) in [(false, 0.5), (true, 1.0)] {
            let (disk, mut synced_height) = (disk.create_copy(), synced_height);
            if is_restarted {
                let end = (synced_height as usize + 20).min(blocks.len());
                let mut process = Process::start(&disk).unwrap();
                process.append_blocks(chain, &blocks[..end], &mut synced_height).unwrap();
            }
            disk.lose_power(loss_probability);
            let Process { store, is_damaged, mut log } = Process::start(&disk).unwrap();
            while log.run_background_step(0).unwrap() {}
            let mut paths = disk.list_files(Path::new("/data")).into_iter();
            let marker = paths.find(|path| path.extension().is_some_and(|own| own == "damaged"));
            assert_eq!(marker, None, "after {change_count} changes");
            let watermark = *store.get_heights().start();
            assert!(
                !is_damaged && watermark <= SEGMENT_HEIGHTS + 1,
                "after {change_count} changes"
            );
            for height in watermark..=synced_height {
                let batches = store.read_stored_block(height).map(|stored| stored.batches);
                let expected = Ok(blocks[height as usize - 1].batches.clone());
                assert_eq!(batches, expected, "height {height} after {change_count} changes");
            }
        }
    }
}

#[test]
fn running_storage_outlasts_a_lack_of_descriptors() {
    let (chain, disk, mut synced_height) = (Chain::new(0), create_disk(0), 0);
    let blocks = Vec::from_iter((1..=LAST_HEIGHT).map(|height| chain.create_block(height)));
    let mut process = Process::start(&disk).unwrap();
    disk.set_open_error_fraction(1.0);
    process.append_blocks(&chain, &blocks, &mut synced_height).unwrap();
    assert!(disk.get_injected_error_count() > 50 && process.store.list_gaps().damaged.is_empty());
    drop(process);
    assert!(Process::start(&disk).is_err(), "a start must fail with its error");
}

#[test]
fn marker_detects_a_copy_that_lacks_one_block_or_one_vote() {
    let block = Record::Block(Chain::new(0).create_block(1).block);
    for lost_record in [block, create_vote(3), create_vote(4)] {
        let disk = create_disk(0);
        let mut process = Process::start(&disk).unwrap();
        process.append_vote(3);
        let old_copies = [disk.create_copy(), create_disk(0)];
        process.log.append(vec![lost_record]).unwrap();
        process.append_vote(2);
        disk.lose_power(1.0);
        assert!(!Process::start(&disk).unwrap().is_damaged);
        let marker = (&disk as &dyn FileSystem).read_file(MARKER_PATH.as_ref()).unwrap();
        for copy in old_copies {
            assert!(!Process::start(&copy).unwrap().is_damaged, "both volumes are old");
            let file_system: Arc<dyn FileSystem> = Arc::new(copy.clone());
            file_system.replace_file(MARKER_PATH.as_ref(), &marker).unwrap();
            // The first start must not lower the marker.
            for _ in 0..2 {
                let mut process = Process::start(&copy).unwrap();
                assert!(process.is_damaged);
                process.append_vote(2);
            }
        }
    }
}

#[test]
fn rejoin_that_only_the_marker_caused_is_logged_before_the_log_advances() {
    for has_advanced in [false, true] {
        let disk = create_disk(0);
        let mut process = Process::start(&disk).unwrap();
        process.append_vote(3);
        let copy = disk.create_copy();
        process.append_vote(9);
        let marker = (&disk as &dyn FileSystem).read_file(MARKER_PATH.as_ref()).unwrap();
        let file_system: Arc<dyn FileSystem> = Arc::new(copy.clone());
        file_system.replace_file(MARKER_PATH.as_ref(), &marker).unwrap();
        let mut process = Process::start(&copy).unwrap();
        process.log.append(vec![Record::RejoinState { is_rejoining: true }]).unwrap();
        process.append_vote(if has_advanced { 4 } else { 2 });
        drop(process);
        file_system.remove_file(MARKER_PATH.as_ref()).unwrap();
        let mut is_rejoining = false;
        let mut visit = |record| is_rejoining |= matches!(record, Record::RejoinState { .. });
        open_recovery(&copy, 0, MARKER_PATH).unwrap().replay_records(&mut visit).unwrap();
        assert_eq!(is_rejoining, has_advanced);
    }
}

#[test]
fn marker_never_precedes_the_sync_of_the_log() {
    let disk = create_disk(0);
    let mut process = Process::start(&disk).unwrap();
    process.log.append(vec![create_vote(4)]).unwrap();
    process.log.write_records().unwrap();
    process.log.run_background_step(0).unwrap();
    disk.lose_power(1.0);
    assert!(!Process::start(&disk).unwrap().is_damaged);
}

#[test]
fn invalid_marker_refuses_the_start() {
    let disk = create_disk(0);
    Process::start(&disk).unwrap().append_vote(3);
    let assert_refused = |owner, path, expected: &str| {
        let message = open_recovery(&disk, owner, path).err().unwrap().to_string();
        assert!(message.contains(path) && message.contains(expected), "{message}");
    };
    assert_refused(1, MARKER_PATH, "belongs to member 0");
    assert_refused(0, "/data/marker", "outside the data directory");
    assert_refused(0, "marker", "absolute path");
    assert_refused(0, "/unmounted/marker", "missing directory");
    for damage in [Damage::FlippedBit, Damage::Truncation] {
        disk.damage_file(MARKER_PATH.as_ref(), damage).unwrap();
        assert_refused(0, MARKER_PATH, "is damaged");
    }
}
