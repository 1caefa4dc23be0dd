//! Pays files against a model of the ledger. `python/tests/test_payment_file.py` uses real replicas.

#![allow(clippy::unwrap_used)]

mod account_map;
mod currency;
mod deliveries;
mod earlier_releases;
mod harness;
mod model_ledger;
mod old_formats;
mod overlapping_deliveries;
mod random_edits;
mod reader;
mod reference_window;
mod reruns;
mod slow_service;
