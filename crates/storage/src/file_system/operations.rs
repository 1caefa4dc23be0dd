//! Operations that combine the primitives of any [`FileSystem`] with their syncs.

use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use bytes::Bytes;

use super::{File, FileSystem, OpenMode, SECTOR_BYTES};
use crate::error::{PathContext, create_data_error};

/// Bounds the dirty pages of a long write that a log sync can queue behind.
const SYNC_INTERVAL_BYTES: u64 = 4 * 1024 * 1024;
/// More errors in one file indicate an outage of the volume, which a later start may outlast.
const MAX_UNREADABLE_BYTES: usize = 256 * 1024;
const MAX_READER_COUNT: usize = 8;
/// Fewer reads do not repay the start of threads.
const MIN_PARALLEL_READS: usize = 4;

/// Converts `NotFound` to `None`.
pub fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

pub fn is_space_error(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl dyn FileSystem + '_ {
    pub fn has_entry(&self, path: &Path) -> io::Result<bool> {
        Ok(allow_missing(self.get_metadata(path))?.is_some())
    }

    /// Returns the length of `path`, or 0 if it does not exist.
    pub fn get_file_length(&self, path: &Path) -> io::Result<u64> {
        Ok(allow_missing(self.get_metadata(path))?.map_or(0, |metadata| metadata.length))
    }

    pub fn read_file(&self, path: &Path) -> io::Result<Vec<u8>> {
        let file = self.open_file(path, OpenMode::Read)?;
        let mut bytes = vec![0; file.get_metadata()?.length as usize];
        file.read_exact_at(&mut bytes, 0).map(|()| bytes)
    }

    /// Makes the directory entry of `path` durable.
    pub fn sync_parent(&self, path: &Path) -> io::Result<()> {
        path.parent().map_or(Ok(()), |parent| self.sync_directory(parent))
    }

    /// Durably creates the missing ancestors of the absolute `path`.
    pub fn create_parents(&self, path: &Path) -> io::Result<()> {
        let Some(parent) = path.parent() else { return Ok(()) };
        if self.has_entry(parent)? {
            return Ok(());
        }
        self.create_parents(parent)?;
        match self.create_directory(parent) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => self.sync_parent(parent),
        }
    }

    /// Lists the entries of `directory` whose stem is a number, in ascending order. A missing
    /// directory has none.
    pub fn list_numbered_entries(&self, directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
        let parse_entry = |path: PathBuf| Some((path.file_stem()?.to_str()?.parse().ok()?, path));
        let paths = allow_missing(self.list_directory(directory))?.unwrap_or_default();
        let mut entries: Vec<_> = paths.into_iter().filter_map(parse_entry).collect();
        entries.sort_unstable();
        Ok(entries)
    }

    /// Fails unless `path` still names `file`. Writes and syncs of a deleted file succeed.
    pub fn check_file_identity(&self, file: &dyn File, path: &Path) -> io::Result<()> {
        if file.get_metadata()?.identity != self.get_metadata(path)?.identity {
            return Err(io::Error::other("the file was replaced while in use")).with_path(path);
        }
        Ok(())
    }

    /// Returns `read` of each input, in order.
    pub fn read_in_parallel<I: Sync, T: Send>(
        &self,
        inputs: &[I],
        read: impl Fn(&I) -> T + Sync,
    ) -> Vec<T> {
        let thread_count = self.get_max_thread_count().min(MAX_READER_COUNT);
        if inputs.len() < MIN_PARALLEL_READS || thread_count == 1 {
            return inputs.iter().map(read).collect();
        }
        thread::scope(|scope| {
            let readers: Vec<_> = (inputs.chunks(inputs.len().div_ceil(thread_count)))
                .map(|part| scope.spawn(|| part.iter().map(&read).collect::<Vec<_>>()))
                .collect();
            let parts = readers.into_iter().map(|reader| reader.join().expect("a reader panicked"));
            parts.flatten().collect()
        })
    }
}

impl dyn FileSystem {
    /// Starts a file that will replace `path`, whose directory must exist.
    pub fn create_atomic_file(self: &Arc<Self>, path: &Path) -> io::Result<AtomicFile> {
        let temporary_path = path.with_added_extension(AtomicFile::TEMPORARY_EXTENSION);
        let file = self.open_file(&temporary_path, OpenMode::Create)?;
        file.set_length(0)?;
        Ok(AtomicFile {
            file_system: self.clone(),
            file,
            path: path.into(),
            temporary_path,
            length: 0,
            synced_length: 0,
            is_renamed: false,
        })
    }

    /// Atomically and durably replaces the contents of `path`.
    pub fn replace_file(self: &Arc<Self>, path: &Path, contents: &[u8]) -> io::Result<()> {
        let mut file = self.create_atomic_file(path)?;
        file.append_slices(&mut [IoSlice::new(contents)])?;
        file.commit_file()
    }
}

impl dyn File + '_ {
    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_slices_at(&mut [IoSlice::new(bytes)], offset)
    }

    /// Reports an unreadable sector as damage.
    pub(crate) fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        (self.read_exact_at(&mut bytes, range.start))
            .map_err(|error| create_data_error(error.to_string()))?;
        Ok(bytes.into())
    }

    /// Reads the file into `buffer`, with zeros for unreadable sectors. Returns the end of the last one.
    pub fn read_intact_sectors(&self, buffer: &mut Vec<u8>) -> io::Result<Option<usize>> {
        let length = self.get_metadata()?.length as usize;
        buffer.resize(length, 0);
        let Err(error) = self.read_exact_at(buffer, 0) else { return Ok(None) };
        if error.kind() == ErrorKind::UnexpectedEof {
            // A starting replica shortens its last log file, also beside an offline reader.
            let has_shrunk = (self.get_metadata()?.length as usize) < length;
            return if has_shrunk { self.read_intact_sectors(buffer) } else { Err(error) };
        }
        let (mut unreadable_bytes, mut unreadable_end) = (0, None);
        for (index, sector) in buffer.chunks_mut(SECTOR_BYTES).enumerate() {
            if self.read_exact_at(sector, (index * SECTOR_BYTES) as u64).is_err() {
                sector.fill(0);
                unreadable_bytes += sector.len();
                unreadable_end = Some(index * SECTOR_BYTES + sector.len());
                // One sector is no evidence of an outage, even if it is the whole file.
                if unreadable_bytes >= length.clamp(SECTOR_BYTES + 1, MAX_UNREADABLE_BYTES) {
                    return Err(error);
                }
            }
        }
        Ok(unreadable_end)
    }
}

/// A file that appears under its name whole or not at all. Dropping it uncommitted deletes it.
pub struct AtomicFile {
    file_system: Arc<dyn FileSystem>,
    file: Box<dyn File>,
    path: PathBuf,
    temporary_path: PathBuf,
    length: u64,
    synced_length: u64,
    is_renamed: bool,
}

impl AtomicFile {
    /// A crash before the commit leaves a file with this extension.
    pub const TEMPORARY_EXTENSION: &str = "tmp";

    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Returns the uncommitted file, to read it back.
    pub fn get_file(&self) -> &dyn File {
        &*self.file
    }

    /// After an error, the file must be dropped.
    pub fn append_slices(&mut self, slices: &mut [IoSlice<'_>]) -> io::Result<()> {
        let byte_count: usize = slices.iter().map(|slice| slice.len()).sum();
        // An append would hide a truncation behind a hole.
        if self.length > 0 && self.file.get_metadata()?.length != self.length {
            return Err(io::Error::other("the file was truncated while in use"))
                .with_path(&self.temporary_path);
        }
        self.file.write_slices_at(slices, self.length)?;
        self.length += byte_count as u64;
        if self.length - self.synced_length >= SYNC_INTERVAL_BYTES {
            self.file.sync_data()?;
            self.synced_length = self.length;
        }
        Ok(())
    }

    /// Syncs the contents, and durably gives them their name.
    pub fn commit_file(self) -> io::Result<()> {
        let path = self.path.clone();
        self.commit_file_as(&path)
    }

    /// Like [`Self::commit_file`], with another `path` in the same directory.
    pub fn commit_file_as(mut self, path: &Path) -> io::Result<()> {
        self.file.sync_data()?;
        self.file_system.rename_file(&self.temporary_path, path)?;
        self.is_renamed = true;
        self.file_system.sync_parent(path)
    }
}

impl io::Write for AtomicFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append_slices(&mut [IoSlice::new(bytes)]).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for AtomicFile {
    fn drop(&mut self) {
        if !self.is_renamed {
            self.file_system.remove_file(&self.temporary_path).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::file_system::{Metadata, SimulatedFileSystem};

    /// Shortens the file after each look at its length.
    struct ShrinkingFile(Box<dyn File>);

    macro_rules! forward_methods {
        ($($name:ident($($argument:ident: $kind:ty),*) -> $result:ty;)*) => {
            $(fn $name(&self, $($argument: $kind),*) -> $result { self.0.$name($($argument),*) })*
        };
    }

    impl File for ShrinkingFile {
        fn get_metadata(&self) -> io::Result<Metadata> {
            self.0.get_metadata().and_then(|metadata| self.0.set_length(3).map(|()| metadata))
        }

        forward_methods! {
            read_exact_at(buffer: &mut [u8], offset: u64) -> io::Result<()>;
            write_slices_at(slices: &mut [IoSlice<'_>], offset: u64) -> io::Result<()>;
            set_length(length: u64) -> io::Result<()>;
            allocate_space(length: u64) -> io::Result<()>;
            sync_data() -> io::Result<()>;
            acquire_lock() -> io::Result<()>;
            enable_direct_io() -> bool;
            evict_pages() -> ();
        }
    }

    #[test]
    fn file_that_shrinks_during_its_read_is_read_again() {
        let file =
            SimulatedFileSystem::new(0).open_file("/log".as_ref(), OpenMode::Create).unwrap();
        file.write_all_at(b"records", 0).unwrap();
        let (file, mut bytes) = (&ShrinkingFile(file) as &dyn File, Vec::new());
        assert_eq!(file.read_intact_sectors(&mut bytes).unwrap(), None);
        assert_eq!(bytes, b"rec");
    }
}
