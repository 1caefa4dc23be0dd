//! The layout of a page in the page store, from rules version 7 on.
//!
//! ```text
//! page    = 256 extents | summary
//! extent  = 64 records of 63 bytes | zeros | checksum, in 4 KiB
//! summary = the first 6 bytes of each key | checksum
//! ```
//!
//! A lookup reads one extent, and the index is built from the summaries.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use wulan_types::{Chunk, Micros, PageId, RecordFile, RecordStore, encode_into};

use super::record::{DETAILED_RECORD_BYTES, DetailedRecord};
use super::section::{BLOCK_BYTES, CHECKSUM_BYTES, FileSeed, read_range};

/// The records of a full page. A longer page makes the lists of pages shorter, but keeps more records in memory.
pub const REFERENCE_PAGE_LENGTH: usize = 16 * 1024;
/// The records of one extent, which is the unit of a read.
pub(super) const EXTENT_LENGTH: usize = 64;
pub(super) const PAGE_EXTENTS: usize = REFERENCE_PAGE_LENGTH / EXTENT_LENGTH;

/// The first bytes of a key.
pub(super) type KeyPrefix = [u8; 6];

const SUMMARY_OFFSET: usize = PAGE_EXTENTS * BLOCK_BYTES;
const SUMMARY_RANGE: Range<usize> = SUMMARY_OFFSET
    ..SUMMARY_OFFSET + REFERENCE_PAGE_LENGTH * size_of::<KeyPrefix>() + CHECKSUM_BYTES;

/// The length of a page.
pub const RECORD_PAGE_BYTES: usize = SUMMARY_RANGE.end;

const _: () = assert!(EXTENT_LENGTH * DETAILED_RECORD_BYTES + CHECKSUM_BYTES <= BLOCK_BYTES);

pub(super) fn get_extent_range(index: usize) -> Range<usize> {
    index * BLOCK_BYTES..(index + 1) * BLOCK_BYTES
}

/// `records` fill the page.
pub(super) fn encode_page(id: PageId, records: &[DetailedRecord]) -> Chunk {
    let (seed, mut bytes) = (FileSeed::new(&id), Vec::with_capacity(SUMMARY_RANGE.end));
    for (index, extent) in records.chunks(EXTENT_LENGTH).enumerate() {
        extent.iter().for_each(|record| encode_into(&mut bytes, record));
        seed.seal_section(&mut bytes, get_extent_range(index));
    }
    records.iter().for_each(|record| bytes.extend(&record.key[..size_of::<KeyPrefix>()]));
    seed.seal_section(&mut bytes, SUMMARY_RANGE);
    Chunk::new(bytes)
}

/// Returns the encoded records of extent `index`, if `bytes` are intact.
pub(super) fn verify_extent(
    id: PageId,
    index: usize,
    bytes: &[u8],
) -> Option<&[[u8; DETAILED_RECORD_BYTES]]> {
    let payload = FileSeed::new(&id).verify_section(get_extent_range(index).start, bytes)?;
    payload.as_chunks().0.get(..EXTENT_LENGTH)
}

/// Reads `range` through a verification of the whole page, after it has failed its own.
pub(super) fn reread_range(
    store: &dyn RecordStore,
    id: PageId,
    range: Range<usize>,
) -> io::Result<Bytes> {
    let bytes = store.read_record_page(id)?.bytes;
    (bytes.len() == SUMMARY_RANGE.end).then(|| bytes.slice(range)).ok_or_else(|| create_error(id))
}

pub(super) fn create_error(id: PageId) -> io::Error {
    io::Error::other(format!("page {} of reference table {} is unreadable", id.number, id.table))
}

/// Returns the prefix of each key.
pub(super) fn read_summary(store: &dyn RecordStore, id: PageId) -> io::Result<Vec<KeyPrefix>> {
    let decode_summary = |bytes: Bytes| {
        Some(FileSeed::new(&id).verify_section(SUMMARY_OFFSET, &bytes)?.as_chunks().0.to_vec())
    };
    match read_range(store, RecordFile::Page(id), SUMMARY_RANGE).and_then(decode_summary) {
        Some(prefixes) => Ok(prefixes),
        None => {
            decode_summary(reread_range(store, id, SUMMARY_RANGE)?).ok_or_else(|| create_error(id))
        }
    }
}

/// Returns the `last_time` of each record.
pub(super) fn read_last_times(store: &dyn RecordStore, id: PageId) -> io::Result<Vec<Micros>> {
    let bytes = reread_range(store, id, 0..SUMMARY_OFFSET)?;
    let mut last_times = Vec::with_capacity(REFERENCE_PAGE_LENGTH);
    for (index, extent) in bytes.chunks(BLOCK_BYTES).enumerate() {
        let records = verify_extent(id, index, extent).ok_or_else(|| create_error(id))?;
        last_times.extend(records.iter().map(|own| DetailedRecord::decode_bytes(own).last_time));
    }
    Ok(last_times)
}
