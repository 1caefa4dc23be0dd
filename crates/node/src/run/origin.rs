//! Detects a data directory that was copied file by file.
//!
//! The file `origin` holds its own birth time, which no copy of it keeps. The replica replaces it
//! every second, so a copy also differs if it is written over the existing file. A snapshot of the
//! volume keeps birth times, and only `marker_file` detects its rollback.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use wulan_replica::ReplicaState;
use wulan_storage::Restoration;
use wulan_storage::file_system::{AtomicFile, FileSystem, OpenMode, OsFileSystem, allow_missing};
use wulan_storage::history::HistoryReader;

use crate::clock::get_unix_time;
use crate::process::spawn_thread;
use crate::status::StatusSource;

const FILE_NAME: &str = "origin";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// In nanoseconds since the Unix epoch, or `None` if the file system records none.
fn read_birth_time(path: &Path) -> io::Result<Option<u128>> {
    let time = std::fs::metadata(path)?.created().ok();
    Ok(time.and_then(|own| own.duration_since(UNIX_EPOCH).ok()).map(|own| own.as_nanos()))
}

pub(crate) fn is_copy(data_directory: &Path) -> io::Result<bool> {
    let path = &data_directory.join(FILE_NAME);
    let Some(bytes) = allow_missing(std::fs::read(path))? else { return Ok(false) };
    let recorded = String::from_utf8_lossy(&bytes).parse::<u128>().ok();
    Ok(recorded.zip(read_birth_time(path)?).is_some_and(|(recorded, actual)| recorded != actual))
}

/// It needs no sync: a power loss leaves an earlier file or an empty one, and neither marks a copy.
fn write_origin(path: &Path) -> io::Result<()> {
    let temporary_path = path.with_added_extension(AtomicFile::TEMPORARY_EXTENSION);
    allow_missing(OsFileSystem.remove_file(&temporary_path))?;
    let file = OsFileSystem.open_file(&temporary_path, OpenMode::Create)?;
    let birth_time = read_birth_time(&temporary_path)?.map(|own| own.to_string());
    file.write_all_at(birth_time.unwrap_or_default().as_bytes(), 0)?;
    OsFileSystem.rename_file(&temporary_path, path)
}

/// Runs until the process ends.
fn renew_origin(path: &Path) {
    let mut has_failed = false;
    loop {
        let result = write_origin(path);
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

/// Returns whether `data_directory` is a copy. It stays one until `status` shows that the replica votes.
pub(super) fn check_origin(data_directory: &Path, status: Arc<StatusSource>) -> Result<bool> {
    let path = data_directory.join(FILE_NAME);
    if !is_copy(data_directory).with_context(|| format!("cannot read {}", path.display()))? {
        spawn_thread("origin", move || renew_origin(&path))?;
        return Ok(false);
    }
    tracing::warn!(
        "the data directory is a copy, so the replica signs only after a rejoin or the answers of all members; if the original never ran after the copy, deleting {} before a start ends that wait",
        path.display()
    );
    let height = *status.storage.get_heights().end();
    let restoration = Restoration { height, unix_time: get_unix_time() };
    spawn_thread("origin", move || {
        let get_standing = || status.get_status().map(|own| own.replica.standing);
        while !matches!(get_standing(), Some(ReplicaState::Voting | ReplicaState::Observing)) {
            std::thread::sleep(POLL_INTERVAL);
        }
        if let Err(error) = status.storage.record_restoration(restoration) {
            tracing::warn!(%error, "cannot record the start on a copy for the archive");
        }
        renew_origin(&path);
    })?;
    Ok(true)
}
