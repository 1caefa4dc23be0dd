//! File system calls whose errors name their path.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const SECTOR_BYTES: usize = 512;
/// More unreadable bytes than this indicate a failed device, not bad sectors.
const MAX_UNREADABLE_BYTES: usize = 256 * 1024;

/// Adds a path to an I/O error and keeps its kind.
pub(crate) trait PathContext<T> {
    fn with_path(self, path: &Path) -> io::Result<T>;
}

impl<T, E: Into<io::Error>> PathContext<T> for Result<T, E> {
    fn with_path(self, path: &Path) -> io::Result<T> {
        self.map_err(|error| {
            let error = error.into();
            io::Error::new(error.kind(), format!("{}: {error}", path.display()))
        })
    }
}

pub(crate) fn create_data_error(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

/// Converts `NotFound` to `None`.
pub(crate) fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// A missing directory has no entries.
pub(crate) fn list_entries(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let entries = allow_missing(fs::read_dir(directory)).with_path(directory)?;
    entries.into_iter().flatten().map(|entry| Ok(entry.with_path(directory)?.path())).collect()
}

/// Lists the entries of `directory` whose stem is a number.
pub(crate) fn list_numbered_entries(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let parse_entry = |path: PathBuf| Some((path.file_stem()?.to_str()?.parse().ok()?, path));
    let mut entries: Vec<_> =
        list_entries(directory)?.into_iter().filter_map(parse_entry).collect();
    entries.sort_unstable();
    Ok(entries)
}

/// Reads the newly opened `file` into `buffer`, with zeros for unreadable sectors.
/// Returns the end of the last one.
pub(crate) fn read_intact_sectors(
    mut file: &File,
    buffer: &mut Vec<u8>,
) -> io::Result<Option<usize>> {
    buffer.clear();
    let Err(error) = io::Read::read_to_end(&mut file, buffer) else { return Ok(None) };
    let (start, length) = (buffer.len() / SECTOR_BYTES, file.metadata()?.len() as usize);
    let (mut unreadable_bytes, mut unreadable_end) = (0, None);
    buffer.resize(length, 0);
    for (index, sector) in buffer.chunks_mut(SECTOR_BYTES).enumerate().skip(start) {
        if file.read_exact_at(sector, (index * SECTOR_BYTES) as u64).is_err() {
            sector.fill(0);
            unreadable_bytes += sector.len();
            unreadable_end = Some(index * SECTOR_BYTES + sector.len());
            if unreadable_bytes >= MAX_UNREADABLE_BYTES.min(length) {
                return Err(error);
            }
        }
    }
    Ok(unreadable_end)
}
