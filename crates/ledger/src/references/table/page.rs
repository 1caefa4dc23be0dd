//! The layout of a table's snapshot chunks before rules version 7.
//!
//! ```text
//! full page = header | extent summaries | CRC-32 of all that | records
//! tail page = header | records
//! summary   = CRC-32 of the extent | last_time of its last record | a prefix of each key
//! ```
//!
//! A full page never changes, so it is written once. All that memory keeps of it comes from the part
//! before the records, which is a tenth of the page and can be verified alone.

use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use wulan_types::{
    BankId, Chunk, DecodeError, Digest, Lifetime, Micros, TableNumber, decode, encode, encode_into,
};

use crate::references::record::{RECORD_BYTES, ReferenceKey, ReferenceRecord};
use crate::references::record_page::{
    EXTENT_LENGTH, KeyPrefix, PAGE_EXTENTS, REFERENCE_PAGE_LENGTH,
};

/// The first byte of a page. No item starts with it.
pub(crate) const REFERENCE_PAGE_TAG: u8 = u8::MAX;
/// The records after the last full page are cut into tail pages, of which a snapshot rewrites one.
pub(super) const TAIL_PAGE_LENGTH: usize = REFERENCE_PAGE_LENGTH / 4;
pub(super) const EXTENT_BYTES: usize = EXTENT_LENGTH * RECORD_BYTES;
/// The tag and the [`TableId`].
const HEADER_BYTES: usize = 4;
const SUMMARY_BYTES: usize = 4 + 8 + EXTENT_LENGTH * size_of::<KeyPrefix>();
/// The offset of a full page's records.
pub(super) const INDEX_BYTES: usize = HEADER_BYTES + PAGE_EXTENTS * SUMMARY_BYTES + 4;
/// The length of a full page's chunk.
pub const REFERENCE_PAGE_BYTES: usize = INDEX_BYTES + REFERENCE_PAGE_LENGTH * RECORD_BYTES;

const _: () = assert!(
    !(INDEX_BYTES - HEADER_BYTES).is_multiple_of(RECORD_BYTES),
    "no tail page has the length of an index"
);

/// Returns how much of `chunk` a restore needs, if it is a full page.
pub fn find_index_length(chunk: &[u8]) -> Option<usize> {
    (chunk.len() == REFERENCE_PAGE_BYTES && chunk[0] == REFERENCE_PAGE_TAG).then_some(INDEX_BYTES)
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct TableId {
    pub bank: BankId,
    pub lifetime: Lifetime,
}

impl TableId {
    pub fn get_index(self) -> usize {
        usize::from(self.bank) * Lifetime::ALL.len() + self.lifetime as usize
    }

    pub fn get_number(self) -> TableNumber {
        self.get_index() as TableNumber
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ExtentSummary {
    pub checksum: u32,
    pub last_time: Micros,
    pub prefixes: [KeyPrefix; EXTENT_LENGTH],
}

/// The bytes of a page before its records, and the digest of the whole page.
pub(super) struct PageIndex {
    bytes: Bytes,
    pub digest: Digest,
}

impl PageIndex {
    pub fn iterate_summaries(&self) -> impl Iterator<Item = ExtentSummary> {
        (self.bytes[HEADER_BYTES..].chunks_exact(SUMMARY_BYTES))
            .map(|bytes| decode(bytes).expect("any SUMMARY_BYTES bytes encode a summary"))
    }
}

/// Consecutive records of one table.
pub(super) struct Page {
    pub id: TableId,
    records: Bytes,
    /// Computed by the first snapshot, off the core thread.
    index: OnceLock<PageIndex>,
}

impl Page {
    pub fn encode_records(
        id: TableId,
        records: impl ExactSizeIterator<Item = ReferenceRecord>,
    ) -> Self {
        let mut bytes = Vec::with_capacity(records.len() * RECORD_BYTES);
        records.for_each(|record| encode_into(&mut bytes, &record));
        Self { id, records: bytes.into(), index: OnceLock::new() }
    }

    /// `bytes` may end after the index of a full page.
    pub fn decode_chunk(Chunk { bytes, digest }: &Chunk) -> Result<Self, DecodeError> {
        let (_tag, id) = <(u8, TableId)>::deserialize(&mut &bytes[..])?;
        let (length, is_full) =
            (bytes.len(), [INDEX_BYTES, REFERENCE_PAGE_BYTES].contains(&bytes.len()));
        let offset = if is_full { INDEX_BYTES } else { HEADER_BYTES };
        let (index, records) = (bytes.slice(..offset), bytes.slice(offset..));
        let is_valid = match index.split_last_chunk() {
            Some((rest, &checksum)) if is_full => {
                crc32fast::hash(rest) == u32::from_le_bytes(checksum)
            }
            _ => {
                records.len().is_multiple_of(RECORD_BYTES)
                    && records.len() <= TAIL_PAGE_LENGTH * RECORD_BYTES
            }
        };
        if !is_valid {
            return Err(DecodeError(format!(
                "a reference page of {length} bytes has an invalid length or index"
            )));
        }
        Ok(Self { id, records, index: PageIndex { bytes: index, digest: *digest }.into() })
    }

    fn get_encodings(&self) -> &[[u8; RECORD_BYTES]] {
        self.records.as_chunks().0
    }

    pub fn get_record(&self, index: usize) -> ReferenceRecord {
        ReferenceRecord::decode_bytes(&self.get_encodings()[index])
    }

    pub fn iterate_records(&self) -> impl Iterator<Item = ReferenceRecord> {
        self.get_encodings().iter().map(ReferenceRecord::decode_bytes)
    }

    /// Decodes nothing but the keys.
    pub fn iterate_keys(&self) -> impl Iterator<Item = ReferenceKey> {
        self.get_encodings().iter().map(|encoding| std::array::from_fn(|index| encoding[index]))
    }

    pub fn is_full(&self) -> bool {
        self.get_encodings().len() == REFERENCE_PAGE_LENGTH
    }

    /// Returns whether this is a full page, or its index.
    pub fn has_summaries(&self) -> bool {
        self.get_index().bytes.len() == INDEX_BYTES
    }

    /// Returns this page if it is full, and otherwise its tail pages.
    pub fn split_page(self) -> impl Iterator<Item = Self> {
        let length = self.records.len();
        let step = if self.is_full() { length } else { TAIL_PAGE_LENGTH * RECORD_BYTES };
        (0..length).step_by(step).map(move |start| Self {
            id: self.id,
            records: self.records.slice(start..length.min(start + step)),
            index: OnceLock::new(),
        })
    }

    fn encode_index(&self) -> Vec<u8> {
        let mut bytes = encode(&(REFERENCE_PAGE_TAG, self.id));
        if self.is_full() {
            for extent in self.get_encodings().as_chunks::<EXTENT_LENGTH>().0 {
                let summary = ExtentSummary {
                    checksum: crc32fast::hash(extent.as_flattened()),
                    last_time: ReferenceRecord::decode_bytes(&extent[EXTENT_LENGTH - 1]).last_time,
                    prefixes: extent
                        .each_ref()
                        .map(|record| std::array::from_fn(|index| record[index])),
                };
                encode_into(&mut bytes, &summary);
            }
            let checksum = crc32fast::hash(&bytes);
            encode_into(&mut bytes, &checksum);
        }
        bytes
    }

    pub fn get_index(&self) -> &PageIndex {
        self.index.get_or_init(|| {
            let bytes = self.encode_index();
            let digest = Chunk::new([&bytes[..], &self.records].concat()).digest;
            PageIndex { bytes: bytes.into(), digest }
        })
    }

    pub fn create_chunk(&self) -> Chunk {
        let index = self.get_index();
        Chunk { bytes: [&index.bytes[..], &self.records].concat().into(), digest: index.digest }
    }
}

/// Encodes a whole table as the chunks of a snapshot, lazily. `records` ascend by `last_time`.
pub fn encode_reference_pages(
    bank: BankId,
    lifetime: Lifetime,
    mut records: impl Iterator<Item = ReferenceRecord>,
) -> impl Iterator<Item = Chunk> {
    let pages = std::iter::from_fn(move || {
        let records = Vec::from_iter(records.by_ref().take(REFERENCE_PAGE_LENGTH));
        (!records.is_empty())
            .then(|| Page::encode_records(TableId { bank, lifetime }, records.into_iter()))
    });
    pages.flat_map(Page::split_page).map(|page| page.create_chunk())
}
