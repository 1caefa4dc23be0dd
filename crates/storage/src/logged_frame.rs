//! The address of a payload in a log file, and reads of many such payloads.

use std::io;
use std::ops::Range;

use bytes::Bytes;

use crate::error::create_data_error;
use crate::frame::{FrameHeader, HEADER_BYTES};
use crate::history::is_transient_error;
use crate::layout::{Location, LogFileId};

/// Reading a gap of this size costs less than another request to the disk.
const MAX_GAP_BYTES: u64 = 64 * 1024;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct LoggedFrame {
    pub location: Location,
    pub payload_length: u32,
    pub payload_crc: u32,
}

impl LoggedFrame {
    pub fn new(location: Location, header: &FrameHeader) -> Self {
        Self { location, payload_length: header.payload_length, payload_crc: header.payload_crc }
    }

    /// Returns the offsets of the payload in its file.
    pub fn get_range(&self) -> Range<u64> {
        let start = self.location.offset + HEADER_BYTES as u64;
        start..start + u64::from(self.payload_length)
    }

    /// `bytes` were read at `offset`.
    fn slice_payload(&self, bytes: &Bytes, offset: u64) -> io::Result<Bytes> {
        let (Range { start, end }, file) = (self.get_range(), self.location.file);
        let payload = bytes.slice((start - offset) as usize..(end - offset) as usize);
        (crc32fast::hash(&payload) == self.payload_crc).then_some(payload).ok_or_else(|| {
            create_data_error(format!("invalid checksum at offset {start} of log file {file}"))
        })
    }
}

/// Returns the verified payloads of `frames` in their order, with one read for adjacent ones.
pub(crate) fn read_payloads(
    frames: &[LoggedFrame],
    read_range: impl Fn(LogFileId, Range<u64>) -> io::Result<Bytes>,
) -> io::Result<Vec<Bytes>> {
    let mut sorted = Vec::from_iter(frames.iter().enumerate());
    sorted.sort_unstable_by_key(|(_, frame)| frame.location);
    let mut payloads = vec![Bytes::new(); frames.len()];
    let mut read_run = |run: &[(usize, &LoggedFrame)]| {
        let (file, start) = (run[0].1.location.file, run[0].1.get_range().start);
        let end = run.iter().map(|(_, frame)| frame.get_range().end).fold(start, u64::max);
        let bytes = read_range(file, start..end)?;
        run.iter().try_for_each(|&(index, frame)| {
            frame.slice_payload(&bytes, start).map(|payload| payloads[index] = payload)
        })
    };
    for run in sorted.chunk_by(|(_, left), (_, right)| {
        left.location.file == right.location.file
            && right.location.offset <= left.get_range().end + MAX_GAP_BYTES
    }) {
        match read_run(run) {
            // An unreadable sector in a gap must not cost the payloads.
            Err(error) if run.len() > 1 && !is_transient_error(&error) => {
                run.chunks(1).try_for_each(&mut read_run)?
            }
            result => result?,
        }
    }
    Ok(payloads)
}
