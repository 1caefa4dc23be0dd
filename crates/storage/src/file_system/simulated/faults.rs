//! The faults that a test or the simulator injects.

use std::io;
use std::path::{Path, PathBuf};

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::contents::Contents;
use super::{DEFAULT_TOTAL_BYTES, SimulatedFileSystem, Volume};
use crate::error::PathContext;
use crate::file_system::SECTOR_BYTES;

/// What happens to a stored file, at a random offset.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Damage {
    FlippedBit,
    ZeroedSector,
    /// Reads fail until the sector is written again.
    UnreadableSector,
    Truncation,
    Deletion,
}

impl Damage {
    pub const ALL: [Self; 5] = [
        Self::FlippedBit,
        Self::ZeroedSector,
        Self::UnreadableSector,
        Self::Truncation,
        Self::Deletion,
    ];

    fn alter_contents(self, contents: &mut Contents, rng: &mut ChaCha8Rng) {
        let length = contents.get_written_length();
        if length == 0 {
            return;
        }
        let offset = rng.random_range(0..length);
        let sector_start = offset - offset % SECTOR_BYTES;
        match self {
            Self::FlippedBit => {
                let mut byte = [0];
                contents.read_bytes(&mut byte, offset);
                contents.overwrite_bytes(&[byte[0] ^ (1 << rng.random_range(0..8))], offset);
            }
            Self::ZeroedSector => {
                let zeros = &[0; SECTOR_BYTES][..SECTOR_BYTES.min(length - sector_start)];
                contents.overwrite_bytes(zeros, sector_start);
            }
            Self::UnreadableSector => _ = contents.unreadable_sectors.insert(offset / SECTOR_BYTES),
            Self::Truncation => contents.set_length(offset),
            Self::Deletion => {}
        }
        contents.sync_changes();
    }
}

impl SimulatedFileSystem {
    /// Lets `change_count` more changes or syncs beneath `path_prefix` succeed. From the next one on
    /// every call fails, as if the process had ended there, until [`Self::end_process`].
    pub fn halt_after_changes(&self, change_count: usize, path_prefix: &Path) {
        self.0.lock().halt_countdown = Some((path_prefix.into(), change_count));
    }

    pub fn cancel_halt(&self) {
        self.0.lock().halt_countdown = None;
    }

    pub fn is_halted(&self) -> bool {
        self.0.lock().is_halted
    }

    /// Closes all files and releases their locks. Unsynced changes stay in the cache.
    pub fn end_process(&self) {
        let volume = &mut *self.0.lock();
        volume.process_number += 1;
        volume.locked_inodes.clear();
        volume.tree.close_all_handles();
        volume.halt_countdown.take_if(|_| volume.is_halted);
        volume.is_halted = false;
    }

    /// Ends the process, and loses each unsynced sector, length and name with `loss_probability`.
    pub fn lose_power(&self, loss_probability: f64) {
        self.end_process();
        let Volume { tree, rng, .. } = &mut *self.0.lock();
        tree.lose_changes(rng, loss_probability);
    }

    /// Makes the next sync of a file beneath `path_prefix` fail. `None` cancels that.
    pub fn set_failing_sync(&self, path_prefix: Option<&Path>) {
        self.0.lock().failing_sync_prefix = path_prefix.map(PathBuf::from);
    }

    /// Makes `fraction` of the reads fail with an I/O error.
    pub fn set_read_error_fraction(&self, fraction: f64) {
        self.0.lock().read_error_fraction = fraction;
    }

    /// Makes `fraction` of the opens and listings fail for lack of descriptors.
    pub fn set_open_error_fraction(&self, fraction: f64) {
        self.0.lock().open_error_fraction = fraction;
    }

    /// Counts the calls that a fault or a lack of space has made fail.
    pub fn get_injected_error_count(&self) -> u64 {
        self.0.lock().injected_error_count
    }

    /// Counts those of them that failed in a write, a sync or a read, not for lack of a descriptor.
    pub fn get_disk_error_count(&self) -> u64 {
        let volume = self.0.lock();
        volume.injected_error_count - volume.open_error_count
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().tree.get_used_bytes()
    }

    /// Shrinks the volume until `free_bytes` are left. `None` restores its size of 1 TiB.
    pub fn set_free_bytes(&self, free_bytes: Option<u64>) {
        let volume = &mut *self.0.lock();
        let used_bytes = volume.tree.get_used_bytes();
        volume.total_bytes = free_bytes.map_or(DEFAULT_TOTAL_BYTES, |bytes| used_bytes + bytes);
    }

    /// Lists the files beneath `path` at any depth, whatever faults are active.
    pub fn list_files(&self, path: &Path) -> Vec<PathBuf> {
        self.0.lock().tree.list_files(path)
    }

    /// Durably damages the file `path`.
    pub fn damage_file(&self, path: &Path, damage: Damage) -> io::Result<()> {
        let Volume { tree, rng, .. } = &mut *self.0.lock();
        let inode = tree.find_inode(path).with_path(path)?;
        tree.update_contents(inode, |contents| damage.alter_contents(contents, rng));
        if let Some(parent) = path.parent().filter(|_| damage == Damage::Deletion) {
            tree.remove_entry(path).and_then(|()| tree.sync_directory(parent)).with_path(path)?;
        }
        Ok(())
    }

    /// Returns another disk with the same files and unsynced changes, and without active faults.
    pub fn create_copy(&self) -> Self {
        let copy = Self::new(self.0.lock().rng.clone().random());
        copy.restore_copy(self);
        copy
    }

    /// Ends the process, and replaces all files with those of `copy`.
    pub fn restore_copy(&self, copy: &Self) {
        let tree = copy.0.lock().tree.clone();
        self.0.lock().tree = tree;
        self.end_process();
    }
}
