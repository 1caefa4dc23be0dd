//! Outlasts a shortage of file descriptors, which says nothing about the disk.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rustix::io::Errno;

use super::{DiskSpace, File, FileSystem, Metadata, OpenMode};

/// The kind that such an error has once a path has replaced its number.
pub(crate) const DESCRIPTOR_ERROR_KIND: io::ErrorKind = io::ErrorKind::ResourceBusy;
const WAITS_PER_WARNING: u64 = 1_000;

/// Returns whether the process or the system had no free file descriptor.
pub fn is_descriptor_error(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
        || (error.raw_os_error().is_none() && error.kind() == DESCRIPTOR_ERROR_KIND)
}

/// Repeats each operation that lacks a descriptor. Until [`Self::enable_retries`] it fails instead,
/// so that a start with too low a limit ends with its error.
pub(crate) struct RetryingFileSystem {
    inner: Arc<dyn FileSystem>,
    has_retries: AtomicBool,
}

impl RetryingFileSystem {
    pub fn new(inner: Arc<dyn FileSystem>) -> Arc<Self> {
        Arc::new(Self { inner, has_retries: false.into() })
    }

    pub fn enable_retries(&self) {
        self.has_retries.store(true, Relaxed);
    }

    fn retry_operation<T>(&self, operation: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let mut wait_count = 0_u64;
        loop {
            match operation() {
                Err(error) if is_descriptor_error(&error) && self.has_retries.load(Relaxed) => {
                    if wait_count.is_multiple_of(WAITS_PER_WARNING) {
                        tracing::warn!(%error, "waiting for a free file descriptor");
                    }
                    wulan_types::mark_coverage("storage_waits_for_descriptor", true);
                    self.inner.wait_for_descriptor();
                    wait_count += 1;
                }
                result => return result,
            }
        }
    }
}

impl FileSystem for RetryingFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn File>> {
        self.retry_operation(|| self.inner.open_file(path, mode))
    }

    fn get_metadata(&self, path: &Path) -> io::Result<Metadata> {
        self.inner.get_metadata(path)
    }

    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.inner.rename_file(source, target)
    }

    fn link_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.inner.link_file(source, target)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.inner.remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.inner.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<PathBuf>> {
        self.retry_operation(|| self.inner.list_directory(path))
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.retry_operation(|| self.inner.sync_directory(path))
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.retry_operation(|| self.inner.remove_directory(path))
    }

    fn measure_space(&self, path: &Path) -> io::Result<DiskSpace> {
        self.inner.measure_space(path)
    }

    fn get_max_thread_count(&self) -> usize {
        self.inner.get_max_thread_count()
    }

    fn get_without_retries(&self) -> Option<Arc<dyn FileSystem>> {
        Some(self.inner.clone())
    }
}
