//! Tests of the storage through its public interface and its files.
#![allow(clippy::unwrap_used)]

mod chain;
mod crashes;
mod damage;
mod format;
mod harness;
mod history;
mod log;
mod queries;
mod retention;
mod snapshots;
