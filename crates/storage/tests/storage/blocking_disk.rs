//! A file system that suspends the creation of files in one directory, or interrupts a read.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard};
use wulan_storage::file_system::{DiskSpace, File, FileSystem, Metadata, OpenMode, OsFileSystem};

pub struct BlockingDisk {
    directory_name: &'static str,
    gate: Mutex<()>,
    is_blocking: AtomicBool,
    /// Runs once, between the next opening of a file and its first access.
    pub after_opening: Mutex<Option<Box<dyn FnOnce() + Send>>>,
}

impl BlockingDisk {
    pub fn new(directory_name: &'static str) -> Arc<Self> {
        let (gate, is_blocking, after_opening) = Default::default();
        Arc::new(Self { directory_name, gate, is_blocking, after_opening })
    }

    pub fn block_files(&self) -> MutexGuard<'_, ()> {
        self.gate.lock()
    }

    pub fn is_blocking(&self) -> bool {
        self.is_blocking.load(Relaxed)
    }
}

macro_rules! forward_methods {
    ($($name:ident($($path:ident),*) -> $result:ty;)*) => {
        $(fn $name(&self, $($path: &Path),*) -> $result { OsFileSystem.$name($($path),*) })*
    };
}

impl FileSystem for BlockingDisk {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn File>> {
        if mode == OpenMode::Create && path.iter().any(|name| name == self.directory_name) {
            self.is_blocking.store(true, Relaxed);
            drop(self.gate.lock());
        }
        let file = OsFileSystem.open_file(path, mode)?;
        let callback = self.after_opening.lock().take();
        callback.into_iter().for_each(|callback| callback());
        Ok(file)
    }

    forward_methods! {
        get_metadata(path) -> io::Result<Metadata>;
        rename_file(source, target) -> io::Result<()>;
        link_file(source, target) -> io::Result<()>;
        remove_file(path) -> io::Result<()>;
        create_directory(path) -> io::Result<()>;
        list_directory(path) -> io::Result<Vec<PathBuf>>;
        sync_directory(path) -> io::Result<()>;
        remove_directory(path) -> io::Result<()>;
        measure_space(path) -> io::Result<DiskSpace>;
        get_max_thread_count() -> usize;
    }
}
