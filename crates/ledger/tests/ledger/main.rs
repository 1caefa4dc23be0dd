//! The ledger's rules, and its agreement with a simple model.

#![allow(clippy::unwrap_used)]

mod contents;
mod encryption;
mod final_rejections;
mod fixture;
mod lifetimes;
mod liquidity;
mod members;
mod model;
mod participants;
mod properties;
mod reference_store;
mod references;
mod repeats;
mod reservations;
mod retention;
mod returns;
mod rules;
mod rules_versions;
mod second_key;
mod settings;
mod snapshots;
