//! File system operations with their syncs. Errors name the path, and only the owner has access.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use crate::error::PathContext;

/// Bounds the dirty pages of a long write that a log sync can queue behind.
pub(crate) const SYNC_INTERVAL_BYTES: u64 = 4 * 1024 * 1024;
/// The permission bits of the group and of others.
const SHARED_MODE: u32 = 0o077;
const SECTOR_BYTES: usize = 512;
/// More errors in one file indicate an outage of the volume, which a later start may outlast.
const MAX_UNREADABLE_BYTES: usize = 256 * 1024;

/// Converts `NotFound` to `None`.
pub(crate) fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn is_space_error(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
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
    create_directory(parent)
}

/// Durably creates `path`, unless it exists. Its parent must exist.
pub(crate) fn create_directory(path: &Path) -> io::Result<()> {
    match DirBuilder::new().mode(0o700).create(path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
        result => result.with_path(path).and_then(|()| sync_parent(path)),
    }
}

fn open_private_file(path: &Path, is_truncating: bool) -> io::Result<File> {
    OpenOptions::new()
        .write(true)
        .create(true)
        .truncate(is_truncating)
        .mode(0o600)
        .open(path)
        .with_path(path)
}

/// Opens `path` for writing without truncating it, and creates it and its ancestors if needed.
pub(crate) fn open_for_writing(path: &Path) -> io::Result<File> {
    create_parents(path)?;
    open_private_file(path, false)
}

/// Creates an empty file in an existing directory, to be renamed to `path` by [`commit_file`].
pub(crate) fn create_temporary_file(path: &Path) -> io::Result<(File, PathBuf)> {
    // Different threads write the files of one bucket, which differ only in their extensions.
    let temporary_path = path.with_added_extension("tmp");
    Ok((open_private_file(&temporary_path, true)?, temporary_path))
}

/// Takes away the access of the group and of others to `path` and its contents. A failure is
/// only logged: a volume's root may have another owner, and some file systems have no permissions.
pub(crate) fn restrict_permissions(path: &Path) {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    for entry in entries.filter(|entry| entry.metadata().is_ok_and(|metadata| is_shared(&metadata)))
    {
        // A directory is restricted after its contents, so one that is private needs no visit.
        restrict_permissions(&entry.path());
    }
    if let Some(metadata) = fs::metadata(path).ok().filter(is_shared) {
        let permissions = Permissions::from_mode(metadata.permissions().mode() & !SHARED_MODE);
        if let Err(error) = fs::set_permissions(path, permissions) {
            tracing::warn!(path = %path.display(), %error, "cannot restrict access to the owner");
        }
    }
}

fn is_shared(metadata: &fs::Metadata) -> bool {
    !metadata.is_symlink() && metadata.permissions().mode() & SHARED_MODE != 0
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
    let result = file.write_all(contents).with_path(&temporary_path);
    (result.and_then(|()| commit_file(&temporary_path, path)))
        .inspect_err(|_| drop(fs::remove_file(&temporary_path)))
}

/// Returns the length of `path`, or 0 if it does not exist.
pub(crate) fn get_file_length(path: &Path) -> io::Result<u64> {
    Ok(allow_missing(fs::metadata(path)).with_path(path)?.map_or(0, |metadata| metadata.len()))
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

/// Lets the kernel reuse the cached pages of `path`, which costs less than touching new ones.
pub(crate) fn evict_file_pages(_path: &Path) {
    #[cfg(target_os = "linux")]
    if let Ok(file) = File::open(_path) {
        _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
    }
}

/// Fails unless `path` still names `file`. Writes and syncs of a deleted file succeed.
pub(crate) fn check_file_identity(file: &File, path: &Path) -> io::Result<()> {
    let (opened, named) = (file.metadata().with_path(path)?, fs::metadata(path).with_path(path)?);
    if (opened.dev(), opened.ino()) != (named.dev(), named.ino()) {
        return Err(io::Error::other("the file was replaced while in use")).with_path(path);
    }
    Ok(())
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
