//! One partition's file.
//!
//! ```text
//! file  = header | fences | filter | blocks
//! block = up to 409 sorted entries of 10 bytes, in 4 KiB
//! entry = hash, 42 bits | extent from the file's first page on, 38 bits
//! fence = the first hash of a block
//! ```
//!
//! Each part has a checksum, which covers the salt and the header.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Digest, PageId, RecordFile, RecordStore, TableNumber, encode_into};

use super::bloom::{BloomFilter, LINE_BYTES};
use super::hash::{HASH_BITS, IndexEntry};
use crate::references::record_page::PAGE_EXTENTS;
use crate::references::section::{BLOCK_BYTES, CHECKSUM_BYTES, FileSeed, read_range};

const HEADER_RANGE: Range<usize> = 0..128;
const ENTRY_BYTES: usize = 10;
const EXTENT_BITS: u32 = 8 * ENTRY_BYTES as u32 - HASH_BITS;
const BLOCK_LENGTH: usize = (BLOCK_BYTES - CHECKSUM_BYTES) / ENTRY_BYTES;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct FileHeader {
    /// The file has every entry of these hashes and these pages.
    pub hashes: Range<u64>,
    pub pages: Range<u64>,
    /// That of the last of those pages. It tells this history from an abandoned one.
    page_tag: Option<Digest>,
    pub entry_count: usize,
    line_count: usize,
    probe_count: u8,
}

impl FileHeader {
    fn count_blocks(&self) -> usize {
        self.entry_count.div_ceil(BLOCK_LENGTH)
    }

    fn get_fence_range(&self) -> Range<usize> {
        HEADER_RANGE.end..HEADER_RANGE.end + 8 * self.count_blocks() + CHECKSUM_BYTES
    }

    /// It ends at a block boundary.
    fn get_filter_range(&self) -> Range<usize> {
        let start = self.get_fence_range().end;
        start..(start + self.line_count * LINE_BYTES + CHECKSUM_BYTES).next_multiple_of(BLOCK_BYTES)
    }

    fn get_block_offset(&self, block: usize) -> usize {
        self.get_filter_range().end + block * BLOCK_BYTES
    }
}

/// What memory keeps of a file, besides its filter.
pub(super) struct IndexFile {
    pub id: RecordFile,
    pub header: FileHeader,
    seed: FileSeed,
    fences: Vec<u64>,
}

fn read_last_tag(
    store: &dyn RecordStore,
    table: TableNumber,
    pages: &Range<u64>,
) -> Option<Digest> {
    store.read_page_tags(&[PageId { table, number: pages.end.checked_sub(1)? }]).pop()?
}

fn create_header_seed(store: &dyn RecordStore, table: TableNumber) -> FileSeed {
    FileSeed::new(&(store.get_index_settings().salt, table))
}

impl IndexFile {
    fn new(store: &dyn RecordStore, table: TableNumber, header: FileHeader) -> Self {
        let seed = FileSeed::new(&(store.get_index_settings().salt, table, &header));
        Self { id: RecordFile::Index(table, header.hashes.start), header, seed, fences: Vec::new() }
    }

    /// Replaces the file whose hashes have the same start. `entries` are sorted.
    pub fn write_file(
        store: &dyn RecordStore,
        table: TableNumber,
        (hashes, pages): (Range<u64>, Range<u64>),
        entries: &[IndexEntry],
        filter: &BloomFilter,
    ) -> io::Result<Self> {
        let (line_count, probe_count) = (filter.count_lines(), filter.probe_count);
        let header = FileHeader {
            hashes,
            page_tag: read_last_tag(store, table, &pages),
            pages,
            entry_count: entries.len(),
            line_count,
            probe_count,
        };
        let fences = entries.iter().step_by(BLOCK_LENGTH).map(|entry| entry.hash).collect();
        let file = Self { fences, ..Self::new(store, table, header) };
        let Self { header, seed, .. } = &file;
        let mut bytes = Vec::with_capacity(header.get_block_offset(header.count_blocks()));
        encode_into(&mut bytes, header);
        create_header_seed(store, table).seal_section(&mut bytes, HEADER_RANGE);
        file.fences.iter().for_each(|fence| bytes.extend(fence.to_le_bytes()));
        seed.seal_section(&mut bytes, header.get_fence_range());
        filter.encode_lines(&mut bytes);
        seed.seal_section(&mut bytes, header.get_filter_range());
        for block in entries.chunks(BLOCK_LENGTH) {
            let start = bytes.len();
            for entry in block {
                let extent = entry.extent - file.get_first_extent();
                let value = u128::from(entry.hash) << EXTENT_BITS | u128::from(extent);
                bytes.extend(&value.to_le_bytes()[..ENTRY_BYTES]);
            }
            seed.seal_section(&mut bytes, start..start + BLOCK_BYTES);
        }
        store.write_index_file(table, header.hashes.start, &bytes)?;
        Ok(file)
    }

    /// Returns `None` if the file is damaged, or was written with another salt or from other pages.
    pub fn open_file(store: &dyn RecordStore, table: TableNumber, name: u64) -> Option<Self> {
        let bytes = read_range(store, RecordFile::Index(table, name), HEADER_RANGE)?;
        let mut payload = create_header_seed(store, table).verify_section(0, &bytes)?;
        let header = FileHeader::deserialize(&mut payload).ok()?;
        let has_own_pages = header.page_tag.is_some()
            && header.page_tag == read_last_tag(store, table, &header.pages);
        let file = (header.hashes.start == name && has_own_pages)
            .then(|| Self::new(store, table, header))?;
        let range = file.header.get_fence_range();
        let bytes = read_range(store, file.id, range.clone())?;
        let fences = file.seed.verify_section(range.start, &bytes)?.as_chunks().0;
        Some(Self { fences: fences.iter().copied().map(u64::from_le_bytes).collect(), ..file })
    }

    /// Returns `None` if the filter is damaged, or has more than `max_line_count` lines.
    pub fn read_filter(
        &self,
        store: &dyn RecordStore,
        max_line_count: usize,
    ) -> Option<BloomFilter> {
        let FileHeader { ref hashes, line_count, probe_count, .. } = self.header;
        let range = (line_count <= max_line_count).then(|| self.header.get_filter_range())?;
        let bytes = read_range(store, self.id, range.clone())?;
        let filter = BloomFilter::new(hashes, line_count, probe_count);
        filter.decode_lines(self.seed.verify_section(range.start, &bytes)?);
        Some(filter)
    }

    fn get_first_extent(&self) -> u64 {
        self.header.pages.start * PAGE_EXTENTS as u64
    }

    /// Returns the blocks that may have entries with `hash`. That is nearly always one.
    pub fn find_blocks(&self, hash: u64) -> Range<usize> {
        let start = self.fences.partition_point(|&fence| fence < hash);
        let equal_count = self.fences[start..].iter().take_while(|&&fence| fence == hash).count();
        start.saturating_sub(1)..start + equal_count
    }

    pub fn get_byte_range(&self, blocks: &Range<usize>) -> Range<usize> {
        self.header.get_block_offset(blocks.start)..self.header.get_block_offset(blocks.end)
    }

    /// Passes the entries of `blocks` to `visit_entry`. Returns `None` if their `bytes` are damaged.
    pub fn decode_blocks(
        &self,
        blocks: Range<usize>,
        bytes: &[u8],
        mut visit_entry: impl FnMut(IndexEntry),
    ) -> Option<()> {
        let (mut sections, first_extent) = (bytes.chunks(BLOCK_BYTES), self.get_first_extent());
        for block in blocks {
            let offset = self.header.get_block_offset(block);
            let payload = self.seed.verify_section(offset, sections.next()?)?;
            let length = BLOCK_LENGTH.min(self.header.entry_count - block * BLOCK_LENGTH);
            for encoding in payload.as_chunks::<ENTRY_BYTES>().0.get(..length)? {
                let mut value = [0; 16];
                value[..ENTRY_BYTES].copy_from_slice(encoding);
                let value = u128::from_le_bytes(value);
                let extent = first_extent + value as u64 % (1 << EXTENT_BITS);
                visit_entry(IndexEntry { hash: (value >> EXTENT_BITS) as u64, extent });
            }
        }
        Some(())
    }

    pub fn read_entries(&self, store: &dyn RecordStore) -> Option<Vec<IndexEntry>> {
        let blocks = 0..self.header.count_blocks();
        let bytes = read_range(store, self.id, self.get_byte_range(&blocks))?;
        let mut entries = Vec::with_capacity(self.header.entry_count);
        self.decode_blocks(blocks, &bytes, |entry| entries.push(entry)).map(|()| entries)
    }
}
