//! Certified blocks with their batches.
//!
//! A block is first stored in the log. The sealer gives each closed range of blocks the
//! immutable files of a *segment*, which copy the blocks or link their log files. A *fragment* has the same format, and holds blocks until their
//! segment can be sealed: those that peers supplied, and those that a snapshot removed from the log.

mod access;
mod catalog;
mod checker;
mod copies;
mod error;
mod files;
mod legacy;
mod links;
mod local;
mod logged_block;
mod packed_block;
mod reader;
mod reads;
mod request_cache;
mod scrub;
mod sealer;
mod segment;
mod skipped_batches;
mod store;
mod stored_block;
mod writes;

pub(crate) use access::HistoryAccess;
pub use catalog::HistoryGaps;
pub(crate) use catalog::count_heights;
pub(crate) use checker::FileChecker;
pub use error::ReadError;
pub(crate) use error::{HeightContext, is_transient_error};
pub use legacy::LegacyHistory;
pub(crate) use local::History;
pub(crate) use logged_block::{CertifiedHeight, LoggedBatch, LoggedBlock};
pub(crate) use packed_block::{
    BlockOperations, PackedEntries, pack_block, parse_operations, split_packed_block,
};
pub use reader::{BlockMatches, HistoryReader, RequestSearch};
pub(crate) use scrub::Scrubber;
pub(crate) use sealer::Sealer;
pub use segment::{
    BlockRemittances, IndexKey, MemorySource, Segment, SegmentDescription, SegmentFile,
    SegmentReader, SegmentReport, SegmentSource, SegmentVerifier, SegmentWriter, verify_segment,
    verify_segment_with, write_remittances,
};
pub use store::HistoryStore;
pub(crate) use stored_block::BatchLabel;
pub use stored_block::{StoredBlock, VerificationDepth};
pub(crate) use writes::ArchiveRefill;
