//! Certified blocks with their batches.
#![allow(dead_code, unused_imports)]

mod error;
mod reader;
mod segment;
mod stored_block;

pub(crate) use crate::bucket_history::History;
pub use error::ReadError;
pub use reader::{BlockMatches, HistoryReader, RequestSearch};
pub use segment::{
    BlockRemittances, IndexKey, MemorySource, Segment, SegmentDescription, SegmentFile,
    SegmentReader, SegmentReport, SegmentSource, SegmentWriter, verify_segment,
    verify_segment_with, write_remittances,
};
pub use stored_block::{StoredBlock, VerificationDepth};
