//! The ledger's rules, and its agreement with a simple model.

mod fixture;
mod model;
mod properties;
mod rules;
mod snapshots;
