//! Tests of the storage through its public interface and its files.
#![allow(clippy::unwrap_used)]

mod archive;
mod backlog;
mod blocking_disk;
mod chain;
mod concurrent_syncs;
mod crashes;
mod damage;
mod directory;
mod emptied_log;
mod faults;
mod file_check;
mod format;
mod full_disk;
mod harness;
mod history;
mod legacy;
mod links;
mod log;
mod ownership;
mod pages;
mod pruning;
mod queries;
mod scrub;
mod segments;
mod served_chunks;
mod shares;
mod simulated_disk;
mod snapshots;
mod stepped;
