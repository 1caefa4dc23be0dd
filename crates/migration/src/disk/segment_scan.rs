//! Finds the valid frames of a segment, and tells a torn tail from damage.
//!
//! A power loss may keep any subset of the unsynced pages, so valid frames after an invalid one
//! prove nothing by themselves. They prove damage only if their `synced_offset` lies past it.

use std::fs::File;
use std::io;
use std::ops::Range;

use super::files::PathContext;
use super::files::{allow_missing, read_intact_sectors};
use super::frame::{FrameHeader, FrameKind, HEADER_BYTES, Marker, read_header};
use super::layout::{FileId, Layout, SegmentId};

pub(crate) struct ScannedFrame {
    pub kind: FrameKind,
    pub range: Range<usize>,
}

pub(crate) struct SegmentScan {
    bytes: Vec<u8>,
    /// The valid frames before the torn tail.
    pub frames: Vec<ScannedFrame>,
    /// Where the torn tail or the unused space starts.
    pub end_offset: u64,
    /// The invalid bytes that were synced.
    pub damaged_ranges: Vec<Range<u64>>,
}

impl SegmentScan {
    /// Returns `None` if the file does not exist.
    pub fn read_segment(layout: &Layout, segment: SegmentId) -> io::Result<Option<Self>> {
        let mut buffer = Vec::new();
        let path = layout.get_segment_path(segment);
        let marker = layout.get_marker(FileId::Segment(segment));
        let result = File::open(&path).and_then(|file| read_intact_sectors(&file, &mut buffer));
        let result = allow_missing(result).with_path(&path)?;
        Ok(result.map(|unreadable_end| Self::scan_bytes(buffer, marker, unreadable_end)))
    }

    fn scan_bytes(bytes: Vec<u8>, marker: Marker, unreadable_end: Option<usize>) -> Self {
        let (mut frames, mut synced_offset) = find_frames(&bytes, marker);
        // An unreadable sector may hold synced frames, unless it follows the seal.
        let seal = frames.last().filter(|frame| frame.kind == FrameKind::Seal);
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
        Self { bytes, frames, end_offset, damaged_ranges }
    }

    pub fn is_sealed(&self) -> bool {
        self.frames.last().is_some_and(|frame| frame.kind == FrameKind::Seal)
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
            frames.push(ScannedFrame { kind: header.kind, range: start..end });
            offset = end;
        }
    }
    (frames, synced_offset)
}

/// The header and the offset of each frame of a file.
pub(crate) struct FileFrames {
    pub frames: Vec<(FrameHeader, u64)>,
    pub has_invalid_bytes: bool,
}

/// Follows the frame headers of a newly opened `file`, and reads all of it only if one is invalid.
pub(crate) fn list_file_frames(file: &File, marker: Marker) -> io::Result<FileFrames> {
    let (mut frames, mut offset, length) = (Vec::new(), 0, file.metadata()?.len());
    while offset < length
        && let Ok(header) = read_header(file, marker, offset)
    {
        frames.push((header, offset));
        offset += header.get_frame_length() as u64;
    }
    let has_invalid_bytes = offset != length;

    if has_invalid_bytes {
        let mut bytes = Vec::new();
        read_intact_sectors(file, &mut bytes)?;
        let (valid, _) = find_frames(&bytes, marker);

        let parse_header = |start: usize| {
            Some((FrameHeader::parse_bytes(&bytes[start..], marker, start as u64)?, start as u64))
        };
        frames = valid.iter().filter_map(|frame| parse_header(frame.range.start)).collect();
    }
    Ok(FileFrames { frames, has_invalid_bytes })
}
