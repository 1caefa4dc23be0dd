//! Detects a data directory that was copied file by file, and records each start for the archive.
//!
//! The file `origin` holds its own birth time, which no copy of it keeps. The replica replaces it
//! every second, so a copy also differs if it is written over the existing file. A snapshot of the
//! volume keeps birth times, and only `marker_file` detects its rollback.

use std::collections::BTreeSet;
use std::fs::Metadata;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use wulan_replica::ReplicaState;
use wulan_storage::file_system::{AtomicFile, FileSystem, OpenMode, OsFileSystem, allow_missing};
use wulan_storage::history::HistoryReader;
use wulan_storage::{Restoration, Storage};
use wulan_types::{Height, Micros};

use crate::clock::get_unix_time;
use crate::process::spawn_thread;
use crate::status::StatusSource;

const FILE_NAME: &str = "origin";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// In nanoseconds since the Unix epoch, or `None` if the file system records none.
fn get_birth_time(metadata: Metadata) -> Option<u128> {
    Some(metadata.created().ok()?.duration_since(UNIX_EPOCH).ok()?.as_nanos())
}

pub(crate) fn is_copy(data_directory: &Path) -> io::Result<bool> {
    let path = &data_directory.join(FILE_NAME);
    // One handle gives the contents and the birth time, since a renewal may replace the file.
    let Some(mut file) = allow_missing(std::fs::File::open(path))? else { return Ok(false) };
    let mut bytes = Vec::new();
    io::Read::read_to_end(&mut file, &mut bytes)?;
    let recorded = String::from_utf8_lossy(&bytes).parse::<u128>().ok();
    let actual = get_birth_time(file.metadata()?);
    Ok(recorded.zip(actual).is_some_and(|(recorded, actual)| recorded != actual))
}

fn write_origin(
    file_system: &dyn FileSystem,
    path: &Path,
    read_birth_time: impl FnOnce(&Path) -> io::Result<Option<u128>>,
) -> io::Result<()> {
    let temporary_path = path.with_added_extension(AtomicFile::TEMPORARY_EXTENSION);
    allow_missing(file_system.remove_file(&temporary_path))?;
    let file = file_system.open_file(&temporary_path, OpenMode::Create)?;
    let birth_time = read_birth_time(&temporary_path)?.map(|own| own.to_string());
    file.write_all_at(birth_time.unwrap_or_default().as_bytes(), 0)?;
    // A snapshot of the volume may have the new name, and an empty file marks no copy.
    file.sync_data()?;
    file_system.rename_file(&temporary_path, path)
}

/// Runs until the process ends.
fn renew_origin(path: &Path) {
    let mut has_failed = false;
    loop {
        let result =
            write_origin(&OsFileSystem, path, |own| std::fs::metadata(own).map(get_birth_time));
        if let (Err(error), false) = (&result, has_failed) {
            tracing::warn!(%error, "cannot write the file that detects a copy of the data directory");
        }
        has_failed = result.is_err();
        std::thread::sleep(RENEWAL_INTERVAL);
    }
}

/// Makes the next start treat `data_directory` as a copy.
pub fn mark_directory_as_copy(data_directory: &Path) -> io::Result<()> {
    let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem);
    file_system.replace_file(&data_directory.join(FILE_NAME), b"1")
}

fn record_restoration(storage: &Storage, restoration: Restoration) {
    if let Err(error) = storage.record_restoration(restoration) {
        tracing::warn!(%error, "cannot record this start for the archive");
    }
}

/// Returns the height and the ledger time of the first retained block at or above `height`.
fn find_retained_block(storage: &Storage, height: Height) -> Option<(Height, Micros)> {
    storage.find_next_block(height.max(*storage.get_heights().start())).ok()?
}

fn read_ledger_time(storage: &Storage, height: Height) -> Option<Micros> {
    find_retained_block(storage, height).filter(|block| block.0 == height).map(|block| block.1)
}

/// During a hold, new blocks keep the old ledger time, and may outnumber the abandoned ones. If
/// several blocks have the time of block `height`, returns the interval that the ledger then skipped.
fn find_skipped_time(storage: &Storage, start: Restoration, height: Height) -> Option<Restoration> {
    let read_time = |height| read_ledger_time(storage, height);
    let time = read_time(height)?;
    let (first_height, last_height) = storage.find_heights(time..=time).ok()?.into_inner();
    // `last_height` is `Height::MAX` while no later block is readable.
    let next_time = read_time(last_height.checked_add(1)?).filter(|&next| next > time)?;
    (first_height < last_height && read_time(last_height)? == time).then_some(Restoration {
        height: first_height.min(start.height),
        ledger_height: first_height,
        unix_time: next_time,
        repeated_time: Some(time),
    })
}

/// Returns the records of `start`, or `None` until a block from after it is stored. Ledger time never
/// decreases, so an archived block that is both higher and older shows a continuation from old copies.
fn list_restorations(storage: &Storage, start: Restoration) -> Option<Vec<Restoration>> {
    // If the clock is behind the ledger, the blocks of a hold also exceed `start.unix_time`.
    let stored_time = read_ledger_time(storage, start.height);
    let min_time = start.unix_time.max(stored_time.map_or(0, |time| time.saturating_add(1)));
    let find_new_block = |height| {
        find_retained_block(storage, height)
            .filter(|&(height, time)| height > start.height && time >= min_time)
    };
    let latest = find_new_block(*storage.get_heights().end())?;
    let heights = storage.find_heights(min_time..=Micros::MAX).ok();
    let first = heights.and_then(|heights| find_new_block(*heights.start()));
    let (height, unix_time) = first.unwrap_or(latest);
    let skipped_times = (BTreeSet::from([start.height, height - 1]).into_iter())
        .filter_map(|old_height| find_skipped_time(storage, start, old_height));
    let restoration = Restoration { ledger_height: height - 1, unix_time, ..start };
    Some(skipped_times.chain([restoration]).collect())
}

fn record_first_new_block(storage: &Storage, start: Restoration) {
    loop {
        if let Some(restorations) = list_restorations(storage, start) {
            return restorations.into_iter().for_each(|item| record_restoration(storage, item));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Returns whether `data_directory` is a copy. It stays one until `status` shows that the replica votes.
pub(super) fn check_origin(data_directory: &Path, status: Arc<StatusSource>) -> Result<bool> {
    let path = data_directory.join(FILE_NAME);
    let is_copy =
        is_copy(data_directory).with_context(|| format!("cannot read {}", path.display()))?;
    if is_copy {
        tracing::warn!(
            "the data directory is a copy, so the replica signs only after a rejoin or the answers of all members; if the original never ran after the copy, deleting {} before a start ends that wait",
            path.display()
        );
    }
    let height = *status.storage.get_heights().end();
    let start = Restoration {
        height,
        ledger_height: height,
        unix_time: get_unix_time(),
        repeated_time: None,
    };
    let storage = status.storage.clone();
    spawn_thread("first-block", move || record_first_new_block(&storage, start))?;
    spawn_thread("origin", move || {
        let get_standing = || status.get_status().map(|own| own.replica.standing);
        while is_copy
            && !matches!(get_standing(), Some(ReplicaState::Voting | ReplicaState::Observing))
        {
            std::thread::sleep(POLL_INTERVAL);
        }
        if is_copy && !status.storage.has_logged_rejoin() {
            // No member has proven that the chain went on beyond this copy.
            record_restoration(&status.storage, start);
        }
        renew_origin(&path);
    })?;
    Ok(is_copy)
}

#[test]
fn snapshot_of_the_volume_has_the_birth_time() {
    let disk = wulan_storage::file_system::SimulatedFileSystem::new(0);
    let (file_system, path): (Arc<dyn FileSystem>, _) =
        (Arc::new(disk.clone()), Path::new("/origin"));
    write_origin(&*file_system, path, |_| Ok(Some(7))).unwrap();
    // Another file's sync can make the name durable.
    file_system.sync_directory(Path::new("/")).unwrap();
    disk.lose_power(1.0);
    assert_eq!(file_system.read_file(path).unwrap(), b"7");
}

#[test]
fn start_with_a_clock_behind_the_ledger_is_recorded_after_the_hold() {
    use wulan_storage::history::{HistoryStore, StoredBlock};
    use wulan_types::{Block, BlockCertificate, BlockDecision, BlockHeader, Digest, ProtocolKind};

    let (directory, digest) = (tempfile::tempdir().unwrap(), Digest::default());
    let config = wulan_storage::StorageConfig { reserve_bytes: Some(0), ..Default::default() };
    let recovery = wulan_storage::Recovery::open_directory(directory.path(), digest, 0, config);
    let storage = recovery.unwrap().get_store();
    let store_block = |height, ledger_time| {
        let header = BlockHeader {
            height,
            epoch: 0,
            slot: height,
            protocol: ProtocolKind::Pbft,
            parent: digest,
            cut_digest: digest,
            ledger_time,
            entry_count: 0,
            entries_root: digest,
            summary_digest: digest,
            decision_digest: None,
            ends_epoch: false,
        };
        let block = Arc::new(Block {
            header: header.clone(),
            cut: Default::default(),
            batches: Vec::new(),
            entries: Vec::new(),
            net_positions: Vec::new(),
            commitments: None,
            decision: BlockDecision::Absent,
        });
        let certificate = BlockCertificate { header, signatures: Vec::new() };
        let stored = StoredBlock { block, certificate, batches: Vec::new(), requests: Vec::new() };
        assert!(storage.store_blocks(vec![stored]).unwrap());
    };
    let start = Restoration { height: 2, ledger_height: 2, unix_time: 30, repeated_time: None };
    for (height, ledger_time) in [(1, 90), (2, 100), (3, 100), (4, 100)] {
        store_block(height, ledger_time);
        assert_eq!(list_restorations(&storage, start), None, "height {height}");
    }
    store_block(5, 110);
    let skipped_time = Restoration { unix_time: 110, repeated_time: Some(100), ..start };
    let first_block = Restoration { ledger_height: 4, unix_time: 110, ..start };
    assert_eq!(
        list_restorations(&storage, start),
        Some(vec![skipped_time, skipped_time, first_block])
    );
}
