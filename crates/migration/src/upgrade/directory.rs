//! The upgrade's steps on the disk. Each can be repeated after a crash.
//!
//! The legacy files first move into a subdirectory. The upgrade is over once its result file exists.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Digest, ReplicaId, encode};

use super::agreement::AgreementStatus;
use super::boundary::Tail;
use super::message::Completion;
use crate::disk::LEGACY_DIRECTORY;
use crate::disk::files::{PathContext, allow_missing, list_entries};
use crate::disk::layout::Layout;
use crate::disk::manifest::Manifest;

/// In the order of their move. Every release refuses a directory that has a log but no manifest.
const LEGACY_ENTRIES: [&str; 4] = ["manifest", "history", "snapshots", "log"];
/// These only hold space in reserve.
const SPARE_ENTRIES: [&str; 2] = ["recycled", "start-space"];
const RESULT_FILE: &str = "upgrade";
const VOTES_FILE: &str = "votes";
const TAIL_EXTENSION: &str = "tail";

fn sync_path(path: &Path) -> io::Result<()> {
    File::open(path).and_then(|file| file.sync_all()).with_path(path)
}

fn remove_entry(path: &Path) -> io::Result<()> {
    let result = if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    allow_missing(result).with_path(path).map(drop)
}

fn replace_file(directory: &Path, name: &str, value: &impl BorshSerialize) -> io::Result<()> {
    let (temporary_path, mut bytes) = (directory.join("upgrade.tmp"), encode(value));
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    let write_file = |mut file: File| file.write_all(&bytes).and_then(|()| file.sync_all());
    File::create(&temporary_path).and_then(write_file).with_path(&temporary_path)?;
    fs::rename(&temporary_path, directory.join(name)).with_path(&temporary_path)?;
    sync_path(directory)
}

fn read_file<T: BorshDeserialize>(path: &Path) -> io::Result<Option<T>> {
    let parse_bytes = |bytes: Vec<u8>| match bytes.split_last_chunk() {
        Some((body, crc)) if crc32fast::hash(body).to_le_bytes() == *crc => borsh::from_slice(body),
        _ => Err(crate::disk::files::create_data_error("invalid checksum")),
    };
    allow_missing(fs::read(path).and_then(parse_bytes)).with_path(path)
}

pub(super) fn read_completion(data_directory: &Path) -> io::Result<Option<Completion>> {
    read_file(&data_directory.join(RESULT_FILE))
}

/// Returns whether `data_directory` holds the state of an earlier release.
pub fn is_upgrade_pending(data_directory: &Path) -> bool {
    let has_moved_files = data_directory.join(LEGACY_DIRECTORY).join("manifest").exists();
    Manifest::load_file(data_directory).is_ok_and(|manifest| manifest.is_some())
        || (has_moved_files && !data_directory.join(RESULT_FILE).exists())
}

pub(super) struct LegacyFiles {
    data_directory: PathBuf,
    pub layout: Layout,
    pub manifest: Manifest,
    pub format_version: u32,
}

impl LegacyFiles {
    /// Moves the legacy files of the member `own_id` aside, unless that is done.
    pub fn move_aside(
        data_directory: &Path,
        cluster_id: Digest,
        own_id: ReplicaId,
    ) -> io::Result<Self> {
        let lock_path = data_directory.join("lock");
        let lock_file =
            File::options().append(true).create(true).open(&lock_path).with_path(&lock_path)?;
        lock_file.try_lock().map_err(|_| io::Error::other("it is in use by another process"))?;
        let root = data_directory.join(LEGACY_DIRECTORY);
        let manifest_directory =
            if root.join("manifest").exists() { &root } else { data_directory };
        let (manifest, format_version) = Manifest::load_with_version(manifest_directory)?
            .ok_or_else(|| io::Error::other("the legacy manifest has an unknown format"))?;
        if manifest.cluster_id != cluster_id {
            return Err(io::Error::other(format!(
                "it belongs to cluster {}, expected {cluster_id}",
                manifest.cluster_id
            )));
        }
        if let Some(owner) = manifest.owner.filter(|&owner| owner != own_id) {
            return Err(io::Error::other(format!(
                "it belongs to member {owner}, expected {own_id}"
            )));
        }
        if !root.join("log").exists() {
            SPARE_ENTRIES.iter().try_for_each(|name| remove_entry(&data_directory.join(name)))?;
            fs::create_dir_all(&root).with_path(&root)?;
            for name in LEGACY_ENTRIES {
                allow_missing(fs::rename(data_directory.join(name), root.join(name)))
                    .with_path(&root)?;
                [&root, data_directory].into_iter().try_for_each(sync_path)?;
            }
            fs::create_dir_all(root.join("log")).with_path(&root)?;
        }
        [&root, data_directory].into_iter().try_for_each(sync_path)?;
        lock_file.unlock()?;
        let layout = Layout { root, secret: manifest.secret };
        Ok(Self { data_directory: data_directory.into(), layout, manifest, format_version })
    }

    pub fn read_votes(&self) -> io::Result<AgreementStatus> {
        Ok(read_file(&self.layout.root.join(VOTES_FILE))?.unwrap_or_default())
    }

    pub fn store_votes(&self, votes: &AgreementStatus) -> io::Result<()> {
        replace_file(&self.layout.root, VOTES_FILE, votes)
    }

    pub fn read_tails(&self) -> io::Result<Vec<Tail>> {
        let paths = list_entries(&self.layout.root)?.into_iter();
        let paths = paths.filter(|path| path.extension().is_some_and(|own| own == TAIL_EXTENSION));
        paths.filter_map(|path| read_file(&path).transpose()).collect()
    }

    pub fn store_tail(&self, tail: &Tail) -> io::Result<()> {
        let name = format!("{}.{TAIL_EXTENSION}", tail.boundary.digest);
        match tail.blocks.is_empty() || self.layout.root.join(&name).exists() {
            true => Ok(()),
            false => replace_file(&self.layout.root, &name, tail),
        }
    }

    /// Ends the upgrade, and frees the legacy snapshots. The conversion of the history frees the rest.
    pub fn store_completion(
        &self,
        completion: &Completion,
        has_new_snapshot: bool,
    ) -> io::Result<()> {
        replace_file(&self.data_directory, RESULT_FILE, completion)?;
        if has_new_snapshot { remove_entry(&self.layout.get_snapshots_directory()) } else { Ok(()) }
    }
}
