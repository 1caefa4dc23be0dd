//! The byte layout of segment files. Values are encoded with Borsh.
//!
//! ```text
//! file    = items | footer | trailer
//! trailer = extent of the footer | version: u32 | "WULANSEG"
//! ```
//!
//! Every byte before the trailer belongs to one [`Extent`], whose checksum is stored with its
//! address. So a read also detects intact bytes at a wrong offset or from another file.
//!
//! A file of version 7 also has *linked* extents, which are payloads of frames in log files. The
//! [`LinkedRanges`] follow its footer, within that extent. A linked block is packed. Only a data
//! directory has such files: an archive's segments stand alone.

use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use wulan_types::{
    BlockCertificate, Digest, Height, InconsistencyProof, Micros, ReplicaId, Request, encode,
    encode_into,
};
use xxhash_rust::xxh3::xxh3_64;

use super::linked_ranges::LinkedRanges;
use super::name::SegmentFile;
use super::source::SegmentSource;
use crate::error::create_data_error;
use crate::history::error::is_transient_error;
use crate::history::stored_block::BatchLabel;
use crate::layout::Location;
use crate::logged_frame::{LoggedFrame, read_payloads};

const MAGIC: [u8; 8] = *b"WULANSEG";
const VERSION: u32 = 5;
const LINKED_VERSION: u32 = 7;
/// The offset of a linked extent is this bit, the log file's id, and the frame's offset in that.
const LINK_FLAG: u64 = 1 << 63;
const FRAME_OFFSET_BITS: u32 = 33;
const TRAILER_BYTES: usize = 32;
/// The first read of a file. It covers the footer of a full segment of 1 KiB requests.
const SUFFIX_BYTES: u64 = 8 * 1024;
const READ_AHEAD_BYTES: u64 = 4 * 1024 * 1024;
const WRITE_BUFFER_BYTES: usize = 512 * 1024;

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent {
    pub offset: u64,
    pub length: u32,
    /// XXH3, or the frame's CRC-32 if the extent is linked.
    pub checksum: u64,
}

impl Extent {
    pub fn new(offset: u64, bytes: &[u8]) -> io::Result<Self> {
        let length = bytes.len().try_into().map_err(io::Error::other)?;
        Ok(Self { offset, length, checksum: xxh3_64(bytes) })
    }

    /// Returns `None` if the frame's address has too many bits.
    pub fn from_frame(frame: LoggedFrame) -> Option<Self> {
        let Location { file, offset } = frame.location;
        let extent = Self {
            offset: LINK_FLAG | file << FRAME_OFFSET_BITS | offset,
            length: frame.payload_length,
            checksum: frame.payload_crc.into(),
        };
        (extent.get_frame() == Some(frame)).then_some(extent)
    }

    /// Returns the frame of a linked extent.
    pub fn get_frame(&self) -> Option<LoggedFrame> {
        let address = self.offset.checked_sub(LINK_FLAG)?;
        let (file, offset) = (address >> FRAME_OFFSET_BITS, address % (1 << FRAME_OFFSET_BITS));
        Some(LoggedFrame {
            location: Location { file, offset },
            payload_length: self.length,
            payload_crc: self.checksum as u32,
        })
    }

    pub fn has_bytes(&self, bytes: &[u8]) -> bool {
        xxh3_64(bytes) == self.checksum
    }

    /// Reads the extent without the footer of its file.
    pub fn read_bytes(&self, source: &dyn SegmentSource, file: SegmentFile) -> io::Result<Bytes> {
        let bytes = source.read_range(file, self.offset..self.get_end())?;
        let create_error =
            || create_data_error(format!("invalid checksum at offset {}", self.offset));
        self.has_bytes(&bytes).then_some(bytes).ok_or_else(create_error)
    }

    pub fn get_end(&self) -> u64 {
        self.offset.saturating_add(self.length.into())
    }
}

/// What all files of a segment state about it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SegmentDescription {
    pub cluster_id: Digest,
    pub first_height: Height,
    pub last_height: Height,
    /// The digest of the last header.
    pub id: Digest,
    /// The parent of the first header, which is the id of the previous segment.
    pub parent: Digest,
    pub first_time: Micros,
    pub last_time: Micros,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Footer {
    pub file: SegmentFile,
    pub description: SegmentDescription,
    /// Each holds the [`Row`]s of [`ROWS_PER_PAGE`] heights, except the last.
    pub table_pages: Vec<Extent>,
    pub details: FileDetails,
}

/// The fields of a footer that only one kind of file fills.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct FileDetails {
    /// With each page's highest key hash.
    pub index_pages: Vec<(u32, Extent)>,
    /// Whose share this is.
    pub member: Option<ReplicaId>,
    /// The heights with a batch whose stored form lacks the assigned one.
    pub missing_shares: Vec<RangeInclusive<Height>>,
}

pub(super) const ROWS_PER_PAGE: usize = 512;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Row {
    pub ledger_time: Micros,
    pub header_digest: Digest,
    /// Of a `Block`, a [`ShareRecord`] or [`BlockRemittances`].
    pub extent: Extent,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ShareRecord {
    pub certificate: BlockCertificate,
    /// The batches follow the record, so their stored offsets are relative to its end, unless they are linked.
    pub batches: Vec<(BatchLabel, Extent)>,
    /// A `Vec<Request>` after the batches, with such an offset too.
    pub requests: Option<Extent>,
}

/// One bank's requests in a block.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockRemittances {
    pub requests: Vec<Request>,
    /// For requests whose shards encode no remittance.
    pub proofs: Vec<InconsistencyProof>,
}

/// Returns the elements of the `Vec<Request>` with which `bytes` start, without decoding them.
pub(crate) fn split_requests(mut bytes: Bytes) -> io::Result<Vec<Bytes>> {
    let count = bytes.try_get_u32_le().ok();
    let split_request = |_| {
        let length = bytes.try_get_u32_le().ok()? as usize;
        (length <= bytes.len()).then(|| bytes.split_to(length))
    };
    (count.and_then(|count| (0..count).map(split_request).collect()))
        .ok_or_else(|| create_data_error("a list of requests is truncated"))
}

pub(crate) struct ItemWriter<W> {
    output: W,
    buffer: Vec<u8>,
    written_bytes: u64,
    pub linked_ranges: LinkedRanges,
}

impl<W: Write> ItemWriter<W> {
    pub fn new(output: W) -> Self {
        Self {
            output,
            buffer: Vec::new(),
            written_bytes: 0,
            linked_ranges: LinkedRanges::default(),
        }
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<Extent> {
        self.append_item(|buffer| buffer.extend_from_slice(bytes))
    }

    pub fn append_value(&mut self, value: &(impl BorshSerialize + ?Sized)) -> io::Result<Extent> {
        self.append_item(|buffer| encode_into(buffer, value))
    }

    /// Appends an item whose extent the caller has computed.
    pub fn append_unhashed_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_full_buffer().map(|()| self.buffer.extend_from_slice(bytes))
    }

    pub fn link_frame(&mut self, frame: LoggedFrame) -> io::Result<Extent> {
        self.linked_ranges.add_frame(frame);
        Extent::from_frame(frame).ok_or_else(|| io::Error::other(format!("cannot link {frame:?}")))
    }

    fn write_full_buffer(&mut self) -> io::Result<()> {
        if self.buffer.len() >= WRITE_BUFFER_BYTES {
            self.output.write_all(&self.buffer)?;
            self.written_bytes += self.buffer.len() as u64;
            self.buffer.clear();
        }
        Ok(())
    }

    fn append_item(&mut self, fill_buffer: impl FnOnce(&mut Vec<u8>)) -> io::Result<Extent> {
        self.write_full_buffer()?;
        let start = self.buffer.len();
        fill_buffer(&mut self.buffer);
        Extent::new(self.written_bytes + start as u64, &self.buffer[start..])
    }

    pub fn write_footer(mut self, footer: &impl BorshSerialize) -> io::Result<W> {
        let ranges = std::mem::take(&mut self.linked_ranges);
        let (extent, version) = match ranges.is_empty() {
            true => (self.append_value(footer)?, VERSION),
            false => (self.append_value(&(footer, ranges))?, LINKED_VERSION),
        };
        self.buffer.extend(encode(&(extent, version, MAGIC)));
        self.output.write_all(&self.buffer).map(|()| self.output)
    }
}

/// Bytes of a file, with the offset of the first.
#[derive(Default)]
struct Window(u64, Bytes);

impl Window {
    fn slice_extent(&self, extent: Extent) -> Option<Bytes> {
        let start = extent.offset.checked_sub(self.0)? as usize;
        Some(self.1.slice_ref(self.1.get(start..)?.get(..extent.length as usize)?))
    }
}

pub(crate) struct ItemReader {
    source: Arc<dyn SegmentSource>,
    file: SegmentFile,
    pub file_length: u64,
    pub linked_ranges: LinkedRanges,
    suffix: Window,
    read_ahead: Option<Mutex<Window>>,
}

impl ItemReader {
    /// Reads the end of `file`, and returns its footer too.
    pub fn open_file<F: BorshDeserialize>(
        source: Arc<dyn SegmentSource>,
        file: SegmentFile,
        reads_ahead: bool,
    ) -> io::Result<(Self, F)> {
        let (file_length, suffix) = source.read_suffix(file, SUFFIX_BYTES)?;
        let trailer = suffix.last_chunk::<TRAILER_BYTES>().map(|bytes| borsh::from_slice(bytes));
        let Some(Ok((extent, version @ (VERSION | LINKED_VERSION), MAGIC))) = trailer else {
            return Err(create_data_error(format!(
                "the .{} file of {file_length} bytes has no trailer of version {VERSION} or {LINKED_VERSION}",
                file.get_extension()
            )));
        };
        let suffix = Window(file_length.saturating_sub(suffix.len() as u64), suffix);
        let read_ahead = reads_ahead.then(Mutex::default);
        let linked_ranges = LinkedRanges::default();
        let reader = Self { source, file, file_length, linked_ranges, suffix, read_ahead };
        if version == VERSION {
            return reader.read_value(extent).map(|footer| (reader, footer));
        }
        let (footer, linked_ranges) = reader.read_value(extent)?;
        Ok((Self { linked_ranges, ..reader }, footer))
    }

    pub fn read_value<T: BorshDeserialize>(&self, extent: Extent) -> io::Result<T> {
        let bytes = self.read_bytes(extent)?;
        borsh::from_slice(&bytes).map_err(|error| self.create_error(extent, &error.to_string()))
    }

    /// Needs few reads if all `extents` are linked.
    pub fn read_extents(&self, extents: &[Extent]) -> io::Result<Vec<Bytes>> {
        match extents.iter().map(Extent::get_frame).collect::<Option<Vec<_>>>() {
            Some(frames) => {
                read_payloads(&frames, |file, range| self.source.read_link(file, range))
            }
            None => extents.iter().map(|&extent| self.read_bytes(extent)).collect(),
        }
    }

    pub fn read_bytes(&self, extent: Extent) -> io::Result<Bytes> {
        if extent.get_frame().is_some() {
            return Ok(self.read_extents(&[extent])?.remove(0));
        }
        if extent.length == 0 || extent.get_end() > self.file_length {
            return Err(self.create_error(extent, "the extent is empty or exceeds the file"));
        }
        let bytes = match self.suffix.slice_extent(extent) {
            None => self.fetch_bytes(extent)?,
            bytes => bytes,
        };
        (bytes.filter(|bytes| extent.has_bytes(bytes)))
            .ok_or_else(|| self.create_error(extent, "invalid checksum"))
    }

    fn fetch_bytes(&self, extent: Extent) -> io::Result<Option<Bytes>> {
        let read_window = |end| {
            let bytes = self.source.read_range(self.file, extent.offset..end)?;
            io::Result::Ok(Window(extent.offset, bytes))
        };
        let Some(mut window) = self.read_ahead.as_ref().map(Mutex::lock) else {
            return Ok(read_window(extent.get_end())?.slice_extent(extent));
        };
        if window.slice_extent(extent).is_none() {
            let end = extent.offset.saturating_add(READ_AHEAD_BYTES);
            *window = match read_window(end.clamp(extent.get_end(), self.file_length)) {
                // An unreadable sector must cost only the items in it.
                Err(error) if !is_transient_error(&error) => read_window(extent.get_end())?,
                result => result?,
            };
        }
        Ok(window.slice_extent(extent))
    }

    /// Returns a reader for items outside a scan, which must not replace the scan's window.
    pub fn clone_without_read_ahead(&self) -> Self {
        let suffix = Window(self.suffix.0, self.suffix.1.clone());
        let linked_ranges = LinkedRanges::default();
        Self { source: self.source.clone(), linked_ranges, suffix, read_ahead: None, ..*self }
    }

    fn create_error(&self, Extent { offset, length, .. }: Extent, cause: &str) -> io::Error {
        let extension = self.file.get_extension();
        create_data_error(format!(
            "{length} bytes at offset {offset} of the .{extension} file: {cause}"
        ))
    }
}
