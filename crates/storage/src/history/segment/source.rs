//! Where the bytes of a segment come from.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use super::linked_ranges::{LINK_DIRECTORY_EXTENSION, get_link_path};
use super::name::SegmentFile;
use crate::error::create_data_error;
use crate::file_system::{File, FileSystem, OpenMode, allow_missing};

/// The files of one segment. Calls block.
///
/// The error kind `NotFound` means that the file is absent, and `UnexpectedEof` or `InvalidData`
/// that it is damaged. Any other error is transient.
pub trait SegmentSource: Send + Sync {
    /// Returns the length of `file`, and its last `max_length` bytes or all of a shorter file.
    fn read_suffix(&self, file: SegmentFile, max_length: u64) -> io::Result<(u64, Bytes)>;

    /// `range` is never empty.
    fn read_range(&self, file: SegmentFile, range: Range<u64>) -> io::Result<Bytes>;

    /// Reads from a log file that the segment links. Only a data directory has any.
    fn read_link(&self, log_file_id: u64, _range: Range<u64>) -> io::Result<Bytes> {
        Err(create_data_error(format!("the segment refers to log file {log_file_id}")))
    }
}

#[derive(Debug, Clone, Default)]
pub struct MemorySource(pub BTreeMap<SegmentFile, Bytes>);

impl MemorySource {
    fn get_bytes(&self, file: SegmentFile) -> io::Result<&Bytes> {
        self.0.get(&file).ok_or_else(|| {
            let message = format!("the .{} file is absent", file.get_extension());
            io::Error::new(ErrorKind::NotFound, message)
        })
    }
}

impl SegmentSource for MemorySource {
    fn read_suffix(&self, file: SegmentFile, max_length: u64) -> io::Result<(u64, Bytes)> {
        let bytes = self.get_bytes(file)?;
        Ok((bytes.len() as u64, bytes.slice(bytes.len().saturating_sub(max_length as usize)..)))
    }

    fn read_range(&self, file: SegmentFile, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = self.get_bytes(file)?;
        let slice = bytes.get(range.start as usize..range.end as usize);
        Ok(bytes.slice_ref(slice.ok_or(ErrorKind::UnexpectedEof)?))
    }
}

/// Keeps each file open from its first read, so a replacement by rename never mixes two versions.
pub(crate) struct DiskSource {
    file_system: Arc<dyn FileSystem>,
    /// The files' paths differ from it only in their extensions.
    path: PathBuf,
    files: [OnceLock<Box<dyn File>>; SegmentFile::ALL.len()],
}

impl DiskSource {
    pub fn new(file_system: Arc<dyn FileSystem>, path: PathBuf) -> Self {
        Self { file_system, path, files: Default::default() }
    }

    fn open_file(&self, file: SegmentFile) -> io::Result<&dyn File> {
        let cell = &self.files[file as usize];
        if let Some(handle) = cell.get() {
            return Ok(&**handle);
        }
        let path = self.path.with_extension(file.get_extension());
        let handle = self.file_system.open_file(&path, OpenMode::Read)?;
        Ok(&**cell.get_or_init(|| handle))
    }

    /// Makes the next reads reach the disk.
    pub fn evict_pages(&self) {
        let handles = SegmentFile::REQUIRED.into_iter().flat_map(|file| self.open_file(file));
        handles.for_each(File::evict_pages);
        let links =
            self.file_system.list_directory(&self.get_link_directory()).into_iter().flatten();
        (links.flat_map(|path| self.file_system.open_file(&path, OpenMode::Read)))
            .for_each(|file| file.evict_pages());
    }

    fn get_link_directory(&self) -> PathBuf {
        self.path.with_extension(LINK_DIRECTORY_EXTENSION)
    }
}

impl SegmentSource for DiskSource {
    fn read_suffix(&self, file: SegmentFile, max_length: u64) -> io::Result<(u64, Bytes)> {
        let length = self.open_file(file)?.get_metadata()?.length;
        Ok((length, self.read_range(file, length.saturating_sub(max_length)..length)?))
    }

    fn read_range(&self, file: SegmentFile, range: Range<u64>) -> io::Result<Bytes> {
        self.open_file(file)?.read_range(range)
    }

    /// Keeps no descriptor, since a segment may have many links.
    fn read_link(&self, log_file_id: u64, range: Range<u64>) -> io::Result<Bytes> {
        let path = get_link_path(&self.get_link_directory(), log_file_id);
        let file = allow_missing(self.file_system.open_file(&path, OpenMode::Read))?;
        file.ok_or_else(|| create_data_error(format!("{} is absent", path.display())))?
            .read_range(range)
    }
}
