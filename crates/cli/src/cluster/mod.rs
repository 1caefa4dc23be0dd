//! The commands that set up a cluster and its keys, and show its state.

pub mod encryption;
pub mod home_safety;
pub mod setup;
pub mod status;
pub mod testnet;
pub mod token;
