//! A replica's disk: a segmented write-ahead log that is also the history, its indexes, and snapshots.
//!
//! Call [`Recovery::open_directory`], [`Recovery::replay_records`] and [`Recovery::start_log`], in this order.
//! `docs/storage.md` describes the files and what happens when they are damaged.

mod allocator;
mod archive;
mod archive_access;
mod archive_bucket;
mod archive_directory;
mod archive_file;
mod archive_update;
mod background;
mod block_reader;
mod bucket_history;
mod catalog;
mod chain_states;
mod checkpoints;
mod chunks;
mod config;
mod error;
mod file_check;
pub mod file_system;
mod files;
mod frame;
mod full_block;
pub mod history;
mod history_reader;
mod key_index;
mod layout;
mod log;
mod log_damage;
mod log_queue;
mod log_reader;
mod manifest;
mod packed_block;
mod payload_files;
mod payload_frames;
mod queries;
mod records;
mod recovery;
mod reference_search;
mod retention;
mod retries;
mod scrub;
mod segment_chain;
mod segment_scan;
mod segment_writer;
mod shares;
mod snapshots;
mod start_space;
mod storage;
mod stored_payloads;
mod tracker;
mod usage;
mod usage_measurement;

pub use block_reader::BlockReader;
pub use config::StorageConfig;
pub use error::StorageError;
pub use history::*;
pub use history_reader::{CopyDuty, HistoryReader, StoredBlock};
pub use log::Log;
pub use recovery::{Recovery, ReplaySummary};
pub use reference_search::ReferenceSearch;
pub use storage::{HistoryHealth, Storage, StorageStatistics};

/// The version of the disk format that this program writes. It also reads the earlier ones.
pub const FORMAT_VERSION: u32 = 4;
