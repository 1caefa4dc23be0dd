//! The write-ahead log. It serves recovery, and holds blocks until they are sealed or a snapshot
//! covers them.
//!
//! `writer` has no thread or clock. `threaded` drives it for the node, and `stepped` for the simulator.

mod allocator;
mod concurrent_syncs;
mod file_chain;
mod file_scan;
mod file_writer;
mod inspection;
mod marker;
mod queue;
mod reader;
mod records;
mod recovery;
mod stepped;
mod threaded;
mod throttle;
mod tracker;
mod workers;
mod writer;

pub(crate) use allocator::Allocator;
pub(crate) use inspection::scan_certified_heights;
pub(crate) use queue::{Command, LogQueue};
pub use recovery::{Recovery, ReplaySummary};
pub use stepped::SteppedLog;
pub use threaded::Log;
