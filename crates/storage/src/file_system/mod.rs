//! The boundary between the storage code and a disk.
//!
//! The node passes [`OsFileSystem`], and the simulator a [`SimulatedFileSystem`].
//! No change is durable before its sync: [`File::sync_data`] covers a file's bytes and length, and
//! [`FileSystem::sync_directory`] the names in a directory. Every error names its path.

mod conditions;
mod operations;
mod os;
mod retrying;
mod simulated;

use std::io::{self, IoSlice};
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub use conditions::DiskConditions;
pub use operations::{AtomicFile, allow_missing, is_space_error};
pub use os::OsFileSystem;
pub use os::restrict_permissions;
pub use retrying::is_descriptor_error;
pub(crate) use retrying::{DESCRIPTOR_ERROR_KIND, RetryingFileSystem};
pub use simulated::{Damage, SimulatedFileSystem};

/// The alignment of the buffers, offsets and lengths of direct writes.
pub const PAGE_BYTES: usize = 4096;
/// The unit that a disk writes atomically, and that fails to read as a whole.
pub const SECTOR_BYTES: usize = 512;

/// No mode truncates a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OpenMode {
    Read,
    /// Reads and writes an existing file.
    Write,
    /// Like `Write`, and creates a missing file in an existing directory.
    Create,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Metadata {
    pub length: u64,
    pub link_count: u64,
    pub is_directory: bool,
    /// The device and the inode number.
    pub identity: (u64, u64),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
}

/// The primitive operations. `dyn FileSystem` has further methods that combine them with their syncs.
pub trait FileSystem: Send + Sync {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn File>>;
    fn get_metadata(&self, path: &Path) -> io::Result<Metadata>;
    /// Atomically replaces `target`, if it exists.
    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()>;
    /// Creates the hard link `target`, which must not exist.
    fn link_file(&self, source: &Path, target: &Path) -> io::Result<()>;
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Fails if `path` exists or its parent does not.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the paths of the entries of `path`, sorted.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<PathBuf>>;
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    /// Removes `path` with its contents.
    fn remove_directory(&self, path: &Path) -> io::Result<()>;
    /// Measures the volume that holds `path`.
    fn measure_space(&self, path: &Path) -> io::Result<DiskSpace>;
    /// Returns how many threads one operation may use. With 1 it starts none, so its calls have a
    /// deterministic order.
    fn get_max_thread_count(&self) -> usize;
    /// Pauses after an error that satisfies [`is_descriptor_error`], before the next attempt.
    fn wait_for_descriptor(&self) {
        std::thread::sleep(std::time::Duration::from_millis(10));
    }
    /// Returns the same files for a caller that prefers an error to that wait, if this one waits.
    fn get_without_retries(&self) -> Option<Arc<dyn FileSystem>> {
        None
    }
}

/// An open file. It stays usable after its name is removed.
pub trait File: Send + Sync {
    fn get_metadata(&self) -> io::Result<Metadata>;
    /// Fails with `UnexpectedEof` if the file ends before `buffer` is full.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Writes the concatenation of `slices`. After an error, any part of it may have been written.
    fn write_slices_at(&self, slices: &mut [IoSlice<'_>], offset: u64) -> io::Result<()>;
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Reserves space, and extends the file with zeros to at least `length`.
    fn allocate_space(&self, length: u64) -> io::Result<()>;
    /// After an error the unsynced writes may stay readable, but no later sync makes them durable.
    fn sync_data(&self) -> io::Result<()>;
    /// Takes an exclusive lock until the file is dropped, or fails with `WouldBlock`.
    fn acquire_lock(&self) -> io::Result<()>;
    /// Returns whether later accesses bypass the page cache. They must then be aligned to [`PAGE_BYTES`].
    fn enable_direct_io(&self) -> bool;
    /// Drops the clean cached pages, so that the next read reaches the disk.
    fn evict_pages(&self);
}
