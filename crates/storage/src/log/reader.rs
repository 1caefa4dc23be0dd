//! Reads and decodes the log ahead of its replay.
//!
//! A new process pays for every page that it touches, most of all in a virtual machine. So the
//! buffers are reused, and only a few megabytes are decoded ahead.

use std::ops::Range;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::{io, thread};

use rayon::prelude::*;
use wulan_types::{Record, SnapshotManifest};

use super::file_scan::{ScannedFrame, SegmentScan};
use super::records::decode_record;
use crate::error::{PathContext, create_data_error};
use crate::files::{evict_file_pages, sync_path};
use crate::layout::{Layout, LogFileId};

/// One segment is replayed while the next is read.
const READER_COUNT: usize = 2;
const MAX_DECODER_COUNT: usize = 4;
/// The frames that start within one multiple of this size are decoded together.
const GROUP_BYTES: usize = 4 * 1024 * 1024;
const QUEUED_GROUP_COUNT: usize = 2;

pub(crate) enum LogItem {
    Record {
        offset: u64,
        record: Box<Record>,
    },
    /// The synced records at these offsets are lost, for this cause.
    Damage(Range<u64>, String),
    /// The valid frames of a segment that exists end at `offset`.
    End {
        offset: u64,
        is_sealed: bool,
        /// The bytes before `offset` that no frame reports as synced.
        unsynced_bytes: Vec<u8>,
    },
}

/// Carries groups of items, and `None` after each segment.
type GroupSender = SyncSender<Option<io::Result<Vec<LogItem>>>>;

struct LogReader<'a> {
    layout: &'a Layout,
    snapshot: Option<&'a SnapshotManifest>,
    decoders: rayon::ThreadPool,
}

/// Visits the items of `segments` in order, without the records that `snapshot` covers.
pub(crate) fn read_log(
    layout: &Layout,
    segments: Range<LogFileId>,
    snapshot: Option<&SnapshotManifest>,
    mut visit: impl FnMut(LogFileId, LogItem),
) -> io::Result<()> {
    let core_count = thread::available_parallelism().map_or(1, usize::from);
    let decoders = rayon::ThreadPoolBuilder::new().num_threads(core_count.min(MAX_DECODER_COUNT));
    let reader =
        &LogReader { layout, snapshot, decoders: decoders.build().map_err(io::Error::other)? };
    thread::scope(|scope| {
        let receivers: [_; READER_COUNT] = std::array::from_fn(|index| {
            let (sender, receiver) = sync_channel(QUEUED_GROUP_COUNT);
            let mut segments = segments.clone().skip(index).step_by(READER_COUNT);
            scope.spawn(move || {
                let mut buffer = Vec::new();
                // A send fails once the replay has returned an error.
                _ = segments.try_for_each(|segment| {
                    let result = reader.send_segment(segment, &mut buffer, &sender);
                    sender.send(result.err().map(Err))
                });
            });
            receiver
        });
        for (segment, receiver) in segments.zip(receivers.iter().cycle()) {
            while let Some(group) = receiver.recv().map_err(io::Error::other)? {
                group?.into_iter().for_each(|item| visit(segment, item));
            }
        }
        Ok(())
    })
}

impl LogReader<'_> {
    fn send_segment(
        &self,
        segment: LogFileId,
        buffer: &mut Vec<u8>,
        sender: &GroupSender,
    ) -> io::Result<()> {
        let send_group = |items| sender.send(Some(Ok(items))).map_err(io::Error::other);
        let Some(scan) = SegmentScan::read_into(self.layout, segment, std::mem::take(buffer))?
        else {
            return send_group(vec![LogItem::Damage(0..u64::MAX, "the segment is missing".into())]);
        };
        for offsets in &scan.damaged_ranges {
            send_group(vec![LogItem::Damage(offsets.clone(), "a synced frame is invalid".into())])?;
        }
        let path = self.layout.get_log_file_path(segment);
        if !scan.frames.is_empty() {
            // After a process crash the records may be in the page cache only.
            sync_path(&path)?;
        }
        let get_group = |frame: &ScannedFrame| frame.range.start / GROUP_BYTES;
        for frames in scan.frames.chunk_by(|left, right| get_group(left) == get_group(right)) {
            let items = frames.par_iter().filter_map(|frame| {
                let item = self.decode_frame(&scan, frame).map_err(|error| {
                    create_data_error(format!(
                        "cannot decode the record at offset {}, although its checksum is valid: {error}",
                        frame.range.start
                    ))
                });
                item.transpose()
            });
            send_group(
                self.decoders.install(|| items.collect::<io::Result<_>>()).with_path(&path)?,
            )?;
        }
        send_group(vec![LogItem::End {
            offset: scan.end_offset,
            is_sealed: scan.is_sealed(),
            unsynced_bytes: scan.get_unsynced_bytes().into(),
        }])?;
        *buffer = scan.into_buffer();
        evict_file_pages(&path);
        Ok(())
    }

    fn decode_frame(
        &self,
        scan: &SegmentScan,
        frame: &ScannedFrame,
    ) -> io::Result<Option<LogItem>> {
        let offset = frame.range.start as u64;
        let record = decode_record(frame.kind, scan.get_payload(frame))?;
        Ok(record
            .filter(|record| self.snapshot.is_none_or(|snapshot| record.is_needed_after(snapshot)))
            .map(|record| LogItem::Record { offset, record: record.into() }))
    }
}
