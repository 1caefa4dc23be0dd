//! Payment files and messages, against the real ledger behind a faulty network.
#![allow(clippy::unwrap_used)]

mod account_map;
mod currency;
mod equal_rows;
mod harness;
mod list_vectors;
mod messages;
mod model_ledger;
mod offered_files;
mod old_lists;
mod outputs;
mod padded_quotes;
mod random_edits;
mod reader;
mod rejected_rows;
mod renamed_lists;
mod reruns;
mod returns;
mod slow_service;
