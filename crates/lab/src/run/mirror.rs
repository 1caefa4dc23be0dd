//! Copies a running replica's data directory, for the `rollback` fault.
//!
//! Files that storage never rewrites are hard links. The first passes run beside the replica. The
//! last runs while it is paused and copies only the files that changed, so the copy is consistent
//! and the pause does not grow with the directory.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};

use super::files::{has_extension, ignore_missing, list_tree, remove_directory, remove_file};

/// File times have the resolution of the kernel's tick, so a younger file may change unnoticed.
pub(super) const TIMESTAMP_RESOLUTION: Duration = Duration::from_millis(20);
const SEGMENT_EXTENSION: &str = "log";
const RECYCLED_DIRECTORY: &str = "recycled";
const LOCK_FILE: &str = "lock";
const MUTABLE_EXTENSIONS: [&str; 2] = ["heights", "fill"];
/// The spare segment, the active one, and one whose tail a recovery may truncate.
const MUTABLE_SEGMENT_COUNT: usize = 3;

/// Inode, length and modification time. `None` matches nothing.
type Version = Option<(u64, u64, SystemTime)>;

pub(super) struct Mirror {
    source: PathBuf,
    destination: PathBuf,
    versions: BTreeMap<PathBuf, Version>,
}

fn get_version(metadata: &Metadata) -> Version {
    let modified_at = metadata.modified().ok()?;
    let is_stable = modified_at.elapsed().ok()? >= TIMESTAMP_RESOLUTION;
    is_stable.then_some((metadata.ino(), metadata.len(), modified_at))
}

impl Mirror {
    pub fn new(source: PathBuf, destination: PathBuf) -> Self {
        Self { source, destination, versions: BTreeMap::new() }
    }

    fn get_partial_directory(&self) -> PathBuf {
        self.destination.with_extension("partial")
    }

    /// Makes the passes that run beside the replica.
    pub fn start_copy(mut self) -> Result<Self> {
        remove_directory(&self.get_partial_directory())?;
        self.copy_changes()?;
        self.copy_changes()?;
        Ok(self)
    }

    /// Makes the last pass. The replica has been paused or down for [`TIMESTAMP_RESOLUTION`].
    pub fn finish_copy(mut self) -> Result<()> {
        self.copy_changes()?;
        Ok(fs::rename(self.get_partial_directory(), &self.destination)?)
    }

    fn copy_changes(&mut self) -> Result<()> {
        let partial_directory = self.get_partial_directory();
        fs::create_dir_all(&partial_directory)?;
        // The version is taken before the copy, so a write during the copy shows in the next pass.
        let entries: Vec<_> = list_tree(&self.source)
            .filter(|(path, _)| !path.starts_with(RECYCLED_DIRECTORY))
            .map(|(path, metadata)| (path, metadata.is_dir(), get_version(&metadata)))
            .collect();
        let paths = entries.iter().rev().map(|(path, ..)| path);
        let segments = paths.filter(|path| has_extension(path, SEGMENT_EXTENSION));
        let latest_segments: Vec<_> = segments.take(MUTABLE_SEGMENT_COUNT).cloned().collect();
        let mut stale_versions = std::mem::take(&mut self.versions);
        for (path, is_dir, version) in entries {
            let (source, target) = (self.source.join(&path), partial_directory.join(&path));
            let is_mutable = latest_segments.contains(&path)
                || path == Path::new(LOCK_FILE)
                || MUTABLE_EXTENSIONS.iter().any(|extension| has_extension(&path, extension));
            let old_version = stale_versions.remove(&path).flatten();
            if is_dir {
                fs::create_dir_all(&target)?;
            } else if version.is_none() || version != old_version {
                remove_file(&target)?;
                let result = match is_mutable {
                    true => fs::copy(&source, &target).map(drop),
                    false => fs::hard_link(&source, &target),
                };
                ignore_missing(result)
                    .with_context(|| format!("cannot copy {}", source.display()))?;
            }
            self.versions.insert(path, version);
        }
        stale_versions.into_keys().map(|path| partial_directory.join(path)).try_for_each(|path| {
            if path.is_dir() { remove_directory(&path) } else { remove_file(&path) }
        })
    }
}

#[cfg(test)]
#[path = "mirror_tests.rs"]
mod tests;
