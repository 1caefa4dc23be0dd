//! A replica's disk: a write-ahead log, the history in immutable segments, and snapshots.
//!
//! Call [`Recovery::open_directory`], [`Recovery::replay_records`] and [`Recovery::start_log`], in this order.
//! `docs/storage.md` describes the files and what happens when they are damaged.

mod background;
mod config;
mod directory;
mod error;
pub mod file_system;
mod frame;
pub mod history;
mod layout;
mod log;
mod log_damage;
mod logged_frame;
mod maintenance;
mod manifest;
mod restorations;
mod snapshots;
mod space;
mod statistics;
mod storage;
mod store;

pub use config::StorageConfig;
pub use directory::HistoryDirectory;
pub use error::StorageError;
pub use log::{Log, Recovery, ReplaySummary, SteppedLog};
pub use restorations::{Restoration, reject_abandoned_directory};
pub use snapshots::{
    CheckpointStore, SnapshotLeases, SnapshotStore, adopt_chain_state, verify_chain_state,
};
pub use statistics::{HistoryHealth, StorageStatistics};
pub use storage::Storage;
pub use store::{Store, VoteStore};

/// The earliest version of the disk format that this crate reads and writes.
pub const BASE_FORMAT_VERSION: u32 = 5;
/// The latest one. A directory gets it with the rules of that version, whose snapshots have new items.
pub const FORMAT_VERSION: u32 = 7;
