//! Tests real links on loopback, through the public interface.
#![cfg(test)]

mod addresses;
mod authentication;
mod cluster;
mod delivery;
mod path_mtu;
mod recovery;
mod tcp;
mod tcp_faults;
mod versions;
