//! Tests of the storage through its public interface and its files.
#![allow(clippy::unwrap_used)]

mod archive;
mod archived_payloads;
mod backup;
mod chain;
mod crashes;
mod damage;
mod faults;
mod file_check;
mod format;
mod full_disk;
mod harness;
mod history;
mod log;
mod ownership;
mod payloads;
mod queries;
mod retention;
mod scrub;
mod snapshots;
