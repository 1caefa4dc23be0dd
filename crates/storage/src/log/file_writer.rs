//! Appends frames to one segment, through the page cache or past it.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use bytes::Bytes;

use crate::error::PathContext;
use crate::files::check_file_identity;
use crate::frame::{FrameGroup, FrameKind};
use crate::layout::{Layout, LogFileId};

const PAGE_BYTES: usize = 4096;
const DIRECT_BUFFER_BYTES: usize = 2 * 1024 * 1024;

pub(crate) struct LogFileWriter {
    pub segment: LogFileId,
    pub group: FrameGroup,
    path: PathBuf,
    file: File,
    direct_buffer: Option<DirectBuffer>,
    /// The file's length after the last write, or 0 for a spare segment, which has nothing to lose.
    min_length: u64,
}

impl LogFileWriter {
    /// Opens an existing file, to write from its start.
    pub fn open_segment(layout: &Layout, segment: LogFileId, direct_io: bool) -> io::Result<Self> {
        let path = layout.get_log_file_path(segment);
        let file = OpenOptions::new().write(true).open(&path).with_path(&path)?;
        let direct_buffer = (direct_io && enable_direct_io(&file)).then(DirectBuffer::new);
        let group = FrameGroup::new(layout.get_marker(segment), 0);
        Ok(Self { segment, group, path, file, direct_buffer, min_length: 0 })
    }

    /// Fails after a truncation: the file check cannot see the resulting hole on every file system.
    pub fn write_group(&mut self) -> io::Result<()> {
        let length = self.file.metadata().with_path(&self.path)?.len();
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
            Some(buffer) => buffer.write_group(&self.file, &mut self.group),
            None => self.group.write_frames(&self.file),
        }
        .with_path(&self.path)
    }

    /// Makes the written frames durable.
    pub fn sync_data(&mut self) -> io::Result<()> {
        self.file.sync_data().with_path(&self.path)?;
        check_file_identity(&self.file, &self.path)?;
        self.group.synced_offset = self.group.start_offset;
        Ok(())
    }
}

#[cfg(target_os = "linux")]
fn enable_direct_io(file: &File) -> bool {
    use rustix::fs::{OFlags, fcntl_setfl, fstatfs};
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    // tmpfs accepts the flag but still copies, so the buffer would only add a second copy.
    fstatfs(file).is_ok_and(|status| status.f_type != TMPFS_MAGIC)
        && fcntl_setfl(file, OFlags::DIRECT).is_ok()
}

#[cfg(not(target_os = "linux"))]
fn enable_direct_io(_: &File) -> bool {
    false
}

/// Direct writes cover whole pages, so each one repeats the partial last page of the one before.
struct DirectBuffer {
    allocation: Vec<u8>,
}

impl DirectBuffer {
    fn new() -> Self {
        // Non-zero bytes make the allocating thread, not the log thread, take the page faults.
        Self { allocation: vec![1; DIRECT_BUFFER_BYTES + PAGE_BYTES] }
    }

    fn write_group(&mut self, file: &File, group: &mut FrameGroup) -> io::Result<()> {
        if group.start_offset == group.end_offset {
            return Ok(());
        }
        let alignment = self.allocation.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        let buffer = &mut self.allocation[alignment..alignment + DIRECT_BUFFER_BYTES];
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
