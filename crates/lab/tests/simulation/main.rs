//! Whole clusters in the simulator.
#![allow(clippy::unwrap_used)]

mod learning;
mod liars;
mod recovery;
mod seeds;
mod support;
mod switches;
