//! The immutable files of a range of blocks, on a disk or in any other source of byte ranges.

mod format;
mod index;
mod linked_ranges;
mod name;
mod reader;
mod source;
mod table;
mod verifier;
mod writer;

pub use format::{BlockRemittances, SegmentDescription};
pub(crate) use format::{Extent, ItemReader, ItemWriter, split_requests};
pub use index::IndexKey;
pub(crate) use index::{KeyHash, list_key_hashes};
pub(crate) use linked_ranges::{LINK_DIRECTORY_EXTENSION, LinkedRanges, get_link_path};
pub use name::{Segment, SegmentFile};
pub use reader::SegmentReader;
pub(crate) use source::DiskSource;
pub use source::{MemorySource, SegmentSource};
pub use verifier::{SegmentReport, SegmentVerifier, verify_segment, verify_segment_with};
pub use writer::{SegmentWriter, write_remittances};
