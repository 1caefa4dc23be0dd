//! Appends frames to one log file, through the page cache or past it.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;

use crate::StorageConfig;
use crate::error::PathContext;
use crate::file_system::{File, FileSystem, OpenMode, PAGE_BYTES};
use crate::frame::{FrameGroup, FrameKind};
use crate::layout::{Layout, LogFileId};

const MAX_DIRECT_BUFFER_BYTES: usize = 2 * 1024 * 1024;

pub(crate) struct LogFileWriter {
    pub file_id: LogFileId,
    pub group: FrameGroup,
    path: PathBuf,
    file_system: Arc<dyn FileSystem>,
    file: Box<dyn File>,
    direct_buffer: Option<DirectBuffer>,
    /// The file's length after the last write, or 0 for a spare file, which has nothing to lose.
    min_length: u64,
}

impl LogFileWriter {
    /// Opens an existing file, to write from its start.
    pub fn open_file(
        layout: &Layout,
        file_id: LogFileId,
        config: &StorageConfig,
    ) -> io::Result<Self> {
        let (file_system, path) = (layout.file_system.clone(), layout.get_log_file_path(file_id));
        let file = file_system.open_file(&path, OpenMode::Write)?;
        let direct_buffer = (config.direct_io && file.enable_direct_io())
            .then(|| DirectBuffer::new(config.log_file_bytes));
        let group = FrameGroup::new(layout.get_marker(file_id), 0);
        Ok(Self { file_id, group, path, file_system, file, direct_buffer, min_length: 0 })
    }

    /// Fails after a truncation: the file check cannot see the resulting hole on every file system.
    pub fn write_group(&mut self) -> io::Result<()> {
        let length = self.file.get_metadata()?.length;
        if length >= self.min_length {
            self.min_length = length.max(self.group.end_offset);
            return self.write_frames();
        }
        // Without a frame that reports `synced_offset`, the next start would see only a torn tail.
        self.group.push_frame(FrameKind::SyncPoint, Bytes::new())?;
        if let Err(error) = self.write_frames().and_then(|()| self.sync_data()) {
            tracing::error!(%error, "cannot record the truncation; empty the data directory");
        }
        let message = format!(
            "the file was truncated from {} to {length} bytes while in use",
            self.min_length
        );
        Err(io::Error::other(message)).with_path(&self.path)
    }

    fn write_frames(&mut self) -> io::Result<()> {
        match &mut self.direct_buffer {
            Some(buffer) => buffer.write_group(&*self.file, &mut self.group),
            None => self.group.write_frames(&*self.file),
        }
    }

    /// Makes the written frames durable.
    pub fn sync_data(&mut self) -> io::Result<()> {
        self.file.sync_data()?;
        self.record_sync(self.group.start_offset)
    }

    /// Notes that a sync has covered the frames before `offset`.
    pub fn record_sync(&mut self, offset: u64) -> io::Result<()> {
        self.file_system.check_file_identity(&*self.file, &self.path)?;
        self.group.synced_offset = offset;
        Ok(())
    }

    /// Opens the file for a sync on another thread. The kernel reports a failed write once to each
    /// open file, so concurrent syncs must not share one.
    pub fn open_for_sync(&self) -> io::Result<Box<dyn File>> {
        self.file_system.open_file(&self.path, OpenMode::Write)
    }
}

/// Direct writes cover whole pages, so each one repeats the partial last page of the one before.
struct DirectBuffer {
    allocation: Vec<u8>,
}

impl DirectBuffer {
    fn new(file_bytes: u64) -> Self {
        let length =
            (file_bytes as usize).next_multiple_of(PAGE_BYTES).min(MAX_DIRECT_BUFFER_BYTES);
        // Non-zero bytes make the allocating thread, not the log thread, take the page faults.
        Self { allocation: vec![1; length + PAGE_BYTES] }
    }

    fn write_group(&mut self, file: &dyn File, group: &mut FrameGroup) -> io::Result<()> {
        if group.start_offset == group.end_offset {
            return Ok(());
        }
        let alignment = self.allocation.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        let capacity = self.allocation.len() - PAGE_BYTES;
        let buffer = &mut self.allocation[alignment..alignment + capacity];
        let mut length = (group.start_offset % PAGE_BYTES as u64) as usize;
        let mut offset = group.start_offset - length as u64;
        for mut slice in group.iterate_slices() {
            while !slice.is_empty() {
                let (part, rest) = slice.split_at(slice.len().min(buffer.len() - length));
                buffer[length..length + part.len()].copy_from_slice(part);
                (slice, length) = (rest, length + part.len());
                if length == buffer.len() {
                    file.write_all_at(buffer, offset)?;
                    (offset, length) = (offset + length as u64, 0);
                }
            }
        }
        let padded_length = length.next_multiple_of(PAGE_BYTES);
        buffer[length..padded_length].fill(0);
        file.write_all_at(&buffer[..padded_length], offset)?;
        buffer.copy_within(length - length % PAGE_BYTES..length, 0);
        group.clear_frames();
        Ok(())
    }
}
