//! The one file that says where everything else starts.
//!
//! It holds two equal copies of `"WULANLOG" | version: u32 | Manifest | zeros | crc: u32`, of one
//! page each. So one bad sector does not lose the directory, and a full disk can overwrite the file.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use wulan_types::{Digest, Height, Micros, ReplicaId, RulesVersion, encode};

use crate::error::{PathContext, create_data_error};
use crate::file_system::{FileSystem, OpenMode, PAGE_BYTES, allow_missing, is_space_error};
use crate::layout::LogFileId;
use crate::log_damage::LogDamage;
use crate::{BASE_FORMAT_VERSION, FORMAT_VERSION, StorageError};

const MAGIC: [u8; 8] = *b"WULANLOG";
const CRC_BYTES: usize = 4;
const PACKED_BLOCK_FORMAT_VERSION: u32 = 7;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredSnapshot {
    pub height: Height,
    /// Of the snapshot's `certificate` file.
    pub certificate_digest: Digest,
    /// No earlier log file holds a record that recovery from this snapshot needs.
    pub replay_file: LogFileId,
}

/// Times are in microseconds since the Unix epoch.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ScrubProgress {
    /// Every stored block was written or verified after this time.
    pub verified_at: Option<Micros>,
    /// Of the latest pass, which covers the blocks up to `last_height`.
    pub started_at: Option<Micros>,
    pub last_height: Height,
    /// Where that pass continues, unless it is finished.
    pub next_height: Option<Height>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    /// It precedes the encoding. Zero stands for [`BASE_FORMAT_VERSION`].
    #[borsh(skip)]
    pub format_version: u32,
    pub cluster_id: Digest,
    pub secret: Digest,
    /// The member whose votes and shares the directory holds.
    pub owner: ReplicaId,
    /// The previous and the current snapshot.
    pub snapshots: Vec<StoredSnapshot>,
    /// The offset in the current snapshot's `replay_file` before which recovery needs no record.
    pub replay_offset: u64,
    /// Earlier log files are deleted.
    pub first_log_file: LogFileId,
    pub log_damage: LogDamage,
    /// Lower heights are pruned.
    pub watermark: Height,
    pub scrub: ScrubProgress,
}

fn get_manifest_path(root: &Path) -> PathBuf {
    root.join("manifest")
}

fn parse_copy(copy: &[u8]) -> Option<(u32, &[u8])> {
    let (checked, crc) = copy.split_last_chunk()?;
    let (version, body) = checked.strip_prefix(&MAGIC)?.split_first_chunk()?;
    (crc32fast::hash(checked).to_le_bytes() == *crc).then_some((u32::from_le_bytes(*version), body))
}

impl Manifest {
    pub fn load_file(file_system: &dyn FileSystem, root: &Path) -> Result<Self, StorageError> {
        let (path, mut bytes) = (get_manifest_path(root), Vec::new());
        let file = allow_missing(file_system.open_file(&path, OpenMode::Read))?;
        let unreadable_end = file.map(|file| file.read_intact_sectors(&mut bytes)).transpose()?;
        // The copies of other format versions may be longer than a page.
        let halves = <[_; 2]>::from(bytes.split_at(bytes.len() / 2));
        match bytes.chunks(PAGE_BYTES).chain(halves).find_map(parse_copy) {
            Some((format_version @ BASE_FORMAT_VERSION..=FORMAT_VERSION, mut body)) => {
                Ok(Self { format_version, ..Self::deserialize(&mut body).with_path(&path)? })
            }
            Some((found, _)) => Err(StorageError::UnsupportedVersion { path, found }),
            None if unreadable_end.flatten().is_some() => {
                Ok(Err(rustix::io::Errno::IO).with_path(&path)?)
            }
            None => Err(StorageError::InvalidManifest(path)),
        }
    }

    fn encode_copy(&self) -> io::Result<Vec<u8>> {
        let mut copy = encode(&(MAGIC, self.format_version.max(BASE_FORMAT_VERSION), self));
        if copy.len() > PAGE_BYTES - CRC_BYTES {
            return Err(create_data_error(format!(
                "a manifest of {} bytes exceeds a page",
                copy.len()
            )));
        }
        copy.resize(PAGE_BYTES - CRC_BYTES, 0);
        copy.extend(crc32fast::hash(&copy).to_le_bytes());
        Ok(copy)
    }

    /// Returns the height of the current snapshot, or 0.
    pub fn get_snapshot_height(&self) -> Height {
        self.snapshots.last().map_or(0, |snapshot| snapshot.height)
    }

    /// Returns the first log file that recovery from the current snapshot needs.
    pub fn get_replay_file(&self) -> LogFileId {
        self.snapshots.last().map_or(self.first_log_file, |snapshot| snapshot.replay_file)
    }
}

/// The manifest of a locked data directory.
pub(crate) struct ManifestFile {
    file_system: Arc<dyn FileSystem>,
    path: PathBuf,
    /// Held while the file is written.
    manifest: Mutex<Manifest>,
    /// The durable one. The log reads it without waiting for that lock.
    format_version: AtomicU32,
}

impl ManifestFile {
    /// Reads the manifest of `root`, or creates one with `new_secret` if `root` holds no log.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        root: &Path,
        cluster_id: Digest,
        owner: ReplicaId,
        new_secret: Digest,
    ) -> Result<Self, StorageError> {
        let path = get_manifest_path(root);
        let is_new = !file_system.has_entry(&path)? && !file_system.has_entry(&root.join("log"))?;
        let manifest = if is_new {
            Manifest { cluster_id, secret: new_secret, owner, watermark: 1, ..Manifest::default() }
        } else {
            Manifest::load_file(&*file_system, root)?
        };
        if manifest.cluster_id != cluster_id {
            let found = manifest.cluster_id;
            return Err(StorageError::WrongCluster { path, found, expected: cluster_id });
        }
        if manifest.owner != owner {
            return Err(StorageError::WrongMember { path, found: manifest.owner, expected: owner });
        }
        let format_version = manifest.format_version.max(BASE_FORMAT_VERSION).into();
        let file = Self { file_system, path, manifest: Mutex::new(manifest), format_version };
        if is_new {
            file.save_change(|_| {})?;
        }
        Ok(file)
    }

    pub fn get_manifest(&self) -> Manifest {
        self.manifest.lock().clone()
    }

    /// Writes the file again unless both copies are valid. An idle replica would not save it otherwise.
    pub fn repair_file(&self) -> io::Result<()> {
        let manifest = self.manifest.lock();
        if self.check_copies() == [true; 2] {
            return Ok(());
        }
        tracing::error!(path = %self.path.display(), "the manifest is damaged, and is written again");
        self.write_file(&manifest)
    }

    /// Makes the releases that lack `rules_version` refuse the directory. Their archive processes exit.
    pub fn require_rules_version(&self, rules_version: RulesVersion) -> io::Result<()> {
        let version = FORMAT_VERSION.min(rules_version.into());
        if version <= self.format_version.load(Relaxed) {
            return Ok(());
        }
        self.save_change(|manifest| {
            manifest.format_version = manifest.format_version.max(version)
        })?;
        self.format_version.fetch_max(version, Relaxed);
        Ok(())
    }

    /// Returns whether only releases that read packed blocks and links can open the directory.
    pub fn permits_packed_blocks(&self) -> bool {
        self.format_version.load(Relaxed) >= PACKED_BLOCK_FORMAT_VERSION
    }

    /// Makes a change that may be lost. The next [`Self::save_change`] stores it.
    pub fn stage_change(&self, change: impl FnOnce(&mut Manifest)) {
        change(&mut self.manifest.lock());
    }

    /// Durably makes a change, or none if it fails.
    pub fn save_change(&self, change: impl FnOnce(&mut Manifest)) -> io::Result<()> {
        let mut manifest = self.manifest.lock();
        let mut updated = manifest.clone();
        change(&mut updated);
        self.write_file(&updated)?;
        *manifest = updated;
        Ok(())
    }

    fn check_copies(&self) -> [bool; 2] {
        let bytes = self.file_system.read_file(&self.path).unwrap_or_default();
        [0, 1].map(|index| bytes.chunks(PAGE_BYTES).nth(index).and_then(parse_copy).is_some())
    }

    fn write_file(&self, manifest: &Manifest) -> io::Result<()> {
        let copy = manifest.encode_copy()?;
        let error = match self.file_system.replace_file(&self.path, &copy.repeat(2)) {
            Err(error) if is_space_error(&error) => error,
            result => return result,
        };
        // A full disk has the copies overwritten. The one that a start would read changes last.
        let file = allow_missing(self.file_system.open_file(&self.path, OpenMode::Write))?;
        let file = file.ok_or(error)?;
        let indexes = if self.check_copies()[0] { [1, 0] } else { [0, 1] };
        indexes.into_iter().try_for_each(|index| {
            file.write_all_at(&copy, index * PAGE_BYTES as u64).and_then(|()| file.sync_data())
        })
    }
}
