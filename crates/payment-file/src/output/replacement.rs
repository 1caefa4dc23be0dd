//! Writes files atomically, and keeps those that they replace under numbered names.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;

use super::permissions::create_output_file;

/// Some network file systems cannot sync a directory. A rerun restores what a crash then loses.
fn sync_directory(path: &Path) -> io::Result<()> {
    match File::open(path)?.sync_all() {
        Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => {
            Ok(())
        }
        result => result,
    }
}

/// Inserts the first unused number before the extension of `path`.
pub fn find_numbered_path(path: &Path) -> Result<PathBuf> {
    let extension = path.extension().unwrap_or_default().display();
    (1..u32::MAX)
        .map(|number| path.with_extension(format!("{number}.{extension}")))
        .find(|path| !path.exists())
        .context("no archive number is unused")
}

/// Moves `path` to a numbered name. Returns that, or `None` if the file does not exist.
pub fn archive_file(path: &Path) -> Result<Option<PathBuf>> {
    ensure!(!path.is_dir(), "cannot replace {}: it is a directory", path.display());
    let archive_path = find_numbered_path(path)?;
    match fs::rename(path, &archive_path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => (result.map(|()| Some(archive_path)))
            .with_context(|| format!("cannot move {}", path.display())),
    }
}

/// Durably writes `path`, and archives its earlier content unless `is_redundant` holds for the path
/// of the new content. The umask applies, and the file is no more accessible to others than
/// `input_path`, whose content it repeats.
pub fn replace_file(
    path: &Path,
    input_path: &Path,
    write_content: impl FnOnce(&mut NamedTempFile) -> Result<()>,
    is_redundant: impl FnOnce(&Path) -> bool,
) -> Result<()> {
    let write_file = || -> Result<()> {
        let directory = path.parent().unwrap_or(path);
        let mut file = create_output_file(directory, input_path)?;
        write_content(&mut file)?;
        file.as_file().sync_data()?;
        if path.exists() && !is_redundant(file.path()) {
            archive_file(path)?;
        }
        file.persist(path)?;
        sync_directory(directory).context("cannot sync its directory")
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

#[test]
fn a_directory_that_cannot_be_synced_is_no_error() -> io::Result<()> {
    assert!(File::open("/proc")?.sync_all().is_err());
    sync_directory(Path::new("/proc"))
}
