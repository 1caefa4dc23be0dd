//! Reads and decodes the log ahead of its replay.
//!
//! A new process pays for every page that it touches, most of all in a virtual machine. So the
//! buffers are reused, and only a few megabytes are decoded ahead.

use std::ops::Range;
use std::sync::mpsc::sync_channel;
use std::{io, thread};

use rayon::prelude::*;
use wulan_types::SnapshotManifest;

use super::file_scan::{LogFileScan, ScannedFrame};
use super::records::{DecodedRecord, decode_record};
use crate::error::{PathContext, create_data_error};
use crate::file_system::OpenMode;
use crate::frame::FrameHeader;
use crate::layout::{Layout, LogFileId};

/// One file is replayed while the next is read.
const READER_COUNT: usize = 2;
const MAX_DECODER_COUNT: usize = 4;
/// The frames that start within one multiple of this size are decoded together.
const GROUP_BYTES: usize = 4 * 1024 * 1024;
const QUEUED_GROUP_COUNT: usize = 2;

pub(crate) enum LogItem {
    Record {
        offset: u64,
        header: FrameHeader,
        decoded: Box<DecodedRecord>,
    },
    /// The synced records at these offsets are lost, for this cause.
    Damage(Range<u64>, String),
    /// The valid frames of a file that exists end at `offset`.
    End {
        offset: u64,
        is_sealed: bool,
        /// The bytes before `offset` that no frame reports as synced.
        unsynced_bytes: Vec<u8>,
    },
}

struct LogReader<'a> {
    layout: &'a Layout,
    snapshot: Option<&'a SnapshotManifest>,
    decoders: Option<rayon::ThreadPool>,
}

/// Visits the items of `file_ids` in order, without the records that `snapshot` covers.
pub(crate) fn read_log(
    layout: &Layout,
    file_ids: Range<LogFileId>,
    snapshot: Option<&SnapshotManifest>,
    mut visit: impl FnMut(LogFileId, LogItem) -> io::Result<()>,
) -> io::Result<()> {
    let thread_count = layout.file_system.get_max_thread_count().min(MAX_DECODER_COUNT);
    let create_pool = || rayon::ThreadPoolBuilder::new().num_threads(thread_count).build();
    let decoders = (thread_count > 1).then(create_pool).transpose().map_err(io::Error::other)?;
    let reader = &LogReader { layout, snapshot, decoders };
    if thread_count == 1 {
        let mut buffer = Vec::new();
        return file_ids.into_iter().try_for_each(|file_id| {
            reader.send_file(file_id, &mut buffer, |items| {
                items.into_iter().try_for_each(|item| visit(file_id, item))
            })
        });
    }
    thread::scope(|scope| {
        let receivers: [_; READER_COUNT] = std::array::from_fn(|index| {
            let (sender, receiver) = sync_channel(QUEUED_GROUP_COUNT);
            let mut file_ids = file_ids.clone().skip(index).step_by(READER_COUNT);
            scope.spawn(move || {
                let mut buffer = Vec::new();
                // A send fails once the replay has returned an error.
                _ = file_ids.try_for_each(|file_id| {
                    let send_group = |items| sender.send(Some(Ok(items))).map_err(io::Error::other);
                    let result = reader.send_file(file_id, &mut buffer, send_group);
                    // `None` ends the file.
                    sender.send(result.err().map(Err))
                });
            });
            receiver
        });
        for (file_id, receiver) in file_ids.zip(receivers.iter().cycle()) {
            while let Some(group) = receiver.recv().map_err(io::Error::other)? {
                group?.into_iter().try_for_each(|item| visit(file_id, item))?;
            }
        }
        Ok(())
    })
}

impl LogReader<'_> {
    fn send_file(
        &self,
        file_id: LogFileId,
        buffer: &mut Vec<u8>,
        mut send_group: impl FnMut(Vec<LogItem>) -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(scan) = LogFileScan::read_into(self.layout, file_id, std::mem::take(buffer))?
        else {
            return send_group(vec![LogItem::Damage(
                0..u64::MAX,
                "the log file is missing".into(),
            )]);
        };
        for offsets in &scan.damaged_ranges {
            send_group(vec![LogItem::Damage(offsets.clone(), "a synced frame is invalid".into())])?;
        }
        let path = self.layout.get_log_file_path(file_id);
        let file = self.layout.file_system.open_file(&path, OpenMode::Read)?;
        if !scan.frames.is_empty() {
            // After a process crash the records may be in the page cache only.
            file.sync_data()?;
        }
        let get_group = |frame: &ScannedFrame| frame.range.start / GROUP_BYTES;
        for frames in scan.frames.chunk_by(|left, right| get_group(left) == get_group(right)) {
            let decode_item = |frame: &ScannedFrame| {
                let item = self.decode_frame(&scan, frame).map_err(|error| {
                    create_data_error(format!(
                        "cannot decode the record at offset {}, although its checksum is valid: {error}",
                        frame.range.start
                    ))
                });
                item.transpose()
            };
            let items: io::Result<_> = match &self.decoders {
                Some(pool) => pool.install(|| frames.par_iter().filter_map(decode_item).collect()),
                None => frames.iter().filter_map(decode_item).collect(),
            };
            send_group(items.with_path(&path)?)?;
        }
        send_group(vec![LogItem::End {
            offset: scan.end_offset,
            is_sealed: scan.is_sealed(),
            unsynced_bytes: scan.get_unsynced_bytes().into(),
        }])?;
        *buffer = scan.into_buffer();
        file.evict_pages();
        Ok(())
    }

    fn decode_frame(
        &self,
        scan: &LogFileScan,
        frame: &ScannedFrame,
    ) -> io::Result<Option<LogItem>> {
        let (offset, header) = (frame.range.start as u64, frame.header);
        let is_needed = |decoded: &DecodedRecord| {
            self.snapshot.is_none_or(|snapshot| decoded.record.is_needed_after(snapshot))
        };
        let decoded = decode_record(header.kind, scan.get_payload(frame))?.filter(is_needed);
        Ok(decoded.map(|decoded| LogItem::Record { offset, header, decoded: decoded.into() }))
    }
}
