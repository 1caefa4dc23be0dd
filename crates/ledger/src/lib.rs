//! The replicated ledger: accounts, keys, administration, the duplicate table, references and reservations.
//!
//! Execution is a function of the ordered requests and the ledger time. Every table is a
//! copy-on-write array in insertion order, which snapshots share, and a local hash index, which
//! they omit. So the random hash keys never reach an output.

mod account_pages;
mod accounts;
mod agents;
mod append;
mod balance_layers;
mod checkpoint;
mod committed;
mod duplicates;
mod encryption;
mod enrolments;
mod execution_pages;
mod generation_budget;
mod hash_index;
mod ledger;
mod limits;
mod liquidity;
mod members;
mod operations;
mod paged_array;
mod participants;
mod references;
mod registry;
mod repeats;
mod reservations;
mod returns;
mod snapshot;
mod snapshot_chunk;
mod state;
mod used_approvals;

pub use account_pages::ACCOUNT_PAGE_LENGTH;
pub use checkpoint::{BalanceCheckpoint, CheckpointKey};
pub use committed::CommittedView;
pub use generation_budget::MAX_GENERATED_ENTRIES;
pub use ledger::{Admission, BlockExecution, Ledger, MAX_BACKDATING};
pub use liquidity::{
    AgentState, CalendarState, MAX_DAILY_FUNDINGS, WatchedRule, has_funding_order,
};
pub use members::MAX_ADDRESS_CHANGES;
pub use operations::{MAX_ENROLLED_KEYS, MAX_OPENED_ACCOUNTS};
pub use participants::MAX_LINKED_NODES;
pub use references::{
    BankPolicy, EarlierRecords, KeyUsage, LifetimePolicy, MissingPage, PrefetchedBatch,
    RECORD_PAGE_BYTES, REFERENCE_PAGE_BYTES, REFERENCE_PAGE_LENGTH, ReadEstimate, RecordStatus,
    ReferenceEviction, ReferenceExtents, ReferenceItem, ReferencePrefetch, ReferenceReads,
    ReferenceRecord, StatusLookup, StoredReferences, Verdict, encode_reference_pages,
    find_index_length, list_stored_pages,
};
pub use reservations::{MAX_OPEN_RESERVATIONS, MAX_TIMEOUTS_PER_BLOCK, Reservation};
pub use returns::{CreditKey, MAX_RETURNED_CREDITS, ReturnItem, ReturnedAmount};
pub use snapshot::{Item as SnapshotItem, LedgerPages, LedgerSnapshot, encode_snapshot_items};
pub use snapshot_chunk::SnapshotChunk;
pub use used_approvals::MAX_USED_APPROVALS;
