//! Tests real links on loopback, through the public interface.
#![cfg(test)]

mod authentication;
mod cluster;
mod delivery;
mod recovery;
mod tcp;
