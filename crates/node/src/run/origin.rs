//! Detects a data directory that was copied file by file.
//!
//! The file `origin` holds its own birth time, which no copy of it keeps. Each process replaces it,
//! so a copy also differs if it is written over the existing file. A snapshot of the volume keeps
//! birth times, and only `marker_file` detects its rollback.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use wulan_replica::ReplicaState;
use wulan_storage::file_system::{FileSystem, OpenMode, OsFileSystem, allow_missing};

use crate::process::spawn_thread;
use crate::status::StatusSource;

const FILE_NAME: &str = "origin";
const POLL_INTERVAL: Duration = Duration::from_millis(100);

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

/// A crash leaves the earlier file or an empty one, so it never turns an original into a copy.
fn write_origin(path: &Path) -> io::Result<()> {
    let file_system: Arc<dyn FileSystem> = Arc::new(OsFileSystem);
    file_system.replace_file(path, &[])?;
    let Some(birth_time) = read_birth_time(path)? else { return Ok(()) };
    let file = file_system.open_file(path, OpenMode::Write)?;
    file.write_all_at(birth_time.to_string().as_bytes(), 0)?;
    file.sync_data()
}

fn renew_origin(path: &Path) {
    if let Err(error) = write_origin(path) {
        tracing::warn!(%error, "cannot write the file that detects a copy of the data directory");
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
        renew_origin(&path);
        return Ok(false);
    }
    tracing::warn!(
        "the data directory is a copy, so the replica signs only after a rejoin or the answers of all members; if the original never ran after the copy, deleting {} before a start ends that wait",
        path.display()
    );
    let is_trusted = move || {
        let standing = status.get_status().map(|own| own.replica.standing);
        matches!(standing, Some(ReplicaState::Voting | ReplicaState::Observing))
    };
    spawn_thread("origin", move || {
        while !is_trusted() {
            std::thread::sleep(POLL_INTERVAL);
        }
        renew_origin(&path);
    })?;
    Ok(true)
}
