//! Pays files against a model of the ledger. `python/tests/test_payment_file.py` uses real replicas.

#![allow(clippy::unwrap_used)]

mod account_map;
mod currency;
mod earlier_releases;
mod harness;
mod model_ledger;
mod random_edits;
mod reader;
mod reruns;
