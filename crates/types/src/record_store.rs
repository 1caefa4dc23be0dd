//! What the ledger needs of a disk for its records of references.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{Chunk, Digest, Height};

/// The index of a bank's table of one lifetime.
pub type TableNumber = u16;

/// A full page of records. All replicas of one history have the same bytes under it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct PageId {
    pub table: TableNumber,
    pub number: u64,
}

impl PageId {
    /// Returns the tag of this page if its bytes have `digest`. An abandoned history has other pages
    /// under the same ids, and a restore may have left their files.
    pub fn compute_tag(self, digest: Digest) -> Digest {
        crate::hash_value("stored-page", &(self, digest))
    }
}

/// A file with records, or with a part of their index.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RecordFile {
    /// A page from before rules version 7, which is a chunk of the stored snapshots.
    Chunk(Digest),
    Page(PageId),
    /// With its name.
    Index(TableNumber, u64),
}

/// The local settings of the index. No digest depends on them.
#[derive(Debug, Clone, Copy)]
pub struct IndexSettings {
    /// Secret, so that no payer can choose references that fill one partition.
    pub salt: u64,
    pub max_memory_bytes: u64,
}

/// Calls may block, so only jobs make them. A write replaces its file atomically and durably.
pub trait RecordStore: Send + Sync {
    /// Reads parts of files, possibly in parallel. It verifies nothing.
    fn read_ranges(&self, ranges: &[(RecordFile, Range<usize>)]) -> Vec<Option<Bytes>>;

    fn write_page(&self, id: PageId, page: &Chunk) -> io::Result<()>;

    /// Reads and verifies a whole page. A damaged one counts as missing from then on.
    fn read_record_page(&self, id: PageId) -> io::Result<Chunk>;

    /// Returns the tag with which each page was written, without reading the page.
    fn read_page_tags(&self, ids: &[PageId]) -> Vec<Option<Digest>>;

    /// Returns those of `numbers` that are absent or known to be damaged, in ascending order.
    fn list_missing_pages(&self, table: TableNumber, numbers: Range<u64>) -> io::Result<Vec<u64>>;

    /// Names the pages of each table in the snapshot at `height`. Earlier ones are deleted once that
    /// is the oldest snapshot.
    fn register_pages(&self, height: Height, numbers: Vec<Range<u64>>);

    /// Returns the number below which no snapshot needs a page of `table`.
    fn get_first_page(&self, table: TableNumber) -> u64;

    fn get_index_settings(&self) -> IndexSettings;

    /// Returns the names in ascending order. It omits what it cannot list.
    fn list_index_files(&self, table: TableNumber) -> Vec<u64>;

    fn write_index_file(&self, table: TableNumber, name: u64, bytes: &[u8]) -> io::Result<()>;

    fn remove_index_file(&self, table: TableNumber, name: u64);
}
