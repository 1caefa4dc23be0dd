//! Prepares the next segment ahead of time, so that a rollover costs the log no metadata sync.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use parking_lot::Mutex;

use super::file_writer::LogFileWriter;
use crate::StorageConfig;
use crate::error::PathContext;
use crate::files::{
    create_parents, list_numbered_entries, open_for_writing, sync_parent, sync_path,
};
use crate::layout::{Layout, LogFileId};

/// Bounds the pruned segments that wait for reuse. Pruning frees a snapshot interval's worth at once.
const MAX_RECYCLED_BYTES: u64 = 4 << 30;

pub(crate) struct Allocator {
    layout: Layout,
    config: StorageConfig,
    active_file: Mutex<Option<LogFileId>>,
    segment_bytes: u64,
    direct_io: bool,
    /// Held while a segment is prepared.
    preparation: Mutex<()>,
    requested_segment: Mutex<Option<LogFileId>>,
    spare: Mutex<Option<LogFileWriter>>,
    recycled_paths: Mutex<Vec<PathBuf>>,
}

impl Allocator {
    pub fn new(layout: Layout, config: &StorageConfig) -> io::Result<Self> {
        let recycled = list_numbered_entries(&layout.get_recycled_directory())?;
        let allocator = Self {
            layout,
            config: config.clone(),
            active_file: Mutex::default(),
            segment_bytes: config.log_file_bytes,
            direct_io: config.direct_io,
            preparation: Mutex::default(),
            requested_segment: Mutex::default(),
            spare: Mutex::default(),
            recycled_paths: Mutex::new(recycled.into_iter().map(|(_, path)| path).collect()),
        };
        // A crash during a rename across directories can leave both names.
        allocator.delete_recycled_segments()?;
        Ok(allocator)
    }

    /// Durably creates `segment` with `preallocated_bytes`, or from a recycled file.
    pub fn create_segment(
        &self,
        segment: LogFileId,
        preallocated_bytes: u64,
    ) -> io::Result<LogFileWriter> {
        let path = self.layout.get_log_file_path(segment);
        let recycled_path = self.recycled_paths.lock().pop();
        if let Some(recycled_path) = recycled_path {
            create_parents(&path)?;
            fs::rename(&recycled_path, &path).with_path(&recycled_path)?;
        } else {
            preallocate_file(&open_for_writing(&path)?, preallocated_bytes);
            sync_path(&path)?;
        }
        sync_parent(&path)?;
        LogFileWriter::open_segment(&self.layout, segment, self.direct_io)
    }

    /// Asks for `segment` to become the spare.
    pub fn request_spare(&self, segment: LogFileId) {
        *self.requested_segment.lock() = Some(segment);
    }

    /// Creates the requested spare, if any. When it returns, no earlier request is in progress.
    pub fn prepare_spare(&self) -> io::Result<()> {
        let _guard = self.preparation.lock();
        let requested_segment = *self.requested_segment.lock();
        if let Some(segment) = requested_segment {
            // An allocation that does not fit takes all free space before it fails, and with it
            // the space of the log's next write.
            let space = self.layout.file_system.measure_space(&self.layout.root)?;
            let reserve_bytes = self.config.get_reserve_bytes(space.total_bytes);
            let has_space = space.free_bytes.saturating_sub(reserve_bytes) >= self.segment_bytes;
            let spare =
                self.create_segment(segment, if has_space { self.segment_bytes } else { 0 })?;
            *self.requested_segment.lock() = None;
            *self.spare.lock() = Some(spare);
        }
        Ok(())
    }

    pub fn take_spare(&self) -> Option<LogFileWriter> {
        self.spare.lock().take()
    }

    /// Returns the file that the log is writing, once it runs.
    pub fn get_active_file(&self) -> Option<LogFileId> {
        *self.active_file.lock()
    }

    pub fn set_active_file(&self, file: LogFileId) {
        *self.active_file.lock() = Some(file);
    }

    /// Keeps the log files before `first_file` for reuse, or deletes them.
    pub fn recycle_files(&self, first_file: LogFileId) -> io::Result<()> {
        let file_system = &self.layout.file_system;
        for (_, directory) in file_system.list_numbered_entries(&self.layout.get_log_directory())? {
            for (file, _) in file_system.list_numbered_entries(&directory)? {
                if file >= first_file {
                    return Ok(());
                }
                self.recycle_segment(file)?;
            }
            if directory < self.layout.get_log_subdirectory(first_file) {
                file_system.remove_directory(&directory)?;
            }
        }
        Ok(())
    }

    fn recycle_segment(&self, segment: LogFileId) -> io::Result<()> {
        let path = self.layout.get_log_file_path(segment);
        let metadata = fs::metadata(&path).with_path(&path)?;
        // Overwriting a file with another link would destroy a backup.
        let is_reusable = metadata.len() >= self.segment_bytes && metadata.nlink() == 1;
        let is_needed =
            (self.recycled_paths.lock().len() as u64) * self.segment_bytes < MAX_RECYCLED_BYTES;
        let recycled_path = self.layout.get_recycled_directory().join(segment.to_string());
        // Even a rename can fail on a full disk.
        let move_file =
            || create_parents(&recycled_path).and_then(|()| fs::rename(&path, &recycled_path));
        if !is_reusable || !is_needed || move_file().is_err() {
            return fs::remove_file(&path).with_path(&path);
        }
        sync_parent(&path)?;
        self.recycled_paths.lock().push(recycled_path);
        Ok(())
    }

    pub fn delete_recycled_segments(&self) -> io::Result<()> {
        let paths = std::mem::take(&mut *self.recycled_paths.lock());
        paths.iter().try_for_each(|path| fs::remove_file(path).with_path(path))
    }
}

/// Best effort: without it, writes allocate as they go and report their own errors.
fn preallocate_file(file: &fs::File, length: u64) {
    if length > 0 {
        rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, length).ok();
    }
}
