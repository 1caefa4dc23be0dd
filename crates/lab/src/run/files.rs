//! File operations whose errors name the path.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Serialize;

/// Treats a file that does not exist as success.
pub(super) fn ignore_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

pub(super) fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|actual| actual == extension)
}

pub(super) fn remove_file(path: &Path) -> Result<()> {
    ignore_missing(fs::remove_file(path))
        .with_context(|| format!("cannot remove {}", path.display()))
}

pub(super) fn remove_directory(path: &Path) -> Result<()> {
    let result = ignore_missing(fs::remove_dir_all(path));
    result.with_context(|| format!("cannot remove {}", path.display()))
}

pub(super) fn empty_directory(path: &Path) -> Result<()> {
    fs::read_dir(path).with_context(|| format!("cannot list {}", path.display()))?.try_for_each(
        |entry| {
            let path = entry?.path();
            if path.is_dir() { remove_directory(&path) } else { remove_file(&path) }
        },
    )
}

/// Lists everything below `directory` by relative path, parents first and sorted by name.
/// Entries that vanish meanwhile are left out.
pub(super) fn list_tree(directory: &Path) -> impl Iterator<Item = (PathBuf, Metadata)> {
    let entries = walkdir::WalkDir::new(directory).min_depth(1).sort_by_file_name().into_iter();
    entries.flatten().filter_map(move |entry| {
        Some((entry.path().strip_prefix(directory).ok()?.to_owned(), entry.metadata().ok()?))
    })
}

/// Replaces `path` by rename, so that a process that polls it never reads a partial file.
pub(super) fn replace_json(path: &Path, value: &impl Serialize) -> Result<()> {
    let temporary_path = path.with_extension("new");
    fs::write(&temporary_path, serde_json::to_vec(value)?)
        .and_then(|()| fs::rename(&temporary_path, path))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Returns at most the last `max_bytes` of a text file.
pub(super) fn read_tail(path: &Path, max_bytes: u64) -> io::Result<String> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(max_bytes)))?;
    let mut bytes = Vec::new();
    file.take(max_bytes).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}
