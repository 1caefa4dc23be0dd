//! The commands that read, verify and archive the ledger's history.

pub mod archive;
pub mod audit;
pub mod feed;
pub mod positions;
pub mod queries;
pub mod rebuild_data;
pub mod reference_search;
pub mod statement;
pub mod stored_history;
