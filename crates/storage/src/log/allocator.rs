//! Prepares the next log file ahead of time, so that a rollover costs the log no metadata sync.

use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use super::file_writer::LogFileWriter;
use crate::StorageConfig;
use crate::file_system::{OpenMode, allow_missing};
use crate::layout::{Layout, LogFileId};

/// Bounds the pruned files that wait for reuse. Pruning frees a snapshot interval's worth at once.
const MAX_RECYCLED_BYTES: u64 = 4 << 30;
/// Bounds that pool for the files of pruned segments, whose space an operator expects back.
const MAX_PRUNED_FILE_COUNT: usize = 8;
/// The length of a log file without frames, which distinguishes it from one truncated to 0 bytes.
pub(super) const MIN_FILE_BYTES: u64 = 1;

pub(crate) struct Allocator {
    layout: Layout,
    config: StorageConfig,
    active_file: Mutex<Option<LogFileId>>,
    /// Held while a file is prepared.
    preparation: Mutex<()>,
    requested_file: Mutex<Option<LogFileId>>,
    spare: Mutex<Option<LogFileWriter>>,
    recycled_paths: Mutex<Vec<PathBuf>>,
}

impl Allocator {
    pub fn new(layout: Layout, config: &StorageConfig) -> io::Result<Self> {
        let recycled =
            layout.file_system.list_numbered_entries(&layout.get_recycled_directory())?;
        let allocator = Self {
            layout,
            config: config.clone(),
            active_file: Mutex::default(),
            preparation: Mutex::default(),
            requested_file: Mutex::default(),
            spare: Mutex::default(),
            recycled_paths: Mutex::new(recycled.into_iter().map(|(_, path)| path).collect()),
        };
        // A crash during a rename across directories can leave both names.
        allocator.delete_recycled_files()?;
        Ok(allocator)
    }

    /// Durably creates `file_id` with `preallocated_bytes`, or from a recycled file.
    pub fn create_file(
        &self,
        file_id: LogFileId,
        preallocated_bytes: u64,
    ) -> io::Result<LogFileWriter> {
        let (file_system, path) =
            (&self.layout.file_system, self.layout.get_log_file_path(file_id));
        self.layout.create_parents(&path)?;
        let mut recycled_path = self.recycled_paths.lock().pop();
        // A segment may have linked the file just before it was recycled.
        let is_linked = |path: &mut PathBuf| {
            file_system.get_metadata(path).is_ok_and(|metadata| metadata.link_count > 1)
        };
        if let Some(path) = recycled_path.take_if(is_linked) {
            file_system.remove_file(&path)?;
        }
        let result =
            recycled_path.map(|source| allow_missing(file_system.rename_file(&source, &path)));
        if result.transpose()?.flatten().is_none() {
            let file = file_system.open_file(&path, OpenMode::Create)?;
            file.set_length(MIN_FILE_BYTES)?;
            if preallocated_bytes > 0 {
                // Without it, writes allocate as they go and report their own errors.
                file.allocate_space(preallocated_bytes).ok();
            }
            file.sync_data()?;
        }
        file_system.sync_parent(&path)?;
        // An earlier process may have crashed between the creation of the subdirectory and its sync.
        file_system.sync_directory(&self.layout.get_log_directory())?;
        LogFileWriter::open_file(&self.layout, file_id, &self.config)
    }

    /// Asks for `file_id` to become the spare.
    pub fn request_spare(&self, file_id: LogFileId) {
        *self.requested_file.lock() = Some(file_id);
    }

    /// Creates the requested spare, if any. When it returns, no earlier request is in progress.
    pub fn prepare_spare(&self) -> io::Result<()> {
        let _guard = self.preparation.lock();
        let requested_file = *self.requested_file.lock();
        if let Some(file_id) = requested_file {
            // An allocation that does not fit takes all free space before it fails, and with it
            // the space of the log's next write.
            let space = self.layout.file_system.measure_space(&self.layout.root)?;
            let reserve_bytes = self.config.get_reserve_bytes(space.total_bytes);
            let has_space =
                space.free_bytes.saturating_sub(reserve_bytes) >= self.config.log_file_bytes;
            let spare =
                self.create_file(file_id, if has_space { self.config.log_file_bytes } else { 0 })?;
            *self.requested_file.lock() = None;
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
        // The log has not needed these since the previous call, so the pool shrinks after a peak.
        let unused_count = self.recycled_paths.lock().len();
        self.truncate_pool(unused_count.div_ceil(2))?;
        let file_system = &self.layout.file_system;
        for (_, directory) in file_system.list_numbered_entries(&self.layout.get_log_directory())? {
            for (file, _) in file_system.list_numbered_entries(&directory)? {
                if file >= first_file {
                    return Ok(());
                }
                self.recycle_file(file, &self.layout.get_log_file_path(file))?;
            }
            if directory < self.layout.get_log_subdirectory(first_file) {
                file_system.remove_directory(&directory)?;
            }
        }
        Ok(())
    }

    /// Keeps the last links in the `directory` of a pruned segment for reuse. A sync of a new file
    /// must also write its metadata.
    pub fn recycle_links(&self, directory: &Path) -> io::Result<()> {
        for (file_id, path) in self.layout.file_system.list_numbered_entries(directory)? {
            // After the loss of a log, a later id may return, and with it the marker of these frames.
            let is_past = self.get_active_file().is_some_and(|active_id| file_id < active_id);
            if is_past && self.recycled_paths.lock().len() < MAX_PRUNED_FILE_COUNT {
                self.recycle_file(file_id, &path)?;
            }
        }
        Ok(())
    }

    fn recycle_file(&self, file_id: LogFileId, path: &Path) -> io::Result<()> {
        let file_system = &self.layout.file_system;
        let metadata = file_system.get_metadata(path)?;
        // Overwriting a file with another link would destroy a segment or a backup.
        let is_reusable = metadata.length >= self.config.log_file_bytes && metadata.link_count == 1;
        let is_needed = (self.recycled_paths.lock().len() as u64) * self.config.log_file_bytes
            < MAX_RECYCLED_BYTES;
        let recycled_path = self.layout.get_recycled_directory().join(file_id.to_string());
        // Even a rename can fail on a full disk.
        let move_file = || {
            self.layout
                .create_parents(&recycled_path)
                .and_then(|()| file_system.rename_file(path, &recycled_path))
        };
        if !is_reusable || !is_needed || move_file().is_err() {
            return file_system.remove_file(path);
        }
        file_system.sync_parent(path)?;
        self.recycled_paths.lock().push(recycled_path);
        Ok(())
    }

    pub fn delete_recycled_files(&self) -> io::Result<()> {
        self.truncate_pool(0)
    }

    fn truncate_pool(&self, kept_count: usize) -> io::Result<()> {
        let mut pool = self.recycled_paths.lock();
        let kept_count = kept_count.min(pool.len());
        let paths = pool.split_off(kept_count);
        drop(pool);
        paths
            .iter()
            .try_for_each(|path| allow_missing(self.layout.file_system.remove_file(path)).map(drop))
    }
}
