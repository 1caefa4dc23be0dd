//! Finds the valid frames of a log file, and tells a torn tail from damage.
//!
//! A power loss may keep any subset of the unsynced pages, so valid frames after an invalid one
//! prove nothing by themselves. They prove damage only if their `synced_offset` lies past it.

use std::io;
use std::ops::Range;

use crate::file_system::{OpenMode, allow_missing};
use crate::frame::{FrameHeader, FrameKind, HEADER_BYTES, Marker};
use crate::layout::{Layout, LogFileId};

pub(crate) struct ScannedFrame {
    pub header: FrameHeader,
    pub range: Range<usize>,
}

pub(crate) struct LogFileScan {
    bytes: Vec<u8>,
    /// The valid frames before the torn tail.
    pub frames: Vec<ScannedFrame>,
    /// Where the torn tail or the unused space starts.
    pub end_offset: u64,
    synced_offset: usize,
    /// The invalid bytes that were synced.
    pub damaged_ranges: Vec<Range<u64>>,
}

impl LogFileScan {
    /// Returns `None` if the file does not exist.
    pub fn read_file(layout: &Layout, file_id: LogFileId) -> io::Result<Option<Self>> {
        Self::read_into(layout, file_id, Vec::new())
    }

    /// Like [`Self::read_file`], with the allocation of `buffer`.
    pub fn read_into(
        layout: &Layout,
        file_id: LogFileId,
        mut buffer: Vec<u8>,
    ) -> io::Result<Option<Self>> {
        let path = layout.get_log_file_path(file_id);
        let marker = layout.get_marker(file_id);
        let result = layout.file_system.open_file(&path, OpenMode::Read);
        let result = allow_missing(result.and_then(|file| file.read_intact_sectors(&mut buffer)))?;
        Ok(result.map(|unreadable_end| Self::scan_bytes(buffer, marker, unreadable_end)))
    }

    /// Returns the valid bytes before `end_offset` that no frame reports as synced.
    pub fn get_unsynced_bytes(&self) -> &[u8] {
        self.bytes.get(self.synced_offset..self.end_offset as usize).unwrap_or_default()
    }

    pub fn into_buffer(self) -> Vec<u8> {
        self.bytes
    }

    /// Like [`Self::read_into`], beside a running log. A read that the log overtakes sees a gap
    /// before synced frames. The gap is filled by the next read, which real damage is not.
    pub fn read_settled_file(
        layout: &Layout,
        file_id: LogFileId,
        mut buffer: Vec<u8>,
    ) -> io::Result<Option<Self>> {
        let mut previous_offset = None;
        loop {
            let scan = Self::read_into(layout, file_id, std::mem::take(&mut buffer))?;
            let damage_offset =
                scan.as_ref().and_then(|scan| Some(scan.damaged_ranges.first()?.start));
            if damage_offset.is_none() || damage_offset == previous_offset {
                return Ok(scan);
            }
            previous_offset = damage_offset;
        }
    }

    fn scan_bytes(bytes: Vec<u8>, marker: Marker, unreadable_end: Option<usize>) -> Self {
        let (mut frames, mut synced_offset) = find_frames(&bytes, marker);
        // An unreadable sector may hold synced frames, unless it follows the seal.
        let seal = frames.last().filter(|frame| frame.header.kind == FrameKind::Seal);
        if let Some(end) = unreadable_end {
            synced_offset = synced_offset.max(seal.map_or(end, |seal| seal.range.start));
        }
        let (mut end_offset, mut damaged_ranges, mut frame_count) = (0, Vec::new(), 0);
        for frame in &frames {
            if frame.range.start != end_offset {
                if frame.range.start > synced_offset {
                    break;
                }
                damaged_ranges.push(end_offset as u64..frame.range.start as u64);
            }
            (end_offset, frame_count) = (frame.range.end, frame_count + 1);
        }
        frames.truncate(frame_count);
        if end_offset < synced_offset {
            damaged_ranges.push(end_offset as u64..synced_offset as u64);
        }
        let end_offset = end_offset.max(synced_offset) as u64;
        Self { bytes, frames, end_offset, synced_offset, damaged_ranges }
    }

    pub fn is_file_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    pub fn is_sealed(&self) -> bool {
        self.frames.last().is_some_and(|frame| frame.header.kind == FrameKind::Seal)
    }

    pub fn get_payload(&self, frame: &ScannedFrame) -> &[u8] {
        &self.bytes[frame.range.start + HEADER_BYTES..frame.range.end]
    }
}

/// Returns every valid frame, and the highest `synced_offset` of any valid header.
fn find_frames(bytes: &[u8], marker: Marker) -> (Vec<ScannedFrame>, usize) {
    let finder = memchr::memmem::Finder::new(&marker);
    let (mut frames, mut synced_offset, mut offset) = (Vec::new(), 0, 0);
    while let Some(distance) = finder.find(&bytes[offset..]) {
        let start = offset + distance;
        offset = start + 1;
        let Some(header) = FrameHeader::parse_bytes(&bytes[start..], marker, start as u64) else {
            continue;
        };
        synced_offset = synced_offset.max(header.synced_offset as usize);
        let end = start + header.get_frame_length();
        if bytes
            .get(start + HEADER_BYTES..end)
            .is_some_and(|payload| header.verify_payload(payload))
        {
            frames.push(ScannedFrame { header, range: start..end });
            offset = end;
        }
    }
    (frames, synced_offset)
}
