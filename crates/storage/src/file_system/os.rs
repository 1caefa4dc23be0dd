//! The operating system's file system. Only the owner has access to what it creates.

use std::fs::{self, DirBuilder, OpenOptions, Permissions};
use std::io::{self, IoSlice};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::conditions::{delay_read, delay_sync};
use super::{DiskSpace, File, FileSystem, Metadata, OpenMode};
use crate::error::PathContext;

/// The permission bits of the group and of others.
const SHARED_MODE: u32 = 0o077;

#[derive(Debug, Clone, Copy, Default)]
pub struct OsFileSystem;

impl From<fs::Metadata> for Metadata {
    fn from(metadata: fs::Metadata) -> Self {
        Self {
            length: metadata.len(),
            link_count: metadata.nlink(),
            is_directory: metadata.is_dir(),
            identity: (metadata.dev(), metadata.ino()),
        }
    }
}

impl FileSystem for OsFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let file = (OpenOptions::new().read(true).write(mode != OpenMode::Read))
            .create(mode == OpenMode::Create)
            .truncate(false)
            .mode(0o600)
            .open(path)
            .with_path(path)?;
        Ok(Box::new(OsFile { file, path: path.into(), is_locked: AtomicBool::new(false) }))
    }

    fn get_metadata(&self, path: &Path) -> io::Result<Metadata> {
        fs::metadata(path).map(Metadata::from).with_path(path)
    }

    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        fs::rename(source, target).with_path(source)
    }

    fn link_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        fs::hard_link(source, target).with_path(target)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path).with_path(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        DirBuilder::new().mode(0o700).create(path).with_path(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<PathBuf>> {
        let entries = fs::read_dir(path).with_path(path)?.map(|entry| Ok(entry?.path()));
        let mut paths = entries.collect::<io::Result<Vec<_>>>().with_path(path)?;
        paths.sort_unstable();
        Ok(paths)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        delay_sync();
        fs::File::open(path).and_then(|directory| directory.sync_all()).with_path(path)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir_all(path).with_path(path)
    }

    fn measure_space(&self, path: &Path) -> io::Result<DiskSpace> {
        let status = rustix::fs::statvfs(path).with_path(path)?;
        Ok(DiskSpace {
            free_bytes: status.f_bavail.saturating_mul(status.f_frsize),
            total_bytes: status.f_blocks.saturating_mul(status.f_frsize),
        })
    }

    fn get_max_thread_count(&self) -> usize {
        // Each query reads the cgroup's files.
        static CORE_COUNT: LazyLock<usize> =
            LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
        *CORE_COUNT
    }
}

struct OsFile {
    file: fs::File,
    path: PathBuf,
    is_locked: AtomicBool,
}

impl File for OsFile {
    fn get_metadata(&self) -> io::Result<Metadata> {
        self.file.metadata().map(Metadata::from).with_path(&self.path)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        delay_read();
        self.file.read_exact_at(buffer, offset).with_path(&self.path)
    }

    fn write_slices_at(&self, mut slices: &mut [IoSlice<'_>], mut offset: u64) -> io::Result<()> {
        if let [slice] = slices {
            return self.file.write_all_at(slice, offset).with_path(&self.path);
        }
        // This skips the leading empty slices.
        IoSlice::advance_slices(&mut slices, 0);
        while !slices.is_empty() {
            let write_slices = || rustix::io::pwritev(&self.file, slices, offset);
            let byte_count = rustix::io::retry_on_intr(write_slices).with_path(&self.path)?;
            if byte_count == 0 {
                return Err(io::ErrorKind::WriteZero).with_path(&self.path);
            }
            IoSlice::advance_slices(&mut slices, byte_count);
            offset += byte_count as u64;
        }
        Ok(())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length).with_path(&self.path)
    }

    fn allocate_space(&self, length: u64) -> io::Result<()> {
        let flags = rustix::fs::FallocateFlags::empty();
        rustix::fs::fallocate(&self.file, flags, 0, length).with_path(&self.path)
    }

    fn sync_data(&self) -> io::Result<()> {
        delay_sync();
        self.file.sync_data().with_path(&self.path)
    }

    fn acquire_lock(&self) -> io::Result<()> {
        self.file.try_lock().with_path(&self.path)?;
        self.is_locked.store(true, Relaxed);
        Ok(())
    }

    #[cfg(target_os = "linux")]
    fn enable_direct_io(&self) -> bool {
        use rustix::fs::{OFlags, fcntl_setfl, fstatfs};
        const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
        // tmpfs accepts the flag but still copies, so an aligned buffer would only add a second copy.
        fstatfs(&self.file).is_ok_and(|status| status.f_type != TMPFS_MAGIC)
            && fcntl_setfl(&self.file, OFlags::DIRECT).is_ok()
    }

    #[cfg(not(target_os = "linux"))]
    fn enable_direct_io(&self) -> bool {
        false
    }

    fn evict_pages(&self) {
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed).ok();
    }
}

impl Drop for OsFile {
    fn drop(&mut self) {
        // Closing is not enough while a forked child that has not called exec shares the descriptor.
        if *self.is_locked.get_mut() {
            self.file.unlock().ok();
        }
    }
}

/// Takes away the access of the group and of others to `path` and its contents. A failure is
/// only logged: a volume's root may have another owner, and some file systems have no permissions.
pub fn restrict_permissions(path: &Path) {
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
