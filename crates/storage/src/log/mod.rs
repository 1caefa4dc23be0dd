//! The write-ahead log. It serves recovery, and holds blocks until they are sealed or a snapshot
//! covers them.

mod allocator;
mod file_chain;
mod file_scan;
mod file_writer;
mod inspection;
mod queue;
mod reader;
mod records;
mod recovery;
mod tracker;
mod writer;

pub(crate) use allocator::Allocator;
pub(crate) use inspection::scan_certified_heights;
pub(crate) use queue::{Command, LogQueue};
pub use recovery::{Recovery, ReplaySummary};
pub use writer::Log;
