//! File system operations with their syncs. Errors name the path.

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use crate::error::PathContext;

/// Converts `NotFound` to `None`.
pub(crate) fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Syncs a file or a directory.
pub(crate) fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path).and_then(|file| file.sync_all()).with_path(path)
}

/// Makes the directory entry of `path` durable.
pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), sync_path)
}

/// Durably creates the missing ancestors of the absolute `path`.
pub(crate) fn create_parents(path: &Path) -> io::Result<()> {
    let Some(parent) = path.parent().filter(|parent| !parent.is_dir()) else { return Ok(()) };
    create_parents(parent)?;
    fs::create_dir_all(parent).with_path(parent)?;
    sync_parent(parent)
}

/// Opens `path` for writing without truncating it, and creates it and its ancestors if needed.
pub(crate) fn open_for_writing(path: &Path) -> io::Result<File> {
    create_parents(path)?;
    OpenOptions::new().write(true).create(true).truncate(false).open(path).with_path(path)
}

/// Creates an empty file, to be renamed to `path` by [`commit_file`].
pub(crate) fn create_temporary_file(path: &Path) -> io::Result<(File, PathBuf)> {
    create_parents(path)?;
    let temporary_path = path.with_extension("tmp");
    Ok((File::create(&temporary_path).with_path(&temporary_path)?, temporary_path))
}

/// Durably renames `temporary_path` to `path`, after syncing its contents.
pub(crate) fn commit_file(temporary_path: &Path, path: &Path) -> io::Result<()> {
    sync_path(temporary_path)?;
    fs::rename(temporary_path, path).with_path(path)?;
    sync_parent(path)
}

/// Atomically and durably replaces the contents of `path`.
pub(crate) fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let (mut file, temporary_path) = create_temporary_file(path)?;
    file.write_all(contents).with_path(&temporary_path)?;
    commit_file(&temporary_path, path)
}

/// Returns the length of `path`, or 0 if it does not exist.
pub(crate) fn get_file_length(path: &Path) -> io::Result<u64> {
    Ok(allow_missing(fs::metadata(path)).with_path(path)?.map_or(0, |metadata| metadata.len()))
}

/// Lists the entries of `directory` whose stem is a number. A missing directory has none.
pub(crate) fn list_numbered_entries(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut entries = Vec::new();
    for entry in allow_missing(fs::read_dir(directory)).with_path(directory)?.into_iter().flatten()
    {
        let path = entry.with_path(directory)?.path();
        if let Some(number) = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok()) {
            entries.push((number, path));
        }
    }
    entries.sort_unstable();
    Ok(entries)
}
