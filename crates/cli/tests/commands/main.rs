//! Tests that run the `wulan` binary as a user would.

#![allow(clippy::unwrap_used)]

mod activation;
mod audit;
mod block_secrets;
mod business_day;
mod day_heights;
mod defaults;
mod deployment;
mod feeds;
mod harness;
mod history;
mod idle;
mod lifetimes;
mod lying_replica;
mod members;
mod operator;
mod participants;
mod payment_search;
mod payments;
mod ports;
mod process;
mod recovery;
mod references;
mod remittances;
mod retired_keys;
mod scheme;
mod setup;
mod status_format;
mod whole_day;
