//! A deterministic file system in memory, which keeps no more than a real one must.
//!
//! A power loss returns each unsynced sector, file length and directory entry to an earlier state,
//! independently of the others. So it tears and reorders writes, and loses or revives names.

mod contents;
mod faults;
#[cfg(test)]
mod tests;
mod tree;

use std::collections::BTreeSet;
use std::io::{self, ErrorKind, IoSlice};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::io::Errno;

pub use self::faults::Damage;
use self::tree::{InodeId, Tree};
use super::{DiskSpace, File, FileSystem, Metadata, OpenMode, PAGE_BYTES};
use crate::error::PathContext;

const DEFAULT_TOTAL_BYTES: u64 = 1 << 40;

/// One machine's disk. Clones refer to the same one.
#[derive(Clone)]
pub struct SimulatedFileSystem(Arc<Mutex<Volume>>);

struct Volume {
    tree: Tree,
    rng: ChaCha8Rng,
    total_bytes: u64,
    /// Counts the ended processes. The handles of earlier ones are invalid.
    process_number: u64,
    locked_inodes: BTreeSet<InodeId>,
    /// A path prefix, and how many more changes beneath it succeed.
    halt_countdown: Option<(PathBuf, usize)>,
    is_halted: bool,
    /// The next sync of a file beneath this prefix fails.
    failing_sync_prefix: Option<PathBuf>,
    open_error_fraction: f64,
    read_error_fraction: f64,
    injected_error_count: u64,
    /// Those of them that lacked only a descriptor.
    open_error_count: u64,
    /// Whether a caller has waited for one since the latest open.
    has_free_descriptor: bool,
}

impl Volume {
    fn get_free_bytes(&self) -> u64 {
        self.total_bytes.saturating_sub(self.tree.get_used_bytes())
    }

    /// Returns the length to which the free space lets `inode` grow.
    fn get_max_length(&self, inode: InodeId) -> usize {
        let free_page_count = self.get_free_bytes() as usize / PAGE_BYTES;
        let length = self.tree.get_contents(inode).get_length();
        length.next_multiple_of(PAGE_BYTES) + free_page_count * PAGE_BYTES
    }

    fn inject_error_if(&mut self, condition: bool, error: Errno) -> io::Result<()> {
        self.injected_error_count += u64::from(condition);
        if condition { Err(error.into()) } else { Ok(()) }
    }

    fn sample_error(&mut self, probability: f64, error: Errno) -> io::Result<()> {
        let is_failing = probability > 0.0 && self.rng.random_bool(probability);
        self.inject_error_if(is_failing, error)
    }

    fn take_descriptor(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.has_free_descriptor) {
            return Ok(());
        }
        self.sample_error(self.open_error_fraction, Errno::MFILE)
            .inspect_err(|_| self.open_error_count += 1)
    }

    fn count_change(&mut self, path: &Path) -> io::Result<()> {
        if let Some((prefix, change_count)) = &mut self.halt_countdown
            && path.starts_with(prefix)
        {
            self.is_halted = *change_count == 0;
            *change_count = change_count.saturating_sub(1);
        }
        self.inject_error_if(self.is_halted, Errno::IO)
    }
}

impl SimulatedFileSystem {
    /// Creates an empty disk. `seed` determines what each fault loses.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Volume {
            tree: Tree::default(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            total_bytes: DEFAULT_TOTAL_BYTES,
            process_number: 0,
            locked_inodes: BTreeSet::new(),
            halt_countdown: None,
            is_halted: false,
            failing_sync_prefix: None,
            open_error_fraction: 0.0,
            read_error_fraction: 0.0,
            injected_error_count: 0,
            open_error_count: 0,
            has_free_descriptor: false,
        })))
    }

    fn access_volume<T>(
        &self,
        path: &Path,
        access: impl FnOnce(&mut Volume) -> io::Result<T>,
    ) -> io::Result<T> {
        let volume = &mut *self.0.lock();
        let result = volume.inject_error_if(volume.is_halted, Errno::IO);
        result.and_then(|()| access(volume)).with_path(path)
    }

    fn change_tree(
        &self,
        path: &Path,
        change: impl FnOnce(&mut Tree) -> Result<(), Errno>,
    ) -> io::Result<()> {
        self.access_volume(path, |volume| {
            volume.count_change(path)?;
            Ok(change(&mut volume.tree)?)
        })
    }
}

impl FileSystem for SimulatedFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let (inode, process_number) = self.access_volume(path, |volume| {
            volume.take_descriptor()?;
            let inode = match volume.tree.find_inode(path) {
                Err(Errno::NOENT) if mode == OpenMode::Create => {
                    volume.count_change(path)?;
                    volume.tree.create_inode(path, false)?
                }
                result => result?,
            };
            if volume.tree.get_metadata(inode).is_directory {
                return Err(Errno::ISDIR.into());
            }
            volume.tree.open_handle(inode);
            Ok((inode, volume.process_number))
        })?;
        let (file_system, path, is_locked) = (self.clone(), path.into(), AtomicBool::new(false));
        Ok(Box::new(SimulatedFile { file_system, path, mode, inode, process_number, is_locked }))
    }

    fn get_metadata(&self, path: &Path) -> io::Result<Metadata> {
        self.access_volume(
            path,
            |Volume { tree, .. }| Ok(tree.get_metadata(tree.find_inode(path)?)),
        )
    }

    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.change_tree(target, |tree| tree.rename_entry(source, target))
    }

    fn link_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.change_tree(target, |tree| tree.link_inode(tree.find_inode(source)?, target))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.change_tree(path, |tree| {
            let is_directory = tree.get_metadata(tree.find_inode(path)?).is_directory;
            if is_directory { Err(Errno::ISDIR) } else { tree.remove_entry(path) }
        })
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.change_tree(path, |tree| tree.create_inode(path, true).map(drop))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<PathBuf>> {
        self.access_volume(path, |volume| {
            volume.take_descriptor()?;
            let entries = volume.tree.get_entries(volume.tree.find_inode(path)?)?;
            Ok(entries.keys().map(|name| path.join(name)).collect())
        })
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.change_tree(path, |tree| tree.sync_directory(path))
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.change_tree(path, |tree| {
            tree.get_entries(tree.find_inode(path)?)?;
            tree.remove_entry(path)
        })
    }

    fn measure_space(&self, path: &Path) -> io::Result<DiskSpace> {
        self.access_volume(path, |volume| {
            Ok(DiskSpace { free_bytes: volume.get_free_bytes(), total_bytes: volume.total_bytes })
        })
    }

    /// No time passes within a call, so the wait ends at once with a descriptor.
    fn wait_for_descriptor(&self) {
        self.0.lock().has_free_descriptor = true;
    }

    fn get_max_thread_count(&self) -> usize {
        1
    }
}

struct SimulatedFile {
    file_system: SimulatedFileSystem,
    path: PathBuf,
    mode: OpenMode,
    inode: InodeId,
    process_number: u64,
    is_locked: AtomicBool,
}

impl SimulatedFile {
    fn access_volume<T>(&self, access: impl FnOnce(&mut Volume) -> io::Result<T>) -> io::Result<T> {
        self.file_system.access_volume(&self.path, |volume| {
            let is_open = volume.process_number == self.process_number;
            if is_open { access(volume) } else { Err(Errno::BADF.into()) }
        })
    }

    fn change_file(&self, change: impl FnOnce(&mut Volume) -> io::Result<()>) -> io::Result<()> {
        self.access_volume(|volume| match self.mode {
            OpenMode::Read => Err(Errno::BADF.into()),
            _ => volume.count_change(&self.path).and_then(|()| change(volume)),
        })
    }

    fn resize_file(&self, volume: &mut Volume, length: usize) -> io::Result<()> {
        // An allocation that does not fit takes all free space before it fails.
        let max_length = volume.get_max_length(self.inode);
        volume.tree.update_contents(self.inode, |own| own.set_length(length.min(max_length)));
        volume.inject_error_if(length > max_length, Errno::NOSPC)
    }
}

impl File for SimulatedFile {
    fn get_metadata(&self) -> io::Result<Metadata> {
        self.access_volume(|volume| Ok(volume.tree.get_metadata(self.inode)))
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let range = offset as usize..(offset as usize).saturating_add(buffer.len());
        self.access_volume(|volume| {
            if !range.is_empty() && range.end > volume.tree.get_contents(self.inode).get_length() {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            let is_readable = volume.tree.get_contents(self.inode).is_readable(&range);
            volume.inject_error_if(!is_readable, Errno::IO)?;
            volume.sample_error(volume.read_error_fraction, Errno::IO)?;
            volume.tree.get_contents(self.inode).read_bytes(buffer, range.start);
            Ok(())
        })
    }

    fn write_slices_at(&self, slices: &mut [IoSlice<'_>], offset: u64) -> io::Result<()> {
        let (offset, byte_count) = (offset as usize, slices.iter().map(|slice| slice.len()).sum());
        self.change_file(|volume| {
            let max_byte_count = volume.get_max_length(self.inode).saturating_sub(offset);
            volume.tree.update_contents(self.inode, |contents| {
                contents.write_slices(slices, offset, max_byte_count.min(byte_count))
            });
            volume.inject_error_if(byte_count > max_byte_count, Errno::NOSPC)
        })
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.change_file(|volume| self.resize_file(volume, length as usize))
    }

    fn allocate_space(&self, length: u64) -> io::Result<()> {
        self.change_file(|volume| {
            let old_length = volume.tree.get_contents(self.inode).get_length();
            self.resize_file(volume, old_length.max(length as usize))
        })
    }

    fn sync_data(&self) -> io::Result<()> {
        self.access_volume(|volume| {
            volume.count_change(&self.path)?;
            let Volume { tree, rng, failing_sync_prefix, .. } = volume;
            let is_failing =
                failing_sync_prefix.take_if(|own| self.path.starts_with(own)).is_some();
            tree.update_contents(self.inode, |contents| {
                if is_failing { contents.fail_sync(rng) } else { contents.sync_changes() }
            });
            volume.inject_error_if(is_failing, Errno::IO)
        })
    }

    fn acquire_lock(&self) -> io::Result<()> {
        self.access_volume(|volume| {
            if !volume.locked_inodes.insert(self.inode) {
                return Err(ErrorKind::WouldBlock.into());
            }
            self.is_locked.store(true, Relaxed);
            Ok(())
        })
    }

    fn enable_direct_io(&self) -> bool {
        true
    }

    fn evict_pages(&self) {
        _ = self.access_volume(|volume| {
            volume.tree.update_contents(self.inode, |contents| contents.evict_sectors());
            Ok(())
        });
    }
}

impl Drop for SimulatedFile {
    fn drop(&mut self) {
        let volume = &mut *self.file_system.0.lock();
        if volume.process_number == self.process_number {
            volume.tree.close_handle(self.inode);
            if *self.is_locked.get_mut() {
                volume.locked_inodes.remove(&self.inode);
            }
        }
    }
}
