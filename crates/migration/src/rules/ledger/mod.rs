//! The ledger of rules versions 1 to 4, without its queries.

mod accounts;
mod checkpoint;
mod duplicates;
mod execution;
mod execution_pages;
mod hash_index;
mod members;
mod operations;
mod paged_array;
mod references;
mod registry;
mod repeats;
mod returns;
mod settings;
mod snapshot;
mod state;

pub(crate) use checkpoint::BalanceCheckpoint;
pub(crate) use execution::{BlockExecution, Ledger};
pub(crate) use members::MemberRecord;
pub(crate) use snapshot::SnapshotChunk;
pub(crate) use snapshot::{Item, LedgerSnapshot};
pub(crate) use state::Role;
